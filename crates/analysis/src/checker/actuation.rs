//! What one loop's actuator must do by itself: count votes, keep the order, meet the deadline and hold safe values.

use super::findings::Context;
use super::votes::{Support, Vote, VoteStore};
use crate::recorded_controller::ControllerMatch;
use crate::report::Check;
use quorumloop_controller::HeldSetpoints;
use quorumloop_engine::Cluster;
use quorumloop_wire::{OutputStatement, Period, REPLICA_COUNT, ReplicaSet, Time, TripHistory, decode_floats};

/// Two periods of final and early votes from four replicas, and as many again from a faulty one.
const REFUSABLE_VOTE_COUNT_MAX: usize = 32;

pub struct Actuation {
    pub votes: VoteStore<()>,
    applied_period: Period,
    /// The true period after the last one that was applied or signalled.
    pub open_period: Period,
    held: HeldSetpoints,
    /// The records have every miss since an application or the start of the process, so `held` follows the latch.
    pub is_latch_known: bool,
    /// The next miss has a [`quorumloop_engine::Record::Latched`].
    pub has_recorded_latch: bool,
    /// The `trips` and `assumes_trip` of the next miss's [`quorumloop_engine::Record::TripMissing`].
    pub missing_trips: Option<(TripHistory, bool)>,
    /// By replica: those of its last vote.
    voted_trips: [Option<TripHistory>; REPLICA_COUNT],
    /// The recent votes that the actuator may refuse, with their setpoints.
    refusable_votes: Vec<(Vote, Vec<f32>)>,
}

/// True if the latch of 0.3.0 may have admitted `setpoints` from another version of the controller: one that is not ramped
/// differs from its declared safe value, and is kept through a miss. What a changed controller keeps is unknown.
#[cold]
fn may_be_earlier_trip(setpoints: &[u8], context: &Context) -> bool {
    let (program, values) = (&context.cluster.program, Vec::from_iter(decode_floats(setpoints)));
    let (declared, mut kept) = (program.get_default_setpoints(), values.clone());
    if context.controller_match == ControllerMatch::Same || values.len() != declared.len() {
        return false;
    }
    if matches!(context.controller_match, ControllerMatch::Earlier(_)) {
        program.write_safe_setpoints(&mut kept);
    }
    (0..values.len())
        .filter(|&index| context.cluster.ride_through.is_some_and(|policy| !policy.is_ramped(index)))
        .any(|index| values[index] == kept[index] && values[index] != declared[index])
}

impl Actuation {
    pub fn new(cluster: &Cluster) -> Self {
        let held = HeldSetpoints::new(&cluster.program, cluster.ride_through);
        Self {
            votes: VoteStore::default(),
            applied_period: 0,
            open_period: 0,
            held,
            is_latch_known: false,
            has_recorded_latch: false,
            missing_trips: None,
            voted_trips: Default::default(),
            refusable_votes: Vec::new(),
        }
    }

    pub fn note_new_process(&mut self, cluster: &Cluster) {
        self.held = HeldSetpoints::new(&cluster.program, cluster.ride_through);
        self.is_latch_known = true;
    }

    #[inline]
    pub fn store_vote(&mut self, replica: usize, statement: &OutputStatement, current_period: Period) -> Vote {
        let vote = self.votes.store_vote(replica, statement, (), current_period);
        self.voted_trips[replica] = Some(statement.trips);
        if self.held.may_refuse_setpoints(decode_floats(statement.setpoints)) {
            let is_open = |period| (current_period..=current_period + 1).contains(&period);
            self.refusable_votes.retain(|(stored, _)| is_open(stored.period) && *stored != vote);
            if is_open(vote.period) && self.refusable_votes.len() < REFUSABLE_VOTE_COUNT_MAX {
                self.refusable_votes.push((vote, decode_floats(statement.setpoints).collect()));
            }
        }
        vote
    }

    /// Call it before [`Self::check_miss`]. Returns whether the actuator is latched or refuses the agreed setpoints of
    /// `period`. It may hold a trip among those in `setpoints`.
    pub fn note_refusal(&mut self, period: Period, setpoints: &[u8], context: &Context) -> bool {
        let is_assumed_unknown = !self.is_latch_known && self.held.is_state_unknown();
        if is_assumed_unknown && !decode_floats(setpoints).eq(self.held.get_values().iter().copied()) {
            self.held = HeldSetpoints::new_running(&context.cluster.program, context.cluster.ride_through);
        }
        if std::mem::take(&mut self.has_recorded_latch) && !self.is_latch_known {
            // The misses that closed the latch are not in the recording.
            self.note_new_process(context.cluster);
            self.held.apply_setpoints(decode_floats(setpoints));
            self.held.note_misses(i64::MAX);
        }
        let (quorum, all_replicas) = (context.cluster.settings.get_vote_quorum(), ReplicaSet::from_predicate(|_| true));
        if let Some((applied, assumes_trip)) = self.missing_trips.take()
            && self.voted_trips.iter().flatten().filter(|trips| !trips.may_follow(applied)).count() >= quorum
        {
            if assumes_trip {
                self.held.assume_trip();
            }
            return true;
        }
        for (vote, agreed) in self.refusable_votes.iter().filter(|(vote, _)| vote.period == period) {
            let (support, mut held) = (self.votes.find_support(*vote, all_replicas, quorum), self.held.clone());
            if support.signers.len() >= support.get_quorum(quorum) && !held.apply_setpoints(agreed.iter().copied()) {
                // The votes may have come too late to be read.
                if !held.is_latched() || decode_floats(setpoints).eq(held.get_values().iter().copied()) {
                    self.held = held;
                }
                return true;
            }
        }
        self.held.is_latched()
    }

    #[inline]
    fn follow_latch_reset(&mut self, period: Period, context: &Context) {
        if self.held.is_latched() && context.scenario.is_latch_reset(period - context.periods.start) {
            self.held.reset_latch();
        }
    }

    /// Returns the replicas among `voters` whose valid signature on `vote` the actuator had.
    #[inline]
    pub fn check_quorum(&mut self, vote: Vote, voters: ReplicaSet, context: &mut Context) -> Support {
        let final_quorum = context.cluster.settings.get_vote_quorum();
        let support = self.votes.find_support(vote, voters, final_quorum);
        let (signers, quorum) = (support.signers, support.get_quorum(final_quorum));
        if voters.len() < final_quorum {
            let detail = format_args!("applied on the votes of replicas {voters:?}, expected {quorum} votes");
            context.report_violation(Check::VoteQuorum, vote.period, detail);
        } else if signers.len() < quorum {
            let detail = format_args!("only replicas {signers:?} signed the applied value, expected {quorum}");
            context.report_absence(Check::VoteQuorum, vote.period, detail);
        }
        self.votes.discard_through(vote.period);
        support
    }

    /// `latency` is the time from the tick of `period`, on the actuator's timeline, if the recording shows it.
    #[inline]
    pub fn check_application(
        &mut self,
        period: Period,
        setpoints: &[u8],
        latency: Option<Time>,
        context: &mut Context,
    ) {
        if period <= self.applied_period {
            let distance = self.applied_period - period;
            let detail = format_args!("applied again or out of order, {distance} periods behind the last application");
            context.report_violation(Check::PeriodOrder, period, detail);
        }
        let period_ns = context.cluster.settings.timing.period_ns;
        match latency {
            Some(latency) if !(0..period_ns).contains(&latency) => {
                let (latency_us, period_us) = (latency / 1000, period_ns / 1000);
                let detail = format_args!("applied {latency_us} us from the tick, expected 0 to {period_us} us");
                context.report_violation(Check::Deadline, period, detail);
            }
            Some(_) => {}
            None => context.count_unverified(),
        }
        (self.applied_period, self.is_latch_known) = (self.applied_period.max(period), true);
        if !self.held.apply_setpoints(decode_floats(setpoints)) {
            if !(self.held.is_latched() && may_be_earlier_trip(setpoints, context)) {
                // The record of the miss that came with the reset may be lost.
                let detail = format_args!(
                    "applied while the actuator was latched, or in the unknown state after it had left that"
                );
                context.report_absence(Check::SafeDefault, period, detail);
                self.held.reset_latch();
                self.held.apply_setpoints(decode_floats(setpoints));
            } else {
                context.count_unverified();
            }
        }
        self.follow_latch_reset(period, context);
    }

    /// `lag` is how far the actuator's timeline was behind that of its voters. Δ includes such an offset.
    #[inline]
    pub fn check_elapsed_time(&self, period: Period, latency: Time, lag: Time, context: &mut Context) {
        let (timing, elapsed) = (context.cluster.settings.timing, latency.saturating_add(lag));
        if lag > timing.delay_bound_ns && elapsed >= timing.period_ns {
            let (elapsed_us, lag_us) = (elapsed / 1000, lag / 1000);
            let detail =
                format_args!("applied {elapsed_us} us from the voters' tick, on a timeline {lag_us} us behind");
            context.report_violation(Check::Deadline, period, detail);
        }
    }

    pub fn check_miss(&mut self, first_period: Period, period_count: i64, setpoints: &[u8], context: &mut Context) {
        self.held.note_misses(period_count);
        self.follow_latch_reset(first_period + period_count - 1, context);
        let expected = self.held.get_values();
        if !decode_floats(setpoints).map(f32::to_bits).eq(expected.iter().map(|value| value.to_bits())) {
            let held: Vec<_> = decode_floats(setpoints).collect();
            let detail = format_args!("the actuator holds {held:?} after a miss, expected {expected:?}");
            // The safe values depend on the last application, whose record may be lost.
            match context.controller_match {
                ControllerMatch::Same => context.report_absence(Check::SafeDefault, first_period, detail),
                _ => context.count_unverified(),
            }
            if context.cluster.ride_through.is_none() {
                self.held.apply_setpoints(decode_floats(setpoints));
            }
        }
    }
}
