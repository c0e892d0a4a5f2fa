use super::*;
use crate::{format_example, format_point_list};

#[test]
fn the_example_has_every_loop_and_its_point_list_has_units_and_value_names() {
    let directory = tempfile::tempdir().unwrap();
    let (configuration, path) = (create_configuration(directory.path()), directory.path().join("iec104.toml"));
    std::fs::write(&path, format_example(&configuration)).unwrap();
    let settings = Settings::read_file(&path, &configuration).unwrap();
    let list = format_point_list(&settings, &configuration.cluster.program).unwrap();
    for expected in [
        "1,101,control,",
        "site0/1,mode,,Setpoint, by default 0; 0 is standby;",
        "site0/1,active_power,kW,Deadband 0",
        "site0/0,device_failed,",
    ] {
        assert!(list.replace('"', "").contains(expected), "{expected}: {list}");
    }
}

#[test]
fn a_wrong_file_is_refused_with_its_cause() {
    let directory = tempfile::tempdir().unwrap();
    let (configuration, path) = (create_configuration(directory.path()), directory.path().join("iec104.toml"));
    let second_centre = "[[control_centre]]\nname = \"b\"\nlisten = [\"127.0.0.1:2404\"]\naddresses = [\"::ffff:127.0.0.1\"]\nmay_command = true\n[loops]";
    let cases = [
        ("common_address = 1", "common_address = 65535", "common_address is 65535, expected 1 to 65534"),
        ("\"UTC\"", "\"Mars\"", "time_zone"),
        ("[loops]", "[link]\nt2_s = 15\n[loops]", "link.t2_s is 15, expected 1 to 14"),
        ("[loops]", second_centre, "give it another port"),
        ("[\"127.0.0.1\"]", "[\"0.0.0.0\"]", "wildcard"),
        ("may_command = true", "", "missing field `may_command`"),
        ("\"site0/1\" = 200", "\"site0/1\" = 101", "have the same address"),
        ("\"site0/1\" = 200", "\"site0/1\" = 4294967295", "expected 1 to 16777215"),
        ("\"site0/1\"", "\"site0/2\"", "[loops]"),
        ("\"site0/1\"", "\"1\"", "expected \"site0/1\""),
        ("\"mode\"", "# ", "[setpoints] lacks mode"),
        ("\"standby\"", "\"idle\"", "[setpoints] mode"),
        ("\"frequency\"", "\"hertz\"", "[measurements]: \"hertz\" is unknown"),
        ("deadband = 0.0", "deadband = nan", "deadband is NaN"),
        ("\"tripped\"", "\"fire\"", "[alarms]: \"fire\" is unknown"),
    ];
    for (original, replacement, expected) in cases {
        std::fs::write(&path, format_example(&configuration).replacen(original, replacement, 1)).unwrap();
        let message = Settings::read_file(&path, &configuration).err().map(|error| format!("{error:#}"));
        assert!(message.as_ref().is_some_and(|message| message.contains(expected)), "{replacement}: {message:?}");
    }
}
