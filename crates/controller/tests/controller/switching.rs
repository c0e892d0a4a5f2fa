//! Switches of a loop's program, in the batches of a worker and in single steps, with `tests/data/integrator.c`.

use crate::c_library::{compile_source, load_source};
use quorumloop_controller::commands::{Action, Command, Effect, Entry, NO_SIGNER};
use quorumloop_controller::*;

const SOURCE: &str = include_str!("../../../../tests/data/integrator.c");
const PERIOD_NS: i64 = 2_000_000;
const LOOP_COUNT: usize = 3;
const LIMITS: StepLimits = StepLimits {
    time_slice: 1_000_000_000,
    batch_duration: i64::MAX,
    timeout: 5_000_000_000,
    needs_durations: false,
    preemption: Preemption::Never,
};

/// The integral and the version.
type Output = Result<[f32; 2], StepError>;

fn define_macros(macros: &[&str]) -> String {
    String::from_iter(macros.iter().map(|text| format!("#define {text}\n"))) + SOURCE
}

#[expect(unsafe_code, reason = "this is the C boundary")]
fn load_artifact(macros: &[&str]) -> (ArtifactHash, Program) {
    let directory = tempfile::tempdir().unwrap();
    let bytes = std::fs::read(compile_source(&define_macros(macros), directory.path(), &[])).unwrap();
    // SAFETY: the test has compiled the library from its own source.
    (ArtifactHash::compute(&bytes), unsafe { Registration::load_artifact(&bytes) }.unwrap().program)
}

struct Loops {
    program: Program,
    runner: StepRunner,
    states: [Vec<u8>; LOOP_COUNT],
    period: i64,
}

impl Loops {
    /// Returns loops that have executed 2 steps.
    fn new() -> Self {
        let program = load_source(SOURCE).unwrap().program.with_period(PERIOD_NS);
        let mut states = [(); _].map(|()| vec![0; program.get_state_size()]);
        (0..).zip(&mut states).for_each(|(loop_id, state)| program.write_initial_state(loop_id, state));
        let mut loops = Self { runner: StepRunner::new(&program).unwrap(), program, states, period: 0 };
        (0..2).for_each(|_| _ = loops.execute_period([None; _]));
        loops
    }

    fn add_controller(&self, macros: &[&str]) -> Option<ArtifactHash> {
        let (hash, controller) = load_artifact(macros);
        self.program.add_controller(hash, &controller, 1).unwrap();
        Some(hash)
    }

    fn create_artifact(&self, loop_id: usize, controller: Option<ArtifactHash>, gain: f64) -> ProgramArtifact {
        let present = self.program.find_loop_program(loop_id as u32, &self.states[loop_id]).unwrap().get_artifact(0);
        present.create_successor(LoopSetup { controller, parameters: [("gain".into(), gain)].into() }, None)
    }

    fn add_program(&self, artifact: &ProgramArtifact) -> Option<ArtifactHash> {
        self.program.add_program(artifact).unwrap();
        Some(artifact.compute_hash())
    }

    /// Also checks that single steps, as the checker executes them, have the results of the batch.
    fn execute_period(&mut self, switches: [Option<ArtifactHash>; LOOP_COUNT]) -> [Output; LOOP_COUNT] {
        self.period += 1;
        let (period, previous_states) = (self.period, self.states.clone());
        let frames = switches.map(|hash| {
            let create_command = |hash| Command {
                id: period as u64,
                is_operator_request: false,
                signer: NO_SIGNER,
                base: None,
                periods: period..=period,
                action: Action::Switch(hash),
            };
            hash.map(|hash| create_command(hash).encode(1)).unwrap_or_default()
        });
        let create_arguments = |loop_id: usize| {
            let (previous_period, is_state_lost) = (period - 1, period == 1);
            let context =
                StepContext { loop_id: loop_id as u32, period, previous_period, period_ns: PERIOD_NS, is_state_lost };
            (context, [&[][..], &[], &[], &[], &frames[loop_id]])
        };
        let mut setpoints = [[0.0; 3]; LOOP_COUNT];
        let mut steps =
            Vec::from_iter(self.states.iter_mut().zip(&mut setpoints).enumerate().map(|(id, (state, setpoints))| {
                Step::new(create_arguments(id).0, create_arguments(id).1, state, setpoints)
            }));
        self.runner.execute_steps(&LIMITS, &mut steps);
        let results = Vec::from_iter(steps.into_iter().map(|step| step.result));
        std::array::from_fn(|loop_id| {
            let ((context, frames), mut state, mut single) =
                (create_arguments(loop_id), previous_states[loop_id].clone(), [0.0; 3]);
            let result = self.program.execute_step(&context, &frames, &mut state, &mut single);
            assert_eq!(
                (&result, &state),
                (&results[loop_id], &self.states[loop_id]),
                "loop {loop_id} in period {period}"
            );
            result.inspect(|()| assert_eq!(single, setpoints[loop_id])).map(|()| [single[0], single[1]])
        })
    }

    fn find_last_effect(&self, loop_id: usize) -> Option<Effect> {
        self.program.get_command_state(&self.states[loop_id]).receipts.last().map(|receipt| receipt.effect)
    }
}

#[test]
fn the_loops_of_one_batch_continue_their_integrals_under_different_programs() {
    let mut loops = Loops::new();
    let second = loops.add_controller(&["VERSION 2", "CONVERSION 1"]);
    let switches = [
        loops.add_program(&loops.create_artifact(0, None, 3.0)),
        loops.add_program(&loops.create_artifact(1, second, 5.0)),
        None,
    ];
    assert_eq!(loops.execute_period(switches), [Ok([5.0, 1.0]), Ok([7.0, 2.0]), Ok([3.0, 1.0])]);
    assert_eq!(loops.execute_period([None; _]), [Ok([8.0, 1.0]), Ok([12.0, 2.0]), Ok([4.0, 1.0])]);
    assert_eq!(
        [0, 1, 2].map(|loop_id| loops.find_last_effect(loop_id)),
        [Some(Effect::InEffect(3)), Some(Effect::InEffect(3)), None]
    );
}

/// Replicas check the conversion on the saved state, which is the initial one here. A crash of a step costs its loop an epoch.
#[test]
#[should_panic(expected = "the conversion has crashed the step")]
fn known_issue_a_native_conversion_that_crashes_only_on_a_newer_state_fails_only_the_switch() {
    let mut loops = Loops::new();
    let artifact = loops.create_artifact(0, loops.add_controller(&["VERSION 2", "CONVERSION 3"]), 1.0);
    assert_eq!(loops.program.add_program(&artifact).unwrap().check_conversion(&loops.program, 0, None), Ok(()));
    let [output, ..] = loops.execute_period([Some(artifact.compute_hash()), None, None]);
    crate::assert_promise(output == Ok([3.0, 1.0]), "the conversion has crashed the step");
}

#[test]
fn a_controller_adapts_its_state_to_new_parameters_after_the_conversion() {
    let mut loops = Loops::new();
    let scaling = loops.add_controller(&["VERSION 2", "CONVERSION 1", "SCALES_INTEGRAL"]);
    let switch = loops.add_program(&loops.create_artifact(0, scaling, 10.0));
    assert_eq!(loops.execute_period([switch, None, None])[0], Ok([30.0, 2.0]));
    let switch = loops.add_program(&loops.create_artifact(0, scaling, 5.0));
    assert_eq!(loops.execute_period([switch, None, None])[0], Ok([20.0, 2.0]));
}

#[test]
fn a_state_that_is_not_converted_is_kept_or_discarded_only_as_the_operator_has_decided() {
    let mut loops = Loops::new();
    let rebuilt = loops.add_controller(&["SCALES_INTEGRAL"]);
    let switches = [None, Some(Retention::Everything), Some(Retention::Commands)]
        .map(|retention| loops.add_program(&ProgramArtifact { retention, ..loops.create_artifact(0, rebuilt, 1.0) }));
    assert_eq!(loops.execute_period(switches), [Ok([3.0, 1.0]), Ok([3.0, 1.0]), Ok([1.0, 1.0])]);
    assert_eq!(
        [0, 1].map(|loop_id| loops.find_last_effect(loop_id)),
        [Some(Effect::Failed), Some(Effect::InEffect(3))]
    );
    let epochs = loops.states.each_ref().map(|state| loops.program.get_command_state(state).epoch);
    assert_eq!(epochs, [1, 1, 3]);
}

#[test]
fn a_switch_fails_if_the_latching_values_of_a_trip_would_no_longer_latch() {
    let cases = [
        (None, 50.0, Effect::Failed),
        (None, 99.0, Effect::InEffect(3)),
        (Some("LATCHING_TARGET 98"), 100.0, Effect::Failed),
        (Some("LATCHING_TARGET 99"), 100.0, Effect::InEffect(3)),
    ];
    for (definition, limit, expected) in cases {
        let mut loops = Loops::new();
        let [trip, run] = [99.0, 10.0].map(|value| loops.program.create_target([value].into_iter().collect()));
        let (mut states, later_time) =
            (loops.states.each_ref().map(|it| loops.program.get_command_state(it)), Some(1 << 60));
        states[0].is_tripped = true;
        states[0].started.push(Entry { target: trip.clone(), ..Entry::default() });
        states[1].pending.push(Entry { target: trip.clone(), start: later_time, ..Entry::default() });
        states[2].started.push(Entry { target: run, expiry: later_time, fallback: Some(trip), ..Entry::default() });
        for (commands, state) in states.iter().zip(&mut loops.states) {
            loops.program.write_commands(&loops.program.get_loop_time(state), commands, state);
        }
        let controller = definition.and_then(|text| loops.add_controller(&["VERSION 2", "CONVERSION 1", text]));
        let mut artifact = loops.create_artifact(0, controller, 1.0);
        artifact.setup.parameters.insert("limit".into(), limit);
        _ = loops.execute_period([loops.add_program(&artifact); _]);
        let effects = [0, 1, 2].map(|loop_id| loops.find_last_effect(loop_id));
        assert_eq!(effects, [Some(expected); _], "definition={definition:?}, limit={limit}");
    }
}

#[test]
fn an_artifact_cannot_hide_that_it_changes_the_controller() {
    let mut loops = Loops::new();
    let mut artifact = loops.create_artifact(0, loops.add_controller(&["VERSION 2", "CONVERSION 1"]), 1.0);
    artifact.previous = Some(artifact.setup.clone());
    assert!(!artifact.changes_controller());
    assert_eq!(loops.execute_period([loops.add_program(&artifact), None, None])[0], Ok([3.0, 1.0]));
    assert_eq!(loops.find_last_effect(0), Some(Effect::Failed));
}

#[test]
fn a_missing_artifact_gives_no_result_and_leaves_the_other_loops_alone() {
    let mut loops = Loops::new();
    let artifact = loops.create_artifact(1, None, 3.0);
    let (state, switches) = (loops.states[1].clone(), [None, Some(artifact.compute_hash()), None]);
    assert_eq!(loops.execute_period(switches), [Ok([3.0, 1.0]), Err(StepError::MissingArtifact), Ok([3.0, 1.0])]);
    assert_eq!(loops.states[1], state);
    loops.add_program(&artifact);
    assert_eq!(loops.execute_period(switches)[1], Ok([5.0, 1.0]));
    loops.program.retain_artifacts(|_| false);
    assert_eq!(loops.execute_period([None; _])[1], Err(StepError::MissingArtifact));
}

#[test]
fn a_loop_whose_state_names_refused_parameters_fails_until_a_switch_corrects_them() {
    let mut loops = Loops::new();
    let refused = loops.create_artifact(0, None, 500.0);
    assert!(matches!(loops.program.add_program(&refused), Err(SwitchError::Parameters(_))));
    loops.program.add_named_program(&refused).unwrap();
    let mut commands = loops.program.get_command_state(&loops.states[0]);
    commands.program.hash = refused.compute_hash();
    loops.program.write_commands(&LoopTime::default(), &commands, &mut loops.states[0]);
    let [Err(StepError::Panic { message }), Ok(_), Ok(_)] = loops.execute_period([None; _]) else {
        panic!("expected one failure")
    };
    assert!(message.contains("gain = 500 is out of range"), "{message}");
    let switch = loops.add_program(&loops.create_artifact(0, None, 2.0));
    assert_eq!(loops.execute_period([switch, None, None])[0], Ok([6.0, 1.0]));
}

#[test]
fn a_library_that_is_loaded_after_another_has_been_unloaded_has_its_own_code() {
    for version in 1..=4 {
        assert_eq!(load_artifact(&[&format!("VERSION {version}")]).1.get_description().version, version);
    }
}

#[test]
fn a_mutated_artifact_is_refused_or_is_the_only_encoding_of_its_value() {
    let parameters = ParameterValues::from([("gain".into(), 2.0), ("limit".into(), 3.0)]);
    let setup = LoopSetup { controller: Some(ArtifactHash([7; 32])), parameters: parameters.clone() };
    let original = ProgramArtifact::from_file(parameters).create_successor(setup, Some(Retention::Commands));
    assert_eq!(ProgramArtifact::decode(&original.encode()), Some(original.clone()));
    let mut accepted_count = 0;
    for seed in 0..5000 {
        let (mut generator, mut bytes) = (fastrand::Rng::with_seed(seed), original.encode());
        let index = generator.usize(..bytes.len() - 2);
        bytes.splice(
            index..index + generator.usize(..3),
            (0..generator.usize(..3)).map(|_| generator.u8(..)).collect::<Vec<_>>(),
        );
        if let Some(artifact) = ProgramArtifact::decode(&bytes) {
            assert_eq!(artifact.compute_hash(), ArtifactHash::compute(&bytes), "seed {seed}");
            accepted_count += 1;
        }
    }
    assert!((100..2500).contains(&accepted_count), "accepted_count is {accepted_count}");
}
