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
    count_stage_sites, fetch_member_status, list_deployed_failures,
};
use quorumloop_client::programs::{ProgramChange, SwitchPlan, change_programs};
use quorumloop_controller::{ArtifactHash, ProgramArtifact, Registry};
use quorumloop_wire::LoopId;
use serde_json::json;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// A status is up to a second old.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Between two attempts to reach the late sites.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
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
    sizes: &'a [StageSize],
    retry: Option<Retry>,
    observation_duration: Duration,
    /// By site, as are the following.
    results: BTreeMap<String, SiteResult>,
    /// The programs to which this run may have switched loops. A site that has needed no switch has an empty entry.
    sent_programs: Mutex<BTreeMap<String, BTreeMap<LoopId, ProgramArtifact>>>,
    /// The sites that have answered without a new fault at the end of an observation.
    passed_names: BTreeSet<String>,
    monitor: Mutex<FaultMonitor>,
    stage_count: usize,
}

/// True if the site has got nothing, and a later attempt may succeed.
fn is_unreached(result: &SiteResult) -> bool {
    result.outcome == SiteOutcome::Unknown
        && result.loops.iter().all(|it| matches!(it.result.outcome, Outcome::Unreachable { .. }))
}

/// True if the site has switched nothing, so that its cause says more than a rollback.
fn is_refused_by_all_loops(result: &SiteResult) -> bool {
    result.outcome == SiteOutcome::Refused && !result.loops.iter().any(|it| it.result.outcome.is_confirmed())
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
        let switches = plan.list_switches().map(|(loop_id, artifact)| (loop_id, artifact.clone()));
        self.sent_programs.lock().entry(member.name.clone()).or_default().extend(switches);
        Ok(plan.send_commands(key, issued_at)?.into_results(loops))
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

    fn can_retry(&self) -> bool {
        self.retry.is_some_and(|retry| !retry.has_expired())
    }

    /// Returns the first new fault of a site that has the controller, if one of `stage` has got it.
    fn observe_sites(&mut self, stage: &[Member]) -> Result<(), String> {
        if stage.iter().all(|member| self.results[&member.name].outcome != SiteOutcome::Confirmed) {
            return Ok(());
        }
        let (members, deadline) = (self.list_confirmed_members(), Instant::now() + self.observation_duration);
        self.poll_sites(members.clone(), deadline)?;
        loop {
            let answering_members = members.iter().filter(|it| self.monitor.lock().has_answered(&it.name));
            self.passed_names.extend(Vec::from_iter(answering_members.map(|it| it.name.clone())));
            let silent_members =
                Vec::from_iter(members.iter().filter(|it| !self.passed_names.contains(&it.name)).cloned());
            // The next site replaces one that has lost its link. Without this bound, all could get the controller unobserved.
            if silent_members.len() <= self.passed_names.len().max(1) {
                return Ok(());
            }
            if !self.can_retry() {
                return Err(format!("{} sites do not answer since their switch", silent_members.len()));
            }
            self.poll_sites(silent_members, deadline)?;
        }
    }

    /// Reads the statuses at least once and until `deadline`, and that of a suspected site until its fault is settled.
    fn poll_sites(&self, mut members: Vec<Member>, deadline: Instant) -> Result<(), String> {
        while !members.is_empty() {
            std::thread::sleep(POLL_INTERVAL);
            for status in fetch_statuses(&members, self.registry) {
                self.monitor.lock().check_status(&status).map_or(Ok(()), |it| Err(format!("{}: {it}", status.name)))?;
            }
            members.retain(|member| Instant::now() < deadline || self.monitor.lock().is_suspected(&member.name));
        }
        Ok(())
    }

    /// Sends to the sites of `queue`, which have just answered, and returns why a stage has failed. The refusal of a late site, which
    /// did not answer at first, fails nothing.
    fn run_stages(&mut self, mut queue: &[Member], is_late: bool) -> Result<(), String> {
        // A late site must not take this command over a later one. Waiting for it would leave the others of its stage unobserved.
        let retry = self.retry.filter(|_| is_late).map(Retry::without_waiting);
        while !queue.is_empty() {
            let count = count_stage_sites(self.sizes, self.members.len(), self.passed_names.len());
            let stage = queue.split_off(..count.min(queue.len())).expect("the count is within the queue");
            self.send_stage(stage, retry);
            let results = stage.iter().map(|member| &self.results[&member.name]);
            // A late site that may have the controller needs the observation that only a confirmed one gets.
            let is_failure = |it: &&SiteResult| !is_unreached(it) && (!is_late || self.may_have_switched(it));
            let mut failures = results.filter(is_failure).filter_map(|it| Some((&it.name, it.cause.as_ref()?)));
            if let Some((name, cause)) = failures.next() {
                return Err(format!("{name}: {cause}"));
            }
            self.observe_sites(stage)?;
        }
        Ok(())
    }

    fn may_have_switched(&self, result: &SiteResult) -> bool {
        self.sent_programs.lock().get(&result.name).is_some_and(|programs| !programs.is_empty())
    }

    /// Gives the sites that no stage has reached their stages as they answer, until `--retry-until`.
    fn run_late_stages(&mut self) -> Result<(), String> {
        loop {
            let members = self.select_members(|_, result| result.is_none_or(is_unreached));
            let mut queue = Vec::new();
            for (member, status) in members.iter().zip(fetch_statuses(&members, self.registry)) {
                let cause = status.cause.unwrap_or_default();
                let result = match status.state {
                    MemberState::Unreachable => Ok(Err(cause)),
                    MemberState::Invalid => Err(anyhow::Error::msg(cause)),
                    MemberState::Degraded | MemberState::Healthy => {
                        self.results.remove(&member.name);
                        queue.push(member.clone());
                        continue;
                    }
                };
                self.results.insert(status.name.clone(), SiteResult::new(status.name, result));
            }
            self.run_stages(&queue, true)?;
            if !self.can_retry() || !self.results.values().any(is_unreached) {
                return Ok(());
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Returns how many loops of the site run the deployed file, or cannot be read.
    fn count_deployed_loops(&self, &Recipient { configuration, loops, .. }: &Recipient) -> usize {
        let count_other_loops =
            |plan: SwitchPlan| plan.list_switches().filter(|(_, it)| it.changes_controller()).count();
        loops.len() - SwitchPlan::new(configuration, loops, self.change).map_or(0, count_other_loops)
    }

    /// Undoes this run's switches. A site is `refused` if its replicas then show no loop with the controller, and otherwise `unknown`.
    fn roll_back_sites(&mut self) {
        let mut programs = std::mem::take(self.sent_programs.get_mut());
        for attempt_number in 1..=ROLLBACK_ATTEMPT_COUNT {
            let remaining_counts = Mutex::new(BTreeMap::new());
            let send_rollback = |recipient @ &Recipient { member, configuration, key, loops, .. }: &Recipient| {
                let change = ProgramChange::Undo(programs[&member.name].clone());
                let report = change_programs(configuration, key, loops, &change, None, |_| ())?;
                let remaining_count = self.count_deployed_loops(recipient);
                remaining_counts.lock().insert(member.name.clone(), remaining_count);
                Ok(report.dispatch)
            };
            let members = self.select_members(|name, _| programs.contains_key(name));
            let retry = self.retry.filter(|_| attempt_number == 1);
            for SiteResult { name, cause, .. } in
                self.request.send_to_members(&members, self.registry, retry, send_rollback)
            {
                let (outcome, cause) = match (cause, remaining_counts.lock().remove(&name).unwrap_or_default()) {
                    (Some(cause), _) => (SiteOutcome::Unknown, format!("the rollback is not confirmed: {cause}")),
                    (None, 0) => {
                        programs.remove(&name);
                        if self.results.get(&name).is_some_and(is_refused_by_all_loops) {
                            continue;
                        }
                        (SiteOutcome::Refused, "rolled back".into())
                    }
                    (None, count) => {
                        let remedy = format!("use `rollback --site {name}` for the switch of an earlier run");
                        (SiteOutcome::Unknown, format!("{count} loops may still run this controller; {remedy}"))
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
        let (results, sent_programs, passed_names, monitor) = Default::default();
        let observation_duration = Duration::from_secs(self.observe_s.into());
        let mut deployment = StagedDeployment {
            request,
            registry,
            change,
            file_hash,
            members,
            sizes: &self.stages,
            retry,
            observation_duration,
            results,
            sent_programs,
            passed_names,
            monitor,
            stage_count: 0,
        };
        let failure = deployment.run_stages(&queue, false).and_then(|()| deployment.run_late_stages()).err();
        if let Some(cause) = &failure {
            print_failure(
                &format!("Stage {} has failed, so the switches of this run are rolled back.", deployment.stage_count),
                std::slice::from_ref(cause),
            );
            deployment.roll_back_sites();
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
