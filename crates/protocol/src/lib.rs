#![doc = include_str!("../README.md")]

mod actuator;
mod agreement;
mod backlog;
mod bit_set;
mod certificate;
mod certified_state;
mod checkpoint_schedule;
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
mod overload;
mod quorum;
mod rejection;
mod replica;
mod reports;
mod requests;
mod result_rows;
mod retained_frames;
mod settings;
mod stall;
mod step;
mod timeline;
mod transfer;
mod vouchers;

pub use actuator::{Action, Actuator};
pub use agreement::{Agreement, CandidateValue, CarryContext, Context};
pub use bit_set::{BitSet, LoopSet, SlotSet};
pub use certificate::OpenedCertificate;
pub use checkpoint_schedule::get_checkpoint_offset;
pub use constants::*;
pub use effects::{Effects, Event, Evidence, Execution, MessageSink, Milestones, RestartCause};
pub use frame_layout::FrameLayout;
pub use memory::{allocate_bytes, allocate_vector};
pub use rejection::Rejection;
pub use replica::{Output, Replica};
pub use settings::*;
pub use step::{Priority, StepFailure, StepJob};
pub use timeline::{FenceGuard, SavedTimeline, Timeline, TimelineRole, UsedPeriods};

pub fn knob(name: char) -> i64 {
    static K: std::sync::OnceLock<[i64; 128]> = std::sync::OnceLock::new();
    K.get_or_init(|| {
        let k = std::env::var("K").unwrap_or_default();
        std::array::from_fn(|name| k.find(name as u8 as char).map_or(0, |i| k[i + 1..].chars().next().and_then(|c| c.to_digit(10)).map_or(1, i64::from)))
    })[name as usize]
}
