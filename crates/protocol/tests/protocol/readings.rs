//! Who gets the readings that votes name by digest, and for how long a replica holds them.

use crate::fixture::{
    EPOCH, Node, create_checkpoint, create_input, create_settings, create_value, decode_message, encode_status,
    get_slot_id,
};
use quorumloop_protocol::{FRAME_PERIODS, Priority, StepJob};
use quorumloop_wire::{Body, MessageType, ReplicaSet, Request, SlotIndex, Status, StoredVotes, Value};

fn get_value(slot: SlotIndex, readings: &[u8; 4]) -> Value {
    create_value(EPOCH + slot, readings)
}

/// A peer occurs once for each time that readings were sent to it.
fn get_readings_recipients(node: &Node, slot: SlotIndex) -> Vec<usize> {
    let sent = node.recorder.sent.iter().map(|(recipients, bytes)| (recipients, decode_message(bytes)));
    let sent =
        sent.filter(|(_, message)| message.slot == get_slot_id(slot) && matches!(message.body, Body::Readings(_)));
    sent.flat_map(|(recipients, _)| recipients.iter()).collect()
}

fn decide_slot(node: &mut Node, slot: SlotIndex) {
    node.receive_message(&[1, 2], slot, Body::Prepare(0, get_value(slot, b"true")));
    node.receive_message(&[1, 2], slot, Body::Commit(0, get_value(slot, b"true")));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods.last(), Some(&(EPOCH + slot)));
}

/// Returns whether the reply to a `FETCH` for `missing_value` has `readings`.
fn fetch_readings(node: &mut Node, missing_value: Option<Value>, readings: &[u8; 4]) -> bool {
    node.receive_message(
        &[3],
        1,
        Body::Fetch(Request { certified: create_checkpoint(0).id, missing_value, ..Request::default() }),
    );
    node.recorder.sent.clear();
    node.replica.answer_requests(3, 1, &mut node.recorder);
    node.has_sent(1, |body| body == Body::Readings(create_input(EPOCH + 1, readings)))
}

#[test]
fn an_uncontested_slot_is_decided_without_readings() {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    decide_slot(&mut node, 1);
    assert!(node.has_sent(1, |body| body == Body::Observed(create_input(EPOCH + 1, b"true").compute_digest())));
    assert_eq!(get_readings_recipients(&node, 1), []);
}

#[test]
fn a_reply_omits_what_the_fetch_lists_as_stored() {
    use MessageType::{Contested, Prepare, Readings, Relay, Status as StatusType};
    let (all, none) = (ReplicaSet::ALL, ReplicaSet::EMPTY);
    for ([observations, statuses, relays], expected) in [
        ([none, none, none], &[Contested, Prepare, StatusType, Relay, Readings][..]),
        ([all.remove_replica(3), all, all], &[Contested, Readings]),
        ([all.remove_replica(0), all, all], &[Contested, Prepare]),
        ([all, none, all], &[Contested, StatusType]),
        ([all, all, none], &[Contested, Relay]),
    ] {
        let mut node = Node::start_voting(0);
        node.observe_slot(1);
        for (senders, readings) in [(&[1, 2][..], b"else"), (&[3], b"more")] {
            let status = encode_status(get_value(1, readings));
            node.receive_message(senders, 1, Body::Status(EPOCH + 1, Status::from_bytes(&status)));
        }
        node.advance_time(EPOCH + 1, 3);
        let stored_votes = StoredVotes { observations, statuses, relays };
        let request = Request { certified: create_checkpoint(0).id, stored_votes, ..Request::default() };
        // The first request has crossed the votes.
        for (hop_count, expected) in [(3, &[][..]), (4, expected)] {
            node.set_time(EPOCH + 1, hop_count);
            node.receive_message(&[3], 1, Body::Fetch(request));
            node.recorder.sent.clear();
            node.replica.answer_requests(3, 1, &mut node.recorder);
            assert_eq!(Vec::from_iter(node.get_sent_messages().map(|message| message.body.get_type())), expected);
        }
    }
}

#[test]
fn a_dissenter_gets_the_readings_once() {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    node.receive_message(&[1], 1, Body::Prepare(0, get_value(1, b"true")));
    node.receive_message(&[3], 1, Body::Prepare(0, get_value(1, b"else")));
    node.apply_rules();
    assert_eq!(get_readings_recipients(&node, 1), [], "one differing observation is no contest");
    for _ in 0..2 {
        node.receive_message(&[3], 1, Body::Contested);
        node.apply_rules();
        assert_eq!(get_readings_recipients(&node, 1), [3]);
    }
}

#[test]
fn a_differing_observer_gets_the_readings_in_each_such_slot() {
    let mut node = Node::start_voting(0);
    for slot in 1..=6 {
        node.observe_slot(slot);
        node.receive_message(&[3], slot, Body::Prepare(0, get_value(slot, if slot <= 4 { b"else" } else { b"true" })));
        node.receive_message(&[3], slot, Body::Contested);
        decide_slot(&mut node, slot);
        let expected: &[usize] = if slot <= 4 { &[3] } else { &[] };
        assert_eq!(get_readings_recipients(&node, slot), expected, "slot={slot}");
    }
}

/// It skipped the period, so it never dissents, and may lack a frame of the decision.
#[test]
fn a_peer_without_an_observation_gets_the_readings_of_a_contested_slot() {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    node.receive_message(&[3], 1, Body::Contested);
    node.apply_rules();
    assert_eq!(get_readings_recipients(&node, 1), []);
    decide_slot(&mut node, 1);
    node.advance_time(EPOCH + 1, 2);
    assert_eq!(get_readings_recipients(&node, 1), [], "the observation of a correct peer may still arrive");
    node.advance_time(EPOCH + 1, 3);
    assert_eq!(get_readings_recipients(&node, 1), [3]);
}

/// A peer that resumes now refuses the frames, and could not adopt the observation.
#[test]
fn a_peer_without_an_observation_gets_outdated_readings() {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    node.receive_message(&[1], 1, Body::Prepare(0, get_value(1, b"true")));
    for (age, expected) in [(FRAME_PERIODS - 1, &[][..]), (FRAME_PERIODS, &[2, 3])] {
        node.advance_time(EPOCH + 1 + age, 0);
        assert_eq!(get_readings_recipients(&node, 1), expected, "age={age}");
    }
}

#[test]
fn a_dissenter_decides_once_the_readings_are_pushed() {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    node.receive_message(&[1, 2, 3], 1, Body::Prepare(0, get_value(1, b"else")));
    node.receive_message(&[1, 2, 3], 1, Body::Commit(0, get_value(1, b"else")));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods, []);
    node.receive_observation(&[1], 1, create_input(EPOCH + 1, b"else"));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods, [EPOCH + 1]);
}

/// A flood of frames so costs no hashing either.
#[test]
fn only_the_first_frame_of_a_source_and_period_is_stored() {
    let mut node = Node::start_voting(0);
    node.receive_frame(EPOCH + 1, b"else");
    node.observe_slot(1);
    assert!(node.has_sent(1, |body| body == Body::Observed(create_input(EPOCH + 1, b"else").compute_digest())));
}

/// The replica is stopped between storing a peer's digests and applying its rules, until the frames are replaced.
#[test]
fn readings_that_no_vote_carried_are_lost_with_the_local_frames() {
    let mut node = Node::start_voting(0);
    node.apply_rules();
    node.receive_frame(EPOCH + 1, b"true");
    node.receive_message(&[1], 1, Body::Prepare(0, get_value(1, b"true")));
    node.set_time(EPOCH + 9, 0);
    node.receive_frame(EPOCH + 9, b"next");
    node.receive_message(&[1, 2, 3], 1, Body::Commit(0, get_value(1, b"true")));
    node.apply_rules();
    assert_eq!(node.recorder.executions, []);
}

#[test]
fn the_readings_of_the_observation_outlast_the_local_frames() {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    (2..=10).for_each(|slot| node.observe_slot(slot));
    assert!(fetch_readings(&mut node, None, b"true"));
}

/// The value may be decided, and only its preparers are known to hold its readings.
#[test]
fn prepared_readings_outlast_the_next_ones_from_their_sender() {
    let (mut node, bytes) = (Node::start_voting(0), encode_status(get_value(1, b"else")));
    node.observe_slot(1);
    node.receive_message(&[3], 1, Body::Readings(create_input(EPOCH + 1, b"else")));
    node.receive_message(&[1, 2, 3], 1, Body::Status(EPOCH + 1, Status::from_bytes(&bytes)));
    node.receive_message(&[1, 2, 3], 1, Body::Relay(EPOCH + 1, [Some(Status::from_bytes(&bytes)); 2]));
    node.advance_time(EPOCH + 1, 3);
    assert_eq!(node.get_prepares(), [get_value(1, b"else")]);
    node.receive_message(&[3], 1, Body::Readings(create_input(EPOCH + 1, b"fake")));
    assert!(fetch_readings(&mut node, Some(get_value(1, b"else")), b"else"));
}

/// Each slot has room for the frames of 3 periods that it has not observed.
#[test]
fn prepared_readings_are_freed_with_their_slot() {
    let mut node = Node::start_voting(0);
    for slot in 1..=5 {
        let (ballot, bytes) = (EPOCH + slot, encode_status(get_value(slot, b"else")));
        node.observe_slot(slot);
        node.receive_message(&[3], slot, Body::Readings(create_input(ballot, b"else")));
        node.receive_message(&[1, 2, 3], slot, Body::Status(ballot, Status::from_bytes(&bytes)));
        node.receive_message(&[1, 2, 3], slot, Body::Relay(ballot, [Some(Status::from_bytes(&bytes)); 2]));
        node.advance_time(ballot, 3);
        node.receive_message(&[1, 2], slot, Body::Decided(get_value(slot, b"else")));
        node.apply_rules();
    }
    assert_eq!(node.get_prepares(), [1, 2, 3, 4, 5].map(|slot| get_value(slot, b"else")));
}

#[test]
fn late_readings_of_the_decided_slot_do_not_replace_those_of_the_open_one() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=1);
    node.observe_slot(2);
    node.receive_message(&[1], 2, Body::Readings(create_input(EPOCH + 2, b"else")));
    node.receive_message(&[1], 1, Body::Readings(create_input(EPOCH + 1, b"late")));
    node.receive_message(&[1, 2], 2, Body::Decided(get_value(2, b"else")));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods, [EPOCH + 1, EPOCH + 2]);
}

#[test]
fn a_fetch_names_the_value_whose_readings_are_missing() {
    let (mut node, value) = (Node::start_voting(0), get_value(1, b"else"));
    node.observe_slot(1);
    node.receive_message(&[1, 2, 3], 1, Body::Commit(0, value));
    node.advance_time(EPOCH + 1, 3);
    assert!(node.has_sent(1, |body| matches!(body, Body::Fetch(request) if request.missing_value == Some(value))));
}

#[test]
fn the_digest_of_another_period_has_no_readings() {
    // In the third period, the frames of the observation have been copied to the slot's own row.
    for period_count in [2, 3] {
        let mut node = Node::start_voting(0);
        (1..=period_count).for_each(|slot| node.observe_slot(slot));
        node.receive_message(&[1, 2, 3], 1, Body::Commit(0, Value { period: EPOCH + 2, ..get_value(1, b"true") }));
        node.apply_rules();
        assert_eq!(node.recorder.executions, [], "period_count={period_count}");
    }
}

#[test]
fn each_slot_keeps_the_readings_of_its_own_observation() {
    let (mut node, input) = (Node::start_voting(0), create_input(EPOCH + 1, b"else"));
    node.receive_message(&[1, 2], 1, Body::Logged(input));
    node.apply_rules();
    node.observe_slot(2);
    // This copies the local frames of the second observation to the row of its slot.
    node.set_time(EPOCH + 4, 0);
    node.receive_message(&[3], 1, Body::Prepare(0, get_value(1, b"true")));
    node.receive_message(&[3], 1, Body::Contested);
    node.apply_rules();
    assert!(node.has_sent(1, |body| body == Body::Readings(input)));
}

/// Otherwise a peer that replaces its readings could make one value run any number of times.
#[test]
fn a_repeated_step_without_readings_keeps_the_result_of_its_first_worker() {
    let (mut node, input) = (Node::start_voting(0), create_input(EPOCH + 1, b"else"));
    let [mut first_job, mut second_job] = [(); 2].map(|()| StepJob::new(&create_settings()));
    node.observe_slot(1);
    node.receive_message(&[1, 2, 3], 1, Body::Prepare(0, input.compute_value()));
    node.receive_message(&[3], 1, Body::Readings(input));
    node.replica.apply_rules(&mut node.recorder);
    assert!(node.replica.claim_step(0, &mut first_job) && first_job.get_arguments().0 == input);
    node.receive_message(&[3], 1, Body::Readings(create_input(EPOCH + 1, b"fake")));
    node.replica.repeat_steps(&[]);
    assert!(!node.replica.claim_step(0, &mut second_job));
    node.replica.complete_step(&mut first_job);
    node.receive_message(&[1, 2], 1, Body::Logged(input));
    node.replica.apply_rules(&mut node.recorder);
    assert_eq!(node.recorder.values, [(0, input.compute_value())]);
}

/// The readings are equal, but a peer that gets them computes another value than the digests name.
#[test]
fn the_digest_of_another_period_is_not_adopted() {
    let mut node = Node::start_voting(0);
    node.receive_message(&[3], 1, Body::Prepare(0, Value { period: EPOCH + 1, ..get_value(0, b"true") }));
    node.receive_observation(&[3], 1, create_input(EPOCH, b"true"));
    node.observe_slot(1);
    assert!(node.has_sent(1, |body| body == Body::Observed(create_input(EPOCH + 1, b"true").compute_digest())));
}

/// A worker would otherwise poll a loop that has no step to claim.
#[test]
fn the_result_of_a_step_whose_repetition_was_deferred_leaves_no_waiting_step() {
    let mut node = Node::start_voting(0);
    let [mut first_job, mut second_job] = [(); 2].map(|()| StepJob::new(&create_settings()));
    let input = create_input(EPOCH + 1, b"else");
    node.observe_slot(1);
    node.receive_message(&[1, 2, 3], 1, Body::Prepare(0, input.compute_value()));
    node.receive_message(&[3], 1, Body::Readings(input));
    node.replica.apply_rules(&mut node.recorder);
    assert!(node.replica.claim_step(0, &mut first_job));
    node.replica.repeat_steps(&[]);
    assert!(node.replica.claim_step(0, &mut second_job));
    node.replica.return_step(0, second_job.candidate_id);
    node.replica.complete_step(&mut first_job);
    assert!(node.replica.get_waiting_loops(Priority::Alternative).is_empty());
}
