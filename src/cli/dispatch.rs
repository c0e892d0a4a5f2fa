//! The commands `dispatch`, `trip` and `reset`.

use super::deployment::OperatorArguments;
use super::dispatch_output::print_results;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use quorumloop_client::dispatch::{
    Activation, Command, DEFAULT_DELAY, LoopClocks, Outcome, Request, RunningController, Sequence, dispatch_commands,
};
use quorumloop_configuration::{Configuration, Site};
use quorumloop_controller::{CommandValues, Registry};
use quorumloop_wire::{LoopId, Period};
use std::collections::BTreeSet;
use std::io::{Write, stderr};
use std::process::ExitCode;
use std::time::Duration;

type Assignment = (String, String);

#[derive(Args)]
#[group(required = true, multiple = true)]
struct Targets {
    /// The loops to command, each as SITE/NAME or as its id
    #[arg(long = "loop", value_name = "LOOP,...", value_delimiter = ',')]
    loops: Vec<String>,
    /// Command every loop of these sites
    #[arg(long = "site", value_name = "NAME,...", value_delimiter = ',')]
    sites: Vec<String>,
    /// Command every loop
    #[arg(long, conflicts_with_all = ["loops", "sites"])]
    all: bool,
}

/// The arguments of every command that changes loops.
#[derive(Args)]
pub struct RequestArguments {
    #[command(flatten)]
    targets: Targets,
    /// Print each loop's outcome as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    operator: OperatorArguments,
}

#[derive(Args)]
pub struct DispatchArguments {
    /// A number or a name, such as mode=run, for each of the controller's command fields
    #[arg(value_name = "FIELD=VALUE", value_parser = parse_assignment)]
    values: Vec<Assignment>,
    #[command(flatten)]
    request: RequestArguments,
    /// From now until the activation; at least 4 periods [default: 250]
    #[arg(long, conflicts_with = "activation_period", requires = "values")]
    delay_ms: Option<u32>,
    /// The activation as a period number
    #[arg(long, value_name = "K", requires = "values")]
    activation_period: Option<Period>,
    /// From the activation until the expiry [default: no expiry]
    #[arg(long, requires = "values")]
    duration_ms: Option<u64>,
    /// The values after the expiry [default: the previous command]
    #[arg(long, value_name = "FIELD=VALUE,...", value_parser = parse_assignment, value_delimiter = ',', requires = "duration_ms")]
    fallback: Option<Vec<Assignment>>,
    /// Must exceed the loop's last --sequence [default: the activation time in microseconds, which is never refused]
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

impl RequestArguments {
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

    /// Sends the result of `create_request` to each addressed loop, prints the outcomes, and returns the exit status.
    pub fn send_request(
        &self,
        registry: &Registry,
        create_request: impl FnOnce(&Configuration, &[LoopId]) -> Result<Request>,
    ) -> Result<ExitCode> {
        let (configuration, key) = self.operator.read_files(registry)?;
        let loops = self.select_loops(&configuration)?;
        let request = create_request(&configuration, &loops)?;
        let report = dispatch_commands(&configuration, &key, loops.iter().map(|&id| (id, request.clone())).collect())?;
        let omissions = self.describe_omitted_loops(&configuration, &report.clocks)?;
        let is_confirmed = omissions.is_empty()
            && report.results.iter().all(|result| matches!(result.outcome, Outcome::InEffect { .. }));
        let results = Vec::from_iter(loops.into_iter().zip(report.results));
        print_results(&configuration, &request, &results, &omissions, self.json.then_some(is_confirmed));
        Ok(if is_confirmed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

impl DispatchArguments {
    fn create_request(&self, configuration: &Configuration, loops: &[LoopId]) -> Result<Request> {
        if self.cancel_pending && self.values.is_empty() {
            return Ok(Request::CancelPending);
        }
        // The library file may be missing or newer than the build that the replicas run.
        let configured = RunningController::new(&configuration.cluster);
        let controller = &match configuration.controller_library {
            Some(_) => LoopClocks::read_available_times(configuration, loops)?.0.get_running_controller(),
            None => configured.clone(),
        };
        let RunningController { name, field_names: fields, .. } = controller;
        ensure!(
            !fields.is_empty(),
            "controller {name:?} declares no command fields, or no 2 replicas have reported them"
        );
        let values = order_values(&self.values, controller)?;
        let fallback = self.fallback.as_ref().map(|values| order_values(values, controller).context("--fallback"));
        if self.duration_ms.is_some()
            && *fields == configured.field_names
            && configuration.cluster.program.without_warm_up().is_latching_command(&values)
        {
            _ = writeln!(
                stderr(),
                "These values are latching: they stay in force until `quorumloop reset`, without an expiry."
            );
        }
        let delay = self.delay_ms.map_or(DEFAULT_DELAY, |delay_ms| Duration::from_millis(delay_ms.into()));
        Ok(Request::Command(Command {
            values,
            activation: self.activation_period.map_or(Activation::Delay(delay), Activation::Period),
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
    arguments.request.send_request(registry, |configuration, loops| arguments.create_request(configuration, loops))
}

pub fn run_trip(arguments: RequestArguments, registry: &Registry) -> Result<ExitCode> {
    arguments.send_request(registry, |_, _| Ok(Request::Trip))
}

pub fn run_reset(arguments: RequestArguments, registry: &Registry) -> Result<ExitCode> {
    arguments.send_request(registry, |_, _| Ok(Request::Reset))
}
