//! Saves an actuator node's last applied periods and trips, so that it refuses reused period numbers and outdated states after a restart too.

use super::actuator_devices::ActuatorDevices;
use super::telemetry::SharedObserver;
use quorumloop_alarm::AlarmKind;
use quorumloop_engine::{Node, Shard};
use quorumloop_node::{AppliedPeriods, CurrentHost, PERIOD_SAVE_INTERVAL, SavingThread, read_system_clock};
use quorumloop_wire::{Period, ShardId, Time};
use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

/// The interval of the checks whether a write is due.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a node that stops waits for the last write.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
/// An ordinary correction of the timeline moves it back by fewer periods.
const ALARM_PERIOD_COUNT_MIN: Period = 4;
const ALARM_CAUSE: &str = "the replicas use period numbers that this node has already applied, so it signals misses \
    until those have passed. To apply them again, stop it and delete the file `periods` in its data directory";
const MISSING_TRIP_CAUSE: &str = "the replicas run a state that lacks an operator's trip which this node has \
    applied, or all of the loop's history, so it applies only trips. Run `quorumloop trip` and then `quorumloop reset`, and send the \
    commands again, or use `quorumloop restore`";

/// Returns the last period that an earlier process may have applied, or 0.
fn get_restored_period(node: &Node, shard: &Shard) -> Period {
    node.saved_timelines.get(&shard.id).map_or(0, |saved| saved.period)
}

fn read_confirmed_period(node: &Node, shard: &Shard) -> Option<Period> {
    let (timeline, timing) = (&node.timelines[usize::from(shard.id)], node.cluster.settings.timing);
    timeline.is_confirmed().then(|| timing.get_period(read_system_clock().monotonic + timeline.get_offset()))
}

/// True if a shard has advanced by [`PERIOD_SAVE_INTERVAL`] since the last write, as it has at its first application after
/// an outage. The next process only allows for a short time after the saved period.
fn has_outdated_period(saved_periods: &[Period], applied_periods: &[Period], period_ns: Time) -> bool {
    let interval_ns = PERIOD_SAVE_INTERVAL.as_nanos() as Time;
    saved_periods.iter().zip(applied_periods).any(|(saved, applied)| (applied - saved) * period_ns >= interval_ns)
}

/// `first_node` has the periods that `file` has restored.
pub fn start_saving(
    mut file: AppliedPeriods,
    first_node: &Node,
    host: CurrentHost,
    devices: &ActuatorDevices,
    observer: SharedObserver,
) -> io::Result<SavingThread> {
    let report_timeout = || tracing::warn!("cannot save the applied periods within {STOP_TIMEOUT:?}");
    let (mut saved_at, mut is_last) = (Instant::now(), false);
    let monitor = devices.period_writes.clone();
    let (saved_timelines, mut saved_by_shard) = (first_node.saved_timelines.clone(), BTreeMap::new());
    SavingThread::spawn_thread("periods", STOP_TIMEOUT, report_timeout, move |stop_signal| {
        while !is_last {
            // A worker requests a save after each change of a loop's trips.
            host.get_host().get_store().wait_for_request(POLL_INTERVAL);
            is_last = stop_signal.wait_for_stop(Duration::ZERO);
            let mut observer = observer.lock_observer();
            let node = Node { saved_timelines: saved_timelines.clone(), ..host.get_host().get_node().clone() };
            let list_periods = |periods: &BTreeMap<ShardId, Period>| {
                Vec::from_iter(node.get_shards().map(|shard| periods.get(&shard.id).copied().unwrap_or(0)))
            };
            let (observed_periods, saved_periods) =
                (list_periods(&observer.list_applied_periods()), list_periods(&saved_by_shard));
            let mut applied_periods = observed_periods.clone();
            for ((shard, applied_period), &saved_period) in
                node.get_shards().zip(&mut applied_periods).zip(&saved_periods)
            {
                // The period of an earlier process may be of any age, so the first confirmed one replaces it. Later missed
                // periods are not saved: replicas that boot with clocks behind use their numbers.
                let first_period = read_confirmed_period(&node, shard)
                    .filter(|&period| saved_period == 0 && period > get_restored_period(&node, shard));
                if *applied_period == 0 {
                    *applied_period = first_period.unwrap_or(saved_period);
                }
            }
            let is_outdated =
                has_outdated_period(&saved_periods, &applied_periods, node.cluster.settings.timing.period_ns);
            let has_unsaved_trips = file.list_unsaved_trips(&node).next().is_some();
            if !is_last && !is_outdated && !has_unsaved_trips && saved_at.elapsed() < PERIOD_SAVE_INTERVAL {
                continue;
            }
            for (shard, &applied_period) in node.get_shards().zip(&observed_periods) {
                let Some(period) = read_confirmed_period(&node, shard) else { continue };
                let used_period = get_restored_period(&node, shard).max(applied_period);
                let cause = (period + ALARM_PERIOD_COUNT_MIN <= used_period).then_some(ALARM_CAUSE);
                for loop_id in shard.get_active_loops() {
                    observer.alarms.set_loop_alarm(AlarmKind::PeriodsReused, loop_id, cause.map(String::from));
                }
            }
            for (loop_id, trips) in node.list_applied_trips() {
                let cause = trips.is_refusing().then(|| MISSING_TRIP_CAUSE.into());
                observer.alarms.set_loop_alarm(AlarmKind::StateLost, loop_id, cause);
            }
            drop(observer);
            monitor.run_write(|| file.save_periods(&node, &applied_periods));
            (saved_by_shard, saved_at) =
                (node.get_shards().map(|shard| shard.id).zip(applied_periods).collect(), Instant::now());
        }
        if let Some(failure) = monitor.find_failure() {
            tracing::warn!("cannot save the applied periods: {failure}");
        }
    })
}

#[cfg(test)]
mod tests {
    use super::has_outdated_period;

    #[test]
    fn the_first_application_after_an_outage_of_one_shard_is_saved_at_once() {
        let (saved_periods, period_ns) = ([5000, 3000], 2_000_000);
        assert!(!has_outdated_period(&saved_periods, &[5010, 3000], period_ns));
        assert!(has_outdated_period(&saved_periods, &[5010, 5010], period_ns));
    }
}
