//! Loads the actuator with full datagrams of well-formed votes, each of which it would have to hash and verify.

use crate::Injector;
use crate::active_faults::ActiveFaults;
use crate::extra_traffic::ExtraTraffic;
use quorumloop_engine::{Device, Host, Node};
use quorumloop_scenario::{Fault, FaultKind};
use quorumloop_wire::{BATCH_SIZE_MAX, Kind, OutputStatement, PAYLOAD_SIZE_MAX, Period, Proof, Time};

/// One send, which the actuator's kernel can deliver in one read.
const BURST_DATAGRAM_COUNT: usize = 40;
/// More than the actuator verifies at once, and than it keeps the digests of. The rest of a burst repeats these batches.
const BURST_BATCH_COUNT: usize = 10;
/// The counts and the signature of a batch that fits one datagram.
const BATCH_OVERHEAD: usize = 68;

#[derive(Default)]
pub struct VoteFlooder {
    /// Monotonic.
    due_at: Time,
}

impl VoteFlooder {
    /// Sends this worker's share to each actuator, and returns the monotonic time at which more is due.
    pub fn send_votes(
        &mut self,
        injector: &Injector,
        active: &ActiveFaults,
        traffic: &mut ExtraTraffic,
        host: &mut dyn Host,
    ) -> Time {
        let find_flood = |fault: &Fault| match fault.kind {
            FaultKind::VoteFlood { rate_per_s, is_signed } => Some((rate_per_s, is_signed)),
            _ => None,
        };
        let Some((rate_per_s, is_signed)) = active.0.iter().find_map(find_flood) else { return Time::MAX };
        let (node, clock) = (&injector.node, host.read_clock());
        if clock.monotonic < self.due_at {
            return self.due_at;
        }
        // A random interval puts the bursts at every phase of the period.
        let mean_interval = (BURST_DATAGRAM_COUNT * node.worker_count) as f64 * 1e9 / rate_per_s;
        self.due_at = clock.monotonic + (mean_interval * (0.5 + traffic.random.f64())) as Time;
        for (shard, device) in
            node.get_shards().flat_map(|shard| shard.devices.iter().map(move |device| (shard, device)))
        {
            let shift = node.timelines[usize::from(shard.id)].get_shift();
            // The actuator has no quorum for this period yet. It does not store these votes, so they raise no suspicion.
            let period = node.cluster.settings.timing.get_period(clock.now + shift) + 3;
            (0..BURST_BATCH_COUNT).for_each(|_| push_batch(node, device, period, is_signed, traffic));
            let payloads: Vec<_> = traffic.buffer.get_payloads().map(|(_, payload)| payload.to_vec()).collect();
            for payload in payloads.iter().cycle().take(BURST_DATAGRAM_COUNT.saturating_sub(payloads.len())) {
                traffic.buffer.push_datagram(Kind::Outputs, payload);
            }
            traffic.send_buffer(injector.create_route(active, shard.id, device.actuator, clock.now), host);
        }
        self.due_at
    }
}

/// Each vote has a random epoch, so no two batches are equal and none joins a quorum.
fn push_batch(node: &Node, device: &Device, period: Period, is_signed: bool, traffic: &mut ExtraTraffic) {
    let ExtraTraffic { buffer, batch, random, .. } = traffic;
    let (setpoints, mut statements) = (node.cluster.program.get_default_setpoints(), Vec::new());
    for loop_id in device.loops.clone().cycle().take(BATCH_SIZE_MAX) {
        OutputStatement::encode(
            loop_id,
            random.i64(1..1 << 30),
            period,
            Default::default(),
            None,
            &setpoints,
            &mut statements,
        );
    }
    let statement_size = statements.len() / BATCH_SIZE_MAX;
    let statement_count = ((PAYLOAD_SIZE_MAX - BATCH_OVERHEAD) / statement_size).min(BATCH_SIZE_MAX);
    statements.truncate(statement_count * statement_size);
    if is_signed {
        statements.chunks(statement_size).for_each(|statement| batch.add_statement(|bytes| bytes.extend(statement)));
        batch.sign_batch(Kind::Outputs, &node.keyring, buffer);
        return;
    }
    // A scalar below the group order costs a full verification to reject.
    let mut signature = [0; 64];
    random.fill(&mut signature[..63]);
    let mut payload = [&[statement_count as u8, statement_size as u8], &statements[..]].concat();
    Proof { leaf_count: statement_count as u8, first_index: 0, signature: &signature, path: &[] }.encode(&mut payload);
    buffer.push_datagram(Kind::Outputs, &payload);
}
