//! `check-sunspec --commission`: proves the equipment of the loops that have passed the check, and records it.
//! No node runs this code, so no node scans a list of models.

pub mod check;
pub mod discovery;
mod identities;
mod load_test;
pub mod monitor;
pub mod proof;
pub mod trial;

use crate::commissioning::check::CheckedLoop;
use crate::commissioning::monitor::ProofMonitor;
use crate::commissioning::proof::{Disproof, ProofOptions, prove_loop};
use crate::function::TEST_SHARE;
use crate::loop_changes::lacks_loops;
use crate::records::{EquipmentFile, EquipmentRecord};
use anyhow::{Result, ensure};
use quorumloop_configuration::Configuration;
use quorumloop_gateway::ChannelLimits;
use quorumloop_node::LockedFile;
use quorumloop_wire::LoopId;
use std::collections::BTreeSet;
use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::JoinSet;

/// The loops that have the test power at one time.
const CONCURRENT_LOOP_COUNT: usize = 16;
const NODE_TIMEOUT: Duration = Duration::from_secs(1);

/// Fails if the actuator node of one of `loops` runs, since it writes the same points, unless it says that it has
/// neither those loops nor their equipment. Its port shows that it runs, whichever version it has.
pub fn check_stopped_actuators(configuration: &Configuration, loops: &BTreeSet<LoopId>) -> Result<()> {
    for site in configuration.sites.iter().filter(|site| site.loops.iter().any(|loop_id| loops.contains(loop_id))) {
        let node = configuration.get_node(site.actuator);
        let address = node.address.resolve_host_within(NODE_TIMEOUT);
        let is_running = address.is_ok_and(|address| TcpStream::connect_timeout(&address, NODE_TIMEOUT).is_ok());
        ensure!(
            !is_running || lacks_loops(configuration, site, loops, NODE_TIMEOUT)?,
            "{} is running: command standby and stop it before commissioning",
            node.name
        );
    }
    Ok(())
}

/// Says which power the proof of `loops` uses, if any.
pub fn describe_test_power(configuration: &Configuration, loops: &[CheckedLoop]) -> Option<String> {
    let setpoints = &configuration.cluster.program.get_description().setpoints;
    let functions = loops.iter().flat_map(|checked| checked.groups.iter()).flat_map(|group| group.list_functions());
    let steps = BTreeSet::from_iter(functions.filter(|function| !function.is_limit()).map(|function| {
        format!("{} {} ({})", TEST_SHARE * function.limit, setpoints[function.setpoint_index].unit, function.point)
    }));
    let (text, count) = (Vec::from_iter(steps).join(" and "), loops.len().min(CONCURRENT_LOOP_COUNT));
    (!text.is_empty()).then(|| {
        format!(
            "Commissioning enables each loop's equipment, and runs it at {text} for about 10 s, within the battery's \
             current limits. Loops: {}, of which {count} run at a time.",
            loops.len()
        )
    })
}

/// Writes a line for each loop to `output`, and returns the number of those that have failed. `lock` is that of
/// [`EquipmentFile::lock_file`].
pub fn commission_loops(
    configuration: &Configuration,
    (file, lock): (&EquipmentFile, &LockedFile),
    loops: Vec<CheckedLoop>,
    closes_switches: bool,
    is_cancelled: &Arc<AtomicBool>,
    output: &mut dyn Write,
) -> Result<usize> {
    let (runtime, mut error_count) = (tokio::runtime::Builder::new_current_thread().enable_all().build()?, 0);
    let mut has_new_records = false;
    for batch in loops.chunks(CONCURRENT_LOOP_COUNT).take_while(|_| !is_cancelled.load(Relaxed)) {
        let tasks = batch.iter().cloned().map(|CheckedLoop { name, groups, loop_index, records, trial }| {
            let is_known = |record: &EquipmentRecord, previous_records: &Vec<EquipmentRecord>| {
                previous_records.iter().any(|previous| previous.identity.get_device() == record.identity.get_device())
            };
            let keeps_armed =
                file.records.get(&name).is_none_or(|previous| records.iter().all(|record| is_known(record, previous)));
            let limits = ChannelLimits::new(configuration, groups[0].site.loops[loop_index]);
            let monitor = ProofMonitor::new(trial, limits, &groups, &records);
            let options = ProofOptions { closes_switches, keeps_armed, is_cancelled: is_cancelled.clone(), monitor };
            async move {
                let mut notes = Vec::new();
                let result = prove_loop(&groups, loop_index, records, options, &mut notes).await;
                (name, notes, result)
            }
        });
        let mut results = runtime.block_on(async { JoinSet::from_iter(tasks).join_all().await });
        results.sort_by(|first, second| first.0.cmp(&second.0));
        // A person may have edited the file meanwhile.
        let (mut stored_file, mut lines, mut has_changed) = (EquipmentFile::read_path(&file.path)?, Vec::new(), false);
        for (name, notes, result) in results {
            lines.extend(notes.into_iter().map(|note| format!("{name}: warning: {note}")));
            match result {
                Ok(records) => {
                    lines.push(format!("{name}: commissioned"));
                    stored_file.records.insert(name, records);
                    (has_changed, has_new_records) = (true, true);
                }
                Err(error) => {
                    lines.push(format!("{name}: error: {error:#}"));
                    // A proof that was interrupted or could not run says nothing against an earlier one.
                    if let Some(records) = stored_file.records.get_mut(&name).filter(|_| error.is::<Disproof>()) {
                        records.iter_mut().for_each(EquipmentRecord::discard_proofs);
                        lines.push(format!("{name}: its earlier proof no longer holds, so the nodes refuse it"));
                        has_changed = true;
                    }
                    error_count += 1;
                }
            }
        }
        if has_changed {
            stored_file.write_file(lock)?;
        }
        writeln!(output, "{}", lines.join("\n"))?;
    }
    if has_new_records {
        writeln!(
            output,
            "Wrote {}. Copy it beside the configuration on the sensor and actuator hosts.",
            file.path.display()
        )?;
    }
    Ok(error_count.max(is_cancelled.load(Relaxed).into()))
}
