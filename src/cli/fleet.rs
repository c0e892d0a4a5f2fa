//! The option `--fleet`.

use super::progress_bar::create_progress_bar;
use anyhow::{Result, ensure};
use quorumloop_client::fleet::{Member, list_members, run_on_members};
use quorumloop_configuration::Configuration;
use quorumloop_controller::Registry;
use std::path::Path;

/// Returns the members of the fleet in `directory` that `names` lists, or all if it is empty.
pub fn select_members(directory: &Path, names: &[String]) -> Result<Vec<Member>> {
    let mut members = list_members(directory)?;
    let path = directory.display();
    ensure!(members.iter().any(|member| member.path.exists()), "{path} has no subdirectory with a quorumloop.toml");
    for name in names {
        ensure!(members.iter().any(|member| member.name == *name), "the fleet {path} has no site {name:?}");
    }
    members.retain(|member| names.is_empty() || names.contains(&member.name));
    Ok(members)
}

/// As [`run_on_members`], with a progress bar.
pub fn run_with_progress<T: Send>(
    members: &[Member],
    registry: &Registry,
    job: impl Fn(&Member, Configuration) -> Result<T> + Sync,
) -> Vec<Result<T>> {
    let progress_bar = create_progress_bar(members.len() as u64, "{pos} of {len} sites");
    let results = run_on_members(members, registry, job, || progress_bar.inc(1));
    progress_bar.finish_and_clear();
    results
}
