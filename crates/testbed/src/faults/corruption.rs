//! Flips bits of a replica's controller state.

use quorumloop_controller::StepContext;
use quorumloop_engine::Step;
use quorumloop_wire::{LoopId, Period};
use std::collections::HashMap;
use std::sync::Mutex;

pub struct Corrupter {
    seed: u64,
    /// By loop: the previous period of the newest step. An older one is replayed by a self-repair, and stays intact.
    newest_periods: Mutex<HashMap<LoopId, Period>>,
}

impl Corrupter {
    pub fn new(seed: u64) -> Self {
        Self { seed, newest_periods: Mutex::default() }
    }

    /// Corrupts the result of `step` if it is the first to reach `first_period`, or a multiple of `interval` after it.
    pub fn corrupt_state(&self, step: &mut Step, first_period: Period, interval: Option<Period>) {
        let StepContext { loop_id, period, previous_period, .. } = step.context;
        let count_due = |period: Period| (period - first_period).div_euclid(interval.unwrap_or(Period::MAX)).max(-1);
        if !self.is_replayed(loop_id, previous_period) && count_due(period) > count_due(previous_period) {
            flip_state_bit(step, self.seed);
        }
    }

    fn is_replayed(&self, loop_id: LoopId, previous_period: Period) -> bool {
        let mut newest_periods = self.newest_periods.lock().expect("a panic aborts the node");
        let newest_period = newest_periods.entry(loop_id).or_default();
        *newest_period = previous_period.max(*newest_period);
        previous_period < *newest_period
    }
}

/// Flips a random bit that still matters a few steps later. Most of a state is overwritten by every step.
fn flip_state_bit(step: &mut Step, seed: u64) {
    let advance_state = |state: &[u8]| {
        let (mut state, mut setpoints) = (state.to_vec(), step.setpoints.to_vec());
        for offset in 1..=4 {
            let period = step.context.period + offset;
            let context = StepContext { period, previous_period: period - 1, is_state_lost: false, ..step.context };
            _ = step.program.execute_step(&context, step.frames, &mut state, &mut setpoints);
        }
        state
    };
    let mut random =
        fastrand::Rng::with_seed(seed ^ step.context.period as u64 ^ u64::from(step.context.loop_id) << 40);
    let flip_bit = |_| {
        let mut state = step.state.to_vec();
        state[random.usize(..step.state.len())] ^= 1 << random.u8(..8);
        state
    };
    let expected = advance_state(step.state);
    let flipped =
        (0..64).map(flip_bit).enumerate().find(|(attempt, state)| *attempt == 63 || advance_state(state) != expected);
    step.state.copy_from_slice(&flipped.expect("the last attempt is taken").1);
}
