//! Which replicas of one loop are faulty, and whether the loop is within the fault limit.

use super::faults::FaultCursor;
use super::roles::{ROLE_COUNT, RoleIndex, find_role, select_replicas};
use quorumloop_engine::Shard;
use quorumloop_scenario::{FaultKind, Link, Scenario};
use quorumloop_wire::{LoopId, NodeId, REPLICA_COUNT, ReplicaSet};

/// The state of one loop's replicas and links, as far as the scenario and the driver determine it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Condition {
    /// The replicas that could be the only faulty one: each is involved in every fault. All of them if there is no
    /// fault, and none past the fault limit.
    pub suspects: ReplicaSet,
    /// The replicas that are faulty themselves, whatever their links do.
    pub faulty: ReplicaSet,
    /// The replicas that can claim to be voters without voting: they lie, or they are heard but
    /// may not hear.
    pub liars: ReplicaSet,
    /// The replicas that must catch up afterwards.
    pub absent: ReplicaSet,
}

fn unite_sets(left: ReplicaSet, right: ReplicaSet) -> ReplicaSet {
    ReplicaSet::from_bits(left.to_bits() | right.to_bits())
}

fn intersect_sets(left: ReplicaSet, right: ReplicaSet) -> ReplicaSet {
    ReplicaSet::from_bits(left.to_bits() & right.to_bits())
}

impl Condition {
    pub const HEALTHY: Self = Self {
        suspects: ReplicaSet::ALL,
        faulty: ReplicaSet::EMPTY,
        liars: ReplicaSet::EMPTY,
        absent: ReplicaSet::EMPTY,
    };

    /// The condition for the actuator node `actuator`. `shard` must have only the loop's device.
    pub fn new(
        scenario: &Scenario,
        (shard, actuator): (&Shard, NodeId),
        loop_id: LoopId,
        faults: &FaultCursor,
        is_down: [bool; ROLE_COUNT],
    ) -> Self {
        let (mut condition, bound) = (Self::HEALTHY, scenario.timing.delay_bound_ns);
        for (replica, &node) in shard.replicas.iter().enumerate() {
            let own_faults =
                faults.get_faults(scenario).filter(|fault| fault.node == Some(node) && fault.loops.contains(loop_id));
            if own_faults.clone().any(|fault| fault.kind.is_lie()) {
                condition.liars = condition.liars.add_replica(replica);
                condition.add_faulty_replica(shard, replica);
            }
            let has_failing_steps = own_faults.clone().any(|fault| fault.kind.find_step_failure().is_some());
            if is_down[replica] || has_failing_steps {
                condition.absent = condition.absent.add_replica(replica);
                condition.add_faulty_replica(shard, replica);
            }
        }
        let links = faults.get_faults(scenario).filter_map(|fault| match &fault.kind {
            FaultKind::Link(link) if link.loss > 0.0 || link.delay + link.jitter > bound => Some((fault, link)),
            _ => None,
        });
        condition
            .add_links((shard, actuator), links.clone().map(|(fault, link)| (link, fault.loops.contains(loop_id))));
        let mut floods = faults.get_faults(scenario).filter(|fault| matches!(fault.kind, FaultKind::Flood { .. }));
        let request_links = links.map(|(_, link)| link).filter(|link| link.senders.contains(&actuator));
        condition.add_request_links(shard, request_links, floods.any(|fault| fault.node == Some(actuator)));
        condition
    }

    /// Adds impaired links, each with whether its `loops` key selects this loop.
    fn add_links<'a>(&mut self, (shard, actuator): (&Shard, NodeId), links: impl Iterator<Item = (&'a Link, bool)>) {
        let (mut endpoints, mut unreachable) = (ReplicaSet::EMPTY, [ReplicaSet::EMPTY; REPLICA_COUNT]);
        for (link, is_loop_selected) in links {
            for roles @ [sender, recipient] in get_link_roles(shard, link, is_loop_selected.then_some(actuator)) {
                self.add_fault(shard, select_replicas(roles));
                endpoints = unite_sets(endpoints, select_replicas(roles));
                if link.loss >= 1.0 {
                    unreachable[sender] = unite_sets(unreachable[sender], select_replicas([recipient]));
                }
            }
        }
        let isolated = intersect_sets(endpoints, self.suspects);
        let can_send = ReplicaSet::from_predicate(|replica| unreachable[replica].len() < REPLICA_COUNT - 1);
        self.absent = unite_sets(self.absent, if self.suspects.is_empty() { endpoints } else { isolated });
        self.liars = unite_sets(self.liars, intersect_sets(isolated, can_send));
    }

    /// The actuator node counts a replica's votes only while that answers its clock requests in time. Its own flood
    /// displaces them.
    fn add_request_links<'a>(
        &mut self,
        shard: &Shard,
        links: impl Iterator<Item = &'a Link> + Clone,
        is_flooding: bool,
    ) {
        for (replica, node) in shard.replicas.iter().enumerate() {
            if is_flooding || links.clone().any(|link| link.recipients.contains(node)) {
                self.add_fault(shard, ReplicaSet::from_replica(replica));
                self.absent = self.absent.add_replica(replica);
            }
        }
    }

    /// Adds a fault that any one of `replicas` accounts for. The unreplicated baseline tolerates none.
    fn add_fault(&mut self, shard: &Shard, replicas: ReplicaSet) {
        let is_replicated = shard.replicas.len() == REPLICA_COUNT;
        self.suspects = if is_replicated { intersect_sets(self.suspects, replicas) } else { ReplicaSet::EMPTY };
    }

    /// The replicas that are faulty themselves or at the end of an impaired link.
    pub fn get_impaired(self) -> ReplicaSet {
        unite_sets(self.faulty, self.absent)
    }

    pub fn add_faulty_replica(&mut self, shard: &Shard, replica: usize) {
        self.faulty = self.faulty.add_replica(replica);
        self.add_fault(shard, ReplicaSet::from_replica(replica));
    }
}

/// The sender and the recipient of each link that a deadline depends on. No deadline depends on a sensor link.
fn get_link_roles(shard: &Shard, link: &Link, actuator: Option<NodeId>) -> impl Iterator<Item = [RoleIndex; 2]> {
    let senders = link.senders.iter().filter_map(|&node| find_role(shard, node)).filter(|&role| role < REPLICA_COUNT);
    let recipients =
        link.recipients.iter().filter(move |&&node| shard.replicas.contains(&node) || actuator == Some(node));
    let recipients = recipients.filter_map(|&node| find_role(shard, node));
    let pairs = senders.flat_map(move |sender| recipients.clone().map(move |recipient| [sender, recipient]));
    pairs.filter(|[sender, recipient]| sender != recipient)
}
