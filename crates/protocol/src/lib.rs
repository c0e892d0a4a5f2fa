#![doc = include_str!("../README.md")]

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
mod fetch_window;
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
pub use agreement::{Agreement, CandidateValue, CarryContext, Context, Priority};
pub use bit_set::{BitSet, LoopSet, SlotSet};
pub use certificate::OpenedCertificate;
pub use constants::*;
pub use effects::{Effects, Event, Evidence, Execution, Milestones, Rejection, RestartCause};
pub use frame_layout::FrameLayout;
pub use memory::{allocate_bytes, allocate_vector};
pub use replica::{Output, Replica};
pub use settings::*;
pub use step::{StepFailure, StepJob};
pub use timeline::{FenceGuard, SavedTimeline, Timeline, TimelineRole, UsedPeriods};
