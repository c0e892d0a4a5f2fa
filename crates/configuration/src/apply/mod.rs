//! `quorumloop apply`: plans the change that an edit of the file asks for, checks it, signs it and has the nodes run it.
//!
//! Every node first stores the file, and keeps running. A second order then activates it, so each step can be repeated.

mod activation;
mod backup;
mod base;
mod catch_up;
mod common_settings;
mod distribution;
mod downloads;
mod host_edits;
mod leaving;
mod member_changes;
mod messages;
mod options;
mod removed_loops;
mod replica_list;
mod restore;
mod restored_programs;
mod revoked_keys;
mod running;
mod settlement;
mod stored_programs;
mod summary;
mod survey;

pub use crate::configuration::revision::RevisionOptions;
pub use backup::{ARTIFACT_DIRECTORY_NAME, Backup, BackupSummary, create_backup, read_artifact_file};
pub use catch_up::{fetch_later_file, fetch_lost_file};
pub use member_changes::{FaultLister, MemberFault, MemberFaults};
pub use messages::{
    ArchiveOrder, ArchiveRequest, ChangeAction, ConfigurationStore, HandoverRequest, Transition, hash_file,
};
pub use options::{ApplyOptions, ParameterChange, ParameterCheck};
pub use running::{
    ConfigurationSource, RunningPart, add_running_handler, fetch_confirmed_answer, fetch_running_text,
    read_running_parts,
};
pub use stored_programs::StoredProgram;

use crate::configuration::file::RootTable;
use crate::configuration::members::Replicas;
use crate::configuration::plan::{AppliedTable, Plan, ShardProgram, compute_source_digest, compute_source_hash};
use crate::configuration::revision::Planner;
use crate::configuration::stored::{AppliedFile, is_same_directory};
use crate::configuration::{list_examples, list_nodes, list_site_requests, load_registration, read_text};
use crate::file_edits::replace_text;
use crate::keys::{OPERATOR_NAME, get_key_path, read_key_file};
use crate::management::CLIENT_THREAD_COUNT;
use crate::parallel::map_in_parallel;
use crate::{Configuration, FileParameters, NodeConfiguration};
use activation::Activation;
use anyhow::{Context, Result, bail, ensure};
use distribution::{distribute_file, report_distribution, sort_views, upload_file};
use member_changes::MemberChanges;
use messages::{DATA_DIRECTORY_REMEDY, FILE_SIZE_MAX, Order};
use quorumloop_controller::{ArtifactHash, Registry, Retention};
use quorumloop_node::describe_conversion_failure;
use quorumloop_wire::{Certificate, SecretKey, WEAK_QUORUM_SIZE};
use restored_programs::RestoredPrograms;
use serde::Serialize;
use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use stored_programs::SavedStates;
use survey::{NodeView, Survey};

#[derive(Serialize)]
pub struct ApplyOutcome {
    pub generation: u32,
    pub is_dry_run: bool,
    /// False if a node has yet to get or to run the change. Another call then goes on.
    pub is_complete: bool,
    /// The running nodes that take the change only through a restart.
    pub restarting_nodes: Vec<String>,
    /// The last one that this call has signed. The file may have been edited since.
    #[serde(skip)]
    pub configuration: Configuration,
    #[serde(skip)]
    pub parameter_change: ParameterChange,
    /// The programs that the restored states name, and their controllers.
    #[serde(skip)]
    pub restored_artifacts: BTreeMap<ArtifactHash, Vec<u8>>,
}

/// Refuses to give the loops of one site, and so their commands, to a sensor or actuator node of another.
fn check_device_nodes(base: &Plan, plan: &Plan) -> Result<()> {
    let list_device_nodes = |plan: &Plan| {
        let sites = plan.list_bound_sites();
        let devices = plan.descriptors.iter().flat_map(|descriptor| &descriptor.shard.devices);
        let devices = devices.filter(|device| device.loops.start < base.next_ids.r#loop);
        let devices = devices.filter_map(|device| Some((device, sites.find_name(device.loops.start)?.site_id)));
        let nodes = devices.flat_map(|(device, site_id)| device.get_nodes().map(|id| (id, site_id.to_string())));
        BTreeMap::from_iter(nodes)
    };
    let former_sites = list_device_nodes(base);
    for (node_id, site_id) in list_device_nodes(plan) {
        if let Some(former_id) = former_sites.get(&node_id).filter(|&former_id| *former_id != site_id) {
            bail!(
                "{} would move from site {former_id} to site {site_id}, and get the commands of that site's loops. Give a \
                 renamed site its former name as `id`. If the node now has other equipment, give the node a new name",
                plan.find_node_name(node_id).unwrap_or_default()
            );
        }
    }
    Ok(())
}

/// Converts each saved state as the replicas will. Returns the number of loops of which no replica has shown one.
fn check_conversions(configuration: &Configuration, saved_states: &[SavedStates]) -> Result<usize> {
    let (cluster, layout) = (&configuration.cluster, configuration.cluster.get_layout());
    let mut predecessors_by_loop = stored_programs::group_predecessors(configuration);
    predecessors_by_loop.retain(|_, predecessors| {
        predecessors.retain(|it| !it.layout.has_same_program(&layout));
        !predecessors.is_empty()
    });
    // By loop: the number of its states, and why those that fail do.
    let (mut results, state) = (BTreeMap::<_, (usize, Vec<_>)>::new(), &mut vec![0; layout.state_size]);
    for SavedStates { certificates, .. } in saved_states {
        for (&loop_id, bytes) in certificates {
            let (Some(predecessors), Ok(certificate)) = (predecessors_by_loop.get(&loop_id), Certificate::parse(bytes))
            else {
                continue;
            };
            let (state_count, failures) = results.entry(loop_id).or_default();
            *state_count += 1;
            if let Some(former) = predecessors.iter().find(|it| it.layout.is_certificate_of(loop_id, &certificate)) {
                let (conversion, version) =
                    (&former.create_conversion(loop_id, layout.period_ns), former.layout.version);
                let result =
                    quorumloop_migration::convert_state(&cluster.program, conversion, version, &certificate, state);
                failures.extend(
                    result.err().map(|error| describe_conversion_failure(&former.layout, cluster, loop_id, &error)),
                );
            }
        }
    }
    // One faulty replica can make up a state.
    let is_failed = |(state_count, failures): &&(usize, Vec<_>)| failures.len() >= WEAK_QUORUM_SIZE.min(*state_count);
    if let Some((_, failures)) = results.values().find(is_failed) {
        bail!("the stored state cannot be converted: {}", failures[0]);
    }
    Ok(predecessors_by_loop.len() - results.len())
}

fn check_libraries(table: &RootTable, path: &Path, survey: &Survey, operator_key: &SecretKey) -> Result<()> {
    let Some(library) = &table.controller_library else { return Ok(()) };
    let order =
        &Order::CheckLibrary { path: library.clone(), file_hash: hash_file(&path.with_file_name("").join(library))? };
    let views = Vec::from_iter(survey.views.iter().filter(|view| view.is_running));
    let check_node = |view: &&NodeView| {
        let result = view.send_order(order, operator_key);
        result.map(drop).with_context(|| format!("install the controller_library on the host of {}", view.node.name))
    };
    map_in_parallel(&views, CLIENT_THREAD_COUNT, check_node).into_iter().collect()
}

/// Commands go on until the restart. One that is sent after the check of the stored states would keep the replicas from starting.
fn check_deferred_conversion(configuration: &Configuration, base: &Plan) -> Result<()> {
    let get_field_hash = |plan: &Plan| plan.get_program().controller.revision.map(|it| it.command_field_hash);
    let mut predecessors =
        configuration.cluster.predecessors.iter().filter(|it| it.layout.controller == base.get_program().controller);
    ensure!(
        get_field_hash(base) == get_field_hash(&configuration.plan)
            || predecessors.all(|it| it.retention == Some(Retention::Nothing)),
        "the new controller has other command fields, so it cannot keep a command that is sent before the restart. Pass --keep \
         nothing, or leave out --defer"
    );
    Ok(())
}

/// Refuses another address for a node that still runs at its former one. `apply` would not reach it, and its peers would leave it.
fn check_moved_nodes(former_nodes: &[NodeConfiguration], survey: &Survey, table: &RootTable) -> Result<()> {
    let silent_views = survey.views.iter().filter(|view| !view.is_running);
    let silent_nodes = BTreeMap::from_iter(silent_views.map(|view| (&view.node.name, view.node)));
    let is_moved = |former: &&NodeConfiguration| {
        let node = silent_nodes.get(&former.name).filter(|node| node.public_key == former.public_key);
        node.is_some_and(|node| !node.list_addresses().eq(former.list_addresses()))
    };
    let check_node = |former: &&NodeConfiguration| {
        ensure!(
            !NodeView::is_answering(former, &table.cluster_id),
            "{} still runs at {}, and would be cut off. Stop it, run `apply`, and start it with the new file",
            former.name,
            former.address
        );
        Ok(())
    };
    let moved_nodes = Vec::from_iter(former_nodes.iter().filter(is_moved));
    map_in_parallel(&moved_nodes, CLIENT_THREAD_COUNT, check_node).into_iter().collect()
}

/// Writes the plan, starting with `changes`.
fn report_plan(
    base: &Plan,
    configuration: &Configuration,
    replica_texts: &[String],
    mut changes: Vec<String>,
    output: &mut dyn Write,
) -> Result<()> {
    let plan = &*configuration.plan;
    if plan.generation == base.generation {
        return Ok(writeln!(output, "The file has not changed since generation {}.", plan.generation)?);
    }
    changes.extend(summary::describe_changes(base, plan));
    changes.extend(summary::describe_setting_changes(replica_texts, &configuration.text)?);
    writeln!(output, "Generation {} follows generation {}.", plan.generation, base.generation)?;
    changes.iter().try_for_each(|change| writeln!(output, "  {change}"))?;
    Ok(())
}

/// Writes the replacements that follow the generation of `configuration`, and fails if a node could not run one of them. Returns
/// false if there are none.
fn report_replacements(configuration: &Configuration, table: &RootTable, output: &mut dyn Write) -> Result<bool> {
    let Configuration { plan, cluster, text, .. } = configuration;
    let rounds = Replicas::new(table, &plan.node_ids).list_rounds(plan);
    for (_, round) in &rounds {
        configuration.parse_revision(&AppliedTable::new(round, &cluster.id, None)?.insert_into(text)?)?;
    }
    let lines = summary::describe_replacements(plan, &rounds);
    if !lines.is_empty() {
        writeln!(output, "Further generations then replace one member of a shard at a time.")?;
        lines.iter().try_for_each(|line| writeln!(output, "  {line}"))?;
        writeln!(output, "Until its new member votes, a shard has 3 replicas, and one fault stalls its loops.")?;
    }
    Ok(!lines.is_empty())
}

/// Returns the file that most replicas have, or else that of `--from`.
fn find_former_table(replica_texts: &[String], options: &ApplyOptions) -> Option<RootTable> {
    let count_holders = |text: &&String| replica_texts.iter().filter(|other| other == text).count();
    let named_text = options.base_path.as_ref().and_then(|path| read_text(path).ok());
    RootTable::parse_text(replica_texts.iter().max_by_key(count_holders).or(named_text.as_ref())?).ok()
}

/// What [`apply_revision`] has done.
struct Revision {
    outcome: ApplyOutcome,
    operator_key: SecretKey,
    /// Members are still to be replaced, or the tables of replaced ones to be deleted.
    has_further_steps: bool,
}

/// Applies the configuration file `path`, and describes each step to `output`. It changes nothing before all checks have
/// passed, so an error means that nothing has changed.
pub fn apply_file(
    path: &Path,
    options: &ApplyOptions,
    registry: &Registry,
    output: &mut dyn Write,
) -> Result<ApplyOutcome> {
    let text = &read_text(path)?;
    let mut revision = apply_revision(path, [text, text], options, registry, output)?;
    if revision.has_further_steps && !options.is_dry_run {
        let result = match options.defers_activation {
            true => Ok(false),
            false => replace_members(&mut revision, options, registry, output),
        };
        revision.outcome.is_complete =
            result.or_else(|error| writeln!(output, "The replacements have stopped: {error:#}").map(|()| false))?;
        if !revision.outcome.is_complete {
            writeln!(output, "Run `apply` again to go on.")?;
        }
    }
    if revision.outcome.is_complete && !options.is_dry_run && !options.defers_activation {
        // The change itself is complete, and a missing note only makes a later `apply` ask for the states.
        _ = settlement::record_settlement(&revision.outcome.configuration, &revision.operator_key);
    }
    Ok(revision.outcome)
}

/// Takes the shards through their replacements, and then removes the leaving replicas. Returns true if all nodes have followed.
fn replace_members(
    revision: &mut Revision,
    options: &ApplyOptions,
    registry: &Registry,
    output: &mut dyn Write,
) -> Result<bool> {
    let Revision { outcome, operator_key, .. } = revision;
    let configuration = &outcome.configuration;
    let survey = Survey::new(
        &configuration.nodes,
        &configuration.cluster.id,
        configuration.operator_public_key,
        &configuration.data_directory,
    );
    let mut changes = MemberChanges::new(
        configuration.clone(),
        &survey,
        operator_key,
        options.list_member_faults,
        options.has_updated_devices,
    )?;
    let result = changes.take_steps(output);
    let Configuration { path, text, plan, .. } = &changes.configuration;
    (outcome.generation, outcome.configuration) = (plan.generation, changes.configuration.clone());
    if !result? {
        return Ok(false);
    }
    let Some(new_text) = leaving::remove_tables(text, plan)? else { return Ok(true) };
    let options = ApplyOptions { key_path: options.key_path.clone(), ..ApplyOptions::default() };
    let last_outcome = apply_revision(path, [text, &new_text], &options, registry, output)?.outcome;
    (outcome.generation, outcome.configuration) = (last_outcome.generation, last_outcome.configuration);
    Ok(last_outcome.is_complete)
}

/// Makes one generation of `text`, which changes no member of a shard. The file `path` has `stored_text`.
fn apply_revision(
    path: &Path,
    [stored_text, text]: [&str; 2],
    given_options: &ApplyOptions,
    registry: &Registry,
    output: &mut dyn Write,
) -> Result<Revision> {
    let options = given_options;
    let parse_file = || {
        let table = RootTable::parse_text(text)?;
        let registration = load_registration(&table, path, registry)?;
        let nodes = list_nodes(&table)?;
        anyhow::Ok((table, registration, nodes, AppliedFile::parse_text(text)?))
    };
    let (table, registration, nodes, file) = &parse_file().with_context(|| path.display().to_string())?;
    let requests = &list_site_requests(table, registration.program.get_description())?;
    let program = ShardProgram::new(&registration.program, table.convert_timing()?);
    let key_path = options.key_path.clone().unwrap_or(get_key_path(&path.with_file_name(""), OPERATOR_NAME));
    let operator_key = &read_key_file(&key_path, OPERATOR_NAME, &table.operator_public_key)?;

    let survey = &Survey::new(nodes, &table.cluster_id, table.operator_public_key, &table.get_data_directory(path));
    let backup = options.backup_directory.as_deref().map(Backup::read_from_directory).transpose()?;
    let mut options = options.clone();
    if let (Some(backup), None) = (backup.as_ref().zip(options.backup_directory.as_deref()), &options.base_path) {
        options.base_path = restore::select_base_path(path, file.as_ref(), backup, survey, &table.operator_public_key);
    }
    let options = &options;
    let stored_base = &base::select_base(file.as_ref(), table, survey, options, registry)?;
    survey.check_keys()?;
    let source_hash = compute_source_hash(text)?;
    // A generation that the nodes have only stored has no effect yet, so an edit starts from the one that they run.
    let running = survey.download_earlier_file(stored_base.generation);
    let is_edited = source_hash != stored_base.source_hash || program != *stored_base.get_program();
    let has_other_renames = |running: &Plan| base::has_other_renames(&options.revision, stored_base, running);
    let replaced =
        running.as_ref().filter(|(file, _)| (is_edited || has_other_renames(&file.plan)) && backup.is_none());
    let replaced = replaced.filter(|(file, _)| !base::has_removed_loop(stored_base, &file.plan, survey));
    let running_base = replaced.and_then(|(file, names)| base::select_running_base(stored_base, &file.plan, names));
    let base = running_base.as_ref().unwrap_or(stored_base);
    let revision_options = &match &running_base {
        Some(running_base) => base::rebase_renames(&options.revision, stored_base, running_base, requests),
        None => base::remove_applied_renames(&options.revision, base, source_hash),
    };
    let settled_shards = &settlement::list_settled_shards(base, file.as_ref().map(|file| &file.plan), survey);
    let stored_texts = &survey.download_replica_texts();
    let running_texts = running.iter().flat_map(|(file, names)| names.iter().map(|_| file.text.clone()));
    let running_texts = &Vec::from_iter(running_texts);
    let replica_texts = if running_base.is_some() { running_texts } else { stored_texts };
    let named_text = Vec::from_iter(options.base_path.iter().filter_map(|path| read_text(path).ok()));
    let former_texts =
        if named_text.is_empty() { (&replica_texts[..], WEAK_QUORUM_SIZE) } else { (&named_text[..], 1) };
    let behind_replicas = running.as_ref().filter(|_| running_base.is_none() && backup.is_none());
    let keeps_spares = behind_replicas.is_some_and(|(_, names)| removed_loops::needs_activation(base, names));
    let lost_names = &options.lost_names;
    if let Some(text) = leaving::restore_tables((text, table), (base, survey), former_texts, lost_names, keeps_spares)?
    {
        return apply_revision(path, [stored_text, &text], given_options, registry, output);
    }
    if backup.is_none() {
        restore::check_restore_id(base, file.as_ref().map(|file| &file.plan), stored_texts)?;
    }
    let former_table = find_former_table(replica_texts, options);
    let former_table = former_table.as_ref();
    let stopped_ids = &survey.list_stopped_nodes(base);
    let planner = Planner {
        base,
        settled_shards,
        stopped_ids,
        table,
        former_table,
        requests,
        program,
        options: revision_options,
    };
    let mut plan = planner.plan_revision(source_hash)?;
    plan.lineage.source_digest = Some(compute_source_digest(text)?);
    check_device_nodes(base, &plan)?;
    if backup.is_none() {
        planner.check_replacements(&plan)?;
    }
    let (program, retention) = (&registration.program, options.revision.retention);
    let mut restored_artifacts = BTreeMap::new();
    let mut notes = match backup.as_ref().zip(options.backup_directory.as_deref()) {
        Some((backup, directory)) => {
            let programs =
                &mut RestoredPrograms::new((backup, directory), (table, &plan), program, retention, registry)?;
            let notes = restore::insert_backup(&mut plan, backup, &table.cluster_id, program, (retention, programs))?;
            restored_artifacts = std::mem::take(&mut programs.artifacts);
            notes
        }
        None => restore::convert_start_states(&mut plan, base, program, retention).map(|()| Vec::new())?,
    };
    if running_base.is_some() {
        notes.push(format!("replace generation {}, which has not run", base.generation));
    }
    let base_texts = &host_edits::select_texts_of(stored_base, stored_texts);
    // Without the start states of a restore, the nodes can get the file again.
    let has_start_states = |plan: &Plan| plan.descriptors.iter().any(|it| !it.start_states.is_empty());
    let can_shrink = text.len() > FILE_SIZE_MAX && has_start_states(base) && !has_start_states(&plan);
    let is_repetition = base.generation > 0
        && !can_shrink
        && (plan.source_hash, plan.get_shard_generation()) == (base.source_hash, base.get_shard_generation())
        && plan.is_rebalancing == base.is_rebalancing
        && !host_edits::has_reloaded_settings(base_texts, text)?;
    if is_repetition {
        plan = base.clone();
    }
    let new_text = AppliedTable::new(&plan, &table.cluster_id, Some(operator_key))?.insert_into(text)?;
    let configuration = &Configuration::parse_with_registration(&new_text, path, registration)?;
    configuration.check_shard_sizes()?;
    configuration.check_trips()?;
    configuration.check_loops()?;
    options.check_gateways.map_or(Ok(()), |check_gateways| check_gateways(configuration, base_texts))?;
    report_plan(base, configuration, replica_texts, notes, output)?;
    if let Some((file, _)) = running.as_ref().filter(|_| running_base.is_none()) {
        writeln!(
            output,
            "Replicas still run generation {}, so these changes are yet to take effect.",
            file.plan.generation
        )?;
        summary::describe_changes(&file.plan, base).iter().try_for_each(|change| writeln!(output, "  {change}"))?;
    }
    let has_replacements = report_replacements(configuration, table, output)?;
    if !options.supersedes && !is_repetition {
        host_edits::check_host_edits(stored_texts, stored_base, &plan, table)?;
        let list_logged_names = || options.list_revoked_keys.map(|list| list(configuration)).unwrap_or_default();
        host_edits::check_revoked_keys(base_texts, (stored_base, survey), (table, source_hash), list_logged_names)?;
    }

    let removed_loops = list_examples(summary::list_missing_loops(base, &plan).into_iter());
    ensure!(
        removed_loops.is_empty() || options.allows_removal || options.is_dry_run,
        "the change removes {removed_loops}: pass --allow-removal. To keep a renamed loop pass --rename, and give a \
         renamed site its former name as `id`"
    );
    let layout = configuration.cluster.get_layout();
    let has_conversion = |it: &_| !layout.has_same_program(it);
    let may_convert = configuration.cluster.predecessors.iter().any(|it| has_conversion(&it.layout));
    ensure!(
        retention.is_none() || backup.is_some() || may_convert,
        "--keep needs another controller or period than that of the stored state"
    );
    let unadapted_loops = stored_programs::list_unadapted_loops(base, (former_table, table), configuration);
    let saved_states = &match backup.is_none() && (may_convert || !unadapted_loops.is_empty()) {
        true => stored_programs::read_saved_states(configuration, survey, options.base_path.as_deref(), operator_key),
        false => Vec::new(),
    };
    let unchecked_count = check_conversions(configuration, saved_states)?;
    if unchecked_count > 0 {
        writeln!(
            output,
            "No replica has shown the state of {unchecked_count} loops, so their conversion is unchecked."
        )?;
    }
    if options.defers_activation && survey.views.iter().any(|view| view.is_running) {
        check_deferred_conversion(configuration, base)?;
    }
    let has_other_library = former_table.is_some_and(|former| former.controller_library != table.controller_library);
    if has_other_library || base.get_program().controller != plan.get_program().controller {
        check_libraries(table, path, survey, operator_key)?;
    }
    // Otherwise each node makes this check, or its data is where the file says.
    if let Some(former) = former_table.filter(|_| backup.is_none() && !survey.has_report()) {
        let [former_directory, directory] = [former, table].map(|table| table.get_data_directory(path));
        ensure!(
            is_same_directory(&former_directory, &directory),
            "data_directory changes from {} to {}. {DATA_DIRECTORY_REMEDY}",
            former_directory.display(),
            directory.display()
        );
    }
    let followed_table = find_former_table(if running.is_some() { running_texts } else { stored_texts }, options);
    let load_parameters = |table: RootTable| {
        let plan = table.parse_applied_plan().unwrap_or_else(|_| base.clone());
        FileParameters::load_former((&table, &plan), path, program, registry).into()
    };
    let parameter_change = &ParameterChange {
        former_file: followed_table.filter(|_| backup.is_none()).map(load_parameters),
        has_conversion: has_conversion(&base.descriptors[0].get_layout()),
        retention,
        is_upgrade: stored_programs::is_upgrade(base, configuration, retention),
        stored_programs: stored_programs::list_stored_programs(configuration, saved_states),
        converted_loops: stored_programs::list_converted_loops(configuration),
        unadapted_loops,
    };
    if let Some(check_parameters) = options.check_parameters.filter(|_| backup.is_none()) {
        let loops = Vec::from_iter(configuration.get_loops().filter(|&loop_id| loop_id < base.next_ids.r#loop));
        check_parameters(configuration, operator_key, &loops, parameter_change)?;
    }
    // The nodes that a deferred generation has removed are only in the running file, and those that it has added in the stored one.
    let former_tables = [running_texts, stored_texts].map(|texts| find_former_table(texts, options));
    let former_nodes = former_tables.iter().flatten().filter_map(|table| list_nodes(table).ok()).flatten();
    let former_nodes = BTreeMap::from_iter(former_nodes.map(|node| (node.name.clone(), node)));
    let mut former_nodes = Vec::from_iter(former_nodes.into_values());
    check_moved_nodes(&former_nodes, survey, table)?;
    former_nodes.retain(|former| nodes.iter().all(|node| node.name != former.name));
    let former_survey =
        &Survey::new(&former_nodes, &table.cluster_id, table.operator_public_key, &table.get_data_directory(path));
    let (mut views, removed_views): (Vec<_>, Vec<_>) =
        survey.views.iter().chain(&former_survey.views).partition(|view| plan.node_ids.contains_key(&view.node.name));
    sort_views(&mut views, base);
    let is_too_large = new_text.len() > FILE_SIZE_MAX && views.iter().any(|view| view.is_running);
    let checked_views = if is_too_large { Vec::new() } else { [&views[..], &removed_views].concat() };
    let activation = Activation::check_nodes(configuration, &checked_views, operator_key, options.allows_restart)?;
    match is_too_large {
        true => writeln!(output, "The file has over {} MiB, which running nodes do not accept.", FILE_SIZE_MAX >> 20)?,
        false => activation.report_cost(output)?,
    }
    let has_further_steps = has_replacements || table.replica.iter().any(|replica| replica.state.is_some());
    let create_outcome = |is_complete| Revision {
        outcome: ApplyOutcome {
            generation: plan.generation,
            is_dry_run: options.is_dry_run,
            is_complete,
            restarting_nodes: activation.list_restarts().map(|(view, _)| view.node.name.clone()).collect(),
            configuration: configuration.clone(),
            parameter_change: parameter_change.clone(),
            restored_artifacts: restored_artifacts.clone(),
        },
        operator_key: operator_key.clone(),
        has_further_steps,
    };
    let restarting_names =
        activation.find_restarting_names().filter(|_| !options.allows_restart && !options.defers_activation);
    if options.is_dry_run {
        if has_replacements {
            let survey = Survey::new(
                &configuration.nodes,
                &table.cluster_id,
                table.operator_public_key,
                &configuration.data_directory,
            );
            MemberChanges::new(
                configuration.clone(),
                &survey,
                operator_key,
                options.list_member_faults,
                options.has_updated_devices,
            )?
            .report_obstacles(output)?;
        }
        let needs_removal = !removed_loops.is_empty() && !options.allows_removal;
        let flags = [(needs_removal, "--allow-removal"), (restarting_names.is_some(), "--allow-restart")];
        let notes =
            flags.iter().filter(|(is_needed, _)| *is_needed).map(|(_, flag)| format!(" The change needs {flag}."));
        writeln!(output, "This was a dry run, and nothing has changed.{}", String::from_iter(notes))?;
        return Ok(create_outcome(true));
    }
    if let Some(names) = restarting_names {
        bail!("the change restarts {names}: pass --allow-restart");
    }

    if backup.is_none() {
        let signer = (&table.cluster_id, operator_key);
        removed_loops::archive_removed_loops(base, [&views, &removed_views], &options.lost_names, signer, output)?;
    }
    restored_programs::install_artifacts(&restored_artifacts, &configuration.get_directory())?;
    // The file is first, so that a run after a crash sends the same generation.
    replace_text(path, stored_text, &new_text)?;
    if is_too_large {
        writeln!(output, "Stop all nodes, copy {} to every host, and start them.", path.display())?;
        return Ok(create_outcome(false));
    }
    let (file, mut failures) = (&configuration.create_applied_file()?, Vec::new());
    let stop_removed_nodes = || {
        // A node that fails to store the file also refuses the order.
        map_in_parallel(&removed_views, CLIENT_THREAD_COUNT, |view| {
            upload_file(view, &file.text, operator_key).is_ok()
        });
        if !options.defers_activation {
            failures = activation.stop_removed_devices(file);
        }
    };
    let Some(results) = distribute_file(file, &views, operator_key, stop_removed_nodes) else {
        replace_text(path, &new_text, stored_text)?;
        bail!("another `apply` has reached the nodes first, so this one has changed nothing");
    };
    if !views.iter().any(|view| view.is_running) {
        writeln!(output, "Copy {} to every host, and start the nodes.", path.display())?;
        return Ok(create_outcome(true));
    }
    failures.iter().try_for_each(|line| writeln!(output, "{line}"))?;
    let is_everywhere = report_distribution(configuration, base, &views, &results, output)?;
    if options.defers_activation {
        writeln!(output, "It takes effect when they restart, or with an `apply` without --defer.")?;
        return Ok(create_outcome(is_everywhere));
    }
    let lacks_file =
        |view: &NodeView| views.iter().zip(&results).any(|(it, result)| it.node == view.node && result.is_err());
    let is_complete = activation.activate_file(file, |view| !lacks_file(view), is_everywhere, output)?;
    Ok(create_outcome(is_complete && failures.is_empty()))
}
