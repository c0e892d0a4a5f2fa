//! The command `telemetry`.

use super::deployment::ConfigurationArguments;
use super::loop_selection::LoopSelection;
use super::progress_bar::create_progress_bar;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use quorumloop_client::times::{Direction, TimeZone, TypedTime, format_timestamp, parse_time_zone};
use quorumloop_configuration::{Configuration, NodeKind};
use quorumloop_controller::{Column, Registry};
use quorumloop_history::{Export, ExportSummary, ExportedLoop, OutputColumn, OutputFormat, Rate, SamplesRequest};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, REPLICA_COUNT, Time};
use std::io::{ErrorKind, Write, stderr, stdout};
use std::ops::Range;
use std::process::ExitCode;

/// Newer samples may not have reached the history of every replica, and would show as a gap.
const SETTLING_DURATION: Time = 1_000_000_000;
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
    fn compute_interval(&self, now: Time) -> Result<Range<Time>> {
        let zone = self.time_zone.clone().unwrap_or(TimeZone::UTC);
        let parse_option = |name: &str, time: &Option<TypedTime>, base, direction| {
            let result = time.as_ref().map(|time| time.resolve_time(Some(&zone), base, direction)).transpose();
            result.with_context(|| name.to_owned())
        };
        let start = parse_option("--from", &self.from, now, Direction::Past)?;
        let (base, direction) = start.map_or((now, Direction::Past), |start| (start, Direction::Future));
        let requested_end = parse_option("--to", &self.to, base, direction)?;
        let end = requested_end.unwrap_or(Time::MAX).min(now - SETTLING_DURATION);
        let duration = self.last.to_duration(jiff::SpanRelativeTo::days_are_24_hours());
        let duration = duration.ok().and_then(|duration| Time::try_from(duration.as_nanos()).ok()).filter(|&it| it > 0);
        let duration = duration
            .with_context(|| format!("--last is {:#}, expected a positive duration in days or less", self.last))?;
        let start = start.unwrap_or(end - duration).max(0);
        ensure!(
            start < end,
            "the range starts at {} and ends at {}: expected a start in the past, before the end",
            format_timestamp(start),
            format_timestamp(end)
        );
        Ok(start..end)
    }

    fn select_loops(&self, configuration: &Configuration) -> Result<Vec<ExportedLoop>> {
        let (mut loops, cluster) = (self.selection.select_loops(configuration)?, &configuration.cluster);
        loops.extend(&self.removed_loops);
        loops.extend(loops.is_empty().then(|| configuration.get_loops()).into_iter().flatten());
        let replica_nodes = configuration.nodes.iter().filter(|node| node.kind == NodeKind::Replica);
        let all_replicas =
            Some(Vec::from_iter(replica_nodes.map(|node| node.id))).filter(|ids| ids.len() == REPLICA_COUNT);
        let describe_loop = |loop_id: LoopId| {
            let replicas = cluster.find_shard(loop_id).map(|shard| shard.replicas.clone()).or(all_replicas.clone());
            let replicas = replicas.with_context(|| {
                format!("the file no longer says which replicas ran loop {loop_id}: give --config a former version")
            })?;
            let name = cluster.get_sites().find_name(loop_id).map_or(loop_id.to_string(), |name| name.to_string());
            Ok(ExportedLoop { loop_id, name, replicas })
        };
        loops.into_iter().map(describe_loop).collect()
    }

    fn select_columns(&self, configuration: &Configuration) -> Result<Vec<OutputColumn>> {
        let (program, settings) = (&configuration.cluster.program, &configuration.telemetry);
        let (rate_hz, stored_rate_hz) = (self.rate_hz, settings.rate_hz);
        ensure!(
            stored_rate_hz.is_multiple_of(rate_hz),
            "--rate-hz is {rate_hz}, expected a divisor of telemetry.rate_hz, which is {stored_rate_hz}"
        );
        let describe_columns = |columns: Vec<Column>| {
            Vec::from_iter(columns.into_iter().map(|column| OutputColumn {
                name: program.describe_column(column).0,
                is_measured: matches!(column, Column::Channel(_)),
            }))
        };
        let all = describe_columns(program.list_columns());
        let stored = if rate_hz > 1 { describe_columns(settings.list_fast_columns(program)?) } else { all.clone() };
        let join_names = |columns: &[OutputColumn]| Vec::from_iter(columns.iter().map(|it| &*it.name)).join(", ");
        let find_column = |(index, name): (usize, &String)| match stored.iter().find(|column| column.name == *name) {
            _ if self.channels[..index].contains(name) => bail!("--channels has {name:?} twice"),
            Some(column) => Ok(column.clone()),
            None if all.iter().any(|column| column.name == *name) => bail!(
                "the history has {name} only at 1 Hz: use that rate, or add it to telemetry.fast_channels, which are: {}",
                join_names(&stored)
            ),
            None => bail!("the channel {name:?} is unknown, expected one of: {}", join_names(&all)),
        };
        if self.channels.is_empty() {
            Ok(stored.clone())
        } else {
            self.channels.iter().enumerate().map(find_column).collect()
        }
    }
}

fn print_summary(summary: &ExportSummary, configuration: &Configuration, rate_hz: u32) {
    let ExportSummary { sample_count, gap_count, time_unknown_count, has_uncertain_gaps, .. } = *summary;
    let notes = [
        (has_uncertain_gaps, "Only 2 replicas answered, so a gap may be one that the others could fill.".into()),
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
    let configuration = &Configuration::read_file(&arguments.configuration.path, registry)?;
    let export = Export {
        loops: arguments.select_loops(configuration)?,
        columns: arguments.select_columns(configuration)?,
        rate: Rate { rate_hz: arguments.rate_hz, interval_s: arguments.interval_s },
        interval: arguments.compute_interval(read_system_clock().now)?,
        format: if arguments.json { OutputFormat::JsonLines } else { OutputFormat::Csv },
        period_ns: configuration.cluster.settings.timing.period_ns,
    };
    let send_request = |node_id, request: &SamplesRequest| request.send_to(configuration, node_id);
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
    result.context("the export is incomplete")?;
    Ok(ExitCode::from(u8::from(summary.has_uncertain_gaps)))
}
