//! `quorumloop restore`: a generation whose loops start from a backup's states, each in an operator's trip.
//!
//! The trips and commands since the backup are unknown. A new restore id makes every earlier certificate and signed
//! command invalid, so neither a surviving disk nor a faulty replica can bring back a state without that trip.

use super::backup::Backup;
use super::restored_programs::RestoredPrograms;
use super::survey::Survey;
use crate::configuration::list_examples;
use crate::configuration::plan::Plan;
use crate::configuration::start_state::StartState;
use crate::configuration::stored::AppliedFile;
use anyhow::{Context, Result, ensure};
use quorumloop_controller::commands::{CommandState, ProgramReference};
use quorumloop_controller::{ConversionError, LoopTime, Program, Retention};
use quorumloop_engine::{Layout, Predecessor, Sites};
use quorumloop_node::draw_random_bytes;
use quorumloop_wire::{Certificate, Checkpoint, ClusterId, LoopId, PublicKey, TripHistory, WEAK_QUORUM_SIZE};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// Without a usable clock, a restore takes the next multiple of this as its generation.
const RESTORE_GENERATION_STEP: u32 = 100_000;
/// In seconds. A clock that shows an earlier Unix time has not been set.
const UNIX_TIME_MIN: u32 = 1_700_000_000;

/// Returns the generation of a restore, which is at least `generation`. The generations since the backup may be unknown, those of
/// other restores too, and a node that has stored one of them would ignore a lower one. The time exceeds them all.
fn select_generation(generation: u32, unix_time_s: u32) -> Option<u32> {
    let is_clock_behind =
        unix_time_s < UNIX_TIME_MIN || unix_time_s < generation.saturating_sub(RESTORE_GENERATION_STEP);
    match is_clock_behind {
        true => generation.checked_next_multiple_of(RESTORE_GENERATION_STEP),
        false => Some(generation.max(unix_time_s)),
    }
}

/// Returns the file to plan from, unless the nodes show their generation and that is not older than the backup's.
/// `file` is the table `applied` of `path`.
pub fn select_base_path(
    path: &Path,
    file: Option<&AppliedFile>,
    (backup, backup_directory): (&Backup, &Path),
    survey: &Survey,
    operator_key: &PublicKey,
) -> Option<PathBuf> {
    let backup_path = AppliedFile::get_path(backup_directory);
    // Nodes that have lost their disks run their hosts' file, which lacks the loops and the ids of the changes since.
    let is_outdated = |generation: u32| generation < backup.generation;
    if is_outdated(file.map_or(0, |file| file.plan.generation))
        && survey.find_rival(file, operator_key).is_none_or(|(_, rival)| is_outdated(rival.generation))
    {
        return Some(backup_path);
    }
    match file {
        Some(_) if survey.has_report() => None,
        Some(_) => Some(path.into()),
        // Ids are positions in such a file, so an edit since the backup may have moved them.
        None => (survey.find_rival(None, operator_key).is_none() && survey.find_initial_plan().is_err())
            .then_some(backup_path),
    }
}

/// Refuses to plan from `base` if it is from before the last restore, whose states and trips the change would then discard.
/// The last restore is that of the replicas, or else that of `own_plan`.
pub fn check_restore_id(base: &Plan, own_plan: Option<&Plan>, replica_texts: &[String]) -> Result<()> {
    let parse_restore_id = |text: &String| Some(AppliedFile::parse_text(text).ok()??.plan.get_restore_id());
    let replica_ids = Vec::from_iter(replica_texts.iter().filter_map(parse_restore_id));
    let count_replicas = |id: &u64| replica_ids.iter().filter(|&other| other == id).count();
    let replica_id =
        replica_ids.iter().copied().max_by_key(count_replicas).filter(|id| count_replicas(id) >= WEAK_QUORUM_SIZE);
    let restore_id = replica_id.or(own_plan.map(Plan::get_restore_id));
    ensure!(
        restore_id.is_none_or(|id| id == 0 || id == base.get_restore_id()),
        "generation {} does not follow from the last `restore`, and would discard its states and trips. Run `quorumloop \
         restore --supersede`",
        base.generation
    );
    Ok(())
}

/// True if `loop_id` is the same loop in `backup` and in `sites`. Its name can have changed, unless either name belongs to
/// another id on the other side, as after an edit of generation 0.
fn is_same_loop(backup: &Backup, sites: &Sites, loop_id: LoopId) -> bool {
    backup.loop_names.find_name(loop_id).zip(sites.find_name(loop_id)).is_some_and(|(former, name)| {
        former == name
            || former.site_id == name.site_id
                && sites.find_loop(former).is_none()
                && backup.loop_names.find_loop(name).is_none()
    })
}

fn draw_nonzero_number() -> Result<u64> {
    Ok(u64::from_le_bytes(draw_random_bytes()?).max(1))
}

/// Returns what `stored`, which is of `layout`, means to `program` at `period_ns`.
fn convert_state(
    program: &Program,
    period_ns: i64,
    predecessor: &Predecessor,
    loop_id: LoopId,
    stored: &[u8],
) -> Result<Vec<u8>, ConversionError> {
    let certificate =
        &Certificate { checkpoint: Checkpoint::default(), statement: &[], proofs: [None; _], state: stored };
    let (conversion, mut state) =
        (&predecessor.create_conversion(loop_id, period_ns), vec![0; program.get_state_size()]);
    quorumloop_migration::convert_state(program, conversion, predecessor.layout.version, certificate, &mut state)?;
    Ok(state)
}

fn describe_conversion_remedy(Layout { controller, period_ns, .. }: &Layout) -> String {
    format!(
        "the states are of the controller {controller} and period_us = {}. Use those settings, or pass --keep",
        *period_ns as f64 / 1e3
    )
}

/// Gives each loop of `plan` its state from `backup`. Returns the lines that describe this to the operator.
pub fn insert_backup(
    plan: &mut Plan,
    backup: &Backup,
    cluster_id: &ClusterId,
    program: &Program,
    (retention, programs): (Option<Retention>, &mut RestoredPrograms),
) -> Result<Vec<String>> {
    ensure!(backup.cluster_id == *cluster_id, "the backup is of a deployment with another cluster_id");
    let (restore_id, period_ns) = (draw_nonzero_number()?, plan.get_program().period_ns);
    // The commands go in any case, so other command fields are no obstacle.
    let retention = retention.map(|it| if it == Retention::Commands { Retention::Nothing } else { it });
    let (predecessor, mut new_names) = (&Predecessor { layout: backup.layout.clone(), retention }, Vec::new());
    let (sites, mut renames) = (&plan.list_sites(), Vec::new());
    let unix_time_s = UNIX_EPOCH.elapsed().ok().and_then(|time| time.as_secs().try_into().ok()).unwrap_or(0);
    plan.generation = select_generation(plan.generation, unix_time_s).context("all generations have been used")?;
    plan.lineage.clear_ancestors();
    for descriptor in &mut plan.descriptors {
        for (loop_id, bound_name) in descriptor.sites.get_names() {
            let (name, mut state) = (sites.find_name(loop_id).unwrap_or(bound_name), vec![0; program.get_state_size()]);
            let reference = match backup.find_certificate(loop_id).filter(|_| is_same_loop(backup, sites, loop_id)) {
                Some(certificate) => {
                    let former_name = backup.loop_names.find_name(loop_id).filter(|&former| former != name);
                    renames.extend(former_name.map(|former| format!("{former} to {name}")));
                    state = convert_state(program, period_ns, predecessor, loop_id, certificate.state).with_context(
                        || format!("cannot restore {name}: {}", describe_conversion_remedy(&backup.layout)),
                    )?;
                    let result = programs.restore_program(loop_id, certificate.state, &mut state);
                    result.with_context(|| format!("cannot restore {name}"))?
                }
                None => {
                    program.write_initial_state(loop_id, &mut state);
                    new_names.extend(sites.find_name(loop_id).map(|name| name.to_string()));
                    ProgramReference::default()
                }
            };
            let CommandState { trip_count, trip_tags, last_sequence, .. } = program.get_command_state(&state);
            let commands = CommandState {
                is_tripped: true,
                has_had_command: true,
                trip_count: trip_count.saturating_add(1),
                // An actuator node that misses the restore's trip must find the last one that it has applied.
                trip_tags: [TripHistory::derive_restore_tag(restore_id), trip_tags[0]],
                last_sequence,
                first_version: draw_nonzero_number()?,
                program: reference,
                ..CommandState::default()
            };
            program.write_commands(&LoopTime::default(), &commands, &mut state);
            descriptor.start_states.insert(loop_id, StartState::compress_state(&state)?);
        }
        descriptor.sites = std::mem::take(&mut descriptor.sites).with_restore_id(restore_id);
        descriptor.shard.generation = plan.generation;
        descriptor.predecessors.clear();
    }
    let line = "give every loop the backup's state and an operator's trip, which removes its commands and its schedule";
    let lists = [
        ("give the states of renamed loops to their new names", renames),
        ("give the loops the file's edited parameters", Vec::from_iter(programs.edited_names.clone())),
        ("give the controller's initial state to loops that the backup lacks", new_names),
    ];
    let lists = lists.into_iter().filter(|(_, names)| !names.is_empty());
    let list_lines = lists.map(|(action, names)| format!("{action}: {}", list_examples(names.into_iter())));
    Ok(std::iter::once(line.into()).chain(list_lines).collect())
}

/// Converts the start states that `plan` has taken over from `base`, whose loops may not have started yet.
pub fn convert_start_states(
    plan: &mut Plan,
    base: &Plan,
    program: &Program,
    retention: Option<Retention>,
) -> Result<()> {
    let (predecessor, period_ns) =
        (&Predecessor { layout: base.descriptors[0].get_layout(), retention }, plan.get_program().period_ns);
    if predecessor.layout.has_same_program(&plan.descriptors[0].get_layout()) {
        return Ok(());
    }
    for (&loop_id, start_state) in plan.descriptors.iter_mut().flat_map(|descriptor| &mut descriptor.start_states) {
        let stored = start_state.decompress_state(predecessor.layout.state_size)?;
        let state = convert_state(program, period_ns, predecessor, loop_id, &stored).with_context(|| {
            format!("cannot convert a restored state: {}", describe_conversion_remedy(&predecessor.layout))
        })?;
        *start_state = StartState::compress_state(&state)?;
    }
    Ok(())
}
