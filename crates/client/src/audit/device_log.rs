//! The audit log of an actuator node, for the commands that go to its equipment and not to the replicas.

use super::AuditResult;
use super::files::LogFiles;
use super::record::{Record, create_ranges};
use quorumloop_configuration::management::Handlers;
use quorumloop_node::read_system_clock;
use quorumloop_wire::LoopId;
use std::path::Path;

/// Writes on the calling thread, which must not be a worker.
pub struct DeviceLog(parking_lot::Mutex<LogFiles>);

impl DeviceLog {
    /// Makes the node answer requests for the log.
    pub fn new(handlers: &mut Handlers, data_directory: &Path) -> Self {
        Self(LogFiles::serve_directory(handlers, data_directory, || ()).into())
    }

    /// Records the result of the command `id` on each loop. `key` is the name of the key that has signed it.
    pub fn record_results(&self, id: u64, key: &str, action: &str, mut results: Vec<(AuditResult, LoopId)>) {
        let time = read_system_clock().now;
        results.sort();
        let create_record = |group: &[(AuditResult, LoopId)]| {
            let (loops, result) =
                (create_ranges(group.iter().map(|&(_, loop_id)| loop_id).collect()), group[0].0.clone());
            Record { time, id, receipt_id: None, key: key.into(), action: action.into(), loops, result }
        };
        let records = Vec::from_iter(results.chunk_by(|left, right| left.0 == right.0).map(create_record));
        if !records.is_empty()
            && let Err(error) = self.0.lock().append_records(&records)
        {
            tracing::error!("cannot write {action} by the key {key} to the audit log: {error}");
        }
    }
}
