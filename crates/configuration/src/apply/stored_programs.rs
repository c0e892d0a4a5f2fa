//! Reads the programs that the saved states name, so that `apply` checks a change of stopped nodes as it does one of running nodes.

use super::backup::read_artifact_file;
use super::messages::read_certificates;
use super::survey::{Survey, fetch_certificates};
use crate::configuration::file::RootTable;
use crate::configuration::parameters::{hash_parameters, list_loop_parameters};
use crate::configuration::plan::Plan;
use crate::{Configuration, NodeKind};
use quorumloop_controller::commands::{ProgramOrigin, ProgramReference};
use quorumloop_controller::{ArtifactHash, ProgramArtifact, Retention};
use quorumloop_engine::{Layout, Predecessor};
use quorumloop_node::FIRST_VERSION_WITH_PROGRAMS;
use quorumloop_wire::{Certificate, LoopId, NodeId, SecretKey};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// The program of a state that awaits a conversion.
#[derive(Clone, Debug)]
pub struct StoredProgram {
    pub origin: ProgramOrigin,
    pub artifact: ProgramArtifact,
    /// That of the conversion.
    pub retention: Option<Retention>,
}

/// The unverified certificates that one replica has saved.
pub struct SavedStates {
    /// `None` for the directory of `--from`.
    node_id: Option<NodeId>,
    /// On this host. It has the artifacts, unless the replica has sent the certificates.
    data_directory: PathBuf,
    pub certificates: BTreeMap<LoopId, Vec<u8>>,
}

/// Returns the states of the replicas that run or whose data directories are on this host, and those beside `base_path`.
pub fn read_saved_states(
    configuration: &Configuration,
    survey: &Survey,
    base_path: Option<&Path>,
    operator_key: &SecretKey,
) -> Vec<SavedStates> {
    let cluster = &configuration.cluster;
    let replicas = Vec::from_iter(survey.views.iter().filter(|view| view.node.kind == NodeKind::Replica));
    let mut states = Vec::new();
    for (view, result) in replicas.iter().zip(fetch_certificates(&replicas, cluster.get_loop_id_end(), operator_key)) {
        let node_id = configuration.plan.node_ids.get(&view.node.name).copied();
        let data_directory = configuration.data_directory.join(&view.node.name);
        states.extend(result.map(|certificates| SavedStates { node_id, data_directory, certificates }));
    }
    if let Some(data_directory) = base_path.map(|path| path.with_file_name(""))
        && let Ok(certificates) = read_certificates(&data_directory, &cluster.id)
        && states.iter().all(|other| other.certificates != certificates)
    {
        states.push(SavedStates { node_id: None, data_directory, certificates });
    }
    states
}

/// True if a conversion from `predecessor` to `layout` keeps a state that names a program.
fn is_keeping_conversion(predecessor: &Predecessor, layout: &Layout) -> bool {
    !predecessor.layout.has_same_program(layout)
        && predecessor.retention != Some(Retention::Nothing)
        && predecessor.layout.version >= FIRST_VERSION_WITH_PROGRAMS
}

/// By loop: the predecessors of `configuration` that have it.
pub fn group_predecessors(configuration: &Configuration) -> BTreeMap<LoopId, Vec<&Predecessor>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for predecessor in &configuration.cluster.predecessors {
        let loops = predecessor.layout.sites.get_names();
        loops.for_each(|(loop_id, _)| groups.entry(loop_id).or_default().push(predecessor));
    }
    groups
}

/// Returns an entry for each loop whose program `states` show. It is `None` if no conversion keeps that program.
pub fn list_stored_programs(
    configuration: &Configuration,
    states: &[SavedStates],
) -> BTreeMap<LoopId, Option<StoredProgram>> {
    let (cluster, layout) = (&configuration.cluster, &configuration.cluster.get_layout());
    let predecessors_by_loop = group_predecessors(configuration);
    let read_artifact = |hash| {
        if hash == ArtifactHash::default() {
            return Some(ProgramArtifact::default());
        }
        ProgramArtifact::decode(&states.iter().find_map(|it| read_artifact_file(&it.data_directory, hash).ok())?)
    };
    let find_program = |loop_id: LoopId| {
        let certificates = states.iter().filter_map(|it| Certificate::parse(it.certificates.get(&loop_id)?).ok());
        let Some(newest) = certificates.max_by_key(|certificate| certificate.checkpoint.id) else {
            let members = &cluster.find_shard(loop_id)?.replicas;
            let has_member = states.iter().any(|it| it.node_id.is_some_and(|node_id| members.contains(&node_id)));
            return (has_member && cluster.program.find_start_state(loop_id).is_none()).then_some(None);
        };
        if layout.is_certificate_of(loop_id, &newest) {
            return Some(None);
        }
        let predecessors = predecessors_by_loop.get(&loop_id)?;
        let predecessor = predecessors.iter().find(|it| it.layout.is_certificate_of(loop_id, &newest))?;
        if !is_keeping_conversion(predecessor, layout) {
            return Some(None);
        }
        let ProgramReference { hash, origin } =
            predecessor.layout.controller.revision?.find_stored_program(newest.state)?;
        Some(Some(StoredProgram { origin, artifact: read_artifact(hash)?, retention: predecessor.retention }))
    };
    configuration.get_loops().filter_map(|loop_id| Some((loop_id, find_program(loop_id)?))).collect()
}

/// True if the change has the form of an upgrade's, which replaces only the build of the controller. No plan of generation 0 shows
/// which release has run it, so this also holds for some other changes.
pub fn is_upgrade(base: &Plan, configuration: &Configuration, retention: Option<Retention>) -> bool {
    let [former, present] = [base, &configuration.plan].map(Plan::get_program);
    let [former_version, version] = [former, present].map(|it| it.controller.revision.map(|it| it.version));
    let has_same_states = former_version == version || retention == Some(Retention::Everything);
    base.lineage.source_digest.is_none()
        && (&former.controller.name, former.period_ns) == (&present.controller.name, present.period_ns)
        && (has_same_states || configuration.controller_library.is_none())
}

/// Returns the loops whose states a conversion may keep with their programs.
pub fn list_converted_loops(configuration: &Configuration) -> BTreeSet<LoopId> {
    let layout = &configuration.cluster.get_layout();
    let predecessors = configuration.cluster.predecessors.iter().filter(|it| is_keeping_conversion(it, layout));
    predecessors.flat_map(|it| it.layout.sites.get_names().map(|(loop_id, _)| loop_id)).collect()
}

/// Returns the loops that would get the edited parameters of `table` without `adapt_state`, unless they have run since the last
/// conversion or restore.
pub fn list_unadapted_loops(
    base: &Plan,
    (former_table, table): (Option<&RootTable>, &RootTable),
    configuration: &Configuration,
) -> BTreeSet<LoopId> {
    let (program, sites) = (&configuration.cluster.program, &base.list_sites());
    let is_signed = |parameters: &_| base.parameters_hash == Some(hash_parameters(parameters));
    let parameters = list_loop_parameters(table, sites);
    if is_signed(&parameters) || !program.has_state_adapter() {
        return BTreeSet::new();
    }
    // Without the values that `base` has signed, those of any loop may be edited.
    let former_parameters = former_table.map(|table| list_loop_parameters(table, sites)).filter(is_signed);
    let is_edited = |id: &LoopId| former_parameters.as_ref().is_none_or(|former| former.get(id) != parameters.get(id));
    let restored_loops = configuration.get_loops().filter(|&loop_id| program.find_start_state(loop_id).is_some());
    restored_loops.chain(list_converted_loops(configuration)).filter(is_edited).collect()
}
