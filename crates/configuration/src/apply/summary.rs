//! Describes the difference between two plans to the operator.

use crate::configuration::list_examples;
use crate::configuration::members::MemberMove;
use crate::configuration::plan::Plan;
use crate::configuration::settings::{Difference, SettingsFile};
use anyhow::Result;
use quorumloop_controller::Retention;
use quorumloop_wire::ShardId;
use std::collections::{BTreeMap, BTreeSet};

/// Returns the names of the loops of `plan` whose ids `other` lacks.
pub fn list_missing_loops(plan: &Plan, other: &Plan) -> Vec<String> {
    let (sites, other_sites) = (plan.list_sites(), other.list_sites());
    sites.get_names().filter(|&(id, _)| other_sites.find_name(id).is_none()).map(|(_, name)| name.to_string()).collect()
}

fn describe_program_changes(base: &Plan, plan: &Plan) -> Vec<String> {
    let (former, program, mut lines) = (base.get_program(), plan.get_program(), Vec::new());
    if former.controller != program.controller {
        lines.push(format!("change the controller from {} to {}", former.controller, program.controller));
    }
    let times = [
        ("period_us", former.period_ns, program.period_ns),
        ("delay_bound_us", former.delay_bound_ns, program.delay_bound_ns),
        ("sensor_delay_us", former.sensor_delay_ns, program.sensor_delay_ns),
    ];
    for (key, former_ns, time_ns) in times.into_iter().filter(|(_, former_ns, time_ns)| former_ns != time_ns) {
        lines.push(format!("change {key} from {} to {}", former_ns as f64 / 1e3, time_ns as f64 / 1e3));
    }
    let predecessors = plan.descriptors.iter().flat_map(|descriptor| &descriptor.predecessors);
    let describe_retention = |retention| match retention {
        Retention::Everything => "keep the former controller's states as they are, unless the controller converts them",
        Retention::Commands => "discard the former controller's states, and keep the commands and the operator's trips",
        Retention::Nothing => "discard the former controller's states and commands, and keep the operator's trips",
    };
    let retentions = BTreeSet::from_iter(predecessors.filter_map(|it| it.retention).map(describe_retention));
    lines.into_iter().chain(retentions.into_iter().map(String::from)).collect()
}

fn describe_shard_changes(base: &Plan, plan: &Plan) -> Vec<String> {
    let mut former_shards: BTreeMap<_, _> = base.descriptors.iter().map(|it| (it.shard.id, &it.shard)).collect();
    let (sites, mut lines) = (plan.list_bound_sites(), Vec::new());
    let names: BTreeMap<_, _> = base.node_ids.iter().chain(&plan.node_ids).map(|(name, &id)| (id, &**name)).collect();
    for shard in plan.descriptors.iter().map(|descriptor| &descriptor.shard) {
        let [first, last] =
            [shard.loops.start, shard.loops.end - 1].map(|id| sites.find_name(id).map(|it| it.to_string()));
        let loops =
            Vec::from_iter(first.iter().chain(last.iter().filter(|_| shard.loops.len() > 1)).cloned()).join(" to ");
        let Some(former) = former_shards.remove(&shard.id) else {
            let members = Vec::from_iter(shard.replicas.iter().map(|id| names[id])).join(", ");
            lines.push(format!("start shard {} with {loops} on {members}", shard.id));
            continue;
        };
        if former.loops != shard.loops {
            lines.push(format!("give shard {} the loops {loops}", shard.id));
        }
    }
    lines.extend(former_shards.keys().map(|id| format!("stop shard {id}")));
    lines
}

/// Returns one line for each change from `base` to `plan`.
pub fn describe_changes(base: &Plan, plan: &Plan) -> Vec<String> {
    let list_nodes = |plan: &Plan, other: &Plan| -> Vec<_> {
        plan.node_ids.keys().filter(|&name| !other.node_ids.contains_key(name)).cloned().collect()
    };
    let (base_sites, sites) = (base.list_sites(), plan.list_sites());
    let renames = base_sites.get_names().filter_map(|(loop_id, former)| {
        sites.find_name(loop_id).filter(|&name| name != former).map(|name| format!("{former} to {name}"))
    });
    let initial_trips = plan.descriptors.iter().flat_map(|it| it.initial_trips.range(base.next_ids.r#loop..));
    let initial_trips = initial_trips.filter_map(|&loop_id| Some(sites.find_name(loop_id)?.to_string()));
    let lists = [
        ("add loops, without a command", list_missing_loops(plan, base)),
        ("start in an operator's trip, because they succeed removed loops", initial_trips.collect()),
        ("remove loops, with their commands and trips", list_missing_loops(base, plan)),
        ("rename loops", renames.collect()),
        ("add nodes", list_nodes(plan, base)),
        ("remove nodes", list_nodes(base, plan)),
    ];
    let lists = lists.into_iter().filter(|(_, names)| !names.is_empty());
    let lines = lists.map(|(change, names)| format!("{change}: {}", list_examples(names.into_iter())));
    lines.chain(describe_program_changes(base, plan)).chain(describe_shard_changes(base, plan)).collect()
}

/// Returns one line for each pair of replicas in each of the `rounds` that follow `plan`, and one for each replacement in progress.
pub fn describe_replacements(plan: &Plan, rounds: &[(Vec<MemberMove>, Plan)]) -> Vec<String> {
    let describe_round = |round: &Plan, is_selected: &dyn Fn(ShardId) -> bool| {
        let mut shards_by_pair = BTreeMap::<_, Vec<_>>::new();
        for shard in round.descriptors.iter().map(|descriptor| &descriptor.shard).filter(|it| is_selected(it.id)) {
            let pair = shard.replacement.map(|it| [it.outgoing, shard.replicas[it.index]]);
            pair.into_iter().for_each(|pair| shards_by_pair.entry(pair).or_default().push(shard.id));
        }
        Vec::from_iter(shards_by_pair.into_iter().map(|(pair, shard_ids)| {
            let [outgoing, incoming] = pair.map(|id| plan.find_node_name(id).unwrap_or_default());
            format!("replace {outgoing} with {incoming} in {}", describe_shards(&shard_ids))
        }))
    };
    let has_move = |moves: &[MemberMove], shard_id| moves.iter().any(|step| step.shard_id == shard_id);
    let is_continued = |shard_id| rounds.first().is_none_or(|(moves, _)| !has_move(moves, shard_id));
    let later_lines = rounds.iter().flat_map(|(moves, round)| describe_round(round, &|id| has_move(moves, id)));
    describe_round(plan, &is_continued).into_iter().chain(later_lines).collect()
}

pub fn describe_shards(shard_ids: &[ShardId]) -> String {
    let noun = if shard_ids.len() == 1 { "shard" } else { "shards" };
    format!("{noun} {}", list_examples(shard_ids.iter().map(ShardId::to_string)))
}

/// Returns one line for each setting outside the descriptors in which `text` differs from one of `former_texts`.
pub fn describe_setting_changes(former_texts: &[String], text: &str) -> Result<BTreeSet<String>> {
    let (file, mut lines) = (SettingsFile::parse_text(text)?, BTreeSet::new());
    for former in BTreeSet::from_iter(former_texts).into_iter().filter_map(|text| SettingsFile::parse_text(text).ok()) {
        let (former_settings, settings) =
            (former.list_unplanned_settings(&file), file.list_unplanned_settings(&former));
        for Difference { name, running, configured } in former_settings.list_differences(&settings) {
            lines.insert(format!("change {name} from {running} to {configured}").replace(char::is_control, " "));
        }
    }
    Ok(lines)
}
