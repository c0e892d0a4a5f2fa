//! The interfaces between a control law and the system that replicates it.
//!
//! A user implements [`Controller`] and, for the testbed, [`Plant`], and adds both to a [`Registry`]. The engine sees
//! only a [`Program`]: a pure function from state bytes and sensor frames to new state bytes and setpoints. Nothing in
//! this crate depends on replication.

#![warn(missing_docs)]

mod artifact;
mod c_library;
mod channel_merge;
mod closed_loop;
pub mod commands;
mod control_law;
mod conversion;
mod deferred_optimization;
mod erased_controller;
mod failed_steps;
mod isolation;
mod library;
mod loop_time;
#[cfg(feature = "modules")]
mod module;
mod module_interface;
mod panics;
mod parameter_edits;
mod parameters;
mod profile_builder;
mod profile_limits;
mod program;
mod program_artifact;
mod registry;
mod revision;
mod ride_through;
mod shared_table;
mod step;
mod step_error;
mod trips;
mod warm_up;

pub use artifact::ArtifactHash;
pub use closed_loop::ClosedLoop;
pub use commands::{COMMAND_SOURCE, CommandError, CommandFrame, CommandValues};
pub use control_law::FEEDBACK_AGE_MAX;
pub use conversion::{ControllerIdentity, ControllerRevision, Conversion, ConversionError, Retention};
pub use deferred_optimization::{DeferredOptimization, defer_optimization};
pub use isolation::{INITIALIZATION_TIMEOUT, StepRunner, start_fork_server};
pub use library::{LIBRARY_MAGIC, LibraryError, MODULE_MAGIC};
pub use loop_time::{
    CLOCK_TOLERANCE, COARSE_RESOLUTION, FINE_RESOLUTION, LoopTime, OFFSET_TOLERANCE, SetTimeError, TimeOffer,
    TimeSource, UTC_MAX, UtcInterval,
};
#[cfg(feature = "modules")]
pub use module::ModuleCache;
pub use module_interface::{ModuleHash, ModuleProbe};
pub use parameter_edits::{
    ParameterEdits, edit_parameters, list_changed_parameters, list_edits, partition_by_defaults,
};
pub use parameters::{LoopProfile, ParameterError, ParameterSet, ParameterValues};
pub use profile_builder::ProfileBuilder;
pub use program::{Column, LoopProgram, Program, RecordedProgram, StoredParts, SwitchError};
pub use program_artifact::{LastChange, LoopSetup, PROGRAM_MAGIC, ProgramArtifact, ProgramHistory};
pub use quorumloop_controller_api::*;
pub use registry::{Registration, Registry, RegistryError};
pub use ride_through::{HeldSetpoints, RideThrough, RideThroughError, RideThroughSettings};
pub use step::{Preemption, Prefetcher, Step, StepContext, StepLimits, Suspension};
pub use step_error::StepError;
