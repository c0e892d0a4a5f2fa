//! The command `dispatch`.

use super::deployment::OperatorArguments;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use quorumloop_client::dispatch::{
    LoopClocks, Outcome, RunningController, SignedCommand, describe_loops, stream_command_results,
};
use quorumloop_configuration::{Configuration, Site};
use quorumloop_controller::{Command, CommandIssue, CommandValues, Registry};
use quorumloop_engine::{Cluster, Timing};
use quorumloop_wire::{LoopId, Period, SecretKey, Time};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Write, stderr, stdout};
use std::process::ExitCode;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::{Builder, Scope};
use std::time::Instant;

/// A replica must have the command before the period of its activation starts.
const DELAY_PERIODS_MIN: Period = 4;
const DEFAULT_DELAY_MS: u32 = 250;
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
    #[arg(long, default_value_t = DEFAULT_DELAY_MS, conflicts_with = "activation_period")]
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
    /// Must exceed those of the loop's earlier commands [default: the activation time in microseconds]
    #[arg(long)]
    sequence: Option<u64>,
    #[command(flatten)]
    operator: OperatorArguments,
}

fn parse_assignment(text: &str) -> Result<Assignment> {
    let (name, value) = text.split_once('=').context("expected FIELD=VALUE")?;
    Ok((name.into(), value.parse()?))
}

/// Returns the values in the order of `names`. The replicas check their ranges.
fn order_values(assignments: &[Assignment], names: &[String]) -> Result<CommandValues> {
    if let Some((name, _)) = assignments.iter().find(|(name, _)| !names.contains(name)) {
        bail!("the field {name:?} is unknown, expected one of: {}", names.join(", "));
    }
    let find_value = |name: &String| match assignments.iter().filter(|(key, _)| key == name).collect::<Vec<_>>()[..] {
        [&(_, value)] => Ok(value),
        _ => bail!("expected exactly one value for {name}; the fields are: {}", names.join(", ")),
    };
    names.iter().map(find_value).collect()
}

impl DispatchArguments {
    fn select_sites<'a>(&self, configuration: &'a Configuration) -> Result<Vec<&'a Site>> {
        let find_site = |name: &String| {
            let site = configuration.sites.iter().find(|site| site.name == *name || site.id == *name);
            site.with_context(|| format!("the site {name:?} is not in {}", configuration.path.display()))
        };
        self.targets.sites.iter().map(find_site).collect()
    }

    /// Returns a line for `--all` and for each `--site` of which the replicas run more loops than `configuration` has.
    fn describe_omitted_loops(&self, configuration: &Configuration, clocks: &LoopClocks) -> Result<Vec<String>> {
        let targets = self.select_sites(configuration)?.into_iter().map(Some).chain(self.targets.all.then_some(None));
        let describe_target = |site: Option<&Site>| {
            let (count, path) = (clocks.find_larger_loop_count(site)?, configuration.path.display());
            let subject = site.map_or("the cluster", |site| &site.name);
            Some(format!(
                "The command was not sent to every loop: {subject} has {count} loops, but {path} lists fewer."
            ))
        };
        Ok(targets.filter_map(describe_target).collect())
    }

    /// Returns the addressed loops in ascending order.
    fn select_loops(&self, configuration: &Configuration) -> Result<Vec<LoopId>> {
        let Targets { loops, all, .. } = &self.targets;
        let mut selected = loops.iter().map(|text| configuration.find_loop(text)).collect::<Result<BTreeSet<_>>>()?;
        selected.extend(self.select_sites(configuration)?.iter().flat_map(|site| site.loops.clone()));
        selected.extend(configuration.get_loops().filter(|_| *all));
        Ok(selected.into_iter().collect())
    }

    /// Returns the command with its periods counted from the activation.
    fn create_template(&self, configuration: &Configuration, controller: &RunningController) -> Result<Command> {
        let (program, timing) = (&configuration.cluster.program, configuration.cluster.settings.timing);
        let RunningController { name, field_names: fields, .. } = controller;
        ensure!(
            !fields.is_empty(),
            "controller {name:?} declares no command fields, or no 2 replicas have reported them"
        );
        let fallback = self.fallback.as_ref().map(|values| order_values(values, fields).context("--fallback"));
        let mut command = Command {
            sequence: 0,
            activation_period: 0,
            expiry_period: self.duration_ms.map_or(Period::MAX, |duration_ms| count_periods(timing, duration_ms)),
            values: order_values(&self.values, fields)?,
            fallback: fallback.transpose()?,
            issue: Some(CommandIssue { has_explicit_sequence: self.sequence.is_some(), ..CommandIssue::default() }),
        };
        let has_same_fields = program.get_description().command_fields.iter().map(|field| &field.name).eq(fields);
        if has_same_fields && command.remove_latch_expiry(program) {
            print_failure(
                "These values are latching: they stay in force until the next command, without an expiry.",
                &[],
            );
        }
        Ok(command)
    }

    /// Returns the command for a loop whose time is `now`, or the repetition of `previous`.
    fn create_command(
        &self,
        template: &Command,
        previous: Option<&Command>,
        timing: Timing,
        now: Time,
        delay_ms: u32,
    ) -> Command {
        let count_delay_periods = |delay_ms: u32| count_periods(timing, delay_ms.into()).max(DELAY_PERIODS_MIN);
        let activation_period =
            (self.activation_period.unwrap_or(timing.get_period(now) + count_delay_periods(delay_ms)))
                .max(previous.map_or(0, |previous| previous.activation_period));
        let issue_time = previous.and_then(|previous| previous.find_issue_time(timing.period_ns)).unwrap_or(now);
        // Within one activation period, a later issue never has a lower number. It also wins among equal numbers.
        let tick = activation_period.saturating_mul(timing.period_ns);
        let activation_time = (issue_time + timing.get_tick(count_delay_periods(DEFAULT_DELAY_MS)))
            .clamp(tick, tick.saturating_add(timing.period_ns - 1));
        let mut command = Command {
            sequence: previous
                .map(|previous| previous.sequence)
                .or(self.sequence)
                .unwrap_or(activation_time as u64 / 1000),
            activation_period,
            expiry_period: activation_period.saturating_add(template.expiry_period),
            issue: previous
                .unwrap_or(template)
                .issue
                .map(|issue| CommandIssue { is_repetition: previous.is_some(), ..issue }),
            ..template.clone()
        };
        command.set_issue_time(issue_time, timing.period_ns);
        command
    }
}

fn count_periods(timing: Timing, time_ms: u64) -> Period {
    time_ms.saturating_mul(1_000_000).div_ceil(timing.period_ns as u64) as Period
}

/// Returns the time of each of `loops`. Loops whose times differ by less than [`CLOCK_TOLERANCE`] get the same one, and
/// so the same activation.
fn read_loop_times<E>(loops: &[LoopId], read_time: impl Fn(LoopId) -> Result<Time, E>) -> Vec<Result<Time, E>> {
    let mut times: Vec<_> = loops.iter().copied().map(read_time).collect();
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
            // The exit status tells what became of the command, whether or not this can be written.
            let line = format!("Command {sequence} took effect on {loops} in period {period}.");
            return writeln!(stdout(), "{line}")
                .unwrap_or_else(|error| print_failure(&line, &[format!("cannot write to standard output: {error}")]));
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
    _ = writeln!(stderr(), "{summary}");
    replies.iter().for_each(|reply| _ = writeln!(stderr(), "  {reply}"));
}

/// What became of the command on each loop.
#[derive(Default)]
struct Results {
    /// By outcome and sequence number.
    sent: BTreeMap<(Outcome, u64), Vec<LoopId>>,
    /// By the replicas' failures.
    unreachable: BTreeMap<Vec<String>, Vec<LoopId>>,
    /// From [`DispatchArguments::describe_omitted_loops`].
    omissions: BTreeSet<String>,
}

/// The attempts to command one loop.
#[derive(Clone, Default)]
struct Attempts {
    /// They have one sequence number.
    commands: Vec<Command>,
    /// One of them was not refused.
    may_take_effect: bool,
}

type Batch = BTreeMap<LoopId, Attempts>;

impl Results {
    /// `outcome` is that of the last of `attempts`.
    fn add_outcome(&mut self, loop_id: LoopId, attempts: &Attempts, outcome: Outcome) {
        let outcome = match outcome {
            Outcome::Refused { replies } if attempts.may_take_effect => Outcome::Unconfirmed { replies },
            _ => outcome,
        };
        self.sent.entry((outcome, attempts.commands[0].sequence)).or_default().push(loop_id);
    }

    /// `replies` say why no attempt follows `attempts`.
    fn add_failure(&mut self, loop_id: LoopId, attempts: &Attempts, replies: Vec<String>) {
        match attempts.commands.is_empty() {
            true => self.unreachable.entry(replies).or_default().push(loop_id),
            false => self.add_outcome(loop_id, attempts, Outcome::Unconfirmed { replies }),
        }
    }
}

/// Sends one command. Each batch of loops has a thread, so that no loop waits for the replicas of another.
struct Dispatcher<'a> {
    arguments: &'a DispatchArguments,
    configuration: &'a Configuration,
    key: &'a SecretKey,
    /// With the fingerprint of the running controller.
    cluster: Cluster,
    template: Command,
    /// One per attempt.
    delays_ms: Vec<u32>,
    started_at: Instant,
    results: Mutex<Results>,
}

impl Dispatcher<'_> {
    fn lock_results(&self) -> MutexGuard<'_, Results> {
        self.results.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Other attempts may have been sent, so an error becomes the outcome of `batch`.
    fn start_batch<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>, batch: Batch) {
        if batch.is_empty() {
            return;
        }
        let (thread_batch, loops) = (batch.clone(), Vec::from_iter(batch.keys().copied()));
        let send_batch = move || match LoopClocks::read_available_times(self.configuration, &loops) {
            Ok((clocks, delayed_loops)) => self.send_batch(scope, &clocks, &delayed_loops, thread_batch),
            Err(error) => self.fail_batch(&thread_batch, &error),
        };
        if let Err(error) = Builder::new().spawn_scoped(scope, send_batch).context("cannot start a thread") {
            self.fail_batch(&batch, &error);
        }
    }

    fn fail_batch(&self, batch: &Batch, error: &anyhow::Error) {
        for (&loop_id, attempts) in batch {
            self.lock_results().add_failure(loop_id, attempts, vec![format!("{error:#}")]);
        }
    }

    fn send_batch<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        clocks: &LoopClocks,
        delayed_loops: &[LoopId],
        mut batch: Batch,
    ) {
        self.start_batch(scope, delayed_loops.iter().filter_map(|loop_id| batch.remove_entry(loop_id)).collect());
        if let Err(error) = self.send_attempts(scope, clocks, &mut batch) {
            self.fail_batch(&batch, &error);
        }
    }

    /// Returns the attempt after `previous` for a loop whose time is `now`. After a long wait for the clocks, the first one
    /// counts from `start_time`, so that it does not pass a command that was issued meanwhile.
    fn create_attempt(&self, previous: &[Command], start_time: Time, now: Time) -> Command {
        const DEFAULT_DELAY: Time = DEFAULT_DELAY_MS as Time * 1_000_000;
        let (timing, delay_ms) = (self.cluster.settings.timing, self.delays_ms[previous.len()]);
        let create_command = |previous: Option<&Command>, time, delay_ms| {
            self.arguments.create_command(&self.template, previous, timing, time, delay_ms)
        };
        let elapsed = self.started_at.elapsed().as_nanos() as Time;
        if !previous.is_empty() || elapsed < DEFAULT_DELAY {
            return create_command(previous.last(), now, delay_ms);
        }
        let mut first = create_command(None, start_time.min(now), delay_ms);
        // `start_time` is exact if the responses were delayed, and `now - elapsed` if the requests were.
        if let Some(issue) = first.issue.as_mut().filter(|_| self.arguments.activation_period.is_none()) {
            issue.set_uncertainty(start_time.min(now) - (now - elapsed));
        }
        match self.arguments.activation_period.is_some()
            || first.activation_period > timing.get_period(now + DEFAULT_DELAY)
        {
            true => first,
            false => create_command(Some(&first), now, DEFAULT_DELAY_MS),
        }
    }

    /// Sends the next attempt to each loop, and removes the loop from `batch` once that has ended.
    fn send_attempts<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        clocks: &LoopClocks,
        batch: &mut Batch,
    ) -> Result<()> {
        let Self { arguments, cluster, delays_ms, .. } = self;
        self.lock_results().omissions.extend(arguments.describe_omitted_loops(self.configuration, clocks)?);
        let (loops, mut commands) = (Vec::from_iter(batch.keys().copied()), Vec::new());
        let start_times = read_loop_times(&loops, |loop_id| clocks.estimate_past_time(loop_id, self.started_at));
        let times = read_loop_times(&loops, |loop_id| clocks.read_time(loop_id));
        for ((&loop_id, start_time), time) in loops.iter().zip(start_times).zip(times) {
            match time.and_then(|now| Ok((start_time?, now))) {
                Ok((start_time, now)) => {
                    commands.push((loop_id, self.create_attempt(&batch[&loop_id].commands, start_time, now), now))
                }
                Err(replies) => {
                    self.lock_results().add_failure(loop_id, &batch.remove(&loop_id).unwrap_or_default(), replies)
                }
            }
        }
        let unsigned = commands.iter().map(|(loop_id, command, now)| (*loop_id, command, *now));
        stream_command_results(clocks, SignedCommand::sign_attempts(cluster, unsigned, self.key)?, |results| {
            let mut repetitions = Batch::new();
            for (index, result) in results {
                let (loop_id, command, _) = commands[index].clone();
                let mut attempts = batch.remove(&loop_id).unwrap_or_default();
                attempts.commands.push(command);
                attempts.may_take_effect |= !matches!(result.outcome, Outcome::Refused { .. });
                if result.is_late && attempts.commands.len() < delays_ms.len() {
                    repetitions.insert(loop_id, attempts);
                } else {
                    self.lock_results().add_outcome(loop_id, &attempts, result.outcome);
                }
            }
            self.start_batch(scope, repetitions);
        })
    }
}

impl DispatchArguments {
    /// Sends the command to `loops`. Where it arrives late, it is sent again with each of [`RETRY_DELAYS_MS`]. After an
    /// error, nothing has been sent.
    fn send_commands(&self, configuration: &Configuration, key: &SecretKey, loops: Vec<LoopId>) -> Result<Results> {
        let started_at = Instant::now();
        let (clocks, delayed_loops) = LoopClocks::read_available_times(configuration, &loops)?;
        let controller = clocks.get_running_controller();
        let retry_delays_ms = RETRY_DELAYS_MS.into_iter().filter(|_| self.activation_period.is_none());
        let dispatcher = Dispatcher {
            arguments: self,
            configuration,
            key,
            cluster: configuration.cluster.bind_to_controller(controller.fingerprint),
            template: self.create_template(configuration, &controller)?,
            delays_ms: [self.delay_ms].into_iter().chain(retry_delays_ms).collect(),
            started_at,
            results: Mutex::default(),
        };
        let batch = loops.into_iter().map(|loop_id| (loop_id, Attempts::default())).collect();
        std::thread::scope(|scope| dispatcher.send_batch(scope, &clocks, &delayed_loops, batch));
        Ok(std::mem::take(&mut dispatcher.lock_results()))
    }
}

pub fn run_dispatch(arguments: DispatchArguments, registry: &Registry) -> Result<ExitCode> {
    let (configuration, key) = arguments.operator.read_files(registry)?;
    let loops = arguments.select_loops(&configuration)?;
    let Results { sent, unreachable, omissions } = arguments.send_commands(&configuration, &key, loops)?;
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
    omissions.iter().for_each(|omission| print_failure(omission, &[]));
    Ok(if is_saved && omissions.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
