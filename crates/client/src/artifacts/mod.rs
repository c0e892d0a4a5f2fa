//! Artifacts: immutable data that commands name by its SHA-256, which are schedules, controllers and programs. The crate's README has the rules.
//!
//! An operator uploads one to the replicas before a command names it. A replica keeps it in `artifacts/HASH` in its data
//! directory, and fetches from its peers whatever its loops' states name and it lacks.

mod bundles;
mod completeness;
mod kinds;
mod maintenance;
mod messages;
mod quota;
mod restoring;
mod service;
mod store;
mod transfer;

pub(crate) use bundles::{encode_bundles, fetch_programs};
pub use kinds::list_dependencies;
pub(crate) use kinds::{Artifact, get_program_permission};
pub(crate) use messages::{DescribeRequest, ProgramDescription};
pub use restoring::upload_programs;
pub(crate) use service::start_service;
pub(crate) use store::ArtifactStore;
pub(crate) use transfer::upload_with_progress;
pub use transfer::{UPLOAD_QUORUM_DELAY, fetch_artifact, upload_artifact, upload_to_shards};

/// That of the largest controller module.
pub const ARTIFACT_SIZE_MAX: usize = 4 << 20;
/// The most programs in a [`DescribeRequest`].
pub(crate) const DESCRIPTION_COUNT_MAX: usize = 512;
