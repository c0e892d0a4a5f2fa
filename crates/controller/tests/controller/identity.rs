//! What identifies a controller, and that the synthetic steps at its start change nothing.

use std::sync::OnceLock;

use quorumloop_controller::*;

use crate::c_library::{EXAMPLE, load_source};
use crate::c_linking::create_source;
use crate::isolation::create_program;

#[test]
fn a_constant_that_is_computed_on_first_use_gets_the_real_period() {
    static PERIOD_MS: OnceLock<f32> = OnceLock::new();
    let program = create_program(|_, input, setpoints| {
        setpoints[0] = *PERIOD_MS.get_or_init(|| (input.period_ns / 1_000_000) as f32);
    });
    for period_ms in [20, 2, 10] {
        let (mut state, mut setpoints) = (vec![0; program.get_state_size()], program.get_default_setpoints());
        let context = StepContext { period_ns: period_ms * 1_000_000, ..StepContext::default() };
        program.finish_steps(
            i64::from(u32::MAX),
            &mut [Step::new(context, Default::default(), &mut state, &mut setpoints)],
        );
        assert_eq!(setpoints[0], period_ms as f32);
    }
}

#[test]
fn the_identity_of_a_library_takes_no_step() {
    let marker = tempfile::NamedTempFile::new().unwrap();
    let source = create_source("#include <unistd.h>", &format!("unlink({:?});", marker.path()));
    let program = load_source(&source.replace(".version = 1,", ".version = 1, .parameter_hash = 9,")).unwrap().program;
    assert_eq!(program.get_code_hash(), program.get_fingerprint());
    assert!(marker.path().exists());
}

#[test]
fn only_a_library_that_its_file_identifies_has_kept_its_fingerprint() {
    let program = load_source(EXAMPLE).unwrap().program;
    assert!(program.may_have_former_fingerprint(program.get_fingerprint()) && !program.may_have_former_fingerprint(1));
    assert!(create_program(|_, _, _| {}).may_have_former_fingerprint(1));
}
