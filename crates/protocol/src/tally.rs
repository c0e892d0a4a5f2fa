//! The votes that an actuator holds for one period, and the quorums among them.

use crate::quorum::find_matching;
use crate::{EARLY_VOTE_QUORUM, Rejection, Settings, allocate_bytes};
use quorumloop_wire::{Epoch, OutputStatement, Period, REPLICA_COUNT, ReplicaSet, SlotIndex};

pub struct Quorum<'a> {
    pub epoch: Epoch,
    pub setpoints: &'a [u8],
    pub voters: ReplicaSet,
}

/// Each replica's first vote of one type. `Position` is what the vote states besides its period and setpoints.
#[derive(Clone)]
struct FirstVotes<Position> {
    positions: [Option<Position>; REPLICA_COUNT],
    setpoints: Box<[u8]>,
}

impl<Position: Copy> FirstVotes<Position> {
    fn new(settings: &Settings) -> Self {
        let setpoints = allocate_bytes(REPLICA_COUNT * settings.setpoint_count * size_of::<f32>());
        Self { positions: [None; _], setpoints }
    }

    #[inline]
    fn store_vote(&mut self, replica: usize, position: Position, setpoints: &[u8]) {
        if self.positions[replica].is_none() {
            self.positions[replica] = Some(position);
            self.setpoints[replica * setpoints.len()..][..setpoints.len()].copy_from_slice(setpoints);
        }
    }

    #[inline]
    fn get_votes(&self) -> [Option<(Position, &[u8])>; REPLICA_COUNT] {
        let size = self.setpoints.len() / REPLICA_COUNT;
        std::array::from_fn(|replica| Some((self.positions[replica]?, &self.setpoints[replica * size..][..size])))
    }
}

#[derive(Clone)]
pub struct Tally {
    pub period: Period,
    final_quorum: usize,
    final_votes: FirstVotes<Epoch>,
    /// Present if [`Settings::early_votes`] is set.
    early_votes: Option<Box<FirstVotes<(Epoch, SlotIndex)>>>,
}

impl Tally {
    pub fn new(settings: &Settings) -> Self {
        Self {
            period: 0,
            final_quorum: settings.get_vote_quorum(),
            final_votes: FirstVotes::new(settings),
            early_votes: settings.early_votes.then(|| Box::new(FirstVotes::new(settings))),
        }
    }

    #[inline]
    pub fn check_vote(&self, vote: &OutputStatement) -> Result<(), Rejection> {
        let is_valid = vote.setpoints.len() * REPLICA_COUNT == self.final_votes.setpoints.len()
            && (vote.early_slot.is_none() || self.early_votes.is_some());
        if is_valid { Ok(()) } else { Err(Rejection::Malformed) }
    }

    /// `vote` must have passed [`Self::check_vote`]. The votes of another period are discarded.
    #[inline]
    pub fn store_vote(&mut self, replica: usize, vote: &OutputStatement) {
        if self.period != vote.period {
            (self.period, self.final_votes.positions) = (vote.period, [None; _]);
            self.early_votes.iter_mut().for_each(|votes| votes.positions = [None; _]);
        }
        match (vote.early_slot, &mut self.early_votes) {
            (None, _) => self.final_votes.store_vote(replica, vote.epoch, vote.setpoints),
            (Some(slot), Some(votes)) => votes.store_vote(replica, (vote.epoch, slot), vote.setpoints),
            (Some(_), None) => {}
        }
    }

    /// True if so many replicas have voted that [`Self::find_quorum`] may succeed.
    #[inline]
    pub fn has_enough_votes(&self) -> bool {
        let epochs = &self.final_votes.positions;
        epochs.iter().flatten().count() >= self.final_quorum
            || self.early_votes.as_ref().is_some_and(|votes| {
                let voters = ReplicaSet::from_predicate(|i| epochs[i].is_some() || votes.positions[i].is_some());
                voters.len() >= EARLY_VOTE_QUORUM
            })
    }

    #[inline]
    pub fn find_quorum(&self) -> Option<Quorum<'_>> {
        let votes = self.final_votes.get_votes();
        let Some(&(epoch, setpoints)) = find_matching(&votes, self.final_quorum) else {
            return self.find_early_quorum();
        };
        let voters = ReplicaSet::from_predicate(|replica| votes[replica] == Some((epoch, setpoints)));
        Some(Quorum { epoch, setpoints, voters })
    }

    /// Two of the voters are correct. Either one of them has decided, or both have committed in ballot 0 of one slot,
    /// which can then decide no other value. Commits in different slots would bind neither slot.
    #[inline]
    fn find_early_quorum(&self) -> Option<Quorum<'_>> {
        let (early_votes, final_votes) = (self.early_votes.as_ref()?.get_votes(), self.final_votes.get_votes());
        early_votes.into_iter().flatten().find_map(|vote @ ((epoch, _), setpoints)| {
            let voters = ReplicaSet::from_predicate(|replica| {
                early_votes[replica] == Some(vote) || final_votes[replica] == Some((epoch, setpoints))
            });
            (voters.len() >= EARLY_VOTE_QUORUM).then_some(Quorum { epoch, setpoints, voters })
        })
    }
}
