//! Signs the outputs of a shard together, and sends each actuator node only its own, with their proof.

use crate::lane::Lane;
use crate::link::Sender;
use crate::{Host, Node, Shard, Work};
use quorumloop_wire::{BatchBuilder, DatagramBuffer, Kind, OutputStatement, Time};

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
    let get_recipient = |statement: &[u8]| get_device_index(&lane.shard, statement);
    batch.sign_groups(kind, &node.keyring, buffer, get_recipient, |device_index, signature_count, buffer| {
        (0..signature_count).for_each(|_| host.note_work(Work::Sign));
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
    let get_recipient = |statement: &[u8]| get_device_index(shard, statement);
    batch.sign_groups(Kind::Outputs, &node.keyring, buffer, get_recipient, |_, signature_count, buffer| {
        (0..signature_count).for_each(|_| host.note_work(Work::Sign));
        buffer.clear();
    });
}

fn get_device_index(shard: &Shard, statement: &[u8]) -> usize {
    match shard.devices.len() {
        1 => 0,
        _ => shard.get_device_index(OutputStatement::parse(statement).expect("this node encoded it").loop_id),
    }
}
