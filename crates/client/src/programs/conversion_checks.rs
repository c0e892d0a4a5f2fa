//! Checks what a change of the controller or the period means for the parameters and commands of each loop, before any node has it.

use super::SwitchPlan;
use crate::dispatch::describe_loops;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_configuration::apply::{ParameterChange, StoredProgram};
use quorumloop_configuration::{Configuration, FileParameters};
use quorumloop_controller::commands::ProgramOrigin;
use quorumloop_controller::{Parameter, ProgramArtifact, Retention, ValueName, list_changed_parameters};
use quorumloop_wire::LoopId;
use std::collections::{BTreeMap, BTreeSet};

/// A conversion calls no `adapt_state`, so it may give no other values to a state that it keeps.
fn check_adaptations(
    configuration: &Configuration,
    programs: &BTreeMap<LoopId, StoredProgram>,
    former: &FileParameters,
) -> Result<()> {
    let (stated, defaults) = (configuration.list_stated_parameters()?, &configuration.cluster.program.list_defaults());
    let (mut changed_loops, mut changed_names) = (Vec::new(), BTreeSet::new());
    for (&loop_id, StoredProgram { origin, artifact, retention }) in programs {
        let Some(stated) = stated.get(&loop_id).filter(|_| *retention != Some(Retention::Commands)) else { continue };
        let values = match origin {
            ProgramOrigin::File => stated,
            ProgramOrigin::Parameters => &artifact.setup.parameters,
            ProgramOrigin::Controller(_) => continue,
        };
        // Known defaults complete the values themselves.
        let stated_defaults = former.defaults.is_none().then(|| former.list_stated_defaults(loop_id));
        let former_values = &artifact.with_stated_defaults(&stated_defaults.unwrap_or_default()).setup.parameters;
        let names = list_changed_parameters((former_values, former.defaults.as_ref()), (values, defaults));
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

/// Commands and schedules store numbers, so each name of a command field's value must keep its number.
fn check_value_names(configuration: &Configuration, former: &FileParameters) -> Result<()> {
    let program = &configuration.cluster.program;
    let is_field = |signal: &str| program.get_description().command_fields.iter().any(|field| field.name == signal);
    let mut conflicts = former.value_names.list_conflicts(program.get_value_names());
    if let Some(ValueName { signal, value, name }) = conflicts.find(|conflict| is_field(&conflict.signal)) {
        bail!(
            "the former controller names {signal} = {value} `{name}`, and the new one does not, so a stored command could change \
             its meaning. Keep that name with its number, or pass --keep nothing"
        );
    }
    Ok(())
}

/// True unless the configured controller drops a known parameter of the `former` one, or narrows its range.
fn covers_ranges(configuration: &Configuration, former: &FileParameters) -> bool {
    let parameters = configuration.cluster.program.get_parameters();
    former.declarations.iter().all(|Parameter { name, range, .. }| {
        let parameter = parameters.iter().find(|parameter| parameter.name == *name);
        parameter.is_some_and(|it| it.range.contains(range.start()) && it.range.contains(range.end()))
    })
}

/// Returns the file that the loops have run with, and with its controller's declarations if a host has those.
fn find_former_file(configuration: &Configuration, change: &ParameterChange) -> Option<FileParameters> {
    let former = change.former_file.as_deref();
    // The former library may have left this host, and a former built-in controller has left with its binary.
    let fetch_running = || configuration.fetch_running_parameters(&configuration.cluster.shards[0].replicas).ok();
    former.is_none_or(|it| it.defaults.is_none()).then(fetch_running).flatten().or(former.cloned())
}

impl SwitchPlan<'_> {
    /// Fails unless each loop keeps the meaning of its state and its commands through the conversions that it awaits, and the
    /// configured controller and period take its parameters. It runs that controller's code.
    pub fn check_conversions(&self, change: &ParameterChange) -> Result<()> {
        let (configuration, mut programs) = (self.configuration, BTreeMap::new());
        let is_keeping = change.has_conversion && change.retention != Some(Retention::Nothing);
        for loop_id in self.list_loops() {
            let program = match self.present_programs.get(&loop_id).cloned() {
                Some((origin, artifact)) => {
                    is_keeping.then_some(StoredProgram { origin, artifact, retention: change.retention })
                }
                None => change.stored_programs.get(&loop_id).cloned().flatten(),
            };
            programs.extend(program.map(|program| (loop_id, program)));
        }
        if !is_keeping && programs.is_empty() {
            return self.check_unknown_programs(change, &change.unadapted_loops);
        }
        let former = find_former_file(configuration, change);
        let former_defaults = former.as_ref().and_then(|former| former.defaults.as_ref());
        // The documented steps of an upgrade show no state. That is safe only if no value of a `set` leaves its range.
        let is_exempt = change.is_upgrade && former.as_ref().is_none_or(|it| covers_ranges(configuration, it));
        let is_declared = is_keeping && !is_exempt;
        let needs_programs = is_declared && former_defaults.is_none_or(|defaults| !defaults.is_empty());
        if needs_programs {
            self.check_unknown_programs(change, &change.converted_loops)?;
        } else if !is_keeping {
            self.check_unknown_programs(change, &change.unadapted_loops)?;
        }
        self.check_kept_values(&programs)?;

        let program = &configuration.cluster.program;
        let is_adapted = program.has_state_adapter() && change.retention != Some(Retention::Commands);
        let has_value_names = program.get_value_names() != &Default::default();
        ensure!(
            !is_declared || former_defaults.is_some() || !(is_adapted || has_value_names),
            "this host lacks the former controller, whose defaults and value names the stored states need. Put the former \
             controller_library back beside the new one, or apply the change while the nodes run"
        );
        let Some(former) = &former else { return Ok(()) };
        check_value_names(configuration, former)?;
        // An upgrade needs no state, and leaves each loop the values that it has.
        for loop_id in self.list_unknown_loops(change).filter(|_| is_keeping) {
            let Some(artifact) = former.by_loop.get(&loop_id).cloned().map(ProgramArtifact::from_file) else {
                continue;
            };
            programs
                .insert(loop_id, StoredProgram { origin: ProgramOrigin::File, artifact, retention: change.retention });
        }
        if program.has_state_adapter() { check_adaptations(configuration, &programs, former) } else { Ok(()) }
    }

    /// Lists the loops whose programs no replica has shown.
    fn list_unknown_loops(&self, change: &ParameterChange) -> impl Iterator<Item = LoopId> {
        self.list_loops()
            .filter(|id| !self.present_programs.contains_key(id) && !change.stored_programs.contains_key(id))
    }

    /// Fails unless a replica has shown the program of each of `loops`.
    fn check_unknown_programs(&self, change: &ParameterChange, loops: &BTreeSet<LoopId>) -> Result<()> {
        let unknown_loops = Vec::from_iter(self.list_unknown_loops(change).filter(|loop_id| loops.contains(loop_id)));
        ensure!(
            unknown_loops.is_empty(),
            "this change depends on the stored parameters of {}, and no replica shows those. Start the nodes first, or copy the \
             whole data directory of a replica that has run until the stop, and pass its applied.toml with --from. For several \
             replicas, put the copies in {}, each under its name",
            describe_loops(self.configuration, &unknown_loops),
            self.configuration.data_directory.display()
        );
        Ok(())
    }

    /// Fails unless the configured controller and period take the values that `programs` keep, and those that this plan then sets.
    fn check_kept_values(&self, programs: &BTreeMap<LoopId, StoredProgram>) -> Result<()> {
        let (configuration, mut checked_hashes) = (self.configuration, BTreeSet::new());
        let (program, switches) = (&configuration.cluster.program, BTreeMap::from_iter(self.list_switches()));
        for (&loop_id, StoredProgram { origin, artifact: present, retention }) in programs {
            let name = configuration.get_loop_name(loop_id);
            match *origin {
                ProgramOrigin::File => continue,
                ProgramOrigin::Controller(fingerprint) if fingerprint != program.get_fingerprint() => {
                    let names = present.list_overridden_names();
                    if *retention == Some(Retention::Commands) && !names.is_empty() {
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
        Ok(())
    }
}
