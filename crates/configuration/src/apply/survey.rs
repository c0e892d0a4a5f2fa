//! Finds out which generation the nodes have, and what their replicas have saved.

use super::downloads::{
    READ_LIMITS, compute_plausible_size, download_texts, find_applied_table, read_certificate_chunks, read_chunks,
};
use super::messages::{
    Bytes, ChangeOrder, FILE_SIZE_MAX, GenerationReport, GenerationRequest, Order, SignedChange, SignedOrder,
    Transition, hash_key, read_certificates,
};
use crate::configuration::plan::{Descriptor, Plan};
use crate::configuration::stored::AppliedFile;
use crate::management::{
    CLIENT_THREAD_COUNT, NodeReader, Request, read_from_cluster_nodes, repeat_call_while_busy, send_cluster_request,
};
use crate::parallel::map_in_parallel;
use crate::{NodeConfiguration, NodeKind};
use anyhow::{Context, Result, bail, ensure};
use quorumloop_wire::{ClusterId, LoopId, NodeId, PublicKey, QUORUM_SIZE, SecretKey, ShardId, WEAK_QUORUM_SIZE};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A node synchronizes its disk before it confirms an upload.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub fn send_node_request<R: Request>(
    cluster_id: &ClusterId,
    node: &NodeConfiguration,
    request: &R,
) -> Result<R::Response> {
    repeat_call_while_busy(REQUEST_TIMEOUT, || send_cluster_request(cluster_id, node, 0, request, REQUEST_TIMEOUT))
}

/// Returns the file that `node` runs if `selects_running`, or else its newest one.
pub fn download_text(cluster_id: &ClusterId, node: &NodeConfiguration, selects_running: bool) -> Result<String> {
    read_chunks(selects_running, FILE_SIZE_MAX, |request| send_node_request(cluster_id, node, request))
}

/// Returns the saved certificates of loops below `loop_id_end`, unverified, for each of the replicas `views`.
pub fn fetch_certificates(
    views: &[&NodeView],
    loop_id_end: LoopId,
    operator_key: &SecretKey,
) -> Vec<Result<BTreeMap<LoopId, Vec<u8>>>> {
    let Some(cluster_id) = views.first().map(|view| view.cluster_id) else { return Vec::new() };
    let nodes = Vec::from_iter(views.iter().map(|view| view.node));
    let read_replica =
        |reader: &NodeReader| match views.iter().find(|view| view.node == reader.node && !view.is_running) {
            Some(stopped_view) => read_certificates(&stopped_view.data_directory, cluster_id),
            None => read_certificate_chunks(reader, cluster_id, loop_id_end, operator_key),
        };
    read_from_cluster_nodes(cluster_id, &nodes, |_| 0, READ_LIMITS, read_replica)
}

/// One node of the file, as far as the operator's host can see it.
pub struct NodeView<'a> {
    pub node: &'a NodeConfiguration,
    cluster_id: &'a ClusterId,
    /// The node has answered. Otherwise `report` is from its data directory, if that is on this host.
    pub is_running: bool,
    report: Option<GenerationReport>,
    /// A running replica's newest file, from [`download_texts`].
    text: Option<String>,
    data_directory: PathBuf,
}

impl<'a> NodeView<'a> {
    fn new(node: &'a NodeConfiguration, cluster_id: &'a ClusterId, data_directory: PathBuf) -> Self {
        let mut view = Self { node, cluster_id, is_running: false, report: None, text: None, data_directory };
        view.report = view.fetch_report().ok();
        view.is_running = view.report.is_some();
        view.report = view.report.take().or_else(|| {
            let AppliedFile { plan, .. } = view.download_file().ok()?;
            Some(GenerationReport { generation: plan.generation, digest: plan.compute_digest(), ..Default::default() })
        });
        view
    }

    /// Waits only briefly, because the node is expected to be down.
    pub fn is_answering(node: &NodeConfiguration, cluster_id: &ClusterId) -> bool {
        let send_probe = || send_cluster_request(cluster_id, node, 0, &GenerationRequest, PROBE_TIMEOUT);
        repeat_call_while_busy(REQUEST_TIMEOUT, send_probe).is_ok()
    }

    pub fn send_request<R: Request>(&self, request: &R) -> Result<R::Response> {
        send_node_request(self.cluster_id, self.node, request)
    }

    pub fn send_order(&self, order: &Order, operator_key: &SecretKey) -> Result<BTreeMap<LoopId, Bytes>> {
        self.send_request(&SignedOrder::new(order, self.cluster_id, operator_key)?)
    }

    /// The error of a node that is stopping is an I/O error, as if it had stopped.
    pub fn send_change(&self, order: &ChangeOrder, operator_key: &SecretKey) -> Result<Option<Transition>> {
        match self.send_request(&SignedChange(SignedOrder::new(order, self.cluster_id, operator_key)?))? {
            Some(Transition::Stopping) => {
                Err(std::io::Error::new(std::io::ErrorKind::ConnectionRefused, "it is stopping").into())
            }
            transition => Ok(transition),
        }
    }

    pub fn fetch_report(&self) -> Result<GenerationReport> {
        self.send_request(&GenerationRequest)
    }

    /// As of the survey.
    pub fn find_running_generation(&self) -> Option<u32> {
        self.report.as_ref()?.running_generation
    }

    /// True unless the node shows that it has run no later generation than `generation`. A stopped one may have run any that it has.
    pub fn may_have_run_after(&self, generation: u32) -> bool {
        match self.is_running {
            true => self.find_running_generation() > Some(generation),
            false => self.report.as_ref().is_none_or(|report| report.generation > generation),
        }
    }

    /// A running replica's file is that of the survey.
    pub fn download_file(&self) -> Result<AppliedFile> {
        if !self.is_running {
            return AppliedFile::read_from_directory(&self.data_directory, self.cluster_id).context("it has no file");
        }
        let text = match self.node.kind {
            NodeKind::Replica => self.text.clone().context("it has sent no file that is signed or that a peer has")?,
            _ => download_text(self.cluster_id, self.node, false)?,
        };
        AppliedFile::parse_text(&text)?.context("its file has no table `applied`")
    }

    /// Returns the node's present file, if the key that has signed `own_file` has signed that too.
    pub fn fetch_signed_file(&self, own_file: &AppliedFile) -> Option<AppliedFile> {
        let text = match self.is_running {
            true => read_chunks(false, compute_plausible_size(own_file.text.len()), |it| self.send_request(it)).ok()?,
            false => self.download_file().ok()?.text,
        };
        find_applied_table(&text)?.verify_signature(self.cluster_id, &own_file.operator_public_key).ok()?;
        AppliedFile::parse_text(&text).ok()?
    }
}

pub struct Survey<'a> {
    /// The replicas first.
    pub views: Vec<NodeView<'a>>,
    cluster_id: &'a ClusterId,
    operator_key: PublicKey,
}

impl<'a> Survey<'a> {
    /// It leaves out the lost ones of `nodes`.
    pub fn new(
        nodes: &'a [NodeConfiguration],
        cluster_id: &'a ClusterId,
        operator_key: PublicKey,
        data_directory: &Path,
    ) -> Self {
        let mut nodes = Vec::from_iter(nodes.iter().filter(|node| !node.is_lost()));
        nodes.sort_by_key(|node| (node.kind != NodeKind::Replica, &node.name));
        let create_view =
            |&node: &&'a NodeConfiguration| NodeView::new(node, cluster_id, data_directory.join(&node.name));
        let mut views = map_in_parallel(&nodes, CLIENT_THREAD_COUNT, create_view);
        let replica_views =
            Vec::from_iter(views.iter_mut().filter(|view| view.is_running && view.node.kind == NodeKind::Replica));
        let replicas = Vec::from_iter(replica_views.iter().map(|view| view.node));
        for (view, text) in replica_views.into_iter().zip(download_texts(cluster_id, &operator_key, &replicas, false)) {
            view.text = text;
        }
        Self { views, cluster_id, operator_key }
    }

    pub fn has_report(&self) -> bool {
        self.views.iter().any(|view| view.report.is_some())
    }

    /// Returns the file of each replica that has one. Some settings change without `apply`, so those can differ from the base.
    pub fn download_replica_texts(&self) -> Vec<String> {
        let replicas = Vec::from_iter(self.views.iter().filter(|view| view.node.kind == NodeKind::Replica));
        let download_text = |view: &&NodeView| view.download_file().ok().map(|file| file.text);
        map_in_parallel(&replicas, CLIENT_THREAD_COUNT, download_text).into_iter().flatten().collect()
    }

    /// Returns the nodes that report each plan, by its generation and digest.
    fn group_views(&self) -> BTreeMap<(u32, &str), Vec<&NodeView<'a>>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for view in &self.views {
            view.report.iter().for_each(|it| groups.entry((it.generation, &*it.digest)).or_default().push(view));
        }
        groups
    }

    /// Returns the generation and the digest of each plan that a node reports.
    pub fn list_reported_plans(&self) -> Vec<(u32, &str)> {
        self.group_views().into_keys().collect()
    }

    /// True if the plan with `digest` is of an earlier `generation` than `base`, but has changes that `base` would discard.
    fn is_discarded_by(&self, base: &Plan, base_digest: &str, generation: u32, digest: &str) -> bool {
        let replicas = self.views.iter().filter(|view| view.node.kind == NodeKind::Replica);
        let reports = Vec::from_iter(replicas.filter_map(|view| view.report.as_ref()));
        let is_successor = |report: &&&GenerationReport| {
            let is_ancestor =
                report.generation < base.generation && !base.lineage.excludes_plan(report.generation, &report.digest);
            report.generation >= generation && (report.digest == base_digest || is_ancestor)
        };
        let holder_count = reports.iter().filter(|report| report.digest == digest).count();
        // One replica can keep a change that the others have passed over, or a faulty one can claim that.
        let is_passed_over =
            holder_count < WEAK_QUORUM_SIZE && reports.iter().filter(is_successor).count() >= WEAK_QUORUM_SIZE;
        base.lineage.excludes_plan(generation, digest) && holder_count > 0 && !is_passed_over
    }

    /// Returns the newest plan that a node has, if that is signed and neither `base` nor its ancestor. A signature is proof
    /// enough, so one node suffices. Of two plans of one generation, it is the one that more nodes have.
    pub fn find_rival(&self, base: Option<&AppliedFile>, operator_key: &PublicKey) -> Option<(&str, Plan)> {
        let base = base.map(|file| &file.plan);
        let (base_generation, base_digest) = base.map_or((0, String::new()), |it| (it.generation, it.compute_digest()));
        let is_rival = |generation, digest| match base {
            Some(base) if generation < base_generation => self.is_discarded_by(base, &base_digest, generation, digest),
            _ => digest != base_digest,
        };
        let mut groups = Vec::from_iter(self.group_views());
        groups.retain(|&((generation, digest), _)| generation > 0 && is_rival(generation, digest));
        groups.sort_by_key(|((generation, _), views)| std::cmp::Reverse((*generation, views.len())));
        groups.iter().flat_map(|(key, views)| views.iter().map(move |view| (key, view))).find_map(|(key, view)| {
            let file =
                view.download_file().ok().filter(|it| (it.plan.generation, &*it.plan.compute_digest()) == *key)?;
            file.table.verify_signature(view.cluster_id, operator_key).ok()?;
            Some((&*view.node.name, file.plan))
        })
    }

    /// Returns the file that most of those replicas run which have not reached `generation`, if at least 2 do, with their names.
    pub fn download_earlier_file(&self, generation: u32) -> Option<(AppliedFile, BTreeSet<&str>)> {
        let is_behind = |view: &&NodeView| {
            view.node.kind == NodeKind::Replica && view.find_running_generation().is_some_and(|it| it < generation)
        };
        let behind_replicas = Vec::from_iter(self.views.iter().filter(is_behind).map(|view| view.node));
        if behind_replicas.len() < WEAK_QUORUM_SIZE {
            return None;
        }
        // Those may all be the liars of different shards, so the others are read too, and bound their time and their size.
        let running_views = self.views.iter().filter(|view| view.is_running && view.node.kind == NodeKind::Replica);
        let replicas = Vec::from_iter(running_views.map(|view| view.node));
        let parse_file = |(replica, text): (&&'a NodeConfiguration, Option<String>)| {
            let file = AppliedFile::parse_text(&text?).ok()??;
            (file.plan.generation < generation && behind_replicas.contains(replica)).then_some((&*replica.name, file))
        };
        let texts = download_texts(self.cluster_id, &self.operator_key, &replicas, true);
        let files = Vec::from_iter(replicas.iter().zip(texts).filter_map(parse_file));
        let list_holders = |file: &AppliedFile| {
            BTreeSet::from_iter(files.iter().filter(|(_, other)| other.plan == file.plan).map(|&(name, _)| name))
        };
        let count_copies = |file: &AppliedFile| files.iter().filter(|(_, other)| other.text == file.text).count();
        let (_, file) = files.iter().max_by_key(|(_, file)| (list_holders(file).len(), count_copies(file)))?;
        Some((file.clone(), list_holders(file))).filter(|(_, names)| names.len() >= WEAK_QUORUM_SIZE)
    }

    /// Returns the number of replicas that have lost the table `[[operator]]` with `operator_hash` at a start or a reload.
    pub fn count_revocations(&self, operator_hash: u64) -> usize {
        let replicas = self.views.iter().filter(|view| view.node.kind == NodeKind::Replica);
        replicas.filter(|view| view.report.as_ref().is_some_and(|it| it.revoked_keys.contains(&operator_hash))).count()
    }

    /// Returns the plan that 3 members of each of its shards have. No command can have been confirmed under a later one.
    pub fn find_quorum_plan(&self) -> Option<Plan> {
        self.group_views().into_iter().find_map(|((_, digest), mut views)| {
            views.retain(|view| view.node.kind == NodeKind::Replica);
            // A faulty replica can report a plan of its own.
            let mut files =
                views.iter().filter(|_| views.len() >= QUORUM_SIZE).filter_map(|view| view.download_file().ok());
            let plan = files.find(|file| file.plan.compute_digest() == digest)?.plan;
            plan.has_quorums_in(views.iter().map(|view| &*view.node.name)).then_some(plan)
        })
    }

    /// Returns the plan of generation 0 that most replicas have. Nobody has signed it, so at least 2 must agree.
    pub fn find_initial_plan(&self) -> Result<Plan> {
        let mut groups = Vec::from_iter(self.group_views());
        groups.iter_mut().for_each(|(_, views)| views.retain(|view| view.node.kind == NodeKind::Replica));
        groups.sort_by_key(|(_, views)| std::cmp::Reverse(views.len()));
        let remedy = "Start the replicas with the former file, or pass that with --from";
        let Some(((generation, digest), views)) = groups.first().filter(|(_, views)| views.len() >= WEAK_QUORUM_SIZE)
        else {
            bail!(
                "the file has no table `applied`, and no 2 replicas report the configuration that they have. {remedy}. A \
                 deployment that has never run needs no `apply`"
            );
        };
        ensure!(*generation == 0, "the replicas have generation {generation}, which this operator key has not signed");
        ensure!(groups.get(1).is_none_or(|(_, others)| others.len() < views.len()), "the replicas differ. {remedy}");
        let mut files = views.iter().filter_map(|view| view.download_file().ok());
        let file = files.find(|file| file.plan.compute_digest() == *digest);
        let plan = file.with_context(|| format!("no replica has sent its configuration. {remedy}"))?.plan;
        self.check_device_members(&plan)?;
        Ok(plan)
    }

    /// New replicas that start with the edited file of generation 0 form a deployment of their own, without any command or
    /// trip. Fails if `plan` is theirs: a device node then has members that neither `plan` nor the file has.
    fn check_device_members(&self, plan: &Plan) -> Result<()> {
        let is_known =
            |name: &str| plan.node_ids.contains_key(name) || self.views.iter().any(|it| it.node.name == name);
        for views in self.group_views().into_values() {
            let mut devices = views.into_iter().filter(|view| view.node.kind != NodeKind::Replica);
            let Some((view, file)) = devices.find_map(|view| Some((view, view.download_file().ok()?))) else {
                continue;
            };
            if let Some((name, _)) =
                file.plan.node_ids.iter().find(|&(name, &id)| file.plan.needs_replica(id) && !is_known(name))
            {
                bail!(
                    "{} works with {name}, which the replicas of this file do not know, so they lack the commands and trips. \
                     Pass the file of {name} with --from",
                    view.node.name
                );
            }
        }
        Ok(())
    }

    /// Refuses a file from before a `replace`, which would make a revoked key valid again.
    pub fn check_keys(&self) -> Result<()> {
        let replicas = self.views.iter().filter(|view| view.node.kind == NodeKind::Replica);
        let reports = Vec::from_iter(replicas.filter_map(|view| view.report.as_ref()));
        for NodeView { node, .. } in &self.views {
            let hashes = reports.iter().filter_map(|report| report.key_hashes.get(&node.name));
            ensure!(
                hashes.filter(|&&hash| hash != hash_key(node)).count() < WEAK_QUORUM_SIZE,
                "the replicas have another public_key for {} than this file. If theirs is the newer one, put it into the \
                 file. A new host of a replica needs a new name. After `replace`, first finish that replacement",
                node.name
            );
        }
        Ok(())
    }

    /// Returns the nodes of `plan` that do not answer. While no node runs, that says nothing about any of them.
    pub fn list_stopped_nodes(&self, plan: &Plan) -> BTreeSet<NodeId> {
        let has_running_node = self.views.iter().any(|view| view.is_running);
        let stopped_views = self.views.iter().filter(|view| has_running_node && !view.is_running);
        stopped_views.filter_map(|view| plan.node_ids.get(&view.node.name).copied()).collect()
    }

    /// Returns the shards of `plan` of which 3 members have saved a new certificate for every loop.
    pub fn list_settled_shards(&self, plan: &Plan) -> BTreeSet<ShardId> {
        let reports: BTreeMap<_, _> =
            self.views.iter().filter_map(|view| plan.node_ids.get(&view.node.name).zip(view.report.as_ref())).collect();
        let is_settled = |Descriptor { shard, .. }: &&Descriptor| {
            let reports = shard.replicas.iter().filter_map(|id| reports.get(id));
            reports.filter(|report| report.has_settled(shard)).count() >= QUORUM_SIZE
        };
        plan.descriptors.iter().filter(is_settled).map(|descriptor| descriptor.shard.id).collect()
    }
}
