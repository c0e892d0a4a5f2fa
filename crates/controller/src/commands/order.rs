//! The times by which a request that has waited for its site finds out whether a later one has come first.

use super::{Action, Command, SequenceRule};

/// The low bits of a request's id are random. The others hold the milliseconds from 1970 to its issue.
pub const RANDOM_ID_BIT_COUNT: u32 = 22;
const TIME_BIT_COUNT: u32 = u64::BITS - RANDOM_ID_BIT_COUNT;
const TIME_MS_MAX: u64 = (1 << TIME_BIT_COUNT) - 1;
/// Concurrent requests arrive in any order within this. A larger step back corrects the time from a wrong clock.
const CONCURRENCY_WINDOW_MS: u64 = 60_000;

/// UTC in milliseconds since 1970; 0 is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestOrder {
    /// The latest issue of an accepted command, cancellation, schedule request, trip or reset.
    pub command_issue_ms: u64,
    /// The latest issue of an accepted request for a controller or parameters.
    pub program_issue_ms: u64,
    /// The requested start of the last command with a start that has come in force.
    pub start_ms: u64,
}

impl RequestOrder {
    /// Returns the latest issue among the requests that can replace `action`, or `None` if it replaces no other.
    pub fn find_issue_time(mut self, action: &Action) -> Option<u64> {
        self.select_issue_time(action).copied()
    }

    fn select_issue_time(&mut self, action: &Action) -> Option<&mut u64> {
        use Action::*;
        match action {
            Set(_) | Trip | Reset | CancelPending | LoadSchedule { .. } | ClearSchedule => {
                Some(&mut self.command_issue_ms)
            }
            Switch(_) | KeepProgram => Some(&mut self.program_issue_ms),
            SetTime(_) | Revoke(_) | ScheduleRows(_) | TimeOffer(_) => None,
        }
    }

    pub(super) fn note_issue(&mut self, command: &Command) {
        let issue_ms = command.id >> RANDOM_ID_BIT_COUNT;
        let is_renewal = matches!(&command.action, Action::Set(it) if it.sequence_rule == SequenceRule::Renewal);
        if command.is_operator_request
            && !is_renewal
            && let Some(latest_ms) = self.select_issue_time(&command.action)
            && !(issue_ms..issue_ms + CONCURRENCY_WINDOW_MS).contains(latest_ms)
        {
            *latest_ms = issue_ms;
        }
    }

    /// `start` is in nanoseconds. A loop that has had no operator's request has no order to keep.
    pub(super) fn note_start(&mut self, start: i64) {
        if self.command_issue_ms != 0 {
            self.start_ms = (start.max(0) as u64 / 1_000_000).min(TIME_MS_MAX);
        }
    }

    pub(super) fn encode(self) -> u128 {
        let times = [self.command_issue_ms, self.program_issue_ms, self.start_ms];
        times.into_iter().fold(0, |bits, time| bits << TIME_BIT_COUNT | u128::from(time & TIME_MS_MAX))
    }

    pub(super) fn decode(bits: u128) -> Self {
        let get_time = |index: u32| (bits >> (index * TIME_BIT_COUNT)) as u64 & TIME_MS_MAX;
        Self { command_issue_ms: get_time(2), program_issue_ms: get_time(1), start_ms: get_time(0) }
    }
}
