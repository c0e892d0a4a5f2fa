//! The fingerprint's trial run, and the conversion of stored states.

use quorumloop_controller::commands::{Action, Command, CommandFrame, Setting, Target};
use quorumloop_controller::{
    COMMAND_SOURCE, Channel, CommandField, Controller, Conversion, ConversionError, Description, Input, Program,
    Retention, Setpoint, Source, StepContext, StoredState,
};
use zerocopy::FromBytes;

const PERIOD_NS: i64 = 2_000_000;

/// A PI controller whose constants are in no parameter hash. Its state is the integral and the step count.
#[derive(Clone, Copy)]
struct Regulator {
    version: u32,
    gain: f32,
    output_max: f32,
    age_max: u16,
    alarm_delay_s: f32,
    is_reordered: bool,
    converts_version_1: bool,
    target_max: f32,
}

const REGULATOR: Regulator = Regulator {
    version: 1,
    gain: 0.5,
    output_max: 100.0,
    age_max: 10,
    alarm_delay_s: 30.0,
    is_reordered: false,
    converts_version_1: false,
    target_max: 10.0,
};
const REORDERED: Regulator = Regulator { version: 2, is_reordered: true, ..REGULATOR };

impl Controller for Regulator {
    type State = [f32; 2];

    fn get_description(&self) -> Description {
        Description {
            name: "regulator".into(),
            version: self.version,
            channels: vec![Channel::new("level", "m")],
            sources: vec![Source::new("gauge", [0])],
            setpoints: vec![Setpoint::new("valve", "%", 0.0)],
            command_fields: vec![CommandField::new("target", 0.0..=self.target_max)],
        }
    }

    fn get_parameter_hash(&self) -> u64 {
        self.gain.to_bits().into()
    }

    fn get_initial_state(&self, _loop_id: u32) -> [f32; 2] {
        [0.0; 2]
    }

    fn step(&self, state: &mut [f32; 2], input: &Input, setpoints: &mut [f32]) {
        let Some(level) = input.get_recent_value(0, self.age_max) else { return };
        let (error, index) = (input.command.map_or(5.0, |values| values[0]) - level, usize::from(self.is_reordered));
        state[index] += error;
        state[1 - index] += input.get_elapsed_s() as f32;
        if state[1 - index] < self.alarm_delay_s {
            setpoints[0] = (self.gain * error + state[index]).clamp(0.0, self.output_max);
        }
    }

    fn is_latching_command(&self, values: &[f32]) -> bool {
        values[0] == 10.0
    }

    fn convert_state(&self, stored: &StoredState) -> Option<[f32; 2]> {
        let [integral, time_s] = <[f32; 2]>::read_from_bytes(stored.bytes).ok()?;
        (self.converts_version_1 && stored.version == Some(1)).then_some([time_s, integral])
    }
}

fn compute_fingerprint(regulator: Regulator) -> u64 {
    Program::new(regulator).unwrap().get_fingerprint()
}

fn execute_step(program: &Program, period: i64, command: &[u8], state: &mut [u8]) -> f32 {
    let (level, mut frames, mut setpoints) = (3_f32.to_le_bytes(), [&[][..]; COMMAND_SOURCE + 1], [0.0]);
    (frames[0], frames[COMMAND_SOURCE]) = (&level, command);
    let context = StepContext { period, previous_period: period - 1, period_ns: PERIOD_NS, ..StepContext::default() };
    program.execute_step(&context, &frames, state, &mut setpoints).unwrap();
    setpoints[0]
}

fn encode_action(period: i64, action: Action) -> CommandFrame {
    Command::from_action(period as u64, period..=period, action).encode(1)
}

fn encode_command(period: i64, value: f32, duration_period_count: Option<u64>) -> CommandFrame {
    let (target, utc) =
        (Target { values: [value].into_iter().collect(), is_latching: false }, Some(period * PERIOD_NS));
    encode_action(period, Action::Set(Setting { target, duration_period_count, utc, ..Setting::default() }))
}

/// Converts the state after one step of [`REGULATOR`] with the target 9, which is in force in periods 1000 to 3999.
fn convert_state(
    regulator: Regulator,
    period_ns: i64,
    retention: Option<Retention>,
) -> Result<(Program, Vec<u8>), ConversionError> {
    let (stored_program, program) = (Program::new(REGULATOR).unwrap(), Program::new(regulator).unwrap());
    let (mut stored, mut state) = (vec![0; stored_program.get_state_size()], vec![0xaa; program.get_state_size()]);
    stored_program.write_initial_state(0, &mut stored);
    assert_eq!(execute_step(&stored_program, 1000, &encode_command(1000, 9.0, Some(3000)), &mut stored), 9.0);
    let stored_controller = &stored_program.get_identity();
    let conversion = Conversion { loop_id: 0, stored_controller, stored_period_ns: PERIOD_NS, period_ns, retention };
    program.convert_state(&conversion, &stored, &mut state).map(|()| (program, state))
}

fn compute_next_setpoint(regulator: Regulator, retention: Option<Retention>) -> Result<f32, ConversionError> {
    convert_state(regulator, PERIOD_NS, retention)
        .map(|(program, mut state)| execute_step(&program, 1001, &[], &mut state))
}

#[test]
fn the_version_and_the_parameters_change_the_fingerprint() {
    let regulators = [REGULATOR, Regulator { gain: 0.500_1, ..REGULATOR }, REORDERED];
    let fingerprints = regulators.map(compute_fingerprint);
    assert_eq!(std::collections::BTreeSet::from(fingerprints).len(), regulators.len(), "{fingerprints:x?}");
    // Stored checkpoints are bound to this value, so no version of quorumloop may change it.
    assert_eq!(fingerprints[0], 0xf8fb_f284_023d_b022);
}

#[test]
fn state_is_kept_only_if_the_controller_or_the_operator_vouches_for_it() {
    // The error is 6 under the command and 2 without it, and the stored integral is 6.
    assert_eq!(compute_next_setpoint(REGULATOR, None), Ok(15.0));
    assert_eq!(compute_next_setpoint(REORDERED, None), Err(ConversionError::NotConverted));
    assert_eq!(compute_next_setpoint(Regulator { converts_version_1: true, ..REORDERED }, None), Ok(15.0));
    assert_eq!(compute_next_setpoint(REORDERED, Some(Retention::Commands)), Ok(9.0));
    assert_eq!(compute_next_setpoint(REORDERED, Some(Retention::Nothing)), Ok(3.0));

    let retuned = Regulator { gain: 1.0, ..REGULATOR };
    assert_eq!(compute_next_setpoint(retuned, None), Err(ConversionError::NotConverted));
    assert_eq!(compute_next_setpoint(retuned, Some(Retention::Everything)), Ok(18.0));
    let result = compute_next_setpoint(Regulator { target_max: 8.0, ..REGULATOR }, Some(Retention::Commands));
    // The step clamps the stored target of 9.
    assert_eq!(result, Ok(7.5));
}

#[test]
fn a_command_keeps_its_times_under_another_period() {
    for (period_ns, effect_period) in [(PERIOD_NS * 4, 250), (PERIOD_NS / 2, 2000)] {
        assert_eq!(convert_state(REGULATOR, period_ns, None).err(), Some(ConversionError::NotConverted));
        let (program, state) = convert_state(REGULATOR, period_ns, Some(Retention::Commands)).unwrap();
        let entry = &program.get_command_state(&state).started[0];
        assert_eq!((entry.effect_period, entry.expiry), (Some(effect_period), Some(4000 * PERIOD_NS)));
    }
}

#[test]
fn a_loop_that_keeps_nothing_has_still_had_a_command() {
    let (program, state) = convert_state(REORDERED, PERIOD_NS, Some(Retention::Nothing)).unwrap();
    let commands = program.get_command_state(&state);
    assert!(commands.has_had_command && commands.started.is_empty());
}

#[test]
fn an_operators_trip_outlasts_a_conversion_that_keeps_nothing_else() {
    let [stored_program, program] = [REGULATOR, REORDERED].map(|regulator| Program::new(regulator).unwrap());
    let [stored, state] = &mut [(); 2].map(|()| vec![0; program.get_state_size()]);
    stored_program.write_initial_state(0, stored);
    execute_step(&stored_program, 1000, &encode_action(1000, Action::Trip), stored);
    let (stored_controller, retention) = (&stored_program.get_identity(), Some(Retention::Nothing));
    let conversion =
        Conversion { loop_id: 0, stored_controller, stored_period_ns: PERIOD_NS, period_ns: PERIOD_NS, retention };
    program.convert_state(&conversion, stored, state).unwrap();
    assert!(program.get_command_state(state).is_tripped);
    assert_eq!(program.convert_state(&conversion, &stored[..40], state), Err(ConversionError::Truncated));
}

#[test]
fn latching_values_that_a_narrower_range_clamps_give_way_to_the_trip_setpoints_or_are_refused_if_pending() {
    let [stored_program, program] =
        [REGULATOR, Regulator { target_max: 8.0, ..REGULATOR }].map(|regulator| Program::new(regulator).unwrap());
    let (stored_controller, retention) = (&stored_program.get_identity(), Some(Retention::Commands));
    let conversion =
        Conversion { loop_id: 0, stored_controller, stored_period_ns: PERIOD_NS, period_ns: PERIOD_NS, retention };
    for (delay_period_count, expected) in [(0, Ok(0.0)), (5000, Err(ConversionError::PendingTrip))] {
        let [stored, state] = &mut [(); 2].map(|()| vec![0; program.get_state_size()]);
        stored_program.write_initial_state(0, stored);
        let (target, utc) = (stored_program.create_target([10.0].into_iter().collect()), Some(1000 * PERIOD_NS));
        let action = Action::Set(Setting { target, delay_period_count, utc, ..Setting::default() });
        execute_step(&stored_program, 1000, &encode_action(1000, action), stored);
        let result = program.convert_state(&conversion, stored, state);
        assert_eq!(result.map(|()| execute_step(&program, 1100, &[], state)), expected);
    }
}
