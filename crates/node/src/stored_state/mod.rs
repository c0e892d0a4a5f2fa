//! Takes over the certificates in a data directory for the present configuration, or refuses to.
//! `docs/stored-state.md` has the rules.

mod reading;
mod refusal;
mod source;
mod version_1;
mod version_2;

use crate::checkpoint_writer::Preparation;
use crate::saved_periods::{TimelineCollector, TimelineJump};
use crate::{CheckpointFile, CheckpointWriter, SavedPeriods, StorageError, UnconfirmedImport, read_system_clock};
use quorumloop_controller::Retention;
use quorumloop_engine::{EarlierLayout, EarlierLayouts, Layout, Node};
use quorumloop_wire::{Certificate, LoopId, QUORUM_SIZE, Time, WEAK_QUORUM_SIZE};
use reading::{Import, decode_own_file, is_media_error, read_imports, read_with_retries};
use refusal::{ImportObstacle, Obstacle, Refusals, create_timeline_refusal};
use source::Source;
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

/// What a replica starts with.
#[derive(Default)]
pub struct StoredState {
    pub file: CheckpointFile,
    /// Why the file gave no state for some loops.
    pub loss: Option<StateLoss>,
    /// The loops that the file shows to have had a state to lose: not the initial one, nor one that the operator discards.
    pub started_loops: BTreeSet<LoopId>,
    /// The loops that the configuration has gained since the file was written.
    pub added_loops: BTreeSet<LoopId>,
    /// The file `periods` shows that the replica has run before.
    pub has_saved_periods: bool,
    /// The loops that it has run according to that file, or all of its loops without the file. Empty unless there is a `loss`.
    pub former_loops: BTreeSet<LoopId>,
    pub writer: CheckpointWriter,
    pub(crate) needs_write: bool,
    pub(crate) timelines: TimelineCollector,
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

type Key = [u8; 32];

fn list_loop_keys(layout: &Layout, loop_id: LoopId) -> BTreeSet<Key> {
    layout.get_replicas(loop_id).iter().filter_map(|node_id| layout.signing_keys.get(node_id).copied()).collect()
}

fn list_layouts(file: &CheckpointFile) -> impl Iterator<Item = &Layout> {
    file.layout.iter().chain(file.earlier_layouts.iter().map(|earlier| &earlier.layout))
}

fn list_keys<'a>(layouts: impl IntoIterator<Item = &'a Layout>) -> BTreeSet<Key> {
    layouts.into_iter().flat_map(|layout| layout.signing_keys.values().copied()).collect()
}

/// True if enough of a loop's replicas under `earlier` hold it with the same key under `current` to start it with its state.
fn has_common_quorum(earlier: &Layout, earlier_loop_id: LoopId, current: &Layout, loop_id: LoopId) -> bool {
    list_loop_keys(earlier, earlier_loop_id).intersection(&list_loop_keys(current, loop_id)).count() >= QUORUM_SIZE
}

/// True if a loop has no common quorum for another reason than new keys of the same nodes.
fn has_moved(earlier: &Layout, earlier_loop_id: LoopId, current: &Layout, loop_id: LoopId) -> bool {
    let is_same_node = |node_id| {
        let [earlier_key, key] = [earlier, current].map(|layout| layout.signing_keys.get(node_id));
        let has_key = |layout: &Layout, key| layout.signing_keys.values().any(|other| Some(other) == key);
        earlier_key == key || !(has_key(current, earlier_key) || has_key(earlier, key))
    };
    let replicas = current.get_replicas(loop_id);
    !(has_common_quorum(earlier, earlier_loop_id, current, loop_id)
        || (earlier.get_replicas(earlier_loop_id) == replicas && replicas.iter().all(is_same_node)))
}

/// Another replica wrote `file`, so only `known_keys` count in it, unless the operator accepts the others. Returns the key
/// in `carry_over` for that, if it is missing.
fn remove_unknown_keys(file: &mut CheckpointFile, known_keys: &BTreeSet<Key>, node: &Node) -> Option<String> {
    let former_keys = Vec::from_iter(&list_keys(list_layouts(file)) - &list_keys([&node.cluster.get_layout()]));
    let decision_id = format!("keys-{:016x}", xxh3_64(former_keys.as_flattened()));
    if is_accepted(node, &decision_id) || former_keys.iter().all(|key| known_keys.contains(key)) {
        return None;
    }
    let layouts = file.layout.iter_mut().chain(file.earlier_layouts.iter_mut().map(|earlier| &mut earlier.layout));
    layouts.for_each(|layout| layout.signing_keys.retain(|_, key| known_keys.contains(key)));
    Some(decision_id)
}

fn is_accepted(node: &Node, decision_id: &str) -> bool {
    node.cluster.carry_over.get(decision_id) == Some(&Retention::Everything)
}

/// Returns [`CheckpointFile::discard_counts`] as they are after all of `lines` have been applied.
fn count_discarding_lines(lines: &BTreeMap<String, Retention>) -> BTreeMap<String, u32> {
    let parse_key = |key: &String| {
        let hash = key.strip_prefix("change-")?;
        let (hash, count) = hash.split_once('-').unwrap_or((hash, "0"));
        Some((format!("change-{hash}"), u32::from(count.parse::<u16>().ok()?) + 1))
    };
    let keys = lines.iter().filter(|(_, retention)| **retention != Retention::Everything).map(|(key, _)| key);
    // The highest count of a change is the last in the set.
    BTreeSet::from_iter(keys.filter_map(parse_key)).into_iter().collect()
}

struct Loader<'a> {
    node: &'a Node,
    current: &'a Layout,
    own: Source<'a>,
    imports: Vec<(&'a Import, Source<'a>)>,
}

impl Loader<'_> {
    fn list_loops(&self) -> impl Iterator<Item = LoopId> {
        self.node.get_shards().flat_map(|shard| shard.loops.clone())
    }

    fn format_name(&self, loop_id: LoopId) -> String {
        self.node.cluster.get_loop_name(loop_id).to_string()
    }

    fn was_replica_of(&self, source: &Source, loop_id: LoopId) -> bool {
        let own_key = &self.current.signing_keys[&self.node.get_id()];
        list_loop_keys(&source.writer.layout, source.stored_ids[&loop_id]).contains(own_key)
    }

    fn list_imports_of(&self, loop_id: LoopId) -> impl Iterator<Item = &(&Import, Source<'_>)> {
        self.imports.iter().filter(move |(_, source)| source.candidates.contains_key(&loop_id))
    }

    /// Returns the source with the loop's latest command, and among those the one with the latest checkpoint.
    fn select_source(&self, loop_id: LoopId) -> &Source<'_> {
        let imports = self.list_imports_of(loop_id).map(|(_, source)| (source, &source.candidates[&loop_id]));
        let newest = imports.max_by(|(_, left), (_, right)| left.compare_commands(right).then(left.id.cmp(&right.id)));
        let Some((source, imported)) = newest else { return &self.own };
        let is_preferred = self.own.candidates.get(&loop_id).is_none_or(|own| match imported.compare_commands(own) {
            // A new host may have started the loop from its initial state before the import.
            Ordering::Equal if own.commands.find_newest().is_none() && !self.was_replica_of(source, loop_id) => true,
            order => order.then(imported.id.cmp(&own.id)).is_gt(),
        });
        if is_preferred { source } else { &self.own }
    }

    /// Every replica refuses, also one that keeps the loop or never held it. It would otherwise replace the state that the
    /// operator has yet to decide about.
    fn check_removed_and_moved_loops(&self, refusals: &mut Refusals) {
        let Source { writer, file, retention: None, .. } = &self.own else { return };
        for stored_id in writer.layout.sites.get_names().map(|(loop_id, _)| loop_id) {
            let Some(name) = writer.layout.sites.find_name(stored_id).filter(|_| !file.certificates.is_empty()) else {
                return;
            };
            match self.current.sites.find_loop(name) {
                Some(loop_id) if !has_moved(&writer.layout, stored_id, self.current, loop_id) => {}
                Some(_) => refusals.add_obstacle(writer, Obstacle::MovedAway(name.to_string())),
                None => refusals.add_obstacle(writer, Obstacle::Removed(name.to_string())),
            }
        }
    }

    /// Refuses to run a loop under another number if the controller selects its parameters by that.
    fn check_renumbered_loops(&self, source: &Source, refusals: &mut Refusals) {
        let numbers = source.stored_ids.iter().map(|(&loop_id, &stored_id)| [stored_id, loop_id]);
        let renumbered: Vec<_> = numbers.filter(|[earlier, current]| earlier != current).collect();
        if source.retention.is_none() && self.node.cluster.program.depends_on_loop_numbers(&renumbered) {
            for [_, loop_id] in renumbered {
                refusals.add_obstacle(&source.writer, Obstacle::Renumbered(self.format_name(loop_id)));
            }
        }
    }

    /// Refuses to start a loop from its initial state while its former replicas have another one.
    fn check_arrived_loops(&self, refusals: &mut Refusals) {
        for (&loop_id, &stored_id) in &self.own.stored_ids {
            if !self.own.file.certificates.contains_key(&stored_id)
                && self.list_imports_of(loop_id).next().is_none()
                && !self.was_replica_of(&self.own, loop_id)
                && has_moved(&self.own.writer.layout, stored_id, self.current, loop_id)
                && self.own.retention != Some(Retention::Nothing)
            {
                refusals.add_obstacle(&self.own.writer, Obstacle::MovedHere(self.format_name(loop_id)));
            }
        }
    }

    /// Returns the entry for the loop in the own file or an import, unless another file confirms its state.
    fn find_inherited_doubt(&self, loop_id: LoopId) -> Option<&UnconfirmedImport> {
        let sources = [&self.own].into_iter().chain(self.imports.iter().map(|(_, source)| source));
        let sources = sources.filter(|source| source.candidates.contains_key(&loop_id));
        let entries = sources.map(|source| (source, source.file.unconfirmed_imports.get(&source.stored_ids[&loop_id])));
        let doubt = entries.clone().find_map(|(_, entry)| entry)?;
        let is_confirmed = entries.filter(|(_, entry)| entry.is_none()).any(|(source, _)| {
            source.find_writer_key().is_some_and(|key| doubt.witness_keys.contains(key))
                || has_common_quorum(&source.writer.layout, source.stored_ids[&loop_id], self.current, loop_id)
        });
        (!is_confirmed && !is_accepted(self.node, &doubt.decision_id)).then_some(doubt)
    }

    /// A confirmed command is on 3 of 4 disks, so the files of 2 former replicas have it. That of one which stopped
    /// together with the loop usually does. Returns the loops for which other former replicas have to confirm that.
    fn check_import_counts(&self, refusals: &mut Refusals) -> BTreeMap<LoopId, UnconfirmedImport> {
        let mut unconfirmed_imports = BTreeMap::new();
        for loop_id in self.list_loops() {
            if let Some(doubt) = self.find_inherited_doubt(loop_id) {
                unconfirmed_imports.insert(loop_id, doubt.clone());
                continue;
            }
            let imports: Vec<_> = self.list_imports_of(loop_id).collect();
            let Some((import, source)) = imports.first() else { continue };
            let has_earlier_import =
                self.own.stored_ids.get(&loop_id).is_some_and(|id| self.own.file.unconfirmed_imports.contains_key(id));
            let writers = imports.iter().map(|(import, _)| import.file.writer_id.ok_or(&import.path));
            let has_own_copy = self.own.candidates.contains_key(&loop_id)
                && (has_earlier_import || self.was_replica_of(source, loop_id));
            let (stored_id, decision_id) = (source.stored_ids[&loop_id], format!("import-{:08x}", import.hash as u32));
            let layout = &source.writer.layout;
            if BTreeSet::from_iter(writers).len() + usize::from(has_own_copy) >= WEAK_QUORUM_SIZE
                || has_common_quorum(layout, stored_id, self.current, loop_id)
                || is_accepted(self.node, &decision_id)
            {
                continue;
            }
            let mut witness_keys = list_loop_keys(layout, stored_id);
            witness_keys.retain(|key| Some(key) != source.find_writer_key());
            let unconfirmed = UnconfirmedImport { decision_id, witness_keys };
            let witnesses = unconfirmed.list_witnesses(&self.node.cluster);
            let obstacle = if !import.file.stopped_loops.contains(&stored_id) {
                ImportObstacle::SingleFile(unconfirmed.decision_id)
            } else if witnesses.iter().filter(|&&witness| witness != self.node.get_id()).count() < WEAK_QUORUM_SIZE {
                ImportObstacle::NoWitness(unconfirmed.decision_id)
            } else {
                unconfirmed_imports.insert(loop_id, unconfirmed);
                continue;
            };
            refusals.refuse_import(&import.path, obstacle, self.format_name(loop_id));
        }
        unconfirmed_imports
    }

    /// Refuses to move a loop to the timeline of other loops while it has a timed command. The replicas cannot move its
    /// expiry along, because each measures a slightly different jump, and their states must be equal.
    fn check_timeline_jumps(&self, jumps: &[TimelineJump]) -> Result<(), StorageError> {
        let (mut first_decision_id, mut loop_names, mut jump_max) = (None, Vec::new(), 0);
        for &TimelineJump { loop_id, loop_time, shard_time } in jumps {
            let source = self.select_source(loop_id);
            let period = self.node.cluster.settings.timing.get_period(loop_time.min(shard_time));
            if source.retention == Some(Retention::Nothing)
                || !source.candidates.get(&loop_id).is_some_and(|candidate| candidate.has_timed_command(period))
            {
                continue;
            }
            let [earlier, current] =
                [&source.writer.layout, self.current].map(|layout| (&layout.sites, &layout.shards));
            let bytes = serde_json::to_vec(&[earlier, current]).expect("sites and shards are serializable");
            let decision_id = format!("timeline-{:08x}", xxh3_64(&bytes) as u32);
            if earlier != current && !is_accepted(self.node, &decision_id) {
                first_decision_id.get_or_insert(decision_id);
                loop_names.push(self.format_name(loop_id));
                jump_max =
                    std::cmp::max_by_key(jump_max, shard_time.saturating_sub(loop_time), |jump| jump.unsigned_abs());
            }
        }
        first_decision_id.map_or(Ok(()), |id| Err(create_timeline_refusal(&loop_names, jump_max, &id)))
    }

    /// Returns [`CheckpointFile::former_command_times`] after the change from the own file's layout.
    fn list_former_command_times(&self) -> BTreeMap<String, Time> {
        let Source { file, writer: EarlierLayout { layout, .. }, .. } = &self.own;
        let times = file.certificates.iter().filter(|_| layout != self.current).filter_map(|(&stored_id, bytes)| {
            let (name, state) = (layout.sites.find_name(stored_id)?, Certificate::parse(bytes).ok()?.state);
            // A certificate of an earlier layout can count in other periods.
            let has_binding = state.ends_with(&layout.find_binding(name)?.to_le_bytes());
            let period = layout.controller.revision?.find_newest_effect_period(state).unwrap_or(0);
            let is_moved = !has_common_quorum(layout, stored_id, self.current, self.current.sites.find_loop(name)?);
            (has_binding && is_moved).then(|| (name.to_string(), period.saturating_mul(layout.period_ns)))
        });
        file.former_command_times.clone().into_iter().chain(times).collect()
    }

    /// A replica that was down during a change still has the states that the change has discarded.
    fn list_discarded_times(&self) -> BTreeMap<String, Time> {
        let Source { file, writer: EarlierLayout { layout, .. }, retention, .. } = &self.own;
        let discarded = file.certificates.iter().filter_map(|(&stored_id, bytes)| {
            let name = layout.sites.find_name(stored_id)?;
            let time = Certificate::parse_checkpoint(bytes).ok()?.period.saturating_mul(layout.period_ns);
            let is_discarded = (*retention)? == Retention::Nothing || self.current.sites.find_loop(name).is_none();
            is_discarded.then(|| (name.to_string(), time))
        });
        file.discarded_times.clone().into_iter().chain(discarded).collect()
    }

    /// A host that has missed a change still has the commands that the writer of an import has discarded in it.
    fn drop_discarded_candidates(&mut self) {
        for loop_id in Vec::from_iter(self.list_loops()) {
            let (name, period_ns) = (self.format_name(loop_id), self.current.period_ns);
            let find_time = |(_, source): &(&Import, Source)| {
                let time = *source.file.discarded_times.get(&name)?;
                (!source.candidates[&loop_id].is_discarded_at(time, period_ns)).then_some(time)
            };
            let Some(time) = self.list_imports_of(loop_id).filter_map(find_time).max() else { continue };
            for source in self.imports.iter_mut().map(|(_, source)| source).chain([&mut self.own]) {
                if source.candidates.get(&loop_id).is_some_and(|candidate| candidate.is_discarded_at(time, period_ns)) {
                    source.candidates.remove(&loop_id);
                }
            }
        }
    }

    fn merge_sources(&self) -> StoredState {
        let (own, mut stored) = (&self.own, StoredState::default());
        let file = &mut stored.file;
        (file.layout, file.writer_id) = (Some(self.current.clone()), Some(self.node.get_id()));
        (file.timelines, file.discard_counts) = (own.file.timelines.clone(), own.file.discard_counts.clone());
        if matches!(own.retention, Some(Retention::Commands | Retention::Nothing)) {
            *file.discard_counts.entry(own.writer.layout.compute_change_id(self.current)).or_default() += 1;
        }
        let selections: Vec<_> = self.list_loops().map(|loop_id| (loop_id, self.select_source(loop_id))).collect();
        for source in [own].into_iter().chain(self.imports.iter().map(|(_, source)| source)) {
            let selections = selections.iter().filter(|(_, selected)| std::ptr::eq(*selected, source));
            let loops: BTreeSet<_> = selections.map(|&(loop_id, _)| loop_id).collect();
            let restrict_layout =
                |earlier: &EarlierLayout| EarlierLayout { loops: &earlier.loops & &loops, ..earlier.clone() };
            let layouts = source.earlier_layouts.iter().map(restrict_layout);
            file.earlier_layouts.extend(layouts.filter(|earlier| !earlier.loops.is_empty()));
            let is_kept = |loop_id| loops.contains(loop_id) && source.retention != Some(Retention::Nothing);
            for (&loop_id, stored_id) in source.stored_ids.iter().filter(|(loop_id, _)| is_kept(loop_id)) {
                file.initial_starts.extend(source.file.initial_starts.get(stored_id).map(|&start| (loop_id, start)));
                if let Some(candidate) = source.candidates.get(&loop_id) {
                    file.certificates.insert(loop_id, source.file.certificates[stored_id].clone());
                    stored.started_loops.extend((!candidate.is_initial_state).then_some(loop_id));
                }
                if source.invalid_loops.contains(&loop_id) || source.file.lost_loops.contains(stored_id) {
                    file.lost_loops.insert(loop_id);
                }
            }
        }
        file.discarded_times = self.list_discarded_times();
        for (loop_id, source) in selections {
            let (name, Some(candidate)) = (self.format_name(loop_id), source.candidates.get(&loop_id)) else {
                continue;
            };
            let time = file.discarded_times.remove(&name).max(source.file.discarded_times.get(&name).copied());
            // An import of a discarded state revokes that decision.
            let time = time.filter(|&time| !candidate.is_discarded_at(time, self.current.period_ns));
            file.discarded_times.extend(time.map(|time| (name, time)));
        }
        stored.started_loops.extend(&file.lost_loops);
        stored.loss = (!own.invalid_loops.is_empty()).then_some(StateLoss::Invalid(own.invalid_loops.len()));
        stored
    }
}

/// Selects each loop's state from the replica's own `file` and the `imports`.
fn select_states(
    node: &Node,
    file: &CheckpointFile,
    imports: &mut [Import],
    jumps: &[TimelineJump],
) -> Result<StoredState, StorageError> {
    let current = &node.cluster.get_layout();
    let (known_keys, mut refusals) = (list_keys(list_layouts(file).chain([current])), Refusals::new(&node.cluster));
    let own = Source::open_file(file, node, current, &mut refusals);
    // A file of version 2 does not list the imports that have been applied to it.
    let is_discarded = own.retention == Some(Retention::Nothing) && file.writer_id.is_none();
    let (mut loader, mut key_decisions) = (Loader { node, current, own, imports: Vec::new() }, Vec::new());
    for import in imports.iter_mut().filter(|_| !is_discarded) {
        key_decisions.push(remove_unknown_keys(&mut import.file, &known_keys, node));
        loader.imports.push((import, Source::open_file(&import.file, node, current, &mut refusals)));
    }
    if loader.own.writer.layout != *current {
        loader.check_removed_and_moved_loops(&mut refusals);
        loader.check_arrived_loops(&mut refusals);
        loader.check_renumbered_loops(&loader.own, &mut refusals);
    }
    for ((import, source), decision_id) in loader.imports.iter().zip(key_decisions) {
        loader.check_renumbered_loops(source, &mut refusals);
        if let Some(&loop_id) = source.invalid_loops.first() {
            let obstacle = decision_id.map_or(ImportObstacle::InvalidCertificate, ImportObstacle::UnknownKeys);
            refusals.refuse_import(&import.path, obstacle, loader.format_name(loop_id));
        }
    }
    let unconfirmed_imports = loader.check_import_counts(&mut refusals);
    refusals.into_result()?;
    loader.drop_discarded_candidates();
    loader.check_timeline_jumps(jumps)?;
    let mut stored = loader.merge_sources();
    stored.added_loops = loader.list_loops().filter(|loop_id| !loader.own.stored_ids.contains_key(loop_id)).collect();
    stored.file.unconfirmed_imports = unconfirmed_imports;
    stored.file.former_command_times = loader.list_former_command_times();
    for source in loader.imports.iter().map(|(_, source)| source).chain([&loader.own]) {
        stored.file.former_first_loops.extend(source.file.former_first_loops.clone());
        note_renumbered_sites(&source.writer.layout, current, &mut stored.file);
    }
    Ok(stored)
}

/// Reads the data directory of a replica node, and gives `node` its saved timelines and the earlier layouts that its
/// certificates need. `list_recorded_layouts` returns, newest first, those under which version 0.1.0 has recorded there.
///
/// A missing, corrupt or unreadable file counts as empty, because the peers hold the same data. No file changes before
/// [`StoredState::writer`] is used.
pub fn load_stored_state(
    node: &mut Node,
    data_directory: &Path,
    list_recorded_layouts: &dyn Fn() -> Vec<Layout>,
) -> Result<StoredState, StorageError> {
    let (path, cluster) = (CheckpointFile::get_path(data_directory), node.cluster.clone());
    let empty_file = CheckpointFile::new(cluster.get_layout());
    let (result, previous_bytes) = match read_with_retries(&path) {
        Ok(bytes) => match decode_own_file(&bytes, &path, node, list_recorded_layouts) {
            Err(StorageError::Corrupt) => (Err(StateLoss::Corrupt), bytes),
            result => (Ok(result?), bytes),
        },
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            (Err(StateLoss::Missing), empty_file.encode(&cluster.id))
        }
        Err(error) if is_media_error(&error) => (Err(StateLoss::Unreadable), Vec::new()),
        Err(error) => return Err(error.into()),
    };
    // The backup of a missing file has the layout from after the change.
    let own_file = result.as_ref().ok().filter(|file| file.writer_id.is_some() || !file.certificates.is_empty());
    let (file, loss) = (own_file.unwrap_or(&empty_file), result.as_ref().err().copied());
    let (mut imports, mut writer) = (read_imports(data_directory, &cluster)?, CheckpointWriter::new(path));
    let applied_imports = imports.iter().map(|import| import.hash).collect();
    writer.import_paths = imports.iter().map(|import| import.path.clone()).collect();
    imports.retain(|import| !file.applied_imports.contains(&import.hash));

    let layouts: Vec<_> = list_layouts(file).chain(&empty_file.layout).collect();
    let own_periods = SavedPeriods::read_file(&SavedPeriods::get_path(data_directory), &cluster.id, &layouts);
    let (mut periods, mut imported_periods) = (own_periods.clone(), SavedPeriods::default());
    imports.iter().for_each(|import| imported_periods.add_entries(&import.file.timelines));
    imported_periods.equalize_shifts(read_system_clock().now);
    [&imported_periods, &file.timelines].into_iter().for_each(|entries| periods.add_entries(entries));
    let timelines = TimelineCollector::restore_timelines(node, periods, read_system_clock());

    let jumps = timelines.list_timeline_jumps(node, read_system_clock());
    let mut stored = StoredState { timelines, ..select_states(node, file, &mut imports, &jumps)? };
    (stored.file.applied_imports, stored.loss) = (applied_imports, loss.or(stored.loss));
    if own_file.is_none() {
        stored.file.discard_counts = count_discarding_lines(&cluster.carry_over);
    }
    node.earlier_layouts = EarlierLayouts::new(&cluster, &stored.file.earlier_layouts, &stored.file.certificates)
        .with_discarded_times(&cluster, &stored.file.discarded_times)
        .into();

    stored.has_saved_periods = !own_periods.is_empty();
    let loops = node.get_shards().filter(|_| loss.is_some()).flat_map(|shard| shard.loops.clone());
    stored.former_loops =
        loops.filter(|&id| own_periods.is_empty() || own_periods.has_loop(cluster.get_sites(), id)).collect();

    let has_other_state = file.layout != stored.file.layout || file.certificates != stored.file.certificates;
    let backup = Preparation::WriteBackup(previous_bytes);
    writer.preparations = match loss {
        Some(StateLoss::Unreadable) => vec![Preparation::RenameUnreadableFile],
        // Restoring the backup of an empty file undoes the import, or the change in which the peers discard state.
        Some(StateLoss::Missing) if has_other_state || !stored.file.discard_counts.is_empty() => {
            vec![Preparation::CreateDirectory, backup]
        }
        Some(StateLoss::Missing) => vec![Preparation::CreateDirectory],
        _ if has_other_state || file.writer_id.is_none() => vec![backup],
        _ => Vec::new(),
    };
    // An unreadable file stays in place until there is a state to replace it.
    stored.needs_write = stored.file != *file && loss != Some(StateLoss::Unreadable);
    Ok(StoredState { writer, ..stored })
}

fn note_renumbered_sites(earlier: &Layout, current: &Layout, file: &mut CheckpointFile) {
    let first_loops: std::collections::BTreeMap<_, _> =
        earlier.sites.get_runs().iter().map(|run| (&run.site_id, &run.loops)).collect();
    for quorumloop_engine::LoopRun { site_id, loops, .. } in current.sites.get_runs() {
        if let Some(earlier) = first_loops.get(site_id).filter(|earlier| earlier.start != loops.start) {
            if file.former_first_loops.insert(site_id.clone(), earlier.start) == Some(earlier.start) {
                continue;
            }
            tracing::info!(
                "the loops of {site_id} keep their state, and are numbered from {} instead of {}",
                loops.start,
                earlier.start
            );
        }
    }
}
