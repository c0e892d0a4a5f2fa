//! The channel merge, failed steps, limits and the registry.

use quorumloop_controller::*;
use zerocopy::IntoBytes;

/// A controller whose step is a function. Channel 0 has one source, and channel 1 has four.
#[derive(Clone)]
pub struct TestController {
    pub description: Description,
    pub step: fn(&mut u64, &Input, &mut [f32]),
}

impl TestController {
    pub fn new(step: fn(&mut u64, &Input, &mut [f32])) -> Self {
        let description = Description {
            name: "test".into(),
            version: 1,
            channels: vec![Channel::new("single", "V"), Channel::new("shared", "V")],
            sources: vec![
                Source::new("a", [1, 0]),
                Source::new("b", [1]),
                Source::new("c", [1]),
                Source::new("d", [1]),
            ],
            setpoints: ["w", "x", "y", "z"].map(|name| Setpoint::new(name, "", 7.0)).into(),
            command_fields: vec![CommandField::new("target", 0.0..=1.0)],
        };
        Self { description, step }
    }
}

impl Controller for TestController {
    type State = u64;

    fn get_description(&self) -> Description {
        self.description.clone()
    }

    fn get_initial_state(&self, loop_id: u32) -> u64 {
        loop_id.into()
    }

    fn step(&self, state: &mut u64, input: &Input, setpoints: &mut [f32]) {
        (self.step)(state, input, setpoints);
    }
}

fn report_channels(_state: &mut u64, input: &Input, setpoints: &mut [f32]) {
    setpoints.copy_from_slice(&[
        input.get_value(0),
        input.get_age(0).into(),
        input.get_value(1),
        input.get_age(1).into(),
    ]);
}

/// One loop whose state is at an odd address.
struct TestLoop {
    program: Program,
    buffer: Vec<u8>,
    context: StepContext,
}

impl TestLoop {
    fn new(step: fn(&mut u64, &Input, &mut [f32])) -> Self {
        let program = Program::new(TestController::new(step)).unwrap();
        let mut buffer = vec![0xaa; 1 + program.get_state_size()];
        program.write_initial_state(5, &mut buffer[1..]);
        Self { program, buffer, context: StepContext::default() }
    }

    fn execute_step(&mut self, elapsed_periods: i64, frames: &[&[f32]]) -> Result<[f32; 4], StepError> {
        self.context.previous_period = self.context.period;
        self.context.period += elapsed_periods;
        let frames: Vec<&[u8]> = frames.iter().map(|frame| frame.as_bytes()).collect();
        let mut setpoints = [0.0; 4];
        self.program.execute_step(&self.context, &frames, &mut self.buffer[1..], &mut setpoints).map(|()| setpoints)
    }
}

const UNKNOWN: f32 = AGE_UNKNOWN as f32;

#[test]
fn a_channel_keeps_its_last_valid_value_and_ages() {
    let mut test_loop = TestLoop::new(report_channels);
    assert_eq!(test_loop.execute_step(1, &[]), Ok([0.0, UNKNOWN, 0.0, UNKNOWN]));
    assert_eq!(test_loop.execute_step(1, &[&[2.0, 1.0]]), Ok([1.0, 0.0, 2.0, 0.0]));
    assert_eq!(test_loop.execute_step(3, &[&[3.0, f32::NAN]]), Ok([1.0, 3.0, 3.0, 0.0]));
    assert_eq!(test_loop.execute_step(1, &[&[f32::INFINITY; 2]]), Ok([1.0, 4.0, 3.0, 1.0]));
    assert_eq!(test_loop.execute_step(1, &[&[9.0], &[9.0; 2], &[], &[], &[9.0]]), Ok([1.0, 5.0, 3.0, 2.0]));
    assert_eq!(test_loop.execute_step(1 << 40, &[]), Ok([1.0, UNKNOWN, 3.0, UNKNOWN]));
}

#[test]
fn lost_state_makes_the_age_of_held_values_unknown() {
    let mut test_loop = TestLoop::new(report_channels);
    test_loop.execute_step(1, &[&[2.0, 1.0]]).unwrap();
    test_loop.context.is_state_lost = true;
    assert_eq!(test_loop.execute_step(1, &[&[], &[4.0]]), Ok([1.0, UNKNOWN, 4.0, 0.0]));
}

#[test]
fn a_shared_channel_gets_the_median_of_its_valid_readings() {
    for ([a, b, c, d], expected) in [
        ([1.0, 1e30, 2.0, f32::NAN], 2.0),
        ([8.0, 1.0, 2.0, 4.0], 3.0),
        ([f32::MAX, f32::MAX, f32::NAN, f32::NEG_INFINITY], f32::MAX),
    ] {
        let setpoints = TestLoop::new(report_channels).execute_step(1, &[&[a, 0.0], &[b], &[c], &[d]]).unwrap();
        assert_eq!(setpoints[2], expected);
    }
}

#[test]
fn negative_zero_reaches_neither_state_nor_setpoints() {
    let [positive, negative] = [0.0, -0.0].map(|zero| {
        let mut test_loop = TestLoop::new(|_, _, setpoints| setpoints[0] = -0.0);
        assert_eq!(test_loop.execute_step(1, &[&[zero, zero]]).unwrap()[0].to_bits(), 0);
        test_loop.buffer
    });
    assert_eq!(positive, negative);
}

#[test]
fn state_persists_and_unwritten_setpoints_are_safe() {
    let mut test_loop = TestLoop::new(|state, input, setpoints| {
        *state += u64::from(input.elapsed_periods);
        setpoints[0] = *state as f32;
    });
    assert_eq!(test_loop.execute_step(2, &[]), Ok([7.0; 4]));
    assert_eq!(test_loop.execute_step(10, &[]), Ok([17.0, 7.0, 7.0, 7.0]));
}

/// Counts its calls, and panics on the reading 1 or gives NaN on the reading 2.
fn fail_on_readings(state: &mut u64, input: &Input, setpoints: &mut [f32]) {
    *state += 1;
    crate::assert_promise(input.get_value(0) != 1.0, "planted");
    let call_count = if input.get_value(0) == 2.0 { f32::NAN } else { (*state - 5) as f32 };
    let is_state_lost = u8::from(input.is_state_lost).into();
    setpoints.copy_from_slice(&[call_count, input.elapsed_periods as f32, is_state_lost, input.get_age(1).into()]);
}

#[test]
fn the_step_after_failed_ones_sees_them_as_skipped_periods() {
    let mut test_loop = TestLoop::new(fail_on_readings);
    assert_eq!(test_loop.execute_step(1, &[&[0.0, 0.0]]), Ok([1.0, 1.0, 0.0, 0.0]));
    assert!(test_loop.execute_step(2, &[&[0.0, 1.0]]).is_err());
    assert!(test_loop.execute_step(3, &[&[f32::NAN, 2.0]]).is_err());
    assert_eq!(test_loop.execute_step(1, &[&[f32::NAN, 0.0]]), Ok([2.0, 6.0, 0.0, 4.0]));
    assert_eq!(test_loop.execute_step(1, &[&[0.0, 0.0]]), Ok([3.0, 1.0, 0.0, 0.0]));
}

#[test]
fn lost_state_is_reported_until_a_step_succeeds() {
    let mut test_loop = TestLoop::new(fail_on_readings);
    test_loop.context.is_state_lost = true;
    assert!(test_loop.execute_step(1, &[&[0.0, 1.0]]).is_err());
    test_loop.context.is_state_lost = false;
    assert!(test_loop.execute_step(1, &[&[f32::NAN, 2.0]]).is_err());
    assert_eq!(test_loop.execute_step(1, &[&[f32::NAN, 0.0]]), Ok([1.0, 1.0, 1.0, 2.0]));
    assert_eq!(test_loop.execute_step(1, &[&[0.0, 0.0]]), Ok([2.0, 1.0, 0.0, 0.0]));
}

#[test]
fn panics_and_non_finite_setpoints_are_errors() {
    let error = TestLoop::new(|_, _, _| crate::assert_promise(false, "planted")).execute_step(1, &[]);
    assert_eq!(error, Err(StepError::Panic { message: "planted".into() }));
    let error = TestLoop::new(|_, _, setpoints| setpoints[2] = f32::INFINITY).execute_step(1, &[]);
    assert_eq!(error, Err(StepError::NonFiniteSetpoint { index: 2, value: f32::INFINITY }));
}

#[test]
fn a_command_reaches_the_controller_within_its_range_or_not_at_all() {
    let TestLoop { program, mut buffer, context } =
        TestLoop::new(|_, input, setpoints| setpoints[0] = input.command.map_or(-1.0, |command| command[0]));
    for (command, expected) in [(&[0.5][..], 0.5), (&[1.5], 1.0), (&[f32::NAN], -1.0), (&[], -1.0)] {
        let mut setpoints = [0.0; 4];
        program.execute_step_with_command(&context, &[], Some(command), &mut buffer[1..], &mut setpoints).unwrap();
        assert_eq!(setpoints[0], expected);
    }
}

type Edit = fn(&mut Description);

fn create_edited_program(edit: Edit) -> Result<Program, DescriptionError> {
    let mut controller = TestController::new(report_channels);
    edit(&mut controller.description);
    Program::new(controller)
}

#[test]
fn an_invalid_description_is_rejected_with_its_cause() {
    let cases: [(Edit, &str); 10] = [
        (|description| description.sources.push(Source::new("e", [0])), "source count is 5, expected 1 to 4"),
        (|description| description.setpoints.clear(), "setpoint count is 0, expected 1 to 32"),
        (
            |description| description.sources[1].channel_indexes = (0..61).collect(),
            "channel count of source \"b\" is 61",
        ),
        (
            |description| description.sources[1].channel_indexes.push(2),
            "source \"b\" lists channel index 2, but channel count is 2",
        ),
        (|description| description.sources[1].channel_indexes.push(1), "source \"b\" lists channel index 1 twice"),
        (|description| description.channels.push(Channel::new("extra", "")), "no source supplies channel \"extra\""),
        (
            |description| description.channels[0].feedback_setpoint = Some(4),
            "reports setpoint 4, but setpoint count is 4",
        ),
        (|description| description.channels[0].name = "shared".into(), "channel name \"shared\" is used twice"),
        (|description| description.setpoints[1].safe_value = f32::NAN, "safe value of setpoint \"x\" is NaN"),
        (|description| description.command_fields[0].range = 1.0..=0.0, "range of command field \"target\""),
    ];
    for (edit, expected) in cases {
        let message = create_edited_program(edit).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn the_fingerprint_covers_the_description() {
    let edits: [Edit; 7] = [
        |_| {},
        |description| description.version = 2,
        |description| description.channels[0].unit = "kV".into(),
        |description| description.channels[0].feedback_setpoint = Some(0),
        |description| description.sources[0].channel_indexes.reverse(),
        |description| description.setpoints[3].safe_value = 0.0,
        |description| description.command_fields[0].range = 0.0..=2.0,
    ];
    let fingerprints = edits.map(|edit| create_edited_program(edit).unwrap().get_fingerprint());
    assert_eq!(std::collections::HashSet::from(fingerprints).len(), edits.len());
}

#[test]
fn the_registry_rejects_duplicates_and_lists_known_names() {
    let mut registry = Registry::default();
    let mut register = || registry.register(TestController::new(report_channels), NoisePlant::new, &[]);
    assert_eq!((register(), register()), (Ok(()), Err(RegistryError::DuplicateName { name: "test".into() })));
    assert_eq!(registry.get("tset").unwrap_err().to_string(), "unknown controller \"tset\", expected one of: test");
}

#[test]
fn the_documented_state_size_is_accepted_with_the_most_command_fields() {
    /// With 6 bytes for each of the 2 channels, that is 16,384.
    const STATE_SIZE: usize = 16_372;
    struct LargeController;

    impl Controller for LargeController {
        type State = [u8; STATE_SIZE];

        fn get_description(&self) -> Description {
            let fields =
                (0..COMMAND_FIELD_COUNT_MAX).map(|index| CommandField::new(format!("field{index}"), 0.0..=1.0));
            Description { command_fields: fields.collect(), ..TestController::new(report_channels).description }
        }

        fn get_initial_state(&self, _loop_id: u32) -> Self::State {
            [0; STATE_SIZE]
        }

        fn step(&self, _state: &mut Self::State, _input: &Input, _setpoints: &mut [f32]) {}
    }

    assert!(Program::new(LargeController).unwrap().get_state_size() > 16_384);
}
