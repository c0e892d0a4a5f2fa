//! The boundary between the engine and whatever drives it.

use crate::NetworkSet;
use quorumloop_controller::{Program, Step, StepLimits};
use quorumloop_protocol::Clock;
use quorumloop_wire::{LoopId, NodeId, ShardId, Time};

/// The most bytes that one [`Host::receive_datagrams`] returns.
pub const RECEIVE_SIZE_MAX: usize = 65536;

/// Bit `i` represents link `i` of a shard, in the order of [`Shard::get_peers`](crate::Shard::get_peers).
pub type LinkSet = u128;

/// One thread's share of a node. Workers of one node may be polled concurrently.
pub trait Worker: Send {
    /// Does one short unit of work, if there is any. Only a slow control step makes it long.
    fn poll(&mut self, host: &mut dyn Host) -> Poll;

    /// Returns true if the worker of a [successor](crate::Node::create_successor) can take this one's place now. Call it after
    /// each poll until it does, which takes a few periods at most, and then poll this one no more.
    fn try_retire(&mut self, _host: &mut dyn Host) -> bool {
        true
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Poll {
    /// Poll again at once.
    Busy,
    /// Poll again when a datagram arrives, after [`Host::wake_workers`], or at the monotonic time `wake_at`.
    Idle {
        wake_at: Time,
        /// Another worker is using a lane, so waiting for a datagram of that lane might not block.
        is_throttled: bool,
    },
}

/// Consecutive datagrams from one peer.
#[derive(Clone, Copy, Debug)]
pub struct Reception {
    pub size: usize,
    /// The size of each datagram but the last.
    pub segment_size: usize,
}

impl Reception {
    #[inline]
    pub fn get_datagram_count(&self) -> usize {
        self.size.div_ceil(self.segment_size.max(1)).max(1)
    }
}

/// Computation that a worker has just done.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// Handled this many messages, frames or votes.
    Messages(usize),
    /// This many of the [`Self::Messages`] were no digests of observations, so the rules handle each by itself.
    RuleInputs(usize),
    /// Hashed this many leaves and path nodes of a Merkle tree.
    Hashes(usize),
    Sign,
    Verify,
    /// A suspended step has run for this much virtual time.
    TimeSlice(Time),
    /// Has reached a point at which a simulator may stall the worker.
    PreemptionPoint,
}

/// One worker's clock, network and storage. No method may block.
pub trait Host {
    fn read_clock(&mut self) -> Clock;

    /// Returns the bound on the wall clock's error if the kernel reports one. It can cost a system call.
    fn read_clock_error_bound(&mut self) -> Option<Time> {
        Some(0)
    }

    /// Returns the monotonic clock minus a clock that no time service adjusts.
    fn read_clock_lead(&mut self) -> Time {
        0
    }

    /// Returns the links of `shard` on which a datagram may be waiting.
    fn poll_links(&mut self, shard: ShardId) -> LinkSet;

    /// `buffer` has at least [`RECEIVE_SIZE_MAX`] bytes.
    fn receive_datagrams(&mut self, shard: ShardId, peer: NodeId, buffer: &mut [u8]) -> Option<Reception>;

    /// As [`Self::receive_datagrams`], from one of `networks`, which it also returns. The networks take turns.
    fn receive_from_networks(
        &mut self,
        shard: ShardId,
        peer: NodeId,
        _networks: NetworkSet,
        buffer: &mut [u8],
    ) -> Option<(usize, Reception)> {
        Some((0, self.receive_datagrams(shard, peer, buffer)?))
    }

    /// `datagrams` start [`DATAGRAM_SIZE_MAX`](quorumloop_wire::DATAGRAM_SIZE_MAX) bytes apart. They go on each network, and
    /// may be lost.
    fn send_datagrams(&mut self, shard: ShardId, peer: NodeId, datagrams: &[u8]);

    /// As [`Self::send_datagrams`], on `network` alone. Only injected faults use this.
    fn send_on_network(&mut self, shard: ShardId, peer: NodeId, _network: usize, datagrams: &[u8]) {
        self.send_datagrams(shard, peer, datagrams);
    }

    /// True while a datagram of [`Self::send_datagrams`] for this link waits in a queue of this host. `shard` may be one that
    /// only a predecessor or successor of the caller's node has, because they share their reply pacers.
    fn has_unsent_datagrams(&mut self, _shard: ShardId, _peer: NodeId) -> bool {
        false
    }

    /// Takes an encoded [`Block`](crate::Block). The engine records the blocks of one shard in order, and an action
    /// before any datagram shows its effect unless another worker has stalled in an earlier visit. An empty `block` stands for
    /// blocks that are lost.
    fn record_block(&mut self, shard: ShardId, block: &[u8]);

    /// Queues a loop's newest certificate for the disk. Returns false to be asked again later.
    fn save_certificate(&mut self, loop_id: LoopId, certificate: &[u8]) -> bool;

    /// The queued certificates hold a new operator command, so they must be written now.
    fn request_save(&mut self) {}

    /// Finishes, suspends or defers each of `steps`. By default all finish, and the call lasts as long as they do.
    fn execute_steps(&mut self, program: &Program, limits: &StepLimits, steps: &mut [Step]) {
        program.finish_steps(limits.timeout, steps);
    }

    /// Ends the time slice of each [interruptible](quorumloop_controller::Preemption::Interrupt) step of the node's other workers. A driver that
    /// cannot do that must give such steps short slices.
    fn interrupt_steps(&mut self) {}

    /// False if other threads use this worker's core, so that the duration of a poll says nothing about its work.
    fn has_own_core(&self) -> bool {
        true
    }

    /// The worker has only input left that waits for idle time. Returns true if another node on its thread may have urgent work.
    /// The driver then polls this worker again once none has.
    fn defer_idle_work(&mut self) -> bool {
        false
    }

    /// Returns the longest time since the last call for which the host kept this worker from running, or 0.
    fn take_stall_duration(&mut self) -> Time {
        0
    }

    /// There is work that this worker will not reach soon.
    fn wake_workers(&mut self) {}

    /// The two copies of a shard's state have diverged, and one is detached. By default that fails the test or simulation.
    fn report_divergence(&mut self) {
        panic!("the two copies of a shard's state have diverged");
    }

    /// `allocate` creates memory that the workers can start without, so a driver should call it after they have started.
    fn defer_allocation(&mut self, allocate: Box<dyn FnOnce() + Send>) {
        allocate();
    }

    /// Lets a simulator advance its virtual clock.
    fn note_work(&mut self, _work: Work) {}
}
