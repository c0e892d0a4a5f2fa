//! Agreement, eager execution, rejoin and actuator voting, as pure state machines.
//!
//! Nothing here reads a clock, does I/O, runs a control step or checks a signature: the caller passes time and
//! authenticated input in, and takes messages and jobs out. Memory is allocated at construction only.
//! Rule letters (D, K, O, C, S, R, V, N) refer to `docs/protocol.md`.

mod actuator;
mod agreement;
mod bit_set;
mod certificate;
mod checkpoints;
mod constants;
mod deferred;
mod effects;
mod executor;
mod fence;
mod frame_layout;
mod late_joins;
mod log;
mod memory;
mod output_tally;
mod quorum;
mod replica;
mod reports;
mod settings;
mod step;
mod timeline;
mod transfer;
mod vouchers;

pub use actuator::{Action, Actuator};
pub use agreement::{Agreement, CarryContext, Context, Priority};
pub use bit_set::{BitSet, LoopSet, SlotSet};
pub use certificate::OpenedCertificate;
pub use constants::*;
pub use effects::{Effects, Event, Evidence, Execution, Milestones, Rejection, RestartCause};
pub use frame_layout::FrameLayout;
pub use memory::{allocate_bytes, allocate_vector};
pub use replica::{Output, Replica};
pub use settings::*;
pub use step::{StepFailure, StepJob};
pub use timeline::{FenceGuard, FollowerKind, TimelineFollower, TimelineOwner, get_lag_tolerance};
