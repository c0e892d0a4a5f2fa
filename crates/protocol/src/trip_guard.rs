//! Decides which agreed states may drive an actuator's equipment, by the trips that it knows. See `journal/applied-trips.md`.

use quorumloop_wire::{CommandHistory, Epoch, TripHistory};
use std::sync::Arc;

/// What a vote's setpoints are to a controller that has trips.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetpointKind {
    UnknownState,
    /// Each setpoint that has trips has the value of an operator's trip.
    FullTrip,
    /// Any other with a trip.
    Trip,
    Untripped,
}

/// Takes little-endian `f32`.
pub type SetpointClassifier = Arc<dyn Fn(&[u8]) -> SetpointKind + Send + Sync>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    Granted,
    /// The state lacks a trip, but its setpoints are those of one.
    GrantedAsTrip,
    Refused,
}

/// What this process has applied so far.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum StartPhase {
    #[default]
    Nothing,
    UnknownState,
    /// Its feedback now proves whether there is a trip.
    KnownState,
}

#[derive(Clone, Default)]
pub(crate) struct TripGuard {
    /// The history whose last trip every untripped quorum must have.
    pub kept: TripHistory,
    /// Present if the controller has trips.
    pub classifier: Option<SetpointClassifier>,
    /// Of the last tripped quorum.
    pub tripped_epoch: Option<Epoch>,
    start_phase: StartPhase,
}

impl TripGuard {
    /// Call it for a quorum that is otherwise due. The caller must apply it unless it is refused.
    #[inline]
    pub fn admit_quorum(&mut self, epoch: Epoch, trips: TripHistory, setpoints: &[u8]) -> Admission {
        if trips == self.kept && !trips.is_tripped() && self.start_phase == StartPhase::KnownState {
            return Admission::Granted;
        }
        self.admit_changed_quorum(epoch, trips, setpoints)
    }

    fn admit_changed_quorum(&mut self, epoch: Epoch, trips: TripHistory, setpoints: &[u8]) -> Admission {
        let kind = self.classifier.as_ref().map(|classify_setpoints| classify_setpoints(setpoints));
        if kind.is_some_and(|kind| self.is_false_first_start(trips, kind)) {
            self.kept = self.kept.require_reset();
        }
        // Old disks start a new epoch, so a trip that ends within its epoch has had a `reset` after all that this node knows.
        let required = if self.tripped_epoch == Some(epoch) { self.kept.waive_reset() } else { self.kept };
        if !trips.may_follow(required) {
            return if kind == Some(SetpointKind::FullTrip) { Admission::GrantedAsTrip } else { Admission::Refused };
        }
        let is_unknown = kind == Some(SetpointKind::UnknownState);
        // The kept command history says whether the loop may ever have run. Neither of these changes that.
        let is_without_effect = trips == TripHistory::default() || is_unknown && trips.find_command_history().is_some();
        if trips.is_tripped() {
            self.note_trip(epoch, trips);
        } else if !is_without_effect {
            (self.kept, self.tripped_epoch) = (trips, None);
        }
        if self.start_phase != StartPhase::KnownState {
            self.start_phase = if is_unknown { StartPhase::UnknownState } else { StartPhase::KnownState };
        }
        Admission::Granted
    }

    /// A controller need not trip on the unknown state if its loop has never had a command. True if the replicas take their
    /// start for such a one, although an earlier process has applied a command, and may have held any trip since.
    fn is_false_first_start(&self, trips: TripHistory, kind: SetpointKind) -> bool {
        let has_had_command = self.kept.find_command_history().is_some_and(|history| history != CommandHistory::Empty);
        let lacks_history = match (trips.find_command_history(), self.start_phase) {
            (Some(CommandHistory::Empty), StartPhase::Nothing | StartPhase::UnknownState) => true,
            // The first command has come before this node's feedback.
            (Some(CommandHistory::InEpoch), StartPhase::UnknownState) => kind == SetpointKind::Untripped,
            _ => false,
        };
        has_had_command && lacks_history
    }

    /// Takes a tripped quorum.
    pub fn note_trip(&mut self, epoch: Epoch, trips: TripHistory) {
        (self.kept, self.tripped_epoch) = (self.kept.add_agreed_trip(trips), Some(epoch));
    }
}
