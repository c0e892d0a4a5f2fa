//! Notices when a loop starts from its initial state, and so without the commands that it may have had.

use crate::alarm::{AlarmKind, Alarms};
use quorumloop_engine::Cluster;
use quorumloop_wire::{Certificate, LoopId, Time};
use std::collections::{BTreeMap, BTreeSet};

/// How long a loop is listed if no operator sends it a command.
const LISTING_DURATION: Time = 3_600_000_000_000;

#[derive(Default)]
pub struct LostStateMonitor {
    /// Loops that are known to have run before.
    pub started_loops: BTreeSet<LoopId>,
    /// The monotonic time until which each loop that started from its initial state is listed.
    listed_until: BTreeMap<LoopId, Time>,
}

impl LostStateMonitor {
    pub fn note_installation(&mut self, cluster: &Cluster, certificate: &[u8], monotonic: Time, alarms: &mut Alarms) {
        let Ok(Certificate { checkpoint, state, .. }) = Certificate::parse(certificate) else { return };
        let loop_id = checkpoint.loop_id;
        if !checkpoint.is_reset() || !cluster.has_current_binding(loop_id, state) {
            return;
        }
        let mut initial_state = vec![0; state.len()];
        cluster.program.write_initial_state(loop_id, &mut initial_state);
        if state == initial_state {
            self.listed_until.insert(loop_id, monotonic + LISTING_DURATION);
            let cause = "no replica had a valid checkpoint, so send the operator commands again";
            let cause = self.started_loops.contains(&loop_id).then(|| cause.into());
            alarms.set_loop_alarm(AlarmKind::StateLost, loop_id, cause);
        }
    }

    #[inline]
    pub fn note_execution(&mut self, loop_id: LoopId, has_command: bool, monotonic: Time, alarms: &mut Alarms) {
        if self.listed_until.get(&loop_id).is_some_and(|&until| has_command || monotonic >= until) {
            self.listed_until.remove(&loop_id);
            alarms.set_loop_alarm(AlarmKind::StateLost, loop_id, None);
        }
    }

    /// The loops that have recently started from their initial state, and have had no command since.
    pub fn list_loops(&self) -> Vec<LoopId> {
        self.listed_until.keys().copied().collect()
    }
}
