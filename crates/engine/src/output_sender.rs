//! Signs the outputs of a shard together, and sends each actuator node only its own, with their proof.

use crate::lane::Lane;
use crate::link::Sender;
use crate::{Host, Node, Shard, Work};
use quorumloop_wire::{BatchBuilder, DatagramBuffer, Kind, LoopId, OutputStatement, Time};

/// Empties `batch`, whose statements must be in loop order. `buffer` must be empty, and is left so.
pub fn send_outputs<State>(
    node: &Node,
    lane: &Lane<State>,
    (kind, caused_at): (Kind, Time),
    batch: &mut BatchBuilder,
    buffer: &mut DatagramBuffer,
    sender: &mut Sender,
    host: &mut dyn Host,
) {
    sign_outputs(node, &lane.shard, kind, (batch, buffer), host, |device_index, buffer, host| {
        sender.send_on_links(node, lane, buffer, caused_at, host, lane.select_actuators(device_index));
    });
}

/// As [`send_outputs`], but sends nothing. `batch` keeps the signatures, which leave this process only if the same outputs
/// are decided.
pub fn prepare_outputs(
    node: &Node,
    shard: &Shard,
    batch: &mut BatchBuilder,
    buffer: &mut DatagramBuffer,
    host: &mut dyn Host,
) {
    sign_outputs(node, shard, Kind::Outputs, (batch, buffer), host, |_, buffer, _| buffer.clear());
}

/// Passes each device's index and datagrams to `take_datagrams`, which must empty the buffer.
#[inline]
pub fn sign_outputs(
    node: &Node,
    shard: &Shard,
    kind: Kind,
    (batch, buffer): (&mut BatchBuilder, &mut DatagramBuffer),
    host: &mut dyn Host,
    mut take_datagrams: impl FnMut(usize, &mut DatagramBuffer, &mut dyn Host),
) {
    if !remove_masked_outputs(node, shard, batch) {
        return;
    }
    let get_recipient = |statement: &[u8]| get_device_index(shard, statement);
    batch.sign_groups(kind, &node.keyring, buffer, get_recipient, |device_index, signature_count, buffer| {
        (0..signature_count).for_each(|_| host.note_work(Work::Sign));
        take_datagrams(device_index, buffer, host);
    });
}

fn get_loop_id(statement: &[u8]) -> LoopId {
    OutputStatement::parse(statement).expect("this node encoded it").loop_id
}

/// An actuator node that has missed a removal must not drive equipment that takes no trip. Returns false if no output remains.
#[inline]
fn remove_masked_outputs(node: &Node, shard: &Shard, batch: &mut BatchBuilder) -> bool {
    let masked_loops = &node.cluster.get_shard(shard.id).masked_loops;
    if !masked_loops.is_empty() {
        batch.retain_statements(|statement| !masked_loops.contains(&get_loop_id(statement)));
    }
    !batch.is_empty()
}

fn get_device_index(shard: &Shard, statement: &[u8]) -> usize {
    match shard.devices.len() {
        1 => 0,
        _ => shard.get_device_index(get_loop_id(statement)),
    }
}
