//! The device of a sensor node, and the threads that receive its frames.
//!
//! Workers never read a socket or decode a frame, so no traffic can delay them. GOOSE and Sampled Values have separate
//! sockets and threads, so that a flood of one does not overflow the queue of the other.

use crate::setpoint_message::FRAME_SIZE_MAX;
use crate::socket::{PacketSocket, Selection};
use crate::subscriber::MILLISECOND;
use crate::subscription::{Inlet, StreamKey, Subscription, get_stream_key};
use anyhow::{Context, Result};
use iec61850_rs::proto::ethernet::Frame;
use quorumloop_daemon::DeviceReporter;
use quorumloop_engine::SensorDevice;
use quorumloop_node::read_system_clock;
use quorumloop_wire::{Period, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A new node has no values until the next retransmission of GOOSE, or the next wrap of `smpCnt`.
const START_DURATION: Time = 2500 * MILLISECOND;

pub struct BusSensor {
    pub inlets: Vec<Inlet>,
    /// It supplies the remaining channels.
    pub other_sensor: Option<Box<dyn SensorDevice>>,
}

impl SensorDevice for BusSensor {
    fn read_channels(&mut self, period: Period, applied: &[f32], channels: &mut [f32]) -> bool {
        if !self.other_sensor.as_mut().is_some_and(|sensor| sensor.read_channels(period, applied, channels)) {
            channels.fill(f32::NAN);
        }
        let now = read_system_clock().monotonic;
        self.inlets.iter_mut().for_each(|inlet| inlet.write_readings(period, now, channels));
        true
    }

    fn needs_receipt(&self) -> bool {
        self.other_sensor.iter().any(|sensor| sensor.needs_receipt()) || self.inlets.iter().any(Inlet::needs_receipt)
    }

    fn store_receipt(&mut self, period: Period, find_reading: &dyn Fn(usize) -> Option<f32>) {
        self.other_sensor.iter_mut().for_each(|sensor| sensor.store_receipt(period, find_reading));
        self.inlets.iter_mut().for_each(|inlet| inlet.store_receipt(period, find_reading));
    }
}

pub struct Receiver {
    socket: PacketSocket,
    subscriptions: BTreeMap<StreamKey, Vec<(Subscription, DeviceReporter)>>,
}

impl Receiver {
    /// All `subscriptions` have `ethertype`.
    pub fn open(interface: &str, ethertype: u16, subscriptions: Vec<(Subscription, DeviceReporter)>) -> Result<Self> {
        let sources = Vec::from_iter(subscriptions.iter().map(|(subscription, _)| subscription.get_publisher().source));
        let socket = PacketSocket::open(interface, Selection::Sources(ethertype, &sources))?;
        let mut receiver = Self { socket, subscriptions: BTreeMap::new() };
        for (subscription, reporter) in subscriptions {
            receiver.subscriptions.entry(subscription.get_key()).or_default().push((subscription, reporter));
        }
        Ok(receiver)
    }

    fn report_health(&mut self, now: Time, is_starting: bool) {
        let link = self.socket.check_link();
        for (subscription, reporter) in self.subscriptions.values_mut().flatten() {
            if link.is_err() {
                subscription.expire_readings();
            }
            subscription.update_limits();
            let (fault, readings) = (subscription.take_fault(), subscription.check_readings(now));
            let publisher = subscription.get_publisher();
            match (&link, readings.and(fault)) {
                (Err(error), _) => reporter.report_error(error),
                (_, Ok(())) => reporter.report_success(),
                (_, Err(_)) if is_starting => {}
                (_, Err(error)) => {
                    reporter.report_error(format!("{} from {}: {error:#}", publisher.id, publisher.source))
                }
            }
        }
    }

    fn receive_frames(mut self) -> ! {
        let (mut buffer, started_at) = ([0; FRAME_SIZE_MAX], read_system_clock().monotonic);
        let (mut reported_at, mut is_starting) = (started_at, true);
        loop {
            let reception = self.socket.receive_frame(&mut buffer);
            let clock = read_system_clock();
            match reception {
                Ok(Some((bytes, arrived_at))) => {
                    // A frame that has waited in the queue, such as during a pause of this process, is not a new reading.
                    let arrived_at = clock.monotonic - (clock.now - arrived_at).max(0);
                    if let Ok(frame) = Frame::parse(bytes) {
                        let subscriptions = self.subscriptions.get_mut(&get_stream_key(&frame)).into_iter().flatten();
                        subscriptions.for_each(|(subscription, _)| {
                            subscription.receive_frame(&frame, arrived_at, clock.monotonic)
                        });
                    }
                }
                Ok(None) => {}
                // The interface is down. The next report says so.
                Err(_) => std::thread::sleep(REPORT_INTERVAL),
            }
            if clock.monotonic - reported_at >= REPORT_INTERVAL.as_nanos() as Time {
                self.report_health(clock.monotonic, is_starting);
                (reported_at, is_starting) = (clock.monotonic, clock.monotonic - started_at < START_DURATION);
            }
        }
    }

    /// The thread runs until the process ends.
    pub fn start_thread(self) -> Result<()> {
        self.socket.set_receive_timeout(REPORT_INTERVAL)?;
        let thread = std::thread::Builder::new().name("iec61850".into()).spawn(|| self.receive_frames());
        thread.map(drop).context("cannot start a thread")
    }
}
