//! Saves an actuator node's last applied periods, so that it refuses reused period numbers after a restart too.

use super::telemetry::SharedObserver;
use crate::alarm::AlarmKind;
use quorumloop_engine::{Node, Shard};
use quorumloop_node::{AppliedPeriods, PERIOD_SAVE_INTERVAL, read_system_clock};
use quorumloop_wire::Period;
use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

/// The interval until the first write, because the saved period of an earlier process may be of any age.
const FIRST_SAVE_INTERVAL: Duration = Duration::from_millis(20);
/// How long a node that stops waits for the last write.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
/// An ordinary correction of the timeline moves it back by fewer periods.
const ALARM_PERIOD_COUNT_MIN: Period = 4;
const ALARM_CAUSE: &str = "the replicas use period numbers that this node has already applied, so it signals misses \
    until those have passed. To apply them again, stop it and delete the file `periods` in its data directory";

/// Dropping it ends the thread after a last write.
pub struct SavingThread {
    stop: Sender<()>,
    exit: Receiver<()>,
}

impl Drop for SavingThread {
    fn drop(&mut self) {
        _ = self.stop.send(());
        if self.exit.recv_timeout(STOP_TIMEOUT).is_err() {
            tracing::warn!("cannot save the applied periods within {STOP_TIMEOUT:?}");
        }
    }
}

fn read_confirmed_period(node: &Node, shard: &Shard) -> Option<Period> {
    let (timeline, timing) = (&node.timelines[usize::from(shard.id)], node.cluster.settings.timing);
    timeline.is_confirmed().then(|| timing.get_period(read_system_clock().monotonic + timeline.get_offset()))
}

pub fn start_saving(mut file: AppliedPeriods, node: Node, observer: SharedObserver) -> io::Result<SavingThread> {
    let ((stop, stop_receiver), (exit_sender, exit)) = (channel(), channel());
    let (mut interval, mut has_failed, mut is_last) = (FIRST_SAVE_INTERVAL, false, false);
    std::thread::Builder::new().name("periods".into()).spawn(move || {
        while !is_last {
            is_last = stop_receiver.recv_timeout(interval) != Err(RecvTimeoutError::Timeout);
            let mut observer = observer.lock_observer();
            let mut applied_periods = observer.list_applied_periods();
            for (shard, applied_period) in node.get_shards().zip(&mut applied_periods) {
                let Some(period) = read_confirmed_period(&node, shard) else { continue };
                let used_period =
                    node.saved_timelines.get(&shard.id).map_or(0, |saved| saved.period).max(*applied_period);
                // Control can resume before the next write, so missed periods count too.
                if period > used_period {
                    *applied_period = period;
                }
                let cause = (period + ALARM_PERIOD_COUNT_MIN <= used_period).then_some(ALARM_CAUSE);
                for loop_id in shard.loops.clone() {
                    observer.alarms.set_loop_alarm(AlarmKind::PeriodsReused, loop_id, cause.map(String::from));
                }
            }
            drop(observer);
            if applied_periods.iter().any(|&period| period > 0) {
                interval = PERIOD_SAVE_INTERVAL;
            }
            let result = file.save_periods(&node, &applied_periods);
            if let (false, Err(error)) = (std::mem::replace(&mut has_failed, result.is_err()), result) {
                tracing::warn!("cannot save the applied periods: {error}");
            }
        }
        _ = exit_sender.send(());
    })?;
    Ok(SavingThread { stop, exit })
}
