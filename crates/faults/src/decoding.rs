//! Decodes the datagrams that pass through a faulty node.

use quorumloop_wire::{
    Checkpoint, Kind, LoopId, Message, MessageGroup, OutputStatement, Reader, Sample, parse_datagram,
};

pub fn decode_messages(payload: &[u8]) -> impl Iterator<Item = Message<'_>> {
    MessageGroup::decode_all(payload).flat_map(MessageGroup::get_messages)
}

pub fn decode_samples(payload: &[u8]) -> impl Iterator<Item = Sample<'_>> {
    let mut reader = Reader::new(payload);
    std::iter::from_fn(move || Sample::decode(&mut reader).ok())
}

/// The loop of an output or checkpoint statement.
pub fn get_statement_loop(statement: &[u8]) -> LoopId {
    let output = OutputStatement::parse(statement).map(|output| output.loop_id);
    output
        .or_else(|_| Checkpoint::parse(statement).map(|checkpoint| checkpoint.loop_id))
        .expect("the engine signs valid statements")
}

/// Returns the messages in those of `datagrams` that have [`Kind::Messages`].
pub fn decode_datagrams<'a>(datagrams: impl Iterator<Item = &'a [u8]>) -> impl Iterator<Item = Message<'a>> {
    let datagrams = datagrams.filter_map(|datagram| parse_datagram(datagram).ok());
    datagrams.filter(|&(_, kind, _)| kind == Kind::Messages).flat_map(|(.., payload)| decode_messages(payload))
}
