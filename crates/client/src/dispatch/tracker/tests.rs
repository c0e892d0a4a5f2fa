use super::*;
use crate::dispatch::request;
use quorumloop_controller::CommandValues;
use quorumloop_controller::LoopTime;
use quorumloop_controller::commands::Entry;
use quorumloop_controller::commands::{CommandState, Target};

const TIMING: Timing = Timing { period_ns: 2_000_000, delay_bound_ns: 200_000, sensor_delay_ns: 0 };
const PERIOD: Period = 1_000_000;
/// The first period of an attempt that is signed in [`PERIOD`].
const FIRST_PERIOD: Period = PERIOD + 125;
const LATER: Duration = Duration::from_secs(60);

fn create_view(certified: &CommandState, saved: &CommandState, period: Period) -> Option<LoopView> {
    Some(LoopView {
        period,
        is_epoch_start: false,
        member_generation: 0,
        last_executed_change: None,
        saved_epochs: vec![1],
        time: LoopTime::default(),
        certified: certified.clone(),
        saved: Some(saved.clone().into()),
    })
}

fn create_request() -> Request {
    Request::Command(request::Command { values: [1.0].into_iter().collect(), ..request::Command::default() })
}

fn start_attempt(tracker: &mut Tracker, now: Instant) {
    let loop_time = TIMING.get_tick(PERIOD);
    let time = SigningTime {
        timing: TIMING,
        started_at: now,
        now,
        loop_time,
        is_precise: true,
        wall_time: loop_time,
        utc: None,
    };
    tracker.start_attempt(&time, 1, false);
}

/// Returns a tracker whose first attempt is for the default state, and that attempt.
fn create_tracker(request: Request, now: Instant) -> (Tracker, Command) {
    let mut tracker = Tracker::new(request, 7, TIMING, Default::default(), now);
    store_states(&mut tracker, 0..4, &CommandState::default(), PERIOD, now);
    start_attempt(&mut tracker, now);
    let command = tracker.find_submission(0).unwrap().clone();
    (tracker, command)
}

fn store_states(
    tracker: &mut Tracker,
    replicas: std::ops::Range<usize>,
    state: &CommandState,
    period: Period,
    now: Instant,
) {
    replicas.for_each(|replica| tracker.store_state(replica, create_view(state, state, period), now));
}

fn apply_command(state: &mut CommandState, command: &Command) {
    let step = StepTime { period: FIRST_PERIOD, period_ns: TIMING.period_ns };
    state.apply_command(command, &mut LoopTime::default(), step).unwrap();
}

/// Returns the state after other clients' commands with `actions`.
fn apply_actions(mut state: CommandState, actions: &[Action]) -> CommandState {
    for (action, id) in actions.iter().cloned().zip(100..) {
        let command = Command::from_action(id, FIRST_PERIOD..=FIRST_PERIOD, action);
        let command = Command { is_operator_request: true, signer: 1, base: Some(state.get_base()), ..command };
        apply_command(&mut state, &command);
    }
    state
}

fn find_outcome(tracker: &mut Tracker, now: Instant) -> Option<Outcome> {
    tracker.update_result(now);
    tracker.result.clone().map(|result| result.outcome)
}

#[test]
fn a_delayed_request_is_refused_only_after_a_later_one_that_replaces_it() {
    let (now, issued_at, hash) = (Instant::now(), TIMING.get_tick(PERIOD - 100), Default::default());
    let (issue_ms, future_ms) = (issued_at as u64 / 1_000_000, 1 << 41);
    for (request, command_issue_ms, program_issue_ms, change_period, is_refused) in [
        (create_request(), issue_ms - 1, issue_ms + 1, PERIOD - 5, false),
        (create_request(), issue_ms + 1, 0, PERIOD - 5, true),
        (create_request(), issue_ms + 1, 0, PERIOD - 500, true),
        (create_request(), future_ms, 0, PERIOD - 500, false),
        (create_request(), future_ms, 0, PERIOD - 5, true),
        (Request::Switch { hash, previous: hash }, issue_ms + 1, issue_ms - 1, PERIOD - 5, false),
        (Request::Switch { hash, previous: hash }, 0, issue_ms + 1, PERIOD - 5, true),
        (Request::Reset, issue_ms - 1, 0, PERIOD - 100, false),
        (Request::Reset, issue_ms - 1, 0, PERIOD - 99, true),
        (Request::Reset, issue_ms + 1, 0, PERIOD - 5, true),
        (Request::Trip, issue_ms + 1, 0, PERIOD - 5, false),
    ] {
        let order = commands::RequestOrder { command_issue_ms, program_issue_ms, start_ms: 0 };
        let state = CommandState { change_period, order, is_tripped: request == Request::Reset, ..Default::default() };
        let mut tracker =
            Tracker::new(request.clone(), issue_ms << RANDOM_ID_BIT_COUNT, TIMING, Default::default(), now);
        tracker.issued_at = Some(issued_at);
        store_states(&mut tracker, 0..4, &state, PERIOD, now);
        start_attempt(&mut tracker, now);
        assert_eq!(tracker.result.is_some(), is_refused, "{request:?}, {order:?}, change_period={change_period}");
    }
}

#[test]
fn a_command_that_starts_after_its_time_reports_by_how_many_periods() {
    for (start_period, expected) in [(FIRST_PERIOD, None), (PERIOD + 1, Some(3)), (PERIOD - 10, Some(14))] {
        let (now, mut state, loop_time) = (Instant::now(), CommandState::default(), TIMING.get_tick(PERIOD));
        let activation = request::Activation::Time(TIMING.get_tick(start_period));
        let request = request::Command { values: [1.0].into_iter().collect(), activation, ..Default::default() };
        let mut tracker = Tracker::new(Request::Command(request), 7, TIMING, Default::default(), now);
        store_states(&mut tracker, 0..4, &state, PERIOD, now);
        let (wall_time, utc) = (loop_time, Some(loop_time));
        let time = SigningTime { timing: TIMING, started_at: now, now, loop_time, is_precise: true, wall_time, utc };
        tracker.start_attempt(&time, 1, false);
        let command = tracker.find_submission(0).unwrap();
        let step = StepTime { period: *command.periods.start(), period_ns: TIMING.period_ns };
        state.apply_command(command, &mut LoopTime::default(), step).unwrap();
        store_states(&mut tracker, 0..4, &state, FIRST_PERIOD, now);
        assert_eq!(find_outcome(&mut tracker, now), Some(Outcome::InEffect { period: step.period }));
        assert_eq!(tracker.result.unwrap().late_period_count, expected, "start_period={start_period}");
    }
}

#[test]
fn the_three_reports_of_a_success_are_of_one_generation_of_the_members() {
    let now = Instant::now();
    let ((mut tracker, command), mut state) = (create_tracker(create_request(), now), CommandState::default());
    apply_command(&mut state, &command);
    let outcomes = [(0, 0), (1, 4), (2, 4), (0, 4)].map(|(replica, member_generation)| {
        assert!(tracker.find_poll_time(replica, now).is_some());
        let view = create_view(&state, &state, FIRST_PERIOD).map(|view| LoopView { member_generation, ..view });
        tracker.store_state(replica, view, now);
        find_outcome(&mut tracker, now)
    });
    assert!(matches!(outcomes, [None, None, None, Some(Outcome::InEffect { .. })]), "{outcomes:?}");
}

#[test]
fn the_three_reports_of_a_success_are_of_one_epoch() {
    let now = Instant::now();
    let ((mut tracker, command), mut first) = (create_tracker(create_request(), now), CommandState::default());
    apply_command(&mut first, &command);
    let reports = [(0, 1), (1, 2), (2, 1), (3, 3), (2, 3), (0, 3)];
    let outcomes = reports.map(|(replica, epoch)| {
        assert!(tracker.find_poll_time(replica, now).is_some());
        let view = create_view(&first, &first, FIRST_PERIOD).map(|view| LoopView { saved_epochs: vec![epoch], ..view });
        tracker.store_state(replica, view, now);
        find_outcome(&mut tracker, now)
    });
    assert_eq!(outcomes.iter().position(Option::is_some), Some(reports.len() - 1), "{outcomes:?}");
    assert!(matches!(outcomes.last(), Some(Some(Outcome::InEffect { .. }))), "{outcomes:?}");
}

#[test]
fn disks_that_lag_by_epochs_confirm_a_command_that_their_replicas_have_held_in_one() {
    for (last_epochs, is_confirmed) in [(vec![2, 5], true), (vec![1, 5], false)] {
        let now = Instant::now();
        let ((mut tracker, command), mut saved) = (create_tracker(create_request(), now), CommandState::default());
        apply_command(&mut saved, &command);
        let certified = CommandState { epoch: FIRST_PERIOD + 100, ..saved.clone() };
        for (replica, saved_epochs) in [vec![1, 2, 3], vec![2, 4], last_epochs].into_iter().enumerate() {
            let view = create_view(&certified, &saved, certified.epoch);
            tracker.store_state(replica, view.map(|view| LoopView { saved_epochs, is_epoch_start: true, ..view }), now);
        }
        assert_eq!(matches!(find_outcome(&mut tracker, now), Some(Outcome::InEffect { .. })), is_confirmed);
    }
}

#[test]
fn success_needs_three_replicas_that_have_saved_the_effect() {
    for (certified_count, saved_count) in [(1, 1), (2, 2), (4, 2), (3, 3)] {
        let now = Instant::now();
        let ((mut tracker, command), mut state) = (create_tracker(create_request(), now), CommandState::default());
        apply_command(&mut state, &command);
        for replica in 0..certified_count {
            let saved = if replica < saved_count { &state } else { &CommandState::default() };
            tracker.store_state(replica, create_view(&state, saved, FIRST_PERIOD), now);
        }
        match (saved_count, [now, now + LATER].map(|now| find_outcome(&mut tracker, now))) {
            (1, [None, Some(Outcome::Unconfirmed { .. })])
            | (2, [None, Some(Outcome::Unsaved { period: FIRST_PERIOD, .. })])
            | (3, [Some(Outcome::InEffect { period: FIRST_PERIOD }), _]) => {}
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn an_attempt_is_repeated_only_if_two_replicas_prove_that_no_step_accepts_it() {
    let cancellations = vec![Action::CancelPending; 9];
    for (action_count, period, replica_count, is_repeated) in [
        (1, FIRST_PERIOD, 1, false),
        (1, FIRST_PERIOD, 2, true),
        (8, FIRST_PERIOD, 2, true),
        (9, FIRST_PERIOD + 5000, 4, false),
        (0, FIRST_PERIOD + 998, 4, false),
        (0, FIRST_PERIOD + 999, 2, true),
    ] {
        let now = Instant::now();
        let (mut tracker, _) = create_tracker(create_request(), now);
        let state = apply_actions(CommandState::default(), &cancellations[..action_count]);
        store_states(&mut tracker, 0..replica_count, &state, period, now);
        assert_eq!(
            (find_outcome(&mut tracker, now), tracker.is_reading()),
            (None, is_repeated),
            "{action_count}, {period}"
        );
        assert!(is_repeated || matches!(find_outcome(&mut tracker, now + LATER), Some(Outcome::Unconfirmed { .. })));
    }
}

#[test]
fn only_a_trip_is_repeated_after_another_trip() {
    for (request, actions) in [
        (create_request(), &[Action::Trip, Action::Reset][..]),
        (Request::Reset, &[Action::Trip]),
        (Request::Trip, &[Action::Trip, Action::Reset]),
    ] {
        let now = Instant::now();
        let (mut tracker, _) = create_tracker(request.clone(), now);
        store_states(&mut tracker, 0..4, &apply_actions(CommandState::default(), actions), FIRST_PERIOD, now);
        tracker.update_result(now);
        start_attempt(&mut tracker, now);
        let expected = Outcome::Refused { replies: vec!["an operator's trip has intervened".into()] };
        assert_eq!(find_outcome(&mut tracker, now), (request != Request::Trip).then_some(expected));
    }
}

#[test]
fn a_base_needs_three_replicas_at_once_or_two_after_a_timeout() {
    for (replica_count, expected) in [(1, [false, false]), (2, [false, true]), (3, [true, true])] {
        let now = Instant::now();
        let mut tracker = Tracker::new(create_request(), 7, TIMING, Default::default(), now);
        store_states(&mut tracker, 0..replica_count, &CommandState::default(), PERIOD, now);
        store_states(&mut tracker, 3..4, &apply_actions(CommandState::default(), &[Action::Trip]), PERIOD + 9, now);
        let bases =
            [now, now + BATCHING_TIMEOUT].map(|now| tracker.find_base(now).map(|base| base.certified.is_tripped));
        assert_eq!(bases, expected.map(|has_base| has_base.then_some(false)));
    }
}

#[test]
fn refusals_for_a_reason_that_can_pass_are_final_only_once_no_replay_can_put_the_command_in_force() {
    for (is_invalid, refusal_count) in [(false, 3), (false, 4), (true, 3)] {
        let now = Instant::now();
        let (mut tracker, command) = create_tracker(create_request(), now);
        let refusal = Refusal { is_invalid, ..Refusal::default() };
        (0..refusal_count).for_each(|replica| tracker.store_answer(replica, Some(refusal.clone())));
        (refusal_count..4)
            .for_each(|it| tracker.store_failure(it, Failure { is_port_closed: true, ..Failure::default() }));
        assert_eq!(find_outcome(&mut tracker, now).is_some(), is_invalid);
        store_states(&mut tracker, 0..3, &CommandState::default(), *command.periods.end(), now);
        assert!(matches!(find_outcome(&mut tracker, now), Some(Outcome::Refused { .. })));
    }
}

#[test]
fn no_outcome_but_unsaved_and_unconfirmed_is_reported_before_three_replicas_have_saved_it() {
    for (effect, saved_count) in
        [Effect::Pending, Effect::Expired, Effect::Removed].map(|it| [(it, 2), (it, 3)]).concat()
    {
        let now = Instant::now();
        let ((mut tracker, command), mut state) = (create_tracker(create_request(), now), CommandState::default());
        state.receipts.push(commands::Receipt { id: command.compute_receipt_id(), effect });
        for replica in 0..4 {
            let saved = if replica < saved_count { &state } else { &CommandState::default() };
            tracker.store_state(replica, create_view(&state, saved, FIRST_PERIOD), now);
        }
        assert!(effect != Effect::Pending || tracker.find_poll_time(0, now).is_some());
        tracker.update_result(now);
        match (effect, saved_count, find_outcome(&mut tracker, now + LATER).unwrap()) {
            (_, 2, Outcome::Unconfirmed { .. })
            | (Effect::Pending, 3, Outcome::Pending { .. })
            | (Effect::Expired, 3, Outcome::Expired)
            | (Effect::Removed, 3, Outcome::Cancelled) => {}
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn after_a_new_epoch_a_command_is_signed_again_only_if_no_lost_step_can_have_got_it() {
    for (epoch, denial_count, is_repeated) in
        [(FIRST_PERIOD, 0, true), (FIRST_PERIOD + 1, 3, false), (FIRST_PERIOD + 1, 4, true)]
    {
        let (now, state) = (Instant::now(), CommandState { epoch, ..CommandState::default() });
        let (mut tracker, _) = create_tracker(create_request(), now);
        for replica in 0..4 {
            let last_executed_change = Some(if replica < denial_count { PERIOD } else { FIRST_PERIOD });
            let view = create_view(&state, &state, epoch + 16).map(|view| LoopView { last_executed_change, ..view });
            tracker.store_answer(replica, None);
            tracker.store_state(replica, view, now);
        }
        tracker.update_result(now);
        assert_eq!(tracker.is_reading(), is_repeated);
        assert!(is_repeated || matches!(find_outcome(&mut tracker, now + LATER), Some(Outcome::Unconfirmed { .. })));
    }
}

#[test]
fn only_a_trip_is_signed_at_once_for_a_loop_that_has_stalled() {
    for request in [create_request(), Request::Trip] {
        let now = Instant::now();
        let mut tracker = Tracker::new(request.clone(), 7, TIMING, Default::default(), now);
        store_states(&mut tracker, 0..4, &CommandState::default(), PERIOD - 500, now);
        start_attempt(&mut tracker, now);
        assert_eq!(tracker.find_submission(0).is_some(), request == Request::Trip);
    }
}

#[test]
fn a_trip_is_sent_again_to_a_replica_whose_state_lacks_it() {
    let now = Instant::now();
    let (mut tracker, _) = create_tracker(Request::Trip, now);
    tracker.store_answer(0, None);
    let has_submissions = [now, now + RESUBMISSION_INTERVAL].map(|now| {
        store_states(&mut tracker, 0..1, &CommandState::default(), FIRST_PERIOD, now);
        tracker.find_submission(0).is_some()
    });
    assert_eq!(has_submissions, [false, true]);
}

/// Returns a tracker that has planned a command with `activation` for `state`, on a loop whose timeline is UTC.
fn plan_timed_command(activation: Activation, state: &CommandState) -> Tracker {
    let (now, mut time) = (Instant::now(), LoopTime::default());
    time.set_time((PERIOD, TIMING.get_tick(PERIOD)), PERIOD, TIMING.period_ns, false).unwrap();
    let request = request::Command { values: [1.0].into_iter().collect(), activation, ..Default::default() };
    let mut tracker = Tracker::new(Request::Command(request), 7, TIMING, Default::default(), now);
    for replica in 0..4 {
        tracker.store_state(replica, create_view(state, state, PERIOD).map(|view| LoopView { time, ..view }), now);
    }
    start_attempt(&mut tracker, now);
    tracker
}

#[test]
fn a_command_whose_start_has_passed_does_not_replace_one_with_a_later_start() {
    let start = TIMING.get_tick(PERIOD - 1000);
    for (other_period, is_refused) in [(PERIOD - 2000, false), (PERIOD - 1000, false), (PERIOD - 500, true)] {
        // The loop has been down at both times.
        let pending = [Entry { start: Some(TIMING.get_tick(other_period)), ..Entry::default() }].into_iter().collect();
        let order = commands::RequestOrder { command_issue_ms: 1, ..Default::default() };
        let tracker =
            plan_timed_command(Activation::Time(start), &CommandState { pending, order, ..Default::default() });
        assert_eq!(tracker.result.is_some(), is_refused, "other_period={other_period}");
    }
}

#[test]
fn a_command_for_the_common_start_of_a_fleet_is_pending_only_if_the_loop_has_room() {
    for (pending_count, expected_period) in [(4, FIRST_PERIOD), (5, PERIOD + 1000)] {
        let entry = Entry { start: Some(TIMING.get_tick(2 * PERIOD)), ..Entry::default() };
        let state = CommandState { pending: std::iter::repeat_n(entry, pending_count).collect(), ..Default::default() };
        let tracker = plan_timed_command(Activation::CommonStart(TIMING.get_tick(PERIOD + 1000)), &state);
        assert_eq!(*tracker.find_submission(0).unwrap().periods.start(), expected_period);
    }
}

#[test]
fn a_trip_is_sent_although_a_scheduled_one_starts_before_it() {
    let (now, target) = (Instant::now(), Target { is_latching: true, ..Target::default() });
    let pending = [Entry { start: Some(1), target, ..Entry::default() }].into_iter().collect();
    let mut tracker = Tracker::new(Request::Trip, 7, TIMING, Default::default(), now);
    store_states(&mut tracker, 0..4, &CommandState { pending, ..CommandState::default() }, PERIOD, now);
    start_attempt(&mut tracker, now);
    assert!(tracker.find_submission(0).is_some(), "{:?}", tracker.result);
}

#[test]
fn a_command_that_lost_steps_may_have_got_is_not_reported_as_refused() {
    let now = Instant::now();
    let (mut tracker, _) = create_tracker(create_request(), now);
    let state = apply_actions(CommandState { epoch: FIRST_PERIOD + 1, ..CommandState::default() }, &[Action::Trip]);
    store_states(&mut tracker, 0..4, &state, FIRST_PERIOD, now);
    tracker.update_result(now);
    assert!(
        matches!(find_outcome(&mut tracker, now + LATER), Some(Outcome::Unconfirmed { .. })),
        "{:?}",
        tracker.result
    );
}

#[test]
fn only_a_trip_is_signed_at_once_for_the_state_from_which_an_epoch_starts() {
    let (now, state) = (Instant::now(), CommandState { epoch: PERIOD - 900, ..CommandState::default() });
    let create_tracker = |request| {
        let mut tracker = Tracker::new(request, 7, TIMING, Default::default(), now);
        let view = create_view(&state, &state, PERIOD).map(|view| LoopView { is_epoch_start: true, ..view });
        (0..4).for_each(|replica| tracker.store_state(replica, view.clone(), now));
        start_attempt(&mut tracker, now);
        tracker
    };
    assert!(create_tracker(Request::Trip).find_submission(0).is_some());
    let mut tracker = create_tracker(create_request());
    assert!(tracker.find_submission(0).is_none());
    // If every step fails, no other state follows.
    assert!(tracker.find_base(now + Duration::from_secs(1)).is_some());
    store_states(&mut tracker, 0..4, &CommandState { epoch: PERIOD + 1, ..state }, PERIOD + 16, now);
    start_attempt(&mut tracker, now);
    assert_eq!(tracker.find_submission(0).and_then(|command| command.base).map(|base| base.epoch), Some(PERIOD + 1));
}

#[test]
fn derived_values_are_those_at_the_start_and_the_attempt_ends_before_they_change() {
    let (now, mut time) = (Instant::now(), LoopTime::default());
    time.set_time((PERIOD, TIMING.get_tick(PERIOD)), PERIOD, TIMING.period_ns, false).unwrap();
    let [former_values, later_values] = [1.0, 2.0].map(|value| CommandValues::from_iter([value]));
    let create_entry = |values: &CommandValues, start| Entry {
        start,
        target: Target { values: values.clone(), is_latching: false },
        ..Entry::default()
    };
    let last_period = FIRST_PERIOD + count_valid_periods(false, TIMING.period_ns) - 1;
    for (change_period, expected) in [
        (FIRST_PERIOD - 1, (&later_values, last_period)),
        (FIRST_PERIOD, (&later_values, last_period)),
        (FIRST_PERIOD + 1, (&former_values, FIRST_PERIOD)),
        (FIRST_PERIOD + 9, (&former_values, FIRST_PERIOD + 8)),
    ] {
        let change = time.find_utc(change_period, TIMING.period_ns).unwrap();
        let (mut command_state, mut schedule_state) = (CommandState::default(), CommandState::default());
        command_state.started.push(create_entry(&former_values, None));
        command_state.pending.push(create_entry(&later_values, Some(change)));
        let values = [Some(former_values.clone()), Some(later_values.clone())];
        let window = commands::RowWindow { times: [1, change, i64::MAX], values, kept_until: None };
        schedule_state.schedule = Some(commands::ScheduleState { window, has_own_rows: true, ..Default::default() });
        for state in [command_state, schedule_state] {
            let mut tracker = Tracker::new(create_request(), 7, TIMING, Default::default(), now);
            tracker.derived_request = Some(DerivedRequest {
                start_period: None,
                derive_command: Box::new(|state, time, _| {
                    let values = state.find_values_in_force(time.get_interval()).unwrap().clone();
                    Ok(Some(Derivation { values, duration: Duration::from_secs(60), is_renewal: false }))
                }),
            });
            for replica in 0..4 {
                let view = create_view(&state, &state, PERIOD).map(|view| LoopView { time, ..view });
                tracker.store_state(replica, view, now);
            }
            start_attempt(&mut tracker, now);
            let command = tracker.find_submission(0).unwrap();
            let values = &command.list_targets().next().unwrap().values;
            assert_eq!((values, *command.periods.end()), expected, "change_period={change_period}, {state:?}");
        }
    }
}
