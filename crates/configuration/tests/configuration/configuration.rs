use crate::fixture::{create_blueprint, create_registry, initialize_directory};
use quorumloop_configuration::init::create_deployment;
use quorumloop_configuration::keys::{format_public_key, get_key_path, read_key_file};
use quorumloop_configuration::{Address, Configuration, NodeKind, replace_node};
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;

#[track_caller]
fn assert_error_line<T>(result: anyhow::Result<T>, expected: &str) {
    let message = format!("{:#}", result.err().unwrap_or_else(|| panic!("expected the error {expected:?}")));
    assert!(message.contains(expected) && !message.contains('\n'), "{message:?} should be one line with {expected:?}");
}

#[test]
fn init_writes_private_keys_and_overwrites_nothing() {
    let parameters = create_blueprint(4, 1, 1);
    let (directory, configuration) = initialize_directory(&parameters);
    let operator = ("operator", &configuration.operator_public_key);
    let owners: Vec<_> =
        configuration.nodes.iter().map(|node| (&*node.name, &node.public_key)).chain([operator]).collect();
    assert_error_line(create_deployment(directory.path(), &parameters, &create_registry()), "quorumloop.toml exists");
    fs::remove_file(&configuration.path).unwrap();
    assert_error_line(create_deployment(directory.path(), &parameters, &create_registry()), ".key exists");
    for (name, public_key) in owners {
        let path = get_key_path(directory.path(), name);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        read_key_file(&path, name, public_key).unwrap();
    }
}

#[test]
fn each_mistake_in_the_file_gets_one_line() {
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 1, 200));
    let [first_key, second_key] = [2, 3].map(|node| format_public_key(&configuration.get_node(node).public_key));
    for (old, new, expected) in [
        ("period_us = 2000", "perod_us = 2000", "(perod_us = 2000): unknown field `perod_us`"),
        ("period_us = 2000", "period_us = \"2 ms\"", "(period_us = \"2 ms\"): invalid type"),
        ("period_us = 2000", "period_us = nan", "period_us is NaN"),
        ("period_us = 2000", "", "missing field `period_us`"),
        ("delay_bound_us = 200", "delay_bound_us = 300", "at most 250 or period_us to at least 2400"),
        ("sensor_delay_us = 300", "sensor_delay_us = 401", "at most 400 or period_us to at least 2001"),
        ("sensor_delay_us = 300", "sensor_delay_us = -1", "sensor_delay_us is -1"),
        ("\"droop\"", "\"drop\"", "unknown controller \"drop\""),
        ("r1.invalid:7400", "R0.invalid:7400", "replica0 and replica1 have the same address r0.invalid:7400"),
        ("r1.invalid:7400", "r0.invalid:7404", "needs the ports up to 7404, which overlap replica1"),
        ("r1.invalid:7400", "r1.invalid:65535", "above 65535"),
        ("r1.invalid:7400", "r1.invalid", "has no port"),
        ("r1.invalid:7400", "0.0.0.0:7400", "does not name one host"),
        ("\"replica1\"", "\"replica0\"", "the node name \"replica0\" is used twice"),
        ("\"replica1\"", "\"../replica1\"", "a name must be"),
        (&second_key, &first_key, "replica0 and replica1 have the same public key"),
        (&second_key, &second_key[2..], "has 126 characters"),
        ("loop_count = 200", "loop_count = 0", "loop_count of site site0 is 0"),
        ("loop_count = 200", "", "must have either `loop_count` or `loops`"),
        ("loop_count = 200", "loop_count = 1\nloops = [\"a\"]", "must have either `loop_count` or `loops`"),
        ("loop_count = 200", "loops = []", "the number of loops of site site0 is 0"),
        ("loop_count = 200", "loops = [\"a\", \"a\"]", "has the loop name \"a\" twice"),
        ("loop_count = 200", "loops = [\"a/b\"]", "the loop name \"a/b\" of site site0 must be"),
        ("loop_count = 200", "loop_count = 200\nshard_size = 513", "shard_size of site site0 is 513"),
        ("\"sensor0\"", "\"sensor0\"\nsources = [\"ac\"]", "no sensor node supplies the source"),
        ("\"replica1\"", "\"replica1\"\nworker_count = 1\ncores = [1, 2]", "cores has 2 entries"),
    ] {
        let text = configuration.text.replacen(old, new, 1);
        assert_error_line(Configuration::parse(&text, &configuration.path, &create_registry()), expected);
    }
    let directory = tempfile::tempdir().unwrap();
    let result = create_deployment(directory.path(), &create_blueprint(3, 1, 1), &create_registry());
    assert_error_line(result, "[[replica]] tables is 3, expected 4");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn each_mistake_with_a_key_file_gets_one_line() {
    let (directory, configuration) = initialize_directory(&create_blueprint(4, 1, 1));
    let read_key = |path: &_| read_key_file(path, "replica0", &configuration.get_node(2).public_key);
    let [own_path, other_path, missing_path] =
        ["replica0", "replica1", "x"].map(|name| get_key_path(directory.path(), name));
    assert_error_line(read_key(&other_path), "replica1.key is not the key of replica0");
    assert_error_line(read_key(&missing_path), "cannot read the key file");
    assert_error_line(read_key(&configuration.path), "is not a key file");
    fs::set_permissions(&own_path, fs::Permissions::from_mode(0o644)).unwrap();
    assert_error_line(read_key(&own_path), "has mode 644");
}

#[test]
fn files_saved_on_windows_mean_the_same() {
    let (directory, expected) = initialize_directory(&create_blueprint(4, 1, 1));
    let convert_text = |text: &str| format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let text = convert_text(&expected.text);
    for bytes in [text.clone().into_bytes(), text.encode_utf16().flat_map(u16::to_le_bytes).collect()] {
        fs::write(&expected.path, bytes).unwrap();
        let configuration = Configuration::read_file(&expected.path, &create_registry()).unwrap();
        assert_eq!((expected.find_incompatibility(&configuration), &configuration.nodes), (None, &expected.nodes));
    }
    let key_path = get_key_path(directory.path(), "replica0");
    fs::write(&key_path, convert_text(&fs::read_to_string(&key_path).unwrap())).unwrap();
    read_key_file(&key_path, "replica0", &expected.get_node(2).public_key).unwrap();
}

#[test]
fn addresses_have_one_canonical_form() {
    for (text, expected) in
        [("Host.Example:1", "host.example:1"), ("[0:0::1]:7400", "[::1]:7400"), ("10.0.0.1:2", "10.0.0.1:2")]
    {
        assert_eq!(Address::try_from(text.to_owned()).unwrap().to_string(), expected);
    }
}

#[test]
fn loops_are_spread_evenly_over_distinct_hosts() {
    for (replica_count, site_count, loop_count) in
        [(4, 1, 1), (5, 1, 200), (16, 1, 10_000), (7, 3, 500), (16, 200, 1), (6, 20, 50)]
    {
        let (_directory, configuration) =
            initialize_directory(&create_blueprint(replica_count, site_count, loop_count));
        let cluster = &configuration.cluster;
        for site in &configuration.sites {
            for shard in site.loops.iter().map(|&loop_id| cluster.find_shard(loop_id).unwrap()) {
                assert_eq!(
                    (
                        BTreeSet::from_iter(&shard.replicas).len(),
                        shard.get_device(site.loops[0].max(shard.loops.start)).actuator
                    ),
                    (4, site.actuator)
                );
            }
        }
        let replicas = configuration.nodes.iter().filter(|node| node.kind == NodeKind::Replica);
        let shard_counts: BTreeSet<_> = replicas.map(|node| cluster.get_shards_of(node.id).count()).collect();
        let shard_sizes: BTreeSet<_> = cluster.shards.iter().map(|shard| shard.loops.len()).collect();
        for values in [shard_counts, shard_sizes] {
            assert!(values.last().unwrap() - values.first().unwrap() <= 1, "{replica_count} hosts: {values:?}");
        }
    }
}

#[test]
fn a_site_has_shards_of_up_to_64_loops_unless_it_sets_shard_size() {
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 1, 512));
    assert_eq!(configuration.cluster.shards.len(), 8);
    let text = configuration.text.replacen("loop_count = 512", "loop_count = 512\nshard_size = 128", 1);
    assert_eq!(Configuration::parse(&text, &configuration.path, &create_registry()).unwrap().cluster.shards.len(), 4);
}

#[test]
fn a_shard_may_have_128_loops_per_2_ms_of_period() {
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 1, 512));
    let edit_text = |shard_size: usize, period_us: u32| {
        let text =
            configuration.text.replacen("loop_count = 512", &format!("loop_count = 512\nshard_size = {shard_size}"), 1);
        text.replacen("period_us = 2000", &format!("period_us = {period_us}"), 1)
    };
    for (shard_size, period_us, is_accepted) in
        [(128, 2000, true), (171, 2000, false), (512, 7999, false), (512, 8000, true)]
    {
        let result = configuration.parse_revision(&edit_text(shard_size, period_us)).unwrap().check_shard_sizes();
        assert_eq!(result.is_ok(), is_accepted, "shard_size={shard_size}, period_us={period_us}");
    }
}

#[test]
fn consecutive_small_sites_share_shards_up_to_sites_per_shard() {
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 10, 1));
    let list_site_counts = |key: &str, edits: &[(&str, &str)]| {
        let text = configuration.text.replace("sites_per_shard = 2\n", key);
        let text = edits.iter().fold(text, |text, (old, new)| text.replace(old, new));
        let cluster = Configuration::parse(&text, &configuration.path, &create_registry())?.cluster;
        anyhow::Ok(Vec::from_iter(cluster.shards.iter().map(|shard| shard.devices.len())))
    };
    assert_eq!(configuration.cluster.shards.len(), 5);
    assert_eq!(list_site_counts("", &[]).unwrap(), [1; 10]);
    assert_eq!(list_site_counts("sites_per_shard = 4\n", &[]).unwrap(), [3, 3, 4]);
    let large_site = ("site3\"\nloop_count = 1", "site3\"\nloop_count = 100");
    assert_eq!(list_site_counts("sites_per_shard = 32\n", &[large_site]).unwrap(), [3, 1, 1, 6]);
    assert_eq!(
        list_site_counts("sites_per_shard = 32\n", &[("loop_count = 1", "loop_count = 16")]).unwrap(),
        [3, 3, 4]
    );
    assert_error_line(list_site_counts("sites_per_shard = 33\n", &[]), "sites_per_shard is 33, expected 1 to 32");
}

#[test]
fn a_replacement_changes_two_lines_and_keeps_the_old_key() {
    let (directory, old) = initialize_directory(&create_blueprint(4, 1, 1));
    assert_error_line(replace_node(&old, "replica1", Some("r0.invalid")), "the same address");
    let key_path = replace_node(&old, "replica1", Some("new.invalid")).unwrap();
    let new = Configuration::read_file(&old.path, &create_registry()).unwrap();
    assert_eq!(old.text.lines().zip(new.text.lines()).filter(|(left, right)| left != right).count(), 2);
    assert_eq!(new.get_node(3).address.to_string(), "new.invalid:7400");
    read_key_file(&key_path, "replica1", &new.get_node(3).public_key).unwrap();
    let mut paths = directory.path().join("keys").read_dir().unwrap().map(|entry| entry.unwrap().path());
    assert!(paths.any(|path| read_key_file(&path, "replica1", &old.get_node(3).public_key).is_ok()));
}

#[test]
fn a_failed_replacement_keeps_the_old_key_and_can_be_repeated() {
    let (directory, old) = initialize_directory(&create_blueprint(4, 1, 1));
    fs::write(&old.path, format!("# A concurrent edit.\n{}", old.text)).unwrap();
    assert_error_line(replace_node(&old, "replica1", None), "edited meanwhile");
    read_key_file(&get_key_path(directory.path(), "replica1"), "replica1", &old.get_node(3).public_key).unwrap();
    // The second one finds what a crash before the write of the configuration leaves.
    for _ in 0..2 {
        fs::write(&old.path, &old.text).unwrap();
        let key_path = replace_node(&old, "replica1", None).unwrap();
        let new = Configuration::read_file(&old.path, &create_registry()).unwrap();
        read_key_file(&key_path, "replica1", &new.get_node(3).public_key).unwrap();
    }
}

#[test]
fn a_site_name_that_dispatch_cannot_address_is_refused_except_in_a_recording() {
    let (_directory, Configuration { path, text, .. }) = initialize_directory(&create_blueprint(4, 1, 1));
    for name in ["north,south", "north\nsouth", "", &"n".repeat(65)] {
        let invalid_text = text.replace("\"site0\"", &format!("{name:?}"));
        fs::write(&path, &invalid_text).unwrap();
        assert_error_line(Configuration::read_file(&path, &create_registry()), "the site name");
        Configuration::parse(&invalid_text, &path, &create_registry()).unwrap();
        fs::write(&path, text.replace("\"site0\"", &format!("'Süd 1'\nid = {name:?}"))).unwrap();
        Configuration::read_file(&path, &create_registry()).unwrap();
    }
}

#[test]
fn a_replacement_edits_the_target_of_a_symbolic_link_and_keeps_its_mode() {
    let (directory, old) = initialize_directory(&create_blueprint(4, 1, 1));
    let target_path = &directory.path().join("versioned.toml");
    fs::rename(&old.path, target_path).unwrap();
    fs::set_permissions(target_path, fs::Permissions::from_mode(0o664)).unwrap();
    std::os::unix::fs::symlink(target_path, &old.path).unwrap();
    replace_node(&old, "replica1", None).unwrap();
    assert!(old.path.is_symlink() && fs::read_to_string(target_path).unwrap() != old.text);
    assert_eq!(target_path.metadata().unwrap().permissions().mode() & 0o777, 0o664);
}

#[test]
fn no_value_of_a_key_causes_a_panic() {
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 1, 2));
    let values = "0 -1 1e300 1e-300 nan inf 4294967296 9223372036854775807 '' 'é' ':' '[::]:65535' [] [0] {} true";
    let assignments = configuration.text.lines().filter_map(|line| Some((line, line.split_once(" = ")?.0)));
    let mut refusal_count = 0;
    for (line, key) in assignments {
        for value in values.split(' ') {
            let text = configuration.text.replacen(line, &format!("{} = {value}", key.trim_start_matches("# ")), 1);
            refusal_count += usize::from(configuration.parse_revision(&text).is_err());
        }
    }
    assert!(refusal_count > 300, "refusal_count = {refusal_count}");
}

#[test]
fn a_loop_is_found_by_its_name_and_not_by_its_position() {
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 1, 3));
    let text = configuration.text.replace("loop_count = 3", "loops = [\"north\", \"2\", \"02\"]");
    let named = configuration.parse_revision(&text).unwrap();
    let names = ["site0/north", "site0/2", "site0/02"];
    assert_eq!(names.map(|name| named.find_loop(name).unwrap()), [0, 1, 2]);
    assert_eq!([0, 1, 2].map(|loop_id| named.get_loop_name(loop_id).index), [u32::MAX, 2, u32::MAX]);
    assert_error_line(named.find_loop("site0/0"), "site site0 has the loops north, 2, 02");
    assert_eq!(named.cluster.get_loop_binding(1), configuration.cluster.get_loop_binding(2));

    let [hash, named_hash] = [&configuration, &named]
        .map(|configuration| configuration.cluster.find_interface_hash(&configuration.cluster.shards[0], [0, 2]));
    assert_ne!(hash, named_hash);
    assert_ne!(configuration.cluster.get_fingerprint(0), named.cluster.get_fingerprint(0));
}
