//! Runs one job on many independent deployments at once. There is no coordinator, so a fleet is only a directory.

mod commands;
mod probe;
mod stages;
mod start;
mod status;

pub use commands::{
    Delivery, FleetResults, LoopResult, Recipient, SiteOutcome, SiteResult, deliver_to_site, wait_for_retry,
};
pub use probe::{Probe, probe_site};
pub use stages::{FaultMonitor, StageSize, count_stage_sites, list_deployed_failures};
pub use start::CommonStart;
pub use status::{FleetOverview, MemberState, MemberStatus, fetch_member_status};

use anyhow::{Context, Result, anyhow, ensure};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::init::FILE_NAME;
use quorumloop_configuration::keys::get_key_path;
use quorumloop_configuration::parallel::map_in_parallel;
use quorumloop_controller::Registry;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The most by which a site that does not answer delays a result.
pub const UNREACHABLE_TIMEOUT: Duration = Duration::from_millis(2800);
const MEMBER_COUNT_MAX: usize = 4096;

/// One site of a fleet.
#[derive(Clone, Debug)]
pub struct Member {
    /// That of its directory.
    pub name: String,
    /// Of its configuration file.
    pub path: PathBuf,
}

/// Returns the members in the order of their names. Every subdirectory is one, except `keys` and hidden ones, so that a site
/// whose file is missing shows as a failure.
pub fn list_members(directory: &Path) -> Result<Vec<Member>> {
    let (mut members, key_path) = (Vec::new(), get_key_path(directory, "key"));
    let entries = directory.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
    for entry in entries.with_context(|| format!("cannot read the fleet {}", directory.display()))? {
        let (name, path) = (entry.file_name().to_string_lossy().into_owned(), entry.path());
        if !name.starts_with('.') && !path.is_file() && key_path.parent() != Some(&path) {
            members.push(Member { name, path: path.join(FILE_NAME) });
        }
    }
    let count = members.len();
    ensure!(
        count <= MEMBER_COUNT_MAX,
        "{} has {count} sites, expected at most {MEMBER_COUNT_MAX}",
        directory.display()
    );
    members.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(members)
}

impl Member {
    /// Loads no `controller_library`: that would run or compile the code of every site, and the replicas know the controller.
    pub fn read_configuration(&self, registry: &Registry) -> Result<Configuration> {
        Configuration::read_file_without_library(&self.path).or_else(|_| Configuration::read_file(&self.path, registry))
    }
}

/// Runs `job` for all `members` at once, and returns the results in their order. It gets the result of reading the member's file.
/// `report_result` is called as each ends.
pub fn run_on_members<T: Send>(
    members: &[Member],
    registry: &Registry,
    job: impl Fn(&Member, Result<Configuration>) -> Result<T> + Sync,
    report_result: impl Fn(&Member) + Sync,
) -> Vec<Result<T>> {
    quorumloop_node::raise_descriptor_limit();
    // All files are read first, so that this work takes nothing from any site's timeout.
    let read_configuration = |member: &Member| member.read_configuration(registry);
    let files = map_in_parallel(members, quorumloop_node::count_cores(), read_configuration);
    let mut configurations = Vec::from_iter(files.into_iter().map(Ok));
    // A copy of a site's directory would count twice in the totals, and get each command twice.
    let mut names = HashMap::new();
    for (member, result) in members.iter().zip(&mut configurations) {
        let Ok(Ok(configuration)) = result else { continue };
        let first_name = *names.entry(configuration.cluster.id).or_insert(&member.name);
        if *first_name != member.name {
            *result =
                Err(anyhow!("it has the cluster_id of the site {first_name:?}; remove one of the two directories"));
        }
    }
    std::thread::scope(|scope| {
        let start_job = |(member, configuration): (_, Result<_>)| {
            let (job, report_result) = (&job, &report_result);
            let run_job =
                move || (configuration.and_then(|configuration| job(member, configuration)), report_result(member)).0;
            std::thread::Builder::new().spawn_scoped(scope, run_job).context("cannot start a thread")
        };
        let threads = Vec::from_iter(members.iter().zip(configurations).map(start_job));
        threads.into_iter().map(|thread| thread?.join().map_err(|_| anyhow!("the job has panicked"))?).collect()
    })
}
