//! The operator's trips in a state, and those that an actuator node has applied.

use quorumloop_controller::commands::CommandState;
use quorumloop_protocol::Actuator;
use quorumloop_wire::TripHistory;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// `command_bytes` is the command part of a loop's state.
#[inline]
pub fn read_trip_history(command_bytes: &[u8]) -> TripHistory {
    let (trip_count, is_tripped, tags) = CommandState::read_trips(command_bytes);
    TripHistory::new(trip_count, is_tripped, tags)
}

/// What an actuator node publishes of one loop, for the thread that saves it.
#[derive(Default)]
pub struct AppliedTrips {
    bits: AtomicU64,
    is_refusing: AtomicBool,
}

impl AppliedTrips {
    /// See [`Actuator::get_trips`].
    #[inline]
    pub fn get_history(&self) -> TripHistory {
        TripHistory::from_bits(self.bits.load(Relaxed))
    }

    /// Call it with what an earlier process has saved, before the workers are created.
    pub fn restore_history(&self, history: TripHistory) {
        self.bits.store(history.to_bits(), Relaxed);
    }

    /// True from a quorum that lacks the last trip of [`Self::get_history`] until the next application.
    pub fn is_refusing(&self) -> bool {
        self.is_refusing.load(Relaxed)
    }

    /// Returns true if the history has changed. A store would invalidate the cache line on the other cores, so only a change is stored.
    #[inline]
    pub(crate) fn publish_actuator(&self, actuator: &Actuator) -> bool {
        let (history, is_refusing) = (actuator.get_trips(), actuator.find_refused_period().is_some());
        if is_refusing != self.is_refusing() {
            self.is_refusing.store(is_refusing, Relaxed);
        }
        history != self.get_history() && self.bits.swap(history.to_bits(), Relaxed) != history.to_bits()
    }
}
