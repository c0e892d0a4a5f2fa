//! Appends batches to segments, and deletes the oldest segments to stay within the limits.

use crate::segment::{Batch, Layout, SegmentName, Tier};
use anyhow::{Context, Result, ensure};
use quorumloop_node::{create_directory_durably, sync_parent_directory};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

/// A segment takes further batches while it is below this share of the budget, so that a deletion frees little more than needed.
const SEGMENT_BUDGET_DIVISOR: u64 = 32;
const BLOCK_SIZE: u64 = 4096;

/// Sizes are in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub budget: u64,
    /// Of each tier. Hours are counted and not dated, so that no wrong clock can delete the history.
    pub hour_count: usize,
    /// The free space of the file system.
    pub available_size: u64,
    /// Old segments are deleted to keep this much free, but the history keeps half of the space above `required_reserve`.
    pub preferred_reserve: u64,
    /// Nothing is written that would leave less free. Half of it is what the checkpoints need.
    pub required_reserve: u64,
}

/// What one tier holds on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    pub size: u64,
    /// The hours that have samples.
    pub hour_count: usize,
}

struct DeletionPlan {
    /// The segments beyond the retention.
    expired: Vec<SegmentName>,
    /// Further segments whose space is needed.
    displaced: Vec<SegmentName>,
    is_accepted: bool,
    /// Even an empty history would leave too little space.
    is_disk_full: bool,
}

pub struct Store {
    directory: PathBuf,
    /// The segments that this process has created and completely written, with their sizes. It appends to no other.
    open_segments: BTreeMap<SegmentName, (Arc<Layout>, u64)>,
    /// The sizes of all segments, as last listed.
    sizes: BTreeMap<SegmentName, u64>,
    /// Of the last batch that this replica has sampled itself.
    present_hour: Option<i64>,
    /// A segment was deleted for its space, before its time.
    pub has_deleted_early: bool,
}

impl Store {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            open_segments: BTreeMap::new(),
            sizes: BTreeMap::new(),
            present_hour: None,
            has_deleted_early: false,
        }
    }

    pub fn measure_usage(&self, tier: Tier) -> Usage {
        let segments = self.sizes.iter().filter(|(name, _)| name.tier == tier);
        Usage {
            size: segments.clone().map(|(_, size)| size.next_multiple_of(BLOCK_SIZE)).sum(),
            hour_count: BTreeSet::from_iter(segments.map(|(name, _)| name.hour)).len(),
        }
    }

    /// An operator may have deleted or restored files.
    fn refresh_sizes(&mut self) -> Result<()> {
        let previous_sizes = std::mem::take(&mut self.sizes);
        for name in SegmentName::list_segments(&self.directory)? {
            let known_size = previous_sizes.get(&name).copied().filter(|_| !self.open_segments.contains_key(&name));
            let size = known_size.or_else(|| Some(name.get_path(&self.directory).metadata().ok()?.len()));
            self.sizes.extend(size.map(|size| (name, size)));
        }
        self.open_segments.retain(|name, (_, size)| self.sizes.get(name) == Some(size));
        Ok(())
    }

    /// Lower ranks are deleted first: the fast tier, and in a tier the earlier hours. An hour that is further from the present than
    /// the retention goes before those, so that the samples of a clock that was far ahead cannot displace all later ones.
    fn compute_rank(&self, tier: Tier, hour: i64, limits: Limits) -> (Tier, bool, i64) {
        let is_near = self.present_hour.is_none_or(|present| present.abs_diff(hour) < limits.hour_count as u64);
        (tier, is_near, hour)
    }

    /// Decides what gives way to `size` bytes. A batch displaces nothing of a higher rank, and a copy nothing of its own.
    fn plan_deletions(&self, (tier, hour): (Tier, i64), size: u64, is_copy: bool, limits: Limits) -> DeletionPlan {
        let get_rank = |name: &SegmentName| self.compute_rank(name.tier, name.hour, limits);
        let get_size = |name: &SegmentName| self.sizes[name].next_multiple_of(BLOCK_SIZE);
        let (rank, mut names) = (self.compute_rank(tier, hour, limits), Vec::from_iter(self.sizes.keys().copied()));
        names.sort_by_cached_key(get_rank);
        let mut expired_ranks = BTreeSet::new();
        for tier in Tier::ALL {
            let ranks = BTreeSet::from_iter(names.iter().map(get_rank).chain([rank]).filter(|rank| rank.0 == tier));
            let excess_count = ranks.len().saturating_sub(limits.hour_count);
            expired_ranks.extend(ranks.into_iter().filter(|&other| is_copy || other != rank).take(excess_count));
        }
        let (expired, kept): (Vec<_>, Vec<_>) = names.iter().partition(|name| expired_ranks.contains(&get_rank(name)));
        let sum_sizes = |names: &[SegmentName]| names.iter().map(get_size).sum::<u64>();
        let (kept_size, available_size) = (sum_sizes(&kept), limits.available_size.saturating_add(sum_sizes(&expired)));
        let compute_shortage = |reserve: u64| reserve.saturating_sub(available_size);
        let is_disk_full = compute_shortage(limits.required_reserve + size) > kept_size;
        // On a disk with little room, neither the history nor the recording may take all of it.
        let shared_size = available_size.saturating_add(kept_size).saturating_sub(limits.required_reserve);
        let preferred_reserve = limits.preferred_reserve.min(limits.required_reserve + shared_size / 2);
        // A reserve that even an empty history would not leave is no reason to delete.
        let reserves = [preferred_reserve + size, limits.required_reserve + size, limits.required_reserve / 2];
        let reserve = reserves.into_iter().filter(|&reserve| compute_shortage(reserve) <= kept_size).max().unwrap_or(0);
        let compute_excess =
            |size: u64, reserve: u64| (kept_size + size).saturating_sub(limits.budget).max(compute_shortage(reserve));
        // Without this margin, the repair would copy each deleted segment back.
        let has_margin = is_copy && self.has_deleted_early;
        let margin = if has_margin { 2 * kept.iter().map(get_size).max().unwrap_or(0) } else { 0 };
        let displaceable_count = match is_copy {
            true => kept.partition_point(|name| get_rank(name) < rank),
            false => kept.partition_point(|name| name.tier <= tier),
        };
        let has_space = compute_excess(size + margin, reserve + margin) <= sum_sizes(&kept[..displaceable_count]);
        let is_accepted = !is_disk_full && has_space && !expired_ranks.contains(&rank);
        let mut excess = match is_accepted {
            true => compute_excess(size, reserve),
            false if is_disk_full => compute_excess(0, reserve),
            false => 0,
        };
        let mut displaced = Vec::new();
        for name in kept {
            if excess == 0 {
                break;
            }
            excess = excess.saturating_sub(get_size(&name));
            displaced.push(name);
        }
        DeletionPlan { expired, displaced, is_accepted, is_disk_full }
    }

    /// Returns whether the batch is to be written.
    fn free_space(&mut self, batch: &Batch, size: u64, is_copy: bool, limits: Limits) -> Result<bool> {
        let size = size.next_multiple_of(BLOCK_SIZE);
        ensure!(size <= limits.budget, "10 s of samples take {size} bytes, which exceeds telemetry.budget_mib");
        let plan = self.plan_deletions((batch.tier, batch.get_hour()), size, is_copy, limits);
        self.has_deleted_early |= !plan.displaced.is_empty() || !plan.is_accepted && !plan.is_disk_full && !is_copy;
        for name in plan.expired.iter().chain(&plan.displaced) {
            let path = name.get_path(&self.directory);
            std::fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
            self.open_segments.remove(name);
            self.sizes.remove(name);
        }
        ensure!(!plan.is_disk_full, "the disk is full, but for the space that is reserved for checkpoints");
        Ok(plan.is_accepted)
    }

    /// The batch is on the disk if this succeeds, unless it is a fast one and the slow tier takes all the space.
    pub fn write_batch(&mut self, batch: &Batch, limits: Limits) -> Result<()> {
        self.present_hour = Some(batch.get_hour());
        self.append_batch(batch, false, limits).map(drop)
    }

    /// Writes samples from the peers. Returns false if they are older than what `limits` leave room for.
    pub fn write_copy(&mut self, batch: &Batch, limits: Limits) -> Result<bool> {
        self.append_batch(batch, true, limits)
    }

    /// False if [`Self::write_copy`] would return false for any batch of `hour`, as of the last write.
    pub fn has_room_for_copy(&self, tier: Tier, hour: i64, limits: Limits) -> bool {
        let plan = self.plan_deletions((tier, hour), BLOCK_SIZE, true, limits);
        plan.is_accepted || plan.is_disk_full
    }

    /// After a failure, the next batch goes to a new file.
    fn append_batch(&mut self, batch: &Batch, is_copy: bool, limits: Limits) -> Result<bool> {
        let (header, bytes) = (batch.layout.encode_bytes(), batch.encode_bytes());
        self.refresh_sizes().with_context(|| format!("cannot list {}", self.directory.display()))?;
        let sequence = self.sizes.last_key_value().map_or(0, |(name, _)| name.sequence + 1);
        self.open_segments
            .retain(|name, (_, size)| *size < limits.budget / SEGMENT_BUDGET_DIVISOR && name.sequence + 16 >= sequence);
        if !self.free_space(batch, (header.len() + bytes.len()) as u64, is_copy, limits)? {
            return Ok(false);
        }
        let is_suitable = |name: &SegmentName, (layout, _): &mut (Arc<Layout>, u64)| {
            (name.tier, name.hour) == (batch.tier, batch.get_hour()) && *layout == batch.layout
        };
        let open = self.open_segments.extract_if(.., is_suitable).next();
        let (name, size) =
            open.map_or((SegmentName { sequence, hour: batch.get_hour(), tier: batch.tier }, 0), |it| (it.0, it.1.1));
        let (path, bytes) = (name.get_path(&self.directory), if size == 0 { [header, bytes].concat() } else { bytes });
        self.sizes.remove(&name);
        let append_bytes = || {
            if !self.directory.is_dir() {
                create_directory_durably(&self.directory)?;
            }
            let mut file = File::options().append(true).create_new(size == 0).open(&path)?;
            file.write_all(&bytes)?;
            file.sync_data()?;
            if size == 0 { sync_parent_directory(&path) } else { Ok(()) }
        };
        let result = append_bytes().with_context(|| format!("cannot write {}", path.display()));
        // A disk that keeps failing must not fill up with stubs.
        result.inspect_err(|_| _ = (size == 0).then(|| std::fs::remove_file(&path)))?;
        self.sizes.insert(name, size + bytes.len() as u64);
        self.open_segments.insert(name, (batch.layout.clone(), size + bytes.len() as u64));
        Ok(true)
    }
}
