//! The command line with sensor and actuator nodes that append every device call to the file `DEVICE_LOG`.
//!
//! A record is `u8 kind, u8 value count, u16 loop, u32 process id, i64 monotonic time, i64 period` and the `f32` values.
//! Each is one unbuffered write, so a killed node loses none.

use quorumloop::anyhow::Result;
use quorumloop::operations::Daemon;
use quorumloop::{ActuatorDevice, Devices, LoopName, Registry, SensorDevice};
use rustix::time::{ClockId, clock_gettime};
use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use zerocopy::IntoBytes;

struct LoggingDevice {
    log: Arc<File>,
    loop_id: u16,
    generator: fastrand::Rng,
}

impl LoggingDevice {
    /// Each loop is named `loop` and its number in the deployment.
    fn new(log: &Arc<File>, name: LoopName) -> Result<Box<Self>> {
        Ok(Box::new(Self {
            log: log.clone(),
            loop_id: name.name.trim_start_matches("loop").parse()?,
            generator: fastrand::Rng::new(),
        }))
    }

    fn log_call(&self, kind: u8, period: i64, values: &[f32]) {
        let now = clock_gettime(ClockId::Monotonic);
        let times = [now.tv_sec * 1_000_000_000 + now.tv_nsec, period];
        let header = [kind, values.len() as u8];
        let record =
            [&header[..], self.loop_id.as_bytes(), std::process::id().as_bytes(), times.as_bytes(), values.as_bytes()]
                .concat();
        (&*self.log).write_all(&record).expect("DEVICE_LOG is writable");
    }
}

impl SensorDevice for LoggingDevice {
    /// Every reading is a random even integer below 2^23. One in 64 is NaN, and one call in 256 sends nothing.
    fn read_channels(&mut self, period: i64, _feedback: &[f32], channels: &mut [f32]) -> bool {
        if self.generator.u8(..) == 0 {
            return false;
        }
        channels.fill_with(|| {
            if self.generator.u8(..64) == 0 { f32::NAN } else { (2 * self.generator.u32(..1 << 22)) as f32 }
        });
        self.log_call(b'S', period, &channels[..3]);
        true
    }
}

impl ActuatorDevice for LoggingDevice {
    fn apply_setpoints(&mut self, period: i64, setpoints: &[f32]) {
        self.log_call(b'A', period, setpoints);
    }

    fn signal_miss(&mut self, period: i64, held_setpoints: &[f32]) {
        self.log_call(b'M', period, held_setpoints);
    }
}

struct LoggingDevices;

fn open_log() -> Result<Arc<File>> {
    Ok(Arc::new(File::options().append(true).create(true).open(std::env::var("DEVICE_LOG")?)?))
}

impl Devices for LoggingDevices {
    fn run_sensor(&self, daemon: Daemon) -> Result<()> {
        let log = open_log()?;
        daemon.run_named_sensor(|name| Ok(LoggingDevice::new(&log, name)?))
    }

    fn run_actuator(&self, daemon: Daemon) -> Result<()> {
        let log = open_log()?;
        daemon.run_named_actuator(|name| Ok(LoggingDevice::new(&log, name)?))
    }
}

fn main() -> std::process::ExitCode {
    quorumloop::run_cli_with_devices(&Registry::default(), &LoggingDevices)
}
