//! Tests without sockets. Those on running nodes are in `examples/iec61850`.

mod accuracy;
mod configuration;
mod frequency;
mod inputs;
mod outputs;

use crate::configuration::{SiteBus, list_buses};
use crate::template::add_tables;
use anyhow::Result;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::init::{DeploymentParameters, create_deployment};
use quorumloop_controller::Registry;

/// Returns what `init --iec61850` writes for a site with two nodes of each kind, after `edit_text`.
fn create_site(
    controller: &str,
    loop_count: usize,
    edit_text: impl Fn(String) -> String,
) -> Result<(Configuration, SiteBus)> {
    let (directory, mut registry) = (tempfile::tempdir()?, Registry::default());
    quorumloop_inverter::register_controllers(&mut registry);
    let parameters = DeploymentParameters {
        controller: controller.into(),
        controller_parameters: Default::default(),
        period_us: 2000.0,
        delay_bound_us: 200.0,
        loop_count,
        replicas: vec!["127.0.0.1".into(); 4],
        sites: vec![["127.0.0.1+127.0.0.1".into(), "127.0.0.1+127.0.0.1".into()]],
    };
    let initial = create_deployment(directory.path(), &parameters, &registry)?;
    let text = edit_text(add_tables(&initial, &parameters.controller_parameters, "eth1")?);
    let configuration = Configuration::parse(&text, &initial.path, &registry)?;
    let bus = list_buses(&configuration)?.remove(0);
    Ok((configuration, bus))
}

#[test]
fn no_sequence_of_frames_gives_a_wrong_value() {
    let (mut goose_count, mut sample_count) = (0, 0);
    for seed in 0..3000 {
        let mut generator = fastrand::Rng::with_seed(seed);
        let input = Vec::from_iter((0..generator.usize(..300)).map(|_| generator.u8(..)));
        goose_count += crate::fuzzing::fuzz_goose(&input);
        if seed % 20 == 0 {
            sample_count += crate::fuzzing::fuzz_sampled_values(&input);
        }
    }
    assert!(goose_count > 10_000 && sample_count > 1000, "only {goose_count} and {sample_count} values were valid");
}
