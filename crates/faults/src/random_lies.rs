//! Expands a `random_lies` fault into ordinary faults, which differ by peer and by loop.

use fastrand::Rng;
use quorumloop_scenario::{Fault, FaultKind, Link, Loops, MessageClass, Scenario, get_replica_node};
use quorumloop_wire::{LoopId, NodeId, Time};

/// The lies among which the loops of one peer are divided.
const LIE_COUNT_MAX: usize = 4;
/// Consecutive loops that get the same lie.
const RUN_LENGTHS: [usize; 5] = [1, 1, 3, 16, usize::MAX];

/// Returns the faults of the interval `interval_index` of `fault`. Every worker of the node draws the same ones.
pub fn draw_lies(scenario: &Scenario, fault: &Fault, interval_index: i64) -> Vec<Fault> {
    let node = fault.node.expect("a lie has a node");
    let stream = fault.interval.start as u64 ^ u64::from(node) << 48;
    let random = &mut Rng::with_seed(Rng::with_seed(scenario.seed ^ stream).u64(..) ^ (interval_index as u64) << 24);
    let loops: Vec<_> = (0..scenario.loop_count as LoopId).filter(|&loop_id| fault.loops.contains(loop_id)).collect();
    let mut faults = Vec::new();
    let mut divide_loops = |peers: Vec<NodeId>, lies: Vec<Vec<FaultKind>>, random: &mut Rng| {
        let mut shares = vec![Vec::new(); lies.len()];
        for run in loops.chunks(RUN_LENGTHS[random.usize(..RUN_LENGTHS.len())]) {
            shares[random.usize(..lies.len())].extend(run);
        }
        for (kinds, share) in lies.into_iter().zip(shares).filter(|(_, share)| !share.is_empty()) {
            let (peers, loops) = (Some(peers.clone()), Loops(Some(share)));
            faults.extend(kinds.into_iter().map(|kind| Fault {
                kind,
                peers: peers.clone(),
                loops: loops.clone(),
                ..fault.clone()
            }));
        }
    };
    for peer in (0..scenario.replica_node_count).map(get_replica_node) {
        if peer != node && fault.is_directed_at(peer) {
            let lies = (0..random.usize(1..=LIE_COUNT_MAX)).map(|_| draw_lie(scenario, peer, random)).collect();
            divide_loops(vec![peer], lies, random);
        }
    }
    let actuators = (0..scenario.device_count).flat_map(|index| scenario.create_device(index, 0..0).get_actuators());
    let lies = vec![vec![], vec![FaultKind::FalseOutput], vec![FaultKind::Omit(vec![MessageClass::Output])]];
    divide_loops(actuators.filter(|&actuator| fault.is_directed_at(actuator)).collect(), lies, random);
    faults
}

/// Draws what `peer` is told, which of it is left out, and when the rest arrives.
fn draw_lie(scenario: &Scenario, peer: NodeId, random: &mut Rng) -> Vec<FaultKind> {
    use MessageClass::*;
    let content = random.bool().then(|| FaultKind::Equivocate {
        variant_count: [1, 1, 3, 7][random.usize(..4)],
        withholds_commits: false,
        focus_loop_count: None,
    });
    let omission = match random.u8(..6) {
        0 | 1 => None,
        2 => Some(vec![Commit, Decision]),
        // Its peers keep waiting for a replica that observes.
        3 => Some(vec![Prepare, Commit, Decision, Status, Relay]),
        4 => Some(MessageClass::ALL.into_iter().filter(|_| random.bool()).collect()),
        _ => Some(MessageClass::ALL.into()),
    };
    let create_delay = |delay: Time| FaultKind::Link(Link { recipients: vec![peer], delay, ..Link::default() });
    let delay = match random.u8(..4) {
        0 => Some(FaultKind::DelayVotes),
        1 => Some(create_delay(random.i64(1..=3 * scenario.timing.delay_bound_ns))),
        _ => None,
    };
    [content, omission.map(FaultKind::Omit), delay].into_iter().flatten().collect()
}
