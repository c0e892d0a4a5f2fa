//! The commands `set`, `deploy` and `rollback`.

use super::dispatch::RequestArguments;
use super::dispatch_output::{create_json_results, print_failure, print_line, print_results};
use super::fleet::{run_with_progress, select_members};
use super::staged_deployment::StageArguments;
use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use quorumloop_client::artifacts::{ARTIFACT_SIZE_MAX, UPLOAD_QUORUM_DELAY};
use quorumloop_client::dispatch::describe_loops;
use quorumloop_client::fleet::{Member, Recipient};
use quorumloop_client::programs::{
    ChangeReport, ParameterEdits, ProgramChange, SwitchPlan, change_programs, check_last_changes,
};
use quorumloop_configuration::Configuration;
use quorumloop_controller::{ArtifactHash, LIBRARY_MAGIC, Registration, Registry, Retention};
use quorumloop_node::read_system_clock;
use quorumloop_wire::LoopId;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

type Assignment = (String, Option<f64>);

#[derive(Clone, Copy, ValueEnum)]
enum KeptState {
    /// The controller's state, whose size and meaning must be the same
    Everything,
    /// Only the commands and the operator's trips; the controller starts from its initial state
    Commands,
}

#[derive(Args)]
pub struct SetArguments {
    /// A number, or `default` for the controller's default
    #[arg(value_name = "NAME=VALUE", value_parser = parse_assignment, required = true)]
    values: Vec<Assignment>,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(Args)]
pub struct DeployArguments {
    /// A WebAssembly module or a C library
    file: PathBuf,
    /// Parameters to change in the same period, as for `set`
    #[arg(value_name = "NAME=VALUE", value_parser = parse_assignment)]
    values: Vec<Assignment>,
    /// What to keep if the controller does not convert the loop's state [default: refuse the switch]
    #[arg(long, value_enum)]
    keep: Option<KeptState>,
    #[command(flatten)]
    stages: StageArguments,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(Args)]
pub struct RollbackArguments {
    /// Return to the controller and the parameters of the configuration file
    #[arg(long)]
    to_file: bool,
    /// What to keep if the former controller does not convert the loop's state [default: commands, or everything if `deploy` had that]
    #[arg(long, value_enum)]
    keep: Option<KeptState>,
    #[command(flatten)]
    request: RequestArguments,
}

impl From<KeptState> for Retention {
    fn from(kept_state: KeptState) -> Self {
        match kept_state {
            KeptState::Everything => Self::Everything,
            KeptState::Commands => Self::Commands,
        }
    }
}

fn parse_assignment(text: &str) -> Result<Assignment> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    let number = (value != "default").then(|| value.parse().ok().filter(|number: &f64| number.is_finite()));
    Ok((name.into(), number.map(|number| number.context("expected a finite number, or `default`")).transpose()?))
}

fn collect_edits(assignments: &[Assignment]) -> Result<ParameterEdits> {
    let mut edits = ParameterEdits::new();
    for (name, value) in assignments {
        ensure!(edits.insert(name.clone(), *value).is_none(), "expected exactly one value for {name}");
    }
    Ok(edits)
}

/// A C library is loaded here first, so that one whose initializers crash reaches no replica.
fn read_controller(path: &Path) -> Result<Arc<[u8]>> {
    let mut bytes = Vec::new();
    (std::fs::File::open(path).and_then(|file| file.take(ARTIFACT_SIZE_MAX as u64 + 1).read_to_end(&mut bytes)))
        .with_context(|| format!("cannot read {}", path.display()))?;
    if bytes.starts_with(LIBRARY_MAGIC) && bytes.len() <= ARTIFACT_SIZE_MAX {
        // SAFETY: the user has named the file.
        #[expect(unsafe_code, reason = "this is the C boundary")]
        let result = unsafe { Registration::load_artifact(&bytes) };
        let program = result.map_err(anyhow::Error::msg).with_context(|| path.display().to_string())?.program;
        program.check_loops([0].into_iter()).with_context(|| path.display().to_string())?;
    }
    Ok(bytes.into())
}

fn print_report(
    request: &RequestArguments,
    configuration: &Configuration,
    subject: &str,
    loops: &[LoopId],
    ChangeReport { dispatch, unchanged_loops, warnings }: ChangeReport,
) -> Result<ExitCode> {
    let (errors, is_confirmed) = request.evaluate_report(configuration, &dispatch)?;
    let mut results = Vec::from_iter(loops.iter().copied().zip(dispatch.results));
    let mut warned_loops = BTreeMap::<_, Vec<_>>::new();
    warnings.into_iter().for_each(|(loop_id, text)| warned_loops.entry(text).or_default().push(loop_id));
    warned_loops.values_mut().for_each(Vec::dedup);
    if request.json {
        let mut object = create_json_results(&[(configuration, results)], &errors, is_confirmed);
        object["unchanged_loops"] = json!(unchanged_loops);
        object["warnings"] = warned_loops.iter().map(|(text, loops)| json!({ "loops": loops, "text": text })).collect();
        print_line(&object.to_string());
    } else {
        let is_unchanged = |(loop_id, result): &mut (_, quorumloop_client::dispatch::DispatchResult)| {
            result.outcome.is_confirmed() && unchanged_loops.binary_search(loop_id).is_ok()
        };
        let unchanged_loops = Vec::from_iter(results.extract_if(.., is_unchanged).map(|(loop_id, _)| loop_id));
        if !unchanged_loops.is_empty() {
            print_line(&format!(
                "{subject} is already in effect on {}.",
                describe_loops(configuration, &unchanged_loops)
            ));
        }
        print_results(&[(configuration, results)], subject, &errors, None);
        for (text, loops) in warned_loops {
            print_failure(&format!("Warning for {}: {text}.", describe_loops(configuration, &loops)), &[]);
        }
    }
    Ok(if is_confirmed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn send_change(
    request: &RequestArguments,
    subject: &str,
    change: &ProgramChange,
    registry: &Registry,
) -> Result<ExitCode> {
    if let Some(directory) = &request.fleet {
        let started_at = read_system_clock().now;
        return request.send_to_fleet(
            directory,
            registry,
            |&Recipient { configuration, key, loops, issued_at, .. }| {
                let mut plan = SwitchPlan::with_issue_time(configuration, loops, change, started_at)?;
                plan.upload_artifacts(key, |_| ())?;
                Ok(plan.send_commands(key, issued_at)?.into_results(loops))
            },
        );
    }
    let (configuration, key, loops) = &request.read_targets(registry)?;
    let note_delay = |failure: &str| {
        print_failure(
            &format!("Waiting up to {UPLOAD_QUORUM_DELAY:?} for a fourth replica to save it."),
            &[failure.into()],
        )
    };
    let report = change_programs(configuration, key, loops, change, None, note_delay)?;
    print_report(request, configuration, subject, loops, report)
}

pub fn run_set(arguments: SetArguments, registry: &Registry) -> Result<ExitCode> {
    send_change(&arguments.request, "The change", &ProgramChange::Set(collect_edits(&arguments.values)?), registry)
}

pub fn run_deploy(
    DeployArguments { file, values, keep, stages, request }: DeployArguments,
    registry: &Registry,
) -> Result<ExitCode> {
    let (parameters, subject) = (collect_edits(&values)?, format!("The controller {}", file.display()));
    let file = read_controller(&file)?;
    let file_hash = ArtifactHash::compute(&file);
    let change = &ProgramChange::Deploy { file, parameters, retention: keep.map(Into::into) };
    match &request.fleet {
        Some(directory) => stages.deploy_to_fleet(&request, directory, (change, file_hash), registry),
        None => send_change(&request, &subject, change, registry),
    }
}

/// Fails if `rollback` would undo different changes on the sites that answer. Nothing has been sent then.
fn check_fleet_rollback(members: &[Member], rollback: &ProgramChange, registry: &Registry) -> Result<()> {
    let read_programs = |_: &Member, configuration: Configuration| {
        let loops = Vec::from_iter(configuration.get_loops());
        Ok(SwitchPlan::new(&configuration, &loops, rollback)?.into_present_programs())
    };
    let results = run_with_progress(members, registry, read_programs);
    let sites =
        members.iter().zip(&results).filter_map(|(member, result)| Some((&*member.name, result.as_ref().ok()?)));
    let programs = sites.flat_map(|(name, programs)| programs.iter().map(move |program| (name, program)));
    let join_names = |names: &[&str]| Vec::from_iter(BTreeSet::from_iter(names.iter().copied())).join(",");
    check_last_changes(programs, join_names).context("the rollback is refused")
}

pub fn run_rollback(
    RollbackArguments { to_file, keep, request }: RollbackArguments,
    registry: &Registry,
) -> Result<ExitCode> {
    ensure!(
        request.retry_until.is_none() || to_file,
        "rollback takes --retry-until only with --to-file: a repeated rollback would undo the first"
    );
    let change = ProgramChange::Rollback { is_to_file: to_file, retention: keep.map(Into::into) };
    if let Some(directory) = request.fleet.as_ref().filter(|_| !to_file) {
        check_fleet_rollback(&select_members(directory, &request.targets.sites)?, &change, registry)?;
    }
    send_change(&request, "The rollback", &change, registry)
}
