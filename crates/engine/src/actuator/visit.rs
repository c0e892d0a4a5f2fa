//! One visit to a lane of an actuator node, by the holder of its lock or by a substitute.

use super::loop_locks::Exchange;
use super::state::{ActuatorShard, Loop, Loops, ShardView};
use crate::lane::Lane;
use crate::link::{Datagram, Inbox};
use crate::vote_verifier::SharedLane;
use crate::{BlockWriter, DropReason, Host, Node, Record, Role, Work};
use quorumloop_controller::Program;
use quorumloop_protocol::{Clock, LoopSet, Timing};
use quorumloop_wire::{OutputStatement, SignedBatch};
use spin::mutex::SpinMutexGuard;

/// The first and the latest clock reading, the record block and host of one visit, while it holds the lane's lock or the exchange.
pub(super) struct Visit<'a> {
    pub lane: &'a Lane<ActuatorShard>,
    loops: &'a Loops,
    pub shared: &'a SharedLane,
    pub program: &'a Program,
    pub timing: &'a Timing,
    /// Present if the worker is a substitute.
    exchange: Option<&'a mut Exchange<ShardView>>,
    /// A sensor node of the shard is or may be simulated, and this node is real.
    pub is_refusing: bool,
    pub clock: Clock,
    pub latest_clock: Clock,
    /// Nothing that can block has been called since `latest_clock` was read.
    pub is_clock_fresh: bool,
    pub block: &'a mut BlockWriter,
    host: &'a mut dyn Host,
}

impl<'a> Visit<'a> {
    #[inline]
    pub fn new(
        (node, lane): (&'a Node, &'a Lane<ActuatorShard>),
        (loops, shared): (&'a Loops, &'a SharedLane),
        exchange: Option<&'a mut Exchange<ShardView>>,
        clock: Clock,
        block: &'a mut BlockWriter,
        host: &'a mut dyn Host,
    ) -> Self {
        let (program, timing) = (&node.cluster.program, &node.cluster.settings.timing);
        let is_refusing = shared.simulation_guard.is_refusing(timing.get_period(clock.now), clock.monotonic);
        let (latest_clock, is_clock_fresh) = (clock, false);
        Self {
            lane,
            loops,
            shared,
            program,
            timing,
            exchange,
            is_refusing,
            clock,
            latest_clock,
            is_clock_fresh,
            block,
            host,
        }
    }

    #[inline]
    pub fn lock_loop(&self, loop_index: usize) -> Option<SpinMutexGuard<'a, Loop>> {
        self.loops.lock_loop(loop_index, self.exchange.is_some())
    }

    /// True if this is the holder, and a substitute may have acted before its latest clock reading.
    #[inline]
    pub fn is_interrupted(&self) -> bool {
        self.exchange.is_none() && self.loops.is_interrupted()
    }

    #[inline]
    pub fn update_latest_clock(&mut self) {
        let monotonic = self.host.read_clock().monotonic;
        self.latest_clock = Clock { now: monotonic + self.clock.get_offset(), monotonic };
    }

    #[cold]
    pub fn request_save(&mut self) {
        self.host.request_save();
    }

    #[inline]
    pub fn record_block(&mut self) {
        match &mut self.exchange {
            None => self.lane.record_block(self.block, self.host),
            Some(exchange) => self.lane.finish_block(self.block).into_iter().for_each(|it| exchange.push_block(it)),
        }
    }

    /// Gives the following records the time of the latest clock reading.
    pub fn update_block_time(&mut self) {
        if self.clock != self.latest_clock {
            self.record_block();
            self.clock = self.latest_clock;
            self.block.start_shifted_block(self.clock, self.lane.timeline.get_shift());
        }
    }

    /// Stores the votes of the batches that `is_verified` selects, and returns the loops that then have a quorum. `check_voter`
    /// gets the replica index and the timeline id of each.
    #[inline]
    pub fn store_batches(
        &mut self,
        inbox: &mut Inbox,
        is_verified: impl Fn(&Datagram) -> bool,
        mut check_voter: impl FnMut(usize, u32) -> bool,
        admit_unused: &mut impl FnMut(usize, &[u8]) -> bool,
    ) -> LoopSet {
        let (lane, clock, mut ready_loops) = (self.lane, self.clock, LoopSet::EMPTY);
        let (loops, exchange, block) = (self.loops, &mut self.exchange, &mut *self.block);
        let period = self.timing.get_period(clock.now);
        let mut store_votes = |Datagram { link_index, timeline_id, payload, .. }: Datagram, host: &mut dyn Host| {
            let Role::Replica(replica) = lane.links[link_index].role else { return Err(DropReason::Malformed) };
            if !check_voter(replica, timeline_id) {
                return Err(DropReason::OutOfRange);
            }
            let (mut statements, mut is_used) = (SignedBatch::parse(payload)?.get_statements(), false);
            let mut work = Some(Work::Messages(statements.len()));
            let result = statements.try_for_each(|statement| {
                let vote = OutputStatement::parse(statement)?;
                let loop_index = lane.shard.find_loop_index(vote.loop_id).ok_or(DropReason::OutOfRange)?;
                let mut guard = loops.lock_loop(loop_index, exchange.is_some());
                // A simulated stall can only begin in a call of the host, and must be able to block a loop.
                work.take().into_iter().for_each(|work| host.note_work(work));
                let Some(Loop { actuator, .. }) = guard.as_deref_mut() else {
                    is_used |= exchange.as_mut().is_some_and(|it| it.defer_vote(replica, (&vote, statement), period));
                    return Ok(());
                };
                is_used |= actuator.store_vote(replica, &vote, clock)?;
                if actuator.has_quorum() {
                    ready_loops.add_member(loop_index);
                }
                Ok(())
            });
            if is_used || admit_unused(replica, payload) {
                block.push_record(&Record::Votes { replica, payload });
            }
            result
        };
        inbox.serve_datagrams(lane, self.host, is_verified, |datagram, host| {
            if let Err(reason) = store_votes(datagram, host) {
                lane.count_drops(&lane.links[datagram.link_index], reason, 1);
            }
        });
        ready_loops
    }
}
