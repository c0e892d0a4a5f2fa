//! The interfaces between a control law and the system that replicates it.
//!
//! A user implements [`Controller`] and, for the testbed, [`Plant`], and adds both to a [`Registry`]. The engine sees
//! only a [`Program`]: a pure function from state bytes and sensor frames to new state bytes and setpoints. Nothing in
//! this crate depends on replication.

#![warn(missing_docs)]

mod c_library;
mod channel_merge;
mod closed_loop;
mod command;
mod command_history;
mod command_state;
mod condition;
mod control_law;
mod controller;
mod conversion;
mod description;
mod erased_controller;
mod failed_steps;
mod input;
mod isolation;
pub mod math;
mod panics;
mod plant;
mod program;
mod registry;
mod ride_through;
mod step;
mod trial;
mod trips;

pub use c_library::LibraryError;
pub use closed_loop::ClosedLoop;
pub use command::{COMMAND_SOURCE, Command, CommandError, CommandFrame, CommandIssue, CommandOrder, CommandValues};
pub use command_history::{AcceptedCommand, COMMAND_HISTORY_LENGTH, CommandHistory, CommandRules, OrderError};
pub use condition::{CONDITION_COUNT_MAX, Condition, Conditions};
pub use controller::Controller;
pub use conversion::{ControllerIdentity, ControllerRevision, Conversion, ConversionError, Retention, StoredState};
pub use description::{
    COMMAND_FIELD_COUNT_MAX, Channel, CommandField, Description, DescriptionError, SETPOINT_COUNT_MAX,
    SOURCE_CHANNEL_COUNT_MAX, SOURCE_COUNT_MAX, STATE_SIZE_MAX, Setpoint, Source, UNLIMITED_RANGE,
};
pub use input::{AGE_UNKNOWN, Input};
pub use isolation::{INITIALIZATION_TIMEOUT, StepRunner};
pub use plant::{GridTrace, NoisePlant, Plant, PlantSettings, TRACE_EVENT_KIND, Trace};
pub use program::{Program, TrialError};
pub use registry::{Registration, Registry, RegistryError};
pub use ride_through::{HeldSetpoints, RideThrough, RideThroughError, RideThroughSettings};
pub use step::{Preemption, Step, StepContext, StepError, StepLimits, Suspension};
pub use trips::EMPTY_RANGE;
