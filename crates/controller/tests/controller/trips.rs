//! What a controller must declare about its trips, and what an actuator and a step make of that.

use quorumloop_controller::*;
use std::ops::RangeInclusive;
use zerocopy::IntoBytes;

const UNKNOWN_STATE: [f32; 2] = [0.0, 3.0];

/// Has a power and a mode. Its step outputs the age of the mode's feedback as the power.
#[derive(Clone, Debug)]
struct Breaker {
    kept_modes: RangeInclusive<f32>,
    trip_range: Option<RangeInclusive<f32>>,
    trip_setpoints: Option<[f32; 2]>,
    unknown_state: Option<[f32; 2]>,
}

const BREAKER: Breaker = Breaker {
    kept_modes: EMPTY_RANGE,
    trip_range: Some(2.0..=3.0),
    trip_setpoints: Some([0.0, 2.0]),
    unknown_state: Some(UNKNOWN_STATE),
};

impl Controller for Breaker {
    type State = ();

    fn get_description(&self) -> Description {
        Description {
            name: "breaker".into(),
            channels: vec![Channel::new_feedback("applied_mode", "", 1)],
            sources: vec![Source::new("meter", [0])],
            setpoints: vec![Setpoint::new("power", "kW", 0.0), Setpoint::new("mode", "", 0.0)],
            ..Description::default()
        }
    }

    fn get_initial_state(&self, _loop_id: u32) {}

    fn step(&self, _state: &mut (), input: &Input, setpoints: &mut [f32]) {
        setpoints[0] = input.get_age(0).into();
    }

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        assert!(held[0] >= 0.0, "the test lets this function fail");
        (held[0], held[1]) = (declared[0], if self.kept_modes.contains(&held[1]) { held[1] } else { declared[1] });
    }

    fn get_trip_range(&self, setpoint_index: usize) -> Option<RangeInclusive<f32>> {
        self.trip_range.clone().filter(|_| setpoint_index == 1)
    }

    fn get_trip_setpoints(&self) -> Option<Vec<f32>> {
        self.trip_setpoints.map(Vec::from)
    }

    fn get_unknown_state_setpoints(&self) -> Option<Vec<f32>> {
        self.unknown_state.map(Vec::from)
    }
}

fn create_actuator(has_policy: bool) -> HeldSetpoints {
    let policy = RideThrough::new(&Default::default(), &BREAKER.get_description()).unwrap();
    HeldSetpoints::new(&Program::new(BREAKER).unwrap(), has_policy.then_some(policy))
}

#[test]
fn a_controller_that_leaves_its_trips_to_inference_is_refused() {
    let undeclared = Breaker { trip_range: None, trip_setpoints: None, unknown_state: None, ..BREAKER };
    for (controller, expected_error) in [
        (BREAKER, None),
        (undeclared.clone(), None),
        (Breaker { kept_modes: 2.0..=2.0, ..undeclared.clone() }, Some("keeps values of setpoint \"mode\"")),
        (Breaker { kept_modes: UNLIMITED_RANGE, trip_range: Some(EMPTY_RANGE), ..undeclared }, None),
        (Breaker { trip_setpoints: None, ..BREAKER }, Some("the value 0, which would end its trips")),
        (Breaker { trip_setpoints: Some([0.0, 1.0]), ..BREAKER }, Some("the value 1, which would end its trips")),
        (Breaker { trip_range: None, unknown_state: None, ..BREAKER }, Some("the value 2, which a miss would end")),
        (Breaker { trip_range: Some(EMPTY_RANGE), unknown_state: None, ..BREAKER }, None),
        (Breaker { unknown_state: None, ..BREAKER }, Some("Implement get_unknown_state_setpoints")),
        (Breaker { unknown_state: Some([0.0, 2.0]), ..BREAKER }, Some("could not tell them apart")),
        (Breaker { unknown_state: Some([-0.0, 0.0]), ..BREAKER }, Some("could not tell them apart")),
    ] {
        let reason = Program::new(controller.clone()).unwrap().check_trips().err().map(|error| error.reason);
        assert_eq!(reason.is_some(), expected_error.is_some(), "{controller:?}: {reason:?}");
        assert!(reason.unwrap_or_default().contains(expected_error.unwrap_or_default()), "{controller:?}");
    }
    let error = Program::new(Breaker { unknown_state: Some([0.0, f32::NAN]), ..BREAKER }).unwrap_err();
    assert!(error.reason.contains("the unknown-state setpoints are [0.0, NaN]"), "{error}");
}

#[test]
fn a_trip_outlasts_misses_although_write_safe_setpoints_drops_it_or_fails() {
    for power in [5.0, -5.0] {
        let mut actuator = create_actuator(false);
        assert!(actuator.apply_setpoints([power, 2.0].into_iter()));
        actuator.note_misses(1);
        assert_eq!(actuator.get_values(), [0.0, 2.0], "power={power}");
    }
}

#[test]
fn a_new_actuator_holds_the_unknown_state_setpoints_until_it_applies_others() {
    let mut actuator = create_actuator(true);
    for _ in 0..2 {
        actuator.note_misses(i64::MAX);
        assert_eq!((actuator.get_values(), actuator.is_state_unknown()), (&UNKNOWN_STATE[..], true));
        assert!(actuator.apply_setpoints(UNKNOWN_STATE.into_iter()));
    }
    assert!(actuator.apply_setpoints([5.0, 1.0].into_iter()));
    assert!(!actuator.is_state_unknown());
}

#[test]
fn unknown_state_setpoints_are_misses_that_follow_the_policy_and_never_latch() {
    for (applied, expected) in [([100.0, 1.0], [0.0, 0.0]), ([100.0, 2.0], [0.0, 2.0])] {
        let mut actuator = create_actuator(true);
        assert!(actuator.apply_setpoints(applied.into_iter()));
        for miss_count in 1..1000 {
            assert!(!actuator.apply_setpoints(UNKNOWN_STATE.into_iter()));
            actuator.note_misses(1);
            assert_eq!(actuator.get_values() == applied, miss_count <= 25, "miss_count={miss_count}");
        }
        assert_eq!((actuator.get_values(), actuator.is_latched()), (&expected[..], false));
    }
}

#[test]
fn under_the_latch_the_mode_of_the_unknown_state_replaces_no_other_trip() {
    let mut actuator = create_actuator(true);
    assert!(actuator.apply_setpoints([5.0, 1.0].into_iter()));
    actuator.note_misses(i64::MAX);
    for (agreed_mode, expected_mode) in [(3.0, 3.0), (2.0, 2.0), (3.0, 2.0)] {
        actuator.apply_setpoints([1.0, agreed_mode].into_iter());
        actuator.note_misses(1);
        assert_eq!(actuator.get_values(), [0.0, expected_mode]);
    }
}

#[test]
fn feedback_counts_only_once_it_cannot_be_older_than_the_lost_state() {
    let without_trips = Breaker { trip_range: None, unknown_state: None, ..BREAKER };
    for (controller, first_counted_period) in [(BREAKER, 100 + FEEDBACK_AGE_MAX), (without_trips, 100)] {
        let program = Program::new(controller).unwrap();
        let (mut state, mut setpoints) = (vec![0; program.get_state_size()], [0.0; 2]);
        program.write_initial_state(0, &mut state);
        for period in 100..120 {
            let (previous_period, is_state_lost) = (period - 1, period == 100);
            let context = StepContext { period, previous_period, is_state_lost, period_ns: 2_000_000, loop_id: 0 };
            program.execute_step(&context, &[1.0_f32.as_bytes()], &mut state, &mut setpoints).unwrap();
            let expected_age = if period < first_counted_period { AGE_UNKNOWN } else { 0 };
            assert_eq!(setpoints[0], f32::from(expected_age), "period={period}");
        }
    }
}
