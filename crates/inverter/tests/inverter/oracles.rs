//! Compares the controller with OpenDER 2.2.0 and OSQP 1.1.3. `tests/oracles/generate.py` wrote the tables.

use quorumloop_controller::math;
use quorumloop_inverter::mpc::{HORIZON, Problem, Solver};
use quorumloop_inverter::settings::VoltageResponse;
use quorumloop_inverter::site::{Mode, channel};
use quorumloop_inverter::{Limits, Settings, Tracking};

use crate::fixture::*;

/// 0.2 % of the rated power. OpenDER has no inverter lag, and the plant's 20 ms cost up to 0.09 % in these cases.
const POWER_TOLERANCE_KW: f64 = 5.0;
/// The table has 9 decimals.
const MPC_TOLERANCE_PU: f64 = 1e-8;

fn parse_table<const COLUMN_COUNT: usize>(table: &str) -> Vec<[f64; COLUMN_COUNT]> {
    let parse_row =
        |row: &str| row.split(',').map(|cell| cell.parse().unwrap()).collect::<Vec<_>>().try_into().unwrap();
    let rows: Vec<_> = table.lines().skip(1).map(parse_row).collect();
    assert!(!rows.is_empty());
    rows
}

#[test]
fn droop_volt_var_and_volt_watt_match_opender() {
    for row in parse_table(include_str!("../oracles/opender_responses.csv")) {
        let [volt_var, volt_watt, dispatch_pu, voltage_pu, frequency_hz, period_count, active_kw, reactive_kvar] = row;
        for tracking in [Tracking::Predictive, Tracking::Proportional] {
            let mut site = create_settled_loop(Settings {
                tracking,
                volt_var: (volt_var == 1.0).then(VoltageResponse::new_volt_var),
                volt_watt: (volt_watt == 1.0).then(VoltageResponse::new_volt_watt),
                dispatch_ramp_pu_per_s: 5.0,
                ..Settings::new_ieee_1547()
            });
            site.command = Some(vec![2500.0 * dispatch_pu as f32, 0.0, Mode::Run.to_value()]);
            run_periods(&mut site, PERIODS_PER_S, impose_grid(1.0, 60.0));
            run_periods(&mut site, period_count as usize, impose_grid(voltage_pu, frequency_hz));
            site.sample_plant();
            let delivered = [channel::ACTIVE_POWER, channel::REACTIVE_POWER].map(|index| site.readings[index]);
            println!("{tracking:?} {row:?}: {delivered:?}");
            assert_near(delivered[0], active_kw, POWER_TOLERANCE_KW);
            assert_near(delivered[1], reactive_kvar, POWER_TOLERANCE_KW);
        }
    }
}

/// The tolerance is one period, because OpenDER sums floating-point time steps.
#[test]
fn trip_times_and_cessation_match_opender() {
    for row in parse_table(include_str!("../oracles/opender_trips.csv")) {
        let [voltage_pu, frequency_hz, has_ceased, expected_trip_period] = row;
        let mut site = create_settled_loop(Settings { tracking: Tracking::Proportional, ..Settings::new_ieee_1547() });
        run_periods(&mut site, 1, impose_grid(voltage_pu, frequency_hz));
        assert_eq!(get_mode(&site) == Mode::Cease, has_ceased == 1.0, "{row:?}");
        let trip_period = (2..=155_000).find(|_| {
            run_periods(&mut site, 1, impose_grid(voltage_pu, frequency_hz));
            get_mode(&site) == Mode::GridTrip
        });
        assert_near(trip_period.unwrap_or(0), expected_trip_period, 1.0);
    }
}

/// A trip, 330 s of normal grid, 120 s at another frequency, and 60 s of normal grid.
#[test]
fn the_return_to_service_matches_opender() {
    let rows = parse_table::<4>(include_str!("../oracles/opender_enter_service.csv"));
    for (name, case) in
        rows.chunk_by(|left, right| left[..2] == right[..2]).flat_map(|case| TRACKING_NAMES.map(|name| (name, case)))
    {
        let mut site = create_deployed_loop(name);
        site.context.period_ns = LONG_PERIOD_NS;
        set_command(&mut site, 2500.0 * case[0][0] as f32, Mode::Run);
        run_seconds(&mut site, 0.16, impose_grid(1.0, 56.0));
        let mut start_s = 0.0;
        for &[_, frequency_hz, time_s, expected_kw] in case {
            let frequency_hz = if (330.0..450.0).contains(&start_s) { frequency_hz } else { 60.0 };
            run_seconds(&mut site, time_s - start_s, impose_grid(1.0, frequency_hz));
            println!("{name} {frequency_hz} Hz {time_s} s: {}, expected {expected_kw}", get_power_kw(&site));
            assert_near(get_power_kw(&site), expected_kw, POWER_TOLERANCE_KW);
            start_s = time_s;
        }
    }
}

#[test]
fn mpc_matches_osqp() {
    for row in parse_table::<{ 7 + HORIZON }>(include_str!("../oracles/osqp.csv")) {
        let [period_us, power, previous_input, reference, lower, upper, step_max, expected_inputs @ ..] = row;
        let problem = Problem { power, previous_input, reference, input_limits: Limits { lower, upper }, step_max };
        let inputs = Solver::new(period_us as i64 * 1000).solve_problem(&problem);
        println!("{problem:?}: {inputs:?}, expected {expected_inputs:?}");
        for (input, expected_input) in inputs.into_iter().zip(expected_inputs) {
            assert_near(input, expected_input, MPC_TOLERANCE_PU);
        }
    }
}

/// The solver's iterates are optimal for their active set, so a feasible result is the optimum, and an infeasible one
/// means that it gave up.
#[test]
fn mpc_reaches_a_feasible_plan_within_its_pivot_limit() {
    let mut generator = fastrand::Rng::with_seed(1);
    for period_ns in [100_000, 500_000, 2_000_000, 5_000_000, 20_000_000, 1_000_000_000] {
        let (solver, step_max) = (Solver::new(period_ns), 5.0 * period_ns as f64 / 1e9);
        for _ in 0..100_000 {
            // Whole multiples of the largest move make constraints coincide, which is the hard case for pivoting.
            let spread = math::min(step_max * [1.0, 3.0, 10.0, 30.0, 200.0][generator.usize(..5)], 1.0);
            let [power, previous_input, first_limit, second_limit] = [(); 4].map(|()| match generator.u8(..4) {
                0 => 0.0,
                1 => (spread * (2.0 * generator.f64() - 1.0) / step_max).round() * step_max,
                _ => spread * (2.0 * generator.f64() - 1.0),
            });
            let input_limits = Limits { lower: -first_limit.abs(), upper: second_limit.abs() };
            let problem = Problem { power, previous_input, reference: 0.0, input_limits, step_max };
            let lower = math::min(input_limits.lower, previous_input + step_max);
            let upper = math::max(input_limits.upper, previous_input - step_max);
            let mut previous = previous_input;
            for input in solver.solve_problem(&problem) {
                let violation = math::max((input - previous).abs() - step_max, math::max(lower - input, input - upper));
                assert!(violation < 1e-9, "violation of {violation} for {problem:?}");
                previous = input;
            }
        }
    }
}
