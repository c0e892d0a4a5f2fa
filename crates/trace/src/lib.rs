//! Recorded signals from a CSV file or a COMTRADE record, for a plant to follow or as a controller's readings.

#![warn(missing_docs)]

mod columns;
mod comtrade;
mod csv_file;
mod feeds;
mod grid;
mod known_names;
mod nominal_values;
mod options;
mod series;
mod source;
mod time_axis;
mod time_unit;
mod timestamps;

use std::path::{Path, PathBuf};

use csv_file::CsvFile;
use feeds::{Feed, list_measured_channels, read_feeds};
use grid::Grid;
pub use options::{FeedOptions, GapPolicy, MissingValue, Sampling, TimeUnit, TraceOptions, TransformerSide};
use series::{Series, compute_median_interval};
use source::Source;

use quorumloop_controller::{GridTrace, Program, Registration, TRACE_EVENT_KIND};

/// The description lists at most this many unused columns.
const IGNORED_NAME_COUNT_MAX: usize = 12;

/// A file that cannot be read as a [`TraceFile`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("trace {}: {reason}", path.display())]
pub struct TraceError {
    /// The trace's file.
    pub path: PathBuf,
    /// Why it was refused.
    pub reason: String,
}

/// A grid's frequency and voltage, readings of a controller's channels, or both, against time.
///
/// Values between samples are interpolated linearly. Where samples are missing they are NaN, like the readings of a
/// failed sensor, unless the [`GapPolicy`] is to interpolate, or the gap is in a CSV column and lasts at most 10 median
/// sample intervals. After the end they keep the last value.
#[derive(Clone, Debug, PartialEq)]
pub struct TraceFile {
    grid: Grid,
    feeds: Vec<Feed>,
    start_s: f64,
    duration_s: f64,
    description: String,
}

/// What a trace is read for.
#[derive(Clone, Copy)]
struct Usage<'a> {
    has_grid: bool,
    fed_program: Option<&'a Program>,
}

impl TraceFile {
    /// Reads a grid's frequency and voltage.
    pub fn read_file(path: &Path, options: &TraceOptions) -> Result<Self, TraceError> {
        Self::read_for_usage(path, options, Usage { has_grid: true, fed_program: None })
    }

    /// Reads what `options` select for a controller and its plant. By default that is the grid if the plant can follow
    /// one, and otherwise the columns that are named like the controller's channels.
    pub fn read_for_controller(
        path: &Path,
        options: &TraceOptions,
        registration: &Registration,
    ) -> Result<Self, TraceError> {
        let can_follow = registration.event_kinds.iter().any(|kind| kind == TRACE_EVENT_KIND);
        if options.has_grid_key() && !can_follow {
            let reason = "the controller's plant cannot follow a grid; replace frequency_column, voltage_columns and \
                          nominal_voltage with channels = { CHANNEL = \"COLUMN\" }";
            return Err(TraceError { path: path.to_owned(), reason: reason.into() });
        }
        let has_feeds = options.channels.is_some() || !can_follow;
        let fed_program = has_feeds.then_some(&registration.program);
        Self::read_for_usage(path, options, Usage { has_grid: options.has_grid_key() || !has_feeds, fed_program })
    }

    fn read_for_usage(path: &Path, options: &TraceOptions, usage: Usage) -> Result<Self, TraceError> {
        let bytes = std::fs::read(path).map_err(|error| error.to_string());
        bytes
            .and_then(|bytes| Self::parse_bytes(&bytes, path, options, usage))
            .map_err(|reason| TraceError { path: path.to_owned(), reason })
    }

    fn parse_bytes(bytes: &[u8], path: &Path, options: &TraceOptions, usage: Usage) -> Result<Self, String> {
        let parts = comtrade::Parts::find_files(path, bytes)?;
        options.validate_keys(parts.is_some())?;
        if let Some(parts) = parts {
            return Self::read_source(&comtrade::Record::parse_parts(&parts)?, &[], path, options, usage);
        }
        let feed_names: Vec<&str> = match (&options.channels, usage.fed_program) {
            (_, None) => Vec::new(),
            (Some(channels), _) if !channels.is_empty() => channels.values().map(|feed| &*feed.column).collect(),
            (_, Some(program)) => list_measured_channels(program).map(|(_, channel)| &*channel.name).collect(),
        };
        let file = CsvFile::parse_bytes(bytes, options, &feed_names)?;
        let trace = Self::read_source(&file, &file.time_columns, path, options, usage)?;
        file.validate_decimal_mark(&list_used_columns(&file.time_columns, &trace.grid, &trace.feeds))?;
        Ok(trace)
    }

    fn read_source(
        source: &dyn Source,
        time_columns: &[usize],
        path: &Path,
        options: &TraceOptions,
        usage: Usage,
    ) -> Result<Self, String> {
        let times_s = source.get_times_s();
        let (start_s, duration_s) = (options.start_s, times_s[times_s.len() - 1]);
        if !(0.0..duration_s).contains(&start_s) {
            return Err(format!("start_s is {start_s}, but the trace lasts {duration_s} s"));
        }
        let [shown_duration_s, interval_s] = [duration_s, compute_median_interval(times_s)].map(|time_s| time_s as f32);
        let mut lines = vec![
            format!("Trace {}: {} rows, {shown_duration_s} s, one per {interval_s} s", path.display(), times_s.len()),
            format!("  time       {}", source.describe_times()),
        ];
        let grid = if usage.has_grid {
            Grid::from_source(source, time_columns, options, &mut lines)?
        } else {
            Grid::default()
        };
        let feeds = usage.fed_program.map(|program| read_feeds(source, options, program, &mut lines));
        let feeds = feeds.transpose()?.unwrap_or_default();
        lines.extend(describe_ignored(source.get_names(), &list_used_columns(time_columns, &grid, &feeds)));
        Ok(Self { grid, feeds, start_s, duration_s, description: lines.join("\n") })
    }

    /// Returns several lines for the user: the file, its duration, and the columns and units that were read.
    pub fn get_description(&self) -> &str {
        &self.description
    }

    /// Returns whether the trace has a frequency or a voltage for a plant to follow.
    pub fn has_grid(&self) -> bool {
        self.grid.get_columns().next().is_some()
    }

    /// Returns whether [`write_channels`](Self::write_channels) replaces any reading.
    pub fn has_channels(&self) -> bool {
        !self.feeds.is_empty()
    }

    /// Replaces the readings of the channels that the trace feeds with their values `time_s` after the start of the
    /// replay. `channels` has one entry per channel of the controller for which the trace was read.
    pub fn write_channels(&self, time_s: f64, channels: &mut [f32]) {
        for feed in &self.feeds {
            channels[feed.channel_index] = feed.series.compute_value(self.start_s + time_s, feed.is_held) as f32;
        }
    }
}

impl GridTrace for TraceFile {
    fn get_nominal_frequency_hz(&self) -> Option<f64> {
        self.grid.nominal_frequency_hz.or_else(|| self.feeds.iter().find_map(|feed| feed.nominal_frequency_hz))
    }

    fn get_duration_s(&self) -> f64 {
        self.duration_s - self.start_s
    }

    fn interpolate_frequency_hz(&self, time_s: f64) -> Option<f64> {
        Some(self.grid.frequency.as_ref()?.interpolate_value(self.start_s + time_s))
    }

    fn interpolate_voltages_pu(&self, time_s: f64) -> Option<[f64; 3]> {
        let interpolate = |series: &Series| series.interpolate_value(self.start_s + time_s) / self.grid.nominal_voltage;
        match &self.grid.voltages[..] {
            [voltage] => Some([interpolate(voltage); 3]),
            [first, second, third] => Some([first, second, third].map(interpolate)),
            _ => None,
        }
    }
}

fn list_used_columns(time_columns: &[usize], grid: &Grid, feeds: &[Feed]) -> Vec<usize> {
    time_columns.iter().copied().chain(grid.get_columns()).chain(feeds.iter().map(|feed| feed.series.column)).collect()
}

fn describe_ignored(names: &[String], used_columns: &[usize]) -> Option<String> {
    let ignored = names.iter().enumerate().filter(|(column, name)| !used_columns.contains(column) && !name.is_empty());
    let mut ignored: Vec<_> = ignored.map(|(_, name)| format!("{name:?}")).collect();
    if ignored.len() > IGNORED_NAME_COUNT_MAX {
        let unlisted_count = ignored.drain(IGNORED_NAME_COUNT_MAX..).count();
        ignored.push(format!("and {unlisted_count} more"));
    }
    (!ignored.is_empty()).then(|| format!("  ignored    {}", ignored.join(", ")))
}
