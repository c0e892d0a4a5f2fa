//! Injects the faults that act inside a node, by wrapping its workers' [`Host`]. The engine stays the production one,
//! and the same wrapper serves real processes and the simulator.

mod active_faults;
mod budget_flood;
mod certificate_parts;
mod claims;
mod collusion;
mod corruption;
mod decoding;
mod equivocation;
mod extra_traffic;
mod flood;
pub mod flood_size;
mod forgery;
mod injector;
mod links;
pub mod origin;
mod outgoing;
mod random_lies;
mod readings;
mod replay;
pub mod stall;
pub mod step_failure;
mod timing;
mod transport;
mod vote_flood;

pub use injector::Injector;
pub use links::Delayed;

use active_faults::ActiveFaults;
use budget_flood::BudgetFlooder;
use extra_traffic::ExtraTraffic;
use quorumloop_controller::{Program, Step, StepLimits};
use quorumloop_engine::{ALL_NETWORKS, Clock, Host, LinkSet, NetworkSet, Poll, Reception, Work, Worker};
use quorumloop_scenario::FaultKind;
use quorumloop_wire::{LoopId, NodeId, ShardId, Time};
use stall::StallSchedule;
use std::collections::HashMap;
use std::sync::Arc;
use transport::Transport;
use vote_flood::VoteFlooder;

impl Injector {
    /// Leaves the workers of a node without faults or synthetic load as they are.
    pub fn wrap_workers(self: &Arc<Self>, workers: Vec<Box<dyn Worker>>) -> Vec<Box<dyn Worker>> {
        if self.faults.is_empty() && (self.is_simulated || self.scenario.loads.is_empty()) {
            return workers;
        }
        let wrap_worker =
            |(index, inner)| -> Box<dyn Worker> { Box::new(FaultyWorker { inner, state: self.create_state(index) }) };
        workers.into_iter().enumerate().map(wrap_worker).collect()
    }

    /// Runs `action` with the host as this node sees it now.
    pub fn with_faulty_host<T>(self: &Arc<Self>, host: &mut dyn Host, action: impl FnOnce(&mut dyn Host) -> T) -> T {
        let mut state = self.create_state(0);
        state.update_active_faults(host.read_clock().monotonic);
        action(&mut FaultyHost { host, state: &mut state })
    }

    fn create_state(self: &Arc<Self>, worker_index: usize) -> WorkerState {
        let transport = Transport::new(&self.node, self.scenario.seed, worker_index);
        WorkerState {
            injector: self.clone(),
            active: ActiveFaults::default(),
            active_by_peer: HashMap::new(),
            changes_at: Time::MIN,
            origin: 0,
            transport,
            extra_traffic: ExtraTraffic::new(&self.node, self.scenario.seed, worker_index),
            vote_flooder: VoteFlooder::default(),
            stalls: StallSchedule::new(&self.scenario, self.node.get_id(), worker_index).filter(|_| !self.is_simulated),
            budget_flooder: (self.faults.iter().any(|fault| matches!(fault.kind, FaultKind::BudgetFlood { .. })))
                .then(|| BudgetFlooder::new(&self.node, self.scenario.seed, worker_index)),
        }
    }
}

struct WorkerState {
    injector: Arc<Injector>,
    /// Without the lies that name their peers.
    active: ActiveFaults,
    /// For the peers that such a lie names.
    active_by_peer: HashMap<NodeId, ActiveFaults>,
    /// The monotonic time at which the next fault starts or ends.
    changes_at: Time,
    /// The monotonic time of time 0.
    origin: Time,
    transport: Transport,
    extra_traffic: ExtraTraffic,
    vote_flooder: VoteFlooder,
    /// A simulator stalls its workers itself.
    stalls: Option<StallSchedule>,
    budget_flooder: Option<BudgetFlooder>,
}

impl WorkerState {
    fn update_active_faults(&mut self, now: Time) {
        let Some(origin) = (now >= self.changes_at).then(|| (self.injector.origin)()).flatten() else { return };
        let (faults, time) = (&self.injector.faults, now - origin);
        let edges = faults.iter().flat_map(|fault| [fault.interval.start, fault.interval.end]);
        let mut next_edge = edges.filter(|&edge| edge > time).min().unwrap_or(Time::MAX);
        let (scenario, mut active) = (&self.injector.scenario, Vec::new());
        for fault in faults.iter().filter(|fault| fault.interval.contains(&time)) {
            if let FaultKind::RandomLies { interval_periods } = fault.kind {
                let interval = interval_periods.saturating_mul(scenario.timing.period_ns);
                active.extend(random_lies::draw_lies(scenario, fault, time / interval));
                next_edge = next_edge.min(interval.saturating_mul(time / interval + 1));
            } else {
                active.push(fault.clone());
            }
        }
        self.active_by_peer.clear();
        for &peer in active.iter().flat_map(|fault| fault.peers.iter().flatten()) {
            let faults = active.iter().filter(|fault| fault.is_directed_at(peer));
            self.active_by_peer.entry(peer).or_insert_with(|| ActiveFaults(faults.cloned().collect()));
        }
        active.retain(|fault| fault.peers.is_none());
        (self.active, self.changes_at, self.origin) = (ActiveFaults(active), next_edge.saturating_add(origin), origin);
    }
}

struct FaultyWorker {
    inner: Box<dyn Worker>,
    state: WorkerState,
}

impl Worker for FaultyWorker {
    fn try_retire(&mut self, host: &mut dyn Host) -> bool {
        self.inner.try_retire(host)
    }

    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        let state = &mut self.state;
        let now = host.read_clock().monotonic;
        state.update_active_faults(now);
        if let Some(stalls) = state.stalls.as_mut().filter(|_| state.changes_at != Time::MIN) {
            stalls.arm_timer(state.origin, now);
        }
        if !state.injector.is_simulated {
            while let Some(Delayed { shard, peer, network, datagrams, .. }) = state.injector.delay_queue.pop_due(now) {
                host.send_on_network(shard, peer, network, &datagrams);
            }
        }
        let flood_at = state.transport.send_flood(&state.injector, &state.active, host);
        let WorkerState { injector, active, extra_traffic, vote_flooder, .. } = state;
        let flood_at = flood_at.min(vote_flooder.send_votes(injector, active, extra_traffic, host));
        match self.inner.poll(&mut FaultyHost { host, state }) {
            Poll::Busy => Poll::Busy,
            Poll::Idle { wake_at, is_throttled } => {
                let release_at =
                    if state.injector.is_simulated { Time::MAX } else { state.injector.delay_queue.get_due_time() };
                let changes_at = if state.changes_at == Time::MIN { Time::MAX } else { state.changes_at };
                Poll::Idle { wake_at: wake_at.min(release_at).min(flood_at).min(changes_at), is_throttled }
            }
        }
    }
}

struct FaultyHost<'a> {
    host: &'a mut dyn Host,
    state: &'a mut WorkerState,
}

/// The preemption points are where no mutex of the [`Injector`] is locked, which a stalled worker would keep from the others.
impl Host for FaultyHost<'_> {
    fn read_clock(&mut self) -> Clock {
        self.host.note_work(Work::PreemptionPoint);
        let mut clock = self.host.read_clock();
        for fault in &self.state.active.0 {
            if let FaultKind::ClockOffset(offset) = fault.kind {
                clock.now += offset;
            }
        }
        clock
    }

    /// All nodes of a scenario share one clock, which so has no error unless a fault steps it.
    fn read_clock_error_bound(&mut self) -> Option<Time> {
        let is_stepped = self.state.active.0.iter().any(|fault| matches!(fault.kind, FaultKind::ClockOffset(_)));
        (!is_stepped).then_some(0)
    }

    fn read_clock_lead(&mut self) -> Time {
        self.host.read_clock_lead()
    }

    fn poll_links(&mut self, shard: ShardId) -> LinkSet {
        self.host.note_work(Work::PreemptionPoint);
        self.host.poll_links(shard)
    }

    fn receive_datagrams(&mut self, shard: ShardId, peer: NodeId, buffer: &mut [u8]) -> Option<Reception> {
        Some(self.receive_from_networks(shard, peer, ALL_NETWORKS, buffer)?.1)
    }

    fn receive_from_networks(
        &mut self,
        shard: ShardId,
        peer: NodeId,
        networks: NetworkSet,
        buffer: &mut [u8],
    ) -> Option<(usize, Reception)> {
        self.host.note_work(Work::PreemptionPoint);
        let (network, reception) = self.host.receive_from_networks(shard, peer, networks, buffer)?;
        let WorkerState { injector, active, active_by_peer, transport, .. } = self.state;
        let active = active_by_peer.get(&peer).unwrap_or(active);
        let datagrams = buffer[..reception.size].chunks(reception.segment_size.max(1));
        if injector.scenario.find_device(peer).is_some()
            && let Some(mut store) = injector.lock_claims(shard)
        {
            store.store_datagrams(datagrams.clone());
        }
        if injector.is_accomplice {
            let node = &injector.node;
            injector.colluder.keep_lies(node, node.cluster.get_shard(shard), peer, datagrams.clone());
        }
        if active.has_kind_anywhere(|kind| *kind == FaultKind::FalseCheckpoint) {
            transport.answer_fetches(injector, active, shard, peer, datagrams, self.host);
        }
        Some((network, reception))
    }

    fn has_unsent_datagrams(&mut self, shard: ShardId, peer: NodeId) -> bool {
        self.host.has_unsent_datagrams(shard, peer)
    }

    fn send_datagrams(&mut self, shard: ShardId, peer: NodeId, datagrams: &[u8]) {
        self.host.note_work(Work::PreemptionPoint);
        let WorkerState { injector, active, active_by_peer, transport, extra_traffic, budget_flooder, .. } = self.state;
        let active = active_by_peer.get(&peer).unwrap_or(active);
        transport.send_datagrams(injector, active, shard, peer, datagrams, self.host);
        if let Some(flooder) = budget_flooder {
            flooder.send_flood(
                injector.create_route(active, shard, peer, self.host.read_clock().now),
                datagrams,
                self.host,
            );
        }
        if active.has_kind_anywhere(|kind| matches!(kind, FaultKind::FutureCheckpoint { .. } | FaultKind::Accomplice)) {
            let route = injector.create_route(active, shard, peer, self.host.read_clock().now);
            injector.colluder.send_lies(route, datagrams, extra_traffic, self.host);
        }
    }

    fn record_block(&mut self, shard: ShardId, block: &[u8]) {
        self.host.note_work(Work::PreemptionPoint);
        if self.state.active.has_kind_anywhere(|kind| matches!(kind, FaultKind::CorruptState { .. })) {
            self.state.injector.corrupter.note_repairs(block);
        }
        self.state.injector.note_records(shard, block);
        self.host.record_block(shard, block);
    }

    fn save_certificate(&mut self, loop_id: LoopId, certificate: &[u8]) -> bool {
        self.host.note_work(Work::PreemptionPoint);
        if self.state.injector.forges_checkpoints {
            self.state.transport.forger.remember_certificate(loop_id, certificate);
        }
        self.host.save_certificate(loop_id, certificate)
    }

    fn execute_steps(&mut self, program: &Program, limits: &StepLimits, steps: &mut [Step]) {
        self.host.note_work(Work::PreemptionPoint);
        self.state.execute_steps(program, limits, steps, self.host);
    }

    fn defer_allocation(&mut self, allocate: Box<dyn FnOnce() + Send>) {
        self.host.defer_allocation(allocate);
    }

    fn request_save(&mut self) {
        self.host.request_save();
    }

    fn interrupt_steps(&mut self) {
        self.host.interrupt_steps();
    }

    fn take_stall_duration(&mut self) -> Time {
        self.host.take_stall_duration()
    }

    fn has_own_core(&self) -> bool {
        self.host.has_own_core()
    }

    fn defer_idle_work(&mut self) -> bool {
        self.host.defer_idle_work()
    }

    fn wake_workers(&mut self) {
        self.host.wake_workers();
    }

    fn note_work(&mut self, work: Work) {
        self.host.note_work(Work::PreemptionPoint);
        self.host.note_work(work);
    }
}
