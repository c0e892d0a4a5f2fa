//! The command line with sensor and actuator nodes that append every device call to the file `DEVICE_LOG`.
//!
//! A record is `u8 kind, u8 value count, u16 loop, u32 process id, i64 monotonic time, i64 period` and the `f32` values.
//! Each is one unbuffered write, so a killed node loses none. After SIGUSR2, one call of an actuator device blocks for a random time
//! of up to `DEVICE_STALL_MAX_NS`, and its record has that time in place of a period.

use quorumloop::anyhow::Result;
use quorumloop::operations::Daemon;
use quorumloop::{ActuatorDevice, Devices, Registry, SensorDevice};
use rustix::time::{ClockId, clock_gettime};
use std::fs::File;
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use zerocopy::IntoBytes;

static IS_STALL_REQUESTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

struct LoggingDevice {
    log: Arc<File>,
    loop_id: u16,
    generator: fastrand::Rng,
    needs_receipt: bool,
}

impl LoggingDevice {
    fn new(log: &Arc<File>, loop_id: u32) -> Result<Box<Self>> {
        let (log, generator) = (log.clone(), fastrand::Rng::new());
        Ok(Box::new(Self { log, loop_id: loop_id.try_into()?, generator, needs_receipt: false }))
    }

    /// The draw selects one of the loops.
    fn stall_if_requested(&mut self) {
        if self.generator.u8(..8) == 0 && IS_STALL_REQUESTED.swap(false, Ordering::Relaxed) {
            let duration_max_ns: Option<u32> =
                std::env::var("DEVICE_STALL_MAX_NS").ok().and_then(|text| text.parse().ok());
            let duration_ns = self.generator.u32(..duration_max_ns.expect("DEVICE_STALL_MAX_NS is a number"));
            self.log_call(b'B', duration_ns.into(), &[]);
            std::thread::sleep(Duration::from_nanos(duration_ns.into()));
        }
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
        self.needs_receipt ^= self.generator.u8(..if self.needs_receipt { 4 } else { 32 }) == 0;
        true
    }

    fn needs_receipt(&self) -> bool {
        self.needs_receipt
    }

    /// A channel that the receipt lacks is logged as -1.
    fn store_receipt(&mut self, period: i64, find_reading: &dyn Fn(usize) -> Option<f32>) {
        self.log_call(b'R', period, &[0, 1].map(|channel| find_reading(channel).unwrap_or(-1.0)));
    }
}

impl ActuatorDevice for LoggingDevice {
    fn apply_setpoints(&mut self, period: i64, setpoints: &[f32]) {
        self.log_call(b'A', period, setpoints);
        self.stall_if_requested();
    }

    fn signal_miss(&mut self, period: i64, held_setpoints: &[f32]) {
        self.log_call(b'M', period, held_setpoints);
        self.stall_if_requested();
    }
}

struct LoggingDevices;

fn open_log() -> Result<Arc<File>> {
    Ok(Arc::new(File::options().append(true).create(true).open(std::env::var("DEVICE_LOG")?)?))
}

impl Devices for LoggingDevices {
    fn run_sensor(&self, mut daemon: Daemon) -> Result<()> {
        let log = open_log()?;
        daemon.allow_loop_changes();
        daemon.run_sensor(|loop_id| Ok(LoggingDevice::new(&log, loop_id)?))
    }

    fn run_actuator(&self, mut daemon: Daemon) -> Result<()> {
        let log = open_log()?;
        signal_hook::flag::register(signal_hook::consts::SIGUSR2, IS_STALL_REQUESTED.clone())?;
        daemon.allow_loop_changes();
        daemon.run_actuator(|loop_id| Ok(LoggingDevice::new(&log, loop_id)?))
    }
}

fn main() -> std::process::ExitCode {
    quorumloop::run_cli_with_devices(&Registry::default(), &LoggingDevices)
}
