//! What a slot's rules read from outside the slot.

use crate::{FRAME_PERIODS, LocalFrames, Timing};
use quorumloop_wire::{Input, Period, ReplicaSet, Time};

/// The state of the replica that a slot's rules read.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub timing: Timing,
    /// This replica's index.
    pub index: usize,
    pub now: Time,
    /// The period that contains `now`.
    pub period: Period,
    pub fence: Period,
    pub voters: ReplicaSet,
    /// Peers that a recent vote has proved faulty.
    pub suspects: ReplicaSet,
    /// The peers that get the observation with its readings.
    pub readings_recipients: ReplicaSet,
    pub sends_short_votes: bool,
    /// See [`Replica::set_retries_allowed`](crate::Replica::set_retries_allowed).
    pub may_retry: bool,
    /// False while execution lags.
    pub can_propose: bool,
    pub local_frames: &'a LocalFrames,
}

impl Context<'_> {
    #[inline]
    pub(crate) fn get_peers(&self) -> ReplicaSet {
        ReplicaSet::ALL.remove_replica(self.index)
    }

    /// Returns the local value of `period`, which is not in the future, once it is complete or its cutoff has passed.
    #[inline]
    pub(crate) fn find_ready_input(&self, period: Period) -> Option<Input<'_>> {
        let is_ready = self.local_frames.is_complete(period) || self.now >= self.timing.get_hop_time(period, 1);
        (is_ready && self.period - period < FRAME_PERIODS).then(|| self.local_frames.get_input(period))
    }
}
