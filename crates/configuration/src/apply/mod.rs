//! `quorumloop apply`: plans the change that an edit of the file asks for, checks it, signs it and has the nodes run it.
//!
//! Every node first stores the file, and keeps running. A second order then activates it, so each step can be repeated.

mod activation;
mod backup;
mod catch_up;
mod host_edits;
mod messages;
mod restore;
mod running;
mod summary;
mod survey;

pub use crate::configuration::revision::RevisionOptions;
pub use backup::{BackupSummary, create_backup};
pub use catch_up::{fetch_applied_text, fetch_later_file};
pub use messages::{ChangeAction, ConfigurationStore, Transition, hash_file};

use crate::configuration::file::RootTable;
use crate::configuration::plan::{AppliedTable, Plan, ShardProgram, compute_source_hash};
use crate::configuration::revision::Planner;
use crate::configuration::stored::AppliedFile;
use crate::configuration::{list_examples, list_nodes, list_site_requests, load_registration, read_text};
use crate::keys::{OPERATOR_NAME, get_key_path, read_key_file};
use crate::management::CLIENT_THREAD_COUNT;
use crate::parallel::map_in_parallel;
use crate::{Configuration, NodeKind};
use activation::Activation;
use anyhow::{Context, Result, bail, ensure};
use backup::Backup;
use messages::{Order, split_file};
use quorumloop_controller::Registry;
use quorumloop_engine::LoopName;
use quorumloop_node::{describe_conversion_failure, replace_contents};
use quorumloop_wire::{Certificate, SecretKey, WEAK_QUORUM_SIZE};
use serde::Serialize;
use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use survey::{NodeView, Survey};

#[derive(Clone, Debug, Default)]
pub struct ApplyOptions {
    pub revision: RevisionOptions,
    pub is_dry_run: bool,
    pub allows_removal: bool,
    /// Lets the running nodes that cannot take the change while they run stop and start again.
    pub allows_restart: bool,
    /// The nodes only store the file, and run it from their next start or the next call without this.
    pub defers_activation: bool,
    /// Plans from the nodes' generation even if the file is based on another.
    pub supersedes: bool,
    /// A file with the configuration that the nodes have.
    pub base_path: Option<PathBuf>,
    /// Makes the change a restore of the backup in this directory.
    pub backup_directory: Option<PathBuf>,
    /// By default `keys/operator.key` beside the configuration file.
    pub key_path: Option<PathBuf>,
    /// Validates the tables of the gateways, whose crates depend on this one.
    pub check_gateways: Option<fn(&Configuration) -> Result<()>>,
}

#[derive(Debug, Serialize)]
pub struct ApplyOutcome {
    pub generation: u32,
    pub is_dry_run: bool,
    /// False if a node has yet to get or to run the change. Another call then goes on.
    pub is_complete: bool,
    /// The running nodes that take the change only through a restart.
    pub restarting_nodes: Vec<String>,
}

/// Returns the base of a change that replaces `rival`. The loops have their commands and trips under the plan of a quorum.
fn select_superseding_base(rival: Plan, survey: &Survey) -> Plan {
    let Some(mut plan) = survey.find_quorum_plan().filter(|plan| *plan != rival) else { return rival };
    plan.removed_names = plan.find_removed_names();
    plan.generation = plan.generation.max(rival.generation);
    let (ids, rival_ids) = (&mut plan.next_ids, rival.next_ids);
    (ids.node, ids.shard, ids.r#loop) =
        (ids.node.max(rival_ids.node), ids.shard.max(rival_ids.shard), ids.r#loop.max(rival_ids.r#loop));
    // The nodes that have `rival` need a new generation, even if the file is that of `plan`.
    plan.source_hash = !plan.source_hash;
    plan
}

/// Returns the plan that the change starts from.
fn select_base(
    file: Option<&AppliedFile>,
    table: &RootTable,
    survey: &Survey,
    options: &ApplyOptions,
    registry: &Registry,
) -> Result<Plan> {
    let named_file = options.base_path.as_ref().map(|path| {
        let applied = AppliedFile::parse_text(&read_text(path)?).with_context(|| path.display().to_string())?;
        let file = applied.map_or_else(|| Configuration::read_file(path, registry)?.create_applied_file(), Ok)?;
        ensure!(file.cluster_id == table.cluster_id, "{} has another cluster_id", path.display());
        Ok(file)
    });
    let named_file = named_file.transpose()?;
    let own_plan = file.map(|file| &file.plan);
    let file = named_file.as_ref().or(file);
    match (survey.find_rival(file, &table.operator_public_key), file) {
        // The nodes have `own_plan` if this repeats an `apply` with `--from`.
        (Some((_, rival)), _) if own_plan == Some(&rival) => Ok(rival),
        (Some((_, rival)), _) if options.supersedes => Ok(select_superseding_base(rival, survey)),
        (Some((name, rival)), _) => bail!(
            "{name} has generation {} from another `apply`, and this file is based on generation {}. Make your edit in the \
             file of that `apply`, or pass --supersede to replace its changes",
            rival.generation,
            file.map_or(0, |file| file.plan.generation)
        ),
        // Changes to an outdated file would reach a higher generation than the nodes', and reuse their loop ids.
        (None, Some(_)) if named_file.is_none() && !survey.has_report() => bail!(
            "no node reports its generation, so this file may be outdated. Start a replica, or pass a replica's \
             applied.toml with --from"
        ),
        (None, Some(file)) => Ok(file.plan.clone()),
        (None, None) => survey.find_initial_plan(),
    }
}

/// Returns `options` without the renames that `base` has already, so that the command which made `base` can be repeated.
fn remove_applied_renames(options: &RevisionOptions, base: &Plan, source_hash: u64) -> RevisionOptions {
    let (mut options, sites) = (options.clone(), base.list_sites());
    options.renames.retain(|former_name, name| {
        let site_id = former_name.rsplit_once('/').map_or("", |(site_id, _)| site_id);
        source_hash != base.source_hash || sites.find_loop(LoopName::new(site_id, name)).is_none()
    });
    options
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
fn check_conversions(configuration: &Configuration, survey: &Survey, operator_key: &SecretKey) -> Result<usize> {
    let (cluster, layout) = (&configuration.cluster, configuration.cluster.get_layout());
    let predecessors = Vec::from_iter(cluster.predecessors.iter().filter(|it| !it.layout.has_same_program(&layout)));
    let mut predecessors_by_loop = BTreeMap::<_, Vec<_>>::new();
    for predecessor in predecessors {
        let loops = predecessor.layout.sites.get_names();
        loops.for_each(|(loop_id, _)| predecessors_by_loop.entry(loop_id).or_default().push(predecessor));
    }
    let replicas =
        survey.views.iter().filter(|view| view.node.kind == NodeKind::Replica && !predecessors_by_loop.is_empty());
    // By loop: the number of its states, and why those that fail do.
    let (mut results, state) = (BTreeMap::<_, (usize, Vec<_>)>::new(), &mut vec![0; layout.state_size]);
    for certificates in
        replicas.filter_map(|view| view.fetch_certificates(cluster.get_loop_id_end(), operator_key).ok())
    {
        for (loop_id, bytes) in certificates {
            let (Some(predecessors), Ok(certificate)) =
                (predecessors_by_loop.get(&loop_id), Certificate::parse(&bytes))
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

fn upload_file(view: &NodeView, text: &str, operator_key: &SecretKey) -> Result<()> {
    ensure!(view.is_running, "it does not answer");
    split_file(text).try_for_each(|chunk| view.send_order(&Order::Upload(chunk), operator_key).map(drop))
}

/// Returns the result for each of `views`, or `None` if another plan has reached a node before any had `file`. Every
/// `apply` starts with the same node, which so decides between two of them. `stop_removed_nodes` follows that decision.
fn distribute_file(
    file: &AppliedFile,
    views: &[&NodeView],
    operator_key: &SecretKey,
    stop_removed_nodes: impl FnOnce(),
) -> Option<Vec<Result<()>>> {
    let mut results = Vec::new();
    while let Some(view) = views.get(results.len()).filter(|_| !results.last().is_some_and(Result::is_ok)) {
        let result = upload_file(view, &file.text, operator_key);
        let is_rival = |other: AppliedFile| {
            file.check_succession(&other).is_err()
                && other.table.verify_signature(&file.cluster_id, &file.operator_public_key).is_ok()
        };
        if result.is_err() && view.download_file().is_ok_and(is_rival) {
            return None;
        }
        results.push(result);
    }
    stop_removed_nodes();
    let upload = |view: &&NodeView| upload_file(view, &file.text, operator_key);
    let other_results = map_in_parallel(&views[results.len()..], CLIENT_THREAD_COUNT, upload);
    Some(results.into_iter().chain(other_results).collect())
}

/// Returns false if only some of the nodes that were running the deployment have the file.
fn report_distribution(
    configuration: &Configuration,
    base: &Plan,
    views: &[&NodeView],
    results: &[Result<()>],
    output: &mut dyn Write,
) -> Result<bool> {
    let (generation, path) = (configuration.plan.generation, configuration.path.display());
    let mut is_complete = true;
    for (view, error) in views.iter().zip(results).filter_map(|(view, result)| Some((view, result.as_ref().err()?))) {
        let name = &view.node.name;
        if base.node_ids.contains_key(name) {
            let reason = format!("{error:#}");
            writeln!(
                output,
                "{name} lacks it: {}. Run `apply` again, or copy {path} to its host.",
                reason.escape_debug()
            )?;
            is_complete = false;
        } else {
            writeln!(output, "{name} is new. Install its host with {path}.")?;
        }
    }
    let stored_count = results.iter().filter(|result| result.is_ok()).count();
    writeln!(output, "{stored_count} of {} nodes have stored generation {generation}.", views.len())?;
    Ok(is_complete)
}

/// Writes the plan, starting with `changes`.
fn report_plan(
    base: &Plan,
    configuration: &Configuration,
    table: &RootTable,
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
    let idle_names =
        table.replica.iter().map(|node| node.name.clone()).filter(|name| !plan.node_ids.contains_key(name));
    let idle_names = list_examples(idle_names);
    if !idle_names.is_empty() {
        writeln!(
            output,
            "Without a shard, and not to be started: {idle_names}. A shard changes one member per `apply`."
        )?;
    }
    Ok(())
}

/// Returns the file that most replicas have, or else that of `--from`.
fn find_former_table(replica_texts: &[String], options: &ApplyOptions) -> Option<RootTable> {
    let count_holders = |text: &&String| replica_texts.iter().filter(|other| other == text).count();
    let named_text = options.base_path.as_ref().and_then(|path| read_text(path).ok());
    RootTable::parse_text(replica_texts.iter().max_by_key(count_holders).or(named_text.as_ref())?).ok()
}

/// Applies the configuration file `path`, and describes each step to `output`. It changes nothing before all checks have
/// passed.
pub fn apply_file(
    path: &Path,
    options: &ApplyOptions,
    registry: &Registry,
    output: &mut dyn Write,
) -> Result<ApplyOutcome> {
    let text = read_text(path)?;
    let parse_file = || {
        let table = RootTable::parse_text(&text)?;
        let registration = load_registration(&table, path, registry)?;
        let nodes = list_nodes(&table)?;
        anyhow::Ok((table, registration, nodes, AppliedFile::parse_text(&text)?))
    };
    let (table, registration, nodes, file) = &parse_file().with_context(|| path.display().to_string())?;
    let requests = &list_site_requests(table, registration.program.get_description())?;
    let program = ShardProgram::new(&registration.program, table.convert_timing()?);
    let key_path = options.key_path.clone().unwrap_or(get_key_path(&path.with_file_name(""), OPERATOR_NAME));
    let operator_key = &read_key_file(&key_path, OPERATOR_NAME, &table.operator_public_key)?;

    let survey = &Survey::new(nodes, &table.cluster_id, &table.get_data_directory(path));
    let backup = options.backup_directory.as_deref().map(Backup::read_from_directory).transpose()?;
    let mut options = options.clone();
    if let (Some(backup), None) = (backup.as_ref().zip(options.backup_directory.as_deref()), &options.base_path) {
        options.base_path = restore::select_base_path(path, file.as_ref(), backup, survey, &table.operator_public_key);
    }
    let options = &options;
    let base = &select_base(file.as_ref(), table, survey, options, registry)?;
    survey.check_keys()?;
    let settled_shards = &survey.list_settled_shards(base);
    let source_hash = compute_source_hash(&text)?;
    let revision_options = &remove_applied_renames(&options.revision, base, source_hash);
    let replica_texts = &survey.download_replica_texts();
    if backup.is_none() {
        restore::check_restore_id(base, file.as_ref().map(|file| &file.plan), replica_texts)?;
    }
    let former_table = find_former_table(replica_texts, options);
    let former_table = former_table.as_ref();
    let planner = Planner { base, settled_shards, table, former_table, requests, program, options: revision_options };
    let mut plan = planner.plan_revision(source_hash)?;
    check_device_nodes(base, &plan)?;
    let (program, retention) = (&registration.program, options.revision.retention);
    let restore_lines = match &backup {
        Some(backup) => restore::insert_backup(&mut plan, backup, &table.cluster_id, program, retention)?,
        None => restore::convert_start_states(&mut plan, base, program, retention).map(|()| Vec::new())?,
    };
    let is_repetition = base.generation > 0
        && (plan.source_hash, plan.get_shard_generation()) == (base.source_hash, base.get_shard_generation());
    if is_repetition {
        plan = base.clone();
    }
    let new_text = AppliedTable::new(&plan, &table.cluster_id, Some(operator_key))?.insert_into(&text)?;
    let configuration = &Configuration::parse_with_registration(&new_text, path, registration)?;
    configuration.check_shard_sizes()?;
    configuration.check_trips()?;
    configuration.check_loops()?;
    options.check_gateways.map_or(Ok(()), |check_gateways| check_gateways(configuration))?;
    report_plan(base, configuration, table, replica_texts, restore_lines, output)?;
    if !options.supersedes && !is_repetition {
        host_edits::check_host_edits(replica_texts, base, &plan, table)?;
    }

    let removed_loops = list_examples(summary::list_missing_loops(base, &plan).into_iter());
    ensure!(
        removed_loops.is_empty() || options.allows_removal || options.is_dry_run,
        "the change removes {removed_loops}: pass --allow-removal. To keep a renamed loop pass --rename, and give a \
         renamed site its former name as `id`"
    );
    let layout = configuration.cluster.get_layout();
    let has_conversion = |it: &_| !layout.has_same_program(it);
    ensure!(
        retention.is_none()
            || backup.is_some()
            || configuration.cluster.predecessors.iter().any(|it| has_conversion(&it.layout)),
        "--keep needs another controller or period than that of the stored state"
    );
    let unchecked_count = check_conversions(configuration, survey, operator_key)?;
    if unchecked_count > 0 {
        writeln!(
            output,
            "No replica has shown the state of {unchecked_count} loops, so their conversion is unchecked."
        )?;
    }
    if base.get_program().controller != plan.get_program().controller {
        check_libraries(table, path, survey, operator_key)?;
    }
    let mut former_nodes = former_table.and_then(|table| list_nodes(table).ok()).unwrap_or_default();
    former_nodes.retain(|former| nodes.iter().all(|node| node.name != former.name));
    let former_survey = &Survey::new(&former_nodes, &table.cluster_id, &table.get_data_directory(path));
    let (views, removed_views): (Vec<_>, Vec<_>) =
        survey.views.iter().chain(&former_survey.views).partition(|view| plan.node_ids.contains_key(&view.node.name));
    let activation = Activation::check_nodes(configuration, &[&views[..], &removed_views].concat(), operator_key)?;
    activation.report_cost(output)?;
    let create_outcome = |is_complete| ApplyOutcome {
        generation: plan.generation,
        is_dry_run: options.is_dry_run,
        is_complete,
        restarting_nodes: activation.list_restarts().map(|(view, _)| view.node.name.clone()).collect(),
    };
    let restarting_names =
        activation.find_restarting_names().filter(|_| !options.allows_restart && !options.defers_activation);
    if options.is_dry_run {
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

    let write_file = |text: &str| {
        replace_contents(path, text.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
    };
    ensure!(read_text(path)? == text, "{} has been edited meanwhile: run `apply` again", path.display());
    // The file is first, so that a run after a crash sends the same generation.
    write_file(&new_text)?;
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
        write_file(&text)?;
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
