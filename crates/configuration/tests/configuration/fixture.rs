use quorumloop_configuration::Configuration;
use quorumloop_configuration::init::{DeploymentParameters, create_deployment};
use quorumloop_controller::Registry;
use tempfile::TempDir;

pub fn create_registry() -> Registry {
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    registry
}

/// The host names are never resolved.
pub fn create_blueprint(replica_count: usize, site_count: usize, loop_count: usize) -> DeploymentParameters {
    DeploymentParameters {
        controller: "droop".into(),
        controller_parameters: Default::default(),
        period_us: 2000.0,
        delay_bound_us: 200.0,
        loop_count,
        replicas: (0..replica_count).map(|index| format!("r{index}.invalid")).collect(),
        sites: (0..site_count).map(|index| ["s", "t"].map(|host| format!("{host}{index}.invalid"))).collect(),
    }
}

pub fn initialize_directory(parameters: &DeploymentParameters) -> (TempDir, Configuration) {
    let directory = tempfile::tempdir().unwrap();
    let configuration = create_deployment(directory.path(), parameters, &create_registry()).unwrap();
    (directory, configuration)
}
