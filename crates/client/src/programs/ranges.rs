//! Reads the ranges of the command fields, which follow from the program that a loop runs.

use super::warnings::read_descriptions;
use crate::dispatch::LoopStates;
use quorumloop_configuration::Configuration;
use quorumloop_controller::CommandField;
use quorumloop_wire::LoopId;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Returns the command fields of each of `loops` whose step clamps the values in force, if its replicas answer.
pub fn read_clamping_fields(configuration: &Configuration, loops: &[LoopId]) -> BTreeMap<LoopId, Vec<CommandField>> {
    let Ok(states) = LoopStates::read_from_replicas(configuration, loops) else { return BTreeMap::new() };
    let (shared_configuration, mut descriptions) = (Arc::new(configuration.clone()), BTreeMap::new());
    let cluster = &configuration.cluster;
    let find_fields = |&loop_id: &LoopId| {
        let (commands, time) = states.find_state(loop_id).ok()?;
        let (values, hash) = (commands.find_values_in_force(time.get_interval())?, commands.program.hash);
        let fields = if hash == cluster.program.get_profile(loop_id).program_hash {
            cluster.program.get_command_fields(loop_id)
        } else {
            let replicas = &cluster.find_shard(loop_id)?.replicas;
            let read_description = || read_descriptions(&shared_configuration, replicas, &[hash]).pop().flatten();
            &descriptions.entry(hash).or_insert_with(read_description).as_ref()?.command_fields
        };
        let is_clamped = fields.iter().zip(values).any(|(field, value)| !field.range.contains(value));
        is_clamped.then(|| (loop_id, fields.to_vec()))
    };
    loops.iter().filter_map(find_fields).collect()
}
