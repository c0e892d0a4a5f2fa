//! Records the steps that the check replays.

use std::time::Duration;

use fastrand::Rng;

use crate::settings::CheckSettings;
use quorumloop_controller::{ClosedLoop, PlantSettings, Program, Registration, Step, StepContext, StepError, math};

const LOOP_COUNT: u32 = 4;
const SEARCH_LOOP_COUNT: u32 = 4;
/// No recorded loop has this id or a higher one.
pub const LOOP_ID_END: u32 = LOOP_COUNT + SEARCH_LOOP_COUNT;
/// Readings that real sensors produce and that control laws tend to mishandle.
const SPECIAL_READINGS: [f32; 5] = [f32::NAN, f32::INFINITY, 0.0, -0.0, f32::from_bits(1)];

/// Everything that a step depends on.
#[derive(Clone)]
pub struct StepInput {
    pub context: StepContext,
    pub frames: Vec<Vec<u8>>,
    pub command: Option<Vec<f32>>,
    pub state: Vec<u8>,
}

#[derive(Clone)]
pub struct StepOutput {
    pub state: Vec<u8>,
    pub setpoints: Vec<f32>,
}

#[derive(Clone)]
pub struct RecordedStep {
    pub input: StepInput,
    pub outcome: Result<StepOutput, StepError>,
}

impl StepInput {
    /// Passes a copy of the step to `execute`, and also returns what that has made of it.
    pub fn execute_with<T>(&self, program: &Program, execute: impl FnOnce(Step) -> T) -> (T, StepOutput) {
        let frames = std::array::from_fn(|index| self.frames.get(index).map_or(&[][..], Vec::as_slice));
        let (mut state, mut setpoints) = (self.state.clone(), program.get_default_setpoints());
        (execute(Step::new(self.context, frames, &mut state, &mut setpoints)), StepOutput { state, setpoints })
    }

    /// Executes the step, in a step process unless the controller is a module. Also returns its duration.
    pub fn execute_timed(&self, program: &Program, timeout: i64) -> (Result<StepOutput, StepError>, Duration) {
        let ((result, duration), output) = self.execute_with(program, |step| {
            program.with_isolation(true).finish_step_with_command(timeout, step, self.command.as_deref())
        });
        (result.map(|()| output), Duration::from_nanos(duration as u64))
    }
}

pub struct Recording {
    pub steps: Vec<RecordedStep>,
    /// In a loop without input faults. A change to the safe values on an invalid reading says little about the law.
    pub have_setpoints_changed: bool,
}

/// Runs loop 0 undisturbed, loop 1 with events and commands, and loops 2 and 3 also with bad readings, skipped periods
/// and lost state. While no setpoint has changed, further loops get readings of all magnitudes instead of the plant's.
/// A loop's recording ends at its first failed step.
pub fn record_steps(registration: &Registration, settings: &CheckSettings) -> Recording {
    let mut generator = Rng::with_seed(settings.seed);
    let (mut steps, mut have_setpoints_changed) = (Vec::<RecordedStep>::new(), false);
    for loop_id in 0..LOOP_ID_END {
        let (has_input_faults, is_search) = ((2..LOOP_COUNT).contains(&loop_id), loop_id >= LOOP_COUNT);
        if is_search && (have_setpoints_changed || steps.iter().any(|step| step.outcome.is_err())) {
            break;
        }
        let plant = registration.create_plant(&PlantSettings { loop_id, seed: settings.seed, noise_scale: 1.0 });
        let mut closed_loop = ClosedLoop::new(registration.program.clone(), plant, loop_id, settings.period_ns);
        closed_loop.program = registration.program.with_isolation(true).with_period(settings.period_ns);
        // A controller is safe without a command, so its control law may need one.
        if loop_id == 1 || is_search {
            closed_loop.command = draw_command(&closed_loop, &mut generator);
        }
        for period in 0..settings.period_count {
            if loop_id >= 1 && generator.u32(..100) == 0 {
                change_conditions(&mut closed_loop, &registration.event_kinds, &mut generator);
            }
            if is_search {
                vary_readings(&mut closed_loop.readings, &mut generator);
            } else {
                closed_loop.sample_plant();
            }
            if has_input_faults {
                inject_input_fault(&mut closed_loop, &mut generator);
            }
            let previous_setpoints = closed_loop.applied.clone();
            let step = record_step(&mut closed_loop, settings);
            // The first steps may only initialize the state.
            have_setpoints_changed |= !has_input_faults && period >= 2 && closed_loop.applied != previous_setpoints;
            let has_failed = step.outcome.is_err();
            steps.push(step);
            if has_failed {
                break;
            }
        }
    }
    Recording { steps, have_setpoints_changed }
}

/// Holds each reading for about 10 periods, at a magnitude from 0.01 to 100,000 that is mostly positive.
fn vary_readings(readings: &mut [f32], generator: &mut Rng) {
    for reading in readings {
        if *reading == 0.0 || generator.u32(..10) == 0 {
            let sign = if generator.u32(..5) == 0 { -1.0 } else { 1.0 };
            *reading = sign * math::pow(10.0, 7.0 * generator.f64() - 2.0) as f32;
        }
    }
}

fn change_conditions(closed_loop: &mut ClosedLoop, event_kinds: &[String], generator: &mut Rng) {
    if let Some(kind) = generator.choice(event_kinds) {
        closed_loop.plant.start_event(kind);
    }
    closed_loop.command = draw_command(closed_loop, generator).filter(|_| generator.bool());
}

fn draw_command(closed_loop: &ClosedLoop, generator: &mut Rng) -> Option<Vec<f32>> {
    let fields = &closed_loop.program.get_description().command_fields;
    (!fields.is_empty()).then(|| {
        let shares = fields.iter().map(|field| (field, generator.f32()));
        shares.map(|(field, share)| (1.0 - share) * field.range.start() + share * field.range.end()).collect()
    })
}

fn inject_input_fault(closed_loop: &mut ClosedLoop, generator: &mut Rng) {
    // The last loop starts with no reading at all, as after a cold start while the sensors are down.
    let is_start_without_readings = closed_loop.context.loop_id == LOOP_COUNT - 1 && closed_loop.context.period < 2;
    match generator.u32(..100) {
        _ if is_start_without_readings => closed_loop.readings.fill(f32::NAN),
        0 => closed_loop.context.is_state_lost = true,
        1 => (0..generator.u32(1..200)).for_each(|_| closed_loop.skip_period()),
        2..5 => closed_loop.readings.fill(f32::NAN),
        5..15 => {
            let channel_index = generator.usize(..closed_loop.readings.len());
            closed_loop.readings[channel_index] = SPECIAL_READINGS[generator.usize(..SPECIAL_READINGS.len())];
        }
        _ => {}
    }
}

fn record_step(closed_loop: &mut ClosedLoop, settings: &CheckSettings) -> RecordedStep {
    let input = StepInput {
        context: closed_loop.context,
        frames: closed_loop.encode_frames(),
        command: closed_loop.command.clone(),
        state: closed_loop.state.clone(),
    };
    let outcome = input.execute_timed(&closed_loop.program, settings.get_timeout()).0.inspect(|output| {
        closed_loop.state.clone_from(&output.state);
        closed_loop.apply_setpoints(output.setpoints.clone());
        (closed_loop.context.previous_period, closed_loop.context.is_state_lost) = (input.context.period, false);
        closed_loop.finish_period();
    });
    RecordedStep { input, outcome }
}
