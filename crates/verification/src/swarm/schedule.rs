//! Everything about a run that is fixed before it starts: settings, clocks, roles and the timeline of node faults.

use super::scenario::{Expectation, NetworkFault, NodeFault, PermanentFault, Scenario};
use crate::proposal::{FRAME_SIZE, SOURCE_COUNT};
use crate::random::Random;
use quorumloop_protocol::{ExecutionMode, FrameLayout, Settings, Timing};
use quorumloop_wire::{LoopId, Period, REPLICA_COUNT, ReplicaSet, Time};

/// Δ.
pub const HOP: Time = 200_000;
/// Node indexes that follow the replicas'.
pub const SENSOR: usize = REPLICA_COUNT;
pub const ACTUATOR: usize = REPLICA_COUNT + 1;
pub const NODE_COUNT: usize = REPLICA_COUNT + 2;
pub const REJOIN_PERIODS_MAX: Period = 50;
pub const CLOCK_STEP_MAX: Time = 3_600_000_000_000;
/// Monotonic clocks count from here, so that confusing the two clocks has a visible effect.
pub const MONOTONIC_ORIGIN: Time = 1_234_567_890_123;
pub const FIRST_LOOP_ID: LoopId = 7;
/// Far enough from 0 for a process that is older than the largest clock step.
const BASE_PERIOD: Period = 8_000_000;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Crash(usize),
    Restart(usize),
    Pause {
        replica: usize,
        until: Time,
    },
    /// Sets the error of a node's clock.
    StepClock {
        node: usize,
        error: Time,
    },
    CorruptSteps(usize),
    FailSteps(usize),
    RestartActuator,
    /// A new, correct process replaces the Byzantine or crashed replica.
    RepairByzantine,
    /// The adversary, with all that it has learned and signed, replaces this replica's process.
    TurnByzantine(usize),
    /// The replica's fault has ended, so its time to rejoin starts.
    ExpectRejoin(usize),
}

/// Each simulated loop has one. Those of a shard have the same settings, clocks, roles and node faults.
#[derive(Clone)]
pub struct Schedule<'a> {
    pub scenario: &'a Scenario,
    /// Of the shard, with the loops that are not simulated.
    pub loop_count: usize,
    pub loop_index: usize,
    /// Loops with the same seed have the same delays and losses for the messages that fit in one group.
    pub network_seed: u64,
    /// Seeds the choices that are made during the run.
    pub seed: u64,
    /// Seeds the choices about early votes, so that the replicas run alike with and without them.
    pub early_seed: u64,
    pub settings: Settings,
    pub source_count: usize,
    /// The sources that a period waits for. The last source may instead be the operator's command.
    pub sensor_count: usize,
    pub checkpoint_phase: Period,
    /// Short enough that a step after a decision at 7Δ still meets the deadline.
    pub step_duration_max: Time,
    pub clock_offsets: [Time; NODE_COUNT],
    /// A permutation of the replicas: the permanently faulty one, the one that other faults affect first, and the
    /// 2 survivors.
    pub roles: [usize; REPLICA_COUNT],
    pub first_period: Period,
    pub started_at: Time,
    /// Partitions and pauses start here.
    pub onset_ends_at: Time,
    pub faults_end_at: Time,
    pub faults: Vec<(Time, Fault)>,
    /// From each of these times on, the hop bounds do not apply to this replica. Sorted.
    exemptions: Vec<(Time, usize)>,
}

fn draw_settings(source_count: usize, sensor_count: usize, early_votes: bool, random: &mut Random) -> Settings {
    Settings {
        timing: Timing::new(random.draw_item(&[8 * HOP + 2, 10 * HOP]), HOP),
        replica_count: quorumloop_wire::REPLICA_COUNT,
        mode: if random.draw_chance(90) { ExecutionMode::Eager } else { ExecutionMode::Sequential },
        candidate_limit: random.draw_item(&[1, 2, 3, 8, 8]),
        early_votes,
        frame_layout: FrameLayout::new(&[FRAME_SIZE; SOURCE_COUNT][..source_count], sensor_count),
        // A certificate of the larger state takes 2 messages.
        state_size: random.draw_item(&[8, 8, 8, 1600]),
        setpoint_count: 2,
    }
}

impl<'a> Schedule<'a> {
    pub fn from_seed(scenario: &'a Scenario, seed: u64) -> Self {
        let random = &mut Random::new(seed);
        let source_count = 1 + random.draw_index(SOURCE_COUNT);
        let has_command = source_count > 1 && !scenario.has_consistent_sources && random.draw_chance(25);
        let sensor_count = source_count - usize::from(has_command);
        let mut early_random = Random::new(!seed);
        let mut settings = draw_settings(source_count, sensor_count, early_random.draw_chance(50), random);
        if scenario.has_sensor_delay {
            settings.timing.sensor_delay_ns = random.draw_item(&[HOP / 3, HOP, 2 * HOP, 9 * HOP / 2]);
            settings.timing.period_ns += settings.timing.sensor_delay_ns;
        }
        let timing = settings.timing;
        let offset_max = match scenario.node_fault {
            NodeFault::ClockSkew => random.draw_item(&[2, 8, 24]) * HOP,
            // Queueing takes the whole of Δ.
            _ if scenario.network_fault == NetworkFault::Congestion => 0,
            _ => random.draw_item(&[0, 0, HOP / 4, HOP - 1]),
        };
        let mut roles = [0, 1, 2, 3];
        random.shuffle_items(&mut roles);
        let first_period = BASE_PERIOD + random.draw_number(0..=31);
        let started_at = timing.get_tick(first_period) - offset_max - 1;
        let onset_ends_at = started_at + random.draw_number(HOP..=scenario.onset_periods * timing.period_ns);
        let mut schedule = Self {
            scenario,
            loop_count: 1,
            loop_index: 0,
            network_seed: random.draw_seed(),
            seed: random.draw_seed(),
            early_seed: early_random.draw_seed(),
            settings,
            source_count,
            sensor_count,
            checkpoint_phase: random.draw_number(0..=15),
            step_duration_max: random.draw_item(&[1, timing.get_sensor_delay_max() - timing.sensor_delay_ns - 1]),
            clock_offsets: std::array::from_fn(|_| random.draw_number(0..=offset_max)),
            roles,
            first_period,
            started_at,
            onset_ends_at,
            faults_end_at: onset_ends_at + scenario.sustained_periods * timing.period_ns,
            faults: Vec::new(),
            exemptions: vec![(started_at, roles[usize::from(scenario.permanent_fault == PermanentFault::None)])],
        };
        schedule.draw_node_faults(random);
        schedule.draw_crash(random);
        schedule
    }

    pub fn get_loop_id(&self) -> LoopId {
        FIRST_LOOP_ID + self.loop_index as LoopId
    }

    pub fn get_period_ns(&self) -> Time {
        self.settings.timing.period_ns
    }

    pub fn find_byzantine_replica(&self) -> Option<usize> {
        self.scenario.is_byzantine().then_some(self.roles[0])
    }

    /// Returns `count` replicas, the permanently faulty one last.
    pub fn select_replicas(&self, count: usize) -> ReplicaSet {
        self.roles.iter().cycle().skip(1).take(count).copied().collect()
    }

    pub fn get_survivors(&self) -> [usize; 2] {
        [self.roles[2], self.roles[3]]
    }

    /// The one replica that counts as faulty in `period` of a masked scenario.
    pub fn get_exempt_replica(&self, period: Period) -> usize {
        let ends_at = self.settings.timing.get_tick(period + 1);
        self.exemptions.iter().rfind(|(time, _)| *time < ends_at).expect("the first exemption is at the start").1
    }

    fn draw_onset_time(&self, random: &mut Random) -> Time {
        random.draw_number(self.started_at..=self.onset_ends_at)
    }

    fn draw_crash(&mut self, random: &mut Random) {
        match self.scenario.permanent_fault {
            PermanentFault::Crash(percent) if random.draw_chance(percent) => {
                let is_early = self.scenario.node_fault == NodeFault::Stalls;
                let time = if is_early { self.started_at } else { self.draw_onset_time(random) };
                self.faults.push((time, Fault::Crash(self.roles[0])));
            }
            PermanentFault::None if self.scenario.expectation == Expectation::Masked => {
                // After this crash the loop needs the votes of the replica that rejoined.
                let (rejoining, time) = (self.exemptions.last().expect("there is an exemption").1, self.faults_end_at);
                let crashing = *self.roles.iter().rfind(|&&replica| replica != rejoining).expect("there are 4 roles");
                let crashed_at = time + REJOIN_PERIODS_MAX * self.get_period_ns();
                self.faults.extend([(time, Fault::ExpectRejoin(rejoining)), (crashed_at, Fault::Crash(crashing))]);
                self.exemptions.push((crashed_at, crashing));
            }
            _ => {}
        }
    }

    fn draw_node_faults(&mut self, random: &mut Random) {
        let affected = self.roles[1];
        match self.scenario.node_fault {
            NodeFault::None | NodeFault::Stalls | NodeFault::ClockSkew | NodeFault::FailingInputs => {}
            NodeFault::Pause(count) => {
                for replica in self.select_replicas(count).iter() {
                    let until = self.faults_end_at - random.draw_number(0..=self.get_period_ns());
                    self.faults.push((self.onset_ends_at, Fault::Pause { replica, until }));
                }
            }
            NodeFault::Restarts(count_min, count_max) => {
                self.draw_restarts(random.draw_number(count_min..=count_max) as usize, random);
            }
            NodeFault::RollingRestarts => {
                for (turn, replica) in (0..).zip([1, 2, 3, 0].map(|role| self.roles[role])) {
                    let time = self.onset_ends_at + turn * 60 * self.get_period_ns();
                    self.faults.extend([(time, Fault::Restart(replica)), (time, Fault::ExpectRejoin(replica))]);
                    self.exemptions.push((time, replica));
                }
            }
            NodeFault::ClockStep => _ = self.draw_clock_step(affected, random),
            NodeFault::ClockStepAndRestart => {
                let stepped_at = self.draw_clock_step(affected, random);
                let before = (stepped_at - random.draw_number(1..=2 * self.get_period_ns())).max(self.started_at);
                let between = random.draw_number(stepped_at..=self.faults_end_at);
                let time = random.draw_item(&[before, stepped_at, between, between, self.faults_end_at]);
                self.faults.extend(random.draw_chance(50).then_some((time, Fault::Restart(affected))));
            }
            NodeFault::AnyClockSteps => {
                self.draw_common_step(random.draw_item(&[50, 80, 100]), random);
                self.draw_restarts(random.draw_index(5), random);
                let restart_times = [self.draw_onset_time(random), self.faults_end_at].into_iter();
                self.faults.extend(
                    restart_times.filter(|_| random.draw_chance(30)).map(|time| (time, Fault::RestartActuator)),
                );
            }
            NodeFault::CommonClockStep(restart_count) => {
                self.draw_common_step(100, random);
                for replica in self.select_replicas(restart_count).iter() {
                    let time = random.draw_number(self.onset_ends_at..=self.faults_end_at);
                    self.faults.push((time, Fault::Restart(replica)));
                }
            }
            NodeFault::Corruption => self.faults.push((self.onset_ends_at, Fault::CorruptSteps(affected))),
            NodeFault::FailedSteps => self.faults.push((self.onset_ends_at, Fault::FailSteps(affected))),
            NodeFault::Repair => {
                let crashed_at = random.draw_number(self.onset_ends_at..=self.faults_end_at);
                self.faults
                    .extend([(self.onset_ends_at, Fault::RepairByzantine), (crashed_at, Fault::Crash(affected))]);
            }
            NodeFault::MovingLiar(gap_periods_min) => self.draw_moves(gap_periods_min, random),
            NodeFault::MovingLiarAndRestarts(count) => {
                self.draw_moves(REJOIN_PERIODS_MAX, random);
                self.faults_end_at += random.draw_number(0..=8 * self.get_period_ns());
                let replicas = self.select_replicas(count).iter();
                self.faults.extend(replicas.map(|replica| (self.faults_end_at, Fault::Restart(replica))));
            }
            NodeFault::Actuator => {
                // A process that starts with a wrong clock has nothing to compare it with.
                let stepped_at = self.draw_clock_step(ACTUATOR, random);
                let before = random.draw_number(self.started_at..=stepped_at).min(stepped_at - 1);
                let times = [before.max(self.started_at), self.faults_end_at].into_iter();
                let times = times.filter(|&time| time != stepped_at && random.draw_chance(50));
                self.faults.extend(times.map(|time| (time, Fault::RestartActuator)));
            }
        }
        if self.scenario.has_false_base {
            let pause = Fault::Pause { replica: self.get_survivors()[1], until: self.onset_ends_at };
            self.faults.push((self.draw_onset_time(random), pause));
        }
        if self.scenario.network_fault == NetworkFault::Asynchrony {
            self.draw_short_pauses(random);
        }
    }

    /// The fault visits the survivors too, so that it holds 3 signatures in the end. The last move is the last fault.
    fn draw_moves(&mut self, gap_periods_min: Period, random: &mut Random) {
        let (period_ns, mut repaired_at) = (self.get_period_ns(), self.onset_ends_at);
        for replica in self.get_survivors().into_iter().take(1 + random.draw_index(2)) {
            let gap_periods = gap_periods_min + random.draw_item(&[0, 0, 8, 30, 100]);
            let turned_at = repaired_at + gap_periods * period_ns + random.draw_number(0..=period_ns);
            self.faults.extend([(repaired_at, Fault::RepairByzantine), (turned_at, Fault::TurnByzantine(replica))]);
            self.exemptions.push((turned_at, replica));
            (self.faults_end_at, repaired_at) = (turned_at, turned_at + random.draw_number(1..=40 * period_ns));
        }
    }

    fn draw_restarts(&mut self, replica_count: usize, random: &mut Random) {
        let power_loss_at = random.draw_chance(40).then(|| self.draw_onset_time(random));
        for replica in self.select_replicas(replica_count).iter() {
            let time = power_loss_at.unwrap_or_else(|| self.draw_onset_time(random));
            self.faults.push((time, Fault::Restart(replica)));
            for _ in 0..random.draw_item(&[0, 0, 1, 2]) {
                self.faults.push((self.draw_onset_time(random), Fault::Restart(replica)));
            }
        }
    }

    /// Returns the time of the step. The correction is the last fault.
    fn draw_clock_step(&mut self, node: usize, random: &mut Random) -> Time {
        let limits = [2, 8, 40, 200].map(|period_count| period_count * self.get_period_ns());
        let limit = if random.draw_chance(60) { random.draw_item(&limits) } else { CLOCK_STEP_MAX };
        let magnitude = (random.draw_number(0..=limit) >> random.draw_item(&[0, 0, 0, 5, 10])).max(1_000_000);
        let (time, error) = (self.draw_onset_time(random), magnitude * random.draw_item(&[-1, 1]));
        self.faults.push((time, Fault::StepClock { node, error }));
        self.faults.push((self.faults_end_at, Fault::StepClock { node, error: 0 }));
        time
    }

    /// Steps each clock with a chance of `percent`, all by the same periods, during the onset. A step of all clocks may
    /// be permanent. Any other is corrected when the faults end.
    fn draw_common_step(&mut self, percent: u32, random: &mut Random) {
        let period_count_max = random.draw_item(&[2, 8, 40, 500, CLOCK_STEP_MAX / self.get_period_ns()]);
        let error = random.draw_number(1..=period_count_max) * self.get_period_ns() * random.draw_item(&[-1, 1]);
        let (common_time, is_permanent) = (self.draw_onset_time(random), percent == 100 && random.draw_chance(60));
        let is_simultaneous = random.draw_chance(50);
        for node in 0..NODE_COUNT {
            if random.draw_chance(percent) {
                let time = if is_simultaneous { common_time } else { self.draw_onset_time(random) };
                self.faults.push((time, Fault::StepClock { node, error }));
                self.faults
                    .extend((!is_permanent).then_some((self.faults_end_at, Fault::StepClock { node, error: 0 })));
            }
        }
    }

    /// Some outlast the log.
    fn draw_short_pauses(&mut self, random: &mut Random) {
        let period_ns = self.get_period_ns();
        let times = (self.started_at..self.faults_end_at).step_by(period_ns as usize);
        for time in times {
            if random.draw_chance(8) {
                let time = random.draw_number(time..=(time + period_ns).min(self.faults_end_at));
                let duration = random.draw_item(&[1, 1, 2, 2, 4, 10]) * random.draw_number(1..=4 * period_ns);
                let (replica, until) = (random.draw_index(REPLICA_COUNT), (time + duration).min(self.faults_end_at));
                self.faults.push((time, Fault::Pause { replica, until }));
            }
        }
    }
}
