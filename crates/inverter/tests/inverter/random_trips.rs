//! Each trip condition against random failures of the other channels, and of its own before the condition is seen.

use fastrand::Rng;
use quorumloop_controller::FEEDBACK_AGE_MAX;
use quorumloop_inverter::site::{Mode, NOMINAL_PHASE_VOLTAGE_V, channel};

use crate::fixture::*;

/// Returns the channel, its reading, and the documented time to the trip.
fn draw_condition(generator: &mut Rng) -> (usize, f32, f64) {
    let phase = generator.usize(channel::PHASE_VOLTAGES);
    let create_voltage = |voltage_pu: f64, limit_s| (phase, (voltage_pu * NOMINAL_PHASE_VOLTAGE_V) as f32, limit_s);
    let conditions = [
        create_voltage(1.3, 0.16),
        create_voltage(1.15, 13.0),
        create_voltage(0.8, 21.0),
        create_voltage(0.0, 2.0),
        (channel::FREQUENCY, 62.5, 0.16),
        (channel::FREQUENCY, 61.5, 300.0),
        (channel::FREQUENCY, 58.0, 300.0),
        (channel::FREQUENCY, 56.0, 0.16),
        (channel::BATTERY_ALARMS, 2.0, 0.0),
        (channel::HYDROGEN, 1500.0, 0.0),
        (channel::INSULATION_RESISTANCE, 0.05, 0.0),
        (channel::SWITCH_STATUS, 7.0, 0.0),
        (channel::SWITCH_STATUS, 1.0, 0.0),
        (channel::SWITCH_STATUS, 2.0, 0.0),
    ];
    generator.choice(conditions).unwrap()
}

fn run_sequence(seed: u64) {
    let generator = &mut Rng::with_seed(seed);
    let (channel_index, reading, limit_s) = draw_condition(generator);
    let mut site = create_deployed_loop("droop");
    site.context.period_ns = if limit_s > 100.0 || generator.bool() { LONG_PERIOD_NS } else { PERIOD_NS };
    set_command(&mut site, 500.0, Mode::Run);
    run_periods(&mut site, 10, |_| {});
    let actuator = &mut create_actuator(&site, generator.bool());
    let failure_rate = generator.choice([0.05, 0.5, 1.0]).unwrap();
    let mut failed_channels = Vec::new();

    // The condition starts in `start`, and its channel has no reading for the first `hidden_count` periods of it.
    let (start, limit_count) = (200, count_periods(&site, limit_s).max(1));
    let hidden_count = generator.usize(..limit_count).min(400) * usize::from(generator.bool());
    let (is_paused, mut has_unknown_gap) = (generator.bool(), false);
    for index in 0..start + limit_count {
        if describe_conditions(&site).starts_with("tripped") {
            assert!(
                has_unknown_gap && index > start,
                "seed {seed}: tripped {} periods early",
                start + limit_count - index
            );
            break;
        }
        if index == 0 || generator.usize(..150) == 0 {
            failed_channels =
                (0..channel::COUNT).filter(|&index| index != channel_index && generator.f64() < failure_rate).collect();
            // The feedback channels come from one report, so they fail together.
            if failed_channels.iter().any(|index| channel::FEEDBACK.contains(index)) {
                failed_channels.extend(channel::FEEDBACK);
            }
            site.context.is_state_lost |= generator.bool();
            has_unknown_gap |= site.context.is_state_lost && index >= start;
        }
        let is_hidden = (start..start + hidden_count).contains(&index);
        if is_hidden && is_paused {
            actuator.note_misses(1);
            site.skip_period();
            continue;
        }
        run_actuator_period(&mut site, actuator, false, |readings| {
            failed_channels.iter().for_each(|&index| readings[index] = f32::NAN);
            if index >= start {
                readings[channel_index] = if is_hidden { f32::NAN } else { reading };
            }
        });
    }
    let case = format!("seed {seed}: channel {channel_index} read {reading} for {limit_s} s");
    assert!(describe_conditions(&site).starts_with("tripped"), "{case}");
    // Mode 4 waits for the feedback after lost state, while the actuator holds the safe setpoints.
    let opens_switches = limit_s == 0.0 && (channel_index != channel::SWITCH_STATUS || reading == 7.0);
    if !opens_switches {
        (0..=FEEDBACK_AGE_MAX).for_each(|_| run_actuator_period(&mut site, actuator, false, |_| {}));
    }
    assert_eq!(get_mode(&site), if opens_switches { Mode::Trip } else { Mode::GridTrip }, "{case}");
}

#[test]
fn each_condition_trips_in_its_exact_period_whatever_else_has_failed() {
    (0..2 * read_seed_count()).for_each(run_sequence);
}
