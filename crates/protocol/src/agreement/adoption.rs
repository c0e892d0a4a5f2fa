//! Rules O.2 and O.3 for digests that name every sensor's frame of a recent period. The local rows are hashed together and no frame
//! is hashed singly, so that following the peers costs a late replica as much as proposing. See `journal/bounded-backlog.md`.

use super::tally::{get_peer_indexes, select_majority, unite_slots};
use super::{Agreement, Context, get_loop_index};
use crate::{FRAME_PERIODS, SlotSet};
use quorumloop_wire::{Period, REPLICA_COUNT};

/// In the order of [`get_peer_indexes`].
type PeerSlots = [SlotSet; REPLICA_COUNT - 1];

impl Agreement {
    /// Returns the part of `slots` for which it has stored the digest of a local value as the observation. `slots` must be eligible and
    /// have no observation.
    pub(super) fn adopt_local_digests(&mut self, slots: SlotSet, context: &Context) -> SlotSet {
        let slots = slots & unite_slots(self.masks.untried, |untried| untried);
        if slots.is_empty() {
            return slots;
        }
        let periods: [Period; FRAME_PERIODS as usize] = std::array::from_fn(|age| self.period - age as Period);
        let named = periods.map(|period| self.select_named_slots(slots, period));
        let peers = get_peer_indexes(self.replica_index);
        let has_other_value = std::array::from_fn(|rank| {
            self.get_observing_slots(peers[rank]) - unite_slots(&named, |by_peer| by_peer[rank])
        });
        // Two observations that name no such row may be equal, and O.2 precedes O.3.
        let accepts_one_peer = slots - select_majority(has_other_value) - context.catching_up_loops.to_slots();
        let mut adopted = SlotSet::EMPTY;
        for accepts_one_peer in [SlotSet::EMPTY, accepts_one_peer] {
            let select_adoptable = |by_peer: PeerSlots| {
                select_majority(by_peer) | (unite_slots(by_peer, |slots| slots) & accepts_one_peer)
            };
            for (&period, named) in periods.iter().zip(&named) {
                let untried = std::array::from_fn(|rank| (named[rank] & self.masks.untried[peers[rank]]) - adopted);
                let hashed = select_adoptable(untried);
                if hashed.is_empty() {
                    continue;
                }
                let matched = select_adoptable(self.compare_local_digests(hashed, untried, period));
                self.masks.observed_now |= matched.keep_if(period == self.period);
                self.masks.observed_late |= matched.keep_if(self.timing.is_observation_late(period, context.now));
                adopted |= matched;
            }
        }
        self.masks.has_local_frames |= adopted;
        adopted
    }

    /// The part of `slots` that may observe `period`, and in which a peer's untried digest names the sources of the local row.
    fn select_named_slots(&self, slots: SlotSet, period: Period) -> PeerSlots {
        let sources = self.frames.layout.get_sensors();
        let slots = slots & self.frames.get_complete_loops(period).to_slots();
        get_peer_indexes(self.replica_index).map(|peer| {
            (slots & self.masks.untried[peer]).select_members(|slot| {
                let digest = &self.digests[peer][slot];
                (digest.period, digest.sources) == (period, sources)
                    && period >= self.slots[slot].earliest_period
                    && self.frames.get_local_row(get_loop_index(slot), period).sources == sources
            })
        })
    }

    /// Hashes the local rows of `period` in `slots`, and returns the part of `named` whose digests are equal. No other is tried again.
    fn compare_local_digests(&mut self, slots: SlotSet, named: PeerSlots, period: Period) -> PeerSlots {
        self.compute_complete_digests(slots, period);
        let (own, peers) = (self.replica_index, get_peer_indexes(self.replica_index));
        std::array::from_fn(|rank| {
            let (peer, tried) = (peers[rank], slots & named[rank]);
            let equal = tried.select_members(|slot| self.digests[peer][slot] == self.digests[own][slot]);
            self.masks.untried[peer] -= tried - equal;
            equal
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FrameLayout, LoopSet, MessageSink, Timing};
    use quorumloop_wire::{Input, Message, ReplicaSet, SlotId};

    struct DiscardedMessages;

    impl MessageSink for DiscardedMessages {
        fn send_message(&mut self, _: ReplicaSet, _: &Message) {}
    }

    /// A frame's digest is computed only for `observed_values`, or for a value that is stored in the slot.
    #[test]
    fn adopting_and_deciding_an_earlier_period_hashes_no_single_frame() {
        for (peers, has_commits) in [(&[1][..], false), (&[1, 2], false), (&[1, 2], true)] {
            let (timing, slots) = (Timing::new(2_000_000, 200_000), SlotSet::from_iter([0]));
            let mut agreement = Agreement::new(timing, FrameLayout::new(&[4], 1), 0, 0..1, 12);
            agreement.open_slots(slots, SlotId { epoch: 0, previous_period: 9 }, 0, |_| 0);
            agreement.open_local_row(0, 10).unwrap().store_frame(0, b"true").unwrap();
            let digest = Input { period: 10, frames: [b"true", &[], &[], &[], &[]] }.compute_digest();
            for &peer in peers {
                agreement
                    .store_digests(peer, slots, |_, digests| {
                        digests[0] = digest;
                        Ok::<_, ()>(())
                    })
                    .unwrap();
                agreement.pending_commits[0][peer] = slots.keep_if(has_commits);
            }
            let context = Context { now: timing.get_tick(12), ..Context::default() };
            agreement.apply_rules(&context, &mut DiscardedMessages);
            assert_eq!(agreement.decide_values(LoopSet::EMPTY), slots.keep_if(has_commits));
            assert_eq!(agreement.find_observed_period(0, 0), Some(10));
            let hashed = (agreement.observed_values[0].get(), agreement.slots[0].last_value_id);
            assert_eq!(hashed, (None, 0), "peers={peers:?}, has_commits={has_commits}");
        }
    }
}
