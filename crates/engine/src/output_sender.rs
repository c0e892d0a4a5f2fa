//! Signs the outputs of a shard together, and sends each actuator node only its own, with their proof.

use crate::lane::Lane;
use crate::link::Sender;
use crate::{Host, Node, Work};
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
    let get_device_index = |statement: &[u8]| match lane.shard.devices.len() {
        1 => 0,
        _ => lane.shard.get_device_index(OutputStatement::parse(statement).expect("this node encoded it").loop_id),
    };
    batch.sign_groups(kind, &node.keyring, buffer, get_device_index, |device_index, signature_count, buffer| {
        (0..signature_count).for_each(|_| host.note_work(Work::Sign));
        sender.send_on_links(node, lane, buffer, caused_at, host, lane.select_actuators(1 << device_index));
    });
}
