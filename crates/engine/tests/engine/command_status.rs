//! The time and the epochs that a replica reports with a loop's commands.

use crate::cluster::{Faults, TestCluster};

#[test]
fn the_time_of_a_loop_follows_a_forward_slew_of_all_clocks() {
    let mut cluster = TestCluster::with_loops(1, 0);
    cluster.run_periods(200, &Faults::default());
    // The clocks gain 0.64 s in 8 s.
    for _ in 0..40 {
        cluster.run_periods(100, &Faults { slew_ns: 4_000, ..Faults::default() });
        let lag_ms =
            (cluster.read_wall_time() - cluster.write_certificate().certified.time.get_interval().latest) / 1_000_000;
        assert!((-50..200).contains(&lag_ms), "lag_ms={lag_ms}");
    }
}

#[test]
fn the_saved_epochs_are_those_of_this_process_up_to_that_of_the_disk() {
    let mut cluster = TestCluster::with_loops(1, 0);
    let mut start_epoch = |restarted_replicas: std::ops::Range<_>| {
        restarted_replicas.for_each(|node_id| cluster.restart_node(node_id));
        cluster.run_periods(300, &Faults::default());
        cluster.write_certificate().list_saved_epochs()
    };
    let [first, second, third] = [0..0, 2..4, 0..2].map(&mut start_epoch);
    assert!(first.len() == 1 && second.len() == 2 && second.starts_with(&first), "{first:?}, {second:?}");
    assert!(!third.contains(&first[0]) && third.last() > second.last(), "{second:?}, {third:?}");
}
