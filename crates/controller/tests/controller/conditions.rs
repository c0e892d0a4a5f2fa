//! Conditions of a controller in C. Those of a Rust controller are tested with the reference inverter.

use quorumloop_controller::{Program, StepContext};

use crate::c_library::{EXAMPLE, load_source};

/// Returns the example with a step that copies its first reading into the last byte of its state.
fn load_program(conditions: &str) -> Result<Program, String> {
    let source = format!(
        "#define quorumloop_get_controller get_example
        {EXAMPLE}
        #undef quorumloop_get_controller
        static void store_reading(void *state, const quorumloop_input *input, float *setpoints) {{
            (void)setpoints;
            ((uint8_t *)state)[3] = (uint8_t)input->values[0];
        }}
        static quorumloop_controller edited;
        const quorumloop_controller *quorumloop_get_controller(void) {{
            edited = *get_example();
            edited.step = store_reading;
            return &edited;
        }}
        static const quorumloop_condition CONDITIONS[] = {{{conditions}}};
        const quorumloop_condition *quorumloop_get_conditions(size_t *count) {{
            *count = sizeof CONDITIONS / sizeof *CONDITIONS;
            return CONDITIONS;
        }}"
    );
    load_source(&source).map(|registration| registration.program).map_err(|error| error.to_string())
}

#[test]
fn a_condition_holds_while_its_byte_has_its_value() {
    let program = load_program(r#"{"tripped", "high pressure", true, 3, 9}, {"limited", "low pressure", false, 3, 1}"#);
    let (program, mut state) = program.map(|program| (program.clone(), vec![0; program.get_state_size()])).unwrap();
    program.write_initial_state(0, &mut state);
    for (reading, expected) in
        [(9_f32, Some(("tripped: high pressure", true))), (5.0, None), (1.0, Some(("limited: low pressure", false)))]
    {
        let frame = reading.to_le_bytes().repeat(program.get_frame_sizes()[0] / size_of::<f32>());
        let setpoints = &mut program.get_default_setpoints();
        program.execute_step(&StepContext::default(), &[&frame], &mut state, setpoints).unwrap();
        let conditions = program.get_conditions().list_conditions(program.get_conditions().read_mask(&state));
        let actual: Vec<_> = conditions.map(|condition| (condition.to_string(), condition.is_critical)).collect();
        assert_eq!(actual, Vec::from_iter(expected.map(|(text, is_critical)| (text.to_owned(), is_critical))));
    }
}

#[test]
fn an_invalid_condition_is_refused_with_its_defect() {
    for (conditions, expected) in [
        (r#"{"a", "b", true, 4, 1}"#, "state_offset of condition 0 is 4, but the state has 4 bytes"),
        (r#"{"a", "b", true, 0, 1}, {"a", NULL, true, 0, 2}"#, r#"condition 1 has name "a" and cause """#),
        (r#"{"a\n", "b", true, 0, 1}"#, "expected one line of text"),
        (&r#"{"a", "b", true, 0, 1},"#.repeat(65), "condition count is 65, expected at most 64"),
    ] {
        let message = load_program(conditions).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}
