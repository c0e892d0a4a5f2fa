//! Takes over the certificates in a data directory for the present configuration, or refuses to.
//! `docs/stored-state.md` has the rules.

mod refusal;
mod version_1;

use crate::{CheckpointFile, StorageError, write_atomically};
use quorumloop_controller::Retention;
use quorumloop_engine::{CertificateOpener, EarlierLayouts, Layout, Node, OpenError};
use quorumloop_wire::{LoopId, QUORUM_SIZE};
use refusal::{IMPORT_DIRECTORY, Obstacle, Refusal};
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// What a replica starts with.
#[derive(Default)]
pub struct StoredState {
    pub file: CheckpointFile,
    /// Why the file gave no state for some loops.
    pub loss: Option<StateLoss>,
    /// The loops that the file shows to have had a state to lose: not the initial one, nor one that the operator discards.
    pub started_loops: BTreeSet<LoopId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateLoss {
    #[error("the checkpoint file is missing")]
    Missing,
    #[error("the checkpoint file is corrupt")]
    Corrupt,
    #[error("{0} stored certificates are invalid")]
    Invalid(usize),
}

/// Returns `None` if the file does not exist.
fn read_file(
    path: &Path,
    node: &Node,
    list_recorded_layouts: &dyn Fn() -> Vec<Layout>,
) -> Result<Option<CheckpointFile>, StorageError> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let mut file = CheckpointFile::decode(&bytes, &node.cluster.id)?;
    if file.layouts.is_empty() {
        let written_at = std::fs::metadata(path)?.modified()?;
        file.layouts = version_1::infer_layouts(&mut file, written_at, node, list_recorded_layouts())?;
    }
    Ok(Some(file))
}

/// Reads the files in [`IMPORT_DIRECTORY`]. Another replica wrote them, so only the keys that this one knows count.
fn read_imports(
    data_directory: &Path,
    node: &Node,
    known_layouts: &[Layout],
) -> Result<Vec<(PathBuf, CheckpointFile)>, StorageError> {
    let mut imports = Vec::new();
    for entry in std::fs::read_dir(data_directory.join(IMPORT_DIRECTORY)).into_iter().flatten() {
        let path = entry?.path();
        let mut file = CheckpointFile::decode(&std::fs::read(&path)?, &node.cluster.id)
            .and_then(|file| if file.layouts.is_empty() { Err(StorageError::UnknownVersion(1)) } else { Ok(file) })
            .map_err(|cause| StorageError::Import { path: path.clone(), cause: cause.into() })?;
        let is_known = |key: &[u8; 32]| known_layouts.iter().any(|known| known.signing_keys.values().any(|k| k == key));
        file.layouts.iter_mut().for_each(|layout| layout.signing_keys.retain(|_, key| is_known(key)));
        imports.push((path, file));
    }
    Ok(imports)
}

/// True if too few of a loop's replicas under `earlier` hold it under `current` to start it with its state.
fn has_moved(earlier: &Layout, earlier_loop_id: LoopId, current: &Layout, loop_id: LoopId) -> bool {
    let get_keys = |layout: &Layout, loop_id| -> BTreeSet<_> {
        layout.get_replicas(loop_id).iter().filter_map(|node_id| layout.signing_keys.get(node_id).copied()).collect()
    };
    get_keys(earlier, earlier_loop_id).intersection(&get_keys(current, loop_id)).count() < QUORUM_SIZE
}

struct Loader<'a> {
    node: &'a Node,
    current: &'a Layout,
    earlier_layouts: &'a [Layout],
    opener: CertificateOpener,
    stored: StoredState,
    /// The loops whose loaded state has accepted a command.
    commanded_loops: BTreeSet<LoopId>,
    invalid_count: usize,
    refusal: Option<Refusal>,
}

impl Loader<'_> {
    fn is_replica_of(&self, loop_id: LoopId) -> bool {
        self.current.get_replicas(loop_id).contains(&self.node.get_id())
    }

    fn find_retention(&self, earlier: &Layout) -> Option<Retention> {
        self.node.cluster.carry_over.get(&earlier.compute_change_id(self.current)).copied()
    }

    fn refuse_change(&mut self, earlier: &Layout, obstacle: Obstacle) {
        let retention = self.find_retention(earlier);
        let refusal = self.refusal.get_or_insert_with(|| Refusal::new(earlier, self.current, retention));
        refusal.add_obstacle(earlier, obstacle);
    }

    fn load_certificate(&mut self, loop_id: LoopId, bytes: &[u8]) {
        let state = &mut vec![0; self.current.state_size];
        match self.opener.open_certificate(self.node, loop_id, bytes, state, &mut || true) {
            Ok(_) => {
                self.stored.file.certificates.insert(loop_id, bytes.into());
                if self.node.cluster.program.find_accepted_command(state).is_some() {
                    self.commanded_loops.insert(loop_id);
                }
                let initial_state = &mut vec![0; state.len()];
                self.node.cluster.program.write_initial_state(loop_id, initial_state);
                if state == initial_state {
                    return;
                }
            }
            Err(OpenError::Discarded) => return,
            Err(OpenError::Invalid(_)) => self.invalid_count += 1,
            Err(OpenError::NotConverted(index, error)) => {
                self.refuse_change(&self.earlier_layouts[index], Obstacle::Conversion(error));
            }
        }
        self.stored.started_loops.insert(loop_id);
    }

    fn was_replica_of(&self, writer: &Layout, stored_id: LoopId) -> bool {
        let own_key = self.current.signing_keys.get(&self.node.get_id());
        writer.get_replicas(stored_id).iter().any(|node_id| writer.signing_keys.get(node_id) == own_key)
    }

    /// True if the state that is already loaded outranks the one of `writer`. A new host may have started an arriving
    /// loop from its initial state before the import, so its state counts only if it has a command.
    fn has_preferred_state(&self, writer: &Layout, stored_id: LoopId, loop_id: LoopId) -> bool {
        self.stored.file.certificates.contains_key(&loop_id)
            && (self.commanded_loops.contains(&loop_id) || self.was_replica_of(writer, stored_id))
    }

    /// The first layout of a file numbers its loops.
    fn load_file(&mut self, file: &CheckpointFile, is_import: bool) {
        let writer = &file.layouts[0];
        let needs_decision = !is_import && self.find_retention(writer).is_none();
        for (&stored_id, bytes) in &file.certificates {
            let Some(name) = writer.sites.find_name(stored_id) else { continue };
            match self.current.sites.find_loop(name) {
                Some(loop_id) if self.has_preferred_state(writer, stored_id, loop_id) => {}
                Some(loop_id) if self.is_replica_of(loop_id) => self.load_certificate(loop_id, bytes),
                Some(loop_id) if needs_decision && has_moved(writer, stored_id, self.current, loop_id) => {
                    self.refuse_change(writer, Obstacle::MovedAway(name.to_string()));
                }
                None if needs_decision => self.refuse_change(writer, Obstacle::Removed(name.to_string())),
                _ => {}
            }
        }
    }

    /// Refuses to run a loop under another number if the controller selects its parameters by that.
    fn check_renumbered_loops(&mut self, writer: &Layout) {
        let cluster = &self.node.cluster;
        let find_numbers = |loop_id| Some([writer.sites.find_loop(cluster.get_loop_name(loop_id))?, loop_id]);
        let loops = self.node.get_shards().flat_map(|shard| shard.loops.clone());
        let renumbered: Vec<_> =
            loops.filter_map(find_numbers).filter(|[earlier, current]| earlier != current).collect();
        if self.find_retention(writer).is_none() && cluster.program.depends_on_loop_numbers(&renumbered) {
            for [_, loop_id] in renumbered {
                self.refuse_change(writer, Obstacle::Renumbered(cluster.get_loop_name(loop_id).to_string()));
            }
        }
    }

    /// Refuses to start a loop from its initial state while its former replicas have another one.
    fn check_arrived_loops(&mut self, writer: &Layout) {
        for loop_id in self.node.get_shards().flat_map(|shard| shard.loops.clone()) {
            let name = self.node.cluster.get_loop_name(loop_id);
            if !self.stored.file.certificates.contains_key(&loop_id)
                && let Some(stored_id) = writer.sites.find_loop(name)
                && !self.was_replica_of(writer, stored_id)
                && has_moved(writer, stored_id, self.current, loop_id)
                && self.find_retention(writer) != Some(Retention::Nothing)
            {
                self.refuse_change(writer, Obstacle::MovedHere(name.to_string()));
            }
        }
    }
}

/// Reads the checkpoint file of a replica node, and gives `node` the earlier layouts that its certificates need.
/// `list_recorded_layouts` returns, newest first, those under which version 0.1.0 has recorded in `data_directory`.
///
/// A missing or corrupt file counts as empty, because the peers hold the same data. After an error no file has changed.
pub fn load_stored_state(
    node: &mut Node,
    data_directory: &Path,
    list_recorded_layouts: &dyn Fn() -> Vec<Layout>,
) -> Result<StoredState, StorageError> {
    let (path, current) = (&CheckpointFile::get_path(data_directory), node.cluster.get_layout());
    let empty_file = CheckpointFile::new(current.clone());
    let (file, loss) = match read_file(path, node, list_recorded_layouts) {
        Ok(Some(file)) => (file, None),
        Ok(None) => (empty_file.clone(), Some(StateLoss::Missing)),
        Err(StorageError::Corrupt) => (empty_file.clone(), Some(StateLoss::Corrupt)),
        Err(error) => return Err(error),
    };
    let mut layouts = [&empty_file.layouts[..], &file.layouts].concat();
    let imports = read_imports(data_directory, node, &layouts)?;
    layouts.extend(imports.iter().flat_map(|(_, file)| file.layouts.clone()));
    let is_first = |(index, layout): &(usize, &Layout)| !layouts[..*index].contains(layout);
    let layouts: Vec<_> = layouts.iter().enumerate().filter(is_first).map(|(_, layout)| layout.clone()).collect();
    node.earlier_layouts = Arc::new(EarlierLayouts::new(&node.cluster, &layouts[1..]));

    let mut loader = Loader {
        node,
        current: &current,
        earlier_layouts: &layouts[1..],
        opener: CertificateOpener::default(),
        stored: StoredState::default(),
        commanded_loops: BTreeSet::new(),
        invalid_count: 0,
        refusal: None,
    };
    loader.load_file(&file, false);
    imports.iter().for_each(|(_, file)| loader.load_file(file, true));
    loader.check_arrived_loops(&file.layouts[0]);
    loader.check_renumbered_loops(&file.layouts[0]);
    if let Some(refusal) = loader.refusal {
        return Err(StorageError::Refused(refusal.to_string()));
    }
    let mut stored = loader.stored;
    stored.loss = loss.or((loader.invalid_count > 0).then_some(StateLoss::Invalid(loader.invalid_count)));
    stored.file.layouts = layouts;
    log_renumbered_sites(&file.layouts[0], &current);
    if stored.file != file || stored.loss.is_some() {
        let result = replace_file(path, &stored.file.encode(&node.cluster.id))
            .and_then(|()| imports.iter().try_for_each(|(path, _)| std::fs::remove_file(path)));
        // The storage thread raises the alarm if the disk stays unusable.
        _ = result.inspect_err(|error| tracing::warn!("cannot replace {}: {error}", path.display()));
    }
    Ok(stored)
}

fn log_renumbered_sites(earlier: &Layout, current: &Layout) {
    let first_loops: std::collections::BTreeMap<_, _> = earlier.sites.0.iter().cloned().collect();
    for (site_id, loops) in &current.sites.0 {
        if let Some(earlier) = first_loops.get(site_id).filter(|earlier| earlier.start != loops.start) {
            tracing::info!(
                "the loops of {site_id} keep their state, and are numbered from {} instead of {}",
                loops.start,
                earlier.start
            );
        }
    }
}

/// Keeps the present file under a name that tells its contents apart, so that a wrong decision can be undone.
fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    if let Ok(previous) = std::fs::read(path) {
        let backup_path = path.with_extension(format!("{:08x}.backup", xxhash_rust::xxh3::xxh3_64(&previous) as u32));
        write_atomically(&backup_path, &previous)?;
        tracing::info!("the previous checkpoint file is now {}", backup_path.display());
    }
    write_atomically(path, bytes)
}
