//! Changes the controller and the parameters of running loops. `docs/programs.md` describes it.
//!
//! The client reads each loop's [`ProgramArtifact`](quorumloop_controller::ProgramArtifact), uploads its successor, and sends a
//! command that names that. The replicas validate it, so the client runs no code of a controller.

mod change;
mod description;
mod ranges;
mod switching;
mod warnings;

pub use change::{ParameterEdits, ProgramChange};
pub(crate) use description::describe_switch;
pub use description::{ProgramReport, describe_change};
pub use ranges::read_clamping_fields;
pub use switching::{ChangeReport, SwitchPlan, change_programs};
