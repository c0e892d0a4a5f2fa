//! Operator commands in the input and in the state.

use quorumloop_controller::*;

const PERIOD_NS: i64 = 2_000_000;
const LATCHING_POWER: f32 = 99.0;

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
        setpoints[0] = input.command.map_or(-1.0, |command| command[0]);
    }

    fn is_latching_command(&self, values: &[f32]) -> bool {
        values[0] == LATCHING_POWER
    }

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        held.copy_from_slice(&[declared[0], if held[1] == 2.0 { 2.0 } else { declared[1] }]);
    }
}

fn create_command(sequence: u64, power: f32) -> Command {
    let values = [power].into_iter().collect();
    Command { sequence, activation_period: 10, expiry_period: 1000, values, fallback: None, issue: None }
}

/// Executes a step in each period, with the command as input if there is one, and returns the outputs.
fn execute_steps<const COUNT: usize>(steps: [(i64, Option<Command>); COUNT]) -> [f32; COUNT] {
    let program = Program::new(Follower).unwrap();
    let mut state = vec![0xaa; program.get_state_size()];
    program.write_initial_state(0, &mut state);
    steps.map(|(period, command)| {
        let frame = command.map(|command| command.encode()).unwrap_or_default();
        let (context, mut setpoints) =
            (StepContext { period, period_ns: PERIOD_NS, ..StepContext::default() }, [0.0; 2]);
        program.execute_step(&context, &[&[], &[], &[], &[], &frame], &mut state, &mut setpoints).unwrap();
        setpoints[0]
    })
}

#[test]
fn a_command_stays_in_force_until_its_expiry_and_then_gives_way_to_its_fallback() {
    let command = create_command(1, 50.0);
    assert_eq!(
        execute_steps([(9, None), (10, Some(command.clone())), (999, None), (1000, None)]),
        [-1.0, 50.0, 50.0, -1.0]
    );
    let command = Command { fallback: Some([5.0].into_iter().collect()), ..command };
    assert_eq!(Command::decode(&command.encode()).as_ref(), Some(&command));
    assert_eq!(execute_steps([(10, Some(command)), (1000, None)]), [50.0, 5.0]);
}

#[test]
fn a_decided_command_is_ignored_if_it_is_old_early_late_or_invalid() {
    let valid = create_command(6, 60.0);
    for (command, expected) in [
        (valid.clone(), 60.0),
        (create_command(5, 60.0), 50.0),
        (create_command(6, 101.0), 50.0),
        (create_command(6, f32::NAN), 50.0),
        (Command { activation_period: 12, ..valid.clone() }, 50.0),
        (Command { activation_period: 11 - 256, ..valid.clone() }, 50.0),
        (Command { expiry_period: 11, ..valid.clone() }, 50.0),
        (Command { values: [1.0, 2.0].into_iter().collect(), ..valid.clone() }, 50.0),
        (Command { fallback: Some([-1.0].into_iter().collect()), ..valid }, 50.0),
    ] {
        assert_eq!(
            execute_steps([(10, Some(create_command(5, 50.0))), (11, Some(command.clone()))])[1],
            expected,
            "{command:?}"
        );
    }
}

/// A command that activates in `periods.start` and expires in `periods.end`, with the step that gets it.
fn create_timed_step(periods: std::ops::Range<i64>, power: f32) -> (i64, Option<Command>) {
    let command = Command { activation_period: periods.start, expiry_period: periods.end, ..create_command(1, power) };
    (periods.start, Some(command))
}

#[test]
fn an_expired_command_returns_to_the_newest_earlier_one_that_has_not_expired() {
    let outputs = execute_steps([
        create_timed_step(10..i64::MAX, 1.0),
        create_timed_step(20..100, 2.0),
        create_timed_step(30..40, 3.0),
        (40, None),
        create_timed_step(50..60, 4.0),
        create_timed_step(55..70, 5.0),
        create_timed_step(56..58, 6.0),
        (58, None),
        (70, None),
        (100, None),
    ]);
    assert_eq!(outputs, [1.0, 2.0, 3.0, 2.0, 4.0, 5.0, 6.0, 5.0, 2.0, 1.0]);
}

#[test]
fn any_number_of_renewals_of_a_timed_command_keeps_the_command_before_them() {
    let outputs = execute_steps::<22>(std::array::from_fn(|index| match 10 * index as i64 {
        0 => create_timed_step(0..i64::MAX, 1.0),
        210 => (225, None),
        start => create_timed_step(start..start + 25, 2.0),
    }));
    assert_eq!(outputs[20..], [2.0, 1.0]);
}

#[test]
fn a_fallback_replaces_the_earlier_command() {
    let timed = Command { fallback: Some([5.0].into_iter().collect()), ..create_command(1, 50.0) };
    assert_eq!(execute_steps([create_timed_step(0..i64::MAX, 1.0), (10, Some(timed)), (1000, None)]), [1.0, 50.0, 5.0]);
}

#[test]
fn a_command_that_would_evict_one_to_which_the_loop_returns_is_ignored() {
    let outputs = execute_steps([
        create_timed_step(0..i64::MAX, 1.0),
        create_timed_step(1..90, 2.0),
        create_timed_step(2..80, 3.0),
        create_timed_step(3..70, 4.0),
        create_timed_step(4..60, 5.0),
        (60, None),
        (70, None),
        (80, None),
        (90, None),
    ]);
    assert_eq!(outputs[4..], [4.0, 4.0, 3.0, 2.0, 1.0]);
}

#[test]
fn the_highest_sequence_number_does_not_block_a_later_activation() {
    let first = (10, Some(create_command(u64::MAX, 50.0)));
    assert_eq!(execute_steps([first, create_timed_step(11..1000, 60.0)]), [50.0, 60.0]);
}

#[test]
fn a_latching_command_is_ordered_after_the_others_of_its_activation() {
    let (latching, other) = (Some(create_command(1, LATCHING_POWER)), Some(create_command(2, 50.0)));
    assert_eq!(execute_steps([(10, latching.clone()), (11, other.clone())]), [LATCHING_POWER; 2]);
    assert_eq!(execute_steps([(10, other), (11, latching)]), [50.0, LATCHING_POWER]);
}

/// A permanent command that is issued in `periods.start` and activates in `periods.end`, with the step that gets it.
fn create_issued_step(periods: std::ops::Range<i64>, sequence: Option<u64>, power: f32) -> (i64, Option<Command>) {
    let mut command = Command {
        activation_period: periods.end,
        expiry_period: i64::MAX,
        issue: Some(CommandIssue { has_explicit_sequence: sequence.is_some(), ..CommandIssue::default() }),
        ..create_command(sequence.unwrap_or((periods.end * PERIOD_NS / 1000) as u64), power)
    };
    command.set_issue_time(periods.start * PERIOD_NS, PERIOD_NS);
    assert_eq!(Command::decode(&command.encode()).as_ref(), Some(&command));
    (periods.end, Some(command))
}

fn create_repetition_step(periods: std::ops::Range<i64>, power: f32) -> (i64, Option<Command>) {
    let mut step = create_issued_step(periods, None, power);
    step.1.as_mut().unwrap().issue.as_mut().unwrap().is_repetition = true;
    step
}

const NANOSECOND_SEQUENCE: u64 = 1_800_000_000_000_000_000;

#[test]
fn a_step_ignores_an_outdated_or_repeated_sequence_of_any_size() {
    for newest in [10, NANOSECOND_SEQUENCE, u64::MAX - 1] {
        for (sequence, expected) in [(newest - 1, 1.0), (newest, 1.0), (1, 1.0), (newest + 1, 2.0)] {
            let steps = [create_issued_step(0..10, Some(newest), 1.0), create_issued_step(5..15, Some(sequence), 2.0)];
            assert_eq!(execute_steps(steps), [1.0, expected], "newest={newest}, sequence={sequence}");
        }
    }
}

#[test]
fn the_highest_sequence_outlasts_its_record_and_locks_out_no_other_numbering() {
    let microsecond_sequence = NANOSECOND_SEQUENCE / 1000;
    let outputs = execute_steps::<11>(std::array::from_fn(|index| {
        let sequence = match index {
            0 => Some(NANOSECOND_SEQUENCE),
            6 => Some(NANOSECOND_SEQUENCE - 1),
            7 => Some(5),
            8 | 9 => Some(microsecond_sequence),
            10 => Some(microsecond_sequence + 1),
            _ => None,
        };
        create_issued_step(10 * index as i64..10 * index as i64 + 5, sequence, index as f32)
    }));
    assert_eq!(outputs, [0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 5.0, 5.0, 8.0, 8.0, 10.0]);
}

#[test]
fn a_command_that_is_issued_later_does_not_cancel_a_pending_sequence() {
    for later_sequence in [Some(11), None] {
        let steps = [create_issued_step(5..10, later_sequence, 1.0), create_issued_step(0..50, Some(10), 2.0)];
        assert_eq!(execute_steps(steps), [1.0, 2.0], "{later_sequence:?}");
    }
}

#[test]
fn a_command_without_a_time_of_issue_keeps_its_sequence_and_expiry_beside_new_ones() {
    let stored = Command { activation_period: 5000, expiry_period: 6000, ..create_command(100, 1.0) };
    let mut timed = create_issued_step(5020..5030, Some(101), 3.0);
    timed.1.as_mut().unwrap().expiry_period = 5040;
    let steps = [(5000, Some(stored)), create_issued_step(5005..5010, Some(5), 2.0), timed, (5999, None), (6000, None)];
    assert_eq!(execute_steps(steps), [1.0, 1.0, 3.0, 1.0, -1.0]);
}

#[test]
fn only_a_latching_repetition_passes_a_command_that_was_issued_after_its_first_attempt() {
    for (issue_period, power, expected) in [(0, 2.0, 1.0), (0, LATCHING_POWER, LATCHING_POWER), (6, 2.0, 2.0)] {
        let steps = [create_issued_step(5..10, None, 1.0), create_repetition_step(issue_period..50, power)];
        assert_eq!(execute_steps(steps), [1.0, expected]);
    }
}

#[test]
fn only_one_attempt_of_a_command_takes_effect() {
    let first = create_issued_step(0..10, None, LATCHING_POWER);
    let steps = [first, create_issued_step(15..20, None, 1.0), create_repetition_step(0..50, LATCHING_POWER)];
    assert_eq!(execute_steps(steps), [LATCHING_POWER, 1.0, 1.0]);
}

/// A replica that has restarted since the eviction has only the state, so it offers the repetition.
#[test]
#[should_panic(expected = "the trip took effect twice")]
fn known_issue_the_state_refuses_the_repetition_of_a_trip_after_4_later_commands() {
    let create_later_step = |index: i64| create_issued_step(10 * index + 5..10 * index + 10, None, 1.0);
    let [first, second, third, fourth] = [1, 2, 3, 4].map(create_later_step);
    let trip = create_issued_step(0..10, None, LATCHING_POWER);
    let [early, late] = [42, 80].map(|period| repeat_step(trip.clone(), period));
    let outputs = execute_steps([trip, first, second, third, early, fourth, late]);
    assert_eq!(outputs[..6], [LATCHING_POWER, 1.0, 1.0, 1.0, 1.0, 1.0]);
    crate::assert_promise(outputs[6] == 1.0, "the trip took effect twice");
}

#[test]
fn a_loop_returns_neither_to_an_ended_latching_command_nor_to_one_before_it() {
    for is_fallback in [false, true] {
        let (mut latching, mut timed) =
            (create_issued_step(15..20, None, LATCHING_POWER), create_issued_step(25..30, None, 2.0));
        if let Some(command) = latching.1.as_mut().filter(|_| is_fallback) {
            (command.expiry_period, command.fallback, command.values[0]) = (22, Some(command.values.clone()), 3.0);
        }
        timed.1.as_mut().unwrap().expiry_period = 40;
        let outputs = execute_steps([create_issued_step(0..10, None, 1.0), latching, (22, None), timed, (40, None)]);
        assert_eq!(outputs[2..], [LATCHING_POWER, 2.0, -1.0], "is_fallback={is_fallback}");
    }
}

#[test]
fn a_command_outlasts_an_outage_of_weeks_at_its_activation() {
    let program = Program::new(Follower).unwrap();
    let (activation_period, command) = create_issued_step(0..10, None, LATCHING_POWER);
    let (frame, mut state) = (command.unwrap().encode(), vec![0; program.get_state_size()]);
    for period_count in [30_000, 1 << 24, i64::from(i32::MAX)] {
        let period = activation_period + period_count;
        let (context, mut setpoints) = (StepContext { period, period_ns: PERIOD_NS, ..Default::default() }, [0.0; 2]);
        program.write_initial_state(0, &mut state);
        program.execute_step(&context, &[&[], &[], &[], &[], &frame], &mut state, &mut setpoints).unwrap();
        assert_eq!(setpoints[0], LATCHING_POWER, "period_count={period_count}");
        assert_eq!(program.find_accepted_command(&state).unwrap().effect_period, period);
    }
}

fn repeat_step((_, command): (i64, Option<Command>), activation_period: i64) -> (i64, Option<Command>) {
    let first = command.unwrap();
    let mut repetition = Command { activation_period, ..first.clone() };
    repetition.set_issue_time(first.find_issue_time(PERIOD_NS).unwrap(), PERIOD_NS);
    repetition.issue.as_mut().unwrap().is_repetition = true;
    (activation_period, Some(repetition))
}

#[test]
fn two_repetitions_keep_the_order_of_their_first_attempts() {
    for (first_period, sequences, expected) in [(15, [None; 2], 2.0), (15, [1, 2].map(Some), 2.0), (25, [None; 2], 1.0)]
    {
        let earlier = repeat_step(create_issued_step(0..first_period, sequences[0], 1.0), 45);
        let later = repeat_step(create_issued_step(5..20, sequences[1], 2.0), 50);
        assert_eq!(execute_steps([earlier, later]), [1.0, expected], "first_period={first_period}");
    }
}

#[test]
fn a_repetition_does_not_replace_a_command_that_was_scheduled_after_its_first_attempt() {
    for (scheduled_period, scheduled_power, sequence, expected) in [
        (30, LATCHING_POWER, None, LATCHING_POWER),
        (30, LATCHING_POWER, Some(7), LATCHING_POWER),
        (30, 1.0, None, 1.0),
        (20, LATCHING_POWER, None, LATCHING_POWER),
        (20, 1.0, None, 2.0),
        (19, LATCHING_POWER, None, 2.0),
        (4, LATCHING_POWER, Some(NANOSECOND_SEQUENCE), 2.0),
    ] {
        let repetition = repeat_step(create_issued_step(5..20, sequence, 2.0), 50);
        let steps = [create_issued_step(0..scheduled_period, None, scheduled_power), repetition];
        assert_eq!(execute_steps(steps)[1], expected, "scheduled_period={scheduled_period}, sequence={sequence:?}");
    }
}

#[test]
fn a_pending_command_of_a_new_numbering_outlasts_the_record_of_the_default_number_before_it() {
    let outputs = execute_steps::<7>(std::array::from_fn(|index| match 10 * index as i64 {
        0 => create_issued_step(0..5, Some(NANOSECOND_SEQUENCE), 1.0),
        60 => create_issued_step(16..65, Some(NANOSECOND_SEQUENCE / 1000), 3.0),
        start => create_issued_step(start..start + 5, None, 2.0),
    }));
    assert_eq!(outputs[5..], [2.0, 3.0]);
}

#[test]
fn an_outdated_counter_starts_no_new_numbering_after_a_default_number_that_fills_the_history() {
    let outputs = execute_steps([
        create_issued_step(10..15, Some(8), 1.0),
        create_issued_step(20..25, Some(9), 1.0),
        create_issued_step(30..35, Some(10), 1.0),
        create_issued_step(41..45, None, 2.0),
        create_issued_step(40..55, Some(3), 3.0),
    ]);
    assert_eq!(outputs[4], 2.0);
}

#[test]
#[should_panic(expected = "the next counter value is refused")]
fn known_issue_a_counter_cannot_continue_below_a_value_that_was_far_too_high() {
    let outputs = execute_steps([
        create_issued_step(10..15, Some(10), 1.0),
        create_issued_step(20..25, Some(11_000), 1.0),
        create_issued_step(30..35, None, 2.0),
        create_issued_step(40..45, Some(12), 3.0),
    ]);
    crate::assert_promise(outputs[3] == 3.0, "the next counter value is refused");
}

#[test]
fn a_command_does_not_end_a_latching_one_within_the_uncertainty_of_its_time_of_issue() {
    let count_periods = |time_ms: i64| time_ms * 1_000_000 / PERIOD_NS;
    for (earlier_power, uncertainty_ms, power, expected) in [
        (LATCHING_POWER, 1000, 2.0, LATCHING_POWER),
        (LATCHING_POWER, 9000, 2.0, LATCHING_POWER),
        (LATCHING_POWER, 600, 2.0, 2.0),
        (1.0, 1000, 2.0, 2.0),
    ] {
        let mut step = create_issued_step(count_periods(1700)..count_periods(2000), None, power);
        step.1.as_mut().unwrap().issue.as_mut().unwrap().set_uncertainty(uncertainty_ms * 1_000_000);
        let outputs =
            execute_steps([create_issued_step(count_periods(750)..count_periods(1000), None, earlier_power), step]);
        assert_eq!(outputs[1], expected, "earlier_power={earlier_power}, uncertainty_ms={uncertainty_ms}");
    }
}

#[test]
fn a_current_timestamp_follows_a_future_one_after_a_default_number() {
    const START: i64 = 900_000_000_000;
    for unit_count_per_us in [1, 1000] {
        let get_timestamp = |period: i64| Some((period * PERIOD_NS / 1000 * unit_count_per_us) as u64);
        for (highest_period, own_period, expected) in
            [(START + 100_000, START + 20, 3.0), (START + 100_000, START + 9, 2.0), (START + 21, START + 20, 2.0)]
        {
            let outputs = execute_steps([
                create_issued_step(START..START + 5, get_timestamp(highest_period), 1.0),
                create_issued_step(START + 6..START + 8, get_timestamp(START + 6), 4.0),
                create_issued_step(START + 10..START + 15, None, 2.0),
                create_issued_step(START + 20..START + 25, get_timestamp(own_period), 3.0),
            ]);
            assert_eq!(outputs, [1.0, 1.0, 2.0, expected], "highest_period={highest_period}, own_period={own_period}");
        }
    }
}

#[test]
fn a_command_does_not_end_a_latching_fallback_that_has_not_been_in_force() {
    let create_step = |periods: std::ops::Range<i64>, power| {
        let mut step = create_issued_step(0..periods.start, None, power);
        step.1.as_mut().unwrap().expiry_period = periods.end;
        step
    };
    let mut first = create_step(10..30, 1.0);
    first.1.as_mut().unwrap().fallback = Some([LATCHING_POWER].into_iter().collect());
    let outputs = execute_steps([first, create_step(20..60, 2.0), create_step(40..50, 3.0), (60, None)]);
    assert_eq!(outputs, [1.0, 2.0, 3.0, LATCHING_POWER]);
}

#[test]
fn the_highest_sequence_in_a_state_of_release_0_3_0_need_not_be_the_newest() {
    for (stored_sequence, sequence, expected) in [(12, 11, 2.0), (12, 12, 2.0), (12, 13, 3.0), (u64::MAX, 11, 3.0)] {
        let create_stored_step = |period, sequence, power| {
            (
                period,
                Some(Command { activation_period: period, expiry_period: 9000, ..create_command(sequence, power) }),
            )
        };
        let next = create_issued_step(5020..5030, Some(sequence), 3.0);
        let outputs =
            execute_steps([create_stored_step(5000, stored_sequence, 1.0), create_stored_step(5010, 10, 2.0), next]);
        assert_eq!(outputs, [1.0, 2.0, expected], "stored_sequence={stored_sequence}, sequence={sequence}");
    }
}
