//! The operator's side of dispatch. An outcome needs matching responses from at least 2 replicas.

use super::{LastCommandRequest, SignedCommand, read_latest_activation, read_period};
use crate::management::send_requests;
use crate::{Configuration, NodeConfiguration};
use anyhow::{Context, Result};
use quorumloop_controller::Command;
use quorumloop_wire::Period;
use std::ops::Range;
use std::time::Duration;

const QUORUM: usize = 2;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Each `replies` has one line per replica that did not accept the command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Two replicas report that the step of this period was the first with the command.
    InEffect { period: Period },
    /// At least 3 replicas refused it, and none accepted it.
    Refused { replies: Vec<String> },
    /// No 2 replicas reported it in effect. It may be in effect if replicas did not answer, or it was superseded.
    Unconfirmed { replies: Vec<String> },
}

/// Sends `signed` to the replicas of its loop, and waits for the outcome.
pub fn dispatch_command(configuration: &Configuration, signed: &SignedCommand) -> Result<Outcome> {
    let loop_id = signed.loop_id;
    let shard = configuration.cluster.find_shard(loop_id).with_context(|| {
        let loop_count = configuration.cluster.get_loop_count();
        format!("loop {loop_id} is not in {}: expected below {loop_count}", configuration.path.display())
    })?;
    let command = Command::decode(&signed.frame).context("the command has no values")?;
    let replicas: Vec<_> = shard.replicas.iter().map(|&id| configuration.get_node(id)).collect();

    let responses = send_requests(configuration, &replicas, signed, REQUEST_TIMEOUT);
    let refusal_count = responses.iter().filter(|response| matches!(response, Ok(Some(_)))).count();
    let replies = replicas.iter().zip(&responses).filter_map(|(replica, response)| match response {
        Ok(None) => None,
        Ok(Some(reason)) => Some(format!("{} refused: {}", replica.name, reason.escape_debug())),
        Err(error) => Some(format!("{} did not answer: {}", replica.name, format!("{error:#}").escape_debug())),
    });
    let replies: Vec<_> = replies.collect();
    // Even one acceptance is worth waiting for, because a faulty replica can refuse a command and then offer it.
    let is_accepted = replies.len() < replicas.len();
    if !is_accepted && refusal_count >= replicas.len() - 1 {
        return Ok(Outcome::Refused { replies });
    }
    if !is_accepted || command.activation_period > read_latest_activation(configuration) {
        return Ok(Outcome::Unconfirmed { replies });
    }
    // A replica that timed out would delay every poll.
    let responsive: Vec<_> =
        replicas.iter().zip(&responses).filter(|(_, response)| response.is_ok()).map(|(&replica, _)| replica).collect();
    let effect_period = wait_for_effect(configuration, &responsive, signed, command.get_entry_periods());
    Ok(effect_period.map_or(Outcome::Unconfirmed { replies }, |period| Outcome::InEffect { period }))
}

fn wait_for_effect(
    configuration: &Configuration,
    replicas: &[&NodeConfiguration],
    signed: &SignedCommand,
    entry_periods: Range<Period>,
) -> Option<Period> {
    let request = LastCommandRequest { loop_id: signed.loop_id };
    loop {
        std::thread::sleep(POLL_INTERVAL);
        let period = read_period(configuration);
        if period < entry_periods.start {
            continue;
        }
        let responses = send_requests(configuration, replicas, &request, REQUEST_TIMEOUT);
        let reports = responses.into_iter().flatten().flatten().filter(|last| last.frame == signed.frame);
        let effect_period = find_agreed_period(&reports.map(|last| last.effect_period).collect::<Vec<_>>());
        if effect_period.is_some() || period > entry_periods.end {
            return effect_period;
        }
    }
}

fn find_agreed_period(periods: &[Period]) -> Option<Period> {
    periods.iter().copied().find(|period| periods.iter().filter(|&other| other == period).count() >= QUORUM)
}
