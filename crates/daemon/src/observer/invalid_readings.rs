//! Finds the readings that one sensor node of a pair lacks. The replicas use its partner's, so their states do not show them.

use quorumloop_client::report::{InvalidReading, RECENT_DURATION_S};
use quorumloop_engine::{Cluster, FrameRun, Node};
use quorumloop_wire::{LoopId, Period, Time, decode_floats};
use std::collections::BTreeMap;

/// Consecutive invalid readings of one channel. Times are monotonic.
struct InvalidRun {
    first_period: Period,
    last_period: Period,
    last_at: Time,
    /// When a run was last longer than the controller allows.
    stale_at: Option<Time>,
}

#[derive(Default)]
pub struct InvalidReadings {
    /// By loop and source: the monotonic time of the last frame.
    frame_times: BTreeMap<(LoopId, usize), Time>,
    /// By loop, source and channel index.
    runs: BTreeMap<(LoopId, usize, usize), InvalidRun>,
}

impl InvalidReadings {
    pub fn note_frames(&mut self, cluster: &Cluster, frames: FrameRun, monotonic: Time) {
        let (program, period_ns) = (&cluster.program, cluster.settings.timing.period_ns);
        for frame in frames.flatten().filter(|frame| !frames.recipients.is_empty() && cluster.has_loop(frame.loop_id)) {
            let Some(source) = program.get_description().sources.get(frame.source) else { continue };
            self.frame_times.insert((frame.loop_id, frame.source), monotonic);
            for (&index, reading) in source.channel_indexes.iter().zip(decode_floats(frame.values)) {
                if program.get_plausible_ranges()[index].contains(&reading) || !program.is_channel_used(index) {
                    continue;
                }
                let period = frame.period;
                let run = InvalidRun { first_period: period, last_period: period, last_at: monotonic, stale_at: None };
                let run = self.runs.entry((frame.loop_id, frame.source, index)).or_insert(run);
                if period > run.last_period + 1 {
                    run.first_period = period;
                }
                (run.last_period, run.last_at) = (period, monotonic);
                if period - run.first_period >= program.compute_age_limit(frame.loop_id, index, period_ns).into() {
                    run.stale_at = Some(monotonic);
                }
            }
        }
    }

    pub fn retain_loops(&mut self, has_loop: impl Fn(LoopId) -> bool) {
        self.frame_times.retain(|&(loop_id, _), _| has_loop(loop_id));
        self.runs.retain(|&(loop_id, ..), _| has_loop(loop_id));
    }

    /// Returns the used readings that were invalid or had no frame within `timeout`, or were stale in the last seconds.
    pub fn list_readings(&self, node: &Node, monotonic: Time, timeout: Time) -> Vec<InvalidReading> {
        let (program, mut readings) = (&node.cluster.program, Vec::new());
        let is_recent = |time: Time| monotonic - time <= RECENT_DURATION_S as Time * 1_000_000_000;
        for shard in node.get_shards() {
            let (device, sources) = (&shard.devices[0], program.get_description().sources.iter().enumerate());
            let is_paired = |source: usize| {
                device
                    .find_second_sensor(source)
                    .is_some_and(|second| [device.sources[source], second].contains(&node.get_id()))
            };
            for (source, description) in sources.filter(|&(source, _)| is_paired(source)) {
                for loop_id in shard.get_active_loops() {
                    let has_frames =
                        self.frame_times.get(&(loop_id, source)).is_some_and(|&time| monotonic - time <= timeout);
                    for &channel in description.channel_indexes.iter().filter(|&&index| program.is_channel_used(index))
                    {
                        let run = self.runs.get(&(loop_id, source, channel));
                        let stale_at = run.and_then(|run| run.stale_at);
                        let is_current = !has_frames || run.is_some_and(|run| monotonic - run.last_at <= timeout);
                        // This ends first, so that a fault of both nodes never looks like a lasting one of one node.
                        let is_stale = stale_at.is_some_and(|time| monotonic - time <= timeout / 2);
                        if is_current || stale_at.is_some_and(is_recent) {
                            readings.push(InvalidReading { loop_id, source, channel, is_current, is_stale });
                        }
                    }
                }
            }
        }
        readings
    }
}
