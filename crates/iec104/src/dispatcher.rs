//! Sends a batch to the replicas. It sends only commands with an expiry and trips, so it cannot end a trip.

use crate::command_queue::{Batch, Job, JobKind};
use crate::deployment::Deployment;
use anyhow::{Context, Result, ensure};
use quorumloop_client::dispatch::{
    Command, Outcome, Request, ValueFunction, dispatch_commands, dispatch_derived_commands,
};
use quorumloop_configuration::operators::get_signer_id;
use quorumloop_controller::commands::{CommandState, SignerId};
use quorumloop_controller::{CommandValues, LoopTime};
use quorumloop_wire::SecretKey;
use std::sync::Arc;

/// The other fields keep the values in force, or else get their defaults.
pub fn merge_setpoint(
    deployment: &Deployment,
    (name, value): (&str, f32),
    state: &CommandState,
    time: &LoopTime,
) -> Result<CommandValues> {
    ensure!(!state.is_tripped, "the loop is in an operator's trip");
    let (program, in_force) =
        (&deployment.configuration.cluster.program, state.find_values_in_force(time.get_interval()));
    let fields = &program.get_description().command_fields;
    ensure!(fields.iter().any(|field| field.name == name), "the controller has no command field {name}");
    let values = fields.iter().enumerate().map(|(index, field)| {
        let other_value =
            in_force.and_then(|values| values.get(index)).or(deployment.settings.default_values.get(&field.name));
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

fn create_value_function(deployment: &Arc<Deployment>, signer: SignerId, job: &Job) -> ValueFunction {
    let Some((point_index, value)) = job.order.as_ref().and_then(|order| Some((order.point_index, order.value?)))
    else {
        return Box::new(move |state, time| find_renewed_values(signer, state, time));
    };
    let deployment = deployment.clone();
    Box::new(move |state, time| {
        merge_setpoint(&deployment, (&deployment.settings.get_signal(point_index).name, value), state, time)
    })
}

/// Returns one outcome per job.
pub fn dispatch_batch(deployment: &Arc<Deployment>, key: &SecretKey, batch: &Batch) -> Vec<Outcome> {
    let (configuration, signer) = (&deployment.configuration, get_signer_id(&key.derive_public_key()));
    let jobs = batch.jobs.iter().filter_map(|job| Some((deployment.loop_ids[job.loop_index]?, job)));
    let report = if batch.kind == JobKind::Trip {
        dispatch_commands(configuration, key, jobs.map(|(loop_id, _)| (loop_id, Request::Trip)).collect())
    } else {
        let command = Command { duration: Some(deployment.settings.command_duration), ..Command::default() };
        let loops = jobs.map(|(loop_id, job)| (loop_id, create_value_function(deployment, signer, job)));
        dispatch_derived_commands(configuration, key, &command, loops.collect())
    };
    let (mut results, reason) = match report {
        Ok(report) => (report.results.into_iter(), "the configuration no longer has this loop".into()),
        Err(error) => (Vec::new().into_iter(), format!("{error:#}")),
    };
    let take_outcome = |job: &Job| {
        let result = deployment.loop_ids[job.loop_index].and_then(|_| results.next());
        result.map_or_else(|| Outcome::Refused { replies: vec![reason.clone()] }, |result| result.outcome)
    };
    batch.jobs.iter().map(take_outcome).collect()
}
