//! The station and its merged commands, against one loop that follows the real command rules in virtual time.

use super::*;
use crate::command_queue::{JobKind, JobResult};
use crate::deployment::Deployment;
use crate::dispatcher::create_merge_request;
use quorumloop_controller::commands::{
    Action, Command, CommandState, Continuation, Row, Schedule, Setting, SignerId, StepTime, Target,
};
use quorumloop_controller::{ArtifactHash, CommandValues, LoopTime};

const PERIOD_MS: u64 = 50;
const PERIOD_NS: i64 = PERIOD_MS as i64 * 1_000_000;
const PERIODS_PER_S: i64 = 1000 / PERIOD_MS as i64;
const DELAY_PERIOD_COUNT: i64 = 5;
const COMMAND_DURATION_S: i64 = 12;
const GATEWAY: SignerId = 7;
const OPERATOR: SignerId = 8;
const REACTIVE_SETPOINT: u8 = 105;
const MODE_SETPOINT: u8 = 106;
const STANDBY: f32 = 0.0;
const RUN: f32 = 1.0;
const TRIP_MODE: f32 = 3.0;

#[derive(Clone, Default)]
struct Loop {
    state: CommandState,
    time: LoopTime,
    period: i64,
    schedule: Option<Schedule>,
    has_stalled_rows: bool,
}

impl Loop {
    fn get_step(&self) -> StepTime {
        StepTime { period: self.period, period_ns: PERIOD_NS }
    }

    fn apply_action(&mut self, signer: SignerId, action: Action) -> bool {
        let command = Command::from_action(self.period as u64, self.period..=self.period, action);
        let command = Command { signer, base: Some(self.state.get_base()), is_operator_request: true, ..command };
        let step = self.get_step();
        self.state.apply_command(&command, &mut self.time, step).is_ok()
    }

    fn advance_period(&mut self) {
        self.period += 1;
        let step = self.get_step();
        self.time.advance(self.period, PERIOD_NS, false);
        self.state.advance_to(&self.time, step);
        if let Some((schedule, state)) = self.schedule.as_ref().zip(self.state.schedule.as_ref())
            && !self.has_stalled_rows
        {
            let command = Command::from_rows(state.id, schedule.get_window(self.time.get_interval().earliest));
            self.state.apply_command(&command, &mut self.time, step).unwrap();
        }
    }

    fn find_values(&self) -> Option<[f32; 3]> {
        let values = self.state.find_values_in_force(self.time.get_interval())?;
        Some(values[..].try_into().unwrap())
    }
}

fn create_setting(values: &[f32], duration_period_count: Option<u64>, fallback: Option<[f32; 3]>) -> Action {
    let create_target =
        |values: &[f32]| Target { values: values.iter().copied().collect(), is_latching: values[2] == TRIP_MODE };
    let (target, fallback) = (create_target(values), fallback.map(|values| create_target(&values)));
    Action::Set(Setting { target, fallback, duration_period_count, ..Setting::default() })
}

struct Simulation {
    fixture: Fixture,
    deployment: Arc<Deployment>,
    connection_id: ConnectionId,
    actual: Loop,
    /// It gets the operator's commands, but none of the gateway.
    reference: Loop,
    /// With the period in which it starts.
    running: Option<(Batch, i64)>,
    /// From a job's start until its command can take effect.
    delay_period_count: i64,
    /// The next setpoint takes effect, but its outcome stays unknown.
    loses_outcome: bool,
    /// The values that have been confirmed positively.
    confirmed_values: Vec<f32>,
}

fn create_deployment() -> Arc<Deployment> {
    let text = SETTINGS.replace("may_command = false", "may_command = true")
        + "setpoints.reactive_power_kvar = { offset = 5, default = 0 }\nsetpoints.mode = { offset = 6, default = 1 }\n"
        + &format!("command_duration_s = {COMMAND_DURATION_S}\n");
    let directory = tempfile::tempdir().unwrap();
    let (configuration, path) = (create_configuration(directory.path()), directory.path().join("iec104.toml"));
    std::fs::write(&path, text).unwrap();
    Deployment::new(Settings::read_file(&path, &configuration).unwrap().into(), configuration).into()
}

impl Simulation {
    fn new(deployment: Arc<Deployment>) -> Self {
        let mut fixture = Fixture::from_settings(deployment.settings.clone());
        let mut actual = Loop { period: 1, ..Loop::default() };
        assert!(actual.apply_action(OPERATOR, Action::SetTime(START_TIME + 7_000_000)));
        let (connection_id, reference) = (fixture.connect_centre(MAIN), actual.clone());
        let confirmed_values = Vec::new();
        Self {
            fixture,
            deployment,
            connection_id,
            actual,
            reference,
            running: None,
            delay_period_count: DELAY_PERIOD_COUNT,
            loses_outcome: false,
            confirmed_values,
        }
    }

    fn send_action(&mut self, action: Action) {
        if self.actual.apply_action(OPERATOR, action.clone()) {
            assert!(self.reference.apply_action(OPERATOR, action));
        }
    }

    fn dispatch_values(&mut self, values: [f32; 3], duration_s: Option<i64>, fallback: Option<[f32; 3]>) {
        self.send_action(create_setting(&values, duration_s.map(|it| (it * PERIODS_PER_S) as u64), fallback));
    }

    /// Row `index` has `1000 + index` kW.
    fn load_schedule(&mut self, interval_s: i64) {
        self.load_rows(0, interval_s, 1000);
    }

    /// Row `index` starts `start_s + index * interval_s` after [`START_TIME`], and has `first_power_kw + index` kW.
    fn load_rows(&mut self, start_s: i64, interval_s: i64, first_power_kw: i64) {
        let create_row = |index: i64| Row {
            time: START_TIME + (start_s + index * interval_s) * 1_000_000_000,
            values: CommandValues::from_iter([(first_power_kw + index) as f32, 1000.0, RUN]),
        };
        let schedule = Schedule::new(vec![String::new(); 3], (0..200).map(create_row).collect()).unwrap();
        self.send_action(Action::LoadSchedule {
            hash: ArtifactHash::compute(&schedule.encode()),
            utc: None,
            continuation: Continuation::Nothing,
        });
        (self.actual.schedule, self.reference.schedule) = (Some(schedule.clone()), Some(schedule));
    }

    fn send_setpoint(&mut self, address: u8, value: f32) {
        self.fixture.send_asdu(self.connection_id, &encode_setpoint(address, value));
    }

    /// Returns `None` while the job waits for a newer state.
    fn execute_job(&mut self, batch: &Batch) -> Option<JobResult> {
        let request = create_merge_request(&self.deployment, GATEWAY, batch, &batch.jobs[0]);
        let Loop { state, time, .. } = &self.actual;
        let refusal = Outcome::Refused { replies: Vec::new() };
        let Ok(command) = request.merge_command(&self.deployment, state, time, self.actual.get_step()) else {
            return Some(refusal.into());
        };
        let command = command?;
        let period_count = (command.duration.as_nanos() as u64).div_ceil(PERIOD_NS as u64);
        let outcome = match self.actual.apply_action(GATEWAY, create_setting(&command.values, Some(period_count), None))
        {
            false => refusal,
            true if batch.kind == JobKind::Setpoint && std::mem::take(&mut self.loses_outcome) => {
                Outcome::Unconfirmed { replies: Vec::new() }
            }
            true => Outcome::InEffect { period: self.actual.period },
        };
        Some(JobResult { outcome, command })
    }

    /// Returns the values that the step gets.
    fn run_period(&mut self) -> Option<[f32; 3]> {
        self.fixture.advance_time(PERIOD_MS);
        self.actual.advance_period();
        self.reference.advance_period();
        // The gateway reads the replicas' reports once a second.
        if self.actual.period % PERIODS_PER_S == 0 {
            let state = &self.actual.state;
            let summary = state.schedule.as_ref().map(|schedule| (schedule.hash, state.is_schedule_superseded()));
            self.fixture.station.store_schedule(0, summary);
        }
        if let Some((batch, start_period)) = self.running.take_if(|(_, period)| *period <= self.actual.period) {
            match self.execute_job(&batch) {
                Some(result) => self.fixture.station.finish_batch(&batch, &[result], self.fixture.now),
                None => self.running = Some((batch, start_period)),
            }
        }
        if let Some(batch) = self.fixture.take_batches().pop() {
            let earliest = self.actual.period + self.delay_period_count;
            let start_period = batch.jobs[0].start_period.unwrap_or(earliest).max(earliest);
            self.running = Some((batch, start_period));
        }
        let confirmations = self.fixture.receive_asdus(self.connection_id).into_iter().filter(|asdu| asdu[2] == 7);
        self.confirmed_values.extend(confirmations.map(|asdu| f32::from_le_bytes(asdu[9..13].try_into().unwrap())));
        self.actual.find_values()
    }

    /// Returns the distinct successive values.
    fn run_seconds(&mut self, duration_s: i64) -> Vec<Option<[f32; 3]>> {
        let mut values = Vec::from_iter((0..duration_s * PERIODS_PER_S).map(|_| self.run_period()));
        values.dedup();
        values
    }
}

#[test]
fn a_field_from_an_operators_command_ends_with_that_command() {
    let (operator_values, merged_values) = (Some([1000.0, 9.0, RUN]), Some([1000.0, 50.0, RUN]));
    let deployment = create_deployment();
    for duration_s in [6, COMMAND_DURATION_S, 40] {
        for (fallback, expected) in [
            (None, None),
            (Some([0.0, 0.0, STANDBY]), Some([0.0, 50.0, STANDBY])),
            (Some([0.0, 0.0, TRIP_MODE]), Some([0.0, 0.0, TRIP_MODE])),
        ] {
            let mut simulation = Simulation::new(deployment.clone());
            simulation.dispatch_values([1000.0, 9.0, RUN], Some(duration_s), fallback);
            simulation.send_setpoint(REACTIVE_SETPOINT, 50.0);
            let values = Vec::from_iter((1..duration_s * PERIODS_PER_S).map(|_| simulation.run_period()));
            assert!(values.starts_with(&[operator_values]) && values[10..].iter().all(|it| *it == merged_values));
            assert_eq!(simulation.run_seconds(40), [expected], "duration_s={duration_s}, fallback={fallback:?}");
        }
    }
}

#[test]
fn a_command_with_only_own_fields_covers_a_schedule_but_no_fallback_trip() {
    let mut simulation = Simulation::new(create_deployment());
    simulation.load_schedule(3);
    simulation.run_seconds(1);
    for (address, value) in [(POWER_SETPOINT, 5.0), (REACTIVE_SETPOINT, 6.0), (MODE_SETPOINT, RUN)] {
        simulation.send_setpoint(address, value);
    }
    simulation.run_seconds(2);
    assert_eq!(simulation.run_seconds(30), [Some([5.0, 6.0, RUN])]);
    simulation.dispatch_values([1.0, 1.0, RUN], Some(30), Some([0.0, 0.0, TRIP_MODE]));
    for (address, value) in [(POWER_SETPOINT, 7.0), (REACTIVE_SETPOINT, 8.0), (MODE_SETPOINT, RUN)] {
        simulation.send_setpoint(address, value);
    }
    simulation.run_seconds(2);
    assert_eq!(simulation.run_seconds(28), [Some([7.0, 8.0, RUN]), Some([0.0, 0.0, TRIP_MODE])]);
}

#[test]
fn a_setpoint_stays_without_a_gap_while_the_other_fields_follow_each_row() {
    let mut simulation = Simulation::new(create_deployment());
    simulation.load_schedule(3);
    simulation.send_setpoint(REACTIVE_SETPOINT, 50.0);
    simulation.run_seconds(1);
    for _ in 0..60 * PERIODS_PER_S {
        let values = simulation.run_period();
        assert_eq!(values, simulation.reference.find_values().map(|[power, _, mode]| [power, 50.0, mode]));
    }
}

#[test]
fn the_other_fields_follow_a_schedule_that_is_replaced_cleared_or_loaded_again() {
    type Change = fn(&mut Simulation);
    let cases: [(bool, Change, f32); 4] = [
        (false, |simulation| simulation.load_rows(0, 900, 200), 200.0),
        (false, |simulation| simulation.load_rows(4, 900, 200), 200.0),
        (false, |simulation| simulation.send_action(Action::ClearSchedule), 0.0),
        (true, |simulation| simulation.load_schedule(900), 1000.0),
    ];
    for (index, (is_superseded, change_schedule, expected_kw)) in cases.into_iter().enumerate() {
        let mut simulation = Simulation::new(create_deployment());
        simulation.load_schedule(900);
        simulation.run_seconds(1);
        if is_superseded {
            simulation.dispatch_values([700.0, 0.0, RUN], None, None);
        }
        simulation.run_seconds(1);
        simulation.send_setpoint(REACTIVE_SETPOINT, 50.0);
        (0..=DELAY_PERIOD_COUNT).for_each(|_| _ = simulation.run_period());
        change_schedule(&mut simulation);
        simulation.run_seconds(2);
        assert_eq!(simulation.run_seconds(30), [Some([expected_kw, 50.0, RUN])], "case {index}");
    }
}

#[test]
#[should_panic(expected = "the confirmed field has lapsed")]
fn known_issue_a_confirmed_field_stays_between_rows_that_are_shorter_than_a_commands_delay() {
    let mut simulation = Simulation::new(create_deployment());
    simulation.delay_period_count = 3 * PERIODS_PER_S / 2;
    simulation.load_schedule(1);
    simulation.send_setpoint(REACTIVE_SETPOINT, 50.0);
    simulation.run_seconds(3);
    assert_eq!(simulation.confirmed_values, [50.0]);
    let values = simulation.run_seconds(20);
    assert!(values.iter().all(|it| it.is_some_and(|values| values[1] == 50.0)), "the confirmed field has lapsed");
}

#[test]
fn a_setpoint_waits_for_a_state_that_has_the_present_row() {
    let mut simulation = Simulation::new(create_deployment());
    simulation.load_schedule(2);
    simulation.run_seconds(1);
    simulation.actual.has_stalled_rows = true;
    simulation.run_seconds(5);
    simulation.send_setpoint(REACTIVE_SETPOINT, 50.0);
    assert_eq!(simulation.run_seconds(1), [None]);
    simulation.actual.has_stalled_rows = false;
    assert_eq!(simulation.run_period(), Some([1003.0, 50.0, RUN]));
}

#[test]
fn a_setpoint_without_a_positive_confirmation_is_never_adopted() {
    for has_earlier_setpoint in [true, false] {
        let mut simulation = Simulation::new(create_deployment());
        if has_earlier_setpoint {
            simulation.send_setpoint(POWER_SETPOINT, 100.0);
            simulation.run_seconds(1);
        }
        simulation.loses_outcome = true;
        simulation.send_setpoint(POWER_SETPOINT, 1500.0);
        assert_eq!(simulation.run_seconds(1).last(), Some(&Some([1500.0, 0.0, RUN])));
        simulation.send_setpoint(REACTIVE_SETPOINT, 50.0);
        simulation.run_seconds(COMMAND_DURATION_S);
        assert_eq!(simulation.run_seconds(40), [has_earlier_setpoint.then_some([100.0, 50.0, RUN])]);
    }
}

#[test]
fn a_field_of_a_disconnected_control_centre_expires_although_another_sends_setpoints() {
    let mut simulation = Simulation::new(create_deployment());
    simulation.send_setpoint(POWER_SETPOINT, 100.0);
    simulation.run_seconds(1);
    simulation.fixture.drop_connection(simulation.connection_id);
    simulation.connection_id = simulation.fixture.connect_centre(VIEWER);
    for time_s in 1..2 * COMMAND_DURATION_S {
        simulation.send_setpoint(REACTIVE_SETPOINT, 50.0);
        let expected = if time_s < COMMAND_DURATION_S { 100.0 } else { 0.0 };
        assert_eq!(simulation.run_seconds(1).last(), Some(&Some([expected, 50.0, RUN])), "time_s={time_s}");
    }
}

/// The control centre's powers are negative and the operator's positive, and each is used once.
#[test]
fn each_value_is_the_operators_present_one_or_confirmed_or_within_its_duration() {
    let (deployment, mut merged_count, mut trip_count) = (create_deployment(), 0, 0);
    for seed in 0..300 {
        let (generator, simulation) = (&mut fastrand::Rng::with_seed(seed), &mut Simulation::new(deployment.clone()));
        if generator.bool() {
            simulation.load_schedule(generator.i64(1..20));
            simulation.run_period();
        }
        let mut first_periods = HashMap::new();
        for period in 1..120 * PERIODS_PER_S {
            let (values, value) = (simulation.run_period(), period as f32 / 10.0);
            let (expected, context) = (simulation.reference.find_values(), (seed, period, values));
            assert_eq!(simulation.actual.state.is_tripped, simulation.reference.state.is_tripped, "{context:?}");
            assert!(values.is_some() || expected.is_none(), "{context:?}");
            for (index, &actual) in values.iter().flat_map(|values| values.iter().enumerate()) {
                if actual >= 0.0 {
                    assert_eq!(actual, expected.unwrap_or([0.0, 0.0, RUN])[index], "{context:?}");
                    continue;
                }
                let age_s = (period - *first_periods.entry(actual.to_bits()).or_insert(period)) / PERIODS_PER_S;
                assert!(age_s < COMMAND_DURATION_S || simulation.confirmed_values.contains(&actual), "{context:?}");
                merged_count += usize::from(expected.is_some());
            }
            let fallback = [None, Some([value, value, STANDBY]), Some([0.0, 0.0, TRIP_MODE])][generator.usize(..3)];
            match generator.usize(..1000) {
                0..6 => simulation.send_setpoint(POWER_SETPOINT, -value),
                6..12 => simulation.send_setpoint(REACTIVE_SETPOINT, -value),
                12..15 => simulation.dispatch_values([value + 0.05, value, RUN], Some(generator.i64(1..30)), fallback),
                15 => simulation.dispatch_values([value, value, RUN], None, None),
                16..19 => simulation.loses_outcome = true,
                19..24 => {
                    simulation.fixture.send_frame(simulation.connection_id, &STOPDT_ACT);
                    simulation.connection_id = simulation.fixture.connect_centre(MAIN);
                }
                24..60 if simulation.actual.state.is_tripped => {
                    simulation.send_action(Action::Reset);
                    trip_count += 1;
                }
                _ => {}
            }
        }
    }
    assert!(merged_count > 100_000 && trip_count > 100, "merged_count={merged_count}, trip_count={trip_count}");
}

#[test]
fn a_replaced_host_is_followed_but_no_edit_that_awaits_apply() {
    let deployment = create_deployment();
    let (configuration, node) = (&deployment.configuration, &deployment.configuration.nodes[0]);
    let text = configuration.text.replace(&format!("\"{}\"", node.address), "\"127.0.0.9:7000\"");
    let text = text.replace("loop_count = 2", "loop_count = 1");
    let revision = configuration.parse_revision(&text).unwrap();
    assert!(revision.find_loop("site0/1").is_err());
    let revised = deployment.follow_revision(revision).unwrap();
    assert_eq!(revised.configuration.get_node(node.id).address.to_string(), "127.0.0.9:7000");
    assert_eq!(revised.loop_ids, deployment.loop_ids);
}
