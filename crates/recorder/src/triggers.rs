//! Finds the misses and trips in a node's records. Only a change counts, so a lasting condition is one incident.

use super::get_start_duration;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::TripCondition;
use quorumloop_engine::{ApplicationRow, Block, Cluster, Item, Record};
use quorumloop_wire::{LoopId, Time, decode_floats};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// One stalled core costs fewer periods in a row, and two faulty replicas cost more.
const OUTAGE_MISS_COUNT: i64 = 8;

/// A more severe incident replaces a less severe one. Notices sign the discriminant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// A few misses, or an alarm that leaves the loops controlled.
    Minor,
    Major,
    /// Saves the whole history.
    Request,
    Trip,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trigger {
    pub severity: Severity,
    pub cause: String,
    /// Unix time.
    pub time_s: i64,
}

/// Each field is `None` until the loop has had setpoints, because a start is no incident.
#[derive(Clone, Copy, Default)]
struct LoopState {
    consecutive_miss_count: Option<i64>,
    is_tripped: Option<bool>,
    /// The node has got it while running.
    is_added: bool,
}

pub struct TriggerDetector {
    cluster: Arc<Cluster>,
    trip_condition: Option<TripCondition>,
    /// By loop id.
    loops: Vec<LoopState>,
    /// The monotonic time of the first block.
    started_at: Option<Time>,
    /// The first of the most severe events since [`Self::take_trigger`].
    event: Option<(Severity, LoopId, &'static str)>,
    /// The loops of all those events.
    event_loops: BTreeSet<LoopId>,
}

impl TriggerDetector {
    pub fn new(configuration: &Configuration) -> Self {
        let cluster = configuration.cluster.clone();
        Self {
            trip_condition: configuration.flight_recorder.find_trip_condition(cluster.program.get_description()),
            loops: vec![LoopState::default(); cluster.get_loop_id_end() as usize],
            cluster,
            started_at: None,
            event: None,
            event_loops: BTreeSet::new(),
        }
    }

    /// Call it before the first block of a loop that `configuration` adds.
    pub fn replace_configuration(&mut self, configuration: &Configuration) {
        let Self { cluster, trip_condition, loops, .. } = Self::new(configuration);
        self.loops.resize(self.loops.len().max(loops.len()), LoopState { is_added: true, ..LoopState::default() });
        (self.cluster, self.trip_condition) = (cluster, trip_condition);
    }

    pub fn observe_block(&mut self, block: Block) {
        let uptime = block.clock.monotonic - *self.started_at.get_or_insert(block.clock.monotonic);
        let has_start_ended = uptime > get_start_duration(self.cluster.settings.timing);
        for item in block.read_items().flatten() {
            match item {
                Item::Applications(run) => {
                    for ApplicationRow { loop_id, setpoints, .. } in run {
                        let miss_count = self.loops[loop_id as usize].consecutive_miss_count.replace(0);
                        let is_late = has_start_ended && !self.loops[loop_id as usize].is_added;
                        if miss_count.map_or(is_late, |count| count >= OUTAGE_MISS_COUNT) {
                            self.note_event(Severity::Major, loop_id, "resumed after an outage");
                        }
                        self.note_setpoints(loop_id, setpoints);
                    }
                }
                Item::Record(Record::Missed { loop_id, period_count, setpoints, .. }) => {
                    self.note_misses(loop_id, period_count);
                    self.note_held_setpoints(loop_id, setpoints);
                }
                Item::Decisions(run) if run.is_output => {
                    run.for_each(|decision| self.note_setpoints(decision.loop_id, decision.setpoints))
                }
                _ => {}
            }
        }
    }

    fn note_misses(&mut self, loop_id: LoopId, period_count: i64) {
        let Some(miss_count) = &mut self.loops[loop_id as usize].consecutive_miss_count else { return };
        let previous_count = std::mem::replace(miss_count, *miss_count + period_count);
        if (previous_count..*miss_count).contains(&(OUTAGE_MISS_COUNT - 1)) {
            self.note_event(Severity::Major, loop_id, "missed consecutive deadlines");
        } else if previous_count == 0 {
            self.note_event(Severity::Minor, loop_id, "missed a deadline");
        }
    }

    /// Under the ride-through latch a trip arrives as a miss. The declared safe value is no trip, since any miss gives it.
    fn note_held_setpoints(&mut self, loop_id: LoopId, setpoints: &[u8]) {
        let Some(TripCondition { setpoint_index, values }) = &self.trip_condition else { return };
        let safe_value = self.cluster.program.get_description().setpoints[*setpoint_index].safe_value;
        let held_value = decode_floats(setpoints).nth(*setpoint_index);
        if held_value.is_some_and(|value| value != safe_value && values.contains(&value)) {
            self.note_setpoints(loop_id, setpoints);
        }
    }

    fn note_setpoints(&mut self, loop_id: LoopId, setpoints: &[u8]) {
        let Some(TripCondition { setpoint_index, values }) = &self.trip_condition else { return };
        let Some(value) = decode_floats(setpoints).nth(*setpoint_index) else { return };
        let is_tripped = values.contains(&value);
        let unknown_setpoints = self.cluster.program.get_unknown_state_setpoints();
        if is_tripped && unknown_setpoints.is_some_and(|unknown| decode_floats(setpoints).eq(unknown.iter().copied())) {
            return;
        }
        let was_tripped = self.loops[loop_id as usize].is_tripped.replace(is_tripped);
        if was_tripped == Some(false) && is_tripped {
            self.note_event(Severity::Trip, loop_id, "tripped");
        }
    }

    fn note_event(&mut self, severity: Severity, loop_id: LoopId, description: &'static str) {
        if !self.cluster.has_loop(loop_id) {
            return;
        }
        self.event_loops.insert(loop_id);
        if self.event.is_none_or(|(previous_severity, ..)| severity > previous_severity) {
            self.event = Some((severity, loop_id, description));
        }
    }

    /// Returns the trigger, and the loops in question.
    pub fn take_trigger(&mut self, time_s: i64) -> Option<(Trigger, BTreeSet<LoopId>)> {
        let loops = std::mem::take(&mut self.event_loops);
        let (severity, loop_id, description) = self.event.take()?;
        let cause = format!("loop {loop_id} ({}) {description}", self.cluster.get_sites().find_name(loop_id)?);
        Some((Trigger { severity, cause, time_s }, loops))
    }
}
