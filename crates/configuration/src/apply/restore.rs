//! `quorumloop restore`: a generation whose loops start from a backup's states, each in an operator's trip.
//!
//! The trips and commands since the backup are unknown. A new restore id makes every earlier certificate and signed
//! command invalid, so neither a surviving disk nor a faulty replica can bring back a state without that trip.

use super::backup::{Backup, CONFIGURATION_FILE_NAME};
use crate::configuration::plan::Plan;
use crate::configuration::start_state::StartState;
use crate::configuration::stored::AppliedFile;
use crate::configuration::{list_examples, read_text};
use anyhow::{Context, Result, ensure};
use quorumloop_controller::commands::CommandState;
use quorumloop_controller::{ConversionError, LoopTime, Program, Retention};
use quorumloop_engine::{Layout, Predecessor};
use quorumloop_node::draw_random_bytes;
use quorumloop_wire::{Certificate, Checkpoint, ClusterId, LoopId};
use std::path::{Path, PathBuf};

/// Returns the file to plan from if no node shows its generation: `path`, unless the backup has a later one.
pub fn select_newer_file(path: &Path, backup_directory: &Path) -> Result<PathBuf> {
    let read_generation = |path: &Path| {
        let file = AppliedFile::parse_text(&read_text(path)?).with_context(|| path.display().to_string())?;
        anyhow::Ok(file.map_or(0, |file| file.plan.generation))
    };
    let backup_path = backup_directory.join(CONFIGURATION_FILE_NAME);
    Ok(if read_generation(&backup_path)? > read_generation(path)? { backup_path } else { path.into() })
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
    retention: Option<Retention>,
) -> Result<Vec<String>> {
    ensure!(backup.cluster_id == *cluster_id, "the backup is of a deployment with another cluster_id");
    let (restore_id, period_ns) = (draw_nonzero_number()?, plan.get_program().period_ns);
    // The commands go in any case, so other command fields are no obstacle.
    let retention = retention.map(|it| if it == Retention::Commands { Retention::Nothing } else { it });
    let (predecessor, mut new_names) = (&Predecessor { layout: backup.layout.clone(), retention }, Vec::new());
    for descriptor in &mut plan.descriptors {
        for (loop_id, name) in descriptor.sites.get_names() {
            let mut state = vec![0; program.get_state_size()];
            match backup.find_certificate(loop_id).filter(|_| backup.layout.sites.find_name(loop_id) == Some(name)) {
                Some(certificate) => {
                    state = convert_state(program, period_ns, predecessor, loop_id, certificate.state).with_context(
                        || format!("cannot restore {name}: {}", describe_conversion_remedy(&backup.layout)),
                    )?
                }
                None => {
                    program.write_initial_state(loop_id, &mut state);
                    new_names.push(name.to_string());
                }
            }
            let CommandState { trip_count, last_sequence, .. } = program.get_command_state(&state);
            let commands = CommandState {
                is_tripped: true,
                has_had_command: true,
                trip_count: trip_count.saturating_add(1),
                last_sequence,
                first_version: draw_nonzero_number()?,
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
    let new_names = Some(list_examples(new_names.into_iter())).filter(|names| !names.is_empty());
    let new_line =
        new_names.map(|names| format!("give the controller's initial state to loops that the backup lacks: {names}"));
    Ok(std::iter::once(line.into()).chain(new_line).collect())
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
