//! Reports the device calls of an actuator node that have returned after their deadline.

use quorumloop_alarm::{AlarmKind, Alarms};
use quorumloop_client::report::RECENT_DURATION_S;
use quorumloop_wire::{LoopId, Period, Time};
use std::collections::BTreeMap;

/// By loop: the monotonic time of its last late call, and the cause to report.
#[derive(Default)]
pub struct LateOutputs(BTreeMap<LoopId, (Time, String)>);

impl LateOutputs {
    pub fn note_output(&mut self, loop_id: LoopId, period: Period, lateness: Time, monotonic: Time) {
        let cause = format!("the device call for period {period} returned {} us after its deadline", lateness / 1000);
        self.0.insert(loop_id, (monotonic, cause));
    }

    pub fn retain_loops(&mut self, has_loop: impl Fn(LoopId) -> bool) {
        self.0.retain(|&loop_id, _| has_loop(loop_id));
    }

    pub fn add_alarms(&self, mut alarms: Alarms, monotonic: Time) -> Alarms {
        for (&loop_id, (time, cause)) in &self.0 {
            if monotonic - time < RECENT_DURATION_S as Time * 1_000_000_000 {
                alarms.set_loop_alarm(AlarmKind::LateOutput, loop_id, Some(cause.clone()));
            }
        }
        alarms
    }
}
