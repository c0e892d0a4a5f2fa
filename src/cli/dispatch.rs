//! The command `dispatch`.

use super::deployment::ConfigurationArguments;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use quorumloop_controller::{Command, CommandField, CommandValues, Registry};
use quorumloop_operations::Configuration;
use quorumloop_operations::dispatch::{Outcome, SignedCommand, dispatch_command, read_period};
use quorumloop_operations::keys::{OPERATOR_NAME, get_key_path, read_key_file};
use quorumloop_wire::{LoopId, Period};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::SystemTime;

/// A replica takes up to a period to accept a command.
const DELAY_PERIODS_MIN: Period = 4;

type Assignment = (String, f32);

#[derive(Args)]
pub struct DispatchArguments {
    /// A value for each of the controller's command fields
    #[arg(value_name = "FIELD=VALUE", value_parser = parse_assignment)]
    values: Vec<Assignment>,
    /// The loop to command
    #[arg(long = "loop", value_name = "N")]
    loop_id: LoopId,
    /// From now until the activation; at least 4 periods
    #[arg(long, default_value_t = 500, conflicts_with = "activation_period")]
    delay_ms: u32,
    /// The activation as a period number
    #[arg(long, value_name = "K")]
    activation_period: Option<Period>,
    /// From the activation until the expiry [default: no expiry]
    #[arg(long)]
    duration_ms: Option<u64>,
    /// The values after the expiry [default: no command]
    #[arg(long, value_name = "FIELD=VALUE,...", value_parser = parse_assignment, value_delimiter = ',', requires = "duration_ms")]
    fallback: Option<Vec<Assignment>>,
    /// Must exceed that of the loop's last command [default: the microseconds since 1970]
    #[arg(long)]
    sequence: Option<u64>,
    /// The operator's secret key [default: keys/operator.key beside the configuration file]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    #[command(flatten)]
    configuration: ConfigurationArguments,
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
    fn create_command(&self, configuration: &Configuration) -> Result<Command> {
        let (description, timing) =
            (configuration.cluster.program.get_description(), configuration.cluster.settings.timing);
        let fields = &description.command_fields;
        ensure!(!fields.is_empty(), "controller {:?} declares no command fields", description.name);
        let count_periods =
            |time_ms: u64| time_ms.saturating_mul(1_000_000).div_ceil(timing.period_ns as u64) as Period;
        let default_activation =
            read_period(configuration) + count_periods(self.delay_ms.into()).max(DELAY_PERIODS_MIN);
        let activation_period = self.activation_period.unwrap_or(default_activation);
        let fallback = self.fallback.as_ref().map(|values| order_values(values, fields).context("--fallback"));
        Ok(Command {
            sequence: self.sequence.unwrap_or(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64),
            activation_period,
            expiry_period: self
                .duration_ms
                .map_or(Period::MAX, |duration_ms| activation_period.saturating_add(count_periods(duration_ms))),
            values: order_values(&self.values, fields)?,
            fallback: fallback.transpose()?,
        })
    }
}

pub fn run_dispatch(arguments: DispatchArguments, registry: &Registry) -> Result<ExitCode> {
    let configuration = Configuration::read_file(&arguments.configuration.path, registry)?;
    let key_path = arguments.key_file.clone().unwrap_or(get_key_path(&configuration.get_directory(), OPERATOR_NAME));
    let key = read_key_file(&key_path, OPERATOR_NAME, &configuration.operator_public_key)?;
    let (command, loop_id) = (arguments.create_command(&configuration)?, arguments.loop_id);
    let signed = SignedCommand::new(configuration.cluster.id, loop_id, &command, &key)?;
    let (summary, replies) = match dispatch_command(&configuration, &signed)? {
        Outcome::InEffect { period } => {
            println!("Command {} took effect on loop {loop_id} in period {period}.", command.sequence);
            return Ok(ExitCode::SUCCESS);
        }
        Outcome::Refused { replies } => ("was refused", replies),
        Outcome::Unconfirmed { replies } => ("is not confirmed: no 2 replicas reported it in effect", replies),
    };
    eprintln!("Command {} for loop {loop_id} {summary}.", command.sequence);
    replies.iter().for_each(|reply| eprintln!("  {reply}"));
    Ok(ExitCode::FAILURE)
}
