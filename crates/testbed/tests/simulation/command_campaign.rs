//! Seeded runs that combine commands, trips, restarts, boots, wrong clocks, lost disks and a liar. Each command has a power
//! of its own, so the actuator node's applications show which one was in force at which real time.
//!
//! `COMMAND_CAMPAIGN_SEEDS=1000..2000` selects other seeds.

use crate::fixture::*;
use fastrand::Rng;
use quorumloop_controller::{
    Channel, CommandField, Controller, Description, Input, NoisePlant, PlantSettings, Registry, Setpoint, Source,
};
use quorumloop_engine::Record;
use quorumloop_scenario::{ACTUATOR_NODE, get_replica_node};
use quorumloop_wire::{Period, QUORUM_SIZE, REPLICA_COUNT, decode_floats};
use std::collections::BTreeSet;
use std::ops::Range;

const PERIOD_MS: i64 = PERIOD_NS / 1_000_000;
const DURATION_MS: i64 = 7000;
/// The coarsest offer has an error of 500 ms. A boot moves the timeline by at least 1,500 ms, or not at all.
const TOLERANCE_MS: i64 = 520;

/// Its setpoint is its command, or 0.
struct Follower;

impl Controller for Follower {
    type State = u32;

    fn get_description(&self) -> Description {
        Description {
            name: "follower".into(),
            version: 1,
            channels: vec![Channel::new("reading", "")],
            sources: vec![Source::new("sensor", [0])],
            setpoints: vec![Setpoint::new("power", "kW", 0.0)],
            command_fields: vec![CommandField::new("power", 0.0..=1000.0)],
        }
    }

    fn get_initial_state(&self, _loop_id: u32) -> u32 {
        0
    }

    fn step(&self, _state: &mut u32, input: &Input, setpoints: &mut [f32]) {
        setpoints[0] = input.command.map_or(0.0, |command| command[0]);
    }
}

/// An operation's id and its power are its index plus 1. Its fallback has the power of 100 more.
#[derive(Clone, Debug, PartialEq)]
enum Operation {
    Command { start_ms: i64, expiry_ms: Option<i64>, has_fallback: bool },
    Trip,
    Reset,
}

struct Case {
    /// With the times at which they are issued, in that order.
    operations: Vec<(i64, Operation)>,
    faults: Vec<String>,
    booting_replicas: BTreeSet<usize>,
    /// At most one replica lies or loses its disk, so a confirmed operation stays.
    is_durable: bool,
}

impl Case {
    fn draw_operations(random: &mut Rng) -> Vec<(i64, Operation)> {
        let (mut operations, mut at_ms) = (Vec::new(), 20);
        while at_ms < DURATION_MS - 1000 {
            let start_ms = at_ms + if random.u8(..4) == 0 { PERIOD_MS * random.i64(150..1500) } else { 0 };
            let expiry_ms = (random.u8(..4) > 0).then(|| start_ms + PERIOD_MS * random.i64(400..2500));
            let is_tripped = operations.last().is_some_and(|(_, operation)| *operation == Operation::Trip);
            let operation = match random.u8(..8) {
                0 => Operation::Trip,
                1..4 if is_tripped => Operation::Reset,
                _ => Operation::Command { start_ms, expiry_ms, has_fallback: expiry_ms.is_some() && random.bool() },
            };
            operations.push((at_ms, operation));
            at_ms += PERIOD_MS * random.i64(50..1000);
        }
        operations
    }

    fn draw_case(seed: u64) -> Self {
        let random = &mut Rng::with_seed(seed);
        let (operations, mut faults) = (Self::draw_operations(random), Vec::new());
        let mut unreliable_replicas = BTreeSet::from_iter(random.bool().then(|| random.usize(..REPLICA_COUNT)));
        for (liar, kind) in unreliable_replicas.iter().flat_map(|liar| [(liar, "equivocate"), (liar, "false_output")]) {
            faults.push(format!("kind = '{kind}', node = 'replica{liar}', duration_ms = 1e6"));
        }
        let mut at_ms = random.i64(100..2500);
        while at_ms < DURATION_MS - 2000 {
            let (outage_ms, common_error_s) = (random.i64(2..1500), random.choice([0, 0, -3600, -3, 3, 3600]).unwrap());
            let (end_ms, replica_count) = (at_ms + outage_ms + random.i64(600..2000), random.usize(1..=6));
            let first_replica = random.usize(..REPLICA_COUNT);
            for replica in (0..replica_count.min(REPLICA_COUNT)).map(|index| (first_replica + index) % REPLICA_COUNT) {
                let disk = if random.u8(..8) == 0 { "empty" } else { "intact" };
                unreliable_replicas.extend((disk == "empty").then_some(replica));
                let (node, restart_ms) = (format!("node = 'replica{replica}'"), at_ms + outage_ms + random.i64(0..50));
                faults.push(format!("kind = 'pause', {node}, at_ms = {at_ms}"));
                faults.push(format!("kind = 'restart', {node}, at_ms = {restart_ms}, disk = '{disk}'"));
                let error_s = if random.u8(..4) == 0 { random.i64(-5..=5) } else { common_error_s };
                // A scenario has no boots, so its checker expects the timeline to move only if it has a clock fault.
                let interval =
                    format!("at_ms = {}, duration_ms = {}", at_ms + 1, if error_s == 0 { 1 } else { end_ms - at_ms });
                faults.push(format!("kind = 'clock_offset', {node}, offset_us = {error_s}e6, {interval}"));
            }
            at_ms = end_ms + random.i64(2..2000);
        }
        let booting_replicas = (0..REPLICA_COUNT).filter(|_| random.u8(..8) > 0).collect();
        Self { operations, faults, booting_replicas, is_durable: unreliable_replicas.len() <= 1 }
    }

    fn simulate(&self, seed: u64, registry: &Registry, schedules: &str) -> Run {
        let mut tables = [const { String::new() }; 3];
        for (id, (at_ms, operation)) in (1..).zip(&self.operations) {
            let (table, keys) = match *operation {
                Operation::Command { start_ms, expiry_ms, has_fallback } => {
                    let delay = (start_ms > *at_ms).then(|| format!(", delay_ms = {}", start_ms - at_ms));
                    let duration = expiry_ms.map(|expiry_ms| format!(", duration_ms = {}", expiry_ms - start_ms));
                    let fallback = has_fallback.then(|| format!(", fallback = [{}]", id + 100));
                    (
                        0,
                        format!(", values = [{id}]")
                            + &String::from_iter([delay, duration, fallback].into_iter().flatten()),
                    )
                }
                Operation::Trip => (1, String::new()),
                Operation::Reset => (2, String::new()),
            };
            tables[table] += &format!("{{ at_ms = {at_ms}{keys} }}, ");
        }
        let [commands, trips, resets] = tables;
        let keys = format!(
            "controller = 'follower'; seed = {seed}; duration_ms = {DURATION_MS}; \
             command = [{commands}]; trip = [{trips}]; reset = [{resets}]; schedule = [{schedules}]"
        );
        Run::simulate_unchecked(registry, format_scenario(&keys, &self.faults), false, |simulator| {
            simulator.booting_nodes = self.booting_replicas.iter().map(|&replica| get_replica_node(replica)).collect();
        })
    }
}

/// Returns the real time in milliseconds from which 3 replicas have saved the operation `id`.
fn find_confirmation_ms(run: &Run, id: usize) -> Option<i64> {
    let find_period = |replica| {
        let mut records = run.get_records(get_replica_node(replica));
        let is_saved =
            |record: &Record| matches!(record, Record::CommandSaved { sequence, .. } if *sequence == id as u64);
        records.find(|(_, record)| is_saved(record)).map(|(period, _)| period)
    };
    let mut periods: Vec<Period> = (0..REPLICA_COUNT).filter_map(find_period).collect();
    periods.sort_unstable();
    Some((periods.get(QUORUM_SIZE - 1)? + 1) * PERIOD_MS)
}

/// The applications that each rule has judged.
#[derive(Debug, Default)]
struct Coverage {
    timed_count: usize,
    /// Of those, the ones after a move of the timeline.
    moved_count: usize,
    tripped_count: usize,
}

fn check_run(case: &Case, run: &Run, coverage: &mut Coverage) {
    assert_eq!(run.report.violation_count, 0, "{run}");
    let confirmations = (1..=case.operations.len()).map(|id| find_confirmation_ms(run, id).filter(|_| case.is_durable));
    let confirmations = Vec::from_iter(confirmations);
    for (true_period, record) in run.get_records(ACTUATOR_NODE) {
        let Record::Applied { period, setpoints, .. } = record else { continue };
        let (now_ms, power) = (true_period * PERIOD_MS, decode_floats(setpoints).next().unwrap() as usize);
        let confirmed = (0..case.operations.len()).filter(|&index| confirmations[index].is_some_and(|ms| ms <= now_ms));
        let last_trip = confirmed.clone().rfind(|&index| case.operations[index].1 == Operation::Trip);
        coverage.tripped_count += usize::from(last_trip.is_some());
        let Some(index) = (power % 100).checked_sub(1) else { continue };
        let context = || format!("power={power}, now_ms={now_ms}, booting_replicas={:?}\n{run}", case.booting_replicas);
        let has_reset = |trip: usize| case.operations[trip..index.max(trip)].iter().any(|it| it.1 == Operation::Reset);
        assert!(last_trip.is_none_or(has_reset), "power after a confirmed trip: {}", context());

        let Operation::Command { start_ms, expiry_ms, .. } = case.operations[index].1 else { panic!("{}", context()) };
        let end_ms = expiry_ms.unwrap_or(DURATION_MS * 2);
        let times = if power > 100 { end_ms..DURATION_MS * 2 } else { start_ms..end_ms };
        assert!(widen_range(times, TOLERANCE_MS).contains(&now_ms), "outside its real time: {}", context());
        coverage.timed_count += usize::from(expiry_ms.is_some());
        coverage.moved_count +=
            usize::from(expiry_ms.is_some() && (period - run.first_period - true_period).abs() > 500);

        // A confirmed command that starts at once and later than this one replaces it, at least until its expiry.
        for (at_ms, later) in confirmed.filter(|&other| other > index).map(|other| &case.operations[other]) {
            if let Operation::Command { start_ms: later_start_ms, expiry_ms, .. } = *later
                && later_start_ms == *at_ms
                && later_start_ms > start_ms + TOLERANCE_MS
            {
                let has_expired = expiry_ms.is_some_and(|expiry_ms| now_ms >= expiry_ms - TOLERANCE_MS);
                assert!(has_expired, "the command of {at_ms} ms has ended early: {}", context());
            }
        }
    }
}

fn widen_range(range: Range<i64>, margin: i64) -> Range<i64> {
    range.start - margin..range.end + margin
}

fn read_seeds() -> Range<u64> {
    let text = std::env::var("COMMAND_CAMPAIGN_SEEDS").unwrap_or("0..10".into());
    let (first_seed, end_seed) = text.split_once("..").expect("COMMAND_CAMPAIGN_SEEDS is FIRST..END");
    first_seed.parse().unwrap()..end_seed.parse().unwrap()
}

fn create_follower_registry() -> Registry {
    let mut registry = Registry::default();
    registry.register_trusted(Follower, |settings: &PlantSettings| NoisePlant::new(settings), &[]).unwrap();
    registry
}

#[test]
fn no_row_is_in_force_outside_its_real_time() {
    let (registry, mut row_count, mut moved_count) = (create_follower_registry(), 0, 0);
    // Row `i` has the power `i + 1`.
    let get_start_ms = |power: i64| 1100 * (power - 1);
    let rows = String::from_iter((1..20).map(|power| format!("[{}, {power}], ", get_start_ms(power))));
    for seed in read_seeds() {
        let case = Case { operations: Vec::new(), ..Case::draw_case(seed) };
        let run = case.simulate(seed, &registry, &format!("{{ at_ms = 20, rows = [{rows}] }}"));
        assert_eq!(run.report.violation_count, 0, "{run}");
        for (true_period, record) in run.get_records(ACTUATOR_NODE) {
            let Record::Applied { period, setpoints, .. } = record else { continue };
            let (now_ms, power) = (true_period * PERIOD_MS, decode_floats(setpoints).next().unwrap() as i64);
            let times = widen_range(get_start_ms(power)..get_start_ms(power + 1), TOLERANCE_MS);
            assert!(power == 0 || times.contains(&now_ms), "power={power}, now_ms={now_ms}\n{run}");
            row_count += usize::from(power != 0);
            moved_count += usize::from(power != 0 && (period - run.first_period - true_period).abs() > 500);
        }
    }
    assert!(row_count.min(moved_count) > 1000, "row_count={row_count}, moved_count={moved_count}");
    println!("row_count={row_count}, moved_count={moved_count}");
}

#[test]
fn no_power_follows_a_confirmed_trip_and_no_command_is_in_force_outside_its_real_time() {
    let (registry, mut coverage) = (create_follower_registry(), Coverage::default());
    for seed in read_seeds() {
        let case = Case::draw_case(seed);
        check_run(&case, &case.simulate(seed, &registry, ""), &mut coverage);
    }
    let Coverage { timed_count, moved_count, tripped_count } = coverage;
    assert!(timed_count.min(moved_count).min(tripped_count) > 1000, "{coverage:?}");
    println!("{coverage:?}");
}
