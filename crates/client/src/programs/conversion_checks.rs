//! Checks what a change of the controller or the period means for the parameters of each loop, before any node has it.

use super::SwitchPlan;
use crate::dispatch::describe_loops;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_configuration::{Configuration, FileParameters};
use quorumloop_controller::commands::ProgramOrigin;
use quorumloop_controller::{ParameterValues, ProgramArtifact, Retention};
use quorumloop_wire::LoopId;
use std::collections::{BTreeMap, BTreeSet};

/// Lists the parameters of the `former` controller that have other `values` under the configured one than `former_values`.
fn list_changed_names(
    (former, former_values): (&FileParameters, &ParameterValues),
    (defaults, values): (&ParameterValues, &ParameterValues),
) -> Vec<String> {
    let is_changed = |&(name, default): &(&String, &f64)| {
        let former_value = former_values.get(name).or(former.defaults.as_ref().and_then(|it| it.get(name)));
        // As in a switch, a parameter that the former controller is not known to have counts as unchanged.
        former_value.is_some_and(|former_value| former_value != values.get(name).unwrap_or(default))
    };
    defaults.iter().filter(is_changed).map(|(name, _)| name.clone()).collect()
}

/// A conversion calls no `adapt_state`, so it may give no other values to a state that it keeps. `programs` has the loops that answer.
fn check_adaptations(
    configuration: &Configuration,
    loops: &[LoopId],
    programs: &BTreeMap<LoopId, (ProgramOrigin, ProgramArtifact)>,
    former: &FileParameters,
) -> Result<()> {
    let (stated, defaults) = (configuration.list_stated_parameters()?, &configuration.cluster.program.list_defaults());
    let (mut changed_loops, mut changed_names) = (Vec::new(), BTreeSet::new());
    for &loop_id in loops {
        let Some((former_stated, stated)) = former.by_loop.get(&loop_id).zip(stated.get(&loop_id)) else { continue };
        let complete_values =
            |it: &ProgramArtifact| it.with_stated_defaults(&former.list_stated_defaults(loop_id)).setup.parameters;
        let (former_values, values) = match programs.get(&loop_id) {
            None => (former_stated.clone(), stated),
            Some((ProgramOrigin::File, artifact)) => (complete_values(artifact), stated),
            Some((ProgramOrigin::Parameters, artifact)) => (complete_values(artifact), &artifact.setup.parameters),
            Some((ProgramOrigin::Controller(_), _)) => continue,
        };
        let names = list_changed_names((former, &former_values), (defaults, values));
        changed_loops.extend((!names.is_empty()).then_some(loop_id));
        changed_names.extend(names);
    }
    ensure!(
        changed_loops.is_empty(),
        "the change gives {} other values of {}, and the controller adapts its state to those only while the loops run. Apply the \
         parameters to the running nodes before or after the change of the controller or the period. If a default changes, first \
         apply a file that states the former value",
        describe_loops(configuration, &changed_loops),
        Vec::from_iter(changed_names).join(", ")
    );
    Ok(())
}

impl SwitchPlan<'_> {
    /// Fails unless the configured controller and period, which the replicas do not run yet, take the parameters that each loop keeps
    /// through their restart, and those that this plan then gives it. It runs that controller's code.
    pub fn check_kept_parameters(&self, former: Option<&FileParameters>, retention: Option<Retention>) -> Result<()> {
        if retention == Some(Retention::Nothing) {
            return Ok(());
        }
        let (configuration, mut checked_hashes) = (self.configuration, BTreeSet::new());
        let (program, switches) = (&configuration.cluster.program, BTreeMap::from_iter(self.list_switches()));
        for (&loop_id, (origin, present)) in &self.present_programs {
            let name = configuration.get_loop_name(loop_id);
            match *origin {
                ProgramOrigin::File => continue,
                ProgramOrigin::Controller(fingerprint) if fingerprint != program.get_fingerprint() => {
                    let names = present.list_overridden_names();
                    if retention == Some(Retention::Commands) && !names.is_empty() {
                        bail!(
                            "{name} would lose its values of {} with its deployed controller. First run `quorumloop deploy` with \
                             the file's controller, or `quorumloop rollback --to-file`",
                            names.join(", ")
                        );
                    }
                    continue;
                }
                _ => {}
            }
            for artifact in [present].into_iter().chain(switches.get(&loop_id).copied()) {
                let artifact = ProgramArtifact::from_file(artifact.select_values(program.get_parameters()));
                if checked_hashes.insert(artifact.compute_hash()) {
                    program.add_program(&artifact).with_context(|| {
                        format!(
                            "{name} keeps the parameters of a `set`, so first change those, or run `rollback --to-file`"
                        )
                    })?;
                }
            }
        }
        if retention == Some(Retention::Commands) || !program.has_state_adapter() {
            return Ok(());
        }
        // The former library may have left this host, and a former built-in controller has left with its binary.
        let fetch_running = || configuration.fetch_running_parameters(&configuration.cluster.shards[0].replicas).ok();
        let running = former.is_none_or(|it| it.defaults.is_none()).then(fetch_running).flatten();
        let Some(former) = running.as_ref().or(former) else { return Ok(()) };
        check_adaptations(configuration, &Vec::from_iter(self.list_loops()), &self.present_programs, former)
    }
}
