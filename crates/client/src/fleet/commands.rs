//! Sends a command to each site of a fleet, and classifies what became of it.

use super::status::format_group;
use super::{CommonStart, Member, Probe, probe_site};
use crate::dispatch::{DispatchResult, Outcome};
use crate::status::write_table;
use anyhow::Result;
use quorumloop_configuration::Configuration;
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, Period, SecretKey, Time};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteOutcome {
    /// It may be in force. That includes an unreachable site, which an earlier run of the same command may have reached.
    Unknown,
    /// On at least one loop it is not in force and never will be. The others have confirmed it.
    Refused,
    /// Every loop has it, and has saved it.
    Confirmed,
}

#[derive(Debug, Serialize)]
pub struct LoopResult {
    #[serde(rename = "loop")]
    pub loop_id: LoopId,
    pub name: String,
    #[serde(flatten)]
    pub result: DispatchResult,
}

/// What one attempt has achieved on a site that answers.
#[derive(Debug, Default)]
pub struct Delivery {
    pub loops: Vec<LoopResult>,
    /// Says why further loops of the site have not got the command.
    pub omissions: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct SiteResult {
    pub name: String,
    pub outcome: SiteOutcome,
    pub cause: Option<String>,
    /// Empty if nothing was sent.
    pub loops: Vec<LoopResult>,
}

#[derive(Debug, Serialize)]
pub struct FleetResults {
    pub is_confirmed: bool,
    pub sites: Vec<SiteResult>,
}

/// A site of a fleet that has answered, and is about to get a command.
pub struct Recipient<'a> {
    pub member: &'a Member,
    pub configuration: &'a Configuration,
    pub key: &'a SecretKey,
    pub loops: &'a [LoopId],
    /// With `--retry-until`, when this command was issued.
    pub issued_at: Option<Time>,
    pub probe: Probe,
    pub start: &'a CommonStart,
}

impl Recipient<'_> {
    /// See [`CommonStart::wait_for_start`].
    pub fn wait_for_start(&self, delay: Duration) -> Time {
        self.start.wait_for_start(self.member, self.probe.duration, self.configuration.get_period(), delay)
    }
}

/// Calls `deliver` once the site answers, or returns why it has not by `retry_until`. A command is repeated only for loops to which
/// nothing was sent, so it takes effect at most once. A trip is repeated for each loop until that has saved or refused it, and `deliver` gets
/// the loops that it must omit. An error of `deliver` must mean that nothing was sent. `note_retry` is called before each wait.
pub fn deliver_to_site(
    configuration: &Configuration,
    retry_until: Option<Time>,
    deliver: impl Fn(Probe, &[LoopResult]) -> Result<Delivery>,
    note_retry: impl Fn(),
) -> Result<Result<Delivery, String>> {
    let attempt_delivery = |finished: &[LoopResult]| match probe_site(configuration)? {
        Ok(probe) => deliver(probe, finished).map(Ok),
        Err(obstacle) => Ok(Err(obstacle)),
    };
    repeat_delivery(attempt_delivery, || wait_for_retry(retry_until, &note_retry))
}

/// Calls `note_retry` and waits, or returns false if the next attempt would be after `retry_until`.
pub fn wait_for_retry(retry_until: Option<Time>, note_retry: impl Fn()) -> bool {
    let has_time = Some(read_system_clock().now + RETRY_INTERVAL.as_nanos() as Time) <= retry_until;
    if has_time {
        note_retry();
        std::thread::sleep(RETRY_INTERVAL);
    }
    has_time
}

/// `wait_for_retry` returns false once the time for retries is over.
fn repeat_delivery(
    attempt_delivery: impl Fn(&[LoopResult]) -> Result<Result<Delivery, String>>,
    wait_for_retry: impl Fn() -> bool,
) -> Result<Result<Delivery, String>> {
    let is_unsent = |it: &LoopResult| matches!(it.result.outcome, Outcome::Unreachable { .. });
    let is_open_trip =
        |it: &LoopResult| it.result.is_trip && classify_outcome(&it.result.outcome).0 == SiteOutcome::Unknown;
    // `last_delivery` has the loops that are not finished.
    let (mut finished, mut last_delivery) = (Vec::new(), None::<Delivery>);
    loop {
        let (is_repeated, obstacle) = match attempt_delivery(&finished) {
            Ok(Ok(Delivery { loops, omissions })) => {
                let (loops, ended): (Vec<_>, _) = loops.into_iter().partition(|it| is_unsent(it) || is_open_trip(it));
                finished.extend(ended);
                (!last_delivery.insert(Delivery { loops, omissions }).loops.is_empty(), String::new())
            }
            Ok(Err(obstacle)) => (true, obstacle),
            // An earlier attempt may have been sent.
            Err(_) if !finished.is_empty() || last_delivery.iter().flat_map(|it| &it.loops).any(is_open_trip) => {
                (true, String::new())
            }
            Err(error) => return Err(error),
        };
        if !is_repeated || !wait_for_retry() {
            let Some(mut delivery) = last_delivery else { return Ok(Err(obstacle)) };
            delivery.loops.append(&mut finished);
            delivery.loops.sort_by_key(|it| it.loop_id);
            return Ok(Ok(delivery));
        }
    }
}

fn classify_outcome(outcome: &Outcome) -> (SiteOutcome, String) {
    let (site_outcome, text, replies): (_, _, &[_]) = match outcome {
        Outcome::InEffect { .. } | Outcome::Scheduled { .. } => (SiteOutcome::Confirmed, "", &[]),
        Outcome::Refused { replies } => (SiteOutcome::Refused, "refused", replies),
        Outcome::Expired => (SiteOutcome::Refused, "expired before it took effect", &[]),
        Outcome::Cancelled => (SiteOutcome::Refused, "cancelled before it took effect", &[]),
        Outcome::Unsaved { replies, .. } => (SiteOutcome::Unknown, "in force, but not saved", replies),
        Outcome::Pending { replies } => (SiteOutcome::Unknown, "still pending", replies),
        Outcome::Unreachable { replies } => (SiteOutcome::Unknown, "unreachable, so nothing was sent", replies),
        Outcome::Unconfirmed { replies } => (SiteOutcome::Unknown, "not confirmed", replies),
    };
    (site_outcome, replies.first().map_or(text.into(), |reply| format!("{text}: {reply}")))
}

impl SiteResult {
    /// `result` is that of [`deliver_to_site`].
    pub fn new(name: String, result: Result<Result<Delivery, String>>) -> Self {
        let (outcome, cause, loops) = match result {
            Err(error) => (SiteOutcome::Refused, format!("{error:#}"), Vec::new()),
            Ok(Err(obstacle)) => (
                SiteOutcome::Unknown,
                classify_outcome(&Outcome::Unreachable { replies: vec![obstacle] }).1,
                Vec::new(),
            ),
            Ok(Ok(Delivery { loops, omissions })) => {
                let outcomes =
                    loops.iter().map(|it| match (classify_outcome(&it.result.outcome), it.result.has_equal_command) {
                        ((_, cause), true) => (SiteOutcome::Unknown, format!("it already has these values; {cause}")),
                        (classification, false) => classification,
                    });
                let omissions = omissions.into_iter().map(|omission| (SiteOutcome::Refused, omission));
                let (outcome, cause) =
                    outcomes.chain(omissions).min().unwrap_or((SiteOutcome::Confirmed, String::new()));
                let cause = match loops.iter().filter(|it| it.result.outcome.is_confirmed()).count() {
                    0 => cause,
                    count => format!("only {count} loops have confirmed it; {cause}"),
                };
                (outcome, cause, loops)
            }
        };
        Self { name, outcome, cause: (outcome != SiteOutcome::Confirmed).then_some(cause), loops }
    }
}

impl FleetResults {
    pub fn new(sites: Vec<SiteResult>) -> Self {
        Self { is_confirmed: sites.iter().all(|site| site.outcome == SiteOutcome::Confirmed), sites }
    }

    /// Makes it a failure that a site has started the command after the common period. It keeps the command.
    pub fn require_common_start(&mut self) {
        for site in self.sites.iter_mut().filter(|site| site.outcome == SiteOutcome::Confirmed) {
            let count = site.loops.iter().filter_map(|it| it.result.late_period_count).max();
            site.cause = count.map(|count| format!("it has started {count} periods after the common start"));
            self.is_confirmed &= count.is_none();
        }
    }

    fn list_periods(&self) -> impl Iterator<Item = Period> {
        self.sites.iter().flat_map(|site| &site.loops).filter_map(|it| match it.result.outcome {
            Outcome::InEffect { period } | Outcome::Scheduled { period } => Some(period),
            _ => None,
        })
    }
}

/// Lists each site that has a cause.
impl Display for FleetResults {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let mut failures = Vec::from_iter(self.sites.iter().filter_map(|site| Some((site, site.cause.clone()?))));
        failures.sort_by_key(|(site, _)| site.outcome);
        if !failures.is_empty() {
            let format_row = |(site, cause): (&SiteResult, String)| {
                let outcome = format!("{:?}", site.outcome).to_lowercase();
                let cause = cause.strip_prefix(&format!("{outcome}: ")).unwrap_or(&cause).to_owned();
                [site.name.clone(), outcome, cause]
            };
            let rows = failures.into_iter().map(format_row);
            write_table(formatter, ["SITE", "OUTCOME", "CAUSE"], rows)?;
            writeln!(formatter)?;
        }
        let mut warned_sites = BTreeMap::<_, BTreeSet<_>>::new();
        for site in &self.sites {
            for text in site.loops.iter().flat_map(|it| &it.result.warnings) {
                warned_sites.entry(text).or_default().insert(&*site.name);
            }
        }
        for (text, names) in warned_sites {
            format_group("warned", names.into_iter())
                .iter()
                .try_for_each(|sites| writeln!(formatter, "{sites}: {text}."))?;
        }
        let list_names =
            |outcome| self.sites.iter().filter(move |site| site.outcome == outcome).map(|site| &*site.name);
        write!(formatter, "{} confirmed", list_names(SiteOutcome::Confirmed).count())?;
        match self.list_periods().min().zip(self.list_periods().max()) {
            Some((first, last)) if first == last => write!(formatter, " for period {first}")?,
            Some((first, last)) => write!(formatter, " for periods {first} to {last}")?,
            None => {}
        }
        let groups = [("refused", SiteOutcome::Refused), ("unknown", SiteOutcome::Unknown)];
        let mut groups = groups.into_iter().filter_map(|(label, outcome)| format_group(label, list_names(outcome)));
        groups.try_for_each(|group| write!(formatter, ", {group}"))?;
        write!(formatter, ".")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_names_its_outcome_once_and_keeps_the_remedy_of_a_long_cause() {
        let cause = Some(format!("refused: {}; run `apply`", "x".repeat(1000)));
        let site = SiteResult { name: "a".into(), outcome: SiteOutcome::Refused, cause, loops: Vec::new() };
        let text = FleetResults::new(vec![site]).to_string();
        let row = text.lines().nth(1).unwrap();
        assert!(row.starts_with("a     refused  xxx") && row.ends_with("; run `apply`") && row.len() < 500, "{row}");
    }

    #[test]
    fn only_a_trip_is_repeated_after_it_was_sent_and_only_on_the_loops_that_have_not_saved_it() {
        for (is_trip, expected_counts) in [(true, [1, 3]), (false, [1, 1])] {
            let counts = [0; 2].map(std::cell::Cell::new);
            let attempt_delivery = |finished: &[LoopResult]| {
                let send_request = |loop_id: LoopId| {
                    let outcome = match (loop_id, counts[loop_id as usize].replace(counts[loop_id as usize].get() + 1))
                    {
                        (1, 0) => Outcome::Unconfirmed { replies: Vec::new() },
                        (1, 1) => Outcome::Unsaved { period: 7, replies: Vec::new() },
                        _ => Outcome::InEffect { period: 7 },
                    };
                    LoopResult { loop_id, name: String::new(), result: DispatchResult { is_trip, ..outcome.into() } }
                };
                let loops = (0..2).filter(|&id| finished.iter().all(|it| it.loop_id != id)).map(send_request).collect();
                Ok(Ok(Delivery { loops, omissions: Vec::new() }))
            };
            let result = SiteResult::new("a".into(), repeat_delivery(attempt_delivery, || true));
            assert_eq!((result.outcome == SiteOutcome::Confirmed, result.loops.len()), (is_trip, 2));
            assert_eq!(counts.map(std::cell::Cell::into_inner), expected_counts);
        }
    }

    #[test]
    fn a_site_that_has_started_after_the_common_period_is_listed_and_fails_the_command() {
        let create_site = |(name, period, late_period_count): (&str, _, _)| {
            let result = DispatchResult { late_period_count, ..Outcome::InEffect { period }.into() };
            let loops = vec![LoopResult { loop_id: 0, name: String::new(), result }];
            SiteResult::new(name.into(), Ok(Ok(Delivery { loops, omissions: Vec::new() })))
        };
        let mut results = FleetResults::new([("a", 7, None), ("b", 9, Some(2))].map(create_site).into());
        results.require_common_start();
        let text = results.to_string();
        assert!(!results.is_confirmed && results.sites[0].cause.is_none(), "{text}");
        assert!(text.contains("b     confirmed  it has started 2 periods after the common start"), "{text}");
    }

    #[test]
    fn a_site_is_confirmed_only_if_all_its_loops_are_and_refused_only_if_none_is_uncertain() {
        let (confirmed, replies) = (Outcome::InEffect { period: 7 }, vec!["cause".to_owned()]);
        for (other, omissions, expected) in [
            (Outcome::Scheduled { period: 7 }, vec![], SiteOutcome::Confirmed),
            (confirmed.clone(), replies.clone(), SiteOutcome::Refused),
            (Outcome::Expired, vec![], SiteOutcome::Refused),
            (Outcome::Unsaved { period: 7, replies: replies.clone() }, replies.clone(), SiteOutcome::Unknown),
            (Outcome::Pending { replies: replies.clone() }, vec![], SiteOutcome::Unknown),
            (Outcome::Unconfirmed { replies: replies.clone() }, vec![], SiteOutcome::Unknown),
        ] {
            let create_result =
                |outcome| LoopResult { loop_id: 0, name: String::new(), result: DispatchResult::from(outcome) };
            let loops = [confirmed.clone(), other].map(create_result).into();
            let result = SiteResult::new("a".into(), Ok(Ok(Delivery { loops, omissions })));
            assert_eq!((result.outcome, result.cause.is_none()), (expected, expected == SiteOutcome::Confirmed));
        }
    }
}
