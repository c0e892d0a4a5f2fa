//! Counts one loop's missed periods as its equipment sees them, from the arrival times of both nodes' messages.

use crate::setpoint_message::MessageHeader;
use quorumloop_arbiter::Arbiter;
use quorumloop_controller::Program;
use quorumloop_engine::Timing;
use quorumloop_wire::{Period, Time};
use serde::Serialize;
use std::collections::BTreeMap;

/// The periods for which the two nodes' setpoints are compared.
const HISTORY_LENGTH: usize = 1024;

/// The runs of misses whose times are reported.
const LISTED_RUN_COUNT: usize = 10;

#[derive(Clone, Debug, Default, Serialize)]
pub struct DeadlineCounts {
    /// The first with a message.
    pub first_period: Period,
    /// From that period to the end of the capture.
    pub period_count: i64,
    /// The periods without setpoints before their deadline.
    pub miss_count: i64,
    pub longest_run: i64,
    /// The first runs of misses: the seconds since the first period, and the length.
    pub first_runs: Vec<(f64, i64)>,
    /// The misses whose setpoints arrived after the deadline.
    pub late_count: i64,
    /// The times that a miss message or the watchdog replaced agreed setpoints with the safe ones.
    pub fallback_count: i64,
    /// The periods for which the nodes sent different setpoints.
    pub conflict_count: i64,
}

pub struct DeadlineCounter {
    timing: Timing,
    program: Program,
    arbiter: Arbiter,
    outputs: Vec<f32>,
    is_following: bool,
    /// The bits of the setpoints.
    history: BTreeMap<Period, Vec<u32>>,
    /// Of the first miss message, if no setpoints have preceded it.
    first_missed_period: Option<Period>,
    /// Each period whose setpoints were taken, with the time from its tick.
    applications: Vec<(Period, Time)>,
    counts: DeadlineCounts,
}

impl DeadlineCounter {
    pub fn new(timing: Timing, program: &Program, watchdog_timeout: Time) -> Self {
        Self {
            timing,
            program: program.clone(),
            arbiter: Arbiter::new(watchdog_timeout),
            outputs: program.get_default_setpoints(),
            is_following: false,
            history: BTreeMap::new(),
            first_missed_period: None,
            applications: Vec::new(),
            counts: DeadlineCounts::default(),
        }
    }

    /// `arrived_at` is a time of day. A message with another number of setpoints is ignored, as the equipment does.
    pub fn add_message(&mut self, header: MessageHeader, setpoints: &[f32], arrived_at: Time) {
        let (period, outputs) = (header.period, &mut self.outputs);
        let Some(tick) =
            period.checked_mul(self.timing.period_ns).filter(|&tick| tick >= 0 && setpoints.len() == outputs.len())
        else {
            return;
        };
        let mut is_safe = self.arbiter.poll_watchdog(arrived_at, &self.program, outputs);
        if header.is_miss {
            if self.applications.is_empty() {
                self.first_missed_period.get_or_insert(period);
            }
            is_safe |= self.arbiter.apply_miss(header.applied_period, setpoints, arrived_at, &self.program, outputs);
        }
        self.counts.fallback_count += i64::from(is_safe && std::mem::take(&mut self.is_following));
        if !header.is_miss {
            let bits = Vec::from_iter(setpoints.iter().map(|value| value.to_bits()));
            self.counts.conflict_count += i64::from(*self.history.entry(period).or_insert(bits.clone()) != bits);
            if self.history.len() > HISTORY_LENGTH {
                self.history.pop_first();
            }
            if self.arbiter.apply_setpoints(period, setpoints, arrived_at, outputs) {
                self.applications.push((period, arrived_at - tick));
                self.is_following = true;
            }
        }
    }

    pub fn get_outputs(&self) -> &[f32] {
        &self.outputs
    }

    /// Returns the times from the tick to the first setpoints, in ascending order.
    pub fn list_latencies(&self) -> Vec<Time> {
        let mut latencies = Vec::from_iter(self.applications.iter().map(|&(_, latency)| latency));
        latencies.sort_unstable();
        latencies
    }

    /// Periods follow the replicas' clocks. Unless the arrival times do too, they do not show which setpoints were late.
    pub fn has_common_clock(&self) -> bool {
        let latencies = self.list_latencies();
        latencies.first().is_some_and(|&least| least >= 0 && latencies[latencies.len() / 2] < self.timing.period_ns)
    }

    /// `listened_until` is the time of day of the last frame of any stream. Returns `None` if no setpoints have arrived.
    pub fn count_misses(&self, listened_until: Time) -> Option<DeadlineCounts> {
        let (&(first_period, _), &(last_applied, last_latency)) =
            self.applications.first().zip(self.applications.last())?;
        let first_period = self.first_missed_period.map_or(first_period, |period| period.min(first_period));
        // Silence at the end counts too, except for the periods whose setpoints may still have been on their way.
        let last_arrival = self.timing.get_tick(last_applied) + last_latency;
        let last_period = last_applied + ((listened_until - last_arrival) / self.timing.period_ns - 2).max(0);
        let deadline = if self.has_common_clock() { self.timing.period_ns } else { Time::MAX };
        let mut counts =
            DeadlineCounts { first_period, period_count: last_period - first_period + 1, ..self.counts.clone() };
        let met_periods =
            self.applications.iter().filter(|&&(_, latency)| latency < deadline).map(|&(period, _)| period);
        let mut previous_period = first_period - 1;
        for period in met_periods.chain([last_period + 1]) {
            let run_length = period - std::mem::replace(&mut previous_period, period) - 1;
            if run_length > 0 && counts.first_runs.len() < LISTED_RUN_COUNT {
                counts
                    .first_runs
                    .push((self.timing.get_tick(period - run_length - first_period) as f64 / 1e9, run_length));
            }
            (counts.miss_count, counts.longest_run) =
                (counts.miss_count + run_length, counts.longest_run.max(run_length));
        }
        counts.late_count = self.applications.iter().filter(|&&(_, latency)| latency >= deadline).count() as i64;
        Some(counts)
    }
}
