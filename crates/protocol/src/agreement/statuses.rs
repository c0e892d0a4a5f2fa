//! The ballot that the clock selects in each slot, and the statuses and relays of that ballot.
//!
//! Ballots follow the clock, so replicas enter the same one without exchanging messages, and whatever belongs to a
//! ballot is dropped at once when it ends. See `journal/recovery-ballots.md`.
//!
//! In a slot's first recovery ballot, a status has only an observation and perhaps its commit. It is stored as the id of that
//! value, so all copies of a slot fit in half a cache line and compare as bytes. See `journal/ballot-columns.md`.

use super::tally::{OBSERVED_ID, ReplicaSlots, ValueId};
use crate::memory::Column;
use crate::{LONG_BALLOT_INTERVAL, LONG_BALLOT_PERIODS, SlotSet, allocate_vector};
use arrayvec::ArrayVec;
use quorumloop_wire::{Ballot, History, Period, REPLICA_COUNT, STATUS_SIZE_MAX, Status};

/// The 3 peers' statuses, and 2 more versions: a faulty peer can give each other replica another, or relay 2 false ones.
const VERSION_COUNT_MAX: usize = REPLICA_COUNT + 1;

type StatusBytes = ArrayVec<u8, STATUS_SIZE_MAX>;

/// Names a status within one slot and ballot. Equal statuses have equal ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatusId {
    /// Only an observation.
    Observed(ValueId),
    /// An observation, and its commit in ballot 0.
    Committed(ValueId),
    /// Any other status of a peer, by its index in [`StatusStore::versions`].
    Version(u8),
    /// Any other status of this replica.
    Own,
}

impl StatusId {
    #[inline(always)]
    pub fn from_observation(value_id: ValueId, has_commit: bool) -> Self {
        if has_commit { Self::Committed(value_id) } else { Self::Observed(value_id) }
    }

    /// The inverse of [`Self::from_observation`].
    #[inline(always)]
    pub fn find_observation(self) -> Option<(ValueId, bool)> {
        match self {
            Self::Observed(value_id) => Some((value_id, false)),
            Self::Committed(value_id) => Some((value_id, true)),
            _ => None,
        }
    }
}

/// What each replica reports as the status of each peer in one slot.
#[derive(Clone, Copy, Default)]
struct Copies {
    /// By origin and sender. The origin reports by its `STATUS`, and every other replica, this one included, by its `RELAY`.
    ids: [[Option<StatusId>; REPLICA_COUNT]; REPLICA_COUNT],
    version_count: u8,
}

/// The masks are about the ballot that is due.
#[derive(educe::Educe)]
#[educe(Clone)]
pub struct StatusStore {
    replica_index: usize,
    period: Period,
    /// The slots in which a long ballot is due.
    pub long: SlotSet,
    /// The slots in which the ballot of the last period is still due.
    pub extended: SlotSet,
    /// A peer has ended the extension of their last ballot.
    pub interrupted: SlotSet,
    /// By sender, this replica included.
    pub has_status: ReplicaSlots,
    pub has_relay: ReplicaSlots,
    /// By sender, this replica included: it has sent `STABLE`. This replica's last choice is then the merge of its statuses.
    pub is_stable: ReplicaSlots,
    /// By recipient: it has been sent this replica's relay, or needs none.
    pub sent_relay: ReplicaSlots,
    /// Rule V has been tried on the vector.
    pub has_vector: SlotSet,
    pub has_choice: SlotSet,
    /// The choice waits for its readings.
    pub unprepared: SlotSet,
    /// A status or a relay has arrived since rule V was last tried.
    pub has_new_status: SlotSet,
    /// Their `copies` are of the ballot that is due. Every mask from `has_status` on is a part of this one.
    in_use: SlotSet,
    copies: Column<Copies>,
    versions: [Column<StatusBytes>; VERSION_COUNT_MAX],
    /// This replica's last status, of whatever ballot, and its bytes if it is [`StatusId::Own`].
    own_ids: Column<Option<StatusId>>,
    own_statuses: Column<StatusBytes>,
    scratch: Vec<u8>,
}

/// Returns the ballot that is due in `period` in the slots that have been open for long, unless it is the usual one.
fn find_long_ballot(period: Period) -> Option<Ballot> {
    (period % LONG_BALLOT_INTERVAL < LONG_BALLOT_PERIODS).then_some(period - period % LONG_BALLOT_INTERVAL)
}

impl StatusStore {
    pub fn new(replica_index: usize, loop_count: usize, period: Period) -> Self {
        Self {
            replica_index,
            period,
            long: SlotSet::EMPTY,
            extended: SlotSet::EMPTY,
            interrupted: SlotSet::EMPTY,
            has_status: Default::default(),
            has_relay: Default::default(),
            is_stable: Default::default(),
            sent_relay: Default::default(),
            has_vector: SlotSet::EMPTY,
            has_choice: SlotSet::EMPTY,
            unprepared: SlotSet::EMPTY,
            has_new_status: SlotSet::EMPTY,
            in_use: SlotSet::EMPTY,
            copies: Column::new(loop_count),
            versions: std::array::from_fn(|_| Column::new(loop_count)),
            own_ids: Column::new(loop_count),
            own_statuses: Column::new(loop_count),
            scratch: allocate_vector(STATUS_SIZE_MAX),
        }
    }

    /// Drops the ballots that end, except those of `extended` unless a long one replaces them. `slots` are those in use.
    pub fn enter_period(
        &mut self,
        period: Period,
        (slots, extended): (SlotSet, SlotSet),
        get_previous_period: impl Fn(usize) -> Period,
    ) {
        let last_period = std::mem::replace(&mut self.period, period);
        let is_same_long_ballot = find_long_ballot(period) == find_long_ballot(last_period);
        let continued = self.long.keep_if(is_same_long_ballot);
        let extended = (extended - self.long - self.extended - self.interrupted).keep_if(period == last_period + 1);
        if !is_same_long_ballot {
            self.long = slots.select_members(|slot| self.is_long(get_previous_period(slot)));
        }
        (self.extended, self.interrupted) = (extended - self.long, SlotSet::EMPTY);
        self.remove_ballots(SlotSet::ALL - continued - self.extended);
    }

    /// A peer's status for the present period shows that it will not complete the extended ballots of `slots`.
    #[inline]
    pub fn interrupt_extensions(&mut self, slots: SlotSet, ballot: Ballot) {
        let interrupted = (slots & self.extended).keep_if(ballot == self.period);
        if !interrupted.is_empty() {
            self.remove_ballots(interrupted);
            self.extended -= interrupted;
            self.interrupted |= interrupted;
        }
    }

    #[inline]
    pub fn open_slots(&mut self, slots: SlotSet, previous_period: Period) {
        self.long |= slots.keep_if(self.is_long(previous_period));
    }

    fn is_long(&self, previous_period: Period) -> bool {
        find_long_ballot(self.period) >= Some(previous_period + LONG_BALLOT_INTERVAL)
    }

    pub fn remove_slots(&mut self, slots: SlotSet) {
        [&mut self.long, &mut self.extended, &mut self.interrupted].into_iter().for_each(|mask| *mask -= slots);
        self.remove_ballots(slots);
    }

    fn remove_ballots(&mut self, slots: SlotSet) {
        if !self.in_use.is_empty() {
            let by_replica = [&mut self.has_status, &mut self.has_relay, &mut self.is_stable, &mut self.sent_relay];
            let others = [&mut self.has_vector, &mut self.has_choice, &mut self.unprepared, &mut self.has_new_status];
            by_replica.into_iter().flatten().chain(others).for_each(|mask| *mask -= slots);
            self.in_use -= slots;
        }
    }

    pub fn remove_peer_statuses(&mut self, slots: SlotSet) {
        for peer in (0..REPLICA_COUNT).filter(|&peer| peer != self.replica_index) {
            self.has_status[peer] -= slots;
            self.has_relay[peer] -= slots;
            self.is_stable[peer] -= slots;
        }
        self.clear_copies(slots);
    }

    fn clear_copies(&mut self, slots: SlotSet) {
        slots.into_iter().for_each(|slot| self.copies[slot] = Copies::default());
    }

    /// Call before a status or a relay is stored in `slots`.
    #[inline]
    pub fn use_slots(&mut self, slots: SlotSet) {
        self.clear_copies(slots - self.in_use);
        self.in_use |= slots;
    }

    /// The ballot that is due in the slots of [`Self::long`].
    pub fn get_long_ballot(&self) -> Ballot {
        find_long_ballot(self.period).unwrap_or(self.period)
    }

    #[inline]
    pub fn get_due_ballot(&self, slot: usize) -> Ballot {
        if self.long.contains(slot) {
            self.get_long_ballot()
        } else {
            self.period - Period::from(self.extended.contains(slot))
        }
    }

    /// The slots in which `ballot` is due.
    #[inline]
    pub fn select_due_slots(&self, ballot: Ballot) -> SlotSet {
        (SlotSet::ALL - self.long - self.extended).keep_if(ballot == self.period)
            | self.extended.keep_if(ballot == self.period - 1)
            | self.long.keep_if(ballot == self.get_long_ballot())
    }

    #[inline]
    pub fn store_stable_views(&mut self, sender: usize, slots: SlotSet, ballot: Ballot) {
        let due = slots & self.select_due_slots(ballot);
        self.use_slots(due);
        self.is_stable[sender] |= due;
    }

    /// Returns the id of a peer's status that is more than an observation, or `None` if two faulty peers have left no room.
    pub fn intern_version(&mut self, slot: usize, status: Status) -> Option<StatusId> {
        let version_count = &mut self.copies[slot].version_count;
        let is_equal = |&index: &u8| self.versions[usize::from(index)][slot][..] == *status.as_bytes();
        if let Some(index) = (0..*version_count).find(is_equal) {
            return Some(StatusId::Version(index));
        }
        let stored = &mut self.versions.get_mut(usize::from(*version_count))?[slot];
        stored.clear();
        stored.try_extend_from_slice(status.as_bytes()).expect("a status has at most STATUS_SIZE_MAX bytes");
        *version_count += 1;
        Some(StatusId::Version(*version_count - 1))
    }

    /// Stores what `sender` reports as the status of `origin`.
    #[inline(always)]
    pub fn store_copy(&mut self, sender: usize, origin: usize, slot: usize, id: Option<StatusId>) {
        self.copies[slot].ids[origin % REPLICA_COUNT][sender % REPLICA_COUNT] = id;
    }

    /// Returns what `sender` reports as the status of the peer `origin`. This replica must have sent its own in `slot`.
    #[inline(always)]
    pub fn find_copy(&self, sender: usize, origin: usize, slot: usize) -> Option<StatusId> {
        self.copies[slot].ids[origin % REPLICA_COUNT][sender % REPLICA_COUNT]
    }

    /// Makes the statuses that have arrived in `slots` this replica's relay. One that arrives later is no part of the agreed vector.
    pub fn store_own_relays(&mut self, slots: SlotSet) {
        self.has_relay[self.replica_index] |= slots;
        for slot in slots {
            for (origin, ids) in self.copies[slot].ids.iter_mut().enumerate() {
                ids[self.replica_index % REPLICA_COUNT] = ids[origin];
            }
        }
    }

    /// The values that the peers' statuses in `slot` name.
    pub fn get_value_ids(&self, slot: usize) -> impl Iterator<Item = ValueId> {
        let ids = self.copies[slot].ids.as_flattened().iter().flatten().filter(move |_| self.in_use.contains(slot));
        ids.filter_map(|id| Some(id.find_observation()?.0))
    }

    /// Turns the statuses that name `value_id` into those that name [`OBSERVED_ID`].
    pub fn rename_value(&mut self, slot: usize, value_id: ValueId) {
        for id in self.copies[slot].ids.as_flattened_mut().iter_mut().flatten() {
            if let Some((_, has_commit)) = id.find_observation().filter(|&(named_id, _)| named_id == value_id) {
                *id = StatusId::from_observation(OBSERVED_ID, has_commit);
            }
        }
    }

    /// Stores a status of this replica that has only its observation and, with `has_commit`, its commit in ballot 0.
    #[inline]
    pub fn store_own_observation(&mut self, slot: usize, has_commit: bool) {
        self.own_ids[slot] = Some(StatusId::from_observation(OBSERVED_ID, has_commit));
    }

    /// Stores any other status of this replica.
    pub fn store_own_history(&mut self, slot: usize, history: &History) {
        self.scratch.clear();
        history.encode(&mut self.scratch);
        self.own_statuses[slot].clear();
        self.own_statuses[slot]
            .try_extend_from_slice(&self.scratch)
            .expect("a status has at most STATUS_SIZE_MAX bytes");
        self.own_ids[slot] = Some(StatusId::Own);
    }

    #[inline(always)]
    pub fn get_own_id(&self, slot: usize) -> StatusId {
        self.own_ids[slot].expect("the replica has sent a status in this slot")
    }

    /// Returns the bytes of a status that is more than an observation.
    #[inline]
    pub fn get_bytes(&self, slot: usize, id: StatusId) -> Status<'_> {
        Status::from_bytes(match id {
            StatusId::Version(index) => &self.versions[usize::from(index)][slot],
            _ => &self.own_statuses[slot],
        })
    }
}
