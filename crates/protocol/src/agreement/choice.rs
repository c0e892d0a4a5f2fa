//! The value that a recovery ballot may prepare, given a vector of statuses (V.1 and V.2).
//! `IsChoice` in `verification/model/Protocol.tla` specifies it.

use crate::quorum::filter_repeated;
use arrayvec::ArrayVec;
use quorumloop_wire::{Ballot, Digest, History, Period, QUORUM_SIZE, REPLICA_COUNT, Status, Value, WEAK_QUORUM_SIZE};

type StatusVector<'a> = [Option<Status<'a>>; REPLICA_COUNT];

pub fn choose_value(vector: &StatusVector, previous_period: Period) -> Option<Value> {
    let (mut histories, mut history_count) = (<[History; REPLICA_COUNT]>::default(), 0);
    for status in vector.iter().flatten() {
        history_count += usize::from(status.decode_into(&mut histories[history_count]));
    }
    let histories = &histories[..history_count];
    let count_histories =
        |predicate: &dyn Fn(&History) -> bool| histories.iter().filter(|history| predicate(history)).count();

    if count_histories(&|history| history.commit.is_none()) >= QUORUM_SIZE {
        return Some(merge_observations(histories.iter().map(|history| &history.observation), previous_period));
    }
    let is_safe = |commit: &(Ballot, Value)| {
        let is_compatible =
            |history: &History| history.commit.is_none_or(|other| other.0 < commit.0 || other == *commit);
        count_histories(&is_compatible) >= QUORUM_SIZE
            && count_histories(&|history| history.supports_commit(commit.0, &commit.1)) >= WEAK_QUORUM_SIZE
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
