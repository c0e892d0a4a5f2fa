//! Recovery ballots (S, R, V): two rounds that give every correct replica the same vector of statuses.

use super::choice::choose_value;
use super::statuses::VersionId;
use super::tally::{
    OBSERVED_ID, ReplicaSlots, Tally, Vote, get_peer_indexes, group_recipients, select_majority, unite_slots,
};
use super::{Agreement, Context, MessageSink, get_loop_index};
use crate::{
    BALLOT_START_HOP_COUNT, DECISION_HOP_COUNT, EARLY_BALLOT_INTERVAL, LATE_BALLOT_LOOP_COUNT, LONG_TIMEOUT_PERIODS,
    SlotSet,
};
use quorumloop_wire::{
    Ballot, Body, History, REPLICA_COUNT, ReplicaSet, StoredVotes, Time, Value, get_relayed_origins,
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
        // The last status holds every prepare but that of its own ballot. A reference has none.
        if self.masks.recovering.contains(slot) && self.statuses.get_own_status(slot).find_reference().is_none() {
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

    /// The part of `slots` that skips this period's ballot. If too many have missed their deadline, their ballots would outlast
    /// the period, and the next tick would supersede all of them. So groups of loops take turns, which the clock selects.
    fn get_unadmitted_slots(&self, slots: SlotSet) -> SlotSet {
        let late = slots - self.masks.observed_now - self.statuses.long;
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
            self.statuses.store_own_status(slot, &self.get_history(slot));
        }
        self.statuses.store_own_references(started - has_rows, self.commits.present[own]);
        self.masks.recovering |= started;
        self.masks.changed |= started;
        self.masks.committed -= started;
        let unanimous = self.get_peers().iter().fold(started, |slots, peer| slots & self.observations.matching[peer]);
        self.hash_observed_frames(started - unanimous);
        self.send_own_statuses(self.get_peers(), started, send);
        started
    }

    /// A peer that has observed the same gets a reference as it is stored. A correct replica has one observation per slot.
    fn send_own_statuses(&self, recipients: ReplicaSet, slots: SlotSet, send: &mut impl MessageSink) {
        let create_body = |slot: usize| Body::Status(self.slots[slot].ballot, self.statuses.get_own_status(slot));
        for (recipients, slots) in group_recipients(recipients, |peer| slots & self.observations.matching[peer]) {
            self.send_messages(recipients, slots, send, create_body);
        }
        let buffer = &mut [0; _];
        for (recipients, slots) in group_recipients(recipients, |peer| slots - self.observations.matching[peer]) {
            for slot in slots {
                let status = self.statuses.get_own_status(slot).expand_reference(|| self.get_observation(slot), buffer);
                send(recipients, &self.create_message(slot, Body::Status(self.slots[slot].ballot, status)));
            }
        }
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
        let majority = select_majority(get_peer_indexes(self.replica_index).map(|peer| received[peer]));
        let waiting = unite_slots(context.awaited_peers.iter(), |peer| SlotSet::ALL - received[peer]);
        majority - (waiting - self.get_timed_out_slots(round, context.now))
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
        let (origins, [first, second]) = (get_relayed_origins(self.replica_index, recipient), &mut [[0; _]; 2]);
        for slot in slots {
            let mut statuses = origins.map(|origin| self.statuses.find_relayed_status(origin, slot));
            if !self.observations.matching[recipient].contains(slot) {
                let get_observation = || self.get_observation(slot);
                statuses[0] = statuses[0].map(|status| status.expand_reference(get_observation, first));
                statuses[1] = statuses[1].map(|status| status.expand_reference(get_observation, second));
            }
            send(
                ReplicaSet::from_replica(recipient),
                &self.create_message(slot, Body::Relay(self.slots[slot].ballot, statuses)),
            );
        }
    }

    /// The status of the peer `origin` on which 2 of the other 3 replicas agree.
    #[inline]
    fn find_agreed_status(&self, origin: usize, slot: usize) -> Option<VersionId> {
        let [first, second, third] =
            get_peer_indexes(origin).map(|sender| self.statuses.find_version(sender, origin, slot));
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

    /// Chooses the observation in those of `slots` whose vector has 3 references to it. That is the result of [`choose_value`]
    /// whatever the fourth status is: it shares no other field with them, and they support no other commit.
    fn choose_observations(&mut self, slots: SlotSet) {
        let (own, statuses) = (self.replica_index, &self.statuses);
        let peers @ [first, second, third] = get_peer_indexes(own).map(|origin| {
            let copies = get_peer_indexes(origin).map(|sender| statuses.select_references(sender, origin));
            unite_slots(0..2, |form| select_majority(copies.map(|forms| forms[form])))
        });
        let has_own = unite_slots(statuses.select_references(own, own), |slots| slots);
        let chosen = (slots - statuses.has_choice) & (has_own & select_majority(peers) | first & second & third);
        chosen.into_iter().for_each(|slot| self.slots[slot].chosen_id = Some(OBSERVED_ID));
        self.statuses.has_choice |= chosen;
        self.statuses.unprepared |= chosen;
    }

    /// Chooses from this replica's status and the version of each peer's that `find_version` returns for the peer and the slot.
    #[inline(always)]
    fn choose_from_vectors(&mut self, slots: SlotSet, find_version: impl Fn(&Self, usize, usize) -> Option<VersionId>) {
        let slots = slots - self.statuses.has_choice;
        if slots.is_empty() {
            return;
        }
        let peers = get_peer_indexes(self.replica_index);
        for (sender, origin) in peers.into_iter().flat_map(|sender| peers.map(|origin| (sender, origin))) {
            for slot in slots & unite_slots(self.statuses.select_references(sender, origin), |slots| slots) {
                let observation = *self.get_observation(slot);
                self.statuses.expand_reference(sender, origin, slot, &observation);
            }
        }
        self.store_choices(slots, |this, slot| {
            let (own_status, buffer) = (this.statuses.get_own_status(slot), &mut [0; _]);
            let mut vector = [Some(own_status.expand_reference(|| this.get_observation(slot), buffer)); REPLICA_COUNT];
            for origin in peers {
                vector[origin] =
                    find_version(this, origin, slot).and_then(|id| this.statuses.find_status(origin, slot, id));
            }
            choose_value(&vector, this.ids[slot].previous_period)
        });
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
        if !due.is_empty() {
            self.choose_observations(due);
            self.choose_from_vectors(due, Self::find_agreed_status);
        }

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
