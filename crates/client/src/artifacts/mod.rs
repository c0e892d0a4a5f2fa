//! Artifacts: immutable data that commands name by its SHA-256, such as schedules. The crate's README has the rules.
//!
//! An operator uploads one to the replicas before a command names it. A replica keeps it in `artifacts/HASH` in its data
//! directory, and fetches from its peers whatever its loops' states name and it lacks.

mod maintenance;
mod messages;
mod service;
mod store;
mod transfer;

pub(crate) use service::start_service;
pub(crate) use store::{Artifact, ArtifactStore};
pub use transfer::{UPLOAD_QUORUM_DELAY, fetch_artifact, upload_artifact, upload_to_shards};

/// That of the largest controller module.
const ARTIFACT_SIZE_MAX: usize = 4 << 20;
