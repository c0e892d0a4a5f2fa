//! The loop of the thread that writes a node's certificates.

use crate::{CheckpointFile, SAVE_INTERVAL, SystemHost};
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
    }
}

fn create_write_timeout() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("a write has not finished after {SAVE_DURATION_MAX:?}"))
}
