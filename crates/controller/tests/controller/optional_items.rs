//! Plausible ranges, unused channels, latching commands and the demonstration state, in Rust and in C.

use std::ops::RangeInclusive;

use quorumloop_controller::*;
use zerocopy::IntoBytes;

use crate::c_library::{EXAMPLE, load_source};

/// Channels 0 to 5 have one source, so the merge takes them in vectors, and channel 6 has three.
const CHANNEL_COUNT: usize = 7;

/// Reports each channel's value and age, and its state. The range of channel `i` is this one, shifted by `100 i`.
struct RangeController(RangeInclusive<f32>);

impl Controller for RangeController {
    type State = f32;

    fn get_description(&self) -> Description {
        Description {
            name: "range".into(),
            version: 1,
            channels: (0..CHANNEL_COUNT).map(|index| Channel::new(format!("channel{index}"), "")).collect(),
            sources: vec![Source::new("a", 0..CHANNEL_COUNT), Source::new("b", [6]), Source::new("c", [6])],
            setpoints: (0..=2 * CHANNEL_COUNT).map(|index| Setpoint::new(index.to_string(), "", 0.0)).collect(),
            command_fields: Vec::new(),
        }
    }

    fn get_initial_state(&self, _loop_id: u32) -> f32 {
        1.0
    }

    fn get_demonstration_state(&self, _loop_id: u32) -> f32 {
        2.0
    }

    fn get_plausible_range(&self, channel_index: usize) -> RangeInclusive<f32> {
        let offset = 100.0 * channel_index as f32;
        self.0.start() + offset..=self.0.end() + offset
    }

    fn step(&self, state: &mut f32, input: &Input, setpoints: &mut [f32]) {
        for index in 0..CHANNEL_COUNT {
            setpoints[2 * index..][..2].copy_from_slice(&[input.get_value(index), input.get_age(index).into()]);
        }
        setpoints[2 * CHANNEL_COUNT] = *state;
    }
}

/// Executes one step for each of `inputs`, and returns the last setpoints.
fn execute_steps(program: &Program, inputs: &[[&[f32]; 3]]) -> Vec<f32> {
    let (mut state, mut setpoints) = (vec![0; program.get_state_size()], program.get_default_setpoints());
    program.write_initial_state(0, &mut state);
    for frames in inputs {
        let frames = frames.map(|frame| frame.as_bytes());
        program.execute_step(&StepContext::default(), &frames, &mut state, &mut setpoints).unwrap();
    }
    setpoints
}

#[test]
fn a_reading_outside_its_plausible_range_is_invalid() {
    let program = Program::new(RangeController(1.0..=9.0)).unwrap();
    let first: [f32; CHANNEL_COUNT] = std::array::from_fn(|index| 100.0 * index as f32 + 5.0);
    for index in 0..CHANNEL_COUNT {
        for (offset, is_valid) in [(-4.0, true), (4.0, true), (-4.01, false), (4.01, false), (f32::NAN, false)] {
            let mut second = first.map(|reading| reading + 1.0);
            second[index] = first[index] + offset;
            let mut expected = second.map(|reading| [reading, 0.0]);
            if !is_valid {
                expected[index] = [first[index], 1.0];
            }
            let setpoints = execute_steps(&program, &[[&first, &[], &[]], [&second, &[], &[]]]);
            assert_eq!(setpoints[..2 * CHANNEL_COUNT], *expected.as_flattened());
        }
    }
    assert_eq!(execute_steps(&program, &[[&first, &[6553.5], &[6553.5]]])[12..14], [605.0, 0.0]);
}

#[test]
fn a_plausible_range_is_validated_and_part_of_the_fingerprint() {
    for range in [RangeInclusive::new(2.0, 1.0), 0.0..=f32::INFINITY, f32::NAN..=1.0] {
        let message = Program::new(RangeController(range)).unwrap_err().to_string();
        assert!(message.contains("plausible range of channel \"channel0\""), "{message}");
    }
    let [narrow, wide] = [1e20, 2e20].map(|end| Program::new(RangeController(0.0..=end)).unwrap().get_fingerprint());
    assert_ne!(narrow, wide);
}

#[test]
fn a_demonstration_differs_only_in_its_initial_state() {
    let program = Program::new(RangeController(1.0..=9.0)).unwrap();
    let demonstration = program.with_demonstration();
    assert_eq!([&program, &demonstration].map(|program| execute_steps(program, &[[&[]; 3]])[14]), [1.0, 2.0]);
    assert_eq!(demonstration.get_fingerprint(), Program::new(RangeController(1.0..=9.0)).unwrap().get_fingerprint());
}

#[test]
fn a_c_library_may_define_the_optional_functions() {
    let program = load_source(EXAMPLE).unwrap().program;
    assert_eq!(program.get_plausible_ranges(), [UNLIMITED_RANGE; 2]);
    assert!(program.is_channel_used(1) && !program.is_latching_command(&[0.0]));

    let functions = "
        void quorumloop_get_plausible_range(uint32_t index, float *minimum, float *maximum) {
            if (index == 0) { *minimum = -1; *maximum = 16; }
        }
        void quorumloop_get_trip_range(uint32_t index, float *minimum, float *maximum) { *minimum = *maximum = 7 + index; }
        bool quorumloop_is_channel_used(uint32_t index) { return index == 0; }
        bool quorumloop_is_latching_command(const float *values) { return values[0] == 0; }";
    let program = load_source(&format!("{EXAMPLE}{functions}")).unwrap().program;
    assert_eq!(program.get_plausible_ranges(), [-1.0..=16.0, UNLIMITED_RANGE]);
    assert_eq!([7.0, 8.0].map(|value| program.is_trip(0, value)), [true, false]);
    assert_eq!([0, 1].map(|index| program.is_channel_used(index)), [true, false]);
    assert_eq!([&[0.0][..], &[1.0], &[]].map(|values| program.is_latching_command(values)), [true, false, false]);
}

#[test]
fn value_names_are_validated_and_parsed() {
    let load_names = |entries: &str| {
        let function = format!(
            "const quorumloop_value_name *quorumloop_get_value_names(size_t *count) {{
                static const quorumloop_value_name NAMES[] = {{{entries}}};
                return *count = sizeof NAMES / sizeof *NAMES, NAMES;
            }}"
        );
        load_source(&format!("{EXAMPLE}{function}")).map(|registration| registration.program.get_value_names().clone())
    };
    let names = load_names(r#"{"target_bar", 2.5, "low"}, {"target_bar", 6, "high"}"#).unwrap();
    assert_eq!(["low", "HIGH", "3"].map(|text| names.parse_value("target_bar", text).unwrap()), [2.5, 6.0, 3.0]);
    assert_eq!([2.5, 3.0].map(|value| names.format_value("target_bar", value)), ["low", "3"]);
    assert_eq!(
        names.parse_value("target_bar", "nan").unwrap_err(),
        r#"target_bar is "nan", expected a finite number or one of: low, high"#
    );
    for (entries, expected) in [
        (r#"{"other", 1, "low"}"#, "no command field, setpoint or channel has that name"),
        (r#"{"target_bar", 1, "1st"}"#, "expected a lowercase letter"),
        (r#"{"target_bar", 1, "low"}, {"target_bar", 2, "low"}"#, "used twice"),
        (r#"{"target_bar", 1, "low"}, {"target_bar", 1, "high"}"#, "used twice"),
    ] {
        let message = load_names(entries).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
