//! Which frame a replica uses if two sensor nodes supply a source.
//!
//! The choice does not depend on the order of arrival, so correct replicas that get the same frames choose the same one, and need
//! no recovery ballot. The other node's frame is held until the cutoff, so the loss of one frame makes no input stale.

use crate::{Device, Node, Shard};
use quorumloop_protocol::{Clock, LoopSet, Timing};
use quorumloop_wire::{LoopId, NodeId, Period, SOURCE_COUNT_MAX, Sample, decode_floats};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

/// The second node is preferred after this many periods with frames of only that node, so that no period waits for the cutoff.
const SILENT_PERIOD_COUNT: Period = 2;

/// The last two periods in which a node has done something.
#[derive(Clone, Copy, Default)]
struct RecentPeriods([Period; 2]);

impl RecentPeriods {
    fn add_period(&mut self, period: Period) {
        if self.0[0] != period {
            self.0 = [period, self.0[0]];
        }
    }

    /// `period` itself does not count, because that would depend on the order of arrival.
    fn has_period_near(self, period: Period) -> bool {
        self.0.into_iter().any(|other| (1..=SILENT_PERIOD_COUNT as u64).contains(&other.abs_diff(period)))
    }
}

/// Of one node for one source.
#[derive(Clone, Copy, Default)]
struct Activity {
    frames: RecentPeriods,
    receipt_requests: RecentPeriods,
}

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

struct ChannelLimit {
    /// The configured one. That of the loop's state would differ between replicas while one lags.
    plausible_range: RangeInclusive<f32>,
    is_used: bool,
}

#[derive(educe::Educe)]
#[educe(Clone)]
pub struct FrameSelector {
    timing: Timing,
    first_loop_id: LoopId,
    /// By source, within one loop's row. Empty if no source of the shard has two nodes.
    frame_ranges: Vec<Range<usize>>,
    row_size: usize,
    /// For each reading of [`PeriodFrames::readings`].
    limits: Arc<[ChannelLimit]>,
    /// By device, source and node.
    activities: Vec<[[Activity; 2]; SOURCE_COUNT_MAX]>,
    /// For the current period and the next, by their parity.
    periods: [PeriodFrames; 2],
}

/// Returns the number of invalid readings in channels that the controller uses, and in all.
fn count_invalid_readings(readings: &[u8], limits: &[ChannelLimit]) -> (usize, usize) {
    let pairs = decode_floats(readings).zip(limits);
    let invalid = pairs.filter(|(reading, limit)| !reading.is_finite() || !limit.plausible_range.contains(reading));
    invalid.fold((0, 0), |(used_count, count), (_, limit)| (used_count + usize::from(limit.is_used), count + 1))
}

impl FrameSelector {
    pub fn new(node: &Node, shard: &Shard) -> Self {
        let has_pair = shard.devices.iter().any(|device| !device.second_sources.is_empty());
        let (mut frame_ranges, mut row_size) = (Vec::new(), 0);
        let program = &node.cluster.program;
        let sources = program.get_description().sources.iter().filter(|_| has_pair);
        for source in sources.clone() {
            frame_ranges.push(row_size..row_size + source.channel_indexes.len() * size_of::<f32>());
            row_size += source.channel_indexes.len() * size_of::<f32>();
        }
        let list_limits = |loop_id| {
            sources.clone().flat_map(|source| &source.channel_indexes).map(move |&index| ChannelLimit {
                plausible_range: program.get_profile(loop_id).plausible_ranges[index].clone(),
                is_used: program.is_channel_used(index),
            })
        };
        let readings = || quorumloop_protocol::allocate_bytes(row_size * shard.loops.len()).into();
        Self {
            timing: node.cluster.settings.timing,
            first_loop_id: shard.loops.start,
            frame_ranges,
            row_size,
            limits: shard.loops.clone().flat_map(list_limits).collect(),
            activities: vec![Default::default(); if has_pair { shard.devices.len() } else { 0 }],
            periods: std::array::from_fn(|_| PeriodFrames { readings: readings(), ..PeriodFrames::default() }),
        }
    }

    /// A node that asks for receipts has an alarm, which the other may not have read. `sender` must supply `source` for `device`.
    pub fn note_receipt_request(
        &mut self,
        (device_index, device): (usize, &Device),
        sender: NodeId,
        source: usize,
        period: Period,
    ) {
        if let Some(second) = device.find_second_sensor(source) {
            self.activities[device_index][source][usize::from(sender == second)].receipt_requests.add_period(period);
        }
    }

    /// Returns the readings to store now, if any. `sender` must supply the source of `frame` for `device`.
    #[inline(always)]
    pub fn select_frame<'a>(
        &'a mut self,
        (device_index, device): (usize, &Device),
        sender: NodeId,
        frame: Sample<'a>,
        clock: Clock,
    ) -> Option<&'a [u8]> {
        let Some(second) = device.find_second_sensor(frame.source) else { return Some(frame.values) };
        // The copy keeps `frame` in registers on the path above.
        let Sample { loop_id, period, source, values } = frame;
        let frame = Sample { loop_id, period, source, values };
        Some(self.select_among_pair(device_index, sender == second, frame, clock)?.values)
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
        let activities = &mut self.activities[device_index][source];
        activities[usize::from(is_from_second)].frames.add_period(period);
        // The replica refuses such a frame, or has passed its cutoff.
        if values.len() != range.len() || !(current_period..=current_period + 1).contains(&period) {
            return Some(frame);
        }
        let [first_rank, second_rank] = activities.map(|activity| {
            [activity.frames, activity.receipt_requests].map(|periods| periods.has_period_near(period))
        });
        let is_second_preferred = second_rank > first_rank;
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
        let limits = &self.limits[(index * self.row_size + range.start) / size_of::<f32>()..];
        let invalid_counts = count_invalid_readings(values, limits);
        if !is_held && (!is_preferred || invalid_counts > (0, 0)) {
            held.copy_from_slice(values);
            frames.held[source].add_member(index);
            frames.held_preferred[source].set_member(index, is_preferred);
            return None;
        }
        frames.selected[source].add_member(index);
        let is_better =
            !is_held || (invalid_counts, !is_preferred) < (count_invalid_readings(held, limits), is_preferred);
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

#[cfg(test)]
mod tests {
    use super::*;

    const TIMING: Timing = Timing::new(2_000_000, 200_000);

    /// For one loop with one source, whose channels are plausible from 0 to 1.
    fn create_selector(used_flags: &[bool]) -> (FrameSelector, Device) {
        let row_size = used_flags.len() * size_of::<f32>();
        let selector = FrameSelector {
            timing: TIMING,
            first_loop_id: 0,
            frame_ranges: Vec::from_iter(std::iter::once(0..row_size)),
            row_size,
            limits: used_flags.iter().map(|&is_used| ChannelLimit { plausible_range: 0.0..=1.0, is_used }).collect(),
            activities: vec![Default::default()],
            periods: std::array::from_fn(|_| PeriodFrames { readings: vec![0; row_size], ..PeriodFrames::default() }),
        };
        (selector, Device { second_sources: vec![Some(1)], ..Device::new(0..1, vec![0], 2) })
    }

    #[test]
    fn an_implausible_reading_loses_like_one_that_is_not_finite_and_used_channels_count_first() {
        let cases = [
            ([[2.0, 0.0], [1.0, 0.0]], 1),
            ([[2.0, 0.0], [1.0, f32::NAN]], 1),
            ([[0.0, 2.0], [1.0, 0.0]], 1),
            ([[0.0, f32::NAN], [-1.0, 0.0]], 0),
            ([[2.0, 0.0], [f32::NAN, 0.0]], 0),
        ];
        for ((readings, expected_node), senders) in cases.into_iter().flat_map(|case| [(case, [0, 1]), (case, [1, 0])])
        {
            let (mut selector, device) = create_selector(&[true, false]);
            let frames = readings.map(|values| values.map(f32::to_le_bytes).as_flattened().to_vec());
            let clock = Clock { now: TIMING.get_tick(100), monotonic: 0 };
            let selected = senders.map(|sender| {
                let frame = Sample { loop_id: 0, period: 100, source: 0, values: &frames[usize::from(sender)] };
                selector.select_frame((0, &device), sender, frame, clock).map(<[u8]>::to_vec)
            });
            assert_eq!(selected, [None, Some(frames[expected_node].clone())], "readings={readings:?}");
        }
    }

    #[test]
    fn the_second_node_is_preferred_while_only_it_asks_for_receipts() {
        for senders in [[0, 1], [1, 0]] {
            let (mut selector, device) = create_selector(&[true]);
            let cases: [(&[NodeId], u8); _] = [(&[1], 0), (&[0, 1], 1), (&[1], 0), (&[], 0), (&[], 1), (&[], 0)];
            for (period, (requesting_nodes, expected)) in (100..).zip(cases) {
                let clock = Clock { now: TIMING.get_tick(period), monotonic: 0 };
                let selected = senders.map(|sender| {
                    if requesting_nodes.contains(&sender) {
                        selector.note_receipt_request((0, &device), sender, 0, period);
                    }
                    let frame = Sample { loop_id: 0, period, source: 0, values: &[sender as u8, 0, 0, 0] };
                    selector.select_frame((0, &device), sender, frame, clock).map(|values| values[0])
                });
                assert_eq!(Vec::from_iter(selected.into_iter().flatten()), [expected], "period={period}");
            }
        }
    }
}
