//! The example's mapping and registers for unit tests.

use crate::configuration::{EquipmentGroup, list_equipment};
use crate::points::{count_model_registers, find_point};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::init::{DeploymentParameters, create_deployment};
use quorumloop_controller::Registry;
use std::time::Duration;

/// Beside these, points are 0.
const NORMAL_INTEGERS: [(&str, i128); 9] = [
    ("701.ConnSt", 1),
    ("701.InvSt", 3),
    ("701.Hz", 60),
    ("701.LNV", 400),
    ("701.VL1", 400),
    ("701.VL2", 400),
    ("701.VL3", 400),
    ("802.State", 3),
    ("802.V", 1340),
];

pub fn create_example_group() -> (Configuration, EquipmentGroup) {
    let (configuration, mut groups) = create_groups(include_str!("inverter.toml"));
    (configuration, groups.remove(0))
}

pub fn create_groups(tables: &str) -> (Configuration, Vec<EquipmentGroup>) {
    create_groups_with_period(tables, Duration::from_millis(20))
}

pub fn create_groups_with_period(tables: &str, period: Duration) -> (Configuration, Vec<EquipmentGroup>) {
    let (mut registry, directory) = (Registry::default(), tempfile::tempdir().unwrap());
    quorumloop_inverter::register_controllers(&mut registry);
    // The default is too short for a period over 50 ms. With it, `tables` may have a table `site.parameters`.
    let age_max_ms = 2 * period.as_millis();
    let age_parameter = if age_max_ms > 100 { format!("reading_age_max_ms = {age_max_ms}.0") } else { String::new() };
    let parameters = DeploymentParameters {
        controller: "droop".into(),
        controller_parameters: toml::from_str(&age_parameter).unwrap(),
        period_us: period.as_micros() as f64,
        delay_bound_us: 2000.0,
        loop_count: 1,
        replicas: vec!["127.0.0.1".into(); 4],
        sites: vec![["127.0.0.1"; 2].map(String::from)],
    };
    let configuration = create_deployment(directory.path(), &parameters, &registry).unwrap();
    let configuration = configuration.parse_revision(&(configuration.text.clone() + tables)).unwrap();
    let groups = list_equipment(&configuration).unwrap();
    (configuration, groups)
}

/// Returns a model of equipment in normal operation, but for those of `changes` that belong to it.
pub fn create_model(model_id: u16, changes: &[(&str, i128)]) -> Vec<u16> {
    let mut model = vec![0; count_model_registers(model_id).into()];
    for &(name, integer) in NORMAL_INTEGERS.iter().chain(changes) {
        let point = find_point(name).unwrap();
        if point.model_id == model_id {
            point.store_integer(integer, &mut model);
        }
    }
    model
}
