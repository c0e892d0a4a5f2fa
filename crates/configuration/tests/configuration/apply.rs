//! The plans of `apply`, and which file a node runs with.

use crate::deployment::Deployment;
use crate::fixture::create_registry;
use quorumloop_configuration::apply::{ApplyOptions, RevisionOptions};
use quorumloop_configuration::keys::{draw_secret_key, format_public_key};
use quorumloop_configuration::members::Replicas;
use quorumloop_configuration::plan::{AppliedTable, Plan};
use quorumloop_configuration::settings::SettingsFile;
use quorumloop_configuration::{Configuration, NodeKind};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;

fn create_options(revision: RevisionOptions) -> ApplyOptions {
    ApplyOptions { revision, allows_removal: true, ..Default::default() }
}

fn format_node(header: &str, name: &str, deployment: &Deployment, port: usize) -> String {
    let (host, key) = (&deployment.configuration.nodes[0].address.host, draw_secret_key().unwrap().derive_public_key());
    format!("\n{header}\nname = \"{name}\"\naddress = '{host}:{port}'\npublic_key = '{}'\n", format_public_key(&key))
}

fn read_for_node(deployment: &Deployment, name: &str) -> Result<Configuration, String> {
    let result = Configuration::read_file_for_node(&deployment.configuration.path, &create_registry(), name, None);
    result.map_err(|error| format!("{error:#}"))
}

fn store_file(deployment: &Deployment, name: &str) {
    let file = deployment.configuration.create_applied_file().unwrap();
    file.write_to_directory(&deployment.get_data_directory(name)).unwrap();
}

#[test]
fn a_change_of_one_site_leaves_the_shards_ports_and_links_of_the_others_as_they_are() {
    let mut deployment = Deployment::new(4, 3, 3);
    let former = deployment.configuration.clone();
    deployment.edit_configuration("loop_count = 3", "loops = ['0', '2', '3']");
    let node_tables = format_node("[[site.sensor]]", "s", &deployment, 9000)
        + &format_node("[site.actuator]", "t", &deployment, 9100);
    deployment
        .edit_configuration("[[site]]", &format!("[[site]]\nname = 'first'\nloop_count = 1{node_tables}[[site]]"));
    let plan = deployment.apply_file(&ApplyOptions { is_dry_run: true, ..Default::default() }).unwrap();
    for expected in
        ["add loops, without a command: first/0, site0/3", "trips: site0/1", "start shard 4 with site0/3", "dry run"]
    {
        assert!(plan.contains(expected), "{plan}");
    }
    deployment.apply_file(&create_options(Default::default())).unwrap();
    let cluster = &deployment.configuration.cluster;
    let shards = Vec::from_iter(cluster.shards.iter().map(|shard| (shard.id, shard.loops.clone(), shard.generation)));
    assert_eq!(shards, [(0, 0..3, 0), (1, 3..6, 0), (2, 6..9, 0), (3, 9..10, 1), (4, 10..11, 1)]);
    assert!(former.nodes.iter().all(|node| former.cluster.find_restart_cause(cluster, node.id).is_none()));
    assert_eq!(cluster.shards[0].masked_loops, [1].into());

    deployment.apply_file(&create_options(RevisionOptions { merges_shards: true, ..Default::default() })).unwrap();
    let cluster = &deployment.configuration.cluster;
    let shards = Vec::from_iter(cluster.shards.iter().map(|shard| (shard.id, shard.loops.clone(), shard.generation)));
    assert_eq!(shards, [(0, 0..1, 2), (5, 2..3, 2), (1, 3..6, 0), (2, 6..9, 0), (3, 9..10, 1), (4, 10..11, 1)]);
    for shard in &former.cluster.shards[1..] {
        assert_eq!(
            (cluster.get_shard(shard.id), cluster.get_fingerprint(shard.id)),
            (shard, former.cluster.get_fingerprint(shard.id))
        );
        let link = [shard.replicas[0], shard.devices[0].actuator];
        assert_eq!(cluster.find_interface_hash(shard, link), former.cluster.find_interface_hash(shard, link));
    }
    assert_ne!(cluster.get_fingerprint(0), former.cluster.get_fingerprint(0));
    assert_eq!(deployment.configuration.nodes[..former.nodes.len()], former.nodes);
}

#[test]
fn a_repeated_apply_plans_nothing_and_keeps_the_operators_text() {
    let mut deployment = Deployment::new(4, 1, 1);
    deployment.edit_configuration("loop_count = 1", "loop_count = 2 # two");
    let source = deployment.read_text();
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    let text = deployment.read_text();
    assert!(deployment.apply_file(&ApplyOptions::default()).unwrap().contains("has not changed since generation 1"));
    assert!(deployment.read_text() == text && text.starts_with(&source));

    deployment.write_text(&format!("{text}\n[ride_through] # last\n"));
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    let text = deployment.read_text();
    assert!(text.contains("[ride_through] # last") && text.matches("Never edit it").count() == 1, "{text}");
    assert_eq!(deployment.configuration.cluster.generation, 2);
}

#[test]
fn a_node_runs_only_signed_descriptors_that_fit_the_file_and_no_older_ones() {
    let mut deployment = Deployment::new(4, 1, 1);
    let initial_text = deployment.read_text();
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    let text = deployment.read_text();
    let operator_key = format_public_key(&deployment.configuration.operator_public_key);
    let other_key = format_public_key(&draw_secret_key().unwrap().derive_public_key());
    for (old, new, expected) in [
        ("loop_count = 2", "loop_count = 3", "differs from generation 1 in the loops or nodes of site site0"),
        ("period_us = 2000", "period_us = 4000", "differs from generation 1 in period_us"),
        ("controller = \"droop\"", "controller = 'inverter'", "differs from generation 1 in the controller"),
        ("name = \"replica3\"", "name = 'other'", "the file lacks node replica3"),
        ("\"generation\":1,\"source", "\"generation\":2,\"source", "is not signed"),
        ("\"replicas\":[2,3,4,5]", "\"replicas\":[3,2,4,5]", "is damaged"),
    ] {
        assert!(text.contains(old), "{old}: {text}");
        deployment.write_text(&text.replacen(old, new, 1));
        let error = read_for_node(&deployment, "replica0").unwrap_err();
        assert!(error.contains(expected) && !error.contains('\n'), "{error}");
    }
    // Only a node that has stored the key which has signed the table takes it together with another key.
    deployment.write_text(&text.replacen(&operator_key, &other_key, 1));
    assert!(read_for_node(&deployment, "sensor0").unwrap_err().contains("is not signed"));
    assert_eq!(read_for_node(&deployment, "replica0").unwrap().cluster.generation, 1);
    // An operator can command the applied loops while editing.
    deployment.write_text(&text.replacen("loop_count = 2", "loop_count = 1", 1));
    assert_eq!(deployment.configuration.find_loop("site0/1").unwrap(), 1);

    deployment.write_text(&text);
    store_file(&deployment, "replica0");
    deployment.write_text(&text.replacen(&operator_key, &other_key, 1));
    assert_eq!(read_for_node(&deployment, "replica0").unwrap().cluster.generation, 1);
    deployment.write_text(&initial_text);
    assert_eq!(read_for_node(&deployment, "replica0").unwrap().text, text);
}

#[test]
fn a_device_node_refuses_an_unapplied_edit_that_gives_an_id_to_another_loop() {
    let mut deployment = Deployment::new(4, 1, 2);
    store_file(&deployment, "actuator0");
    deployment.edit_configuration("loop_count = 2", "loop_count = 3");
    read_for_node(&deployment, "actuator0").unwrap();
    deployment.edit_configuration("loop_count = 3", "loops = ['1']");
    assert!(
        read_for_node(&deployment, "actuator0").unwrap_err().contains("gives loop site0/1 the id 0, which site0/0 had")
    );
    deployment.apply_file(&create_options(Default::default())).unwrap();
    assert_eq!(Vec::from_iter(read_for_node(&deployment, "actuator0").unwrap().get_loops()), [1]);
}

#[test]
fn of_two_changes_to_one_generation_the_second_is_refused() {
    let mut deployment = Deployment::new(4, 1, 1);
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    let base_text = deployment.read_text();
    deployment.edit_configuration("loop_count = 1", "loops = ['0', 'a']");
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    store_file(&deployment, "replica2");
    deployment.write_text(&base_text.replacen("loop_count = 1", "loops = ['0', 'b']", 1));
    let error = deployment.apply_file(&ApplyOptions::default()).unwrap_err();
    assert!(error.contains("replica2 has generation 2 from another `apply`"), "{error}");
    deployment.apply_file(&ApplyOptions { supersedes: true, ..create_options(Default::default()) }).unwrap();
    assert_eq!(
        (deployment.configuration.cluster.generation, deployment.configuration.find_loop("site0/b").unwrap()),
        (3, 2)
    );
}

#[test]
fn a_first_apply_needs_two_replicas_that_agree_or_the_former_file() {
    let mut deployment = Deployment::new(4, 2, 1);
    let base_path = deployment.configuration.path.with_file_name("former.toml");
    fs::write(&base_path, deployment.read_text()).unwrap();
    (1..4).for_each(|index| fs::remove_dir_all(deployment.get_data_directory(&format!("replica{index}"))).unwrap());
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    assert!(deployment.apply_file(&ApplyOptions::default()).unwrap_err().contains("no 2 replicas report"));
    deployment.apply_file(&ApplyOptions { base_path: Some(base_path), ..Default::default() }).unwrap();
    assert_eq!(deployment.list_markers("replica0"), ["site0/0 1", "site1/0 2"]);
}

#[test]
fn a_later_apply_needs_the_generation_of_a_node() {
    let mut deployment = Deployment::new(4, 1, 1);
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    let outdated_text = deployment.read_text();
    deployment.edit_configuration("loop_count = 1", "loops = ['0', 'a']");
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    let base_path = deployment.configuration.path.with_file_name("applied.toml");
    fs::write(&base_path, deployment.read_text()).unwrap();
    fs::remove_dir_all(&deployment.configuration.data_directory).unwrap();

    deployment.write_text(&outdated_text.replacen("loop_count = 1", "loops = ['0', 'b', 'a']", 1));
    assert!(deployment.apply_file(&ApplyOptions::default()).unwrap_err().contains("no node reports its generation"));
    deployment.apply_file(&ApplyOptions { base_path: Some(base_path), ..Default::default() }).unwrap();
    assert_eq!(["site0/a", "site0/b"].map(|name| deployment.configuration.find_loop(name).unwrap()), [1, 2]);
}

#[test]
fn an_apply_with_a_rename_and_a_former_file_can_be_repeated() {
    let mut deployment = Deployment::new(4, 1, 1);
    let base_path = deployment.configuration.path.with_file_name("former.toml");
    fs::write(&base_path, deployment.read_text()).unwrap();
    deployment.edit_configuration("loop_count = 1", "loops = ['0', 'a']");
    let create_rename = |name: &str| ApplyOptions {
        revision: RevisionOptions { renames: [("site0/0".into(), name.into())].into(), ..Default::default() },
        base_path: Some(base_path.clone()),
        ..Default::default()
    };
    deployment.apply_file(&create_rename("a")).unwrap();
    store_file(&deployment, "replica0");
    assert!(deployment.apply_file(&create_rename("a")).unwrap().contains("has not changed since generation 1"));
    assert!(deployment.apply_file(&create_rename("b")).unwrap_err().contains("cannot rename site0/0"));
}

#[test]
fn no_device_node_gets_the_loops_of_another_site() {
    let mut deployment = Deployment::new(4, 2, 1);
    let text = deployment.read_text();
    deployment.write_text(&text.replace("\"site0\"", "'site1'").replace("\"site1\"", "'site0'"));
    let error = deployment.apply_file(&create_options(Default::default())).unwrap_err();
    assert!(error.contains("sensor0 would move from site site0 to site site1"), "{error}");

    // The loops of a new site have no command.
    deployment.write_text(&text.replace("\"site0\"", "'site2'"));
    deployment.apply_file(&create_options(Default::default())).unwrap();
}

#[test]
fn a_parameter_that_only_the_replicas_files_have_is_not_replaced() {
    let mut deployment = Deployment::new(4, 1, 1);
    deployment.apply_file(&ApplyOptions::default()).unwrap();
    let text = deployment.read_text();
    deployment.edit_configuration("loop_count = 1", "loop_count = 1\nparameters.rated_power_kw = 1000");
    (0..4).for_each(|index| store_file(&deployment, &format!("replica{index}")));
    let [running, configured] = [&deployment.read_text(), &text]
        .map(|text| SettingsFile::parse_text(text).unwrap().list_settings(&deployment.configuration.nodes[0]));
    assert_eq!(Vec::from_iter(running.list_differences(&configured).iter().map(|it| it.name)), ["set of parameters"]);

    deployment.write_text(&text.replacen("loop_count = 1", "loop_count = 2", 1));
    let error = deployment.apply_file(&ApplyOptions::default()).unwrap_err();
    assert!(error.contains("rated_power_kw of site0/0 is 1000 there and unset here"), "{error}");
    let plan =
        deployment.apply_file(&ApplyOptions { is_dry_run: true, supersedes: true, ..Default::default() }).unwrap();
    let lines = Vec::from_iter(plan.lines().filter(|line| line.starts_with("  change")));
    assert_eq!(lines, ["  change site site0: parameters.rated_power_kw from 1000 to unset"]);

    // Once an `apply` has signed the value, the next may change it.
    for value in [1000, 2000] {
        deployment
            .edit_configuration("loop_count = 2", &format!("loop_count = 2\nparameters.rated_power_kw = {value} #"));
        deployment.write_text(&deployment.read_text().replace("#\nparameters.rated_power_kw = 1000", "#"));
        deployment.apply_file(&ApplyOptions::default()).unwrap();
        (0..4).for_each(|index| store_file(&deployment, &format!("replica{index}")));
    }
}

#[test]
fn a_first_apply_does_not_replace_the_parameters_of_the_replicas() {
    let mut deployment = Deployment::new(4, 1, 1);
    let text = deployment.read_text();
    deployment.edit_configuration("loop_count = 1", "loop_count = 1\nparameters.rated_power_kw = 1000");
    store_file(&deployment, "replica0");
    let edited_text = deployment.read_text();
    let dry_run = &ApplyOptions { is_dry_run: true, ..Default::default() };
    deployment.write_text(&text);
    deployment.apply_file(dry_run).expect("one replica may be faulty");
    deployment.write_text(&edited_text);
    store_file(&deployment, "replica1");
    deployment.write_text(&text);
    assert!(deployment.apply_file(dry_run).unwrap_err().contains("parameters that no `apply` has signed"));
}

#[test]
fn only_the_successor_of_a_removed_loop_starts_in_a_trip() {
    let mut deployment = Deployment::new(4, 1, 3);
    let mut apply_edit = |old: &str, new: &str, renames: &[(&str, &str)]| {
        deployment.edit_configuration(old, new);
        let renames = renames.iter().map(|&(old, new)| (old.into(), new.into())).collect();
        deployment.apply_file(&create_options(RevisionOptions { renames, ..Default::default() }))?;
        let cluster = &deployment.configuration.cluster;
        let is_tripped = |&loop_id: &u32| {
            let state = &mut vec![0; cluster.settings.state_size];
            cluster.program.write_initial_state(loop_id, state);
            cluster.program.get_command_state(state).is_tripped
        };
        let names = cluster.get_loops().filter(is_tripped).map(|id| cluster.get_loop_name(id).to_string());
        Ok::<_, String>(Vec::from_iter(names))
    };
    assert_eq!(apply_edit("loop_count = 3", "loops = ['0']", &[]).unwrap(), [""; 0]);
    assert_eq!(apply_edit("['0']", "['0', 'a']", &[]).unwrap(), [""; 0]);
    assert_eq!(apply_edit("'a']", "'a', '1', 'b']", &[]).unwrap(), ["site0/1"]);
    let error = apply_edit("'b']", "'2']", &[("site0/b", "2")]).unwrap_err();
    assert!(error.contains("site0/2 is the name of a removed loop"), "{error}");
    assert_eq!(apply_edit("'2']", "'2'] ", &[]).unwrap(), ["site0/1", "site0/2"]);
    assert_eq!(apply_edit("name = \"site0\"", "name = 'other'", &[]).unwrap().len(), 4);
}

/// Panics if two shards have the same port offset on one node.
#[track_caller]
fn assert_unique_ports(configuration: &Configuration, seed: u64) {
    let mut ports = BTreeSet::new();
    for shard in &configuration.cluster.shards {
        assert!(shard.get_nodes().all(|id| ports.insert((id, shard.port_offsets[&id]))), "seed={seed}");
    }
}

/// Signs the generations of each pending replacement as `apply` does on running nodes, and checks the ids and the ports
/// of each. Returns the number of replacements.
fn complete_replacements(deployment: &mut Deployment, seed: u64) -> usize {
    let (former, mut replacement_count) = (deployment.configuration.clone(), 0);
    let staying_ids = former.nodes.iter().filter(|node| node.kind == NodeKind::Replica).map(|node| node.id).collect();
    let (replicas, operator_key) =
        (Replicas { staying_ids, lost_ids: BTreeSet::new() }, deployment.read_operator_key());
    let list_ids = |configuration: &Configuration| {
        let loop_ids = configuration.get_loops().map(|id| (id, configuration.get_loop_name(id).to_string()));
        let shard_ids = configuration.cluster.shards.iter().map(|shard| (shard.id, shard.loops.clone()));
        (Vec::from_iter(loop_ids), Vec::from_iter(shard_ids), configuration.plan.node_ids.clone())
    };
    loop {
        let previous = deployment.configuration.clone();
        let mut plan = Plan { generation: previous.plan.generation + 1, ..Plan::clone(&previous.plan) };
        if plan.has_replacement() {
            for shard in plan.descriptors.iter_mut().map(|descriptor| &mut descriptor.shard) {
                match shard.replacement {
                    Some(replacement) if replacement.is_admitted => shard.end_replacement(),
                    Some(_) => shard.admit_incoming(),
                    None => {}
                }
            }
        } else {
            let moves = replicas.plan_moves(&plan);
            if moves.is_empty() {
                return replacement_count;
            }
            replacement_count += moves.len();
            plan.start_replacements(&moves);
            for descriptor in plan.descriptors.iter_mut().filter(|it| it.shard.replacement.is_some()) {
                (descriptor.predecessors, descriptor.start_states) = Default::default();
            }
        }
        plan.is_rebalancing &= !replicas.list_rounds(&plan).is_empty();
        let table = AppliedTable::new(&plan, &former.cluster.id, Some(&operator_key)).unwrap();
        deployment.write_text(&table.insert_into(&deployment.read_text()).unwrap());

        let configuration = &read_for_node(deployment, "actuator0").unwrap();
        assert_eq!(configuration.plan.generation, plan.generation, "seed={seed}");
        assert_eq!(list_ids(configuration), list_ids(&former), "seed={seed}");
        assert_unique_ports(configuration, seed);
        for (shard, previous_shard) in configuration.cluster.shards.iter().zip(&previous.cluster.shards) {
            assert!(
                shard.replicas.iter().filter(|id| previous_shard.replicas.contains(id)).count() >= 3,
                "seed={seed}"
            );
            for node_id in shard.get_nodes().filter(|&id| previous_shard.get_nodes().any(|other_id| other_id == id)) {
                assert_eq!(shard.port_offsets[&node_id], previous_shard.port_offsets[&node_id], "seed={seed}");
            }
        }
    }
}

#[test]
fn random_changes_keep_every_id_and_state_and_reuse_no_id() {
    let mut replacement_count = 0;
    for (seed, replaces_members) in (0..8).map(|seed| (seed, false)).chain((0..3).map(|seed| (seed, true))) {
        let (random, mut deployment) = (&mut fastrand::Rng::with_seed(seed), Deployment::new(5, 3, 6));
        let mut loops: [_; 3] = std::array::from_fn(|_| BTreeSet::from_iter(0..6));
        let initial = deployment.configuration.clone();
        let (mut used_loop_ids, mut used_shard_ids) = (BTreeSet::new(), BTreeSet::new());
        for step in 0..12 {
            let former = deployment.configuration.clone();
            used_loop_ids.extend(former.get_loops());
            used_shard_ids.extend(former.cluster.shards.iter().map(|shard| shard.id));
            let (mut root, site_index): (toml::Table, _) = (deployment.read_text().parse().unwrap(), random.usize(..3));
            let number = random.u32(1..10);
            _ = loops[site_index].remove(&number) || loops[site_index].insert(number);
            root.insert("sites_per_shard".into(), random.i64(1..4).into());
            let site = root["site"][site_index].as_table_mut().unwrap();
            site.remove("loop_count");
            site.insert("loops".into(), Vec::from_iter(loops[site_index].iter().map(u32::to_string)).into());
            site.insert("shard_size".into(), random.i64(1..12).into());
            let is_replica_added = random.u8(..4) == 0;
            let replica = format_node("[[replica]]", &format!("added{step}"), &deployment, 20_000 + 100 * step);
            deployment.write_text(&(root.to_string() + if is_replica_added { &replica } else { "" }));
            let revision =
                RevisionOptions { merges_shards: random.bool(), rebalances: random.bool(), ..Default::default() };
            deployment.apply_as_far_as_possible(&create_options(revision)).unwrap();

            let configuration = &read_for_node(&deployment, "actuator0").unwrap();
            let former_ids =
                BTreeMap::from_iter(former.get_loops().map(|id| (former.get_loop_name(id).to_string(), id)));
            for loop_id in configuration.get_loops() {
                let former_id = former_ids.get(&configuration.get_loop_name(loop_id).to_string());
                assert!(former_id.map_or(!used_loop_ids.contains(&loop_id), |&id| id == loop_id), "seed={seed}");
                let replicas = &configuration.cluster.find_shard(loop_id).unwrap().replicas;
                assert!(
                    former
                        .cluster
                        .find_shard(loop_id)
                        .is_none_or(|it| it.replicas.iter().all(|id| replicas.contains(id)))
                );
            }
            assert_unique_ports(configuration, seed);
            for shard in &configuration.cluster.shards {
                assert!(former.cluster.find_shard_index(shard.id).is_some() || !used_shard_ids.contains(&shard.id));
            }
            if replaces_members {
                replacement_count += complete_replacements(&mut deployment, seed);
            }
        }
        if replaces_members {
            // Only running nodes transfer the states to an incoming member.
            continue;
        }
        let mut holder_counts = BTreeMap::<_, usize>::new();
        for index in 0..5 {
            let markers = deployment.list_markers(&format!("replica{index}"));
            markers.into_iter().for_each(|marker| *holder_counts.entry(marker).or_default() += 1);
        }
        for loop_id in deployment.configuration.get_loops().filter(|&id| initial.cluster.find_shard(id).is_some()) {
            let marker = format!("{} {}", initial.get_loop_name(loop_id), loop_id + 1);
            assert!(holder_counts.get(&marker) >= Some(&3), "seed={seed}: {marker} in {holder_counts:?}");
        }
    }
    assert!(replacement_count >= 8, "replacement_count={replacement_count}");
}
