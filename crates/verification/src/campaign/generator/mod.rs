//! Combines faults into scenario files.

mod changes;
mod past_limit;
mod replacements;
mod switches;
mod timelines;
mod within_limit;

use super::family::Family;
use super::faults::*;
use crate::random::Random;
use quorumloop_engine::{DEFAULT_SHARD_SIZE, SHARD_SIZE_MAX};
use quorumloop_wire::{BATCH_SIZE_MAX, LoopId, Period, REPLICA_COUNT};
use std::collections::BTreeMap;
use std::ops::Range;

const PERIOD_US: i64 = 2000;
/// The loops per shard and [`PERIOD_US`] for which the simulated workers suffice, except for some recovery ballots beside a fault.
const LOOP_CAPACITY: usize = 128;
const LOOP_CAPACITY_WITHOUT_OFFLOAD: usize = 80;
/// Periods without a fault at the start of some scenarios, so that their faults meet a steady state.
const LEAD_PERIODS: Period = 264;
/// Between the end of one replica's fault and the start of another's.
const HANDOVER_PERIODS: Period = 60;
const RECOVERY_PERIODS: Period = 250;
/// Periods at the end in which a recovered loop must not miss.
const TRAILING_PERIODS: Period = 20;

pub struct Case {
    /// A scenario file.
    pub text: String,
    /// No deadline may be missed from this period on.
    pub first_reliable_period: Period,
    /// These may miss no deadline at all.
    pub reliable_loops: Vec<LoopId>,
    /// This loop must output an operator's trip from this period on.
    pub tripped_loop: Option<(LoopId, Period)>,
}

struct Generator {
    random: Random,
    loop_count: usize,
    device_count: usize,
    has_device_pairs: bool,
    reliable_loops: Vec<LoopId>,
    worker_count: usize,
    sensor_delay_us: i64,
    receive_offload: bool,
    replica_node_count_max: usize,
    faults: Vec<String>,
    loads: Vec<String>,
    /// Each with its time.
    changes: Vec<(i64, String)>,
    /// By the name of the table.
    operator_tables: BTreeMap<&'static str, Vec<String>>,
    tripped_loop: Option<(LoopId, Period)>,
    /// The longest delay of a change of the loops.
    delay_periods_max: Period,
    /// Fault-free periods at the start. All other periods of the generator count from their end.
    lead_periods: Period,
    /// The first period after the last fault.
    end_period: Period,
}

impl Case {
    pub fn generate_from_seed(family: Family, seed: u64) -> Self {
        Self::generate_with_delivery(family, seed, seed % 4 < 2)
    }

    pub fn generate_with_delivery(family: Family, seed: u64, receive_offload: bool) -> Self {
        let random = Random::new(seed ^ (family as u64) << 56);
        let mut generator = Generator { receive_offload, ..Generator::new(random, family) };
        let is_large = matches!(family, Family::LargeShard | Family::LargestShard);
        let has_lead_periods = seed % 3 == 2 && !is_large;
        generator.lead_periods = if has_lead_periods { LEAD_PERIODS } else { 0 };
        match family {
            Family::SingleFault | Family::LargeShard => generator.add_single_faults(),
            Family::FaultPerLoop => generator.add_faults_per_loop(),
            Family::FailingSteps => generator.add_failing_steps(),
            Family::Outage => generator.add_outage(),
            Family::Liar => generator.add_liar(),
            Family::Devices => generator.add_device_faults(),
            Family::Clock => generator.add_clock_faults(),
            Family::Timeline => generator.add_timeline_faults(),
            Family::MovingFault => generator.add_moving_fault(),
            Family::ExcessInput => generator.add_excess_input(),
            Family::BudgetFlood => generator.add_budget_flood(),
            Family::SelectiveLiar => generator.add_selective_liars(),
            Family::LargestShard if seed.is_multiple_of(2) => generator.add_single_faults(),
            Family::LargestShard => generator.add_selective_liars(),
            Family::LastingFault => generator.add_lasting_fault(),
            Family::FaultyDevice => generator.add_faulty_device(),
            Family::DeviceClocks => generator.add_device_clocks(),
            Family::ShiftedRestarts => generator.add_shifted_restarts(),
            Family::SeveralDevices => generator.add_several_devices(),
            Family::SensorDelay => generator.add_sensor_delay(),
            Family::DevicePairs => generator.add_pair_faults(),
            Family::Stalls => generator.add_stalls(),
            Family::Changes => generator.add_changes_within_limit(),
            Family::ChangesInOutage => generator.add_changes_past_limit(),
            Family::Replacements => generator.add_replacements_within_limit(),
            Family::Switches => generator.add_switches_within_limit(),
            Family::AllChanges => generator.add_all_changes(),
        }
        let is_within_limit = family.is_within_fault_limit();
        let recovered_period = generator.end_period + if is_within_limit { HANDOVER_PERIODS } else { RECOVERY_PERIODS };
        if family != Family::LastingFault {
            generator.add_source_faults(recovered_period);
        }
        generator.add_tight_timing();
        let recovered_period = generator.lead_periods + recovered_period;
        let text = generator.format_scenario(seed, recovered_period + TRAILING_PERIODS);
        Self {
            text,
            first_reliable_period: if is_within_limit { 0 } else { recovered_period },
            reliable_loops: generator.reliable_loops,
            tripped_loop: generator.tripped_loop,
        }
    }
}

impl Generator {
    /// Most cases have few loops, because those are cheap. Some fill a shard.
    fn new(mut random: Random, family: Family) -> Self {
        let few_loops = if family == Family::FaultPerLoop { 4 } else { random.draw_item(&[1, 1, 2, 3]) };
        let loop_count = match family {
            Family::LargeShard => random.draw_item(&[DEFAULT_SHARD_SIZE + 1, 100, BATCH_SIZE_MAX]),
            Family::FaultyDevice | Family::SeveralDevices | Family::DeviceClocks => {
                random.draw_item(&[2, 2, 3, 4, 4, 7])
            }
            Family::BudgetFlood => random.draw_item(&[1, 2, 3, 16, 64]),
            Family::SelectiveLiar => random.draw_item(&[1, 2, 3, 8, 8, 16, 33, 64]),
            Family::LargestShard => {
                let any_size = BATCH_SIZE_MAX + 1 + random.draw_index(SHARD_SIZE_MAX - BATCH_SIZE_MAX);
                random.draw_item(&[BATCH_SIZE_MAX + 1, 256, SHARD_SIZE_MAX, SHARD_SIZE_MAX, any_size, any_size])
            }
            _ if random.draw_chance(4) => random.draw_item(&[16, 64]),
            _ => few_loops,
        };
        let worker_count = random.draw_item(&[1, 2, 2, 3]);
        Self {
            random,
            loop_count,
            device_count: 1,
            has_device_pairs: family == Family::DevicePairs,
            reliable_loops: Vec::new(),
            worker_count,
            sensor_delay_us: 0,
            receive_offload: true,
            replica_node_count_max: usize::MAX,
            faults: Vec::new(),
            loads: Vec::new(),
            changes: Vec::new(),
            operator_tables: BTreeMap::new(),
            tripped_loop: None,
            delay_periods_max: 0,
            lead_periods: 0,
            end_period: 0,
        }
    }

    /// Uses up the slack that the promises leave: hops near the delay bound, and a step that barely fits.
    fn add_tight_timing(&mut self) {
        if self.loop_count > 4 {
            return;
        }
        if self.random.draw_chance(40) {
            let key = self.random.draw_item(&["delay_us", "jitter_us"]);
            self.faults.push(format!("kind = 'link', {key} = {}", self.random.draw_number(50..=100)));
        }
        if self.worker_count > 1 && self.random.draw_chance(30) {
            let extra_step_us = (self.random.draw_number(20..=390) - self.sensor_delay_us).max(0);
            self.loads.insert(0, format!("loops = [0], extra_step_us = {extra_step_us}"));
        }
    }

    /// Starts at any phase of one of `starts`. The durations lie around the protocol's timeouts.
    fn draw_interval_us(&mut self, starts: Range<Period>) -> Range<i64> {
        let start_us = self.random.draw_number(starts.start * PERIOD_US..=starts.end * PERIOD_US - 1);
        let period_count = self.random.draw_item(&[1, 4, 20, 40, 80, 160]);
        start_us..start_us + self.random.draw_number(period_count * PERIOD_US / 3..=period_count * PERIOD_US)
    }

    /// Stretches the times of a shard that has more loops than [`PERIOD_US`] holds.
    fn scale_time(&self, time_us: i64) -> i64 {
        let capacity = if self.receive_offload { LOOP_CAPACITY } else { LOOP_CAPACITY_WITHOUT_OFFLOAD };
        time_us * (self.loop_count.max(capacity) * 100).div_ceil(capacity) as i64 / 100
    }

    fn format_times(&mut self, interval_us: Range<i64>) -> String {
        self.end_period = self.end_period.max(interval_us.end / PERIOD_US + 1);
        let start_us = self.lead_periods * PERIOD_US + interval_us.start;
        let [at_ms, duration_ms] =
            [start_us, interval_us.end - interval_us.start].map(|x| self.scale_time(x) as f64 / 1e3);
        format!("at_ms = {at_ms}, duration_ms = {duration_ms}")
    }

    /// Adds the fault that `draw_keys` returns, to start within `starts`.
    fn add_fault(&mut self, starts: Range<Period>, draw_keys: impl FnOnce(&mut Random) -> String) {
        let (keys, interval_us) = (draw_keys(&mut self.random), self.draw_interval_us(starts));
        let times = self.format_times(interval_us);
        let times = if keys.contains("'restart'") { times.split(',').next().unwrap_or_default() } else { &times };
        self.faults.push(format!("{keys}, {times}"));
    }

    fn draw_replicas(&mut self) -> [usize; REPLICA_COUNT] {
        let mut replicas = std::array::from_fn(|replica| replica);
        self.random.shuffle_items(&mut replicas);
        replicas
    }

    /// Adds up to 3 faults of any kind to one replica.
    fn add_faulty_replica(&mut self, starts: Range<Period>) {
        let replica = self.random.draw_index(REPLICA_COUNT);
        self.add_replica_faults(replica, starts);
    }

    fn add_replica_faults(&mut self, replica: usize, starts: Range<Period>) {
        let node = &format_replica(replica);
        for _ in 0..=self.random.draw_index(3) {
            self.add_fault(starts.clone(), |random| match random.draw_index(10) {
                0..4 => draw_lie(random, node),
                4 | 5 => draw_stop(random, node),
                6 => draw_step_fault(random, node),
                7 => draw_clock_step(random, node),
                _ => draw_replica_link(random, replica),
            });
        }
    }

    /// They start before `end_period`, and may last past the end of the scenario.
    fn add_source_faults(&mut self, end_period: Period) {
        for _ in 0..self.random.draw_index(4) {
            let starts = 0..self.random.draw_item(&[20, end_period]);
            self.add_fault(starts, draw_source_fault);
        }
    }

    fn format_scenario(&mut self, seed: u64, period_count: Period) -> String {
        let period_us = self.scale_time(PERIOD_US);
        self.changes.sort_by_key(|&(at_us, _)| at_us);
        let (random, is_large) = (&mut self.random, self.loop_count > DEFAULT_SHARD_SIZE);
        let commands: Vec<_> = (0..random.draw_index(3)).map(|_| draw_command(random)).collect();
        let keys = [
            ("seed", seed.to_string()),
            ("duration_ms", (period_count * period_us / 1000).to_string()),
            ("period_us", period_us.to_string()),
            ("delay_bound_us", (period_us / 10).to_string()),
            ("loop_count", self.loop_count.to_string()),
            ("device_count", self.device_count.to_string()),
            ("worker_count", self.worker_count.to_string()),
            ("sensor_delay_us", self.sensor_delay_us.to_string()),
            ("controller", random.draw_item(&["'droop'", "'droop'", "'inverter'"]).into()),
            ("execution", random.draw_item(&["'eager'", "'eager'", "'eager'", "'sequential'"]).into()),
            ("early_votes", random.draw_chance(50).to_string()),
            ("candidate_limit", random.draw_item(&[1, 2, 8, 8]).to_string()),
            ("replica_node_count", random.draw_item(&[4, 4, 4, 4, 5, 6]).min(self.replica_node_count_max).to_string()),
            ("shard_count", random.draw_item(if is_large { &[1] } else { &[1, 1, 2] }).to_string()),
            ("shard_size", SHARD_SIZE_MAX.to_string()),
            ("receive_offload", self.receive_offload.to_string()),
            ("command", format_tables(&commands)),
            ("load", format_tables(&self.loads)),
            ("change", format_tables(&Vec::from_iter(self.changes.iter().map(|(_, keys)| keys.clone())))),
            ("fault", format_tables(&self.faults)),
        ];
        let ride_through = random.draw_chance(33).then(|| ("ride_through", "{}".into()));
        let other_keys = match self.has_device_pairs {
            true => Vec::from(["sensor_node_count", "actuator_node_count"].map(|key| (key, "2".into()))),
            false => Vec::from_iter(ride_through),
        };
        let tables = self.operator_tables.iter().map(|(&name, tables)| (name, format_tables(tables)));
        keys.into_iter().chain(other_keys).chain(tables).map(|(key, value)| format!("{key} = {value}\n")).collect()
    }
}

fn format_tables(tables: &[String]) -> String {
    format!("[\n{}]", tables.iter().map(|keys| format!("  {{ {keys} }},\n")).collect::<String>())
}
