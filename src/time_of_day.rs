//! Finds the period of a recording that a time of day names.

use anyhow::{Result, ensure};
use quorumloop_analysis::manifest::{Driver, Setup};
use quorumloop_client::times::{Direction, TimeZone, TypedTime};
use quorumloop_controller::Registry;
use quorumloop_engine::{Block, Record};
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::RecordingReader;
use quorumloop_wire::{LoopId, Period, Time};
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::str::FromStr;

const SECOND: Time = 1_000_000_000;
const DAY: Time = 86_400 * SECOND;

/// A time as a user typed it, which stands for an interval as long as its last digit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimeOfDay {
    text: String,
    /// Unix time, or the time since midnight in UTC.
    start: Time,
    has_date: bool,
    duration: Time,
}

/// The error of a recording or a part that does not cover a time.
#[derive(Debug, thiserror::Error)]
#[error("the recording does not cover {}; a time without an offset is in UTC", .0.text)]
pub struct TimeNotRecorded(pub TimeOfDay);

/// What the actuator nodes have recorded of one loop in the selected periods.
#[derive(Default)]
struct Outcomes {
    /// Of the last outcome before them.
    earlier_end: Option<Period>,
    /// The selected periods that have an outcome or lie between two.
    covered: Option<Range<Period>>,
    applied: BTreeSet<Period>,
}

impl Outcomes {
    fn note_periods(&mut self, periods: Range<Period>, is_applied: bool, selected: Range<Period>) {
        if periods.end <= selected.start {
            self.earlier_end = Some(periods.end);
            return;
        }
        let start = self.earlier_end.map_or(periods.start, |end| end.min(periods.start)).max(selected.start);
        let end = periods.end.min(selected.end);
        if start < end {
            let covered = self.covered.get_or_insert(start..end);
            *covered = covered.start.min(start)..covered.end.max(end);
        }
        self.applied.extend(is_applied.then_some(periods.start));
    }

    /// A node that is down records no miss, and its partner may apply what it misses. So a miss is a period without an application.
    fn find_period(&self) -> Option<Period> {
        let covered = self.covered.clone()?;
        Some(covered.clone().find(|period| !self.applied.contains(period)).unwrap_or(covered.start))
    }
}

/// A time without a date needs a fixed offset, because the day is not known yet.
fn parse_time(text: &str) -> Option<TimeOfDay> {
    let time = text.parse::<TypedTime>().ok().filter(|time| time.clock.resolution < DAY)?;
    let zone = time.clock.zone.clone().unwrap_or(TimeZone::UTC);
    let start = match time.date {
        Some(_) => time.resolve_time(Some(&zone), 0, Direction::Future).ok()?,
        None => zone.to_fixed_offset().ok().and(time.resolve_time(Some(&zone), 0, Direction::Future).ok())?,
    };
    Some(TimeOfDay { text: text.into(), start, has_date: time.date.is_some(), duration: time.clock.resolution })
}

impl FromStr for TimeOfDay {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_time(text).ok_or("expected a time such as 14:03, 14:03:07.25, 15:03:07+01:00 or 2027-01-08T14:03:07Z")
    }
}

impl TimeOfDay {
    /// Returns the Unix times that it stands for. Without a date, they are the first that end after `earliest_time`.
    fn get_interval(&self, earliest_time: Time) -> Range<Time> {
        let day_count =
            if self.has_date { 0 } else { (earliest_time - self.start - self.duration).div_euclid(DAY) + 1 };
        let start = self.start.saturating_add(day_count.saturating_mul(DAY));
        start..start.saturating_add(self.duration)
    }

    pub fn is_within(&self, interval_s: &Range<i64>) -> bool {
        let [start, end] = [interval_s.start, interval_s.end].map(|time_s| time_s.clamp(0, 1 << 33) * SECOND);
        let interval = self.get_interval(start);
        interval.start < end && start < interval.end
    }

    /// Returns the absolute period of the first miss of `loop_id` in this time, or else its first recorded period in it. The
    /// time is that of the actuator node's wall clock or, if that has no such period, of the timeline.
    pub fn find_period(&self, directory: &Path, registry: &Registry, loop_id: LoopId) -> Result<Period> {
        match self.search_records(directory, registry, loop_id, false) {
            Err(error) if error.is::<TimeNotRecorded>() => self.search_records(directory, registry, loop_id, true),
            result => result,
        }
    }

    /// Fails unless some shard has a recorded period in this time.
    pub fn check_coverage(&self, directory: &Path, registry: &Registry) -> Result<()> {
        for shard in &Setup::read_from(directory, registry)?.cluster.shards {
            match self.find_period(directory, registry, shard.loops.start) {
                Err(error) if error.is::<TimeNotRecorded>() => {}
                result => return result.map(drop),
            }
        }
        Err(TimeNotRecorded(self.clone()).into())
    }

    fn search_records(
        &self,
        directory: &Path,
        registry: &Registry,
        loop_id: LoopId,
        is_on_timeline: bool,
    ) -> Result<Period> {
        let setup = Setup::read_from(directory, registry)?;
        ensure!(setup.manifest.driver == Driver::Run, "a simulation has no time of day: replay takes --period");
        let (timing, shard_id) = (setup.scenario.timing, setup.get_shard(loop_id)?.id);
        let (mut reader, mut checked_periods, mut interval) = (RecordingReader::open(directory)?, 0..0, None);
        let (mut outcomes, mut first_decision, mut is_past) = (Outcomes::default(), None, false);
        while !is_past {
            let has_chunk = reader.read_chunk(|entry| {
                let block = match entry {
                    Entry::Block { shard, bytes, .. } if shard == shard_id => Block::parse(bytes)?,
                    Entry::Start { first_period } => {
                        checked_periods = first_period..first_period + setup.scenario.get_period_count();
                        return Ok(());
                    }
                    _ => return Ok(()),
                };
                for record in block.filter(|_| !checked_periods.is_empty()) {
                    let record = record?;
                    let periods = match record {
                        Record::Applied { loop_id: id, period, .. } if id == loop_id => period..period + 1,
                        Record::Missed { loop_id: id, first_period, period_count, .. } if id == loop_id => {
                            first_period..first_period + period_count
                        }
                        Record::Decision(decision) if is_on_timeline && decision.loop_id == loop_id => {
                            decision.period..decision.period + 1
                        }
                        _ => continue,
                    };
                    let shift = if is_on_timeline { 0 } else { block.shift };
                    let get_period = |time: Time| timing.get_period(time.saturating_add(shift));
                    let Range { start, end } =
                        *interval.get_or_insert_with(|| self.get_interval(block.clock.now - shift));
                    let selected = get_period(start).max(checked_periods.start)
                        ..(get_period(end - 1) + 1).min(checked_periods.end);
                    // Decisions are merged ahead of the misses of earlier periods.
                    is_past |= periods.start > get_period(end - 1) + 4;
                    match record {
                        Record::Decision(_) => {
                            first_decision =
                                first_decision.or(selected.contains(&periods.start).then_some(periods.start))
                        }
                        _ => outcomes.note_periods(periods, matches!(record, Record::Applied { .. }), selected),
                    }
                }
                Ok(())
            })?;
            is_past |= !has_chunk;
        }
        Ok(outcomes.find_period().or(first_decision).ok_or(TimeNotRecorded(self.clone()))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_miss_is_a_period_that_no_node_has_applied_whether_or_not_one_has_recorded_that() {
        let find_period = |applied: &[Range<Period>], missed: Option<Range<Period>>| {
            let mut outcomes = Outcomes::default();
            missed.into_iter().for_each(|periods| outcomes.note_periods(periods, false, 10..20));
            applied
                .iter()
                .cloned()
                .flatten()
                .for_each(|period| outcomes.note_periods(period..period + 1, true, 10..20));
            outcomes.find_period()
        };
        assert_eq!(find_period(&[0..14, 50..51], None), Some(14));
        assert_eq!(find_period(&[0..5, 50..51], None), Some(10));
        assert_eq!(find_period(&[0..17, 18..30], Some(12..18)), Some(17));
        assert_eq!(find_period(&[12..14, 14..16], None), Some(12));
        assert_eq!(find_period(&[0..3, 3..5], None), None);
    }

    #[test]
    fn each_notation_names_its_interval() {
        // 2027-01-08 14:00:00 UTC.
        let base = 1_799_416_800 * SECOND;
        let get_interval_ms = |text: &str| {
            let Range { start, end } = text.parse::<TimeOfDay>().expect(text).get_interval(base);
            (start - base) / 1_000_000..(end - base) / 1_000_000
        };
        for text in [
            "14:03:07",
            "15:03:07+01:00",
            "09:03:07 -05",
            "19:33:07+0530",
            "2027-01-08t14:03:07z",
            "2027-01-08 14:03:07 UTC",
        ] {
            assert_eq!(get_interval_ms(text), 187_000..188_000, "{text}");
        }
        assert_eq!(get_interval_ms("14:03"), 180_000..240_000);
        assert_eq!(get_interval_ms("14:03:07,25"), 187_250..187_260);
        assert_eq!(get_interval_ms("0:30+01:00"), 34_200_000..34_260_000);
        assert_eq!(get_interval_ms("13:59:59").start, 86_399_000);
        for text in ["", "14", "25:00", "14:03 CET", "2027-01-08", "9999-01-08 14:03"] {
            assert!(text.parse::<TimeOfDay>().is_err(), "{text}");
        }
    }
}
