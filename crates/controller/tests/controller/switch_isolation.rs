//! A defect in a library's functions for a switch costs only that switch, and never the process that calls them.

use crate::c_library::load_source;
use quorumloop_controller::*;

const SOURCE: &str = include_str!("../../../../tests/data/integrator.c");
const FAILURES: [&str; 2] = ["__builtin_trap();", "for (volatile int index = 0;; index++) {}"];

fn create_artifact(program: &Program, controller: Option<ArtifactHash>, gain: f64) -> ProgramArtifact {
    let setup = LoopSetup { controller, parameters: [("gain".into(), gain)].into() };
    program.create_configured_artifact(0).create_successor(setup, Some(Retention::Commands))
}

#[test]
fn parameters_on_which_apply_parameters_crashes_or_hangs_are_refused() {
    for failure in FAILURES {
        let source = SOURCE.replace("(void)period_ns;", &format!("if (parameters[GAIN] == 7) {{ {failure} }}"));
        let program = load_source(&source).unwrap().program;
        let error = program.add_program(&create_artifact(&program, None, 7.0)).unwrap_err();
        assert!(error.to_string().contains("apply_parameters"), "{error}");
        assert!(program.add_program(&create_artifact(&program, None, 8.0)).is_ok());
    }
}

#[test]
fn a_controller_whose_initial_state_crashes_or_hangs_is_refused_for_that_loop() {
    for failure in FAILURES {
        let function = format!(
            "static void initialize_state(void *state, uint32_t loop_id) {{ if (loop_id == 9) {{ {failure} }} }}\nenum {{ GAIN"
        );
        let source = SOURCE.replace("enum { GAIN", &function);
        let source = source.replace(".step =", ".initialize_state = initialize_state, .step =");
        let [program, controller] = [SOURCE, &source].map(|source| load_source(source).unwrap().program);
        let hash = ArtifactHash([1; 32]);
        program.add_controller(hash, &controller, 1).unwrap();
        let target = program.add_program(&create_artifact(&program, Some(hash), 1.0)).unwrap();
        assert!(matches!(target.check_conversion(&program, 9, None), Err(SwitchError::Conversion(_))));
    }
}

#[test]
fn a_crash_on_another_branch_does_not_hide_a_value_that_a_step_keeps_from_its_parameters() {
    let source = SOURCE.replace("    setpoints[1] =", "if (input->command) __builtin_trap();\nsetpoints[1] =");
    for (definitions, is_accepted) in [("", true), ("#define KEEPS_GAIN\n", false)] {
        let program = load_source(&format!("{definitions}{source}")).unwrap().program;
        assert_eq!(program.add_program(&create_artifact(&program, None, 7.0)).is_ok(), is_accepted);
    }
}
