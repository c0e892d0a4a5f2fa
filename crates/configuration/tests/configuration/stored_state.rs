//! What a replica makes of its checkpoint file, and of its peers' certificates, after the configuration has changed.

use crate::deployment::{Deployment, PERIOD, open_certificate};
use quorumloop_configuration::apply::{ApplyOptions, RevisionOptions};
use quorumloop_configuration::replace_node;
use quorumloop_controller::Retention;
use quorumloop_engine::{DropReason, OpenError};
use quorumloop_node::{AppliedPeriods, CheckpointFile, StateLoss};
use quorumloop_wire::Checkpoint;
use std::fs;

fn create_keep_options(retention: Retention) -> ApplyOptions {
    ApplyOptions {
        revision: RevisionOptions { retention: Some(retention), ..Default::default() },
        ..Default::default()
    }
}

#[test]
fn an_edit_that_would_move_an_id_is_refused_until_it_is_applied() {
    for (old, new, expected) in [
        ("loop_count = 2", "loop_count = 3", "would change the id of loop site1/0 from 2 to 3"),
        ("loop_count = 2", "loops = ['1']", "no longer has loop site0/0"),
        ("name = \"site0\"", "name = \"north\"", "a renamed site needs its former name as `id`"),
    ] {
        let mut deployment = Deployment::new(4, 2, 2);
        deployment.edit_configuration(old, new);
        deployment.expect_refusal("replica0", expected);
    }
    let mut deployment = Deployment::new(8, 1, 4);
    deployment.edit_configuration("loop_count = 4", "loop_count = 6");
    deployment.expect_refusal("replica4", "moves loop site0/2 to other replicas");

    let mut deployment = Deployment::new(9, 1, 4);
    deployment.remove_replica("replica0");
    deployment.expect_refusal("replica1", "run `quorumloop apply`");
}

#[test]
fn a_state_stays_with_its_loop_when_loops_before_it_are_added_and_removed() {
    let mut deployment = Deployment::new(4, 2, 3);
    let removed_certificate = deployment.sign_state(1, 0..4, PERIOD);
    deployment.edit_configuration("loop_count = 3", "loops = ['new', '2', '0']");
    assert!(
        deployment.apply_file(&ApplyOptions::default()).unwrap_err().contains("removes site0/1: pass --allow-removal")
    );
    deployment.apply_file(&ApplyOptions { allows_removal: true, ..Default::default() }).unwrap();
    let expected = ["site0/0 1", "site0/2 3", "site1/0 4", "site1/1 5", "site1/2 6"];
    // The second start reads the file that the first one wrote.
    (0..2).for_each(|_| assert_eq!(deployment.list_markers("replica0"), expected));

    deployment.edit_configuration("'0']", "'0', '1']");
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    let loop_ids = ["site0/new", "site0/1"].map(|name| deployment.configuration.find_loop(name).unwrap());
    assert_eq!((loop_ids, deployment.list_markers("replica1")), ([6, 7], expected.map(String::from).into()));
    // The returned loop has the removed one's name, and so its binding, also as a predecessor.
    deployment.edit_configuration("period_us = 2000", "period_us = 4000");
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    let (node, _) = deployment.start_replica("replica1").unwrap();
    assert_eq!(open_certificate(&node, 7, &removed_certificate), Err(OpenError::Invalid(DropReason::OutOfRange)));
}

#[test]
fn a_renamed_loop_or_site_keeps_its_state() {
    let mut deployment = Deployment::new(4, 1, 2);
    deployment
        .edit_configuration("name = \"site0\"\nloop_count = 2", "name = 'north'\nid = 'site0'\nloops = ['0', 'b']");
    let create_options = |former: &str, name: &str| ApplyOptions {
        revision: RevisionOptions { renames: [(former.into(), name.into())].into(), ..Default::default() },
        ..Default::default()
    };
    for (former, name) in [("site0/1", "0"), ("site0/1", "c"), ("site0/7", "b")] {
        assert!(deployment.apply_file(&create_options(former, name)).unwrap_err().contains("cannot rename"));
    }
    deployment.apply_file(&create_options("site0/1", "b")).unwrap();
    assert_eq!(deployment.list_markers("replica0"), ["site0/0 1", "site0/b 2"]);
    assert_eq!(deployment.configuration.find_loop("north/b").unwrap(), 1);
}

#[test]
fn a_replica_with_an_empty_disk_converts_a_state_as_its_peers_do() {
    let mut deployment = Deployment::new(4, 1, 2);
    let [other_certificate, certificate] = [0, 1].map(|loop_id| deployment.sign_state(loop_id, 0..2, PERIOD));
    deployment.edit_configuration("period_us = 2000", "period_us = 8000");
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    fs::remove_dir_all(deployment.get_data_directory("replica2")).unwrap();
    let [holder, node] = ["replica1", "replica2"].map(|name| deployment.start_replica(name).unwrap().0);
    let (checkpoint, marker) = open_certificate(&node, 1, &certificate).unwrap();
    assert_eq!((checkpoint.period, marker), (PERIOD / 4, 2.0));
    assert_eq!(open_certificate(&holder, 1, &certificate), Ok((checkpoint, marker)));
    assert!(open_certificate(&node, 1, &other_certificate).is_err());
    node.start_conditions.note_settled(1);
    assert!(open_certificate(&node, 1, &certificate).is_err());
}

#[test]
fn apply_refuses_a_controller_that_does_not_convert_the_stored_state() {
    for (retention, expected) in [(Retention::Everything, "site0/0 1"), (Retention::Commands, "site0/0 0")] {
        let mut deployment = Deployment::new(4, 1, 1);
        assert!(deployment.apply_file(&create_keep_options(retention)).unwrap_err().contains("--keep needs another"));
        deployment.edit_configuration("\"droop\"", "\"droop-50hz\"");
        deployment.expect_refusal("replica0", "the controller was \"droop\" version");
        let error = deployment.apply_file(&ApplyOptions::default()).unwrap_err();
        assert!(error.contains("cannot be converted") && error.contains("--keep commands"), "{error}");
        deployment.apply_file(&create_keep_options(retention)).unwrap();
        assert_eq!(deployment.list_markers("replica0"), [expected]);
    }
}

#[test]
fn a_state_outlasts_generations_that_never_ran() {
    let mut deployment = Deployment::new(4, 1, 1);
    deployment.edit_configuration("\"droop\"", "\"droop-50hz\"");
    deployment.apply_file(&create_keep_options(Retention::Nothing)).unwrap();
    assert_eq!(deployment.start_replica("replica0").unwrap().1.started_loops, [].into());
    deployment.edit_configuration("\"droop-50hz\"", "\"droop\"");
    deployment.apply_file(&create_keep_options(Retention::Commands)).unwrap();
    ["replica0", "replica1"].into_iter().for_each(|name| assert_eq!(deployment.list_markers(name), ["site0/0 1"]));
}

#[test]
fn a_state_that_no_descriptor_covers_is_kept_and_its_loop_does_not_start_without_one() {
    let mut deployment = Deployment::new(4, 1, 1);
    // `apply` is told of a controller that the stored state does not have.
    deployment.edit_configuration("\"droop\"", "\"inverter\"");
    let base_path = deployment.configuration.path.with_file_name("former.toml");
    fs::write(&base_path, deployment.read_text()).unwrap();
    deployment.edit_configuration("\"inverter\"", "\"droop-50hz\"");
    deployment
        .apply_file(&ApplyOptions { base_path: Some(base_path), ..create_keep_options(Retention::Nothing) })
        .unwrap();
    let (node, stored) = deployment.start_replica("replica0").unwrap();
    assert!(stored.file.certificates.contains_key(&0) && !node.start_conditions.check_base(&Checkpoint::default()));

    deployment.edit_configuration("\"droop-50hz\"", "\"droop\"");
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    assert_eq!(deployment.list_markers("replica0"), ["site0/0 1"]);
}

#[test]
fn a_replaced_key_counts_until_the_loop_has_a_new_certificate() {
    let mut deployment = Deployment::new(4, 1, 1);
    let [with_2_signers, with_3_signers] = [1..3, 1..4].map(|signers| deployment.sign_state(0, signers, PERIOD));
    replace_node(&deployment.configuration, "replica1", None).unwrap();
    deployment.edit_configuration("", "");
    for name in ["replica0", "replica0", "replica1"] {
        assert_eq!(deployment.list_markers(name), ["site0/0 1"]);
    }
    let (node, _) = deployment.start_replica("replica3").unwrap();
    assert!(open_certificate(&node, 0, &with_2_signers).is_ok());
    node.start_conditions.note_settled(0);
    assert_eq!(open_certificate(&node, 0, &with_2_signers), Err(OpenError::Invalid(DropReason::InvalidSignature)));
    assert!(open_certificate(&node, 0, &with_3_signers).is_ok());

    fs::remove_dir_all(deployment.get_data_directory("replica2")).unwrap();
    assert!(open_certificate(&deployment.start_replica("replica2").unwrap().0, 0, &with_2_signers).is_err());
}

#[test]
fn neither_an_older_configuration_nor_an_older_checkpoint_file_undoes_a_change() {
    let mut deployment = Deployment::new(4, 1, 1);
    let (path, former_configuration) = (deployment.get_file_path("replica0"), deployment.configuration.clone());
    let former_bytes = fs::read(&path).unwrap();
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    deployment.start_replica("replica0").unwrap();
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, former_bytes).unwrap();
    deployment.expect_refusal("replica0", "it is a copy from generation 0");
    fs::write(&path, bytes).unwrap();
    deployment.configuration = former_configuration;
    deployment.expect_refusal("replica0", "has run generation 1 of the configuration, and the file is of generation 0");
}

#[test]
fn a_damaged_file_is_reported_and_kept() {
    let deployment = Deployment::new(4, 1, 2);
    let (path, cluster_id) = (&deployment.get_file_path("replica0"), &deployment.configuration.cluster.id);
    let mut file = CheckpointFile::decode(&fs::read(path).unwrap(), cluster_id).unwrap();
    file.certificates.get_mut(&1).unwrap()[Checkpoint::ENCODED_SIZE + 10] ^= 1;
    fs::write(path, file.encode(cluster_id)).unwrap();
    let (_, stored) = deployment.start_replica("replica0").unwrap();
    assert_eq!((stored.loss, stored.file.certificates.len()), (Some(StateLoss::Invalid(1)), 1));

    fs::write(path, "damaged").unwrap();
    assert_eq!(deployment.start_replica("replica0").unwrap().1.loss, Some(StateLoss::Corrupt));
    let mut entries = fs::read_dir(deployment.get_data_directory("replica0")).unwrap();
    assert!(entries.any(|entry| fs::read(entry.unwrap().path()).unwrap() == b"damaged"));
}

#[test]
fn a_directory_with_imports_of_an_earlier_release_is_refused() {
    let deployment = Deployment::new(4, 1, 1);
    fs::create_dir_all(deployment.get_data_directory("replica0").join("import/replica4")).unwrap();
    deployment.expect_refusal("replica0", "this version imports nothing");
}

#[test]
#[should_panic(expected = "the node would apply periods again")]
fn stated_limit_an_actuator_node_forgets_the_periods_that_it_applied_beside_a_failed_disk_at_a_power_loss() {
    let deployment = Deployment::new(4, 1, 1);
    let (node, directory) = (&mut deployment.create_node("actuator0"), &deployment.get_data_directory("actuator0"));
    fs::create_dir(directory).unwrap();
    let mut file = AppliedPeriods::read_from_directory(node, directory, 0);
    file.save_periods(node, &[PERIOD]).unwrap();
    fs::rename(directory, directory.with_extension("unmounted")).unwrap();
    file.save_periods(node, &[PERIOD + 5000]).unwrap_err();
    fs::rename(directory.with_extension("unmounted"), directory).unwrap();
    AppliedPeriods::read_from_directory(node, directory, (PERIOD + 5001) * 2_000_000);
    assert!(node.saved_timelines[&0].period >= PERIOD + 5000, "the node would apply periods again");
}
