//! Compiles the C example, and edited copies of it, with `cc`.

use std::path::{Path, PathBuf};
use std::process::Command;

use quorumloop_check::*;
use quorumloop_controller::*;

use crate::check::{create_short_settings, get_failed_trials};

pub const EXAMPLE: &str = include_str!("../../../../examples/c/pressure.c");
pub const STEP_START: &str = "controller_state *state = state_bytes;";

#[expect(unsafe_code, reason = "this is the C boundary")]
pub fn load_library(path: &Path) -> Result<Registration, LibraryError> {
    // SAFETY: the tests compile each library from their own source.
    unsafe { Registration::load_library(path) }
}

pub fn load_source(source: &str) -> Result<Registration, LibraryError> {
    let directory = tempfile::tempdir().unwrap();
    load_library(&compile_source(source, directory.path(), &[]))
}

pub fn compile_source(source: &str, directory: &Path, link_arguments: &[&str]) -> PathBuf {
    let (source_path, library_path) = (directory.join("controller.c"), directory.join("libcontroller.so"));
    std::fs::write(&source_path, source).unwrap();
    let status = Command::new("cc")
        .args(["-std=c11", "-O2", "-ffp-contract=off", "-shared", "-fPIC", "-Wall", "-Wextra", "-pedantic", "-I"])
        .args([&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../include"), &source_path])
        .arg(if source == EXAMPLE { "-Werror" } else { "-w" })
        .arg("-o")
        .arg(&library_path)
        .args(link_arguments)
        .status()
        .expect("these tests need a C compiler named cc");
    assert!(status.success());
    library_path
}

fn load_edited_example(original: &str, replacement: &str) -> Result<Registration, LibraryError> {
    assert!(EXAMPLE.contains(original), "{original}");
    load_source(&format!("#include <time.h>\n{}", EXAMPLE.replace(original, replacement)))
}

pub fn create_loop(registration: &Registration) -> ClosedLoop {
    let plant = registration.create_plant(&PlantSettings { loop_id: 3, seed: 1, noise_scale: 1.0 });
    ClosedLoop::new(registration.program.clone(), plant, 3, 2_000_000)
}

#[track_caller]
fn assert_settles(closed_loop: &mut ClosedLoop, expected_bar: f32, expected_speed: f32) {
    (0..3000).for_each(|_| closed_loop.run_period().unwrap());
    let (pressure_bar, speed) = (closed_loop.readings[0], closed_loop.applied[0]);
    assert!(
        (pressure_bar - expected_bar).abs() < 0.05 && (speed - expected_speed).abs() < 0.01,
        "{pressure_bar} bar at {speed}"
    );
}

#[test]
fn the_example_controls_its_plant_and_passes_the_check() {
    let registration = load_source(EXAMPLE).unwrap();
    let description = registration.program.get_description();
    assert_eq!(
        description.channels,
        [Channel::new("pressure", "bar"), Channel::new_feedback("applied_speed", "pu", 0)]
    );
    assert_eq!(description.command_fields, [CommandField::new("target_bar", 1.0..=6.0)]);
    assert_eq!(registration.event_kinds, ["leak"]);

    let mut closed_loop = create_loop(&registration);
    assert_settles(&mut closed_loop, 0.0, 0.0);
    closed_loop.command = Some(vec![4.0]);
    assert_settles(&mut closed_loop, 4.0, 0.5);
    closed_loop.plant.start_event("leak");
    assert_settles(&mut closed_loop, 4.0, 0.8);
    closed_loop.command = Some(vec![2.0]);
    assert_settles(&mut closed_loop, 2.0, 0.4);
    closed_loop.skip_period();
    assert_eq!(closed_loop.applied, [0.0]);
    closed_loop.command = None;
    assert_settles(&mut closed_loop, 0.0, 0.0);
    assert_eq!(check_controller(&registration, &create_short_settings()).findings, []);
}

#[test]
fn every_input_field_and_optional_function_crosses_the_interface() {
    let functions = "
        static void initialize(void *state, uint32_t loop_id) { *(float *)state = 100.0f * loop_id; }
        static void halve(float *held) { held[0] /= 2; }
        static void report(void *state, const quorumloop_input *input, float *setpoints) {
            if ((uintptr_t)state % 64 == 0 && input->period_ns == 2000000 && input->loop_id == 3)
                setpoints[0] = *(float *)state + 1000 * input->period + 10 * input->elapsed_periods + input->is_state_lost;
        }
        static const quorumloop_controller CONTROLLER";
    let source = EXAMPLE
        .replace("static const quorumloop_controller CONTROLLER", functions)
        .replace(".step = step,", ".step = report, .initialize_state = initialize, .write_safe_setpoints = halve,")
        .replace(".plant = &PLANT,", "");
    let mut closed_loop = create_loop(&load_source(&source).unwrap());
    closed_loop.run_period().unwrap();
    assert_eq!(closed_loop.applied, [311.0]);
    closed_loop.skip_period();
    assert_eq!(closed_loop.applied, [155.5]);
    closed_loop.run_period().unwrap();
    assert_eq!(closed_loop.applied, [2320.0]);
}

#[test]
fn a_global_variable_and_a_clock_read_fail_the_check() {
    for (replacement, expected_trial) in [
        ("static controller_state global; controller_state *state = &global;", Trial::DiscardedCandidates),
        (
            &format!(
                "{STEP_START} struct timespec now; timespec_get(&now, TIME_UTC); state->integral += now.tv_nsec * 1e-10f;"
            ),
            Trial::RandomOrder,
        ),
    ] {
        let report = check_controller(&load_edited_example(STEP_START, replacement).unwrap(), &create_short_settings());
        assert!(get_failed_trials(&report).contains(&expected_trial), "{report}");
    }
}

#[test]
fn global_state_fails_the_check_without_a_plant_and_without_an_effect_on_the_setpoints() {
    let replacement = "static volatile float filtered_hz; filtered_hz += 0.1f * (input->values[0] - filtered_hz);
        if (filtered_hz < 1e9f) return; controller_state *state = state_bytes;";
    let registration = load_source(&EXAMPLE.replace(STEP_START, replacement).replace(".plant = &PLANT,", "")).unwrap();
    let findings = check_controller(&registration, &create_short_settings()).findings;
    assert_eq!(findings, [Finding::ConstantSetpoints, Finding::GlobalVariableWritten]);
}

#[test]
fn a_library_is_identified_by_its_file_unless_it_declares_a_hash() {
    let compute_fingerprints = |source: &str| {
        [source, &source.replace("= 0.2f;", "= 0.3f;")]
            .map(|source| load_source(source).unwrap().program.get_fingerprint())
    };
    let [original, changed] = compute_fingerprints(EXAMPLE);
    assert_ne!(original, changed);
    let source = EXAMPLE.replace(".version = 1,", ".version = 1, .parameter_hash = 9,");
    let [original, _] = compute_fingerprints(&source);
    assert_ne!(compute_fingerprints(&source.replace("hash = 9", "hash = 10"))[0], original);
    let other_build = load_source(&format!("{source} int unused_variable = 1;")).unwrap();
    assert_eq!(other_build.program.get_fingerprint(), original);
}

#[test]
fn a_library_converts_the_state_of_its_previous_version() {
    let function = "bool quorumloop_convert_state(void *state, const quorumloop_stored_state *stored) {
        *(float *)state = stored->loop_id + stored->size + stored->period_ns / stored->stored_period_ns;
        return stored->version == 1;
    }";
    let stored_program = load_source(EXAMPLE).unwrap().program;
    let program = load_source(&(EXAMPLE.replace(".version = 1,", ".version = 2,") + function)).unwrap().program;
    let (stored, mut state) = (vec![0; program.get_state_size()], vec![0; program.get_state_size()]);
    let mut convert_from = |stored_controller: &ControllerIdentity| {
        let conversion =
            Conversion { loop_id: 100, stored_controller, stored_period_ns: 1, period_ns: 20, retention: None };
        program.convert_state(&conversion, &stored, &mut state).map(|()| state[12..16].to_vec())
    };
    assert_eq!(convert_from(&stored_program.get_identity()), Ok(124_f32.to_le_bytes().to_vec()));
    assert_eq!(convert_from(&program.get_identity()), Err(ConversionError::NotConverted));
}

#[test]
fn a_defective_library_is_rejected_with_its_cause() {
    for (original, replacement, expected) in [
        ("*quorumloop_get_controller", "*get_controller", "does not export the function quorumloop_get_controller"),
        ("return &CONTROLLER", "return NULL", "returned NULL"),
        ("= QUORUMLOOP_ABI_VERSION", "= 7", "abi_version is 7, expected 1"),
        (".step = step,", "", "step is NULL"),
        (".channels = CHANNELS,", "", "channels is NULL, but its count is 2"),
        ("= COUNT_OF(SOURCES)", "= -1", "the count of sources is"),
        ("sizeof(controller_state)", "20000", "expected 0 to 17408"),
        (".sample = sample_plant,", "", "plant.sample is NULL"),
        (STEP_START, "void *missing_function(void); controller_state *state = missing_function();", "missing_function"),
    ] {
        let message = load_edited_example(original, replacement).unwrap_err().to_string();
        assert!(message.contains(expected) && message.contains("libcontroller.so"), "{message}");
    }
    assert!(load_library(Path::new("absent.so")).unwrap_err().reason.contains("No such file"));
}

/// Some compilers add such an initialiser under `-ffast-math`. It affects only the loading thread.
#[test]
#[cfg(target_arch = "x86_64")]
fn a_library_that_flushes_subnormal_numbers_is_rejected() {
    let initializer = "#include <xmmintrin.h>
        __attribute__((constructor)) static void flush(void) { _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON); }";
    let error =
        std::thread::spawn(move || load_source(&format!("{initializer}\n{EXAMPLE}")).unwrap_err()).join().unwrap();
    assert!(error.reason.contains("-ffast-math"), "{error}");
}
