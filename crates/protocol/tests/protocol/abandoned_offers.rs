//! Which certificate starts the epoch after a power loss, if one replica alone holds the latest.

use crate::fixture::{
    EPOCH, Node, create_checkpoint, create_clock, create_settings, decode_message, encode_certificate,
};
use quorumloop_protocol::{FenceGuard, OpenedCertificate, SavedTimeline, Timeline, TimelineRole};
use quorumloop_wire::{Body, Checkpoint, CheckpointId, Period, Report, SlotId, Status};

/// Replicas 0 to 2 have saved this slot and its period.
const COMMON_SLOT: i64 = 16;
/// The state of the certificate that only replica 3 holds.
const OFFERED_STATE: i64 = 5;
const LATE_PERIOD: Period = EPOCH + 20_000;
const START_PERIOD: Period = LATE_PERIOD + 1000;

/// Returns the state that replica 0 proposes first after its restart. `peer_ids` has the certified ids of the replicas 1 and 2.
fn find_proposed_state(offered_id: CheckpointId, period: Period, peer_ids: &[CheckpointId]) -> Option<i64> {
    let (common, clock) = (create_checkpoint(COMMON_SLOT), create_clock(START_PERIOD, 0));
    let mut node = Node::start_shard(0..1, 0, clock);
    let mut timeline = Timeline::new(&create_settings(), TimelineRole::Replica(0), clock, 1, 0);
    timeline.restore_saved_timeline(SavedTimeline { period: common.period, ..SavedTimeline::default() }, clock);
    FenceGuard::new(&timeline, clock).set_clock(&timeline, clock, &mut node.replica, &mut node.recorder);
    let saved_bytes = encode_certificate(&common, &COMMON_SLOT.to_le_bytes());
    node.replica.store_certificate(None, OpenedCertificate::parse(&saved_bytes).unwrap()).unwrap();
    let offer = Checkpoint { id: offered_id, period, ..create_checkpoint(OFFERED_STATE) };
    let proposal = (START_PERIOD + 1..START_PERIOD + 100).find_map(|period| {
        node.set_time(period, 0);
        node.receive_certificate(&[3], &encode_certificate(&offer, &OFFERED_STATE.to_le_bytes()));
        for (peer, &certified) in (1..).zip(peer_ids).chain([(3, &offered_id)]) {
            let (status, proposal) = (Status::UNKNOWN, None);
            let report = Report { status, is_voting: false, certified, proposal, checkpoints: &[], tags: &[], period };
            node.receive_named_message(&[peer], SlotId::default(), Body::Report(report));
        }
        node.apply_rules();
        std::mem::take(&mut node.recorder.sent).iter().find_map(|(_, bytes)| match decode_message(bytes).body {
            Body::Report(report) => report.proposal,
            _ => None,
        })
    })?;
    [COMMON_SLOT, OFFERED_STATE]
        .into_iter()
        .find(|&state| create_checkpoint(state).state_digest == proposal.state_digest)
}

#[test]
fn three_replicas_ignore_an_epoch_that_was_ahead_of_their_saved_periods() {
    let common_id = create_checkpoint(COMMON_SLOT).id;
    for slot in [0, 16] {
        let state = find_proposed_state(CheckpointId { epoch: LATE_PERIOD, slot }, LATE_PERIOD + slot, &[common_id; 2]);
        assert_eq!(state, Some(COMMON_SLOT), "slot={slot}");
    }
}

#[test]
fn the_latest_certificate_of_a_single_replica_wins_unless_three_disks_contradict_it() {
    let (common_id, late_id) = (create_checkpoint(COMMON_SLOT).id, CheckpointId { epoch: LATE_PERIOD, slot: 0 });
    let cases: [(_, _, &[_]); _] = [
        // The power failed before the others had saved this `RESET`.
        (CheckpointId { epoch: EPOCH + 800, slot: 0 }, EPOCH + 800, &[common_id; 2]),
        (CheckpointId { epoch: EPOCH, slot: 20_000 }, LATE_PERIOD, &[common_id; 2]),
        (late_id, LATE_PERIOD, &[common_id]),
        (late_id, LATE_PERIOD, &[common_id, CheckpointId::default()]),
        (late_id, LATE_PERIOD, &[common_id, late_id]),
    ];
    for (id, period, peer_ids) in cases {
        assert_eq!(find_proposed_state(id, period, peer_ids), Some(OFFERED_STATE), "id={id:?}, peer_ids={peer_ids:?}");
    }
}
