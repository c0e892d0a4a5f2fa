//! Collects the errors that a node's devices report, for the alarm `device_failed` and the metrics.

use crate::observer::Observer;
use parking_lot::Mutex;
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::Configuration;
use quorumloop_engine::LoopName;
use quorumloop_wire::LoopId;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The alarm lasts this long after the last error, so that an intermittent fault raises one alarm. Its cause changes at
/// most this often, which bounds the rate of log lines.
const HOLD_DURATION: Duration = Duration::from_secs(2);
/// In characters. It bounds the size of a report.
const CAUSE_LENGTH_MAX: usize = 200;

struct Failure {
    cause: String,
    cause_set_at: Instant,
    last_error_at: Instant,
    is_followed_by_success: bool,
}

#[derive(Default)]
struct State {
    reporter_count: usize,
    success_count: u64,
    error_count: u64,
    /// By loop and reporter index.
    failures: BTreeMap<(LoopId, usize), Failure>,
}

/// Creates the [`DeviceReporter`]s of a sensor or actuator node. Clones share their state.
#[derive(Clone)]
pub struct DeviceHealth {
    configuration: Arc<Mutex<Arc<Configuration>>>,
    state: Arc<Mutex<State>>,
}

/// Reports the result of each exchange with one piece of equipment. Its methods take a lock, so call them on the thread
/// that does the I/O, and not in a method of `SensorDevice` or `ActuatorDevice`.
#[derive(Clone)]
pub struct DeviceReporter {
    key: (LoopId, usize),
    state: Arc<Mutex<State>>,
}

impl DeviceHealth {
    pub(super) fn new(configuration: Arc<Mutex<Arc<Configuration>>>) -> Self {
        Self { configuration, state: Arc::default() }
    }

    /// A loop can have several reporters. The success of one does not clear the error of another.
    ///
    /// # Panics
    ///
    /// If the configuration has no loop `name`.
    pub fn create_reporter(&self, name: LoopName) -> DeviceReporter {
        let cluster = self.configuration.lock().cluster.clone();
        let loop_id = cluster.get_sites().find_loop(name).unwrap_or_else(|| panic!("there is no loop {name}"));
        let mut state = self.state.lock();
        state.reporter_count += 1;
        DeviceReporter { key: (loop_id, state.reporter_count), state: self.state.clone() }
    }

    pub(super) fn update_observer(&self, observer: &mut Observer) {
        let cluster = self.configuration.lock().cluster.clone();
        let (mut state, mut causes) = (self.state.lock(), BTreeMap::<LoopId, Vec<String>>::new());
        state.failures.retain(|&(loop_id, _), failure| {
            let is_raised = cluster.has_loop(loop_id)
                && (!failure.is_followed_by_success || failure.last_error_at.elapsed() < HOLD_DURATION);
            causes.entry(loop_id).or_default().extend(is_raised.then(|| failure.cause.clone()));
            is_raised
        });
        for (loop_id, causes) in causes {
            let cause = (!causes.is_empty()).then(|| causes.join("; "));
            observer.alarms.set_loop_alarm(AlarmKind::DeviceFailed, loop_id, cause);
        }
        observer.totals.counters.device_success_count = state.success_count;
        observer.totals.counters.device_error_count = state.error_count;
    }
}

impl DeviceReporter {
    /// Counts a successful exchange. The alarm then ends 2 s after the last error.
    pub fn report_success(&self) {
        let mut state = self.state.lock();
        state.success_count += 1;
        state.failures.entry(self.key).and_modify(|failure| failure.is_followed_by_success = true);
    }

    /// Counts a failed exchange, and raises the alarm `device_failed` with the first 200 characters of `cause`.
    pub fn report_error(&self, cause: impl Display) {
        let replace_control = |character: char| if character.is_control() { ' ' } else { character };
        let cause = format!("{cause:#}").chars().map(replace_control).take(CAUSE_LENGTH_MAX).collect();
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.error_count += 1;
        let (cause, cause_set_at) = match state.failures.remove(&self.key) {
            Some(failure) if now - failure.cause_set_at < HOLD_DURATION => (failure.cause, failure.cause_set_at),
            _ => (cause, now),
        };
        state
            .failures
            .insert(self.key, Failure { cause, cause_set_at, last_error_at: now, is_followed_by_success: false });
    }
}
