//! The engine's [`Host`] in virtual time. Each action of a worker advances that worker's clock by its cost.

use super::Delivery;
use super::costs::Costs;
use quorumloop_controller::{Program, Step, StepContext, StepError, StepLimits};
use quorumloop_engine::{
    ALL_NETWORKS, Clock, Host, LinkSet, NETWORK_COUNT_MAX, NetworkSet, Poll, Reception, Work, Worker,
};
use quorumloop_faults::origin::get_scenario_time;
use quorumloop_faults::step_failure::DelayedResult;
use quorumloop_node::{CheckpointFile, SEGMENT_COUNT_MAX, SOCKET_BUFFER_SIZE};
use quorumloop_scenario::Scenario;
use quorumloop_wire::{DATAGRAM_SIZE_MAX, LoopId, NodeId, ShardId, Time};
use std::collections::VecDeque;
use std::mem::take;
use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender};

/// The shared clock minus the monotonic clock, which is the simulator's own time.
pub const CLOCK_OFFSET: Time = 1_800_000_000_000_000_000;

/// A step that takes longer in real time counts as one that never returns. The host's speed must not decide that.
const REAL_STEP_TIMEOUT: Time = 200_000_000;
/// The bytes that Ethernet, IPv4 and UDP add to a datagram.
const FRAMING_SIZE: Time = 66;

#[derive(Clone, Default)]
pub struct Socket {
    pub peer: NodeId,
    /// By network.
    queues: [VecDeque<Vec<u8>>; NETWORK_COUNT_MAX],
    queued_sizes: [usize; NETWORK_COUNT_MAX],
    /// The network that the next read tries first.
    next_network: usize,
    /// The time at which the last datagram that was sent leaves the uplink.
    drained_at: Time,
}

impl Socket {
    pub fn new(peer: NodeId) -> Self {
        Self { peer, ..Self::default() }
    }

    pub fn push_datagrams(&mut self, network: usize, datagrams: Vec<u8>) {
        if self.queued_sizes[network] < SOCKET_BUFFER_SIZE {
            self.queued_sizes[network] += datagrams.len().max(DATAGRAM_SIZE_MAX);
            self.queues[network].push_back(datagrams);
        }
    }

    fn pop_datagrams(&mut self, networks: NetworkSet) -> Option<(usize, Vec<u8>)> {
        let has_input = |&network: &usize| networks >> network & 1 == 1 && self.queued_sizes[network] > 0;
        let network = [self.next_network, self.next_network ^ 1].into_iter().find(has_input)?;
        let datagrams = self.queues[network].pop_front()?;
        self.queued_sizes[network] -= datagrams.len().max(DATAGRAM_SIZE_MAX);
        self.next_network = network ^ 1;
        Some((network, datagrams))
    }
}

pub struct Transmission {
    pub sent_at: Time,
    pub shard: ShardId,
    pub peer: NodeId,
    pub network: usize,
    pub datagrams: Vec<u8>,
}

/// One direction of a machine's link of limited speed, which all its datagrams of network 0 cross in order.
#[derive(Clone, Copy)]
pub struct SlowLink {
    megabits_per_second: Time,
    free_at: Time,
}

impl SlowLink {
    pub fn new(megabits_per_second: Time) -> Self {
        Self { megabits_per_second, free_at: 0 }
    }

    /// Returns the time at which `datagrams` have crossed the link.
    pub(super) fn queue_datagrams(&mut self, datagrams: &[u8], now: Time) -> Time {
        let size = datagrams.len() as Time + FRAMING_SIZE * count_datagrams(datagrams.len());
        self.free_at = self.free_at.max(now) + 8000 * size / self.megabits_per_second;
        self.free_at
    }
}

/// What the workers of a process share. A poll has it while it runs.
#[derive(Default)]
pub struct Peripherals {
    /// By shard id and link index.
    pub sockets: Vec<Vec<Socket>>,
    pub checkpoints: CheckpointFile,
    pub uplink: Option<SlowLink>,
}

/// The outcome of a poll, or of its part up to a stall.
pub struct Progress {
    /// The time at which the worker can go on.
    pub now: Time,
    pub effects: Effects,
    pub is_stalled: bool,
    /// `None` if the poll has not ended.
    pub result: Option<(Box<dyn Worker>, Poll)>,
}

/// The state of a poll that can stall.
pub struct Preemption {
    pub stall: Range<Time>,
    /// The calls that still pass once the stall is due. Most calls take no virtual time, and would never be reached otherwise.
    pub call_count: usize,
    pub requests: Receiver<(Time, Peripherals)>,
    pub responses: Sender<(Progress, Peripherals)>,
}

/// What an event did to the world outside its node.
#[derive(Default)]
pub struct Effects {
    pub worker_index: usize,
    /// The duration of a poll; 0 before time 0.
    pub busy_time: Time,
    pub transmissions: Vec<Transmission>,
    /// Those that a fault has delayed. They may overtake each other.
    pub delayed_transmissions: Vec<Transmission>,
    /// Only for a probe.
    pub delivery: Option<Delivery>,
    pub blocks: Vec<(ShardId, Vec<u8>)>,
    /// Each step, with the interval of its first time slice from time 0.
    pub steps: Vec<(StepContext, Range<Time>)>,
    pub wakes_workers: bool,
    pub save_requested_at: Option<Time>,
    /// The generation that the last of the node's workers has got, and the time.
    pub completed_change: Option<(u32, Time)>,
}

pub struct VirtualHost<'a> {
    /// Monotonic.
    pub now: Time,
    /// The monotonic time of time 0, once it is set.
    pub origin: Option<Time>,
    pub scenario: &'a Scenario,
    costs: Costs,
    pub peripherals: &'a mut Peripherals,
    pub effects: Effects,
    pub preemption: Option<Preemption>,
}

impl<'a> VirtualHost<'a> {
    pub fn new(now: Time, origin: Option<Time>, scenario: &'a Scenario, peripherals: &'a mut Peripherals) -> Self {
        Self {
            now,
            origin,
            scenario,
            costs: Costs::new(scenario),
            peripherals,
            effects: Effects::default(),
            preemption: None,
        }
    }

    fn find_socket(&mut self, shard: ShardId, peer: NodeId) -> Option<&mut Socket> {
        self.peripherals.sockets[usize::from(shard)].iter_mut().find(|socket| socket.peer == peer)
    }

    fn stall_if_due(&mut self) {
        let Some(preemption) = self.preemption.as_mut().filter(|preemption| preemption.stall.contains(&self.now))
        else {
            return;
        };
        if preemption.call_count > 0 {
            preemption.call_count -= 1;
            return;
        }
        let progress =
            Progress { now: preemption.stall.end, effects: take(&mut self.effects), result: None, is_stalled: true };
        _ = preemption.responses.send((progress, take(self.peripherals)));
        // If the process is killed meanwhile, the poll ends here.
        (self.now, *self.peripherals) =
            preemption.requests.recv().unwrap_or_else(|_| std::panic::resume_unwind(Box::new(())));
    }
}

fn count_datagrams(size: usize) -> Time {
    size.div_ceil(DATAGRAM_SIZE_MAX) as Time
}

impl Host for VirtualHost<'_> {
    fn read_clock(&mut self) -> Clock {
        Clock { now: self.now + CLOCK_OFFSET, monotonic: self.now }
    }

    fn poll_links(&mut self, shard: ShardId) -> LinkSet {
        let sockets = self.peripherals.sockets[usize::from(shard)].iter().enumerate();
        sockets.map(|(index, socket)| LinkSet::from(socket.queued_sizes != [0; _]) << index).sum()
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
        let (network, datagrams) = self.find_socket(shard, peer)?.pop_datagrams(networks)?;
        buffer[..datagrams.len()].copy_from_slice(&datagrams);
        self.now += self.costs.receive_call + self.costs.datagram * count_datagrams(datagrams.len());
        Some((network, Reception { size: datagrams.len(), segment_size: DATAGRAM_SIZE_MAX }))
    }

    fn send_datagrams(&mut self, shard: ShardId, peer: NodeId, datagrams: &[u8]) {
        (0..self.scenario.network_count).for_each(|network| self.send_on_network(shard, peer, network, datagrams));
    }

    fn send_on_network(&mut self, shard: ShardId, peer: NodeId, network: usize, datagrams: &[u8]) {
        for datagrams in datagrams.chunks(SEGMENT_COUNT_MAX * DATAGRAM_SIZE_MAX) {
            self.now += self.costs.send_call + self.costs.datagram * count_datagrams(datagrams.len());
            let mut sent_at = self.now;
            if let Some(uplink) = self.peripherals.uplink.as_mut().filter(|_| network == 0) {
                sent_at = uplink.queue_datagrams(datagrams, sent_at);
                self.find_socket(shard, peer).into_iter().for_each(|socket| socket.drained_at = sent_at);
            }
            self.effects.transmissions.push(Transmission {
                sent_at,
                shard,
                peer,
                network,
                datagrams: datagrams.into(),
            });
        }
    }

    fn has_unsent_datagrams(&mut self, shard: ShardId, peer: NodeId) -> bool {
        self.find_socket(shard, peer).map(|socket| socket.drained_at) > Some(self.now)
    }

    fn record_block(&mut self, shard: ShardId, block: &[u8]) {
        self.effects.blocks.push((shard, block.into()));
    }

    fn save_certificate(&mut self, loop_id: LoopId, certificate: &[u8]) -> bool {
        self.peripherals.checkpoints.certificates.insert(loop_id, certificate.into());
        true
    }

    fn execute_steps(&mut self, program: &Program, limits: &StepLimits, steps: &mut [Step]) {
        program.finish_steps(REAL_STEP_TIMEOUT.max(limits.timeout), steps);
        let batch_started_at = self.now;
        for (index, step) in steps.iter_mut().enumerate() {
            step.is_deferred = index > 0 && self.now - batch_started_at >= limits.batch_duration;
            if step.is_deferred {
                continue;
            }
            let (context, started_at) = (step.context, get_scenario_time(self.origin, self.now));
            let result = std::mem::replace(&mut step.result, Ok(()));
            let duration = match result {
                Err(StepError::Timeout) => limits.timeout,
                _ => self.costs.step + self.scenario.get_extra_step_time(context.loop_id, started_at),
            };
            let time = DelayedResult { result, duration, is_virtual: true }.start_delay(step, limits);
            self.effects.steps.push((context, started_at..started_at + time));
            self.now += time;
        }
    }

    fn request_save(&mut self) {
        self.effects.save_requested_at = Some(self.now);
    }

    fn wake_workers(&mut self) {
        self.effects.wakes_workers = true;
    }

    fn note_work(&mut self, work: Work) {
        self.now += match work {
            Work::Messages(count) => self.costs.message * count as Time,
            Work::RuleInputs(count) => self.costs.rule_input * count as Time,
            Work::Hashes(count) => self.costs.hash * count as Time,
            Work::Sign => self.costs.signature,
            Work::Verify => self.costs.verification,
            Work::TimeSlice(time) => time,
            Work::PreemptionPoint => return self.stall_if_due(),
        };
    }
}
