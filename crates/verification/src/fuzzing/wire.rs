//! The decoders of what arrives over the network.

use quorumloop_controller::commands::Command;
use quorumloop_wire::{
    Body, Certificate, Checkpoint, ClockMessage, History, MerkleTree, Message, MessageGroup, MessageType,
    OutputStatement, Proof, Reader, STATUS_SIZE_MAX, Sample, SignedBatch, Status, parse_datagram,
};

pub fn decode_messages(payload: &[u8]) -> impl Iterator<Item = Message<'_>> {
    MessageGroup::decode_all(payload).flat_map(MessageGroup::get_messages)
}

/// Runs every decoder on `bytes`. Panics if one does, or if what it accepts does not encode to an equal value.
pub fn exercise_wire_decoders(bytes: &[u8]) {
    let (mut encoded, tree) = (Vec::new(), &mut MerkleTree::default());
    for message in decode_messages(bytes) {
        encoded.clear();
        message.encode(&mut encoded);
        assert!(decode_messages(&encoded).eq([message]));
    }
    MessageGroup::decode_all(bytes).for_each(compare_row_decoders);
    if let Ok(sample) = Sample::decode(&mut Reader::new(bytes)) {
        encoded.clear();
        sample.encode(&mut encoded);
        assert!(bytes.starts_with(&encoded));
    }
    if let Ok(checkpoint) = Checkpoint::parse(bytes) {
        encoded.clear();
        checkpoint.encode(&mut encoded);
        assert_eq!(encoded, bytes);
    }
    if let Ok(batch) = SignedBatch::parse(bytes)
        && let Ok(root) = batch.compute_root(tree)
    {
        let single_root = batch.select_range(0..1, tree, |single| single.compute_root(&mut MerkleTree::default()));
        assert_eq!(single_root, Ok(root));
    }
    if let Ok(certificate) = Certificate::parse(bytes) {
        assert!(certificate.get_signers().len() >= 2);
    }
    if let Some(history) = Status::from_bytes(bytes).decode_history() {
        encoded.clear();
        history.encode(&mut encoded);
        let decoded = Status::from_bytes(&encoded).decode_history().expect("an encoded history decodes");
        assert!(encoded.len() <= STATUS_SIZE_MAX && (decoded == history || bytes.len() > STATUS_SIZE_MAX));
    }
    _ = Proof::parse(bytes).map(|proof| proof.compute_root([bytes].into_iter(), tree));
    _ = (OutputStatement::parse(bytes), ClockMessage::parse(bytes), Command::decode(bytes), parse_datagram(bytes));
    if let Some((observation, Some(has_commit))) = Status::from_bytes(bytes).decode_observation() {
        let observation = observation.to_value();
        let expected = History { observation, commit: has_commit.then_some((0, observation)), ..History::default() };
        for status in [Status::from_bytes(bytes), Status::from_observation(&observation, has_commit, &mut [0; _])] {
            assert_eq!(status.decode_history().as_ref(), Some(&expected));
        }
    }
}

/// The faster decoders of a group must accept what the general one accepts, with the same result.
fn compare_row_decoders(group: MessageGroup) {
    let (mut rows, mut typed_rows) = (Vec::new(), Vec::new());
    let is_valid = group.decode_rows(|position, body| rows.push((position, body))).is_ok();
    assert_eq!(group.split_rows().count(), rows.len());
    if let Some(common_body) = group.find_common_body() {
        assert!(is_valid && rows.iter().all(|(_, body)| *body == common_body));
    }
    let (ballot, mut push_row) = (group.header.ballot, |position, body| typed_rows.push((position, body)));
    let result = match group.header.message_type {
        MessageType::Observed => group.decode_digests(|position, digest| push_row(position, Body::Observed(digest))),
        MessageType::Decided => {
            group.decode_values(|position, value| push_row(position, Body::Decided(value.to_value())))
        }
        MessageType::Readings => group.decode_inputs(|position, input| push_row(position, Body::Readings(input))),
        MessageType::Status => {
            group.decode_statuses(|position, status| push_row(position, Body::Status(ballot, status)))
        }
        MessageType::Relay => {
            group.decode_relays(|position, statuses| push_row(position, Body::Relay(ballot, statuses)))
        }
        _ => return,
    };
    assert_eq!(result.ok().map(|()| typed_rows), is_valid.then_some(rows));
}
