//! One replica of one control loop: its state, and the order in which its rules apply.

mod agreement;
mod construction;
mod epoch_change;
mod execution;
mod fast_path;
mod input;
mod rejoin;
mod timeline;
mod timers;

pub use execution::Output;

use crate::checkpoints::Checkpoints;
use crate::executor::Executor;
use crate::late_joins::LateJoinBudget;
use crate::log::Log;
use crate::membership::Membership;
use crate::readings::ReadingsPolicy;
use crate::retransmission::Retransmission;
use crate::suspicion::Suspicion;
use crate::transfer::Transfer;
use crate::window::Window;
use crate::{Clock, Effects, LocalFrames, Milestones, Settings};
use epoch_change::EpochChange;
use fast_path::FastPath;
use quorumloop_wire::{Body, CheckpointId, LoopId, Message, Period, REPLICA_COUNT, ReplicaSet, SlotIndex, Time};
use std::ops::Range;

/// The state machine of one replica.
///
/// Call order: [`set_clock`](Self::set_clock); then the `store_*` methods and [`complete_step`](Self::complete_step)
/// for all pending input; then [`apply_rules`](Self::apply_rules) if [`needs_rules`](Self::needs_rules), and in any
/// case at [`get_wake_time`](Self::get_wake_time). After `apply_rules`, the caller takes the work that is too slow to
/// do under a lock: steps to run, outputs and checkpoints to sign, certificates to verify and requests to answer.
#[derive(Clone)]
pub struct Replica {
    settings: Settings,
    loop_id: LoopId,
    index: usize,
    /// Shifts the periods in which checkpoints are taken.
    checkpoint_phase: Period,
    clock: Clock,
    period: Period,
    /// The times of `period`.
    interval: Range<Time>,
    /// The result of [`Self::get_wake_time`].
    wake_at: Time,
    highest_time: Time,
    fence: Period,
    membership: Membership,
    suspicion: Suspicion,
    late_join_budget: LateJoinBudget,
    readings_policy: ReadingsPolicy,
    fast_path: FastPath,
    window: Window,
    milestones: Milestones,
    local_frames: LocalFrames,
    log: Log,
    executor: Executor,
    /// The executor's setpoints may be signed.
    has_output: bool,
    /// The open slot's early vote has been taken.
    has_voted_early: bool,
    retransmission: Retransmission,
    checkpoints: Box<Checkpoints>,
    transfers: Box<[Transfer; REPLICA_COUNT]>,
    /// The rules of checkpoints and epochs may be enabled. They rarely are, and their state is not in the cache.
    needs_rejoin_rules: bool,
    /// One of them waits for the next period.
    has_deferred_rejoin_rule: bool,
    has_new_background_work: bool,
    /// A rule of agreement may be enabled. A finished step alone enables none.
    needs_agreement: bool,
    /// A finished step may yield an output, or a prepare a candidate.
    needs_execution: bool,
    /// See [`Self::set_speculation`].
    speculates_widely: bool,
    /// The last slot needed a recovery ballot, and decided another value than this replica observed.
    was_observation_discarded: bool,
    sends_short_votes: bool,
    /// See [`Self::set_retries_allowed`].
    may_retry: bool,
    /// See [`Self::set_early_fetch_allowed`].
    may_fetch_early: bool,
    /// Period and signers of the checkpoint from which the state derives.
    origin: (Period, ReplicaSet),
    has_rejoined: bool,
    /// Monotonic time at which the stall alarm is raised.
    alarm_at: Time,
    /// Monotonic time of the last decided period, moved on by the time for which the process was stopped.
    stalled_since: Time,
    /// Monotonic time at which the open slot opened.
    head_moved_at: Time,
    epoch_change: Box<EpochChange>,
}

impl Replica {
    /// Returns true, once, if there may be a new request, certificate or checkpoint for the caller to take.
    #[inline]
    pub fn take_background_notice(&mut self) -> bool {
        std::mem::take(&mut self.has_new_background_work)
    }

    /// Lets the replica send short votes. It understands them in any case.
    pub fn set_short_votes(&mut self, sends_short_votes: bool) {
        self.sends_short_votes = sends_short_votes;
    }

    /// Without `may_retry`, a loop that has missed a period sends no `FETCH`, and a slot starts no ballot after its
    /// earliest period. An overloaded caller lets its loops take turns in this way. A change takes effect by the next
    /// tick.
    #[inline]
    pub fn set_retries_allowed(&mut self, may_retry: bool) {
        self.may_retry = may_retry;
    }

    /// Without `may_fetch_early`, a loop sends no `FETCH` until it has missed a period. A change takes effect with the
    /// next [`Self::apply_rules`].
    #[inline]
    pub fn set_early_fetch_allowed(&mut self, may_fetch_early: bool) {
        self.may_fetch_early = may_fetch_early;
    }

    #[inline]
    fn may_fetch(&self) -> bool {
        let has_missed_period = self.window.head_period + 1 < self.period;
        if has_missed_period { self.may_retry } else { self.may_fetch_early }
    }

    /// True if the open slot is contested.
    #[inline]
    pub fn is_contested(&self) -> bool {
        !self.fast_path.is_active && self.window.get_open_slot().is_contested
    }

    /// The last decided slot and its period.
    pub fn get_head(&self) -> (CheckpointId, Period) {
        (self.window.head, self.window.head_period)
    }

    /// True if neither the open slot nor the last decided one is fenced.
    #[inline]
    pub fn is_voting(&self) -> bool {
        let get_period = || self.window.previous.as_ref().map_or(self.window.head_period, |slot| slot.previous_period);
        self.fast_path.is_active || get_period() >= self.fence
    }

    #[inline]
    pub fn get_voters(&self) -> ReplicaSet {
        self.membership.get_voters(self.is_voting())
    }

    /// The peers that cannot contest a slot, because a recent vote proved them faulty.
    pub fn get_suspects(&self) -> ReplicaSet {
        self.suspicion.suspects
    }

    /// False if the input since the last [`Self::apply_rules`] has enabled nothing, so that the call can be skipped.
    #[inline]
    pub fn needs_rules(&self) -> bool {
        self.needs_agreement | self.needs_execution | self.needs_rejoin_rules | self.has_new_background_work
    }

    /// Applies every enabled rule.
    #[inline]
    pub fn apply_rules(&mut self, effects: &mut impl Effects) {
        if std::mem::take(&mut self.needs_rejoin_rules) || !self.has_rejoined {
            self.apply_rejoin_rules(effects);
            self.needs_agreement = true;
        }
        self.needs_agreement |= self.clock.now >= self.wake_at;
        loop {
            if self.needs_agreement {
                self.apply_agreement_rules(effects);
            }
            (self.needs_agreement, self.needs_execution) = (false, false);
            self.advance_execution(effects);
            if !self.needs_agreement {
                break;
            }
        }
        if self.may_fetch() && self.retransmission.start_fetch(self.window.head_period, self.clock) {
            let body = Body::Fetch(self.checkpoints.certified.id);
            effects.send_message(self.get_peers(), &self.create_message(self.window.head.slot + 1, body));
        }
        self.report_liveness(effects);
        if !self.fast_path.is_active {
            self.enter_fast_path();
        }
        self.wake_at = self.find_next_timer();
    }

    fn get_peers(&self) -> ReplicaSet {
        ReplicaSet::ALL.remove_replica(self.index)
    }

    fn create_message<'a>(&self, slot: SlotIndex, body: Body<'a>) -> Message<'a> {
        Message { loop_id: self.loop_id, voters: self.get_voters(), epoch: self.window.head.epoch, slot, body }
    }
}
