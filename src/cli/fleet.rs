//! The option `--fleet`.

use super::dispatch::{RequestArguments, Targets};
use super::dispatch_output::print_line;
use super::progress_bar::create_progress_bar;
use anyhow::{Context, Result, anyhow, ensure};
use quorumloop_client::dispatch::{DispatchReport, Outcome};
use quorumloop_client::fleet::{
    CommonStart, Delivery, FleetResults, LoopResult, Member, MemberStatus, Probe, Recipient, SiteResult,
    deliver_to_site, fetch_member_status, list_members, run_on_members, wait_for_retry,
};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::apply::{RunningPart, read_running_parts};
use quorumloop_configuration::parallel::map_in_parallel;
use quorumloop_controller::Registry;
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, SecretKey, Time};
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
    run_and_report(members, registry, |member, file| job(member, file?), |_| ())
}

fn run_and_report<T: Send>(
    members: &[Member],
    registry: &Registry,
    job: impl Fn(&Member, Result<Configuration>) -> Result<T> + Sync,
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
        let retry_until = retry.map(|retry| retry.until);
        let send_to_member = |member: &Member, file: Result<Configuration>| {
            let read_parts = |file| read_running_parts(&member.path, file, registry, false);
            let note_retry = || start.release_member(member);
            let (configuration, key) =
                &self.read_member_files(file, read_parts, || wait_for_retry(retry_until, note_retry))?;
            let deliver = |probe: Probe, finished: &[LoopResult]| {
                deliver_to_parts(&read_parts(Ok(configuration.clone()))?, finished, |configuration, loops| {
                    let probe = probe.clone();
                    send_request(&Recipient { member, configuration, key, loops, issued_at, probe, start })
                })
            };
            deliver_to_site(configuration, retry_until, deliver, note_retry)
        };
        let results = run_and_report(members, registry, send_to_member, |member| start.release_member(member));
        members.iter().zip(results).map(|(member, result)| SiteResult::new(member.name.clone(), result)).collect()
    }

    /// Returns `file` if it is valid and has the key, and otherwise what the site runs. An edit must not keep out a trip, so the
    /// site is asked again while `wait_for_retry` returns true.
    fn read_member_files(
        &self,
        file: Result<Configuration>,
        read_parts: impl Fn(Result<Configuration>) -> Result<Vec<RunningPart>>,
        wait_for_retry: impl Fn() -> bool,
    ) -> Result<(Configuration, SecretKey)> {
        let is_file_valid = file.is_ok();
        let error = match file.and_then(|file| Ok((self.operator.read_key(&file)?, file))) {
            Ok((key, file)) => return Ok((file, key)),
            Err(error) => error,
        };
        loop {
            if let Ok(mut parts) = read_parts(Err(anyhow!("the file is invalid"))) {
                let configuration = parts.remove(0).configuration;
                return self.operator.read_key(&configuration).map(|key| (configuration, key));
            }
            if is_file_valid || error.is::<std::io::Error>() || !wait_for_retry() {
                return Err(error);
            }
        }
    }
}

/// Calls `send_request` for the loops of each of `parts` at once, except for the `finished` ones.
fn deliver_to_parts(
    parts: &[RunningPart],
    finished: &[LoopResult],
    send_request: impl Fn(&Configuration, &[LoopId]) -> Result<DispatchReport> + Sync,
) -> Result<Delivery> {
    let finished_ids = BTreeSet::from_iter(finished.iter().map(|it| it.loop_id));
    let list_loops = |part: &RunningPart| Vec::from_iter(part.loops.difference(&finished_ids).copied());
    let mut jobs = Vec::from_iter(parts.iter().map(|part| (&part.configuration, list_loops(part))));
    jobs.retain(|(_, loops)| !loops.is_empty());
    let mut reports =
        map_in_parallel(&jobs, jobs.len().max(1), |(configuration, loops)| send_request(configuration, loops));
    // An error must mean that nothing was sent.
    if !reports.is_empty() && reports.iter().all(Result::is_err) {
        reports.remove(0)?;
    }
    let mut delivery = Delivery::default();
    for ((configuration, loops), report) in jobs.into_iter().zip(reports) {
        let results = match report {
            Ok(report) => {
                delivery.omissions.extend(Targets::ALL.describe_omitted_loops(configuration, &report.clocks)?);
                report.results
            }
            Err(error) => vec![Outcome::Refused { replies: vec![format!("{error:#}")] }.into(); loops.len()],
        };
        delivery.loops.extend(loops.into_iter().zip(results).map(|(loop_id, result)| LoopResult {
            loop_id,
            name: configuration.get_loop_name(loop_id).to_string(),
            result,
        }));
    }
    Ok(delivery)
}
