//! The main thread of a running node: signals, reloads and the log.

use super::actuator_devices::ActuatorDevices;
use super::alarms::{AlarmLog, RaisedAlarm};
use super::clock_monitor::ClockMonitor;
use super::device_health::DeviceHealth;
use super::peers::Peers;
use super::reload::Reloader;
use super::telemetry::Telemetry;
use crate::observer::Observer;
use quorumloop_node::{SystemHost, read_system_clock};
use quorumloop_recorder::{Severity, get_start_duration};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const ALARM_INTERVAL: Duration = Duration::from_millis(500);
const CLOCK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Signals {
    is_stopping: Arc<AtomicBool>,
    needs_reload: Arc<AtomicBool>,
}

impl Signals {
    pub fn catch_signals() -> io::Result<Self> {
        let signals = Self::default();
        let Self { is_stopping, needs_reload } = &signals;
        for (signal, flag) in [(SIGINT, is_stopping), (SIGTERM, is_stopping), (SIGHUP, needs_reload)] {
            signal_hook::flag::register(signal, flag.clone())?;
        }
        Ok(signals)
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }
}

/// What the devices of a sensor or an actuator node report.
pub struct DeviceReports<'a> {
    pub health: &'a DeviceHealth,
    pub actuator_devices: Option<&'a ActuatorDevices>,
}

fn save_initial_starts(host: &SystemHost, Observer { lost_state, alarms, .. }: &mut Observer) {
    if let Some(starts) = lost_state.update_listings(host.get_node(), read_system_clock().monotonic, alarms) {
        host.get_store().lock_updates().initial_starts = Some(starts);
    }
}

/// Returns on SIGTERM or SIGINT.
pub fn supervise_node(
    host: &SystemHost,
    mut peers: Peers,
    reloader: &Reloader,
    telemetry: &Telemetry,
    clock_monitor: &ClockMonitor,
    DeviceReports { health, actuator_devices }: DeviceReports,
    signals: &Signals,
) {
    let (mut alarm_log, mut logged_at) = (AlarmLog::default(), Instant::now());
    let (started_at, mut probed_at, mut is_starting) = (Instant::now(), Instant::now(), true);
    let timing = host.get_node().cluster.settings.timing;
    // Alarms in this time may only show that the peers are not connected yet. Those about loops are an incident if they outlast it.
    let start_duration = Duration::from_nanos(get_start_duration(timing) as u64);
    while !signals.is_stopping() {
        if signals.needs_reload.swap(false, Relaxed) {
            reloader.reload_configuration(host, &mut peers, telemetry);
        }
        if probed_at.elapsed() >= CLOCK_INTERVAL {
            clock_monitor.request_measurement(&peers);
            probed_at = Instant::now();
        }
        if logged_at.elapsed() >= ALARM_INTERVAL {
            health.update_observer(&mut telemetry.observer.lock_observer());
            if let Some(devices) = actuator_devices {
                devices.update_alarms(&mut telemetry.observer.lock_observer().alarms);
            }
            let report = telemetry.observer.create_report();
            let raised = alarm_log.log_changes(&peers.configuration, peers.node_id, &report);
            let recurrence = alarm_log.log_recurrences(host.get_node().command_mailbox.read_condition_recurrences());
            let was_starting = std::mem::replace(&mut is_starting, started_at.elapsed() < start_duration);
            let lasting = report.alarms.iter().filter(|alarm| was_starting && !alarm.loops.is_empty()).map(|alarm| {
                RaisedAlarm { severity: Severity::Major, cause: format!("alarm: {alarm}"), loops: alarm.loops.clone() }
            });
            let raised = RaisedAlarm::merge_alarms(raised.into_iter().chain(recurrence).chain(lasting));
            if let Some(alarm) = raised.filter(|_| !is_starting) {
                telemetry.trigger_incident(alarm);
            }
            logged_at = Instant::now();
        }
        save_initial_starts(host, &mut telemetry.observer.lock_observer());
        peers.refresh_addresses(host);
        std::thread::sleep(POLL_INTERVAL);
    }
}
