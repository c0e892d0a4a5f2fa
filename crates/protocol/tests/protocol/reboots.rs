//! Power losses and boots with wrong clocks, beside a replica whose disk is old, empty, or of an abandoned timeline.

use crate::fixture::{EPOCH, Node, TIMING, create_checkpoint};
use crate::reboot_shard::{Disk, Shard};
use quorumloop_protocol::LINEAGE_LENGTH_MAX;
use quorumloop_wire::{
    Body, CheckpointId, EpochProposal, Period, REPLICA_COUNT, ReplicaSet, Report, SlotId, Status, Time,
};

const SECOND: Time = 1_000_000_000;
const HOUR: Time = 3600 * SECOND;
const RESUMPTION_PERIODS: Period = 250;
const STALE_REPLICA: usize = 3;
const THREAD_COUNT: usize = 8;
const ROUNDS_PER_SEED: usize = 8;

#[track_caller]
fn start_replicas(shard: &mut Shard, indexes: impl IntoIterator<Item = usize>, clock_error: Time) {
    indexes.into_iter().for_each(|index| shard.start_replica(index, clock_error));
    assert!(shard.wait_for_control(RESUMPTION_PERIODS), "the loop has not resumed: {}", shard.description);
}

/// Returns a running shard whose replicas have saved a command.
fn start_shard() -> Shard {
    let mut shard = Shard::default();
    start_replicas(&mut shard, 0..REPLICA_COUNT, 0);
    assert!(shard.dispatch_commands(1));
    shard
}

/// Runs `command_count` commands with clocks that are `lead` ahead. All replicas but `stale_replica` then get empty disks, or those
/// from before that, and start with right clocks.
fn abandon_timeline(shard: &mut Shard, stale_replica: usize, lead: Time, command_count: usize, has_old_disks: bool) {
    let (mut disks, mut version) = Default::default();
    if has_old_disks {
        (disks, version) = (shard.disks.clone(), shard.confirmed_version);
    }
    shard.cut_power(3 * SECOND);
    start_replicas(shard, 0..REPLICA_COUNT, lead);
    assert!(shard.dispatch_commands(command_count));
    shard.run_periods(20);
    shard.cut_power(0);
    disks[stale_replica] = shard.disks[stale_replica].clone();
    (shard.disks, shard.confirmed_version) = (disks, version);
    start_replicas(shard, ReplicaSet::ALL.remove_replica(stale_replica).iter(), 0);
}

/// Boots twice from the same disks with clocks that are behind, so that both epochs get one number. Only `stale_replica` keeps
/// the first, which has `command_count` commands and the higher slot.
fn repeat_epoch_number(shard: &mut Shard, stale_replica: usize, command_count: usize) {
    let (peers, version) = (ReplicaSet::ALL.remove_replica(stale_replica), shard.confirmed_version);
    shard.cut_power(0);
    let (mut disks, booted_at) = (shard.disks.clone(), shard.elapsed);
    start_replicas(shard, 0..REPLICA_COUNT, -HOUR);
    assert!(shard.dispatch_commands(command_count));
    shard.run_periods(150);
    shard.cut_power(0);
    disks[stale_replica] = shard.disks[stale_replica].clone();
    (shard.disks, shard.confirmed_version, shard.elapsed) = (disks, version, booted_at);
    start_replicas(shard, peers.iter(), -HOUR);
    shard.run_periods(2);
    let stale_id = shard.read_saved_id(stale_replica);
    for id in peers.iter().map(|index| shard.read_saved_id(index)) {
        assert!(id.epoch == stale_id.epoch && id < stale_id, "{id:?}, {stale_id:?}: {}", shard.description);
    }
}

#[test]
fn an_abandoned_state_with_the_same_epoch_number_replaces_no_command() {
    for command_count in [0, 1, LINEAGE_LENGTH_MAX + 1] {
        for has_empty_disk in [false, true] {
            let mut shard = start_shard();
            shard.description = format!("command_count={command_count}, has_empty_disk={has_empty_disk}");
            repeat_epoch_number(&mut shard, STALE_REPLICA, command_count);
            assert!(shard.dispatch_commands(1));
            shard.cut_power(SECOND);
            if has_empty_disk {
                shard.disks[1] = Disk::default();
            }
            [0, 1, STALE_REPLICA].into_iter().for_each(|index| shard.start_replica(index, -HOUR));
            assert!(!shard.wait_for_control(2 * RESUMPTION_PERIODS), "{}", shard.description);
            assert_eq!(shard.get_conflicting_peers(0), ReplicaSet::from_replica(STALE_REPLICA));
            start_replicas(&mut shard, [2], -HOUR);
        }
    }
}

#[test]
fn beside_an_abandoned_state_two_replicas_wait_and_three_keep_their_commands() {
    for (lead, outage_duration) in [(SECOND, 0), (SECOND, HOUR), (20 * SECOND, 21 * SECOND), (HOUR, SECOND)] {
        for command_count in [0, 1, LINEAGE_LENGTH_MAX + 1] {
            for has_old_disks in [false, true] {
                let mut shard = start_shard();
                shard.description = format!("{:?}", (lead, outage_duration, command_count, has_old_disks));
                abandon_timeline(&mut shard, STALE_REPLICA, lead, command_count, has_old_disks);
                assert!(shard.dispatch_commands(1));
                shard.cut_power(outage_duration);
                [0, 1, STALE_REPLICA].into_iter().for_each(|index| shard.start_replica(index, 0));
                assert!(!shard.wait_for_control(2 * RESUMPTION_PERIODS), "{}", shard.description);
                assert_eq!(shard.get_conflicting_peers(0), ReplicaSet::from_replica(STALE_REPLICA));
                start_replicas(&mut shard, [2], 0);
            }
        }
    }
}

#[test]
fn a_replica_with_an_empty_disk_is_no_witness_for_an_abandoned_state() {
    let mut shard = start_shard();
    abandon_timeline(&mut shard, STALE_REPLICA, HOUR, 1, false);
    assert!(shard.dispatch_commands(1));
    shard.cut_power(SECOND);
    shard.disks[1] = Disk::default();
    [0, 1, STALE_REPLICA].into_iter().for_each(|index| shard.start_replica(index, 0));
    assert!(!shard.wait_for_control(2 * RESUMPTION_PERIODS));
    start_replicas(&mut shard, [2], 0);
}

#[test]
#[should_panic(expected = "runs a state without a confirmed command")]
fn known_issue_two_disks_of_an_abandoned_timeline_replace_later_commands() {
    let mut shard = start_shard();
    abandon_timeline(&mut shard, STALE_REPLICA, HOUR, 1, false);
    assert!(shard.dispatch_commands(1));
    shard.cut_power(3 * SECOND);
    shard.disks[2] = shard.disks[STALE_REPLICA].clone();
    (0..REPLICA_COUNT).for_each(|index| shard.start_replica(index, 0));
    shard.run_periods(RESUMPTION_PERIODS);
}

#[test]
fn one_current_disk_prevails_over_old_ones_whose_last_command_it_shows() {
    for indexes in [0..REPLICA_COUNT, 1..REPLICA_COUNT] {
        for command_count in [1, LINEAGE_LENGTH_MAX - 1] {
            let mut shard = start_shard();
            let old_disks = shard.disks.clone();
            shard.cut_power(HOUR);
            start_replicas(&mut shard, 0..REPLICA_COUNT, 0);
            assert!(shard.dispatch_commands(command_count));
            shard.run_periods(20);
            shard.cut_power(3 * SECOND);
            shard.disks[..3].clone_from_slice(&old_disks[..3]);
            start_replicas(&mut shard, indexes.clone(), 0);
        }
    }
}

#[test]
fn an_epoch_that_one_replica_has_saved_blocks_no_start_beside_a_silent_replica_or_a_liar() {
    for indexes in [0..REPLICA_COUNT, 1..REPLICA_COUNT] {
        let mut shard = start_shard();
        shard.cut_power(SECOND);
        shard.hung_disks = (0..3).collect();
        start_replicas(&mut shard, 0..REPLICA_COUNT, 0);
        shard.run_periods(20);
        shard.cut_power(SECOND);
        shard.refusing_replicas = ReplicaSet::from_replica(0);
        start_replicas(&mut shard, indexes, 0);
    }
}

#[test]
fn three_replicas_keep_their_steps_beside_an_abandoned_state_with_the_same_commands() {
    let mut shard = start_shard();
    abandon_timeline(&mut shard, STALE_REPLICA, HOUR, 0, true);
    shard.run_periods(520);
    shard.cut_power(3 * SECOND);
    start_replicas(&mut shard, 0..REPLICA_COUNT, 0);
    assert!(shard.count_steps(0) > 500, "step_count={}", shard.count_steps(0));
}

#[test]
fn a_lagging_replica_takes_a_later_epoch_that_continues_the_state_of_another_peer() {
    let mut shard = start_shard();
    shard.hung_disks = ReplicaSet::from_replica(0);
    assert!(shard.dispatch_commands(LINEAGE_LENGTH_MAX));
    shard.cut_power(3 * SECOND);
    shard.hung_disks = (0..3).collect();
    start_replicas(&mut shard, 0..REPLICA_COUNT, 0);
    shard.run_periods(20);
    shard.cut_power(3 * SECOND);
    start_replicas(&mut shard, [0, 2, 3], 0);
}

#[test]
fn without_an_offer_a_replica_follows_to_a_later_epoch_only_if_two_peers_hold_it() {
    let (base, state_digest) = (CheckpointId { epoch: EPOCH + 50, slot: 0 }, create_checkpoint(7).state_digest);
    for (second_id, expected) in [(base, Some(state_digest)), (CheckpointId::default(), None)] {
        let mut node = Node::start_at(0, EPOCH + 100, 0);
        for period in EPOCH + 100..EPOCH + 100 + RESUMPTION_PERIODS {
            node.set_time(period, 0);
            for (peer, certified) in [(1, base), (2, second_id)] {
                let (status, proposal) = (Status::UNKNOWN, Some(EpochProposal { base, state_digest }));
                let report =
                    Report { status, is_voting: false, certified, proposal, checkpoints: &[], tags: &[], period };
                node.receive_named_message(&[peer], SlotId::default(), Body::Report(report));
            }
            node.apply_rules();
        }
        assert_eq!(node.take_unsigned_checkpoint().map(|reset| reset.state_digest), expected);
    }
}

/// One replica is the faulty one throughout. Any replica may start late, or not before the next power loss.
fn run_campaign(seed: u64, has_repeated_epoch: bool) {
    let (mut random, mut shard) = (fastrand::Rng::with_seed(seed), start_shard());
    let draw_command_count = |random: &mut fastrand::Rng| random.choice([0, 1, 1, 3, LINEAGE_LENGTH_MAX]).unwrap();
    let faulty = random.usize(..REPLICA_COUNT);
    shard.description = format!("seed={seed}");
    let (lead, command_count) =
        (random.choice([0, SECOND, 20 * SECOND, HOUR]).unwrap(), draw_command_count(&mut random));
    match has_repeated_epoch {
        true => repeat_epoch_number(&mut shard, faulty, command_count),
        false => abandon_timeline(&mut shard, faulty, lead, command_count, random.bool()),
    }
    let (abandoned_disk, mut old_disk) = (shard.disks[faulty].clone(), Disk::default());
    for round in 0..ROUNDS_PER_SEED {
        shard.description = format!("seed={seed}, round={round}");
        shard.dispatch_commands(draw_command_count(&mut random));
        shard.run_periods(random.i64(0..20));
        shard.cut_power(random.choice([0, SECOND, 21 * SECOND, 2 * HOUR]).unwrap() + random.i64(0..TIMING.period_ns));
        let intact_disk = shard.disks[faulty].clone();
        let disks = [&intact_disk, &old_disk, &Disk::default(), &abandoned_disk, &abandoned_disk];
        shard.disks[faulty] = random.choice(disks).unwrap().clone();
        old_disk = if random.bool() { intact_disk } else { old_disk };
        shard.withholding_replicas = ReplicaSet::from_iter((random.u8(..4) == 0).then_some(faulty));
        shard.refusing_replicas = shard.withholding_replicas.iter().filter(|_| random.bool()).collect();
        let wrong_error = random.choice([-HOUR, -3 * SECOND, SECOND / 2, 30 * SECOND, HOUR]).unwrap();
        let errors = [0, wrong_error, wrong_error + random.i64(0..SECOND)];
        let errors = &errors[random.usize(..2)..random.usize(2..=3)];
        let mut indexes = [0, 1, 2, 3];
        random.shuffle(&mut indexes);
        for index in &indexes[..3] {
            shard.run_periods(random.choice([0, 0, 3, 70]).unwrap());
            shard.start_replica(*index, *random.choice(errors).unwrap());
        }
        let late = indexes[3];
        let delay = if late == faulty { RESUMPTION_PERIODS } else { random.choice([0, 60, 300]).unwrap() };
        let has_resumed = shard.wait_for_control(delay);
        assert!(has_resumed || late != faulty, "3 correct replicas have not resumed: {}", shard.description);
        if !has_resumed || random.bool() {
            start_replicas(&mut shard, [late], *random.choice(errors).unwrap());
        }
    }
}

fn run_campaigns(has_repeated_epoch: bool) {
    let seed_count = std::env::var("REBOOT_SEED_COUNT").map_or(250, |count| count.parse().unwrap());
    std::thread::scope(|scope| {
        for first_seed in 0..THREAD_COUNT {
            let seeds = (first_seed as u64..seed_count).step_by(THREAD_COUNT);
            scope.spawn(move || seeds.for_each(|seed| run_campaign(seed, has_repeated_epoch)));
        }
    });
}

#[test]
fn no_reboot_loses_a_confirmed_command_beside_one_faulty_replica() {
    run_campaigns(false);
}

#[test]
fn no_reboot_loses_a_confirmed_command_after_a_repeated_epoch_number() {
    run_campaigns(true);
}
