//! Rule L: when a stalled replica signs the state of a peer that is several slots ahead.

use crate::fixture::{EPOCH, Node, create_certificate, create_checkpoint, create_input, create_value};
use crate::fixture::{encode_status, get_slot_id};
use quorumloop_protocol::{DEADLOCK_PERIODS, REPORT_DELAY_PERIODS, REPORT_INTERVAL_PERIODS, STALL_PERIODS};
use quorumloop_wire::{Body, Checkpoint, EpochProposal, Period, Report, SlotIndex, Status, Value, ValueTag};

/// The slots that the peer is ahead.
const LEAD: SlotIndex = 14;
const LAST_PERIOD: Period = EPOCH + STALL_PERIODS + 16;

#[derive(Clone, Default)]
struct Peer {
    head_slot: SlotIndex,
    is_restarted: bool,
    /// Its base slot, and its state. The fixture's state counts the steps.
    proposal: Option<(SlotIndex, i64)>,
    values: Vec<Value>,
}

fn create_values(slots: impl IntoIterator<Item = SlotIndex>) -> Vec<Value> {
    slots.into_iter().map(|slot| create_value(EPOCH + slot, b"true")).collect()
}

fn create_leader() -> Peer {
    Peer { head_slot: LEAD, is_restarted: false, proposal: Some((LEAD, LEAD)), values: create_values(1..=LEAD) }
}

fn create_restarted_peer() -> Peer {
    Peer { is_restarted: true, ..Peer::default() }
}

/// From `first_period` on, replicas 1 and 2 report as `peers` and do not vote, and the source sends "true". Returns the
/// state of the first `RESET` that the replica signs.
fn find_signed_state(node: &mut Node, peers: [Peer; 2], first_period: Period) -> Option<i64> {
    find_state_signed_in(node, peers, first_period..=LAST_PERIOD)
}

fn find_state_signed_in<const PEER_COUNT: usize>(
    node: &mut Node,
    peers: [Peer; PEER_COUNT],
    mut periods: std::ops::RangeInclusive<Period>,
) -> Option<i64> {
    let reset = periods.find_map(|period| {
        node.set_time(period, 2);
        node.receive_frame(period, b"true");
        for (sender, peer) in (1..).zip(&peers) {
            let (status, mut tags) = (encode_status(Value::default()), Vec::new());
            peer.values.iter().for_each(|value| ValueTag::from_value(value).encode(&mut tags));
            let report = Report {
                status: if peer.is_restarted { Status::UNKNOWN } else { Status::from_bytes(&status) },
                is_voting: false,
                certified: create_checkpoint(0).id,
                proposal: peer.proposal.map(|(base, state)| EpochProposal {
                    base: create_checkpoint(base).id,
                    state_digest: create_checkpoint(state).state_digest,
                }),
                checkpoints: &[],
                tags: &tags,
                period,
            };
            node.receive_named_message(&[sender], get_slot_id(peer.head_slot + 1), Body::Report(report));
        }
        node.apply_rules();
        node.take_unsigned_checkpoint().filter(Checkpoint::is_reset)
    })?;
    (0..=2 * LEAD).find(|&state| create_checkpoint(state).state_digest == reset.state_digest)
}

fn find_state_beside(peers: [Peer; 2]) -> Option<i64> {
    find_signed_state(&mut Node::start_voting(0), peers, EPOCH + 1)
}

#[test]
fn a_later_state_is_signed_once_it_is_computed_from_received_frames() {
    assert_eq!(find_state_beside([create_leader(), create_restarted_peer()]), Some(LEAD));
}

/// The replica learns the decision of slot 1 after 30 periods. The peer has gone on either at once, or only then.
#[test]
fn frames_are_retained_after_the_last_decision_and_around_a_late_opening() {
    for slots in [[1, 2, 5], [1, 28, 33]] {
        let mut node = Node::start_voting(0);
        for period in EPOCH + 1..=EPOCH + 50 {
            node.set_time(period, 0);
            node.receive_frame(period, b"true");
            if period == EPOCH + 30 {
                node.receive_decision(1, EPOCH + 1);
            }
            node.apply_rules();
        }
        let leader =
            Peer { head_slot: slots[2], proposal: Some((3, 3)), values: create_values(slots), is_restarted: false };
        assert_eq!(
            find_signed_state(&mut node, [leader, create_restarted_peer()], EPOCH + 51),
            Some(3),
            "slots={slots:?}"
        );
    }
}

#[test]
fn a_later_state_with_a_frame_that_was_not_received_is_not_signed() {
    let mut leader = create_leader();
    leader.values[5] = create_value(EPOCH + 6, b"fake");
    assert_eq!(find_state_beside([leader, create_restarted_peer()]), None);
}

#[test]
fn a_later_state_with_a_future_period_is_not_signed() {
    let mut leader = create_leader();
    leader.values[LEAD as usize - 1] = Value::create_empty(LAST_PERIOD + 1);
    assert_eq!(find_state_beside([leader, create_restarted_peer()]), None);
}

#[test]
fn a_later_state_that_its_tags_do_not_produce_is_not_signed_and_costs_few_steps() {
    let (mut node, leader) = (Node::start_voting(0), Peer { proposal: Some((LEAD, LEAD + 1)), ..create_leader() });
    assert_eq!(find_signed_state(&mut node, [leader, create_restarted_peer()], EPOCH + 1), None);
    let step_count_max = 1 + LEAD * (LAST_PERIOD - EPOCH) / REPORT_INTERVAL_PERIODS;
    assert!(node.step_count as i64 <= step_count_max, "step_count={}", node.step_count);
}

/// The peer could be the only liar, and its slots could replace a decided one.
#[test]
fn a_later_state_is_signed_only_if_another_replica_claims_a_restart() {
    assert_eq!(find_state_beside([create_leader(), Peer::default()]), None);
    assert_eq!(find_state_beside([Peer { is_restarted: true, ..create_leader() }, Peer::default()]), None);
}

/// Such a proposal may lack a commit of this replica, which only rule N may give up.
#[test]
fn a_proposal_that_has_not_decided_the_open_slot_is_no_later_state() {
    let leader = Peer { proposal: Some((0, LEAD)), ..create_leader() };
    assert_eq!(find_state_beside([leader, create_restarted_peer()]), None);
}

/// The peer has installed the certificate of slot 1 without a commit, and the source has not sent this replica that frame.
#[test]
fn the_own_commit_replaces_a_slot_that_the_peer_cannot_name() {
    let mut node = Node::start_voting(0);
    node.receive_observation(&[1, 2, 3], 1, create_input(EPOCH + 1, b"peer"));
    node.apply_rules();
    let leader = Peer { values: create_values(2..=LEAD), ..create_leader() };
    assert_eq!(find_signed_state(&mut node, [leader, create_restarted_peer()], EPOCH + 2), Some(LEAD));
}

#[test]
fn a_report_names_the_slots_and_the_commit_that_a_certificate_has_replaced() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=2);
    node.set_time(EPOCH + 3, 1);
    node.receive_observation(&[1, 2, 3], 3, create_input(EPOCH + 3, b"true"));
    node.apply_rules();
    node.set_time(EPOCH + 4, 1);
    node.receive_certificate(&[1, 2], &create_certificate(3));
    node.apply_rules();
    assert_eq!(node.replica.get_head(0).0.slot, 3);
    find_signed_state(&mut node, [Peer::default(), create_restarted_peer()], EPOCH + 5);
    let mut reports = node.get_sent_messages().filter_map(|message| match message.body {
        Body::Report(report) => Some(Vec::from_iter(ValueTag::decode_tags(report.tags))),
        _ => None,
    });
    assert_eq!(
        reports.find(|tags| !tags.is_empty()),
        Some(create_values(1..=3).iter().map(ValueTag::from_value).collect())
    );
}

/// Replica 3 is silent, replica 2 has restarted, and replica 1 claims a lead that it does not have.
#[test]
fn a_false_lead_does_not_make_a_replica_forget_its_steps() {
    let (mut node, liar) = (Node::start_voting(0), Peer { values: Vec::new(), ..create_leader() });
    node.run_slots(1..=5);
    assert_eq!(find_state_signed_in(&mut node, [liar, create_restarted_peer()], EPOCH + 6..=EPOCH + 300), None);
    assert_eq!(node.replica.get_head(0).0.slot, 5);
}

/// The replica has decided 5 slots. Its two peers have 3 and propose that state, and one of them claims a restart.
fn find_state_in_deadlock(certified_slot: SlotIndex, last_period: Period) -> Option<i64> {
    let (mut node, peer) = (Node::start_voting(0), Peer { head_slot: 3, proposal: Some((3, 3)), ..Peer::default() });
    node.run_slots(1..=5);
    node.receive_certificate(&[1, 2], &create_certificate(certified_slot));
    find_state_signed_in(&mut node, [peer.clone(), Peer { is_restarted: true, ..peer }], EPOCH + 6..=last_period)
}

#[test]
fn a_deadlock_ends_only_after_the_usual_attempts_and_keeps_every_certified_slot() {
    assert_eq!(find_state_in_deadlock(3, EPOCH + REPORT_DELAY_PERIODS + DEADLOCK_PERIODS), None);
    assert_eq!(find_state_in_deadlock(3, EPOCH + 160), Some(3));
    assert_eq!(find_state_in_deadlock(4, EPOCH + 300), None);
}

/// Replica 3 reports once in 32 periods, from a new process. That report has expired in each attempt that leaves out replica 1.
#[test]
fn a_replica_that_keeps_restarting_does_not_prolong_a_deadlock() {
    let (mut node, peer) = (Node::start_voting(0), Peer { head_slot: 3, proposal: Some((3, 3)), ..Peer::default() });
    node.run_slots(1..=5);
    node.receive_certificate(&[1, 2], &create_certificate(3));
    let restarted = Peer { is_restarted: true, ..peer.clone() };
    let state = (EPOCH + 6..=EPOCH + 160).find_map(|period| match period % 32 {
        9 => find_state_signed_in(
            &mut node,
            [&peer, &restarted, &create_restarted_peer()].map(Peer::clone),
            period..=period,
        ),
        _ => find_state_signed_in(&mut node, [&peer, &restarted].map(Peer::clone), period..=period),
    });
    assert_eq!(state, Some(3));
}

/// The replica gets the same messages as after a real restart beside a crash, in which it must resume.
#[test]
#[should_panic(expected = "decided steps were lost without a restart")]
fn stated_limit_a_false_restart_beside_a_lagging_and_a_silent_replica_loses_uncertified_steps() {
    let state = find_state_in_deadlock(3, EPOCH + 300);
    assert!(state.is_none_or(|state| state >= 5), "decided steps were lost without a restart");
}
