//! Indicators of a controller in C. Those of a Rust controller are tested with the reference inverter.

use quorumloop_controller::{Column, Indicator, Program, StepContext};

use crate::c_library::{EXAMPLE, load_source};

fn load_program(indicators: &str) -> Result<Program, String> {
    let source = format!(
        "{EXAMPLE}
        static const quorumloop_indicator INDICATORS[] = {{{indicators}}};
        const quorumloop_indicator *quorumloop_get_indicators(size_t *count) {{
            *count = sizeof INDICATORS / sizeof *INDICATORS;
            return INDICATORS;
        }}"
    );
    load_source(&source).map(|registration| registration.program).map_err(|error| error.to_string())
}

#[test]
fn a_declared_state_names_its_setpoint_value_and_a_stale_reading_has_no_value() {
    let program =
        load_program(r#"{QUORUMLOOP_ADDITIVE_COLUMN, 1, NULL, 0}, {QUORUMLOOP_STATE, 0, "idle", 7}"#).unwrap();
    assert_eq!(program.get_indicators()[0], Indicator::AdditiveColumn { channel_index: 1 });
    let (mut state, mut setpoints) = (vec![0; program.get_state_size()], program.get_default_setpoints());
    program.write_initial_state(0, &mut state);
    let frame = 2_f32.to_le_bytes().repeat(program.get_frame_sizes()[0] / size_of::<f32>());
    for (period, frame, expected) in [(1, &frame[..], Some(2.0)), (501, &[], Some(2.0)), (502, &[], None)] {
        let previous_period = if period == 501 { 1 } else { period - 1 };
        let context = StepContext { period, previous_period, period_ns: 2_000_000, ..StepContext::default() };
        program.execute_step(&context, &[frame], &mut state, &mut setpoints).unwrap();
        let value = program.read_columns((0, 2_000_000), (&state, &setpoints), &[Column::Channel(0)]).next();
        assert_eq!(value.filter(|value| !value.is_nan()), expected, "period {period}");
    }
    let columns = program.list_columns();
    for (setpoints, expected) in [(&[7.0][..], "idle"), (&[8.0], "running"), (&[], "failing")] {
        let values = Vec::from_iter(program.read_columns((0, 2_000_000), (&state, setpoints), &columns));
        assert_eq!(program.describe_state(&values), expected);
    }
}

#[test]
fn a_controller_that_names_no_channel_shows_its_first_measured_ones() {
    let program = load_source(EXAMPLE).unwrap().program;
    assert_eq!(program.get_indicators()[0], Indicator::Column { channel_index: 0 });
}

#[test]
fn an_invalid_indicator_is_refused_with_its_defect() {
    for (indicators, expected) in [
        ("{9, 0, NULL, 0}", "the kind of an indicator is 9"),
        ("{QUORUMLOOP_COLUMN, 99, NULL, 0}", "indicator 0 has channel index 99"),
        (
            "{QUORUMLOOP_COLUMN, 0, NULL, 0}, {QUORUMLOOP_FAST_CHANNEL, 0, NULL, 0}",
            "indicator 1 repeats channel index 0",
        ),
        (r#"{QUORUMLOOP_STATE, 99, "idle", 0}"#, "has setpoint index 99"),
        (r#"{QUORUMLOOP_STATE, 0, "a\n", 0}"#, "expected one line"),
        (r#"{QUORUMLOOP_RECONNECTION_TIMER, 1, "delay_s", 0}"#, "has state_offset 1, but the state has 4 bytes"),
        (r#"{QUORUMLOOP_RECONNECTION_TIMER, 0, "delay_s", 0}"#, r#"the undeclared parameter "delay_s""#),
        (&r#"{QUORUMLOOP_STATE, 0, "idle", 0},"#.repeat(65), "indicator 64 exceeds the limit of 64"),
    ] {
        let message = load_program(indicators).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}
