//! The votes that an actuator holds for one period, and the quorums among them.

use crate::{EARLY_VOTE_QUORUM, Rejection, Settings, allocate_bytes};
use quorumloop_wire::{Epoch, OutputStatement, Period, REPLICA_COUNT, ReplicaSet, SlotIndex, TripHistory};

pub struct Quorum<'a> {
    pub epoch: Epoch,
    pub trips: TripHistory,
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

    /// Returns false if `replica` has voted before.
    #[inline]
    fn store_vote(&mut self, replica: usize, position: Position, setpoints: &[u8]) -> bool {
        let is_first = self.positions[replica].is_none();
        if is_first {
            self.positions[replica] = Some(position);
            self.setpoints[replica * setpoints.len()..][..setpoints.len()].copy_from_slice(setpoints);
        }
        is_first
    }

    #[inline]
    fn find_vote(&self, replica: usize) -> Option<(Position, &[u8])> {
        let size = self.setpoints.len() / REPLICA_COUNT;
        Some((self.positions[replica]?, &self.setpoints[replica * size..][..size]))
    }

    #[inline]
    fn get_votes(&self) -> [Option<(Position, &[u8])>; REPLICA_COUNT] {
        std::array::from_fn(|replica| self.find_vote(replica))
    }
}

#[derive(Clone)]
pub struct Tally {
    pub period: Period,
    final_quorum: usize,
    /// The replicas whose final votes form a quorum, or none.
    final_voters: ReplicaSet,
    has_quorum: bool,
    final_votes: FirstVotes<(Epoch, TripHistory)>,
    /// Present if [`Settings::early_votes`] is set.
    early_votes: Option<Box<FirstVotes<(Epoch, TripHistory, SlotIndex)>>>,
}

impl Tally {
    pub fn new(settings: &Settings) -> Self {
        Self {
            period: 0,
            final_quorum: settings.get_vote_quorum(),
            final_voters: ReplicaSet::EMPTY,
            has_quorum: false,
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

    /// `vote` must have passed [`Self::check_vote`]. The votes of another period are discarded. Returns true if `vote` is the
    /// first of its type from `replica`.
    #[inline]
    pub fn store_vote(&mut self, replica: usize, vote: &OutputStatement) -> bool {
        if self.period != vote.period {
            (self.period, self.final_votes.positions) = (vote.period, [None; _]);
            (self.final_voters, self.has_quorum) = (ReplicaSet::EMPTY, false);
            self.early_votes.iter_mut().for_each(|votes| votes.positions = [None; _]);
        }
        let is_first = match (vote.early_slot, &mut self.early_votes) {
            (None, _) => self.store_final_vote(replica, vote),
            (Some(slot), Some(votes)) => votes.store_vote(replica, (vote.epoch, vote.trips, slot), vote.setpoints),
            (Some(_), None) => false,
        };
        self.has_quorum = !self.final_voters.is_empty() || self.find_early_quorum().is_some();
        is_first
    }

    /// Only the new vote can complete a quorum, so it is the only one that is compared with the others.
    #[inline]
    fn store_final_vote(&mut self, replica: usize, vote: &OutputStatement) -> bool {
        let position = (vote.epoch, vote.trips);
        let is_first = self.final_votes.store_vote(replica, position, vote.setpoints);
        if is_first {
            let voters = ReplicaSet::from_predicate(|other| {
                other == replica || self.final_votes.find_vote(other) == Some((position, vote.setpoints))
            });
            // Past the fault limit two histories can each have a quorum, and then a trip prevails.
            if voters.len() >= self.final_quorum && (vote.trips.is_tripped() || self.find_agreed_trip().is_none()) {
                self.final_voters = voters;
            }
        }
        is_first
    }

    /// Returns the epoch and the history of the final quorum, if there is one and it is tripped.
    #[inline]
    pub fn find_agreed_trip(&self) -> Option<(Epoch, TripHistory)> {
        self.final_votes.positions[self.final_voters.iter().next()?].filter(|(_, trips)| trips.is_tripped())
    }

    pub fn discard_votes(&mut self, replica: usize) {
        self.final_votes.positions[replica] = None;
        self.early_votes.iter_mut().for_each(|votes| votes.positions[replica] = None);
        let voters = self.final_voters.remove_replica(replica);
        self.final_voters = if voters.len() >= self.final_quorum { voters } else { ReplicaSet::EMPTY };
        self.has_quorum = self.find_quorum().is_some();
    }

    /// True if [`Self::find_quorum`] succeeds.
    #[inline]
    pub fn has_quorum(&self) -> bool {
        self.has_quorum
    }

    #[inline]
    pub fn find_quorum(&self) -> Option<Quorum<'_>> {
        let Some(voter) = self.final_voters.iter().next() else { return self.find_early_quorum() };
        let ((epoch, trips), setpoints) = self.final_votes.find_vote(voter)?;
        Some(Quorum { epoch, trips, setpoints, voters: self.final_voters })
    }

    /// Returns a replica whose final vote differs from the quorum of `voters`.
    #[inline]
    pub fn find_differing_voter(&self, voters: ReplicaSet) -> Option<usize> {
        ReplicaSet::ALL.remove_replicas(voters).iter().find(|&replica| self.final_votes.positions[replica].is_some())
    }

    /// Two of the voters are correct. Either one of them has decided, or both have committed in ballot 0 of one slot,
    /// which can then decide no other value. Commits in different slots would bind neither slot.
    #[inline]
    fn find_early_quorum(&self) -> Option<Quorum<'_>> {
        let (early_votes, final_votes) = (self.early_votes.as_ref()?.get_votes(), self.final_votes.get_votes());
        early_votes.into_iter().flatten().find_map(|vote @ ((epoch, trips, _), setpoints)| {
            let voters = ReplicaSet::from_predicate(|replica| {
                early_votes[replica] == Some(vote) || final_votes[replica] == Some(((epoch, trips), setpoints))
            });
            (voters.len() >= EARLY_VOTE_QUORUM).then_some(Quorum { epoch, trips, setpoints, voters })
        })
    }
}
