//! A validated configuration: the nodes, the sites, and the cluster that its descriptors define.

pub(crate) mod file;
mod flight_recorder;
mod kept_shards;
pub mod layout;
mod lineage;
mod loading;
pub mod members;
mod nodes;
pub(crate) mod parameters;
mod placeholder;
mod placement;
pub mod plan;
pub(crate) mod revision;
pub mod settings;
pub(crate) mod sites;
pub(crate) mod start_state;
pub mod stored;
mod telemetry;

use crate::operators::Operators;
use anyhow::{Context, Result, bail, ensure};
pub(crate) use file::DEFAULT_DATA_DIRECTORY;
use file::RootTable;
pub use file::{NodeKind, ReplicaState};
pub use flight_recorder::{FlightRecorderSettings, TripCondition};
pub(crate) use loading::load_registration;
pub use nodes::NodeConfiguration;
pub(crate) use nodes::{is_valid_name, list_nodes};
pub use placeholder::RunningController;
use plan::{Plan, ShardProgram};
use quorumloop_controller::{Registration, Registry, RideThrough};
use quorumloop_engine::{Cluster, ExecutionMode};
use quorumloop_files::cluster_keys::{convert_candidate_limit, convert_step_timeout};
use quorumloop_files::toml_file::{self, check_range};
use quorumloop_migration::CarryOverLines;
use quorumloop_wire::{ClusterId, NodeId, PublicKey};
pub use sites::Site;
pub(crate) use sites::{check_site_names, list_site_requests};
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
pub use telemetry::TelemetrySettings;

pub(crate) const DEFAULT_RECORDING_BUDGET_MIB: u64 = 1024;

/// A deployment's validated configuration file.
#[derive(Clone, Debug)]
pub struct Configuration {
    /// The file's path.
    pub path: PathBuf,
    /// The TOML source.
    pub text: String,
    /// The engine's view of the loops, shards and settings. It is not part of the public interface.
    #[doc(hidden)]
    pub cluster: Arc<Cluster>,
    /// The selected controller and its plant.
    pub registration: Registration,
    /// The C library from which the controller was loaded, if any.
    pub controller_library: Option<PathBuf>,
    /// In the order of their ids, which can have gaps.
    pub nodes: Vec<NodeConfiguration>,
    /// In the order of the file.
    pub sites: Vec<Site>,
    /// By site id: the index in `sites`.
    #[doc(hidden)]
    pub site_indexes: HashMap<String, usize>,
    /// The key that may send every command and sign changes.
    pub operator_public_key: PublicKey,
    /// That key, and the named ones.
    pub operators: Operators,
    /// Holds one directory per node.
    pub data_directory: PathBuf,
    /// Per node; 0 turns recording off.
    pub recording_budget_mib: u64,
    /// When a node saves the recording of an incident.
    pub flight_recorder: FlightRecorderSettings,
    /// What a replica keeps in its history.
    pub telemetry: TelemetrySettings,
    /// `None` derives it from the size of the checkpoints.
    pub checkpoint_interval: Option<Duration>,
    /// The `controller_library` has not been loaded.
    pub has_placeholder: bool,
    /// The replicas have not confirmed the names by which the loops were selected, so a later generation gets no command.
    #[doc(hidden)]
    pub has_unconfirmed_names: bool,
    /// The descriptors, from which the loops, the shards and the timing are.
    #[doc(hidden)]
    pub plan: Arc<Plan>,
    /// Names a setting of the file that differs from the descriptors.
    #[doc(hidden)]
    pub unapplied_change: Option<String>,
    #[doc(hidden)]
    pub carry_over: CarryOverLines,
}

impl Configuration {
    /// `path` names the text in errors, and relative paths in the text start at its directory. The text may come from
    /// a recording, so no library is loaded: `registry` must have the controller.
    pub fn parse(text: &str, path: &Path, registry: &Registry) -> Result<Self> {
        let convert_table = |table: RootTable| {
            let registration = registry.get(&table.controller)?;
            Self::convert_table(table, text, path, registration)
        };
        RootTable::parse_text(text).and_then(convert_table).with_context(|| path.display().to_string())
    }

    /// Like [`parse`](Self::parse), but ignores parameters that the controller refuses, because it has changed since the recording.
    pub fn parse_recorded(text: &str, path: &Path, registry: &Registry) -> Result<Self> {
        Self::parse(text, path, registry).or_else(|error| {
            let convert_table = |table: RootTable| {
                let registration = registry.get(&table.controller)?;
                Self::convert_table(RootTable { ignores_parameters: true, ..table }, text, path, registration)
            };
            RootTable::parse_text(text).and_then(convert_table).map_err(|_| error)
        })
    }

    pub(crate) fn parse_with_registration(text: &str, path: &Path, registration: &Registration) -> Result<Self> {
        let convert_table = |table| Self::convert_table(table, text, path, registration);
        RootTable::parse_text(text).and_then(convert_table).with_context(|| path.display().to_string())
    }

    /// Refuses a file that has been edited since `quorumloop apply`, or whose controller has been replaced. Only a node's
    /// start and `preflight` do, so that an operator can command the loops while editing.
    pub fn check_descriptors(&self) -> Result<()> {
        let (controller, planned) = (self.cluster.program.get_identity(), &self.plan.get_program().controller);
        let describe_controller = || format!("the controller, which was {planned} and is {controller}");
        let Some(change) = self.unapplied_change.clone().or_else(|| (controller != *planned).then(describe_controller))
        else {
            return Ok(());
        };
        bail!(
            "{} differs from generation {} in {change}: restore that, or run `quorumloop apply`",
            self.path.display(),
            self.plan.generation
        )
    }

    /// Parses an edited version of this configuration's file.
    pub fn parse_revision(&self, text: &str) -> Result<Self> {
        let convert_table = |table| {
            check_site_names(&table)?;
            let convert = if self.has_placeholder { Self::convert_with_placeholder } else { Self::convert_table };
            convert(table, text, &self.path, &self.registration)
        };
        RootTable::parse_text(text).and_then(convert_table).with_context(|| self.path.display().to_string())
    }

    /// Validates an edited version of the file, which may name another controller of `registry`. It runs none of that
    /// controller's code. Returns the file's `cluster_id`.
    pub fn validate_revision(&self, text: &str, registry: &Registry) -> Result<ClusterId> {
        let name = RootTable::parse_text(text).with_context(|| self.path.display().to_string())?.controller;
        let mut registration = self.registration.clone();
        if name != registration.program.get_description().name {
            let context =
                || format!("a restart is needed for controller = {name}, and this node cannot validate the file");
            registration = registry.get(&name).with_context(context)?.clone();
        }
        Ok(Self { registration, ..self.clone() }.parse_revision(text)?.cluster.id)
    }

    /// Refuses a shard that is too large for the period. Only a start and `preflight` do, so that the other commands work with
    /// the nodes of an earlier version.
    pub fn check_shard_sizes(&self) -> Result<()> {
        placement::check_shard_sizes(&self.cluster).with_context(|| self.path.display().to_string())
    }

    /// Refuses a controller that does not declare its trips. Only an actuator node's start and `preflight` do, so that
    /// the other commands work with the nodes and recordings of an earlier version.
    pub fn check_trips(&self) -> Result<()> {
        self.cluster.program.check_trips().with_context(|| self.path.display().to_string())
    }

    /// Fails if a replica would refuse the controller for its loops. See [`Program::check_loops`](quorumloop_controller::Program::check_loops).
    pub fn check_loops(&self) -> Result<()> {
        let loop_ids = self.cluster.shards.iter().flat_map(|shard| shard.loops.clone());
        self.cluster.program.check_loops(loop_ids).with_context(|| self.path.display().to_string())
    }

    /// Names the first setting that keeps nodes with `other` from working with these. Keys and addresses may differ.
    pub fn find_incompatibility(&self, other: &Self) -> Option<&'static str> {
        let (left, right) = (&self.cluster, &other.cluster);
        let differences = [
            ("cluster_id", left.id != right.id),
            ("controller", left.program.get_fingerprint() != right.program.get_fingerprint()),
            ("period_us", left.settings.timing.period_ns != right.settings.timing.period_ns),
            ("delay_bound_us", left.settings.timing.delay_bound_ns != right.settings.timing.delay_bound_ns),
            ("sensor_delay_us", left.settings.timing.sensor_delay_ns != right.settings.timing.sensor_delay_ns),
            (
                "the list of nodes",
                !self.nodes.iter().map(|node| &node.name).eq(other.nodes.iter().map(|node| &node.name)),
            ),
            ("the placement of loops", left.shards != right.shards),
            ("the list of sites", left.get_sites() != right.get_sites()),
            ("the parameters", left.list_parameter_values() != right.list_parameter_values()),
        ];
        differences.into_iter().find_map(|(name, differs)| differs.then_some(name))
    }

    fn convert_table(table: RootTable, text: &str, path: &Path, registration: &Registration) -> Result<Self> {
        let name = &registration.program.get_description().name;
        ensure!(
            table.controller == *name,
            "controller is {:?}, but the loaded controller is {name:?}",
            table.controller
        );
        let timing = table.convert_timing()?;
        let candidate_limit = convert_candidate_limit(table.candidate_limit)?;
        let step_timeout = convert_step_timeout(table.step_timeout_us)?;
        let recording_budget_mib = table.recording_budget_mib.unwrap_or(DEFAULT_RECORDING_BUDGET_MIB);
        check_range("recording_budget_mib", recording_budget_mib, 0..=1 << 30)?;
        table.telemetry.check_values(&registration.program)?;
        table.flight_recorder.check_values(registration.program.get_description())?;
        table
            .checkpoint_interval_ms
            .map_or(Ok(()), |value| check_range("checkpoint_interval_ms", value, 250..=3_600_000))?;

        let (nodes, program) = (list_nodes(&table)?, registration.program.clone());
        let requests = &list_site_requests(&table, program.get_description())?;
        let plan = match &table.applied {
            Some(applied) => applied.parse_plan()?,
            None => placement::create_initial_plan(&table, &nodes, requests, ShardProgram::new(&program, timing))?,
        };
        let remedy = "the file does not fit its descriptors, so restore it or run `quorumloop apply`";
        let nodes = nodes::list_planned_nodes(&plan, nodes).context(remedy)?;
        let sites = sites::list_planned_sites(&plan, requests).context(remedy)?;
        let program = if table.ignores_parameters {
            program
        } else {
            sites::assign_parameters(&program, &table, requests, &sites, &plan)?
        };
        let program =
            program.with_initial_trips(plan.descriptors.iter().flat_map(|it| it.initial_trips.iter().copied()));
        let mut registration = registration.clone();
        registration.program = program.clone();
        let program = program.with_start_states(plan.list_start_states()?);
        let planned_timing = plan.get_program().get_timing();
        let unapplied_change = sites::find_changed_site(&plan, requests, &sites)
            .or_else(|| (timing != planned_timing).then(|| "period_us, delay_bound_us or sensor_delay_us".into()));
        let shard_nodes = plan.descriptors.iter().flat_map(|descriptor| descriptor.shard.get_nodes());
        let last_node_id = shard_nodes.chain(nodes.iter().map(|node| node.id)).max();
        let mut public_keys = vec![PublicKey::ABSENT; last_node_id.map_or(0, |id| usize::from(id) + 1)];
        nodes.iter().for_each(|node| public_keys[usize::from(node.id)] = node.public_key);
        let (shards, mode) = (plan.descriptors.iter().map(|it| it.shard.clone()).collect(), ExecutionMode::Eager);
        let cluster =
            Cluster::new(table.cluster_id, program, planned_timing, mode, candidate_limit, shards, public_keys);
        let cluster = if plan.generation == 0 { cluster? } else { cluster.context(remedy)? };
        let ride_through =
            table.ride_through.as_ref().map(|settings| RideThrough::new(settings, cluster.program.get_description()));
        let cluster = cluster
            .with_sites(plan.list_bound_sites())
            .with_generation(plan.generation, plan.descriptors.iter().flat_map(|it| it.predecessors.clone()).collect())
            .with_early_votes(table.early_votes)
            .with_step_timeout(step_timeout)
            .with_ride_through(ride_through.transpose()?);
        // The successor of a lost host may have its address.
        nodes::check_ports(&Vec::from_iter(nodes.iter().filter(|it| !it.is_lost()).cloned()), &cluster)?;
        let site_names =
            Vec::from_iter(table.site.iter().map(|site| [&*site.name, site.id.as_ref().unwrap_or(&site.name)]));
        let node_keys = Vec::from_iter(nodes.iter().map(|node| (&node.name, node.public_key)));
        let operators = Operators::new(table.operator_public_key, &table.operator, &site_names, &node_keys)?;
        Ok(Self {
            path: path.into(),
            data_directory: table.get_data_directory(path),
            cluster: Arc::new(cluster),
            text: text.into(),
            registration,
            controller_library: table.controller_library.map(|library| path.with_file_name("").join(library)),
            nodes,
            site_indexes: sites.iter().map(|site| site.id.clone()).zip(0..).collect(),
            sites,
            operator_public_key: table.operator_public_key,
            operators,
            recording_budget_mib,
            flight_recorder: table.flight_recorder,
            telemetry: table.telemetry,
            checkpoint_interval: table.checkpoint_interval_ms.map(Duration::from_millis),
            has_placeholder: false,
            has_unconfirmed_names: false,
            plan: plan.into(),
            unapplied_change,
            carry_over: table.carry_over,
        })
    }

    /// The directory of the configuration file.
    pub fn get_directory(&self) -> PathBuf {
        self.path.with_file_name("")
    }

    /// Returns the time from one tick to the next.
    pub fn get_period(&self) -> Duration {
        Duration::from_nanos(self.cluster.settings.timing.period_ns as u64)
    }

    /// Returns the node that has `node_id`, unless it has been removed or never existed.
    pub fn find_node(&self, node_id: NodeId) -> Option<&NodeConfiguration> {
        Some(&self.nodes[self.nodes.binary_search_by_key(&node_id, |node| node.id).ok()?])
    }

    /// Panics unless one of [`nodes`](Self::nodes) has `node_id`.
    pub fn get_node(&self, node_id: NodeId) -> &NodeConfiguration {
        self.find_node(node_id).expect("the node is in the configuration")
    }

    /// Returns the length of a table that is indexed by node id.
    pub fn get_node_id_end(&self) -> usize {
        self.cluster.public_keys.len()
    }

    /// Returns the node that the file calls `name`.
    pub fn get_node_by_name(&self, name: &str) -> Result<&NodeConfiguration> {
        self.nodes.iter().find(|node| node.name == name).with_context(|| {
            let names = list_examples(self.nodes.iter().map(|node| node.name.clone()));
            format!("{} has no node {name:?}, expected one of: {names}", self.path.display())
        })
    }

    /// The nodes with which `node_id` exchanges datagrams, in order of id.
    pub fn get_peers(&self, node_id: NodeId) -> impl Iterator<Item = &NodeConfiguration> {
        let peers = self.cluster.get_shards_of(node_id).flat_map(|shard| shard.get_peers(node_id));
        peers.collect::<std::collections::BTreeSet<_>>().into_iter().filter_map(|peer| self.find_node(peer))
    }
}

/// Reads a text file, and names `path` in an error.
pub fn read_text(path: &Path) -> Result<String> {
    toml_file::read_text(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Joins the first of `items` for a message.
pub(crate) fn list_examples(mut items: impl Iterator<Item = String>) -> String {
    let examples = Vec::from_iter(items.by_ref().take(12)).join(", ");
    if items.next().is_some() { examples + ", ..." } else { examples }
}
