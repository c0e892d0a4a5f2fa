//! The descriptors of all shards, and the table `applied` in which the configuration file has them, signed.

use super::lineage::Lineage;
use super::start_state::StartState;
use anyhow::{Context, Result, ensure};
use quorumloop_controller::{ControllerIdentity, ControllerRevision, Program};
use quorumloop_engine::{CHECKPOINT_VERSION, Layout, Predecessor, Shard, Sites, Timing, hash_state};
use quorumloop_wire::{ClusterId, Digest, Keyring, LoopId, NodeId, PublicKey, SecretKey, ShardId, Time, VerifyingKey};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use toml_edit::DocumentMut;

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop descriptor 1";
const TABLE_KEY: &str = "applied";
const TABLE_COMMENT: &str = "# `quorumloop apply` writes and signs this table. Never edit it.";

/// What a shard's loops execute, and when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardProgram {
    pub checkpoint_version: u32,
    pub controller: ControllerIdentity,
    pub state_size: usize,
    pub period_ns: Time,
    pub delay_bound_ns: Time,
    pub sensor_delay_ns: Time,
}

impl ShardProgram {
    pub fn new(program: &Program, Timing { period_ns, delay_bound_ns, sensor_delay_ns }: Timing) -> Self {
        let (controller, state_size) = (program.get_identity(), program.get_state_size());
        Self {
            checkpoint_version: CHECKPOINT_VERSION,
            controller,
            state_size,
            period_ns,
            delay_bound_ns,
            sensor_delay_ns,
        }
    }

    pub fn get_timing(&self) -> Timing {
        Timing { period_ns: self.period_ns, delay_bound_ns: self.delay_bound_ns, sensor_delay_ns: self.sensor_delay_ns }
    }
}

/// All that the nodes of one shard must agree on, apart from keys and addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descriptor {
    /// With its id, its generation, its members and their ports.
    pub shard: Shard,
    /// The bound names of its loops, masked ones included.
    pub sites: Sites,
    pub program: ShardProgram,
    /// Kept until a later `apply` finds that 3 members have saved a certificate of each loop under this descriptor.
    pub predecessors: Vec<Predecessor>,
    /// The loops whose initial state is an operator's trip, because their equipment may have had one.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub initial_trips: BTreeSet<LoopId>,
    /// What its loops start with instead of the controller's initial state. They are kept for as long.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub start_states: BTreeMap<LoopId, StartState>,
    /// The bits of the parameter values that the file gave each masked loop.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub masked_parameters: BTreeMap<LoopId, BTreeMap<String, u64>>,
}

impl Descriptor {
    /// The nodes of this release run a descriptor of checkpoint version 4 with states of the present version. Their files name the
    /// layout of any older certificate.
    fn upgrade_states(&mut self) -> Result<()> {
        let Some(revision) = self.program.controller.revision.filter(|_| self.program.checkpoint_version == 4) else {
            return Ok(());
        };
        for start_state in self.start_states.values_mut() {
            let state = revision.extend_version_4_state(&start_state.decompress_state(self.program.state_size)?);
            *start_state = StartState::compress_state(&state.context("a start state is too short")?)?;
        }
        self.program.checkpoint_version = CHECKPOINT_VERSION;
        self.program.state_size = self.program.state_size.saturating_add(ControllerRevision::VERSION_5_GROWTH);
        Ok(())
    }

    /// Returns the present names of the loops that are not masked.
    pub fn list_sites(&self) -> Sites {
        self.sites.list_present_names([&self.shard].into_iter())
    }

    pub fn get_layout(&self) -> Layout {
        let ShardProgram { checkpoint_version: version, controller, state_size, period_ns, .. } = self.program.clone();
        let shards = vec![(self.shard.loops.clone(), self.shard.replicas.clone())];
        Layout { version, controller, state_size, period_ns, sites: self.sites.clone(), shards }
    }
}

/// The lowest ids that nothing has ever had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextIds {
    pub node: NodeId,
    pub shard: ShardId,
    pub r#loop: LoopId,
}

/// One generation of a deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// 0 is the unsigned plan that follows from a file without the table `applied`.
    pub generation: u32,
    /// Of the rest of the file when it was applied.
    pub source_hash: u64,
    /// By name.
    pub node_ids: BTreeMap<String, NodeId>,
    pub next_ids: NextIds,
    /// Of the parameter values of all loops when the file was applied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parameters_hash: Option<u64>,
    /// Each `SITE/NAME` that a removed loop has had, and that no loop has. See [`Self::find_removed_names`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub removed_names: Option<BTreeSet<String>>,
    /// The id of each renamed loop, by each former `SITE/NAME` that no loop has.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub former_names: BTreeMap<String, LoopId>,
    /// `apply` moves members to the replicas with the fewest shards, until none is left to move.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_rebalancing: bool,
    #[serde(skip)]
    pub lineage: Lineage,
    /// In loop order; never empty.
    #[serde(skip)]
    pub descriptors: Vec<Descriptor>,
}

#[derive(Serialize, Deserialize)]
struct PlanHeader {
    plan: Plan,
    #[serde(with = "hex")]
    descriptors_digest: Vec<u8>,
    #[serde(default, skip_serializing_if = "Lineage::is_empty")]
    lineage: Lineage,
}

/// JSON, with the operator's signature of exactly these bytes. Generation 0 has no signature.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignedJson {
    json: String,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

/// The table `applied`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AppliedTable {
    plan: SignedJson,
    shard: Vec<SignedJson>,
}

/// Signs and verifies with the operator's key. Nothing is valid in another cluster or under another `context`.
#[derive(Clone, Copy)]
pub struct SignatureScope<'a> {
    pub context: &'a [u8],
    pub cluster_id: &'a ClusterId,
}

impl SignatureScope<'_> {
    pub fn create_signer(self, key: &SecretKey) -> Result<impl Fn(&str) -> Vec<u8>> {
        let keyring = Keyring::new(*self.cluster_id, 0, key, [])?;
        Ok(move |text: &str| keyring.sign_bytes(&[self.context, self.cluster_id, text.as_bytes()].concat()).to_vec())
    }

    pub fn create_verifier(self, key: &PublicKey) -> Result<impl Fn(&str, &[u8]) -> bool> {
        let key = VerifyingKey::new(0, key)?;
        Ok(move |text: &str, signature: &[u8]| {
            let bytes = [self.context, self.cluster_id, text.as_bytes()].concat();
            signature.try_into().is_ok_and(|signature| key.verify_signature(&bytes, signature))
        })
    }
}

fn digest_descriptors(descriptors: &[SignedJson]) -> Vec<u8> {
    Digest::compute(&Vec::from_iter(descriptors.iter().map(|descriptor| descriptor.json.as_bytes()))).0.into()
}

impl AppliedTable {
    /// Leaves it unsigned without `operator_key`.
    pub fn new(plan: &Plan, cluster_id: &ClusterId, operator_key: Option<&SecretKey>) -> Result<Self> {
        Self::with_lineage(plan, plan.lineage.clone(), cluster_id, operator_key)
    }

    fn with_lineage(
        plan: &Plan,
        lineage: Lineage,
        cluster_id: &ClusterId,
        operator_key: Option<&SecretKey>,
    ) -> Result<Self> {
        let scope = SignatureScope { context: SIGNATURE_CONTEXT, cluster_id };
        let signer = operator_key.map(|key| scope.create_signer(key)).transpose()?;
        let sign_json =
            |json: String| SignedJson { signature: signer.as_ref().map_or(Vec::new(), |sign| sign(&json)), json };
        let shard = plan.descriptors.iter().map(|descriptor| Ok(sign_json(serde_json::to_string(descriptor)?)));
        let shard = shard.collect::<Result<Vec<_>>>()?;
        let (node_ids, removed_names) = (plan.node_ids.clone(), plan.removed_names.clone());
        let plan = Plan {
            descriptors: Vec::new(),
            node_ids,
            removed_names,
            former_names: plan.former_names.clone(),
            lineage: Lineage::default(),
            ..*plan
        };
        let header = PlanHeader { plan, descriptors_digest: digest_descriptors(&shard), lineage };
        Ok(Self { plan: sign_json(serde_json::to_string(&header)?), shard })
    }

    /// The header has the digest of the descriptors, so one signature covers the table. Those of the descriptors let
    /// each be passed on by itself.
    pub fn verify_signature(&self, cluster_id: &ClusterId, operator_key: &PublicKey) -> Result<()> {
        let verify = SignatureScope { context: SIGNATURE_CONTEXT, cluster_id }.create_verifier(operator_key)?;
        ensure!(
            verify(&self.plan.json, &self.plan.signature),
            "the table `applied` is not signed for this cluster_id and operator_public_key: run `quorumloop apply`"
        );
        Ok(())
    }

    pub fn parse_plan(&self) -> Result<Plan> {
        let parse_tables = || {
            let PlanHeader { mut plan, descriptors_digest, lineage } = serde_json::from_str(&self.plan.json)?;
            plan.lineage = lineage;
            ensure!(descriptors_digest == digest_descriptors(&self.shard), "its descriptors are not those of its plan");
            plan.descriptors = self.shard.iter().map(|it| serde_json::from_str(&it.json)).collect::<Result<_, _>>()?;
            plan.descriptors.iter_mut().try_for_each(Descriptor::upgrade_states)?;
            plan.check_descriptors().map(|()| plan)
        };
        parse_tables().context("the table `applied` is damaged, so delete it and run `quorumloop apply --supersede`")
    }

    /// Returns `text` with this table in place of any that it has.
    pub fn insert_into(&self, text: &str) -> Result<String> {
        let table = toml::to_string(&BTreeMap::from([(TABLE_KEY, self)]))?;
        Ok(format!("{}\n\n{TABLE_COMMENT}\n{table}", remove_applied_table(text)?))
    }
}

/// True if `text` ends with the table that [`AppliedTable::insert_into`] gives generation 0. It parses only that end.
pub fn has_initial_table(text: &str) -> bool {
    let parse_generation = || {
        let mut root: BTreeMap<String, AppliedTable> = toml::from_str(&text[text.rfind(TABLE_COMMENT)?..]).ok()?;
        Some(serde_json::from_str::<PlanHeader>(&root.remove(TABLE_KEY)?.plan.json).ok()?.plan.generation)
    };
    parse_generation() == Some(0)
}

pub(crate) fn remove_applied_table(text: &str) -> Result<String> {
    let mut document: DocumentMut = text.parse()?;
    document.remove(TABLE_KEY);
    Ok(document.to_string().trim_end().into())
}

/// Returns the [`Plan::source_hash`] of the file `text`.
pub fn compute_source_hash(text: &str) -> Result<u64> {
    Ok(hash_state(remove_applied_table(text)?.as_bytes()))
}

/// As [`compute_source_hash`], but no faulty replica can find another text with this result.
pub fn compute_source_digest(text: &str) -> Result<String> {
    Ok(hex::encode(Digest::compute(&[remove_applied_table(text)?.as_bytes()]).0))
}

impl Plan {
    /// Identifies the plan, whoever has signed it, and whichever release has encoded its table.
    pub fn compute_digest(&self) -> String {
        let table = AppliedTable::with_lineage(self, Lineage::default(), &ClusterId::default(), None)
            .expect("a plan has a JSON encoding");
        hex::encode(Digest::compute(&[table.plan.json.as_bytes()]).0)
    }

    /// Returns the lineage of a plan that follows from this one.
    pub fn extend_lineage(&self) -> Lineage {
        let mut lineage = self.lineage.clone();
        lineage.add_ancestor(self.generation, &self.compute_digest());
        lineage
    }

    /// Checks what [`quorumloop_engine::Cluster::new`] does not, and what is used before that.
    fn check_descriptors(&self) -> Result<()> {
        ensure!(!self.descriptors.is_empty(), "it has no descriptor");
        let (node_ids, mut loop_id_end) = (BTreeSet::from_iter(self.node_ids.values()), 0);
        ensure!(node_ids.len() == self.node_ids.len(), "two nodes have the same id");
        for Descriptor { shard, sites, program, predecessors, .. } in &self.descriptors {
            let device_loops = shard.devices.iter().flat_map(|device| device.loops.clone());
            let is_valid = std::mem::replace(&mut loop_id_end, shard.loops.end) <= shard.loops.start
                && sites.get_names().map(|(loop_id, _)| loop_id).eq(shard.loops.clone())
                && device_loops.eq(shard.loops.clone())
                && shard.get_active_loops().next().is_some()
                && shard.get_nodes().all(|node_id| node_ids.contains(&node_id) || !shard.has_active_node(node_id))
                && shard
                    .replacement
                    .is_none_or(|it| node_ids.contains(&it.outgoing) && it.index < shard.replicas.len())
                && predecessors.iter().all(|predecessor| predecessor.layout.period_ns > 0)
                && program == self.get_program();
            ensure!(is_valid, "the descriptor of shard {} is inconsistent", shard.id);
        }
        Ok(())
    }

    /// All shards have the same.
    pub fn get_program(&self) -> &ShardProgram {
        &self.descriptors[0].program
    }

    /// Returns the present names of the loops that are not masked.
    pub fn list_sites(&self) -> Sites {
        self.list_bound_sites().list_present_names(self.descriptors.iter().map(|descriptor| &descriptor.shard))
    }

    /// See [`quorumloop_engine::Cluster::get_bound_sites`].
    pub fn list_bound_sites(&self) -> Sites {
        let names = self.descriptors.iter().flat_map(|descriptor| descriptor.sites.get_names());
        Sites::from_iter(names).with_restore_id(self.get_restore_id())
    }

    /// See [`Sites::get_restore_id`]. All shards have the same.
    pub fn get_restore_id(&self) -> u64 {
        self.descriptors[0].sites.get_restore_id()
    }

    /// Leaves out those that another release has arranged.
    pub(crate) fn list_start_states(&self) -> Result<BTreeMap<LoopId, Vec<u8>>> {
        let descriptors = self.descriptors.iter().filter(|it| it.program.checkpoint_version == CHECKPOINT_VERSION);
        let states = descriptors.flat_map(|descriptor| &descriptor.start_states);
        states.map(|(&loop_id, state)| Ok((loop_id, state.decompress_state(self.get_program().state_size)?))).collect()
    }

    /// Returns `None` if a release that kept no names has removed loops. Any name may then be that of a removed loop.
    pub fn find_removed_names(&self) -> Option<BTreeSet<String>> {
        let has_all_loops = || self.list_sites().get_names().count() == self.next_ids.r#loop as usize;
        self.removed_names.clone().or_else(|| has_all_loops().then(BTreeSet::new))
    }

    /// Returns the newest generation in which a shard has changed.
    pub fn get_shard_generation(&self) -> u32 {
        self.descriptors.iter().map(|descriptor| descriptor.shard.generation).max().unwrap_or(0)
    }

    pub fn find_node_name(&self, node_id: NodeId) -> Option<&str> {
        self.node_ids.iter().find(|&(_, &id)| id == node_id).map(|(name, _)| &**name)
    }
}
