//! The statuses that one slot has received, directly and in relays.
//!
//! A status can have 1 KB but usually has a tenth of that, and most relays repeat what the origin sent. Each distinct
//! status is therefore stored once, next to the previous one, and a whole ballot fits in a few cache lines.

use arrayvec::ArrayVec;
use quorumloop_wire::{Ballot, REPLICA_COUNT, ReplicaSet, STATUS_SIZE_MAX, Status};

const CAPACITY: usize = REPLICA_COUNT * REPLICA_COUNT * STATUS_SIZE_MAX;

/// A range of [`StatusTable::bytes`]. Two statuses of one origin are equal exactly if their locations are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Location {
    offset: u16,
    /// 0 for a report of no status.
    size: u16,
}

/// Per origin and sender: the first status, or report of none, of the highest ballot. The sender of a status that was
/// received directly is its origin.
#[derive(Clone, Debug, Default)]
#[repr(C)]
pub struct StatusTable {
    /// 0 if nothing was received.
    ballots: [[Ballot; REPLICA_COUNT]; REPLICA_COUNT],
    locations: [[Location; REPLICA_COUNT]; REPLICA_COUNT],
    bytes: ArrayVec<u8, CAPACITY>,
}

impl StatusTable {
    pub fn clear(&mut self) {
        (self.ballots, self.locations) = Default::default();
        self.bytes.clear();
    }

    /// Keeps only what replica `index` has sent.
    pub fn forget_peer_statuses(&mut self, index: usize) {
        for (ballots, locations) in self.ballots.iter_mut().zip(&mut self.locations) {
            for sender in ReplicaSet::ALL.remove_replica(index).iter() {
                (ballots[sender], locations[sender]) = Default::default();
            }
        }
    }

    #[inline]
    pub fn store_status(&mut self, origin: usize, sender: usize, ballot: Ballot, status: Option<Status>) {
        if self.ballots[origin][sender] < ballot {
            (self.ballots[origin][sender], self.locations[origin][sender]) = (ballot, Location::default());
            if let Some(status) = status {
                self.locations[origin][sender] = self.intern_status(origin, status);
            }
        }
    }

    /// Stores, as the relay of `sender`, what was received from `origin` in `ballot`.
    pub fn store_own_relay(&mut self, origin: usize, sender: usize, ballot: Ballot) {
        if self.ballots[origin][sender] < ballot {
            self.locations[origin][sender] = self.find_location(origin, origin, ballot).unwrap_or_default();
            self.ballots[origin][sender] = ballot;
        }
    }

    fn intern_status(&mut self, origin: usize, status: Status) -> Location {
        if let Some(&location) = self.locations[origin].iter().find(|&&stored| self.get_status(stored) == status) {
            return location;
        }
        let bytes = status.as_bytes();
        if bytes.len() > self.bytes.remaining_capacity() {
            self.drop_replaced_statuses();
        }
        let location = Location { offset: self.bytes.len() as u16, size: bytes.len() as u16 };
        self.bytes.try_extend_from_slice(bytes).expect("CAPACITY has STATUS_SIZE_MAX bytes for each location");
        location
    }

    #[cold]
    fn drop_replaced_statuses(&mut self) {
        let old = std::mem::take(self);
        for (origin, sender) in
            (0..REPLICA_COUNT).flat_map(|origin| (0..REPLICA_COUNT).map(move |sender| (origin, sender)))
        {
            let ballot = old.ballots[origin][sender];
            self.store_status(origin, sender, ballot, old.find_status(origin, sender, ballot));
        }
    }

    /// True if `sender` has reported on `origin` in `ballot`, if only that it has no status.
    #[inline]
    pub fn has_report(&self, origin: usize, sender: usize, ballot: Ballot) -> bool {
        self.ballots[origin][sender] == ballot
    }

    /// The replicas whose status of `ballot` was received directly.
    #[inline]
    pub fn get_origins(&self, ballot: Ballot) -> ReplicaSet {
        ReplicaSet::from_predicate(|origin| self.has_report(origin, origin, ballot))
    }

    /// The replicas that have relayed, in `ballot`, the status of every replica but themselves and `recipient`.
    #[inline]
    pub fn get_relay_senders(&self, recipient: usize, ballot: Ballot) -> ReplicaSet {
        ReplicaSet::from_predicate(|sender| {
            (0..REPLICA_COUNT)
                .all(|origin| origin == sender || origin == recipient || self.has_report(origin, sender, ballot))
        })
    }

    #[inline]
    pub fn find_location(&self, origin: usize, sender: usize, ballot: Ballot) -> Option<Location> {
        Some(self.locations[origin][sender])
            .filter(|location| location.size > 0 && self.has_report(origin, sender, ballot))
    }

    #[inline]
    pub fn get_status(&self, location: Location) -> Status<'_> {
        Status::from_trusted_bytes(&self.bytes[location.offset.into()..][..location.size.into()])
    }

    #[inline]
    pub fn find_status(&self, origin: usize, sender: usize, ballot: Ballot) -> Option<Status<'_>> {
        self.find_location(origin, sender, ballot).map(|location| self.get_status(location))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statuses_of_the_largest_size_survive_the_reuse_of_replaced_ones() {
        let mut table = StatusTable::default();
        let paths = (0..REPLICA_COUNT).flat_map(|origin| (0..REPLICA_COUNT).map(move |sender| (origin, sender)));
        for (ballot, variant_count) in [(1, 4), (2, 4), (3, 2), (4, 1), (5, 2), (6, 4)] {
            let create_bytes = |origin, sender| [(16 * ballot + 4 * origin + sender % variant_count) as u8; _];
            for (origin, sender) in paths.clone() {
                let bytes: [u8; STATUS_SIZE_MAX] = create_bytes(origin, sender);
                table.store_status(origin, sender, ballot as Ballot, Some(Status::from_trusted_bytes(&bytes)));
            }
            for (origin, sender) in paths.clone() {
                let location = table.find_location(origin, sender, ballot as Ballot);
                assert_eq!(table.get_status(location.unwrap()).as_bytes(), create_bytes(origin, sender));
                assert_eq!(location, table.find_location(origin, sender % variant_count, ballot as Ballot));
            }
        }
    }
}
