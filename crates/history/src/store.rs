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
    /// Old segments are deleted to keep this much free.
    pub preferred_reserve: u64,
    /// Nothing is written that would leave less free.
    pub required_reserve: u64,
}

/// What one tier holds on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    pub size: u64,
    /// The hours that have samples.
    pub hour_count: usize,
}

pub struct Store {
    directory: PathBuf,
    /// The segments that this process has created and completely written, with their sizes. It appends to no other.
    open_segments: BTreeMap<SegmentName, (Arc<Layout>, u64)>,
    /// The sizes of all segments, as last listed.
    sizes: BTreeMap<SegmentName, u64>,
    /// A segment was deleted for its space, before its time.
    pub has_deleted_early: bool,
}

impl Store {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, open_segments: BTreeMap::new(), sizes: BTreeMap::new(), has_deleted_early: false }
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

    /// Returns the freed size.
    fn delete_oldest_segment(&mut self, tier: Tier) -> Result<u64> {
        let Some(name) = self.sizes.keys().copied().find(|name| name.tier == tier) else { return Ok(0) };
        let path = name.get_path(&self.directory);
        std::fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
        self.open_segments.remove(&name);
        Ok(self.sizes.remove(&name).unwrap_or(0).next_multiple_of(BLOCK_SIZE))
    }

    /// The fast tier gives way first, unless the slow one is the larger.
    fn free_space(&mut self, size: u64, mut limits: Limits) -> Result<()> {
        let size = size.next_multiple_of(BLOCK_SIZE);
        ensure!(size <= limits.budget, "10 s of samples take {size} bytes, which exceeds telemetry.budget_mib");
        loop {
            let [fast, slow] = Tier::ALL.map(|tier| self.measure_usage(tier));
            let lacks_space = |reserve: u64| limits.available_size < reserve.saturating_add(size);
            let has_closed_segment = self.sizes.len() > self.open_segments.len();
            let tier = if let Some(index) = [fast, slow].iter().position(|usage| usage.hour_count > limits.hour_count) {
                Tier::ALL[index]
            } else if fast.size + slow.size + size > limits.budget
                || lacks_space(limits.preferred_reserve) && has_closed_segment
                || lacks_space(limits.required_reserve) && !self.sizes.is_empty()
            {
                self.has_deleted_early = true;
                if slow.size > fast.size || fast.hour_count == 0 { Tier::Slow } else { Tier::Fast }
            } else {
                ensure!(
                    !lacks_space(limits.required_reserve),
                    "the disk is full, but for the space that is reserved for checkpoints"
                );
                return Ok(());
            };
            limits.available_size = limits.available_size.saturating_add(self.delete_oldest_segment(tier)?);
        }
    }

    /// The batch is on the disk if this succeeds. After a failure, the next batch goes to a new file.
    pub fn write_batch(&mut self, batch: &Batch, limits: Limits) -> Result<()> {
        let (header, bytes) = (batch.layout.encode_bytes(), batch.encode_bytes());
        self.refresh_sizes().with_context(|| format!("cannot list {}", self.directory.display()))?;
        let sequence = self.sizes.last_key_value().map_or(0, |(name, _)| name.sequence + 1);
        self.open_segments
            .retain(|name, (_, size)| *size < limits.budget / SEGMENT_BUDGET_DIVISOR && name.sequence + 16 >= sequence);
        self.free_space((header.len() + bytes.len()) as u64, limits)?;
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
        Ok(())
    }
}
