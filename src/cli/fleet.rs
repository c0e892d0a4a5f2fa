//! The option `--fleet`.

use super::dispatch::{RequestArguments, Targets};
use super::dispatch_output::print_line;
use super::progress_bar::create_progress_bar;
use anyhow::{Context, Result, ensure};
use quorumloop_client::dispatch::DispatchReport;
use quorumloop_client::fleet::{
    Delivery, FleetResults, LoopResult, Member, SiteResult, deliver_to_site, list_members, run_on_members,
};
use quorumloop_configuration::Configuration;
use quorumloop_controller::Registry;
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, SecretKey, Time};
use std::path::Path;
use std::process::ExitCode;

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

impl RequestArguments {
    /// Passes the addressed loops of each site of the fleet in `directory` to `send_request`, prints the outcomes, and returns the
    /// exit status. With `--retry-until`, it also passes the time at which this command was issued.
    pub fn send_to_fleet(
        &self,
        directory: &Path,
        registry: &Registry,
        send_request: impl Fn(&Member, &Configuration, &SecretKey, &[LoopId], Option<Time>) -> Result<DispatchReport> + Sync,
    ) -> Result<ExitCode> {
        let retry_until = self.retry_until.as_ref().map(|time| self.resolve_future_time(time, None)).transpose();
        let (retry_until, members) =
            (retry_until.context("--retry-until")?, select_members(directory, &self.targets.sites)?);
        let issued_at = retry_until.map(|_| read_system_clock().now);
        let results = run_with_progress(&members, registry, |member, configuration| {
            let key = self.operator.read_key(&configuration)?;
            deliver_to_site(&configuration, retry_until, || {
                let running = configuration.find_running_configuration(registry);
                let (configuration, targets) = (running.as_ref().unwrap_or(&configuration), Targets::ALL);
                let loops = targets.select_loops(configuration)?;
                let report = send_request(member, configuration, &key, &loops, issued_at)?;
                let create_result = |(loop_id, result)| LoopResult {
                    loop_id,
                    name: configuration.get_loop_name(loop_id).to_string(),
                    result,
                };
                Ok(Delivery {
                    omissions: targets.describe_omitted_loops(configuration, &report.clocks)?,
                    loops: loops.into_iter().zip(report.results).map(create_result).collect(),
                })
            })
        });
        let results = FleetResults::new(
            members.into_iter().zip(results).map(|(it, result)| SiteResult::new(it.name, result)).collect(),
        );
        print_line(&if self.json { serde_json::to_string(&results)? } else { results.to_string() });
        Ok(ExitCode::from(u8::from(!results.is_confirmed)))
    }
}
