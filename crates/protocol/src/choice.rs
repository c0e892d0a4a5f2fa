//! The value that a recovery ballot may prepare, given a vector of statuses (V.1 and V.2).

use crate::membership::DEGRADED_VOTER_COUNT;
use crate::quorum::filter_repeated;
use arrayvec::ArrayVec;
use quorumloop_wire::{
    Ballot, Digest, History, Period, QUORUM_SIZE, REPLICA_COUNT, ReplicaSet, Status, Value, WEAK_QUORUM_SIZE,
};

type StatusVector<'a> = [Option<Status<'a>>; REPLICA_COUNT];

pub fn choose_value(vector: &StatusVector, previous_period: Period, voters: ReplicaSet) -> Option<Value> {
    // In degraded mode the restarted replica is the one fault, so the 2 voters are trusted.
    let is_degraded = voters.len() == DEGRADED_VOTER_COUNT
        && vector.contains(&Some(Status::UNKNOWN))
        && voters.iter().all(|voter| vector[voter].is_some_and(|status| status != Status::UNKNOWN));
    let (origins, quorum, support_min) = if is_degraded {
        (voters, QUORUM_SIZE - 1, WEAK_QUORUM_SIZE - 1)
    } else {
        (ReplicaSet::ALL, QUORUM_SIZE, WEAK_QUORUM_SIZE)
    };
    let (mut histories, mut history_count) = (<[History; REPLICA_COUNT]>::default(), 0);
    for status in origins.iter().filter_map(|origin| vector[origin]) {
        history_count += usize::from(status.decode_into(&mut histories[history_count]));
    }
    let histories = &histories[..history_count];
    let count_histories =
        |predicate: &dyn Fn(&History) -> bool| histories.iter().filter(|history| predicate(history)).count();

    if count_histories(&|history| history.commit.is_none()) >= quorum {
        return Some(merge_observations(histories.iter().map(|history| &history.observation), previous_period));
    }
    let is_safe = |commit: &(Ballot, Value)| {
        let is_compatible =
            |history: &History| history.commit.is_none_or(|other| other.0 < commit.0 || other == *commit);
        count_histories(&is_compatible) >= quorum
            && count_histories(&|history| history.supports_commit(commit.0, &commit.1)) >= support_min
    };
    histories.iter().filter_map(|history| history.commit).filter(is_safe).max().map(|(_, value)| value)
}

/// Keeps only what 2 observations share, so that a correct replica vouches for every field.
pub fn merge_observations<'a>(observations: impl Iterator<Item = &'a Value>, previous_period: Period) -> Value {
    let mut observations: ArrayVec<_, REPLICA_COUNT> = observations.collect();
    let Some(&period) = filter_repeated(&observations, |value| &value.period).max() else {
        return Value::create_empty(previous_period + 1);
    };
    observations.retain(|value| value.period == period);
    let frames = std::array::from_fn(|source| {
        let shared = filter_repeated(&observations, |value| &value.frames[source]);
        let select_lower = |first, second| if first == second { first } else { std::cmp::min(first, second) };
        shared.filter(|frame| !frame.is_absent()).reduce(select_lower).copied().unwrap_or(Digest::ABSENT)
    });
    Value { period, frames }
}
