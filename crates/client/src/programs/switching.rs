//! Plans a change for each loop, uploads its artifacts, and sends the commands.

use super::change::{ChangeContext, ProgramChange};
use super::rollback_checks::check_last_changes;
use super::warnings::{list_warnings, read_descriptions};
use crate::artifacts::{ARTIFACT_SIZE_MAX, encode_bundles, fetch_artifact, fetch_programs, upload_to_shards};
use crate::dispatch::{
    DispatchReport, DispatchResult, LoopStates, Outcome, Request, describe_loops, dispatch_delayed_commands,
};
use anyhow::{Context, Result, ensure};
use quorumloop_configuration::{Configuration, FileParameters};
use quorumloop_controller::commands::ProgramOrigin;
use quorumloop_controller::{ArtifactHash, LIBRARY_MAGIC, MODULE_MAGIC, ProgramArtifact};
use quorumloop_engine::Shard;
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, NodeId, QUORUM_SIZE, SecretKey, Time, WEAK_QUORUM_SIZE};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
const SAVE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What [`change_programs`] has done.
pub struct ChangeReport {
    /// Has the results in the order of the loops.
    pub dispatch: DispatchReport,
    /// The loops that already ran what the change asks for.
    pub unchanged_loops: Vec<LoopId>,
    /// What else the switch has meant for a loop, such as a clamped command.
    pub warnings: Vec<(LoopId, String)>,
}

/// What a change does with one loop.
enum LoopPlan {
    Switch { previous_hash: ArtifactHash, artifact: Arc<ProgramArtifact> },
    Unchanged(Outcome),
    Failed(Outcome),
}

impl ChangeReport {
    /// Returns the results of `loops`, each with its warnings.
    pub fn into_results(mut self, loops: &[LoopId]) -> DispatchReport {
        let mut results = BTreeMap::from_iter(loops.iter().copied().zip(&mut self.dispatch.results));
        for (loop_id, text) in self.warnings {
            results.entry(loop_id).and_modify(|result| result.warnings.push(text));
        }
        self.dispatch
    }
}

/// The first step of [`change_programs`], which has sent nothing.
pub struct SwitchPlan<'a> {
    pub(super) configuration: &'a Configuration,
    file: Option<Arc<[u8]>>,
    loops: Vec<(LoopId, LoopPlan)>,
    /// Of the program of each loop that could be read.
    present_hashes: BTreeMap<LoopId, ArtifactHash>,
    /// The same programs.
    pub(super) present_programs: BTreeMap<LoopId, (ProgramOrigin, ProgramArtifact)>,
    /// An operator has asked for it, so even an unchanged loop must refuse an earlier request that still waits for its site.
    withdraws_retries: bool,
}

/// Switches `loops` in one period, unless the replicas of one are slow. After an error, no command has been sent. `note_delay` is
/// called if a replica delays an upload. `issued_at` is that of [`dispatch_delayed_commands`].
pub fn change_programs(
    configuration: &Configuration,
    key: &SecretKey,
    loops: &[LoopId],
    change: &ProgramChange,
    issued_at: Option<Time>,
    note_delay: impl FnOnce(&str),
) -> Result<ChangeReport> {
    let mut plan = SwitchPlan::new(configuration, loops, change)?;
    plan.upload_artifacts(key, note_delay)?;
    plan.send_commands(key, issued_at)
}

fn get_shard(configuration: &Configuration, loop_id: LoopId) -> &Shard {
    configuration.cluster.find_shard(loop_id).expect("LoopStates has checked the loop")
}

/// Returns, by hash and replicas, the programs of `hashes` that those have in memory and that are not the configured ones.
fn prefetch_programs<'a>(
    configuration: &'a Configuration,
    hashes: &BTreeMap<LoopId, ArtifactHash>,
) -> BTreeMap<(ArtifactHash, &'a [NodeId]), Result<ProgramArtifact, String>> {
    let mut hashes_by_replicas = BTreeMap::<&[NodeId], BTreeSet<_>>::new();
    for (&loop_id, &hash) in hashes {
        if ![ArtifactHash::default(), configuration.cluster.program.get_profile(loop_id).program_hash].contains(&hash) {
            hashes_by_replicas.entry(&get_shard(configuration, loop_id).replicas).or_default().insert(hash);
        }
    }
    let programs = hashes_by_replicas.into_iter().flat_map(|(replicas, hashes)| {
        fetch_programs(configuration, replicas, &hashes).into_iter().map(move |(hash, it)| ((hash, replicas), Ok(it)))
    });
    programs.collect()
}

fn create_refusal(error: &anyhow::Error) -> LoopPlan {
    LoopPlan::Failed(Outcome::Refused { replies: vec![format!("{error:#}")] })
}

/// Returns only the reason if 2 of `replies`, which start with their replicas' names, give the same.
fn summarize_replies(replies: &[String]) -> Vec<String> {
    let reasons = replies.iter().filter_map(|reply| Some(reply.split_once(": ")?.1)).filter(|&it| it != "no answer");
    let mut shared =
        reasons.clone().filter(|reason| reasons.clone().filter(|it| it == reason).count() >= WEAK_QUORUM_SIZE);
    shared.next().map_or_else(|| replies.into(), |reason| vec![reason.into()])
}

/// Returns `None` if neither the configuration nor 2 of `replicas` describe the controller of `artifact`.
fn list_parameter_names(
    configuration: &Configuration,
    replicas: &[NodeId],
    artifact: &ProgramArtifact,
) -> Option<Vec<String>> {
    if artifact.setup.controller.is_none() && !configuration.has_placeholder {
        return Some(configuration.cluster.program.get_parameters().iter().map(|it| it.name.clone()).collect());
    }
    let description =
        read_descriptions(&Arc::new(configuration.clone()), replicas, &[artifact.compute_hash()]).pop()??;
    Some(description.parameter_names)
}

/// Returns the file whose values the loops of `replicas` have followed. The workstation's can be outdated, or have unsigned edits.
fn find_followed_file(
    configuration: &Configuration,
    replicas: &[NodeId],
    change: &ProgramChange,
) -> Option<Arc<FileParameters>> {
    if let ProgramChange::FollowFile(former_file) = change {
        return former_file.clone();
    }
    configuration.fetch_running_parameters(replicas).ok().map(Arc::new)
}

fn check_change(change: &ProgramChange) -> Result<()> {
    if let ProgramChange::Deploy { file, .. } = change {
        ensure!(
            [MODULE_MAGIC, LIBRARY_MAGIC].iter().any(|magic| file.starts_with(magic)),
            "the file is neither a WebAssembly module nor a shared library"
        );
        ensure!(file.len() <= ARTIFACT_SIZE_MAX, "the file has over {ARTIFACT_SIZE_MAX} bytes, which is the limit");
    }
    if let ProgramChange::Set(edits) | ProgramChange::Deploy { parameters: edits, .. } = change {
        for (name, value) in edits.iter().filter_map(|(name, &value)| Some((name, value?))) {
            ensure!(value.is_finite(), "{name} = {value} is out of range: expected a finite number");
        }
    }
    Ok(())
}

impl<'a> SwitchPlan<'a> {
    /// Reads the programs of `loops` from their replicas.
    pub fn new(configuration: &'a Configuration, loops: &[LoopId], change: &ProgramChange) -> Result<Self> {
        Self::with_issue_time(configuration, loops, change, read_system_clock().now)
    }

    /// As [`Self::new`], for a command that goes to several sites. A rollback recognizes its switches by `issued_at`.
    pub fn with_issue_time(
        configuration: &'a Configuration,
        loops: &[LoopId],
        change: &ProgramChange,
        issued_at: Time,
    ) -> Result<Self> {
        check_change(change)?;
        let (states, program) = (LoopStates::read_from_replicas(configuration, loops)?, &configuration.cluster.program);
        let file = if let ProgramChange::Deploy { file, .. } = change { Some(file.clone()) } else { None };
        let file_hash = file.as_deref().map(ArtifactHash::compute);
        let present_hashes = loops.iter().filter_map(|&id| Some((id, states.find_state(id).ok()?.0.program.hash)));
        let present_hashes = BTreeMap::from_iter(present_hashes);
        let mut fetched = prefetch_programs(configuration, &present_hashes);
        let defaults = &program.list_defaults();
        let is_following = matches!(change, ProgramChange::FollowFile(_));
        let stated_values = if is_following { configuration.list_stated_parameters()? } else { BTreeMap::new() };
        let (mut present_programs, mut parameter_names) = (BTreeMap::new(), BTreeMap::new());
        let mut followed_files = BTreeMap::new();
        let plan_loop = |&loop_id: &LoopId| {
            let commands = match states.find_state(loop_id) {
                Ok((commands, _)) => commands,
                Err(replies) => return (loop_id, LoopPlan::Failed(Outcome::Unreachable { replies })),
            };
            let (hash, replicas) = (commands.program.hash, &get_shard(configuration, loop_id).replicas[..]);
            let configured = program.create_configured_artifact(loop_id);
            let read_artifact = || match hash {
                _ if hash == ArtifactHash::default() => Ok(ProgramArtifact::default()),
                _ if hash == program.get_profile(loop_id).program_hash => Ok(configured.clone()),
                _ => fetch_artifact(configuration, replicas, hash)
                    .and_then(|bytes| ProgramArtifact::decode(&bytes).context("it is malformed"))
                    .map_err(|error| format!("cannot read the loop's present program: {error:#}")),
            };
            let present = fetched.entry((hash, replicas)).or_insert_with(read_artifact).as_ref();
            let present = present.map_err(|reason| anyhow::Error::msg(reason.clone()));
            let (period, is_saved) =
                (commands.change_period, states.count_saved_programs(loop_id, hash) >= QUORUM_SIZE);
            let create_artifact = |present: &ProgramArtifact| {
                present_programs.insert(loop_id, (commands.program.origin, present.clone()));
                change.check_removed_names(present, || {
                    let list_names = || list_parameter_names(configuration, replicas, present);
                    parameter_names.entry(present.setup.controller).or_insert_with(list_names).clone()
                })?;
                let followed_file = followed_files
                    .entry(replicas)
                    .or_insert_with(|| find_followed_file(configuration, replicas, change));
                let running_file = followed_file.as_ref().filter(|_| !is_following);
                let running = running_file.map(|file| file.by_loop.get(&loop_id).cloned().unwrap_or_default());
                let running = running.as_ref();
                let stated_defaults = followed_file.as_ref().map(|file| file.list_stated_defaults(loop_id));
                let (stated, stated_defaults) =
                    (&stated_values.get(&loop_id).cloned().unwrap_or_default(), stated_defaults.as_ref());
                change.create_artifact(
                    present,
                    ChangeContext { loop_id, stated, defaults, stated_defaults, running, file_hash, issued_at },
                )
            };
            let plan = match present.and_then(create_artifact) {
                Ok(Some(artifact)) => LoopPlan::Switch { previous_hash: hash, artifact: artifact.into() },
                Ok(None) if is_saved => LoopPlan::Unchanged(Outcome::InEffect { period }),
                Ok(None) => LoopPlan::Unchanged(Outcome::Unsaved { period, replies: Vec::new() }),
                Err(error) => create_refusal(&error),
            };
            (loop_id, plan)
        };
        let mut loops = Vec::from_iter(loops.iter().map(plan_loop));
        let programs = present_programs.iter().map(|(&loop_id, (_, artifact))| (loop_id, artifact));
        if matches!(change, ProgramChange::Rollback { is_to_file: false, .. })
            && let Err(error) = check_last_changes(programs, |loops| describe_loops(configuration, loops))
        {
            let switches = loops.iter_mut().filter(|(_, plan)| matches!(plan, LoopPlan::Switch { .. }));
            switches.for_each(|(_, plan)| *plan = create_refusal(&error));
        }
        Ok(Self { configuration, file, loops, present_hashes, present_programs, withdraws_retries: !is_following })
    }

    /// Gives the configured controller to each loop in which the same one is deployed, so that a later change of the file converts
    /// its state. The replicas must be running this configuration.
    pub fn adopt_deployed_controllers(&mut self) {
        let origin = ProgramOrigin::Controller(self.configuration.cluster.program.get_fingerprint());
        for (loop_id, plan) in &mut self.loops {
            let Some((_, present)) = self.present_programs.get(loop_id).filter(|it| it.0 == origin) else { continue };
            let artifact = match plan {
                LoopPlan::Switch { artifact, .. } => artifact.with_adopted_controller(),
                LoopPlan::Unchanged(_) => ProgramArtifact {
                    previous: Some(present.setup.clone()),
                    retention: None,
                    ..present.with_adopted_controller()
                },
                LoopPlan::Failed(_) => continue,
            };
            *plan = LoopPlan::Switch { previous_hash: present.compute_hash(), artifact: artifact.into() };
        }
    }

    /// Returns the present program of each loop that could be read.
    pub fn into_present_programs(self) -> Vec<ProgramArtifact> {
        self.present_programs.into_values().map(|(_, artifact)| artifact).collect()
    }

    pub(super) fn list_loops(&self) -> impl Iterator<Item = LoopId> {
        self.loops.iter().map(|&(loop_id, _)| loop_id)
    }

    /// Lists each loop that the plan switches, with its new program.
    pub fn list_switches(&self) -> impl Iterator<Item = (LoopId, &ProgramArtifact)> {
        self.loops.iter().filter_map(|(loop_id, plan)| match plan {
            LoopPlan::Switch { artifact, .. } => Some((*loop_id, &**artifact)),
            _ => None,
        })
    }

    /// Lists each loop whose change has failed so far.
    pub fn list_failures(&self) -> impl Iterator<Item = (LoopId, &Outcome)> {
        self.loops.iter().filter_map(|(loop_id, plan)| match plan {
            LoopPlan::Failed(outcome) => Some((*loop_id, outcome)),
            _ => None,
        })
    }

    /// Has the replicas validate, compile and save the artifacts. If they refuse the parameters of one loop, no loop is switched.
    pub fn upload_artifacts(&mut self, key: &SecretKey, note_delay: impl FnOnce(&str)) -> Result<()> {
        let (mut note_delay, file) = (Some(note_delay), self.file.clone());
        let mut note_delay = |text: &str| note_delay.take().into_iter().for_each(|note_delay| note_delay(text));
        let mut programs = BTreeMap::<&[NodeId], (&Shard, BTreeMap<ArtifactHash, Vec<u8>>)>::new();
        for (loop_id, artifact) in self.list_switches() {
            let shard = get_shard(self.configuration, loop_id);
            let (_, programs) = programs.entry(&shard.replicas).or_insert((shard, BTreeMap::new()));
            programs.insert(artifact.compute_hash(), artifact.encode());
        }
        let files = Vec::from_iter(programs.values().filter_map(|&(shard, _)| Some((file.clone()?, shard))));
        let mut bundles = Vec::new();
        for (shard, programs) in programs.values() {
            bundles.extend(encode_bundles(programs.values().cloned()).map(|bundle| (bundle.into(), *shard)));
        }
        for uploads in [files, bundles] {
            let results = upload_to_shards(self.configuration, key, &uploads, &mut note_delay)?;
            let failures = uploads.iter().zip(results).filter_map(|((_, shard), result)| Some((*shard, result.err()?)));
            let failures = Vec::from_iter(failures.map(|(shard, replies)| (shard, summarize_replies(&replies))));
            if !failures.is_empty() {
                self.refuse_switches(&failures);
                break;
            }
        }
        Ok(())
    }

    /// Each of `failures` has what the replicas of a shard have said. A refusal of one program in a bundle starts with its hash.
    fn refuse_switches(&mut self, failures: &[(&Shard, Vec<String>)]) {
        for (loop_id, plan) in &mut self.loops {
            let LoopPlan::Switch { artifact, .. } = plan else { continue };
            let replicas = &get_shard(self.configuration, *loop_id).replicas;
            let own_prefix = format!("program {:.12}: ", artifact.compute_hash());
            let mut own_failures = failures.iter().filter(|(shard, _)| shard.replicas == *replicas);
            let replies = own_failures.find_map(|(_, replies)| match &replies[..] {
                [reason] if reason.starts_with("program ") => Some(vec![reason.strip_prefix(&own_prefix)?.into()]),
                _ => Some(replies.clone()),
            });
            let replies = replies
                .unwrap_or_else(|| vec!["it was not sent, because the change is refused for another loop".into()]);
            *plan = LoopPlan::Failed(Outcome::Refused { replies });
        }
    }

    /// A loop that already has the change may have got it only just now, or the replicas that were read first may lag.
    fn wait_for_saves(&mut self) -> Result<()> {
        let deadline = Instant::now() + SAVE_TIMEOUT;
        let is_unsaved = |plan: &LoopPlan| matches!(plan, LoopPlan::Unchanged(Outcome::Unsaved { .. }));
        loop {
            let loops = Vec::from_iter(self.loops.iter().filter(|(_, plan)| is_unsaved(plan)).map(|&(id, _)| id));
            if loops.is_empty() || Instant::now() >= deadline {
                return Ok(());
            }
            std::thread::sleep(SAVE_POLL_INTERVAL);
            let states = LoopStates::read_from_replicas(self.configuration, &loops)?;
            for (loop_id, plan) in &mut self.loops {
                if let LoopPlan::Unchanged(Outcome::Unsaved { period, .. }) = *plan
                    && states.count_saved_programs(*loop_id, self.present_hashes[loop_id]) >= QUORUM_SIZE
                {
                    *plan = LoopPlan::Unchanged(Outcome::InEffect { period });
                }
            }
        }
    }

    /// Call it after [`Self::upload_artifacts`].
    pub fn send_commands(mut self, key: &SecretKey, issued_at: Option<Time>) -> Result<ChangeReport> {
        if !self.withdraws_retries {
            self.wait_for_saves()?;
        }
        let requests = self.loops.iter().filter_map(|(loop_id, plan)| match *plan {
            LoopPlan::Switch { previous_hash: previous, ref artifact } => {
                Some((*loop_id, Request::Switch { hash: artifact.compute_hash(), previous }))
            }
            LoopPlan::Unchanged(_) if self.withdraws_retries => {
                Some((*loop_id, Request::KeepProgram { hash: self.present_hashes[loop_id] }))
            }
            _ => None,
        });
        let requests = Vec::from_iter(requests);
        let sent_loops = Vec::from_iter(requests.iter().map(|&(loop_id, _)| loop_id));
        let mut dispatch = dispatch_delayed_commands(self.configuration, key, requests, issued_at)?;
        let mut sent_results = BTreeMap::from_iter(sent_loops.into_iter().zip(std::mem::take(&mut dispatch.results)));
        let switches = self.list_switches().filter_map(|(id, artifact)| match sent_results[&id].outcome {
            Outcome::InEffect { period } | Outcome::Unsaved { period, .. } => Some((id, artifact, period)),
            _ => None,
        });
        let warnings = list_warnings(self.configuration, &Vec::from_iter(switches));
        let unchanged_loops = self.loops.iter().filter(|(_, plan)| matches!(plan, LoopPlan::Unchanged(_)));
        let unchanged_loops = unchanged_loops.map(|&(loop_id, _)| loop_id).collect();
        let find_result = |(loop_id, plan)| match (sent_results.remove(&loop_id), plan) {
            (None, LoopPlan::Unchanged(outcome) | LoopPlan::Failed(outcome)) => Some(DispatchResult::from(outcome)),
            (result, _) => result,
        };
        dispatch.results = self.loops.into_iter().filter_map(find_result).collect();
        Ok(ChangeReport { dispatch, unchanged_loops, warnings })
    }
}
