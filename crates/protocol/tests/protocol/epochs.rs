//! What a stalled replica signs as the start of a new epoch.

use crate::fixture::{
    EPOCH, Node, TIMING, create_certificate, create_checkpoint, create_clock, create_input, decode_message,
    encode_certificate,
};
use quorumloop_protocol::{Clock, ROTATION_PERIODS, STALL_PERIODS, StepFailure};
use quorumloop_wire::{Body, Checkpoint, EpochProposal, History, Period, Report, Status};
use std::collections::BTreeSet;

/// The first period in which a loop that stalled at the start can have a `RESET`.
const RESET_PERIOD: Period = EPOCH + STALL_PERIODS + 8;

/// One peer's part in a stall of slot 1.
#[derive(Clone, Copy)]
struct Peer {
    index: usize,
    is_restarted: bool,
    /// It has signed a `RESET`, and so is not voting.
    is_fenced: bool,
    /// The slot of a checkpoint that it vouches for.
    vouched_slot: Option<i64>,
    /// The readings that it claims to have committed.
    commit: Option<&'static [u8; 4]>,
    /// The fixture's state counts the steps.
    proposed_state: i64,
    base_slot: i64,
    certified_slot: i64,
    has_proposal: bool,
    /// The periods for which its reports are on their way.
    report_age: Period,
}

const VOTER: Peer = Peer {
    index: 1,
    is_restarted: false,
    is_fenced: false,
    vouched_slot: None,
    commit: None,
    proposed_state: 0,
    base_slot: 0,
    certified_slot: 0,
    has_proposal: true,
    report_age: 0,
};
const RESTARTED: Peer = Peer { index: 2, is_restarted: true, ..VOTER };

fn receive_report(node: &mut Node, peer: Peer, period: Period) {
    let (input, mut bytes) = (peer.commit.map(|readings| create_input(EPOCH + 1, readings)), Vec::new());
    let value = input.map(|input| input.compute_value());
    History { observation: value.unwrap_or_default(), commit: value.map(|value| (0, value)), ..History::default() }
        .encode(&mut bytes);
    let status = if peer.is_restarted { Status::UNKNOWN } else { Status::from_bytes(&bytes) };
    let base = create_checkpoint(peer.base_slot).id;
    let state_digest = create_checkpoint(peer.proposed_state).state_digest;
    let mut checkpoints = Vec::new();
    peer.vouched_slot.inspect(|&slot| create_checkpoint(slot).encode(&mut checkpoints));
    let report = Report {
        status,
        is_voting: !peer.is_restarted && !peer.is_fenced,
        certified: create_checkpoint(peer.certified_slot).id,
        proposal: peer.has_proposal.then_some(EpochProposal { base, state_digest }),
        checkpoints: &checkpoints,
        tags: &[],
        period,
    };
    for body in input.map(Body::Readings).into_iter().chain([Body::Report(report)]) {
        node.receive_message(&[peer.index], 1, body);
    }
}

/// Returns the first `RESET` that the replica signs up to [`RESET_PERIOD`].
fn run_stall(node: &mut Node, peers: &[Peer]) -> Option<Checkpoint> {
    run_stall_until(node, peers, RESET_PERIOD)
}

fn run_stall_until(node: &mut Node, peers: &[Peer], last_period: Period) -> Option<Checkpoint> {
    (EPOCH + 2..=last_period).find_map(|period| {
        node.set_time(period, 0);
        peers.iter().for_each(|&peer| receive_report(node, peer, period - peer.report_age));
        node.apply_rules();
        node.take_unsigned_checkpoint().filter(Checkpoint::is_reset)
    })
}

fn find_signed_state(node: &mut Node, peers: &[Peer]) -> Option<i64> {
    let reset = run_stall(node, peers)?;
    (0..=1).find(|&state| create_checkpoint(state).state_digest == reset.state_digest)
}

/// The new epoch may decide any period after the `RESET`, so the old one must not get this replica's vote for it.
#[test]
fn a_reset_fences_the_old_epoch() {
    let mut node = Node::start_voting(0);
    let reset = run_stall(&mut node, &[VOTER, RESTARTED]).unwrap();
    node.set_time(reset.period + 1, 1);
    (1..=8).for_each(|slot| node.receive_decision(slot, EPOCH + slot));
    node.apply_rules();
    assert_eq!(node.replica.get_head(0).0.slot, 8);
    assert!(!node.has_voted(9));
}

/// The signature stays valid, so a slot that this replica helped to decide afterwards could be lost.
#[test]
fn a_step_back_of_the_clock_lifts_no_fence_of_a_reset() {
    let mut node = Node::start_voting(0);
    let reset = run_stall(&mut node, &[VOTER, RESTARTED]).unwrap();
    (1..=reset.period - EPOCH - 8).for_each(|slot| {
        node.receive_decision(slot, EPOCH + slot);
        node.apply_rules();
    });
    assert_eq!(node.replica.get_head(0).1, reset.period - 8);
    let clock = create_clock(reset.period, 1);
    node.replica.set_clock(Clock { now: clock.now - 12 * TIMING.period_ns, ..clock }, &mut node.recorder);
    assert!(!node.replica.is_voting(0));
}

#[test]
fn a_voter_signs_only_with_a_quorum_that_includes_a_replica_unable_to_vote() {
    assert_eq!(find_signed_state(&mut Node::start_voting(0), &[RESTARTED]), None);
    assert_eq!(find_signed_state(&mut Node::start_voting(0), &[VOTER, Peer { index: 2, ..VOTER }]), None);
    assert_eq!(find_signed_state(&mut Node::start_voting(0), &[VOTER, RESTARTED]), Some(0));
}

/// The others may be too few to resume, and one last decision may have ended the earlier stall.
#[test]
fn half_a_stall_suffices_beside_a_replica_that_has_signed_a_reset() {
    let signer = Peer { index: 2, is_fenced: true, has_proposal: false, ..VOTER };
    for (peer, stall_periods) in [(signer, STALL_PERIODS / 2), (RESTARTED, STALL_PERIODS)] {
        assert_eq!(run_stall(&mut Node::start_voting(0), &[VOTER, peer]).unwrap().period, EPOCH + stall_periods);
    }
}

/// All replicas have restarted. This one signs a state that only replica 2 has offered, which may be false.
#[test]
fn a_replica_vouches_for_its_reset_once_a_second_peer_confirms_the_state() {
    let mut node = Node::start_at(0, EPOCH + 20, 0);
    let (offerer, other) = (Peer { proposed_state: 16, ..RESTARTED }, Peer { index: 1, ..RESTARTED });
    let reset = (EPOCH + 21..EPOCH + 2 * STALL_PERIODS).find_map(|period| {
        node.set_time(period, 0);
        node.receive_certificate(&[2], &create_certificate(16));
        [offerer, other].into_iter().for_each(|peer| receive_report(&mut node, peer, period));
        node.apply_rules();
        node.take_unsigned_checkpoint()
    });
    let reset = reset.expect("the replica signs the offered state");
    for (vouched_slot, expected_epoch) in [(None, EPOCH), (Some(16), reset.period)] {
        receive_report(&mut node, Peer { vouched_slot, ..other }, reset.period);
        node.receive_certificate(&[2], &encode_certificate(&reset, &16_i64.to_le_bytes()));
        node.apply_rules();
        assert_eq!(node.replica.get_head(0).0.epoch, expected_epoch, "vouched_slot={vouched_slot:?}");
    }
}

#[test]
fn a_report_counts_only_within_its_lifetime() {
    for (report_age, expected_state) in [(16, Some(0)), (17, None), (-17, None)] {
        let peers = [VOTER, Peer { report_age, ..RESTARTED }];
        assert_eq!(find_signed_state(&mut Node::start_voting(0), &peers), expected_state, "report_age={report_age}");
    }
}

#[test]
fn a_voter_signs_no_state_without_its_own_commit() {
    for (proposed_state, expected) in [(0, None), (1, Some(1))] {
        let (mut node, input) = (Node::start_voting(0), create_input(EPOCH + 1, b"true"));
        node.receive_observation(&[1, 2, 3], 1, input);
        node.apply_rules();
        let peers = [Peer { proposed_state, ..VOTER }, Peer { proposed_state, ..RESTARTED }];
        assert_eq!(find_signed_state(&mut node, &peers), expected);
    }
}

#[test]
fn a_restarted_replica_whose_carried_step_times_out_signs_what_two_peers_propose() {
    let mut node = Node::start_at(0, EPOCH + 1, 0);
    node.step_failure = Some(StepFailure::Timeout);
    let peer = Peer { commit: Some(b"true"), proposed_state: 1, is_fenced: true, ..VOTER };
    assert_eq!(find_signed_state(&mut node, &[peer, Peer { index: 2, ..peer }]), Some(1));
    assert_eq!(node.step_count, 1);
}

/// The replica has skipped the period, so it has received the frames and has not prepared them.
#[test]
fn the_commit_of_one_peer_is_carried_only_if_the_frames_came_from_the_source() {
    for (commit, expected) in [(b"true", Some(1)), (b"fake", None)] {
        let mut node = Node::start_voting(0);
        node.set_time(EPOCH + 2, 0);
        node.receive_frame(EPOCH + 1, b"true");
        let peers =
            [Peer { commit: Some(commit), proposed_state: 1, ..VOTER }, Peer { proposed_state: 1, ..RESTARTED }];
        assert_eq!(find_signed_state(&mut node, &peers), expected);
    }
}

/// It claims to remember its votes, so rule Y does not apply, and it agrees with no other replica.
const LIAR: Peer = Peer { index: 3, proposed_state: 9, ..VOTER };

/// The source has sent the committed frame only to the two peers.
#[test]
fn a_replica_without_a_commit_follows_two_peers_after_two_rotations() {
    let holder = Peer { commit: Some(b"peer"), proposed_state: 1, ..VOTER };
    let peers = [holder, Peer { proposed_state: 1, ..RESTARTED }, LIAR];
    let reset = run_stall_until(&mut Node::start_voting(0), &peers, EPOCH + 200).expect("the stall ends");
    assert_eq!(reset.state_digest, create_checkpoint(1).state_digest);
    assert!(reset.period >= EPOCH + STALL_PERIODS + 2 * ROTATION_PERIODS, "period={}", reset.period - EPOCH);
}

/// The peer that claims the restart may be the liar, and slot 1 may have been applied.
#[test]
fn a_replica_follows_two_peers_neither_past_its_commit_nor_past_a_decided_slot() {
    for proposed_state in [0, 5] {
        let (mut committed, mut decided) = (Node::start_voting(0), Node::start_voting(0));
        committed.receive_observation(&[1, 2, 3], 1, create_input(EPOCH + 1, b"true"));
        committed.apply_rules();
        decided.run_slots(1..=1);
        let peers = [Peer { proposed_state, ..VOTER }, Peer { proposed_state, ..RESTARTED }, LIAR];
        for node in [&mut committed, &mut decided] {
            assert_eq!(run_stall_until(node, &peers, EPOCH + 300), None, "proposed_state={proposed_state}");
        }
    }
}

/// A correct peer proposes a base beyond its certified slot if the liar has offered it a certificate, which may be false.
#[test]
fn a_replica_follows_two_peers_only_from_a_slot_that_all_three_have_certified() {
    for (certified_slot, base_slot, is_expected) in [(16, 16, true), (0, 16, false), (16, 32, false)] {
        let mut node = Node::start_voting(0);
        node.receive_certificate(&[1, 2], &create_certificate(16));
        let liar = Peer { certified_slot: 16, base_slot: 16, ..RESTARTED };
        let peers = [Peer { certified_slot, base_slot, ..VOTER }, liar].map(|peer| Peer { proposed_state: 5, ..peer });
        let reset = run_stall_until(&mut node, &[peers[0], peers[1], LIAR], EPOCH + 300);
        assert_eq!(reset.is_some(), is_expected, "certified_slot={certified_slot}, base_slot={base_slot}");
    }
}

/// Replicas 0 to 2 exchange only reports, and replica 0 gets none from replica 1, so it alone applies rule Y. The first
/// `commit_count` have committed slot 1. Returns the replicas that sign the state that the liar proposes.
fn list_signers_beside_liar(commit_count: usize, liar: Peer, offer: Option<&[u8]>) -> BTreeSet<usize> {
    let (mut nodes, mut signers) = ([0, 1, 2].map(Node::start_voting), BTreeSet::new());
    for (index, node) in nodes.iter_mut().enumerate().take(commit_count) {
        node.receive_observation(&[1 - index, 2, 3], 1, create_input(EPOCH + 1, b"true"));
        node.apply_rules();
    }
    let state_digest = create_checkpoint(liar.proposed_state).state_digest;
    for period in EPOCH + 2..EPOCH + 300 {
        for (index, node) in nodes.iter_mut().enumerate() {
            node.set_time(period, 0);
            offer.inspect(|bytes| node.receive_certificate(&[liar.index], bytes));
            receive_report(node, liar, period);
            node.apply_rules();
            let checkpoint = node.take_unsigned_checkpoint();
            signers.extend(
                checkpoint.filter(|reset| reset.is_reset() && reset.state_digest == state_digest).map(|_| index),
            );
        }
        for (sender, recipients) in [(0, &[1, 2][..]), (1, &[2]), (2, &[0, 1])] {
            let datagrams = std::mem::take(&mut nodes[sender].recorder.sent);
            let messages = datagrams.iter().map(|(_, bytes)| decode_message(bytes));
            for message in messages.filter(|message| matches!(message.body, Body::Report(_))) {
                for &recipient in recipients {
                    nodes[recipient].receive_named_message(&[sender], message.slot, message.body);
                }
            }
        }
    }
    signers
}

/// The liar holds a false certificate with an earlier liar's signature. It needs 2 signers beside itself.
#[test]
fn no_replica_follows_a_deadlocked_peer_to_a_false_certificate() {
    let checkpoint = Checkpoint { state_digest: create_checkpoint(9).state_digest, ..create_checkpoint(2) };
    let offer = encode_certificate(&checkpoint, &9_i64.to_le_bytes());
    assert_eq!(list_signers_beside_liar(1, Peer { is_restarted: true, ..LIAR }, Some(&offer)), [0].into());
}

#[test]
fn no_replica_follows_a_deadlocked_peer_to_a_certificate_without_a_slot_that_two_have_committed() {
    let liar = Peer { is_restarted: true, proposed_state: 0, ..LIAR };
    assert_eq!(list_signers_beside_liar(2, liar, None), [0].into());
}

#[test]
fn a_replica_that_stops_voting_checkpoints_its_last_slot() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=3);
    node.replica.stop_voting();
    for period in EPOCH + 4..=EPOCH + 9 {
        node.set_time(period, 1);
        node.apply_rules();
    }
    assert!(!node.has_voted(4));
    assert_eq!(node.take_unsigned_checkpoint(), Some(create_checkpoint(3)));
}

/// Peers would send the readings of that value in place of those that the open slot needs.
#[test]
fn a_later_slot_does_not_fetch_the_carried_value() {
    let (mut node, input) = (Node::start_voting(0), create_input(EPOCH + 1, b"true"));
    node.receive_observation(&[1, 2, 3], 1, input);
    node.apply_rules();
    assert_eq!(run_stall(&mut node, &[VOTER, RESTARTED]), None);
    node.receive_decision(1, EPOCH + 1);
    node.receive_decision(2, RESET_PERIOD - 1);
    node.receive_decision(RESET_PERIOD - EPOCH, RESET_PERIOD);
    node.apply_rules();
    let slot = RESET_PERIOD - EPOCH + 1;
    node.advance_time(RESET_PERIOD + 1, 1);
    node.receive_decision(slot, RESET_PERIOD + 1);
    node.apply_rules();
    node.recorder.sent.clear();
    [0, 2, 4, 6].into_iter().for_each(|hop_count| node.advance_time(RESET_PERIOD + 4, hop_count));
    assert!(node.has_sent(slot + 1, |body| matches!(body, Body::Fetch(request) if request.missing_value.is_none())));
}

/// A save confirms the checkpoint's commands, and the earlier process may have signed a `RESET` without them.
#[test]
fn a_restarted_replica_saves_no_checkpoint_from_before_its_restart() {
    let mut node = Node::start_at(0, EPOCH + 20, 0);
    node.replica.save_certificates(|_, _| true);
    node.set_time(EPOCH + 40, 0);
    for (slot, is_expected) in [(16, false), (32, true)] {
        let mut is_saved = false;
        node.receive_certificate(&[1, 2], &create_certificate(slot));
        node.replica.save_certificates(|_, _| !std::mem::replace(&mut is_saved, true));
        assert_eq!(is_saved, is_expected, "slot={slot}");
    }
}

/// Returns whether `node` saves the certificate of `slot` when 2 peers offer it.
fn is_offer_saved(node: &mut Node, slot: i64) -> bool {
    let mut is_saved = false;
    node.replica.save_certificates(|_, _| true);
    node.receive_certificate(&[1, 2], &create_certificate(slot));
    node.replica.save_certificates(|_, _| !std::mem::replace(&mut is_saved, true));
    is_saved
}

/// Slot 16 has a command, which the `RESET` lacks. The liar holds that back until a client has confirmed the command.
#[test]
fn the_signer_of_a_reset_saves_no_checkpoint_that_it_replaces() {
    let mut signer = Node::start_voting(0);
    let reset = run_stall(&mut signer, &[VOTER, RESTARTED]).unwrap();
    assert_eq!(reset.state_digest, create_checkpoint(0).state_digest);
    assert!(!is_offer_saved(&mut signer, 16), "the same process");
    assert!(!is_offer_saved(&mut Node::start_at(0, reset.period, 7), 16), "a restarted process");
    assert!(is_offer_saved(&mut Node::start_voting(0), 16), "a replica that has signed no RESET");
}

/// The host boots with a clock that is behind both the `RESET` and slot 16.
#[test]
fn a_restarted_signer_saves_no_replaced_checkpoint_after_its_timeline_has_moved() {
    let reset = run_stall(&mut Node::start_voting(0), &[VOTER, RESTARTED]).unwrap();
    let (mut node, start) = (Node::start_at(0, EPOCH + 8, 0), create_clock(EPOCH + 8, 0));
    let moved = Clock { now: TIMING.get_tick(reset.period + 1), ..start };
    node.replica.keep_fences(moved, node.replica.get_loops());
    node.replica.set_clock(moved, &mut node.recorder);
    assert!(!is_offer_saved(&mut node, 16));
    assert!(is_offer_saved(&mut node, reset.period + 3 - EPOCH));
}

/// The liar and one other replica confirm its wrong clock, so the timeline does not move.
#[test]
fn a_restarted_replica_saves_no_checkpoint_of_an_unknown_epoch_until_its_timeline_is_verified() {
    let mut node = Node::start_at(0, EPOCH + 8, 0);
    node.replica.fence_unknown_epochs();
    node.set_time(EPOCH + 20, 0);
    assert!(!is_offer_saved(&mut node, 16));
    node.replica.lower_epoch_fence();
    node.set_time(EPOCH + 33, 0);
    assert!(is_offer_saved(&mut node, 32));
}
