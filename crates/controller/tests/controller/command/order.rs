//! What a receipt identifies, and the order of commands across keys, offsets and programs.

use super::*;

const MILLISECOND: i64 = 1_000_000;

impl Loop {
    /// Starts an epoch in which UTC is the timeline plus `offset`.
    fn start_epoch_with_offset(&mut self, offset: i64) {
        self.start_epoch(self.period + 1, None);
        self.apply_action(Action::SetTime((self.period + 1) * PERIOD_NS + offset));
    }

    fn create_setting_at(&self, power: f32, start_period: i64) -> Setting {
        create_timed_setting(power, (start_period - self.period - 1) as u64, None)
    }
}

#[test]
fn a_command_with_the_id_of_a_trip_neither_suppresses_nor_confirms_it() {
    let mut control_loop = Loop::new();
    let trip = control_loop.sign_action(Action::Trip);
    let command = Command { action: Action::Set(create_setting(10.0)), signer: 2, ..trip.clone() };
    assert_eq!(control_loop.apply_command(&command), 10.0);
    assert_eq!(control_loop.find_verdict(&trip), Verdict::Open);
    assert_eq!(control_loop.apply_command(&trip), TRIP_POWER);
}

#[test]
fn a_command_does_not_get_the_receipt_of_other_values_with_its_id() {
    let mut control_loop = Loop::new();
    let command = control_loop.sign_action(Action::Set(create_setting(10.0)));
    control_loop.apply_command(&Command { action: Action::Set(create_setting(20.0)), ..command.clone() });
    assert_eq!(control_loop.find_verdict(&command), Verdict::Conflict);
}

#[test]
fn a_trip_is_still_open_after_its_base_has_left_the_receipts() {
    let mut control_loop = Loop::new();
    let trip = control_loop.sign_action(Action::Trip);
    (0..2 * RECEIPT_COUNT_MAX).for_each(|_| _ = control_loop.apply_setting(create_setting(10.0)));
    assert_eq!(control_loop.find_verdict(&trip), Verdict::Open);
}

#[test]
fn latching_values_are_dropped_only_if_a_switch_has_followed_their_base() {
    for (action, keeps_values) in [(Action::CancelPending, true), (Action::Switch(ArtifactHash([1; 32])), false)] {
        let mut control_loop = Loop::new();
        let [other, trip] =
            [action, Action::Set(create_setting(LATCHING_POWER))].map(|it| control_loop.sign_action(it));
        let (mut commands, step) = (control_loop.get_commands(), StepTime { period: START, period_ns: PERIOD_NS });
        for command in [&other, &trip] {
            commands.apply_command(command, &mut LoopTime::default(), step).unwrap();
        }
        assert_eq!((commands.is_tripped, !commands.started.is_empty()), (true, keeps_values));
        assert_eq!(commands.find_verdict(&trip, START), Verdict::Accepted(Effect::InEffect(START)));
    }
}

#[test]
fn of_two_commands_with_one_start_the_later_stays_in_force_whatever_the_offsets_of_their_epochs() {
    let offsets = [-MILLISECOND, -1, 0, 1, MILLISECOND - 1];
    for (first_offset, second_offset) in offsets.into_iter().flat_map(|first| offsets.map(|second| (first, second))) {
        let watchdog = Setting { fallback: Some(create_target(LATCHING_POWER)), ..create_setting(10.0) };
        for (is_watchdog, second_start, expected) in [(false, 500, 20.0), (true, 500, 20.0), (false, 499, 10.0)] {
            let mut control_loop = Loop::new();
            control_loop.start_epoch_with_offset(first_offset);
            let duration_period_count = Some((500 - control_loop.period - 1) as u64);
            control_loop.apply_setting(match is_watchdog {
                true => Setting { duration_period_count, ..watchdog.clone() },
                false => control_loop.create_setting_at(10.0, 500),
            });
            control_loop.start_epoch_with_offset(second_offset);
            control_loop.apply_setting(control_loop.create_setting_at(20.0, second_start));
            assert_eq!(control_loop.advance_to(500), expected, "offsets={first_offset}, {second_offset}");
        }
    }
}

#[test]
fn a_delay_and_a_lateness_of_over_32_bits_are_kept() {
    let mut control_loop = Loop::new();
    control_loop.apply_setting(Setting { late_period_count: 5 << 32, ..create_setting(10.0) });
    control_loop.apply_setting(create_timed_setting(20.0, 5 << 32, None));
    let start_period = control_loop.period + (5 << 32);
    assert_eq!([start_period - 1, start_period].map(|period| control_loop.advance_to(period)), [10.0, 20.0]);
}

#[test]
fn a_revocation_removes_a_command_to_which_the_loop_could_return_but_no_trip() {
    for (fallback, expected) in [(None, NO_COMMAND), (Some(create_target(LATCHING_POWER)), LATCHING_POWER)] {
        let mut control_loop = Loop::new();
        let duration_period_count = fallback.as_ref().map(|_| 50);
        control_loop.apply_setting(Setting { fallback, duration_period_count, ..create_setting(10.0) });
        let timed = control_loop.sign_action(Action::Set(create_timed_setting(20.0, 0, Some(100))));
        control_loop.apply_command(&Command { signer: 2, ..timed });
        assert_eq!(control_loop.get_commands().list_revocable_signers().count(), usize::from(expected == NO_COMMAND));
        let revocation = Command { signer: NO_SIGNER, ..control_loop.sign_action(Action::Revoke([2; _])) };
        assert_eq!([control_loop.apply_command(&revocation), control_loop.advance_to(500)], [20.0, expected]);
    }
}

#[test]
fn a_correction_of_the_time_that_makes_two_expiries_equal_leaves_a_loop_that_trips() {
    let mut control_loop = Loop::new();
    for (power, duration) in [(10.0, UTC_MAX / 10 * 9), (20.0, UTC_MAX / 10 * 8)] {
        control_loop.apply_setting(create_timed_setting(power, 0, Some((duration / PERIOD_NS) as u64)));
    }
    assert_eq!(control_loop.apply_command(&Command::from_time_offer(TimeOffer::new(UTC_MAX / 2, 1))), 20.0);
    assert_eq!(control_loop.apply_action(Action::Trip), TRIP_POWER);
}

#[test]
fn a_fine_time_offer_corrects_a_coarse_one_but_no_other() {
    let mut control_loop = Loop::new();
    let offsets = [3000, 3400, 3100].map(|offset_ms| {
        control_loop.apply_command(&Command::from_time_offer(TimeOffer::new(offset_ms * MILLISECOND, 1)));
        control_loop.program.get_loop_time(&control_loop.state).find_offset().unwrap() / MILLISECOND
    });
    assert_eq!(offsets, [3000, 3400, 3400]);
}

#[test]
fn the_state_keeps_the_latest_issue_of_each_kind_of_request_and_every_effect() {
    let mut control_loop = Loop::new();
    let late = Setting { late_period_count: 50, ..create_setting(10.0) };
    for (issue_ms, action) in [
        (1 << 41, Action::CancelPending),
        (7000, Action::Set(late)),
        (6000, Action::Set(create_timed_setting(20.0, 500, None))),
        (8000, Action::KeepProgram),
        (8500, Action::Set(Setting { sequence_rule: SequenceRule::Renewal, ..create_timed_setting(10.0, 0, Some(9)) })),
        (9000, Action::SetTime((START + 5) * PERIOD_NS)),
    ] {
        let command = Command { id: issue_ms << RANDOM_ID_BIT_COUNT, ..control_loop.sign_action(action) };
        control_loop.apply_command(&command);
    }
    let (mut commands, start_ms) = (control_loop.get_commands(), ((START + 1 - 50) * PERIOD_NS / MILLISECOND) as u64);
    assert_eq!(commands.order, RequestOrder { command_issue_ms: 7000, program_issue_ms: 8000, start_ms });
    let effects =
        [Effect::Pending, Effect::Expired, Effect::Removed, Effect::Failed, Effect::InEffect(UTC_MAX / 50_000)];
    commands.receipts.iter_mut().zip(effects).for_each(|(receipt, effect)| receipt.effect = effect);
    let mut bytes = vec![0; get_state_size(1)];
    commands.encode(&mut bytes);
    assert_eq!(CommandState::decode(&bytes), Some(commands));
}
