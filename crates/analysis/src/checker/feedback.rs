//! Checks that the feedback channels of one loop's frames hold what its actuator recently applied or held.

use super::findings::Context;
use crate::report::Check;
use quorumloop_controller::Description;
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
    /// From the actuator, in period order.
    reports: VecDeque<Feedback>,
    /// The last period of a report that was dropped because the queue was full, or whose number was used again.
    evicted_period: Period,
    last_frame_period: Period,
    /// Frames that no report matches so far, in period order.
    unmatched: VecDeque<Feedback>,
}

impl FeedbackCheck {
    pub fn for_loop(scenario: &Scenario, loop_id: LoopId) -> Option<Self> {
        let prevents_check = |fault: &Fault| match fault.kind {
            FaultKind::DivergentSensor { .. } => fault.loops.contains(loop_id),
            FaultKind::ClockOffset(_) => scenario.get_loop_nodes(loop_id).map(Some).contains(&fault.node),
            _ => false,
        };
        (!scenario.faults.iter().any(prevents_check)).then(Self::default)
    }

    /// The actuator applied or held `setpoints` in `period`.
    #[inline]
    pub fn note_report(&mut self, layout: &FeedbackLayout, period: Period, setpoints: &[u8], context: &mut Context) {
        for SourceLayout { source, channels } in &layout.0 {
            if let Some(hash) = hash_values(setpoints, channels.iter().map(|&(_, setpoint)| setpoint)) {
                self.reports.push_back(Feedback { period, source: *source, hash });
            }
            if self.reports.len() > QUEUE_CAPACITY {
                let oldest = self.reports.pop_front().expect("the queue is full");
                self.evicted_period = self.evicted_period.max(oldest.period);
            }
        }
        // Later reports are too new for these frames.
        while let Some(frame) = self.unmatched.pop_front_if(|frame| frame.period < period) {
            self.check_frame(frame, context);
        }
    }

    /// The actuator may have sent reports up to `period` that it has not recorded.
    pub fn note_unrecorded_reports(&mut self, period: Period) {
        if self.reports.back().is_none_or(|report| report.period < period) {
            self.evicted_period = self.evicted_period.max(period);
        }
    }

    #[inline]
    pub fn note_frame(&mut self, frame: Feedback, context: &mut Context) {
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

    #[inline]
    fn check_frame(&mut self, frame: Feedback, context: &mut Context) {
        let first_period = frame.period - FRAME_PERIODS;
        while self.reports.pop_front_if(|report| report.period < first_period).is_some() {}
        let is_match = |report: &Feedback| {
            (report.hash, report.source) == (frame.hash, frame.source)
                && (first_period..=frame.period + 1).contains(&report.period)
        };
        // A frame usually has the report of the previous period, and is checked after that of the next.
        let usual_report = self.reports.get(self.reports.len().wrapping_sub(3));
        if usual_report.is_some_and(is_match)
            || self.reports.iter().take_while(|report| report.period <= frame.period + 1).any(is_match)
        {
            return;
        }
        if self.evicted_period >= first_period {
            return context.count_unverified();
        }
        let detail = format_args!(
            "the feedback of source {} is not what the actuator applied or held in the last {FRAME_PERIODS} periods",
            frame.source
        );
        context.report_absence(Check::StaleFeedback, frame.period, detail);
    }

    pub fn finish_checks(&mut self, context: &mut Context) {
        while let Some(frame) = self.unmatched.pop_front_if(|frame| frame.period < context.periods.end) {
            self.check_frame(frame, context);
        }
    }
}
