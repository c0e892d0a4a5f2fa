//! Which frame a replica uses if two sensor nodes supply a source.
//!
//! The choice does not depend on the order of arrival, so correct replicas that get the same frames choose the same one, and need
//! no recovery ballot. The other node's frame is held until the cutoff, so the loss of one frame makes no input stale.

use crate::{Device, Node, Shard};
use quorumloop_protocol::{Clock, LoopSet, Timing};
use quorumloop_wire::{LoopId, NodeId, Period, SOURCE_COUNT_MAX, Sample, decode_floats};
use std::ops::Range;

/// The second node is preferred after this many periods with frames of only that node, so that no period waits for the cutoff.
const SILENT_PERIOD_COUNT: Period = 2;

/// The frames of one period. Each set is by source.
#[derive(educe::Educe, Default)]
#[educe(Clone)]
struct PeriodFrames {
    period: Period,
    /// The loops whose frame has been chosen.
    selected: [LoopSet; SOURCE_COUNT_MAX],
    /// The loops that have a frame in `readings`, and those of them for which it is the preferred node's.
    held: [LoopSet; SOURCE_COUNT_MAX],
    held_preferred: [LoopSet; SOURCE_COUNT_MAX],
    readings: Vec<u8>,
}

#[derive(educe::Educe)]
#[educe(Clone)]
pub struct FrameSelector {
    timing: Timing,
    first_loop_id: LoopId,
    /// By source, within one loop's row. Empty if no source of the shard has two nodes.
    frame_ranges: Vec<Range<usize>>,
    row_size: usize,
    /// By device, source and node: the last two periods for which that node has sent a frame.
    recent_periods: Vec<[[[Period; 2]; 2]; SOURCE_COUNT_MAX]>,
    /// For the current period and the next, by their parity.
    periods: [PeriodFrames; 2],
}

fn count_invalid_readings(readings: &[u8]) -> usize {
    decode_floats(readings).filter(|reading| !reading.is_finite()).count()
}

impl FrameSelector {
    pub fn new(node: &Node, shard: &Shard) -> Self {
        let has_pair = shard.devices.iter().any(|device| !device.second_sources.is_empty());
        let (mut frame_ranges, mut row_size) = (Vec::new(), 0);
        for source in node.cluster.program.get_description().sources.iter().filter(|_| has_pair) {
            frame_ranges.push(row_size..row_size + source.channel_indexes.len() * size_of::<f32>());
            row_size += source.channel_indexes.len() * size_of::<f32>();
        }
        let readings = || quorumloop_protocol::allocate_bytes(row_size * shard.loops.len()).into();
        Self {
            timing: node.cluster.settings.timing,
            first_loop_id: shard.loops.start,
            frame_ranges,
            row_size,
            recent_periods: vec![Default::default(); if has_pair { shard.devices.len() } else { 0 }],
            periods: std::array::from_fn(|_| PeriodFrames { readings: readings(), ..PeriodFrames::default() }),
        }
    }

    /// Returns the frame to store now, if any. `sender` must supply the source of `frame` for `device`.
    #[inline(always)]
    pub fn select_frame<'a>(
        &'a mut self,
        (device_index, device): (usize, &Device),
        sender: NodeId,
        frame: Sample<'a>,
        clock: Clock,
    ) -> Option<Sample<'a>> {
        match device.find_second_sensor(frame.source) {
            None => Some(frame),
            Some(second) => self.select_among_pair(device_index, sender == second, frame, clock),
        }
    }

    /// The frame with fewer invalid readings wins, and otherwise that of the preferred node.
    fn select_among_pair<'a>(
        &'a mut self,
        device_index: usize,
        is_from_second: bool,
        frame: Sample<'a>,
        clock: Clock,
    ) -> Option<Sample<'a>> {
        let Sample { loop_id, period, source, values } = frame;
        let (range, current_period) = (&self.frame_ranges[source], self.timing.get_period(clock.now));
        // Old frames count too, so that a replica that has stalled prefers the same node as its peers.
        let recent_periods = &mut self.recent_periods[device_index][source];
        let [last_period, _] = recent_periods[usize::from(is_from_second)];
        if last_period != period {
            recent_periods[usize::from(is_from_second)] = [period, last_period];
        }
        // The replica refuses such a frame, or has passed its cutoff.
        if values.len() != range.len() || !(current_period..=current_period + 1).contains(&period) {
            return Some(frame);
        }
        let is_near = |other: Period| (1..=SILENT_PERIOD_COUNT as u64).contains(&other.abs_diff(period));
        let is_second_preferred = recent_periods.map(|periods| periods.into_iter().any(is_near)) == [false, true];
        let is_preferred = is_from_second == is_second_preferred;

        let (frames, index) = (&mut self.periods[period as usize % 2], (loop_id - self.first_loop_id) as usize);
        if frames.period != period {
            (frames.period, frames.selected, frames.held) = (period, Default::default(), Default::default());
        }
        let is_held = frames.held[source].contains(index);
        if frames.selected[source].contains(index)
            || is_held && frames.held_preferred[source].contains(index) == is_preferred
        {
            return None;
        }
        let held = &mut frames.readings[index * self.row_size..][range.clone()];
        let invalid_count = count_invalid_readings(values);
        if !is_held && (!is_preferred || invalid_count > 0) {
            held.copy_from_slice(values);
            frames.held[source].add_member(index);
            frames.held_preferred[source].set_member(index, is_preferred);
            return None;
        }
        frames.selected[source].add_member(index);
        let is_better = !is_held || (invalid_count, !is_preferred) < (count_invalid_readings(held), is_preferred);
        Some(Sample { values: if is_better { values } else { held }, ..frame })
    }

    /// Passes the held frames whose cutoff has come to `store`. Call it before the replica applies its rules at `clock`.
    #[inline]
    pub fn release_frames(&mut self, clock: Clock, mut store: impl FnMut(&Sample)) {
        for frames in &mut self.periods {
            let ranges = self.frame_ranges.iter().enumerate();
            for (source, range) in ranges.filter(|_| clock.now >= self.timing.get_hop_time(frames.period, 1)) {
                for index in frames.held[source] - frames.selected[source] {
                    let values = &frames.readings[index * self.row_size..][range.clone()];
                    store(&Sample {
                        loop_id: self.first_loop_id + index as LoopId,
                        period: frames.period,
                        source,
                        values,
                    });
                }
                frames.selected[source] |= frames.held[source];
            }
        }
    }
}
