//! Changes the controller and the parameters of running loops. `docs/programs.md` describes it.
//!
//! The client reads each loop's [`ProgramArtifact`](quorumloop_controller::ProgramArtifact), uploads its successor, and sends a
//! command that names that. The replicas validate it, so the client runs no code of a controller.

mod change;
mod conversion_checks;
mod description;
mod ranges;
mod rollback_checks;
mod switching;
mod warnings;

pub use change::ProgramChange;
pub(crate) use description::describe_switch;
pub use description::{ProgramReport, describe_change};
pub use quorumloop_controller::ParameterEdits;
pub use ranges::read_clamping_fields;
pub use rollback_checks::check_last_changes;
pub use switching::{ChangeReport, SwitchPlan, change_programs};
