//! The ballot that the clock selects in each slot, and the statuses and relays of that ballot.
//!
//! Ballots follow the clock, so replicas enter the same one without exchanging messages, and whatever belongs to a
//! ballot is dropped at once when it ends. See `journal/recovery-ballots.md`.

use super::tally::ReplicaSlots;
use crate::memory::Column;
use crate::{LONG_BALLOT_INTERVAL, LONG_BALLOT_PERIODS, SlotSet, allocate_bytes, allocate_vector};
use arrayvec::ArrayVec;
use quorumloop_wire::{Ballot, History, Period, REPLICA_COUNT, STATUS_SIZE_MAX, Status, get_relayed_origins};

/// A range of a [`Buffer`]. It is empty for a report of no status.
#[derive(Clone, Copy, Default)]
struct Location {
    offset: u32,
    size: u32,
}

/// What one peer has sent. Short ballots fill it from the start, and long ones from the end.
#[derive(Clone)]
struct Buffer {
    bytes: Box<[u8]>,
    short_size: usize,
    long_size: usize,
}

impl Buffer {
    /// Returns `None` if the buffer is full.
    #[inline]
    fn push_status(&mut self, status: Option<Status>, is_long: bool) -> Option<Location> {
        let bytes = status.map_or(&[][..], Status::as_bytes);
        let last_offset = (self.bytes.len() - self.long_size).checked_sub(bytes.len())?;
        let offset = (last_offset >= self.short_size).then_some(if is_long { last_offset } else { self.short_size })?;
        *if is_long { &mut self.long_size } else { &mut self.short_size } += bytes.len();
        self.bytes[offset..][..bytes.len()].copy_from_slice(bytes);
        Some(Location { offset: offset as u32, size: bytes.len() as u32 })
    }
}

/// The masks are about the ballot that is due.
#[derive(Clone)]
pub struct StatusStore {
    replica_index: usize,
    period: Period,
    /// The slots in which a long ballot is due.
    pub long: SlotSet,
    /// By sender, this replica included.
    pub has_status: ReplicaSlots,
    pub has_relay: ReplicaSlots,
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
    /// By sender, then by origin. The sender of a status that was received directly is its origin.
    locations: Column<[[Location; REPLICA_COUNT]; REPLICA_COUNT]>,
    buffers: [Buffer; REPLICA_COUNT],
    /// This replica's last status, of whatever ballot.
    own_statuses: Column<ArrayVec<u8, STATUS_SIZE_MAX>>,
    scratch: Vec<u8>,
}

/// Returns the ballot that is due in `period` in the slots that have been open for long, unless it is the usual one.
fn find_long_ballot(period: Period) -> Option<Ballot> {
    (period % LONG_BALLOT_INTERVAL < LONG_BALLOT_PERIODS).then_some(period - period % LONG_BALLOT_INTERVAL)
}

impl StatusStore {
    pub fn new(replica_index: usize, loop_count: usize, period: Period) -> Self {
        // A correct peer sends 3 statuses per slot, of which only a liar's is usually large. What does not fit is lost.
        let size = (2 * loop_count + 4) * STATUS_SIZE_MAX;
        let create_buffer = |sender| Buffer {
            bytes: allocate_bytes(if sender == replica_index { 0 } else { size }),
            short_size: 0,
            long_size: 0,
        };
        Self {
            replica_index,
            period,
            long: SlotSet::EMPTY,
            has_status: Default::default(),
            has_relay: Default::default(),
            relayed: Default::default(),
            has_vector: SlotSet::EMPTY,
            has_choice: SlotSet::EMPTY,
            unprepared: SlotSet::EMPTY,
            has_new_status: SlotSet::EMPTY,
            is_in_use: false,
            locations: Column::new(loop_count),
            buffers: std::array::from_fn(create_buffer),
            own_statuses: Column::new(loop_count),
            scratch: allocate_vector(STATUS_SIZE_MAX),
        }
    }

    /// Drops the ballots that end. `slots` are those in use.
    pub fn enter_period(&mut self, period: Period, slots: SlotSet, get_previous_period: impl Fn(usize) -> Period) {
        let is_same_long_ballot =
            find_long_ballot(period) == find_long_ballot(std::mem::replace(&mut self.period, period));
        let continued = self.long.keep_if(is_same_long_ballot);
        self.remove_slots(SlotSet::ALL - continued);
        self.is_in_use &= !continued.is_empty();
        for buffer in &mut self.buffers {
            (buffer.short_size, buffer.long_size) = (0, if continued.is_empty() { 0 } else { buffer.long_size });
        }
        if !is_same_long_ballot {
            slots.into_iter().for_each(|slot| self.open_slot(slot, get_previous_period(slot)));
        }
    }

    #[inline]
    pub fn open_slot(&mut self, slot: usize, previous_period: Period) {
        self.long.set_member(slot, find_long_ballot(self.period) >= Some(previous_period + LONG_BALLOT_INTERVAL));
    }

    pub fn remove_slots(&mut self, slots: SlotSet) {
        self.long -= slots;
        if self.is_in_use {
            let by_replica = self.has_status.iter_mut().chain(&mut self.has_relay).chain(&mut self.relayed);
            let others = [&mut self.has_vector, &mut self.has_choice, &mut self.unprepared, &mut self.has_new_status];
            by_replica.chain(others).for_each(|mask| *mask -= slots);
        }
    }

    pub fn remove_peer_statuses(&mut self, slots: SlotSet) {
        for peer in (0..REPLICA_COUNT).filter(|&peer| peer != self.replica_index) {
            for masks in [&mut self.has_status, &mut self.has_relay, &mut self.relayed] {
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
        if self.long.contains(slot) { self.get_long_ballot() } else { self.period }
    }

    /// Keeps the first status of `sender` in the ballot that is due.
    #[inline]
    pub fn store_status(&mut self, sender: usize, slot: usize, ballot: Ballot, status: Status) {
        if ballot == self.get_due_ballot(slot)
            && !self.has_status[sender].contains(slot)
            && let Some(location) = self.buffers[sender].push_status(Some(status), self.long.contains(slot))
        {
            self.locations[slot][sender][sender] = location;
            self.has_status[sender].add_member(slot);
            self.has_new_status.add_member(slot);
            self.is_in_use = true;
        }
    }

    /// Keeps the first relay of `sender` in the ballot that is due.
    #[inline]
    pub fn store_relay(&mut self, sender: usize, slot: usize, ballot: Ballot, statuses: [Option<Status>; 2]) {
        if ballot != self.get_due_ballot(slot) || self.has_relay[sender].contains(slot) {
            return;
        }
        for (origin, status) in get_relayed_origins(sender, self.replica_index).into_iter().zip(statuses) {
            let Some(location) = self.buffers[sender].push_status(status, self.long.contains(slot)) else { return };
            self.locations[slot][sender][origin] = location;
        }
        self.has_relay[sender].add_member(slot);
        self.has_new_status.add_member(slot);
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
        self.has_status[self.replica_index].add_member(slot);
        self.is_in_use = true;
    }

    /// The replica must have sent a status in `slot`.
    #[inline]
    pub fn get_own_status(&self, slot: usize) -> Status<'_> {
        Status::from_bytes(&self.own_statuses[slot])
    }

    /// Returns the status of the peer `origin` as `sender` reports it. This replica reports what it has relayed.
    #[inline(always)]
    pub fn find_status(&self, sender: usize, origin: usize, slot: usize) -> Option<Status<'_>> {
        let (present, sender) = match sender {
            _ if sender == origin => (&self.has_status[origin], origin),
            _ if sender == self.replica_index => (&self.relayed[origin], origin),
            _ => (&self.has_relay[sender], sender),
        };
        let Location { offset, size } = self.locations[slot][sender][origin];
        let get_bytes = || &self.buffers[sender].bytes[offset as usize..][..size as usize];
        (present.contains(slot) && size > 0).then(|| Status::from_bytes(get_bytes()))
    }
}
