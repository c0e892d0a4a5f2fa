//! Sends a batch to the replicas. It sends only commands with an expiry and trips, so it cannot end a trip.

use crate::command_queue::{Batch, Job, JobKind};
use crate::deployment::Deployment;
use anyhow::{Context, Result, ensure};
use quorumloop_client::dispatch::{
    Command, Outcome, Request, ValueFunction, dispatch_commands, dispatch_derived_commands,
};
use quorumloop_client::programs::read_clamping_fields;
use quorumloop_configuration::operators::get_signer_id;
use quorumloop_controller::commands::{CommandState, SignerId};
use quorumloop_controller::{CommandField, CommandValues, LoopTime};
use quorumloop_wire::{LoopId, SecretKey};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Returns `values` as a step with `clamping_fields` gets them. A value without a field stays.
fn clamp_values(values: &CommandValues, clamping_fields: &[CommandField]) -> CommandValues {
    let mut values = values.clone();
    for (value, CommandField { range, .. }) in values.iter_mut().zip(clamping_fields) {
        *value = value.max(*range.start()).min(*range.end());
    }
    values
}

/// The other fields keep the values in force, or else get their defaults.
pub fn merge_setpoint(
    deployment: &Deployment,
    (name, value): (&str, f32),
    clamping_fields: &[CommandField],
    state: &CommandState,
    time: &LoopTime,
) -> Result<CommandValues> {
    ensure!(!state.is_tripped, "the loop is in an operator's trip");
    let program = &deployment.configuration.cluster.program;
    let in_force = state.find_values_in_force(time.get_interval()).map(|values| clamp_values(values, clamping_fields));
    let fields = &program.get_description().command_fields;
    ensure!(fields.iter().any(|field| field.name == name), "the controller has no command field {name}");
    let values = fields.iter().enumerate().map(|(index, field)| {
        let other_value = in_force
            .as_ref()
            .and_then(|values| values.get(index))
            .or(deployment.settings.default_values.get(&field.name));
        let value = if field.name == name { Some(value) } else { other_value.copied() };
        value.with_context(|| format!("[setpoints] lacks {}", field.name))
    });
    let values = values.collect::<Result<CommandValues>>()?;
    ensure!(
        !program.without_warm_up().is_latching_command(&values),
        "these values are a trip, which has its own point"
    );
    Ok(values)
}

/// Fails unless the command in force is the gateway's, and stays in force until its expiry. So no renewal overrides an operator.
pub fn find_renewed_values(signer: SignerId, state: &CommandState, time: &LoopTime) -> Result<CommandValues> {
    let entry = state.find_entry_in_force(time.get_interval()).filter(|entry| entry.signer == signer);
    let (entry, expiry) =
        entry.and_then(|it| Some((it, it.expiry?))).context("the gateway's command is not in force")?;
    ensure!(state.pending.iter().all(|other| other.start > Some(expiry)), "a pending command starts before the expiry");
    Ok(entry.target.values.clone())
}

fn create_value_function(
    deployment: &Arc<Deployment>,
    signer: SignerId,
    job: &Job,
    clamping_fields: Vec<CommandField>,
) -> ValueFunction {
    let Some((point_index, value)) = job.order.as_ref().and_then(|order| Some((order.point_index, order.value?)))
    else {
        return Box::new(move |state, time| {
            Ok(clamp_values(&find_renewed_values(signer, state, time)?, &clamping_fields))
        });
    };
    let deployment = deployment.clone();
    Box::new(move |state, time| {
        merge_setpoint(
            &deployment,
            (&deployment.settings.get_signal(point_index).name, value),
            &clamping_fields,
            state,
            time,
        )
    })
}

/// Returns one outcome per job.
pub fn dispatch_batch(deployment: &Arc<Deployment>, key: &SecretKey, Batch { kind, jobs, .. }: &Batch) -> Vec<Outcome> {
    let mut outcomes = dispatch_jobs(deployment, key, *kind, &Vec::from_iter(jobs), &BTreeMap::new());
    let is_refused = |outcome: &Outcome| *kind != JobKind::Trip && matches!(outcome, Outcome::Refused { .. });
    let refused_jobs = jobs.iter().zip(&outcomes).filter(|(_, outcome)| is_refused(outcome));
    let refused_loops = Vec::from_iter(refused_jobs.filter_map(|(job, _)| deployment.loop_ids[job.loop_index]));
    if refused_loops.is_empty() {
        return outcomes;
    }
    // After a change of its program, a loop clamps the values in force to its new ranges, but refuses them in a new command.
    let clamping_fields = read_clamping_fields(&deployment.configuration, &refused_loops);
    let is_clamped =
        |job: &Job| deployment.loop_ids[job.loop_index].is_some_and(|id| clamping_fields.contains_key(&id));
    let (jobs, refusals): (Vec<_>, Vec<_>) = jobs.iter().zip(&mut outcomes).filter(|(job, _)| is_clamped(job)).unzip();
    if !jobs.is_empty() {
        let later_outcomes = dispatch_jobs(deployment, key, *kind, &jobs, &clamping_fields);
        refusals.into_iter().zip(later_outcomes).for_each(|(refusal, outcome)| *refusal = outcome);
    }
    outcomes
}

fn dispatch_jobs(
    deployment: &Arc<Deployment>,
    key: &SecretKey,
    kind: JobKind,
    all_jobs: &[&Job],
    clamping_fields: &BTreeMap<LoopId, Vec<CommandField>>,
) -> Vec<Outcome> {
    let (configuration, signer) = (&deployment.configuration, get_signer_id(&key.derive_public_key()));
    let jobs = all_jobs.iter().filter_map(|job| Some((deployment.loop_ids[job.loop_index]?, job)));
    let report = if kind == JobKind::Trip {
        dispatch_commands(configuration, key, jobs.map(|(loop_id, _)| (loop_id, Request::Trip)).collect())
    } else {
        let command = Command { duration: Some(deployment.settings.command_duration), ..Command::default() };
        let get_fields = |loop_id| clamping_fields.get(&loop_id).cloned().unwrap_or_default();
        let loops = jobs.map(|(id, job)| (id, create_value_function(deployment, signer, job, get_fields(id))));
        dispatch_derived_commands(configuration, key, &command, loops.collect())
    };
    let (mut results, reason) = match report {
        Ok(report) => (report.results.into_iter(), "the configuration no longer has this loop".into()),
        Err(error) => (Vec::new().into_iter(), format!("{error:#}")),
    };
    let take_outcome = |job: &&Job| {
        let result = deployment.loop_ids[job.loop_index].and_then(|_| results.next());
        result.map_or_else(|| Outcome::Refused { replies: vec![reason.clone()] }, |result| result.outcome)
    };
    all_jobs.iter().map(take_outcome).collect()
}
