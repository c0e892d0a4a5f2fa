//! When to ask peers for missing messages, and the replies to their requests.

use super::{Progress, Replica};
use crate::agreement::{get_loop_index, get_other_slot};
use crate::deferred::get_reply_slot_count;
use crate::requests::{PartialReply, Requests};
use crate::transfer::split_certificate;
use crate::{
    BALLOT_START_HOP_COUNT, Effects, FETCH_INTERVAL_PERIODS_MAX, FRAME_PERIODS, LATE_CUTOFF_HOP_COUNT, LOG_LENGTH,
    LOG_REPLY_SLOT_COUNT, LoopSet, OVERLOAD_LOOP_COUNT, REPLY_SIZE_MAX, ROTATION_PERIODS, SHARD_SIZE_MAX,
    STALL_PERIODS, SlotSet,
};
use arrayvec::ArrayVec;
use quorumloop_wire::{Body, CHECKPOINT_PART_SIZE, Message, ReplicaSet, Request, SlotId, SlotIndex, Time};

impl Replica {
    /// While this replica still casts votes in a loop, nothing that it needs has been lost. Under load, a `FETCH` for a slot
    /// that is merely slow would only add load. Nodes that need a sensor delay take about as long for a round.
    #[inline]
    fn get_postponed_fetch_time(&self) -> Time {
        self.sending_at + 3 * self.settings.timing.delay_bound_ns / 2 + self.settings.timing.sensor_delay_ns
    }

    /// Tells the monotonic time at which the input was stored, if that took long after [`Self::set_clock`]. Peers cannot
    /// answer a vote before it has left.
    #[inline]
    pub fn set_sending_time(&mut self, monotonic: Time) {
        self.sending_at = monotonic;
    }

    /// Tells whether the messages that are stored next have all arrived over a period after their cause, as from a long queue.
    #[inline]
    pub fn set_late_input(&mut self, is_late: bool) {
        self.has_late_input = is_late;
    }

    pub(super) fn postpone_fetches(&mut self, loops: LoopSet) {
        let fetch_at = self.get_postponed_fetch_time();
        let in_flight_until = self.sending_at + self.settings.timing.delay_bound_ns;
        for index in loops {
            let progress = &mut self.progress[index];
            (progress.fetch_at, progress.in_flight_until) = (fetch_at.max(progress.fetch_at), in_flight_until);
        }
    }

    /// Call when slots have opened. Only a timely decision shows that the network has recovered, and ends the backoff. After a
    /// late one, more messages are probably on their way.
    #[inline]
    pub(super) fn restart_fetch_timers(&mut self, loops: LoopSet, is_timely: bool) {
        let fetch_at = self.get_postponed_fetch_time();
        for index in loops {
            let progress = &mut self.progress[index];
            (progress.fetch_at, progress.fetch_interval) = match is_timely {
                true => (Time::MIN, 2 * self.settings.timing.delay_bound_ns),
                false => (fetch_at, progress.fetch_interval),
            };
        }
        let answered =
            (loops & self.fetch_window.admitted_loops).select_members(|index| !self.needs_certificate(index));
        answered.into_iter().for_each(|index| self.fetch_window.release_loops(LoopSet::from_iter([index])));
        if !(answered | (loops & self.undecided_loops)).is_empty() {
            self.fetch_check_at = Time::MIN;
        } else if self.overload.is_worker_busy && !self.has_slow_rounds() {
            self.fetch_check_at = self.fetch_check_at.min(self.settings.timing.get_hop_time(self.period, 2));
        }
    }

    /// True if so many loops of a busy worker are undecided that their rounds can be slow. A `FETCH` for each would add to the load
    /// of the peer that they wait for.
    #[inline]
    fn has_slow_rounds(&self) -> bool {
        self.overload.is_worker_busy
            && self.undecided_loops.count_members() + self.overload.other_load.late_count > OVERLOAD_LOOP_COUNT
    }

    fn needs_certificate(&self, index: usize) -> bool {
        self.backlog.lasting_loops.contains(index) && self.has_newer_signatures(index)
    }

    /// True if a new epoch of the loop waits for a certificate that a peer has reported. Unless the epoch needs that peer, only a
    /// restarted loop waits, and only for the first rotation of attempts, so a false report occupies the window no longer.
    pub(super) fn awaits_reported_certificate(&self, index: usize) -> bool {
        let (reports, certified) =
            (&self.recoveries[index].epoch_change.reports, self.recoveries[index].checkpoints.certified.id);
        let started_at_min = self.clock.monotonic - self.settings.timing.get_tick(STALL_PERIODS + ROTATION_PERIODS);
        let is_restart_recent =
            reports.find_quorum_time().is_some_and(|time| time >= started_at_min) && self.has_forgotten_votes(index);
        (is_restart_recent || self.minimal_quorum_loops.contains(index))
            && !reports.select_peers(|report| report.certified > certified).is_empty()
            && self.is_stalled(index)
    }

    /// Sends `FETCH` from 2Δ into a loop's first undecided period, or once it needs a certificate, at intervals that double. A
    /// contested slot waits until its ballot is due, because its peers are waiting too, and would repeat every message of the shard.
    pub(super) fn send_fetches(&mut self, effects: &mut impl Effects) {
        let (timing, clock) = (self.settings.timing, self.clock);
        if clock.now < self.fetch_check_at {
            return;
        }
        // The wake time is rounded up to a multiple of Δ. Half of Δ keeps jitter from moving it to the next one.
        let offset = clock.get_offset() - timing.delay_bound_ns / 2;
        self.fetch_check_at = Time::MAX;
        if self.fetch_window.is_queue_visible() {
            return;
        }
        let outdated_loops = self.backlog.lasting_loops.select_members(|index| self.needs_certificate(index));
        let overtaken_loops = self.undecided_loops & self.fetch_window.get_overtaken_loops();
        let awaiting_loops = (self.undecided_loops - (self.voting_loops - self.minimal_quorum_loops))
            .select_members(|index| self.awaits_reported_certificate(index));
        let late_loops = self.undecided_loops.select_members(|index| self.log.heads[index].period + 1 < self.period);
        let observed_loops = self.agreement.select_open_loops(self.agreement.get_observed_slots());
        let windowed_loops = awaiting_loops | outdated_loops | (overtaken_loops & late_loops);
        let interval_min = if late_loops.count_members() > OVERLOAD_LOOP_COUNT { timing.period_ns } else { 0 };
        self.fetch_window.release_loops(self.loops - windowed_loops);
        // A loop that waits for the next tick lacks nothing, unless its peers lead.
        let loops =
            (self.undecided_loops - (self.overload.waiting_loops - observed_loops - overtaken_loops)) | outdated_loops;
        let waiting_loops = windowed_loops - self.fetch_window.admitted_loops;
        // A loop that lacks the readings of its choice sends a `STATUS` in each period, and so is never silent.
        let lacking_loops = overtaken_loops | self.overload.resuming_loops | self.agreement.select_unprepared_loops();
        let slow_loops = (self.voting_loops - lacking_loops).keep_if(self.has_slow_rounds());
        // An earlier request would be sent in periods that are merely slow. A later one could not repair a loss in time.
        let slow_delay = self.overload.find_decision_delay().map_or(0, |delay| 2 * delay);
        for index in waiting_loops.rotate_members(self.fetch_window.next_index).chain(loops - waiting_loops) {
            let (head, slot) = (self.log.heads[index], self.agreement.get_open_slot(index));
            let hop_count = if self.agreement.is_contested(slot) { BALLOT_START_HOP_COUNT } else { 2 };
            let first_time = if outdated_loops.contains(index) {
                Time::MIN
            } else if (slow_loops & late_loops).contains(index) && self.overload.is_lasting() {
                let Progress { in_flight_until, opened_at, .. } = self.progress[index];
                let silent_at = in_flight_until.max(opened_at) + offset + timing.period_ns;
                // Until then the loop may only be waiting for its frames.
                let observed_at = timing.get_hop_time(self.period, LATE_CUTOFF_HOP_COUNT + 1);
                if observed_loops.contains(index) { silent_at } else { silent_at.max(observed_at) }
            } else {
                // A recovery ballot doubles the rounds.
                let delay = if self.agreement.is_contested(slot) { 2 * slow_delay } else { slow_delay };
                let slow_at = timing.get_tick(head.period + 1) + if slow_loops.contains(index) { delay } else { 0 };
                timing.get_hop_time(head.period + 1, hop_count).max(slow_at)
            };
            let get_due_time = |fetch_at: Time| first_time.max(fetch_at.saturating_add(offset));
            if clock.now >= get_due_time(self.progress[index].fetch_at) {
                let is_postponed = self.fetch_window.is_frozen() && self.period - head.period >= LOG_LENGTH;
                if is_postponed || windowed_loops.contains(index) && !self.fetch_window.admit_request(index) {
                    continue;
                }
                let (progress, recovery) = (&mut self.progress[index], &self.recoveries[index]);
                if !windowed_loops.contains(index) {
                    progress.fetch_interval = progress.fetch_interval.max(interval_min);
                }
                progress.fetch_at = clock.monotonic + progress.fetch_interval;
                progress.fetch_interval =
                    (2 * progress.fetch_interval).min(FETCH_INTERVAL_PERIODS_MAX * timing.period_ns);
                let missing_value =
                    self.agreement.find_missing_value(slot, recovery.epoch_change.find_carried_value(head.position));
                let (certified, stored_votes) =
                    (recovery.checkpoints.certified.id, self.agreement.get_stored_votes(slot));
                // A stop of this process is no sign that the peers have gone on, and certificates for all loops take many periods.
                let lag =
                    if self.overload.is_active { self.count_stalled_periods(index) } else { self.period - head.period };
                let is_current = !windowed_loops.contains(index)
                    && (self.is_voting(index) && lag < LOG_LENGTH || self.fetch_window.is_congested())
                    || !(awaiting_loops | outdated_loops).contains(index)
                        && self.fetch_window.prefers_log(self.period - head.period);
                let has_state = self.is_voting(index) && !(awaiting_loops | self.unexecuted_loops).contains(index);
                let body = Body::Fetch(Request { certified, is_current, has_state, missing_value, stored_votes });
                self.send_message(self.get_peers(), index, body, effects);
            }
            self.fetch_check_at = self.fetch_check_at.min(get_due_time(self.progress[index].fetch_at));
        }
    }

    /// Sends a message about the loop's open slot.
    pub(super) fn send_message(&self, recipients: ReplicaSet, index: usize, body: Body, effects: &mut impl Effects) {
        let (loop_id, slot) = (self.get_loop_id(index), self.log.heads[index].get_open_slot_id());
        effects.send_message(recipients, &Message { loop_id, slot, body });
    }

    pub(super) fn store_request(&mut self, peer: usize, index: usize, open_slot: SlotId, request: &Request) {
        let requests = &mut self.requests[peer];
        if self.clock.monotonic >= requests.accepted_at + self.settings.timing.delay_bound_ns {
            (requests.accepted_loops, requests.accepted_at) = (LoopSet::EMPTY, self.clock.monotonic);
        }
        // A replayed request from before the peer's restart must not displace the one that needs a certificate.
        let is_accepted = match (requests.requests[index].1.is_current, request.is_current) {
            (true, false) => true,
            (false, true) if requests.unanswered_loops.contains(index) => false,
            _ => !requests.accepted_loops.contains(index),
        };
        if is_accepted {
            requests.requests[index] = (open_slot, *request);
            requests.accepted_loops.add_member(index);
            requests.unanswered_loops.add_member(index);
        }
    }

    pub fn has_request(&self, peer: usize) -> bool {
        !self.requests[peer].unanswered_loops.is_empty()
    }

    /// Forgets the requests of `peer` whose reply has a certificate. If they waited instead, each replica would answer them in another order.
    pub fn drop_certificate_requests(&mut self, peer: usize) {
        let loops = self.requests[peer].unanswered_loops;
        self.requests[peer].unanswered_loops =
            loops.select_members(|index| self.get_reply_certificate(peer, index).is_empty());
        self.requests[peer].partial_reply = None;
    }

    /// Replies to the last `FETCH` of `peer` in at most `loop_count_max` loops. The caller decides when, so that replies
    /// never delay a deadline.
    pub fn answer_requests(&mut self, peer: usize, loop_count_max: usize, effects: &mut impl Effects) {
        self.answer_requests_within(peer, loop_count_max, usize::MAX, effects);
    }

    /// As [`Self::answer_requests`], with about `size_max` bytes of certificates and readings. A larger certificate takes
    /// several calls. Returns the bytes.
    pub fn answer_requests_within(
        &mut self,
        peer: usize,
        loop_count_max: usize,
        size_max: usize,
        effects: &mut impl Effects,
    ) -> usize {
        let (mut loops, mut size) = (LoopSet::EMPTY, 0);
        let Requests { unanswered_loops, next_index, .. } = self.requests[peer];
        for index in unanswered_loops.rotate_members(next_index).take(loop_count_max) {
            let reply_size = self.estimate_reply_size(peer, index);
            if size + reply_size > size_max.min(REPLY_SIZE_MAX) && !loops.is_empty() {
                break;
            }
            if !self.send_certificate(peer, index, size_max.div_ceil(CHECKPOINT_PART_SIZE), effects) {
                (self.requests[peer].next_index, size) = (index, size_max);
                break;
            }
            loops.add_member(index);
            (self.requests[peer].next_index, size) = (index + 1, size + reply_size);
            self.recoveries[index].checkpoints.repeat_signature(self.period);
            self.note_checkpoint_change(index);
        }
        self.requests[peer].unanswered_loops -= loops;
        self.send_slots(peer, loops, effects);
        size
    }

    /// Returns how far the reply to `peer` has come with the loop's newest certificate.
    fn get_partial_reply(&self, peer: usize, index: usize) -> PartialReply {
        let id = self.recoveries[index].checkpoints.certified.id;
        let last = self.requests[peer].partial_reply.filter(|reply| reply.index == index);
        let restart_count = last.map_or(0, |reply| reply.restart_count + 1);
        last.filter(|reply| reply.id == id).unwrap_or(PartialReply { index, id, part_count: 0, restart_count })
    }

    /// Sends the next parts of the certificate that `peer` needs. Returns false if some remain. After several restarts it sends
    /// more than `part_count`, because the link may be too slow to finish between two checkpoints otherwise.
    fn send_certificate(&mut self, peer: usize, index: usize, part_count: usize, effects: &mut impl Effects) -> bool {
        let (reply, certificate) = (self.get_partial_reply(peer, index), self.get_reply_certificate(peer, index));
        let part_count = reply.part_count + part_count * reply.restart_count.max(1);
        for part in split_certificate(reply.id, certificate).take(part_count).skip(reply.part_count) {
            self.send_message(ReplicaSet::from_replica(peer), index, Body::Checkpoint(part), effects);
        }
        let is_complete = part_count >= certificate.len().div_ceil(CHECKPOINT_PART_SIZE);
        self.requests[peer].partial_reply = (!is_complete).then_some(PartialReply { part_count, ..reply });
        is_complete
    }

    /// Sends the logged values and the votes that `peer` needs in `loops`.
    fn send_slots(&mut self, peer: usize, loops: LoopSet, effects: &mut impl Effects) {
        let recipient = ReplicaSet::from_replica(peer);
        let first_slots = loops.into_iter().filter_map(|index| Some((index, self.find_first_reply_slot(peer, index)?)));
        let (first_slots, slot_count): (ArrayVec<_, SHARD_SIZE_MAX>, _) =
            (first_slots.collect(), get_reply_slot_count(self.progress.len()));
        let mut confirmed_slots = SlotSet::EMPTY;
        for (distance, &(index, first_slot)) in
            (0..slot_count).flat_map(|distance| std::iter::repeat(distance).zip(&first_slots))
        {
            // If a decided step aborts, replicas that have restarted would pass the decision on for ever, and never stall.
            let is_executed = first_slot + distance <= self.executor.loops[index].position.slot;
            if let Some(entry) =
                self.log.find_entry(index, first_slot + distance).filter(|entry| entry.is_voted || is_executed)
            {
                let slot =
                    SlotId { previous_period: entry.previous_period, ..self.log.heads[index].get_open_slot_id() };
                let (open_slot, request) = &self.requests[peer].requests[index];
                let stored_slot = self.agreement.find_slot(index, slot).filter(|_| slot == *open_slot);
                match stored_slot.filter(|&slot| self.agreement.is_decision_shared(peer, slot, request.stored_votes)) {
                    Some(slot) => confirmed_slots.add_member(slot),
                    None => {
                        let body = Body::Logged(self.log.get_input(index, first_slot + distance));
                        effects.send_message(recipient, &Message { loop_id: self.get_loop_id(index), slot, body });
                    }
                }
            }
        }
        self.agreement.send_masks(recipient, confirmed_slots, effects, Body::DecidedObserved);
        let mut slots = SlotSet::EMPTY;
        for &(index, first_slot) in &first_slots {
            let (distance, open_slot) =
                (self.log.heads[index].position.slot - first_slot, self.agreement.get_open_slot(index));
            slots.set_member(get_other_slot(open_slot), (0..slot_count).contains(&distance));
            // A peer in the same slot has asked before that vote arrived. Repeating it would double the load of a slow round.
            let is_crossed = distance < 0 && !self.needs_readings(peer, index) && self.is_vote_in_flight(index);
            // One that lacks only the last decision keeps the vote until its next slot opens.
            let is_deferred = distance == 0 && self.reads_requests_late(index) && self.is_vote_in_flight(index);
            slots.set_member(open_slot, distance < slot_count && !is_crossed && !is_deferred);
        }
        self.agreement.resend_votes(peer, slots, effects, |slot| {
            let (open_slot, request) = self.requests[peer].requests[get_loop_index(slot)];
            if open_slot == self.agreement.get_slot_id(slot) { request } else { Request::default() }
        });
    }

    /// True if no vote in the open slot answers the request of `peer`: it names a value, or the frames of that slot have expired.
    fn needs_readings(&self, peer: usize, index: usize) -> bool {
        let Request { missing_value, stored_votes, .. } = self.requests[peer].requests[index].1;
        let observed_period =
            self.agreement.find_observed_period(self.replica_index, self.agreement.get_open_slot(index));
        let has_expired = observed_period.is_some_and(|period| self.period - period >= FRAME_PERIODS);
        missing_value.is_some() || has_expired && !stored_votes.observations.contains(peer)
    }

    /// True if the worker's other work can delay a request by half a period. That of a timely loop may still save its deadline.
    #[inline]
    fn reads_requests_late(&self, index: usize) -> bool {
        let is_late = self.log.heads[index].period + 1 < self.period || !self.timely_loops.contains(index);
        self.overload.is_lasting() && is_late
    }

    /// True if a request can have crossed the last vote in the loop's open slot.
    #[inline]
    fn is_vote_in_flight(&self, index: usize) -> bool {
        let read_delay = if self.reads_requests_late(index) { self.settings.timing.period_ns / 2 } else { 0 };
        self.clock.monotonic < self.progress[index].in_flight_until + read_delay
    }

    /// After a stall, this replica finds requests for all loops, and the replies would delay the next period. Call with
    /// each visit, because a reply may be due long after the votes that have answered its request.
    #[inline]
    pub(super) fn drop_obsolete_requests(&mut self) {
        for peer in self.get_peers().iter() {
            let loops = self.requests[peer].unanswered_loops;
            self.requests[peer].unanswered_loops = loops.select_members(|index| !self.is_request_obsolete(peer, index));
        }
    }

    /// True if `peer` has since observed in a later slot, or this replica's votes in the requested one are on their way.
    fn is_request_obsolete(&self, peer: usize, index: usize) -> bool {
        let ((requested_id, request), open_slot) =
            (&self.requests[peer].requests[index], self.agreement.get_open_slot(index));
        let has_observed = |replica, slot| self.agreement.find_observed_period(replica, slot).is_some();
        let is_later = |slot| self.agreement.get_slot_id(slot) > *requested_id && has_observed(peer, slot);
        let is_crossed = || match self.agreement.find_slot(index, *requested_id) {
            _ if !self.is_vote_in_flight(index) => false,
            Some(slot) if slot == open_slot => !self.needs_readings(peer, index),
            Some(slot) => {
                // Otherwise the vote in flight is one of the next slot.
                let is_last_vote = !has_observed(self.replica_index, open_slot);
                let committed_at = self.agreement.get_milestones(slot, self.clock.now).committed_at;
                let is_recent = self.reads_requests_late(index)
                    && self.clock.now < committed_at + self.settings.timing.period_ns / 2;
                (is_last_vote || is_recent) && self.agreement.has_observed_decision(peer, slot)
            }
            None => false,
        };
        // Any other request may follow a restart, and the observation precede it.
        let is_voting = request.is_current || request.has_state;
        is_voting && (is_later(open_slot) || is_later(get_other_slot(open_slot))) || request.is_current && is_crossed()
    }

    /// Returns the loop's certificate if it is newer than that of `peer` and needed, and otherwise no bytes.
    fn get_reply_certificate(&self, peer: usize, index: usize) -> &[u8] {
        let checkpoints = &self.recoveries[index].checkpoints;
        let (open_slot, Request { certified, is_current, has_state, .. }) = self.requests[peer].requests[index];
        let next_slot = SlotId { epoch: checkpoints.certified.id.epoch, previous_period: checkpoints.certified.period };
        let is_current = is_current || has_state && open_slot >= next_slot;
        checkpoints
            .find_certificate()
            .filter(|_| checkpoints.certified.id > certified && !is_current)
            .unwrap_or_default()
    }

    /// Returns the bytes of the certificate and the readings that `peer` can need, those of the open slot included.
    fn estimate_reply_size(&self, peer: usize, index: usize) -> usize {
        let open_slot = self.log.heads[index].position.slot + 1;
        let slot_count = self.find_first_reply_slot(peer, index).map_or(0, |first_slot| open_slot - first_slot);
        self.get_reply_certificate(peer, index)
            .len()
            .saturating_sub(self.get_partial_reply(peer, index).part_count * CHECKPOINT_PART_SIZE)
            + (1 + slot_count.min(LOG_LENGTH)) as usize * self.settings.frame_layout.get_total_size()
    }

    /// Returns the index of the first slot that `peer` needs, unless it is ahead or has stalled on an earlier epoch.
    fn find_first_reply_slot(&self, peer: usize, index: usize) -> Option<SlotIndex> {
        let ((open_slot, request), head) = (self.requests[peer].requests[index], self.log.heads[index]);
        let certified = self.recoveries[index].checkpoints.certified.id;
        let has_certificate = certified.epoch == head.position.epoch && certified <= head.position;
        // The certificate replaces the slots up to it, but only if another peer offers the same one.
        let is_replaced = |slot: &SlotIndex| {
            has_certificate
                && !request.is_current
                && certified.slot - slot >= LOG_REPLY_SLOT_COUNT
                && !self.is_stalled(index)
        };
        let requested_slot = self.log.find_slot_index(index, open_slot).filter(|slot| !is_replaced(slot));
        requested_slot.or((has_certificate && open_slot < head.get_open_slot_id()).then_some(certified.slot + 1))
    }
}
