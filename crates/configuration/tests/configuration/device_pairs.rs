use crate::deployment::Deployment;
use crate::fixture::{create_blueprint, create_registry, initialize_directory};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::apply::ApplyOptions;
use quorumloop_configuration::init::create_deployment;
use quorumloop_configuration::keys::{draw_secret_key, format_public_key};

fn initialize_pairs() -> (tempfile::TempDir, Configuration) {
    let mut parameters = create_blueprint(4, 2, 3);
    parameters.sites[0] = ["s.invalid+s2.invalid".into(), "t.invalid+t2.invalid".into()];
    initialize_directory(&parameters)
}

fn parse_edit(configuration: &Configuration, old: &str, new: &str) -> anyhow::Result<Configuration> {
    assert!(configuration.text.contains(old), "{old}");
    Configuration::parse(&configuration.text.replacen(old, new, 1), &configuration.path, &create_registry())
}

#[test]
fn init_writes_pairs_whose_first_nodes_keep_their_names_and_ids() {
    let (_directory, configuration) = initialize_pairs();
    let list_nodes = |index: usize| {
        let device = configuration.sites[index].to_device();
        Vec::from_iter(device.get_nodes().map(|id| (id, &*configuration.get_node(id).name)))
    };
    assert_eq!(list_nodes(0), [(0, "sensor0"), (6, "sensor2"), (1, "actuator0"), (7, "actuator2")]);
    assert_eq!(list_nodes(1), [(8, "sensor1"), (9, "actuator1")]);
}

#[test]
fn sensor_nodes_can_divide_the_sources_and_share_only_some() {
    let (_directory, configuration) = initialize_pairs();
    let sources = &configuration.cluster.program.get_description().sources;
    let select_sources = |range: std::ops::Range<usize>| Vec::from_iter(sources[range].iter().map(|it| &it.name));
    let shared =
        parse_edit(&configuration, "\"sensor2\"", &format!("\"sensor2\"\nsources = {:?}", select_sources(0..1)));
    let shared = shared.unwrap();
    assert_eq!((shared.sites[0].sources[1], &shared.sites[0].second_sources[..2]), (0, &[Some(6), None][..]));
    let own_sources = format!("\"sensor0\"\nsources = {:?}", select_sources(1..sources.len()));
    let divided = parse_edit(&shared, "\"sensor0\"", &own_sources).unwrap();
    assert_eq!((&divided.sites[0].sources[..2], divided.sites[0].second_sources.len()), (&[6, 0][..], 0));
}

#[test]
fn a_descriptor_without_second_nodes_has_no_further_fields() {
    let (_directory, configuration) = initialize_pairs();
    let json = serde_json::to_string(&configuration.sites[1].to_device()).unwrap();
    assert!(json.ends_with(r#","actuator":9}"#), "{json}");
}

#[test]
fn what_a_pair_cannot_do_is_refused_with_the_reason() {
    let (directory, configuration) = initialize_pairs();
    let get_table =
        |name: &str| configuration.text.split("\n\n").find(|it| it.contains(&format!("name = \"{name}\""))).unwrap();
    // The tables of the second site move into the first.
    let (second_site, sensor, actuator) = ("[[site]]\nname = \"site1\"", get_table("sensor1"), get_table("actuator1"));
    let third_actuator = actuator.replace("[site.actuator]", "[[site.actuator]]");
    for (old, new, expected) in [
        (
            second_site,
            format!("[[site.sunspec]]\nsetpoints.a = 1\n{second_site}"),
            "SunSpec equipment cannot arbitrate",
        ),
        (second_site, format!("{third_actuator}\n{second_site}"), "the number of actuators of site site0 is 3"),
        ("\n[[replica]]", "\n[ride_through]\n[[replica]]".into(), "cannot share the latch"),
        ("name = \"actuator2\"", "nam = \"actuator2\"".into(), "unknown field `nam`"),
        ("name = \"actuator1\"", "nam = \"actuator1\"".into(), "unknown field `nam`"),
    ] {
        let error = format!("{:#}", parse_edit(&configuration, old, &new).expect_err(expected));
        assert!(error.contains(expected), "{error}");
    }
    let first_site = configuration.text.split(second_site).next().unwrap();
    let result = Configuration::parse(&format!("{first_site}{sensor}"), &configuration.path, &create_registry());
    assert!(format!("{:#}", result.err().unwrap()).contains("sensor0, sensor2 and sensor1 all supply the source"));

    let mut parameters = create_blueprint(4, 1, 1);
    parameters.sites[0][1] = "a.invalid+b.invalid+c.invalid".into();
    let result = create_deployment(&directory.path().join("other"), &parameters, &create_registry());
    assert!(format!("{:#}", result.err().unwrap()).contains("a site has 1 or 2 actuator nodes"));
}

#[test]
fn a_new_site_that_takes_over_only_the_second_actuator_node_starts_in_a_trip() {
    let mut deployment = Deployment::new(4, 1, 1);
    let options = &ApplyOptions { allows_removal: true, ..Default::default() };
    let address = deployment.configuration.get_node(1).address.host.clone();
    let key = format_public_key(&draw_secret_key().unwrap().derive_public_key());
    let second = format!("name = 'second'\naddress = '{address}:9000'\npublic_key = '{key}'");
    deployment.edit_configuration("[site.actuator]", &format!("[[site.actuator]]\n{second}\n[[site.actuator]]"));
    deployment.apply_file(options).unwrap();
    // `actuator0` is now the second node, and only it keeps its id.
    deployment.edit_configuration("name = 'second'", "name = 'third'");
    deployment.edit_configuration("name = \"site0\"", "name = 'other'");
    deployment.apply_file(options).unwrap();
    let cluster = &deployment.configuration.cluster;
    let state = &mut vec![0; cluster.settings.state_size];
    cluster.program.write_initial_state(cluster.get_loops().next().unwrap(), state);
    assert!(cluster.program.get_command_state(state).is_tripped);
}
