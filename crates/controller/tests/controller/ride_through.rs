//! What an actuator holds in missed periods.

use quorumloop_controller::*;
use std::ops::RangeInclusive;

/// Has a power and a mode, of which 2 is a trip.
struct Follower;

impl Controller for Follower {
    type State = ();

    fn get_description(&self) -> Description {
        Description {
            name: "follower".into(),
            channels: vec![Channel::new("unused", "")],
            sources: vec![Source::new("meter", [0])],
            setpoints: vec![Setpoint::new("power", "kW", 0.0), Setpoint::new("mode", "", 0.0)],
            ..Description::default()
        }
    }

    fn get_initial_state(&self, _loop_id: u32) {}

    fn step(&self, _state: &mut (), _input: &Input, _setpoints: &mut [f32]) {}

    fn get_trip_range(&self, setpoint_index: usize) -> Option<RangeInclusive<f32>> {
        (setpoint_index == 1).then_some(2.0..=2.0)
    }
}

fn create_policy(settings: RideThroughSettings) -> Result<RideThrough, RideThroughError> {
    RideThrough::new(&settings, &Follower.get_description())
}

/// Returns the default policy after `applied`.
fn create_held(applied: [f32; 2]) -> HeldSetpoints {
    let mut held = HeldSetpoints::new(&Program::new(Follower).unwrap(), create_policy(Default::default()).ok());
    assert!(held.apply_setpoints(applied.into_iter()));
    held
}

#[test]
fn without_a_policy_the_first_miss_gives_the_safe_setpoints_and_nothing_latches() {
    let mut held = HeldSetpoints::new(&Program::new(Follower).unwrap(), None);
    held.apply_setpoints([100.0, 1.0].into_iter());
    held.note_misses(1);
    assert_eq!(held.get_values(), [0.0, 0.0]);
    held.note_misses(i64::MAX);
    assert!(!held.is_latched());
}

#[test]
fn the_policy_holds_then_ramps_then_latches_however_the_misses_are_grouped() {
    for (miss_count, expected, is_latched) in [
        (1, [100.0, 1.0], false),
        (25, [100.0, 1.0], false),
        (26, [98.0, 1.0], false),
        (74, [2.0, 1.0], false),
        (75, [0.0, 0.0], false),
        (499, [0.0, 0.0], false),
        (500, [0.0, 0.0], true),
    ] {
        let (mut singly, mut at_once) = (create_held([100.0, 1.0]), create_held([100.0, 1.0]));
        (0..miss_count).for_each(|_| singly.note_misses(1));
        at_once.note_misses(miss_count);
        for held in [singly, at_once] {
            assert_eq!((held.get_values(), held.is_latched()), (&expected[..], is_latched), "miss {miss_count}");
        }
    }
}

#[test]
fn an_application_restarts_the_count() {
    let mut held = create_held([100.0, 1.0]);
    held.note_misses(499);
    assert!(held.apply_setpoints([10.0, 1.0].into_iter()));
    held.note_misses(25);
    assert_eq!(held.get_values(), [10.0, 1.0]);
}

#[test]
fn the_latch_admits_only_a_trip_and_keeps_it_until_a_reset() {
    let mut held = create_held([100.0, 1.0]);
    held.note_misses(i64::MAX);
    for (agreed, is_applied) in [([10.0, 1.0], false), ([0.0, 1.0], false), ([0.0, 0.0], false), ([0.0, 2.0], true)] {
        assert_eq!(held.apply_setpoints(agreed.into_iter()), is_applied, "{agreed:?}");
    }
    assert!(!held.apply_setpoints([10.0, 1.0].into_iter()));
    held.note_misses(1);
    held.reset_latch();
    held.note_misses(1000);
    assert_eq!(held.get_values(), [0.0, 2.0]);
    assert!(held.apply_setpoints([10.0, 1.0].into_iter()));
}

/// Keeps the mode through a miss, and lowers the power by at most its field's value.
struct Keeper(f32);

impl Controller for Keeper {
    type State = ();

    fn get_description(&self) -> Description {
        Follower.get_description()
    }

    fn get_initial_state(&self, _loop_id: u32) {}

    fn step(&self, _state: &mut (), _input: &Input, _setpoints: &mut [f32]) {}

    fn get_trip_range(&self, setpoint_index: usize) -> Option<RangeInclusive<f32>> {
        Follower.get_trip_range(setpoint_index)
    }

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        held[0] = math::max(held[0] - self.0, declared[0]);
    }
}

#[test]
fn safe_setpoints_that_fall_in_steps_reach_their_end_under_a_policy() {
    let mut held = HeldSetpoints::new(&Program::new(Keeper(2.0)).unwrap(), create_policy(Default::default()).ok());
    assert!(held.apply_setpoints([100.0, 1.0].into_iter()));
    (0..75).for_each(|_| held.note_misses(1));
    assert_eq!(held.get_values(), [0.0, 1.0]);
}

#[test]
fn the_final_safe_setpoints_are_the_end_of_their_steps() {
    for (step, expected_power) in [(0.0, 100.0), (0.001, 0.0), (2.0, 0.0)] {
        let mut held = [100.0, 1.0];
        Program::new(Keeper(step)).unwrap().write_final_safe_setpoints(&mut held);
        assert_eq!(held, [expected_power, 1.0], "step={step}");
    }
}

/// Lowers the power by 1 kW per miss, and gives the safe mode only once the power is 0.
struct SlowRamp;

impl Controller for SlowRamp {
    type State = ();

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        if held[0] >= 1.0 {
            held[0] -= 1.0;
        } else {
            held.copy_from_slice(declared);
        }
    }

    fn get_description(&self) -> Description {
        Follower.get_description()
    }

    fn get_initial_state(&self, _loop_id: u32) {}

    fn step(&self, _state: &mut (), _input: &Input, _setpoints: &mut [f32]) {}
}

#[test]
fn the_final_safe_setpoints_include_the_steps_after_a_long_ramp() {
    let mut held = [1000.0, 1.0];
    Program::new(SlowRamp).unwrap().write_final_safe_setpoints(&mut held);
    assert_eq!(held, [0.0, 0.0]);
}

#[test]
fn a_trip_passes_the_latch_without_the_power_whatever_is_kept_or_ramped() {
    for names in [&[][..], &["power"], &["power", "mode"]] {
        let create_keeper = |step| Program::new(Keeper(step));
        let programs = [(Program::new(Follower), 0.0), (create_keeper(100.0), 0.0), (create_keeper(0.0), 5.0)];
        for (program, expected_power) in programs.map(|(program, power)| (program.unwrap(), power)) {
            let ramped_setpoints = Some(names.iter().map(ToString::to_string).collect());
            let policy = create_policy(RideThroughSettings { ramped_setpoints, ..Default::default() }).unwrap();
            let mut held = HeldSetpoints::new(&program, Some(policy));
            assert!(held.apply_setpoints([5.0, 1.0].into_iter()));
            held.note_misses(500);
            assert!(!held.apply_setpoints([100.0, 2.0].into_iter()), "{names:?}");
            held.note_misses(1);
            assert_eq!(held.get_values(), [expected_power, 2.0], "{names:?}");
        }
    }
}

#[test]
fn a_trip_is_kept_in_every_phase() {
    let mut held = create_held([0.0, 2.0]);
    for _ in 0..600 {
        held.note_misses(1);
        assert_eq!(held.get_values(), [0.0, 2.0]);
    }
}

#[test]
fn misses_before_the_first_application_do_not_latch() {
    let mut held = HeldSetpoints::new(&Program::new(Follower).unwrap(), create_policy(Default::default()).ok());
    held.note_misses(10_000);
    assert!(held.apply_setpoints([10.0, 1.0].into_iter()));
}

#[test]
fn invalid_settings_are_named() {
    let default = RideThroughSettings::default;
    for (settings, expected) in [
        (RideThroughSettings { ramp_until_miss: 25, ..default() }, "ramp_until_miss = 25 is out of range"),
        (RideThroughSettings { latch_at_miss: 74, ..default() }, "latch_at_miss = 74 is out of range"),
        (RideThroughSettings { ramped_setpoints: Some(vec!["speed".into()]), ..default() }, "lists \"speed\""),
    ] {
        let error = create_policy(settings).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

/// Has one setpoint, whose values in `kept_range` it keeps through a miss.
#[derive(Clone, Debug)]
struct RangeKeeper {
    setpoint: Setpoint,
    kept_range: RangeInclusive<f32>,
    trip_range: Option<RangeInclusive<f32>>,
}

impl RangeKeeper {
    fn new(unit: &str, safe_value: f32, kept_range: RangeInclusive<f32>) -> Self {
        Self { setpoint: Setpoint::new("value", unit, safe_value), kept_range, trip_range: None }
    }

    /// Latches at the safe value, and returns what is held after each of `agreed_values`.
    fn list_latched_values(&self, is_ramped: bool, agreed_values: &[f32]) -> Vec<f32> {
        let ramped_setpoints = Some(Vec::from_iter(is_ramped.then(|| "value".into())));
        let settings = RideThroughSettings { ramped_setpoints, ..Default::default() };
        let policy = RideThrough::new(&settings, &self.get_description()).unwrap();
        let mut held = HeldSetpoints::new(&Program::new(self.clone()).unwrap(), Some(policy));
        assert!(held.apply_setpoints([self.setpoint.safe_value].into_iter()));
        held.note_misses(i64::MAX);
        let apply_value = |&value| {
            held.apply_setpoints([value].into_iter());
            held.note_misses(1);
            held.get_values()[0]
        };
        agreed_values.iter().map(apply_value).collect()
    }
}

impl Controller for RangeKeeper {
    type State = ();

    fn get_description(&self) -> Description {
        Description { setpoints: vec![self.setpoint.clone()], ..Follower.get_description() }
    }

    fn get_trip_range(&self, _setpoint_index: usize) -> Option<RangeInclusive<f32>> {
        self.trip_range.clone()
    }

    fn get_initial_state(&self, _loop_id: u32) {}

    fn step(&self, _state: &mut (), _input: &Input, _setpoints: &mut [f32]) {}

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        held[0] = if self.kept_range.contains(&held[0]) { held[0] } else { declared[0] };
    }
}

#[test]
fn the_latch_lowers_a_kept_limit_and_never_raises_it() {
    for (kept_max, is_ramped) in [(50.0, true), (90.0, true), (100.0, false)] {
        let limit = RangeKeeper { trip_range: Some(0.0..=kept_max), ..RangeKeeper::new("%", 100.0, 0.0..=kept_max) };
        let values = limit.list_latched_values(is_ramped, &[40.0, 20.0, 40.0, 0.0]);
        assert_eq!(values, [40.0, 20.0, 20.0, 0.0], "kept_max={kept_max}");
    }
}

#[test]
fn the_latch_refuses_a_kept_quantity_with_or_without_a_unit() {
    for (unit, safe_value, is_ramped, agreed) in
        [("", 0.0, true, 1.0), ("", 0.0, false, 0.8), ("kW", 0.0, false, 80.0), ("%", 100.0, true, 30.0)]
    {
        let values = RangeKeeper::new(unit, safe_value, UNLIMITED_RANGE).list_latched_values(is_ramped, &[agreed]);
        assert_eq!(values, [safe_value], "agreed={agreed}");
    }
}

#[test]
fn only_a_value_within_the_trip_range_passes_the_latch() {
    let contactor = RangeKeeper { trip_range: Some(EMPTY_RANGE), ..RangeKeeper::new("", 0.0, UNLIMITED_RANGE) };
    assert_eq!(contactor.list_latched_values(false, &[1.0]), [0.0]);
    let limit = RangeKeeper { trip_range: Some(0.0..=30.0), ..RangeKeeper::new("%", 100.0, UNLIMITED_RANGE) };
    assert_eq!(limit.list_latched_values(true, &[40.0, 30.0]), [100.0, 30.0]);
}

#[test]
fn a_declared_trip_replaces_a_lower_kept_mode_but_no_lower_limit() {
    for (unit, expected) in [("", 2.0), ("%", 1.0)] {
        let controller = RangeKeeper { trip_range: Some(2.0..=2.0), ..RangeKeeper::new(unit, 3.0, UNLIMITED_RANGE) };
        let policy = RideThrough::new(&Default::default(), &controller.get_description()).unwrap();
        let mut held = HeldSetpoints::new(&Program::new(controller).unwrap(), Some(policy));
        assert!(held.apply_setpoints([1.0].into_iter()));
        held.note_misses(i64::MAX);
        held.apply_setpoints([2.0].into_iter());
        assert_eq!(held.get_values(), [expected], "unit={unit:?}");
    }
}

#[test]
fn a_trip_of_a_mode_replaces_a_lower_one_below_the_safe_value() {
    for (unit, is_ramped, expected) in [("", false, 2.0), ("", true, 1.0), ("%", false, 1.0)] {
        let controller = RangeKeeper { trip_range: Some(1.0..=2.0), ..RangeKeeper::new(unit, 3.0, UNLIMITED_RANGE) };
        assert_eq!(controller.list_latched_values(is_ramped, &[1.0, 2.0]), [1.0, expected], "unit={unit:?}");
    }
}
