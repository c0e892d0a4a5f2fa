//! Flips bits of a replica's controller state.

use crate::scenario::Scenario;
use quorumloop_controller::StepContext;
use quorumloop_engine::{Block, Record, RestartCause, Step, Timing};
use quorumloop_protocol::CHECKPOINT_PERIODS;
use quorumloop_wire::{LoopId, Period, Time};
use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

const ATTEMPT_COUNT_MAX: usize = 256;

pub struct Corrupter {
    seed: u64,
    timing: Timing,
    /// By loop: the period of the last self-repair. The slots that it replays must stay intact.
    repaired_periods: Mutex<HashMap<LoopId, Period>>,
}

impl Corrupter {
    pub fn new(scenario: &Scenario) -> Self {
        Self { seed: scenario.seed, timing: scenario.timing, repaired_periods: Mutex::default() }
    }

    pub fn note_repairs(&self, block: &[u8]) {
        let block = Block::parse(block).expect("the engine records valid blocks");
        for record in block.flatten() {
            if let Record::Restarted { loop_id, cause: RestartCause::StateDiverged } = record {
                self.lock_periods().insert(loop_id, self.timing.get_period(block.clock.now));
            }
        }
    }

    /// Corrupts the result of `step` if it is the first after `start`, on the shared clock, or after a multiple of
    /// `interval` from there.
    pub fn corrupt_state(&self, step: &mut Step, start: Time, interval: Option<Period>) {
        let StepContext { loop_id, period, previous_period, .. } = step.context;
        let first_period = self.timing.get_period(start) + 1;
        let count_due = |period: Period| (period - first_period).div_euclid(interval.unwrap_or(Period::MAX)).max(-1);
        if count_due(period) > count_due(previous_period) && self.lock_periods().get(&loop_id) < Some(&period) {
            flip_state_bit(step, self.seed);
        }
    }

    fn lock_periods(&self) -> MutexGuard<'_, HashMap<LoopId, Period>> {
        self.repaired_periods.lock().expect("a panic aborts the node")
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
    let is_persistent =
        |state: &Vec<u8>| predict_states(step, state).zip(&expected).all(|(next, intact)| next != *intact);
    let flipped = std::iter::repeat_with(&mut flip_bit).take(ATTEMPT_COUNT_MAX).find(is_persistent);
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
