//! Opens the data that earlier releases have stored. No other code of a node knows an old format.
//!
//! A certificate cannot be rewritten, because its signatures cover the old bytes. So it stays as it is, with its layout
//! as a predecessor, and every replica converts its state in the same way. The loop's next epoch certifies the result.

mod checkpoints;
mod commands;
mod periods;
mod release;
mod state;
mod version_1;

pub use checkpoints::{ReleaseFile, check_data_directory, read_checkpoints};
pub use periods::{PeriodsContext, PeriodsCopy, read_periods};
pub use release::{CarryOverLines, MigrationError, ReleaseContext, ReleaseLayout};
pub use state::convert_state;
