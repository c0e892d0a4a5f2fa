//! The option `--fleet`.

use super::dispatch::{RequestArguments, Targets};
use super::dispatch_output::print_line;
use super::progress_bar::create_progress_bar;
use anyhow::{Context, Result, ensure};
use quorumloop_client::dispatch::DispatchReport;
use quorumloop_client::fleet::{
    CommonStart, Delivery, FleetResults, LoopResult, Member, MemberStatus, Recipient, SiteResult, deliver_to_site,
    fetch_member_status, list_members, run_on_members,
};
use quorumloop_configuration::Configuration;
use quorumloop_controller::Registry;
use quorumloop_node::read_system_clock;
use quorumloop_wire::Time;
use std::collections::BTreeSet;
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
    run_and_report(members, registry, job, |_| ())
}

fn run_and_report<T: Send>(
    members: &[Member],
    registry: &Registry,
    job: impl Fn(&Member, Configuration) -> Result<T> + Sync,
    report_result: impl Fn(&Member) + Sync,
) -> Vec<Result<T>> {
    let progress_bar = create_progress_bar(members.len() as u64, "{pos} of {len} sites");
    let results = run_on_members(members, registry, job, |member| (report_result(member), progress_bar.inc(1)).0);
    progress_bar.finish_and_clear();
    results
}

/// Returns the statuses in the order of `members`.
pub fn fetch_statuses(members: &[Member], registry: &Registry) -> Vec<MemberStatus> {
    let results = run_with_progress(members, registry, |_, configuration| fetch_member_status(configuration));
    members.iter().zip(results).map(|(member, result)| MemberStatus::new(member, result)).collect()
}

/// The times of `--retry-until`.
#[derive(Clone, Copy)]
pub struct Retry {
    issued_at: Time,
    until: Time,
}

impl Retry {
    pub fn has_expired(self) -> bool {
        read_system_clock().now >= self.until
    }

    /// Returns the times for a single attempt, which is still ordered by the time of issue.
    pub fn without_waiting(self) -> Self {
        Self { until: self.issued_at, ..self }
    }
}

impl RequestArguments {
    pub fn resolve_retry(&self) -> Result<Option<Retry>> {
        let until = self.retry_until.as_ref().map(|time| self.resolve_future_time(time, None)).transpose();
        Ok(until.context("--retry-until")?.map(|until| Retry { issued_at: read_system_clock().now, until }))
    }

    /// Calls `send_request` for each site of the fleet in `directory`, prints the outcomes, and returns the exit status.
    pub fn send_to_fleet(
        &self,
        directory: &Path,
        registry: &Registry,
        send_request: impl Fn(&Recipient) -> Result<DispatchReport> + Sync,
    ) -> Result<ExitCode> {
        let (retry, members) = (self.resolve_retry()?, select_members(directory, &self.targets.sites)?);
        let mut results = FleetResults::new(self.send_to_members(&members, registry, retry, send_request));
        if retry.is_none() {
            results.require_common_start();
        }
        print_line(&if self.json { serde_json::to_string(&results)? } else { results.to_string() });
        Ok(ExitCode::from(u8::from(!results.is_confirmed)))
    }

    /// Returns the results in the order of `members`.
    pub fn send_to_members(
        &self,
        members: &[Member],
        registry: &Registry,
        retry: Option<Retry>,
        send_request: impl Fn(&Recipient) -> Result<DispatchReport> + Sync,
    ) -> Vec<SiteResult> {
        let (start, issued_at) = (&CommonStart::new(members), retry.map(|retry| retry.issued_at));
        let send_to_member = |member: &Member, configuration: Configuration| {
            let key = &self.operator.read_key(&configuration)?;
            let deliver = |probe, finished: &[LoopResult]| {
                let running = configuration.find_running_configuration(registry);
                let (configuration, targets) = (running.as_ref().unwrap_or(&configuration), Targets::ALL);
                let finished_names = BTreeSet::from_iter(finished.iter().map(|it| &it.name));
                let loops = &mut targets.select_loops(configuration)?;
                loops.retain(|&id| !finished_names.contains(&configuration.get_loop_name(id).to_string()));
                let report = send_request(&Recipient { member, configuration, key, loops, issued_at, probe, start })?;
                let create_result = |(&loop_id, result)| LoopResult {
                    loop_id,
                    name: configuration.get_loop_name(loop_id).to_string(),
                    result,
                };
                Ok(Delivery {
                    omissions: targets.describe_omitted_loops(configuration, &report.clocks)?,
                    loops: loops.iter().zip(report.results).map(create_result).collect(),
                })
            };
            deliver_to_site(&configuration, retry.map(|retry| retry.until), deliver, || start.release_member(member))
        };
        let results = run_and_report(members, registry, send_to_member, |member| start.release_member(member));
        members.iter().zip(results).map(|(member, result)| SiteResult::new(member.name.clone(), result)).collect()
    }
}
