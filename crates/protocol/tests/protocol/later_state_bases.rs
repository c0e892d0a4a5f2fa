//! Rule L: the base that a replica names when it proposes a peer's later state. A restarted replica relies on it to
//! keep its certified slots.

use crate::fixture::{COMMAND_READINGS, create_input, decode_message, encode_certificate};
use crate::fixture::{EPOCH, Node, create_checkpoint, create_value, encode_status, get_slot_id};
use quorumloop_protocol::{OpenedCertificate, STALL_PERIODS};
use quorumloop_wire::{Body, Checkpoint, Digest, EpochProposal, History, Period, Report, SlotIndex, Status, ValueTag};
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

/// Replica 0 lags. Replica 1 has committed a command in slot 3, which replica 2 has certified with the liar before its restart.
/// The liar makes replica 1 carry another value, vouches for the result, and proposes it as that of the certified slot.
#[test]
fn a_liar_cannot_make_a_restarted_replica_give_up_a_certified_command() {
    let mut nodes = [Node::start_voting(0), Node::start_voting(1), Node::start_at(2, EPOCH + 4, 0)];
    for slot in 1..=3 {
        let period = EPOCH + slot;
        nodes[..2].iter_mut().for_each(|node| node.set_time(period, 0));
        match slot {
            3 => nodes[1].receive_observation(&[2, 3], slot, create_input(period, COMMAND_READINGS)),
            _ => nodes[1].receive_message(&[2, 3], slot, Body::Logged(create_input(period, b"true"))),
        }
        for node in &mut nodes[..2] {
            node.apply_rules();
            node.receive_frame(period, b"true");
        }
    }
    assert!(nodes[1].has_committed(3));
    let (false_checkpoint, state) = (create_checkpoint(3), 1002_i64.to_le_bytes());
    let certificate =
        encode_certificate(&Checkpoint { state_digest: Digest::compute(&[&state]), ..false_checkpoint }, &state);
    nodes[2].replica.store_certificate(OpenedCertificate::parse(&certificate).unwrap()).unwrap();

    let (mut status, mut checkpoints, value) = (Vec::new(), Vec::new(), create_value(EPOCH + 3, b"true"));
    History { observation: value, commit: Some((EPOCH + 4, value)), ..History::default() }.encode(&mut status);
    false_checkpoint.encode(&mut checkpoints);
    let (state_digest, mut has_lagging_proposal) = (false_checkpoint.state_digest, false);
    for period in EPOCH + 4..EPOCH + 4 * STALL_PERIODS {
        let lie = Report {
            status: Status::from_bytes(&status),
            is_voting: true,
            certified: create_checkpoint(0).id,
            proposal: Some(EpochProposal { base: false_checkpoint.id, state_digest }),
            checkpoints: &checkpoints,
            tags: &[],
            period,
        };
        let sent = nodes.each_mut().map(|node| std::mem::take(&mut node.recorder.sent));
        for (index, node) in nodes.iter_mut().enumerate() {
            node.set_time(period, 2);
            node.receive_message(&[3], 3, Body::Report(lie));
            for sender in (0..3).filter(|&sender| sender != index) {
                for message in sent[sender].iter().map(|(_, bytes)| decode_message(bytes)) {
                    let Body::Report(report) = message.body else { continue };
                    has_lagging_proposal |=
                        sender == 0 && report.proposal.is_some_and(|proposal| proposal.state_digest == state_digest);
                    node.receive_named_message(&[sender], message.slot, message.body);
                }
            }
            node.apply_rules();
        }
        assert!(
            nodes[2].take_unsigned_checkpoint().is_none_or(|signed| signed.state_digest != state_digest),
            "period={period}"
        );
    }
    assert!(has_lagging_proposal, "replica 0 must have computed the state without the command");
}
