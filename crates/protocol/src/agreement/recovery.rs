//! Recovery ballots (S, R, V): two rounds that give every correct replica the same vector of statuses.

use super::choice::{Merge, Votes, choose_value, merge_observations};
use super::statuses::StatusId;
use super::tally::{
    OBSERVED_ID, ReplicaSlots, Tally, ValueId, Vote, get_peer_indexes, group_recipients, select_majority, unite_slots,
};
use super::{Agreement, Context, get_loop_index};
use crate::quorum::find_matching;
use crate::{
    BALLOT_START_HOP_COUNT, DECISION_HOP_COUNT, EARLY_BALLOT_INTERVAL, LATE_BALLOT_LOOP_COUNT, LONG_TIMEOUT_PERIODS,
    MessageSink, OVERLOAD_LOOP_COUNT, SlotSet,
};
use quorumloop_wire::{
    Ballot, Body, ExpansionBuffer, History, QUORUM_SIZE, REPLICA_COUNT, ReplicaSet, Status, StoredVotes, Time, Value,
    ValueView, WEAK_QUORUM_SIZE, get_relayed_origins,
};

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
        started | relayed | self.send_prepares(running, context.now, send)
    }

    /// The votes of this replica in `slot`. Its observation is of period 0 if it has none.
    #[inline]
    pub fn get_history(&self, slot: usize) -> History {
        let (own, mut history) = (self.replica_index, History::default());
        // The last status holds every prepare but that of its own ballot.
        if self.masks.recovering.contains(slot) && self.statuses.get_own_id(slot) == StatusId::Own {
            let status = self.statuses.get_bytes(slot, StatusId::Own);
            assert!(status.decode_into(&mut history), "the own status must decode");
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
        // A quorum is impossible once this replica is outvoted, and two observations of its peers differ as well.
        let split = (waiting & self.get_outvoted_slots()).select_members(|slot| {
            let mut pairs = self.get_peers().iter().map(|peer| get_relayed_origins(self.replica_index, peer));
            pairs.any(|pair| self.compare_observations(slot, pair) == Some(false))
        });
        waiting - split
    }

    /// The slots whose last ballot had slow rounds, and lacks only the peers' `PREPARE`s. A `STATUS` would rule out its `COMMIT`,
    /// so the next ballot waits until it is due. That is early enough for timely hops, whatever a faulty replica does.
    fn get_finishing_slots(&self, slots: SlotSet, now: Time) -> SlotSet {
        let is_early = now < self.timing.get_hop_time(self.period, BALLOT_START_HOP_COUNT);
        let late_at = self.timing.get_hop_time(self.period - 1, DECISION_HOP_COUNT - 1);
        ((slots & self.masks.recovering) - self.masks.committed)
            .keep_if(is_early)
            .select_members(|slot| self.slots[slot].prepared_at >= Some(late_at))
            .select_members(|slot| (self.period - self.ids[slot].previous_period) % EARLY_BALLOT_INTERVAL != 0)
    }

    /// The slots whose ballot goes on past the tick. If that many have not ended, the cause is load, and a new start would repeat the work.
    pub(super) fn select_extended_slots(&self) -> SlotSet {
        let running = self.get_recovery_slots() & self.statuses.has_status[self.replica_index];
        running.keep_if(running.to_loops().count_members() > OVERLOAD_LOOP_COUNT)
    }

    /// The part of `slots` that skips this period's ballot. If too many have missed their deadline, their ballots would outlast
    /// the period, and the next tick would supersede all of them. So groups of loops take turns, which the clock selects.
    fn get_unadmitted_slots(&self, slots: SlotSet) -> SlotSet {
        let late = slots - self.masks.observed_now - self.statuses.long - self.statuses.extended;
        if late.to_loops().count_members() <= LATE_BALLOT_LOOP_COUNT {
            return SlotSet::EMPTY;
        }
        let group_count = self.loop_count.div_ceil(LATE_BALLOT_LOOP_COUNT);
        let (group_size, group_index) = (self.loop_count.div_ceil(group_count), self.period as usize % group_count);
        late.select_members(|slot| get_loop_index(slot) / group_size != group_index)
    }

    /// Rule S.
    fn send_statuses(&mut self, slots: SlotSet, now: Time, send: &mut impl MessageSink) -> SlotSet {
        let own = self.replica_index;
        let pending = slots - self.statuses.has_status[own];
        if pending.is_empty() {
            return pending;
        }
        let waiting = self.get_waiting_slots(pending, now)
            | self.get_finishing_slots(pending, now)
            | self.get_unadmitted_slots(slots);
        let started = (pending - waiting).select_members(|slot| {
            let ballot = self.statuses.get_due_ballot(slot);
            let is_enabled = ballot > self.slots[slot].ballot && ballot >= self.get_value_period(slot, OBSERVED_ID);
            if is_enabled {
                (self.slots[slot].ballot, self.slots[slot].prepared_at) = (ballot, None);
            }
            is_enabled
        });
        let has_rows = self.prepares.present[own] | (self.commits.present[own] - self.commits.matching[own]);
        for slot in started & has_rows {
            self.statuses.store_own_history(slot, &self.get_history(slot));
        }
        for slot in started - has_rows {
            self.statuses.store_own_observation(slot, self.commits.present[own].contains(slot));
        }
        self.statuses.use_slots(started);
        self.statuses.has_status[own] |= started;
        self.masks.recovering |= started;
        self.masks.changed |= started;
        self.masks.committed -= started;
        let unanimous = self.get_peers().iter().fold(started, |slots, peer| slots & self.observations.matching[peer]);
        self.hash_observed_frames(started - unanimous);
        self.send_own_statuses(self.get_peers(), started, send);
        started
    }

    /// `is_shared`: the recipient has observed the same as this replica, and so gets a reference in place of that value. A correct
    /// replica has one observation per slot.
    #[inline(always)]
    fn encode_status<'a>(
        &'a self,
        slot: usize,
        id: StatusId,
        is_shared: bool,
        buffer: &'a mut ExpansionBuffer,
    ) -> Status<'a> {
        match id.find_observation() {
            Some((OBSERVED_ID, has_commit)) if is_shared => Status::create_reference(has_commit),
            Some((value_id, has_commit)) => {
                Status::from_observation(self.get_value(slot, value_id), has_commit, buffer)
            }
            None => self.statuses.get_bytes(slot, id),
        }
    }

    fn send_own_statuses(&self, recipients: ReplicaSet, slots: SlotSet, send: &mut impl MessageSink) {
        let buffer = &mut [0; _];
        for is_shared in [true, false] {
            let select_slots = |peer: usize| match is_shared {
                true => slots & self.observations.matching[peer],
                false => slots - self.observations.matching[peer],
            };
            for (recipients, slots) in group_recipients(recipients, select_slots) {
                for slot in slots {
                    let status = self.encode_status(slot, self.statuses.get_own_id(slot), is_shared, buffer);
                    send.send_message(
                        recipients,
                        &self.create_message(slot, Body::Status(self.slots[slot].ballot, status)),
                    );
                }
            }
        }
    }

    /// Timeouts are absolute, so that a faulty replica cannot make one replica's timer expire before another's.
    fn get_timed_out_slots(&self, round: i64, now: Time) -> SlotSet {
        let (timing, long) = (self.timing, self.statuses.long);
        let long_due_at = timing.get_hop_time(self.statuses.get_long_ballot(), BALLOT_START_HOP_COUNT);
        (SlotSet::ALL - long).keep_if(now >= timing.get_hop_time(self.period, BALLOT_START_HOP_COUNT + round))
            | self.statuses.extended
            | long.keep_if(now >= long_due_at + round * LONG_TIMEOUT_PERIODS * timing.period_ns)
    }

    /// The slots in which `round` has the messages of 2 peers, and has either timed out or waits for no other.
    fn get_complete_rounds(&self, received: &ReplicaSlots, round: i64, context: &Context) -> SlotSet {
        let majority = select_majority(get_peer_indexes(self.replica_index).map(|peer| received[peer]));
        let waiting = unite_slots(context.awaited_peers.iter(), |peer| SlotSet::ALL - received[peer]);
        majority - (waiting - self.get_timed_out_slots(round, context.now))
    }

    /// Rule R.
    fn send_relays(&mut self, running: SlotSet, context: &Context, send: &mut impl MessageSink) -> SlotSet {
        let (own, timed_out) = (self.replica_index, self.get_timed_out_slots(1, context.now));
        let complete = self.get_complete_rounds(&self.statuses.has_status, 1, context);
        let mut sent = (running & complete) - self.statuses.has_relay[own];
        if !sent.is_empty() {
            self.statuses.store_own_relays(sent);
            let stable = (sent - timed_out - self.statuses.has_choice).select_members(|slot| {
                self.find_stable_choice(slot).map(|id| self.slots[slot].chosen_id = Some(id)).is_some()
            });
            self.statuses.is_stable[own] |= stable;
            self.masks.compared_readings -= stable;
            let (long, long_ballot) = (self.statuses.long, self.statuses.get_long_ballot());
            self.send_masks(self.get_peers(), stable - long, send, Body::Stable(self.period));
            self.send_masks(self.get_peers(), stable & long, send, Body::Stable(long_ballot));
        }
        // A peer that has relayed is not stable. Any other needs the relay only if it has no choice when rule V times out.
        let (relaying, stable) = (running & self.statuses.has_relay[own], self.statuses.is_stable[own]);
        for peer in get_peer_indexes(own) {
            let withheld = stable - timed_out - self.statuses.has_relay[peer];
            let due = relaying - withheld - self.statuses.sent_relay[peer];
            if !due.is_empty() {
                let prepared = (due & stable & self.prepares.present[peer]).select_members(|slot| {
                    self.prepares.find_vote(peer, slot).is_some_and(|vote| vote.ballot == self.slots[slot].ballot)
                });
                self.statuses.sent_relay[peer] |= due;
                self.send_own_relays(peer, due - prepared, send);
                sent |= due - prepared;
            }
        }
        sent
    }

    /// Returns the merge of the statuses that have arrived, if none has a commit and none affects it by itself. That is then the
    /// merge of the 3 correct replicas' statuses.
    #[inline(always)]
    fn find_stable_choice(&mut self, slot: usize) -> Option<ValueId> {
        let mut value_ids = [None; REPLICA_COUNT];
        for (origin, value_id) in value_ids.iter_mut().enumerate() {
            let id = match origin == self.replica_index {
                true => Some(self.statuses.get_own_id(slot)),
                false => self.statuses.find_copy(origin, origin, slot),
            };
            *value_id = match id {
                Some(StatusId::Observed(value_id)) => Some(value_id),
                Some(_) => return None,
                None => None,
            };
        }
        if let Some(&value_id) = find_matching(&value_ids, WEAK_QUORUM_SIZE) {
            return find_matching(&value_ids, QUORUM_SIZE).map(|_| value_id);
        }
        if value_ids.iter().flatten().count() < QUORUM_SIZE {
            return None;
        }
        let observations = value_ids.map(|id| Some(self.get_value(slot, id?)));
        let Merge { value, is_stable } = merge_observations(observations, self.ids[slot].previous_period);
        is_stable.then(|| self.intern_value(slot, ValueView::from_value(&value, &mut Default::default())))
    }

    fn send_own_relays(&self, recipient: usize, slots: SlotSet, send: &mut impl MessageSink) {
        let (origins, [first, second]) = (get_relayed_origins(self.replica_index, recipient), &mut [[0; _]; 2]);
        for slot in slots {
            let is_shared = self.observations.matching[recipient].contains(slot);
            let find_copy = |origin| self.statuses.find_copy(self.replica_index, origin, slot);
            let statuses = [
                find_copy(origins[0]).map(|id| self.encode_status(slot, id, is_shared, first)),
                find_copy(origins[1]).map(|id| self.encode_status(slot, id, is_shared, second)),
            ];
            send.send_message(
                ReplicaSet::from_replica(recipient),
                &self.create_message(slot, Body::Relay(self.slots[slot].ballot, statuses)),
            );
        }
    }

    /// The status of the peer `origin` on which 2 of the other 3 replicas agree.
    #[inline]
    fn find_agreed_status(&self, origin: usize, slot: usize) -> Option<StatusId> {
        let [first, second, third] =
            get_peer_indexes(origin).map(|sender| self.statuses.find_copy(sender, origin, slot));
        first.filter(|_| first == second || first == third).or_else(|| second.filter(|_| second == third))
    }

    /// The status that the peer `origin` has sent, unless a relay contradicts it and the other has not arrived or does so
    /// too. A contradiction takes a faulty replica, so the others are correct and their relays will arrive.
    fn find_undisputed_status(&self, origin: usize, slot: usize) -> Option<StatusId> {
        let status = self.statuses.find_copy(origin, origin, slot)?;
        let senders = get_relayed_origins(self.replica_index, origin).into_iter();
        let senders = senders.filter(|&sender| self.statuses.has_relay[sender].contains(slot));
        let mut copies = senders.map(|sender| self.statuses.find_copy(sender, origin, slot)).peekable();
        (copies.peek().is_none() || copies.any(|copy| copy.is_none_or(|copy| copy == status))).then_some(status)
    }

    /// Chooses from this replica's status and the one of each peer that `find_status` returns for the peer and the slot.
    #[inline(always)]
    fn choose_from_vectors(&mut self, slots: SlotSet, find_status: impl Fn(&Self, usize, usize) -> Option<StatusId>) {
        let [first, second, third] = get_peer_indexes(self.replica_index);
        self.store_choices(slots, |this, slot| {
            let find_status = |origin| find_status(this, origin, slot);
            let own_id = Some(this.statuses.get_own_id(slot));
            this.choose_from_vector(slot, [own_id, find_status(first), find_status(second), find_status(third)])
        });
    }

    #[inline(always)]
    fn choose_from_vector(&mut self, slot: usize, vector: [Option<StatusId>; REPLICA_COUNT]) -> Option<ValueId> {
        // If 3 statuses name only one value, that is the result of `choose_value` whatever the fourth is: it shares no other
        // field with them, and they support no other commit. No frame has to be hashed for that.
        let observations = vector.map(|id| id?.find_observation());
        if let Some(&value_id) = find_matching(&observations.map(|named| Some(named?.0)), QUORUM_SIZE) {
            return Some(value_id);
        }
        let (mut histories, mut votes) = ([const { None }; REPLICA_COUNT], [None; REPLICA_COUNT]);
        for (index, history) in histories.iter_mut().enumerate() {
            votes[index] = match (observations[index], vector[index]) {
                (Some((value_id, has_commit)), _) => {
                    Some(Votes::from_observation(self.get_value(slot, value_id), has_commit))
                }
                (None, Some(id)) => {
                    *history = self.statuses.get_bytes(slot, id).decode_history();
                    history.as_ref().map(Votes::from_history)
                }
                (None, None) => None,
            };
        }
        let value = choose_value(&votes, self.ids[slot].previous_period)?;
        Some(self.intern_value(slot, ValueView::from_value(&value, &mut Default::default())))
    }

    /// Makes the value that `choose` returns, if any, the choice in each of `slots` that has none.
    #[inline(always)]
    fn store_choices(&mut self, slots: SlotSet, choose: impl Fn(&mut Self, usize) -> Option<ValueId>) {
        let chosen = (slots - self.statuses.has_choice)
            .select_members(|slot| choose(self, slot).map(|id| self.slots[slot].chosen_id = Some(id)).is_some());
        self.note_choices(chosen);
    }

    #[inline(always)]
    fn note_choices(&mut self, chosen: SlotSet) {
        self.statuses.has_choice |= chosen;
        self.statuses.unprepared |= chosen;
        self.masks.compared_readings -= chosen;
    }

    /// The first half of rule V.
    fn choose_values(&mut self, running: SlotSet, context: &Context) {
        // Two stable replicas are correct. A faulty one's status is in a vector only as one of them has it, so it has no effect.
        let is_stable = &self.statuses.is_stable;
        let confirmed = select_majority(get_peer_indexes(self.replica_index).map(|peer| is_stable[peer]));
        self.note_choices((running & is_stable[self.replica_index] & confirmed) - self.statuses.has_choice);

        let complete = self.get_complete_rounds(&self.statuses.has_relay, 2, context);
        let due = (running & complete & self.statuses.has_relay[self.replica_index]) - self.statuses.has_vector;
        self.statuses.has_vector |= due;
        self.choose_from_vectors(due, Self::find_agreed_status);

        // No other value was committed in ballot 0, and 2 correct observers took part in no ballot in between. This waits
        // for the timeout, because a timely vector may yield another value, which all replicas must then choose.
        let timed_out = running & self.get_timed_out_slots(2, context.now);
        let observed = self.observations.find_quorums(timed_out - self.statuses.has_choice);
        self.store_choices(observed, |this, slot| {
            this.find_observed_quorum(slot).filter(|&id| this.get_value_period(slot, id) == this.slots[slot].ballot)
        });

        // A vector yields no value only if a correct replica was late. The statuses received directly are just as safe a
        // basis, and with the late one they usually save the period.
        let changed = due | (running & self.statuses.has_vector & self.statuses.has_new_status);
        self.statuses.has_new_status -= changed;
        self.choose_from_vectors(changed, Self::find_undisputed_status);
    }

    /// The end of rule V. Only a replica that holds the readings prepares, so a decided value can always be executed.
    fn send_prepares(&mut self, running: SlotSet, now: Time, send: &mut impl MessageSink) -> SlotSet {
        let prepared = (running & self.statuses.unprepared).select_members(|slot| {
            let value_id = self.slots[slot].chosen_id.expect("an unprepared slot has a choice");
            let vote = Vote { ballot: self.slots[slot].ballot, value_id };
            let has_readings = match self.masks.decided.contains(slot) {
                true => vote.value_id == self.slots[slot].decided_id,
                false if value_id == OBSERVED_ID => true,
                false => {
                    let (value, observation) = (*self.get_value(slot, value_id), *self.get_value(slot, OBSERVED_ID));
                    self.frames.keep_prepared_frames(slot, &value, &observation)
                }
            };
            if has_readings {
                assert!(
                    self.prepares.accepts_vote(self.replica_index, slot, vote.ballot),
                    "a second prepare: {vote:?}"
                );
                self.prepares.store_vote(self.replica_index, slot, vote);
                self.slots[slot].prepared_at = Some(now);
            }
            has_readings
        });
        self.statuses.unprepared -= prepared;
        self.masks.changed |= prepared;
        self.send_own_prepares(self.get_peers(), prepared, send);
        prepared
    }

    fn send_own_prepares(&self, recipients: ReplicaSet, slots: SlotSet, send: &mut impl MessageSink) {
        self.send_own_votes(&self.prepares, recipients, slots, send, Body::PrepareShared, Body::Prepare);
    }

    /// Sends this replica's votes of `tally`. One for its observation has no row if the recipient has observed the same.
    #[inline(always)]
    pub(super) fn send_own_votes(
        &self,
        tally: &Tally,
        recipients: ReplicaSet,
        slots: SlotSet,
        send: &mut impl MessageSink,
        create_shared: impl Fn(Ballot) -> Body<'static>,
        create_whole: impl Fn(Ballot, Value) -> Body<'static>,
    ) {
        if slots.is_empty() {
            return;
        }
        let get_vote = |slot| tally.find_vote(self.replica_index, slot).expect("the replica has voted");
        let observed = slots.select_members(|slot| get_vote(slot).value_id == OBSERVED_ID);
        let select_shared = |peer: usize| observed & self.observations.matching[peer];
        for (recipients, slots) in group_recipients(recipients, select_shared) {
            self.send_messages(recipients, slots, send, |slot| create_shared(get_vote(slot).ballot));
        }
        let create_body = |slot| create_whole(get_vote(slot).ballot, *self.get_value(slot, get_vote(slot).value_id));
        for (recipients, slots) in group_recipients(recipients, |peer| slots - select_shared(peer)) {
            self.send_messages(recipients, slots, send, create_body);
        }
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
