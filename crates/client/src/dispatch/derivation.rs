//! A request whose values depend on the commands that it replaces.

use super::request::{DEFAULT_DELAY, SigningTime};
use quorumloop_controller::commands::{CommandState, StepTime};
use quorumloop_controller::{CommandValues, LoopTime};
use quorumloop_wire::Period;
use std::time::Duration;

/// What a [`DerivedRequest`] sends for one state.
pub struct Derivation {
    /// They must not latch.
    pub values: CommandValues,
    /// From the start until the expiry.
    pub duration: Duration,
    /// It only continues an earlier request, so it supersedes no request that has been issued since.
    pub is_renewal: bool,
}

/// Computes a command from the state of the step in which it starts. An error refuses it, and `None` waits for a newer state.
pub type DerivationFunction =
    Box<dyn Fn(&CommandState, &LoopTime, StepTime) -> anyhow::Result<Option<Derivation>> + Send>;

/// One request of [`dispatch_derived_commands`](super::dispatch_derived_commands).
pub struct DerivedRequest {
    /// It starts in this period, at most about 2 s ahead, if that can still be met. Otherwise it has the default delay.
    pub start_period: Option<Period>,
    /// It is called again if another command comes first.
    pub derive_command: DerivationFunction,
}

impl DerivedRequest {
    /// Returns `None` while the start is too distant. A pending command would replace one that arrives before its start.
    pub(super) fn select_first_period(&self, time: &SigningTime) -> Option<Period> {
        let [earliest, latest] = [DEFAULT_DELAY / 2, DEFAULT_DELAY].map(|delay| time.get_period_after(delay));
        let first_period = self.start_period.filter(|&period| period >= earliest).unwrap_or(latest);
        (first_period <= latest).then_some(first_period)
    }
}
