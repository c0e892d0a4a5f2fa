//! Operator commands in the input and in the state.

use quorumloop_controller::commands::*;
use quorumloop_controller::*;

const PERIOD_NS: i64 = 2_000_000;
const LATCHING_POWER: f32 = 99.0;
const NO_COMMAND: f32 = -1.0;
const TRIP_POWER: f32 = -2.0;
/// The first period of a test, which is past those in which a tripped loop skips its controller.
const START: i64 = 100;

/// Outputs the command in force, or -1. A mode of 2 is a trip, which a miss keeps.
pub struct Follower;

impl Controller for Follower {
    type State = ();

    fn get_description(&self) -> Description {
        Description {
            name: "follower".into(),
            version: 1,
            channels: vec![Channel::new("unused", "")],
            sources: vec![Source::new("meter", [0])],
            setpoints: vec![Setpoint::new("power", "kW", 0.0), Setpoint::new("mode", "", 0.0)],
            command_fields: vec![CommandField::new("power", 0.0..=100.0)],
        }
    }

    fn get_initial_state(&self, _loop_id: u32) {}

    fn step(&self, _state: &mut (), input: &Input, setpoints: &mut [f32]) {
        setpoints[0] = input.command.map_or(NO_COMMAND, |command| command[0]);
    }

    fn is_latching_command(&self, values: &[f32]) -> bool {
        values[0] == LATCHING_POWER
    }

    fn get_trip_setpoints(&self) -> Option<Vec<f32>> {
        Some(vec![TRIP_POWER, 2.0])
    }

    fn get_trip_range(&self, setpoint_index: usize) -> Option<std::ops::RangeInclusive<f32>> {
        Some(if setpoint_index == 1 { 2.0..=2.0 } else { EMPTY_RANGE })
    }

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        held.copy_from_slice(&[declared[0], if held[1] == 2.0 { 2.0 } else { declared[1] }]);
    }
}

/// One loop of [`Follower`], whose timeline is UTC.
#[derive(Clone)]
struct Loop {
    program: Program,
    state: Vec<u8>,
    period: i64,
    last_id: u64,
}

fn create_target(power: f32) -> Target {
    Target { values: [power].into_iter().collect(), is_latching: power == LATCHING_POWER }
}

fn create_setting(power: f32) -> Setting {
    Setting { target: create_target(power), ..Setting::default() }
}

fn create_timed_setting(power: f32, delay_period_count: u64, duration_period_count: Option<u64>) -> Setting {
    Setting { delay_period_count, duration_period_count, ..create_setting(power) }
}

impl Loop {
    fn new() -> Self {
        let program = Program::new(Follower).unwrap();
        let mut state = vec![0xaa; program.get_state_size()];
        program.write_initial_state(0, &mut state);
        let mut control_loop = Self { program, state, period: 0, last_id: 0 };
        control_loop.start_epoch(1, None);
        control_loop.advance_to(START - 1);
        control_loop
    }

    fn get_commands(&self) -> CommandState {
        self.program.get_command_state(&self.state)
    }

    /// Returns a command for the present state, which is valid from the next period on.
    fn sign_action(&mut self, mut action: Action) -> Command {
        let first_period = self.period + 1;
        if let Action::Set(setting) = &mut action {
            setting.utc = Some(first_period * PERIOD_NS);
        }
        self.last_id += 1;
        let (base, periods) = (Some(self.get_commands().get_base()), first_period..=first_period + 999);
        Command { id: self.last_id << RANDOM_ID_BIT_COUNT, is_operator_request: true, signer: 1, base, periods, action }
    }

    fn execute_step(
        &mut self,
        period: i64,
        is_state_lost: bool,
        command: Option<&Command>,
        error: Option<StepError>,
    ) -> Result<f32, StepError> {
        let frame = command.map(|command| command.encode(1)).unwrap_or_default();
        assert_eq!(Command::decode(&frame).as_ref(), command);
        let previous_period = std::mem::replace(&mut self.period, period);
        let context = &StepContext { loop_id: 0, period, previous_period, period_ns: PERIOD_NS, is_state_lost };
        let (frames, mut setpoints) = (&[&[][..], &[], &[], &[], &frame], [0.0; 2]);
        match error {
            None => self.program.execute_step(context, frames, &mut self.state, &mut setpoints),
            Some(error) => self.program.execute_failed_step(context, frames, &mut self.state, &mut setpoints, error),
        }
        .map(|()| setpoints[0])
    }

    fn advance_to(&mut self, period: i64) -> f32 {
        self.execute_step(period, false, None, None).unwrap()
    }

    fn start_epoch(&mut self, period: i64, command: Option<&Command>) -> f32 {
        self.execute_step(period, true, command, None).unwrap()
    }

    fn apply_command(&mut self, command: &Command) -> f32 {
        self.execute_step(self.period + 1, false, Some(command), None).unwrap()
    }

    fn apply_action(&mut self, action: Action) -> f32 {
        let command = self.sign_action(action);
        self.apply_command(&command)
    }

    fn apply_setting(&mut self, setting: Setting) -> f32 {
        self.apply_action(Action::Set(setting))
    }

    fn set_time(&mut self) -> f32 {
        self.apply_action(Action::SetTime((self.period + 1) * PERIOD_NS))
    }

    /// Returns why the next step would refuse `setting`, and checks that it then changes no command.
    fn find_refusal(&self, setting: Setting) -> Option<Refusal> {
        let mut copy = self.clone();
        let (command, mut time) = (copy.sign_action(Action::Set(setting)), self.program.get_loop_time(&self.state));
        let step = StepTime { period: self.period + 1, period_ns: PERIOD_NS };
        time.advance(step.period, PERIOD_NS, false);
        let refusal = self.get_commands().apply_command(&command, &mut time, step).err();
        copy.apply_command(&command);
        assert_eq!(copy.get_commands() == self.get_commands(), refusal.is_some());
        refusal
    }

    fn find_verdict(&self, command: &Command) -> Verdict {
        self.get_commands().find_verdict(command, self.period)
    }
}

#[test]
fn an_expired_command_gives_way_to_its_fallback_or_to_the_newest_earlier_one_that_has_not_expired() {
    for (fallback, expected) in [(None, [30.0, 20.0, 20.0, 10.0]), (Some(create_target(5.0)), [30.0, 5.0, 5.0, 5.0])] {
        let mut control_loop = Loop::new();
        control_loop.apply_setting(create_setting(10.0));
        control_loop.apply_setting(create_timed_setting(20.0, 0, Some(199)));
        control_loop.apply_setting(Setting { fallback, ..create_timed_setting(30.0, 0, Some(98)) });
        assert_eq!([199, 200, 299, 300].map(|period| control_loop.advance_to(period)), expected);
    }
}

#[test]
fn any_number_of_renewals_of_a_timed_command_keeps_the_command_before_them() {
    let mut control_loop = Loop::new();
    control_loop.apply_setting(create_setting(10.0));
    assert!((0..50).all(|_| control_loop.apply_setting(create_timed_setting(20.0, 0, Some(100))) == 20.0));
    assert_eq!(control_loop.advance_to(1000), 10.0);
}

#[test]
fn a_command_takes_effect_only_on_the_state_and_in_the_epoch_and_the_periods_that_it_names() {
    let mut control_loop = Loop::new();
    let [first, second] = [10.0, 20.0].map(|power| control_loop.sign_action(Action::Set(create_setting(power))));
    assert_eq!(control_loop.find_verdict(&first), Verdict::Open);
    for (period, is_state_lost) in [(START - 1, false), (START + 1000, false), (START, true)] {
        let mut copy = control_loop.clone();
        assert_eq!(copy.execute_step(period, is_state_lost, Some(&first), None), Ok(NO_COMMAND), "period={period}");
        assert_eq!(copy.find_verdict(&first), if period < START { Verdict::Open } else { Verdict::Lapsed });
    }
    assert_eq!([&first, &second].map(|command| control_loop.apply_command(command)), [10.0; 2]);
    assert_eq!(control_loop.find_verdict(&first), Verdict::Accepted(Effect::InEffect(START)));
    assert_eq!(control_loop.find_verdict(&second), Verdict::Conflict);
    assert_eq!(control_loop.apply_setting(create_setting(101.0)), 10.0);
}

#[test]
fn the_outcome_of_a_command_is_unknown_after_8_later_ones() {
    let mut control_loop = Loop::new();
    let [winner, loser] = [10.0, 20.0].map(|power| control_loop.sign_action(Action::Set(create_setting(power))));
    control_loop.apply_command(&winner);
    for _ in 0..RECEIPT_COUNT_MAX {
        let verdicts = [&winner, &loser].map(|command| control_loop.find_verdict(command));
        assert_eq!(verdicts, [Verdict::Accepted(Effect::InEffect(START)), Verdict::Conflict]);
        control_loop.apply_setting(create_setting(30.0));
    }
    assert_eq!([&winner, &loser].map(|command| control_loop.find_verdict(command)), [Verdict::Unknown; 2]);
}

#[test]
fn a_version_does_not_return_after_lost_steps() {
    let mut control_loop = Loop::new();
    let mut other_history = Loop { last_id: 100, ..control_loop.clone() };
    control_loop.apply_setting(create_setting(10.0));
    other_history.apply_setting(create_setting(20.0));
    assert_eq!(other_history.apply_command(&control_loop.sign_action(Action::Set(create_setting(30.0)))), 20.0);
}

#[test]
fn a_trip_removes_all_commands_and_only_a_reset_ends_it() {
    for (trip, trip_power) in
        [(Action::Trip, TRIP_POWER), (Action::Set(create_timed_setting(LATCHING_POWER, 0, Some(5))), LATCHING_POWER)]
    {
        let mut control_loop = Loop::new();
        control_loop.apply_setting(create_setting(10.0));
        let pending = control_loop.sign_action(Action::Set(create_timed_setting(20.0, 50, None)));
        assert_eq!([control_loop.apply_command(&pending), control_loop.apply_action(trip)], [10.0, trip_power]);
        assert_eq!([control_loop.advance_to(200), control_loop.apply_action(Action::CancelPending)], [trip_power; 2]);
        assert_eq!(control_loop.find_verdict(&pending), Verdict::Accepted(Effect::Removed));
        assert_eq!(control_loop.find_refusal(create_setting(30.0)), Some(Refusal::Tripped));
        assert_eq!([control_loop.start_epoch(300, None), control_loop.advance_to(400)], [TRIP_POWER, trip_power]);
        assert_eq!(control_loop.apply_action(Action::Reset), NO_COMMAND);
        assert_eq!(
            [control_loop.apply_setting(create_setting(30.0)), control_loop.apply_action(Action::Reset)],
            [30.0; 2]
        );
    }
}

#[test]
fn a_reset_ends_no_trip_that_its_sender_has_not_read() {
    let mut control_loop = Loop::new();
    control_loop.apply_action(Action::Trip);
    let reset = control_loop.sign_action(Action::Reset);
    control_loop.apply_action(Action::Trip);
    assert_eq!(control_loop.apply_command(&reset), TRIP_POWER);
}

#[test]
fn a_trip_passes_other_commands_and_new_epochs_but_takes_effect_once() {
    let mut control_loop = Loop::new();
    let trip = control_loop.sign_action(Action::Trip);
    (0..20).for_each(|_| _ = control_loop.apply_setting(create_setting(10.0)));
    assert_eq!(control_loop.start_epoch(200, Some(&trip)), TRIP_POWER);
    control_loop.apply_action(Action::Reset);
    for _ in 0..20 {
        assert_eq!([control_loop.apply_setting(create_setting(20.0)), control_loop.apply_command(&trip)], [20.0; 2]);
    }
}

#[test]
fn a_step_that_fails_under_a_trip_outputs_the_trip_and_one_that_crashes_cannot_keep_it_out() {
    let panic = StepError::Panic { message: String::new() };
    let actions = [Action::Trip, Action::Set(create_setting(LATCHING_POWER))];
    let crashes = [StepError::Crash { signal: "SIGSEGV" }, StepError::Timeout];
    for (action, crash) in crashes.iter().flat_map(|crash| actions.clone().map(|action| (action, crash))) {
        let mut control_loop = Loop::new();
        assert_eq!(control_loop.execute_step(START, false, None, Some(panic.clone())), Err(panic.clone()));
        let trip = control_loop.sign_action(action);
        assert_eq!(control_loop.clone().execute_step(200, false, Some(&trip), Some(panic.clone())), Ok(TRIP_POWER));
        assert_eq!(control_loop.execute_step(200, true, Some(&trip), Some(crash.clone())), Ok(TRIP_POWER));
        assert_eq!(control_loop.execute_step(231, false, None, Some(crash.clone())), Ok(TRIP_POWER));
        assert_eq!(control_loop.execute_step(232, false, None, Some(crash.clone())), Err(crash.clone()));
    }
}

#[test]
fn a_step_that_has_run_out_of_fuel_is_repeated_once_in_128_periods() {
    let crash = StepError::Crash { signal: "a call of the controller" };
    for is_state_lost in [false, true] {
        let mut control_loop = Loop::new();
        assert_eq!(
            control_loop.execute_step(1024, is_state_lost, None, Some(StepError::OutOfFuel)),
            Err(StepError::OutOfFuel)
        );
        assert_eq!(control_loop.execute_step(1100, false, None, Some(crash.clone())), Err(StepError::OutOfFuel));
        assert_eq!(control_loop.clone().execute_step(1101, true, None, Some(crash.clone())), Err(crash.clone()));
        for action in [Action::Trip, Action::Set(create_setting(LATCHING_POWER))] {
            let (mut tripped_loop, trip) = (control_loop.clone(), control_loop.sign_action(action));
            assert_eq!(tripped_loop.execute_step(1101, false, Some(&trip), Some(crash.clone())), Ok(TRIP_POWER));
            assert_eq!(tripped_loop.execute_step(1152, false, None, Some(crash.clone())), Ok(TRIP_POWER));
            let reset = tripped_loop.sign_action(Action::Reset);
            assert_eq!(tripped_loop.execute_step(1280, false, Some(&reset), Some(crash.clone())), Err(crash.clone()));
        }
        assert_eq!(control_loop.execute_step(1151, false, None, None), Err(StepError::OutOfFuel));
        assert!([1152, 1153].iter().all(|&period| control_loop.execute_step(period, false, None, None).is_ok()));
    }
}

#[test]
fn a_scheduled_trip_or_a_latching_fallback_that_is_due_in_an_outage_removes_the_later_commands() {
    let watchdog = Setting { fallback: Some(create_target(LATCHING_POWER)), ..create_timed_setting(10.0, 0, Some(50)) };
    for setting in [create_timed_setting(LATCHING_POWER, 50, None), watchdog] {
        let mut control_loop = Loop::new();
        control_loop.apply_setting(setting);
        control_loop.apply_setting(create_timed_setting(20.0, 100, None));
        let outdated = control_loop.sign_action(Action::Reset);
        assert_eq!([control_loop.advance_to(500), control_loop.apply_command(&outdated)], [LATCHING_POWER; 2]);
        assert!(control_loop.get_commands().is_tripped);
    }
}

#[test]
fn a_command_that_starts_at_the_expiry_of_another_keeps_out_its_latching_fallback() {
    let mut control_loop = Loop::new();
    control_loop.apply_setting(Setting {
        fallback: Some(create_target(LATCHING_POWER)),
        ..create_timed_setting(10.0, 0, Some(50))
    });
    control_loop.apply_setting(create_timed_setting(20.0, 49, None));
    assert_eq!([149, 150].map(|period| control_loop.advance_to(period)), [10.0, 20.0]);
}

#[test]
fn a_command_that_expires_in_an_outage_is_reported_as_expired() {
    for (resume_period, expected_power, effect) in [(159, 10.0, Effect::InEffect(159)), (160, 5.0, Effect::Expired)] {
        let mut control_loop = Loop::new();
        let setting = Setting { fallback: Some(create_target(5.0)), ..create_timed_setting(10.0, 50, Some(10)) };
        let command = control_loop.sign_action(Action::Set(setting));
        control_loop.apply_command(&command);
        assert_eq!(control_loop.find_verdict(&command), Verdict::Accepted(Effect::Pending));
        assert_eq!([resume_period, 500].map(|period| control_loop.advance_to(period)), [expected_power, 5.0]);
        assert_eq!(control_loop.find_verdict(&command), Verdict::Accepted(effect));
    }
}

#[test]
fn without_an_offset_only_a_command_that_is_in_force_at_every_time_stays() {
    for (setting, expected) in [
        (create_setting(20.0), [20.0, 20.0]),
        (create_timed_setting(20.0, 0, Some(5000)), [NO_COMMAND, 20.0]),
        (create_timed_setting(20.0, 0, Some(50)), [NO_COMMAND, 10.0]),
        (create_timed_setting(20.0, 5000, None), [NO_COMMAND, 10.0]),
    ] {
        let mut control_loop = Loop::new();
        control_loop.apply_setting(create_setting(10.0));
        control_loop.apply_setting(setting);
        assert_eq!([control_loop.start_epoch(200, None), control_loop.set_time()], expected);
    }
}

#[test]
fn without_an_offset_a_permanent_command_replaces_all_others_unless_a_trip_may_be_due() {
    for (power, refusal) in [(20.0, None), (LATCHING_POWER, Some(Refusal::TripMayBeDue))] {
        let mut control_loop = Loop::new();
        control_loop.apply_setting(create_timed_setting(power, 50, None));
        control_loop.start_epoch(200, None);
        assert_eq!(control_loop.find_refusal(create_timed_setting(30.0, 0, Some(9))), Some(Refusal::TimeUnknown));
        assert_eq!(control_loop.find_refusal(create_setting(30.0)), refusal);
        control_loop.apply_setting(create_setting(30.0));
        assert_eq!(control_loop.set_time(), if refusal.is_some() { TRIP_POWER } else { 30.0 });
    }
}

#[test]
fn a_counter_is_checked_only_against_explicit_numbers_and_can_restart() {
    let create_numbered = |sequence, sequence_rule| Setting { sequence, sequence_rule, ..create_setting(10.0) };
    let mut control_loop = Loop::new();
    control_loop.apply_setting(create_numbered(5, SequenceRule::Increase));
    control_loop.apply_setting(create_numbered(1 << 50, SequenceRule::Label));
    let refusals = [5, 6].map(|sequence| control_loop.find_refusal(create_numbered(sequence, SequenceRule::Increase)));
    assert_eq!(refusals, [Some(Refusal::Superseded { sequence: 5, last_sequence: 5 }), None]);
    control_loop.apply_setting(create_numbered(u64::MAX, SequenceRule::Increase));
    control_loop.apply_setting(create_numbered(6, SequenceRule::Restart));
    assert_eq!(control_loop.find_refusal(create_numbered(7, SequenceRule::Increase)), None);
}

#[test]
fn a_full_state_refuses_timed_commands_but_takes_a_permanent_one() {
    for (delay_period_count, accepted_count) in [(500, ENTRY_COUNT_MAX - 1), (0, ENTRY_COUNT_MAX)] {
        let mut control_loop = Loop::new();
        let create_nested =
            |index: usize| create_timed_setting(20.0, delay_period_count, Some(100 - 10 * index as u64));
        (0..accepted_count).for_each(|index| _ = control_loop.apply_setting(create_nested(index)));
        assert_eq!(control_loop.get_commands().list_entries().count(), accepted_count);
        assert_eq!(control_loop.find_refusal(create_nested(accepted_count)), Some(Refusal::TooManyEntries));
        assert_eq!(control_loop.find_refusal(Setting { cancels_pending: true, ..create_nested(0) }), None);
        assert_eq!(control_loop.apply_setting(create_setting(30.0)), 30.0);
    }
}

#[test]
fn a_cancellation_removes_every_pending_command_and_a_revocation_those_of_other_keys_but_no_trip() {
    for (action, signer, expected) in [
        (Action::CancelPending, 1, [10.0, 10.0]),
        (Action::Revoke([NO_SIGNER; _]), 1, [20.0, LATCHING_POWER]),
        (Action::Revoke([NO_SIGNER; _]), 3, [10.0, LATCHING_POWER]),
    ] {
        let mut control_loop = Loop::new();
        for (power, delay_period_count) in [(10.0, 0), (20.0, 50), (LATCHING_POWER, 150)] {
            control_loop.apply_setting(create_timed_setting(power, delay_period_count, None));
        }
        let command = Command { signer, ..control_loop.sign_action(action) };
        control_loop.apply_command(&command);
        assert_eq!([200, 300].map(|period| control_loop.advance_to(period)), expected);
    }
}

#[test]
fn a_revocation_after_an_outage_precedes_the_starts_that_are_due_but_removes_no_trip() {
    for (pending_power, expected) in [(20.0, 10.0), (LATCHING_POWER, LATCHING_POWER)] {
        let mut control_loop = Loop::new();
        control_loop.apply_setting(create_setting(10.0));
        control_loop.apply_setting(create_timed_setting(pending_power, 50, None));
        let command = Command { signer: 3, ..control_loop.sign_action(Action::Revoke([NO_SIGNER; _])) };
        assert_eq!(control_loop.execute_step(START + 200, false, Some(&command), None), Ok(expected));
    }
}

/// The periods, the power and the fallback of an accepted command.
type ModelCommand = (std::ops::Range<i64>, f32, Option<f32>);

/// Returns the power in `period` from every command since the last reset, period by period and without a bound on them.
fn compute_model_power(commands: &[ModelCommand], period: i64) -> f32 {
    let select_power = |period: i64| {
        let started = commands.iter().filter(|(periods, ..)| periods.start <= period);
        let powers = started.filter_map(|(periods, power, fallback)| {
            Some((periods.start, if period < periods.end { *power } else { (*fallback)? }))
        });
        // Among equal starts the last one wins, unless one is a trip.
        powers
            .max_by_key(|&(start, power)| (start, start == period && power == LATCHING_POWER))
            .map_or(NO_COMMAND, |(_, power)| power)
    };
    let first_period = commands.iter().map(|(periods, ..)| periods.start).min().unwrap_or(period);
    (first_period..=period).map(select_power).find(|&power| power == LATCHING_POWER).unwrap_or(select_power(period))
}

#[test]
fn random_commands_outages_and_epochs_give_the_power_of_a_model_without_outages_or_none() {
    let (mut commanded_count, mut suspended_count) = (0, 0);
    for seed in 0..400 {
        let (mut generator, mut control_loop) = (fastrand::Rng::with_seed(seed), Loop::new());
        let mut model = Vec::<ModelCommand>::new();
        for _ in 0..80 {
            let mut draw_power =
                || if generator.u8(..12) == 0 { LATCHING_POWER } else { f32::from(generator.u8(..90)) };
            let (power, fallback, period) = (draw_power(), draw_power(), control_loop.period + 1);
            let is_time_known = control_loop.program.get_loop_time(&control_loop.state).find_offset().is_some();
            let output = match generator.u8(..10) {
                0 => control_loop.start_epoch(period + generator.i64(0..30), None),
                1..=3 if !is_time_known => control_loop.set_time(),
                _ if control_loop.get_commands().is_tripped && generator.bool() => {
                    model.clear();
                    control_loop.apply_action(Action::Reset)
                }
                4..=7 if is_time_known => {
                    let (delay, duration) =
                        (generator.u32(..3) * generator.u32(..20), generator.bool().then(|| generator.u64(1..40)));
                    let fallback = duration.and(generator.bool().then_some(fallback));
                    let setting = Setting {
                        fallback: fallback.map(create_target),
                        ..create_timed_setting(power, delay.into(), duration)
                    };
                    let (command, start) = (control_loop.sign_action(Action::Set(setting)), period + i64::from(delay));
                    let output = control_loop.apply_command(&command);
                    if matches!(control_loop.find_verdict(&command), Verdict::Accepted(_)) {
                        let duration = duration.filter(|_| power != LATCHING_POWER);
                        model.push((start..duration.map_or(i64::MAX, |count| start + count as i64), power, fallback));
                    }
                    output
                }
                _ => control_loop.advance_to(period + generator.i64(0..15)),
            };
            let (commands, time) =
                (control_loop.get_commands(), control_loop.program.get_loop_time(&control_loop.state));
            let expected = compute_model_power(&model, control_loop.period);
            if commands.is_ambiguous(time.get_interval()) {
                assert!(output == NO_COMMAND && time.find_offset().is_none(), "seed {seed}: {output}");
                suspended_count += 1;
            } else {
                let output = if commands.is_tripped && output == TRIP_POWER { LATCHING_POWER } else { output };
                assert_eq!(output, expected, "seed {seed}, period {}: {model:?}", control_loop.period);
                commanded_count += usize::from(output != NO_COMMAND);
            }
        }
    }
    assert!(commanded_count > 10_000 && suspended_count > 1000, "{commanded_count}, {suspended_count}");
}

#[test]
fn arbitrary_frames_and_command_parts_cause_no_panic() {
    let mut control_loop = Loop::new();
    control_loop.apply_setting(create_timed_setting(10.0, 0, Some(50)));
    control_loop.apply_setting(create_timed_setting(20.0, 20, Some(50)));
    let valid_frame = control_loop.sign_action(Action::Set(create_timed_setting(30.0, 5, Some(5)))).encode(1);
    let (program, mut generator) = (&control_loop.program, fastrand::Rng::with_seed(1));
    for _ in 0..100_000 {
        let (mut state, mut frame) = (control_loop.state.clone(), valid_frame.clone());
        let bytes = if generator.bool() { &mut state[..] } else { &mut frame[..] };
        let start = generator.usize(..bytes.len());
        let (length, value) = (generator.usize(1..=8), generator.choice([0, 1, 5, 6, 0x7f, 0x80, 0xff]).unwrap());
        bytes.iter_mut().skip(start).take(length).for_each(|byte| *byte = value);
        let context =
            StepContext { period: START + generator.i64(2..90), period_ns: PERIOD_NS, ..StepContext::default() };
        _ = program.execute_step(&context, &[&[], &[], &[], &[], &frame], &mut state, &mut [0.0; 2]);
    }
}

mod order;
mod schedule;
