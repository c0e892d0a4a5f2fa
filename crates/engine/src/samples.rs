//! Passes samples of the executed slots from the workers to an ordinary thread, for telemetry.
//!
//! Which periods are sampled depends only on their numbers, so all correct replicas have the same samples. A worker takes any
//! queue that is free and has room, so it neither waits nor allocates. A standby copy repeats samples, and the order is undefined.

use crate::Timing;
use crossbeam_utils::CachePadded;
use quorumloop_controller::{ArtifactHash, Column, Program};
use quorumloop_wire::{LoopId, Period, Time};
use spin::mutex::SpinMutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

const SECOND: Time = 1_000_000_000;

/// True if the tick of `period` is the first at or after a multiple of 1 / `rate_hz` seconds. So the samples of a rate include
/// those of its divisors.
#[inline]
pub fn is_sample_period(period: Period, period_ns: Time, rate_hz: u32) -> bool {
    let rate_hz = Time::from(rate_hz);
    period.saturating_mul(period_ns).rem_euclid(SECOND) * rate_hz % SECOND < period_ns * rate_hz
}

/// What the samples hold.
#[derive(Debug, Default, PartialEq)]
pub struct SamplePlan {
    /// 0 turns sampling off.
    pub rate_hz: u32,
    /// Of each sample.
    pub fast_columns: Vec<Column>,
    /// Of the first sample of each second, in place of `fast_columns`.
    pub all_columns: Vec<Column>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SampleHeader {
    pub loop_id: LoopId,
    pub period: Period,
    /// UTC minus the timeline, if the loop knows it.
    pub utc_offset: Option<Time>,
    /// The sample has [`SamplePlan::all_columns`].
    pub has_all_columns: bool,
    /// Names the controller and the parameters of the step, for [`Program::find_program`].
    pub program_hash: ArtifactHash,
}

/// Samples, and the plan that they follow.
#[derive(Default)]
pub struct SampleBuffer {
    pub plan: Arc<SamplePlan>,
    headers: Vec<SampleHeader>,
    values: Vec<f32>,
}

impl SampleBuffer {
    /// Empties the buffer, and makes room for `duration_s` of the samples of `loop_count` loops.
    pub fn reset_buffer(&mut self, plan: &Arc<SamplePlan>, loop_count: usize, duration_s: f64) {
        let count_samples = |rate_hz: u32| (loop_count as f64 * duration_s * f64::from(rate_hz)) as usize + 1;
        let header_count = count_samples(plan.rate_hz);
        let value_count = header_count * plan.fast_columns.len() + count_samples(1) * plan.all_columns.len();
        if self.headers.capacity() < header_count || self.values.capacity() < value_count {
            // Writing them now spares the workers the page faults.
            (self.headers, self.values) = (vec![SampleHeader::default(); header_count], vec![f32::NAN; value_count]);
        }
        self.plan = plan.clone();
        self.headers.clear();
        self.values.clear();
    }

    pub fn list_samples(&self) -> impl Iterator<Item = (SampleHeader, &[f32])> {
        let mut remainder = &self.values[..];
        self.headers.iter().map_while(move |header| {
            Some((*header, remainder.split_off(..self.plan.get_columns(header.has_all_columns).len())?))
        })
    }
}

impl SamplePlan {
    pub fn get_columns(&self, has_all_columns: bool) -> &[Column] {
        if has_all_columns { &self.all_columns } else { &self.fast_columns }
    }
}

/// Takes no samples until a reader has put buffers into it.
pub struct SampleQueues {
    rate_hz: AtomicU32,
    queues: Box<[CachePadded<SpinMutex<SampleBuffer>>]>,
    lost_count: AtomicU64,
}

impl SampleQueues {
    /// One queue more than the workers and the reader can hold.
    pub(crate) fn new(worker_count: usize) -> Self {
        Self {
            rate_hz: 0.into(),
            queues: (0..worker_count + 2).map(|_| Default::default()).collect(),
            lost_count: 0.into(),
        }
    }

    #[inline]
    pub fn is_due(&self, period: Period, timing: Timing) -> bool {
        let rate_hz = self.rate_hz.load(Relaxed);
        rate_hz != 0 && is_sample_period(period, timing.period_ns, rate_hz)
    }

    /// Call it after each executed slot for which [`Self::is_due`] holds. Loops with one `queue_hint` prefer one queue.
    #[inline(never)]
    pub fn record_sample(
        &self,
        (program, timing): (&Program, Timing),
        (queue_hint, loop_id, period): (usize, LoopId, Period),
        state: &[u8],
        setpoints: &[f32],
    ) {
        // Without the artifact, the replica has not executed the step.
        let Some(program) = program.find_loop_program(loop_id, state) else { return };
        let program_hash = program.get_profile(loop_id).program_hash;
        let has_all_columns = is_sample_period(period, timing.period_ns, 1);
        let (before, after) = self.queues.split_at(queue_hint % self.queues.len());
        for mut buffer in after.iter().chain(before).filter_map(|queue| queue.try_lock()) {
            let SampleBuffer { plan, headers, values } = &mut *buffer;
            let columns = plan.get_columns(has_all_columns);
            if headers.len() < headers.capacity() && values.len() + columns.len() <= values.capacity() {
                let utc_offset = program.get_loop_time(state).find_offset();
                headers.push(SampleHeader { loop_id, period, utc_offset, has_all_columns, program_hash });
                return values.extend(program.read_columns((loop_id, timing.period_ns), (state, setpoints), columns));
            }
        }
        self.lost_count.fetch_add(1, Relaxed);
    }

    /// Passes the samples since the last call to `visit_buffer`. The next ones follow `plan`, and all queues together then have
    /// room for `duration_s` of `loop_count` loops.
    pub fn take_samples(
        &self,
        spare: &mut SampleBuffer,
        (plan, loop_count, duration_s): (&Arc<SamplePlan>, usize, f64),
        mut visit_buffer: impl FnMut(&SampleBuffer),
    ) {
        for queue in &self.queues {
            spare.reset_buffer(plan, loop_count, duration_s / self.queues.len() as f64);
            // A stalled worker may hold it for long.
            if queue.try_lock().map(|mut buffer| std::mem::swap(&mut *buffer, spare)).is_some() {
                visit_buffer(spare);
            }
        }
        self.rate_hz.store(plan.rate_hz, Relaxed);
    }

    /// Returns the number of samples for which no queue had room.
    pub fn count_lost_samples(&self) -> u64 {
        self.lost_count.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rate_has_its_sample_count_and_includes_the_samples_of_its_divisors() {
        for period_ns in [500_000, 2_000_000, 3_000_000, 50_000_000, 3 * SECOND] {
            let first_period = 1_800_000_000 * SECOND / period_ns;
            let periods = first_period..first_period + 6 * SECOND / period_ns;
            let list_periods =
                |rate_hz| Vec::from_iter(periods.clone().filter(|&it| is_sample_period(it, period_ns, rate_hz)));
            for rate_hz in [1, 20, 60] {
                assert_eq!(list_periods(rate_hz).len(), periods.clone().count().min(6 * rate_hz as usize));
                assert!(list_periods(rate_hz).iter().all(|&period| is_sample_period(period, period_ns, 60)));
            }
        }
    }
}
