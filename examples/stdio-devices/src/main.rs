//! The commands of the tank example, with devices in place of the simulated plant.
//!
//! `sensor` reads lines `LOOP READING...` from standard input, with the channels in their declared order. `actuator`
//! prints `applied|missed LOOP PERIOD SETPOINT...`. `LOOP` is the loop's index in its site. A device method must not
//! block, so each side does its I/O on a thread of its own, behind a bounded queue.
//!
//! The sensor node's table `device` can set a `gain` for all readings. An invalid reading raises an alarm.

// A link to the controller of `examples/tank`. That crate is not published, so a package cannot depend on it.
mod tank;

use quorumloop::anyhow::{Context, Result};
use quorumloop::operations::{Daemon, DeviceReporter};
use quorumloop::{ActuatorDevice, Devices, SETPOINT_COUNT_MAX, SensorDevice};
use std::collections::HashMap;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

const QUEUE_CAPACITY: usize = 4096;
const CHANNEL_COUNT_MAX: usize = 64;

type Readings = [f32; CHANNEL_COUNT_MAX];

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct SensorSettings {
    gain: Option<f32>,
}

struct InputSensor(Receiver<Readings>);

impl SensorDevice for InputSensor {
    fn read_channels(&mut self, _period: i64, _applied: &[f32], channels: &mut [f32]) -> bool {
        // Without a new line nothing is sent, so the controller sees the age of its readings grow.
        let Some(readings) = self.0.try_iter().take(QUEUE_CAPACITY).last() else { return false };
        channels.iter_mut().zip(readings).for_each(|(channel, reading)| *channel = reading);
        true
    }
}

fn forward_line(line: &str, gain: f32, senders: &HashMap<u32, (SyncSender<Readings>, DeviceReporter)>) -> Result<()> {
    let mut words = line.split_whitespace();
    let (sender, reporter) =
        senders.get(&words.next().unwrap_or_default().parse()?).context("the node has no such loop")?;
    let mut readings = [f32::NAN; CHANNEL_COUNT_MAX];
    for (reading, word) in readings.iter_mut().zip(words) {
        let Ok(value) = word.parse::<f32>() else {
            reporter.report_error(format_args!("the reading {word:?} is not a number"));
            return Ok(());
        };
        *reading = gain * value;
    }
    reporter.report_success();
    Ok(sender.send(readings)?)
}

struct Output {
    outcome: &'static str,
    loop_index: u32,
    period: i64,
    setpoints: [f32; SETPOINT_COUNT_MAX],
}

struct OutputActuator {
    loop_index: u32,
    sender: SyncSender<Output>,
}

impl OutputActuator {
    fn queue_output(&self, outcome: &'static str, period: i64, values: &[f32]) {
        let setpoints = std::array::from_fn(|index| values.get(index).copied().unwrap_or_default());
        // If nobody reads standard output, the line is dropped.
        _ = self.sender.try_send(Output { outcome, loop_index: self.loop_index, period, setpoints });
    }
}

impl ActuatorDevice for OutputActuator {
    fn apply_setpoints(&mut self, period: i64, setpoints: &[f32]) {
        self.queue_output("applied", period, setpoints);
    }

    fn signal_miss(&mut self, period: i64, held_setpoints: &[f32]) {
        self.queue_output("missed", period, held_setpoints);
    }
}

/// Polls, because waking a blocked receiver would cost the sender a system call.
fn print_outputs(receiver: Receiver<Output>, setpoint_count: usize) {
    loop {
        for Output { outcome, loop_index, period, setpoints } in receiver.try_iter() {
            let values: Vec<_> = setpoints[..setpoint_count].iter().map(f32::to_string).collect();
            println!("{outcome} {loop_index} {period} {}", values.join(" "));
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

struct StandardStreams;

impl Devices for StandardStreams {
    fn run_sensor(&self, daemon: Daemon) -> Result<()> {
        let gain = daemon.parse_device_settings::<SensorSettings>()?.gain.unwrap_or(1.0);
        let (mut senders, mut receivers) = (HashMap::new(), HashMap::new());
        for loop_id in daemon.get_loops() {
            let (sender, receiver) = sync_channel(QUEUE_CAPACITY);
            let name = daemon.configuration.get_loop_name(loop_id);
            senders.insert(name.index, (sender, daemon.device_health.create_reporter(name)));
            receivers.insert(name.index, receiver);
        }
        std::thread::spawn(move || {
            for line in std::io::stdin().lines().map_while(Result::ok) {
                forward_line(&line, gain, &senders).unwrap_or_else(|error| eprintln!("ignored {line:?}: {error}"));
            }
        });
        daemon.run_named_sensor(|name| Ok(Box::new(InputSensor(receivers.remove(&name.index).context("no queue")?))))
    }

    fn run_actuator(&self, mut daemon: Daemon) -> Result<()> {
        // Unlike the sensor node, it can create a device for any loop at any time.
        daemon.allow_loop_changes();
        let setpoint_count = daemon.configuration.cluster.settings.setpoint_count;
        let (sender, receiver) = sync_channel(QUEUE_CAPACITY);
        std::thread::spawn(move || print_outputs(receiver, setpoint_count));
        daemon
            .run_named_actuator(|name| Ok(Box::new(OutputActuator { loop_index: name.index, sender: sender.clone() })))
    }
}

fn main() -> std::process::ExitCode {
    let mut registry = quorumloop::Registry::default();
    registry.register(tank::LevelController, tank::create_tank, &["leak"]).expect("the description is valid");
    quorumloop::run_cli_with_devices(&registry, &StandardStreams)
}
