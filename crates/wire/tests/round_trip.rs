//! Decoding inverts encoding, and rejects every truncation.

use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use quorumloop_wire::{
    Body, CHECKPOINT_PART_SIZE, Checkpoint, CheckpointId, CheckpointPart, DecodeError, EpochProposal, FRAME_SIZE_MAX,
    History, Input, Message, PAYLOAD_SIZE_MAX, REPORT_CHECKPOINT_COUNT_MAX, Reader, ReplicaSet, Report,
    SOURCE_COUNT_MAX, STATUS_SIZE_MAX, Sample, Status,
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
    assert_eq!((Message::decode(&mut reader), reader.is_empty()), (Ok(*message), true));
    for size in 0..bytes.len() {
        assert!(matches!(Message::decode(&mut Reader::new(&bytes[..size])), Err(DecodeError::Truncated { .. })));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_message_fits_a_datagram_and_decodes(
        [epoch, slot, period, ballot] in proptest::array::uniform(generate_number()),
        (loop_id, voter_bits, origin) in (any::<u32>(), any::<u8>(), 0..4_usize),
        frames in generate_frames(),
        commit_ballot in option::of(generate_number()),
        prepared_frames in vec(generate_frames(), 0..=4),
    ) {
        let input = Input { period, frames: frames.each_ref().map(Vec::as_slice) };
        let value = input.compute_value();
        let mut history = History { observation: value, commit: commit_ballot.map(|ballot| (ballot, value)), ..History::default() };
        for (period, frames) in (1..).zip(&prepared_frames) {
            let value = Input { period, frames: frames.each_ref().map(Vec::as_slice) }.compute_value();
            prop_assert!(history.prepared.record_prepare(ballot, &value));
            prop_assert!(history.supports_commit(ballot, &value) && !history.supports_commit(ballot + 1, &value));
        }
        let mut status = Vec::new();
        history.encode(&mut status);
        prop_assert!(status.len() <= STATUS_SIZE_MAX);
        let status = Status::parse(&status).unwrap();
        prop_assert_eq!(status.decode_history(), Some(history));

        let part = CheckpointPart { index: voter_bits, total_size: loop_id as u16, bytes: &[9; CHECKPOINT_PART_SIZE] };
        let (base, checkpoints) = (CheckpointId { epoch, slot }, &[7; REPORT_CHECKPOINT_COUNT_MAX * Checkpoint::ENCODED_SIZE]);
        let proposal = Some(EpochProposal { base, state_digest: value.frames[0] });
        let report = Report { status, certified: base, proposal, checkpoints, period: slot };
        let bodies = [
            Body::Observation(input), Body::Logged(input), Body::Readings(input), Body::Contested,
            Body::ShortObservation(quorumloop_wire::ShortValue::compute(&value)), Body::ShortCommit,
            Body::Prepare(ballot, value), Body::Commit(ballot, value), Body::Commit(0, value), Body::Decided(value),
            Body::Status(ballot, status), Body::Status(ballot, Status::UNKNOWN),
            Body::Relay { ballot, origin, status: Some(status) }, Body::Relay { ballot, origin, status: None },
            Body::Fetch(CheckpointId { epoch: slot, slot: epoch }), Body::Checkpoint(part),
            Body::Report(report), Body::Report(Report { status: Status::UNKNOWN, proposal: None, ..report }),
        ];
        for body in bodies {
            check_message(&Message { loop_id, voters: ReplicaSet::from_bits(voter_bits), epoch, slot, body });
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
    for slot in [1 << 62, i64::MAX, -1] {
        let mut bytes = Vec::new();
        Message { loop_id: 0, voters: ReplicaSet::ALL, epoch: 0, slot, body: Body::Contested }.encode(&mut bytes);
        let expected = DecodeError::InvalidField { name: "slot", value: slot as u64 };
        assert_eq!(Message::decode(&mut Reader::new(&bytes)), Err(expected));
    }
}
