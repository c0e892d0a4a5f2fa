//! `deploy --fleet`, which goes in stages, and rolls all of them back when one fails.

use super::dispatch::RequestArguments;
use super::dispatch_output::{print_failure, print_line};
use super::fleet::{Retry, fetch_statuses, select_members};
use anyhow::Result;
use clap::Args;
use parking_lot::Mutex;
use quorumloop_client::dispatch::{DispatchReport, Outcome};
use quorumloop_client::fleet::{
    FaultMonitor, FleetResults, Member, MemberState, MemberStatus, Recipient, SiteOutcome, SiteResult, StageSize,
    fetch_member_status, list_deployed_failures,
};
use quorumloop_client::programs::{ProgramChange, SwitchPlan, change_programs};
use quorumloop_controller::{ArtifactHash, Registry};
use serde_json::json;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// A status is up to a second old.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The sites that have not confirmed a rollback get it again, up to this many times in all.
const ROLLBACK_ATTEMPT_COUNT: usize = 3;

#[derive(Args)]
pub struct StageArguments {
    /// The sites that have the controller after each stage of a fleet; the rest follow last
    #[arg(long, value_name = "COUNT,...", value_delimiter = ',', default_value = "1,10%", requires = "fleet")]
    stages: Vec<StageSize>,
    /// How long the switched sites must show no new fault after each stage
    #[arg(long, value_name = "SECONDS", default_value_t = 30, requires = "fleet")]
    observe_s: u32,
}

struct StagedDeployment<'a> {
    request: &'a RequestArguments,
    registry: &'a Registry,
    change: &'a ProgramChange,
    file_hash: ArtifactHash,
    members: &'a [Member],
    observation_duration: Duration,
    /// By site, as are the following.
    results: BTreeMap<String, SiteResult>,
    /// The programs to which this run may have switched loops.
    sent_programs: Mutex<BTreeMap<String, BTreeSet<ArtifactHash>>>,
    monitor: Mutex<FaultMonitor>,
    stage_count: usize,
}

/// True if the site has got nothing, and a later attempt may succeed.
fn is_unreached(result: &SiteResult) -> bool {
    result.outcome == SiteOutcome::Unknown
        && result.loops.iter().all(|it| matches!(it.result.outcome, Outcome::Unreachable { .. }))
}

impl StagedDeployment<'_> {
    fn switch_site(
        &self,
        &Recipient { member, configuration, key, loops, issued_at, .. }: &Recipient,
    ) -> Result<DispatchReport> {
        let status = MemberStatus::new(member, Ok(fetch_member_status(configuration.clone())?));
        self.monitor.lock().add_baseline(&status, self.file_hash);
        let mut plan = SwitchPlan::new(configuration, loops, self.change)?;
        plan.upload_artifacts(key, |_| ())?;
        for (_, artifact) in plan.list_switches() {
            self.sent_programs.lock().entry(member.name.clone()).or_default().insert(artifact.compute_hash());
        }
        Ok(plan.send_commands(key, issued_at)?.dispatch)
    }

    fn send_stage(&mut self, members: &[Member], retry: Option<Retry>) {
        self.stage_count += 1;
        print_failure(&format!("Stage {}: deploying to {} sites.", self.stage_count, members.len()), &[]);
        let results = self.request.send_to_members(members, self.registry, retry, |it| self.switch_site(it));
        self.results.extend(results.into_iter().map(|result| (result.name.clone(), result)));
    }

    fn select_members(&self, is_selected: impl Fn(&str, Option<&SiteResult>) -> bool) -> Vec<Member> {
        self.members.iter().filter(|it| is_selected(&it.name, self.results.get(&it.name))).cloned().collect()
    }

    fn list_confirmed_members(&self) -> Vec<Member> {
        self.select_members(|_, result| result.is_some_and(|it| it.outcome == SiteOutcome::Confirmed))
    }

    /// Returns the first new fault of a site that has the controller, if one of `stage` has got it.
    fn observe_sites(&self, stage: &[Member]) -> Result<(), String> {
        let (mut members, deadline) = (self.list_confirmed_members(), Instant::now() + self.observation_duration);
        if stage.iter().all(|member| self.results[&member.name].outcome != SiteOutcome::Confirmed) {
            return Ok(());
        }
        while !members.is_empty() {
            std::thread::sleep(POLL_INTERVAL);
            for status in fetch_statuses(&members, self.registry) {
                self.monitor.lock().check_status(&status).map_or(Ok(()), |it| Err(format!("{}: {it}", status.name)))?;
            }
            members.retain(|member| Instant::now() < deadline || self.monitor.lock().is_suspected(&member.name));
        }
        Ok(())
    }

    /// Returns why a stage has failed. `queue` has the sites that answer. The others follow last, and their refusals fail nothing.
    fn run_stages(&mut self, mut queue: &[Member], sizes: &[StageSize], retry: Option<Retry>) -> Result<(), String> {
        let site_count = queue.len();
        for expected_count in sizes.iter().map(|size| size.count_sites(site_count)).chain([site_count]) {
            // A site that has become unreachable is replaced by the next one.
            loop {
                let count = expected_count.saturating_sub(self.list_confirmed_members().len()).min(queue.len());
                let Some(stage) = queue.split_off(..count).filter(|stage| !stage.is_empty()) else { break };
                self.send_stage(stage, None);
                let mut results = stage.iter().map(|member| &self.results[&member.name]).filter(|it| !is_unreached(it));
                results.try_for_each(|it| {
                    it.cause.as_ref().map_or(Ok(()), |cause| Err(format!("{}: {cause}", it.name)))
                })?;
                self.observe_sites(stage)?;
            }
        }
        let late_members = self.select_members(|_, result| result.is_none_or(is_unreached));
        if late_members.is_empty() {
            return Ok(());
        }
        self.send_stage(&late_members, retry);
        self.observe_sites(&late_members)
    }

    /// Undoes this run's switches. A site that has confirmed that is `refused`, and any other `unknown`.
    fn roll_back_sites(&mut self, retry: Option<Retry>) {
        let mut programs = std::mem::take(self.sent_programs.get_mut());
        for attempt_number in 1..=ROLLBACK_ATTEMPT_COUNT {
            let send_rollback = |&Recipient { member, configuration, key, loops, .. }: &Recipient| {
                let change = ProgramChange::Undo(programs[&member.name].clone());
                Ok(change_programs(configuration, key, loops, &change, None, |_| ())?.dispatch)
            };
            let members = self.select_members(|name, _| programs.contains_key(name));
            let retry = retry.filter(|_| attempt_number == 1);
            for SiteResult { name, cause, .. } in
                self.request.send_to_members(&members, self.registry, retry, send_rollback)
            {
                let (outcome, cause) = match cause {
                    Some(cause) => (SiteOutcome::Unknown, format!("the rollback is not confirmed: {cause}")),
                    None => {
                        programs.remove(&name);
                        (SiteOutcome::Refused, "rolled back".into())
                    }
                };
                self.results.insert(name.clone(), SiteResult { name, outcome, cause: Some(cause), loops: Vec::new() });
            }
        }
    }
}

/// Returns the result of a site that no stage has reached. An earlier run may have given it the controller `file_hash`.
fn create_skipped_result(MemberStatus { name, status, .. }: MemberStatus, file_hash: ArtifactHash) -> SiteResult {
    let (outcome, cause) =
        match status.map(|it| it.programs.iter().any(|group| group.program.file_hash == Some(file_hash))) {
            Some(false) => (SiteOutcome::Refused, "not sent, because a stage has failed"),
            Some(true) => {
                (SiteOutcome::Unknown, "not sent, because a stage has failed; a loop already runs this controller")
            }
            None => (SiteOutcome::Unknown, "not sent, because a stage has failed; it has not answered"),
        };
    SiteResult { name, outcome, cause: Some(cause.into()), loops: Vec::new() }
}

impl StageArguments {
    /// `change` deploys the file `file_hash`.
    pub fn deploy_to_fleet(
        &self,
        request: &RequestArguments,
        directory: &Path,
        (change, file_hash): (&ProgramChange, ArtifactHash),
        registry: &Registry,
    ) -> Result<ExitCode> {
        let (retry, members) = (request.resolve_retry()?, &select_members(directory, &request.targets.sites)?);
        let statuses = fetch_statuses(members, registry);
        // A fault shows best on a site that has none yet, unless an interrupted run has already caused it.
        let mut queue =
            Vec::from_iter(members.iter().zip(&statuses).filter(|(_, it)| it.state >= MemberState::Degraded));
        queue.sort_by_cached_key(|(_, it)| (list_deployed_failures(it, file_hash).is_empty(), Reverse(it.state)));
        let queue = Vec::from_iter(queue.into_iter().map(|(member, _)| member.clone()));
        let (results, sent_programs, monitor) = Default::default();
        let observation_duration = Duration::from_secs(self.observe_s.into());
        let mut deployment = StagedDeployment {
            request,
            registry,
            change,
            file_hash,
            members,
            observation_duration,
            results,
            sent_programs,
            monitor,
            stage_count: 0,
        };
        let failure = deployment.run_stages(&queue, &self.stages, retry).err();
        if let Some(cause) = &failure {
            print_failure(
                &format!("Stage {} has failed, so all stages are rolled back.", deployment.stage_count),
                std::slice::from_ref(cause),
            );
            deployment.roll_back_sites(retry);
        }
        let take_result = |status: MemberStatus| {
            deployment.results.remove(&status.name).unwrap_or_else(|| create_skipped_result(status, file_hash))
        };
        let mut results = FleetResults::new(statuses.into_iter().map(take_result).collect());
        results.is_confirmed &= failure.is_none();
        if request.json {
            let mut object = serde_json::to_value(&results)?;
            object["stage_failure"] = json!(failure);
            print_line(&object.to_string());
        } else {
            print_line(&results.to_string());
        }
        Ok(ExitCode::from(u8::from(!results.is_confirmed)))
    }
}
