//! Prints what became of a request on each loop. The exit status tells that whether or not this can be written.

use quorumloop_client::dispatch::{DispatchResult, Outcome, Request, describe_loops};
use quorumloop_configuration::Configuration;
use quorumloop_wire::LoopId;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{Write, stderr, stdout};

/// A longer cell shifts the rest of its row.
const COLUMN_WIDTH_MAX: usize = 80;

/// Returns what the output calls `request`, unless it has a sequence number.
pub fn describe_request(request: &Request) -> &'static str {
    match request {
        Request::Command(_) => "The command",
        Request::Trip => "The trip",
        Request::Reset => "The reset",
        Request::CancelPending => "The cancellation of pending commands",
        Request::SetTime { .. } => "The new time",
        Request::LoadSchedule { .. } => "The schedule",
        Request::Switch { .. } | Request::KeepProgram { .. } => "The change",
        Request::ClearSchedule => "The removal of the schedule",
    }
}

pub fn create_json_results(
    reports: &[(&Configuration, Vec<(LoopId, DispatchResult)>)],
    errors: &[String],
    is_confirmed: bool,
) -> Value {
    let mut loops = Vec::new();
    for (configuration, results) in reports {
        loops.extend(results.iter().map(|(loop_id, result)| {
            let mut entry = json!(result);
            (entry["loop"], entry["name"]) = (json!(loop_id), json!(configuration.get_loop_name(*loop_id).to_string()));
            entry
        }));
    }
    loops.sort_by_key(|entry| entry["loop"].as_u64());
    json!({ "is_confirmed": is_confirmed, "loops": loops, "errors": errors })
}

/// Each of `reports` has the results of the loops that run one configuration, in ascending order. `json_confirmation` selects JSON,
/// and says whether all went well.
pub fn print_results(
    reports: &[(&Configuration, Vec<(LoopId, DispatchResult)>)],
    subject: &str,
    errors: &[String],
    json_confirmation: Option<bool>,
) {
    if let Some(is_confirmed) = json_confirmation {
        return print_line(&create_json_results(reports, errors, is_confirmed).to_string());
    }
    for (configuration, results) in reports {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        results.iter().for_each(|(loop_id, result)| groups.entry(result).or_default().push(*loop_id));
        for (DispatchResult { outcome, sequence, .. }, loops) in groups {
            let subject = &sequence.map_or(subject.into(), |sequence| format!("Command {sequence}"));
            print_outcome(subject, outcome, &describe_loops(configuration, &loops));
        }
    }
    errors.iter().for_each(|error| print_failure(error, &[]));
}

/// Prints one line for the `loops` that have the same outcome, and the replicas' replies.
fn print_outcome(subject: &str, outcome: &Outcome, loops: &str) {
    let (summary, replies): (_, &[_]) = match outcome {
        Outcome::InEffect { period } => {
            return print_line(&format!("{subject} took effect on {loops} in period {period}."));
        }
        Outcome::Scheduled { period } => {
            return print_line(&format!("{subject} is saved on {loops}, and takes effect in period {period}."));
        }
        Outcome::Unreachable { replies } => {
            return print_failure(
                &format!("No 2 replicas of {loops} can be reached and agree, so nothing was sent."),
                replies,
            );
        }
        Outcome::Unsaved { period, replies } => {
            (&*format!("is in force since period {period}, but is not saved: a power loss can undo it"), replies)
        }
        Outcome::Pending { replies } => {
            ("is still pending: it takes effect once the loop runs and knows its time, unless it is cancelled", replies)
        }
        Outcome::Expired => {
            ("expired before any step got its values; only its fallback, if it has one, took effect", &[])
        }
        Outcome::Cancelled => {
            ("was cancelled before it took effect: by a trip, another command or a new operator key", &[])
        }
        Outcome::Refused { replies } => ("was refused", replies),
        Outcome::Unconfirmed { replies } => {
            ("is not confirmed: too few replicas have reported or saved its outcome; see `status`", replies)
        }
    };
    print_failure(&format!("{subject} for {loops} {summary}."), replies);
}

/// Aligns the columns. Control characters, which a faulty replica could send, are escaped.
pub fn format_table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let escape_letter =
        |letter: char| if letter.is_control() { letter.escape_debug().to_string() } else { letter.into() };
    let rows = [header.iter().map(|&name| name.into()).collect()].into_iter().chain(rows);
    let rows = Vec::from_iter(
        rows.map(|row| Vec::from_iter(row.iter().map(|cell| String::from_iter(cell.chars().map(escape_letter))))),
    );
    let get_width =
        |column: usize| rows.iter().map(|row| row[column].len()).filter(|&width| width <= COLUMN_WIDTH_MAX).max();
    let widths = Vec::from_iter((0..header.len()).map(|column| get_width(column).unwrap_or(0)));
    let format_row = |row: &Vec<String>| {
        let cells = row.iter().zip(widths.iter().chain([&0])).map(|(cell, &width)| format!("{cell:width$}  "));
        String::from_iter(cells).trim_end().to_owned()
    };
    Vec::from_iter(rows.iter().map(format_row)).join("\n")
}

pub fn print_table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) {
    print_line(&format_table(header, rows));
}

pub fn print_line(line: &str) {
    writeln!(stdout(), "{line}")
        .unwrap_or_else(|error| print_failure(line, &[format!("cannot write to standard output: {error}")]));
}

pub fn print_failure(summary: &str, replies: &[String]) {
    _ = writeln!(stderr(), "{summary}");
    replies.iter().for_each(|reply| _ = writeln!(stderr(), "  {reply}"));
}
