//! Checks that the feedback channels of one loop's frames hold what its actuator recently applied or held.

use super::findings::Context;
use crate::report::Check;
use quorumloop_controller::Description;
use quorumloop_engine::Device;
use quorumloop_protocol::FRAME_PERIODS;
use quorumloop_scenario::{Fault, FaultKind, Scenario};
use quorumloop_wire::{LoopId, Period, Sample};
use std::collections::VecDeque;

/// Entries of each queue. The records of two nodes are less far apart, unless one of the nodes is stopped.
const QUEUE_CAPACITY: usize = 1023;

/// Where the feedback channels of one source are.
struct SourceLayout {
    source: usize,
    /// The index in the frame and the setpoint index.
    channels: Vec<(usize, usize)>,
}

/// The sources that have feedback channels.
pub struct FeedbackLayout(Vec<SourceLayout>);

impl FeedbackLayout {
    pub fn new(description: &Description) -> Self {
        let layouts = description.sources.iter().enumerate().map(|(source, declared)| {
            let setpoints = declared.channel_indexes.iter().map(|&index| description.channels[index].feedback_setpoint);
            let channels = setpoints.enumerate().filter_map(|(index, setpoint)| Some((index, setpoint?)));
            SourceLayout { source, channels: channels.collect() }
        });
        Self(layouts.filter(|layout| !layout.channels.is_empty()).collect())
    }

    #[inline]
    pub fn find_feedback(&self, &Sample { period, source, values, .. }: &Sample) -> Option<Feedback> {
        let channels = &self.0.iter().find(|layout| layout.source == source)?.channels;
        Some(Feedback { period, source, hash: hash_values(values, channels.iter().map(|&(index, _)| index))? })
    }
}

/// The feedback channels of one source in one period, as a frame has them or as a report implies them.
#[derive(Clone, Copy)]
pub struct Feedback {
    period: Period,
    source: usize,
    hash: u64,
}

impl Feedback {
    /// True if this frame's feedback can come from `report`.
    #[inline]
    fn has_report(&self, report: &Self) -> bool {
        (report.hash, report.source) == (self.hash, self.source)
            && (self.period - FRAME_PERIODS..=self.period + 1).contains(&report.period)
    }
}

/// Hashes the `f32` values of `bytes` at `indexes`. Returns `None` if all are NaN or one is missing.
#[inline]
fn hash_values(bytes: &[u8], indexes: impl Iterator<Item = usize>) -> Option<u64> {
    let (values, mut hash, mut has_number) = (bytes.as_chunks().0, 0_u64, false);
    for index in indexes {
        let value = f32::from_le_bytes(*values.get(index)?);
        hash = (hash.rotate_left(29) ^ u64::from(value.to_bits())).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        has_number |= !value.is_nan();
    }
    has_number.then_some(hash)
}

#[derive(Default)]
pub struct FeedbackCheck {
    /// From the actuator, in period order unless its timeline has moved back.
    reports: VecDeque<Feedback>,
    /// The last period of a report that was dropped because the queue was full, or whose number was used again.
    evicted_period: Period,
    last_frame_period: Period,
    /// Frames that no report matches so far, in period order.
    unmatched: VecDeque<Feedback>,
    /// The loop has two sensor or actuator nodes, so neither queue is in period order, and no report shows that others are complete.
    has_pair: bool,
    has_second_actuator: bool,
}

impl FeedbackCheck {
    pub fn for_loop(scenario: &Scenario, device: &Device, loop_id: LoopId) -> Option<Self> {
        let prevents_check = |fault: &Fault| match fault.kind {
            FaultKind::DivergentSensor { .. } => fault.loops.contains(loop_id),
            FaultKind::ClockOffset(_) => device.get_nodes().any(|node| fault.node == Some(node)),
            _ => false,
        };
        let has_second_actuator = device.second_actuator.is_some();
        let has_pair = has_second_actuator || !device.second_sources.is_empty();
        (!scenario.faults.iter().any(prevents_check)).then(|| Self { has_pair, has_second_actuator, ..Self::default() })
    }

    /// The actuator applied or held `setpoints` in `period`.
    #[inline]
    pub fn note_report(&mut self, layout: &FeedbackLayout, period: Period, setpoints: &[u8], context: &mut Context) {
        for SourceLayout { source, channels } in &layout.0 {
            if let Some(hash) = hash_values(setpoints, channels.iter().map(|&(_, setpoint)| setpoint)) {
                let report = Feedback { period, source: *source, hash };
                self.reports.push_back(report);
                if self.has_pair {
                    self.unmatched.retain(|frame| !frame.has_report(&report));
                }
            }
            if self.reports.len() > QUEUE_CAPACITY {
                let oldest = self.reports.pop_front().expect("the queue is full");
                self.evicted_period = self.evicted_period.max(oldest.period);
            }
        }
        // Later reports are too new for these frames.
        while let Some(frame) = self.unmatched.pop_front_if(|frame| !self.has_pair && frame.period < period) {
            self.check_frame(frame, context);
        }
    }

    #[inline]
    pub fn note_frame(&mut self, layout: &FeedbackLayout, frame: Feedback, context: &mut Context) {
        if self.has_pair {
            return self.note_frame_of_pair(layout, frame, context);
        }
        if frame.period < self.last_frame_period {
            // The timeline has moved back, so neither queue is in period order up to there.
            self.evicted_period = self.evicted_period.max(self.last_frame_period);
        }
        self.last_frame_period = frame.period;
        if self.unmatched.is_empty() && self.reports.back().is_some_and(|report| report.period > frame.period) {
            return self.check_frame(frame, context);
        }
        self.unmatched.push_back(frame);
        if self.unmatched.len() > QUEUE_CAPACITY {
            let oldest = self.unmatched.pop_front().expect("the queue is full");
            self.check_frame(oldest, context);
        }
    }

    fn note_frame_of_pair(&mut self, layout: &FeedbackLayout, frame: Feedback, context: &mut Context) {
        if self.reports.iter().rev().any(|report| frame.has_report(report)) {
            return;
        }
        // After lost state, a silent actuator node counts as unknown.
        if let Some(unknown) =
            context.cluster.program.get_unknown_state_setpoints().filter(|_| self.has_second_actuator)
        {
            let bytes = Vec::from_iter(unknown.iter().flat_map(|value| value.to_le_bytes()));
            let channels = layout.0.iter().filter(|it| it.source == frame.source).flat_map(|it| &it.channels);
            if hash_values(&bytes, channels.map(|&(_, setpoint)| setpoint)) == Some(frame.hash) {
                return;
            }
        }
        if self.evicted_period >= frame.period - FRAME_PERIODS {
            return context.count_unverified();
        }
        self.unmatched.push_back(frame);
        if self.unmatched.len() > QUEUE_CAPACITY {
            report_stale_feedback(self.unmatched.pop_front().expect("the queue is full"), context);
        }
    }

    #[inline]
    fn check_frame(&mut self, frame: Feedback, context: &mut Context) {
        let first_period = frame.period - FRAME_PERIODS;
        while self.reports.pop_front_if(|report| report.period < first_period).is_some() {}
        let is_match = |report: &Feedback| frame.has_report(report);
        // A frame usually has the report of the previous period, and is checked after that of the next.
        let usual_report = self.reports.get(self.reports.len().wrapping_sub(3));
        if usual_report.is_some_and(is_match) || self.reports.iter().any(is_match) {
            return;
        }
        if self.evicted_period >= first_period {
            return context.count_unverified();
        }
        report_stale_feedback(frame, context);
    }

    /// Reports a pair's unmatched frames before `end_period`. All records of those periods must have been read or reported as lost.
    pub fn close_periods(&mut self, end_period: Period, context: &mut Context) {
        if self.has_pair {
            let closed_frames = self.unmatched.iter().filter(|frame| frame.period < end_period);
            closed_frames.for_each(|&frame| report_stale_feedback(frame, context));
            self.unmatched.retain(|frame| frame.period >= end_period);
        }
    }

    pub fn finish_checks(&mut self, context: &mut Context) {
        while let Some(frame) = self.unmatched.pop_front_if(|frame| frame.period < context.periods.end) {
            if self.has_pair { report_stale_feedback(frame, context) } else { self.check_frame(frame, context) }
        }
    }
}

#[cold]
fn report_stale_feedback(Feedback { period, source, .. }: Feedback, context: &mut Context) {
    let detail = format_args!(
        "the feedback of source {source} is not what the actuator applied or held in the last {FRAME_PERIODS} periods"
    );
    context.report_absence(Check::StaleFeedback, period, detail);
}
