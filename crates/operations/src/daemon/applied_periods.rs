//! Saves an actuator node's last applied periods, so that it refuses reused period numbers after a restart too.

use super::telemetry::SharedObserver;
use quorumloop_engine::{Node, Shard};
use quorumloop_node::{AppliedPeriods, PERIOD_SAVE_INTERVAL, read_system_clock};
use std::io;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};

fn is_behind_saved_period(node: &Node, shard: &Shard) -> bool {
    let timeline = &node.timelines[usize::from(shard.id)];
    let period = node.cluster.settings.timing.get_period(read_system_clock().monotonic + timeline.get_offset());
    timeline.is_confirmed() && node.saved_timelines.get(&shard.id).is_some_and(|saved| period < saved.period)
}

/// The thread ends when the result is dropped.
pub fn start_saving(mut file: AppliedPeriods, node: Node, observer: SharedObserver) -> io::Result<Sender<()>> {
    let ((sender, stop), mut has_failed, mut was_behind) = (channel(), false, false);
    std::thread::Builder::new().name("periods".into()).spawn(move || {
        while stop.recv_timeout(PERIOD_SAVE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let is_behind = node.get_shards().any(|shard| is_behind_saved_period(&node, shard));
            if !std::mem::replace(&mut was_behind, is_behind) && is_behind {
                tracing::error!(
                    "the replicas use period numbers that this node has already applied, so it signals misses until those \
                     have passed. To apply them again, stop it and delete the file `periods` in its data directory"
                );
            }
            let applied_periods = observer.lock_observer().list_applied_periods();
            let result = file.save_periods(&node, &applied_periods);
            if let (false, Err(error)) = (std::mem::replace(&mut has_failed, result.is_err()), result) {
                tracing::warn!("cannot save the applied periods: {error}");
            }
        }
    })?;
    Ok(sender)
}
