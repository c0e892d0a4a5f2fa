//! Nodes that go to another generation while they run.

use crate::cluster::{ACTUATOR, Faults, TIMING, TestCluster};
use quorumloop_engine::{Cluster, ExecutionMode, Record, Shard, Timing};
use std::collections::BTreeMap;

fn edit_cluster(cluster: &Cluster, timing: Timing, edit_shard: impl FnOnce(&mut Shard)) -> Cluster {
    let mut shards = cluster.shards.clone();
    edit_shard(&mut shards[0]);
    let (program, keys) = (cluster.program.clone(), cluster.public_keys.clone());
    Cluster::new(cluster.id, program, timing, ExecutionMode::Eager, 8, shards, keys).unwrap()
}

#[test]
fn a_masked_loop_gets_no_setpoint_and_costs_the_others_no_period() {
    let mut nodes = TestCluster::with_loops(3, 0);
    nodes.allocate_standbys();
    nodes.run_periods(150, &Faults::default());
    nodes.take_records(|_| false);
    let edit_shard =
        |shard: &mut Shard| (shard.masked_loops, shard.renamed_loops) = ([1].into(), [(2, "west".into())].into());
    nodes.cluster = edit_cluster(&nodes.cluster, TIMING, edit_shard).into();
    assert_eq!(
        Vec::from_iter(nodes.cluster.get_sites().get_names().map(|(id, name)| (id, name.name))),
        [(0, "0"), (2, "west")]
    );
    (0..=ACTUATOR).rev().for_each(|node_id| nodes.change_node(node_id));
    let is_disturbance = |record: &Record| {
        matches!(
            record,
            Record::Missed { .. } | Record::Dropped { .. } | Record::Restarted { .. } | Record::Stalled { .. }
        )
    };
    assert!(!nodes.take_records(is_disturbance));

    assert_eq!(nodes.run_periods(50, &Faults::default()).count_total, 0);
    let mut counts = BTreeMap::<_, usize>::new();
    for record in nodes.get_blocks().flatten().map(Result::unwrap) {
        assert!(!is_disturbance(&record), "{record:?}");
        if let Record::Applied { loop_id, .. } = record {
            *counts.entry(loop_id).or_default() += 1;
        }
    }
    assert_eq!(counts, [(0, 50), (2, 50)].into());
}

#[test]
fn only_a_restart_changes_the_timing_or_a_running_shard() {
    let cluster = TestCluster::with_loops(3, 0).cluster;
    let masked = edit_cluster(&cluster, TIMING, |shard| shard.masked_loops = [1].into());
    let cases = [
        (edit_cluster(&masked, Timing::new(4_000_000, 200_000), |_| ()), "the timing changes"),
        (edit_cluster(&masked, TIMING, |shard| shard.replicas.swap(1, 2)), "gets other members"),
        (edit_cluster(&masked, TIMING, |shard| shard.masked_loops.clear()), "gets other loops"),
        (edit_cluster(&masked, TIMING, |shard| shard.generation = 1), "gets other descriptors"),
        (edit_cluster(&masked, TIMING, |shard| shard.id = 1), "takes over loops that have run"),
    ];
    for (next, expected) in cases {
        let cause = masked.find_restart_cause(&next, 0);
        assert!(cause.as_ref().is_some_and(|cause| cause.contains(expected)), "{expected}: {cause:?}");
    }
}
