//! Which recovery ballot runs, and when its rounds time out. Ballots follow the clock, so replicas enter the same one
//! without exchanging messages. See `journal/recovery-ballots.md`.

use crate::votes::count_votes;
use crate::{Context, Slot, Timing};
use quorumloop_wire::{Ballot, Period, QUORUM_SIZE, ReplicaSet, Time};

/// Ballot `b` is due this many hops after `T(b)`: the time that ballot 0 needs.
const START_HOP_COUNT: i64 = 3;
/// A ballot is long if it is a multiple of this, and at least this far above the previous slot's period.
const LONG_BALLOT_INTERVAL: Period = 32;
const LONG_BALLOT_PERIODS: Period = 16;
const LONG_TIMEOUT_PERIODS: Period = 5;

/// Returns the next time in `period` at which a ballot is due or one of its rounds times out. A long ballot times
/// out whole periods after it is due, so it needs no other time.
pub fn find_ballot_timer(timing: Timing, period: Period, now: Time) -> Option<Time> {
    (0..=2).map(|round| timing.get_hop_time(period, START_HOP_COUNT + round)).find(|&time| time > now)
}

impl Slot {
    fn is_long_ballot(&self, ballot: Ballot) -> bool {
        ballot % LONG_BALLOT_INTERVAL == 0 && ballot >= self.previous_period + LONG_BALLOT_INTERVAL
    }

    /// The ballot that this replica should be in. A slot that may not retry stays in its last one, once its earliest
    /// period has passed. Otherwise a turn would decide only an old period, and no deadline would ever be met.
    pub(crate) fn get_running_ballot(&self, context: &Context) -> Ballot {
        if !context.may_retry && self.earliest_period < context.period {
            return self.get_ballot();
        }
        let has_started = self.get_ballot() >= context.period || self.is_current_ballot_due(context);
        let period = context.period - Period::from(!has_started);
        let aligned_period = period - period % LONG_BALLOT_PERIODS;
        if self.is_long_ballot(aligned_period) { aligned_period } else { period }
    }

    /// The current period's ballot waits only for a ballot 0 that began in this period and can still succeed. The
    /// timeouts do not move, so an earlier start leaves the rounds more time.
    fn is_current_ballot_due(&self, context: &Context) -> bool {
        let is_observation_current =
            self.find_observation(context.index).is_some_and(|value| value.period == context.period);
        if !is_observation_current || !self.is_observation_quorum_possible(context) {
            return true;
        }
        let has_passed = |hop_count| context.now >= context.timing.get_hop_time(context.period, hop_count);
        // A replica that observed late or missed the first round has stalled or is overloaded, and its peers may be
        // too. Ballot 0 is then the faster and much cheaper way, unless one of them has abandoned it.
        let is_late = self.sent_observation.is_late || has_passed(START_HOP_COUNT + 1);
        let has_peer_started = || self.recovery.as_ref().is_some_and(|recovery| recovery.has_status(context.period));
        has_passed(START_HOP_COUNT) && (!is_late || has_peer_started())
    }

    /// Always true if the 3 correct replicas observe one value, so a faulty replica alone cannot end ballot 0.
    fn is_observation_quorum_possible(&self, context: &Context) -> bool {
        let observations = &self.votes.tallies.observations;
        let pending = ReplicaSet::from_predicate(|i| observations[i].is_none()).remove_replicas(context.suspects);
        observations.iter().flatten().any(|&id| count_votes(observations, id) + pending.len() >= QUORUM_SIZE)
    }

    /// Absolute, so that a faulty replica cannot make one replica's timer expire before another's.
    pub(crate) fn get_round_deadline(&self, context: &Context, round: i64) -> Time {
        let (timing, ballot) = (context.timing, self.get_ballot());
        let timeout =
            if self.is_long_ballot(ballot) { LONG_TIMEOUT_PERIODS * timing.period_ns } else { timing.delay_bound_ns };
        timing.get_hop_time(ballot, START_HOP_COUNT) + round * timeout
    }
}
