//! Loads a schedule into loops, and reads the ones that they have.

use crate::artifacts::{fetch_artifact, upload_with_progress};
use crate::dispatch::{
    DispatchReport, DispatchResult, LoopClocks, LoopStates, Outcome, Request, ScheduleBase, dispatch_delayed_commands,
};
use crate::times::format_timestamp;
use anyhow::{Context, Result, bail};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::operators::get_signer_id;
use quorumloop_controller::commands::{CommandState, Continuation, Schedule, ScheduleState, SignerId};
use quorumloop_controller::{ArtifactHash, CLOCK_TOLERANCE, LoopTime};
use quorumloop_engine::Shard;
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, NodeId, SecretKey, Time};
use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;

/// The rows of the previous schedule are kept from this long before the present, which exceeds the error of the clocks.
const HISTORY_DURATION: Time = 10_000_000_000;

/// A schedule, or why it cannot be read.
type FetchResult = Result<Arc<Schedule>, String>;

/// What 2 replicas report about one loop.
#[derive(Clone, Debug)]
pub struct LoopSchedule {
    /// With the schedule's hash, and the commands that override it.
    pub commands: CommandState,
    /// That of the same state.
    pub time: LoopTime,
    /// The rows, or why they cannot be read. `None` if the loop has no schedule.
    pub schedule: Option<FetchResult>,
    /// Another key's schedule that gives the rows until the first of `schedule`, with its hash.
    pub kept_schedule: Option<(ArtifactHash, FetchResult)>,
}

/// What [`load_schedule`] has done.
pub struct LoadReport {
    /// Has the results in the order of the loops.
    pub dispatch: DispatchReport,
    /// The loops that keep rows of their previous schedule until the first new row.
    pub continued_loops: Vec<LoopId>,
}

/// Fetches each schedule once from the replicas of a shard.
struct ScheduleCache<'a> {
    configuration: &'a Configuration,
    schedules: BTreeMap<(ArtifactHash, &'a [NodeId]), FetchResult>,
}

impl<'a> ScheduleCache<'a> {
    fn fetch_schedule(&mut self, hash: ArtifactHash, shard: &'a Shard) -> FetchResult {
        let fetch =
            || anyhow::Ok(Schedule::decode(&fetch_artifact(self.configuration, &shard.replicas, hash)?)?.into());
        let entry = self.schedules.entry((hash, &shard.replicas));
        entry.or_insert_with(|| fetch().map_err(|error| format!("{error:#}"))).clone()
    }
}

/// True if `time` may not have passed for a loop, whose time can be behind this host's `now`.
fn may_be_ahead(time: Time, now: Time) -> bool {
    now - CLOCK_TOLERANCE < time
}

fn get_shard(configuration: &Configuration, loop_id: LoopId) -> &Shard {
    configuration.cluster.find_shard(loop_id).expect("LoopStates has checked the loop")
}

/// Returns the schedule of each of `loops`, or what its replicas said if no 2 of them agree.
pub fn read_schedules(
    configuration: &Configuration,
    loops: &[LoopId],
) -> Result<Vec<Result<LoopSchedule, Vec<String>>>> {
    let (states, mut cache) = (
        LoopStates::read_from_replicas(configuration, loops)?,
        ScheduleCache { configuration, schedules: BTreeMap::new() },
    );
    let read_schedule = |&loop_id| {
        let (commands, time) = states.find_state(loop_id)?;
        let mut fetch_schedule = |hash| cache.fetch_schedule(hash, get_shard(configuration, loop_id));
        let is_ahead = |state: &&ScheduleState| state.window.kept_until > Some(time.get_interval().earliest);
        let kept = commands.schedule.as_ref().filter(is_ahead).and_then(|state| state.kept);
        Ok(LoopSchedule {
            schedule: commands.schedule.as_ref().map(|state| fetch_schedule(state.hash)),
            kept_schedule: kept.map(|kept| (kept.hash, fetch_schedule(kept.hash))),
            commands,
            time,
        })
    };
    Ok(loops.iter().map(read_schedule).collect())
}

/// Returns the artifact with which `signer` makes `schedule` follow the rows `present` of `state`, and what gives the rows
/// before that artifact's. It includes only rows that `signer` has signed, so that a revocation removes the right ones.
fn plan_continuation(
    schedule: &Schedule,
    signer: SignerId,
    (state, present): (&ScheduleState, &Schedule),
    now: Time,
) -> Result<(Schedule, Continuation)> {
    let present_start = present.get_rows()[0].time;
    let is_kept = state.kept.is_some() && now - HISTORY_DURATION < present_start;
    let continuation = if is_kept { Continuation::Kept } else { Continuation::Nothing };
    if state.signer == signer || schedule.find_preceding_rows(present).is_empty() {
        return Ok((schedule.continue_schedule(present, now - HISTORY_DURATION)?, continuation));
    } else if is_kept && now < present_start {
        bail!("until {} the loop has the schedules of 2 keys, which is the limit", format_timestamp(present_start));
    }
    Ok((schedule.clone(), Continuation::Present))
}

/// Makes `loops` follow `schedule`. Until its first row, each keeps to its previous schedule. After an error, no command has
/// been sent. `note_delay` is called if a replica delays the upload. `issued_at` is that of [`dispatch_delayed_commands`].
pub fn load_schedule(
    configuration: &Configuration,
    key: &SecretKey,
    loops: &[LoopId],
    schedule: &Schedule,
    issued_at: Option<Time>,
    note_delay: impl FnOnce(&str),
) -> Result<LoadReport> {
    let states = LoopStates::read_first_states(configuration, loops)?;
    let (ready_loops, late_loops): (Vec<_>, Vec<_>) = loops.iter().partition(|&&id| states.find_state(id).is_ok());
    if ready_loops.is_empty() || late_loops.is_empty() {
        return load_from_states((configuration, key), (loops, &states), schedule, issued_at, note_delay);
    }
    // A shard that does not answer must not delay the others.
    let load_late_loops = || {
        let states = LoopStates::read_from_replicas(configuration, &late_loops)?;
        load_from_states((configuration, key), (&late_loops, &states), schedule, issued_at, |_| ())
    };
    let (ready_report, late_report) = std::thread::scope(|scope| {
        let late_thread = std::thread::Builder::new().spawn_scoped(scope, load_late_loops)?;
        let report = load_from_states((configuration, key), (&ready_loops, &states), schedule, issued_at, note_delay);
        anyhow::Ok((report, late_thread.join().expect("loading does not panic")))
    })?;
    let (mut merger, mut continued_loops) = (ReportMerger::new(configuration), Vec::new());
    for (loops, report) in [(ready_loops, ready_report), (late_loops, late_report)] {
        continued_loops.extend(report.iter().flat_map(|report| &report.continued_loops));
        merger.add_report(&loops, report.map(|report| report.dispatch));
    }
    continued_loops.sort_unstable();
    Ok(LoadReport { dispatch: merger.create_report(loops), continued_loops })
}

/// Collects the results of loops that have got their requests at different times.
struct ReportMerger {
    results: BTreeMap<LoopId, DispatchResult>,
    clocks: LoopClocks,
}

impl ReportMerger {
    fn new(configuration: &Configuration) -> Self {
        Self { results: BTreeMap::new(), clocks: LoopClocks::new(configuration) }
    }

    /// After an error, nothing has been sent to `loops`.
    fn add_report(&mut self, loops: &[LoopId], report: Result<DispatchReport>) {
        let results = match report {
            Ok(DispatchReport { results, clocks }) => {
                self.clocks.add_responses(clocks);
                results
            }
            Err(error) => vec![Outcome::Unreachable { replies: vec![format!("{error:#}")] }.into(); loops.len()],
        };
        self.results.extend(loops.iter().copied().zip(results));
    }

    fn create_report(self, loops: &[LoopId]) -> DispatchReport {
        DispatchReport { results: loops.iter().map(|id| self.results[id].clone()).collect(), clocks: self.clocks }
    }
}

fn load_from_states(
    (configuration, key): (&Configuration, &SecretKey),
    (loops, states): (&[LoopId], &LoopStates),
    schedule: &Schedule,
    issued_at: Option<Time>,
    note_delay: impl FnOnce(&str),
) -> Result<LoadReport> {
    let now = read_system_clock().now;
    let mut cache = ScheduleCache { configuration, schedules: BTreeMap::new() };
    let (own_hash, first_time) = (ArtifactHash::compute(&schedule.encode()), schedule.get_rows()[0].time);
    let signer = get_signer_id(&key.derive_public_key());
    // By the schedule that is continued, its signer, and whether it keeps another.
    let mut artifacts = BTreeMap::<_, (ArtifactHash, Arc<[u8]>, Continuation)>::new();
    let (mut uploads, mut upload_indexes, mut plans) = (Vec::new(), BTreeMap::new(), Vec::new());
    for &loop_id in loops {
        let shard = get_shard(configuration, loop_id);
        let mut plan_loop = || {
            let (commands, _) = states.find_state(loop_id).map_err(|replies| Outcome::Unreachable { replies })?;
            let continued = commands
                .schedule
                .as_ref()
                .filter(|_| may_be_ahead(first_time, now) && !commands.is_schedule_superseded());
            let mut create_schedule = || {
                let Some(state) = continued else { return Ok((schedule.clone(), Continuation::Nothing)) };
                let rows = cache.fetch_schedule(state.hash, shard).map_err(anyhow::Error::msg);
                rows.and_then(|rows| plan_continuation(schedule, signer, (state, &rows), now))
                    .context("cannot keep the present schedule until the first new row; `schedule clear` removes it")
            };
            let artifact_key = continued.map(|state| (state.hash, state.signer, state.kept.is_some()));
            let (hash, bytes, continuation) = match artifacts.entry(artifact_key) {
                Entry::Occupied(entry) => &*entry.into_mut(),
                Entry::Vacant(entry) => {
                    let (schedule, continuation) =
                        create_schedule().map_err(|error| Outcome::Refused { replies: vec![format!("{error:#}")] })?;
                    let bytes = schedule.encode();
                    entry.insert((ArtifactHash::compute(&bytes), bytes.into(), continuation))
                }
            };
            let is_continued = *hash != own_hash || *continuation != Continuation::Nothing;
            let base = ScheduleBase::new(&commands, is_continued.then_some(first_time));
            base.check_state(&commands).map_err(|error| Outcome::Refused { replies: vec![error.to_string()] })?;
            let upload_index = *upload_indexes.entry((*hash, shard.id)).or_insert_with(|| {
                uploads.push((bytes.clone(), shard));
                uploads.len() - 1
            });
            Ok((Request::LoadSchedule { hash: *hash, base, continuation: *continuation }, is_continued, upload_index))
        };
        plans.push(plan_loop());
    }
    let continued_loops = loops.iter().zip(&plans).filter(|(_, plan)| plan.as_ref().is_ok_and(|plan| plan.1));
    let continued_loops = continued_loops.map(|(&loop_id, _)| loop_id).collect();
    let send_requests = |upload_indexes: BTreeSet<usize>| {
        let planned = loops.iter().zip(&plans).filter_map(|(&id, plan)| Some((id, plan.as_ref().ok()?)));
        let requests =
            planned.filter(|(_, plan)| upload_indexes.contains(&plan.2)).map(|(id, plan)| (id, plan.0.clone()));
        let sent_loops = Vec::from_iter(requests.clone().map(|request| request.0));
        (sent_loops, dispatch_delayed_commands(configuration, key, requests.collect(), issued_at))
    };
    let (mut merger, mut unsent_indexes) = (ReportMerger::new(configuration), BTreeSet::from_iter(0..uploads.len()));
    let upload_results = std::thread::scope(|scope| {
        let mut threads = Vec::new();
        // A shard that waits for its fourth replica must not delay the others. Without a thread, they are sent with the last.
        let results = upload_with_progress(configuration, key, &uploads, note_delay, |indexes| {
            let sent_indexes = BTreeSet::from_iter(indexes.iter().copied());
            if let Ok(thread) = std::thread::Builder::new().spawn_scoped(scope, || send_requests(sent_indexes)) {
                threads.push(thread);
                indexes.iter().for_each(|index| _ = unsent_indexes.remove(index));
            }
        })?;
        unsent_indexes.retain(|&index| results[index].is_ok());
        let last_report = send_requests(unsent_indexes);
        let reports = threads.into_iter().map(|thread| thread.join().expect("dispatching does not panic"));
        reports.chain([last_report]).for_each(|(loops, report)| merger.add_report(&loops, report));
        anyhow::Ok(results)
    })?;
    for (&loop_id, plan) in loops.iter().zip(&plans) {
        let create_refusal = |replies: &Vec<String>| Outcome::Refused {
            replies: [vec!["fewer than 3 replicas have saved it".into()], replies.clone()].concat(),
        };
        let find_refusal = |plan: &(_, _, usize)| upload_results[plan.2].as_ref().err().map(create_refusal);
        let failure = plan.as_ref().map_or_else(|outcome: &Outcome| Some(outcome.clone()), find_refusal);
        merger.results.extend(failure.map(|outcome| (loop_id, outcome.into())));
    }
    Ok(LoadReport { dispatch: merger.create_report(loops), continued_loops })
}
