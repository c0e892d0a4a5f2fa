//! Finds the channels whose last valid reading is older than the controller allows.
//!
//! The ages come from the replicated state, so every cause counts alike: an invalid or implausible reading, a sensor
//! node that is down or late, and a feedback channel without feedback.

use quorumloop_alarm::{AlarmKind, Alarms};
use quorumloop_controller::{ArtifactHash, LoopProgram, Program};
use quorumloop_engine::Node;
use quorumloop_wire::{LoopId, Time};
use std::collections::BTreeMap;

/// A channel counts as stale for this long after it last was, so that an intermittent fault raises one alarm.
const HOLD_DURATION: Time = 1_000_000_000;
/// Reading a loop's program takes a lock that its worker needs, so it is not done for each record.
const PROGRAM_READ_INTERVAL: Time = 250_000_000;
const LISTED_CHANNEL_COUNT_MAX: usize = 6;

pub struct StaleInputs {
    program: Program,
    period_ns: Time,
    /// By loop and channel index: the monotonic time at which it was last stale.
    stale_channels: BTreeMap<LoopId, BTreeMap<usize, Time>>,
    /// Of each loop's program, with the monotonic time at which it was read.
    program_hashes: BTreeMap<LoopId, (ArtifactHash, Time)>,
}

impl StaleInputs {
    pub fn new(program: &Program, period_ns: Time) -> Self {
        Self { program: program.clone(), period_ns, stale_channels: BTreeMap::new(), program_hashes: BTreeMap::new() }
    }

    pub fn replace_program(&mut self, program: &Program, has_loop: impl Fn(LoopId) -> bool) {
        self.program = program.clone();
        self.program_hashes.clear();
        self.stale_channels.retain(|&loop_id, _| has_loop(loop_id));
    }

    /// A `set` or a `deploy` can change a loop's limits, and the channels that it uses.
    fn find_program<'a>(&mut self, node: &'a Node, loop_id: LoopId, monotonic: Time) -> Option<LoopProgram<'a>> {
        let recent =
            self.program_hashes.get(&loop_id).filter(|(_, read_at)| monotonic - read_at < PROGRAM_READ_INTERVAL);
        if let Some(&(hash, _)) = recent {
            return node.cluster.program.find_program(loop_id, hash);
        }
        let program = node.find_loop_program(loop_id)?;
        self.program_hashes.insert(loop_id, (program.get_profile(loop_id).program_hash, monotonic));
        Some(program)
    }

    /// `ages` has a little-endian `u16` per channel, or nothing if all are 0.
    pub fn note_ages(&mut self, node: &Node, loop_id: LoopId, ages: &[u8], monotonic: Time, alarms: &mut Alarms) {
        if ages.is_empty() && !self.stale_channels.contains_key(&loop_id) {
            return;
        }
        let Some(program) = self.find_program(node, loop_id, monotonic) else { return };
        let mut channels = self.stale_channels.remove(&loop_id).unwrap_or_default();
        let previous_count = channels.len();
        for (index, &age) in ages.as_chunks().0.iter().enumerate() {
            let limit = program.compute_age_limit(loop_id, index, self.period_ns);
            if program.is_channel_used(index) && u16::from_le_bytes(age) > limit {
                channels.insert(index, monotonic);
            }
        }
        let raised_count = channels.len();
        channels.retain(|_, stale_at| monotonic - *stale_at <= HOLD_DURATION);
        if (raised_count, channels.len()) != (previous_count, previous_count) {
            let cause = (!channels.is_empty()).then(|| Self::describe_channels(&program, &channels));
            alarms.set_loop_alarm(AlarmKind::StaleInput, loop_id, cause);
        }
        if !channels.is_empty() {
            self.stale_channels.insert(loop_id, channels);
        }
    }

    /// Names a source in place of its channels if all that are used are stale.
    fn describe_channels(program: &Program, channels: &BTreeMap<usize, Time>) -> String {
        let (description, mut remainder) = (program.get_description(), channels.clone());
        let mut names = Vec::new();
        for source in &description.sources {
            let used = source.channel_indexes.iter().filter(|&&index| program.is_channel_used(index));
            if used.clone().count() > 1 && used.clone().all(|index| channels.contains_key(index)) {
                names.push(format!("the source {}", source.name));
                used.for_each(|index| _ = remainder.remove(index));
            }
        }
        let listed = remainder.keys().take(LISTED_CHANNEL_COUNT_MAX);
        names.extend(listed.map(|&index| description.channels[index].name.clone()));
        if let count @ 1.. = remainder.len().saturating_sub(LISTED_CHANNEL_COUNT_MAX) {
            names.push(format!("{count} more"));
        }
        let is_feedback = |&index: &usize| description.channels[index].feedback_setpoint.is_some();
        let hint = if channels.keys().all(is_feedback) {
            "; the sensor node gets no feedback from the actuator node"
        } else {
            ""
        };
        format!("no valid reading of {}{hint}", names.join(", "))
    }

    /// Returns, by channel name, on how many of `loops` it is stale.
    pub fn count_loops(&self, loops: std::ops::Range<LoopId>) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::<usize, usize>::new();
        for &index in self.stale_channels.range(loops).flat_map(|(_, channels)| channels.keys()) {
            *counts.entry(index).or_default() += 1;
        }
        let channels = &self.program.get_description().channels;
        counts.into_iter().map(|(index, count)| (channels[index].name.clone(), count)).collect()
    }
}
