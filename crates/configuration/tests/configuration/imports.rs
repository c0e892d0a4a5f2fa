//! Loops that move to other replicas through `import/`.

use super::{Deployment, PERIOD};
use quorumloop_configuration::replace_node;

/// Moves site0/2 from replicas 4 to 7 to replicas 0 to 3, after `prepare` has run under the former configuration.
fn move_loop(prepare: impl FnOnce(&Deployment)) -> Deployment {
    let mut deployment = Deployment::new(8, 1, 4);
    prepare(&deployment);
    deployment.edit_configuration("loop_count = 4", "loop_count = 6");
    let refusal = deployment.expect_refusal("replica4", "moves the loops site0/2");
    deployment.carry_over(&refusal, "everything");
    deployment
}

#[test]
fn the_latest_command_wins_among_the_own_file_and_all_imports() {
    for newest_name in ["replica4", "replica5"] {
        let deployment = move_loop(|deployment| deployment.write_file(newest_name, PERIOD + 20, 2.0));
        for (name, own_period, expected) in
            [("replica0", PERIOD + 10, "site0/2 6"), ("replica1", PERIOD + 30, "site0/2 3")]
        {
            deployment.write_file(name, own_period, 1.0);
            ["replica4", "replica5"].into_iter().for_each(|source| _ = deployment.import_file(source, name));
            assert_eq!(deployment.list_commands(name)[2], expected);
        }
    }
}

#[test]
fn the_file_of_a_crashed_replica_needs_a_second_one_or_a_decision() {
    let mut deployment = move_loop(|deployment| deployment.edit_file("replica4", |file| file.stopped_loops.clear()));
    let path = deployment.import_file("replica4", "replica0");
    std::fs::copy(&path, path.with_extension("copy")).unwrap();
    let refusal = deployment.expect_refusal("replica0", "may lack the last command of site0/2");
    deployment.import_file("replica5", "replica0");
    assert_eq!(deployment.list_commands("replica0")[2], "site0/2 300");
    deployment.import_file("replica4", "replica1");
    deployment.carry_over(&refusal, "everything");
    assert_eq!(deployment.list_commands("replica1")[2], "site0/2 300");
}

#[test]
fn a_replica_that_keeps_a_moved_loop_waits_for_the_decision() {
    // site1/0 moves from replicas 4, 5, 6 and 0 to replicas 4, 5, 1 and 2. replica4 holds no other loop.
    let mut deployment = Deployment::new(7, 2, 1);
    let mut table: toml::Table = deployment.configuration.text.parse().unwrap();
    let replicas = table["replica"].as_array_mut().unwrap();
    replicas.pop();
    replicas[..3].rotate_left(1);
    deployment.edit_configuration(&deployment.configuration.text.clone(), &table.to_string());
    deployment.expect_refusal("replica4", "moves the loops site1/0");
}

#[test]
fn an_import_from_hosts_that_left_the_configuration_needs_a_decision() {
    let mut deployment = Deployment::new(4, 1, 1);
    for index in 0..4 {
        replace_node(&deployment.configuration, &format!("replica{index}"), None).unwrap();
        deployment.reread_configuration();
    }
    std::fs::remove_file(deployment.get_file_path("replica0")).unwrap();
    let path = deployment.import_file("replica1", "replica0");
    let refusal = deployment.start_replica("replica0").err().unwrap();
    assert!(refusal.contains("keys that are not in the configuration") && path.exists(), "{refusal}");
    deployment.carry_over(&refusal, "everything");
    let refusal = deployment.start_replica("replica0").err().unwrap();
    assert!(refusal.contains("no 2 other former replicas are in the configuration") && path.exists(), "{refusal}");
    deployment.carry_over(&refusal, "everything");
    for _ in 0..2 {
        assert_eq!(deployment.list_commands("replica0"), ["site0/0 100"]);
    }
}

#[test]
fn an_import_that_stays_in_its_directory_is_applied_once() {
    let deployment = move_loop(|deployment| {
        let certificate = deployment.sign_state(2, 0..2, PERIOD, None);
        deployment.edit_file("replica4", |file| _ = file.certificates.insert(2, certificate));
    });
    deployment.import_file("replica4", "replica0");
    deployment.start_replica("replica0").unwrap();
    let later_certificate = deployment.sign_state(2, 0..2, PERIOD + 99, None);
    deployment.edit_file("replica0", |file| _ = file.certificates.insert(2, later_certificate.clone()));
    for _ in 0..2 {
        deployment.import_file("replica4", "replica0");
        assert!(deployment.start_replica("replica0").unwrap().1.file.certificates[&2] == later_certificate);
    }
}

#[test]
fn an_import_directory_that_cannot_be_listed_is_refused() {
    let deployment = Deployment::new(4, 1, 1);
    std::fs::write(deployment.get_data_directory("replica0").join("import"), "").unwrap();
    std::os::unix::fs::symlink("unmounted", deployment.get_data_directory("replica1").join("import")).unwrap();
    ["replica0", "replica1"].into_iter().for_each(|name| _ = deployment.expect_refusal(name, "cannot import"));
}

#[test]
fn a_single_import_stays_unconfirmed_through_a_restart_until_a_decision() {
    let mut deployment = move_loop(|deployment| deployment.write_file("replica5", PERIOD + 999, 2.0));
    deployment.import_file("replica4", "replica0");
    let [first, second] = [(); 2].map(|()| deployment.start_replica("replica0").unwrap().1.file.unconfirmed_imports);
    assert_eq!(first, second);
    let witnesses = first[&2].list_witnesses(&deployment.configuration.cluster);
    let names = Vec::from_iter(witnesses.iter().map(|&node_id| &*deployment.configuration.get_node(node_id).name));
    assert_eq!(names, ["replica5", "replica6", "replica7"]);
    for _ in 0..2 {
        let times = deployment.start_replica("replica5").unwrap().1.file.former_command_times;
        assert_eq!(times, [("site0/2".into(), (PERIOD + 999) * 2_000_000)].into());
    }
    deployment.carry_over(&format!("carry_over.{}", first[&2].decision_id), "everything");
    assert!(deployment.start_replica("replica0").unwrap().1.file.unconfirmed_imports.is_empty());
}

#[test]
fn an_unconfirmed_import_stays_so_in_a_copy_until_the_file_of_a_second_former_replica_is_imported() {
    let deployment = move_loop(|_| {});
    let import_and_start = |source, target| {
        deployment.import_file(source, target);
        deployment.start_replica(target).unwrap().1.file.unconfirmed_imports
    };
    let unconfirmed = import_and_start("replica4", "replica0");
    assert!(unconfirmed.contains_key(&2));
    assert_eq!(import_and_start("replica0", "replica1"), unconfirmed);
    assert_eq!(import_and_start("replica4", "replica1"), unconfirmed);
    assert!(["replica0", "replica1"].into_iter().all(|target| import_and_start("replica5", target).is_empty()));
}

#[test]
fn a_command_that_the_writers_of_the_imports_have_discarded_does_not_return() {
    let mut deployment = super::remove_loop("nothing");
    let certificate = deployment.sign_state(0, 0..2, PERIOD + 99, None);
    for name in ["replica1", "replica2"] {
        deployment.start_replica(name).unwrap();
        deployment.edit_file(name, |file| _ = file.certificates.insert(0, certificate.clone()));
    }
    // replica0 has missed the change and its reversal.
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    for name in ["replica1", "replica2"] {
        deployment.start_replica(name).unwrap();
        deployment.import_file(name, "replica0");
    }
    assert!(deployment.start_replica("replica0").unwrap().1.file.certificates[&0] == certificate);
}

#[test]
fn the_import_of_a_discarded_state_restores_it() {
    let mut deployment = super::remove_loop("nothing");
    deployment.start_replica("replica0").unwrap();
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    deployment.import_file("replica1", "replica0");
    for _ in 0..2 {
        assert_eq!(deployment.list_commands("replica0"), ["site0/0 100", "site0/1 200"]);
    }
}

#[test]
fn the_backup_of_an_empty_disk_undoes_an_import() {
    let mut deployment = move_loop(|_| {});
    std::fs::remove_file(deployment.get_file_path("replica4")).unwrap();
    deployment.import_file("replica5", "replica4");
    deployment.start_replica("replica4").unwrap();
    deployment.edit_configuration("loop_count = 6", "loop_count = 4");
    deployment.restore_backup("replica4");
    assert_eq!(deployment.list_commands("replica4"), [""; 0]);
}

#[test]
fn a_new_host_takes_the_former_loop_numbers_from_its_imports() {
    let mut deployment = Deployment::new(4, 2, 1);
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    std::fs::remove_file(deployment.get_file_path("replica0")).unwrap();
    deployment.import_file("replica1", "replica0");
    assert_eq!(deployment.start_replica("replica0").unwrap().1.file.former_first_loops, [("site1".into(), 1)].into());
}
