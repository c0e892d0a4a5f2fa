//! Recovery ballots (S, R, V): two rounds that give every correct replica the same vector of statuses.

use super::choice::choose_value;
use super::statuses::VersionId;
use super::tally::{OBSERVED_ID, ReplicaSlots, Vote, unite_slots};
use super::{Agreement, Context, MessageSink};
use crate::{BALLOT_START_HOP_COUNT, LONG_TIMEOUT_PERIODS, SlotSet};
use quorumloop_wire::{Body, History, REPLICA_COUNT, ReplicaSet, StoredVotes, Time, Value, get_relayed_origins};

impl Agreement {
    /// The slots in whose recovery ballots this replica takes part.
    fn get_recovery_slots(&self) -> SlotSet {
        (self.masks.contested & self.get_observed_slots()) - self.masks.settled
    }

    /// Returns the next time in this period at which a ballot is due or one of its rounds times out. A long ballot
    /// times out whole periods after it is due, so it needs no other time.
    pub(super) fn find_ballot_timer(&self, now: Time) -> Option<Time> {
        let mut times = (0..=2).map(|round| self.timing.get_hop_time(self.period, BALLOT_START_HOP_COUNT + round));
        times.find(|&time| time > now).filter(|_| !self.get_recovery_slots().is_empty())
    }

    /// Applies S, R and V. Returns the slots in which one has sent a message.
    pub(super) fn advance_recovery(&mut self, context: &Context, send: &mut impl MessageSink) -> SlotSet {
        let slots = self.get_recovery_slots();
        if slots.is_empty() {
            return slots;
        }
        let started = self.send_statuses(slots, context.now, send);
        let running = slots & self.statuses.has_status[self.replica_index];
        if running.is_empty() {
            return started;
        }
        let relayed = self.send_relays(running, context, send);
        self.choose_values(running, context);
        started | relayed | self.send_prepares(running, send)
    }

    /// The votes of this replica in `slot`. Its observation is of period 0 if it has none.
    #[inline]
    pub fn get_history(&self, slot: usize) -> History {
        let (own, mut history) = (self.replica_index, History::default());
        // The last status holds every prepare but that of its own ballot.
        if self.masks.recovering.contains(slot) {
            assert!(self.statuses.get_own_status(slot).decode_into(&mut history), "the own status must decode");
        }
        if let Some(Vote { ballot, value_id }) = self.prepares.find_vote(own, slot) {
            history.prepared.record_prepare(ballot, self.get_value(slot, value_id));
        }
        history.observation = self.find_observation(own, slot).copied().unwrap_or_default();
        history.commit =
            self.commits.find_vote(own, slot).map(|vote| (vote.ballot, *self.get_value(slot, vote.value_id)));
        history
    }

    /// The slots whose ballot 0 began in this period and should go on. The timeouts of R and V do not move, so an earlier
    /// start leaves the rounds more time. A faulty replica alone cannot make a quorum of observations impossible.
    fn get_waiting_slots(&self, slots: SlotSet, now: Time) -> SlotSet {
        let has_passed = |hop_count| now >= self.timing.get_hop_time(self.period, hop_count);
        // A replica that observed late or missed the first round has stalled or is overloaded, and its peers may be
        // too. Ballot 0 is then the faster and much cheaper way, unless one of them has abandoned it.
        let late = if has_passed(BALLOT_START_HOP_COUNT + 1) { SlotSet::ALL } else { self.masks.observed_late };
        let abandoned = unite_slots(self.get_peers().iter(), |peer| self.statuses.has_status[peer]);
        let waiting = if has_passed(BALLOT_START_HOP_COUNT) { late - abandoned } else { SlotSet::ALL };
        let waiting = slots & waiting & self.masks.observed_now;
        // A quorum is impossible once this replica is outvoted, and two peers differ as well.
        let peers = [1, 2, 3].map(|offset| (self.replica_index + offset) % REPLICA_COUNT);
        let split = (waiting & self.get_outvoted_slots()).select_members(|slot| {
            (0..peers.len()).any(|index| {
                self.compare_observations(slot, [peers[index], peers[(index + 1) % peers.len()]]) == Some(false)
            })
        });
        waiting - split
    }

    /// Rule S.
    fn send_statuses(&mut self, slots: SlotSet, now: Time, send: &mut impl MessageSink) -> SlotSet {
        let pending = slots - self.statuses.has_status[self.replica_index];
        if pending.is_empty() {
            return pending;
        }
        let started = (pending - self.get_waiting_slots(pending, now)).select_members(|slot| {
            let ballot = self.statuses.get_due_ballot(slot);
            let is_enabled = ballot > self.slots[slot].ballot && ballot >= self.get_value_period(slot, OBSERVED_ID);
            if is_enabled {
                self.statuses.store_own_status(slot, &self.get_history(slot));
                self.slots[slot].ballot = ballot;
            }
            is_enabled
        });
        self.masks.recovering |= started;
        self.masks.changed |= started;
        self.masks.committed -= started;
        self.send_own_statuses(self.get_peers(), started, send);
        started
    }

    fn send_own_statuses(&self, recipients: ReplicaSet, slots: SlotSet, send: &mut impl MessageSink) {
        let create_body = |slot: usize| Body::Status(self.slots[slot].ballot, self.statuses.get_own_status(slot));
        self.send_messages(recipients, slots, send, create_body);
    }

    /// Timeouts are absolute, so that a faulty replica cannot make one replica's timer expire before another's.
    fn get_timed_out_slots(&self, round: i64, now: Time) -> SlotSet {
        let (timing, long) = (self.timing, self.statuses.long);
        let long_due_at = timing.get_hop_time(self.statuses.get_long_ballot(), BALLOT_START_HOP_COUNT);
        (SlotSet::ALL - long).keep_if(now >= timing.get_hop_time(self.period, BALLOT_START_HOP_COUNT + round))
            | long.keep_if(now >= long_due_at + round * LONG_TIMEOUT_PERIODS * timing.period_ns)
    }

    /// The slots in which `round` has the messages of 2 peers, and has either timed out or waits for no other.
    fn get_complete_rounds(&self, received: &ReplicaSlots, round: i64, context: &Context) -> SlotSet {
        let [first, second, third] = [1, 2, 3].map(|offset| received[(self.replica_index + offset) % REPLICA_COUNT]);
        let waiting = unite_slots(context.awaited_peers.iter(), |peer| SlotSet::ALL - received[peer]);
        (first & (second | third) | second & third) - (waiting - self.get_timed_out_slots(round, context.now))
    }

    /// Rule R.
    fn send_relays(&mut self, running: SlotSet, context: &Context, send: &mut impl MessageSink) -> SlotSet {
        let complete = self.get_complete_rounds(&self.statuses.has_status, 1, context);
        let due = (running & complete) - self.statuses.has_relay[self.replica_index];
        if !due.is_empty() {
            self.statuses.has_relay[self.replica_index] |= due;
            for peer in self.get_peers().iter() {
                self.statuses.relayed[peer] |= due & self.statuses.has_status[peer];
            }
            self.get_peers().iter().for_each(|peer| self.send_own_relays(peer, due, send));
        }
        due
    }

    fn send_own_relays(&self, recipient: usize, slots: SlotSet, send: &mut impl MessageSink) {
        let (own, origins) = (self.replica_index, get_relayed_origins(self.replica_index, recipient));
        self.send_messages(ReplicaSet::from_replica(recipient), slots, send, |slot| {
            let find_status =
                |origin| Some(self.statuses.get_status(origin, slot, self.statuses.find_version(own, origin, slot)?));
            Body::Relay(self.slots[slot].ballot, origins.map(find_status))
        });
    }

    /// The status of the peer `origin` on which 2 of the other 3 replicas agree.
    #[inline]
    fn find_agreed_status(&self, origin: usize, slot: usize) -> Option<VersionId> {
        let [first, second, third] =
            [1, 2, 3].map(|offset| self.statuses.find_version((origin + offset) % REPLICA_COUNT, origin, slot));
        first.filter(|_| first == second || first == third).or_else(|| second.filter(|_| second == third))
    }

    /// The status that the peer `origin` has sent, unless a relay contradicts it and the other has not arrived or does so
    /// too. A contradiction takes a faulty replica, so the others are correct and their relays will arrive.
    fn find_undisputed_status(&self, origin: usize, slot: usize) -> Option<VersionId> {
        let status = self.statuses.find_version(origin, origin, slot)?;
        let senders = get_relayed_origins(self.replica_index, origin).into_iter();
        let senders = senders.filter(|&sender| self.statuses.has_relay[sender].contains(slot));
        let mut copies = senders.map(|sender| self.statuses.find_version(sender, origin, slot)).peekable();
        (copies.peek().is_none() || copies.any(|copy| copy.is_none_or(|copy| copy == status))).then_some(status)
    }

    #[inline]
    fn choose_from(&self, slot: usize, find_status: impl Fn(usize) -> Option<VersionId>) -> Option<Value> {
        let vector = std::array::from_fn(|origin| match origin == self.replica_index {
            true => Some(self.statuses.get_own_status(slot)),
            false => find_status(origin).map(|id| self.statuses.get_status(origin, slot, id)),
        });
        choose_value(&vector, self.ids[slot].previous_period)
    }

    /// Makes the value that `choose` returns, if any, the choice in each of `slots` that has none.
    #[inline(always)]
    fn store_choices(&mut self, slots: SlotSet, choose: impl Fn(&Self, usize) -> Option<Value>) {
        let chosen = (slots - self.statuses.has_choice).select_members(|slot| {
            choose(self, slot).map(|value| self.slots[slot].chosen_id = Some(self.intern_value(slot, &value))).is_some()
        });
        self.statuses.has_choice |= chosen;
        self.statuses.unprepared |= chosen;
    }

    /// The first half of rule V.
    fn choose_values(&mut self, running: SlotSet, context: &Context) {
        let complete = self.get_complete_rounds(&self.statuses.has_relay, 2, context);
        let due = (running & complete & self.statuses.has_relay[self.replica_index]) - self.statuses.has_vector;
        self.statuses.has_vector |= due;
        self.store_choices(due, |this, slot| this.choose_from(slot, |origin| this.find_agreed_status(origin, slot)));

        // No other value was committed in ballot 0, and 2 correct observers took part in no ballot in between. This waits
        // for the timeout, because a timely vector may yield another value, which all replicas must then choose.
        let timed_out = running & self.get_timed_out_slots(2, context.now);
        self.store_choices(timed_out & self.observations.find_quorums(), |this, slot| {
            let value = this.get_value(slot, this.find_observed_quorum(slot)?);
            (value.period == this.slots[slot].ballot).then_some(*value)
        });

        // A vector yields no value only if a correct replica was late. The statuses received directly are just as safe a
        // basis, and with the late one they usually save the period.
        let changed = due | (running & self.statuses.has_vector & self.statuses.has_new_status);
        self.statuses.has_new_status -= changed;
        self.store_choices(changed, |this, slot| {
            this.choose_from(slot, |origin| this.find_undisputed_status(origin, slot))
        });
    }

    /// The end of rule V. Only a replica that holds the readings prepares, so a decided value can always be executed.
    fn send_prepares(&mut self, running: SlotSet, send: &mut impl MessageSink) -> SlotSet {
        let prepared = (running & self.statuses.unprepared).select_members(|slot| {
            let value_id = self.slots[slot].chosen_id.expect("an unprepared slot has a choice");
            let vote = Vote { ballot: self.slots[slot].ballot, value_id };
            let has_readings = match self.masks.decided.contains(slot) {
                true => vote.value_id == self.slots[slot].decided_id,
                false if value_id == OBSERVED_ID => true,
                false => {
                    let [value, observation] = [value_id, OBSERVED_ID].map(|id| *self.get_value(slot, id));
                    self.frames.keep_prepared_frames(slot, &value, &observation)
                }
            };
            if has_readings {
                assert!(
                    self.prepares.accepts_vote(self.replica_index, slot, vote.ballot),
                    "a second prepare: {vote:?}"
                );
                self.prepares.store_vote(self.replica_index, slot, vote);
            }
            has_readings
        });
        self.statuses.unprepared -= prepared;
        self.masks.changed |= prepared;
        self.send_own_prepares(self.get_peers(), prepared, send);
        prepared
    }

    fn send_own_prepares(&self, recipients: ReplicaSet, slots: SlotSet, send: &mut impl MessageSink) {
        self.send_messages(recipients, slots, send, |slot| {
            let vote = self.prepares.find_vote(self.replica_index, slot).expect("the replica has prepared");
            Body::Prepare(vote.ballot, *self.get_value(slot, vote.value_id))
        });
    }

    pub(super) fn resend_recovery_votes(
        &self,
        recipient: usize,
        slots: SlotSet,
        send: &mut impl MessageSink,
        get_stored_votes: impl Fn(usize) -> StoredVotes,
    ) {
        let (recipients, own) = (ReplicaSet::from_replica(recipient), self.replica_index);
        let (statuses, relays) = (slots & self.statuses.has_status[own], slots & self.statuses.has_relay[own]);
        let statuses = statuses.select_members(|slot| !get_stored_votes(slot).statuses.contains(own));
        self.send_own_statuses(recipients, statuses, send);
        self.send_own_relays(
            recipient,
            relays.select_members(|slot| !get_stored_votes(slot).relays.contains(own)),
            send,
        );
        self.send_own_prepares(recipients, slots & self.prepares.present[own], send);
    }
}
