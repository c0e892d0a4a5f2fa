//! Flips bits of a replica's controller state.

use quorumloop_controller::StepContext;
use quorumloop_engine::Step;
use quorumloop_protocol::CHECKPOINT_PERIODS;
use quorumloop_wire::{LoopId, Period};
use std::collections::HashMap;
use std::sync::Mutex;

const ATTEMPT_COUNT_MAX: usize = 256;

pub struct Corrupter {
    seed: u64,
    /// By loop: the previous period of the newest step.
    newest_periods: Mutex<HashMap<LoopId, Period>>,
}

impl Corrupter {
    pub fn new(seed: u64) -> Self {
        Self { seed, newest_periods: Mutex::default() }
    }

    /// Corrupts the result of `step` if it is the first to reach `first_period`, or a multiple of `interval` after it.
    pub fn corrupt_state(
        &self,
        step: &mut Step,
        current_period: Period,
        first_period: Period,
        interval: Option<Period>,
    ) {
        let StepContext { period, previous_period, .. } = step.context;
        let count_due = |period: Period| (period - first_period).div_euclid(interval.unwrap_or(Period::MAX)).max(-1);
        if !self.is_replayed(&step.context, current_period) && count_due(period) > count_due(previous_period) {
            flip_state_bit(step, self.seed);
        }
    }

    /// True if a self-repair executes the slot again, which must then stay intact. Candidates run within their period.
    fn is_replayed(&self, context: &StepContext, current_period: Period) -> bool {
        let mut newest_periods = self.newest_periods.lock().expect("a panic aborts the node");
        let newest_period = newest_periods.entry(context.loop_id).or_default();
        let is_repeated = context.previous_period <= *newest_period;
        *newest_period = context.previous_period.max(*newest_period);
        is_repeated && context.period < current_period
    }
}

/// Flips a random bit that still matters at the next checkpoint. Most of a state is overwritten by every step.
fn flip_state_bit(step: &mut Step, seed: u64) {
    let mut random =
        fastrand::Rng::with_seed(seed ^ step.context.period as u64 ^ u64::from(step.context.loop_id) << 40);
    let mut flip_bit = || {
        let mut state = step.state.to_vec();
        state[random.usize(..step.state.len())] ^= 1 << random.u8(..8);
        state
    };
    let expected: Vec<_> = predict_states(step, step.state).collect();
    let is_lasting = |state: &Vec<u8>| predict_states(step, state).zip(&expected).all(|(next, intact)| next != *intact);
    let flipped = std::iter::repeat_with(&mut flip_bit).take(ATTEMPT_COUNT_MAX).find(is_lasting);
    let flipped = flipped.unwrap_or_else(flip_bit);
    step.state.copy_from_slice(&flipped);
}

/// The states that follow `state` for one checkpoint interval, if the frames stay those of `step`.
fn predict_states(step: &Step, state: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let (mut state, mut setpoints) = (state.to_vec(), step.setpoints.to_vec());
    (step.context.period..).take(CHECKPOINT_PERIODS as usize).map(move |previous_period| {
        let context =
            StepContext { period: previous_period + 1, previous_period, is_state_lost: false, ..step.context };
        _ = step.program.execute_step(&context, step.frames, &mut state, &mut setpoints);
        state.clone()
    })
}
