//! The slots for which a replica stores votes: the last decided one, the open one and those after it.

use crate::{FrameLayout, LocalFrames, RecoveryPool, Rejection, SLOT_WINDOW, Slot};
use quorumloop_wire::{Body, CheckpointId, Message, Period, SlotIndex, Value};
use std::collections::VecDeque;

/// Recovery messages are stored for the last decided slot, the open one and the next. A replica further behind
/// gets them again in the next ballot or in reply to its `FETCH`.
const RECOVERY_SLOT_COUNT: usize = 3;

#[derive(Clone)]
pub struct Window {
    /// The last decided slot.
    pub head: CheckpointId,
    pub head_period: Period,
    /// Absent after a checkpoint was installed.
    pub previous: Option<Box<Slot>>,
    /// The open slot and the later ones that have messages.
    pub slots: VecDeque<Box<Slot>>,
    pub recovery_pool: RecoveryPool,
    /// A stack, so that steady operation reuses the few slots that are in the cache.
    #[expect(clippy::vec_box, reason = "the boxes move between the stack and the window")]
    free_slots: Vec<Box<Slot>>,
}

impl Window {
    pub fn new(layout: FrameLayout) -> Self {
        let slot_count = SLOT_WINDOW as usize + 1;
        let mut window = Self {
            head: CheckpointId::default(),
            head_period: 0,
            previous: None,
            slots: VecDeque::with_capacity(slot_count),
            recovery_pool: RecoveryPool::new(RECOVERY_SLOT_COUNT),
            free_slots: vec![Box::new(Slot::new(layout)); slot_count],
        };
        window.open_slot(0);
        window
    }

    pub fn get_open_slot(&self) -> &Slot {
        &self.slots[0]
    }

    pub fn has_observed(&self, index: usize) -> bool {
        self.get_open_slot().find_observation(index).is_some()
    }

    /// True if replica `index` takes part in the recovery ballots of the open slot or of the last decided one.
    pub fn may_recover(&self, index: usize) -> bool {
        self.previous.iter().chain(self.slots.front()).any(|slot| slot.is_contested && !slot.is_settled(index))
    }

    pub fn is_contested(&self, slot_index: SlotIndex) -> bool {
        let distance = usize::try_from(slot_index - self.head.slot).ok();
        let slot = distance
            .and_then(|distance| if distance == 0 { self.previous.as_ref() } else { self.slots.get(distance - 1) });
        slot.is_some_and(|slot| slot.is_contested)
    }

    /// Each slot takes a period, so no correct replica has opened a later one in `period`, even if its clock is ahead. A vote
    /// for one would still be stored when its sender is long repaired.
    #[inline]
    fn get_distance_max(&self, period: Period) -> SlotIndex {
        ((period - self.head_period).max(0) + 2).min(SLOT_WINDOW)
    }

    /// Keeps the messages of at most as many slots as can have opened in `period`.
    pub fn drop_unreachable_slots(&mut self, period: Period) {
        self.truncate_slots(self.get_distance_max(period) as usize);
    }

    fn truncate_slots(&mut self, slot_count: usize) {
        while self.slots.len() > slot_count {
            let slot = self.slots.pop_back();
            self.release_slot(slot);
        }
    }

    /// Drops what the peers of replica `index` have sent, as if it had been lost.
    pub fn forget_peer_votes<'a>(&mut self, index: usize, candidates: impl Iterator<Item = &'a Value> + Clone) {
        self.truncate_slots(1);
        self.previous
            .iter_mut()
            .chain(&mut self.slots)
            .for_each(|slot| slot.forget_peer_votes(index, candidates.clone()));
    }

    /// Returns how many slots `message`, received in `period`, is past the last decided one.
    #[inline]
    pub fn get_distance(&self, message: &Message, period: Period) -> Result<usize, Rejection> {
        let distance = message.slot - self.head.slot;
        let is_stored = message.epoch == self.head.epoch && (0..=self.get_distance_max(period)).contains(&distance);
        if is_stored { Ok(distance as usize) } else { Err(Rejection::OutOfRange) }
    }

    /// `distance` is from [`Self::get_distance`]. Returns false if that has enabled no rule of replica `index`.
    #[inline]
    pub fn store_message(&mut self, index: usize, sender: usize, distance: usize, body: &Body) -> bool {
        self.extend_slots(distance);
        let slot = if distance == 0 { self.previous.as_mut() } else { self.slots.get_mut(distance - 1) };
        let Some(slot) = slot else { return false };
        let body = match body {
            body if distance < RECOVERY_SLOT_COUNT => body,
            Body::Status(..) => &Body::Contested,
            Body::Prepare(1.., _) | Body::Relay { .. } => return false,
            body => body,
        };
        let was_contested = slot.is_contested;
        slot.store_message(sender, body, &mut self.recovery_pool);
        distance <= 1 && (!was_contested || slot.may_enable_rule(index, body))
    }

    /// Call after storing a frame.
    #[inline(never)]
    pub fn expand_local_values(&mut self, local_frames: &LocalFrames) {
        self.previous.iter_mut().chain(&mut self.slots).for_each(|slot| slot.expand_local_values(local_frames));
    }

    fn extend_slots(&mut self, slot_count: usize) {
        while self.slots.len() < slot_count {
            self.slots.push_back(self.free_slots.pop().expect("the window has a slot for every distance"));
        }
    }

    fn release_slot(&mut self, slot: Option<Box<Slot>>) {
        if let Some(mut slot) = slot {
            slot.clear(&mut self.recovery_pool);
            self.free_slots.push(slot);
        }
    }

    pub fn open_slot(&mut self, earliest_period: Period) {
        self.extend_slots(1);
        self.slots[0].open(self.head_period, earliest_period);
    }

    /// Makes the open slot, which decided `period`, the last decided one.
    pub fn advance_head(&mut self, period: Period, earliest_period: Period) {
        let retired = std::mem::replace(&mut self.previous, self.slots.pop_front());
        self.release_slot(retired);
        (self.head.slot, self.head_period) = (self.head.slot + 1, period);
        self.open_slot(earliest_period);
    }

    /// Moves past a slot that the fast path decided for `period`. The empty open slot stands for the next one.
    #[inline]
    pub fn skip_slot(&mut self, period: Period) {
        if let Some(retired) = self.previous.take() {
            self.release_slot(Some(retired));
        }
        (self.head.slot, self.head_period) = (self.head.slot + 1, period);
    }

    /// Has `fill` restore the last skipped slot, which followed `previous_period`.
    pub fn restore_previous_slot(&mut self, previous_period: Period, fill: impl FnOnce(&mut Slot)) {
        self.slots[0].open(previous_period, 0);
        fill(&mut self.slots[0]);
        self.previous = self.slots.pop_front();
        self.extend_slots(1);
    }

    /// Moves to a checkpoint. Keeps the messages for later slots only if it is ahead in the same epoch.
    pub fn move_head(&mut self, head: CheckpointId, period: Period) {
        let is_ahead = head.epoch == self.head.epoch && head.slot > self.head.slot;
        let skipped_count = if is_ahead { (head.slot - self.head.slot).min(SLOT_WINDOW) } else { SLOT_WINDOW };
        for _ in 0..skipped_count {
            let skipped = self.slots.pop_front();
            self.release_slot(skipped);
        }
        let previous = self.previous.take();
        self.release_slot(previous);
        (self.head, self.head_period) = (head, period);
        self.open_slot(0);
    }

    /// Forgets every vote.
    pub fn clear(&mut self) {
        self.move_head(CheckpointId::default(), 0);
    }
}
