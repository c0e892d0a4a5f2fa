//! How a replica answers a request for samples.

use crate::segment::{Batch, HOUR_SLOT_COUNT, Layout, SegmentName, SegmentReader, Tier};
use crate::series::{ABSENT_CELL, STAMP_WIDTH, Series, Stamp};
use anyhow::{Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use quorumloop_configuration::management::{Request, send_requests};
use quorumloop_configuration::{Configuration, TelemetrySettings};
use quorumloop_engine::is_sample_period;
use quorumloop_wire::{ClusterId, LoopId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

/// Keeps a response below the size limit of the management channel, even if it does not compress.
const WORD_COUNT_MAX: usize = 400_000;
/// Bounds the series that a request makes a replica read.
const LOOP_SLOT_COUNT_MAX: usize = 1024;
pub const COLUMN_COUNT_MAX: usize = 512;
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Needs no key, like the report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SamplesRequest {
    /// Ascending.
    pub loops: Vec<LoopId>,
    /// A column that the history lacks is [`ABSENT_CELL`].
    pub column_names: Vec<String>,
    pub rate_hz: u32,
    /// Times divided by [`SLOT_DURATION`](crate::SLOT_DURATION).
    pub slots: Range<i64>,
    /// Selects all rows of the tier of `rate_hz`, at whichever rate they were sampled.
    #[serde(default)]
    pub has_all_rates: bool,
}

impl Request for SamplesRequest {
    const NAME: &'static str = "read_samples";
    type Response = SamplesResponse;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct EncodedSeries(pub Vec<u8>);

impl From<EncodedSeries> for String {
    fn from(series: EncodedSeries) -> Self {
        BASE64_STANDARD.encode(series.0)
    }
}

impl TryFrom<String> for EncodedSeries {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        BASE64_STANDARD.decode(text).map(Self)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SamplesResponse {
    /// One for each requested loop, sorted.
    pub series: Vec<EncodedSeries>,
    /// The replica has no sample between the requested slots and this one.
    pub next_slot: i64,
}

impl SamplesRequest {
    /// Returns the responses in the order of `node_ids`.
    pub fn send_to(&self, configuration: &Configuration, node_ids: &[NodeId]) -> Vec<Result<SamplesResponse>> {
        let nodes = Vec::from_iter(node_ids.iter().map(|&node_id| configuration.get_node(node_id)));
        send_requests(configuration, &nodes, self, REQUEST_TIMEOUT)
    }

    /// The rows of one loop in one slot.
    pub fn get_slot_row_count_max(rate_hz: u32) -> usize {
        10 * rate_hz as usize
    }

    /// Returns the limit of a request's loop count times its slot count.
    pub fn get_loop_slot_count_max(column_count: usize, rate_hz: u32) -> usize {
        (WORD_COUNT_MAX / ((STAMP_WIDTH + column_count) * Self::get_slot_row_count_max(rate_hz)))
            .min(LOOP_SLOT_COUNT_MAX)
    }

    fn check_limits(&self) -> Result<()> {
        let (Self { loops, rate_hz, slots, .. }, rate_max_hz) = (self, TelemetrySettings::RATE_MAX_HZ);
        ensure!((1..=rate_max_hz).contains(rate_hz), "rate_hz is {rate_hz}, expected 1 to {rate_max_hz}");
        ensure!(loops.is_sorted_by(|left, right| left < right), "the loop ids are not ascending");
        let column_count = self.column_names.len();
        ensure!(
            column_count <= COLUMN_COUNT_MAX,
            "the request has {column_count} columns, expected at most {COLUMN_COUNT_MAX}"
        );
        let count = (slots.end.saturating_sub(slots.start) as usize).saturating_mul(loops.len());
        let count_max = Self::get_loop_slot_count_max(column_count, *rate_hz);
        ensure!((1..=count_max).contains(&count), "the request has {count} slots of loops, expected 1 to {count_max}");
        Ok(())
    }
}

/// Collects the answer to one request.
pub struct Query<'a> {
    request: &'a SamplesRequest,
    cluster_id: ClusterId,
    series: BTreeMap<LoopId, Series>,
    next_slot: i64,
}

impl<'a> Query<'a> {
    pub fn new(request: &'a SamplesRequest, cluster_id: ClusterId) -> Result<Self> {
        request.check_limits()?;
        let series = request.loops.iter().map(|&id| (id, Series::new(request.column_names.len()))).collect();
        Ok(Self { request, cluster_id, series, next_slot: i64::MAX })
    }

    /// Returns whether the request covers `slots`, and notes them if they are later.
    fn note_slots(&mut self, slots: Range<i64>) -> bool {
        if slots.start >= self.request.slots.end {
            self.next_slot = self.next_slot.min(slots.start);
        }
        slots.start < self.request.slots.end && self.request.slots.start < slots.end
    }

    fn find_columns(&self, layout: &Layout) -> Vec<Option<usize>> {
        let find_column = |name| layout.column_names.iter().position(|other| other == name);
        self.request.column_names.iter().map(find_column).collect()
    }

    fn add_rows(&mut self, loop_id: LoopId, stored: &Series, columns: &[Option<usize>]) {
        let Some(series) = self.series.get_mut(&loop_id) else { return };
        for row in stored.list_rows() {
            let stamp = Stamp::read_from(row);
            if self.request.has_all_rates || is_sample_period(stamp.get_period(), stamp.period_ns, self.request.rate_hz)
            {
                let read_value =
                    |index: &Option<usize>| f32::from_bits(index.map_or(ABSENT_CELL, |it| row[STAMP_WIDTH + it]));
                series.push_row(stamp, columns.iter().map(read_value));
            }
        }
    }

    pub fn add_batch(&mut self, batch: &Batch) {
        if batch.tier == Tier::for_rate(self.request.rate_hz) && self.note_slots(batch.slot..batch.slot + 1) {
            let columns = self.find_columns(&batch.layout);
            batch.series.iter().for_each(|(&loop_id, series)| self.add_rows(loop_id, series, &columns));
        }
    }

    /// What is damaged or has just been deleted is left out, since the other replicas have it.
    pub fn add_segments(&mut self, directory: &Path) -> Result<()> {
        let tier = Tier::for_rate(self.request.rate_hz);
        for name in SegmentName::list_segments(directory)?.into_iter().filter(|name| name.tier == tier) {
            let (path, first_slot) = (name.get_path(directory), name.hour * HOUR_SLOT_COUNT);
            let log_error = |error: &anyhow::Error| tracing::debug!("skipping a part of {}: {error:#}", path.display());
            let is_covered = self.note_slots(first_slot..first_slot + HOUR_SLOT_COUNT);
            let reader = is_covered.then(|| SegmentReader::open_file(&path).inspect_err(log_error).ok()).flatten();
            let Some(mut reader) = reader.filter(|reader| reader.layout.cluster_id == self.cluster_id) else {
                continue;
            };
            let columns = self.find_columns(&reader.layout);
            while let Some(batch) = reader.find_next_batch() {
                if self.note_slots(batch.get_slot()..batch.get_slot().saturating_add(1)) {
                    let results = reader.read_series(&batch, &self.request.loops).inspect_err(log_error);
                    for (loop_id, series) in results.unwrap_or_default() {
                        _ = series.inspect_err(log_error).map(|series| self.add_rows(loop_id, &series, &columns));
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the sorted rows of each requested loop.
    pub fn list_series(mut self) -> Vec<Series> {
        self.series.values_mut().for_each(Series::sort_rows);
        self.series.into_values().collect()
    }

    pub fn create_response(self) -> SamplesResponse {
        let next_slot = self.next_slot;
        let series = self.list_series().iter().map(|series| EncodedSeries(series.encode_bytes())).collect();
        SamplesResponse { series, next_slot }
    }
}
