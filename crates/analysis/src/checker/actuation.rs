//! What one loop's actuator must do by itself: count votes, keep the order, meet the deadline and hold safe values.

use super::findings::Context;
use super::votes::{Support, Vote, VoteStore};
use crate::recorded_controller::ControllerMatch;
use crate::report::Check;
use quorumloop_controller::HeldSetpoints;
use quorumloop_engine::Cluster;
use quorumloop_wire::{Period, ReplicaSet, Time, decode_floats};

pub struct Actuation {
    pub votes: VoteStore<()>,
    applied_period: Period,
    held: HeldSetpoints,
}

impl Actuation {
    pub fn new(cluster: &Cluster) -> Self {
        let held = HeldSetpoints::new(&cluster.program, cluster.ride_through);
        Self { votes: VoteStore::default(), applied_period: 0, held }
    }

    pub fn note_new_process(&mut self, cluster: &Cluster) {
        self.held = HeldSetpoints::new(&cluster.program, cluster.ride_through);
    }

    pub fn is_latched(&self) -> bool {
        self.held.is_latched()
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
        self.applied_period = self.applied_period.max(period);
        if !self.held.apply_setpoints(decode_floats(setpoints)) {
            // The record of the miss that came with the reset may be lost.
            context.report_absence(Check::SafeDefault, period, format_args!("applied while the actuator was latched"));
            self.held.reset_latch();
            self.held.apply_setpoints(decode_floats(setpoints));
        }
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
        if self.held.is_latched()
            && context.scenario.is_latch_reset(first_period + period_count - 1 - context.periods.start)
        {
            self.held.reset_latch();
        }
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
