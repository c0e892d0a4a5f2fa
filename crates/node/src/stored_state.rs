//! Takes over the certificates in a data directory for the present configuration, or refuses to.
//! `docs/stored-state.md` has the rules.

use crate::checkpoint_writer::{Preparation, read_saved_generation};
use crate::stored_programs::describe_discarded_parameters;
use crate::{CheckpointFile, CheckpointWriter, InitialStart, SavedPeriods, StorageError, read_join_certificates};
use quorumloop_controller::{ControllerRevision, ConversionError};
use quorumloop_engine::{
    CHECKPOINT_VERSION, CertificateOpener, Cluster, Handover, Layout, Node, OpenError, Predecessor, STABLE_ID_VERSION,
    SigningKeys, Sites,
};
use quorumloop_migration::{ReleaseContext, check_data_directory, convert_state, read_checkpoints};
use quorumloop_wire::{ClusterId, LoopId};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

const READ_ATTEMPT_COUNT: usize = 3;

/// What a replica starts with.
#[derive(Default)]
pub struct StoredState {
    pub file: CheckpointFile,
    /// Why the file gave no state for some loops.
    pub loss: Option<StateLoss>,
    /// The loops that the file shows to have had a state to lose: not the initial one, nor one that the operator discards.
    pub started_loops: BTreeSet<LoopId>,
    /// The loops that the configuration has gained since the file was written. After a restore those are all.
    pub added_loops: BTreeSet<LoopId>,
    /// The file `periods` shows that the replica has run before.
    pub has_saved_periods: bool,
    /// The loops that it has run according to that file, or all of its loops without the file. Empty unless there is a `loss`.
    pub former_loops: BTreeSet<LoopId>,
    pub writer: CheckpointWriter,
    pub(crate) needs_write: bool,
    pub(crate) timelines: SavedPeriods,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateLoss {
    #[error("the checkpoint file is missing")]
    Missing,
    #[error("the checkpoint file is corrupt")]
    Corrupt,
    #[error("the disk fails to read the checkpoint file")]
    Unreadable,
    #[error("{0} stored certificates are invalid")]
    Invalid(usize),
}

/// True for the errors of a bad sector, and of a file system's checksums and consistency checks.
fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

fn read_with_retries(path: &Path) -> io::Result<Vec<u8>> {
    (1..READ_ATTEMPT_COUNT).fold(std::fs::read(path), |result, _| result.or_else(|_| std::fs::read(path)))
}

/// `bytes` are the contents of `path`, of any version. The result has a layout.
fn decode_file(
    bytes: &[u8],
    path: &Path,
    node: &Node,
    context: ReleaseContext,
) -> Result<CheckpointFile, StorageError> {
    let (version, body) = CheckpointFile::open_envelope(bytes, &node.cluster.id)?;
    if version >= STABLE_ID_VERSION {
        let file = CheckpointFile::decode(bytes, &node.cluster.id)?;
        return file.layout.is_some().then_some(file).ok_or(StorageError::Corrupt);
    }
    let file = read_checkpoints(version, body, path.metadata()?.modified()?, node, context)?;
    let convert_start = |(loop_id, (time, is_state_lost))| (loop_id, InitialStart { time, is_state_lost });
    Ok(CheckpointFile {
        generation: 0,
        layout: Some(file.layout),
        signing_keys: file.signing_keys,
        predecessors: file.predecessors,
        former_keys: file.former_keys,
        lost_loops: file.lost_loops,
        initial_starts: file.initial_starts.into_iter().map(convert_start).collect(),
        certificates: file.certificates,
    })
}

/// Without descriptors, ids are positions in the file. Names the first of them that an edit has moved.
fn find_moved_id(layout: &Layout, signing_keys: &SigningKeys, cluster: &Cluster) -> Option<String> {
    let sites = cluster.get_sites();
    let describe_loop = |(loop_id, name)| {
        let replicas = cluster.find_shard(loop_id).map(|shard| &shard.replicas[..]);
        if sites.find_name(loop_id) == Some(name) {
            return (replicas != Some(layout.get_replicas(loop_id)))
                .then(|| format!("moves loop {name} to other replicas"));
        }
        Some(match sites.find_loop(name) {
            Some(new_id) => format!("would change the id of loop {name} from {loop_id} to {new_id}"),
            None => format!("no longer has loop {name} (a renamed site needs its former name as `id`)"),
        })
    };
    let has_other_owner = |&(node_id, key): &(_, [u8; 32])| {
        (0..).zip(&cluster.public_keys).any(|(owner, other)| other.signing == key && owner != node_id)
    };
    let has_moved_replica = || signing_keys.iter().any(has_other_owner);
    let loop_change = layout.sites.get_names().find_map(describe_loop);
    loop_change.or_else(|| has_moved_replica().then(|| "lists the replicas in another order".into()))
}

/// Names the first loop of `layout`, which is of generation 0, whose id the descriptors have taken to be another loop's. The
/// plan of that generation is unsigned, so `apply --from` can have got another file than the one that has run.
fn find_contradicted_loop(layout: &Layout, node: &Node) -> Option<String> {
    let (cluster, present) = (&node.cluster, node.cluster.get_layout());
    let layouts = Vec::from_iter(cluster.predecessors.iter().map(|it| &it.layout).chain([&present]));
    // A later descriptor need not name the layout of generation 0 any more.
    let shards = node.get_shards().filter(|shard| shard.generation == 0 || cluster.generation == 1);
    let mut loops =
        shards.flat_map(|shard| shard.loops.clone()).filter_map(|id| Some((id, layout.sites.find_name(id)?)));
    let (loop_id, name) = loops.find(|&(id, name)| layouts.iter().all(|it| it.sites.find_name(id) != Some(name)))?;
    Some(format!("gives the id {loop_id} of loop {name} to {}", present.sites.find_name(loop_id)?))
}

/// Returns the newest generation of the configuration that the replica with `data_directory` has run, as far as its files show.
pub fn read_stored_generation(data_directory: &Path, cluster_id: &ClusterId) -> u32 {
    let path = &CheckpointFile::get_path(data_directory);
    let bytes = std::fs::read(path).unwrap_or_default();
    match CheckpointFile::open_envelope(&bytes, cluster_id) {
        // No other configuration would make these acceptable.
        Ok((..STABLE_ID_VERSION, _)) | Err(StorageError::OtherCluster) => 0,
        _ => CheckpointFile::decode(&bytes, cluster_id)
            .map_or_else(|_| read_saved_generation(path), |file| file.generation),
    }
}

/// Refuses a file that the configuration does not succeed.
fn check_succession(file: &CheckpointFile, saved_generation: u32, node: &Node) -> Result<(), StorageError> {
    let cluster = &node.cluster;
    let (stored_generation, generation) = (file.generation, cluster.generation);
    // No file shows which of the two has happened.
    if stored_generation < saved_generation {
        return Err(StorageError::Refused(format!(
            "it is a copy from generation {stored_generation} of the configuration, and this replica has run generation \
             {saved_generation}. If you have gone back to an earlier release since, the file is the current state: delete \
             `saved_generation` and `applied.toml` in every node's data directory, and start with that release's configuration. \
             Otherwise it lacks the later commands and trips: move it away, and the replica takes the state of its peers"
        )));
    }
    if stored_generation > generation {
        return Err(StorageError::Refused(format!(
            "this replica has run generation {stored_generation} of the configuration, and the file is of generation \
             {generation}. Copy the newest file to this host. To undo a change, edit that file and run `quorumloop apply`"
        )));
    }
    let is_initial = stored_generation == 0 && !file.certificates.is_empty();
    let Some(layout) = file.layout.as_ref().filter(|_| is_initial) else { return Ok(()) };
    if generation > 0 {
        let is_restored = layout.sites.get_restore_id() != cluster.get_sites().get_restore_id();
        let Some(change) = find_contradicted_loop(layout, node).filter(|_| !is_restored) else { return Ok(()) };
        return Err(StorageError::Refused(format!(
            "generation {generation} of the configuration {change}, so `apply --from` has not got the file with which this \
             replica has run. Stop all nodes, delete the table `applied` from the configuration and `applied.toml` from the \
             sensor and actuator nodes, and repeat `quorumloop apply` with --from and that file"
        )));
    }
    let Some(change) = find_moved_id(layout, &file.signing_keys, cluster) else { return Ok(()) };
    let remedy = match layout.version < STABLE_ID_VERSION {
        true => {
            "An earlier release wrote this file, so otherwise first start all nodes with their former settings. Then edit the file again and"
        }
        false => "Otherwise restore the former settings, or",
    };
    Err(StorageError::Refused(format!(
        "the configuration {change}. If the other replicas run with it, this one has missed that change: move the file away, and \
         it takes the state of its peers. {remedy} run `quorumloop apply`"
    )))
}

/// Says which settings keep the state of `loop_id` from being converted, and how an operator goes on.
pub fn describe_conversion_failure(
    layout: &Layout,
    cluster: &Cluster,
    loop_id: LoopId,
    error: &ConversionError,
) -> String {
    let (controller, period_ns, mut causes) =
        (cluster.program.get_identity(), cluster.settings.timing.period_ns, Vec::new());
    if layout.period_ns != period_ns {
        causes.push(format!("period_us was {} and is {}", layout.period_ns as f64 / 1e3, period_ns as f64 / 1e3));
    }
    if layout.controller != controller {
        causes.push(format!("the controller was {} and is {controller}", layout.controller));
    }
    causes.push(format!("{error} (in {})", cluster.get_loop_name(loop_id)));
    let remedy = match error {
        _ if layout.version < STABLE_ID_VERSION => {
            "An earlier release stored that state, so start all nodes with its controller and period first. If its \
             controller_library had to be rebuilt, run `quorumloop apply --keep everything --from FILE`, where FILE is the \
             former configuration and names the former library"
        }
        ConversionError::NotConverted => {
            "Restore those settings, or run `quorumloop apply --keep commands`, which gives the controller its initial \
             state. `--keep everything` also keeps the controller's state, which is right only if that has kept its meaning"
        }
        ConversionError::DeployedController => {
            "Otherwise run `quorumloop apply --keep commands`, which gives the file's controller its initial state"
        }
        ConversionError::StateSize { .. } => {
            "Restore those settings, or run `quorumloop apply --keep commands`, which gives the controller its initial state"
        }
        _ => "Restore those settings, or run `quorumloop apply --keep nothing`, which keeps only the operator's trips",
    };
    format!("{}. {remedy}", causes.join("; "))
}

/// Returns the layouts of `file` that its certificates may need, for the loops whose names are still the same.
fn list_stored_predecessors(file: &CheckpointFile, node: &Node, present: &Layout) -> Vec<Predecessor> {
    let writer = file.layout.clone().filter(|layout| layout != present && !file.certificates.is_empty());
    // A descriptor names no layout of an earlier release, so its choice for the same controller and period covers that too.
    // The release computed fingerprints differently, so only the declarations can be compared.
    let get_declaration = |Layout { controller, period_ns, .. }: &Layout| {
        let revision = controller.revision.map(|revision| ControllerRevision { fingerprint: 0, ..revision });
        (controller.name.clone(), revision, *period_ns)
    };
    let find_retention = |layout: &Layout| {
        let mut declared = node.cluster.predecessors.iter().filter(|_| layout.version < CHECKPOINT_VERSION);
        declared.find(|it| get_declaration(&it.layout) == get_declaration(layout))?.retention
    };
    let writer = writer.map(|layout| Predecessor { layout, retention: None });
    let mut predecessors = Vec::new();
    for shard in node.get_shards() {
        let first_index = predecessors.len();
        for mut predecessor in file.predecessors.iter().chain(&writer).filter_map(|it| it.select_loops(&shard.loops)) {
            predecessor.retention = predecessor.retention.or_else(|| find_retention(&predecessor.layout));
            let names = predecessor.layout.sites.get_names();
            let sites: Sites = names.filter(|&(id, name)| present.sites.find_name(id) == Some(name)).collect();
            predecessor.layout.sites = sites.with_restore_id(present.sites.get_restore_id());
            if !predecessors[first_index..].contains(&predecessor) {
                predecessors.push(predecessor);
            }
        }
    }
    predecessors
}

/// Gives `node` what it needs to open the certificates of `file`, and returns those that it can open.
fn take_over_file(node: &mut Node, file: &CheckpointFile, data_directory: &Path) -> Result<StoredState, StorageError> {
    let (cluster, signing_keys) = (node.cluster.clone(), node.list_signing_keys());
    let present = cluster.get_layout();
    let (predecessors, stored_keys) =
        (list_stored_predecessors(file, node, &present), &file.signing_keys | &file.former_keys);
    let all_predecessors = [&cluster.predecessors[..], &predecessors].concat();
    let handover = Handover::new((&cluster, node.get_id()), &all_predecessors, &stored_keys, convert_state);
    node.handover = Some(handover.into());

    let new_file = CheckpointFile {
        generation: cluster.generation,
        layout: Some(present),
        former_keys: &stored_keys - &signing_keys,
        signing_keys,
        predecessors,
        ..CheckpointFile::default()
    };
    let mut stored = StoredState { file: new_file, ..StoredState::default() };
    let (mut opener, mut invalid_count, mut unconverted_cause) = (CertificateOpener::default(), 0, None);
    let [state, initial_state] = &mut [(); 2].map(|()| vec![0; cluster.settings.state_size]);
    for (shard, loop_id) in node.get_shards().flat_map(|shard| shard.loops.clone().map(move |id| (shard, id))) {
        stored.file.initial_starts.extend(file.initial_starts.get(&loop_id).map(|&start| (loop_id, start)));
        stored.file.lost_loops.extend(file.lost_loops.get(&loop_id));
        if file.layout.as_ref().is_some_and(|layout| layout.sites.find_name(loop_id).is_none()) {
            stored.added_loops.insert(loop_id);
        }
        let Some(bytes) = file.find_certificate(loop_id) else { continue };
        let result = opener.open_certificate(node, loop_id, bytes, state, &mut || true);
        if let (Err(OpenError::NotConverted(index, error)), Some(handover)) = (&result, &node.handover) {
            let Predecessor { layout, .. } = &handover.get_predecessors(shard.id)[*index];
            let cause = describe_conversion_failure(layout, &cluster, loop_id, error);
            let is_declared = |declared: &Predecessor| declared.layout.has_same_program(layout);
            if file.generation == cluster.generation || cluster.predecessors.iter().any(is_declared) {
                return Err(StorageError::Refused(cause));
            }
            // The replica has missed a generation. Its peers have a later state, unless the loop has not run since.
            node.start_conditions.require_stored_state(loop_id, true);
            stored.file.certificates.insert(loop_id, bytes.into());
            unconverted_cause.get_or_insert(cause);
            continue;
        }
        if result.is_err() {
            stored.file.lost_loops.insert(loop_id);
            invalid_count += 1;
            continue;
        }
        let predecessors = node.handover.as_ref().map_or(&[][..], |handover| handover.get_predecessors(shard.id));
        if let Some(cause) =
            describe_discarded_parameters((&cluster, predecessors), (loop_id, bytes), state, data_directory)
        {
            return Err(StorageError::Refused(cause));
        }
        cluster.program.write_initial_state(loop_id, initial_state);
        stored.started_loops.extend((state != initial_state).then_some(loop_id));
        stored.file.certificates.insert(loop_id, bytes.into());
    }
    if let Some(cause) = unconverted_cause {
        tracing::warn!("some loops wait for a peer's state, because the stored one cannot be converted: {cause}");
    }
    stored.started_loops.extend(&stored.file.lost_loops);
    stored.loss = (invalid_count > 0).then_some(StateLoss::Invalid(invalid_count));
    Ok(stored)
}

/// Reads the data directory of a replica node, and gives `node` its saved timelines and what its certificates need.
///
/// A missing, corrupt or unreadable file counts as empty, because the peers hold the same data. No file changes before
/// [`StoredState::writer`] is used.
pub fn load_stored_state(
    node: &mut Node,
    data_directory: &Path,
    context: ReleaseContext,
) -> Result<StoredState, StorageError> {
    let (path, cluster) = (CheckpointFile::get_path(data_directory), node.cluster.clone());
    check_data_directory(data_directory)?;
    let (result, previous_bytes) = match read_with_retries(&path) {
        Ok(bytes) => match decode_file(&bytes, &path, node, context) {
            Err(StorageError::Corrupt) => (Err(StateLoss::Corrupt), bytes),
            result => (Ok(result?), bytes),
        },
        Err(error) if error.kind() == io::ErrorKind::NotFound => (Err(StateLoss::Missing), Vec::new()),
        Err(error) if is_media_error(&error) => (Err(StateLoss::Unreadable), Vec::new()),
        Err(error) => return Err(error.into()),
    };
    let (loss, saved_generation) = (result.as_ref().err().copied(), read_saved_generation(&path));
    let file = result.unwrap_or(CheckpointFile { generation: saved_generation, ..CheckpointFile::default() });
    check_succession(&file, saved_generation, node)?;
    let restore_id = cluster.get_sites().get_restore_id();
    let is_restored = file.layout.as_ref().is_some_and(|layout| layout.sites.get_restore_id() != restore_id);
    let file = &if is_restored { CheckpointFile::default() } else { file };
    let mut joined_file = file.clone();
    read_join_certificates(node, data_directory, &mut joined_file.certificates);
    let mut stored = take_over_file(node, &joined_file, data_directory)?;

    let predecessors = file.predecessors.iter().map(|predecessor| &predecessor.layout);
    let layouts = Vec::from_iter(file.layout.iter().chain(predecessors).chain(&stored.file.layout));
    let periods = SavedPeriods::read_from_directory(data_directory, &cluster, &layouts);
    if is_restored {
        stored.added_loops = node.get_shards().flat_map(|shard| shard.loops.clone()).collect();
    }
    stored.has_saved_periods = !periods.is_empty();
    let loops = node.get_shards().filter(|_| loss.is_some()).flat_map(|shard| shard.loops.clone());
    stored.former_loops = loops.filter(|&id| periods.is_empty() || periods.has_loop(id)).collect();
    periods.restore_timelines(node);
    stored.timelines = periods;

    stored.loss = loss.or(stored.loss);
    let preparation = match stored.loss {
        None if !is_restored => None,
        Some(StateLoss::Missing) => Some(Preparation::CreateDirectory),
        Some(StateLoss::Unreadable) => Some(Preparation::RenameUnreadableFile),
        None | Some(StateLoss::Corrupt | StateLoss::Invalid(_)) => Some(Preparation::WriteBackup(previous_bytes)),
    };
    let new_generation = Some(cluster.generation).filter(|&generation| generation != saved_generation);
    stored.writer = CheckpointWriter::new(path, preparation, new_generation);
    // An unreadable file stays in place until there is a state to replace it.
    stored.needs_write = stored.file != *file && loss != Some(StateLoss::Unreadable);
    Ok(stored)
}
