//! Which undecided values are worth executing.
//!
//! Every frame of a candidate came from its source or is reported by 2 replicas. One faulty replica therefore adds
//! no candidate while the sources are consistent, however many variants it sends.

use crate::Slot;
use crate::choice::merge_observations;
use crate::quorum::filter_repeated;
use arrayvec::ArrayVec;
use quorumloop_wire::{Digest, QUORUM_SIZE, REPLICA_COUNT, SOURCE_COUNT_MAX, Value, WEAK_QUORUM_SIZE};

/// The order in which steps run; the greatest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A combination that a recovery ballot could merge.
    Alternative,
    Observed,
    PreparedTwice,
    PreparedByQuorum,
    /// The value that a new epoch would carry forward.
    Carried,
    Decided,
}

/// Offers the candidates of `slot` that have at least `priority_min`, best first, until `schedule` returns false.
/// Above [`Priority::Observed`], only the prepare of replica `index` in a recovery ballot is left.
#[inline]
pub fn select_candidates(
    slot: &Slot,
    index: usize,
    priority_min: Priority,
    mut schedule: impl FnMut(&Value, Priority) -> bool,
) {
    let observation = slot.find_observation(index);
    let own = slot.votes.tallies.observations[index];
    if !slot.is_contested || (slot.recovery.is_none() && own.is_some() && own == slot.votes.tallies.observed_by_quorum)
    {
        if let Some(value) = observation.filter(|_| priority_min <= Priority::Observed) {
            schedule(value, Priority::Observed);
        }
        return;
    }
    let (recovery, tallies) = (slot.recovery.as_deref(), &slot.votes.tallies);
    let find_prepared = |count_min, observed| {
        recovery.and_then(|recovery| recovery.find_prepared_value(count_min)).or(slot.votes.find_value(observed))
    };
    // With timely links every correct replica prepares the same value in a recovery ballot.
    let own_prepare = recovery.and_then(|recovery| recovery.find_prepare(index)).map(|(_, value)| value);
    let mut offer = |value: Option<&Value>, priority| {
        if let Some(value) = value.filter(|value| slot.frames.find_input(value).is_some()) {
            schedule(value, priority);
        }
    };
    if priority_min > Priority::Observed {
        return offer(own_prepare, Priority::PreparedByQuorum);
    }
    offer(find_prepared(QUORUM_SIZE, tallies.observed_by_quorum), Priority::PreparedByQuorum);
    offer(own_prepare, Priority::PreparedByQuorum);
    offer(find_prepared(WEAK_QUORUM_SIZE, tallies.observed_twice), Priority::PreparedTwice);
    offer(observation, Priority::Observed);
    // The alternatives only anticipate the result of rule V.
    if let Some(observation) = observation.filter(|_| priority_min == Priority::Alternative && own_prepare.is_none()) {
        select_alternatives(slot, observation, schedule);
    }
}

/// Offers the combinations for the sources on which 2 peers differ from `observation`, the expected merge first.
fn select_alternatives(slot: &Slot, observation: &Value, mut schedule: impl FnMut(&Value, Priority) -> bool) {
    let observations = slot.votes.get_observations().filter(|value| value.period == observation.period);
    if observations.clone().filter(|value| *value != observation).count() < WEAK_QUORUM_SIZE {
        return;
    }
    let expected = merge_observations(observations.clone(), slot.previous_period);
    let mut offer = |value: &Value| slot.frames.find_input(value).is_none() || schedule(value, Priority::Alternative);
    if !offer(&expected) {
        return;
    }
    let options: [ArrayVec<Digest, REPLICA_COUNT>; SOURCE_COUNT_MAX] = std::array::from_fn(|source| {
        let own = observation.frames[source];
        let frames: ArrayVec<_, REPLICA_COUNT> = observations.clone().map(|value| value.frames[source]).collect();
        if frames.iter().filter(|&&frame| frame != own).count() < WEAK_QUORUM_SIZE {
            return [own].into_iter().collect();
        }
        let mut options = ArrayVec::new();
        for frame in [expected.frames[source], own, Digest::ABSENT]
            .into_iter()
            .chain(filter_repeated(&frames, |frame| frame).copied())
        {
            if !options.contains(&frame) {
                options.push(frame);
            }
        }
        options
    });
    for mut combination in 0..options.iter().map(ArrayVec::len).product() {
        let frames = options.each_ref().map(|options| {
            let frame = options[combination % options.len()];
            combination /= options.len();
            frame
        });
        if !offer(&Value { period: observation.period, frames }) {
            return;
        }
    }
}
