//! The file `revoked_keys`: a hash of each table `[[operator]]` that the node has lost within its present generation.
//!
//! A plan of generation 0 or of release 0.5.0 lists no keys, so only this tells a revoked key from a new one in the file of an `apply`.

use crate::configuration::file::RootTable;
use crate::configuration::stored::AppliedFile;
use crate::operators::Operator;
use anyhow::{Context, Result};
use quorumloop_node::write_atomically;
use std::path::Path;

const FILE_NAME: &str = "revoked_keys";
/// The newest hashes that are kept. Each report of the node's generation has them.
const HASH_COUNT_MAX: usize = 128;

/// Returns the hashes once `file` has replaced `stored`, the oldest first, and saves them. A damaged file counts as empty.
pub fn update_revoked_keys(
    data_directory: &Path,
    stored: Option<&AppliedFile>,
    file: &AppliedFile,
) -> Result<Vec<u64>> {
    let path = data_directory.join(FILE_NAME);
    let saved: Vec<u64> = serde_json::from_slice(&std::fs::read(&path).unwrap_or_default()).unwrap_or_default();
    let mut hashes = saved.clone();
    match stored {
        // The new plan lists its own keys.
        Some(stored) if stored.plan.generation < file.plan.generation => hashes.clear(),
        Some(stored) if stored.text != file.text => {
            let operators = RootTable::parse_text(&file.text)?.operator;
            let former_operators = RootTable::parse_text(&stored.text).map(|table| table.operator).unwrap_or_default();
            let lost_operators = former_operators.iter().filter(|operator| !operators.contains(operator));
            hashes.extend(lost_operators.map(Operator::compute_hash));
            hashes.drain(..hashes.len().saturating_sub(HASH_COUNT_MAX));
        }
        _ => {}
    }
    if hashes != saved {
        write_atomically(&path, &serde_json::to_vec(&hashes)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(hashes)
}
