//! Device nodes whose configuration differs from the replicas', or whose datagrams are replayed.

use crate::cluster::{ACTUATOR, Faults, SENSORS, TIMING, TestCluster};
use quorumloop_controller::Description;
use quorumloop_engine::{DropReason, Record, Sites, compute_interface_hash};
use std::sync::Arc;

fn start_cluster() -> TestCluster {
    let mut nodes = TestCluster::with_loops(2, 0);
    nodes.run_periods(150, &Faults::default());
    assert!(nodes.take_records(|record| matches!(record, Record::Applied { .. })));
    nodes
}

#[test]
fn a_device_node_with_other_loop_names_is_refused_until_it_restarts_with_the_same() {
    for node_id in [SENSORS, ACTUATOR] {
        let mut nodes = start_cluster();
        let cluster = nodes.cluster.clone();
        nodes.cluster = Arc::new((*cluster).clone().with_sites(Sites::new_numbered([("other", 0..2)])));
        nodes.restart_node(node_id);
        nodes.run_periods(20, &Faults::default());
        assert!(nodes.take_records(|record| matches!(record, Record::Dropped { peer, reason: DropReason::InterfaceDiffers, .. } if *peer == node_id)));
        nodes.run_periods(20, &Faults::default());
        assert_eq!(nodes.take_records(|record| matches!(record, Record::Applied { .. })), node_id == SENSORS);
        nodes.cluster = cluster;
        nodes.restart_node(node_id);
        nodes.run_periods(20, &Faults::default());
        assert!(nodes.take_records(|record| matches!(record, Record::Applied { .. })));
    }
}

#[test]
fn the_interface_hash_covers_the_meaning_of_every_number_in_a_datagram() {
    let description = TestCluster::with_loops(1, 0).cluster.program.get_description().clone();
    let hash = compute_interface_hash("east", 2, 1000, &description);
    for (site_id, first_loop_id, period_ns) in [("west", 2, 1000), ("east", 3, 1000), ("east", 2, 2000)] {
        assert_ne!(compute_interface_hash(site_id, first_loop_id, period_ns, &description), hash);
    }
    let changes: [fn(&mut Description); 5] = [
        |description| description.setpoints.swap(0, 1),
        |description| description.setpoints[0].unit = "W".into(),
        |description| description.channels.swap(0, 1),
        |description| description.channels[0].feedback_setpoint = Some(0),
        |description| description.sources[0].channel_indexes.swap(0, 1),
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let mut changed = description.clone();
        apply_change(&mut changed);
        assert_ne!(compute_interface_hash("east", 2, 1000, &changed), hash, "index={index}");
    }
    assert_eq!(compute_interface_hash("east", 2, 1000, &Description { version: 99, ..description }), hash);
}

#[test]
fn a_replayed_clock_request_costs_no_deadline() {
    let mut nodes = start_cluster();
    for _ in 0..300 * 8 {
        nodes.replay_first_datagrams(ACTUATOR);
        nodes.run_for(TIMING.period_ns / 8, &Faults::default());
    }
    assert!(!nodes.take_records(|record| matches!(record, Record::Missed { .. })));
}

#[test]
fn a_restarted_sensor_node_first_waits_for_the_confirmation_of_its_time() {
    let mut nodes = start_cluster();
    nodes.restart_node(SENSORS);
    nodes.run_periods(3, &Faults { is_lost: |_, recipient| recipient == SENSORS, ..Faults::default() });
    assert!(!nodes.take_records(|record| matches!(record, Record::Frame { recipients, .. } if !recipients.is_empty())));
    nodes.run_periods(20, &Faults::default());
    assert!(nodes.take_records(|record| matches!(record, Record::Frame { recipients, .. } if !recipients.is_empty())));
}
