//! A C controller behaves alike as a module and as a shared library.

use super::fixture::*;
use crate::fixture::{EXAMPLE, compile_library};
use quorumloop_controller::*;

const OPTIONAL_FUNCTIONS: &str = r#"
void quorumloop_get_plausible_range(uint32_t index, float *minimum, float *maximum) { if (index == 0) *minimum = -1, *maximum = 16; }
bool quorumloop_is_channel_used(uint32_t index) { return index == 0; }
uint32_t quorumloop_get_age_limit_ms(uint32_t index) { return 300 + index; }
bool quorumloop_is_latching_command(const float *values) { return values[0] == 1; }
void quorumloop_get_trip_range(uint32_t index, float *minimum, float *maximum) { *minimum = -2, *maximum = -1; }
void quorumloop_write_trip_setpoints(float *setpoints) { setpoints[0] = -1; }
void quorumloop_write_unknown_state_setpoints(float *setpoints) { setpoints[0] = -2; }
static void keep_trip(float *held) { if (held[0] > 0) held[0] = 0; }
const quorumloop_condition *quorumloop_get_conditions(size_t *count) {
    static const quorumloop_condition CONDITIONS[] = {{"saturated", "at {gain}", true, 3, 63}};
    return *count = 1, CONDITIONS;
}
const quorumloop_value_name *quorumloop_get_value_names(size_t *count) {
    static const quorumloop_value_name NAMES[] = {{"target_bar", 2.5, "low"}};
    return *count = 1, NAMES;
}
const quorumloop_indicator *quorumloop_get_indicators(size_t *count) {
    static const quorumloop_indicator INDICATORS[] = {
        {QUORUMLOOP_ADDITIVE_COLUMN, 1}, {QUORUMLOOP_STATE, 0, "idle", 0.5}, {QUORUMLOOP_RECONNECTION_TIMER, 0, "gain"}};
    return *count = 3, INDICATORS;
}
const quorumloop_parameter *quorumloop_get_parameters(size_t *count) {
    static const quorumloop_parameter PARAMETERS[] = {{"gain", "pu", 0, 4, 1.5}, {"offset", 0, -1, 1, 0.25}};
    return *count = 2, PARAMETERS;
}
const char *quorumloop_apply_parameters(const double *parameters, int64_t period_ns, const quorumloop_limits *limits) {
    limits->command_ranges[0].maximum = 4 + parameters[0];
    limits->plausible_ranges[0].maximum += parameters[1];
    limits->age_limits_ms[1] = period_ns / 1000;
    return parameters[0] < parameters[1] ? "gain is below offset" : 0;
}
void quorumloop_set_plant_parameters(void *state, const double *parameters) { *(double *)state = parameters[0]; }
bool quorumloop_convert_state(void *state, const quorumloop_stored_state *stored) {
    *(float *)state = stored->loop_id + stored->size + stored->stored_period_ns / stored->period_ns + ((const char *)stored->bytes)[3];
    return stored->version == 1;
}
"#;
const STATEMENTS: &str = "if (input->loop_id == 1) {
    setpoints[0] = input->period + 2 * input->elapsed_periods + 4 * input->is_state_lost + 8 * input->is_gap_unknown + input->ages[0]
        + input->parameters[0] * input->values[0] + input->parameters[1] + (input->command ? input->command[0] : 0) + input->period_ns;
    return;
}";

pub fn create_closed_loop(registration: &Registration) -> ClosedLoop {
    let plant = registration.create_plant(&PlantSettings { loop_id: 0, seed: 1, noise_scale: 1.0 });
    ClosedLoop::new(registration.program.clone(), plant, 0, PERIOD_NS)
}

#[expect(unsafe_code, reason = "this is the C boundary")]
fn load_both_forms(source: &str) -> [Registration; 2] {
    let directory = tempfile::tempdir().unwrap();
    compile_library(directory.path(), source);
    // SAFETY: this test has written the library.
    [unsafe { Registration::load_library(&directory.path().join("libpressure.so")) }.unwrap(), load_source(source)]
}

fn create_complete_source() -> String {
    let source = edit_example("static void keep_trip(float *held);", STATEMENTS);
    let names = ["get_parameters", "apply_parameters", "set_plant_parameters"];
    let source =
        names.iter().fold(source, |source, name| source.replace(&format!("quorumloop_{name}("), &format!("{name}(")));
    source.replace(".step = step,", ".step = step, .write_safe_setpoints = keep_trip,") + OPTIONAL_FUNCTIONS
}

#[test]
#[ignore = "needs clang for wasm32"]
fn every_declaration_and_optional_function_gives_the_result_of_the_library() {
    let [library, module] = load_both_forms(&create_complete_source()).map(|registration| {
        let (program, mut held) = (&registration.program, [[0.5], [-1.0]]);
        held.iter_mut().for_each(|held| program.write_safe_setpoints(held));
        let create_profile = |gain: f64| {
            let values = ParameterValues::from([("gain".into(), gain)]);
            let mut builder = ProfileBuilder::new(program, PERIOD_NS);
            builder.add_loops(&[&values], &[0]).map(|()| format!("{:?}", builder.build_program().get_profile(0)))
        };
        let mut states = [(); 2].map(|()| vec![0; program.get_state_size()]);
        let [stored, state] = &mut states;
        stored[program.get_controller_state_offset() + 3] = 63;
        let conditions =
            Vec::from_iter(program.get_conditions().list_conditions(program.get_conditions().read_mask(stored)));
        let stored_controller = &program.get_identity();
        let conversion = Conversion {
            loop_id: 5,
            stored_controller,
            stored_period_ns: 3 * PERIOD_NS,
            period_ns: PERIOD_NS,
            retention: None,
        };
        program.convert_state(&conversion, stored, state).unwrap();
        assert_eq!(program.get_value_names().find_value("target_bar", "low"), Some(2.5));
        format!(
            "{:#?}",
            (
                (
                    program.get_description(),
                    program.get_indicators(),
                    program.get_plausible_ranges(),
                    &registration.event_kinds,
                    conditions,
                    held
                ),
                (
                    [0, 1].map(|index| program.is_channel_used(index)),
                    [1.0, 2.0].map(|value| program.is_latching_command(&[value]))
                ),
                (
                    program.get_trip_setpoints(),
                    program.get_unknown_state_setpoints(),
                    [-1.5, 0.5].map(|value| program.is_trip(0, value))
                ),
                (
                    [2.0, 0.0].map(create_profile),
                    state[program.get_controller_state_offset()..][..4] == 75_f32.to_le_bytes()
                ),
            )
        )
    });
    assert_eq!(module, library);
    assert!(
        module.contains("gain is below offset") && module.contains("16.25") && module.ends_with("true,\n    ),\n)"),
        "{module}"
    );
}

#[test]
#[ignore = "needs clang for wasm32"]
fn steps_and_plants_give_the_bits_of_the_library() {
    for (source, loop_id) in [(EXAMPLE.into(), 0), (create_complete_source(), 1)] {
        let [library, module] = load_both_forms(&source).map(|registration| {
            let mut closed_loop = create_closed_loop(&registration);
            closed_loop.context.loop_id = loop_id;
            closed_loop.plant.set_parameters(&[1.0, 7.0]);
            Vec::from_iter((0..1000).map(|period| {
                match period {
                    300 => closed_loop.plant.start_event(&registration.event_kinds[0]),
                    500 => closed_loop.command = Some(vec![5.0]),
                    700 => closed_loop.skip_period(),
                    _ => {}
                }
                closed_loop.run_period().unwrap();
                (closed_loop.readings.clone(), closed_loop.applied.clone())
            }))
        });
        assert!(module == library && module[299] != module[999], "loop_id={loop_id}");
    }
}

#[test]
#[ignore = "needs clang for wasm32"]
fn constructors_the_heap_and_prepared_tables_work() {
    let declarations = "#include <math.h>\n#include <stdlib.h>\nstatic float *volatile large_table, *volatile lazy_table;
        __attribute__((constructor)) static void create_table(void) { large_table = malloc(8 << 20); large_table[2000000] = 2; }
        void quorumloop_prepare_module(int64_t period_ns) {
            lazy_table = malloc(2 << 20);
            for (int index = 0; index < 500000; index++) lazy_table[index] = sinf(index) + period_ns;
        }";
    let statements = "float *volatile scratch = malloc(190000), *volatile excess = malloc(2 << 20);
        setpoints[0] = large_table[2000000] + lazy_table[0] + (scratch != 0) + (excess != 0) * (input->period < 9);
        return;";
    let registration = load_source(&edit_example(declarations, statements));
    let mut closed_loop = create_closed_loop(&registration);
    for period_ns in [1_000_000, 1_000_000, 100_000] {
        closed_loop.context.period_ns = period_ns;
        assert_eq!(closed_loop.execute_step(), Ok(vec![period_ns as f32 + 3.0]));
    }
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_runner_gives_each_loop_its_parameters() {
    let loaded_program = load_source(&edit_example("", "setpoints[0] = input->parameters[SPEED_MAX]; return;")).program;
    let mut builder = ProfileBuilder::new(&loaded_program, PERIOD_NS);
    builder.add_loops(&[&ParameterValues::from([("speed_max".into(), 0.5)])], &[1]).unwrap();
    let program = builder.build_program();
    let execute_step = |loop_id| {
        let (state, setpoints) = (vec![0; program.get_state_size()], program.get_default_setpoints());
        let mut buffers = StepBuffers { loop_id, readings: [0.0; 2], state, setpoints };
        program.write_initial_state(loop_id, &mut buffers.state);
        buffers.execute_on(&StepRunner::new(&program).unwrap()).1.unwrap()
    };
    assert_eq!([0, 1].map(execute_step), [[1.0], [0.5]]);
    drop(loaded_program);
    assert_eq!([0, 1].map(execute_step), [[1.0], [0.5]]);
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_table_that_differs_between_loops_is_not_shared() {
    // The last two are equal in most loops and with most parameters, so that no trial run shows the difference.
    for (expression, expected) in [
        ("input->parameters[SPEED_MAX]", 0.5),
        ("input->loop_id", 3.0),
        ("input->parameters[SPEED_MAX] == 0.5 ? 7 : 1", 7.0),
        ("input->loop_id == 3 ? 7 : 1", 7.0),
    ] {
        let statements = format!(
            "static volatile float table[999]; static bool is_filled;
            if (!is_filled) for (int index = 0; index < 999; index++) table[index] = {expression};
            is_filled = true; setpoints[0] = table[998]; return;"
        );
        let mut registration = load_source(&edit_example("", &statements));
        let mut builder = ProfileBuilder::new(&registration.program, PERIOD_NS);
        builder.add_loops(&[&ParameterValues::from([("speed_max".into(), 0.5)])], &[3]).unwrap();
        registration.program = builder.build_program();
        let mut closed_loop = create_closed_loop(&registration);
        closed_loop.context.loop_id = 3;
        assert_eq!(closed_loop.execute_step(), Ok(vec![expected]), "{expression}");
    }
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_failure_of_the_safe_setpoints_gives_the_declared_ones() {
    for failure in ["for (;;) ++*(volatile float *)held;", "__builtin_trap();"] {
        let source = edit_example(&format!("static void fail(float *held) {{ held[0] = 1; {failure} }}"), "");
        let (program, mut held) = (
            load_source(&source.replace(".step = step,", ".step = step, .write_safe_setpoints = fail,")).program,
            [0.5],
        );
        program.write_safe_setpoints(&mut held);
        assert_eq!(held, [0.0]);
    }
}

/// A worker waits for the initial state of a switch.
#[test]
#[ignore = "needs clang for wasm32"]
fn a_slow_initial_state_is_refused_for_a_switch() {
    let program = load_source(&edit_example("", "")).program;
    for (iteration_count, is_accepted) in [(1000, true), (10_000_000, false)] {
        let function = format!(
            "static void initialize_slowly(void *state, uint32_t loop_id) {{
                for (volatile int index = 0; index < {iteration_count}; index++) {{}}
            }}"
        );
        let source = edit_example(&format!("#include <stdint.h>\n{function}"), "");
        let source = source.replace(".step =", ".initialize_state = initialize_slowly, .step =");
        let hash = ArtifactHash::compute(source.as_bytes());
        program.add_controller(hash, &load_source(&source).program, 1).unwrap();
        let setup = LoopSetup { controller: Some(hash), ..Default::default() };
        let artifact = program.create_configured_artifact(0).create_successor(setup, Some(Retention::Commands));
        assert_eq!(program.add_program(&artifact).unwrap().check_conversion(&program, 0, None).is_ok(), is_accepted);

        // As the configured controller, it is always the target of a rollback.
        let configured = load_source(&source).program;
        let rollback =
            configured.add_program(&artifact.create_successor(LoopSetup::default(), Some(Retention::Commands)));
        assert_eq!(rollback.unwrap().check_conversion(&program, 0, None), Ok(()));
    }
}
