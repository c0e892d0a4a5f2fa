//! Recovery ballots (S, R, V): two rounds that give every correct replica the same vector of statuses.

use crate::choice::choose_value;
use crate::frames::FrameTable;
use crate::quorum::find_matching;
use crate::statuses::StatusTable;
use crate::{Context, Slot};
use quorumloop_wire::{
    Ballot, Body, Field, Input, Period, PreparedTable, REPLICA_COUNT, ReplicaSet, SOURCE_COUNT_MAX, STATUS_SIZE_MAX,
    Status, Value, WEAK_QUORUM_SIZE,
};

/// The recovery state of one slot. The fields that every rule reads come first.
#[derive(Clone, Debug, Default)]
#[repr(C)]
pub struct Recovery {
    /// The ballot of this replica's last `STATUS`, or 0.
    pub ballot: Ballot,
    relay_ballot: Ballot,
    vector_ballot: Ballot,
    /// While rule V has found no value: the origins of the statuses with which it last tried.
    tried_origins: Option<ReplicaSet>,
    /// The result of rule V, until its readings are here and it is prepared.
    pub chosen: Option<Value>,
    /// Per replica: the ballot of its entry in `prepares`, or 0.
    prepare_ballots: [Ballot; REPLICA_COUNT],
    prepares: [Value; REPLICA_COUNT],
    pub prepared: PreparedTable,
    statuses: StatusTable,
}

/// Unattached recovery states, and the buffer in which a status is encoded.
#[derive(Clone, Debug, Default)]
pub struct RecoveryPool {
    recoveries: Vec<Box<Recovery>>,
    status_buffer: Vec<u8>,
}

impl RecoveryPool {
    pub fn new(count: usize) -> Self {
        Self { recoveries: vec![Box::default(); count], status_buffer: crate::allocate_vector(STATUS_SIZE_MAX) }
    }

    pub(crate) fn attach_recovery<'a>(&mut self, attached: &'a mut Option<Box<Recovery>>) -> Option<&'a mut Recovery> {
        if attached.is_none() {
            *attached = self.recoveries.pop();
        }
        attached.as_deref_mut()
    }

    #[inline]
    pub(crate) fn release_recovery(&mut self, recovery: Option<Box<Recovery>>) {
        if let Some(mut recovery) = recovery {
            recovery.clear();
            self.recoveries.push(recovery);
        }
    }
}

/// The two replicas other than `first` and `second`.
fn get_third_parties(first: usize, second: usize) -> impl Iterator<Item = usize> + Clone {
    ReplicaSet::ALL.remove_replica(first).remove_replica(second).iter()
}

impl Recovery {
    fn clear(&mut self) {
        (self.ballot, self.relay_ballot, self.vector_ballot, self.chosen) = (0, 0, 0, None);
        self.tried_origins = None;
        self.prepare_ballots = [0; _];
        self.prepared.clear();
        self.statuses.clear();
    }

    /// Keeps only what replica `index` has sent.
    pub fn forget_peer_votes(&mut self, index: usize) {
        self.prepare_ballots =
            std::array::from_fn(|replica| if replica == index { self.prepare_ballots[index] } else { 0 });
        self.statuses.forget_peer_statuses(index);
    }

    #[inline]
    pub fn store_message(&mut self, sender: usize, body: &Body) {
        match *body {
            Body::Prepare(ballot, ref value) if self.prepare_ballots[sender] < ballot => {
                (self.prepare_ballots[sender], self.prepares[sender]) = (ballot, *value);
            }
            Body::Status(ballot, status) => self.statuses.store_status(sender, sender, ballot, Some(status)),
            Body::Relay { ballot, origin, status } if origin != sender => {
                self.statuses.store_status(origin, sender, ballot, status);
            }
            _ => {}
        }
    }

    /// False if `body`, a stored `STATUS` or `RELAY`, cannot have enabled S, R or V.
    #[inline]
    pub fn may_enable_rule(&self, body: &Body) -> bool {
        self.tried_origins.is_some()
            || match *body {
                Body::Status(ballot, _) if ballot > self.ballot => true,
                Body::Status(..) => {
                    self.relay_ballot != self.ballot && self.statuses.get_origins(self.ballot).has_quorum()
                }
                _ => self.relay_ballot == self.ballot && self.vector_ballot != self.ballot,
            }
    }

    /// True if a status of `ballot` is stored.
    pub fn has_status(&self, ballot: Ballot) -> bool {
        !self.statuses.get_origins(ballot).is_empty()
    }

    /// The last `PREPARE` of `replica` in a recovery ballot.
    #[inline]
    pub fn find_prepare(&self, replica: usize) -> Option<(Ballot, &Value)> {
        Some((self.prepare_ballots[replica], &self.prepares[replica])).filter(|&(ballot, _)| ballot > 0)
    }

    /// The replicas that have prepared in the current ballot.
    #[inline]
    fn get_preparers(&self) -> ReplicaSet {
        ReplicaSet::from_predicate(|replica| self.ballot > 0 && self.prepare_ballots[replica] == self.ballot)
    }

    /// Returns a value that `count_min` replicas prepared in the current ballot.
    #[inline]
    pub fn find_prepared_value(&self, count_min: usize) -> Option<&Value> {
        let preparers = self.get_preparers();
        if preparers.len() < count_min {
            return None;
        }
        let prepares: [_; REPLICA_COUNT] = std::array::from_fn(|i| preparers.contains(i).then(|| &self.prepares[i]));
        find_matching(&prepares, count_min).copied()
    }

    /// Rule R.
    fn send_relays(&mut self, context: &Context, has_timed_out: bool, send: &mut impl FnMut(ReplicaSet, Body)) -> bool {
        if !is_round_complete(self.statuses.get_origins(self.ballot), context, has_timed_out) {
            return false;
        }
        self.relay_ballot = self.ballot;
        for origin in context.get_peers().iter() {
            self.statuses.store_own_relay(origin, context.index, self.ballot);
            let status = self.statuses.find_status(origin, origin, self.ballot);
            send(context.get_peers().remove_replica(origin), Body::Relay { ballot: self.ballot, origin, status });
        }
        true
    }

    /// The first half of rule V.
    fn build_vector(&self, context: &Context, has_timed_out: bool) -> Option<[Option<Status<'_>>; REPLICA_COUNT]> {
        let index = context.index;
        let relay_senders = self.statuses.get_relay_senders(index, self.ballot);
        is_round_complete(relay_senders, context, has_timed_out).then(|| {
            std::array::from_fn(|origin| {
                if origin == index {
                    return self.statuses.find_status(origin, origin, self.ballot);
                }
                let copies: [_; REPLICA_COUNT] = std::array::from_fn(|sender| {
                    let is_counted = sender != origin && relay_senders.contains(sender);
                    self.statuses.find_location(origin, sender, self.ballot).filter(|_| is_counted)
                });
                find_matching(&copies, WEAK_QUORUM_SIZE).map(|&location| self.statuses.get_status(location))
            })
        })
    }

    fn choose_from_vector(&mut self, context: &Context, previous_period: Period, has_timed_out: bool) {
        let Some(vector) = self.build_vector(context, has_timed_out) else { return };
        self.chosen = choose_value(&vector, previous_period);
        (self.vector_ballot, self.tried_origins) = (self.ballot, self.chosen.is_none().then_some(ReplicaSet::EMPTY));
    }

    /// Chooses `value`, which 3 replicas observed, if rule V has chosen nothing and this is the ballot of its period.
    ///
    /// No other value was committed in ballot 0, and 2 correct observers took part in no ballot in between. Call only
    /// after V's timeout: a timely vector may yield another value, and all replicas must then choose that.
    fn choose_observed_value(&mut self, value: &Value) {
        let has_chosen = self.vector_ballot == self.ballot && self.tried_origins.is_none();
        if !has_chosen && value.period == self.ballot {
            (self.chosen, self.vector_ballot, self.tried_origins) = (Some(*value), self.ballot, None);
        }
    }

    /// The status that `origin` sent to replica `index`, unless a relay contradicts it and the other has not arrived or
    /// does so too. A contradiction takes a faulty replica, so the others are correct and their relays will arrive.
    fn find_undisputed_status(&self, index: usize, origin: usize) -> Option<Status<'_>> {
        let find_copy = |sender| self.statuses.find_status(origin, sender, self.ballot);
        let has_relayed = |&sender: &usize| origin != index && self.statuses.has_report(origin, sender, self.ballot);
        let (status, mut senders) =
            (find_copy(origin)?, get_third_parties(index, origin).filter(has_relayed).peekable());
        let is_undisputed =
            senders.peek().is_none() || senders.any(|sender| find_copy(sender).is_none_or(|copy| copy == status));
        is_undisputed.then_some(status)
    }

    /// A vector yields no value only if a correct replica was late. The statuses received directly are just as safe a
    /// basis, and with the late one they usually save the period. Otherwise the slot would wait for the next ballot.
    fn retry_choice(&mut self, context: &Context, previous_period: Period) {
        let Some(tried_origins) = self.tried_origins else { return };
        let statuses = std::array::from_fn(|origin| self.find_undisputed_status(context.index, origin));
        let origins = ReplicaSet::from_predicate(|origin| statuses[origin].is_some());
        if origins != tried_origins {
            self.chosen = choose_value(&statuses, previous_period);
            self.tried_origins = self.chosen.is_none().then_some(origins);
        }
    }

    /// The end of rule V. Only a replica that holds the readings prepares, so a decided value can always be executed.
    fn send_prepare(
        &mut self,
        context: &Context,
        frames: &FrameTable,
        send: &mut impl FnMut(ReplicaSet, Body),
    ) -> bool {
        let Some(value) = self.chosen.take_if(|value| frames.find_input(value).is_some()) else { return false };
        if self.prepared.record_prepare(self.ballot, &value) {
            (self.prepare_ballots[context.index], self.prepares[context.index]) = (self.ballot, value);
            send(context.get_peers(), Body::Prepare(self.ballot, value));
        }
        true
    }

    pub fn resend_votes(&self, index: usize, recipient: usize, frames: &FrameTable, send: &mut impl FnMut(Body)) {
        if let Some(status) = self.statuses.find_status(index, index, self.ballot) {
            send(Body::Status(self.ballot, status));
        }
        for origin in get_third_parties(index, recipient).filter(|_| self.relay_ballot > 0) {
            let status = self.statuses.find_status(origin, index, self.relay_ballot);
            send(Body::Relay { ballot: self.relay_ballot, origin, status });
        }
        if let Some((ballot, &value)) = self.find_prepare(index) {
            send(Body::Prepare(ballot, value));
        }
        for source in 0..SOURCE_COUNT_MAX {
            for (period, &content, readings) in frames.get_frames(source) {
                if self.prepared.find_ballot(&Field { index: 1 + source as u8, content }).is_some() {
                    let mut input = Input { period, ..Input::default() };
                    input.frames[source] = readings;
                    send(Body::Readings(input));
                }
            }
        }
    }
}

/// Nothing is gained by waiting for a replica that is known to be faulty, or for one that is not a voter.
fn is_round_complete(senders: ReplicaSet, context: &Context, has_timed_out: bool) -> bool {
    let awaited = context.voters.remove_replicas(context.suspects).remove_replicas(senders);
    senders.has_quorum() && (awaited.is_empty() || has_timed_out)
}

impl Slot {
    /// Applies the first of S, R and V that is enabled.
    #[inline]
    pub(crate) fn advance_recovery(
        &mut self,
        context: &Context,
        pool: &mut RecoveryPool,
        send: &mut impl FnMut(ReplicaSet, Body),
    ) -> bool {
        if !self.is_contested || self.is_settled(context.index) {
            return false;
        }
        let running_ballot = self.get_running_ballot(context);
        if running_ballot > self.get_ballot() {
            return self.send_status(running_ballot, context, pool, send);
        }
        let has_timed_out = [1, 2].map(|round| context.now >= self.get_round_deadline(context, round));
        let Some(recovery) = &mut self.recovery else { return false };
        if recovery.relay_ballot != recovery.ballot && recovery.send_relays(context, has_timed_out[0], send) {
            return true;
        }
        if recovery.relay_ballot == recovery.ballot && recovery.vector_ballot != recovery.ballot {
            recovery.choose_from_vector(context, self.previous_period, has_timed_out[1]);
        }
        if has_timed_out[1]
            && let Some(value) = self.votes.find_value(self.votes.tallies.observed_by_quorum)
        {
            recovery.choose_observed_value(value);
        }
        recovery.retry_choice(context, self.previous_period);
        let has_prepared = recovery.send_prepare(context, &self.frames, send);
        self.has_new_prepare |= has_prepared;
        has_prepared
    }

    /// Rule S.
    fn send_status(
        &mut self,
        ballot: Ballot,
        context: &Context,
        pool: &mut RecoveryPool,
        send: &mut impl FnMut(ReplicaSet, Body),
    ) -> bool {
        let history = self.get_history(context.index);
        if history.observation.period > ballot {
            return false;
        }
        let Some(recovery) = pool.attach_recovery(&mut self.recovery) else { return false };
        pool.status_buffer.clear();
        history.encode(&mut pool.status_buffer);
        let status = Status::from_trusted_bytes(&pool.status_buffer);
        (recovery.ballot, recovery.chosen, recovery.tried_origins) = (ballot, None, None);
        recovery.statuses.store_status(context.index, context.index, ballot, Some(status));
        send(context.get_peers(), Body::Status(ballot, status));
        true
    }
}
