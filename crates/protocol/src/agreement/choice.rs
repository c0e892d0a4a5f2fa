//! The value that a recovery ballot may prepare, given a vector of statuses (V.1 and V.2).
//! `IsChoice` in `verification/model/Protocol.tla` specifies it.

use quorumloop_wire::{Ballot, History, Period, PreparedTable, QUORUM_SIZE, REPLICA_COUNT, Value, WEAK_QUORUM_SIZE};

static NO_PREPARES: PreparedTable = PreparedTable::EMPTY;

/// The content of a status, which need not be stored as a [`History`].
#[derive(Clone, Copy)]
pub struct Votes<'a> {
    observation: &'a Value,
    commit: Option<(Ballot, &'a Value)>,
    prepared: &'a PreparedTable,
}

impl<'a> Votes<'a> {
    #[inline(always)]
    pub fn from_observation(observation: &'a Value, has_commit: bool) -> Self {
        Self { observation, commit: has_commit.then_some((0, observation)), prepared: &NO_PREPARES }
    }

    pub fn from_history(History { observation, commit, prepared }: &'a History) -> Self {
        Self { observation, commit: commit.as_ref().map(|(ballot, value)| (*ballot, value)), prepared }
    }
}

#[inline]
pub fn choose_value(vector: &[Option<Votes>; REPLICA_COUNT], previous_period: Period) -> Option<Value> {
    let count_statuses =
        |predicate: &dyn Fn(&Votes) -> bool| vector.iter().flatten().filter(|votes| predicate(votes)).count();
    if count_statuses(&|votes| votes.commit.is_none()) >= QUORUM_SIZE {
        return Some(merge_observations(vector.map(|votes| Some(votes?.observation)), previous_period).value);
    }
    let is_safe = |&commit @ (ballot, value): &(Ballot, &Value)| {
        let is_compatible = |votes: &Votes| votes.commit.is_none_or(|other| other.0 < ballot || other == commit);
        let is_supporting = |votes: &Votes| votes.prepared.supports_commit(votes.observation, ballot, value);
        count_statuses(&is_compatible) >= QUORUM_SIZE && count_statuses(&is_supporting) >= WEAK_QUORUM_SIZE
    };
    vector.iter().flatten().filter_map(|votes| votes.commit).filter(is_safe).max().map(|(_, value)| *value)
}

/// Returns, for each of the first 3 `items`, the number of later ones that equal it. `None` equals nothing.
#[inline(always)]
fn count_repetitions<T: PartialEq>(
    [first, second, third, fourth]: &[Option<T>; REPLICA_COUNT],
) -> [usize; REPLICA_COUNT - 1] {
    let count_pair = |left: &Option<T>, right: &Option<T>| usize::from(left.is_some() && left == right);
    [
        count_pair(first, second) + count_pair(first, third) + count_pair(first, fourth),
        count_pair(second, third) + count_pair(second, fourth),
        count_pair(third, fourth),
    ]
}

pub struct Merge {
    pub value: Value,
    /// No period or frame is in exactly 2 observations, so `value` is also the merge without any one of them.
    pub is_stable: bool,
}

/// Keeps only what 2 observations share, so that a correct replica vouches for every field.
#[inline]
pub fn merge_observations(observations: [Option<&Value>; REPLICA_COUNT], previous_period: Period) -> Merge {
    // Three equal items are 3 pairs.
    let is_stable = |counts: [usize; _]| !matches!(counts.iter().sum(), 1 | 2);
    let periods = observations.map(|value| value.map(|value| value.period));
    let counts = count_repetitions(&periods);
    let shared_periods = periods.into_iter().zip(counts).filter(|&(_, count)| count > 0);
    let Some(period) = shared_periods.filter_map(|(period, _)| period).max() else {
        return Merge { value: Value::create_empty(previous_period + 1), is_stable: true };
    };
    let observations = observations.map(|value| value.filter(|value| value.period == period));
    let mut merge = Merge { value: Value::create_empty(period), is_stable: is_stable(counts) };
    for (source, merged) in merge.value.frames.iter_mut().enumerate() {
        let find_frame = |index: usize| Some(&observations[index]?.frames[source]).filter(|frame| !frame.is_absent());
        let frames = [find_frame(0), find_frame(1), find_frame(2), find_frame(3)];
        let counts = count_repetitions(&frames);
        if counts != [0; _] {
            let shared_frames = frames.into_iter().zip(counts).filter(|&(_, count)| count > 0);
            let select_lower = |first, second| if first == second { first } else { std::cmp::min(first, second) };
            *merged = *shared_frames.filter_map(|(frame, _)| frame).reduce(select_lower).expect("a frame is shared");
            merge.is_stable &= is_stable(counts);
        }
    }
    merge
}
