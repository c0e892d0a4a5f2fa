//! Where the time of a period went: the latency of each stage, and the stage and node to which a miss is due.

use super::ACTUATOR_ROLE;
use super::faults::Condition;
use super::timeline::PeriodFacts;
use crate::report::Stage;
use quorumloop_engine::{Decision, Shard, Timing};
use quorumloop_wire::{NodeId, ReplicaSet, Time};

/// Returns the duration of each stage that the replica took part in. A skipped stage counts toward the next one.
#[inline]
pub fn get_stage_durations(decision: &Decision, tick: Time, executed_at: Time) -> impl Iterator<Item = (Stage, Time)> {
    let milestones = decision.milestones;
    let end_times = [milestones.observed_at, milestones.committed_at, milestones.decided_at, executed_at];
    let stages = Stage::ALL.into_iter().zip(end_times).filter(|&(_, end_time)| end_time != 0);
    stages.scan(tick, |start_time, (stage, end_time)| Some((stage, end_time - std::mem::replace(start_time, end_time))))
}

/// True if the output was too late for the last hop, and would have been even after the slowest timely decision.
#[inline]
pub fn is_slow_step(timing: Timing, decision: &Decision, executed_at: Time) -> bool {
    let decided_at = decision.milestones.decided_at;
    let timely_decided_at = decided_at.min(timing.get_hop_time(decision.period, 7));
    decided_at == 0 || executed_at - decided_at > timing.get_hop_time(decision.period + 1, -1) - timely_decided_at
}

/// Returns the stage and the node that were last or absent in a missed period. `previous` is the result for the period
/// before, if the loop missed that too: replicas skip the periods that pass while they wait.
pub fn attribute_miss(
    shard: &Shard,
    loop_index: usize,
    facts: &PeriodFacts,
    condition: Condition,
    quorum: usize,
    previous: Option<(Stage, NodeId)>,
) -> (Stage, NodeId) {
    let select = |masks: [u64; 4]| ReplicaSet::from_predicate(|replica| masks[replica] >> loop_index & 1 == 1);
    let (outputs, votes) = (select(facts.outputs), select(facts.votes));
    let correct = (0..shard.replicas.len()).filter(|&x| !condition.faulty.contains(x) && !condition.absent.contains(x));
    let signers = correct.clone().filter(|&replica| outputs.contains(replica));
    if facts.is_down[ACTUATOR_ROLE] {
        return (Stage::Application, shard.actuator);
    }
    if let Some((stage, replica)) = facts.late_stages[loop_index].filter(|_| !condition.suspects.is_empty()) {
        return (stage, shard.replicas[usize::from(replica)]);
    }
    if signers.clone().count() >= quorum {
        // If the actuator had one vote, it was running, and the delay was on the way from another signer.
        let silent_signer = signers.clone().find(|&replica| !votes.is_empty() && !votes.contains(replica));
        return (Stage::Application, silent_signer.map_or(shard.actuator, |replica| shard.replicas[replica]));
    }
    let unavailable = condition.absent.iter().chain(condition.faulty.iter()).filter(|_| condition.suspects.is_empty());
    let replica = unavailable.chain(correct.filter(|&replica| !outputs.contains(replica))).next().unwrap_or(0);
    previous.filter(|_| !condition.suspects.is_empty()).unwrap_or((Stage::Decision, shard.replicas[replica]))
}
