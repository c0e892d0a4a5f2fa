//! Prints what became of a request on each loop. The exit status tells that whether or not this can be written.

use quorumloop_client::dispatch::{DispatchResult, Outcome, Request, describe_loops};
use quorumloop_configuration::Configuration;
use quorumloop_wire::LoopId;
use serde_json::json;
use std::collections::BTreeMap;
use std::io::{Write, stderr, stdout};

/// `results` are in ascending order of their loops. `json_confirmation` selects JSON, and says whether all went well.
pub fn print_results(
    configuration: &Configuration,
    request: &Request,
    results: &[(LoopId, DispatchResult)],
    errors: &[String],
    json_confirmation: Option<bool>,
) {
    if let Some(is_confirmed) = json_confirmation {
        let create_entry = |(loop_id, result): &(LoopId, DispatchResult)| {
            let mut entry = json!(result);
            (entry["loop"], entry["name"]) = (json!(loop_id), json!(configuration.get_loop_name(*loop_id).to_string()));
            entry
        };
        let loops = Vec::from_iter(results.iter().map(create_entry));
        return print_line(&json!({ "is_confirmed": is_confirmed, "loops": loops, "errors": errors }).to_string());
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    results.iter().for_each(|(loop_id, result)| groups.entry(result).or_default().push(*loop_id));
    for (DispatchResult { outcome, sequence }, loops) in groups {
        let subject = match (request, sequence) {
            (Request::Command(_), Some(sequence)) => &format!("Command {sequence}"),
            (Request::Command(_), None) => "The command",
            (Request::Trip, _) => "The trip",
            (Request::Reset, _) => "The reset",
            (Request::CancelPending, _) => "The cancellation of pending commands",
            (Request::SetTime { .. }, _) => "The new time",
        };
        print_outcome(subject, outcome, &describe_loops(configuration, &loops));
    }
    errors.iter().for_each(|error| print_failure(error, &[]));
}

/// Prints one line for the `loops` that have the same outcome, and the replicas' replies.
fn print_outcome(subject: &str, outcome: &Outcome, loops: &str) {
    let (summary, replies): (_, &[_]) = match outcome {
        Outcome::InEffect { period } => {
            return print_line(&format!("{subject} took effect on {loops} in period {period}."));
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
            ("is not confirmed: no 2 replicas reported its outcome; see `status`", replies)
        }
    };
    print_failure(&format!("{subject} for {loops} {summary}."), replies);
}

fn print_line(line: &str) {
    writeln!(stdout(), "{line}")
        .unwrap_or_else(|error| print_failure(line, &[format!("cannot write to standard output: {error}")]));
}

fn print_failure(summary: &str, replies: &[String]) {
    _ = writeln!(stderr(), "{summary}");
    replies.iter().for_each(|reply| _ = writeln!(stderr(), "  {reply}"));
}
