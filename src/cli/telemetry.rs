//! The command `telemetry`.

use super::deployment::{ConfigurationArguments, read_and_report_parts};
use super::loop_selection::LoopSelection;
use super::progress_bar::create_progress_bar;
use anyhow::{Context, Result, ensure};
use clap::Args;
use quorumloop_client::times::{Direction, TimeZone, TypedTime, format_timestamp, parse_time_zone};
use quorumloop_configuration::apply::{ConfigurationSource, RunningPart};
use quorumloop_configuration::{Configuration, NodeKind};
use quorumloop_controller::{Column, Registry};
use quorumloop_history::{Export, ExportSummary, ExportedLoop, OutputColumn, OutputFormat, Rate, SamplesRequest};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, NodeId, REPLICA_COUNT, Time, WEAK_QUORUM_SIZE};
use std::io::{ErrorKind, Write, stderr, stdout};
use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

/// Newer samples may not have reached the history of every replica, and would show as a gap.
const SETTLING_DURATION: Time = 1_000_000_000;
/// The export waits for an end that is at most this far ahead, as when a timer starts it at that end.
const WAITING_DURATION_MAX: Time = 2_000_000_000;
const PROGRESS_STEP_COUNT: u64 = 1000;

#[derive(Args)]
pub struct TelemetryArguments {
    #[command(flatten)]
    configuration: ConfigurationArguments,
    #[command(flatten)]
    selection: LoopSelection,
    /// Only these loops that `apply` has removed, by their former ids
    #[arg(long = "removed-loop", value_name = "ID,...", value_delimiter = ',')]
    removed_loops: Vec<LoopId>,
    /// The start, such as 2027-01-08T14:00Z or 15:00+01:00; a time of day is its last occurrence
    #[arg(long, value_name = "TIME")]
    from: Option<TypedTime>,
    /// The end, which is excluded [default: now]
    #[arg(long, value_name = "TIME")]
    to: Option<TypedTime>,
    /// In place of --from: how long before the end to start, such as 90s, 15m or 30d
    #[arg(long, value_name = "DURATION", conflicts_with = "from", default_value = "1m")]
    last: jiff::Span,
    /// For a time without a zone, such as Europe/Berlin or +01:00; the rows are always in UTC [default: UTC]
    #[arg(long, value_name = "ZONE", value_parser = parse_time_zone, allow_hyphen_values = true)]
    time_zone: Option<TimeZone>,
    /// Rows per second and loop: a divisor of telemetry.rate_hz, which is 60 by default
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=60))]
    rate_hz: u32,
    /// In place of --rate-hz: one row per this many seconds, without averaging
    #[arg(long, default_value_t = 1, conflicts_with = "rate_hz", value_parser = clap::value_parser!(u32).range(1..=86_400))]
    interval_s: u32,
    /// Channels, or setpoint.NAME and command.NAME [default: all that the history has at that rate]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    channels: Vec<String>,
    /// Print JSON Lines instead of CSV
    #[arg(long)]
    json: bool,
}

impl TelemetryArguments {
    /// Returns the requested range, whose end may lie in the future.
    fn compute_interval(&self, now: Time) -> Result<Range<Time>> {
        let zone = self.time_zone.clone().unwrap_or(TimeZone::UTC);
        let parse_option = |name: &str, time: &Option<TypedTime>, base, direction| {
            let result = time.as_ref().map(|time| time.resolve_time(Some(&zone), base, direction)).transpose();
            result.with_context(|| name.to_owned())
        };
        let start = parse_option("--from", &self.from, now, Direction::Past)?;
        let (base, direction) = start.map_or((now, Direction::Past), |start| (start, Direction::Future));
        let requested_end = parse_option("--to", &self.to, base, direction)?;
        let end = requested_end.unwrap_or(now - SETTLING_DURATION);
        let duration = self.last.to_duration(jiff::SpanRelativeTo::days_are_24_hours());
        let duration = duration.ok().and_then(|duration| Time::try_from(duration.as_nanos()).ok()).filter(|&it| it > 0);
        let duration = duration
            .with_context(|| format!("--last is {:#}, expected a positive duration in days or less", self.last))?;
        let start = start.unwrap_or(end - duration).max(0);
        ensure!(
            start < end.min(now),
            "the range starts at {} and ends at {}: expected a start in the past, before the end",
            format_timestamp(start),
            format_timestamp(end)
        );
        Ok(start..end)
    }

    fn select_loops(&self, part: &RunningPart) -> Result<Vec<ExportedLoop>> {
        let configuration = &part.configuration;
        let (mut loops, cluster) = (self.selection.select_loops(configuration)?, &configuration.cluster);
        loops.extend(&self.removed_loops);
        loops.extend(loops.is_empty().then(|| configuration.get_loops()).into_iter().flatten());
        let replica_nodes = configuration.nodes.iter().filter(|node| node.kind == NodeKind::Replica);
        let all_replicas =
            Some(Vec::from_iter(replica_nodes.clone().map(|node| node.id))).filter(|ids| ids.len() == REPLICA_COUNT);
        let find_former_members = |loop_id| {
            let file = part.outdated_file.as_ref()?;
            let names =
                Vec::from_iter(file.cluster.find_shard(loop_id)?.replicas.iter().map(|&id| &file.get_node(id).name));
            let ids =
                Vec::from_iter(replica_nodes.clone().filter(|node| names.contains(&&node.name)).map(|node| node.id));
            // The shard that was first when those replicas left has copied the samples, and no file says which one that was.
            Some(if ids.len() < WEAK_QUORUM_SIZE { replica_nodes.clone().map(|node| node.id).collect() } else { ids })
        };
        let describe_loop = |loop_id: LoopId| {
            let replicas = cluster.find_shard(loop_id).map(|shard| shard.replicas.clone()).or(all_replicas.clone());
            let replicas = replicas.or_else(|| find_former_members(loop_id)).with_context(|| {
                format!("the file no longer says which replicas ran loop {loop_id}: give --config a former version")
            })?;
            let name = cluster.get_sites().find_name(loop_id).map_or(loop_id.to_string(), |name| name.to_string());
            Ok(ExportedLoop { loop_id, name, replicas })
        };
        loops.into_iter().map(describe_loop).collect()
    }

    /// Also returns why the present settings do not keep these columns at this rate, if they do not.
    fn select_columns(&self, configuration: &Configuration) -> Result<(Vec<OutputColumn>, Option<String>)> {
        let (program, settings) = (&configuration.cluster.program, &configuration.telemetry);
        let list_names =
            |columns: Vec<Column>| Vec::from_iter(columns.into_iter().map(|it| program.describe_column(it).0));
        let all = list_names(program.list_columns());
        let stored = if self.rate_hz > 1 { list_names(settings.list_fast_columns(program)?) } else { all.clone() };
        for (index, name) in self.channels.iter().enumerate() {
            ensure!(!self.channels[..index].contains(name), "--channels has {name:?} twice");
        }
        let (rate_hz, stored_rate_hz) = (self.rate_hz, settings.rate_hz);
        let mismatch = match self.channels.iter().find(|name| !stored.contains(name)) {
            _ if !stored_rate_hz.is_multiple_of(rate_hz) => Some(format!(
                "--rate-hz is {rate_hz}, expected a divisor of telemetry.rate_hz, which is {stored_rate_hz}"
            )),
            Some(name) if all.contains(name) => Some(format!(
                "the history has {name} only at 1 Hz: use that rate, or add it to telemetry.fast_channels, which are: {}",
                stored.join(", ")
            )),
            Some(name) => Some(format!("the channel {name:?} is unknown, expected one of: {}", all.join(", "))),
            None => None,
        };
        let is_computed = |name: &String| {
            let mut columns = program.list_columns().into_iter().filter(|it| !matches!(it, Column::Channel(_)));
            columns.any(|column| program.describe_column(column).0 == *name)
        };
        let create_column = |name: &String| OutputColumn { name: name.clone(), is_measured: !is_computed(name) };
        let names = if self.channels.is_empty() { &stored } else { &self.channels };
        Ok((names.iter().map(create_column).collect(), mismatch))
    }
}

/// Returns the part of `interval` whose samples have reached the replicas' histories, after waiting for an end that is near.
fn wait_for_samples(interval: Range<Time>) -> Range<Time> {
    let now = read_system_clock().now;
    let is_far_ahead = interval.end > now + WAITING_DURATION_MAX;
    let end = if is_far_ahead { now } else { interval.end };
    if is_far_ahead {
        _ = writeln!(stderr(), "--to is in the future, so the export ends at {}.", format_timestamp(end));
    }
    std::thread::sleep(Duration::from_nanos((end + SETTLING_DURATION - now).max(0) as u64));
    interval.start..end
}

fn print_summary(summary: &ExportSummary, configuration: &Configuration, rate_hz: u32) {
    let ExportSummary { sample_count, gap_count, time_unknown_count, has_uncertain_gaps, .. } = *summary;
    let notes = [
        (
            has_uncertain_gaps,
            "The export may lack samples, since a replica that did not answer may have their second copy.".into(),
        ),
        (
            gap_count > 0,
            format!("{sample_count} samples and {gap_count} gaps, where no 2 replicas have the same sample."),
        ),
        (sample_count == 0 && rate_hz > 1, "The history at 1 Hz may reach further back.".into()),
        (
            time_unknown_count > 0,
            format!(
                "{time_unknown_count} samples are marked time_unknown: no synchronized clock or `set-time` had confirmed their time."
            ),
        ),
    ];
    let failures = summary
        .failures
        .iter()
        .map(|(&id, (cause, _))| format!("{} did not answer: {cause:.240?}", configuration.get_node(id).name));
    for line in failures.chain(notes.into_iter().filter_map(|(is_shown, line)| is_shown.then_some(line))) {
        _ = writeln!(stderr(), "{line}");
    }
}

pub fn export_telemetry(arguments: TelemetryArguments, registry: &Registry) -> Result<ExitCode> {
    let (path, now) = (&arguments.configuration.path, read_system_clock().now);
    let interval = arguments.compute_interval(now)?;
    // An edit that awaits `apply` can give a loop's name another id.
    let part = &read_and_report_parts(path, Configuration::read_file(path, registry), registry)?.remove(0);
    let (configuration, loops) = (&part.configuration, arguments.select_loops(part)?);
    let (columns, mismatch) = arguments.select_columns(configuration)?;
    let export = Export {
        loops,
        columns,
        rate: Rate { rate_hz: arguments.rate_hz, interval_s: arguments.interval_s },
        interval: wait_for_samples(interval),
        format: if arguments.json { OutputFormat::JsonLines } else { OutputFormat::Csv },
        period_ns: configuration.cluster.settings.timing.period_ns,
    };
    let send_request = |node_ids: &[NodeId], request: &SamplesRequest| request.send_to(configuration, node_ids);
    if let Some(mismatch) = mismatch {
        ensure!(export.has_initial_rows(&send_request, !arguments.channels.is_empty()), mismatch);
    }
    export.check_size()?;
    if part.source == ConfigurationSource::UnconfirmedFile {
        _ = writeln!(
            stderr(),
            "Nothing is exported: no 2 replicas of a shard answer, and confirm the names of the loops."
        );
        return Ok(ExitCode::FAILURE);
    }
    let progress_bar = create_progress_bar(PROGRESS_STEP_COUNT, "{percent}%, {eta} left");
    if std::io::IsTerminal::is_terminal(&stdout()) {
        progress_bar.finish_and_clear();
    }
    let report_progress = |share: f64| progress_bar.set_position((share * PROGRESS_STEP_COUNT as f64) as u64);
    let (summary, result) = export.write_rows(&send_request, &mut stdout().lock(), report_progress);
    progress_bar.finish_and_clear();
    if result.as_ref().is_err_and(|error| error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe))
    {
        return Ok(ExitCode::SUCCESS);
    }
    if result.is_ok() {
        print_summary(&summary, configuration, arguments.rate_hz);
    } else {
        print_summary(&ExportSummary { failures: summary.failures, ..ExportSummary::default() }, configuration, 1);
    }
    if let Err(error) = &result {
        _ = writeln!(stderr(), "The export is incomplete: {error:#}");
    }
    Ok(ExitCode::from(u8::from(result.is_err() || summary.has_uncertain_gaps)))
}
