//! Flips bits of a replica's controller state.

use quorumloop_controller::{Program, Step, StepContext};
use quorumloop_engine::{Block, Record, RestartCause, Timing};
use quorumloop_protocol::CHECKPOINT_PERIODS;
use quorumloop_scenario::Scenario;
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
    pub fn corrupt_state(&self, program: &Program, step: &mut Step, start: Time, interval: Option<Period>) {
        let StepContext { loop_id, period, previous_period, .. } = step.context;
        let first_period = self.timing.get_period(start) + 1;
        let count_due = |period: Period| (period - first_period).div_euclid(interval.unwrap_or(Period::MAX)).max(-1);
        if count_due(period) > count_due(previous_period) && self.lock_periods().get(&loop_id) < Some(&period) {
            flip_state_bit(program, step, self.seed);
        }
    }

    fn lock_periods(&self) -> MutexGuard<'_, HashMap<LoopId, Period>> {
        self.repaired_periods.lock().expect("a panic aborts the node")
    }
}

/// Flips a random bit that still matters at the next checkpoint. Most of a state is overwritten by every step.
fn flip_state_bit(program: &Program, step: &mut Step, seed: u64) {
    let mut random =
        fastrand::Rng::with_seed(seed ^ step.context.period as u64 ^ u64::from(step.context.loop_id) << 40);
    let mut flip_bit = || {
        let mut state = step.state.to_vec();
        state[random.usize(..step.state.len())] ^= 1 << random.u8(..8);
        state
    };
    let intact_steps = predict_steps(program, step);
    let is_persistent = |state: &Vec<u8>| {
        let (mut state, mut setpoints) = (state.clone(), step.setpoints.to_vec());
        intact_steps.iter().all(|intact| {
            intact.execute_step(program, &mut state, &mut setpoints);
            state != intact.resulting_state
        })
    };
    let flipped = std::iter::repeat_with(&mut flip_bit).take(ATTEMPT_COUNT_MAX).find(is_persistent);
    let flipped = flipped.unwrap_or_else(flip_bit);
    step.state.copy_from_slice(&flipped);
}

/// A future step of the replicas whose state is intact.
struct PredictedStep {
    context: StepContext,
    frames: Vec<Vec<u8>>,
    resulting_state: Vec<u8>,
}

impl PredictedStep {
    fn execute_step(&self, program: &Program, state: &mut [u8], setpoints: &mut [f32]) {
        let frames = std::array::from_fn(|source| self.frames[source].as_slice());
        // A flipped bit can make the controller crash or hang.
        program.finish_steps(self.context.period_ns, &mut [Step::new(self.context, frames, state, setpoints)]);
    }
}

/// The steps of one checkpoint interval, if the readings stay those of `step` and the feedback follows the setpoints.
fn predict_steps(program: &Program, step: &Step) -> Vec<PredictedStep> {
    let (mut state, mut setpoints) = (step.state.to_vec(), step.setpoints.to_vec());
    let predict_step = |previous_period| {
        let context =
            StepContext { period: previous_period + 1, previous_period, is_state_lost: false, ..step.context };
        let predicted =
            PredictedStep { context, frames: replace_feedback(program, step, &setpoints), resulting_state: Vec::new() };
        predicted.execute_step(program, &mut state, &mut setpoints);
        PredictedStep { resulting_state: state.clone(), ..predicted }
    };
    (step.context.period..).take(CHECKPOINT_PERIODS as usize).map(predict_step).collect()
}

/// Returns the frames of `step` with `applied` in the feedback channels.
fn replace_feedback(program: &Program, step: &Step, applied: &[f32]) -> Vec<Vec<u8>> {
    let description = program.get_description();
    let mut frames: Vec<_> = step.frames.iter().map(|frame| frame.to_vec()).collect();
    for (frame, source) in frames.iter_mut().zip(&description.sources) {
        for (reading, &channel_index) in frame.as_chunks_mut().0.iter_mut().zip(&source.channel_indexes) {
            if let Some(setpoint_index) = description.channels[channel_index].feedback_setpoint {
                *reading = applied[setpoint_index].to_le_bytes();
            }
        }
    }
    frames
}
