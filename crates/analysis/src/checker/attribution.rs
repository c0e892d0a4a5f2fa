//! Where the time of a period went: the latency of each stage, and the stage and node to which a miss is due.

use super::condition::Condition;
use super::timeline::{PeriodFacts, select_loop};
use crate::report::Stage;
use quorumloop_engine::{Milestones, Shard, Timing};
use quorumloop_wire::{NodeId, Period, ReplicaSet, Time};

/// Returns the duration of each stage that the replica took part in. A skipped stage counts toward the next one.
#[inline]
pub fn get_stage_durations(
    milestones: Milestones,
    tick: Time,
    executed_at: Time,
) -> impl Iterator<Item = (Stage, Time)> {
    let end_times = [milestones.observed_at, milestones.committed_at, milestones.decided_at, executed_at];
    let stages = Stage::ALL.into_iter().zip(end_times).filter(|&(_, end_time)| end_time != 0);
    stages.scan(tick, |start_time, (stage, end_time)| Some((stage, end_time - std::mem::replace(start_time, end_time))))
}

/// Returns how long before `executed_at` the replica sent the ballot 0 `COMMIT` that allows an early vote, or 0.
#[inline]
pub fn get_early_lead(milestones: Milestones, executed_at: Time) -> Time {
    if milestones.committed_at == 0 || milestones.needed_recovery { 0 } else { executed_at - milestones.committed_at }
}

/// True if the output was too late for the last hop, and would have been even after the slowest timely decision.
#[inline]
pub fn is_slow_step(timing: Timing, period: Period, decided_at: Time, executed_at: Time) -> bool {
    let timely_decided_at = decided_at.min(timing.get_hop_time(period, 7));
    decided_at == 0 || executed_at - decided_at > timing.get_hop_time(period + 1, -1) - timely_decided_at
}

/// Returns the documented time of a step.
pub fn get_step_time_max(timing: Timing, has_recovery_ballot: bool) -> Time {
    timing.period_ns - timing.get_hop_time(0, if has_recovery_ballot { 8 } else { 4 })
}

/// Finds the stage and the node that were last or absent in each of one loop's missed periods.
#[derive(Default)]
pub struct Attributor {
    /// The result for the previous period, if that was missed. Replicas skip the periods that pass while they wait.
    previous: Option<(Stage, NodeId)>,
    /// The replicas with an output in the last applied period.
    working_replicas: ReplicaSet,
}

impl Attributor {
    #[inline]
    pub fn note_application(&mut self, outputs: ReplicaSet) {
        *self = Self { previous: None, working_replicas: outputs };
    }

    /// `shard` must have only the loop's device, and `loop_index` is the loop's index in `facts`.
    pub fn attribute_miss(
        &mut self,
        shard: &Shard,
        loop_index: usize,
        facts: &PeriodFacts,
        condition: Condition,
        quorum: usize,
        is_actuator_down: bool,
    ) -> (Stage, NodeId) {
        let (outputs, votes) = (select_loop(&facts.outputs, loop_index), select_loop(&facts.votes, loop_index));
        let is_available =
            |replica: &usize| !condition.faulty.contains(*replica) && !condition.absent.contains(*replica);
        let replicas = 0..shard.replicas.len();
        let mut signers = replicas.clone().filter(is_available).filter(|&replica| outputs.contains(replica));
        let result = if is_actuator_down {
            (Stage::Application, shard.devices[0].actuator)
        } else if condition.suspects.is_empty() {
            // The replica that failed last is the one that stopped the loop.
            let unavailable = replicas.filter(|replica| !is_available(replica));
            let replica = unavailable.max_by_key(|&replica| self.working_replicas.contains(replica));
            (Stage::Decision, shard.replicas[replica.unwrap_or(0)])
        } else if let Some((stage, replica)) = facts.late_stages[loop_index] {
            // Every replica is late in a round that waits for one of them.
            let is_round = matches!(stage, Stage::Commit | Stage::Decision);
            let rank_replica =
                |&other: &usize| (facts.delay_counts[other] * u8::from(is_round), other == usize::from(replica));
            (stage, shard.replicas[replicas.filter(is_available).max_by_key(rank_replica).unwrap_or(replica.into())])
        } else if signers.clone().count() >= quorum {
            // If the actuator had one vote, it was running, and the delay was on the way from another signer.
            let silent_signer = signers.find(|&replica| !votes.is_empty() && !votes.contains(replica));
            (Stage::Application, silent_signer.map_or(shard.devices[0].actuator, |replica| shard.replicas[replica]))
        } else {
            let replica = replicas.filter(is_available).find(|&replica| !outputs.contains(replica));
            self.previous.unwrap_or((Stage::Decision, shard.replicas[replica.unwrap_or(0)]))
        };
        *self.previous.insert(result)
    }
}
