//! Pins every bit of state and output, so that a build or a processor that computes differently fails here rather than
//! in a running cluster.

use quorumloop_controller::math;
use quorumloop_inverter::site::{Mode, UNKNOWN_STATE_SETPOINTS, channel};
use zerocopy::IntoBytes;

use crate::fixture::*;

const SPECIAL_READINGS: [f32; 9] = [
    f32::NAN,
    f32::from_bits(0xffa0_1234), // A signalling NaN with a sign and a payload.
    f32::INFINITY,
    f32::NEG_INFINITY,
    0.0,
    -0.0,
    f32::from_bits(1),
    f32::from_bits(0x807f_ffff),
    f32::MIN,
];

/// Runs events, skipped periods and lost state, and replaces one reading in every fourth period.
fn compute_run_digest(name: &str) -> u64 {
    let mut site = create_registered_loop(name, 3, 10.0);
    let initial_state = site.state.clone();
    let (mut digest, mut running_count) = (0u64, 0);
    for period in 0..20_000 {
        if period % 4000 == 500 {
            site.plant.start_event(quorumloop_inverter::EVENT_KINDS[period / 4000 % 4]);
        }
        if period % 997 == 0 {
            site.skip_period();
        }
        site.sample_plant();
        if period % 4 == 0 {
            site.readings[period / 4 % channel::COUNT] = SPECIAL_READINGS[period / 4 % SPECIAL_READINGS.len()];
        }
        let setpoints = site.execute_step().unwrap();
        digest = math::hash_bytes(
            &[&digest.to_le_bytes(), &site.state[..CONTROLLER_STATE_RANGE.end], setpoints.as_bytes()].concat(),
        );
        // Some replaced readings trip the site; restart it so that the rest of the run still covers the control law.
        if Mode::from_value(setpoints[2]).is_trip() && setpoints != UNKNOWN_STATE_SETPOINTS {
            site.state.clone_from(&initial_state);
            site.context.is_state_lost = true;
        } else {
            site.apply_setpoints(setpoints);
        }
        running_count += usize::from(get_mode(&site) == Mode::Run);
        site.finish_period();
    }
    assert!(running_count > 18_000, "only {running_count} periods in run mode");
    digest
}

/// After a deliberate change of the control law, update the digests and increase `VERSION` in `site.rs`.
#[test]
fn state_and_setpoints_match_the_golden_digests() {
    let digests = ["inverter", "droop", "inverter-50hz"].map(|name| format!("{:016x}", compute_run_digest(name)));
    assert_eq!(digests, ["bb753231d53997bd", "e96b72b31889f16a", "0194d24770ec5e39"]);
}

#[test]
fn setpoints_stay_within_the_ratings_for_arbitrary_readings() {
    let mut generator = fastrand::Rng::with_seed(1);
    for name in ["inverter", "droop-50hz"] {
        let mut site = create_registered_loop(name, 0, 1.0);
        run_periods(&mut site, 100, |_| {});
        let settled_state = site.state.clone();
        for _ in 0..20_000 {
            site.state.clone_from(&settled_state);
            site.sample_plant();
            for _ in 0..3 {
                site.readings[generator.usize(..channel::COUNT)] = f32::from_bits(generator.u32(..));
            }
            let setpoints = site.execute_step().unwrap();
            for (setpoint, magnitude_max) in setpoints.iter().zip([2500.0, 1210.0, 4.0, 100.0]) {
                assert!(setpoint.abs() <= magnitude_max, "{setpoints:?} from {:?}", site.readings);
            }
        }
    }
}
