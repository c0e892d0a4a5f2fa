//! The families of fault schedules, and what each promises.

use quorumloop_protocol::STALL_PERIODS;
use quorumloop_wire::Period;

/// The fault that lasts to the end of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PermanentFault {
    None,
    /// One replica crashes in this percentage of the schedules.
    Crash(u32),
    Byzantine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NetworkFault {
    None,
    /// Loss by link and message type, duplicates, delays of several periods, and short pauses.
    Asynchrony,
    /// Every hop may take 2Δ to 40Δ.
    Overload,
    /// Messages queue at the recipient, so retransmissions add to the delay.
    Congestion,
    /// One-way failures that often outlast `STALL_PERIODS`.
    LinkFailures,
    /// This many replicas are separated from the others.
    Partition(usize),
    /// One of the 2 replicas that neither lie nor restart cannot send.
    MutedSurvivor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeFault {
    None,
    /// One replica at a time stops for up to 20Δ, possibly between two sends.
    Stalls,
    /// This many replicas pause.
    Pause(usize),
    /// Between these numbers of replicas restart, some repeatedly, with any disk.
    Restarts(i64, i64),
    /// All replicas restart in turn, 60 periods apart.
    RollingRestarts,
    /// One clock steps by 1 ms to 1 h, either way, and is corrected later.
    ClockStep,
    ClockStepAndRestart,
    /// The clocks of any set of nodes step by whole periods, and replicas or the actuator may restart meanwhile.
    AnyClockSteps,
    /// All clocks step by whole periods. Afterwards this many replicas restart.
    CommonClockStep(usize),
    /// Clocks differ by up to 3 periods for the whole run.
    ClockSkew,
    /// One replica's steps flip a bit of the state.
    Corruption,
    /// One replica's steps time out.
    FailedSteps,
    /// A third of all steps panic, as a function of the state and the input, so on every replica alike.
    FailingInputs,
    /// The actuator restarts, and its clock steps.
    Actuator,
    /// The Byzantine replica restarts as a correct one. Then another crashes, while peers still store the lies.
    Repair,
    /// The Byzantine replica restarts as a correct one. At least this many periods later another turns Byzantine, and so on.
    MovingLiar(Period),
    /// The same, and then this many replicas restart together, unless they are Byzantine.
    MovingLiarAndRestarts(usize),
}

impl NodeFault {
    /// True if a correct replica restarts, or restarts itself.
    fn loses_votes(self) -> bool {
        use NodeFault::*;
        matches!(
            self,
            Restarts(..)
                | RollingRestarts
                | ClockStep
                | ClockStepAndRestart
                | AnyClockSteps
                | CommonClockStep(_)
                | Corruption
                | FailedSteps
                | Repair
                | MovingLiar(_)
                | MovingLiarAndRestarts(_)
        )
    }
}

/// What must hold besides safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expectation {
    /// No miss, the hop bounds in every period, and rejoin within 50 periods.
    Masked,
    /// After the faults: at most this many misses, and recovery within 250 periods. Only a commit that no second replica can
    /// verify may stall the loop instead. That requires the alarm, and recovery once the faulty replica is restarted.
    Recovers(Period),
    SafetyOnly,
    /// The loop has faults of its own that may never end, beside a loop that is held to the scenario's limits.
    Disturbed,
    /// The faults are an unsafe combination. Some schedule must violate safety, or the adversary is too weak.
    Unsafe,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub name: String,
    pub permanent_fault: PermanentFault,
    pub network_fault: NetworkFault,
    pub node_fault: NodeFault,
    /// Each source sends all replicas the same frame in time, or nothing.
    pub has_consistent_sources: bool,
    /// No replica gets a clock message while the faults last.
    pub has_cut_clock_links: bool,
    /// The first 2 replicas that restart lose their saved timeline in each restart.
    pub has_empty_disks: bool,
    /// Restarts are boots. The restarted replica gets no clock answer while the faults last, and the Byzantine one confirms its time.
    pub has_confirmed_boot: bool,
    /// Sources send at any time within a sensor delay above 0.
    pub has_sensor_delay: bool,
    /// The Byzantine replica serves 2 replicas only, and lets them decide at the last moment.
    pub has_late_commits: bool,
    /// The Byzantine replica sends false reports, such as that it has restarted.
    pub has_false_reports: bool,
    /// Most of those reports claim that it has decided the recipient's open slot, with a value of its choice.
    pub has_false_lead: bool,
    /// One survivor pauses during the onset. All replicas get the claim about its open slot, with a base far ahead.
    pub has_false_base: bool,
    /// Steps take up to 3 periods while the faults last, so execution lags behind agreement.
    pub has_slow_steps: bool,
    /// The shard has 16 to 70 simulated loops, which compete for the buffers that they share.
    pub has_wide_shard: bool,
    /// The shard's loops have the same faults, delays and adversary, which also observes true values too late for their deadline.
    pub has_lockstep_loops: bool,
    /// The replicas count as busy, so that their late loops wait for each other.
    pub has_busy_workers: bool,
    /// Faults start within at most this many periods.
    pub onset_periods: Period,
    /// Network faults, pauses and clock steps continue for this many periods after the onset.
    pub sustained_periods: Period,
    pub expectation: Expectation,
}

impl Scenario {
    pub fn is_byzantine(&self) -> bool {
        self.permanent_fault == PermanentFault::Byzantine
    }

    /// True if a Byzantine replica meets one that has lost its votes.
    pub fn has_voter_attacks(&self) -> bool {
        self.is_byzantine()
            && matches!(
                self.node_fault,
                NodeFault::Restarts(..)
                    | NodeFault::CommonClockStep(1..)
                    | NodeFault::ClockStep
                    | NodeFault::FailedSteps
            )
    }

    /// True if the nodes exchange clock messages.
    ///
    /// A network fault can keep a slot open across a restart with a wrong clock, which is safe only with the `FenceGuard`.
    pub fn has_timeline(&self) -> bool {
        self.has_multiple_clock_steps()
            || self.node_fault == NodeFault::ClockStepAndRestart && self.network_fault != NetworkFault::None
    }

    /// True if the clocks of several nodes may step.
    pub fn has_multiple_clock_steps(&self) -> bool {
        matches!(self.node_fault, NodeFault::AnyClockSteps | NodeFault::CommonClockStep(_))
    }

    pub fn has_moving_fault(&self) -> bool {
        matches!(self.node_fault, NodeFault::MovingLiar(_) | NodeFault::MovingLiarAndRestarts(_))
    }

    /// A new epoch takes a stall of [`STALL_PERIODS`], and a replica that cannot vote or claims so.
    pub fn allows_new_epoch(&self) -> bool {
        let may_stall = match self.expectation {
            Expectation::Masked | Expectation::SafetyOnly => false,
            Expectation::Recovers(miss_count) => {
                self.onset_periods + self.sustained_periods + miss_count > STALL_PERIODS
            }
            Expectation::Disturbed | Expectation::Unsafe => true,
        };
        may_stall && (self.has_false_reports || self.node_fault.loses_votes())
    }

    /// True if the faults can keep a replica from receiving the frames that its peers commit.
    pub fn may_withhold_frames(&self) -> bool {
        self.network_fault != NetworkFault::None || !self.has_consistent_sources
    }

    /// Scenarios of thousands of periods run a tenth of the schedules, and those of a wide shard a fortieth.
    pub fn scale_schedule_count(&self, schedule_count: u64) -> u64 {
        schedule_count.div_ceil(if self.has_wide_shard {
            40
        } else if self.sustained_periods >= 1000 {
            10
        } else {
            1
        })
    }
}

#[rustfmt::skip]
pub fn get_scenarios() -> Vec<Scenario> {
    use {Expectation::*, NetworkFault as Net, NodeFault as Node, PermanentFault::{Byzantine, Crash}};
    const CORRECT: PermanentFault = PermanentFault::None;
    let rows = [
        // name, permanent fault, network fault, node fault, onset periods, sustained periods, expectation
        ("sync-consistent", Byzantine, Net::None, Node::None, 1, 0, Masked),
        ("sync", Byzantine, Net::None, Node::None, 1, 0, Masked),
        ("crash", Crash(100), Net::None, Node::None, 4, 0, Masked),
        ("stall-consistent", Crash(75), Net::None, Node::Stalls, 8, 8, Recovers(4)),
        ("async", Byzantine, Net::Asynchrony, Node::None, 12, 0, Recovers(11)),
        ("async-short", Byzantine, Net::Asynchrony, Node::None, 2, 0, Recovers(9)),
        ("async-late-commits", Byzantine, Net::Asynchrony, Node::None, 2, 0, Recovers(9)),
        ("async-long", Byzantine, Net::Asynchrony, Node::None, 150, 0, Recovers(30)),
        ("async-skew", Byzantine, Net::Asynchrony, Node::ClockSkew, 12, 0, SafetyOnly),
        ("links", Byzantine, Net::LinkFailures, Node::None, 200, 100, Recovers(30)),
        ("restart-consistent", CORRECT, Net::None, Node::Restarts(1, 1), 40, 0, Masked),
        ("restart", CORRECT, Net::None, Node::Restarts(1, 1), 40, 0, Masked),
        ("restart-rolling", CORRECT, Net::None, Node::RollingRestarts, 16, 180, Masked),
        ("restart-async", CORRECT, Net::Asynchrony, Node::Restarts(1, 1), 30, 0, Recovers(30)),
        ("restart-down", Crash(100), Net::Asynchrony, Node::Restarts(1, 1), 30, 0, Recovers(150)),
        ("restart-down-long", Crash(100), Net::Asynchrony, Node::Restarts(1, 1), 60, 70, Recovers(150)),
        ("restart-two", CORRECT, Net::None, Node::Restarts(2, 2), 24, 0, Recovers(150)),
        ("restart-all", CORRECT, Net::None, Node::Restarts(4, 4), 40, 0, Recovers(150)),
        ("restart-many", Crash(50), Net::Asynchrony, Node::Restarts(2, 4), 30, 0, Recovers(150)),
        ("restart-many-long", Crash(50), Net::Asynchrony, Node::Restarts(2, 4), 250, 0, Recovers(150)),
        ("restart-many-links", Crash(20), Net::LinkFailures, Node::Restarts(2, 4), 150, 150, Recovers(150)),
        ("restart-many-overload", Crash(50), Net::Overload, Node::Restarts(2, 4), 30, 300, Recovers(150)),
        ("restart-byzantine", Byzantine, Net::Asynchrony, Node::Restarts(1, 1), 6, 0, Recovers(250)),
        ("restart-byzantine-sync", Byzantine, Net::None, Node::Restarts(1, 1), 12, 110, Recovers(250)),
        ("restart-byzantine-long", Byzantine, Net::Asynchrony, Node::Restarts(1, 1), 12, 110, Recovers(250)),
        ("restart-byzantine-links", Byzantine, Net::LinkFailures, Node::Restarts(1, 1), 100, 200, Recovers(250)),
        ("restart-byzantine-muted", Byzantine, Net::MutedSurvivor, Node::Restarts(1, 1), 12, 110, Recovers(250)),
        ("restart-byzantine-consistent", Byzantine, Net::None, Node::Restarts(1, 1), 40, 0, Recovers(150)),
        ("restart-byzantine-two", Byzantine, Net::None, Node::Restarts(2, 2), 40, 0, Recovers(250)),
        ("restart-byzantine-all", Byzantine, Net::None, Node::Restarts(3, 3), 40, 0, Recovers(250)),
        ("leader-false-base", Byzantine, Net::MutedSurvivor, Node::Restarts(1, 1), 60, 150, Recovers(250)),
        ("restart-down-consistent", Crash(100), Net::None, Node::Restarts(1, 1), 30, 0, Recovers(150)),
        ("moving-consistent", Byzantine, Net::None, Node::MovingLiar(10), 40, 0, Masked),
        ("moving", Byzantine, Net::None, Node::MovingLiar(10), 40, 0, Masked),
        ("moving-partition", Byzantine, Net::Partition(1), Node::MovingLiar(150), 20, 0, Recovers(70)),
        ("moving-links", Byzantine, Net::LinkFailures, Node::MovingLiar(150), 20, 0, Recovers(70)),
        ("moving-restart-consistent", Byzantine, Net::None, Node::MovingLiarAndRestarts(1), 20, 0, Recovers(150)),
        ("unsafe-combination", Byzantine, Net::None, Node::MovingLiarAndRestarts(4), 20, 0, Unsafe),
        ("overload", Crash(50), Net::Overload, Node::None, 200, 200, Recovers(30)),
        ("overload-byzantine", Byzantine, Net::Overload, Node::None, 200, 200, Recovers(30)),
        ("overload-2000", Byzantine, Net::Overload, Node::None, 200, 2000, Recovers(30)),
        ("congestion-consistent", Crash(30), Net::Congestion, Node::None, 200, 0, Recovers(30)),
        ("congestion-byzantine", Byzantine, Net::Congestion, Node::None, 200, 0, Recovers(30)),
        ("clock-consistent", CORRECT, Net::None, Node::ClockStepAndRestart, 100, 0, Masked),
        ("clock", CORRECT, Net::None, Node::ClockStepAndRestart, 100, 0, Masked),
        ("clock-async", CORRECT, Net::Asynchrony, Node::ClockStepAndRestart, 30, 0, Recovers(30)),
        ("clock-down", Crash(100), Net::None, Node::ClockStepAndRestart, 100, 0, Recovers(150)),
        ("clock-byzantine", Byzantine, Net::Asynchrony, Node::ClockStep, 30, 0, Recovers(250)),
        ("clock-byzantine-long", Byzantine, Net::Asynchrony, Node::ClockStep, 100, 100, Recovers(250)),
        ("timeline", CORRECT, Net::None, Node::AnyClockSteps, 60, 0, Recovers(150)),
        ("timeline-async", Crash(30), Net::Asynchrony, Node::AnyClockSteps, 60, 0, Recovers(150)),
        ("timeline-byzantine-sync", Byzantine, Net::None, Node::CommonClockStep(0), 30, 0, Recovers(150)),
        ("timeline-byzantine", Byzantine, Net::Asynchrony, Node::CommonClockStep(0), 30, 0, Recovers(250)),
        ("timeline-restart-byzantine", Byzantine, Net::Asynchrony, Node::CommonClockStep(1), 12, 30, Recovers(250)),
        ("timeline-confirmed-boot", Byzantine, Net::Asynchrony, Node::CommonClockStep(1), 12, 100, Recovers(250)),
        ("timeline-restart-all", CORRECT, Net::Asynchrony, Node::CommonClockStep(4), 12, 30, Recovers(150)),
        ("timeline-restart-cut", CORRECT, Net::Asynchrony, Node::CommonClockStep(4), 12, 120, Recovers(150)),
        ("corruption", CORRECT, Net::None, Node::Corruption, 20, 0, Masked),
        ("corruption-down", Crash(100), Net::Asynchrony, Node::Corruption, 30, 0, Recovers(150)),
        ("failed-steps", CORRECT, Net::None, Node::FailedSteps, 20, 0, Masked),
        ("failed-steps-byzantine", Byzantine, Net::Asynchrony, Node::FailedSteps, 12, 0, Recovers(250)),
        ("failing-inputs", Crash(50), Net::None, Node::FailingInputs, 60, 0, Recovers(0)),
        ("failing-inputs-byzantine", Byzantine, Net::Asynchrony, Node::FailingInputs, 12, 0, Recovers(11)),
        ("slow-steps", Byzantine, Net::None, Node::None, 200, 0, Recovers(30)),
        ("repair", Byzantine, Net::None, Node::Repair, 12, 12, Recovers(150)),
        ("repair-async", Byzantine, Net::Asynchrony, Node::Repair, 12, 12, Recovers(150)),
        ("actuator", Byzantine, Net::None, Node::Actuator, 150, 0, Recovers(150)),
        ("delayed-sync-consistent", Byzantine, Net::None, Node::None, 1, 0, Masked),
        ("delayed-sync", Byzantine, Net::None, Node::None, 1, 0, Masked),
        ("delayed-restart", CORRECT, Net::None, Node::Restarts(1, 1), 40, 0, Masked),
        ("delayed-async", Byzantine, Net::Asynchrony, Node::None, 12, 0, Recovers(11)),
        ("wide-sync", Byzantine, Net::None, Node::None, 1, 0, Masked),
        ("wide-restart", CORRECT, Net::None, Node::Restarts(1, 1), 40, 0, Masked),
        ("wide-async", Byzantine, Net::Asynchrony, Node::None, 12, 0, Recovers(11)),
        ("wide-partition", CORRECT, Net::Partition(1), Node::None, 16, 40, Masked),
        ("wide-busy-sync", Byzantine, Net::None, Node::None, 1, 0, Masked),
        ("wide-busy-partition", CORRECT, Net::Partition(1), Node::None, 16, 40, Masked),
        ("wide-busy-async", Byzantine, Net::Asynchrony, Node::None, 12, 0, Recovers(11)),
        ("wide-lockstep-pause-consistent", Byzantine, Net::None, Node::Pause(1), 2, 3, Recovers(11)),
        ("wide-lockstep-async", Byzantine, Net::Asynchrony, Node::None, 4, 0, Recovers(11)),
        ("wide-busy-lockstep-pause-consistent", Byzantine, Net::None, Node::Pause(1), 2, 3, Recovers(11)),
        ("wide-busy-lockstep-async", Byzantine, Net::Asynchrony, Node::None, 4, 0, Recovers(11)),
        ("wide-restart-many", Crash(50), Net::Asynchrony, Node::Restarts(2, 4), 30, 0, Recovers(150)),
    ];
    let mut rows = rows.map(|row| (row.0.to_string(), row.1, row.2, row.3, row.4, row.5, row.6)).to_vec();
    let outages = [
        ("pause-one", Net::None, Node::Pause(1), Masked),
        ("pause-two", Net::None, Node::Pause(2), Recovers(30)),
        ("pause-all", Net::None, Node::Pause(4), Recovers(30)),
        ("partition-one", Net::Partition(1), Node::None, Masked),
        ("partition-two", Net::Partition(2), Node::None, Recovers(30)),
    ];
    for (name, network_fault, node_fault, expectation) in outages {
        for periods in [150, 2000] {
            rows.push((format!("{name}-{periods}"), CORRECT, network_fault, node_fault, 16, periods, expectation));
            let name = format!("{name}-{periods}-byzantine");
            rows.push((name, Byzantine, network_fault, node_fault, 16, periods, Recovers(30)));
        }
    }
    // A liar that claims to have restarted can draw a correct replica into a change of epoch, which must then finish.
    for name in ["async-long", "links", "overload-byzantine", "pause-one-150-byzantine", "pause-two-150-byzantine", "pause-all-150-byzantine", "partition-one-150-byzantine", "partition-two-150-byzantine"] {
        let row = rows.iter().find(|row| row.0 == name).expect("the scenario exists");
        rows.push((format!("false-restart-{name}"), row.1, row.2, row.3, row.4, row.5, Recovers(70)));
    }
    // An outage that is too short for a change of epoch keeps its limit.
    let row = rows.iter().find(|row| row.0 == "async").expect("the scenario exists");
    rows.push(("false-restart-async".into(), row.1, row.2, row.3, row.4, row.5, row.6));
    for name in ["false-restart-links", "false-restart-async-long", "restart-byzantine", "restart-byzantine-consistent"] {
        let row = rows.iter().find(|row| row.0 == name).expect("the scenario exists");
        rows.push((format!("leader-{name}"), row.1, row.2, row.3, row.4, row.5, row.6));
    }
    for name in ["timeline", "timeline-restart-byzantine", "timeline-restart-all"] {
        let row = rows.iter().find(|row| row.0 == name).expect("the scenario exists");
        rows.push((format!("{name}-empty"), row.1, row.2, row.3, row.4, row.5, row.6));
    }
    let scenarios = rows.into_iter().map(|row| {
        let (name, permanent_fault, network_fault, node_fault, onset_periods, sustained_periods, expectation) = row;
        Scenario {
            has_consistent_sources: name.ends_with("-consistent"),
            has_cut_clock_links: name.ends_with("-cut"),
            has_empty_disks: name.ends_with("-empty"),
            has_confirmed_boot: name == "timeline-confirmed-boot",
            has_late_commits: name.ends_with("-late-commits"),
            has_false_reports: permanent_fault == Byzantine && (name.contains("false-restart-") || node_fault.loses_votes()),
            has_false_lead: name.starts_with("leader-"),
            has_false_base: name.contains("false-base"),
            has_slow_steps: name == "slow-steps",
            has_wide_shard: name.starts_with("wide-"),
            has_lockstep_loops: name.contains("-lockstep-"),
            has_busy_workers: name.contains("-busy-"),
            has_sensor_delay: name.starts_with("delayed-"),
            name, permanent_fault, network_fault, node_fault, onset_periods, sustained_periods, expectation,
        }
    });
    scenarios.collect()
}
