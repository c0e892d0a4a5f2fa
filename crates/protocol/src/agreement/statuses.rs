//! The ballot that the clock selects in each slot, and the statuses and relays of that ballot.
//!
//! Ballots follow the clock, so replicas enter the same one without exchanging messages, and whatever belongs to a
//! ballot is dropped at once when it ends. One whose rounds are slow outlasts the tick, until a peer starts the next. See
//! `journal/recovery-ballots.md` and `journal/overload-after-stalls.md`.
//!
//! A status that is a [reference](Status::create_reference) to this replica's observation stays two bits, unless rule V has to
//! compare it with one that is not. See `journal/references.md`.

use super::tally::ReplicaSlots;
use crate::memory::Column;
use crate::{LONG_BALLOT_INTERVAL, LONG_BALLOT_PERIODS, SlotSet, allocate_vector};
use arrayvec::ArrayVec;
use quorumloop_wire::{Ballot, History, Period, REPLICA_COUNT, STATUS_SIZE_MAX, Status, Value, get_relayed_origins};

type StatusBytes = ArrayVec<u8, STATUS_SIZE_MAX>;

/// Numbers the distinct versions of one peer's status in a slot, in the order of their arrival.
pub type VersionId = u8;

/// The versions of one peer's status: the one that it has sent, and those that the other two have relayed. A third distinct one
/// agrees with neither of the others, and only a faulty origin has three, so its bytes are never needed.
#[derive(Clone, Default)]
struct Versions {
    /// By sender. The sender of a status that was received directly is its origin.
    ids: [Option<VersionId>; REPLICA_COUNT],
    statuses: [StatusBytes; 2],
}

impl Versions {
    #[inline]
    fn intern_status(&mut self, status: Status) -> VersionId {
        let position = self.statuses.iter().position(|stored| stored.is_empty() || stored[..] == *status.as_bytes());
        if let Some(stored) = position.map(|id| &mut self.statuses[id]).filter(|stored| stored.is_empty()) {
            stored.try_extend_from_slice(status.as_bytes()).expect("a status has at most STATUS_SIZE_MAX bytes");
        }
        position.unwrap_or(self.statuses.len()) as VersionId
    }
}

/// The masks are about the ballot that is due.
#[derive(Clone)]
pub struct StatusStore {
    replica_index: usize,
    period: Period,
    /// The slots in which a long ballot is due.
    pub long: SlotSet,
    /// This replica has sent a message of the ballot in this period, and the next round may not end before the tick.
    pub advancing: SlotSet,
    /// The ballot that is due is in `continued_ballots`, because it was advancing at the tick.
    pub continued: SlotSet,
    continued_ballots: Column<Ballot>,
    /// At the tick, this replica had prepared in a continued ballot, which then needs no status any more.
    pub finishing: SlotSet,
    /// By sender, this replica included.
    pub has_status: ReplicaSlots,
    pub has_relay: ReplicaSlots,
    /// By sender and origin: the status is a reference, and one with a commit. They are written with every status or relay, and
    /// never cleared. This replica's own pair is about its last status, of whatever ballot.
    references: [ReplicaSlots; REPLICA_COUNT],
    committed: [ReplicaSlots; REPLICA_COUNT],
    /// By origin: its status was in this replica's relay. One that arrives later is no part of the agreed vector.
    pub relayed: ReplicaSlots,
    /// Rule V has been tried on the vector.
    pub has_vector: SlotSet,
    pub has_choice: SlotSet,
    /// The choice waits for its readings.
    pub unprepared: SlotSet,
    /// A status or a relay has arrived since rule V was last tried.
    pub has_new_status: SlotSet,
    /// Some mask other than `long` is not empty.
    is_in_use: bool,
    /// By origin: its versions are of the ballot that is due.
    has_versions: ReplicaSlots,
    /// By the origin's distance from this replica, less 1.
    versions: [Column<Versions>; REPLICA_COUNT - 1],
    /// This replica's last status, of whatever ballot, unless it is a reference.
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
            advancing: SlotSet::EMPTY,
            continued: SlotSet::EMPTY,
            continued_ballots: Column::new(loop_count),
            finishing: SlotSet::EMPTY,
            has_status: Default::default(),
            has_relay: Default::default(),
            references: Default::default(),
            committed: Default::default(),
            relayed: Default::default(),
            has_vector: SlotSet::EMPTY,
            has_choice: SlotSet::EMPTY,
            unprepared: SlotSet::EMPTY,
            has_new_status: SlotSet::EMPTY,
            is_in_use: false,
            has_versions: Default::default(),
            versions: std::array::from_fn(|_| Column::new(loop_count)),
            own_statuses: Column::new(loop_count),
            scratch: allocate_vector(STATUS_SIZE_MAX),
        }
    }

    /// Drops the ballots that end. `slots` are those in use.
    pub fn enter_period(&mut self, period: Period, slots: SlotSet, get_previous_period: impl Fn(usize) -> Period) {
        let advancing = (self.advancing & self.has_status[self.replica_index]).keep_if(period == self.period + 1);
        advancing.into_iter().for_each(|slot| self.continued_ballots[slot] = self.get_due_ballot(slot));
        let is_same_long_ballot =
            find_long_ballot(period) == find_long_ballot(std::mem::replace(&mut self.period, period));
        if !is_same_long_ballot {
            slots.into_iter().for_each(|slot| self.open_slot(slot, get_previous_period(slot)));
        }
        self.continued = advancing - self.long;
        let running = self.continued | self.long.keep_if(is_same_long_ballot);
        self.end_ballots(SlotSet::ALL - running);
        self.is_in_use &= !running.is_empty();
        (self.advancing, self.finishing) = (SlotSet::EMPTY, (self.continued & self.has_choice) - self.unprepared);
    }

    /// Returns whether `ballot`, which a peer has started, is due. The ballot of the current period ends a continued one.
    #[inline]
    fn accept_ballot(&mut self, slot: usize, ballot: Ballot) -> bool {
        if ballot == self.period && self.continued.contains(slot) {
            self.get_ballot_masks().for_each(|mask| mask.set_member(slot, false));
        }
        ballot == self.get_due_ballot(slot)
    }

    #[inline]
    pub fn open_slot(&mut self, slot: usize, previous_period: Period) {
        self.long.set_member(slot, find_long_ballot(self.period) >= Some(previous_period + LONG_BALLOT_INTERVAL));
    }

    pub fn remove_slots(&mut self, slots: SlotSet) {
        self.long -= slots;
        self.finishing -= slots;
        self.end_ballots(slots);
    }

    fn end_ballots(&mut self, slots: SlotSet) {
        if self.is_in_use {
            self.get_ballot_masks().for_each(|mask| *mask -= slots);
        }
    }

    /// The masks that a ballot starts without.
    #[inline]
    fn get_ballot_masks(&mut self) -> impl Iterator<Item = &mut SlotSet> {
        let Self { has_status, has_relay, relayed, has_versions, .. } = self;
        let Self { has_vector, has_choice, unprepared, has_new_status, advancing, continued, .. } = self;
        let by_replica = [has_status, has_relay, relayed, has_versions].into_iter().flatten();
        by_replica.chain([has_vector, has_choice, unprepared, has_new_status, advancing, continued])
    }

    pub fn remove_peer_statuses(&mut self, slots: SlotSet) {
        for peer in (0..REPLICA_COUNT).filter(|&peer| peer != self.replica_index) {
            for masks in [&mut self.has_status, &mut self.has_relay, &mut self.relayed, &mut self.has_versions] {
                masks[peer] -= slots;
            }
        }
    }

    /// The ballot that is due in the slots of [`Self::long`].
    pub fn get_long_ballot(&self) -> Ballot {
        find_long_ballot(self.period).unwrap_or(self.period)
    }

    #[inline]
    pub fn get_due_ballot(&self, slot: usize) -> Ballot {
        if self.continued.contains(slot) {
            return self.continued_ballots[slot];
        }
        if self.long.contains(slot) { self.get_long_ballot() } else { self.period }
    }

    #[inline(always)]
    fn get_column_index(&self, origin: usize) -> usize {
        (origin + REPLICA_COUNT - 1 - self.replica_index) % REPLICA_COUNT
    }

    #[inline]
    fn store_version(&mut self, sender: usize, origin: usize, slot: usize, status: Status) {
        let versions = &mut self.versions[self.get_column_index(origin)][slot];
        if !self.has_versions[origin].contains(slot) {
            self.has_versions[origin].add_member(slot);
            versions.statuses.iter_mut().for_each(ArrayVec::clear);
        }
        versions.ids[sender] = Some(versions.intern_status(status));
    }

    /// Stores what `sender` reports as the status of `origin`.
    #[inline]
    fn store_copy(&mut self, sender: usize, origin: usize, slot: usize, status: Option<Status>) {
        let reference = status.and_then(Status::find_reference);
        self.references[sender][origin].set_member(slot, reference.is_some());
        match (status, reference) {
            (_, Some(has_commit)) => self.committed[sender][origin].set_member(slot, has_commit),
            (Some(status), None) => self.store_version(sender, origin, slot, status),
            (None, None) => self.versions[self.get_column_index(origin)][slot].ids[sender] = None,
        }
        self.has_new_status.add_member(slot);
        self.is_in_use = true;
    }

    /// Keeps the first status of `sender` in the ballot that is due.
    #[inline]
    pub fn store_status(&mut self, sender: usize, slot: usize, ballot: Ballot, status: Status) {
        if self.accept_ballot(slot, ballot) && !self.has_status[sender].contains(slot) {
            self.store_copy(sender, sender, slot, Some(status));
            self.has_status[sender].add_member(slot);
        }
    }

    /// Keeps the first relay of `sender` in the ballot that is due.
    #[inline]
    pub fn store_relay(&mut self, sender: usize, slot: usize, ballot: Ballot, statuses: [Option<Status>; 2]) {
        if self.accept_ballot(slot, ballot) && !self.has_relay[sender].contains(slot) {
            for (origin, status) in get_relayed_origins(sender, self.replica_index).into_iter().zip(statuses) {
                self.store_copy(sender, origin, slot, status);
            }
            self.has_relay[sender].add_member(slot);
        }
    }

    /// Replaces the reference that `sender` has sent as the status of `origin` by its bytes. `observation` is this replica's.
    #[inline]
    pub fn expand_reference(&mut self, sender: usize, origin: usize, slot: usize, observation: &Value) {
        let reference = Status::create_reference(self.committed[sender][origin].contains(slot));
        self.store_version(sender, origin, slot, reference.expand_reference(|| observation, &mut [0; _]));
        self.references[sender][origin].set_member(slot, false);
    }

    /// Stores references as this replica's statuses for the ballot that is due. Those in `committed` have a commit.
    pub fn store_own_references(&mut self, slots: SlotSet, committed: SlotSet) {
        let own = self.replica_index;
        self.references[own][own] |= slots;
        self.committed[own][own] = (self.committed[own][own] - slots) | (committed & slots);
        self.has_status[own] |= slots;
        self.is_in_use = true;
    }

    /// Stores this replica's status for the ballot that is due.
    #[inline]
    pub fn store_own_status(&mut self, slot: usize, history: &History) {
        self.scratch.clear();
        history.encode(&mut self.scratch);
        self.own_statuses[slot].clear();
        self.own_statuses[slot]
            .try_extend_from_slice(&self.scratch)
            .expect("a status has at most STATUS_SIZE_MAX bytes");
        self.references[self.replica_index][self.replica_index].set_member(slot, false);
        self.has_status[self.replica_index].add_member(slot);
        self.is_in_use = true;
    }

    #[inline(always)]
    fn find_reference(&self, origin: usize, slot: usize) -> Option<Status<'static>> {
        let create_reference = || Status::create_reference(self.committed[origin][origin].contains(slot));
        self.references[origin][origin].contains(slot).then(create_reference)
    }

    /// The replica must have sent a status in `slot`.
    #[inline]
    pub fn get_own_status(&self, slot: usize) -> Status<'_> {
        self.find_reference(self.replica_index, slot).unwrap_or_else(|| Status::from_bytes(&self.own_statuses[slot]))
    }

    /// Returns the status of the peer `origin` in this replica's relay.
    #[inline(always)]
    pub fn find_relayed_status(&self, origin: usize, slot: usize) -> Option<Status<'_>> {
        let find_bytes = || self.find_status(origin, slot, self.find_version(origin, origin, slot)?);
        self.relayed[origin].contains(slot).then(|| self.find_reference(origin, slot).or_else(find_bytes)).flatten()
    }

    /// Returns the slots in which `sender` reports on the status of `origin`, and the sender under which that is stored. This
    /// replica reports what it has relayed.
    #[inline(always)]
    fn find_copies(&self, sender: usize, origin: usize) -> (&SlotSet, usize) {
        match sender {
            _ if sender == origin => (&self.has_status[origin], origin),
            _ if sender == self.replica_index => (&self.relayed[origin], origin),
            _ => (&self.has_relay[sender], sender),
        }
    }

    /// Returns the slots in which `sender` reports the status of `origin` as a reference to this replica's observation: without
    /// a commit, and with one.
    #[inline]
    pub fn select_references(&self, sender: usize, origin: usize) -> [SlotSet; 2] {
        let (present, sender) = self.find_copies(sender, origin);
        let references = *present & self.references[sender][origin];
        [references - self.committed[sender][origin], references & self.committed[sender][origin]]
    }

    /// Returns the version of the status of the peer `origin` that `sender` reports, which must be no reference.
    #[inline(always)]
    pub fn find_version(&self, sender: usize, origin: usize, slot: usize) -> Option<VersionId> {
        let (present, sender) = self.find_copies(sender, origin);
        present.contains(slot).then(|| self.versions[self.get_column_index(origin)][slot].ids[sender]).flatten()
    }

    /// Returns `None` for a third version.
    #[inline(always)]
    pub fn find_status(&self, origin: usize, slot: usize, id: VersionId) -> Option<Status<'_>> {
        let bytes = self.versions[self.get_column_index(origin)][slot].statuses.get(usize::from(id))?;
        Some(Status::from_bytes(bytes))
    }
}
