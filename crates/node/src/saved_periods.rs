//! The file `periods`: the timeline of each loop. The replicas resume from it after all have restarted. The crate's
//! README has the format.

use crate::write_atomically;
use quorumloop_engine::{
    CHECKPOINT_PERIODS, Clock, Layout, LoopRun, Node, START_TIME_MAX, SavedTimeline, Shard, Sites,
};
use quorumloop_wire::{ClusterId, DecodeError, LoopId, Period, Reader, ShardId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8; 8] = b"QLPERIOD";
const VERSION: u32 = 3;
/// Each copy fills whole blocks of this size, so that a torn write cannot damage the other.
const BLOCK_SIZE: usize = 4096;
/// Larger times and offsets would overflow.
pub(crate) const TIME_MAX: Time = 1 << 62;
/// An entry with an offset continues its timeline exactly, so it outranks one that is at most this much later.
const OFFSET_PREFERENCE: Time = 1_000_000_000;
/// How far a corrected timeline can lead a right clock, because each outage of unknown length counted as 2 s.
const CORRECTED_LEAD_MAX: Time = 60_000_000_000;
/// A smaller error of a wall clock needs no correction, because any boot can move the timeline as far.
const CLOCK_ERROR_MIN: Time = 2_000_000_000;
/// The longest time for which an actuator node with a working disk applies periods after the saved one.
const UNSAVED_DURATION_MAX: Time = 2_000_000_000;

/// Consecutive loops of one site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct LoopNames {
    site_hash: u64,
    indexes: Range<LoopId>,
}

impl LoopNames {
    fn list_names(sites: &Sites, loops: &Range<LoopId>) -> impl Iterator<Item = Self> {
        let runs = &sites.get_runs()[sites.get_runs().partition_point(|run| run.loops.end <= loops.start)..];
        runs.iter().take_while(|run| run.loops.start < loops.end).map(|LoopRun { site_id, loops: site, .. }| Self {
            site_hash: xxh3_64(site_id.as_bytes()),
            indexes: loops.start.saturating_sub(site.start)..loops.end.min(site.end).saturating_sub(site.start),
        })
    }

    fn has_common_loop(&self, other: &Self) -> bool {
        self.site_hash == other.site_hash
            && self.indexes.start.max(other.indexes.start) < self.indexes.end.min(other.indexes.end)
    }
}

/// All values are in nanoseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    names: LoopNames,
    /// The timeline's time when the entry was made.
    time: Time,
    /// The timeline minus the wall clock.
    shift: Time,
    /// The timeline minus the monotonic clock, unless the host has booted since.
    #[serde(skip)]
    offset: Option<Time>,
    /// The part of `shift` that compensates for a wall clock which was wrong at a boot.
    correction: Time,
}

impl Entry {
    /// Returns an upper bound for the ticks that the actuator node of this entry applied before the time `monotonic`.
    fn estimate_applied_time(&self, monotonic: Time) -> Time {
        let time = self.offset.map_or(Time::MAX, |offset| monotonic.saturating_add(offset));
        time.clamp(self.time, self.time + UNSAVED_DURATION_MAX)
    }

    /// Returns the shift to resume with at the wall time `now`, and the last shift under a plausible clock if the clock
    /// may still be wrong.
    fn select_shift(&self, now: Time) -> (Time, Option<Time>) {
        let uncorrected = self.shift.saturating_sub(self.correction);
        let is_plausible = |shift: &Time| (self.time..START_TIME_MAX).contains(&now.saturating_add(*shift));
        if self.offset.is_some() {
            return (self.shift, (self.correction != 0).then_some(uncorrected));
        }
        // The timeline can never go back, so the earlier time is the one to try.
        let tolerance = (self.correction.saturating_abs() / 2).min(CORRECTED_LEAD_MAX);
        let is_near = |shift: &Time| is_plausible(&shift.saturating_add(tolerance));
        let shift = [self.shift, uncorrected].into_iter().filter(is_near).min();
        (shift.unwrap_or(self.shift), Some(uncorrected).filter(|shift| !is_plausible(shift)))
    }
}

/// Timelines by loop name. If several entries name a loop, the latest counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedPeriods(Vec<Entry>);

/// Combines the timelines that a node started with and those that it runs on.
#[derive(Default)]
pub(crate) struct TimelineCollector {
    stored: SavedPeriods,
    /// For each shard that resumed under a wrong wall clock: its last shift under a plausible one.
    uncorrected_shifts: BTreeMap<ShardId, Time>,
    /// For each shard whose time came from a plausible wall clock, until the peers have confirmed one: its shift at the start.
    start_shifts: BTreeMap<ShardId, Time>,
}

impl TimelineCollector {
    /// Gives each shard of `node` the latest timeline that `stored` has for any of its loops.
    pub fn restore_timelines(node: &mut Node, mut stored: SavedPeriods, wall: Clock) -> Self {
        stored.0.retain(|entry| {
            (0..TIME_MAX).contains(&entry.time)
                && entry.offset.is_none_or(|offset| offset.unsigned_abs() < TIME_MAX as u64)
        });
        stored.0.sort_by_key(|entry| -(entry.time + entry.offset.map_or(0, |_| OFFSET_PREFERENCE)));
        let mut known_names = std::collections::HashSet::new();
        stored.0.retain(|entry| known_names.insert((entry.names.site_hash, entry.names.indexes.clone())));
        let (mut timelines, mut uncorrected_shifts, mut start_shifts) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for shard in node.get_shards() {
            let Some(entry) = stored.find_entry(node, &shard.loops) else {
                start_shifts.insert(shard.id, 0);
                continue;
            };
            let (shift, uncorrected_shift) = entry.select_shift(wall.now);
            // The timeline adds the periods between checkpoints, which `time` already includes.
            let period = (node.cluster.settings.timing.get_period(entry.time - 1) + 1 - CHECKPOINT_PERIODS).max(0);
            timelines.insert(shard.id, SavedTimeline { period, shift, offset: entry.offset });
            uncorrected_shifts.extend(uncorrected_shift.map(|shift| (shard.id, shift)));
            if entry.offset.is_none() && uncorrected_shift.is_none() {
                start_shifts.insert(shard.id, shift);
            }
        }
        node.saved_timelines = timelines.into();
        Self { stored, uncorrected_shifts, start_shifts }
    }

    /// The wall clock has proved to be right, so the present shifts apply after the next boot.
    pub fn accept_wall_clock(&mut self) {
        self.uncorrected_shifts.clear();
    }

    /// Returns the part of `shift` that a right wall clock at the next boot would make wrong. The clock is in doubt if it
    /// is behind the timeline that this node has joined, or by `peer_difference` behind 2 clocks that are nearer to it.
    fn compute_correction(&mut self, shard_id: ShardId, shift: Time, peer_difference: Time) -> Time {
        if let Some(start_shift) = self.start_shifts.remove(&shard_id)
            && shift.saturating_sub(start_shift) > CLOCK_ERROR_MIN
        {
            self.uncorrected_shifts.insert(shard_id, start_shift);
        }
        match self.uncorrected_shifts.get(&shard_id) {
            Some(&uncorrected_shift) => shift.saturating_sub(uncorrected_shift),
            None if peer_difference > CLOCK_ERROR_MIN && peer_difference / 2 < shift => peer_difference,
            None => 0,
        }
    }

    /// Returns the confirmed timelines of the node's replicas at the time `monotonic`, and the stored ones of all other
    /// loops, which may return to this node.
    pub fn collect_periods(&mut self, node: &Node, monotonic: Time) -> SavedPeriods {
        let mut entries = Vec::new();
        for shard in node.get_shards().filter(|shard| shard.replicas.contains(&node.get_id())) {
            let timeline = &node.timelines[usize::from(shard.id)];
            if timeline.is_confirmed() {
                let (shift, offset) = (timeline.get_shift(), timeline.get_offset());
                let correction = self.compute_correction(shard.id, shift, 0);
                let create_entry =
                    |names| Entry { names, time: monotonic + offset, shift, offset: Some(offset), correction };
                entries.extend(LoopNames::list_names(node.cluster.get_sites(), &shard.loops).map(create_entry));
            }
        }
        self.stored.0.retain(|Entry { names, .. }| {
            let overlapping = entries.iter().map(|entry| &entry.names).filter(|other| other.has_common_loop(names));
            let extend_range =
                |end, other: &LoopNames| if other.indexes.start <= end { other.indexes.end } else { end };
            overlapping.fold(names.indexes.start, extend_range) < names.indexes.end
        });
        entries.extend_from_slice(&self.stored.0);
        SavedPeriods(entries)
    }
}

/// Identifies the origin of the monotonic clock; 0 if it is unknown.
pub(crate) fn read_boot_id() -> u64 {
    std::fs::read("/proc/sys/kernel/random/boot_id").map_or(0, |bytes| xxh3_64(&bytes))
}

impl SavedPeriods {
    /// True if an entry names the loop.
    pub(crate) fn has_loop(&self, sites: &Sites, loop_id: LoopId) -> bool {
        LoopNames::list_names(sites, &(loop_id..loop_id + 1))
            .any(|names| self.0.iter().any(|entry| entry.names.has_common_loop(&names)))
    }

    pub fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join("periods")
    }

    /// Returns the newer valid copy, or no entries. Versions 1 and 2 name loops by their bindings under one of `layouts`.
    pub(crate) fn read_file(path: &Path, cluster_id: &ClusterId, layouts: &[&Layout]) -> Self {
        let (bytes, boot_id) = (std::fs::read(path).unwrap_or_default(), read_boot_id());
        let copies = <[_; 2]>::from(bytes.split_at(bytes.len() / 2));
        let copies = copies.into_iter().filter_map(|copy| Self::decode(copy, cluster_id, boot_id, layouts).ok()?);
        let get_time_sum = |copy: &Self| copy.0.iter().map(|entry| i128::from(entry.time)).sum::<i128>();
        copies.max_by_key(|(sequence, copy)| (*sequence, get_time_sum(copy))).unwrap_or_default().1
    }

    fn select_entries(&self, sites: &Sites, loops: &Range<LoopId>) -> impl Iterator<Item = &Entry> + use<'_> {
        let names: Vec<_> = LoopNames::list_names(sites, loops).collect();
        self.0.iter().filter(move |entry| names.iter().any(|names| names.has_common_loop(&entry.names)))
    }

    /// Returns the first entry that names any of `loops`.
    fn find_entry(&self, node: &Node, loops: &Range<LoopId>) -> Option<&Entry> {
        self.select_entries(node.cluster.get_sites(), loops).next()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns a copy after its sequence number, or `None` for a wrong checksum, version or cluster id.
    fn decode(
        bytes: &[u8],
        cluster_id: &ClusterId,
        boot_id: u64,
        layouts: &[&Layout],
    ) -> Result<Option<(u64, Self)>, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let read_word = |reader: &mut Reader| reader.read_array().map(u64::from_le_bytes);
        let (checksum, magic, version) = (read_word(reader)?, reader.read_array()?, reader.read_u32()?);
        if checksum != xxh3_64(&bytes[size_of_val(&checksum)..])
            || (&magic, &reader.read_array()?) != (MAGIC, cluster_id)
            || !(1..=VERSION).contains(&version)
        {
            return Ok(None);
        }
        let read_new_word = |reader: &mut Reader| if version == 1 { Ok(0) } else { read_word(reader) };
        let (sequence, is_same_boot) = (read_new_word(reader)?, read_new_word(reader)? == boot_id && boot_id != 0);
        let mut entries = Vec::new();
        for _ in 0..reader.read_u32()? {
            let (hash, time) = (read_word(reader)?, read_word(reader)? as Time);
            let (shift, offset) = (read_new_word(reader)? as Time, read_new_word(reader)? as Time);
            let offset = (is_same_boot && offset != Time::MIN).then_some(offset);
            let entry = Entry { time, shift, offset, ..Entry::default() };
            if version == VERSION {
                let names = LoopNames { site_hash: hash, indexes: reader.read_u32()?..reader.read_u32()? };
                entries.push(Entry { names, correction: read_word(reader)? as Time, ..entry });
                continue;
            }
            // `hash` is the binding of a shard's first loop, and `time` its newest certified period.
            for layout in layouts {
                let time = time.saturating_add(CHECKPOINT_PERIODS).saturating_mul(layout.period_ns);
                let find_binding = |loop_id| layout.find_binding(layout.sites.find_name(loop_id)?);
                let shards = layout.shards.iter().filter(|(loops, _)| find_binding(loops.start) == Some(hash));
                let names = shards.flat_map(|(loops, _)| LoopNames::list_names(&layout.sites, loops));
                entries.extend(names.map(|names| Entry { names, time, ..entry }));
            }
        }
        Ok(Some((sequence, Self(entries))))
    }

    fn encode(&self, cluster_id: &ClusterId, sequence: u64, boot_id: u64) -> Vec<u8> {
        let mut bytes = [&[0; 8][..], MAGIC, &VERSION.to_le_bytes(), cluster_id].concat();
        bytes.extend([sequence, boot_id].map(u64::to_le_bytes).as_flattened());
        bytes.extend((self.0.len() as u32).to_le_bytes());
        for Entry { names, time, shift, offset, correction } in &self.0 {
            let words = [names.site_hash as i64, *time, *shift, offset.unwrap_or(Time::MIN)];
            bytes.extend(words.map(i64::to_le_bytes).as_flattened());
            bytes.extend([names.indexes.start, names.indexes.end].map(u32::to_le_bytes).as_flattened());
            bytes.extend(correction.to_le_bytes());
        }
        bytes.resize(bytes.len().next_multiple_of(BLOCK_SIZE), 0);
        let checksum = xxh3_64(&bytes[8..]);
        bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }
}

/// An actuator node's file. The time of an entry is the end of the last applied period.
pub struct AppliedPeriods {
    saved: SavedPeriods,
    writer: PeriodWriter,
}

impl AppliedPeriods {
    /// Gives each shard of `node` the last period that an earlier process may have applied on any of its loops.
    pub fn read_from_directory(node: &mut Node, data_directory: &Path, monotonic: Time) -> Self {
        let (path, cluster) = (SavedPeriods::get_path(data_directory), node.cluster.clone());
        let mut saved = SavedPeriods::read_file(&path, &cluster.id, &[]);
        saved.0.retain(|entry| (1..TIME_MAX).contains(&entry.time));
        let find_timeline = |shard: &Shard| {
            let entries = saved.select_entries(cluster.get_sites(), &shard.loops);
            let time = entries.map(|entry| entry.estimate_applied_time(monotonic)).max()?;
            Some((
                shard.id,
                SavedTimeline { period: cluster.settings.timing.get_period(time - 1), ..Default::default() },
            ))
        };
        node.saved_timelines = BTreeMap::from_iter(node.get_shards().filter_map(find_timeline)).into();
        Self { saved, writer: PeriodWriter::new(path, cluster.id) }
    }

    /// Returns whether the file had any period at the start, or has been written since.
    pub fn has_periods(&self) -> bool {
        !self.saved.is_empty()
    }

    /// Writes the file if `applied_periods`, which are in the order of the node's shards, have advanced.
    pub fn save_periods(&mut self, node: &Node, applied_periods: &[Period]) -> io::Result<()> {
        let mut periods = self.saved.clone();
        for (shard, period) in node.get_shards().zip(applied_periods).filter(|(_, period)| **period > 0) {
            let time = node.cluster.settings.timing.get_tick(period + 1);
            let offset = Some(node.timelines[usize::from(shard.id)].get_offset());
            for names in LoopNames::list_names(node.cluster.get_sites(), &shard.loops) {
                if !periods.0.iter().any(|entry| entry.names == names && entry.time == time) {
                    periods.0.retain(|entry| entry.names != names);
                    periods.0.push(Entry { names, time, offset, ..Entry::default() });
                }
            }
        }
        if periods != self.saved {
            self.writer.write_periods(&periods)?;
            self.saved = periods;
        }
        Ok(())
    }
}

/// Overwrites the two copies in turn. That costs one block per write, where a rename costs about eight.
pub(crate) struct PeriodWriter {
    path: PathBuf,
    cluster_id: ClusterId,
    boot_id: u64,
    /// The first write replaces both copies, so each process can count from 0.
    sequence: u64,
    /// The size of a copy and the index of the older one, while the file is known to have two valid ones.
    next_copy: Option<(usize, usize)>,
}

impl PeriodWriter {
    pub fn new(path: PathBuf, cluster_id: ClusterId) -> Self {
        Self { path, cluster_id, boot_id: read_boot_id(), sequence: 0, next_copy: None }
    }

    pub fn write_periods(&mut self, periods: &SavedPeriods) -> io::Result<()> {
        self.sequence += 1;
        let bytes = periods.encode(&self.cluster_id, self.sequence, self.boot_id);
        let index = self.next_copy.take().filter(|&(size, _)| size == bytes.len()).map(|(_, index)| index);
        let result = match (index, File::options().write(true).open(&self.path)) {
            (Some(index), Ok(file)) if file.metadata()?.len() == 2 * bytes.len() as u64 => {
                // The page cache can hold both copies in one folio, which would be written whole.
                _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
                file.write_all_at(&bytes, (index * bytes.len()) as u64).and_then(|()| file.sync_data())
            }
            _ => write_atomically(&self.path, &bytes.repeat(2)),
        };
        result.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", self.path.display())))?;
        self.next_copy = Some((bytes.len(), 1 - index.unwrap_or(1)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER_ID: ClusterId = [1; 16];

    const HOUR: Time = 3_600_000_000_000;

    fn create_periods(site_count: u64, time: Time) -> SavedPeriods {
        let names = (0..site_count).map(|site_hash| LoopNames { site_hash, indexes: 1..3 });
        SavedPeriods(names.map(|names| Entry { names, time, shift: -time, offset: Some(7), correction: 9 }).collect())
    }

    #[test]
    fn the_offset_is_valid_only_until_the_next_boot() {
        let periods = create_periods(1, 5);
        let bytes = periods.encode(&CLUSTER_ID, 1, 42);
        let decode = |boot_id| SavedPeriods::decode(&bytes, &CLUSTER_ID, boot_id, &[]).unwrap().unwrap().1;
        assert_eq!(decode(42), periods);
        assert_eq!(decode(43).0, [Entry { offset: None, ..periods.0[0].clone() }]);
    }

    #[test]
    fn an_actuator_node_counts_the_periods_that_it_may_have_applied_after_the_saved_one() {
        let entry = Entry { time: HOUR, offset: Some(HOUR - 1000), ..Entry::default() };
        let times = [0, 1400, HOUR].map(|monotonic| entry.estimate_applied_time(monotonic) - HOUR);
        assert_eq!(times, [0, 400, UNSAVED_DURATION_MAX]);
        assert_eq!(Entry { offset: None, ..entry }.estimate_applied_time(0), HOUR + UNSAVED_DURATION_MAX);
    }

    #[test]
    fn a_clock_behind_those_of_the_peers_or_behind_a_joined_timeline_is_in_doubt() {
        let mut collector = TimelineCollector { start_shifts: [(1, 0), (2, 0)].into(), ..Default::default() };
        for (shard_id, shift, peer_difference, expected) in
            [(0, HOUR, HOUR, HOUR), (0, HOUR, 0, 0), (0, 0, HOUR, 0), (1, HOUR, 0, HOUR), (2, 0, 0, 0), (2, HOUR, 0, 0)]
        {
            assert_eq!(collector.compute_correction(shard_id, shift, peer_difference), expected, "shard_id={shard_id}");
        }
    }

    #[test]
    fn the_correction_for_a_wrong_clock_is_not_added_to_a_right_one() {
        let (time, now) = (100 * HOUR, 100 * HOUR + 10);
        assert_eq!(Entry { time, ..Entry::default() }.select_shift(now - 2 * HOUR), (0, Some(0)));
        let corrected = Entry { time, shift: 2 * HOUR, correction: 2 * HOUR, ..Entry::default() };
        assert_eq!(corrected.select_shift(now), (0, None));
        assert_eq!(corrected.select_shift(now - 2_000_000_000), (0, Some(0)));
        assert_eq!(corrected.select_shift(now - 2 * HOUR), (2 * HOUR, Some(0)));
        // After a step of a running host's clock, a long outage counts in full.
        assert_eq!(Entry { correction: 0, ..corrected }.select_shift(now), (2 * HOUR, None));
    }

    #[test]
    fn a_file_of_version_1_gives_the_periods_of_its_newer_copy() {
        let controller = serde_json::json!({"name": "c", "revision": {"version": 1, "fingerprint": 2, "channel_count": 0,
            "channel_hash": 0, "command_field_count": 0, "command_field_hash": 0}});
        let layout = serde_json::json!({"controller": controller, "state_size": 8, "period_ns": 10, "version": 2,
            "sites": [["north", {"start": 0, "end": 2}]], "shards": [[{"start": 0, "end": 2}, [0, 1, 2, 3]]]});
        let layout: Layout = serde_json::from_value(layout).unwrap();
        let binding = layout.find_binding(layout.sites.find_name(0).unwrap()).unwrap();
        let encode = |period: i64| {
            let words = [binding as i64, period].map(i64::to_le_bytes);
            let mut bytes = [MAGIC, &[1, 0, 0, 0][..], &CLUSTER_ID, &[1, 0, 0, 0], words.as_flattened()].concat();
            bytes.resize(BLOCK_SIZE - 8, 0);
            [&xxh3_64(&bytes).to_le_bytes()[..], &bytes].concat()
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        for periods in [[5, 6], [6, 5]] {
            std::fs::write(file.path(), periods.map(encode).concat()).unwrap();
            let names = LoopNames { site_hash: xxh3_64(b"north"), indexes: 0..2 };
            let expected = Entry { names, time: (6 + CHECKPOINT_PERIODS) * 10, ..Entry::default() };
            assert_eq!(SavedPeriods::read_file(file.path(), &CLUSTER_ID, &[&layout]).0, [expected]);
        }
    }

    #[test]
    fn a_mutated_copy_is_refused_without_its_checksum_and_never_causes_a_panic() {
        let (original, mut accepted_count) = (create_periods(3, HOUR).encode(&CLUSTER_ID, 1, 42), 0);
        for seed in 0..5000 {
            let (mut generator, mut bytes) = (fastrand::Rng::with_seed(seed), original.clone());
            for _ in 0..generator.u8(1..4) {
                let word = [0, 1, 2, -1, i64::MIN, i64::MAX, generator.i64(..)][generator.usize(..7)];
                bytes[4 * generator.usize(2..50)..][..8].copy_from_slice(&word.to_le_bytes());
            }
            bytes.truncate(if generator.bool() { BLOCK_SIZE } else { generator.usize(8..220) });
            let decode = |bytes: &[u8]| SavedPeriods::decode(bytes, &CLUSTER_ID, 42 + seed % 2, &[]).ok().flatten();
            assert!(bytes == original || decode(&bytes).is_none(), "seed {seed}");
            let checksum = xxh3_64(&bytes[8..]);
            bytes[..8].copy_from_slice(&checksum.to_le_bytes());
            if let Some((_, periods)) = decode(&bytes) {
                periods.0.iter().for_each(|entry| _ = entry.select_shift(HOUR));
                accepted_count += 1;
            }
        }
        assert!((500..4500).contains(&accepted_count), "accepted_count is {accepted_count}");
    }

    #[test]
    fn a_torn_write_leaves_the_previous_periods() {
        let directory = tempfile::tempdir().unwrap();
        let (path, torn_path) = (&SavedPeriods::get_path(directory.path()), &directory.path().join("torn"));
        let mut writer = PeriodWriter::new(path.clone(), CLUSTER_ID);
        writer.write_periods(&create_periods(3, 0)).unwrap();
        for period in 1..5 {
            let previous_bytes = std::fs::read(path).unwrap();
            writer.write_periods(&create_periods(3, period)).unwrap();
            assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID, &[]), create_periods(3, period));
            let mut bytes = std::fs::read(path).unwrap();
            let index = bytes.iter().zip(&previous_bytes).position(|(new, old)| new != old).unwrap();
            bytes[index + 60] ^= 0x40;
            std::fs::write(torn_path, bytes).unwrap();
            assert_eq!(SavedPeriods::read_file(torn_path, &CLUSTER_ID, &[]), create_periods(3, period - 1));
        }
    }

    #[test]
    fn an_unusable_file_counts_as_empty_and_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = &SavedPeriods::get_path(directory.path());
        let mut writer = PeriodWriter::new(path.clone(), CLUSTER_ID);
        assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID, &[]), SavedPeriods::default());
        let foreign_bytes = create_periods(1, 99).encode(&[2; 16], 1, 1).repeat(2);
        let truncated_bytes = create_periods(1, 99).encode(&CLUSTER_ID, 1, 1)[..100].to_vec();
        for (shard_count, bytes) in [(1, foreign_bytes), (1, truncated_bytes), (300, vec![]), (1, vec![7; 16384])] {
            std::fs::write(path, bytes).unwrap();
            assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID, &[]), SavedPeriods::default());
            writer.write_periods(&create_periods(shard_count, 5)).unwrap();
            assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID, &[]), create_periods(shard_count, 5));
        }
    }
}
