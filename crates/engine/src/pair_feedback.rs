//! What a sensor node makes of the reports of two actuator nodes: the equipment's outputs, and the feedback channels.
//!
//! The two differ after lost state. One node may have applied a trip that the other has never seen, so the controller gets
//! feedback without a trip only if both nodes report that.

use crate::DropReason;
use crate::constants::get_silent_start_duration;
use crate::feedback::FeedbackAge;
use quorumloop_arbiter::Arbiter;
use quorumloop_controller::Program;
use quorumloop_protocol::{Clock, FRAME_PERIODS, Timing};
use quorumloop_wire::{Period, Sample, Time, decode_floats};

const WATCHDOG_PERIODS: Period = FRAME_PERIODS + 1;

/// The `source` of a feedback sample. For `Missed` and `Refused`, the last applied period follows the setpoints, or 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportKind {
    /// From a node that has no partner. It may be an application or a miss, so it proves neither.
    Unpaired,
    Applied,
    Missed,
    /// The replicas have agreed on the unknown-state setpoints, and the node has kept its own.
    Refused,
}

struct NodeReport {
    age: FeedbackAge,
    /// Monotonic: the arrival of the report, or else the start of this process.
    received_at: Time,
    last_applied_period: Option<Period>,
    /// The node has applied or refused the unknown-state setpoints.
    shows_lost_state: bool,
    values: Vec<f32>,
}

/// One loop's.
pub struct PairFeedback {
    /// Its clock counts periods.
    arbiter: Arbiter,
    /// The last applied period of any report that `arbiter` has had.
    known_period: Option<Period>,
    reports: [NodeReport; 2],
    /// The last period in which a node has applied other setpoints than those of the unknown state.
    controlled_period: Period,
    silent_start_duration: Time,
}

fn has_known_trip(program: &Program, values: &[f32]) -> bool {
    program.get_unknown_state_setpoints() != Some(values)
        && values.iter().enumerate().any(|(index, &value)| program.is_trip(index, value))
}

impl PairFeedback {
    pub fn new(program: &Program, timing: Timing, started_at: Time) -> Self {
        let create_report = |_| NodeReport {
            age: FeedbackAge::default(),
            received_at: started_at,
            last_applied_period: None,
            shows_lost_state: false,
            values: program.get_default_setpoints(),
        };
        Self {
            arbiter: Arbiter::new(WATCHDOG_PERIODS),
            known_period: None,
            reports: std::array::from_fn(create_report),
            controlled_period: 0,
            silent_start_duration: get_silent_start_duration(timing),
        }
    }

    /// Takes the report `sample` of the first or second node, and updates the equipment's `outputs`.
    pub fn store_report(
        &mut self,
        program: &Program,
        (node_index, sample): (usize, &Sample),
        (period, clock): (Period, Clock),
        outputs: &mut [f32],
    ) -> Result<(), DropReason> {
        use ReportKind::*;
        let kind = *[Unpaired, Applied, Missed, Refused].get(sample.source).ok_or(DropReason::Malformed)?;
        let (values, suffix) = sample.values.split_at_checked(size_of_val(outputs)).ok_or(DropReason::Malformed)?;
        let last_applied_period = match (kind, suffix.try_into()) {
            (Unpaired, _) if suffix.is_empty() => None,
            (Applied, _) if suffix.is_empty() => Some(sample.period),
            (Missed | Refused, Ok(bytes)) => Some(Period::from_le_bytes(bytes)).filter(|&period| period != 0),
            _ => return Err(DropReason::Malformed),
        };
        let report = &mut self.reports[node_index];
        if !report.age.accept_report(sample.period, period)? {
            return Ok(());
        }
        report.values.iter_mut().zip(decode_floats(values)).for_each(|(stored, value)| *stored = value);
        let is_unknown = program.get_unknown_state_setpoints() == Some(&report.values);
        report.shows_lost_state = kind == Refused || kind == Applied && is_unknown;
        (report.received_at, report.last_applied_period) = (clock.monotonic, last_applied_period);
        self.known_period = self.known_period.max(last_applied_period);
        if kind != Applied {
            self.arbiter.apply_miss(last_applied_period, &report.values, sample.period, program, outputs);
        } else if self.arbiter.apply_setpoints(sample.period, &report.values, sample.period, outputs) && !is_unknown {
            self.controlled_period = sample.period;
        }
        Ok(())
    }

    pub fn has_recent_report(&self, period: Period) -> bool {
        self.reports.iter().any(|report| report.age.has_recent_report(period))
    }

    /// Runs the equipment's watchdog on `outputs`.
    pub fn poll_watchdog(&mut self, program: &Program, period: Period, outputs: &mut [f32]) {
        // Once the timeline has moved back and no node refuses its numbers, the arbiter would ignore every report.
        let is_future = |applied_period: Option<Period>| applied_period > Some(period + WATCHDOG_PERIODS);
        let is_refusing =
            |report: &NodeReport| report.age.has_recent_report(period) && is_future(report.last_applied_period);
        if is_future(self.known_period) && !self.reports.iter().any(is_refusing) {
            (self.arbiter, self.known_period, self.controlled_period) = (Arbiter::new(WATCHDOG_PERIODS), None, 0);
        }
        self.arbiter.poll_watchdog(period, program, outputs);
    }

    /// Returns the values of the feedback channels, or `None` if they are invalid. Call [`Self::poll_watchdog`] first.
    pub fn find_feedback<'a>(
        &'a self,
        program: &'a Program,
        (period, clock): (Period, Clock),
        outputs: &'a [f32],
    ) -> Option<&'a [f32]> {
        // No step that has lost its state reads feedback this soon after an application of the earlier epoch.
        let is_controlled = (period - FRAME_PERIODS..=period + 1).contains(&self.controlled_period);
        let Some(unknown) = program.get_unknown_state_setpoints().filter(|_| !is_controlled) else {
            return self.has_recent_report(period).then_some(outputs);
        };
        let recent = self.reports.iter().filter(|report| report.age.has_recent_report(period));
        let tripped = recent.clone().filter(|report| has_known_trip(program, &report.values));
        let trip = tripped.max_by_key(|report| report.last_applied_period).map(|report| &report.values[..]);
        if trip.is_none() && recent.clone().filter(|report| report.values != unknown).count() == 2 {
            return Some(outputs);
        }
        // Until the replicas ask for a proof, one node's outdated trip or unknown state must not reach the controller.
        if !recent.clone().any(|report| report.shows_lost_state) {
            return trip.filter(|&values| values == outputs);
        }
        let is_awaited = |report: &NodeReport| {
            !report.age.has_recent_report(period) && clock.monotonic < report.received_at + self.silent_start_duration
        };
        (!self.reports.iter().any(is_awaited)).then(|| trip.unwrap_or(unknown))
    }
}
