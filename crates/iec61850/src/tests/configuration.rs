//! What the table `[site.iec61850]` accepts and refuses.

use super::create_site;

#[test]
fn an_ambiguous_or_incomplete_table_is_refused_with_its_cause() {
    for (original, replacement, cause) in [
        ("interface = \"eth1\"", "interface = \"\"", "no name of a network interface"),
        ("interface = \"eth1\"", "interface = \"a\"\nnode_interfaces.replica0 = \"b\"", "node_interfaces has replica0"),
        ("interface = \"eth1\"", "interfaces = \"eth1\"", "unknown field `interfaces`"),
        (", \"site0_actuator1\"", "", "ied_names has 1 entries, expected one for each of 2"),
        ("site0_actuator1", "site0_actuator0", "two outputs have the control block"),
        ("site0_actuator1", "1st", "expected a letter"),
        ("0x1000, 0x1001", "0x1000, 0x1000", "two outputs have app_id 0x1000"),
        ("0x1000, 0x1001", "0x1000", "app_ids of the loop 0 has 1 entries"),
        ("0x1000, 0x1001", "0x1000, 0x4000", "app_ids has 0x4000"),
        ("01-0C-CD-01-00-00", "00-0C-CD-01-00-00", "no multicast address"),
        ("01-0C-CD-01-00-00", "01-0C-CD-01-00", "is no MAC address"),
        ("ied_names", "time_allowed_to_live_ms = 5\nied_names", "time_allowed_to_live_ms is 5, expected 6 to"),
        ("ied_names", "vlan_id = 4095\nied_names", "vlan_id is 4095"),
        ("\"1\" = { destination", "\"2\" = { destination", "loops has no entry for the loop 1"),
        ("\"1\" = { source = \"02-00-00-01", "# ", "sampled_values number 1: publishers has no entry for the loop 1"),
        ("02-00-00-02-00-00", "01-0C-CD-01-00-05", "expected the equipment's own MAC address"),
        (", conf_rev = 1", "", "missing field `conf_rev`"),
        (
            "value = 6, quality = 7, type = \"float\", unit = \"degC\"",
            "value = 6, type = \"float\"",
            "missing field `quality`",
        ),
        (
            "quality = 7, type = \"float\", unit = \"degC\"",
            "quality = 7, type = \"float\", unit = \"V\"",
            "the unit is \"degC\"",
        ),
        ("value = 0, quality = 1", "value = 750, quality = 1", "an index of the point breaker is 750"),
        ("type = \"boolean\"", "type = \"boolean\", scale = 2", "has a scale"),
        ("samples_per_second = 4800", "samples_per_second = 14400", "expected 4000 or 4800"),
        ("frequency = \"frequency\"", "frequency = \"Hz\"", "there is no point \"Hz\", expected one of: voltage_a"),
        ("frequency = \"frequency\"", "", "the controller needs these channels too: frequency"),
        (
            "hydrogen = \"hydrogen\"",
            "hydrogen = \"hydrogen\"\nfrequency = { constant = 60 }",
            "two tables have the channel",
        ),
        ("hydrogen = \"hydrogen\"", "applied_mode = { constant = 1 }", "feedback channel"),
    ] {
        let error = create_site("droop", 2, |text| text.replace(original, replacement)).err();
        let message = format!("{:#}", error.unwrap_or_else(|| panic!("{replacement} is accepted")));
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn equipment_stays_with_its_loop_when_the_order_of_the_loops_changes() {
    let (_, bus) = create_site("droop", 2, |text| text.replace("loop_count = 2", "loops = [\"1\", \"0\"]")).unwrap();
    let index = bus.site.loop_names.iter().position(|name| name == "1").unwrap();
    assert_eq!((bus.outputs[0][index].app_id, &*bus.inputs[2].publishers[index].id), (0x1002, "Meter1MU0101"));
}

#[test]
fn sunspec_may_supply_a_source_that_has_one_sensor_node_but_take_no_setpoints() {
    let create_mixed_site = |sources: &str, setpoints: &str| {
        let table =
            format!("[[site.sunspec]]\naddresses = [\"b:502\"]\nchannels.hydrogen = {{ constant = 0 }}\n{setpoints}");
        let edit_text = |text: String| text.replace("name = \"sensor1\"", &format!("name = \"sensor1\"\n{sources}"));
        let result = create_site("droop", 1, |text| edit_text(text).replace("hydrogen = \"hydrogen\"", "") + &table);
        result.err().map(|error| format!("{error:#}")).unwrap_or_default()
    };
    assert_eq!(create_mixed_site("sources = [\"ac\"]", ""), "");
    assert!(create_mixed_site("", "").contains("a SunSpec source has only one"));
    assert!(create_mixed_site("sources = [\"ac\"]", "setpoints.mode = \"unused\"").contains("cannot arbitrate"));
}
