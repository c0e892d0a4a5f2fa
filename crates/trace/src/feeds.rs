//! The columns that replace the readings of a controller's channels.

use std::collections::BTreeMap;

use super::columns::{find_by_name, is_same_name, split_unit};
use super::nominal_values::find_initial_frequency;
use super::series::Series;
use super::source::Source;
use super::{FeedOptions, Sampling, TraceOptions};
use quorumloop_controller::{Channel, Program};

const UNIT_PREFIXES: [(&str, f64); 5] = [("", 1.0), ("m", 1e-3), ("k", 1e3), ("K", 1e3), ("M", 1e6)];

#[derive(Clone, Debug, PartialEq)]
pub struct Feed {
    pub channel_index: usize,
    pub series: Series,
    pub is_held: bool,
    /// 50 or 60, if the channel is in Hz and starts near that.
    pub nominal_frequency_hz: Option<f64>,
}

/// Reads the columns of `options.channels`, or without that key those that are named like a channel. Adds what was
/// read to `lines`.
pub fn read_feeds(
    source: &dyn Source,
    options: &TraceOptions,
    program: &Program,
    lines: &mut Vec<String>,
) -> Result<Vec<Feed>, String> {
    let measured = Vec::from_iter(list_measured_channels(program));
    let channel_names = Vec::from_iter(measured.iter().map(|(_, channel)| &*channel.name));
    let mapping = options.channels.clone().unwrap_or_else(|| match_names(source.get_names(), &channel_names));
    if mapping.is_empty() {
        return Err(format!(
            "no column feeds a channel; set channels = {{ CHANNEL = \"COLUMN\" }}. The controller's channels are \
             {channel_names:?}, and the file's columns are {:?}",
            source.get_names()
        ));
    }
    let read_named = |(name, feed_options): (&String, &FeedOptions)| {
        let &(channel_index, _) = measured.iter().find(|(_, channel)| channel.name == *name).ok_or_else(|| {
            format!("channels has the key {name:?}, but the controller's measured channels are {channel_names:?}")
        })?;
        let column = find_by_name(source.get_names(), &format!("channels.{name}"), &feed_options.column)?;
        let series = source.read_series(column, options)?;
        let feed = create_feed(source, series, feed_options, program, channel_index, lines);
        feed.map_err(|reason| format!("channels.{name}: {reason}"))
    };
    mapping.iter().map(read_named).collect()
}

/// The engine fills the feedback channels, so a trace cannot.
pub fn list_measured_channels(program: &Program) -> impl Iterator<Item = (usize, &Channel)> {
    program.get_description().channels.iter().enumerate().filter(|(_, channel)| channel.feedback_setpoint.is_none())
}

fn match_names(column_names: &[String], channel_names: &[&str]) -> BTreeMap<String, FeedOptions> {
    let is_present = |name: &&&str| column_names.iter().any(|column| is_same_name(split_unit(column).0, name));
    channel_names.iter().filter(is_present).map(|&name| (name.to_owned(), FeedOptions::new(name))).collect()
}

fn create_feed(
    source: &dyn Source,
    mut series: Series,
    options: &FeedOptions,
    program: &Program,
    channel_index: usize,
    lines: &mut Vec<String>,
) -> Result<Feed, String> {
    let (channel, column) = (&program.get_description().channels[channel_index], series.column);
    let (column_name, column_unit) = (&source.get_names()[column], source.get_unit(column));
    if let (None, Some(factor)) = (options.scale, find_prefix_factor(column_unit, &channel.unit)) {
        return Err(format!(
            "column {column_name:?} is in {column_unit}, but the channel is in {}; set channels.{} = \
             {{ column = {column_name:?}, scale = {factor} }}",
            channel.unit, channel.name
        ));
    }
    let (scale, offset) = (options.scale.unwrap_or(1.0), options.offset);
    if !(scale.is_finite() && offset.is_finite()) {
        return Err(format!("scale is {scale} and offset is {offset}, expected finite numbers"));
    }
    let mut origin = format!("{column_name:?}");
    if !column_unit.is_empty() {
        origin += &format!(" in {column_unit}");
    }
    if options.sampling == Some(Sampling::Rms) {
        let frequency_hz = source.get_line_frequency_hz();
        let frequency_hz = frequency_hz.ok_or("sampling = \"rms\" needs a COMTRADE record with a line frequency")?;
        series = series.compute_rms(frequency_hz)?;
        origin += " as RMS";
    }
    series.scale_values(scale, offset);

    let mut values = series.describe_values(1.0, &channel.unit);
    let range = &program.get_plausible_ranges()[channel_index];
    let implausible_count = series.get_values().filter(|&value| !range.contains(&(value as f32))).count();
    if implausible_count > 0 {
        values += &format!(", {implausible_count} samples invalid outside {:?} to {:?}", range.start(), range.end());
    }
    lines.push(format!("  channel    {} from {origin}: {values}", channel.name));
    let is_held = options.sampling.map_or(source.is_status(column), |sampling| sampling == Sampling::Hold);
    let nominal_frequency_hz = find_initial_frequency(&series).filter(|_| channel.unit == "Hz");
    Ok(Feed { channel_index, series, is_held, nominal_frequency_hz })
}

/// Returns the factor from `from_unit` to `to_unit`, if they differ only in the value of a prefix.
fn find_prefix_factor(from_unit: &str, to_unit: &str) -> Option<f64> {
    let list_readings = |unit: &str| {
        let readings = UNIT_PREFIXES.map(|(prefix, value)| Some((unit.strip_prefix(prefix)?.to_lowercase(), value)));
        Vec::from_iter(readings.into_iter().flatten().filter(|(base, _)| !base.is_empty()))
    };
    let to_readings = list_readings(to_unit);
    // The reading with a prefix comes first, so that mW differs from MW.
    let factor = list_readings(from_unit).into_iter().rev().find_map(|(base, from_value)| {
        to_readings.iter().find(|(to_base, _)| *to_base == base).map(|(_, to_value)| from_value / to_value)
    });
    factor.filter(|&factor| factor != 1.0)
}
