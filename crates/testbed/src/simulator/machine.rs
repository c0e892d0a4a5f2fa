//! One node's virtual machine. It handles its polls and its arriving datagrams without access to any other machine.

use super::Delivery;
use super::disk::VirtualDisk;
use super::host::{Effects, Peripherals, Progress, Socket, Transmission, VirtualHost};
use super::preemption::PreemptiblePoll;
use quorumloop_engine::{Node, Poll, Role, Worker};
use quorumloop_faults::origin::get_scenario_time;
use quorumloop_faults::stall::StallSchedule;
use quorumloop_faults::{Delayed, Injector};
use quorumloop_node::SEGMENT_COUNT_MAX;
use quorumloop_scenario::Scenario;
use quorumloop_wire::{DATAGRAM_SIZE_MAX, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// Even a poll that finds nothing takes time, which also guarantees progress.
const POLL_COST: Time = 200;

/// Orders events by time, then by creation.
pub type EventKey = (Time, u64);

struct SimulatedWorker {
    /// `None` while `stalled_poll` has it.
    worker: Option<Box<dyn Worker>>,
    /// Replaces `worker` once that can retire.
    successor: Option<Box<dyn Worker>>,
    stalled_poll: Option<PreemptiblePoll>,
    stalls: Option<StallSchedule>,
    /// The start of the first poll that a stall has delayed, if no poll has ended since.
    stalled_since: Option<Time>,
    /// Until this time it is still doing its last poll.
    busy_until: Time,
    next_poll: Option<EventKey>,
}

impl SimulatedWorker {
    /// Runs a poll, or the rest of a stalled one, until it ends or stalls.
    fn run_poll(&mut self, now: Time, window: &Window, peripherals: &mut Peripherals) -> Progress {
        if let Some((stalls, origin)) = self.stalls.as_mut().zip(window.origin)
            && let stall = stalls.find_stall(origin, now)
            // A poll that takes longer is not interrupted, and the stall begins with the next.
            && stall.start < now + window.scenario.timing.delay_bound_ns
            && let Some(worker) = self.worker.take()
        {
            if stall.start <= now {
                let result = Some((worker, Poll::Busy));
                return Progress { now: stall.end, effects: Effects::default(), result, is_stalled: true };
            }
            let call_count = stalls.random.usize(..4);
            self.stalled_poll = Some(PreemptiblePoll::new(worker, stall, call_count, window.scenario.clone(), origin));
        }
        if let Some(mut poll) = self.stalled_poll.take() {
            let progress = poll.resume_poll(now, peripherals);
            self.stalled_poll = progress.result.is_none().then_some(poll);
            return progress;
        }
        let mut worker = self.worker.take().expect("no stalled poll has the worker");
        let mut host = VirtualHost::new(now, window.origin, &window.scenario, peripherals);
        let mut poll = worker.poll(&mut host);
        if let Some(successor) = self.successor.take_if(|_| worker.try_retire(&mut host)) {
            (worker, poll) = (successor, Poll::Busy);
        }
        Progress { now: host.now, effects: host.effects, result: Some((worker, poll)), is_stalled: false }
    }

    /// Makes the worker poll at `at`, or as soon after as it is free, unless it will poll earlier.
    fn schedule_poll(&mut self, at: Time, event_count: &mut u64) {
        let at = at.max(self.busy_until);
        if self.next_poll.is_none_or(|(scheduled_at, _)| at < scheduled_at) {
            *event_count += 1;
            self.next_poll = Some((at, *event_count));
        }
    }
}

pub struct Process {
    /// Of the newest generation, like `injector`.
    pub node: Node,
    pub injector: Arc<Injector>,
    workers: Vec<SimulatedWorker>,
    /// By shard id.
    usual_workers: Vec<usize>,
    pub peripherals: Peripherals,
}

impl Process {
    pub fn new(
        node: Node,
        scenario: &Scenario,
        injector: Arc<Injector>,
        workers: Vec<Box<dyn Worker>>,
        busy_until: Time,
        peripherals: Peripherals,
    ) -> Self {
        let workers = workers.into_iter().enumerate().map(|(index, worker)| SimulatedWorker {
            worker: Some(worker),
            successor: None,
            stalled_poll: None,
            stalls: StallSchedule::new(scenario, node.get_id(), index),
            stalled_since: None,
            busy_until,
            next_poll: None,
        });
        let workers = workers.collect();
        let mut process = Self { node, injector, workers, peripherals, usual_workers: Vec::new() };
        process.open_sockets();
        process
    }

    /// Those of stopped shards stay, for the workers that have not retired yet.
    fn open_sockets(&mut self) {
        let (node, sockets) = (&self.node, &mut self.peripherals.sockets);
        sockets.resize(sockets.len().max(node.cluster.get_shard_id_end()), Vec::new());
        self.usual_workers.resize(sockets.len(), 0);
        for shard in node.get_new_shards() {
            sockets[usize::from(shard.id)] = shard.get_peers(node.get_id()).into_iter().map(Socket::new).collect();
        }
        for (lane_index, shard) in node.get_shards().enumerate() {
            self.usual_workers[usize::from(shard.id)] = node.get_usual_worker(lane_index);
            let links = sockets[usize::from(shard.id)].iter_mut().zip(shard.get_peers(node.get_id()));
            links.filter(|(socket, peer)| socket.peer != *peer).for_each(|(socket, peer)| *socket = Socket::new(peer));
        }
    }

    fn close_stopped_sockets(&mut self) {
        let shard_ids = BTreeSet::from_iter(self.node.get_shards().map(|shard| usize::from(shard.id)));
        let sockets = self.peripherals.sockets.iter_mut().enumerate();
        sockets.filter(|(id, _)| !shard_ids.contains(id)).for_each(|(_, sockets)| sockets.clear());
    }

    pub fn start_change(&mut self, node: Node, injector: Arc<Injector>, successors: Vec<Box<dyn Worker>>) {
        (self.node, self.injector) = (node, injector);
        self.workers.iter_mut().zip(successors).for_each(|(worker, successor)| worker.successor = Some(successor));
        self.open_sockets();
    }

    /// Returns when the process stopped working if it is killed or paused at `now`. That is earlier for an actuator node with a
    /// stalled worker, which has not signalled the periods of its stall.
    pub fn get_stop_time(&self, now: Time) -> Time {
        let is_actuator =
            self.node.get_shards().any(|shard| shard.find_role(self.node.get_id()) == Some(Role::Actuator));
        self.workers.iter().filter_map(|worker| worker.stalled_since.filter(|_| is_actuator)).fold(now, Time::min)
    }

    pub fn is_changing(&self) -> bool {
        self.workers.iter().any(|worker| worker.successor.is_some())
    }

    pub fn wake_workers(&mut self, at: Time, event_count: &mut u64) {
        self.workers.iter_mut().for_each(|worker| worker.schedule_poll(at, event_count));
    }

    fn receive_transmission(&mut self, sender: NodeId, transmission: Transmission, now: Time, event_count: &mut u64) {
        let shard_index = usize::from(transmission.shard);
        let mut sockets = self.peripherals.sockets.get_mut(shard_index).into_iter().flatten();
        // The sender may run another generation.
        let Some(socket) = sockets.find(|socket| socket.peer == sender) else { return };
        socket.push_datagrams(transmission.network, transmission.datagrams);
        match &mut self.workers[self.usual_workers[shard_index]] {
            worker if worker.busy_until <= now => worker.schedule_poll(now, event_count),
            _ => self.wake_workers(now, event_count),
        }
    }

    fn poll_worker(&mut self, worker_index: usize, now: Time, window: &Window, event_count: &mut u64) -> Effects {
        let was_changing = self.workers[worker_index].successor.is_some();
        let Self { injector, workers, peripherals, .. } = self;
        let worker = &mut workers[worker_index];
        let progress = worker.run_poll(now, window, peripherals);
        let (mut effects, poll) =
            (Effects { worker_index, ..progress.effects }, progress.result.as_ref().map(|result| result.1));
        (worker.worker, worker.busy_until) = (progress.result.map(|result| result.0), progress.now + POLL_COST);
        worker.stalled_since = progress.is_stalled.then(|| worker.stalled_since.unwrap_or(now));
        if !progress.is_stalled && get_scenario_time(window.origin, now) >= 0 {
            effects.busy_time = worker.busy_until - now;
        }
        while let Some(Delayed { due_at, shard, peer, network, datagrams }) =
            injector.delay_queue.pop_due(Time::MAX - 1)
        {
            let parts = datagrams.chunks(SEGMENT_COUNT_MAX * DATAGRAM_SIZE_MAX);
            let transmissions =
                parts.map(|part| Transmission { sent_at: due_at, shard, peer, network, datagrams: part.into() });
            effects.delayed_transmissions.extend(transmissions);
        }
        worker.schedule_poll(if let Some(Poll::Idle { wake_at, .. }) = poll { wake_at } else { now }, event_count);
        if was_changing && !self.is_changing() {
            effects.completed_change = Some((self.node.cluster.generation, progress.now));
            self.close_stopped_sockets();
            self.node.finish_succession();
        }
        if effects.wakes_workers {
            self.wake_workers(now, event_count);
        }
        effects
    }
}

/// An interval of virtual time in which no machine can affect another.
#[derive(Clone)]
pub struct Window {
    /// The events before this key belong to the window.
    pub end: EventKey,
    /// The events created before the window. Higher sequence numbers are provisional, and local to a machine.
    pub event_count: u64,
    pub scenario: Arc<Scenario>,
    /// The monotonic time of time 0, once it is set.
    pub origin: Option<Time>,
    pub has_probe: bool,
}

/// An event whose effects have not been committed.
struct HandledEvent {
    key: EventKey,
    /// The polls that it scheduled on its own machine.
    poll_count: u64,
    effects: Effects,
}

#[derive(Default)]
pub struct Machine {
    /// When the current process was created; `None` if there is none.
    pub created_at: Option<Time>,
    pub process: Option<Process>,
    pub is_paused: bool,
    pub disk: VirtualDisk,
    /// The newest generation that the operator has sent to it.
    pub due_generation: u32,
    pub is_delivery_pending: bool,
    /// Datagrams on their way to this machine, with their sender.
    pub arrivals: BTreeMap<EventKey, (NodeId, Transmission)>,
    handled_events: VecDeque<HandledEvent>,
    /// The final sequence number for each provisional one whose event is committed.
    sequence_numbers: Vec<u64>,
}

impl Machine {
    /// Returns the key of the next event and, for a poll, the worker's index.
    pub fn find_next_event(&self) -> Option<(EventKey, Option<usize>)> {
        let workers = self.process.as_ref().map_or(&[][..], |process| &process.workers).iter().enumerate();
        let polls = workers.filter_map(|(index, worker)| Some((worker.next_poll?, Some(index))));
        polls.chain(self.arrivals.keys().next().map(|&key| (key, None))).min()
    }

    pub fn has_event_in(&self, window: &Window) -> bool {
        self.find_next_event().is_some_and(|(key, _)| key < window.end)
    }

    /// Handles the events of `window`, and keeps their effects for [`Self::commit_event`].
    pub fn run_window(&mut self, window: &Window) {
        let mut event_count = window.event_count;
        while let Some((key, worker_index)) = self.find_next_event().filter(|&(key, _)| key < window.end) {
            let previous_count = event_count;
            let effects = match worker_index {
                Some(worker_index) => self.handle_poll(worker_index, key.0, window, &mut event_count),
                None => self.handle_arrival(window, &mut event_count),
            };
            let poll_count = event_count - previous_count;
            self.handled_events.extend(effects.map(|effects| HandledEvent { key, poll_count, effects }));
        }
    }

    fn handle_poll(&mut self, index: usize, now: Time, window: &Window, event_count: &mut u64) -> Option<Effects> {
        let process = self.process.as_mut()?;
        process.workers[index].next_poll = None;
        (!self.is_paused).then(|| process.poll_worker(index, now, window, event_count))
    }

    fn handle_arrival(&mut self, window: &Window, event_count: &mut u64) -> Option<Effects> {
        let ((now, _), (sender, transmission)) = self.arrivals.pop_first()?;
        let (process, arrived_at) = (self.process.as_mut()?, get_scenario_time(window.origin, now));
        let delivery = (window.has_probe && arrived_at >= 0).then(|| Delivery {
            sender,
            recipient: transmission.peer,
            arrived_at,
            datagrams: transmission.datagrams.clone(),
        });
        process.receive_transmission(sender, transmission, now, event_count);
        Some(Effects { delivery, ..Effects::default() })
    }

    /// Returns the final key of the oldest event that is not committed.
    pub fn find_uncommitted_key(&self, window: &Window) -> Option<EventKey> {
        self.handled_events.front().map(|event| resolve_key(event.key, &self.sequence_numbers, window))
    }

    /// Gives the polls that the oldest uncommitted event scheduled their final sequence numbers, and returns its
    /// effects. The last commit of a window also renumbers the polls that are still pending.
    pub fn commit_event(&mut self, window: &Window, event_count: &mut u64) -> Effects {
        let HandledEvent { poll_count, effects, .. } =
            self.handled_events.pop_front().expect("an event is uncommitted");
        self.sequence_numbers.extend(*event_count + 1..=*event_count + poll_count);
        *event_count += poll_count;
        if self.handled_events.is_empty() {
            for worker in self.process.iter_mut().flat_map(|process| &mut process.workers) {
                worker.next_poll = worker.next_poll.map(|key| resolve_key(key, &self.sequence_numbers, window));
            }
            self.sequence_numbers.clear();
        }
        effects
    }
}

fn resolve_key((time, number): EventKey, sequence_numbers: &[u64], window: &Window) -> EventKey {
    (time, number.checked_sub(window.event_count + 1).map_or(number, |index| sequence_numbers[index as usize]))
}
