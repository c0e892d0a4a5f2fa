//! Device nodes that count as real, in a child process of the test. Files in its directory control them.

use quorumloop::operations::{Daemon, NodeKind};
use quorumloop::{ActuatorDevice, PlantSettings, Registry, SensorDevice};
use quorumloop_daemon::DaemonOptions;
use quorumloop_node::SimulatedSensors;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

const NODE_VARIABLE: &str = "QUORUMLOOP_TEST_DEVICE_NODE";
/// Has lines `CHANNEL_INDEX READING`, which replace the plant's readings.
pub const READINGS_FILE: &str = "readings";
/// Resets the latch while it exists.
pub const RESET_FILE: &str = "reset";
/// Gets a line `applied|missed PERIOD SETPOINT...` for each call.
pub const OUTPUTS_FILE: &str = "outputs";

struct Sensor(SimulatedSensors);

impl SensorDevice for Sensor {
    fn read_channels(&mut self, period: i64, applied: &[f32], channels: &mut [f32]) -> bool {
        self.0.read_channels(period, applied, channels);
        for (index, reading) in
            fs::read_to_string(READINGS_FILE).unwrap_or_default().lines().filter_map(|line| line.split_once(' '))
        {
            channels[index.parse::<usize>().unwrap()] = reading.parse().unwrap();
        }
        true
    }
}

struct Actuator(Sender<String>);

impl Actuator {
    fn queue_line(&self, outcome: &str, period: i64, setpoints: &[f32]) {
        let values: Vec<_> = setpoints.iter().map(f32::to_string).collect();
        self.0.send(format!("{outcome} {period} {}\n", values.join(" "))).unwrap();
    }
}

impl ActuatorDevice for Actuator {
    fn apply_setpoints(&mut self, period: i64, setpoints: &[f32]) {
        self.queue_line("applied", period, setpoints);
    }

    fn signal_miss(&mut self, period: i64, held_setpoints: &[f32]) {
        self.queue_line("missed", period, held_setpoints);
    }

    fn is_reset_requested(&mut self, _period: i64) -> bool {
        Path::new(RESET_FILE).exists()
    }
}

/// Polls a queue on a thread that nobody joins, as `docs/devices.md` suggests.
fn start_output_thread() -> Sender<String> {
    let (sender, lines) = channel::<String>();
    let mut file = File::options().create(true).append(true).open(OUTPUTS_FILE).unwrap();
    std::thread::spawn(move || {
        loop {
            lines.try_iter().for_each(|line| file.write_all(line.as_bytes()).unwrap());
            std::thread::sleep(Duration::from_millis(10));
        }
    });
    sender
}

pub fn spawn_node(directory: &Path, name: &str) -> Child {
    let log = File::options().create(true).append(true).open(directory.join(format!("{name}.log"))).unwrap();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--ignored", "--nocapture", "--exact", "real_devices::run_node"]).env(NODE_VARIABLE, name);
    command.current_dir(directory).stdout(Stdio::null()).stderr(log).spawn().unwrap()
}

#[test]
#[ignore = "not a test: the entry point of the process that spawn_node starts"]
fn run_node() {
    let Ok(name) = std::env::var(NODE_VARIABLE) else { return };
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    let kind = if name.starts_with("sensor") { NodeKind::Sensor } else { NodeKind::Actuator };
    let options =
        DaemonOptions { configuration_path: "quorumloop.toml".into(), name, key_path: None, data_directory: None };
    let daemon = Daemon::open(&options, kind, &registry).unwrap();
    let configuration = daemon.configuration.clone();
    let result = if kind == NodeKind::Sensor {
        daemon.run_sensor(|loop_id| {
            let plant = configuration.registration.create_plant(&PlantSettings { loop_id, seed: 1, noise_scale: 1.0 });
            Ok(Box::new(Sensor(SimulatedSensors::new(plant, configuration.cluster.settings.timing))))
        })
    } else {
        let sender = start_output_thread();
        daemon.run_actuator(|_| Ok(Box::new(Actuator(sender.clone()))))
    };
    result.unwrap();
}
