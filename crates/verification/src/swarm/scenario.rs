//! The families of fault schedules, and what each promises.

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
    /// Clocks differ by up to 3 periods for the whole run.
    ClockSkew,
    /// One replica's steps flip a bit of the state.
    Corruption,
    /// One replica's steps time out.
    FailedSteps,
    /// A third of all steps panic, as a function of the state and the input, so on every replica alike.
    FailingInputs,
    /// Steps take up to 3 periods, so execution lags behind agreement.
    SlowSteps,
    /// The actuator restarts, and its clock steps.
    Actuator,
    /// The Byzantine replica restarts as a correct one. Then another crashes, while peers still store the lies.
    Repair,
}

/// What must hold besides safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expectation {
    /// No miss, the hop bounds in every period, and rejoin within 50 periods.
    Masked,
    /// After the faults: at most this many misses, and recovery within 250 periods.
    Recovers(Period),
    /// Recovery within 250 periods; or the stall alarm, and that recovery once the Byzantine replica is removed.
    RecoversOrAlarms,
    SafetyOnly,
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
    /// Sources send at any time within a sensor delay above 0.
    pub has_sensor_delay: bool,
    /// The Byzantine replica serves 2 replicas only, and lets them decide at the last moment.
    pub has_late_commits: bool,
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

    /// True if a Byzantine replica meets a non-voting one, which is 2 of the 3 faults of unsafe combination 2.
    pub fn has_voter_attacks(&self) -> bool {
        matches!(self.expectation, Expectation::RecoversOrAlarms | Expectation::Unsafe)
    }

    pub fn allows_new_epoch(&self) -> bool {
        matches!(self.node_fault, NodeFault::Restarts(2.., _)) || self.expectation == Expectation::Unsafe
    }

    /// Scenarios of thousands of periods run a tenth of the schedules.
    pub fn scale_schedule_count(&self, schedule_count: u64) -> u64 {
        if self.sustained_periods >= 1000 { schedule_count.div_ceil(10) } else { schedule_count }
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
        ("restart-byzantine", Byzantine, Net::Asynchrony, Node::Restarts(1, 1), 6, 0, RecoversOrAlarms),
        ("restart-byzantine-sync", Byzantine, Net::None, Node::Restarts(1, 1), 12, 110, RecoversOrAlarms),
        ("restart-byzantine-long", Byzantine, Net::Asynchrony, Node::Restarts(1, 1), 12, 110, RecoversOrAlarms),
        ("restart-byzantine-links", Byzantine, Net::LinkFailures, Node::Restarts(1, 1), 100, 200, RecoversOrAlarms),
        ("unsafe-combination", Byzantine, Net::MutedSurvivor, Node::Restarts(1, 1), 12, 110, Unsafe),
        ("overload", Crash(50), Net::Overload, Node::None, 200, 200, Recovers(30)),
        ("overload-byzantine", Byzantine, Net::Overload, Node::None, 200, 200, Recovers(30)),
        ("overload-2000", Byzantine, Net::Overload, Node::None, 200, 2000, Recovers(30)),
        ("congestion-consistent", Crash(30), Net::Congestion, Node::None, 200, 0, Recovers(30)),
        ("congestion-byzantine", Byzantine, Net::Congestion, Node::None, 200, 0, Recovers(30)),
        ("clock-consistent", CORRECT, Net::None, Node::ClockStepAndRestart, 100, 0, Masked),
        ("clock", CORRECT, Net::None, Node::ClockStepAndRestart, 100, 0, Masked),
        ("clock-async", CORRECT, Net::Asynchrony, Node::ClockStepAndRestart, 30, 0, Recovers(30)),
        ("clock-down", Crash(100), Net::None, Node::ClockStepAndRestart, 100, 0, Recovers(150)),
        ("clock-byzantine", Byzantine, Net::Asynchrony, Node::ClockStep, 30, 0, RecoversOrAlarms),
        ("clock-byzantine-long", Byzantine, Net::Asynchrony, Node::ClockStep, 100, 100, RecoversOrAlarms),
        ("corruption", CORRECT, Net::None, Node::Corruption, 20, 0, Masked),
        ("corruption-down", Crash(100), Net::Asynchrony, Node::Corruption, 30, 0, Recovers(150)),
        ("failed-steps", CORRECT, Net::None, Node::FailedSteps, 20, 0, Masked),
        ("failed-steps-byzantine", Byzantine, Net::Asynchrony, Node::FailedSteps, 12, 0, RecoversOrAlarms),
        ("failing-inputs", Crash(50), Net::None, Node::FailingInputs, 60, 0, Recovers(0)),
        ("failing-inputs-byzantine", Byzantine, Net::Asynchrony, Node::FailingInputs, 12, 0, Recovers(11)),
        ("slow-steps", Byzantine, Net::None, Node::SlowSteps, 200, 0, Recovers(30)),
        ("repair", Byzantine, Net::None, Node::Repair, 12, 12, Recovers(150)),
        ("repair-async", Byzantine, Net::Asynchrony, Node::Repair, 12, 12, Recovers(150)),
        ("actuator", Byzantine, Net::None, Node::Actuator, 150, 0, Recovers(150)),
        ("delayed-sync-consistent", Byzantine, Net::None, Node::None, 1, 0, Masked),
        ("delayed-sync", Byzantine, Net::None, Node::None, 1, 0, Masked),
        ("delayed-restart", CORRECT, Net::None, Node::Restarts(1, 1), 40, 0, Masked),
        ("delayed-async", Byzantine, Net::Asynchrony, Node::None, 12, 0, Recovers(11)),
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
    let scenarios = rows.into_iter().map(|row| {
        let (name, permanent_fault, network_fault, node_fault, onset_periods, sustained_periods, expectation) = row;
        Scenario {
            has_consistent_sources: name.ends_with("-consistent"),
            has_late_commits: name.ends_with("-late-commits"),
            has_sensor_delay: name.starts_with("delayed-"),
            name, permanent_fault, network_fault, node_fault, onset_periods, sustained_periods, expectation,
        }
    });
    scenarios.collect()
}
