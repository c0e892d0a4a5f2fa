//! Combines faults into scenario files. No family includes a combination that `docs/promises.md` lists as unsafe.

mod timelines;

use super::faults::*;
use crate::random::Random;
use quorumloop_engine::{DEFAULT_SHARD_SIZE, SHARD_SIZE_MAX, StepFailure};
use quorumloop_protocol::EVIDENCE_PERIODS;
use quorumloop_wire::{BATCH_SIZE_MAX, LoopId, Period, REPLICA_COUNT};
use std::ops::Range;

const PERIOD_US: i64 = 2000;
/// The loops per shard and [`PERIOD_US`] for which `docs/scenarios.md` says that the simulated workers suffice.
const LOOP_CAPACITY: usize = 128;
const LOOP_CAPACITY_WITHOUT_OFFLOAD: usize = 80;
/// A simulated replica reads this many variants with their readings in Δ/4. A liar that sends one peer more in a period is a
/// flooder by `docs/promises.md`, and so faulty in all loops of its shard. See `journal/campaign.md`.
const FLOOD_VARIANT_COUNT: i64 = 125;
/// Periods without a fault at the start of some scenarios, so that their faults meet a steady state.
const LEAD_PERIODS: Period = 264;
/// Between the end of one replica's fault and the start of another's.
const HANDOVER_PERIODS: Period = 60;
/// The same in the families that test it: after a lie or a flood, and after a stop, which includes the simulator's rejoin.
const LIE_HANDOVER_PERIODS: Period = 4;
const STOP_HANDOVER_PERIODS: Period = 16;
const RECOVERY_PERIODS: Period = 250;
/// Periods at the end in which a recovered loop must not miss.
const TRAILING_PERIODS: Period = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Family {
    /// One faulty replica at a time, with any faults and any sources. No deadline may be missed.
    SingleFault,
    /// A different faulty replica per loop. No deadline may be missed.
    FaultPerLoop,
    /// Any number of stops, failed steps, overloads and network faults, without a liar.
    Outage,
    /// A liar, and either other replicas' pauses and network faults or one restart.
    Liar,
    /// Stops and clock steps of the sensor and actuator nodes, beside one faulty replica.
    Devices,
    /// A clock step on one replica, while another is stopped.
    Clock,
    /// As `single-fault`, with frames that take up a sensor delay. No deadline may be missed.
    SensorDelay,
    /// As `single-fault`, on one shard of over 64 loops.
    LargeShard,
    /// Clock steps of any set of nodes, some for good, with stops, network faults or a liar during and after them.
    Timeline,
    /// Lies, floods and stops that move from replica to replica within a few periods, and support earlier lies. No
    /// deadline may be missed.
    MovingFault,
    /// Floods of one replica, and feedback that is late, lost or reordered. No deadline may be missed.
    ExcessInput,
    /// A replica that lies or is down for good, and restarts of another, with consistent sources.
    LastingFault,
    /// Steps that fail in every way on all replicas or on some, beside one faulty replica.
    FailingSteps,
    /// Stops, floods, wrong clocks and bad links of one device among several, beside one faulty replica. The loops of the
    /// other devices may miss no deadline.
    FaultyDevice,
    /// Restarts of any devices with wrong clocks, slow links and floods, on a shifted timeline and beside one faulty
    /// replica. The loops of the other devices may miss no deadline.
    DeviceClocks,
    /// Restarts of any nodes with clocks that have stepped apart, while votes are late or repeated.
    ShiftedRestarts,
    /// As `timeline`, `outage` or `devices`, with several devices in a shard, which also stop one by one.
    SeveralDevices,
    /// One replica spends the budgets of its links and lies, and then another stops. No deadline may be missed.
    BudgetFlood,
    /// One liar per loop, which treats each peer and each loop differently, and then a stop. No deadline may be missed.
    SelectiveLiar,
    /// As `single-fault` or `selective-liar`, on one shard of any size above a signed batch, at the shortest period
    /// that the manual gives for that size.
    LargestShard,
    /// Workers of all nodes that stall at any point, beside one faulty replica or failing steps.
    Stalls,
}

impl Family {
    pub fn is_within_fault_limit(self) -> bool {
        use Family::*;
        matches!(
            self,
            SingleFault
                | FaultPerLoop
                | SensorDelay
                | LargeShard
                | MovingFault
                | ExcessInput
                | BudgetFlood
                | SelectiveLiar
                | LargestShard
        )
    }
}

pub struct Case {
    /// A scenario file.
    pub text: String,
    /// No deadline may be missed from this period on.
    pub first_reliable_period: Period,
    /// These may miss no deadline at all.
    pub reliable_loops: Vec<LoopId>,
}

struct Generator {
    random: Random,
    loop_count: usize,
    device_count: usize,
    reliable_loops: Vec<LoopId>,
    worker_count: usize,
    sensor_delay_us: i64,
    receive_offload: bool,
    replica_node_count_max: usize,
    faults: Vec<String>,
    loads: Vec<String>,
    /// Fault-free periods at the start. All other periods of the generator count from their end.
    lead_periods: Period,
    /// The first period after the last fault.
    end_period: Period,
}

impl Case {
    pub fn generate(family: Family, seed: u64) -> Self {
        Self::generate_with_delivery(family, seed, seed % 4 < 2)
    }

    pub fn generate_with_delivery(family: Family, seed: u64, receive_offload: bool) -> Self {
        let random = Random::new(seed ^ (family as u64) << 56);
        let mut generator = Generator { receive_offload, ..Generator::new(random, family) };
        let has_lead_periods = seed % 3 == 2 && !matches!(family, Family::LargeShard | Family::LargestShard);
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
            Family::Stalls => generator.add_stalls(),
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
            reliable_loops: Vec::new(),
            worker_count,
            sensor_delay_us: 0,
            receive_offload: true,
            replica_node_count_max: usize::MAX,
            faults: Vec::new(),
            loads: Vec::new(),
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

    fn add_single_faults(&mut self) {
        self.add_faulty_replica(0..20);
        let first_period = self.end_period + HANDOVER_PERIODS;
        self.add_faulty_replica(first_period..first_period + 20);
        if self.random.draw_chance(10) {
            let (kind, replica) = (self.random.draw_item(&["full_disk", "slow_disk"]), self.draw_replicas()[0]);
            self.add_fault(0..20, |_| format!("kind = '{kind}', node = {}", format_replica(replica)));
        }
    }

    /// Each turn belongs to another replica than the one before. The last needs every other replica and a checkpoint.
    fn add_moving_fault(&mut self) {
        let mut replica = self.random.draw_index(REPLICA_COUNT);
        let (turn_count, mut evidence_until) = (self.random.draw_number(3..=6), 0);
        for turn in 0..turn_count {
            replica = (replica + 1 + self.random.draw_index(REPLICA_COUNT - 1)) % REPLICA_COUNT;
            let (node, start) = (&format_replica(replica), self.end_period + self.random.draw_item(&[0, 0, 0, 10]));
            let (draw_keys, mut gap_periods): (fn(&mut Random, &str) -> String, _) = match turn {
                0 => (draw_future_checkpoint, LIE_HANDOVER_PERIODS),
                _ if turn + 1 == turn_count || self.random.draw_chance(20) => (draw_stop, STOP_HANDOVER_PERIODS),
                _ => (draw_later_lie, LIE_HANDOVER_PERIODS),
            };
            let keys = draw_keys(&mut self.random, node);
            // Two replicas that offer one false certificate within `EVIDENCE_PERIODS` are two simultaneous liars.
            let is_accomplice = keys.contains("'accomplice'");
            let start = if is_accomplice { start.max(evidence_until) } else { start };
            self.add_fault(start..start + 1, |_| keys);
            if is_accomplice {
                evidence_until = self.end_period + EVIDENCE_PERIODS + 4;
            }
            if self.random.draw_chance(30) {
                let (keys, at_us) = (draw_restart(&mut self.random, node), self.end_period * PERIOD_US);
                self.faults.push(format!("{keys}, at_ms = {}", (self.lead_periods * PERIOD_US + at_us) / 1000));
                gap_periods = STOP_HANDOVER_PERIODS;
            }
            self.end_period += gap_periods;
        }
    }

    fn add_budget_flood(&mut self) {
        let [flooder, next, ..] = &self.draw_replicas().map(format_replica);
        for _ in 0..=self.random.draw_index(2) {
            self.add_fault(0..20, |random| draw_budget_flood(random, flooder));
        }
        for _ in 0..self.random.draw_index(3) {
            self.add_fault(0..20, |random| draw_lie(random, flooder));
        }
        let start = self.end_period + LIE_HANDOVER_PERIODS;
        self.add_fault(start..start + 25, |random| draw_stop(random, next));
    }

    /// A flood makes its replica faulty in all loops, so only a single liar floods.
    fn add_selective_liars(&mut self) {
        let (replicas, liar_count) = (self.draw_replicas(), self.random.draw_item(&[1, 1, 2, 4]));
        let liar_indexes: Vec<_> = (0..self.loop_count).map(|_| self.random.draw_index(liar_count)).collect();
        for (index, &replica) in replicas[..liar_count].iter().enumerate() {
            let loops: Vec<_> = (0..self.loop_count).filter(|&loop_id| liar_indexes[loop_id] == index).collect();
            let (interval_us, node) = (self.draw_interval_us(0..20), format_replica(replica));
            let times = self.format_times(interval_us.start..interval_us.end + 20 * PERIOD_US);
            let variants_per_peer = self.scale_time(FLOOD_VARIANT_COUNT) as usize / loops.len().max(1);
            let variant_count_max =
                if liar_count == 1 { usize::MAX } else { (REPLICA_COUNT - 1) * variants_per_peer.max(1) };
            for _ in 0..=self.random.draw_index(5) {
                let keys = match liar_count == 1 && self.random.draw_chance(20) {
                    true => format!(
                        "{}, to = [{}]",
                        draw_budget_flood(&mut self.random, &node),
                        draw_replica_list(&mut self.random)
                    ),
                    false => draw_selective_lie(&mut self.random, &node, &loops, variant_count_max),
                };
                self.faults.push(format!("{keys}, {times}"));
            }
        }
        let (start, next) = (self.end_period + LIE_HANDOVER_PERIODS, &format_replica(self.draw_replicas()[0]));
        self.add_fault(start..start + 1, |random| draw_stop(random, next));
    }

    fn add_excess_input(&mut self) {
        let [flooder, next, ..] = &self.draw_replicas().map(format_replica);
        for _ in 0..=self.random.draw_index(2) {
            self.add_fault(0..20, |random| draw_flood(random, flooder));
        }
        let start = self.end_period + LIE_HANDOVER_PERIODS;
        self.add_fault(start..start + 25, |random| draw_stop(random, next));
        for _ in 0..=self.random.draw_index(3) {
            self.add_fault(0..start, draw_feedback_fault);
        }
    }

    fn add_stalls(&mut self) {
        match self.random.draw_chance(25) {
            true => self.add_failing_steps(),
            false => self.add_faulty_replica(0..60),
        }
        let (share, longest_us) =
            (self.random.draw_item(&[0.02, 0.1, 0.3]), self.random.draw_item(&[400, 4000, 20_000, 150_000]));
        let times = self.format_times(0..(self.end_period + 20) * PERIOD_US);
        self.faults.push(format!("kind = 'stall', share = {share}, longest_us = {longest_us}, {times}"));
        self.end_period += longest_us / PERIOD_US;
    }

    fn add_sensor_delay(&mut self) {
        self.sensor_delay_us = self.random.draw_item(&[70, 200, 330, 400]);
        let key = self.random.draw_item(&["delay_us", "jitter_us"]);
        self.faults.push(format!("kind = 'link', from = ['sensors'], {key} = {}", self.sensor_delay_us));
        self.add_single_faults();
    }

    fn add_faults_per_loop(&mut self) {
        for (loop_id, node) in self.draw_replicas().map(format_replica).iter().enumerate() {
            for _ in 0..=self.random.draw_index(2) {
                let draw_keys = if self.random.draw_chance(25) { draw_step_fault } else { draw_loop_lie };
                self.add_fault(0..20, |random| format!("{}, loops = [{loop_id}]", draw_keys(random, node)));
            }
        }
    }

    fn add_outage(&mut self) {
        for _ in 0..self.random.draw_number(2..=6) {
            let node = &format_replica(self.random.draw_index(REPLICA_COUNT));
            match self.random.draw_index(12) {
                0..7 => self.add_fault(0..100, |random| draw_stop(random, node)),
                7 => self.add_fault(0..100, |_| format!("kind = 'panic_step', node = {node}")),
                8 => self.add_overload(),
                _ => self.add_fault(0..100, draw_network_fault),
            }
        }
    }

    fn add_failing_steps(&mut self) {
        for _ in 0..=self.random.draw_index(3) {
            let loops = format!("loops = [{}]", self.random.draw_index(self.loop_count));
            let failure = self.random.draw_item(&StepFailure::ALL);
            // A panic on some replicas only would make each of them a liar.
            let is_common = !failure.is_abort() || self.random.draw_chance(50);
            let node =
                if is_common { String::new() } else { format!(", node = {}", format_replica(self.draw_replicas()[0])) };
            self.add_fault(0..60, |_| format!("kind = 'fail_step', failure = '{}', {loops}{node}", failure.get_name()));
        }
        if self.random.draw_chance(70) {
            self.add_faulty_replica(0..60);
        }
    }

    fn add_overload(&mut self) {
        let (interval_us, extra_step_us) = (self.draw_interval_us(0..100), self.random.draw_number(500..=6000));
        let times = self.format_times(interval_us);
        self.loads.push(format!("extra_step_us = {extra_step_us}, {times}"));
    }

    fn add_liar(&mut self) {
        let [liar, others @ ..] = &self.draw_replicas().map(format_replica);
        for _ in 0..=self.random.draw_index(3) {
            self.add_fault(0..40, |random| draw_lie(random, liar));
        }
        if self.random.draw_chance(40) {
            return self.add_fault(0..60, |random| draw_stop(random, &others[0]));
        }
        for _ in 0..=self.random.draw_index(3) {
            let node = &others[self.random.draw_index(others.len())];
            match self.random.draw_index(3) {
                0 => self.add_fault(0..60, |_| format!("kind = 'pause', node = {node}")),
                _ => self.add_fault(0..60, draw_network_fault),
            }
        }
    }

    fn add_lasting_fault(&mut self) {
        let [faulty, restarted, ..] = &self.draw_replicas().map(format_replica);
        let at_ms = (self.lead_periods + self.random.draw_number(0..=20)) * PERIOD_US / 1000;
        for _ in 0..=self.random.draw_index(3) {
            let keys = match self.random.draw_index(10) {
                0 => format!("kind = 'crash', node = {faulty}"),
                1 => draw_future_checkpoint(&mut self.random, faulty),
                _ => draw_lie(&mut self.random, faulty),
            };
            self.faults.push(format!("{keys}, at_ms = {at_ms}"));
        }
        for starts in [0..40, 40..200].into_iter().take(1 + self.random.draw_index(2)) {
            self.add_fault(starts, |random| draw_restart(random, restarted));
        }
    }

    fn add_device_faults(&mut self) {
        for _ in 0..=self.random.draw_index(3) {
            let node = self.random.draw_item(&["'sensors'", "'actuators'"]);
            let draw_keys = if self.random.draw_chance(50) { draw_stop } else { draw_clock_step };
            self.add_fault(0..100, |random| draw_keys(random, node));
        }
        if self.random.draw_chance(50) {
            self.add_faulty_replica(0..100);
        }
    }

    fn add_faulty_device(&mut self) {
        self.device_count = self.loop_count;
        let index = self.random.draw_index(self.device_count);
        self.reliable_loops = (0..self.loop_count as LoopId).filter(|&loop_id| loop_id != index as LoopId).collect();
        let nodes = [format!("'sensor{index}'"), format!("'actuator{index}'")];
        for _ in 0..=self.random.draw_index(5) {
            let node = &nodes[self.random.draw_index(2)];
            self.add_fault(0..60, |random| match random.draw_index(6) {
                0 | 1 => draw_stop(random, node),
                2 | 3 => draw_clock_step(random, node),
                4 => format!("kind = 'flood', node = {node}, rate_per_s = {}", random.draw_item(&[10_000, 200_000])),
                _ => format!("{}, {} = [{node}]", draw_impairment(random), random.draw_item(&["from", "to"])),
            });
        }
        if self.random.draw_chance(70) {
            self.add_faulty_replica(0..100);
        }
    }

    fn add_several_devices(&mut self) {
        self.device_count = self.loop_count.min(self.random.draw_item(&[2, 3, 7]));
        match self.random.draw_index(4) {
            0 => self.add_outage(),
            1 => self.add_device_faults(),
            _ => self.add_timeline_faults(),
        }
        let starts = 0..self.end_period + 40;
        for _ in 0..self.random.draw_index(4) {
            let role = self.random.draw_item(&["sensor", "actuator", "actuator"]);
            let node = format!("'{role}{}'", self.random.draw_index(self.device_count));
            self.add_fault(starts.clone(), |random| draw_stop(random, &node));
        }
    }

    fn add_clock_faults(&mut self) {
        let [stepped, stopped, ..] = &self.draw_replicas().map(format_replica);
        self.add_fault(0..60, |random| draw_clock_step(random, stepped));
        for _ in 0..=self.random.draw_index(2) {
            let node = self.random.draw_item(&[stepped, stopped, stopped]);
            self.add_fault(0..60, |random| draw_stop(random, node));
        }
    }

    fn add_timeline_faults(&mut self) {
        // A permanent step must reach every replica node, or the clocks never agree again.
        self.replica_node_count_max = REPLICA_COUNT;
        let replicas = self.draw_replicas().map(format_replica);
        let [sensors, actuators] = ["'sensors'", "'actuators'"].map(String::from);
        let nodes: Vec<_> = [&actuators, &sensors].into_iter().chain(&replicas).collect();
        for _ in 0..=self.random.draw_index(2) {
            self.add_common_step(&nodes);
        }
        let starts = 0..self.end_period + 40;
        // The timeline outlives the actuator node or the replicas. Periods can repeat if it is lost on both at once.
        let stopped_nodes = match self.random.draw_index(5) {
            0 => return,
            1 => return self.add_fault(starts, |random| draw_lie(random, &replicas[0])),
            2 => return self.add_fault(starts, draw_network_fault),
            3 => &nodes[..3],
            _ => &nodes[1..],
        };
        for _ in 0..=self.random.draw_index(5) {
            let node = self.random.draw_item(stopped_nodes);
            self.add_fault(starts.clone(), |random| draw_stop(random, node));
        }
    }

    /// Steps the clocks of all `nodes` or of some, at nearly the same time. Only a step of all may be permanent.
    fn add_common_step(&mut self, nodes: &[&String]) {
        let (percent, offset_us) = (self.random.draw_item(&[50, 80, 100, 100]), draw_clock_offset_us(&mut self.random));
        let offset_us = if self.random.draw_chance(30) { offset_us - offset_us % PERIOD_US } else { offset_us };
        let (interval_us, spread_us) = (self.draw_interval_us(0..60), self.random.draw_item(&[0, 300, 5000, 100_000]));
        let is_permanent = percent == 100 && self.random.draw_chance(50);
        for node in nodes {
            if self.random.draw_chance(percent) {
                let delay_us = self.random.draw_number(0..=spread_us);
                let times = self.format_times(interval_us.start + delay_us..interval_us.end + delay_us);
                // A fault without a duration would end at its node's restart.
                let start = times.split(',').next().unwrap_or_default();
                let times = if is_permanent { format!("{start}, duration_ms = 1e6") } else { times };
                self.faults.push(format!("{}, {times}", format_clock_step(node, offset_us)));
            }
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
            ("fault", format_tables(&self.faults)),
        ];
        let ride_through = random.draw_chance(33).then(|| ("ride_through", "{}".into()));
        keys.into_iter().chain(ride_through).map(|(key, value)| format!("{key} = {value}\n")).collect()
    }
}

fn format_tables(tables: &[String]) -> String {
    format!("[\n{}]", tables.iter().map(|keys| format!("  {{ {keys} }},\n")).collect::<String>())
}
