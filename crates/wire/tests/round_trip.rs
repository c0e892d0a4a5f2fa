//! Decoding inverts encoding, and rejects every truncation.

use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use quorumloop_wire::{
    Body, CHECKPOINT_PART_SIZE, Checkpoint, CheckpointId, CheckpointPart, DecodeError, EpochProposal, FRAME_SIZE_MAX,
    History, Input, Message, MessageGroup, PAYLOAD_SIZE_MAX, REPORT_CHECKPOINT_COUNT_MAX, Reader, ReplicaSet, Report,
    Request, SOURCE_COUNT_MAX, STATUS_SIZE_MAX, Sample, SlotId, Status, StoredVotes, Value,
};

fn generate_number() -> impl Strategy<Value = i64> {
    prop_oneof![1..1_i64 << 62, Just(1), Just((1 << 62) - 1)]
}

fn generate_frames() -> impl Strategy<Value = [Vec<u8>; SOURCE_COUNT_MAX]> {
    proptest::array::uniform(prop_oneof![Just(Vec::new()), Just(vec![7; FRAME_SIZE_MAX]), vec(any::<u8>(), 1..20)])
}

fn check_message(message: &Message) {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    assert!(bytes.len() <= PAYLOAD_SIZE_MAX, "size={}", bytes.len());
    let mut reader = Reader::new(&bytes);
    let group = MessageGroup::decode(&mut reader).unwrap();
    assert!(group.get_messages().eq([*message]) && reader.is_empty(), "message={message:?}");
    assert_eq!(group.decode_rows(|bit, body| assert_eq!((bit, body), (0, message.body))), Ok(()));
    for size in 0..group.rows.len() {
        let truncated = MessageGroup { rows: &group.rows[..size], ..group };
        assert!(matches!(truncated.decode_rows(|_, _| panic!("size={size}")), Err(DecodeError::Truncated { .. })));
    }
    for size in 0..bytes.len() {
        assert!(matches!(MessageGroup::decode(&mut Reader::new(&bytes[..size])), Err(DecodeError::Truncated { .. })));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_message_fits_a_datagram_and_decodes(
        [epoch, slot, period, ballot] in proptest::array::uniform(generate_number()),
        (loop_id, index, is_voting) in any::<(u32, u8, bool)>(),
        frames in generate_frames(),
        commit_ballot in option::of(generate_number()),
        prepared_frames in vec(generate_frames(), 0..=2),
        skipped_count in 0..=4_usize,
    ) {
        let input = Input { period, frames: frames.each_ref().map(Vec::as_slice) };
        let value = input.compute_value();
        let mut history = History { observation: value, commit: commit_ballot.map(|ballot| (ballot, value)), ..History::default() };
        let others = (1..).zip(&prepared_frames).map(|(period, frames)| {
            Input { period, frames: frames.each_ref().map(Vec::as_slice) }.compute_value()
        });
        // What a correct replica can prepare: its observation, those of 2 peers, and the fallback.
        for value in [value, Value::create_empty(3)].into_iter().chain(others).skip(skipped_count) {
            history.prepared.record_prepare(ballot, &value);
            prop_assert!(history.supports_commit(ballot, &value) && !history.supports_commit(ballot + 1, &value));
        }
        let mut status = Vec::new();
        history.encode(&mut status);
        prop_assert!(status.len() <= STATUS_SIZE_MAX);
        let status = Status::from_bytes(&status);
        prop_assert_eq!(status.decode_history(), Some(history));

        let (base, checkpoints) = (CheckpointId { epoch, slot }, &[7; REPORT_CHECKPOINT_COUNT_MAX * Checkpoint::ENCODED_SIZE]);
        let part = CheckpointPart { id: base, index, total_size: loop_id as u16, bytes: &[9; CHECKPOINT_PART_SIZE] };
        let proposal = Some(EpochProposal { base, state_digest: value.frames[0] });
        let largest = Status::from_bytes(&[1; STATUS_SIZE_MAX]);
        let tags = &[3; quorumloop_wire::REPORT_TAG_COUNT_MAX * quorumloop_wire::ValueTag::ENCODED_SIZE];
        let report = Report { status, is_voting, certified: base, proposal, checkpoints, tags, period: slot };
        let [observations, statuses, relays] = [0, 2, 4].map(|shift| ReplicaSet::from_bits((loop_id >> shift) as u8));
        let stored_votes = StoredVotes { observations, statuses, relays };
        let bodies = [
            Body::Logged(input), Body::Readings(input), Body::Contested, Body::CommitObserved, Body::DecidedObserved,
            Body::Observed(input.compute_digest()), Body::Prepare(0, value), Body::Prepare(ballot, value),
            Body::PrepareShared(ballot), Body::CommitShared(ballot), Body::Stable(ballot), Body::Missing,
            Body::Status(ballot, Status::create_reference(true)),
            Body::Commit(ballot, value), Body::Commit(0, value), Body::Decided(value),
            Body::Status(ballot, status), Body::Status(ballot, Status::UNKNOWN),
            Body::Relay(ballot, [Some(status), None]), Body::Relay(ballot, [None, Some(Status::UNKNOWN)]),
            Body::Relay(ballot, [Some(largest); 2]),
            Body::Fetch(Request { certified: base, is_current: !is_voting, has_state: is_voting, missing_value: is_voting.then_some(value), stored_votes }), Body::Checkpoint(part),
            Body::Report(report), Body::Report(Report { status: largest, ..report }),
            Body::Report(Report { status: Status::UNKNOWN, proposal: None, ..report }),
        ];
        for body in bodies {
            check_message(&Message { loop_id, slot: SlotId { epoch, previous_period: slot }, body });
        }
    }

    #[test]
    fn every_sample_decodes(
        (loop_id, period, source) in (any::<u32>(), generate_number(), 0..SOURCE_COUNT_MAX),
        values in vec(any::<u8>(), 1..=FRAME_SIZE_MAX),
    ) {
        let (sample, mut bytes) = (Sample { loop_id, period, source, values: &values }, Vec::new());
        sample.encode(&mut bytes);
        prop_assert_eq!(Sample::decode(&mut Reader::new(&bytes)), Ok(sample));
        prop_assert!(Sample::decode(&mut Reader::new(&bytes[..bytes.len() - 1])).is_err());
    }
}

#[test]
fn numbers_that_could_overflow_are_rejected() {
    for number in [1 << 62, i64::MAX, -1] {
        for (name, [epoch, previous_period, ballot]) in
            [("epoch", [number, 0, 0]), ("period", [0, number, 0]), ("ballot", [0, 0, number])]
        {
            let (mut bytes, body) = (Vec::new(), Body::Status(ballot, Status::UNKNOWN));
            Message { loop_id: 0, slot: SlotId { epoch, previous_period }, body }.encode(&mut bytes);
            let expected = DecodeError::InvalidField { name, value: number as u64 };
            assert_eq!(MessageGroup::decode(&mut Reader::new(&bytes)).err(), Some(expected));
        }
    }
}

/// Every frame is present, and differs between periods.
fn create_full_value(period: i64) -> Value {
    Input { period, frames: [&[1]; SOURCE_COUNT_MAX] }.compute_value()
}

fn encode_prepares(values: &[Value]) -> (History, Vec<u8>) {
    let observation = create_full_value(1);
    let (mut history, mut bytes) =
        (History { observation, commit: Some((9, observation)), ..History::default() }, Vec::new());
    values.iter().for_each(|value| history.prepared.record_prepare(9, value));
    history.encode(&mut bytes);
    assert!(bytes.len() <= STATUS_SIZE_MAX, "size={}", bytes.len());
    (history, bytes)
}

#[test]
fn the_largest_status_of_a_correct_replica_is_complete() {
    let (history, bytes) =
        encode_prepares(&[create_full_value(1), create_full_value(2), create_full_value(3), Value::create_empty(4)]);
    assert_eq!((bytes.len(), Status::from_bytes(&bytes).decode_history()), (667, Some(history)));
}

#[test]
fn a_status_without_room_keeps_its_commit_and_supports_fewer_values() {
    let values = [2, 3, 4, 5, 6].map(create_full_value);
    let (history, bytes) = encode_prepares(&values);
    let decoded = Status::from_bytes(&bytes).decode_history().unwrap();
    assert_eq!((decoded.observation, decoded.commit), (history.observation, history.commit));
    assert_eq!(values.map(|value| decoded.supports_commit(9, &value)), [true, true, false, false, false]);
}

#[test]
fn a_malformed_status_is_unknown() {
    let (_, bytes) = encode_prepares(&[create_full_value(2)]);
    let append_entries = |tag: u8, count| [bytes.clone(), [tag, 0, 0, 0, 0, 0, 0, 0, 0].repeat(count)].concat();
    assert!(Status::from_bytes(&append_entries(17, 18)).decode_history().is_some());
    let other_form = [&[3], &bytes[1..]].concat();
    for malformed in [&[0], &bytes[..bytes.len() - 1], &other_form, &append_entries(17, 19), &append_entries(22, 1)] {
        assert_eq!(Status::from_bytes(malformed).decode_history(), None, "bytes={malformed:?}");
    }
}

#[test]
fn every_state_of_a_timeline_survives_a_clock_message() {
    let states = [(false, false, false), (true, false, false), (true, true, false), (false, false, true)];
    for tentative in 0..32 {
        let (is_tentative, is_resumed, is_unverified) = states[usize::from(tentative % 4)];
        let message = quorumloop_wire::ClockMessage {
            is_tentative,
            is_resumed,
            is_unverified,
            has_stored_timeline: tentative & 4 != 0,
            is_blank: tentative & 8 != 0,
            has_moved_back: tentative & 16 != 0,
            ..Default::default()
        };
        let mut buffer = quorumloop_wire::DatagramBuffer::new(1);
        message.encode_in_buffer(&mut buffer);
        let mut payload = buffer.get_payloads().next().unwrap().1.to_vec();
        assert_eq!((payload[28], quorumloop_wire::ClockMessage::parse(&payload).ok()), (tentative, Some(message)));
        payload[28] = 32;
        assert!(quorumloop_wire::ClockMessage::parse(&payload).is_err());
    }
}
