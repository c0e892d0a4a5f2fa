//! Copies the cells that 2 peers have and this replica lacks, whatever their loop, column or rate.

use crate::agreement::{decode_response, merge_series};
use crate::inventory::{HourIndex, LocalHistory, RepairRequest, RepairResponse, compute_digest, read_local_series};
use crate::query::{COLUMN_COUNT_MAX, SamplesRequest};
use crate::segment::{Batch, HOUR_SLOT_COUNT, Layout, SLOT_DURATION, SegmentName, Tier};
use crate::series::{Series, Stamp};
use anyhow::{Result, ensure};
use quorumloop_configuration::TelemetrySettings;
use quorumloop_configuration::votes::find_confirmed_maximum;
use quorumloop_wire::{LoopId, NodeId, QUORUM_SIZE, WEAK_QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::ops::{ControlFlow, Range};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::Xxh3Default;

/// In the directory of the segments. Without it, all hours are compared again.
const PROGRESS_FILE_NAME: &str = "compared.json";
/// Of the slots for which a peer without an answer may have the second copy.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// The replica that is repaired.
pub trait RepairTarget {
    fn get_history(&self) -> &dyn LocalHistory;
    /// Returns the responses in the order of `peers`.
    fn send_requests(&self, peers: &[NodeId], request: &RepairRequest) -> Vec<Result<RepairResponse>>;
    /// True for a removed loop whose shard is gone. Every group keeps those.
    fn has_no_shard(&self, loop_id: LoopId) -> bool;
    /// See [`Store::has_room_for_copy`](crate::Store::has_room_for_copy).
    fn has_room_for_copy(&self, tier: Tier, hour: i64) -> Result<bool>;
    /// See [`Store::write_copy`](crate::Store::write_copy).
    fn save_copy(&self, batch: &Batch) -> Result<bool>;
}

/// Replicas of which at most one is faulty, and the loops to copy from them.
#[derive(Hash)]
pub struct PeerGroup {
    pub peers: Vec<NodeId>,
    /// The loops of the shards that this replica shares with `peers`.
    pub loops: Vec<Range<LoopId>>,
    /// Also copies the slots that the peers have not saved yet, and fails unless enough peers answer to hide no row.
    pub is_handover: bool,
}

/// Gets the number of copied rows after each window, and whether its hour is still growing. A break ends the pass, and the next one continues.
pub type NoteWindow<'a> = dyn Fn(usize, bool) -> ControlFlow<()> + 'a;

/// One call of [`Repair::compare_history`].
struct RepairPass<'a> {
    target: &'a dyn RepairTarget,
    group: &'a PeerGroup,
    note_window: &'a NoteWindow<'a>,
    /// A peer that has failed is left out for the rest of the pass, so that its timeouts do not add up.
    answering_peers: RefCell<Vec<NodeId>>,
}

/// How far one hour has been compared with one group.
#[derive(Clone, Serialize, Deserialize)]
struct HourProgress {
    /// From [`hash_segments`]. The progress is void once the files differ.
    segments_hash: u64,
    next_slot: i64,
    /// The first slot that has to be compared again, and when.
    #[serde(skip)]
    retry: Option<(i64, Instant)>,
}

impl HourProgress {
    fn schedule_retry(&mut self, slot: i64) {
        self.retry.get_or_insert((slot, Instant::now() + RETRY_INTERVAL));
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Repair {
    /// By the hash of a group and a tier, and by hour.
    progress: BTreeMap<u64, BTreeMap<i64, HourProgress>>,
    #[serde(skip)]
    has_completed_hour: bool,
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// An open hour keeps growing, so only the replacement of its first file counts.
fn hash_segments(directory: &Path, names: &[SegmentName], (tier, hour): (Tier, i64), is_open: bool) -> u64 {
    let names = names.iter().filter(|name| (name.tier, name.hour) == (tier, hour));
    let mut files = names.filter_map(|name| name.get_path(directory).metadata().ok());
    match is_open {
        true => compute_hash(files.next().map(|file| (file.ino(), file.created().ok()))),
        false => compute_hash(Vec::from_iter(files.map(|file| (file.ino(), file.len(), file.modified().ok())))),
    }
}

/// Returns the items that 2 of `claims` have, in the order of the first claim that has them.
fn list_confirmed_items<'a, T: Ord + Clone + 'a>(claims: impl Iterator<Item = &'a Vec<T>> + Clone) -> Vec<T> {
    let mut counts = BTreeMap::<_, usize>::new();
    claims.clone().flat_map(BTreeSet::from_iter).for_each(|item| *counts.entry(item).or_default() += 1);
    claims.flatten().filter(|item| counts.remove(item) >= Some(WEAK_QUORUM_SIZE)).cloned().collect()
}

impl PeerGroup {
    fn compute_key(&self, tier: Tier) -> u64 {
        compute_hash((self, tier as u8))
    }
}

impl RepairPass<'_> {
    /// Returns the answers that `convert` accepts.
    fn fetch_answers<T>(
        &self,
        request: &RepairRequest,
        convert: impl Fn(RepairResponse) -> Option<T>,
    ) -> Result<Vec<(NodeId, T)>> {
        let peers = self.answering_peers.take();
        let responses = peers.iter().zip(self.target.send_requests(&peers, request));
        let answers = Vec::from_iter(responses.filter_map(|(&id, response)| Some((id, convert(response.ok()?)?))));
        self.answering_peers.replace(answers.iter().map(|(id, _)| *id).collect());
        let count = answers.len();
        // These peers are spares of any former shards. A faulty one must not block its own removal.
        if self.group.is_handover && self.group.loops.is_empty() {
            let count_min = self.group.peers.len().saturating_sub(1).max(1);
            ensure!(count >= count_min, "{count} spares answer, expected at least {count_min}");
            return Ok(answers);
        }
        ensure!(count >= WEAK_QUORUM_SIZE, "{count} of its peers answer, expected at least {WEAK_QUORUM_SIZE}");
        // The operator may have declared the others lost.
        let has_quorum = count >= QUORUM_SIZE.min(self.group.peers.len());
        ensure!(has_quorum || !self.group.is_handover, "fewer than 3 of its peers answer, so one could hide samples");
        Ok(answers)
    }

    /// A handover accepts a quorum, since its 4 peers include the one that is replaced.
    fn has_silent_peer(&self, answer_count: usize) -> bool {
        answer_count < self.group.peers.len() && !self.group.is_handover
    }

    /// Returns what 2 peers have of an hour, and whether a silent peer could confirm more.
    fn fetch_index(&self, tier: Tier, hour: i64) -> Result<(HourIndex, bool)> {
        let answers = self.fetch_answers(&RepairRequest::Index { tier, hour }, |response| match response {
            RepairResponse::Index(index) => Some(index),
            _ => None,
        })?;
        let (peers, indexes) = (&self.group.peers, answers.iter().map(|(_, index)| index));
        let limit_slot = |slot: i64| slot.clamp(hour * HOUR_SLOT_COUNT, (hour + 1) * HOUR_SLOT_COUNT);
        let confirm_end = |get_slot: fn(&HourIndex) -> i64| {
            limit_slot(find_confirmed_maximum(peers, answers.iter().map(|(id, it)| (*id, get_slot(it)))).unwrap_or(0))
        };
        let first_slot = find_confirmed_maximum(peers, answers.iter().map(|(id, it)| (*id, Reverse(it.first_slot))));
        let mut loops = list_confirmed_items(indexes.clone().map(|index| &index.loops));
        loops.retain(|id| self.group.loops.iter().any(|range| range.contains(id)) || self.target.has_no_shard(*id));
        loops.sort_unstable();
        let index = HourIndex {
            loops,
            column_names: list_confirmed_items(indexes.clone().map(|index| &index.column_names)),
            first_slot: limit_slot(first_slot.map_or(0, |slot| slot.0)),
            saved_end_slot: confirm_end(|index| index.saved_end_slot),
            end_slot: confirm_end(|index| index.end_slot),
        };
        let has_difference = indexes.clone().any(|other| *other != answers[0].1);
        Ok((index, has_difference && self.has_silent_peer(answers.len())))
    }

    /// Returns the number of copied rows, and whether the window has to be compared again.
    fn repair_window(&self, request: SamplesRequest) -> Result<(usize, bool)> {
        let local_series = read_local_series(self.target.get_history(), &request)?;
        let local_digest = compute_digest(&local_series);
        let digests = self.fetch_answers(&RepairRequest::Digest(request.clone()), |response| match response {
            RepairResponse::Digest(digest) => Some(digest),
            _ => None,
        })?;
        let differing_count = digests.iter().filter(|(_, digest)| *digest != local_digest).count();
        if differing_count < WEAK_QUORUM_SIZE {
            return Ok((0, differing_count > 0 && self.has_silent_peer(digests.len())));
        }
        let answers = self.fetch_answers(&RepairRequest::Samples(request.clone()), |response| match response {
            RepairResponse::Samples(response) => decode_response(&request, &response).ok(),
            _ => None,
        })?;
        let (column_count, mut needs_retry) = (request.column_names.len(), false);
        let mut series_by_slot = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (index, (&loop_id, local)) in request.loops.iter().zip(&local_series).enumerate() {
            let merged = merge_series(column_count, &Vec::from_iter(answers.iter().map(|(_, series)| &series[index])));
            needs_retry |= !merged.unconfirmed_times.is_empty() && self.has_silent_peer(answers.len());
            let rows = Vec::from_iter(merged.series.list_rows_missing_in(local));
            let get_slot = |row: &[u32]| Stamp::read_from(row).time / SLOT_DURATION;
            for rows in rows.chunk_by(|left, right| get_slot(left) == get_slot(right)) {
                let series = Series::from_rows(column_count, rows.iter().copied());
                series_by_slot.entry(get_slot(rows[0])).or_default().insert(loop_id, series);
            }
        }
        let layout = Arc::new(Layout {
            cluster_id: self.target.get_history().get_cluster_id(),
            column_names: request.column_names,
        });
        let mut row_count = 0;
        for (slot, series) in series_by_slot {
            let batch = Batch { tier: Tier::for_rate(request.rate_hz), slot, layout: layout.clone(), series };
            if !self.target.save_copy(&batch)? {
                return Ok((row_count, true));
            }
            row_count += batch.series.values().map(|series| series.list_rows().len()).sum::<usize>();
        }
        Ok((row_count, needs_retry))
    }

    fn repair_hour(
        &self,
        (tier, hour): (Tier, i64),
        is_open: bool,
        progress: &mut HourProgress,
    ) -> Result<ControlFlow<()>> {
        let (index, is_uncertain) = self.fetch_index(tier, hour)?;
        if is_uncertain {
            progress.schedule_retry(progress.next_slot);
        }
        let rate_hz = if tier == Tier::Fast { TelemetrySettings::RATE_MAX_HZ } else { 1 };
        let count_max =
            SamplesRequest::get_loop_slot_count_max(index.column_names.len().min(COLUMN_COUNT_MAX), rate_hz);
        let slot_count = (count_max / index.loops.len().max(1)).max(1);
        let complete_end_slot = if is_open { index.saved_end_slot } else { (hour + 1) * HOUR_SLOT_COUNT };
        let end_slot = if self.group.is_handover { index.end_slot } else { index.end_slot.min(complete_end_slot) };
        for start in (progress.next_slot.max(index.first_slot)..end_slot).step_by(slot_count) {
            if !self.target.has_room_for_copy(tier, hour)? {
                return Ok(ControlFlow::Continue(()));
            }
            let (slots, mut row_count) = (start..end_slot.min(start + slot_count as i64), 0);
            for loops in index.loops.chunks(count_max) {
                for column_names in index.column_names.chunks(COLUMN_COUNT_MAX) {
                    let (loops, column_names, slots) = (loops.into(), column_names.into(), slots.clone());
                    let request = SamplesRequest { loops, column_names, rate_hz, slots, has_all_rates: true };
                    let (count, needs_retry) = self.repair_window(request)?;
                    row_count += count;
                    if needs_retry {
                        progress.schedule_retry(start);
                    }
                }
            }
            progress.next_slot = slots.end.min(complete_end_slot);
            if (self.note_window)(row_count, is_open).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        progress.next_slot = progress.next_slot.max(complete_end_slot);
        Ok(ControlFlow::Continue(()))
    }
}

impl Repair {
    /// The progress only saves work, so a missing or damaged file gives none.
    pub fn read_progress(directory: &Path) -> Self {
        let bytes = std::fs::read(directory.join(PROGRESS_FILE_NAME)).unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    /// Forgets all groups but `groups`, and saves the progress if an hour has been completed.
    pub fn save_progress<'a>(&mut self, directory: &Path, groups: impl Iterator<Item = &'a PeerGroup>) {
        let keys = BTreeSet::from_iter(groups.flat_map(|group| Tier::ALL.map(|tier| group.compute_key(tier))));
        self.progress.retain(|key, _| keys.contains(key));
        if std::mem::take(&mut self.has_completed_hour) {
            let mut saved = Self { progress: self.progress.clone(), has_completed_hour: false };
            // The slots of a growing hour may have been only in memory.
            let is_complete = |hour: &i64, progress: &mut HourProgress| {
                progress.retry.is_none() && progress.next_slot >= (hour + 1) * HOUR_SLOT_COUNT
            };
            saved.progress.values_mut().for_each(|hours| hours.retain(is_complete));
            let bytes = serde_json::to_vec(&saved).expect("all keys are integers");
            _ = std::fs::write(directory.join(PROGRESS_FILE_NAME), bytes);
        }
    }

    /// Compares each hour that 2 peers have and that has not been compared in its present state, the newest first.
    pub fn compare_history(
        &mut self,
        target: &dyn RepairTarget,
        group: &PeerGroup,
        note_window: &NoteWindow,
    ) -> Result<()> {
        let pass = RepairPass { target, group, note_window, answering_peers: group.peers.clone().into() };
        let answers = pass.fetch_answers(&RepairRequest::Hours, |response| match response {
            RepairResponse::Hours(hours) => Some(hours),
            _ => None,
        })?;
        let mut hours = list_confirmed_items(answers.iter().map(|(_, hours)| hours));
        hours.sort_unstable_by_key(|&(tier, hour)| Reverse((hour, tier)));
        let mut open_hours = BTreeSet::from_iter(hours.first().map(|&(_, hour)| hour));
        target.get_history().visit_batches(&mut |batch| _ = open_hours.insert(batch.get_hour()));
        let directory = &target.get_history().get_directory();
        let names = SegmentName::list_segments(directory)?;
        for (tier, hour) in hours {
            let is_open = open_hours.contains(&hour);
            let (first_slot, end_slot) = (hour * HOUR_SLOT_COUNT, (hour + 1) * HOUR_SLOT_COUNT);
            let segments_hash = hash_segments(directory, &names, (tier, hour), is_open);
            let initial = HourProgress { segments_hash, next_slot: first_slot, retry: None };
            let all_progress = self.progress.entry(group.compute_key(tier)).or_default();
            let progress = all_progress.entry(hour).or_insert(initial.clone());
            if progress.segments_hash != segments_hash {
                *progress = initial;
            }
            if let Some((slot, _)) = progress.retry.take_if(|(_, due_at)| *due_at <= Instant::now()) {
                progress.next_slot = slot;
            }
            if progress.next_slot >= end_slot || !target.has_room_for_copy(tier, hour)? {
                continue;
            }
            let result = pass.repair_hour((tier, hour), is_open, progress);
            progress.segments_hash =
                hash_segments(directory, &SegmentName::list_segments(directory)?, (tier, hour), is_open);
            self.has_completed_hour |= progress.next_slot >= end_slot;
            if result?.is_break() {
                return Ok(());
            }
        }
        // Only the hours that a peer still lists can be needed again.
        let listed_hours = BTreeSet::from_iter(answers.iter().flat_map(|(_, hours)| hours).map(|&(_, hour)| hour));
        for tier in Tier::ALL {
            let all_progress = self.progress.entry(group.compute_key(tier)).or_default();
            all_progress.retain(|hour, _| listed_hours.contains(hour));
        }
        Ok(())
    }
}
