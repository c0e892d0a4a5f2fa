//! Sends a batch to the replicas. It sends only commands with an expiry and trips, so it cannot end a trip.

use crate::command_queue::{Batch, Job, JobKind, JobResult};
use crate::deployment::Deployment;
use crate::merging::{MergeRequest, MergedCommand};
use parking_lot::Mutex;
use quorumloop_client::dispatch::{
    Derivation, DerivedRequest, Outcome, Request, dispatch_commands, dispatch_derived_commands,
};
use quorumloop_client::programs::read_clamping_fields;
use quorumloop_configuration::operators::get_signer_id;
use quorumloop_controller::CommandField;
use quorumloop_controller::commands::SignerId;
use quorumloop_wire::{LoopId, SecretKey};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The command of a job's last attempt.
type LastAttempt = Arc<Mutex<Option<MergedCommand>>>;

pub fn create_merge_request(deployment: &Deployment, signer: SignerId, batch: &Batch, job: &Job) -> MergeRequest {
    let setpoint = job.order.as_ref().and_then(|order| {
        Some((order.centre_index, deployment.settings.get_signal(order.point_index).name.clone(), order.value?))
    });
    let (previous, connection_flags) = (job.previous.clone(), batch.connection_flags.clone());
    MergeRequest { signer, setpoint, previous, connection_flags, clamping_fields: Vec::new() }
}

fn create_derived_request(
    deployment: Arc<Deployment>,
    job: &Job,
    request: MergeRequest,
    last_attempt: LastAttempt,
) -> DerivedRequest {
    DerivedRequest {
        start_period: job.start_period,
        derive_command: Box::new(move |state, time, step| {
            let Some(command) = request.merge_command(&deployment, state, time, step)? else { return Ok(None) };
            let (values, duration) = (command.values.clone(), command.duration);
            *last_attempt.lock() = Some(command);
            Ok(Some(Derivation { values, duration, is_renewal: request.setpoint.is_none() }))
        }),
    }
}

/// Returns one result per job.
pub fn dispatch_batch(deployment: &Arc<Deployment>, key: &SecretKey, batch: &Batch) -> Vec<JobResult> {
    let Batch { kind, jobs, .. } = batch;
    let mut results = dispatch_jobs(deployment, key, batch, &Vec::from_iter(jobs), &BTreeMap::new());
    let is_refused = |result: &JobResult| *kind != JobKind::Trip && matches!(result.outcome, Outcome::Refused { .. });
    let refused_jobs = jobs.iter().zip(&results).filter(|(_, result)| is_refused(result));
    let refused_loops = Vec::from_iter(refused_jobs.filter_map(|(job, _)| deployment.loop_ids[job.loop_index]));
    if refused_loops.is_empty() {
        return results;
    }
    // After a change of its program, a loop clamps the values in force to its new ranges, but refuses them in a new command.
    let clamping_fields = read_clamping_fields(&deployment.configuration, &refused_loops);
    let is_clamped =
        |job: &Job| deployment.loop_ids[job.loop_index].is_some_and(|id| clamping_fields.contains_key(&id));
    let (jobs, refusals): (Vec<_>, Vec<_>) = jobs.iter().zip(&mut results).filter(|(job, _)| is_clamped(job)).unzip();
    if !jobs.is_empty() {
        let later_results = dispatch_jobs(deployment, key, batch, &jobs, &clamping_fields);
        refusals.into_iter().zip(later_results).for_each(|(refusal, result)| *refusal = result);
    }
    results
}

fn dispatch_jobs(
    deployment: &Arc<Deployment>,
    key: &SecretKey,
    batch: &Batch,
    all_jobs: &[&Job],
    clamping_fields: &BTreeMap<LoopId, Vec<CommandField>>,
) -> Vec<JobResult> {
    let (configuration, signer) = (&deployment.configuration, get_signer_id(&key.derive_public_key()));
    let last_attempts = Vec::from_iter(all_jobs.iter().map(|_| LastAttempt::default()));
    let jobs = all_jobs.iter().zip(&last_attempts);
    let jobs = jobs.filter_map(|(&job, last_attempt)| Some((deployment.loop_ids[job.loop_index]?, job, last_attempt)));
    let report = if batch.kind == JobKind::Trip {
        dispatch_commands(configuration, key, jobs.map(|(loop_id, ..)| (loop_id, Request::Trip)).collect())
    } else {
        let create_request = |(loop_id, job, last_attempt): (LoopId, &Job, &LastAttempt)| {
            let clamping_fields = clamping_fields.get(&loop_id).cloned().unwrap_or_default();
            let request = MergeRequest { clamping_fields, ..create_merge_request(deployment, signer, batch, job) };
            (loop_id, create_derived_request(deployment.clone(), job, request, last_attempt.clone()))
        };
        dispatch_derived_commands(configuration, key, jobs.map(create_request).collect())
    };
    let (mut results, reason) = match report {
        Ok(report) => (report.results.into_iter(), "the configuration no longer has this loop".into()),
        Err(error) => (Vec::new().into_iter(), format!("{error:#}")),
    };
    let take_result = |(job, last_attempt): (&&Job, &LastAttempt)| {
        let result = deployment.loop_ids[job.loop_index].and_then(|_| results.next());
        let outcome = result.map_or_else(|| Outcome::Refused { replies: vec![reason.clone()] }, |it| it.outcome);
        JobResult { outcome, command: last_attempt.lock().take().unwrap_or_default() }
    };
    all_jobs.iter().zip(&last_attempts).map(take_result).collect()
}
