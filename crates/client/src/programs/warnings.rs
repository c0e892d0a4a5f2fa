//! Finds what a switch has meant for a loop besides the change itself: clamped commands, and a controller that has started again.

use crate::artifacts::{DESCRIPTION_COUNT_MAX, DescribeRequest, ProgramDescription, fetch_artifact};
use crate::dispatch::LoopStates;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::send_request;
use quorumloop_controller::commands::{CommandState, Row, Schedule};
use quorumloop_controller::{ArtifactHash, CommandField, LoopTime, ProgramArtifact, Retention};
use quorumloop_wire::{LoopId, NodeId, Period};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the descriptions on which 2 of `replicas` agree.
pub(super) fn read_descriptions(
    configuration: &Arc<Configuration>,
    replicas: &[NodeId],
    hashes: &[ArtifactHash],
) -> Vec<Option<ProgramDescription>> {
    let ((sender, responses), mut earlier_responses) = (channel(), Vec::new());
    for &node_id in replicas {
        // These threads are not joined, so that a replica which does not answer costs no time.
        let (configuration, sender, request) = (configuration.clone(), sender.clone(), DescribeRequest(hashes.into()));
        _ = std::thread::Builder::new().spawn(move || {
            sender.send(send_request(&configuration, configuration.get_node(node_id), &request, REQUEST_TIMEOUT))
        });
    }
    drop(sender);
    for response in responses.into_iter().flatten() {
        if earlier_responses.contains(&response) {
            return response;
        }
        earlier_responses.push(response);
    }
    Vec::new()
}

/// `rows` are those of the loop's schedule. Only the first later row that is clamped is described.
fn describe_clamps(commands: &CommandState, time: &LoopTime, rows: &[Row], fields: &[CommandField]) -> Vec<String> {
    let in_force = commands.find_values_in_force(time.get_interval());
    let pending = commands.pending.iter().map(|entry| ("a pending command", &entry.target.values));
    let overridden = commands.started.iter().map(|entry| &entry.target.values).filter(|&it| Some(it) != in_force);
    let overridden = overridden.map(|values| ("a command to which the loop can return", values));
    let fallbacks = commands.list_entries().filter_map(|entry| Some(("a fallback", &entry.fallback.as_ref()?.values)));
    let is_clamped = |row: &&Row| fields.iter().zip(&row.values).any(|(field, value)| !field.range.contains(value));
    let row = rows.iter().filter(|row| row.time > time.get_interval().earliest).find(is_clamped);
    let others =
        pending.chain(overridden).chain(fallbacks).chain(row.map(|row| ("a row of the schedule", &row.values)));
    let mut texts = Vec::new();
    for (subject, values) in in_force.map(|values| ("the command in force", values)).into_iter().chain(others) {
        for (CommandField { name, range }, value) in
            fields.iter().zip(values).filter(|(it, value)| !it.range.contains(value))
        {
            let (name, minimum, maximum) = (name.escape_debug(), range.start(), range.end());
            texts.push(format!(
                "{subject} is clamped: {name} = {value} is outside the new range of {minimum} to {maximum}"
            ));
        }
    }
    texts
}

/// Each of `switches` has a loop, its new program and the period of the switch. Replicas that do not answer cause no warning.
pub(super) fn list_warnings(
    configuration: &Configuration,
    switches: &[(LoopId, &ProgramArtifact, Period)],
) -> Vec<(LoopId, String)> {
    let loops = Vec::from_iter(switches.iter().map(|switch| switch.0));
    let Ok(states) = LoopStates::read_from_replicas(configuration, &loops) else { return Vec::new() };
    let mut hashes_by_replicas = BTreeMap::<&[NodeId], BTreeSet<ArtifactHash>>::new();
    for &(loop_id, artifact, _) in switches {
        let replicas = configuration.cluster.find_shard(loop_id).map_or(&[][..], |shard| &shard.replicas);
        hashes_by_replicas.entry(replicas).or_default().insert(artifact.compute_hash());
    }
    let (shared_configuration, mut descriptions) = (Arc::new(configuration.clone()), BTreeMap::new());
    for (replicas, hashes) in hashes_by_replicas {
        let hashes = Vec::from_iter(hashes.into_iter().filter(|hash| !descriptions.contains_key(hash)));
        for batch in hashes.chunks(DESCRIPTION_COUNT_MAX) {
            let pairs = batch.iter().zip(read_descriptions(&shared_configuration, replicas, batch));
            descriptions.extend(pairs.filter_map(|(&hash, description)| Some((hash, description?))));
        }
    }
    let (mut warnings, mut schedules) = (Vec::new(), BTreeMap::new());
    for &(loop_id, artifact, period) in switches {
        let Ok((commands, time)) = states.find_state(loop_id) else { continue };
        if artifact.retention == Some(Retention::Commands) && commands.epoch == period {
            let text = "the controller does not convert the loop's state, so it has started from its initial state";
            warnings.push((loop_id, text.into()));
        }
        let fields = descriptions.get(&artifact.compute_hash()).map_or(&[][..], |it| &it.command_fields);
        let read_schedule = |&hash: &ArtifactHash| {
            let replicas = &configuration.cluster.find_shard(loop_id)?.replicas;
            Schedule::decode(&fetch_artifact(configuration, replicas, hash).ok()?).ok()
        };
        let schedule =
            commands.schedule.as_ref().map(|it| &*schedules.entry(it.hash).or_insert_with_key(read_schedule));
        let rows = schedule.and_then(Option::as_ref).map_or(&[][..], Schedule::get_rows);
        warnings.extend(describe_clamps(&commands, &time, rows, fields).into_iter().map(|text| (loop_id, text)));
    }
    warnings
}
