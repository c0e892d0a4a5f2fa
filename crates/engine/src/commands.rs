//! Hands verified operator commands from an ordinary thread to the workers, which offer them as input.
//!
//! A worker never waits for that thread, and while there is no command a visit reads only two fields.

use crate::replica::{LoopSet, VisitEffects};
use crate::{Cluster, Node, Role, Shard};
use quorumloop_controller::{AcceptedCommand, COMMAND_SOURCE, Command};
use quorumloop_protocol::{Clock, Replica};
use quorumloop_wire::{LoopId, NodeId, Period, Sample};
use spin::mutex::SpinMutex;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// One replica's view of a loop's commands.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommandStatus {
    /// From the state after the last executed slot.
    pub accepted: Option<AcceptedCommand>,
    /// The command that the replica offers, or will offer at its activation.
    pub pending: Option<Command>,
}

#[derive(Default)]
struct Exchange {
    command: Option<Command>,
    status: Option<CommandStatus>,
}

struct ShardMailbox {
    loops: Range<LoopId>,
    /// By loop. A flag changes only under the lock of that loop's exchange.
    has_request: Box<[AtomicBool]>,
    /// The number of flags that are set.
    request_count: AtomicUsize,
    exchanges: Box<[SpinMutex<Exchange>]>,
}

/// Holds one request per loop of which the node is a replica.
pub struct CommandMailbox(Vec<Arc<ShardMailbox>>);

impl CommandMailbox {
    pub(crate) fn new(cluster: &Cluster, node_id: NodeId) -> Self {
        let shards = cluster.shards.iter().filter(|shard| matches!(shard.find_role(node_id), Some(Role::Replica(_))));
        let create_mailbox = |shard: &Shard| ShardMailbox {
            loops: shard.loops.clone(),
            has_request: shard.loops.clone().map(|_| false.into()).collect(),
            request_count: 0.into(),
            exchanges: shard.loops.clone().map(|_| SpinMutex::default()).collect(),
        };
        Self(shards.map(create_mailbox).map(Arc::new).collect())
    }

    fn find_shard(&self, loop_id: LoopId) -> Option<(&Arc<ShardMailbox>, usize)> {
        let shard = self.0.iter().find(|shard| shard.loops.contains(&loop_id))?;
        Some((shard, (loop_id - shard.loops.start) as usize))
    }

    /// Asks for the loop's status, after `command` has replaced a pending one with a lower sequence number. The caller
    /// must have verified `command`. Returns false if the node has no replica of the loop.
    pub fn post_request(&self, loop_id: LoopId, command: Option<Command>) -> bool {
        let Some((shard, index)) = self.find_shard(loop_id) else { return false };
        let mut exchange = shard.exchanges[index].lock();
        *exchange = Exchange { command: command.or(exchange.command.take()), status: None };
        shard.request_count.fetch_add((!shard.has_request[index].swap(true, Relaxed)).into(), Relaxed);
        true
    }

    /// Returns the answer to the last request. A worker gives it within a period.
    pub fn take_status(&self, loop_id: LoopId) -> Option<CommandStatus> {
        let (shard, index) = self.find_shard(loop_id)?;
        shard.exchanges[index].lock().status.take()
    }
}

/// The workers' side, for one shard: the commands that wait to be decided.
pub(crate) struct CommandOffers {
    cluster: Arc<Cluster>,
    mailbox: Arc<ShardMailbox>,
    /// By loop.
    pending: Box<[Option<Command>]>,
    /// The period in which the pending commands were last offered, if there are any.
    offered_period: Option<Period>,
}

impl CommandOffers {
    pub fn new(node: &Node, shard: &Shard) -> Self {
        let (mailbox, _) = node.command_mailbox.find_shard(shard.loops.start).expect("the node is a replica");
        let pending = vec![None; shard.loops.len()].into();
        Self { cluster: node.cluster.clone(), mailbox: mailbox.clone(), pending, offered_period: None }
    }

    #[inline]
    pub fn is_active(&self) -> bool {
        self.offered_period.is_some() || self.mailbox.request_count.load(Relaxed) != 0
    }

    /// Answers requests, and adds each due command to the local value of the current period. Call it before the rules.
    /// Returns the loops that got input.
    #[cold]
    pub fn offer_commands(&mut self, replicas: &mut [Replica], clock: Clock, effects: &mut VisitEffects) -> LoopSet {
        let period = self.cluster.settings.timing.get_period(clock.now);
        if self.mailbox.request_count.load(Relaxed) == 0 && self.offered_period == Some(period) {
            return LoopSet::EMPTY;
        }
        let mut offered_loops = LoopSet::EMPTY;
        for (index, (replica, pending)) in replicas.iter_mut().zip(&mut self.pending).enumerate() {
            let has_request = &self.mailbox.has_request[index];
            let mut exchange = has_request.load(Relaxed).then(|| self.mailbox.exchanges[index].try_lock()).flatten();
            if exchange.is_none() && pending.is_none() {
                continue;
            }
            let accepted = self.cluster.program.find_accepted_command(replica.get_state());
            let last_sequence = accepted.as_ref().map_or(0, |accepted| accepted.command.sequence);
            let posted = exchange.as_mut().and_then(|exchange| exchange.command.take());
            *pending = (posted.into_iter().chain(pending.take()))
                .filter(|command| command.sequence > last_sequence && period < command.get_entry_periods().end)
                .max_by_key(|command| command.sequence);
            if let Some(exchange) = &mut exchange {
                exchange.status = Some(CommandStatus { accepted, pending: pending.clone() });
                self.mailbox.request_count.fetch_sub(has_request.swap(false, Relaxed).into(), Relaxed);
            }
            if let Some(command) = pending.as_ref().filter(|command| period >= command.activation_period) {
                let (loop_id, values) = (self.mailbox.loops.start + index as LoopId, &command.encode()[..]);
                effects.record_command(Sample { loop_id, period, source: COMMAND_SOURCE, values });
                replica.set_clock(clock, effects);
                // A verified command fits the layout, and the period is the current one.
                _ = replica.store_frame(period, COMMAND_SOURCE, values);
                offered_loops.add_member(index);
            }
        }
        self.offered_period = self.pending.iter().any(Option::is_some).then_some(period);
        offered_loops
    }
}
