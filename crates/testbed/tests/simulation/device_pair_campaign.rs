//! What the equipment gets from two actuator nodes, across their faults and lost state.
//!
//! `PAIR_CAMPAIGN_SEEDS=1000..2000` selects other seeds.

use crate::device_pairs::{OUTAGE_KINDS, PAIR_KEYS, format_liar, format_outage};
use crate::fixture::*;
use fastrand::Rng;
use quorumloop_arbiter::{Arbiter, SetpointLimits};
use quorumloop_controller::{
    Channel, Controller, Description, Input, Plant, PlantSettings, Registry, Setpoint, Source,
};
use quorumloop_engine::{Block, Record};
use quorumloop_wire::{NodeId, Period, decode_floats};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

const ACTUATOR_NODES: [NodeId; 2] = [1, 7];
const RUNNING: f32 = 0.0;
const TRIPPED: f32 = 1.0;
const UNKNOWN: f32 = 2.0;
const LIMITS: &[SetpointLimits] =
    &[SetpointLimits::new(0.0), SetpointLimits::new(RUNNING).with_trip_range(TRIPPED..=UNKNOWN)];

/// A fault of one period trips it for ever, so only its state and the actuator nodes remember that.
struct Relay;

// The states of the relay.
const CLOSED: u32 = 1;
const AWAITING_FEEDBACK: u32 = 2;
const OPEN: u32 = 3;
/// The reading of the channel `fault` before time 0, which closes the relay.
const COMMISSIONING: f32 = -1.0;

impl Controller for Relay {
    type State = u32;

    fn get_description(&self) -> Description {
        Description {
            name: "relay".into(),
            version: 1,
            channels: vec![Channel::new("fault", ""), Channel::new("noise", ""), Channel::new_feedback("mode", "", 1)],
            sources: vec![Source::new("sensor", 0..3)],
            setpoints: vec![Setpoint::new("power", "kW", 0.0), Setpoint::new("mode", "", RUNNING)],
            command_fields: Vec::new(),
        }
    }

    fn get_initial_state(&self, _loop_id: u32) -> u32 {
        AWAITING_FEEDBACK
    }

    fn step(&self, state: &mut u32, input: &Input, setpoints: &mut [f32]) {
        *state = match (*state, input.get_recent_value(2, 0)) {
            _ if input.get_recent_value(0, 0) == Some(COMMISSIONING) => CLOSED,
            (CLOSED, _) if input.is_state_lost => AWAITING_FEEDBACK,
            (CLOSED, Some(TRIPPED | UNKNOWN)) => OPEN,
            (CLOSED, _) if input.get_recent_value(0, 0) == Some(1.0) => OPEN,
            (AWAITING_FEEDBACK, Some(mode)) => [OPEN, CLOSED][usize::from(mode == RUNNING)],
            (state, _) => state,
        };
        setpoints.copy_from_slice(&match *state {
            CLOSED => [100.0 + input.get_recent_value(1, 0).unwrap_or(0.0), RUNNING],
            AWAITING_FEEDBACK => [0.0, UNKNOWN],
            _ => [0.0, TRIPPED],
        });
    }

    fn get_trip_range(&self, setpoint_index: usize) -> Option<RangeInclusive<f32>> {
        (setpoint_index == 1).then_some(TRIPPED..=UNKNOWN)
    }

    fn get_trip_setpoints(&self) -> Option<Vec<f32>> {
        Some(vec![0.0, TRIPPED])
    }

    fn get_unknown_state_setpoints(&self) -> Option<Vec<f32>> {
        Some(vec![0.0, UNKNOWN])
    }
}

struct FaultingPlant {
    random: Rng,
    is_in_service: bool,
    has_sampled: bool,
    has_fault: bool,
}

impl Plant for FaultingPlant {
    fn advance(&mut self, _elapsed_s: f64, _applied: &[f32]) {}

    fn sample(&mut self, channels: &mut [f32]) {
        let fault = if self.is_in_service { std::mem::take(&mut self.has_fault).into() } else { COMMISSIONING };
        channels[..2].copy_from_slice(&[fault, self.random.f32()]);
        self.has_sampled = true;
    }

    /// A restarted sensor node repeats the earlier events before its first sample.
    fn start_event(&mut self, kind: &str) {
        (self.is_in_service, self.has_fault) = (true, kind == "fault" && self.has_sampled);
    }
}

fn simulate_relay(keys: &str, fault_at_ms: Option<f64>, faults: &[String]) -> Run {
    static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
        let create_plant = |it: &PlantSettings| FaultingPlant {
            random: Rng::with_seed(it.seed),
            is_in_service: false,
            has_sampled: false,
            has_fault: false,
        };
        let mut registry = Registry::default();
        registry.register_trusted(Relay, create_plant, &["start", "fault"]).unwrap();
        registry
    });
    let fault = fault_at_ms.map_or(String::new(), |at_ms| format!("{{ kind = 'fault', at_ms = {at_ms} }}"));
    let events = format!("event = [{{ kind = 'start', at_ms = 0 }}, {fault}]");
    let text = format_scenario(&format!("{PAIR_KEYS}; controller = 'relay'; {events}; {keys}"), faults);
    Run::simulate_with_registry(&REGISTRY, text, false, |_| ())
}

/// All replicas return to their state of time 0.
fn format_lost_state(at_ms: f64) -> impl Iterator<Item = String> {
    (0..4).map(move |index| format!("kind = 'restart', node = 'replica{index}', disk = 'old', at_ms = {at_ms}"))
}

/// Passes both nodes' outputs to an arbiter in order of time, and checks them. Returns the mode of each application.
fn check_equipment(run: &Run) -> BTreeMap<Period, f32> {
    let blocks = run.blocks.iter().filter(|(node, _)| ACTUATOR_NODES.contains(node));
    let mut blocks = Vec::from_iter(blocks.map(|(node, bytes)| (*node, Block::parse(bytes).unwrap())));
    blocks.sort_by_key(|(_, block)| block.clock.monotonic);
    let (mut arbiter, mut outputs, mut is_tripped) = (Arbiter::new(3 * PERIOD_NS), [0.0; 2], false);
    let (mut applications, mut node_periods) = (BTreeMap::<Period, Vec<f32>>::new(), BTreeMap::new());
    for (node, block) in blocks {
        let now = block.clock.monotonic;
        arbiter.poll_watchdog(now, LIMITS, &mut outputs);
        for record in block {
            match record.unwrap() {
                Record::Applied { period, setpoints, .. } => {
                    let values = Vec::from_iter(decode_floats(setpoints));
                    assert!(arbiter.get_applied_period() <= Some(period), "node {node} went back to {period}\n{run}");
                    let first_values = applications.entry(period - run.first_period).or_insert(values.clone());
                    assert_eq!(*first_values, values, "two values for period {period}\n{run}");
                    arbiter.apply_setpoints(period, &values, now, &mut outputs);
                    node_periods.insert(node, period);
                }
                Record::Missed { setpoints, .. } => {
                    let values = Vec::from_iter(decode_floats(setpoints));
                    // Only a new process holds these, and it has applied nothing else.
                    let last_period = node_periods.get(&node).copied().filter(|_| values[1] != UNKNOWN);
                    arbiter.apply_miss(last_period, &values, now, LIMITS, &mut outputs);
                }
                _ => continue,
            }
            assert!(
                !is_tripped || outputs[1] != RUNNING,
                "a trip was lost after {:?}\n{run}",
                applications.keys().last()
            );
            is_tripped |= outputs[1] == TRIPPED;
        }
    }
    applications.into_iter().map(|(period, values)| (period, values[1])).collect()
}

#[track_caller]
fn expect_final_mode(run: &Run, expected_mode: f32) -> BTreeMap<Period, f32> {
    let modes = check_equipment(run);
    assert_eq!(modes.get(&(run.report.period_count - 1)), Some(&expected_mode), "{run}");
    modes
}

#[test]
fn lost_state_trips_nothing_if_both_actuator_nodes_prove_that_there_was_no_trip() {
    let run = simulate_relay("duration_ms = 600", None, &Vec::from_iter(format_lost_state(100.0)));
    assert!(expect_final_mode(&run, RUNNING).range(0..).all(|(_, &mode)| mode == RUNNING));
}

#[test]
fn a_trip_that_only_one_actuator_node_has_applied_outlasts_lost_state() {
    for (informed, uninformed) in [("actuator0", "actuator1"), ("actuator1", "actuator0")] {
        // The sensor nodes restart too, so that they know nothing of the trip.
        for later_fault in [None, Some("crash"), Some("restart"), Some("cut")] {
            let mut faults = Vec::from_iter(format_lost_state(60.0));
            faults.push(format_outage("cut", uninformed, 20.0, 60.0));
            faults.extend(later_fault.map(|kind| format_outage(kind, informed, 60.0, 5000.0)));
            faults.push(format_outage("restart", "sensors", 60.0, 0.0));
            let run = simulate_relay("duration_ms = 1300", Some(50.0), &faults);
            assert_eq!(expect_final_mode(&run, TRIPPED)[&28], TRIPPED);
        }
    }
}

#[test]
fn an_actuator_node_that_is_silent_for_1_s_counts_as_unknown() {
    for (silence_ms, expected_mode) in [(800.0, RUNNING), (5000.0, TRIPPED)] {
        let mut faults = Vec::from_iter(format_lost_state(100.0));
        faults.push(format_outage("cut", "actuator1", 100.0, silence_ms));
        let modes = expect_final_mode(&simulate_relay("duration_ms = 1200", None, &faults), expected_mode);
        let first_period = *modes.range(51..).next().unwrap().0;
        let expected_period = 50 + silence_ms.min(1000.0) as Period / 2;
        assert!((expected_period - 1..expected_period + 20).contains(&first_period), "{first_period}");
    }
}

#[test]
fn misses_beside_a_dead_or_new_actuator_node_trip_nothing() {
    for kind in ["crash", "restart"] {
        let faults = [
            format_outage(kind, "actuator1", 10.0, 5000.0),
            format_outage("cut_to", "actuator1", 10.0, 5000.0),
            format_outage("cut_to", "actuator0", 1200.0, 40.0),
        ];
        let run = simulate_relay("duration_ms = 1400", None, &faults);
        assert!(run.report.missed_count >= 20, "{run}");
        expect_final_mode(&run, RUNNING);
    }
}

/// The outages end by 700 ms, and a silent node is unknown 1 s later.
fn simulate_seed(seed: u64) -> Run {
    let random = &mut Rng::with_seed(seed);
    let fault_at_ms = f64::from(random.u32(20..300));
    let draw_time = |random: &mut Rng| (fault_at_ms + 120.0 * (random.f64() - 0.4)).max(6.0);
    let mut faults = if random.bool() { format_liar(random.usize(..4)).to_vec() } else { Vec::new() };
    for node in ["actuator0", "actuator1", "sensor0", "sensor1"] {
        let mut at_ms = draw_time(random);
        for _ in 0..random.usize(..3) {
            let duration_ms =
                if random.u8(..8) == 0 && node.ends_with('1') { 5000.0 } else { 1.0 + 100.0 * random.f64() };
            faults.push(format_outage(random.choice(OUTAGE_KINDS).unwrap(), node, at_ms, duration_ms));
            at_ms += duration_ms + 1.0 + 60.0 * random.f64();
            if at_ms > 600.0 {
                break;
            }
        }
    }
    if random.u8(..4) > 0 {
        faults.extend(format_lost_state(fault_at_ms + 30.0 * random.f64()));
    }
    simulate_relay(&format!("seed = {seed}; duration_ms = 1800"), Some(fault_at_ms), &faults)
}

#[test]
fn the_equipment_never_gets_two_values_goes_back_or_loses_a_trip() {
    let text = std::env::var("PAIR_CAMPAIGN_SEEDS").unwrap_or("0..24".into());
    let (first_seed, end_seed) = text.split_once("..").expect("PAIR_CAMPAIGN_SEEDS is FIRST..END");
    let mut forgotten_trip_count = 0;
    for seed in first_seed.parse().unwrap()..end_seed.parse().unwrap() {
        let run = simulate_seed(seed);
        let modes = check_equipment(&run);
        assert!(modes.get(&899).is_some_and(|&mode| mode != UNKNOWN), "the loop has not resumed\n{run}");
        let trip_period = modes.iter().find(|&(_, &mode)| mode == TRIPPED).map(|(&period, _)| period);
        let is_later = |period| trip_period.is_some_and(|trip_period| trip_period < period);
        forgotten_trip_count += usize::from(run.report.discontinuities.iter().any(|it| is_later(it.period)));
    }
    println!("forgotten_trip_count = {forgotten_trip_count}");
    assert!(forgotten_trip_count > 0, "no seed made the replicas forget a trip");
}
