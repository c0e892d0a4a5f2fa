//! The plan of a replacement, and the evidence that admits its incoming member.

use crate::deployment::{Deployment, PERIOD};
use quorumloop_configuration::apply::ApplyOptions;
use quorumloop_engine::{Acknowledgement, CertificateOpener, Cluster, JoinEvidence, JoinObstacle, Node, assign_ports};
use quorumloop_node::{CheckpointFile, load_stored_state, write_join_certificates};
use quorumloop_wire::{CheckpointId, NodeId};

/// Shard 0 has the nodes 2 to 5, which are replica0 to replica3. Node 6 replaces node 2.
const OUTGOING: NodeId = 2;
const INCOMING: NodeId = 6;

fn start_replacement(deployment: &Deployment, incoming: NodeId, generation: u32) -> Cluster {
    let mut cluster = Cluster::clone(&deployment.configuration.cluster);
    cluster.shards[0].start_replacement(0, incoming, generation);
    assign_ports(&mut cluster.shards);
    cluster
}

fn create_node(deployment: &Deployment, cluster: &Cluster, node_id: NodeId) -> Node {
    Node::new(cluster.clone().into(), node_id, &deployment.read_secret_key(node_id), 1, 0).unwrap()
}

fn get_acknowledgement(deployment: &Deployment, cluster: &Cluster) -> Acknowledgement {
    create_node(deployment, cluster, 3).find_acknowledgement(0).unwrap()
}

#[test]
fn a_removed_replica_keeps_its_table_and_its_shards_until_the_nodes_have_replaced_it() {
    let mut deployment = Deployment::new(8, 1, 2);
    let former_members = deployment.configuration.cluster.shards[0].replicas.clone();
    ["replica0", "replica1"].into_iter().for_each(|name| _ = deployment.remove_replica(name));
    let declare_loss = |name: &str| ApplyOptions { lost_names: vec![name.into()], ..Default::default() };
    assert!(deployment.apply_file(&declare_loss("replica2")).unwrap_err().contains("delete its table"));
    assert!(deployment.apply_file(&declare_loss("other")).unwrap_err().contains("no shard has a replica of that name"));

    let (output, is_complete) = deployment.apply_as_far_as_possible(&declare_loss("replica1")).unwrap();
    let expected = "  replace replica1 with replica4 in shard 0\n  replace replica0 with replica5 in shard 0\n";
    assert!(!is_complete && output.contains(expected) && output.contains("waits for replica4"), "{output}");
    assert_eq!(deployment.configuration.cluster.shards[0].replicas, former_members);
    let states = ["replica0", "replica1"].map(|name| deployment.configuration.get_node_by_name(name).unwrap().state);
    assert_eq!(states.map(|state| state.unwrap().to_string()), ["leaving", "lost"]);
}

#[test]
fn a_node_acknowledges_only_once_its_former_workers_have_retired() {
    let deployment = &Deployment::new(5, 1, 2);
    let (node, cluster) = (deployment.create_node("replica1"), start_replacement(deployment, INCOMING, 1));
    let successor = node.create_successor(&cluster, &deployment.read_secret_key(3), 1).unwrap();
    let read_report =
        || (successor.find_acknowledgement(0), successor.command_mailbox.read_status(0).unwrap().member_generation);
    assert_eq!(read_report(), (None, 0));
    successor.finish_succession();
    assert_eq!(read_report(), (Some(get_acknowledgement(deployment, &cluster)), 1));
    assert_eq!(cluster.get_fingerprint(0), deployment.configuration.cluster.get_fingerprint(0));
    assert!([OUTGOING, INCOMING].iter().all(|&id| cluster.get_shards_of(id).all(|shard| shard.id != 0)));
}

#[test]
fn a_join_needs_each_acknowledgement_and_a_vouched_certificate_that_is_as_new_as_any() {
    let deployment = &Deployment::new(5, 1, 2);
    let cluster = &start_replacement(deployment, INCOMING, 1);
    let (node, acknowledgement) = (create_node(deployment, cluster, 3), &get_acknowledgement(deployment, cluster));
    // The second needs the outgoing member's signature.
    let [old, new, newest] =
        &[(1..3, 0), (0..2, 16), (1..3, 32)].map(|(signers, age)| deployment.sign_state(0, signers, PERIOD + age));
    for is_outgoing_lost in [false, true] {
        let mut evidence = JoinEvidence::new(cluster, 0, &node.keyring, is_outgoing_lost);
        let mut store_answer = |node_id, acknowledgement, bytes: &Vec<u8>| {
            evidence.store_answer(node_id, acknowledgement, |_| Some(bytes));
            evidence.select_certificates().map(|certificates| certificates[&0].clone())
        };
        let rival = &get_acknowledgement(deployment, &start_replacement(deployment, OUTGOING, 1));
        _ = [(3, acknowledgement), (4, acknowledgement)].map(|(node_id, it)| store_answer(node_id, it, old));
        let awaited = if is_outgoing_lost { vec![5] } else { vec![OUTGOING, 5] };
        assert_eq!(store_answer(5, rival, new), Err(JoinObstacle::Acknowledgements(awaited)));
        if !is_outgoing_lost {
            assert_eq!(store_answer(OUTGOING, acknowledgement, new), Err(JoinObstacle::Acknowledgements(vec![5])));
        }
        for bytes in [new, new, newest] {
            assert_eq!(store_answer(5, acknowledgement, bytes), Err(JoinObstacle::Voucher { loop_id: 0, holder: 5 }));
        }
        assert_eq!(store_answer(3, acknowledgement, new).as_ref(), Ok(new));
    }
}

#[test]
fn the_outgoing_key_counts_in_no_reset_from_a_peer_and_in_nothing_after_the_end() {
    let deployment = &Deployment::new(5, 1, 2);
    let mut cluster = start_replacement(deployment, INCOMING, 1);
    let certificates = [
        deployment.sign_state(0, 0..2, PERIOD),
        deployment.sign_checkpoint(0, 0..3, CheckpointId { epoch: PERIOD, slot: 0 }, PERIOD),
    ];
    let list_results = |node: &Node| {
        certificates.each_ref().map(|bytes| {
            let (mut opener, state) = (CertificateOpener::default(), &mut vec![0; node.cluster.settings.state_size]);
            let is_loaded = opener.open_certificate(node, 0, bytes, state, &mut || true).is_ok();
            (is_loaded, opener.open_offered_certificate(node, 0, bytes, state, &mut || true).is_ok())
        })
    };
    let node = create_node(deployment, &cluster, 3);
    assert_eq!(list_results(&node), [(true, true), (true, false)]);
    node.start_conditions.note_settled(0);
    assert_eq!(list_results(&node), [(false, false); 2]);
    cluster.shards[0].end_replacement();
    assert_eq!(list_results(&create_node(deployment, &cluster, 3)), [(false, false); 2]);
}

#[test]
fn an_incoming_member_restarts_with_the_handed_certificate_and_confirms_nothing_with_it() {
    let deployment = &Deployment::new(5, 1, 2);
    let (mut cluster, directory) =
        (start_replacement(deployment, INCOMING, 7), deployment.get_data_directory("replica4"));
    let certificate = deployment.sign_state(0, 0..2, PERIOD);
    let write_file = |generation| {
        let file = CheckpointFile { generation, certificates: [(0, certificate.clone())].into(), ..Default::default() };
        write_join_certificates(&create_node(deployment, &cluster, INCOMING), 0, &file.encode(&cluster.id), &directory)
    };
    assert!(write_file(7).is_ok() && write_file(6).is_err());
    cluster.shards[0].admit_incoming();
    cluster.generation = 8;
    let mut node = create_node(deployment, &cluster, INCOMING);
    let file = load_stored_state(&mut node, &directory, Default::default()).unwrap().file;
    assert_eq!(file.find_certificate(0), Some(&certificate[..]));
    node.note_saved_certificates(|loop_id| file.find_certificate(loop_id));
    let is_reported = |loop_id| !node.command_mailbox.read_status(loop_id).unwrap().saved_bytes.is_empty();
    assert_eq!([0, 1].map(is_reported), [false, true]);
}
