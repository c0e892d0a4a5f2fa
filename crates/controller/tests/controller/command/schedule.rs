//! The rules for a schedule in the state, and its artifact.

use super::*;

/// The periods between two rows.
const STEP: i64 = ROW_INTERVAL_MIN / PERIOD_NS;

/// Each of `rows` is a period and a power.
fn create_schedule(rows: &[(i64, f32)]) -> Result<Schedule, ScheduleError> {
    let create_row =
        |&(period, power): &(i64, f32)| Row { time: period * PERIOD_NS, values: create_target(power).values };
    Schedule::new(vec!["power".into()], rows.iter().map(create_row).collect())
}

impl Loop {
    fn load_schedule(&mut self, schedule: &Schedule) -> (Command, f32) {
        let (hash, utc) = (ArtifactHash::compute(&schedule.encode()), Some((self.period + 1) * PERIOD_NS));
        let command = self.sign_action(Action::LoadSchedule { hash, utc, continuation: Continuation::Nothing });
        let output = self.apply_command(&command);
        (command, output)
    }

    /// Executes the step of `period` with the rows that the replicas would offer.
    fn follow_schedule(&mut self, schedule: &Schedule, period: i64) -> f32 {
        let demand = self.program.find_row_demand(&self.state, StepTime { period, period_ns: PERIOD_NS });
        let frame = demand.map(|demand| Command::from_rows(demand.id, schedule.get_window(demand.time)));
        self.execute_step(period, false, frame.as_ref(), None).unwrap()
    }
}

#[test]
fn the_first_row_replaces_an_earlier_command_without_an_expiry_but_no_later_one() {
    let schedule = &create_schedule(&[(STEP, 1.0), (2 * STEP, 2.0), (3 * STEP, 3.0)]).unwrap();
    let mut control_loop = Loop::new();
    control_loop.apply_setting(create_setting(10.0));
    control_loop.load_schedule(schedule);
    let (mut cleared, mut overridden) = (control_loop.clone(), control_loop.clone());
    let periods = [STEP - 1, STEP, 2 * STEP, 3 * STEP - 1, 1000 * STEP];
    assert_eq!(periods.map(|period| control_loop.follow_schedule(schedule, period)), [10.0, 1.0, 2.0, 2.0, 3.0]);

    cleared.follow_schedule(schedule, START + 10);
    cleared.apply_action(Action::ClearSchedule);
    assert_eq!(periods.map(|period| cleared.follow_schedule(schedule, period)), [10.0; 5]);

    overridden.apply_setting(create_setting(20.0));
    assert_eq!(periods.map(|period| overridden.follow_schedule(schedule, period)), [20.0; 5]);
    assert!(overridden.get_commands().is_schedule_superseded());
}

#[test]
fn the_first_row_replaces_a_pending_command_only_if_that_was_sent_earlier_and_starts_earlier() {
    let schedule = &create_schedule(&[(2 * STEP, 1.0), (3 * STEP, 2.0)]).unwrap();
    let periods = [2 * STEP - 1, 2 * STEP, 3 * STEP];
    for (start_period, is_sent_first, expected) in [
        (STEP, true, [10.0, 1.0, 2.0]),
        (2 * STEP, true, [NO_COMMAND, 1.0, 2.0]),
        (2 * STEP + 9, true, [NO_COMMAND, 1.0, 10.0]),
        (STEP, false, [10.0; 3]),
    ] {
        let mut control_loop = Loop::new();
        if !is_sent_first {
            control_loop.load_schedule(schedule);
        }
        let delay_period_count = (start_period - control_loop.period - 1) as u64;
        control_loop.apply_setting(create_timed_setting(10.0, delay_period_count, None));
        if is_sent_first {
            control_loop.load_schedule(schedule);
        }
        control_loop.follow_schedule(schedule, START + 10);
        let mut after_outage = control_loop.clone();
        assert_eq!(periods.map(|period| control_loop.follow_schedule(schedule, period)), expected, "{start_period}");
        assert_eq!(after_outage.follow_schedule(schedule, 3 * STEP), expected[2], "{start_period}");
    }
}

#[test]
fn a_command_that_the_first_row_has_replaced_beneath_a_timed_one_does_not_return() {
    let schedule = &create_schedule(&[(STEP, 1.0)]).unwrap();
    for (clear_period, expected) in [(STEP - 2, 10.0), (STEP, NO_COMMAND)] {
        let mut control_loop = Loop::new();
        control_loop.apply_setting(create_setting(10.0));
        control_loop.load_schedule(schedule);
        control_loop.follow_schedule(schedule, START + 10);
        control_loop.apply_setting(create_timed_setting(20.0, 0, Some(2 * STEP as u64)));
        assert_eq!(control_loop.advance_to(clear_period), 20.0);
        control_loop.apply_action(Action::ClearSchedule);
        assert_eq!(control_loop.advance_to(3 * STEP), expected);
    }
}

#[test]
fn a_new_schedule_takes_effect_with_its_first_frame_and_no_step_lacks_a_row() {
    let [first, second] = [1.0, 2.0].map(|power| create_schedule(&[(1, power), (STEP + 1, 3.0)]).unwrap());
    let mut control_loop = Loop::new();
    let (first_command, _) = control_loop.load_schedule(&first);
    control_loop.follow_schedule(&first, START + 1);
    let (command, output) = control_loop.load_schedule(&second);
    assert_eq!((output, control_loop.find_verdict(&command)), (1.0, Verdict::Accepted(Effect::Pending)));
    let outdated_rows = Command::from_rows(first_command.compute_receipt_id(), first.get_window(START * PERIOD_NS));
    control_loop.apply_command(&outdated_rows);
    assert_eq!(control_loop.follow_schedule(&second, START + 9), 2.0);
    assert_eq!(control_loop.find_verdict(&command), Verdict::Accepted(Effect::InEffect(START + 9)));
}

#[test]
fn the_rows_of_another_time_do_not_replace_the_present_ones() {
    let schedule = &create_schedule(&[1, 2, 3, 4].map(|index| (index * STEP, index as f32))).unwrap();
    let mut control_loop = Loop::new();
    let (command, _) = control_loop.load_schedule(schedule);
    control_loop.follow_schedule(schedule, 3 * STEP);
    for period in [STEP, 4 * STEP] {
        assert_eq!(
            control_loop.apply_command(&Command::from_rows(
                command.compute_receipt_id(),
                schedule.get_window(period * PERIOD_NS)
            )),
            3.0
        );
    }
}

#[test]
fn without_time_only_a_last_row_that_has_started_stays_and_no_command_sets_the_time() {
    let schedule = &create_schedule(&[(1, 1.0), (2 * STEP, 2.0)]).unwrap();
    for (period, expected) in [(STEP, NO_COMMAND), (2 * STEP, 2.0)] {
        let mut control_loop = Loop::new();
        control_loop.load_schedule(schedule);
        control_loop.follow_schedule(schedule, period);
        assert_eq!(control_loop.start_epoch(period + 1, None), expected);
        let time = control_loop.program.get_loop_time(&control_loop.state);
        assert_eq!(control_loop.get_commands().lacks_time(time.get_interval()), expected == NO_COMMAND);
        let output = control_loop.apply_setting(create_timed_setting(10.0, 0, Some(5)));
        assert_eq!(output, if expected == NO_COMMAND { NO_COMMAND } else { 10.0 });
    }
}

#[test]
fn a_trip_and_the_revocation_of_its_key_remove_the_schedule() {
    let schedule = &create_schedule(&[(1, 1.0)]).unwrap();
    for (actions, expected) in [
        (vec![Action::Trip, Action::Reset], NO_COMMAND),
        (vec![Action::Revoke([3; _])], NO_COMMAND),
        (vec![Action::Revoke([3, 1, 0, 0, 0, 0, 0, 0]), Action::CancelPending, Action::Reset], 1.0),
    ] {
        let mut control_loop = Loop::new();
        control_loop.load_schedule(schedule);
        assert_eq!(control_loop.follow_schedule(schedule, START + 1), 1.0);
        for action in actions {
            let command = Command { signer: NO_SIGNER, ..control_loop.sign_action(action) };
            control_loop.apply_command(&command);
        }
        assert_eq!(control_loop.follow_schedule(schedule, STEP), expected);
    }
    let mut control_loop = Loop::new();
    control_loop.apply_action(Action::Trip);
    control_loop.load_schedule(schedule);
    assert_eq!(control_loop.get_commands().schedule, None);
}

#[test]
fn a_revocation_removes_exactly_the_rows_of_its_key_from_a_schedule_and_the_one_that_it_keeps() {
    let first = &create_schedule(&[(1, 1.0), (2 * STEP, 2.0), (5 * STEP, 3.0)]).unwrap();
    let second = &create_schedule(&[(4 * STEP, 11.0), (6 * STEP, 12.0)]).unwrap();
    let find_schedule =
        |hash| [first, second].into_iter().find(|it| ArtifactHash::compute(&it.encode()) == hash).unwrap();
    let create_rows_frame = |control_loop: &Loop, period| {
        let demand =
            control_loop.program.find_row_demand(&control_loop.state, StepTime { period, period_ns: PERIOD_NS })?;
        let window = find_schedule(demand.hash).get_window_after(demand.kept_hash.map(find_schedule), demand.time);
        Some(Command::from_rows(demand.id, window))
    };
    let follow_schedules = |control_loop: &mut Loop, period| {
        let frame = create_rows_frame(control_loop, period);
        control_loop.execute_step(period, false, frame.as_ref(), None).unwrap()
    };
    // The first schedule has the signer 1, and the second 2. The first output is that of the revocation's step.
    for (accepted_signers, period, expected) in [
        ([1, 2], STEP, [1.0, 2.0, 11.0, 11.0, 12.0]),
        ([1, 1], STEP, [1.0, 2.0, 2.0, 3.0, 3.0]),
        ([2, 2], STEP, [NO_COMMAND, NO_COMMAND, 11.0, 11.0, 12.0]),
        ([3, 3], STEP, [NO_COMMAND; 5]),
        ([1, 1], 3 * STEP - 2, [2.0, 2.0, 2.0, 3.0, 3.0]),
        ([1, 1], 4 * STEP, [NO_COMMAND; 5]),
        ([2, 2], 4 * STEP, [11.0, 11.0, 11.0, 11.0, 12.0]),
    ] {
        let mut control_loop = Loop::new();
        control_loop.load_schedule(first);
        follow_schedules(&mut control_loop, START + 1);
        let hash = ArtifactHash::compute(&second.encode());
        let command =
            control_loop.sign_action(Action::LoadSchedule { hash, utc: None, continuation: Continuation::Present });
        assert_eq!(control_loop.apply_command(&Command { signer: 2, ..command }), 1.0);
        let outdated_frame = create_rows_frame(&control_loop, period).unwrap();
        follow_schedules(&mut control_loop, period);
        let signers = std::array::from_fn(|index| accepted_signers[index % 2]);
        let revocation = Command { signer: NO_SIGNER, ..control_loop.sign_action(Action::Revoke(signers)) };
        let mut outputs = vec![control_loop.apply_command(&revocation)];
        assert_eq!(control_loop.apply_command(&outdated_frame), outputs[0]);
        for next_period in [3, 4, 5, 6].map(|index| index * STEP + 10) {
            let next_period = next_period.max(control_loop.period + 1);
            outputs.push(follow_schedules(&mut control_loop, next_period));
        }
        assert_eq!(outputs, expected, "accepted_signers={accepted_signers:?}, period={period}");
        assert!(control_loop.get_commands().list_artifacts().count() <= 1);
    }
}

#[test]
fn a_schedule_takes_the_room_of_two_commands() {
    let schedule = &create_schedule(&[(1, 1.0), (9 * STEP, 2.0)]).unwrap();
    let add_commands = |control_loop: &mut Loop, count| {
        (1..=count).for_each(|index| _ = control_loop.apply_setting(create_timed_setting(50.0, 100 * index, Some(10))))
    };
    let mut control_loop = Loop::new();
    add_commands(&mut control_loop, 4);
    control_loop.load_schedule(schedule);
    assert_eq!(control_loop.get_commands().schedule, None);

    let mut control_loop = Loop::new();
    control_loop.load_schedule(schedule);
    control_loop.follow_schedule(schedule, START + 1);
    let expected = control_loop.get_commands().schedule;
    add_commands(&mut control_loop, 5);
    assert_eq!(control_loop.apply_setting(create_setting(20.0)), 20.0);
    assert_eq!((control_loop.get_commands().pending.len(), control_loop.get_commands().schedule), (3, expected));
}

#[test]
fn random_overrides_gaps_and_epochs_give_the_row_of_the_present_time_or_none() {
    let (mut row_count, mut suspended_count) = (0, 0);
    for seed in 0..300 {
        let (mut generator, mut control_loop) = (fastrand::Rng::with_seed(seed), Loop::new());
        let rows = Vec::from_iter((1..30).map(|index| (2 * STEP * index + generator.i64(0..STEP), index as f32)));
        let (schedule, mut override_end) = (&create_schedule(&rows).unwrap(), 0);
        control_loop.load_schedule(schedule);
        for _ in 0..100 {
            let has_time =
                |control_loop: &Loop| control_loop.program.get_loop_time(&control_loop.state).find_offset().is_some();
            let (period, duration) = (control_loop.period + 1, generator.i64(1..3 * STEP));
            match generator.u8(..12) {
                0 => _ = control_loop.start_epoch(period + duration, None),
                1..=4 if !has_time(&control_loop) => _ = control_loop.set_time(),
                5 if has_time(&control_loop) && period >= override_end => {
                    control_loop.apply_setting(create_timed_setting(50.0, 0, Some(duration as u64)));
                    override_end = period + duration;
                }
                _ => {}
            }
            let period = control_loop.period + 1 + generator.i64(0..STEP) * generator.i64(0..3);
            let output = control_loop.follow_schedule(schedule, period);
            let row = rows.iter().rfind(|row| row.0 <= period).map_or(NO_COMMAND, |row| row.1);
            let expected = if period < override_end { 50.0 } else { row };
            if has_time(&control_loop) {
                assert_eq!(output, expected, "seed {seed}, period {period}");
                row_count += usize::from(output == row && row != NO_COMMAND);
            } else {
                assert!(output == NO_COMMAND || (output == 29.0 && expected == 29.0), "seed {seed}: {output}");
                suspended_count += usize::from(output == NO_COMMAND);
            }
        }
    }
    assert!(row_count > 10_000 && suspended_count > 1000, "{row_count}, {suspended_count}");
}

#[test]
fn a_schedule_continues_the_previous_one_until_its_first_row() {
    let previous = create_schedule(&[(STEP, 1.0), (2 * STEP, 2.0), (3 * STEP, 3.0), (4 * STEP, 4.0)]).unwrap();
    let next = create_schedule(&[(4 * STEP, 9.0)]).unwrap();
    let continue_at = |period| next.continue_schedule(&previous, period * PERIOD_NS);
    assert_eq!(continue_at(2 * STEP + 1), create_schedule(&[(2 * STEP, 2.0), (3 * STEP, 3.0), (4 * STEP, 9.0)]));
    assert_eq!(continue_at(4 * STEP), Ok(next.clone()));
}

#[test]
fn an_artifact_is_decoded_whole_or_refused() {
    let schedule = create_schedule(&[(1, 1.0), (STEP + 1, 2.0)]).unwrap();
    let bytes = schedule.encode();
    assert_eq!(Schedule::decode(&bytes), Ok(schedule));
    assert_eq!((0..bytes.len()).filter(|&size| Schedule::decode(&bytes[..size]).is_ok()).count(), 1);
    for (index, value) in (0..bytes.len()).flat_map(|index| [0, 9, 0x7f, 0xff].map(|value| (index, value))) {
        let mut mutated = bytes.clone();
        mutated[index] = value;
        assert!(Schedule::decode(&mutated).into_iter().all(|schedule| schedule.encode() == mutated));
    }
    let program = Program::new(Follower).unwrap();
    for (rows, expected) in [
        (&[(1, 1.0), (STEP, 2.0)][..], "row 2: its time must be at least 1 s after"),
        (&[(1, 101.0)], "row 1: power = 101 is out of range"),
        (&[(1, 1.0), (2 * STEP, LATCHING_POWER)], "row 2: these values are an operator's trip"),
        (&[], "the schedule has 0 rows"),
    ] {
        let error = create_schedule(rows).and_then(|schedule| program.validate_schedule(0, &schedule)).unwrap_err();
        assert!(error.to_string().starts_with(expected), "{error}");
    }
}
