//! The optional JSON files of a segment, each of which has a field `version`.

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use std::io;
use std::ops::RangeInclusive;
use std::path::Path;

/// Returns `None` if there is no file at `path`.
pub fn read_json_file<File: DeserializeOwned>(
    path: &Path,
    versions: RangeInclusive<u32>,
    get_version: fn(&File) -> u32,
) -> Result<Option<File>> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let file = serde_json::from_slice(&bytes).with_context(|| format!("cannot parse {}", path.display()))?;
    let version = get_version(&file);
    ensure!(versions.contains(&version), "{}: version is {version}, expected {versions:?}", path.display());
    Ok(Some(file))
}
