//! Takes each shard through its replacements. Every step is a generation of its own, and is signed only once the nodes have
//! shown its condition. The signed file so is the whole progress, and another `apply` goes on from it.

use super::activation::Activation;
use super::distribution::{describe_lack, distribute_file, sort_views};
use super::messages::{GenerationReport, HandoverRequest, Order, split_bytes};
use super::summary::describe_shards;
use super::survey::{NodeView, Survey, fetch_certificates};
use crate::configuration::file::RootTable;
use crate::configuration::list_examples;
use crate::configuration::members::{MemberMove, Replicas};
use crate::configuration::plan::{AppliedTable, Plan};
use crate::file_edits::replace_text;
use crate::management::CLIENT_THREAD_COUNT;
use crate::parallel::map_in_parallel;
use crate::{Configuration, NodeConfiguration, NodeKind};
use anyhow::{Context, Result, bail};
use quorumloop_engine::{JoinEvidence, JoinObstacle, Shard};
use quorumloop_node::CheckpointFile;
use quorumloop_wire::{Keyring, NodeId, QUORUM_SIZE, SecretKey, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long the steps wait without any progress, in addition to [`STEP_PERIOD_COUNT`].
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
const STEP_PERIOD_COUNT: u32 = 300;
/// In one attempt to admit, how often the former members are asked for their certificates.
const EVIDENCE_ROUND_COUNT: usize = 10;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// What the other nodes of a shard hold against one of its members.
pub struct MemberFault {
    pub reason: &'static str,
    /// It has lied, or has other settings, so waiting does not help.
    pub is_lasting: bool,
}

pub type MemberFaults = BTreeMap<(ShardId, NodeId), MemberFault>;
/// The status reports belong to a crate that depends on this one.
pub type FaultLister = fn(&Configuration) -> MemberFaults;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outlook {
    /// Only the operator can remove the obstacle.
    Lasting,
    Transient,
    /// Each change of its text is progress.
    Advancing,
}

/// Why a shard cannot take its next step.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Obstacle(Outlook, String);

/// The answers of the replicas in one poll.
type Reports = BTreeMap<NodeId, GenerationReport>;

pub struct MemberChanges<'a> {
    pub configuration: Configuration,
    replicas: Replicas,
    views: BTreeMap<NodeId, &'a NodeView<'a>>,
    operator_key: &'a SecretKey,
    list_faults: Option<FaultLister>,
    /// No node has the configuration.
    is_dry_run: bool,
    /// The nodes that do not run the newest generation, each with a line for the operator.
    outdated_nodes: BTreeMap<NodeId, String>,
    /// The operator has declared that no device node runs an earlier generation than this.
    device_generation: u32,
}

impl<'a> MemberChanges<'a> {
    /// `survey` is of the nodes of `configuration`.
    pub fn new(
        configuration: Configuration,
        survey: &'a Survey<'a>,
        operator_key: &'a SecretKey,
        list_faults: Option<FaultLister>,
        has_updated_devices: bool,
    ) -> Result<Self> {
        let device_generation = if has_updated_devices { configuration.plan.generation } else { 0 };
        let views = BTreeMap::from_iter(survey.views.iter().map(|view| (view.node.id, view)));
        let mut outdated_nodes = BTreeMap::new();
        // An earlier `apply` may have replaced a member without them.
        for shard in configuration.cluster.shards.iter().filter(|shard| shard.member_generation > device_generation) {
            let devices =
                shard.get_active_devices().flat_map(|device| device.get_nodes()).filter_map(|id| views.get(&id));
            for view in devices.filter(|view| view.find_running_generation() < Some(shard.member_generation)) {
                let line =
                    format!("{} must run this file. If it does or is stopped, pass --devices-updated.", view.node.name);
                outdated_nodes.insert(view.node.id, line);
            }
        }
        Ok(Self {
            replicas: Replicas::new(&RootTable::parse_text(&configuration.text)?, &configuration.plan.node_ids),
            device_generation,
            configuration,
            views,
            operator_key,
            list_faults,
            is_dry_run: false,
            outdated_nodes,
        })
    }

    fn get_name(&self, node_id: NodeId) -> &str {
        &self.configuration.get_node(node_id).name
    }

    fn fetch_reports(&self) -> Reports {
        let views = Vec::from_iter(self.views.values().filter(|it| it.is_running && it.node.kind == NodeKind::Replica));
        let fetch_report = |view: &&&NodeView| Some((view.node.id, view.fetch_report().ok()?));
        map_in_parallel(&views, CLIENT_THREAD_COUNT, fetch_report).into_iter().flatten().collect()
    }

    /// Fails unless `node_id` has answered, and runs the newest generation. `remedy` follows the first of those causes.
    fn get_report<'b>(
        &self,
        reports: &'b Reports,
        node_id: NodeId,
        remedy: &str,
    ) -> Result<&'b GenerationReport, Obstacle> {
        let (name, generation) = (self.get_name(node_id), self.configuration.plan.generation);
        let is_running = self.views.get(&node_id).is_some_and(|view| view.is_running);
        let outlook = if is_running { Outlook::Transient } else { Outlook::Lasting };
        let report =
            reports.get(&node_id).ok_or_else(|| Obstacle(outlook, format!("{name}, which does not answer{remedy}")))?;
        let is_current = self.is_dry_run || report.running_generation == Some(generation);
        is_current
            .then_some(report)
            .ok_or_else(|| Obstacle(outlook, format!("{name}, which does not run generation {generation}")))
    }

    fn get_incoming_report<'b>(&self, reports: &'b Reports, node_id: NodeId) -> Result<&'b GenerationReport, Obstacle> {
        self.get_report(
            reports,
            node_id,
            &format!(". Install its host with {}, and start it", self.configuration.path.display()),
        )
    }

    /// A replacement takes the vote of the outgoing member away, so the other 3 must have theirs.
    fn check_start(&self, step: &MemberMove, reports: &Reports, faults: &MemberFaults) -> Result<(), Obstacle> {
        let mut shard = self.configuration.cluster.get_shard(step.shard_id).clone();
        shard.start_replacement(step.index, step.incoming, 0);
        self.get_incoming_report(reports, step.incoming)?;
        for outgoing in
            shard.replacement.map(|it| it.outgoing).into_iter().filter(|id| !self.replicas.lost_ids.contains(id))
        {
            let name = self.get_name(outgoing);
            self.get_report(
                reports,
                outgoing,
                &format!(". If its host is gone for good, pass --lost {name} without its table"),
            )?;
        }
        for node_id in shard.get_remaining_members() {
            let (name, consequence) = (self.get_name(node_id), "so the loops would stall without the outgoing member");
            if let Some(MemberFault { reason, is_lasting }) = faults.get(&(shard.id, node_id)) {
                let outlook = if *is_lasting { Outlook::Lasting } else { Outlook::Transient };
                return Err(Obstacle(outlook, format!("{name}: {reason}, {consequence}. Repair or replace it first")));
            }
            let report = self.get_report(reports, node_id, &format!(", {consequence}"))?;
            if !report.started_shards.contains(&shard.id) || !report.has_settled(&shard) {
                return Err(Obstacle(
                    Outlook::Transient,
                    format!("{name}, which has not voted and saved since its last change"),
                ));
            }
        }
        self.check_device_nodes(step)
    }

    /// A device node that misses a second replacement has too few members in its file. The table of a replaced replica stays
    /// until all nodes have followed, so a later `apply` also knows of the first.
    fn check_device_nodes(&self, step: &MemberMove) -> Result<(), Obstacle> {
        let Configuration { cluster, nodes, plan, .. } = &self.configuration;
        let shard = cluster.get_shard(step.shard_id);
        let is_former_member = |node: &NodeConfiguration| {
            node.kind == NodeKind::Replica
                && !self.replicas.staying_ids.contains(&node.id)
                && !shard.replicas.contains(&node.id)
        };
        let follows_replacement = shard.member_generation > self.device_generation
            && (plan.is_rebalancing || nodes.iter().any(is_former_member));
        // In the other cases that index already gives the device node no vote.
        let removes_vote = shard.replacement.is_none() && !self.replicas.lost_ids.contains(&shard.replicas[step.index]);
        let is_outdated = |id: &NodeId| self.outdated_nodes.contains_key(id);
        let outdated_id = shard.get_active_devices().flat_map(|it| it.get_nodes()).find(is_outdated);
        match outdated_id.filter(|_| follows_replacement && removes_vote) {
            Some(id) => Err(Obstacle(
                Outlook::Lasting,
                format!(
                    "{}, which must run this file before the next replacement. If it does or is stopped, pass --devices-updated",
                    self.get_name(id)
                ),
            )),
            None => Ok(()),
        }
    }

    /// Returns what each of `node_ids` answers, with the certificates that it has saved afterwards.
    fn collect_answers(&self, node_ids: &BTreeSet<NodeId>, evidence: &mut [(&Shard, JoinEvidence)]) {
        let views = Vec::from_iter(node_ids.iter().filter_map(|id| self.views.get(id)).filter(|view| view.is_running));
        let fetch_acknowledgements = |view: &&&NodeView| {
            let report = view.fetch_report().ok()?;
            view.send_order(&Order::SaveCertificates, self.operator_key).ok()?;
            Some(report.acknowledgements)
        };
        let answers = views.iter().zip(map_in_parallel(&views, CLIENT_THREAD_COUNT, fetch_acknowledgements));
        let (views, acknowledgements): (Vec<&NodeView>, Vec<_>) =
            answers.filter_map(|(&&view, answer)| Some((view, answer?))).unzip();
        let results = fetch_certificates(&views, self.configuration.cluster.get_loop_id_end(), self.operator_key);
        for ((view, acknowledgements), result) in views.iter().zip(acknowledgements).zip(results) {
            let (node_id, Ok(certificates)) = (view.node.id, result) else { continue };
            for (shard, evidence) in &mut *evidence {
                if let Some(acknowledgement) = acknowledgements.get(&shard.id) {
                    evidence.store_answer(node_id, acknowledgement, |loop_id| {
                        certificates.get(&loop_id).map(Vec::as_slice)
                    });
                }
            }
        }
    }

    fn describe_join_obstacle(&self, shard: &Shard, obstacle: JoinObstacle) -> Obstacle {
        let text = match obstacle {
            JoinObstacle::Acknowledgements(node_ids) => {
                let outgoing = shard.replacement.map(|it| it.outgoing).filter(|id| node_ids.contains(id));
                let remedy = outgoing.map(|id| {
                    format!(". If {0} is stopped for good, pass --lost {0} without its table", self.get_name(id))
                });
                let remedy = remedy.unwrap_or(
                    ". If that host is gone for good, keep its table without a `state`, and run `quorumloop replace` for it".into(),
                );
                let names = list_examples(node_ids.iter().map(|&id| self.get_name(id).into()));
                format!("the acknowledgement of {names}, without which two sets of members could decide{remedy}")
            }
            JoinObstacle::Voucher { loop_id, holder } => format!(
                "2 members that have the state of {} which {} has shown, or a later one",
                self.configuration.cluster.get_loop_name(loop_id),
                self.get_name(holder)
            ),
        };
        Obstacle(Outlook::Transient, text)
    }

    /// Gives the incoming member of each of `shards` the certificates of the former ones, once those have acknowledged.
    fn prepare_joins(&self, shards: &[&Shard], reports: &Reports) -> Result<Vec<(ShardId, Result<(), Obstacle>)>> {
        let Configuration { cluster, nodes, .. } = &self.configuration;
        let keys = nodes.iter().filter(|node| node.kind == NodeKind::Replica && !shards.is_empty());
        let keyring =
            &Keyring::new(cluster.id, NodeId::MAX, self.operator_key, keys.map(|node| (node.id, node.public_key)))?;
        let is_lost = |shard: &Shard| shard.replacement.is_some_and(|it| self.replicas.lost_ids.contains(&it.outgoing));
        let mut evidence =
            Vec::from_iter(shards.iter().map(|&it| (it, JoinEvidence::new(cluster, it.id, keyring, is_lost(it)))));
        for _ in 0..EVIDENCE_ROUND_COUNT {
            let open_shards = evidence.iter().filter(|(_, evidence)| evidence.select_certificates().is_err());
            let node_ids =
                BTreeSet::from_iter(open_shards.filter_map(|(shard, _)| shard.find_former_members()).flatten());
            if node_ids.is_empty() {
                break;
            }
            self.collect_answers(&node_ids, &mut evidence);
            std::thread::sleep(POLL_INTERVAL);
        }
        let send_certificates = |(shard, evidence): &(&Shard, JoinEvidence)| {
            let incoming = shard.find_incoming().expect("the shard has a replacement");
            self.get_incoming_report(reports, incoming)?;
            let certificates = evidence.select_certificates().map_err(|it| self.describe_join_obstacle(shard, it))?;
            let file =
                CheckpointFile { generation: shard.member_generation, certificates, ..CheckpointFile::default() };
            let send_chunk = |chunk| {
                self.views[&incoming]
                    .send_order(&Order::StoreCertificates(shard.id, chunk), self.operator_key)
                    .map(drop)
            };
            split_bytes(&file.encode(&cluster.id)).try_for_each(send_chunk).map_err(|error| {
                let reason = format!("{error:#}");
                Obstacle(
                    Outlook::Transient,
                    format!("{}, which has not stored the states: {}", self.get_name(incoming), reason.escape_debug()),
                )
            })
        };
        Ok(shards
            .iter()
            .map(|shard| shard.id)
            .zip(map_in_parallel(&evidence, CLIENT_THREAD_COUNT, send_certificates))
            .collect())
    }

    fn check_end(&self, shard: &Shard, reports: &Reports) -> Result<(), Obstacle> {
        let incoming = shard.find_incoming().expect("the shard has a replacement");
        let (name, report) = (self.get_name(incoming), self.get_incoming_report(reports, incoming)?);
        if !report.started_shards.contains(&shard.id) || !report.has_settled(shard) {
            return Err(Obstacle(
                Outlook::Transient,
                format!("{name}, which does not vote yet, or has not saved its state"),
            ));
        }
        let is_unsettled =
            |&&id: &&NodeId| !self.get_report(reports, id, "").is_ok_and(|report| report.has_settled(shard));
        let unsettled_names = Vec::from_iter(shard.replicas.iter().filter(is_unsettled).map(|&id| self.get_name(id)));
        if shard.replicas.len() - unsettled_names.len() < QUORUM_SIZE {
            return Err(Obstacle(
                Outlook::Transient,
                format!("{}, which have not saved their state", unsettled_names.join(" and ")),
            ));
        }
        match self.views[&incoming].send_request(&HandoverRequest(shard.id)) {
            Ok(None) => Ok(()),
            Ok(Some(task)) => Err(Obstacle(Outlook::Advancing, format!("{name}, which {}", task.escape_debug()))),
            Err(error) => Err(Obstacle(Outlook::Transient, format!("{name}: {}", format!("{error:#}").escape_debug()))),
        }
    }

    /// Returns the next moves, and the members' faults. Of 2 leaving members a faulty one is first, because the other 3 must vote.
    fn plan_moves(&self) -> (Vec<MemberMove>, MemberFaults) {
        let mut moves = self.replicas.plan_moves(&self.configuration.plan);
        let list_faults = self.list_faults.filter(|_| !moves.is_empty());
        let faults = list_faults.map(|list_faults| list_faults(&self.configuration)).unwrap_or_default();
        for step in &mut moves {
            let shard = self.configuration.cluster.get_shard(step.shard_id);
            let is_faulty_and_leaving =
                |id: &NodeId| faults.contains_key(&(shard.id, *id)) && !self.replicas.staying_ids.contains(id);
            if shard.replacement.is_none() && !self.replicas.lost_ids.contains(&shard.replicas[step.index]) {
                step.index = shard.replicas.iter().position(is_faulty_and_leaving).unwrap_or(step.index);
            }
        }
        (moves, faults)
    }

    /// Returns the next generation with a line for each step in it, and the obstacle of each other shard that has a step to take.
    fn plan_steps(&self) -> Result<(Plan, Vec<String>, BTreeMap<ShardId, Obstacle>)> {
        let Configuration { cluster, plan: base, .. } = &self.configuration;
        let (reports, mut results) = (&self.fetch_reports(), BTreeMap::new());
        let (mut moves, ref faults) = self.plan_moves();
        results.extend(moves.iter().map(|step| (step.shard_id, self.check_start(step, reports, faults))));
        let shards =
            cluster.shards.iter().filter(|shard| shard.replacement.is_some() && !results.contains_key(&shard.id));
        let (admitted_shards, waiting_shards): (Vec<_>, Vec<_>) =
            shards.partition(|it| it.replacement.is_some_and(|it| it.is_admitted));
        results.extend(self.prepare_joins(&waiting_shards, reports)?);
        results.extend(admitted_shards.iter().map(|shard| (shard.id, self.check_end(shard, reports))));

        let generation = base.generation.checked_add(1).context("all generations have been used")?;
        let (mut plan, mut steps) =
            (Plan { generation, lineage: base.extend_lineage(), ..Plan::clone(base) }, BTreeMap::<_, Vec<_>>::new());
        moves.retain(|step| results[&step.shard_id].is_ok());
        plan.start_replacements(&moves);
        for descriptor in plan.descriptors.iter_mut().filter(|it| results.get(&it.shard.id).is_some_and(Result::is_ok))
        {
            let shard = &mut descriptor.shard;
            let replacement = shard.replacement.expect("a shard with a step has a replacement");
            let [outgoing, incoming] =
                [replacement.outgoing, shard.replicas[replacement.index]].map(|id| self.get_name(id));
            let step = if shard.member_generation == generation {
                // The remaining members have saved their states, and the incoming one must accept no earlier layout.
                (descriptor.predecessors, descriptor.start_states) = Default::default();
                format!("{outgoing} has left")
            } else if replacement.is_admitted {
                shard.end_replacement();
                format!("{incoming} votes in")
            } else {
                shard.admit_incoming();
                format!("{incoming} joins")
            };
            steps.entry(step).or_default().push(shard.id);
        }
        plan.is_rebalancing &= !self.replicas.list_rounds(&plan).is_empty();
        let lines =
            steps.into_iter().map(|(step, ids)| format!("Generation {generation}: {step} {}.", describe_shards(&ids)));
        Ok((plan, lines.collect(), results.into_iter().filter_map(|(id, result)| Some((id, result.err()?))).collect()))
    }

    /// Signs `plan` into the file, and has the nodes run it.
    fn publish_plan(&mut self, plan: &Plan) -> Result<()> {
        let Configuration { path, text, cluster, .. } = &self.configuration;
        let new_text = AppliedTable::new(plan, &cluster.id, Some(self.operator_key))?.insert_into(text)?;
        let configuration = self.configuration.parse_revision(&new_text)?;
        let mut views = Vec::from_iter(self.views.values().copied());
        sort_views(&mut views, &self.configuration.plan);
        let activation = Activation::check_nodes(&configuration, &views, self.operator_key, false)?;
        if let Some((view, cause)) = activation.list_restarts().next() {
            bail!("{} would have to restart, because {}", view.node.name, cause.escape_debug());
        }
        replace_text(path, text, &new_text)?;
        let file = &configuration.create_applied_file()?;
        let Some(results) = distribute_file(file, &views, self.operator_key, || ()) else {
            replace_text(path, &new_text, text)?;
            bail!("another `apply` has reached the nodes first");
        };
        let failures = views.iter().zip(results).filter_map(|(view, result)| Some((view.node, result.err()?)));
        let mut failures =
            BTreeMap::from_iter(failures.map(|(node, error)| (node.id, describe_lack(node, path, &error))));
        let activation_failures = activation.activate_nodes(file, |view| !failures.contains_key(&view.node.id));
        failures.extend(activation_failures.into_iter().map(|(view, line)| (view.node.id, line)));
        drop(activation);
        (self.configuration, self.outdated_nodes) = (configuration, failures);
        Ok(())
    }

    /// Says for whom the first replacements would wait now.
    pub fn report_obstacles(mut self, output: &mut dyn Write) -> Result<()> {
        self.is_dry_run = true;
        let (reports, (moves, faults)) = (&self.fetch_reports(), &self.plan_moves());
        let obstacles =
            moves.iter().filter_map(|step| Some((step.shard_id, self.check_start(step, reports, faults).err()?)));
        write_obstacles(&obstacles.collect(), output)
    }

    /// Returns true once no shard has a step left, and all nodes run the last.
    pub fn take_steps(&mut self, output: &mut dyn Write) -> Result<bool> {
        let timeout = STEP_TIMEOUT + self.configuration.get_period() * STEP_PERIOD_COUNT;
        let (mut advanced_at, mut reported_at, mut former_tasks) = (Instant::now(), Instant::now(), BTreeMap::new());
        loop {
            let (plan, lines, obstacles) = self.plan_steps()?;
            if !lines.is_empty() {
                self.publish_plan(&plan)?;
                lines.iter().try_for_each(|line| writeln!(output, "{line}"))?;
                (advanced_at, reported_at) = (Instant::now(), Instant::now());
                continue;
            }
            let mut tasks = obstacles.clone();
            tasks.retain(|_, Obstacle(outlook, _)| *outlook == Outlook::Advancing);
            if std::mem::replace(&mut former_tasks, tasks) != former_tasks {
                advanced_at = Instant::now();
            }
            if obstacles.values().all(|it| it.0 == Outlook::Lasting) || advanced_at.elapsed() >= timeout {
                self.outdated_nodes.values().try_for_each(|line| writeln!(output, "{line}"))?;
                return write_obstacles(&obstacles, output)
                    .map(|()| obstacles.is_empty() && self.outdated_nodes.is_empty());
            }
            if reported_at.elapsed() >= PROGRESS_INTERVAL {
                write_obstacles(&obstacles, output)?;
                reported_at = Instant::now();
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

fn write_obstacles(obstacles: &BTreeMap<ShardId, Obstacle>, output: &mut dyn Write) -> Result<()> {
    let mut shards_by_text = BTreeMap::<_, Vec<_>>::new();
    obstacles.iter().for_each(|(&shard_id, Obstacle(_, text))| shards_by_text.entry(text).or_default().push(shard_id));
    for (text, shard_ids) in shards_by_text {
        writeln!(output, "The replacement in {} waits for {text}.", describe_shards(&shard_ids))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::init::{DeploymentParameters, create_deployment};
    use crate::keys::draw_secret_key;
    use quorumloop_controller::Registry;

    #[test]
    fn a_replacement_starts_only_once_each_remaining_member_has_voted_and_saved() {
        let (directory, mut registry) = (tempfile::tempdir().unwrap(), Registry::default());
        quorumloop_inverter::register_controllers(&mut registry);
        let parameters = DeploymentParameters {
            controller: "droop".into(),
            controller_parameters: Default::default(),
            period_us: 2000.0,
            delay_bound_us: 200.0,
            loop_count: 1,
            replicas: (0..5).map(|index| format!("r{index}.invalid")).collect(),
            sites: (0..2).map(|index| ["s", "t"].map(|host| format!("{host}{index}.invalid"))).collect(),
        };
        let configuration = create_deployment(directory.path(), &parameters, &registry).unwrap();
        let (shard, staying_ids) = (
            configuration.cluster.shards[0].clone(),
            Vec::from_iter(configuration.nodes.iter().filter(|it| it.kind == NodeKind::Replica).map(|it| it.id)),
        );
        let incoming = *staying_ids.iter().find(|id| !shard.replicas.contains(id)).unwrap();
        let settled_report = GenerationReport {
            running_generation: Some(configuration.plan.generation),
            started_shards: [shard.id].into(),
            settled_shards: [(shard.id, shard.generation)].into(),
            ..Default::default()
        };
        let settled_reports = Reports::from_iter(staying_ids.iter().map(|&id| (id, settled_report.clone())));
        let changes = MemberChanges {
            configuration,
            replicas: Replicas { staying_ids, lost_ids: BTreeSet::new() },
            views: BTreeMap::new(),
            operator_key: &draw_secret_key().unwrap(),
            list_faults: None,
            is_dry_run: false,
            outdated_nodes: BTreeMap::new(),
            device_generation: 0,
        };
        let step = &MemberMove { shard_id: shard.id, index: 0, incoming };
        let find_obstacle = |reports: &Reports| changes.check_start(step, reports, &MemberFaults::new()).err();
        assert!(find_obstacle(&settled_reports).is_none());

        let unsettled_reports = [
            GenerationReport { settled_shards: BTreeMap::new(), ..settled_report.clone() },
            GenerationReport { settled_shards: [(shard.id, shard.generation + 1)].into(), ..settled_report.clone() },
            GenerationReport { started_shards: BTreeSet::new(), ..settled_report },
        ];
        for (report_index, report) in unsettled_reports.iter().enumerate() {
            for (member_index, &node_id) in shard.replicas.iter().enumerate() {
                let mut reports = settled_reports.clone();
                reports.insert(node_id, report.clone());
                let name = changes.get_name(node_id);
                let text = format!("{name}, which has not voted and saved since its last change");
                let expected = (member_index != step.index).then_some(Obstacle(Outlook::Transient, text));
                assert!(find_obstacle(&reports) == expected, "report_index={report_index}, member={name}");
            }
        }
    }
}
