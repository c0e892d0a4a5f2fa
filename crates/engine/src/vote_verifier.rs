//! Decides whether a batch of votes is worth verifying, charges its sender's budgets, and only then hashes it.

use crate::budget::Budget;
use crate::constants::{EARLY_ROOT_BURST, EARLY_ROOT_RATE, ROOT_BURST, ROOT_RATE, VOTE_RATE};
use crate::digest_cache::DigestCache;
use crate::lane::Link;
use crate::link::Datagram;
use crate::roots::RootCache;
use crate::simulation_guard::SimulationGuard;
use crate::vote_demand::VoteDemand;
use crate::{Clock, DropReason, Host, Node, Role, Settings, Shard, Work};
use quorumloop_wire::{Kind, OutputStatement, PAYLOAD_SIZE_MAX, Period, REPLICA_COUNT, SignedBatch, Time};

/// Datagrams per period that a correct replica's link to the actuator stays under.
pub fn get_vote_datagram_rate(settings: &Settings, shard: &Shard) -> usize {
    // A statement has up to 29 bytes before its setpoints, and a datagram's signature and path take under a third of it.
    let votes_size = shard.loops.len() * (29 + settings.setpoint_count * size_of::<f32>());
    let kind_count = 1 + usize::from(settings.early_votes);
    let root_count = (ROOT_RATE + EARLY_ROOT_RATE) * shard.get_batch_count();
    2 * root_count + kind_count * VOTE_RATE * votes_size / (PAYLOAD_SIZE_MAX * 2 / 3)
}

/// What one replica may cost with one kind of votes.
struct VoteBudget {
    /// In signature verifications.
    roots: Budget,
    /// In votes that are hashed and stored.
    votes: Budget,
}

impl VoteBudget {
    fn new(root_rate: usize, root_burst: usize, loop_count: usize, period_ns: Time) -> Self {
        let vote_count = (VOTE_RATE * loop_count).max(root_rate * 3 / 2);
        Self {
            roots: Budget::new(root_rate * 3 / 2, period_ns, root_burst * 3 / 2),
            votes: Budget::new(vote_count, period_ns, vote_count),
        }
    }
}

/// What the workers of an actuator node use of a lane without taking its lock.
pub struct SharedLane {
    pub demand: VoteDemand,
    pub simulation_guard: SimulationGuard,
    /// By replica index.
    final_budgets: [VoteBudget; REPLICA_COUNT],
    early_budgets: [VoteBudget; REPLICA_COUNT],
}

impl SharedLane {
    pub fn new(node: &Node, shard: &Shard, clock: Clock) -> Self {
        let (loop_count, period_ns) = (shard.loops.len(), node.cluster.settings.timing.period_ns);
        let batch_count = shard.get_batch_count();
        let create_budgets = |rate: usize, burst: usize| {
            std::array::from_fn(|_| VoteBudget::new(rate * batch_count, burst * batch_count, loop_count, period_ns))
        };
        Self {
            demand: VoteDemand::new(loop_count),
            simulation_guard: SimulationGuard::new(node, clock),
            final_budgets: create_budgets(ROOT_RATE, ROOT_BURST),
            early_budgets: create_budgets(EARLY_ROOT_RATE, EARLY_ROOT_BURST),
        }
    }
}

/// One worker's caches.
pub struct VoteVerifier {
    roots: RootCache,
    digests: DigestCache,
}

impl VoteVerifier {
    pub fn new() -> Self {
        Self { roots: RootCache::new(), digests: DigestCache::new() }
    }

    /// Returns false, without verifying it, if no vote of the batch is needed in `period` or later.
    pub fn verify_batch(
        &mut self,
        node: &Node,
        (shard, shared, link): (&Shard, &SharedLane, &Link),
        datagram: Datagram,
        period: Period,
        host: &mut dyn Host,
    ) -> Result<bool, DropReason> {
        let Role::Replica(replica) = link.role else { return Err(DropReason::Malformed) };
        let budget = match datagram.kind {
            Kind::Outputs => &shared.final_budgets[replica],
            Kind::EarlyOutputs if node.cluster.settings.early_votes => &shared.early_budgets[replica],
            _ => return Err(DropReason::Malformed),
        };
        let batch = SignedBatch::parse(datagram.payload)?;
        for statement in batch.get_statements() {
            let vote = OutputStatement::parse(statement)?;
            let loop_index = shard.find_loop_index(vote.loop_id).ok_or(DropReason::OutOfRange)?;
            if vote.setpoints.len() != node.cluster.settings.setpoint_count * size_of::<f32>() {
                return Err(DropReason::Malformed);
            }
            if vote.period >= period && shared.demand.needs_vote(loop_index, replica, vote.period) {
                return self.verify_signature(node, link, budget, &batch, host).map(|()| true);
            }
        }
        Ok(false)
    }

    fn verify_signature(
        &mut self,
        node: &Node,
        link: &Link,
        budget: &VoteBudget,
        batch: &SignedBatch,
        host: &mut dyn Host,
    ) -> Result<(), DropReason> {
        let now = host.read_clock().monotonic;
        let is_new_root = !self.roots.has_signature(link.peer, batch.proof.signature);
        if now < budget.votes.get_ready_time() || (is_new_root && now < budget.roots.get_ready_time()) {
            return Err(DropReason::OverBudget);
        }
        budget.votes.spend_tokens(batch.get_statements().len(), now);
        let root = self.digests.compute_root(batch, |count| host.note_work(Work::Hashes(count)))?;
        let result = self.roots.verify_root(node, link.peer, &root, Some(&budget.roots), host);
        // Only a faulty replica sends an invalid signature, so it loses its burst.
        if result == Err(DropReason::InvalidSignature) {
            budget.roots.empty_bucket(now);
            budget.votes.empty_bucket(now);
        }
        result
    }
}
