//! The operator's side of dispatch. One thread per replica node submits the commands and reads the states, and the
//! calling thread creates the attempts and waits for their outcomes.

use super::clock::{HostTime, find_shard};
use super::derivation::DerivedRequest;
use super::messages::{BATCH_SIZE_MAX, EncodedView, ReadRequest, Submission, SubmitRequest, get_signed_bytes};
use super::request::SigningTime;
use super::tracker::{Failure, Tracker};
use super::{BATCHING_TIMEOUT, DispatchResult, LoopClocks, Outcome, REQUEST_TIMEOUT, Request, RunningController};
use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::{self, Backoff, is_busy, send_request};
use quorumloop_configuration::operators::get_signer_id;
use quorumloop_controller::commands::{CommandValues, RANDOM_ID_BIT_COUNT, SignerId};
use quorumloop_engine::{Cluster, Shard};
use quorumloop_node::{draw_random_bytes, read_system_clock};
use quorumloop_wire::{Keyring, LoopId, NodeId, SecretKey, ShardId, Time};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A thread waits for its next poll, within these limits. A fleet has thousands of them.
const IDLE_INTERVALS: [Duration; 2] = [Duration::from_millis(4), Duration::from_millis(100)];
const DEADLINE_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// Above the error with which the replicas' answers give their time.
const TIMELINE_TOLERANCE: Time = 100_000_000;

/// A request's index in the session, and the index of one of its replicas.
type Delivery = (usize, usize);

/// What [`dispatch_commands`] has learned.
pub struct DispatchReport {
    /// In the order of the requests.
    pub results: Vec<DispatchResult>,
    /// The replicas' last answers.
    pub clocks: LoopClocks,
}

struct Session {
    configuration: Arc<Configuration>,
    keyring: Keyring,
    signer: SignerId,
    /// By request.
    loop_ids: Vec<LoopId>,
    started_at: Instant,
    progress: Mutex<Progress>,
    has_response: Condvar,
    has_attempt: Condvar,
}

struct Progress {
    trackers: Vec<Tracker>,
    clocks: LoopClocks,
    controller: RunningController,
    /// With the bindings of `controller`.
    cluster: Arc<Cluster>,
}

/// Sends `request` to the replicas of `loop_id`, signed with the operator's `key`, and waits for the outcome.
pub fn dispatch_command(
    configuration: &Configuration,
    key: &SecretKey,
    loop_id: LoopId,
    request: Request,
) -> Result<Outcome> {
    Ok(dispatch_commands(configuration, key, vec![(loop_id, request)])?.results.remove(0).outcome)
}

/// As [`dispatch_command`] for all `requests` at once. Those with equal activations take effect in one period, unless a
/// loop's replicas are slow or another command intervenes. After an error, nothing has been sent.
pub fn dispatch_commands(
    configuration: &Configuration,
    key: &SecretKey,
    requests: Vec<(LoopId, Request)>,
) -> Result<DispatchReport> {
    dispatch_delayed_commands(configuration, key, requests, None)
}

/// Ids are in the order in which the operators have issued their requests, to the millisecond.
fn create_request_id(issued_at: Time) -> Result<u64> {
    let random_bits = u64::from_le_bytes(draw_random_bytes()?) >> (u64::BITS - RANDOM_ID_BIT_COUNT);
    Ok(((issued_at as u64 / 1_000_000) << RANDOM_ID_BIT_COUNT) | random_bits)
}

/// As [`dispatch_commands`], for `requests` that may have waited since `issued_at` on this host's clock. A loop that has
/// meanwhile taken a request that was issued later, and that replaces this one, refuses all but a trip.
pub fn dispatch_delayed_commands(
    configuration: &Configuration,
    key: &SecretKey,
    requests: Vec<(LoopId, Request)>,
    issued_at: Option<Time>,
) -> Result<DispatchReport> {
    run_session(configuration, key, requests, issued_at, Vec::new())
}

/// Sends each of `loops` the command that its request derives from the loop's state.
pub fn dispatch_derived_commands(
    configuration: &Configuration,
    key: &SecretKey,
    loops: Vec<(LoopId, DerivedRequest)>,
) -> Result<DispatchReport> {
    let create_request = |(loop_id, derived)| ((loop_id, Request::Command(Default::default())), derived);
    let (requests, derived_requests) = loops.into_iter().map(create_request).unzip();
    run_session(configuration, key, requests, None, derived_requests)
}

/// `derived_requests` is empty, or has one per request.
fn run_session(
    configuration: &Configuration,
    key: &SecretKey,
    requests: Vec<(LoopId, Request)>,
    issued_at: Option<Time>,
    derived_requests: Vec<DerivedRequest>,
) -> Result<DispatchReport> {
    let (started_at, cluster, public_key) = (Instant::now(), &configuration.cluster, key.derive_public_key());
    let loop_ids = Vec::from_iter(requests.iter().map(|request| request.0));
    let issue_time = issued_at.unwrap_or(read_system_clock().now);
    let first_id = create_request_id(issue_time)?;
    let (mut trackers, mut deliveries) = (Vec::new(), BTreeMap::<NodeId, Vec<Delivery>>::new());
    let mut request_counts = BTreeMap::new();
    // A warm-up would execute steps of a build that the replicas may not run.
    let program = cluster.program.without_warm_up();
    let mut known_flags = None::<(CommandValues, Option<CommandValues>, [bool; 2])>;
    for (index, (loop_id, request)) in requests.into_iter().enumerate() {
        let replicas = &find_shard(configuration, loop_id)?.replicas;
        for (replica, &node_id) in replicas.iter().enumerate() {
            deliveries.entry(node_id).or_default().push((index, replica));
        }
        let mut latching_flags = [false; 2];
        // The replicas correct these flags if they run another build of the controller.
        if let Request::Command(super::Command { values, fallback, .. }) = &request {
            known_flags.take_if(|known| (&known.0, &known.1) != (values, fallback));
            let is_latching =
                |values: Option<&CommandValues>| values.is_some_and(|values| program.is_latching_command(values));
            let classify = || (values.clone(), fallback.clone(), [Some(values), fallback.as_ref()].map(is_latching));
            latching_flags = known_flags.get_or_insert_with(classify).2;
        }
        // Loops share an id, so that the audit log has one entry for them.
        let request_count = request_counts.entry(loop_id).and_modify(|count| *count += 1).or_default();
        let (id, names) = (
            first_id.wrapping_add(*request_count).max(1),
            std::array::from_fn(|replica| configuration.get_node(replicas[replica]).name.clone()),
        );
        // However long its first read takes, a reset must not end a trip that is issued after it.
        let issued_at = issued_at.or((request == Request::Reset).then_some(issue_time));
        let mut tracker = Tracker::new(request, id, cluster.settings.timing, names, started_at);
        (tracker.latching_flags, tracker.issued_at) = (latching_flags, issued_at);
        trackers.push(tracker);
    }
    trackers.iter_mut().zip(derived_requests).for_each(|(tracker, derived)| tracker.derived_request = Some(derived));
    let clocks = LoopClocks::new(configuration);
    let session = Arc::new(Session {
        configuration: clocks.configuration.clone(),
        keyring: Keyring::new(cluster.id, 0, key, [(0, public_key)])?,
        signer: get_signer_id(&public_key),
        loop_ids,
        started_at,
        progress: Progress { trackers, clocks, controller: RunningController::new(cluster), cluster: cluster.clone() }
            .into(),
        has_response: Condvar::new(),
        has_attempt: Condvar::new(),
    });
    for (node_id, deliveries) in deliveries {
        // These threads are not joined, so that a replica which does not answer costs no time. They end by themselves.
        let (thread_session, thread_deliveries) = (session.clone(), deliveries.clone());
        if let Err(error) =
            std::thread::Builder::new().spawn(move || thread_session.serve_node(node_id, thread_deliveries))
        {
            session.store_failure(node_id, &deliveries, &anyhow::Error::from(error).context("cannot start a thread"));
        }
    }
    Ok(session.wait_for_results())
}

impl Session {
    fn get_shard(&self, index: usize) -> &Shard {
        self.configuration.cluster.find_shard(self.loop_ids[index]).expect("dispatch_commands has checked the loop")
    }

    fn wait_for_results(&self) -> DispatchReport {
        let (mut open_indexes, mut batching_deadline) = (Vec::from_iter(0..self.loop_ids.len()), None);
        let mut progress = self.progress.lock();
        loop {
            let host_time @ HostTime { instant: now, .. } = HostTime::read_clocks();
            open_indexes.iter().for_each(|&index| progress.trackers[index].update_result(now));
            let reading =
                Vec::from_iter(open_indexes.iter().copied().filter(|&index| progress.trackers[index].is_reading()));
            // An attempt that has failed is followed by polls.
            if !reading.is_empty() {
                self.has_attempt.notify_all();
            }
            let times = self.read_signing_times(&progress.clocks, &reading, host_time);
            let find_time = |&index: &usize| Some((index, times.get(&self.get_shard(index).id)?));
            let has_base = |&(index, _): &(usize, _)| progress.trackers[index].find_base(now).is_some();
            let ready = Vec::from_iter(reading.iter().filter_map(find_time).filter(has_base));
            if !ready.is_empty()
                && (ready.len() == reading.len() || now >= *batching_deadline.get_or_insert(now + BATCHING_TIMEOUT))
            {
                progress.follow_running_controller();
                let is_other_build = progress.controller != RunningController::new(&self.configuration.cluster);
                ready.into_iter().for_each(|(index, time)| {
                    progress.trackers[index].start_attempt(time, self.signer, is_other_build)
                });
                batching_deadline = None;
                self.has_attempt.notify_all();
            }
            open_indexes.retain(|&index| progress.trackers[index].result.is_none());
            if open_indexes.is_empty() {
                let results = progress.trackers.iter().filter_map(|tracker| tracker.result.clone()).collect();
                return DispatchReport { results, clocks: progress.clocks.clone() };
            }
            self.has_response.wait_for(&mut progress, DEADLINE_CHECK_INTERVAL);
        }
    }

    /// Shards whose times differ by less than [`TIMELINE_TOLERANCE`] get the same one, and so the same activation.
    fn read_signing_times(
        &self,
        clocks: &LoopClocks,
        indexes: &[usize],
        host_time: HostTime,
    ) -> BTreeMap<ShardId, SigningTime> {
        let shards =
            BTreeMap::from_iter(indexes.iter().map(|&index| self.get_shard(index)).map(|shard| (shard.id, shard)));
        let HostTime { instant: now, wall_time } = host_time;
        let mut times =
            Vec::from_iter(shards.into_values().filter_map(|shard| Some((clocks.find_time(shard, host_time)?, shard))));
        times.sort_unstable_by_key(|&(time, _)| Reverse(time));
        let (timing, mut loop_time) = (self.configuration.cluster.settings.timing, Time::MAX);
        let create_entry = |(time, shard): (Time, &Shard)| {
            loop_time = if loop_time - time < TIMELINE_TOLERANCE { loop_time } else { time };
            let is_precise = clocks.is_time_precise(shard, time, host_time);
            let (started_at, wall_time) = (self.started_at, wall_time + (loop_time - time));
            let utc = (is_precise && clocks.is_own_clock_confirmed(shard, host_time)).then_some(wall_time);
            (shard.id, SigningTime { timing, started_at, now, loop_time, is_precise, wall_time, utc })
        };
        times.into_iter().map(create_entry).collect()
    }

    /// Returns once each of `deliveries` has an outcome.
    fn serve_node(&self, node_id: NodeId, mut deliveries: Vec<Delivery>) {
        let mut backoff = Backoff::default();
        loop {
            let (mut progress, now) = (self.progress.lock(), Instant::now());
            deliveries.retain(|&(index, _)| progress.trackers[index].result.is_none());
            let select = |is_selected: &dyn Fn(&Tracker, usize) -> bool| {
                Vec::from_iter(
                    deliveries
                        .iter()
                        .copied()
                        .filter(|&(index, replica)| is_selected(&progress.trackers[index], replica)),
                )
            };
            let submissions = select(&|tracker, replica| tracker.find_submission(replica).is_some());
            let polls = select(&|tracker, replica| tracker.needs_poll(replica, now));
            if deliveries.is_empty() {
                return;
            } else if submissions.is_empty() && polls.is_empty() {
                let poll_times = deliveries
                    .iter()
                    .filter_map(|&(index, replica)| progress.trackers[index].find_poll_time(replica, now));
                let interval = poll_times.min().map_or(Duration::MAX, |time| time - now);
                self.has_attempt.wait_for(&mut progress, interval.clamp(IDLE_INTERVALS[0], IDLE_INTERVALS[1]));
                continue;
            }
            drop(progress);
            let result =
                (submissions.chunks(BATCH_SIZE_MAX).try_for_each(|batch| self.submit_commands(node_id, batch)))
                    .and_then(|()| polls.chunks(BATCH_SIZE_MAX).try_for_each(|batch| self.read_states(node_id, batch)));
            match result {
                Ok(()) => backoff = Backoff::default(),
                Err(error) => {
                    self.store_failure(node_id, &deliveries, &error);
                    backoff.wait_for_next_attempt(true);
                }
            }
        }
    }

    fn send_request<R: management::Request>(&self, node_id: NodeId, request: &R) -> Result<R::Response> {
        send_request(&self.configuration, self.configuration.get_node(node_id), request, REQUEST_TIMEOUT)
    }

    /// One signature covers the commands of all `deliveries`.
    fn submit_commands(&self, node_id: NodeId, deliveries: &[Delivery]) -> Result<()> {
        let progress = self.progress.lock();
        let (cluster, field_count) = (progress.cluster.clone(), progress.controller.field_names.len());
        let encode_command = |&(index, replica): &Delivery| {
            let tracker = &progress.trackers[index];
            let command = tracker.find_submission(replica)?;
            // A wrong number of values must reach the replicas as it is, so that they refuse it.
            let frame = command
                .encode(command.list_targets().next().map_or(field_count, |target| target.values.len()))
                .to_vec();
            let loop_id = self.loop_ids[index];
            Some((
                (index, replica, tracker.attempt_count),
                Submission { loop_id, binding: cluster.get_loop_binding(loop_id), frame },
            ))
        };
        let (attempts, commands): (Vec<_>, Vec<_>) = deliveries.iter().filter_map(encode_command).unzip();
        drop(progress);
        let signature = self.keyring.sign_bytes(&get_signed_bytes(&cluster.id, &commands)).to_vec();
        let answers = self.send_request(node_id, &SubmitRequest { commands, signature })?;
        check_response_size(answers.len(), attempts.len())?;
        let mut progress = self.progress.lock();
        for ((index, replica, attempt_count), answer) in attempts.into_iter().zip(answers) {
            if progress.trackers[index].attempt_count == attempt_count {
                progress.trackers[index].store_answer(replica, answer);
            }
        }
        self.has_response.notify_one();
        Ok(())
    }

    fn read_states(&self, node_id: NodeId, deliveries: &[Delivery]) -> Result<()> {
        let request = ReadRequest(deliveries.iter().map(|&(index, _)| self.loop_ids[index]).collect());
        let sent_at = Instant::now();
        let (response, now) = (self.send_request(node_id, &request)?, Instant::now());
        check_response_size(response.loops.len(), deliveries.len())?;
        let states = Vec::from_iter(response.loops.into_iter().map(|view| view.and_then(EncodedView::decode)));
        let mut progress = self.progress.lock();
        let is_file_outdated = response.clock.generation > self.configuration.plan.generation;
        progress.clocks.responses.insert(node_id, Ok((response.clock, sent_at..now)));
        // Without a state nothing is signed, so no command reaches a loop that has lost the selected name.
        anyhow::ensure!(
            !(is_file_outdated && self.configuration.has_unconfirmed_names),
            "it runs a later generation, in which the names may be those of other loops"
        );
        for (&(index, replica), state) in deliveries.iter().zip(states) {
            progress.trackers[index].store_state(replica, state, now);
            progress.trackers[index].note_request_duration(now - sent_at);
        }
        self.has_response.notify_one();
        Ok(())
    }

    fn store_failure(&self, node_id: NodeId, deliveries: &[Delivery], error: &anyhow::Error) {
        let is_port_closed = error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::ConnectionRefused);
        let failure = Failure { reason: format!("{error:#}"), is_busy: is_busy(error), is_port_closed };
        let mut progress = self.progress.lock();
        progress.clocks.responses.entry(node_id).or_insert(Err(failure.reason.clone()));
        deliveries
            .iter()
            .for_each(|&(index, replica)| progress.trackers[index].store_failure(replica, failure.clone()));
        self.has_response.notify_one();
    }
}

impl Progress {
    fn follow_running_controller(&mut self) {
        let controller = self.clocks.get_running_controller();
        if controller != self.controller {
            self.cluster = self.cluster.bind_to_controller(controller.fingerprint).into();
            self.controller = controller;
        }
    }
}

fn check_response_size(entry_count: usize, expected_count: usize) -> Result<()> {
    ensure!(entry_count == expected_count, "the response has {entry_count} entries, expected {expected_count}");
    Ok(())
}
