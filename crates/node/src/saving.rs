//! The loop of the thread that writes a node's certificates.

use crate::{CheckpointFile, SAVE_INTERVAL, SystemHost, read_system_clock};
use quorumloop_engine::{CertificateOpener, Node};
use quorumloop_wire::{Certificate, Period};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

/// A write that takes longer raises the disk alarm.
pub const SAVE_DURATION_MAX: Duration = Duration::from_secs(1);

/// The thread that does the writes, so that one which never returns still raises the alarm.
pub(crate) struct DiskThread {
    pub requests: Sender<Vec<u8>>,
    pub results: Receiver<io::Result<()>>,
}

/// Writes at every [`SAVE_INTERVAL`], when a worker requests it, and once more after `is_stopping` is set.
pub(crate) fn save_certificates(
    host: &SystemHost,
    mut file: CheckpointFile,
    disk: &DiskThread,
    is_stopping: &AtomicBool,
    mut report: impl FnMut(Option<io::Error>),
) {
    let (node, store) = (host.get_node(), host.get_store());
    let first_period = node.cluster.settings.timing.get_period(read_system_clock().now);
    let (mut has_alarm, mut is_last) = (false, false);
    while !is_last {
        if !is_stopping.load(Relaxed) {
            store.wait_for_request(SAVE_INTERVAL);
        }
        is_last = is_stopping.load(Relaxed);
        if store.collect_certificates(&mut file) || has_alarm {
            _ = disk.requests.send(file.encode(&node.cluster.id));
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
