//! The loop of the thread that writes a node's certificates and their periods.

use crate::{CheckpointFile, SAVE_INTERVAL, SavedPeriods, SystemHost, read_system_clock};
use quorumloop_engine::{CertificateOpener, Node};
use quorumloop_wire::{Certificate, Period};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

/// A write that takes longer raises the disk alarm.
pub const SAVE_DURATION_MAX: Duration = Duration::from_secs(1);
/// The time between writes of [`SavedPeriods`], which add 0.7 GB a day. Without a disk alarm, the saved periods are
/// at most twice [`SAVE_DURATION_MAX`] old, which is the age that a restarted timeline allows for.
const PERIOD_SAVE_INTERVAL: Duration = Duration::from_millis(500);
/// The default interval keeps the periodic writes to this many bytes per second, which is 2.6 GB a day.
const WRITE_RATE: f64 = 30e3;
/// What a file system writes for a synchronized rename, besides the file.
const WRITE_OVERHEAD_SIZE: usize = 32 << 10;
const DEFAULT_INTERVAL_MAX: Duration = Duration::from_secs(60);

/// Returns the time between periodic writes of a file of `file_size` bytes.
fn get_default_save_interval(file_size: usize) -> Duration {
    Duration::from_secs_f64((file_size + WRITE_OVERHEAD_SIZE) as f64 / WRITE_RATE).min(DEFAULT_INTERVAL_MAX)
}

/// The files to write. They share one timeout.
pub(crate) struct WriteRequest {
    pub periods: Option<SavedPeriods>,
    pub checkpoints: Option<Vec<u8>>,
}

/// The thread that does the writes, so that one which never returns still raises the alarm.
pub(crate) struct DiskThread {
    pub requests: Sender<WriteRequest>,
    pub results: Receiver<io::Result<()>>,
}

/// Writes periodically, when a worker requests it, and once more after `is_stopping` is set.
pub(crate) fn save_certificates(
    host: &SystemHost,
    mut file: CheckpointFile,
    disk: &DiskThread,
    is_stopping: &AtomicBool,
    mut report: impl FnMut(Option<io::Error>),
) {
    let (node, store) = (host.get_node(), host.get_store());
    let first_period = node.cluster.settings.timing.get_period(read_system_clock().now);
    let (mut has_alarm, mut has_unsaved_changes, mut is_last) = (false, false, false);
    let started_at = Instant::now();
    let (mut due_at, mut periods_due_at, mut collected_at) = (started_at, started_at, started_at);
    let mut saved_periods = SavedPeriods::default();
    while !is_last {
        if !is_stopping.load(Relaxed) {
            store.wait_for_request(SAVE_INTERVAL.saturating_sub(collected_at.elapsed()));
        }
        (is_last, collected_at) = (is_stopping.load(Relaxed), Instant::now());
        let collection = store.collect_certificates(&mut file);
        has_unsaved_changes |= collection.has_changes;
        let mut request = WriteRequest { periods: None, checkpoints: None };
        if has_alarm || is_last || collection.is_requested || collected_at >= periods_due_at {
            periods_due_at = collected_at + PERIOD_SAVE_INTERVAL - SAVE_INTERVAL / 8;
            let periods = SavedPeriods::collect_periods(node, &file);
            if has_alarm || periods != saved_periods {
                saved_periods.clone_from(&periods);
                request.periods = Some(periods);
            }
        }
        if has_alarm || (has_unsaved_changes && (collection.is_requested || is_last || collected_at >= due_at)) {
            let bytes = file.encode(&node.cluster.id);
            let interval = store.find_save_interval().unwrap_or(get_default_save_interval(bytes.len()));
            // The interval grows with the uptime, so that the state after a start or a conversion is saved soon.
            due_at = Instant::now() + interval.min(started_at.elapsed()).saturating_sub(SAVE_INTERVAL / 2);
            (has_unsaved_changes, request.checkpoints) = (false, Some(bytes));
        }
        if request.periods.is_some() || request.checkpoints.is_some() {
            _ = disk.requests.send(request);
            let result = disk.results.recv_timeout(SAVE_DURATION_MAX);
            let is_overdue = result.is_err();
            let error = result.unwrap_or_else(|_| Err(create_write_timeout())).err();
            if std::mem::replace(&mut has_alarm, error.is_some()) != has_alarm {
                report(error);
            }
            if has_alarm && !(is_overdue && matches!(disk.results.recv(), Ok(Ok(())))) {
                continue;
            }
        }
        if has_unsaved_changes {
            continue;
        }
        node.command_mailbox.note_saved_certificates(|loop_id| file.find_certificate(loop_id));
        if file.layouts.len() > 1 {
            retire_earlier_layouts(node, &mut file, first_period);
        }
    }
}

/// Ends the validity of earlier layouts for each loop that has been certified since `first_period`, and drops them from
/// `file` once no loop needs them.
fn retire_earlier_layouts(node: &Node, file: &mut CheckpointFile, first_period: Period) {
    let (mut opener, layouts) = (CertificateOpener::default(), &node.earlier_layouts);
    for (&loop_id, certificate) in &file.certificates {
        if layouts.are_accepted_for(loop_id)
            && Certificate::parse_checkpoint(certificate).is_ok_and(|checkpoint| checkpoint.period >= first_period)
            && opener.is_of_present_layout(node, loop_id, certificate)
        {
            layouts.retire_for(loop_id);
        }
    }
    if !node.get_shards().flat_map(|shard| shard.loops.clone()).any(|loop_id| layouts.are_accepted_for(loop_id)) {
        file.layouts.truncate(1);
    }
}

fn create_write_timeout() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("a write has not finished after {SAVE_DURATION_MAX:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periodic_writes_stay_under_3_gb_a_day_up_to_1000_inverters() {
        for loop_count in [1, 200, 1000] {
            let file_size = loop_count * Certificate::get_size_max(656);
            let write_count = 86_400.0 / (get_default_save_interval(file_size) - SAVE_INTERVAL / 2).as_secs_f64();
            assert!(write_count * ((file_size + WRITE_OVERHEAD_SIZE) as f64) < 3e9, "{loop_count} loops");
        }
    }
}
