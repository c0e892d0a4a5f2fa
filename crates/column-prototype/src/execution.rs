//! The states and setpoints of one block. A step reads the state of its slot's side and writes that of the other.

use crate::mask::{BLOCK_SIZE, Mask};
use crate::settings::{Context, PERIOD_NS, SOURCE_COUNT};
use crate::value::{ABSENT, Row, Value};
use quorumloop_controller::{Program, StepContext, with_step_timeout};
use quorumloop_wire::{LoopId, Period};
use std::time::Duration;

const STEP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Executor {
    pub first_loop: LoopId,
    /// The result of the open slot's observation is in the other side's state.
    pub speculated: Mask,
    /// The last slot did not decide the observation, so the open one does not speculate.
    pub mispredicted: Mask,
    /// Loops whose steps run apart from the others, one at a time.
    pub slow_loops: Mask,
    program: Program,
    state_size: usize,
    setpoint_count: usize,
    states: [Vec<u8>; 2],
    setpoints: Vec<f32>,
}

impl Executor {
    pub fn new(program: &Program, first_loop: LoopId, slow_loops: Mask) -> Self {
        let (state_size, setpoints) = (program.get_state_size(), program.get_default_setpoints());
        let mut states = vec![0; state_size * BLOCK_SIZE];
        (first_loop..)
            .zip(states.chunks_mut(state_size))
            .for_each(|(id, state)| program.write_initial_state(id, state));
        Self {
            first_loop,
            speculated: 0,
            mispredicted: 0,
            slow_loops,
            program: program.clone(),
            state_size,
            setpoint_count: setpoints.len(),
            states: [states.clone(), states],
            setpoints: setpoints.repeat(BLOCK_SIZE),
        }
    }

    pub fn execute_step(
        &mut self,
        context: &Context,
        side: usize,
        index: usize,
        previous_period: Period,
        input: (&Value, &Row),
    ) {
        let [before, after] = self.states.get_disjoint_mut([side, 1 - side]).expect("side is 0 or 1");
        let range = index * self.state_size..(index + 1) * self.state_size;
        if context.switches.speculates {
            after[range.clone()].copy_from_slice(&before[range.clone()]);
        }
        let state = &mut self.states[get_result_side(context, side)][range];
        let (value, row) = input;
        let frames: [&[u8]; SOURCE_COUNT] = std::array::from_fn(|source| match value.frames[source] == ABSENT {
            true => &[],
            false => &row[context.frame_ranges[source].clone()],
        });
        let (loop_id, period) = (self.first_loop + index as LoopId, value.period.get());
        let step = StepContext { loop_id, period, previous_period, period_ns: PERIOD_NS, is_state_lost: false };
        let setpoints = &mut self.setpoints[index * self.setpoint_count..][..self.setpoint_count];
        with_step_timeout(STEP_TIMEOUT, || self.program.execute_step(&step, &frames, state, setpoints))
            .expect("the prototype does not handle failed steps");
    }

    /// The state and the setpoints after the step of the slot on `side`.
    pub fn get_result(&self, context: &Context, side: usize, index: usize) -> (&[u8], &[f32]) {
        (
            &self.states[get_result_side(context, side)][index * self.state_size..][..self.state_size],
            &self.setpoints[index * self.setpoint_count..][..self.setpoint_count],
        )
    }
}

fn get_result_side(context: &Context, side: usize) -> usize {
    if context.switches.speculates { 1 - side } else { 0 }
}
