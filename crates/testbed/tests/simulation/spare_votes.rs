//! In a shard with several devices, a replica sends a quarter of its votes after its urgent work.

use crate::fixture::*;
use quorumloop_scenario::get_replica_node;
use quorumloop_wire::{Kind, LoopId, Period, SignedBatch, Time};
use std::collections::BTreeMap;

/// Loop `i` is that of device `i`.
const KEYS: &str = "loop_count = 32; device_count = 32; shard_count = 1; worker_count = 1; duration_ms = 40";

/// Returns the arrival times of the replica's votes after their tick, by period and loop.
fn list_arrivals(run: &Run, replica: usize) -> BTreeMap<Period, BTreeMap<LoopId, Time>> {
    let mut arrivals = BTreeMap::<_, BTreeMap<_, _>>::new();
    let datagrams = run.get_datagrams(get_replica_node(replica)).filter(|datagram| datagram.2 == Kind::Outputs);
    for (delivery, .., payload) in datagrams {
        for vote in SignedBatch::parse(payload).unwrap().get_votes().filter(|vote| vote.period >= run.first_period) {
            let time = delivery.arrived_at - (vote.period - run.first_period) * PERIOD_NS;
            arrivals.entry(vote.period).or_default().entry(vote.loop_id).or_insert(time);
        }
    }
    assert!(arrivals.len() >= 19, "{arrivals:?}");
    arrivals
}

#[test]
fn each_device_gets_3_votes_first_and_the_fourth_in_the_same_period() {
    let run = Run::simulate_with_probe(KEYS, NO_FAULT).expect_no_miss();
    for replica in 0..4 {
        for arrivals in list_arrivals(&run, replica).into_values() {
            let (spare, prompt): (Vec<_>, Vec<_>) = arrivals.iter().partition(|(id, _)| **id as usize % 4 == replica);
            let [spare, prompt] = [spare, prompt].map(|votes| Vec::from_iter(votes.into_iter().map(|(_, &time)| time)));
            assert_eq!((spare.len(), prompt.len()), (8, 24));
            // The links' jitter can exchange the last prompt votes and the first spare ones.
            assert!(prompt[..16].iter().max() < spare.iter().min(), "{arrivals:?}");
            assert!(spare.iter().all(|&time| time < PERIOD_NS / 2), "{arrivals:?}");
        }
    }
}

#[test]
fn a_spare_vote_completes_the_quorum_if_two_other_replicas_do_not_reach_the_device() {
    let fault = "kind = 'link', from = ['replica1', 'replica2'], to = ['actuators'], loss = 1.0, at_ms = 10";
    Run::simulate(KEYS, &[fault]).expect_no_miss();
}

#[test]
fn a_worker_that_is_busy_until_the_deadline_sends_its_spare_votes_in_time() {
    let keys = "loop_count = 160; device_count = 160; shard_count = 5; worker_count = 1; duration_ms = 40";
    // The load is past the capacity, so the last shard misses.
    let run = Run::simulate_unchecked(&create_registry(), format_scenario(keys, NO_FAULT), true, |_| ());
    for arrivals in list_arrivals(&run, 0).into_values() {
        assert!(arrivals.range(..32).filter(|&(_, &time)| time < PERIOD_NS).count() == 32, "{arrivals:?}");
    }
}
