//! The operator's trips in a state, and those that an actuator node has applied.

use quorumloop_controller::Program;
use quorumloop_controller::commands::CommandState;
use quorumloop_protocol::{Actuator, SetpointClassifier, SetpointKind};
use quorumloop_wire::{CommandHistory, Epoch, TripHistory, decode_floats};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};

/// `command_bytes` is the command part of a loop's state.
#[inline]
pub fn read_trip_history(command_bytes: &[u8]) -> TripHistory {
    let (trip_count, is_tripped, tags) = CommandState::read_trips(command_bytes);
    if trip_count > 0 || is_tripped {
        return TripHistory::new(trip_count, is_tripped, tags);
    }
    TripHistory::from_commands(match CommandState::read_earlier_command_flag(command_bytes) {
        None => CommandHistory::Empty,
        Some(false) => CommandHistory::InEpoch,
        Some(true) => CommandHistory::BeforeEpoch,
    })
}

/// Returns `None` unless `program` has trips.
pub(crate) fn create_classifier(program: &Program) -> Option<SetpointClassifier> {
    let (unknown, program) = (program.get_unknown_state_setpoints()?.to_vec(), program.clone());
    Some(Arc::new(move |setpoints| {
        let values = decode_floats(setpoints).zip(program.get_trip_setpoints()).enumerate();
        let is_trip_value =
            |(index, (value, &trip)): (usize, (f32, &f32))| value == trip || !program.is_trip(index, trip);
        if decode_floats(setpoints).eq(unknown.iter().copied()) {
            SetpointKind::UnknownState
        } else if !values.clone().any(|(index, (value, _))| program.is_trip(index, value)) {
            SetpointKind::Untripped
        } else if values.clone().all(is_trip_value) {
            SetpointKind::FullTrip
        } else {
            SetpointKind::Trip
        }
    }))
}

/// What an actuator node publishes of one loop, for the thread that saves it.
#[derive(Default)]
pub struct AppliedTrips {
    bits: AtomicU64,
    /// 0 stands for `None`. It is stored before `bits`, so it is never older than those.
    tripped_epoch: AtomicI64,
    is_refusing: AtomicBool,
    /// The last report of the site's other actuator node.
    partner_bits: AtomicU64,
    has_partner_change: AtomicBool,
}

impl AppliedTrips {
    /// See [`Actuator::get_trips`].
    #[inline]
    pub fn get_history(&self) -> TripHistory {
        TripHistory::from_bits(self.bits.load(Acquire))
    }

    /// See [`Actuator::find_tripped_epoch`].
    #[inline]
    pub fn find_tripped_epoch(&self) -> Option<Epoch> {
        Some(self.tripped_epoch.load(Relaxed)).filter(|&epoch| epoch != 0)
    }

    /// Call it with what an earlier process has saved, before the workers are created.
    pub fn restore_history(&self, history: TripHistory, tripped_epoch: Option<Epoch>) {
        self.tripped_epoch.store(tripped_epoch.unwrap_or(0), Relaxed);
        self.bits.store(history.to_bits(), Relaxed);
    }

    /// Takes the [`Self::get_history`] of the site's other actuator node. A repeated one has no effect, so `trip` and `reset`
    /// recover from an outdated partner.
    pub fn store_partner_history(&self, history: TripHistory) {
        if self.partner_bits.swap(history.to_bits(), Relaxed) != history.to_bits() {
            self.has_partner_change.store(true, Release);
        }
    }

    /// Call it before each poll of `actuator`.
    #[inline]
    pub(crate) fn deliver_partner_history(&self, actuator: &mut Actuator) {
        if self.has_partner_change.load(Relaxed) && self.has_partner_change.swap(false, Acquire) {
            actuator.add_partner_trips(TripHistory::from_bits(self.partner_bits.load(Relaxed)));
        }
    }

    /// True from a quorum that lacks the last trip of [`Self::get_history`] until one that has it.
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
        let tripped_epoch = actuator.find_tripped_epoch();
        if tripped_epoch != self.find_tripped_epoch() {
            self.tripped_epoch.store(tripped_epoch.unwrap_or(0), Relaxed);
        }
        history != self.get_history() && self.bits.swap(history.to_bits(), Release) != history.to_bits()
    }
}
