//! Streams a time range from the replicas, one window of slots after another, and marks its gaps.

use crate::agreement::{decode_response, find_next_slot, merge_series};
use crate::output::{OutputColumn, OutputFormat, RowWriter};
use crate::query::{COLUMN_COUNT_MAX, SamplesRequest, SamplesResponse};
use crate::segment::{SECOND, SLOT_DURATION};
use crate::series::{ABSENT_CELL, STAMP_WIDTH, Series, Stamp};
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::parallel::map_in_parallel;
use quorumloop_wire::{LoopId, NodeId, Period, QUORUM_SIZE, REPLICA_COUNT, Time, WEAK_QUORUM_SIZE};
use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

/// Leaves most of the connections that a replica allows one host to `dispatch` and `status`.
const CONCURRENT_REQUEST_COUNT: usize = 3;
/// A replica that has failed is left out for this long, while 3 others answer, so that its timeouts do not add up.
const EXCLUSION_DURATION: Duration = Duration::from_secs(60);
/// The windows with samples that [`Export::has_initial_rows`] examines.
const INITIAL_WINDOW_COUNT: usize = 4;

/// `rate_hz` rows in each `interval_s` seconds. One of the two is 1.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    pub rate_hz: u32,
    pub interval_s: u32,
}

impl Rate {
    /// Returns the first period after `period` that has a row.
    fn find_next_period(self, period: Period, period_ns: Time) -> Period {
        let [rate_hz, interval, period_ns] =
            [self.rate_hz.into(), Time::from(self.interval_s) * SECOND, period_ns].map(i128::from);
        let row_index = (i128::from(period) * period_ns * rate_hz).div_euclid(interval) + 1;
        -(-row_index * interval).div_euclid(rate_hz * period_ns) as Period
    }

    /// Returns the time of the first row after `time`, if the loop continues with the offset and the period of `stamp`.
    fn find_next_time(self, time: Time, stamp: Stamp) -> Time {
        let period = self.find_next_period(Stamp { time, ..stamp }.get_period(), stamp.period_ns);
        period.saturating_mul(stamp.period_ns).saturating_add(stamp.utc_offset.unwrap_or(0))
    }
}

pub struct ExportedLoop {
    pub loop_id: LoopId,
    pub name: String,
    pub replicas: Vec<NodeId>,
}

pub struct Export {
    /// In the order of their ids.
    pub loops: Vec<ExportedLoop>,
    pub columns: Vec<OutputColumn>,
    pub rate: Rate,
    /// UTC.
    pub interval: Range<Time>,
    pub format: OutputFormat,
    pub period_ns: Time,
}

#[derive(Debug, Default)]
pub struct ExportSummary {
    pub sample_count: u64,
    pub gap_count: u64,
    pub time_unknown_count: u64,
    /// The last error of each replica that has failed to answer, and its time.
    pub failures: BTreeMap<NodeId, (String, Instant)>,
    /// A replica without an answer may have the second copy of a missing sample, or only 2 have answered.
    pub has_uncertain_gaps: bool,
}

/// Sends one request to some replicas, and returns their responses in the same order.
pub type SendRequest<'a> = dyn Fn(&[NodeId], &SamplesRequest) -> Vec<Result<SamplesResponse>> + Sync + 'a;

/// Loops that one request covers.
struct Group<'a> {
    replicas: &'a [NodeId],
    loop_indexes: Vec<usize>,
}

/// The agreed samples of all loops, which have no others before `end`.
struct Window {
    series: Vec<Series>,
    end: Time,
}

/// Finds the gaps of one loop.
#[derive(Clone, Copy)]
struct Progress {
    /// Of the last sample.
    stamp: Option<Stamp>,
    /// When the next sample is due; `None` in a gap.
    due_at: Option<Time>,
}

struct Fetcher<'a> {
    export: &'a Export,
    send_request: &'a SendRequest<'a>,
    summary: Mutex<ExportSummary>,
}

impl Fetcher<'_> {
    /// Returns the valid responses. Equal ones are decoded once, so the second item has the series of each different one.
    fn collect_responses(
        &self,
        request: &SamplesRequest,
        replicas: &[NodeId],
    ) -> Vec<(SamplesResponse, std::sync::Arc<Vec<Series>>)> {
        let is_excluded =
            |id: &NodeId| self.summary.lock().failures.get(id).is_some_and(|it| it.1.elapsed() < EXCLUSION_DURATION);
        let (excluded, preferred): (Vec<NodeId>, Vec<_>) = replicas.iter().copied().partition(is_excluded);
        let mut valid = Vec::<(SamplesResponse, std::sync::Arc<Vec<Series>>)>::new();
        // A replica that has failed before is asked again only if it is needed.
        for node_ids in [preferred, excluded] {
            if valid.len() >= QUORUM_SIZE || node_ids.is_empty() {
                continue;
            }
            for (&node_id, result) in node_ids.iter().zip((self.send_request)(&node_ids, request)) {
                let result = result.and_then(|response| {
                    let equal = valid.iter().find(|(other, _)| other.series == response.series);
                    let series = equal
                        .map_or_else(|| decode_response(request, &response).map(Into::into), |it| Ok(it.1.clone()))?;
                    Ok((response, series))
                });
                match result {
                    Ok(entry) => valid.push(entry),
                    Err(error) => {
                        _ = self.summary.lock().failures.insert(node_id, (format!("{error:#}"), Instant::now()))
                    }
                }
            }
        }
        valid
    }

    /// Returns the series of each loop, and the next slot that can have samples.
    fn fetch_group(&self, group: &Group, slots: Range<i64>) -> Result<(Vec<Series>, i64)> {
        let Export { loops, columns, rate, interval, .. } = self.export;
        let request = SamplesRequest {
            loops: group.loop_indexes.iter().map(|&index| loops[index].loop_id).collect(),
            column_names: columns.iter().map(|column| column.name.clone()).collect(),
            rate_hz: rate.rate_hz,
            slots,
            has_all_rates: false,
        };
        let responses = self.collect_responses(&request, group.replicas);
        let (count, name) = (responses.len(), &loops[group.loop_indexes[0]].name);
        ensure!(count >= WEAK_QUORUM_SIZE, "{count} replicas of {name} answer, expected at least {WEAK_QUORUM_SIZE}");
        let silent_count = group.replicas.len() - count;
        self.summary.lock().has_uncertain_gaps |= count < QUORUM_SIZE || silent_count >= WEAK_QUORUM_SIZE;
        let merge_loop = |index: usize| {
            let claims = Vec::from_iter(responses.iter().map(|(_, series)| &series[index]));
            if claims.iter().all(|claim| std::ptr::eq(*claim, claims[0])) {
                claims[0].clone()
            } else {
                let merged = merge_series(columns.len(), &claims);
                let lacks_rows = merged.unconfirmed_times.iter().any(|time| interval.contains(time));
                self.summary.lock().has_uncertain_gaps |= lacks_rows && count < REPLICA_COUNT;
                merged.series
            }
        };
        let next_slot = find_next_slot(responses.iter().map(|(response, _)| response));
        // A silent replica may have the second copy of the slots that only one names, so those must be seen once.
        let first_slot = responses.iter().map(|(response, _)| response.next_slot).min().unwrap_or(next_slot);
        let needs_visit = count < REPLICA_COUNT && !self.summary.lock().has_uncertain_gaps;
        let next_slot = if needs_visit { first_slot } else { next_slot };
        Ok(((0..request.loops.len()).map(merge_loop).collect(), next_slot))
    }

    /// Stops when `visit_window` returns false.
    fn fetch_windows(&self, mut visit_window: impl FnMut(Window) -> bool) -> Result<()> {
        let Export { loops, columns, rate, interval, .. } = self.export;
        let count_max = SamplesRequest::get_loop_slot_count_max(columns.len(), rate.rate_hz);
        let mut indexes_by_replicas = BTreeMap::<_, Vec<_>>::new();
        (0..loops.len()).for_each(|index| indexes_by_replicas.entry(&loops[index].replicas).or_default().push(index));
        let groups = Vec::from_iter(indexes_by_replicas.iter().flat_map(|(replicas, indexes)| {
            indexes.chunks(count_max).map(|indexes| Group { replicas, loop_indexes: indexes.into() })
        }));
        let slot_count = (count_max / loops.len()).max(1) as i64;
        let (mut slot, end_slot) = (interval.start / SLOT_DURATION, (interval.end - 1) / SLOT_DURATION + 1);
        while slot < end_slot {
            let starts =
                (slot..end_slot).step_by(slot_count as usize).take((CONCURRENT_REQUEST_COUNT / groups.len()).max(1));
            let ranges = starts.map(|start| start..(start + slot_count).min(end_slot));
            let jobs = Vec::from_iter(ranges.flat_map(|slots| groups.iter().map(move |group| (group, slots.clone()))));
            let results = map_in_parallel(&jobs, CONCURRENT_REQUEST_COUNT, |(group, slots)| {
                self.fetch_group(group, slots.clone())
            });
            let mut results = results.into_iter();
            for jobs in jobs.chunks(groups.len()) {
                let (mut series, mut next_slot) = (vec![Series::new(0); loops.len()], end_slot);
                for ((group, _), result) in jobs.iter().zip(&mut results) {
                    let (group_series, group_slot) = result?;
                    group.loop_indexes.iter().zip(group_series).for_each(|(&index, it)| series[index] = it);
                    next_slot = next_slot.min(group_slot);
                }
                slot = next_slot.max(jobs[0].1.end);
                if !visit_window(Window { series, end: (jobs[0].1.end * SLOT_DURATION).min(interval.end) }) {
                    return Ok(());
                }
            }
        }
        visit_window(Window { series: vec![Series::new(0); loops.len()], end: interval.end });
        Ok(())
    }
}

impl Export {
    /// True if the first samples of the interval include two consecutive rows of this rate, which with `needs_all_columns` have
    /// every column. The history can have those from settings that no longer hold.
    pub fn has_initial_rows(&self, send_request: &SendRequest, needs_all_columns: bool) -> bool {
        let (fetcher, mut has_rows) = (Fetcher { export: self, send_request, summary: Mutex::default() }, false);
        let (rate, mut window_count) = (Rate { interval_s: 1, ..self.rate }, 0);
        let is_pair = |(row, next_row): (&[u32], &[u32])| {
            let (stamp, next_time) = (Stamp::read_from(row), Stamp::read_from(next_row).time);
            let has_columns = !needs_all_columns || !row[STAMP_WIDTH..].contains(&ABSENT_CELL);
            has_columns && self.interval.contains(&stamp.time) && rate.find_next_time(stamp.time, stamp) == next_time
        };
        let visit_window = |Window { series, .. }: Window| {
            has_rows = series.iter().any(|series| series.list_rows().zip(series.list_rows().skip(1)).any(is_pair));
            window_count += usize::from(series.iter().any(|series| series.list_rows().len() > 0));
            !has_rows && window_count < INITIAL_WINDOW_COUNT
        };
        self.check_size().and_then(|()| fetcher.fetch_windows(visit_window)).is_ok() && has_rows
    }

    /// Fails if no request can cover the export.
    pub fn check_size(&self) -> Result<()> {
        let (column_count, Range { start, end }) = (self.columns.len(), self.interval.clone());
        ensure!(
            (1..=COLUMN_COUNT_MAX).contains(&column_count),
            "there are {column_count} channels, expected 1 to {COLUMN_COUNT_MAX}"
        );
        ensure!(!self.loops.is_empty() && 0 <= start && start < end, "the export has no loop or no time");
        Ok(())
    }

    /// Returns each row's time, its loop's index and its words, which a gap lacks.
    fn list_rows<'a>(&self, window: &'a Window, progress: &mut [Progress]) -> Vec<(Time, usize, Option<&'a [u32]>)> {
        let (rate, mut rows) = (self.rate, Vec::new());
        for (index, (series, progress)) in window.series.iter().zip(progress).enumerate() {
            for row in series.list_rows() {
                let stamp = Stamp::read_from(row);
                let has_row = || rate.interval_s == 1 || rate.find_next_time(stamp.time - 1, stamp) == stamp.time;
                if !self.interval.contains(&stamp.time) || !has_row() {
                    // Any sample gives the loop's offset, on which the time of its first row depends.
                    if progress.stamp.is_none() && progress.due_at.is_some() {
                        let due_at = Some(rate.find_next_time(self.interval.start - 1, stamp));
                        *progress = Progress { stamp: Some(stamp), due_at };
                    }
                    continue;
                }
                // The first sample, or one with another offset or period, can be due at another time.
                let has_same_grid =
                    |last: Stamp| (last.utc_offset, last.period_ns) == (stamp.utc_offset, stamp.period_ns);
                let gap_start = progress.due_at.and_then(|due_at| match progress.stamp.map(has_same_grid) {
                    Some(true) => Some(due_at),
                    Some(false) => Some(due_at).filter(|_| rate.find_next_time(due_at - 1, stamp) < stamp.time),
                    None => Some(rate.find_next_time(self.interval.start - 1, stamp)),
                });
                rows.extend(gap_start.filter(|&time| time < stamp.time).map(|time| (time, index, None)));
                rows.push((stamp.time, index, Some(row)));
                *progress = Progress { stamp: Some(stamp), due_at: Some(rate.find_next_time(stamp.time, stamp)) };
            }
            rows.extend(progress.due_at.take_if(|due_at| *due_at < window.end).map(|due_at| (due_at, index, None)));
        }
        rows.sort_by_key(|&(time, ..)| time);
        rows
    }

    /// Writes the rows in the order of their times, and passes the share of the work that is done to `report_progress`. Its memory
    /// does not depend on the length of the interval. The summary is returned also after an error.
    pub fn write_rows(
        &self,
        send_request: &SendRequest,
        output: &mut dyn Write,
        mut report_progress: impl FnMut(f64),
    ) -> (ExportSummary, Result<()>) {
        let (fetcher, mut counts) =
            (Fetcher { export: self, send_request, summary: Mutex::default() }, ExportSummary::default());
        let result = std::thread::scope(|scope| {
            self.check_size()?;
            let Range { start, end } = self.interval;
            let ((sender, windows), fetcher) = (sync_channel(CONCURRENT_REQUEST_COUNT), &fetcher);
            let fetching = scope.spawn(move || fetcher.fetch_windows(|window| sender.send(window).is_ok()));
            let first_stamp = Stamp { time: start, utc_offset: None, period_ns: self.period_ns };
            let first_due_at = self.rate.find_next_time(start - 1, first_stamp);
            let mut progress = vec![Progress { stamp: None, due_at: Some(first_due_at) }; self.loops.len()];
            let (names, mut windows) = (self.loops.iter().map(|it| &*it.name), windows.into_iter().peekable());
            // Nothing is written if the replicas cannot be reached.
            if windows.peek().is_some() {
                let mut writer = RowWriter::start_output(output, (self.format, self.period_ns), names, &self.columns)?;
                for window in windows {
                    for (time, index, row) in self.list_rows(&window, &mut progress) {
                        let sample = row.map(|row| (&row[STAMP_WIDTH..], Stamp::read_from(row).utc_offset.is_some()));
                        *(if sample.is_some() { &mut counts.sample_count } else { &mut counts.gap_count }) += 1;
                        counts.time_unknown_count += u64::from(sample.is_some_and(|(_, is_utc)| !is_utc));
                        writer.write_row(time, index, sample)?;
                    }
                    report_progress((window.end - start) as f64 / (end - start) as f64);
                }
                writer.flush_rows()?;
            }
            fetching.join().expect("the thread does not panic")
        });
        let ExportSummary { failures, has_uncertain_gaps, .. } = fetcher.summary.into_inner();
        (ExportSummary { failures, has_uncertain_gaps, ..counts }, result)
    }
}
