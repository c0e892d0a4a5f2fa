//! One control loop's agreement, eager execution, rejoin and actuator voting, as pure state machines.
//!
//! Nothing here reads a clock, does I/O, runs a control step or checks a signature: the caller passes time and
//! authenticated input in, and takes messages and jobs out. Memory is allocated at construction only.
//! Rule letters (D, K, O, C, S, R, V, N) refer to `docs/protocol.md`.

mod actuator;
mod ballots;
mod candidates;
mod carry;
mod certificate;
mod checkpoints;
mod choice;
mod effects;
mod executor;
mod frames;
mod late_joins;
mod log;
mod membership;
mod memory;
mod quorum;
mod readings;
mod recovery;
mod replica;
mod reports;
mod retransmission;
mod settings;
mod short_votes;
mod slot;
mod statuses;
mod suspicion;
mod tally;
mod timeline;
mod transfer;
mod unanimous;
mod votes;
mod vouchers;
mod window;

pub use actuator::{ACTUATOR_SUSPICION_PERIODS, Action, Actuator};
pub use candidates::Priority;
pub use carry::CarryContext;
pub use certificate::OpenedCertificate;
pub use effects::{Effects, Event, Execution, Milestones, Rejection, RestartCause};
pub use executor::{StepFailure, StepJob};
pub use frames::{FrameLayout, LocalFrames};
pub use memory::{allocate_bytes, allocate_vector};
pub use recovery::RecoveryPool;
pub use replica::{Output, Replica};
pub use settings::*;
pub use slot::{Context, Slot};
pub use timeline::{
    CLOCK_REQUEST_PERIODS, FenceGuard, FollowerKind, RETURN_PERIODS, TimelineFollower, TimelineOwner, get_lag_tolerance,
};
