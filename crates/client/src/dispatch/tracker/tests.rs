use super::*;
use crate::dispatch::request;
use quorumloop_controller::LoopTime;
use quorumloop_controller::commands::{CommandState, Entry, Target};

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
        let command =
            Command { id, signer: 1, base: Some(state.get_base()), periods: FIRST_PERIOD..=FIRST_PERIOD, action };
        apply_command(&mut state, &command);
    }
    state
}

fn find_outcome(tracker: &mut Tracker, now: Instant) -> Option<Outcome> {
    tracker.update_result(now);
    tracker.result.clone().map(|result| result.outcome)
}

#[test]
fn a_delayed_request_is_refused_only_after_a_higher_id_that_came_during_its_wait() {
    for (issue_period, last_id, is_refused) in [(PERIOD - 10, 6, false), (PERIOD - 10, 8, true), (PERIOD - 30, 6, true)]
    {
        let (now, mut state) = (Instant::now(), CommandState { change_period: PERIOD - 5, ..CommandState::default() });
        let receipts = [(u64::MAX, PERIOD - 20), (last_id, PERIOD - 5)];
        state.receipts.extend(receipts.map(|(id, period)| commands::Receipt { id, effect: Effect::InEffect(period) }));
        let mut tracker = Tracker::new(create_request(), 7, TIMING, Default::default(), now);
        tracker.issued_at = Some(TIMING.get_tick(issue_period));
        store_states(&mut tracker, 0..4, &state, PERIOD, now);
        start_attempt(&mut tracker, now);
        assert_eq!(tracker.result.is_some(), is_refused, "issue_period={issue_period}, last_id={last_id}");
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
fn three_refusals_are_final_only_if_the_fourth_replica_cannot_put_the_command_in_force() {
    for (is_invalid, is_port_closed, has_lost_response, is_refused) in [
        (false, false, false, false),
        (false, true, false, true),
        (false, true, true, false),
        (true, false, false, true),
    ] {
        let now = Instant::now();
        let (mut tracker, _) = create_tracker(create_request(), now);
        (0..3).for_each(|replica| tracker.store_answer(replica, Some(Refusal { is_invalid, ..Refusal::default() })));
        if has_lost_response {
            tracker.store_failure(0, Failure::default());
            tracker.store_answer(0, Some(Refusal::default()));
        }
        tracker.store_failure(3, Failure { is_port_closed, ..Failure::default() });
        assert_eq!(matches!(find_outcome(&mut tracker, now), Some(Outcome::Refused { .. })), is_refused);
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
    let state = apply_actions(CommandState { epoch: FIRST_PERIOD, ..CommandState::default() }, &[Action::Trip]);
    store_states(&mut tracker, 0..4, &state, FIRST_PERIOD, now);
    tracker.update_result(now);
    start_attempt(&mut tracker, now);
    assert!(matches!(find_outcome(&mut tracker, now), Some(Outcome::Unconfirmed { .. })), "{:?}", tracker.result);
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
            tracker.value_function =
                Some(Box::new(|state, time| Ok(state.find_values_in_force(time.get_interval()).unwrap().clone())));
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
