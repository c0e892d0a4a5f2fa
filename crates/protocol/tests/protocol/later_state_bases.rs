//! Rule L: the base that a replica names when it proposes a peer's later state. A restarted replica relies on it to
//! keep its certified slots.

use crate::fixture::{EPOCH, Node, create_checkpoint, create_value, encode_status, get_slot_id};
use quorumloop_protocol::STALL_PERIODS;
use quorumloop_wire::{Body, Checkpoint, EpochProposal, Period, Report, SlotIndex, Status, ValueTag};
use std::ops::Range;

const LEAD: SlotIndex = 10;
const FALSE_BASE: SlotIndex = 1000;
const FIRST_PERIODS: Range<Period> = EPOCH + 1..EPOCH + STALL_PERIODS + 16;

/// Replica 1 proposes the true state of slot [`LEAD`] with the base `claimed`. Replica 2 has restarted with `certified`. Returns the
/// base slot of the replica's last proposal of that state.
fn find_proposed_base(node: &mut Node, periods: Range<Period>, certified: Checkpoint, claimed: SlotIndex) -> SlotIndex {
    let (status, mut tags, mut checkpoints) = (encode_status(Default::default()), Vec::new(), Vec::new());
    (1..=LEAD).for_each(|slot| ValueTag::from_value(&create_value(EPOCH + slot, b"true")).encode(&mut tags));
    let mut leader_checkpoints = Vec::new();
    create_checkpoint(LEAD).encode(&mut leader_checkpoints);
    certified.encode(&mut checkpoints);
    let state_digest = create_checkpoint(LEAD).state_digest;
    for period in periods {
        node.set_time(period, 2);
        node.receive_frame(period, b"true");
        let restarted = Report {
            status: Status::UNKNOWN,
            is_voting: false,
            certified: certified.id,
            proposal: None,
            checkpoints: &checkpoints,
            tags: &[],
            period,
        };
        let proposal = Some(EpochProposal { base: create_checkpoint(claimed).id, state_digest });
        let (status, checkpoints) = (Status::from_bytes(&status), &leader_checkpoints[..]);
        let leader = Report { status, proposal, checkpoints, tags: &tags, ..restarted };
        node.receive_named_message(&[1], get_slot_id(LEAD + 1), Body::Report(leader));
        node.receive_named_message(&[2], get_slot_id(certified.id.slot + 1), Body::Report(restarted));
        node.apply_rules();
    }
    let proposals = node.get_sent_messages().filter_map(|message| match message.body {
        Body::Report(report) => report.proposal,
        _ => None,
    });
    proposals.filter(|proposal| proposal.state_digest == state_digest).last().unwrap().base.slot
}

#[test]
fn the_base_is_the_last_computed_slot_that_another_peer_vouches_for() {
    let other_state = Checkpoint { state_digest: create_checkpoint(99).state_digest, ..create_checkpoint(6) };
    for (certified, expected_slot) in
        [(create_checkpoint(0), 0), (create_checkpoint(6), 6), (other_state, 0), (create_checkpoint(LEAD + 1), 0)]
    {
        let base_slot = find_proposed_base(&mut Node::start_voting(0), FIRST_PERIODS, certified, FALSE_BASE);
        assert_eq!(base_slot, expected_slot, "certified={certified:?}");
    }
}

#[test]
fn the_base_rises_when_a_peer_reports_a_checkpoint_after_the_state_was_verified() {
    let node = &mut Node::start_voting(0);
    assert_eq!(find_proposed_base(node, FIRST_PERIODS, create_checkpoint(0), FALSE_BASE), 0);
    assert_eq!(
        find_proposed_base(node, FIRST_PERIODS.end..FIRST_PERIODS.end + 16, create_checkpoint(6), FALSE_BASE),
        6
    );
}

/// The proposing peer is correct, and rule N has carried a liar's value into its last slot. The liar vouches for the result.
#[test]
fn the_base_is_at_most_that_of_the_proposing_peer() {
    let node = &mut Node::start_voting(0);
    assert_eq!(find_proposed_base(node, FIRST_PERIODS, create_checkpoint(LEAD), LEAD - 1), LEAD - 1);
}
