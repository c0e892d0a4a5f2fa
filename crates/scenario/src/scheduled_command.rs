//! A validated command, schedule, switch, trip or reset of a scenario.

use crate::Loops;
use quorumloop_controller::commands::{Action, Command, Row, Schedule, ScheduleError, count_valid_periods};
use quorumloop_controller::{ArtifactHash, ProgramArtifact};
use quorumloop_wire::{NodeId, Period, Time};
use std::collections::BTreeMap;
use std::sync::Arc;

/// One thing that the scenario's operator does. It reads no state, so its commands are ordered by their ids.
#[derive(Clone, Debug)]
pub struct ScheduledCommand {
    pub(crate) id: u64,
    /// Counted from time 0.
    pub(crate) start_period: Period,
    pub(crate) period_ns: Time,
    pub action: Action,
    /// The field names and the rows of [`Action::LoadSchedule`], with times that count from time 0.
    pub(crate) schedule: Option<(Vec<String>, Vec<Row>)>,
    /// What [`Action::Switch`] names.
    pub program: Option<ScheduledProgram>,
    pub loops: Loops,
    /// The nodes that it reaches.
    pub recipients: Vec<NodeId>,
}

#[derive(Clone, Debug)]
pub struct ScheduledProgram {
    pub artifact: Arc<ProgramArtifact>,
    /// The replicas that get it only this long after the command's start. The others have it before.
    pub delays: BTreeMap<NodeId, Time>,
}

impl ScheduledCommand {
    /// Returns the command for a run whose time 0 is the tick of `first_period` in true time, and a loop whose timeline
    /// is `shift` periods ahead of that.
    pub fn create_command(&self, first_period: Period, shift: Period) -> Command {
        let (mut action, period) = (self.action.clone(), first_period + self.start_period);
        if let Action::Set(setting) = &mut action {
            setting.utc = Some(period * self.period_ns);
        } else if let Some(Ok(schedule)) = self.create_schedule(first_period) {
            let (hash, utc) = (ArtifactHash::compute(&schedule.encode()), Some(period * self.period_ns));
            action = Action::LoadSchedule { hash, utc, continuation: Default::default() };
        }
        let mut command = Command::from_action(self.id, 0..=0, action);
        command.periods =
            period + shift..=period + shift + count_valid_periods(command.is_immediate_trip(), self.period_ns) - 1;
        command
    }

    /// Returns the schedule that it loads in a run whose time 0 is the tick of `first_period`, if it loads one.
    pub fn create_schedule(&self, first_period: Period) -> Option<Result<Schedule, ScheduleError>> {
        let ((field_names, rows), start) = (self.schedule.clone()?, first_period.saturating_mul(self.period_ns));
        let rows = rows.into_iter().map(|row| Row { time: row.time.saturating_add(start), ..row });
        Some(Schedule::new(field_names, rows.collect()))
    }

    /// Returns the first period in which a step accepts it, counted from time 0.
    pub fn get_start(&self) -> Period {
        self.start_period
    }
}

/// Sorts `commands` by their starts and numbers them. Equal starts keep their order.
pub(crate) fn order_commands(commands: &mut [ScheduledCommand]) {
    commands.sort_by_key(ScheduledCommand::get_start);
    commands.iter_mut().zip(1..).for_each(|(command, id)| command.id = id);
}
