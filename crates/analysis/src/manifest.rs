//! Everything that is needed to interpret a recording. Nodes and the checker derive the same cluster from it.

use crate::members::{Members, list_members};
use crate::placement::place_scenario_shards;
use crate::recorded_controller::{ControllerMatch, select_named_controller, select_recorded_controller};
use anyhow::{Context, Result, ensure};
use quorumloop_controller::{
    ArtifactHash, Description, ParameterValues, ProfileBuilder, Program, RecordedProgram, Registration, Registry,
};
use quorumloop_engine::{Cluster, DEFAULT_SHARD_SIZE, Device, LOOP_ID_END_MAX, Shard, Sites};
use quorumloop_files::cluster_keys::DEFAULT_CONTROLLER;
use quorumloop_files::recording;
use quorumloop_scenario::{Revision, Scenario};
use quorumloop_wire::{ClusterId, LoopId, NodeId, PublicKey, SecretKey, ShardId, Time};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

const VERSION: u32 = 6;
pub const FILE_NAME: &str = "manifest.json";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Driver {
    Run,
    Simulate,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeKeys {
    #[serde(with = "hex")]
    pub signing_key: [u8; 32],
    #[serde(with = "hex")]
    pub exchange_key: [u8; 32],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u32,
    /// The version of `recording.bin` that the nodes wrote, which a merge does not change. 0 stands for 5 or earlier.
    #[serde(default)]
    pub records_version: u32,
    pub driver: Driver,
    /// The scenario's TOML source.
    pub scenario: String,
    /// Where the scenario's relative paths start.
    pub scenario_directory: PathBuf,
    /// Another controller would re-execute the recorded inputs differently.
    #[serde(with = "hex")]
    pub controller_fingerprint: [u8; 8],
    /// `None` if version 0.1.0 made the recording. Its fingerprints were computed differently.
    pub controller: Option<Description>,
    #[serde(with = "hex")]
    pub cluster_id: ClusterId,
    /// Public keys by node id.
    pub nodes: Vec<NodeKeys>,
    pub shard_count_min: usize,
    /// The most loops per shard. Recordings of version 0.1.0 lack it, and have 64 for any number of loops.
    #[serde(default = "get_default_shard_size")]
    pub shard_size: usize,
    /// What the nodes used, whatever the scenario's default is for the reader. Version 0.1.0 had no sensor delay.
    #[serde(default)]
    pub sensor_delay_ns: Time,
    /// True time minus the monotonic clock, if all nodes share that clock. No injected clock step affects it.
    pub monotonic_offset: Option<Time>,
    /// Blocks have times on their shard's timeline. Those of version 0.1.0 have the wall clock's, which an actuator did
    /// not always use after a step.
    #[serde(default)]
    pub has_timeline: bool,
    /// Those to which a loop can have switched.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub programs: BTreeSet<RecordedProgram>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deployment: Option<Deployment>,
}

fn get_default_shard_size() -> usize {
    DEFAULT_SHARD_SIZE
}

/// What a scenario cannot say about a recording that was merged from deployed nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deployment {
    /// By node id.
    pub node_names: Vec<String>,
    /// Those of all generations, each as it was first described.
    #[serde(deserialize_with = "deserialize_shards")]
    pub shards: Vec<Shard>,
    /// Version 1 has none.
    pub sites: Option<Sites>,
    /// The changes after the oldest generation that a node has recorded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revisions: Vec<Revision>,
    /// The values that differ from the defaults, and the loops that have them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parameters: Vec<(ParameterValues, Vec<LoopId>)>,
    /// Keys that a node had before or after its host was replaced.
    pub alternative_keys: Vec<(NodeId, NodeKeys)>,
    /// When and why the flight recorders saved it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incident: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub damaged_segments: Vec<DamagedSegment>,
}

/// A segment of which records are missing from a merged recording.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedSegment {
    /// Names the file and the damage.
    pub description: String,
    /// Otherwise it only ends early.
    pub is_corrupt: bool,
}

/// Up to version 2, a shard has the fields of its one device.
#[derive(Deserialize)]
struct SingleDeviceShard {
    id: ShardId,
    replicas: Vec<NodeId>,
    #[serde(flatten)]
    device: Device,
}

/// An untagged enum could not read a map with integer keys.
fn deserialize_shards<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Shard>, D::Error> {
    let convert_shard = |value: serde_json::Value| match value.get("devices") {
        Some(_) => Shard::deserialize(value),
        None => SingleDeviceShard::deserialize(value).map(|old| Shard::new(old.id, old.replicas, vec![old.device])),
    };
    Vec::deserialize(deserializer)?.into_iter().map(convert_shard).collect::<Result<_, _>>().map_err(D::Error::custom)
}

impl From<PublicKey> for NodeKeys {
    fn from(key: PublicKey) -> Self {
        Self { signing_key: key.signing, exchange_key: key.exchange }
    }
}

impl From<&NodeKeys> for PublicKey {
    fn from(keys: &NodeKeys) -> Self {
        Self { signing: keys.signing_key, exchange: keys.exchange_key }
    }
}

/// A manifest, interpreted.
#[derive(Clone)]
pub struct Setup {
    pub manifest: Manifest,
    pub scenario: Arc<Scenario>,
    /// With the shards and the loops of all generations.
    pub cluster: Arc<Cluster>,
    pub registration: Registration,
    pub controller_match: ControllerMatch,
    /// The deployed controllers whose steps cannot be executed again, because the reader lacks them.
    pub missing_controllers: BTreeSet<ArtifactHash>,
    pub(crate) revisions: Arc<[Revision]>,
    pub(crate) members: Arc<BTreeMap<ShardId, Members>>,
}

impl Manifest {
    pub fn new(
        driver: Driver,
        scenario: &Scenario,
        cluster_id: ClusterId,
        secret_keys: &[SecretKey],
        shard_count_min: usize,
        monotonic_offset: Option<Time>,
    ) -> Self {
        let nodes = secret_keys.iter().map(|key| key.derive_public_key().into()).collect();
        let programs = scenario.commands.iter().filter_map(|command| command.program.as_ref()).map(|program| {
            let deployed = program.artifact.setup.controller.and_then(|hash| scenario.deployed_controllers.get(&hash));
            RecordedProgram::new(&program.artifact, deployed.unwrap_or(&scenario.registration.program))
        });
        Self {
            version: VERSION,
            records_version: recording::VERSION,
            driver,
            scenario: scenario.text.clone(),
            scenario_directory: scenario.directory.clone(),
            controller_fingerprint: scenario.registration.program.get_fingerprint().to_be_bytes(),
            controller: Some(scenario.registration.program.get_description().clone()),
            cluster_id,
            nodes,
            shard_count_min,
            shard_size: scenario.shard_size,
            sensor_delay_ns: scenario.timing.sensor_delay_ns,
            monotonic_offset,
            has_timeline: true,
            programs: programs.collect(),
            deployment: None,
        }
    }

    pub fn read_from(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let manifest: Self =
            serde_json::from_slice(&bytes).with_context(|| format!("cannot parse {}", path.display()))?;
        let version = manifest.version;
        ensure!((1..=VERSION).contains(&version), "{}: version is {version}, expected 1 to {VERSION}", path.display());
        Ok(manifest)
    }

    /// Version 1 names the controller only in the scenario, which need not name a library's.
    fn find_version_1_controller(&self, registry: &Registry) -> Result<String> {
        let table: toml::Table = self.scenario.parse().context("cannot parse the recorded scenario")?;
        let library_name = registry.get_names().next().filter(|_| registry.get_names().count() == 1);
        Ok(match table.get("controller").and_then(toml::Value::as_str) {
            Some(name) => name,
            None if table.contains_key("controller_library") => {
                library_name.context("the recorded controller is a library, which only --controller-library loads")?
            }
            None => DEFAULT_CONTROLLER,
        }
        .into())
    }

    pub(crate) fn create_cluster(&self, scenario: &Scenario, program: Program, shards: Vec<Shard>) -> Result<Cluster> {
        let public_keys = self.nodes.iter().map(PublicKey::from).collect();
        Ok(Cluster::new(
            self.cluster_id,
            program,
            scenario.timing,
            scenario.mode,
            scenario.candidate_limit,
            shards,
            public_keys,
        )?
        .with_early_votes(scenario.early_votes)
        .with_step_timeout(scenario.step_timeout)
        .with_ride_through(scenario.ride_through))
    }

    pub fn write_to(&self, directory: &Path) -> Result<()> {
        let path = directory.join(FILE_NAME);
        std::fs::write(&path, serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Setup {
    /// Interprets the manifest of a recording, which anyone may have made. It opens no file that the manifest names,
    /// so `registry` must have a controller of the recorded name.
    pub fn new(manifest: Manifest, registry: &Registry) -> Result<Self> {
        let description = match &manifest.controller {
            Some(description) => description,
            None => select_named_controller(registry, &manifest.find_version_1_controller(registry)?)?
                .program
                .get_description(),
        };
        let (registration, controller_match) = select_recorded_controller(
            registry,
            description,
            manifest.controller_fingerprint,
            manifest.records_version,
        )?;
        let scenario = Scenario::parse_recorded(&manifest.scenario, &registration)?;
        Self::from_scenario(manifest, scenario, controller_match, registry)
    }

    /// As [`Self::new`], for the manifest in `directory`.
    pub fn read_from(directory: &Path, registry: &Registry) -> Result<Self> {
        Self::new(Manifest::read_from(directory)?, registry)
    }

    /// Interprets the manifest of a run that this user started. It loads the scenario's library and traces.
    pub fn new_trusted(manifest: Manifest, registry: &Registry) -> Result<Self> {
        let scenario = Scenario::parse_in_directory(
            &manifest.scenario,
            "the recorded scenario",
            &manifest.scenario_directory,
            registry,
        )?;
        let fingerprint = scenario.registration.program.get_fingerprint();
        ensure!(
            fingerprint.to_be_bytes() == manifest.controller_fingerprint,
            "controller {:?} has changed since the run was started: its fingerprint is {fingerprint:016x}, expected {}",
            scenario.controller,
            hex::encode(manifest.controller_fingerprint)
        );
        let deployed = scenario.deployed_controllers.values().map(|program| {
            let mut registration = scenario.registration.clone();
            registration.program = program.clone();
            registration
        });
        let registry = &Registry::default().with_libraries(deployed.collect());
        let setup = Self::from_scenario(manifest, scenario, ControllerMatch::Same, registry)?;
        ensure!(
            setup.missing_controllers.is_empty(),
            "a controller of a [[deploy]] has changed since the run was started"
        );
        Ok(setup)
    }

    /// Returns the shard of a loop that a user has named.
    pub fn get_shard(&self, loop_id: LoopId) -> Result<&Shard> {
        let (first_loop_id, last_loop_id) = (self.cluster.shards[0].loops.start, self.cluster.get_loop_id_end() - 1);
        let shard = self.cluster.find_shard(loop_id);
        ensure!(shard.is_none() || self.cluster.has_loop(loop_id), "loop {loop_id} was removed before the recording");
        shard.with_context(|| {
            format!("loop {loop_id} is not in the recording: expected {first_loop_id} to {last_loop_id}")
        })
    }

    /// Says which steps cannot be executed again, and why.
    pub fn describe_limitation(&self) -> Option<String> {
        let hashes = Vec::from_iter(self.missing_controllers.iter().map(|hash| format!("{hash:.12}"))).join(", ");
        self.controller_match.describe_limitation(&self.scenario.controller).or((!hashes.is_empty()).then(|| {
            format!(
                "Loops can have run the deployed controllers {hashes}, whose steps count as unverified. To execute those again, pass \
                 each file with another --controller-library."
            )
        }))
    }

    pub fn get_node_name(&self, node: NodeId) -> String {
        let name =
            self.manifest.deployment.as_ref().and_then(|deployment| deployment.node_names.get(usize::from(node)));
        name.cloned().unwrap_or_else(|| self.scenario.get_node_name(node))
    }

    /// The keys that `node` had besides the one in the cluster.
    pub fn get_alternative_keys(&self, node: NodeId) -> impl DoubleEndedIterator<Item = &NodeKeys> {
        let keys = self.manifest.deployment.iter().flat_map(|deployment| &deployment.alternative_keys);
        keys.filter(move |(owner, _)| *owner == node).map(|(_, keys)| keys)
    }

    fn from_scenario(
        manifest: Manifest,
        mut scenario: Scenario,
        controller_match: ControllerMatch,
        registry: &Registry,
    ) -> Result<Self> {
        scenario.timing.sensor_delay_ns = manifest.sensor_delay_ns;
        if let (Some(deployment), ControllerMatch::Same) = (&manifest.deployment, controller_match) {
            let mut builder = ProfileBuilder::new(&scenario.registration.program, scenario.timing.period_ns);
            for (values, loop_ids) in &deployment.parameters {
                let is_known = |loop_id| loop_id < &LOOP_ID_END_MAX;
                ensure!(loop_ids.iter().all(is_known), "{FILE_NAME}: the parameters name an invalid loop");
                builder.add_loops(&[values], loop_ids).context(FILE_NAME)?;
            }
            scenario.registration.program = builder.build_program();
        }
        let registration = scenario.registration.clone();
        ensure!(manifest.shard_count_min > 0, "{FILE_NAME}: shard_count_min is 0, expected at least 1");
        ensure!(manifest.shard_size > 0, "{FILE_NAME}: shard_size is 0, expected at least 1");
        let (shards, revisions) = match &manifest.deployment {
            Some(deployment) => (deployment.shards.clone(), deployment.revisions.clone()),
            None => place_scenario_shards(&scenario, manifest.shard_size, manifest.shard_count_min)?,
        };
        ensure!(
            shards.iter().map(|shard| shard.loops.len()).sum::<usize>() == scenario.loop_count,
            "{FILE_NAME}: the shards do not hold the loops in order"
        );
        let program =
            &registration.program.with_isolation(scenario.isolate_steps || registration.program.is_isolated());
        let program = if manifest.deployment.is_some() { program.clone() } else { program.with_demonstration() };
        let cluster = manifest.create_cluster(&scenario, program.without_artifacts(), shards)?;
        let programs = manifest.programs.iter().filter(|_| controller_match == ControllerMatch::Same);
        let missing_controllers = cluster.program.add_recorded_programs(programs, registry);
        let cluster = match manifest.deployment.as_ref().and_then(|deployment| deployment.sites.clone()) {
            Some(sites) => {
                let has_same_loops = sites
                    .get_names()
                    .map(|(loop_id, _)| loop_id)
                    .eq(cluster.shards.iter().flat_map(|shard| shard.loops.clone()));
                ensure!(has_same_loops, "{FILE_NAME}: the sites do not hold the loops in order");
                cluster.with_sites(sites)
            }
            None => cluster,
        };
        let members = list_members(&cluster, &revisions).context(FILE_NAME)?.into();
        let (scenario, cluster, revisions) = (scenario.into(), cluster.into(), revisions.into());
        let setup = Self {
            manifest,
            scenario,
            cluster,
            registration,
            controller_match,
            missing_controllers,
            revisions,
            members,
        };
        setup.check_revisions().map(|()| setup)
    }
}
