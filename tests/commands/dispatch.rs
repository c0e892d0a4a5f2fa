//! Operator commands on a deployed cluster of real processes, with the C example as its controller.

use crate::fixture::{EXAMPLE, compile_library, create_command, run_binary};
use quorumloop::Registry;
use quorumloop::operations::Configuration;
use quorumloop::operations::dispatch::{Command, Outcome, Request, Sequence, dispatch_command, read_period};
use quorumloop::operations::keys::read_key_file;
use quorumloop_configuration::keys::draw_secret_key;
use rustix::process::{Pid, Signal, kill_process};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

/// A node process that ends with the test.
struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn create_deployment(directory: &Path) -> Configuration {
    // A loopback address of its own keeps the default ports free of other tests.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let host = format!("127.{}.{middle}.{low}", 64 + high);
    run_binary(
        directory,
        &format!("init --period-us 20000 --loop-count 2 --replicas {host},{host},{host},{host} --site {host},{host}"),
        0,
    );
    compile_library(directory, EXAMPLE);
    let path = directory.join("quorumloop.toml");
    let keys =
        "'pressure'\ncontroller_library = 'libpressure.so'\nride_through = {}\nflight_recorder = { continuous = true }";
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("\"inverter\"", keys)).unwrap();
    Configuration::read_file(&path, &Registry::default()).unwrap()
}

fn start_node(configuration: &Configuration, name: &str) -> NodeProcess {
    let node = configuration.get_node_by_name(name).unwrap();
    let mut command = create_command(&configuration.get_directory(), &format!("{} {name}", node.kind));
    let process = NodeProcess(command.stderr(Stdio::null()).spawn().unwrap());
    let deadline = Instant::now() + Duration::from_secs(20);
    while TcpStream::connect(node.address.resolve_host().unwrap()).is_err() {
        assert!(Instant::now() < deadline, "{name} did not start");
        std::thread::sleep(Duration::from_millis(10));
    }
    process
}

#[test]
fn a_signed_command_takes_effect_and_every_invalid_one_is_refused_with_its_reason() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, configuration) = (temporary.path(), &create_deployment(temporary.path()));
    assert!(configuration.cluster.ride_through.is_some());
    let field = &configuration.cluster.program.get_description().command_fields[0];
    let (name, value) = (&field.name, *field.range.end());
    let dispatch = |options: &str, status| run_binary(directory, &format!("dispatch --loop 0 {options}"), status);
    assert!(dispatch(&format!("{name}={value}"), 1).contains("replica3 did not answer"));

    let mut processes: Vec<_> = configuration.nodes.iter().map(|node| start_node(configuration, &node.name)).collect();
    let activation_period = read_period(configuration, 0).unwrap() + 100;
    let valid = format!("{name}={value} --sequence 5 --activation-period {activation_period}");
    let report = dispatch(&valid, 0);
    let effect_period: i64 = report.trim_end().trim_end_matches('.').rsplit(' ').next().unwrap().parse().unwrap();
    assert!((activation_period..=read_period(configuration, 0).unwrap()).contains(&effect_period), "{report}");

    // Every later step has one replica down.
    processes.pop();
    for (options, status, expected) in [
        (valid, 1, "replayed or superseded: sequence is 5, expected above 5"),
        (format!("{name}={}", value + 1.0), 1, "is out of range"),
        (format!("{name}=nan"), 2, "expected a finite number"),
        (format!("{name}={value} --activation-period 1 --duration-ms 100"), 1, "expired"),
        (format!("{name}={value} --activation-period 1"), 1, "late"),
        (format!("{name}={value} --delay-ms 100000"), 1, "at most 60 s ahead"),
        (format!("{name}={value} --site absent"), 2, "the site \"absent\" is not in"),
        (format!("{name}={value} --loop site0/2"), 2, "there is no loop \"site0/2\""),
        ("speed=1".into(), 2, "the field \"speed\" is unknown"),
        (format!("{name}={value} --key-file keys/replica0.key"), 2, "is not the key of operator"),
    ] {
        let output = dispatch(&options, status);
        assert!(output.contains(expected), "{options}: {output}");
    }

    let first_period = read_period(configuration, 0).unwrap();
    let command = Command { values: [value].into_iter().collect(), sequence: Sequence::Next(6), ..Command::default() };
    let key =
        read_key_file(&directory.join("keys/operator.key"), "operator", &configuration.operator_public_key).unwrap();
    let send_command =
        |configuration, key| dispatch_command(configuration, key, 0, Request::Command(command.clone())).unwrap();
    let revise_configuration = |old: &str, new: &str| {
        assert!(configuration.text.contains(old), "{old}");
        let path = directory.join("revised.toml");
        std::fs::write(&path, configuration.text.replace(old, new)).unwrap();
        Configuration::read_file(&path, &Registry::default()).unwrap()
    };
    let other_period = revise_configuration("period_us = 20000", "period_us = 40000");
    let other_site = revise_configuration("name = \"site0\"", "name = \"site1\"");
    let other_key = draw_secret_key().unwrap();
    for (configuration, key) in [(&other_period, &key), (&other_site, &key), (configuration, &other_key)] {
        let outcome = send_command(configuration, key);
        assert!(
            matches!(&outcome, Outcome::Refused { replies } if replies[0].contains("does not verify")),
            "{outcome:?}"
        );
    }
    let outcome = send_command(configuration, &key);
    assert!(matches!(outcome, Outcome::InEffect { period } if period > first_period), "{outcome:?}");

    // The nodes' own recordings must be enough to re-execute the steps with both commands.
    // Replicas stop first, and each node writes its records on SIGTERM, so that no recorded decision lacks its frames.
    while let Some(mut process) = processes.pop() {
        kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
        assert!(process.0.wait().unwrap().success());
    }
    run_binary(directory, "check data --controller-library libpressure.so", 0);
    let replay = run_binary(directory, "replay data --loop 0 --controller-library libpressure.so", 0);
    assert!(replay.contains("bit for bit, 0 differ") && !replay.contains("skipped"), "{replay}");
}
