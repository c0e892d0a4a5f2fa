//! The part of `apply` that gives the loops the edited parameters of the file, as `set` would.

use anyhow::{Context, Result, ensure};
use quorumloop_client::dispatch::{Outcome, describe_loops};
use quorumloop_client::programs::{ProgramChange, SwitchPlan, describe_change};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::apply::{ApplyOutcome, ParameterChange};
use quorumloop_wire::{LoopId, SecretKey};
use std::collections::btree_map::{BTreeMap, Entry};
use std::io::Write;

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

/// Fails if one of `loops` would refuse the parameters of `configuration`, which no node has yet.
pub fn check_parameters(
    configuration: &Configuration,
    key: &SecretKey,
    loops: &[LoopId],
    change: &ParameterChange,
) -> Result<()> {
    if configuration.cluster.program.get_parameters().is_empty() && !change.has_conversion {
        return Ok(());
    }
    let mut plan = SwitchPlan::new(configuration, loops, &ProgramChange::FollowFile(change.former_file.clone()))?;
    plan.check_conversions(change)?;
    if change.has_conversion {
        return Ok(());
    }
    let switched_loops = Vec::from_iter(plan.list_switches().map(|(loop_id, _)| loop_id));
    plan.upload_artifacts(key, |_| ())?;
    let failures = plan.list_failures().filter(|(loop_id, _)| switched_loops.binary_search(loop_id).is_ok());
    let failures = group_texts(configuration, failures.map(|(loop_id, outcome)| (loop_id, describe_failure(outcome))));
    let failures = Vec::from_iter(failures.into_iter().map(|(text, loops)| format!("for {loops}, {text}")));
    ensure!(failures.is_empty(), "the edited parameters are refused: {}", failures.join("; "));
    Ok(())
}

/// Says for which loops a deferred file has other parameters than the running one. Only a command switches a loop, and no restart.
pub fn report_deferred_edits(outcome: &ApplyOutcome, output: &mut dyn Write) -> Result<()> {
    let ApplyOutcome { configuration, parameter_change: ParameterChange { former_file, .. }, .. } = outcome;
    let Some(former_file) = former_file else { return Ok(()) };
    let mut stated = configuration.list_stated_parameters()?;
    stated.retain(|loop_id, values| former_file.by_loop.get(loop_id).is_some_and(|former| former != values));
    if !stated.is_empty() {
        let loops = describe_loops(configuration, &Vec::from_iter(stated.into_keys()));
        writeln!(output, "The edited parameters of {loops} need an `apply` without --defer, also after a restart.")?;
    }
    Ok(())
}

/// Fails unless the replicas of `loops` run a file with the parameters of `configuration`. Another `apply` may have replaced it.
fn check_running_parameters(configuration: &Configuration, loops: impl Iterator<Item = LoopId>) -> Result<()> {
    let (stated, mut running_files) = (configuration.list_stated_parameters()?, BTreeMap::new());
    for (loop_id, shard) in loops.filter_map(|loop_id| Some((loop_id, configuration.cluster.find_shard(loop_id)?))) {
        let running = match running_files.entry(&shard.replicas) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(
                configuration
                    .fetch_running_parameters(&shard.replicas)
                    .context("No parameter has changed, because the replicas' file is unknown")?,
            ),
        };
        ensure!(
            running.by_loop.get(&loop_id) == stated.get(&loop_id),
            "No parameter has changed, because the replicas run a file with other values for {} than generation {}",
            configuration.get_loop_name(loop_id),
            configuration.plan.generation
        );
    }
    Ok(())
}

/// Switches the loops that have not followed the signed file of `outcome` yet. Returns false if one is left.
pub fn follow_file(outcome: &ApplyOutcome, key: &SecretKey, output: &mut dyn Write) -> Result<bool> {
    let ApplyOutcome { configuration, parameter_change, .. } = outcome;
    let has_parameters = !configuration.cluster.program.get_parameters().is_empty();
    if !has_parameters && configuration.controller_library.is_none() {
        return Ok(true);
    }
    let loops = &Vec::from_iter(configuration.get_loops());
    let mut plan =
        SwitchPlan::new(configuration, loops, &ProgramChange::FollowFile(parameter_change.former_file.clone()))?;
    if outcome.is_complete {
        plan.adopt_deployed_controllers();
    }
    let changes = BTreeMap::from_iter(plan.list_switches().map(|(id, artifact)| (id, describe_change(artifact))));
    // This follows the plan, whose switches fail if a later `apply` has changed a loop since.
    check_running_parameters(configuration, changes.keys().copied())?;
    // Loops that do not run yet get the file's values if they start without a state, or convert it.
    let unreachable_loops = plan.list_failures().filter(|(_, outcome)| matches!(outcome, Outcome::Unreachable { .. }));
    let unreachable_loops = Vec::from_iter(unreachable_loops.map(|(loop_id, _)| loop_id));
    if has_parameters && !unreachable_loops.is_empty() {
        let loops = describe_loops(configuration, &unreachable_loops);
        writeln!(output, "If you have edited parameters of {loops}, run `apply` again once they run.")?;
    }
    let ParameterChange { is_upgrade, converted_loops, stored_programs, .. } = parameter_change;
    let is_unchecked = |loop_id: &LoopId| converted_loops.contains(loop_id) && !stored_programs.contains_key(loop_id);
    let unchecked_loops = Vec::from_iter(unreachable_loops.into_iter().filter(is_unchecked));
    if *is_upgrade && has_parameters && !unchecked_loops.is_empty() {
        writeln!(
            output,
            "The parameters from `set` of {} are unchecked. A loop whose values the new controller refuses fails its steps \
             until `set` or `rollback --to-file` corrects them.",
            describe_loops(configuration, &unchecked_loops)
        )?;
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
