//! Notices when a loop starts from its initial state, and so without the commands that it may have had.

use quorumloop_alarm::{AlarmKind, Alarms};
use quorumloop_engine::{Cluster, Node};
use quorumloop_node::InitialStart;
use quorumloop_wire::{Certificate, LoopId, Time};
use std::collections::{BTreeMap, BTreeSet};

/// How long a loop is listed if no operator sends it a command.
const LISTING_DURATION: Time = 3_600_000_000_000;

#[derive(Default)]
pub struct LostStateMonitor {
    /// Loops that are known to have run before.
    pub started_loops: BTreeSet<LoopId>,
    /// The listed loops. The checkpoint file keeps them through a restart.
    initial_starts: BTreeMap<LoopId, InitialStart>,
    has_changes: bool,
}

impl LostStateMonitor {
    pub fn note_installation(&mut self, cluster: &Cluster, certificate: &[u8], alarms: &mut Alarms) {
        let Ok(Certificate { checkpoint, state, .. }) = Certificate::parse(certificate) else { return };
        let loop_id = checkpoint.loop_id;
        if !checkpoint.is_reset() || !cluster.has_current_binding(loop_id, state) {
            return;
        }
        let mut initial_state = vec![0; state.len()];
        cluster.program.write_initial_state(loop_id, &mut initial_state);
        let is_state_lost = self.started_loops.contains(&loop_id);
        // A loop that starts in an operator's trip, as after a restore, is listed as tripped.
        if state == initial_state && (is_state_lost || !cluster.program.get_command_state(state).is_tripped) {
            let start = InitialStart { time: cluster.settings.timing.get_tick(checkpoint.period), is_state_lost };
            self.add_start(loop_id, start, alarms);
        }
    }

    pub fn add_start(&mut self, loop_id: LoopId, start: InitialStart, alarms: &mut Alarms) {
        self.initial_starts.insert(loop_id, start);
        self.started_loops.extend(start.is_state_lost.then_some(loop_id));
        self.has_changes = true;
        let cause = "no replica had a valid checkpoint, so send the operator commands again";
        alarms.set_loop_alarm(AlarmKind::StateLost, loop_id, start.is_state_lost.then(|| cause.into()));
    }

    #[inline]
    pub fn end_listing(&mut self, loop_id: LoopId, alarms: &mut Alarms) {
        if self.initial_starts.remove(&loop_id).is_some() {
            self.has_changes = true;
            alarms.set_loop_alarm(AlarmKind::StateLost, loop_id, None);
        }
    }

    /// Ends the listings that have expired, and those of loops that got a command in a step that this replica skipped.
    /// Returns the remaining ones if they have changed since the last call.
    pub fn update_listings(
        &mut self,
        node: &Node,
        monotonic: Time,
        alarms: &mut Alarms,
    ) -> Option<BTreeMap<LoopId, InitialStart>> {
        for (loop_id, start) in self.initial_starts.clone() {
            let timeline = node.find_timeline(loop_id).filter(|timeline| timeline.is_confirmed());
            if timeline.is_some_and(|timeline| monotonic + timeline.get_offset() - LISTING_DURATION >= start.time)
                || node.command_mailbox.read_status(loop_id).is_some_and(|status| status.has_accepted_command())
            {
                self.end_listing(loop_id, alarms);
            }
        }
        std::mem::take(&mut self.has_changes).then(|| self.initial_starts.clone())
    }

    /// The loops that have recently started from their initial state, and have had no command since.
    pub fn list_loops(&self) -> Vec<LoopId> {
        self.initial_starts.keys().copied().collect()
    }
}
