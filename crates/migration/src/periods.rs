//! The entries of the file `periods` in its versions 1 to 3. The README of the crate `node` has the formats.

use quorumloop_engine::{CHECKPOINT_PERIODS, Layout, START_TIME_MAX, Sites, TimelineEntry};
use quorumloop_wire::{DecodeError, Epoch, LoopId, Reader, Time, TripHistory};
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// How far a timeline of version 3 can lead a right clock, because each outage of unknown length counted as 2 s.
const CORRECTED_LEAD_MAX: Time = 60_000_000_000;

/// What tells the loops of an entry.
pub struct PeriodsContext<'a> {
    /// The present names of the loops.
    pub sites: &'a Sites,
    pub period_ns: Time,
    /// Versions 1 and 2 name a shard by the binding of its first loop under one of these.
    pub layouts: &'a [&'a Layout],
    pub wall_time: Time,
}

/// One copy of the file.
#[derive(Default)]
pub struct PeriodsCopy {
    /// 0 in version 1, whose copy with the later times counts.
    pub sequence: u64,
    pub boot_id: u64,
    pub entries: Vec<TimelineEntry>,
    /// Empty before version 5.
    pub trips: BTreeMap<LoopId, TripHistory>,
    /// The latest generation under which an actuator node has run, and its restore id. Absent before version 6.
    pub restore: Option<(u32, u64)>,
    /// For each loop that awaits a `reset`, the epoch of its last tripped quorum. Empty before version 6.
    pub tripped_epochs: BTreeMap<LoopId, Epoch>,
}

/// Decodes what follows the cluster id in a copy of `version`.
pub fn read_periods(version: u32, reader: &mut Reader, context: &PeriodsContext) -> Result<PeriodsCopy, DecodeError> {
    let read_word = |reader: &mut Reader| reader.read_array().map(i64::from_le_bytes);
    let read_new_word = |reader: &mut Reader| if version == 1 { Ok(0) } else { read_word(reader) };
    let (sequence, boot_id) = (read_new_word(reader)? as u64, read_new_word(reader)? as u64);
    let (mut entries, mut site_loops) = (Vec::new(), HashMap::<u64, Vec<_>>::new());
    for (loop_id, name) in context.sites.get_names() {
        site_loops.entry(xxh3_64(name.site_id.as_bytes())).or_default().push((loop_id, name.index));
    }
    for _ in 0..reader.read_u32()? {
        let (hash, time) = (read_word(reader)? as u64, read_word(reader)?);
        let (shift, offset) = (read_new_word(reader)?, read_new_word(reader)?);
        let entry = TimelineEntry { loops: 0..0, time, shift, offset: Some(offset).filter(|_| offset != Time::MIN) };
        if version == 3 {
            let (indexes, correction) = (reader.read_u32()?..reader.read_u32()?, read_word(reader)?);
            let loops = site_loops.get(&hash).into_iter().flatten().filter(|(_, index)| indexes.contains(index));
            let shift = remove_correction(&entry, correction, context.wall_time);
            entries.extend(list_ranges(loops.map(|&(loop_id, _)| loop_id)).map(|loops| TimelineEntry {
                loops,
                shift,
                ..entry
            }));
        } else {
            entries.extend(convert_shard_entry(hash, entry, context));
        }
    }
    Ok(PeriodsCopy { sequence, boot_id, entries, ..Default::default() })
}

/// Returns the shift without the part that compensated for a wrong clock, unless the clock is still wrong at `wall_time`.
fn remove_correction(entry: &TimelineEntry, correction: Time, wall_time: Time) -> Time {
    let tolerance = (correction.saturating_abs() / 2).min(CORRECTED_LEAD_MAX);
    let is_plausible = |shift: &Time| {
        (entry.time..START_TIME_MAX).contains(&wall_time.saturating_add(*shift).saturating_add(tolerance))
    };
    [entry.shift, entry.shift.saturating_sub(correction)].into_iter().filter(is_plausible).min().unwrap_or(entry.shift)
}

/// `entry.time` is the newest certified period of the shard whose first loop has `binding`. If no layout has that shard, the
/// entry counts for all loops, because skipping periods is safe and repeating them is not.
fn convert_shard_entry(binding: u64, entry: TimelineEntry, context: &PeriodsContext) -> Vec<TimelineEntry> {
    let create_entry = |loops, period_ns| {
        let time = entry.time.saturating_add(CHECKPOINT_PERIODS).saturating_mul(period_ns);
        TimelineEntry { loops, time, ..entry }
    };
    let find_entries = |layout: &&Layout| {
        let find_binding = |loop_id| layout.find_binding(layout.sites.find_name(loop_id)?);
        let (loops, _) = layout.shards.iter().find(|(loops, _)| find_binding(loops.start) == Some(binding))?;
        let present_loops = loops.clone().filter_map(|id| context.sites.find_loop(layout.sites.find_name(id)?));
        Some(list_ranges(present_loops).map(|loops| create_entry(loops, layout.period_ns)).collect())
    };
    let entries = context.layouts.iter().find_map(find_entries);
    entries.unwrap_or_else(|| vec![create_entry(0..LoopId::MAX, context.period_ns)])
}

fn list_ranges(loops: impl Iterator<Item = LoopId>) -> impl Iterator<Item = Range<LoopId>> {
    let mut ranges = Vec::<Range<LoopId>>::new();
    for loop_id in loops {
        match ranges.last_mut().filter(|range| range.end == loop_id) {
            Some(range) => range.end += 1,
            None => ranges.push(loop_id..loop_id + 1),
        }
    }
    ranges.into_iter()
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Time = 3_600_000_000_000;

    fn read_entries(version: u32, bytes: &[u8], layouts: &[&Layout], wall_time: Time) -> Vec<TimelineEntry> {
        let sites = &Sites::new_numbered([("south", 0..3), ("north", 5..9)]);
        let context = PeriodsContext { sites, period_ns: 20, layouts, wall_time };
        read_periods(version, &mut Reader::new(bytes), &context).unwrap().entries
    }

    #[test]
    fn an_entry_of_version_3_follows_the_names_of_its_loops_and_drops_the_correction_for_a_repaired_clock() {
        let words = [xxh3_64(b"north") as i64, 100 * HOUR, 2 * HOUR, 7, 1 | 3 << 32, 2 * HOUR].map(i64::to_le_bytes);
        let bytes = [&[0; 16][..], &[1, 0, 0, 0], words.as_flattened()].concat();
        for (wall_time, shift) in [(100 * HOUR + 10, 0), (98 * HOUR + 10, 2 * HOUR)] {
            let expected = TimelineEntry { loops: 6..8, time: 100 * HOUR, shift, offset: Some(7) };
            assert_eq!(read_entries(3, &bytes, &[], wall_time), [expected]);
        }
    }

    #[test]
    fn an_entry_of_version_1_counts_for_its_shard_or_else_for_all_loops() {
        let controller = serde_json::json!({"name": "c", "revision": {"version": 1, "fingerprint": 2, "channel_count": 0,
            "channel_hash": 0, "command_field_count": 0, "command_field_hash": 0}});
        let layout = serde_json::json!({"controller": controller, "state_size": 8, "period_ns": 10, "version": 2,
            "sites": [["north", {"start": 0, "end": 2}]], "shards": [[{"start": 0, "end": 2}, [0, 1, 2, 3]]]});
        let layout: Layout = serde_json::from_value(layout).unwrap();
        let binding = layout.find_binding(layout.sites.find_name(0).unwrap()).unwrap();
        let bytes = [&[1, 0, 0, 0][..], [binding as i64, 6].map(i64::to_le_bytes).as_flattened()].concat();
        for (layouts, loops, period_ns) in [(&[&layout][..], 5..7, 10), (&[], 0..LoopId::MAX, 20)] {
            let expected =
                TimelineEntry { loops, time: (6 + CHECKPOINT_PERIODS) * period_ns, shift: 0, offset: Some(0) };
            assert_eq!(read_entries(1, &bytes, layouts, 0), [expected]);
        }
    }
}
