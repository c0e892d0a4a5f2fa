//! The command `audit`.

use super::deployment::{ConfigurationArguments, find_later_configuration, read_operator_configuration};
use super::dispatch_output::{print_failure, print_line, print_table};
use anyhow::{Context, Result, ensure};
use clap::Args;
use quorumloop_client::audit::{AuditEntry, AuditLog, AuditResult, read_audit_log};
use quorumloop_client::dispatch::describe_loops;
use quorumloop_client::times::{Direction, TimeZone, TypedTime, format_time, format_timestamp, parse_time_zone};
use quorumloop_configuration::Configuration;
use quorumloop_controller::Registry;
use quorumloop_node::read_system_clock;
use quorumloop_wire::Time;
use serde::Serializer;
use serde_json::{Value, json};
use std::io::{BufWriter, Write, stdout};
use std::process::ExitCode;

const SECOND: Time = 1_000_000_000;
const DEFAULT_DURATION: Time = 7 * 86_400 * SECOND;

#[derive(Args)]
pub struct AuditArguments {
    /// The first time, such as 08:00Z or 2027-01-08 [default: 7 days ago]
    #[arg(long, visible_alias = "since", value_name = "TIME")]
    from: Option<TypedTime>,
    /// The last time [default: now]
    #[arg(long, visible_alias = "until", value_name = "TIME")]
    to: Option<TypedTime>,
    /// Of the printed times, and of given ones that name none
    #[arg(long, value_name = "ZONE", value_parser = parse_time_zone, allow_hyphen_values = true, default_value = "UTC")]
    time_zone: TimeZone,
    /// Only what the key of this name has signed
    #[arg(long, value_name = "NAME")]
    key: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    configuration: ConfigurationArguments,
}

fn find_reporter_name<'a>(configuration: &'a Configuration, entry: &AuditEntry) -> Option<&'a str> {
    entry.only_reporter.map(|node_id| &*configuration.get_node(node_id).name)
}

fn describe_result(configuration: &Configuration, entry: &AuditEntry) -> String {
    let text = match &entry.result {
        AuditResult::Unknown => "unknown".into(),
        AuditResult::Received => "received".into(),
        AuditResult::Refused { reason } => format!("refused: {reason}"),
        AuditResult::Failed { reason } => format!("failed: {reason}"),
        AuditResult::Lapsed => "not accepted".into(),
        AuditResult::Pending => "pending".into(),
        AuditResult::Expired => "expired".into(),
        AuditResult::Cancelled => "cancelled".into(),
        AuditResult::InEffect { period } => format!("in effect in period {period}"),
        AuditResult::Applied => "applied".into(),
    };
    find_reporter_name(configuration, entry)
        .map_or(text.clone(), |name| format!("UNVERIFIED, only {name} reports it: {text}"))
}

fn create_json_entry(configuration: &Configuration, entry: &AuditEntry) -> Value {
    let sites = configuration.cluster.get_sites();
    let names = Vec::from_iter(entry.list_loops().map(|loop_id| sites.find_name(loop_id).map(|name| name.to_string())));
    let mut value = json!(entry.result);
    for (name, field) in [
        ("time", json!(format_timestamp(entry.time))),
        ("key", json!(Some(&entry.key).filter(|key| !key.is_empty()))),
        ("action", json!(entry.action)),
        ("loops", json!(Vec::from_iter(entry.list_loops()))),
        ("names", json!(names)),
        ("only_reporter", json!(find_reporter_name(configuration, entry))),
    ] {
        value[name] = field;
    }
    value
}

/// Only one entry at a time has its loops' names in memory.
fn print_json_log(configuration: &Configuration, log: &AuditLog, start: Time) -> Result<()> {
    let mut output = BufWriter::new(stdout().lock());
    write!(output, r#"{{"entries":"#)?;
    let entries = log.entries.iter().map(|entry| create_json_entry(configuration, entry));
    serde_json::Serializer::new(&mut output).collect_seq(entries)?;
    let (errors, from) = (json!(log.failures), json!(format_timestamp(start)));
    writeln!(output, r#","errors":{errors},"from":{from},"is_complete":{}}}"#, log.is_complete)?;
    Ok(output.flush()?)
}

pub fn print_audit_log(arguments: AuditArguments, registry: &Registry) -> Result<ExitCode> {
    let file = read_operator_configuration(&arguments.configuration.path, registry)?;
    // An earlier file lacks the loops and the members that were added since.
    let configuration = &find_later_configuration(&file, registry)?.unwrap_or(file);
    let (zone, now) = (&arguments.time_zone, read_system_clock().now);
    let start = arguments.from.as_ref().map(|time| time.resolve_time(Some(zone), now, Direction::Past));
    let start = start.transpose().context("--from")?;
    // A time of day in --to is the first one from --from on.
    let (reference, direction) = start.map_or((now, Direction::Past), |start| (start - 1, Direction::Future));
    let resolve_end = |time: &TypedTime| {
        anyhow::Ok(time.resolve_time(Some(zone), reference, direction)?.saturating_add(time.clock.resolution))
    };
    let end = arguments.to.as_ref().map(resolve_end).transpose().context("--to")?;
    ensure!(start.zip(end).is_none_or(|(start, end)| start < end), "--to is before --from");
    let start = start.unwrap_or(end.unwrap_or(now) / SECOND * SECOND - DEFAULT_DURATION);
    let mut log = read_audit_log(configuration, start..end.unwrap_or(Time::MAX));
    log.entries.retain(|entry| arguments.key.as_ref().is_none_or(|key| *key == entry.key));
    if arguments.json {
        print_json_log(configuration, &log, start).context("cannot write to standard output")?;
    } else {
        let create_row = |entry: &AuditEntry| {
            vec![
                format_time(entry.time - entry.time % SECOND, zone),
                if entry.key.is_empty() { "(file)".into() } else { entry.key.clone() },
                if entry.loops.is_empty() {
                    "-".into()
                } else {
                    describe_loops(configuration, &Vec::from_iter(entry.list_loops()))
                },
                entry.action.clone(),
                describe_result(configuration, entry),
            ]
        };
        print_table(&["TIME", "KEY", "LOOPS", "ACTION", "RESULT"], log.entries.iter().map(create_row));
        print_line(&format!("{} entries since {}.", log.entries.len(), format_time(start, zone)));
        if !log.failures.is_empty() {
            let consequence = if log.is_complete { "the others suffice" } else { "entries may be missing" };
            print_failure(&format!("Not every node's log can be read; {consequence}."), &log.failures);
        }
    }
    Ok(if log.is_complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
