//! The file `periods`: the timeline of each loop. The replicas resume from it after all have restarted, and an actuator node
//! refuses the periods in it, and the states that lack its trips. The crate's README has the format.

use crate::{read_system_clock, write_atomically};
use quorumloop_engine::{AppliedTrips, CHECKPOINT_PERIODS, Cluster, Layout, Node, SavedTimeline, Shard, TimelineEntry};
use quorumloop_migration::{PeriodsContext, PeriodsCopy, read_periods};
use quorumloop_wire::{ClusterId, DecodeError, Epoch, LoopId, Period, Reader, Time, TripHistory};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8; 8] = b"QLPERIOD";
const VERSION: u32 = 6;
/// The first with trips. It has no restore id.
const TRIP_VERSION: u32 = 5;
/// The first with the present entries. It has no trips.
const LOOP_RANGE_VERSION: u32 = 4;
/// Each copy fills whole blocks of this size, so that a torn write cannot damage the other.
const BLOCK_SIZE: usize = 4096;
/// Larger times and offsets would overflow.
pub(crate) const TIME_MAX: Time = 1 << 62;
/// An entry with an offset continues its timeline exactly, so it outranks one that is at most this much later.
const OFFSET_PREFERENCE: Time = 1_000_000_000;
/// The longest time for which an actuator node with a working disk applies periods after the saved one.
const UNSAVED_DURATION_MAX: Time = 2_000_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SavedPeriods {
    /// If several have a loop of a shard, the latest counts.
    entries: Vec<TimelineEntry>,
    /// Only on an actuator node, and only for the loops that have had a command.
    trips: BTreeMap<LoopId, TripHistory>,
    /// The latest generation under which an actuator node has run, and its restore id.
    restore: Option<(u32, u64)>,
    /// For each loop that awaits a `reset`, the epoch of its last tripped quorum.
    tripped_epochs: BTreeMap<LoopId, Epoch>,
}

/// Returns a hash that differs between boots of the host, and so identifies the origin of the monotonic clock; 0 if it is unknown.
pub fn read_boot_id() -> u64 {
    std::fs::read("/proc/sys/kernel/random/boot_id").map_or(0, |bytes| xxh3_64(&bytes))
}

fn have_common_loop(left: &Range<LoopId>, right: &Range<LoopId>) -> bool {
    left.start.max(right.start) < left.end.min(right.end)
}

impl SavedPeriods {
    pub fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join("periods")
    }

    /// Returns the newer valid copy, or no entries. A file of an earlier release may need `layouts`.
    pub(crate) fn read_from_directory(data_directory: &Path, cluster: &Cluster, layouts: &[&Layout]) -> Self {
        let (sites, period_ns) = (cluster.get_bound_sites(), cluster.settings.timing.period_ns);
        let context = PeriodsContext { sites, period_ns, layouts, wall_time: read_system_clock().now };
        Self::read_file(&Self::get_path(data_directory), &cluster.id, &context)
    }

    fn read_file(path: &Path, cluster_id: &ClusterId, context: &PeriodsContext) -> Self {
        let bytes = std::fs::read(path).unwrap_or_default();
        let copies = <[_; 2]>::from(bytes.split_at(bytes.len() / 2));
        let copies = copies.into_iter().filter_map(|copy| decode_copy(copy, cluster_id, context).ok()?);
        let get_time_sum = |copy: &PeriodsCopy| copy.entries.iter().map(|entry| i128::from(entry.time)).sum::<i128>();
        let newer_copy = copies.max_by_key(|copy| (copy.sequence, get_time_sum(copy)));
        newer_copy.map(|copy| Self::from_copy(copy, read_boot_id())).unwrap_or_default()
    }

    /// Keeps only the entries with a plausible time, and their offsets only if the host's present `boot_id` is the copy's.
    fn from_copy(mut copy: PeriodsCopy, boot_id: u64) -> Self {
        copy.entries.retain_mut(|entry| {
            entry
                .offset
                .take_if(|offset| boot_id == 0 || boot_id != copy.boot_id || offset.unsigned_abs() >= TIME_MAX as u64);
            (0..TIME_MAX).contains(&entry.time)
        });
        Self { entries: copy.entries, trips: copy.trips, restore: copy.restore, tripped_epochs: copy.tripped_epochs }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn has_loop(&self, loop_id: LoopId) -> bool {
        self.entries.iter().any(|entry| entry.loops.contains(&loop_id))
    }

    /// Drops the entries of the loops that have been removed, whose ids never return.
    pub(crate) fn retain_loops(&mut self, cluster: &Cluster) {
        self.entries.retain(|entry| {
            let next_shard =
                cluster.shards.get(cluster.shards.partition_point(|shard| shard.loops.end <= entry.loops.start));
            next_shard.is_some_and(|shard| have_common_loop(&shard.loops, &entry.loops))
        });
        self.trips.retain(|&loop_id, _| cluster.has_loop(loop_id));
    }

    fn get_trips(&self, loop_id: LoopId) -> TripHistory {
        self.trips.get(&loop_id).copied().unwrap_or_default()
    }

    fn select_entries(&self, shard: &Shard) -> impl Iterator<Item = &TimelineEntry> {
        self.entries.iter().filter(|entry| have_common_loop(&entry.loops, &shard.loops))
    }

    /// Gives each shard of the replica `node` the latest timeline that any of its loops has.
    pub(crate) fn restore_timelines(&self, node: &mut Node) {
        let find_timeline = |shard: &Shard| {
            let get_rank = |entry: &&TimelineEntry| entry.time + entry.offset.map_or(0, |_| OFFSET_PREFERENCE);
            let &TimelineEntry { time, shift, offset, .. } = self.select_entries(shard).max_by_key(get_rank)?;
            // The timeline adds the periods between checkpoints, which `time` already includes.
            let period = (node.cluster.settings.timing.get_period(time - 1) + 1 - CHECKPOINT_PERIODS).max(0);
            Some((shard.id, SavedTimeline { period, shift, offset }))
        };
        node.saved_timelines = BTreeMap::from_iter(node.get_shards().filter_map(find_timeline)).into();
    }

    /// Stores the confirmed timelines of the replica `node` at the time `monotonic`.
    pub(crate) fn update_timelines(&mut self, node: &Node, monotonic: Time) {
        self.replace_entries(node.get_shards(), |shard| {
            let saved = node.timelines[usize::from(shard.id)].find_saved_timeline(0)?;
            let time = monotonic + saved.offset?;
            Some(TimelineEntry { loops: shard.loops.clone(), time, shift: saved.shift, offset: saved.offset })
        });
    }

    /// Adds the entry that `find_entry` gives for each of `shards`. An earlier entry stays while a shard with one of its loops
    /// has no new one, or if no shard has its loops, because those may return to this node.
    fn replace_entries<'a>(
        &mut self,
        shards: impl Iterator<Item = &'a Shard>,
        mut find_entry: impl FnMut(&Shard) -> Option<TimelineEntry>,
    ) {
        let shards = Vec::from_iter(shards.map(|shard| (&shard.loops, find_entry(shard))));
        self.entries.retain(|entry| {
            let later_shards = &shards[shards.partition_point(|(loops, _)| loops.end <= entry.loops.start)..];
            let mut owners = later_shards.iter().take_while(|(loops, _)| loops.start < entry.loops.end);
            owners.clone().next().is_none() || owners.any(|(_, new_entry)| new_entry.is_none())
        });
        self.entries.extend(shards.into_iter().filter_map(|(_, entry)| entry));
    }

    fn encode(&self, cluster_id: &ClusterId, sequence: u64, boot_id: u64) -> Vec<u8> {
        let mut bytes = [&[0; 8][..], MAGIC, &VERSION.to_le_bytes(), cluster_id].concat();
        bytes.extend([sequence, boot_id].map(u64::to_le_bytes).as_flattened());
        bytes.extend((self.entries.len() as u32).to_le_bytes());
        for TimelineEntry { loops, time, shift, offset } in &self.entries {
            bytes.extend([loops.start, loops.end].map(u32::to_le_bytes).as_flattened());
            bytes.extend([*time, *shift, offset.unwrap_or(Time::MIN)].map(i64::to_le_bytes).as_flattened());
        }
        bytes.extend((self.trips.len() as u32).to_le_bytes());
        for (loop_id, trips) in &self.trips {
            bytes.extend(loop_id.to_le_bytes());
            bytes.extend(trips.to_bits().to_le_bytes());
        }
        if let Some((generation, restore_id)) = self.restore {
            bytes.extend([&[1][..], &generation.to_le_bytes(), &restore_id.to_le_bytes()].concat());
        } else {
            bytes.push(0);
        }
        bytes.extend((self.tripped_epochs.len() as u32).to_le_bytes());
        for (loop_id, epoch) in &self.tripped_epochs {
            bytes.extend(loop_id.to_le_bytes());
            bytes.extend(epoch.to_le_bytes());
        }
        bytes.resize(bytes.len().next_multiple_of(BLOCK_SIZE), 0);
        let checksum = xxh3_64(&bytes[8..]);
        bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }
}

/// Returns `None` for a wrong checksum, version or cluster id.
fn decode_copy(
    bytes: &[u8],
    cluster_id: &ClusterId,
    context: &PeriodsContext,
) -> Result<Option<PeriodsCopy>, DecodeError> {
    let reader = &mut Reader::new(bytes);
    let read_word = |reader: &mut Reader| reader.read_array().map(u64::from_le_bytes);
    let (checksum, magic, version) = (read_word(reader)?, reader.read_array()?, reader.read_u32()?);
    if checksum != xxh3_64(&bytes[size_of_val(&checksum)..])
        || (&magic, &reader.read_array()?) != (MAGIC, cluster_id)
        || !(1..=VERSION).contains(&version)
    {
        return Ok(None);
    }
    if version < LOOP_RANGE_VERSION {
        return read_periods(version, reader, context).map(Some);
    }
    let mut copy = PeriodsCopy { sequence: read_word(reader)?, boot_id: read_word(reader)?, ..Default::default() };
    for _ in 0..reader.read_u32()? {
        let (loops, time) = (reader.read_u32()?..reader.read_u32()?, read_word(reader)? as Time);
        let (shift, offset) = (read_word(reader)? as Time, read_word(reader)? as Time);
        copy.entries.push(TimelineEntry { loops, time, shift, offset: Some(offset) });
    }
    for _ in 0..if version >= TRIP_VERSION { reader.read_u32()? } else { 0 } {
        copy.trips.insert(reader.read_u32()?, TripHistory::from_bits(read_word(reader)?));
    }
    if version > TRIP_VERSION && reader.read_array()? == [1] {
        copy.restore = Some((reader.read_u32()?, read_word(reader)?));
    }
    for _ in 0..if version > TRIP_VERSION { reader.read_u32()? } else { 0 } {
        copy.tripped_epochs.insert(reader.read_u32()?, read_word(reader)? as Epoch);
    }
    Ok(Some(copy))
}

/// An actuator node's file. The time of an entry is the end of the last applied period.
pub struct AppliedPeriods {
    saved: SavedPeriods,
    writer: PeriodWriter,
}

/// Returns an upper bound for the ticks that the actuator node of `entry` applied before the time `monotonic`.
fn estimate_applied_time(entry: &TimelineEntry, monotonic: Time) -> Time {
    let time = entry.offset.map_or(Time::MAX, |offset| monotonic.saturating_add(offset));
    time.clamp(entry.time, entry.time + UNSAVED_DURATION_MAX)
}

fn get_restore(cluster: &Cluster) -> (u32, u64) {
    (cluster.generation, cluster.get_sites().get_restore_id())
}

impl AppliedPeriods {
    /// Gives each shard of `node` the last period that an earlier process may have applied on any of its loops, and each loop its trips.
    pub fn read_from_directory(node: &mut Node, data_directory: &Path, monotonic: Time) -> Self {
        let saved = SavedPeriods::read_from_directory(data_directory, &node.cluster, &[]);
        let find_timeline = |shard: &Shard| {
            let time = saved.select_entries(shard).map(|entry| estimate_applied_time(entry, monotonic)).max()?;
            let period = node.cluster.settings.timing.get_period(time - 1);
            Some((shard.id, SavedTimeline { period, ..Default::default() }))
        };
        node.saved_timelines = BTreeMap::from_iter(node.get_shards().filter_map(find_timeline)).into();
        let (generation, restore_id) = get_restore(&node.cluster);
        let is_restored =
            restore_id != 0 && saved.restore.is_some_and(|saved| saved.0 < generation && saved.1 != restore_id);
        for (loop_id, trips) in node.list_applied_trips() {
            // The operator has signed the restore after the saved trips, so the restored state need not have those.
            // A loop that the file lacks may have been added since, and then has not had the restore's trip.
            let has_restore_trip = is_restored && (saved.trips.contains_key(&loop_id) || saved.has_loop(loop_id));
            let history = saved.get_trips(loop_id);
            let history = if has_restore_trip { history.add_restore(restore_id) } else { history };
            trips.restore_history(history, saved.tripped_epochs.get(&loop_id).copied());
        }
        Self { saved, writer: PeriodWriter::new(SavedPeriods::get_path(data_directory), node.cluster.id) }
    }

    /// Lists the loops of `node` whose applied trips the file lacks.
    pub fn list_unsaved_trips(&self, node: &Node) -> impl Iterator<Item = (LoopId, TripHistory)> {
        let histories = node.list_applied_trips().map(|(loop_id, trips)| (loop_id, trips.get_history()));
        histories.filter(|&(loop_id, history)| history != self.saved.get_trips(loop_id))
    }

    /// Writes the file if the trips have changed, or `applied_periods`, which are in the order of the node's shards, have advanced.
    pub fn save_periods(&mut self, node: &Node, applied_periods: &[Period]) -> io::Result<()> {
        let (mut periods, mut applied_periods) = (self.saved.clone(), applied_periods.iter());
        periods.replace_entries(node.get_shards(), |shard| {
            let period = applied_periods.next().filter(|&&period| period > 0)?;
            let (loops, time) = (shard.loops.clone(), node.cluster.settings.timing.get_tick(period + 1));
            // The offset must stay that of the last application, even if the timeline has moved since.
            let saved_entry = self.saved.entries.iter().find(|entry| entry.loops == loops && entry.time == time);
            let offset = Some(node.timelines[usize::from(shard.id)].get_offset());
            Some(saved_entry.cloned().unwrap_or(TimelineEntry { loops, time, shift: 0, offset }))
        });
        periods.trips.extend(self.list_unsaved_trips(node));
        let find_epoch = |(loop_id, trips): (_, &AppliedTrips)| Some((loop_id, trips.find_tripped_epoch()?));
        periods.tripped_epochs = node.list_applied_trips().filter_map(find_epoch).collect();
        periods.restore = periods.restore.max(Some(get_restore(&node.cluster)));
        if node.cluster.generation > 0 {
            periods.retain_loops(&node.cluster);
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
    use quorumloop_engine::{Device, Sites};

    const CLUSTER_ID: ClusterId = [1; 16];

    const HOUR: Time = 3_600_000_000_000;

    fn create_entry(loops: Range<LoopId>, time: Time) -> TimelineEntry {
        TimelineEntry { loops, time, shift: -time, offset: Some(7) }
    }

    fn create_periods(shard_count: LoopId, time: Time) -> SavedPeriods {
        let entries = (0..shard_count).map(|index| create_entry(2 * index..2 * index + 2, time)).collect();
        let trips = [(1, TripHistory::new(3, true, [8, 9]))].into();
        SavedPeriods { entries, trips, restore: Some((2, 77)), tripped_epochs: [(1, 6000)].into() }
    }

    fn call_with_context<Output>(function: impl FnOnce(&PeriodsContext) -> Output) -> Output {
        function(&PeriodsContext { sites: &Sites::default(), period_ns: 10, layouts: &[], wall_time: HOUR })
    }

    fn read_file(path: &Path) -> SavedPeriods {
        call_with_context(|context| SavedPeriods::read_file(path, &CLUSTER_ID, context))
    }

    fn decode_copy(bytes: &[u8], boot_id: u64) -> Option<SavedPeriods> {
        let copy = call_with_context(|context| super::decode_copy(bytes, &CLUSTER_ID, context)).ok()??;
        Some(SavedPeriods::from_copy(copy, boot_id))
    }

    #[test]
    fn the_offset_is_valid_only_until_the_next_boot() {
        let periods = create_periods(1, 5);
        let bytes = periods.encode(&CLUSTER_ID, 1, 42);
        assert_eq!(
            decode_copy(&bytes, 43).unwrap().entries,
            [TimelineEntry { offset: None, ..periods.entries[0].clone() }]
        );
        assert_eq!(decode_copy(&bytes, 42), Some(periods));
    }

    #[test]
    fn an_actuator_node_counts_the_periods_that_it_may_have_applied_after_the_saved_one() {
        let entry = TimelineEntry { time: HOUR, offset: Some(HOUR - 1000), ..Default::default() };
        let times = [0, 1400, HOUR].map(|monotonic| estimate_applied_time(&entry, monotonic) - HOUR);
        assert_eq!(times, [0, 400, UNSAVED_DURATION_MAX]);
        assert_eq!(estimate_applied_time(&TimelineEntry { offset: None, ..entry }, 0), HOUR + UNSAVED_DURATION_MAX);
    }

    #[test]
    fn the_entry_of_a_split_shard_stays_until_both_parts_have_their_own() {
        let create_shard = |loops| Shard::new(0, vec![], vec![Device::new(loops, vec![0], 1)]);
        let shards = [0..2, 2..4].map(create_shard);
        let mut periods =
            SavedPeriods { entries: vec![create_entry(0..4, 1), create_entry(8..9, 1)], ..Default::default() };
        periods.replace_entries(shards.iter(), |shard| (shard.loops.start == 0).then(|| create_entry(0..2, 2)));
        assert_eq!(periods.entries, [create_entry(0..4, 1), create_entry(8..9, 1), create_entry(0..2, 2)]);
        periods.replace_entries(shards.iter(), |shard| Some(create_entry(shard.loops.clone(), 3)));
        assert_eq!(periods.entries, [create_entry(8..9, 1), create_entry(0..2, 3), create_entry(2..4, 3)]);
    }

    #[test]
    fn a_file_of_version_4_has_its_entries_and_no_trips() {
        let path = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/data/release-0.5.0/actuator-periods"));
        let cluster_id = std::fs::read(path).unwrap()[20..36].try_into().unwrap();
        let SavedPeriods { entries, trips, .. } =
            call_with_context(|context| SavedPeriods::read_file(path, &cluster_id, context));
        let times = Vec::from_iter(entries.into_iter().map(|entry| (entry.loops, entry.time)));
        assert_eq!((times, trips.len()), (vec![(0..1, 1_799_593_995_220_000_000)], 0));
    }

    #[test]
    fn a_file_of_version_5_has_its_trips_and_no_restore() {
        let path = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/data/commit-df59ef49/actuator-periods"));
        let cluster_id = std::fs::read(path).unwrap()[20..36].try_into().unwrap();
        let saved = call_with_context(|context| SavedPeriods::read_file(path, &cluster_id, context));
        assert_eq!((saved.has_loop(0), saved.get_trips(0).is_tripped(), saved.restore), (true, true, None));
    }

    #[test]
    fn the_copy_of_version_1_with_the_later_period_counts() {
        let encode = |period: i64| {
            let words = [77, period].map(i64::to_le_bytes);
            let mut bytes = [MAGIC, &[1, 0, 0, 0][..], &CLUSTER_ID, &[1, 0, 0, 0], words.as_flattened()].concat();
            bytes.resize(BLOCK_SIZE - 8, 0);
            [&xxh3_64(&bytes).to_le_bytes()[..], &bytes].concat()
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        for periods in [[5, 6], [6, 5]] {
            std::fs::write(file.path(), periods.map(encode).concat()).unwrap();
            let expected =
                TimelineEntry { loops: 0..LoopId::MAX, time: (6 + CHECKPOINT_PERIODS) * 10, ..Default::default() };
            assert_eq!(read_file(file.path()).entries, [expected]);
        }
    }

    #[test]
    fn a_mutated_copy_is_refused_without_its_checksum_and_never_causes_a_panic() {
        let (original, mut accepted_count) = (create_periods(3, HOUR).encode(&CLUSTER_ID, 1, 42), 0);
        for seed in 0..5000 {
            let (mut generator, mut bytes) = (fastrand::Rng::with_seed(seed), original.clone());
            for _ in 0..generator.u8(1..4) {
                let word = [0, 1, 2, 3, -1, i64::MIN, i64::MAX, generator.i64(..)][generator.usize(..8)];
                bytes[4 * generator.usize(2..50)..][..8].copy_from_slice(&word.to_le_bytes());
            }
            bytes.truncate(if generator.bool() { BLOCK_SIZE } else { generator.usize(8..220) });
            let decode = |bytes: &[u8]| decode_copy(bytes, 42 + seed % 2);
            assert!(bytes == original || decode(&bytes).is_none(), "seed {seed}");
            let checksum = xxh3_64(&bytes[8..]);
            bytes[..8].copy_from_slice(&checksum.to_le_bytes());
            if let Some(periods) = decode(&bytes) {
                periods.entries.iter().for_each(|entry| _ = estimate_applied_time(entry, HOUR));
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
            assert_eq!(read_file(path), create_periods(3, period));
            let mut bytes = std::fs::read(path).unwrap();
            let index = bytes.iter().zip(&previous_bytes).position(|(new, old)| new != old).unwrap();
            bytes[index + 60] ^= 0x40;
            std::fs::write(torn_path, bytes).unwrap();
            assert_eq!(read_file(torn_path), create_periods(3, period - 1));
        }
    }

    #[test]
    fn an_unusable_file_counts_as_empty_and_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = &SavedPeriods::get_path(directory.path());
        let mut writer = PeriodWriter::new(path.clone(), CLUSTER_ID);
        assert_eq!(read_file(path), SavedPeriods::default());
        let foreign_bytes = create_periods(1, 99).encode(&[2; 16], 1, 1).repeat(2);
        let truncated_bytes = create_periods(1, 99).encode(&CLUSTER_ID, 1, 1)[..100].to_vec();
        for (shard_count, bytes) in [(1, foreign_bytes), (1, truncated_bytes), (300, vec![]), (1, vec![7; 16384])] {
            std::fs::write(path, bytes).unwrap();
            assert_eq!(read_file(path), SavedPeriods::default());
            writer.write_periods(&create_periods(shard_count, 5)).unwrap();
            assert_eq!(read_file(path), create_periods(shard_count, 5));
        }
    }
}
