//! The preconditions of a request that loads a schedule.

use crate::times::format_timestamp;
use anyhow::{Result, bail, ensure};
use quorumloop_controller::ArtifactHash;
use quorumloop_controller::commands::{CommandState, KeptSchedule, SignerId};
use quorumloop_wire::Time;

/// What the plan of a schedule assumes about a loop. Each attempt checks it again.
#[derive(Clone, Debug, PartialEq)]
pub struct ScheduleBase {
    /// The hash, the signer and the kept schedule of the present one.
    schedule: Option<(ArtifactHash, SignerId, Option<KeptSchedule>)>,
    trip_count: u32,
    /// The time of the new schedule's first row, if the present schedule continues until then.
    continued_until: Option<Time>,
}

impl ScheduleBase {
    pub(crate) fn new(state: &CommandState, continued_until: Option<Time>) -> Self {
        let schedule = state.schedule.as_ref().map(|it| (it.hash, it.signer, it.kept));
        Self { schedule, trip_count: state.trip_count, continued_until }
    }

    /// Fails if the planned schedule would end a command of `state`, or would never replace one.
    pub(crate) fn check_state(&self, state: &CommandState) -> Result<()> {
        let present = Self::new(state, None);
        ensure!(present.trip_count == self.trip_count, "an operator's trip has intervened");
        // The kept schedule leaves the state by itself, but no other can appear.
        let has_same_schedule = present.schedule == self.schedule
            || present.schedule == self.schedule.map(|(hash, signer, _)| (hash, signer, None));
        ensure!(has_same_schedule, "another command has changed the schedule meanwhile");
        let Some(first_time) = self.continued_until else { return Ok(()) };
        ensure!(
            !state.is_schedule_superseded(),
            "a command without an expiry has overridden the present schedule meanwhile; load this one again"
        );
        // The state does not show where the continued rows end, so no row could replace that command.
        if let Some(start) = state.find_permanent_start().filter(|&start| start <= first_time) {
            bail!(
                "a pending command without an expiry would override both schedules from {}; first run `schedule clear` or \
                 `dispatch --cancel-pending`",
                format_timestamp(start)
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_controller::commands::{self, ScheduleState};

    #[test]
    fn a_continued_schedule_is_refused_after_a_command_that_it_would_end_or_never_replace() {
        let state = CommandState { schedule: Some(ScheduleState::default()), ..CommandState::default() };
        let create_entries =
            |start, expiry| [commands::Entry { start, expiry, ..Default::default() }].into_iter().collect();
        for (changed, expected) in [
            (CommandState { started: create_entries(None, Some(5)), ..state.clone() }, [true, true]),
            (CommandState { started: create_entries(None, None), ..state.clone() }, [false, true]),
            (CommandState { pending: create_entries(Some(5), None), ..state.clone() }, [false, true]),
            (CommandState { trip_count: 1, ..state.clone() }, [false, false]),
        ] {
            let results = [Some(9), None].map(|until| ScheduleBase::new(&state, until).check_state(&changed).is_ok());
            assert_eq!(results, expected, "{changed:?}");
        }
    }
}
