//! Where a [`GroupWriter`] splits, and what a receiver keeps of a malformed group.

use proptest::collection::vec;
use proptest::prelude::*;
use quorumloop_wire::{
    Body, DecodeError, Digest, GROUP_HEADER_SIZE, GroupWriter, LoopId, Message, MessageGroup, PAYLOAD_SIZE_MAX, Reader,
    SOURCE_COUNT_MAX, STATUS_SIZE_MAX, SlotId, Status, Value, ValueDigest,
};

const SLOT: SlotId = SlotId { epoch: 8, previous_period: 1000 };

fn create_message(loop_id: LoopId, body: Body) -> Message {
    Message { loop_id, slot: SLOT, body }
}

fn create_status(size: usize) -> Body<'static> {
    Body::Status(1001, Status::from_bytes(&[1; STATUS_SIZE_MAX + 1][..size]))
}

fn write_groups(messages: &[Message]) -> Vec<Vec<u8>> {
    let (mut writer, mut groups) = (GroupWriter::default(), Vec::new());
    messages.iter().for_each(|message| writer.push_message(message, |group| groups.push(group.to_vec())));
    writer.finish_group(|group| groups.push(group.to_vec()));
    writer.finish_group(|_| panic!("a group is finished once"));
    groups
}

/// Asserts that the groups fit in datagrams and decode to `messages`. Returns the number of messages in each.
fn check_groups(messages: &[Message]) -> Vec<u32> {
    let groups = write_groups(messages);
    assert!(groups.iter().all(|group| group.len() <= PAYLOAD_SIZE_MAX));
    let payload = groups.concat();
    assert_eq!(Vec::from_iter(MessageGroup::decode_all(&payload).flat_map(MessageGroup::get_messages)), messages);
    MessageGroup::decode_all(&payload).map(|group| group.mask.count_ones()).collect()
}

/// The example of this crate's README.
#[test]
fn commits_of_the_observations_take_only_the_header() {
    let groups = write_groups(&[7, 8, 10].map(|loop_id| create_message(loop_id, Body::CommitObserved)));
    let expected = "12 07000000 0b00000000000000 0800000000000000 e803000000000000 0000000000000000 0000";
    assert_eq!(Vec::from_iter(groups.iter().map(hex::encode)), [expected.replace(' ', "")]);
    assert_eq!(groups[0].len(), GROUP_HEADER_SIZE);
}

#[test]
fn a_group_spans_at_most_64_increasing_loops() {
    let count_messages = |loop_ids: &[LoopId]| {
        check_groups(&Vec::from_iter(loop_ids.iter().map(|&loop_id| create_message(loop_id, Body::Contested))))
    };
    assert_eq!(count_messages(&Vec::from_iter(5..135)), [64, 64, 2]);
    assert_eq!(count_messages(&[5, 68, 69]), [2, 1]);
    assert_eq!(count_messages(&[5, 7, 7, 9, 8, 4]), [2, 2, 1, 1]);
}

#[test]
fn a_group_ends_at_the_size_of_a_datagram() {
    let last_size = PAYLOAD_SIZE_MAX - GROUP_HEADER_SIZE - 3 * size_of::<u16>() - 2 * 600;
    for (size, expected) in [(last_size, [3, 1]), (last_size + 1, [2, 2])] {
        let messages =
            (0..).zip([600, 600, size, 1]).map(|(loop_id, size)| create_message(loop_id, create_status(size)));
        assert_eq!(check_groups(&Vec::from_iter(messages)), expected, "size={size}");
    }
}

#[test]
fn another_type_ballot_or_slot_starts_a_group() {
    let first = create_message(0, Body::Commit(0, Value::default()));
    let others = [
        create_message(1, Body::Prepare(0, Value::default())),
        create_message(1, Body::Commit(1, Value::default())),
        Message { loop_id: 1, slot: SlotId { epoch: 16, ..SLOT }, ..first },
        Message { loop_id: 1, slot: SlotId { previous_period: 1001, ..SLOT }, ..first },
    ];
    assert_eq!(check_groups(&[first, Message { loop_id: 1, ..first }]), [2]);
    others.into_iter().for_each(|other| assert_eq!(check_groups(&[first, other]), [1, 1], "other={other:?}"));
}

#[test]
fn a_malformed_row_ends_only_its_group() {
    let bodies = [create_status(1), create_status(STATUS_SIZE_MAX + 1), create_status(1), Body::Contested];
    let messages = Vec::from_iter((0..).zip(bodies).map(|(loop_id, body)| create_message(loop_id, body)));
    let payload = write_groups(&messages).concat();
    let decoded = MessageGroup::decode_all(&payload).flat_map(MessageGroup::get_messages);
    assert_eq!(Vec::from_iter(decoded), [messages[0], messages[3]]);

    let (group, mut bits) = (MessageGroup::decode(&mut Reader::new(&payload)).unwrap(), Vec::new());
    let expected = DecodeError::InvalidField { name: "status_size", value: STATUS_SIZE_MAX as u64 + 1 };
    assert_eq!((group.decode_rows(|bit, _| bits.push(bit)), bits), (Err(expected), vec![0]));
}

#[test]
fn the_mask_must_have_one_bit_per_row() {
    let payload = write_groups(&[0, 1].map(|loop_id| create_message(loop_id, create_status(1)))).concat();
    let group = MessageGroup::decode(&mut Reader::new(&payload)).unwrap();
    let decode_rows = |mask| MessageGroup { mask, ..group }.decode_rows(|_, _| {});
    assert_eq!(decode_rows(0b101), Ok(()));
    assert_eq!(decode_rows(0b1), Err(DecodeError::InvalidField { name: "trailing_size", value: 3 }));
    assert_eq!(decode_rows(0b111), Err(DecodeError::Truncated { missing_size: 2 }));
}

#[test]
fn a_group_of_digests_decodes_whole_or_not_at_all() {
    let digests = [1, 2].map(|byte| ValueDigest { period: 1001, sources: byte, digest: Digest([byte; _]) });
    let payload =
        write_groups(&[0, 1].map(|index| create_message(5 * index, Body::Observed(digests[index as usize])))).concat();
    let group = MessageGroup::decode(&mut Reader::new(&payload)).unwrap();
    let decode_digests = |group: MessageGroup| {
        let mut decoded = Vec::new();
        (group.decode_digests(|bit, digest| decoded.push((bit, digest))).is_ok(), decoded)
    };
    assert_eq!(decode_digests(group), (true, vec![(0, digests[0]), (5, digests[1])]));
    let mut rows = group.rows.to_vec();
    rows[1 + Digest::SIZE] = 1 << SOURCE_COUNT_MAX;
    for (mask, rows) in [(0b1, group.rows), (0b111, group.rows), (0b1, &group.rows[1..]), (group.mask, &rows)] {
        assert_eq!(decode_digests(MessageGroup { mask, rows, ..group }), (false, vec![]), "mask={mask:#b}");
    }
}

#[test]
fn an_unknown_type_ends_the_payload() {
    for message_type in [0, 15, 34, 255] {
        let mut payload = write_groups(&[create_message(0, Body::Contested); 3]).concat();
        payload[GROUP_HEADER_SIZE] = message_type;
        assert_eq!(MessageGroup::decode_all(&payload).count(), 1, "message_type={message_type}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn any_sequence_of_messages_decodes_in_order(
        mut loop_id in any::<LoopId>(),
        steps in vec((prop_oneof![8 => Just(1), 1 => -70..70], prop_oneof![8 => 1..40_usize, 1 => 0..=STATUS_SIZE_MAX]), 0..300),
    ) {
        let messages = steps.into_iter().map(|(distance, size)| {
            loop_id = loop_id.wrapping_add_signed(distance);
            create_message(loop_id, if size == 0 { Body::Contested } else { create_status(size) })
        });
        check_groups(&Vec::from_iter(messages));
    }
}
