//! The commands `dispatch`, `trip` and `reset`.

use super::deployment::OperatorArguments;
use super::dispatch_output::{describe_request, print_results};
use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use quorumloop_client::dispatch::{
    Activation, Command, DEFAULT_DELAY, DispatchReport, LoopClocks, Outcome, Request, RunningController, Sequence,
    dispatch_delayed_commands,
};
use quorumloop_client::fleet::Recipient;
use quorumloop_client::times::{Direction, TimeZone, TypedTime, format_time, parse_time_zone};
use quorumloop_configuration::apply::{ConfigurationSource, RunningPart};
use quorumloop_configuration::parallel::map_in_parallel;
use quorumloop_configuration::{Configuration, Site};
use quorumloop_controller::{CommandValues, Registry};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, Period, SecretKey, Time};
use std::collections::BTreeSet;
use std::io::{Write, stderr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Once;
use std::time::Duration;

type Assignment = (String, String);

#[derive(Args)]
#[group(required = true, multiple = true)]
pub struct Targets {
    /// The loops to command, each as SITE/NAME or as its id
    #[arg(long = "loop", value_name = "LOOP,...", value_delimiter = ',')]
    loops: Vec<String>,
    /// Command every loop of these sites
    #[arg(long = "site", value_name = "NAME,...", value_delimiter = ',')]
    pub sites: Vec<String>,
    /// Command every loop
    #[arg(long, conflicts_with_all = ["loops", "sites"])]
    all: bool,
}

/// The arguments of every command that changes loops.
#[derive(Args)]
pub struct RequestArguments {
    #[command(flatten)]
    pub targets: Targets,
    /// Command every site of this fleet, or those of --site, in place of --config
    #[arg(long, value_name = "DIR", group = "Targets", conflicts_with = "loops")]
    pub fleet: Option<PathBuf>,
    /// Keep trying the sites that cannot be reached until this time
    #[arg(long, value_name = "TIME", requires = "fleet")]
    pub retry_until: Option<TypedTime>,
    /// Of the times that name none, such as Europe/Berlin or UTC
    #[arg(long, value_name = "ZONE", value_parser = parse_time_zone, allow_hyphen_values = true)]
    pub time_zone: Option<TimeZone>,
    /// Print each loop's outcome as JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub operator: OperatorArguments,
}

#[derive(Args)]
pub struct DispatchArguments {
    /// A number or a name, such as mode=run, for each of the controller's command fields
    #[arg(value_name = "FIELD=VALUE", value_parser = parse_assignment)]
    values: Vec<Assignment>,
    #[command(flatten)]
    request: RequestArguments,
    /// From now until the activation; at least 4 periods, and beyond 60 s use --at [default: 250, or for a fleet 1500 after the slowest site can start it, up to the next second]
    #[arg(long, conflicts_with = "activation_period", requires = "values")]
    delay_ms: Option<u32>,
    /// The activation as a period number
    #[arg(long, value_name = "K", requires = "values")]
    activation_period: Option<Period>,
    /// The activation, up to 7 days ahead, such as 14:00Z, 14:00+01:00 or 2027-01-08T14:00Z
    #[arg(long, value_name = "TIME", conflicts_with_all = ["delay_ms", "activation_period"], requires = "values")]
    at: Option<TypedTime>,
    /// From the activation until the expiry [default: no expiry]
    #[arg(long, requires = "values", group = "expiry")]
    duration_ms: Option<u64>,
    /// The expiry, as for --at
    #[arg(long, value_name = "TIME", requires = "values", group = "expiry")]
    until: Option<TypedTime>,
    /// The values after the expiry [default: the previous command]
    #[arg(long, value_name = "FIELD=VALUE,...", value_parser = parse_assignment, value_delimiter = ',', requires = "expiry")]
    fallback: Option<Vec<Assignment>>,
    /// Must exceed the loop's last --sequence; commands without one do not count
    #[arg(long, requires = "values")]
    sequence: Option<u64>,
    /// Start a new numbering with --sequence, whatever the last one was
    #[arg(long, requires = "sequence")]
    reset_sequence: bool,
    /// Remove the commands that have not started; without values, do nothing else
    #[arg(long)]
    cancel_pending: bool,
}

fn parse_assignment(text: &str) -> Result<Assignment> {
    let (name, value) = text.split_once('=').context("expected FIELD=VALUE")?;
    Ok((name.into(), value.into()))
}

/// Returns the values in the order of the fields. The replicas check their ranges.
fn order_values(assignments: &[Assignment], controller: &RunningController) -> Result<CommandValues> {
    let names = &controller.field_names;
    if let Some((name, _)) = assignments.iter().find(|(name, _)| !names.contains(name)) {
        bail!("the field {name:?} is unknown, expected one of: {}", names.join(", "));
    }
    let find_value = |name: &String| match assignments.iter().filter(|(key, _)| key == name).collect::<Vec<_>>()[..] {
        [(_, text)] => controller.value_names.parse_value(name, text).map_err(anyhow::Error::msg),
        _ => bail!("expected exactly one value for {name}; the fields are: {}", names.join(", ")),
    };
    names.iter().map(find_value).collect()
}

impl Targets {
    pub const ALL: Self = Self { loops: Vec::new(), sites: Vec::new(), all: true };

    fn select_sites<'a>(&self, configuration: &'a Configuration) -> Result<Vec<&'a Site>> {
        let find_site = |name: &String| {
            let site = configuration.sites.iter().find(|site| site.name == *name || site.id == *name);
            site.with_context(|| format!("the site {name:?} is not in {}", configuration.path.display()))
        };
        self.sites.iter().map(find_site).collect()
    }

    /// Returns a line for `--all` and for each `--site` of which the replicas run more loops than `configuration` has.
    pub fn describe_omitted_loops(&self, configuration: &Configuration, clocks: &LoopClocks) -> Result<Vec<String>> {
        let sites =
            configuration.sites.iter().filter(|it| self.sites.iter().any(|name| [&it.name, &it.id].contains(&name)));
        let targets = sites.map(Some).chain(self.all.then_some(None));
        let describe_target = |site: Option<&Site>| {
            let (count, path) = (clocks.find_larger_loop_count(site)?, configuration.path.display());
            let subject = site.map_or("the cluster", |site| &site.name);
            Some(format!(
                "The command was not sent to every loop: {subject} has {count} loops, but {path} lists fewer."
            ))
        };
        Ok(targets.filter_map(describe_target).collect())
    }

    /// Returns the loops that have the names of an outdated file no longer, if their states are still bound to those.
    fn find_renamed_loops(&self, part: &RunningPart) -> Option<Vec<LoopId>> {
        let (file, running) = (part.outdated_file.as_ref()?, &part.configuration.cluster);
        let is_same =
            |&id: &LoopId| running.has_loop(id) && running.get_bound_name(id) == file.cluster.get_bound_name(id);
        self.select_loops(file).ok().filter(|loops| loops.iter().all(is_same))
    }

    /// Returns each of `parts` that has addressed loops, with those in ascending order. A name needs to be in only one.
    pub fn select_parts<'a>(&self, parts: &'a [RunningPart]) -> Result<Vec<(&'a RunningPart, Vec<LoopId>)>> {
        let loops = self.loops.iter().map(|name| Self { loops: vec![name.clone()], ..Self::ALL });
        let sites = self.sites.iter().map(|name| Self { sites: vec![name.clone()], ..Self::ALL });
        let is_all = self.loops.is_empty() && self.sites.is_empty();
        let mut selections = Vec::from_iter(parts.iter().map(|part| (part, BTreeSet::new())));
        for target in loops.chain(sites).chain(is_all.then_some(Self::ALL)) {
            let (mut first_error, mut is_found) = (None, false);
            for (part, selected) in &mut selections {
                match target
                    .select_loops(&part.configuration)
                    .or_else(|error| target.find_renamed_loops(part).ok_or(error))
                {
                    Ok(mut loops) => {
                        loops.retain(|loop_id| part.loops.contains(loop_id));
                        is_found |= !loops.is_empty();
                        selected.extend(loops);
                    }
                    Err(error) => _ = first_error.get_or_insert(error),
                }
            }
            if !is_found {
                return Err(first_error.unwrap_or_else(|| anyhow!("the replicas run none of the selected loops")));
            }
        }
        selections.retain(|(_, loops)| !loops.is_empty());
        Ok(selections.into_iter().map(|(part, loops)| (part, loops.into_iter().collect())).collect())
    }

    /// Returns the addressed loops in ascending order. Without any argument, those are all.
    pub fn select_loops(&self, configuration: &Configuration) -> Result<Vec<LoopId>> {
        let Self { loops, sites, .. } = self;
        let mut selected = loops.iter().map(|text| configuration.find_loop(text)).collect::<Result<BTreeSet<_>>>()?;
        selected.extend(self.select_sites(configuration)?.iter().flat_map(|site| site.loops.clone()));
        selected.extend(configuration.get_loops().filter(|_| loops.is_empty() && sites.is_empty()));
        Ok(selected.into_iter().collect())
    }
}

/// True if no loop has got the request of `report`, and the unconfirmed file of `part` has turned out to be outdated.
fn is_withheld_for_names(part: &RunningPart, report: &DispatchReport) -> bool {
    let is_unsent = report.results.iter().all(|result| matches!(result.outcome, Outcome::Unreachable { .. }));
    part.configuration.has_unconfirmed_names && is_unsent && report.clocks.describe_outdated_file().is_some()
}

/// A trip that only 2 replicas have reported may lack the others because the file has wrong addresses for them.
fn repeat_at_running_addresses(
    configuration: &Configuration,
    loops: &[LoopId],
    report: &mut DispatchReport,
    send_to_loops: impl Fn(&Configuration, &[LoopId]) -> Result<DispatchReport>,
) {
    let results = loops.iter().zip(&mut report.results);
    let (unsaved_loops, results): (Vec<_>, Vec<_>) =
        results.filter(|(_, result)| matches!(result.outcome, Outcome::Unsaved { .. })).unzip();
    if unsaved_loops.is_empty() {
        return;
    }
    let running = configuration.fetch_running_addresses(&unsaved_loops);
    let Some(Ok(repeated)) = running.map(|running| send_to_loops(&running, &unsaved_loops)) else { return };
    for (result, repeated) in results.into_iter().zip(repeated.results).filter(|(_, it)| it.outcome.is_confirmed()) {
        *result = repeated;
    }
}

impl RequestArguments {
    /// Sends the result of `create_request` to each addressed loop, prints the outcomes, and returns the exit status.
    pub fn send_request(
        &self,
        registry: &Registry,
        create_request: impl Fn(&Configuration, &[LoopId], Option<&Recipient>) -> Result<Request> + Sync,
    ) -> Result<ExitCode> {
        let started_at = read_system_clock().now;
        let send_request =
            |configuration: &_, key: &_, loops: &[LoopId], request: &Request, issued_at: Option<Time>| {
                // A reset must not end a trip that comes while the configuration is being compared.
                let issued_at = issued_at.or((*request == Request::Reset).then_some(started_at));
                let send_to_loops = |configuration: &_, loops: &[LoopId]| {
                    let requests = loops.iter().map(|&id| (id, request.clone())).collect();
                    dispatch_delayed_commands(configuration, key, requests, issued_at)
                };
                let mut report = send_to_loops(configuration, loops)?;
                if *request == Request::Trip {
                    repeat_at_running_addresses(configuration, loops, &mut report, send_to_loops);
                }
                Ok(report)
            };
        if let Some(directory) = &self.fleet {
            return self.send_to_fleet(directory, registry, |recipient| {
                let &Recipient { configuration, key, loops, issued_at, .. } = recipient;
                send_request(
                    configuration,
                    key,
                    loops,
                    &create_request(configuration, loops, Some(recipient))?,
                    issued_at,
                )
            });
        }
        let mut may_repeat = true;
        loop {
            let (parts, key) = self.read_running_parts(registry)?;
            let mut jobs = Vec::new();
            for (part, loops) in self.targets.select_parts(&parts)? {
                jobs.push((part, create_request(&part.configuration, &loops, None)?, loops));
            }
            let results = map_in_parallel(&jobs, jobs.len(), |(part, request, loops)| {
                send_request(&part.configuration, &key, loops, request, None)
            });
            // The replicas answer by now, so they can tell which loops have the names.
            let is_withheld = matches!(&results[..], [Ok(report)] if is_withheld_for_names(&parts[0], report));
            if is_withheld && std::mem::take(&mut may_repeat) {
                continue;
            }
            return self.print_part_reports(&jobs, results);
        }
    }

    /// Prints the outcome of each of `jobs`, and returns the exit status.
    fn print_part_reports(
        &self,
        jobs: &[(&RunningPart, Request, Vec<LoopId>)],
        results: Vec<Result<DispatchReport>>,
    ) -> Result<ExitCode> {
        let (mut reports, mut errors, mut is_confirmed) = (Vec::new(), Vec::new(), true);
        for ((RunningPart { configuration, source, .. }, _, loops), report) in jobs.iter().zip(results) {
            let report = report?;
            let (part_errors, is_part_confirmed) = self.evaluate_report(configuration, &report)?;
            // The names in an outdated file may be those of other loops by now.
            let is_unconfirmed = is_part_confirmed && *source == ConfigurationSource::UnconfirmedFile;
            let outdated_error = report.clocks.describe_outdated_file().filter(|_| is_unconfirmed);
            is_confirmed &= is_part_confirmed && outdated_error.is_none();
            errors.extend(part_errors.into_iter().chain(outdated_error));
            reports.push((configuration, Vec::from_iter(loops.iter().copied().zip(report.results))));
        }
        print_results(&reports, describe_request(&jobs[0].1), &errors, self.json.then_some(is_confirmed));
        Ok(if is_confirmed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn read_running_parts(&self, registry: &Registry) -> Result<(Vec<RunningPart>, SecretKey)> {
        let (mut parts, key) = self.operator.read_running_files(registry)?;
        let has_names = !self.targets.loops.is_empty() || !self.targets.sites.is_empty();
        for part in &mut parts {
            part.configuration.has_unconfirmed_names = has_names && part.source == ConfigurationSource::UnconfirmedFile;
        }
        Ok((parts, key))
    }

    /// Returns the configuration that the addressed loops run, the key, and those loops.
    pub fn read_targets(&self, registry: &Registry) -> Result<(Configuration, SecretKey, Vec<LoopId>)> {
        let (parts, key) = self.read_running_parts(registry)?;
        match &self.targets.select_parts(&parts)?[..] {
            [(part, loops)] => Ok((part.configuration.clone(), key, loops.clone())),
            _ => {
                bail!("the loops run different generations until a change is finished; select those of one with --site")
            }
        }
    }

    /// A time of day is its next occurrence, after `start` or else the present.
    pub fn resolve_future_time(&self, time: &TypedTime, start: Option<Time>) -> Result<Time> {
        let (reference, reference_name) =
            start.map_or((read_system_clock().now, "the present"), |start| (start, "--at"));
        let zone = self.time_zone.as_ref();
        let result = time.resolve_time(zone, reference - LATENESS_MAX, Direction::Future)?;
        let text = format_time(result, time.clock.zone.as_ref().or(zone).unwrap_or(&TimeZone::UTC));
        ensure!(result > reference, "{text} is not after {reference_name}; give a date for a later day");
        Ok(result)
    }

    /// Prints the outcome of `subject` on each of `loops`, and returns the exit status.
    pub fn print_report(
        &self,
        configuration: &Configuration,
        subject: &str,
        loops: &[LoopId],
        report: DispatchReport,
    ) -> Result<ExitCode> {
        let (errors, is_confirmed) = self.evaluate_report(configuration, &report)?;
        let results = Vec::from_iter(loops.iter().copied().zip(report.results));
        print_results(&[(configuration, results)], subject, &errors, self.json.then_some(is_confirmed));
        Ok(if is_confirmed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// Returns the errors that concern no single loop, and whether every addressed loop has confirmed the request.
    pub fn evaluate_report(
        &self,
        configuration: &Configuration,
        report: &DispatchReport,
    ) -> Result<(Vec<String>, bool)> {
        let mut errors = self.targets.describe_omitted_loops(configuration, &report.clocks)?;
        let is_confirmed = errors.is_empty() && report.results.iter().all(|result| result.outcome.is_confirmed());
        errors.extend(report.clocks.describe_outdated_file().filter(|_| !is_confirmed));
        Ok((errors, is_confirmed))
    }
}

/// Returns the controller of `loops`, which must take commands. A library file may be missing, or newer than the build that
/// the replicas run. A `recipient` has already reported that build.
pub fn find_controller(
    configuration: &Configuration,
    loops: &[LoopId],
    recipient: Option<&Recipient>,
) -> Result<RunningController> {
    let reported = recipient
        .map(|it| &it.probe.controller)
        .filter(|it| it.name == RunningController::new(&configuration.cluster).name);
    let controller = match (&configuration.controller_library, reported) {
        (Some(_), Some(controller)) => controller.clone(),
        (Some(_), None) => LoopClocks::read_available_times(configuration, loops)?.0.get_running_controller(),
        (None, _) => RunningController::new(&configuration.cluster),
    };
    let RunningController { name, field_names, .. } = &controller;
    ensure!(
        !field_names.is_empty(),
        "controller {name:?} declares no command fields, or no 2 replicas have reported them"
    );
    Ok(controller)
}

/// A time of day that has passed by less than this is late, and does not mean the next day.
const LATENESS_MAX: Time = 3_600_000_000_000;

/// The margin of the activation on a fleet, for lost packets.
const FLEET_DELAY: Duration = Duration::from_millis(1500);

/// Equal for all sites of a fleet.
struct CommandTimes {
    start: Option<Time>,
    expiry: Option<Time>,
}

impl DispatchArguments {
    fn resolve_times(&self) -> Result<CommandTimes> {
        let resolve_time = |time: &Option<TypedTime>, start| {
            time.as_ref().map(|it| self.request.resolve_future_time(it, start)).transpose()
        };
        let start = resolve_time(&self.at, None).context("--at")?;
        if let Some(start) = start.filter(|_| !self.request.json) {
            _ = writeln!(stderr(), "The activation is at {}.", format_time(start, &TimeZone::UTC));
        }
        Ok(CommandTimes { start, expiry: resolve_time(&self.until, start).context("--until")? })
    }

    fn select_activation(&self, times: &CommandTimes, recipient: Option<&Recipient>) -> Activation {
        let delay = self.delay_ms.map(|delay_ms| Duration::from_millis(delay_ms.into()));
        match (times.start, self.activation_period, recipient) {
            (Some(start), ..) => Activation::Time(start),
            (_, Some(period), _) => Activation::Period(period),
            (.., Some(recipient)) => match delay {
                Some(delay) => Activation::Time(recipient.wait_for_start(delay)),
                None => Activation::CommonStart(recipient.wait_for_start(FLEET_DELAY)),
            },
            _ => Activation::Delay(delay.unwrap_or(DEFAULT_DELAY)),
        }
    }

    fn create_request(
        &self,
        configuration: &Configuration,
        loops: &[LoopId],
        times: &CommandTimes,
        recipient: Option<&Recipient>,
    ) -> Result<Request> {
        if self.cancel_pending && self.values.is_empty() {
            return Ok(Request::CancelPending);
        }
        let (controller, expiry) = (&find_controller(configuration, loops, recipient)?, times.expiry);
        let values = order_values(&self.values, controller)?;
        let fallback = self.fallback.as_ref().map(|values| order_values(values, controller).context("--fallback"));
        if (self.duration_ms.is_some() || expiry.is_some())
            && controller.field_names == RunningController::new(&configuration.cluster).field_names
            && configuration.cluster.program.without_warm_up().is_latching_command(&values)
        {
            static WARNING: Once = Once::new();
            let text = "These values are latching: they stay in force until `quorumloop reset`, without an expiry.";
            WARNING.call_once(|| _ = writeln!(stderr(), "{text}"));
        }
        Ok(Request::Command(Command {
            values,
            activation: self.select_activation(times, recipient),
            expiry,
            duration: self.duration_ms.map(Duration::from_millis),
            fallback: fallback.transpose()?,
            sequence: self
                .sequence
                .map_or(Sequence::Default, if self.reset_sequence { Sequence::Restart } else { Sequence::Next }),
            cancels_pending: self.cancel_pending,
        }))
    }
}

pub fn run_dispatch(arguments: DispatchArguments, registry: &Registry) -> Result<ExitCode> {
    let times = &arguments.resolve_times()?;
    arguments.request.send_request(registry, |configuration, loops, recipient| {
        arguments.create_request(configuration, loops, times, recipient)
    })
}

pub fn run_trip(arguments: RequestArguments, registry: &Registry) -> Result<ExitCode> {
    arguments.send_request(registry, |_, _, _| Ok(Request::Trip))
}

pub fn run_reset(arguments: RequestArguments, registry: &Registry) -> Result<ExitCode> {
    ensure!(
        arguments.retry_until.is_none(),
        "reset takes no --retry-until: it could end a trip that is made meanwhile"
    );
    arguments.send_request(registry, |_, _, _| Ok(Request::Reset))
}
