//! What the `[[site.sunspec]]` tables accept. `examples/sunspec` tests the gateway against a server.

use anyhow::Result;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::init::{DeploymentParameters, create_deployment};
use quorumloop_controller::Registry;
use quorumloop_sunspec::list_equipment;

const MAPPING: &str = r#"
[[site.sunspec]]
addresses = ["inverter-a:502", "inverter-b:502"]
[site.sunspec.setpoints]
active_power = { point = "704.WSet", limit = 2500 }
reactive_power = { point = "704.VarSet", limit = 1210 }
mode = { point = "802.SetOp", values = { 1 = 1, 3 = 2 } }
cooling = "unused"

[[site.sunspec]]
addresses = ["battery:502"]
unit_ids = [1, 2]
[site.sunspec.channels]
dc_voltage = "802.V"
"#;

/// A site of 2 loops, in which the source `dc` has a sensor node of its own.
fn create_configuration() -> Configuration {
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    let parameters = DeploymentParameters {
        controller: "inverter".into(),
        controller_parameters: Default::default(),
        period_us: 2000.0,
        delay_bound_us: 200.0,
        loop_count: 2,
        replicas: ["a", "b", "c", "d"].map(String::from).into(),
        sites: [["s", "t"], ["u", "v"]].map(|site| site.map(String::from)).into(),
    };
    let configuration = create_deployment(tempfile::tempdir().unwrap().path(), &parameters, &registry).unwrap();
    let text = configuration.text.split("[site.actuator]\nname = \"actuator1\"").next().unwrap();
    let text = text
        .replace("[[site]]\nname = \"site1\"\nloop_count = 2\n", "")
        .replace("name = \"sensor0\"", "name = \"sensor0\"\nsources = [\"ac\", \"battery\"]")
        .replace("name = \"sensor1\"", "name = \"sensor1\"\nsources = [\"dc\"]");
    configuration.parse_revision(&text).unwrap()
}

fn count_groups(configuration: &Configuration, mapping: &str) -> Result<usize> {
    Ok(list_equipment(&configuration.parse_revision(&(configuration.text.clone() + mapping))?)?.len())
}

#[test]
fn an_unsafe_or_ambiguous_mapping_is_refused_with_its_cause() {
    let configuration = create_configuration();
    assert_eq!(count_groups(&configuration, "").unwrap(), 0);
    assert_eq!(count_groups(&configuration, MAPPING).unwrap(), 2);
    let (channel, address) = ("dc_voltage = \"802.V\"", "\"inverter-b:502\"]");
    let add_line = |anchor, line| format!("{anchor}\n{line}");
    for (original, replacement, expected) in [
        ("704.WSet", "704.VarSet", "the unit is \"kW\", but that of 704.VarSet is \"Var\""),
        ("704.WSet", "701.W", "701.W takes no setpoint"),
        ("704.WSet", "704.WSetRvrt", "704.WSetRvrt takes no setpoint"),
        ("704.WSet", "704.Watts", "there is no point \"704.Watts\""),
        ("limit = 2500", "limit = 2500, base = 1", "base is not allowed"),
        (", limit = 2500", "", "rating in \"kW\" as limit"),
        ("limit = 2500", "limit = nan", "limit is NaN"),
        ("limit = 2500", "limt = 2500", "unknown field `limt`"),
        ("802.SetOp", "802.SetInvState", "setpoint mode: 802.SetInvState only informs the battery"),
        ("limit = 2500", "limit = 2500, mode = 3", "mode is only for 704.VarSet"),
        (address, &add_line(address, "revert_timeout_s = 0"), "704.WSet needs a revert timer: remove that line"),
        (address, &add_line(address, "local_control = [\"802.State\"]"), "local_control has 802.State"),
        (address, &add_line(address, "opening_delay_ms = 60000"), "opening_delay_ms is 60000"),
        ("3 = 2", "3 = 0", "802.SetOp has no value 0"),
        ("3 = 2", "trip = 2", "\"trip\" of values is not an integer"),
        ("3 = 2", "01 = 2", "two keys of values are the same integer"),
        ("\"802.V\"", "{ constant = 1e300 }", "expected a finite 32-bit number, not 1e300"),
        ("cooling = \"unused\"", "", "the setpoint cooling needs a point"),
        ("\"unused\"", "{ point = \"704.WSetPct\", limit = 100 }", "two loops or setpoints would write 704.WSetEna"),
        ("inverter-b", "INVERTER-A", "two loops or setpoints would write 704.WSetEna at inverter-a:502 unit 1"),
        ("[1, 2]", "[1, 2, 3]", "unit_ids has 3 entries, but the site has 2 loops"),
        ("unit_ids = [1, 2]", "", "two loops would use battery:502 unit 1"),
        ("battery:502", "battery", "has no port"),
        (address, &add_line(address, "revert_timeout_s = 1"), "revert_timeout_s is 1, expected 2 to 3600"),
        (address, &add_line(address, "timeout_ms = 5000"), "revert_timeout_s is 3, expected 7 to 3600"),
        ("[1, 2]", "[1, 2]\ninterval_ms = 51", "stale after 100 ms"),
        ("802.V", "802.A", "the unit is \"V\", but that of 802.A is \"A\""),
        ("802.V", "802.Evt1", "802.Evt1 is a bit field"),
        ("\"802.V\"", "1340", "expected a point's name in quotes"),
        ("\"802.V\"", "{ point = \"802.V\", constant = 1 }", "expected { constant }"),
        ("\"802.V\"", "{ point = \"802.Evt1\", has_any_bit = [] }", "has_any_bit is []"),
        ("\"802.V\"", "{ point = \"802.State\", is_one_of = [] }", "is_one_of is empty"),
        ("dc_voltage", "dc_volts", "channel dc_volts: the controller has none of that name"),
        (channel, "dc_current = \"802.A\"", "needs these channels too: dc_voltage"),
        (channel, &add_line(channel, "applied_mode = \"802.State\""), "it is a feedback channel"),
        (channel, &add_line(channel, "grid_voltage = \"701.LNV\""), "set base to the value of 701.LNV"),
    ] {
        assert!(MAPPING.contains(original), "{original}");
        let result = count_groups(&configuration, &MAPPING.replacen(original, replacement, 1));
        let message = format!("{:#}", result.expect_err(replacement));
        assert!(message.contains(expected) && !message.contains('\n'), "{message}");
    }
}

#[test]
fn an_error_names_the_line_to_change() {
    let configuration = create_configuration();
    let mapping = MAPPING.replace("802.SetOp", "802.SetInvState");
    let line = 1 + (configuration.text.clone() + &mapping).lines().position(|line| line.starts_with("mode =")).unwrap();
    let message = format!("{:#}", count_groups(&configuration, &mapping).unwrap_err());
    assert!(message.contains(&format!("line {line}: setpoint mode")), "{message}");
}
