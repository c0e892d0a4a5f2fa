//! How a C controller declares parameters, and how its steps, its plant and its limits get their values.

use crate::c_library::{EXAMPLE, STEP_START, load_source};
use crate::check::{create_short_settings, get_failed_trials};
use quorumloop_check::{Trial, check_controller};
use quorumloop_controller::*;
use std::collections::BTreeMap;
use zerocopy::IntoBytes;

const PERIOD_NS: i64 = 2_000_000;

fn create_values(values: &[(&str, f64)]) -> ParameterValues {
    values.iter().map(|&(name, value)| (name.into(), value)).collect()
}

/// Gives loops 0 to 2 `parameters`, and loop 1 also `overrides`.
fn build_program(program: &Program, parameters: &[(&str, f64)], overrides: &[(&str, f64)]) -> Result<Program, String> {
    let mut builder = ProfileBuilder::new(program, PERIOD_NS);
    let loop_parameters = BTreeMap::from([("b".into(), create_values(overrides))]);
    let loops = [("a", Some(0)), ("b", Some(1)), ("c", Some(2))].into_iter();
    builder.add_site(&create_values(parameters), &loop_parameters, loops).map_err(|error| error.to_string())?;
    Ok(builder.build_program())
}

#[test]
fn a_step_process_the_plant_and_the_command_range_get_the_values_of_their_loop() {
    let mut registration = load_source(EXAMPLE).unwrap();
    let fingerprint = registration.program.get_fingerprint();
    let parameters = [("speed_max", 0.5)];
    registration.program = build_program(&registration.program, &parameters, &[("pump_pressure_bar", 16.0)]).unwrap();
    assert_eq!(registration.program.get_fingerprint(), fingerprint);
    // The command is clamped to the range, and the pressure is 2 bar.
    for (loop_id, target_max_bar, expected_speed, full_pressure_bar) in [(0, 3.0, 0.2016, 8.0), (1, 6.0, 0.5, 16.0)] {
        let program = &registration.program;
        assert_eq!(program.get_command_fields(loop_id)[0].range, 1.0..=target_max_bar);
        let mut plant = registration.create_plant(&PlantSettings { loop_id, seed: 1, noise_scale: 0.0 });
        let (mut state, mut setpoints, mut readings) = (vec![0; program.get_state_size()], [0.0], [0.0; 2]);
        program.write_initial_state(loop_id, &mut state);
        let context = StepContext { loop_id, period_ns: PERIOD_NS, is_state_lost: true, ..Default::default() };
        let step = Step::new(context, [[2.0_f32, 0.0].as_bytes(), &[], &[], &[], &[]], &mut state, &mut setpoints);
        program.finish_step_with_command(1_000_000_000, step, Some(&[9.0])).0.unwrap();
        assert!((setpoints[0] - expected_speed).abs() < 1e-6, "loop_id={loop_id}: {setpoints:?}");
        plant.advance(1e9, &[1.0]);
        plant.sample(&mut readings);
        assert_eq!(readings[0], full_pressure_bar);
    }
}

#[test]
fn equal_values_give_one_hash_however_they_were_set() {
    let program = load_source(EXAMPLE).unwrap().program;
    let get_hashes = |parameters, overrides| {
        let program = build_program(&program, parameters, overrides).unwrap();
        [0, 1].map(|loop_id| program.get_profile(loop_id).parameter_set.get_hash())
    };
    let [default_hash, changed_hash] = get_hashes(&[], &[("speed_max", 0.5)]);
    assert_ne!(default_hash, changed_hash);
    assert_eq!(get_hashes(&[("speed_max", 0.5)], &[("speed_max", 1.0)]), [changed_hash, default_hash]);
}

#[test]
fn a_refusal_names_the_table_and_the_parameter() {
    let program = load_source(EXAMPLE).unwrap().program;
    for (parameters, overrides, expected) in [
        (&[("gain", 1.0)][..], &[][..], "parameters: unknown parameter \"gain\"; expected one of: speed_max, "),
        (
            &[],
            &[("pump_pressure_bar", 1.0)],
            "loop_parameters.b: pump_pressure_bar = 1 is out of range: expected 2 to 40 bar",
        ),
        (&[("speed_max", 0.5)], &[("pump_pressure_bar", 2.0)], "loop_parameters.b: pump_pressure_bar times speed_max"),
    ] {
        let error = build_program(&program, parameters, overrides).unwrap_err();
        assert!(error.starts_with(expected), "{error}");
    }
    let loop_parameters = BTreeMap::from([("b".into(), ParameterValues::new())]);
    let result = ProfileBuilder::new(&program, PERIOD_NS).add_site(
        &create_values(&[]),
        &loop_parameters,
        [("a", None)].into_iter(),
    );
    assert_eq!(result.unwrap_err().to_string(), "loop_parameters names the loop \"b\", which does not exist");
}

#[test]
fn an_invalid_declaration_is_refused() {
    for (old, new, expected) in [
        ("\"pump_pressure_bar\"", "\"speed_max\"", "parameter name \"speed_max\" is used twice"),
        ("\"speed_max\"", "\"speed max\"", "expected ASCII letters, digits and _"),
        ("40.0, 8.0", "4.0, 8.0", "parameter \"pump_pressure_bar\" has the default 8"),
    ] {
        let error = load_source(&EXAMPLE.replace(old, new)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

/// Outputs `speed_max` as it was in the first step of its process in which `condition` held.
fn load_caching_controller(condition: &str) -> Registration {
    let statements = format!(
        "static double cached; if ({condition}) {{ if (!cached) cached = input->parameters[SPEED_MAX]; setpoints[0] = cached; return; }}"
    );
    load_source(&EXAMPLE.replace(STEP_START, &format!("{statements} {STEP_START}"))).unwrap()
}

#[test]
fn a_table_that_is_filled_on_first_use_has_the_parameters_that_all_loops_share() {
    let program = build_program(&load_caching_controller("1").program, &[("speed_max", 0.5)], &[]).unwrap();
    program.check_loops(0..3).unwrap();
    let (mut state, mut setpoints) = (vec![0; program.get_state_size()], [0.0]);
    program.write_initial_state(2, &mut state);
    let context = StepContext { loop_id: 2, period_ns: PERIOD_NS, ..Default::default() };
    program.finish_steps(1_000_000_000, &mut [Step::new(context, Default::default(), &mut state, &mut setpoints)]);
    assert_eq!(setpoints, [0.5]);
}

#[test]
fn a_table_that_follows_a_parameter_in_which_loops_differ_is_refused() {
    let check_loops = |registration: Registration, overrides| {
        build_program(&registration.program, &[], overrides).unwrap().check_loops(0..3).map_err(|error| error.reason)
    };
    let reason = check_loops(load_caching_controller("1"), &[("speed_max", 0.5)]).unwrap_err();
    assert!(
        reason.contains("id 1 would run with the parameters of the loop with id 0, which differ in speed_max;"),
        "{reason}"
    );
    assert_eq!(check_loops(load_caching_controller("1"), &[("pump_pressure_bar", 16.0)]), Ok(()));
    assert_eq!(check_loops(load_source(EXAMPLE).unwrap(), &[("speed_max", 0.5)]), Ok(()));
}

#[test]
fn the_check_finds_a_table_that_follows_a_parameter() {
    for condition in ["input->period % 2", "input->period == 150"] {
        let report = check_controller(&load_caching_controller(condition), &create_short_settings());
        assert!(get_failed_trials(&report).contains(&Trial::OtherParameters), "condition={condition}: {report}");
    }
}

#[test]
fn a_program_of_release_0_5_0_keeps_its_hash_and_its_rollback_target() {
    let bytes = include_bytes!("../../../../tests/data/release-0.5.0/program-artifact");
    let artifact = quorumloop_controller::ProgramArtifact::decode(bytes).unwrap();
    assert_eq!(artifact.compute_hash().to_string(), "35e95fc892b430ac12fa508963097beee865261335f0679cc4a6e1d8a2024385");
    assert_eq!(artifact.setup.parameters, [("droop_percent".into(), 4.0), ("rated_power_kw".into(), 1000.0)].into());
    assert_eq!(artifact.find_last_change().unwrap().former_setup.parameters, [("droop_percent".into(), 4.0)].into());
}
