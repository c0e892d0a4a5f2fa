//! The device of an actuator node. The worker itself sends each message, so no other thread lies before the deadline.

use crate::setpoint_message::{MessageHeader, SetpointEncoder, SetpointStream};
use crate::socket::PacketSocket;
use anyhow::{Context, Result};
use iec61850_rs::{MacAddr, TimeQuality, UtcTime};
use quorumloop_daemon::DeviceReporter;
use quorumloop_engine::ActuatorDevice;
use quorumloop_node::{read_clock_error_bound, read_system_clock};
use quorumloop_wire::Period;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};
use std::time::Duration;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// What a loop's device shares with the thread that reports its errors.
pub struct OutputPort {
    socket: PacketSocket,
    source: MacAddr,
    is_clock_synchronized: AtomicBool,
    has_link: AtomicBool,
}

pub struct BusActuator {
    port: Arc<OutputPort>,
    encoder: SetpointEncoder,
    applied_period: Option<Period>,
    is_sent: bool,
    /// Of a send that has failed since the last report, or 0.
    pub error_number: Arc<AtomicI32>,
}

impl OutputPort {
    pub fn new(socket: PacketSocket) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            source: socket.read_mac_address()?,
            socket,
            is_clock_synchronized: false.into(),
            has_link: true.into(),
        }))
    }

    /// Each loop has its [`BusActuator::error_number`]. The thread runs until the process ends.
    pub fn start_reporting(self: Arc<Self>, loops: Vec<(Arc<AtomicI32>, DeviceReporter)>) -> Result<()> {
        let report_errors = move || {
            loop {
                self.is_clock_synchronized.store(read_clock_error_bound().is_ok_and(|bound| bound.is_some()), Relaxed);
                std::thread::sleep(REPORT_INTERVAL);
                let link = self.socket.check_link();
                self.has_link.store(link.is_ok(), Relaxed);
                for (error_number, reporter) in &loops {
                    match (&link, error_number.swap(0, Relaxed)) {
                        (Err(error), _) => reporter.report_error(format!("cannot send GOOSE: {error:#}")),
                        (_, 0) => reporter.report_success(),
                        (_, number) => reporter.report_error(format!(
                            "cannot send GOOSE on {}: {}",
                            self.socket.interface,
                            io::Error::from_raw_os_error(number)
                        )),
                    }
                }
            }
        };
        std::thread::Builder::new()
            .name("iec61850".into())
            .spawn(report_errors)
            .map(drop)
            .context("cannot start a thread")
    }
}

impl BusActuator {
    pub fn new(port: Arc<OutputPort>, stream: SetpointStream) -> Self {
        let encoder = SetpointEncoder::new(stream);
        Self { port, encoder, applied_period: None, is_sent: true, error_number: Arc::default() }
    }

    fn send_message(&mut self, period: Period, is_miss: bool, setpoints: &[f32]) {
        let is_synchronized = self.port.is_clock_synchronized.load(Relaxed);
        let quality = TimeQuality { clock_not_synchronized: !is_synchronized, ..TimeQuality::UNSYNCHRONIZED };
        let time = UtcTime::from_unix_nanos(read_system_clock().now.max(0) as u64, quality);
        let header = MessageHeader { period, is_miss, applied_period: self.applied_period };
        let result = match self.encoder.encode_frame(self.port.source, time, header, setpoints) {
            Ok(frame) => self.port.socket.send_frame(frame).map_err(|error| error.raw_os_error().unwrap_or(libc::EIO)),
            Err(_) => Err(libc::EMSGSIZE),
        };
        self.is_sent = result.inspect_err(|&number| self.error_number.store(number, Relaxed)).is_ok();
    }
}

impl ActuatorDevice for BusActuator {
    fn apply_setpoints(&mut self, period: Period, setpoints: &[f32]) {
        self.applied_period = Some(period);
        self.send_message(period, false, setpoints);
    }

    fn signal_miss(&mut self, period: Period, held_setpoints: &[f32]) {
        self.send_message(period, true, held_setpoints);
    }

    /// GOOSE has no acknowledgement, so this shows only that the interface has a link and has taken the frame.
    fn is_output_confirmed(&self) -> bool {
        self.is_sent && self.port.has_link.load(Relaxed)
    }
}
