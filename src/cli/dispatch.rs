//! The command `dispatch`.

use super::deployment::OperatorArguments;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use quorumloop_controller::{Command, CommandField, CommandIssue, CommandValues, Description, Registry};
use quorumloop_engine::Timing;
use quorumloop_operations::Configuration;
use quorumloop_operations::dispatch::{LoopClocks, Outcome, SignedCommand, describe_loops, dispatch_commands};
use quorumloop_wire::{LoopId, Period, SecretKey, Time};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;

/// A replica must have the command before the period of its activation starts.
const DELAY_PERIODS_MIN: Period = 4;
const RETRY_DELAYS_MS: [u32; 4] = [1000, 2000, 4000, 8000];
/// Above the error with which the replicas' answers give their time.
const CLOCK_TOLERANCE: Time = 100_000_000;

type Assignment = (String, f32);

#[derive(Args)]
#[group(required = true, multiple = true)]
struct Targets {
    /// The loops to command, each as SITE/INDEX or as its number
    #[arg(long = "loop", value_name = "LOOP,...", value_delimiter = ',')]
    loops: Vec<String>,
    /// Command every loop of these sites
    #[arg(long = "site", value_name = "NAME,...", value_delimiter = ',')]
    sites: Vec<String>,
    /// Command every loop
    #[arg(long, conflicts_with_all = ["loops", "sites"])]
    all: bool,
}

#[derive(Args)]
pub struct DispatchArguments {
    /// A value for each of the controller's command fields
    #[arg(value_name = "FIELD=VALUE", value_parser = parse_assignment)]
    values: Vec<Assignment>,
    #[command(flatten)]
    targets: Targets,
    /// From now until the activation; at least 4 periods
    #[arg(long, default_value_t = 250, conflicts_with = "activation_period")]
    delay_ms: u32,
    /// The activation as a period number
    #[arg(long, value_name = "K")]
    activation_period: Option<Period>,
    /// From the activation until the expiry [default: no expiry]
    #[arg(long)]
    duration_ms: Option<u64>,
    /// The values after the expiry [default: the previous command]
    #[arg(long, value_name = "FIELD=VALUE,...", value_parser = parse_assignment, value_delimiter = ',', requires = "duration_ms")]
    fallback: Option<Vec<Assignment>>,
    /// Must exceed that of the loop's last command [default: the activation time in microseconds]
    #[arg(long)]
    sequence: Option<u64>,
    #[command(flatten)]
    operator: OperatorArguments,
}

fn parse_assignment(text: &str) -> Result<Assignment> {
    let (name, value) = text.split_once('=').context("expected FIELD=VALUE")?;
    Ok((name.into(), value.parse()?))
}

/// Returns the values in the order of `fields`. The replicas check their ranges.
fn order_values(assignments: &[Assignment], fields: &[CommandField]) -> Result<CommandValues> {
    let names: Vec<_> = fields.iter().map(|field| field.name.as_str()).collect();
    if let Some((name, _)) = assignments.iter().find(|(name, _)| !names.contains(&name.as_str())) {
        bail!("the field {name:?} is unknown, expected one of: {}", names.join(", "));
    }
    let find_value = |&name: &&str| match assignments.iter().filter(|(key, _)| key == name).collect::<Vec<_>>()[..] {
        [&(_, value)] => Ok(value),
        _ => bail!("expected exactly one value for {name}; the fields are: {}", names.join(", ")),
    };
    names.iter().map(find_value).collect()
}

impl DispatchArguments {
    /// Returns the addressed loops in ascending order.
    fn select_loops(&self, configuration: &Configuration) -> Result<Vec<LoopId>> {
        let Targets { loops, sites, all } = &self.targets;
        let mut selected = loops.iter().map(|text| configuration.find_loop(text)).collect::<Result<BTreeSet<_>>>()?;
        for name in sites {
            let site = configuration.sites.iter().find(|site| site.name == *name || site.id == *name);
            let site = site.with_context(|| format!("the site {name:?} is not in {}", configuration.path.display()))?;
            selected.extend(site.loops.clone());
        }
        selected.extend((0..configuration.cluster.get_loop_count()).filter(|_| *all));
        Ok(selected.into_iter().collect())
    }

    /// Returns the command with its periods counted from the activation.
    fn create_template(&self, configuration: &Configuration) -> Result<Command> {
        let (program, timing) = (&configuration.cluster.program, configuration.cluster.settings.timing);
        let Description { name, command_fields: fields, .. } = program.get_description();
        ensure!(!fields.is_empty(), "controller {name:?} declares no command fields");
        let fallback = self.fallback.as_ref().map(|values| order_values(values, fields).context("--fallback"));
        let mut command = Command {
            sequence: 0,
            activation_period: 0,
            expiry_period: self.duration_ms.map_or(Period::MAX, |duration_ms| count_periods(timing, duration_ms)),
            values: order_values(&self.values, fields)?,
            fallback: fallback.transpose()?,
            issue: Some(CommandIssue { has_explicit_sequence: self.sequence.is_some(), ..CommandIssue::default() }),
        };
        if command.remove_latch_expiry(program) {
            eprintln!("These values are latching: they stay in force until the next command, without an expiry.");
        }
        Ok(command)
    }

    /// Returns the command for a loop whose time is `now`.
    fn create_command(&self, template: &Command, timing: Timing, now: Time, delay_ms: u32) -> Command {
        let delay_periods = count_periods(timing, delay_ms.into()).max(DELAY_PERIODS_MIN);
        let activation_period = self.activation_period.unwrap_or(timing.get_period(now) + delay_periods);
        // The phase within the period orders the commands of one activation by the time at which they were issued.
        let activation_time = now.max(timing.get_tick(activation_period) + now % timing.period_ns);
        let mut command = Command {
            sequence: self.sequence.unwrap_or(activation_time as u64 / 1000),
            activation_period,
            expiry_period: activation_period.saturating_add(template.expiry_period),
            ..template.clone()
        };
        command.set_issue_time(now, timing.period_ns);
        command
    }
}

fn count_periods(timing: Timing, time_ms: u64) -> Period {
    time_ms.saturating_mul(1_000_000).div_ceil(timing.period_ns as u64) as Period
}

/// Returns the time of each of `loops`. Loops whose times differ by less than [`CLOCK_TOLERANCE`] get the same one, and
/// so the same activation.
fn read_loop_times(clocks: &LoopClocks, loops: &[LoopId]) -> Vec<Result<Time, Vec<String>>> {
    let mut times: Vec<_> = loops.iter().map(|&loop_id| clocks.read_time(loop_id)).collect();
    let mut known: Vec<_> = times.iter_mut().flatten().collect();
    known.sort_unstable_by_key(|time| Reverse(**time));
    let mut common_time = Time::MAX;
    for time in known {
        common_time = if common_time - *time < CLOCK_TOLERANCE { common_time } else { *time };
        *time = common_time;
    }
    times
}

/// Prints one line for the `loops` that have the same command and outcome, and the replicas' replies.
fn print_outcome(sequence: u64, outcome: &Outcome, loops: &str) {
    let (summary, replies) = match outcome {
        Outcome::InEffect { period } => {
            return println!("Command {sequence} took effect on {loops} in period {period}.");
        }
        Outcome::Unsaved { period, replies } => {
            (format!("is in force since period {period}, but is not saved: a power loss can undo it"), replies)
        }
        Outcome::Refused { replies } => ("was refused".into(), replies),
        Outcome::Unconfirmed { replies } => ("is not confirmed: no 2 replicas reported it in effect".into(), replies),
    };
    print_failure(&format!("Command {sequence} for {loops} {summary}."), replies);
}

fn print_failure(summary: &str, replies: &[String]) {
    eprintln!("{summary}");
    replies.iter().for_each(|reply| eprintln!("  {reply}"));
}

/// What became of the command on each loop.
#[derive(Default)]
struct Results {
    /// By outcome and sequence number.
    sent: BTreeMap<(Outcome, u64), Vec<LoopId>>,
    /// By the replicas' failures.
    unreachable: BTreeMap<Vec<String>, Vec<LoopId>>,
}

impl DispatchArguments {
    /// Sends the command to `loops`. Where it arrives late, it is sent again with each of [`RETRY_DELAYS_MS`].
    fn send_commands(&self, configuration: &Configuration, key: &SecretKey, mut loops: Vec<LoopId>) -> Result<Results> {
        let (template, cluster) = (self.create_template(configuration)?, &configuration.cluster);
        let retry_delays_ms = RETRY_DELAYS_MS.into_iter().filter(|_| self.activation_period.is_none());
        let (mut delays_ms, mut results) =
            ([self.delay_ms].into_iter().chain(retry_delays_ms).peekable(), Results::default());
        while !loops.is_empty()
            && let Some(delay_ms) = delays_ms.next()
        {
            let (clocks, mut commands) = (LoopClocks::read_from_replicas(configuration, &loops)?, Vec::new());
            let times = read_loop_times(&clocks, &loops);
            for (loop_id, time) in loops.drain(..).zip(times) {
                match time {
                    Ok(now) => {
                        commands.push((loop_id, self.create_command(&template, cluster.settings.timing, now, delay_ms)))
                    }
                    Err(replies) => results.unreachable.entry(replies).or_default().push(loop_id),
                }
            }
            let signed = SignedCommand::sign_all(cluster, commands.iter().map(|(id, command)| (*id, command)), key)?;
            for ((loop_id, command), result) in commands.into_iter().zip(dispatch_commands(&clocks, signed)?) {
                if result.is_late && delays_ms.peek().is_some() {
                    loops.push(loop_id);
                } else {
                    results.sent.entry((result.outcome, command.sequence)).or_default().push(loop_id);
                }
            }
        }
        Ok(results)
    }
}

pub fn run_dispatch(arguments: DispatchArguments, registry: &Registry) -> Result<ExitCode> {
    let (configuration, key) = arguments.operator.read_files(registry)?;
    let loops = arguments.select_loops(&configuration)?;
    let Results { sent, unreachable } = arguments.send_commands(&configuration, &key, loops)?;
    let is_saved = unreachable.is_empty() && sent.keys().all(|key| matches!(key.0, Outcome::InEffect { .. }));
    let describe_sorted = |mut loops: Vec<LoopId>| {
        loops.sort_unstable();
        describe_loops(&configuration, &loops)
    };
    sent.into_iter()
        .for_each(|((outcome, sequence), loops)| print_outcome(sequence, &outcome, &describe_sorted(loops)));
    for (replies, loops) in unreachable {
        print_failure(&format!("No replica of {} can be reached.", describe_sorted(loops)), &replies);
    }
    Ok(if is_saved { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
