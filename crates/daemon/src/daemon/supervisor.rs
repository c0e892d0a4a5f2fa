//! The main thread of a running node: signals, reloads, changes and the log.

use super::alarms::{AlarmLog, RaisedAlarm};
use super::changes::ChangeRequest;
use super::clock_monitor::ClockMonitor;
use super::device_health::DeviceHealth;
use super::network_monitor::NetworkMonitor;
use super::running_node::RunningNode;
use super::state_conflicts::update_conflict_alarms;
use crate::observer::Observer;
use anyhow::Result;
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::NodeKind;
use quorumloop_configuration::apply::{ChangeAction, Transition};
use quorumloop_configuration::stored::AppliedFile;
use quorumloop_node::{SystemHost, read_system_clock, release_free_memory};
use quorumloop_recorder::{Severity, get_start_duration};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::Receiver;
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

fn save_initial_starts(host: &SystemHost, Observer { lost_state, alarms, .. }: &mut Observer) {
    if let Some(starts) = lost_state.update_listings(host.get_node(), read_system_clock().monotonic, alarms) {
        host.get_store().lock_updates().initial_starts = Some(starts);
    }
}

/// A file that needs a restart is not stored, because the restart reads it from the host.
fn run_later_file(node: &mut RunningNode, file: &AppliedFile) -> Result<()> {
    if node.execute_change(file, ChangeAction::Check)? != Transition::Live {
        return Ok(());
    }
    let running = &node.peers.configuration;
    // `apply` has made this check, but not for what has been edited on the host since.
    if running.get_node(node.peers.node_id).kind == NodeKind::Replica {
        running.parse_revision(&file.text)?.check_loops()?;
    }
    node.reloader.store_later_file(file.clone())?;
    node.execute_change(file, ChangeAction::Activate { allows_restart: false }).map(drop)
}

/// Takes the host's file if that is of a later generation which needs no restart, and then what a reload applies.
fn reload_configuration(node: &mut RunningNode) {
    if let Some(file) = node.reloader.find_later_file(&node.peers.configuration)
        && let Err(error) = run_later_file(node, &file)
    {
        tracing::error!("cannot run generation {}: {error:#}", file.plan.generation);
    }
    node.reloader.reload_configuration(&node.runtime.get_current_host().get_host(), &mut node.peers, &node.telemetry);
}

/// Returns on SIGTERM or SIGINT, or once a change has set [`RunningNode::exit`].
pub fn supervise_node(
    node: &mut RunningNode,
    requests: Receiver<ChangeRequest>,
    clock_monitor: &ClockMonitor,
    health: &DeviceHealth,
    signals: &Signals,
) {
    let (mut alarm_log, mut logged_at) = (AlarmLog::default(), Instant::now());
    let mut network_monitor = NetworkMonitor::default();
    let (mut probed_at, mut is_starting, mut program_count) = (Instant::now(), true, 0);
    let timing = node.peers.configuration.cluster.settings.timing;
    // Alarms in this time may only show that the peers are not connected yet. Those about loops are an incident if they outlast it.
    let start_duration = Duration::from_nanos(get_start_duration(timing) as u64);
    while !signals.is_stopping() && node.exit.is_none() {
        if signals.needs_reload.swap(false, Relaxed) {
            reload_configuration(node);
        }
        if let Ok(ChangeRequest { file, action, response }) = requests.recv_timeout(POLL_INTERVAL) {
            let generation = node.peers.configuration.plan.generation;
            let result = node.execute_change(&file, action);
            // The host's file may have waited for this generation, and can have later keys than the stored one.
            if node.reloader.is_incomplete && node.peers.configuration.plan.generation != generation {
                reload_configuration(node);
            }
            _ = response.send(result);
        }
        node.role.close_removed_devices(Instant::now());
        let new_count = node.runtime.get_current_host().get_host().get_node().cluster.program.list_added_hashes().len();
        if new_count < std::mem::replace(&mut program_count, new_count) {
            node.schedule_trim();
        }
        if node.trim_at.take_if(|time| *time <= Instant::now()).is_some() {
            release_free_memory();
        }
        let RunningNode { runtime, role, telemetry, peers, started_at, .. } = node;
        let host = &runtime.get_current_host().get_host();
        if probed_at.elapsed() >= CLOCK_INTERVAL {
            clock_monitor.request_measurement(peers);
            probed_at = Instant::now();
        }
        if logged_at.elapsed() >= ALARM_INTERVAL {
            let cause =
                quorumloop_node::find_failed_thread().map(|name| format!("{name} has stopped; restart the node"));
            telemetry.observer.lock_observer().alarms.set_alarm(AlarmKind::ThreadFailed, cause);
            health.update_observer(&mut telemetry.observer.lock_observer());
            if let Some(devices) = role.find_actuator_devices() {
                devices.update_alarms(&mut telemetry.observer.lock_observer().alarms);
            }
            network_monitor.update_observer(
                host.get_node(),
                &peers.configuration,
                &mut telemetry.observer.lock_observer(),
            );
            update_conflict_alarms(host.get_node(), &peers.configuration, &mut telemetry.observer.lock_observer());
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
    }
}
