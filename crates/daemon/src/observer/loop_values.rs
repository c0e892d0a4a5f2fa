//! Keeps the last setpoints and ages of readings of each loop.

use quorumloop_controller::AGE_UNKNOWN;
use quorumloop_engine::Cluster;
use quorumloop_wire::{LoopId, Period, Time, decode_floats};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Ages are recorded every 16 periods. If they are older than this, the loop does not run, and its readings age unseen.
const AGE_RECORD_TIMEOUT_PERIODS: Period = 64;

#[derive(Clone, Default)]
struct LoopState {
    /// Little-endian `f32`; empty unless the node is the loop's actuator.
    setpoints: Vec<u8>,
    /// As in [`quorumloop_engine::Record::Health`].
    ages: Vec<u8>,
    /// The monotonic time of `ages`.
    ages_recorded_at: Option<Time>,
}

pub struct LoopValues {
    cluster: Arc<Cluster>,
    /// By loop id.
    loops: Vec<LoopState>,
}

impl LoopValues {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { loops: vec![LoopState::default(); cluster.get_loop_id_end() as usize], cluster }
    }

    pub fn replace_cluster(&mut self, cluster: Arc<Cluster>, has_loop: impl Fn(LoopId) -> bool) {
        self.loops.resize(self.loops.len().max(cluster.get_loop_id_end() as usize), LoopState::default());
        let removed = (0..).zip(&mut self.loops).filter(|&(loop_id, _)| !has_loop(loop_id));
        removed.for_each(|(_, state)| *state = LoopState::default());
        self.cluster = cluster;
    }

    pub fn store_setpoints(&mut self, loop_id: LoopId, setpoints: &[u8]) {
        setpoints.clone_into(&mut self.loops[loop_id as usize].setpoints)
    }

    pub fn store_ages(&mut self, loop_id: LoopId, ages: &[u8], monotonic: Time) {
        let state = &mut self.loops[loop_id as usize];
        ages.clone_into(&mut state.ages);
        state.ages_recorded_at = Some(monotonic);
    }

    /// Returns the loops whose last setpoints are a trip, or those of the unknown state.
    pub fn list_tripped_loops(&self) -> Vec<LoopId> {
        self.list_setpoints()
            .into_iter()
            .filter(|(_, setpoints)| self.cluster.program.are_tripped(setpoints))
            .map(|(loop_id, _)| loop_id)
            .collect()
    }

    pub fn list_setpoints(&self) -> BTreeMap<LoopId, Vec<f32>> {
        let loops = (0..).zip(&self.loops).filter(|(_, state)| !state.setpoints.is_empty());
        loops.map(|(loop_id, state)| (loop_id, decode_floats(&state.setpoints).collect())).collect()
    }

    /// Returns the age of the oldest used channel, by loop and source. It is infinite if the state does not know it.
    pub fn list_reading_ages_s(&self, monotonic: Time) -> BTreeMap<(LoopId, usize), f64> {
        let (program, timing, mut ages_s) = (&self.cluster.program, self.cluster.settings.timing, BTreeMap::new());
        for (loop_id, state) in (0..).zip(&self.loops) {
            let Some(elapsed) = state.ages_recorded_at.map(|recorded_at| monotonic - recorded_at) else { continue };
            let unseen_time = if elapsed > timing.get_tick(AGE_RECORD_TIMEOUT_PERIODS) { elapsed } else { 0 };
            let get_age =
                |&index: &usize| state.ages.as_chunks().0.get(index).map_or(0, |&age| u16::from_le_bytes(age));
            let convert_age = |age| match age {
                AGE_UNKNOWN => f64::INFINITY,
                _ => (timing.get_tick(age.into()) + unseen_time) as f64 / 1e9,
            };
            for (source_index, source) in program.get_description().sources.iter().enumerate() {
                let used_channels = source.channel_indexes.iter().filter(|&&index| program.is_channel_used(index));
                ages_s.extend(used_channels.map(get_age).max().map(|age| ((loop_id, source_index), convert_age(age))));
            }
        }
        ages_s
    }
}
