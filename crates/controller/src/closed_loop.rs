//! One loop without replication, for tests of a controller.

use zerocopy::IntoBytes;
use zerocopy::little_endian::F32;

use crate::{Plant, Program, StepContext, StepError};

/// Runs a program against a plant in virtual time, on the calling thread.
///
/// [`run_period`](Self::run_period) is [`sample_plant`](Self::sample_plant), [`execute_step`](Self::execute_step) and
/// [`finish_period`](Self::finish_period). A test can call those itself and change the public fields in between.
pub struct ClosedLoop {
    /// The controller under test.
    pub program: Program,
    /// The model that it controls.
    pub plant: Box<dyn Plant>,
    /// The context of the next step.
    pub context: StepContext,
    /// The loop's state, in the layout that [`Program`] describes.
    pub state: Vec<u8>,
    /// The latest reading of each channel. Set one to NaN to make it invalid.
    pub readings: Vec<f32>,
    /// The setpoints that the actuator applied or holds.
    pub applied: Vec<f32>,
    /// The values of the operator command in force, one per declared field.
    pub command: Option<Vec<f32>>,
}

impl ClosedLoop {
    /// Starts cold, at period 0, with the state that a loop has in a scenario.
    pub fn new(program: Program, plant: Box<dyn Plant>, loop_id: u32, period_ns: i64) -> Self {
        let mut state = vec![0; program.get_state_size()];
        program.with_demonstration().write_initial_state(loop_id, &mut state);
        Self {
            plant,
            context: StepContext { loop_id, period: 0, previous_period: -1, period_ns, is_state_lost: true },
            state,
            readings: vec![0.0; program.get_description().channels.len()],
            applied: program.get_default_setpoints(),
            command: None,
            program: program.with_isolation(false),
        }
    }

    /// Runs one period whose setpoints are applied in time.
    pub fn run_period(&mut self) -> Result<(), StepError> {
        self.sample_plant();
        let setpoints = self.execute_step()?;
        self.apply_setpoints(setpoints);
        self.finish_period();
        Ok(())
    }

    /// Puts `setpoints` in force as an actuator node does: once it has held others, unknown-state setpoints are a miss.
    pub fn apply_setpoints(&mut self, setpoints: Vec<f32>) {
        if self.program.get_unknown_state_setpoints() == Some(&setpoints) {
            self.hold_setpoints();
        } else {
            self.applied = setpoints;
        }
    }

    fn hold_setpoints(&mut self) {
        if self.program.get_unknown_state_setpoints() != Some(&self.applied) {
            self.program.write_safe_setpoints(&mut self.applied);
        }
    }

    /// Passes one period without a step, in which the actuator holds the safe setpoints.
    pub fn skip_period(&mut self) {
        self.hold_setpoints();
        self.finish_period();
    }

    /// Fills `readings` from the plant and from `applied`.
    pub fn sample_plant(&mut self) {
        self.plant.sample(&mut self.readings);
        for (reading, channel) in self.readings.iter_mut().zip(&self.program.get_description().channels) {
            if let Some(setpoint_index) = channel.feedback_setpoint {
                *reading = self.applied[setpoint_index];
            }
        }
    }

    /// Returns each source's frame for `readings`.
    pub fn encode_frames(&self) -> Vec<Vec<u8>> {
        let encode_frame = |channel_indexes: &[usize]| {
            channel_indexes.iter().map(|&index| F32::new(self.readings[index])).collect::<Vec<_>>().as_bytes().to_vec()
        };
        self.program.get_description().sources.iter().map(|source| encode_frame(&source.channel_indexes)).collect()
    }

    /// Executes the step for `readings` and returns its setpoints without applying them.
    pub fn execute_step(&mut self) -> Result<Vec<f32>, StepError> {
        let frames = self.encode_frames();
        let frames: Vec<&[u8]> = frames.iter().map(Vec::as_slice).collect();
        let mut setpoints = self.program.get_default_setpoints();
        let command = self.command.as_deref();
        self.program.execute_step_with_command(&self.context, &frames, command, &mut self.state, &mut setpoints)?;
        self.context.previous_period = self.context.period;
        self.context.is_state_lost = false;
        Ok(setpoints)
    }

    /// Advances the plant by one period with `applied`.
    pub fn finish_period(&mut self) {
        self.plant.advance(self.context.period_ns as f64 / 1e9, &self.applied);
        self.context.period += 1;
    }
}
