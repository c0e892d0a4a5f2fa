//! The part of `apply` that gives the loops the edited parameters of the file, as `set` would.

use anyhow::{Result, ensure};
use quorumloop_client::dispatch::{Outcome, describe_loops};
use quorumloop_client::programs::{ProgramChange, SwitchPlan, describe_change};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::keys::{OPERATOR_NAME, get_key_path, read_key_file};
use quorumloop_controller::Registry;
use quorumloop_wire::{LoopId, SecretKey};
use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};

/// Returns each text with its loops.
fn group_texts(configuration: &Configuration, texts: impl Iterator<Item = (LoopId, String)>) -> Vec<(String, String)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    texts.for_each(|(loop_id, text)| groups.entry(text).or_default().push(loop_id));
    groups.into_iter().map(|(text, loops)| (text, describe_loops(configuration, &loops))).collect()
}

fn describe_failure(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Refused { replies } | Outcome::Unreachable { replies } => replies.join("; "),
        _ => "the change is not confirmed".into(),
    }
}

/// Fails if one of `loops` would refuse the parameters of `configuration`, which no node has yet. `is_offline` says that the
/// controller or the period changes too.
pub fn check_parameters(
    configuration: &Configuration,
    key: &SecretKey,
    loops: &[LoopId],
    is_offline: bool,
) -> Result<()> {
    if configuration.cluster.program.get_parameters().is_empty() && !is_offline {
        return Ok(());
    }
    let mut plan = SwitchPlan::new(configuration, loops, &ProgramChange::FollowFile)?;
    if is_offline {
        return plan.check_kept_parameters();
    }
    let switched_loops = Vec::from_iter(plan.list_switches().map(|(loop_id, _)| loop_id));
    plan.upload_artifacts(key, |_| ())?;
    let failures = plan.list_failures().filter(|(loop_id, _)| switched_loops.binary_search(loop_id).is_ok());
    let failures = group_texts(configuration, failures.map(|(loop_id, outcome)| (loop_id, describe_failure(outcome))));
    let failures = Vec::from_iter(failures.into_iter().map(|(text, loops)| format!("for {loops}, {text}")));
    ensure!(failures.is_empty(), "the edited parameters are refused: {}", failures.join("; "));
    Ok(())
}

/// Switches the loops that have not followed the file `path` yet. Returns false if one is left. `is_active` says that all nodes
/// have the file's generation.
pub fn follow_file(
    path: &Path,
    key_path: Option<PathBuf>,
    is_active: bool,
    registry: &Registry,
    output: &mut dyn Write,
) -> Result<bool> {
    let configuration = &Configuration::read_file(path, registry)?;
    let has_parameters = !configuration.cluster.program.get_parameters().is_empty();
    if !has_parameters && configuration.controller_library.is_none() {
        return Ok(true);
    }
    let key_path = key_path.unwrap_or(get_key_path(&path.with_file_name(""), OPERATOR_NAME));
    let key = &read_key_file(&key_path, OPERATOR_NAME, &configuration.operator_public_key)?;
    let loops = &Vec::from_iter(configuration.get_loops());
    let mut plan = SwitchPlan::new(configuration, loops, &ProgramChange::FollowFile)?;
    if is_active {
        plan.adopt_deployed_controllers();
    }
    let changes = BTreeMap::from_iter(plan.list_switches().map(|(id, artifact)| (id, describe_change(artifact))));
    // Loops that do not run yet get the file's values if they start without a state, or convert it.
    let unreachable_loops = plan.list_failures().filter(|(_, outcome)| matches!(outcome, Outcome::Unreachable { .. }));
    let unreachable_loops = Vec::from_iter(unreachable_loops.map(|(loop_id, _)| loop_id));
    if has_parameters && !unreachable_loops.is_empty() {
        let loops = describe_loops(configuration, &unreachable_loops);
        writeln!(output, "If you have edited parameters of {loops}, run `apply` again once they run.")?;
    }
    plan.upload_artifacts(key, |_| ())?;
    let report = plan.send_commands(key, None)?;
    let (mut texts, mut is_complete) = (Vec::new(), true);
    for (&loop_id, result) in loops.iter().zip(&report.dispatch.results) {
        match (&result.outcome, changes.get(&loop_id)) {
            (Outcome::InEffect { period }, Some(change)) => {
                texts.push((loop_id, format!("{change}, in period {period}")))
            }
            (Outcome::InEffect { .. } | Outcome::Unsaved { .. } | Outcome::Unreachable { .. }, None) => {}
            (outcome, _) => {
                texts.push((loop_id, format!("not changed, so run `apply` again ({})", describe_failure(outcome))));
                is_complete = false;
            }
        }
    }
    for (text, loops) in group_texts(configuration, texts.into_iter().chain(report.warnings)) {
        writeln!(output, "Parameters of {loops}: {text}.")?;
    }
    Ok(is_complete)
}
