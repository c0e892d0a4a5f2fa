//! The operator's side of dispatch: one thread per replica node submits the commands and polls their progress.

use super::clock::find_shard;
use super::messages::{
    BATCH_SIZE_MAX, INVALID_SIGNATURE_COUNT_MAX, Progress, ProgressRequest, SignedCommand, SubmitRequest,
};
use super::outcome::{DispatchResult, Outcome, ReplicaView, Tracker};
use super::{BATCHING_TIMEOUT, LoopClocks, REQUEST_TIMEOUT};
use anyhow::{Context, Result, ensure};
use parking_lot::{Condvar, Mutex};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::{Backoff, Request, is_busy, send_request};
use quorumloop_controller::Command;
use quorumloop_wire::{NodeId, Time};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A pending command is only in memory, so it is submitted again for a replica that restarts before the activation.
const RESUBMIT_INTERVAL: Duration = Duration::from_secs(1);
/// The interval is at most a quarter of the time until the activation, but not below this.
const RESUBMIT_INTERVAL_MIN: Duration = Duration::from_millis(100);
const IDLE_INTERVAL: Duration = Duration::from_millis(10);
const DEADLINE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A command's index in the session, and the index of one of its replicas.
type Delivery = (usize, usize);

struct Session {
    configuration: Arc<Configuration>,
    commands: Vec<SignedCommand>,
    trackers: Mutex<Vec<Tracker>>,
    has_news: Condvar,
}

/// Sends `signed` to the replicas of its loop, and waits for the outcome.
pub fn dispatch_command(configuration: &Configuration, signed: &SignedCommand) -> Result<Outcome> {
    let clocks = LoopClocks::read_from_replicas(configuration, &[signed.loop_id])?;
    if let Err(replies) = clocks.read_time(signed.loop_id) {
        return Ok(Outcome::Unconfirmed { replies });
    }
    Ok(dispatch_commands(&clocks, vec![signed.clone()])?.remove(0).outcome)
}

/// Sends all `commands` at once, and returns their results in the same order. `clocks` must have each loop's time.
pub fn dispatch_commands(clocks: &LoopClocks, commands: Vec<SignedCommand>) -> Result<Vec<DispatchResult>> {
    let mut results = BTreeMap::new();
    stream_command_results(clocks, commands, |batch| results.extend(batch))?;
    Ok(results.into_values().collect())
}

/// As [`dispatch_commands`], but passes each result with its command's index to `handle_results`. That of a late command
/// waits only briefly for the others. After an error, nothing has been sent.
pub fn stream_command_results(
    clocks: &LoopClocks,
    commands: Vec<SignedCommand>,
    handle_results: impl FnMut(Vec<(usize, DispatchResult)>),
) -> Result<()> {
    let configuration = clocks.configuration.clone();
    let (mut trackers, mut deliveries) = (Vec::new(), BTreeMap::<NodeId, Vec<Delivery>>::new());
    for (index, signed) in commands.iter().enumerate() {
        trackers.push(create_tracker(clocks, signed)?);
        for (replica, &node_id) in find_shard(&configuration, signed.loop_id)?.replicas.iter().enumerate() {
            deliveries.entry(node_id).or_default().push((index, replica));
        }
    }
    let session = Arc::new(Session { configuration, commands, trackers: trackers.into(), has_news: Condvar::new() });
    for (node_id, deliveries) in deliveries {
        // These threads are not joined, so that a replica which does not answer costs no time. They end by themselves.
        let (thread_session, thread_deliveries) = (session.clone(), deliveries.clone());
        if let Err(error) =
            std::thread::Builder::new().spawn(move || thread_session.serve_node(node_id, thread_deliveries))
        {
            for (index, replica) in deliveries {
                session.trackers.lock()[index].views[replica].store_failure(format!("cannot start a thread: {error}"));
            }
        }
    }
    session.wait_for_results(handle_results);
    Ok(())
}

fn create_tracker(clocks: &LoopClocks, signed: &SignedCommand) -> Result<Tracker> {
    let SignedCommand { loop_id, ref frame, signing_time, .. } = *signed;
    let (configuration, command) =
        (&clocks.configuration, Command::decode(frame).context("the command has no values")?);
    let time = clocks.read_time(loop_id).ok().with_context(|| format!("the time of loop {loop_id} is unknown"))?;
    // A refusal would be forgotten before such a command becomes valid.
    ensure!(
        signing_time <= time + REQUEST_TIMEOUT.as_nanos() as Time,
        "signing_time is {signing_time}, expected at most {time}, the time of loop {loop_id}"
    );
    let create_view = |&id| ReplicaView { name: configuration.get_node(id).name.clone(), ..ReplicaView::default() };
    let views = find_shard(configuration, loop_id)?.replicas.iter().map(create_view).collect();
    Ok(Tracker::new(&command, configuration.cluster.settings.timing, time, Instant::now(), views))
}

impl Session {
    fn wait_for_results(&self, mut handle_results: impl FnMut(Vec<(usize, DispatchResult)>)) {
        let (mut open_indexes, mut results, mut deadline) = (Vec::from_iter(0..self.commands.len()), Vec::new(), None);
        while !open_indexes.is_empty() {
            let (mut trackers, now) = (self.trackers.lock(), Instant::now());
            open_indexes.retain(|&index| {
                trackers[index].update_result(now);
                let Some(result) = trackers[index].result.clone() else { return true };
                deadline = deadline.or(result.is_late.then(|| now + BATCHING_TIMEOUT));
                results.push((index, result));
                false
            });
            if open_indexes.is_empty() || deadline.take_if(|deadline| now >= *deadline).is_some() {
                drop(trackers);
                handle_results(std::mem::take(&mut results));
            } else {
                self.has_news.wait_for(&mut trackers, DEADLINE_CHECK_INTERVAL);
            }
        }
    }

    /// Returns once each of `deliveries` has an outcome or is saved on the node.
    fn serve_node(&self, node_id: NodeId, mut deliveries: Vec<Delivery>) {
        let (mut resubmitted_at, mut backoff) = (Instant::now(), Backoff::default());
        let mut has_resubmitted = false;
        while !deliveries.is_empty() {
            let (trackers, now) = (self.trackers.lock(), Instant::now());
            let (mut submissions, mut polls) = (Vec::new(), Vec::new());
            let lead_times =
                deliveries.iter().filter_map(|&(index, _)| trackers[index].activates_at.checked_duration_since(now));
            let resubmit_at = resubmitted_at
                + (lead_times.min().unwrap_or_default() / 4).clamp(RESUBMIT_INTERVAL_MIN, RESUBMIT_INTERVAL);
            let mut is_resubmitting = false;
            deliveries.retain(|&(index, replica)| {
                let (tracker, view) = (&trackers[index], &trackers[index].views[replica]);
                let (is_open, is_due) = (tracker.result.is_none(), now >= tracker.activates_at);
                let is_accepted = tracker.has_acceptance();
                let needs_resubmission = (view.has_accepted && view.failure.is_some())
                    || (view.has_restarted() && !has_resubmitted)
                    || ((view.has_accepted || view.has_restarted()) && now >= resubmit_at);
                if is_open && (!view.has_answered() || (is_accepted && needs_resubmission && !is_due)) {
                    is_resubmitting |= view.has_restarted();
                    submissions.push((index, replica));
                } else if is_open && is_accepted && (is_due || tracker.is_repetition) {
                    polls.push((index, replica));
                }
                is_open && !matches!(view.progress, Progress::Saved(_))
            });
            drop(trackers);
            has_resubmitted |= is_resubmitting;
            if now >= resubmit_at {
                resubmitted_at = now;
            }
            let is_answered = self.exchange_batches(node_id, &submissions, SubmitRequest, ReplicaView::store_answer)
                && self.exchange_batches(node_id, &polls, ProgressRequest, ReplicaView::store_progress);
            if submissions.is_empty() && polls.is_empty() {
                std::thread::sleep(IDLE_INTERVAL);
            } else {
                backoff.wait_for_next_attempt(!is_answered);
            }
        }
    }

    /// Sends the commands of `deliveries` in requests, and passes each one's part of the response to `store`.
    /// Returns false if a request failed.
    fn exchange_batches<Item, R: Request<Response = Vec<Item>>>(
        &self,
        node_id: NodeId,
        deliveries: &[Delivery],
        create_request: impl Fn(Vec<SignedCommand>) -> R,
        store: impl Fn(&mut ReplicaView, Item),
    ) -> bool {
        let mut is_answered = true;
        for batch in deliveries.chunks(BATCH_SIZE_MAX) {
            let trackers = self.trackers.lock();
            let select_signature = |&(index, _): &Delivery| {
                let tracker = &trackers[index];
                self.commands[index].select_signature(tracker.has_acceptance() && tracker.result.is_none())
            };
            let request = create_request(batch.iter().map(select_signature).collect());
            drop(trackers);
            let node = self.configuration.get_node(node_id);
            let response = send_request(&self.configuration, node, &request, REQUEST_TIMEOUT).and_then(|items| {
                ensure!(
                    (batch.len().min(INVALID_SIGNATURE_COUNT_MAX)..=batch.len()).contains(&items.len()),
                    "the response has {} entries, expected {}",
                    items.len(),
                    batch.len()
                );
                Ok(items)
            });
            let failure = response.as_ref().err().map(|error| format!("{error:#}"));
            let is_busy = response.as_ref().is_err_and(is_busy);
            let error_kind = response.as_ref().err().and_then(|error| error.downcast_ref().map(io::Error::kind));
            is_answered &= response.is_ok();
            let (mut items, mut trackers) = (response.into_iter().flatten(), self.trackers.lock());
            for &(index, replica) in batch {
                let view = &mut trackers[index].views[replica];
                items.next().into_iter().for_each(|item| store(view, item));
                view.is_running |= error_kind != Some(io::ErrorKind::ConnectionRefused);
                view.has_lost_response |= failure.is_some() && error_kind != Some(io::ErrorKind::ConnectionRefused);
                (view.failure, view.is_busy) = (failure.clone(), is_busy);
            }
            self.has_news.notify_one();
        }
        is_answered
    }
}
