//! Repeats the Modbus cycle of each piece of equipment.

use crate::configuration::EquipmentGroup;
use crate::connection::{Connection, Preemption};
use crate::saved_addresses::SavedAddresses;
use anyhow::Result;
use quorumloop_daemon::{Daemon, DeviceHealth};
use quorumloop_engine::LoopName;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout, timeout_at};

/// When a node stops, the cycles that write the safe setpoints get this time and [`STOP_REQUEST_COUNT`] request timeouts.
/// It covers the longest quiet time of a new connection.
const STOP_TIMEOUT: Duration = Duration::from_secs(4);
/// The rest of the running cycle and a whole one.
const STOP_REQUEST_COUNT: u32 = 24;

const WATCHDOG_INTERVAL: Duration = Duration::from_millis(100);

/// It is called in each [`WATCHDOG_INTERVAL`] of a running cycle, and its error raises the alarm.
pub type Watchdog = Box<dyn Fn() -> Result<()> + Send + Sync>;

/// What a node does with one piece of equipment in each interval.
pub trait Cycle: Send + 'static {
    fn run_cycle(&mut self, connection: &mut Connection) -> impl Future<Output = Result<()>> + Send;

    fn create_watchdog(&self) -> Option<Watchdog> {
        None
    }

    /// A notification starts the next cycle before its interval has passed.
    fn get_wakeup(&self) -> Arc<Notify> {
        Arc::default()
    }

    /// Returns the longest wait for the next cycle, if the last one has failed.
    fn find_retry_delay(&self) -> Option<Duration> {
        None
    }

    fn create_preemption(&self) -> Option<Preemption> {
        None
    }

    /// Leaves the equipment safe when the node stops. Only a writer has anything to do.
    fn finish_cycles(&mut self, _connection: &mut Connection) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }
}

/// Returns the output of the future that completes first, and drops the other.
pub async fn select_first<T>(first: impl Future<Output = T>, second: impl Future<Output = T>) -> T {
    let (mut first, mut second) = (pin!(first), pin!(second));
    std::future::poll_fn(|context| match first.as_mut().poll(context) {
        Poll::Pending => second.as_mut().poll(context),
        output => output,
    })
    .await
}

async fn await_with_watchdog<F: Future>(
    future: F,
    watchdog: Option<&Watchdog>,
    report_error: impl Fn(anyhow::Error),
) -> F::Output {
    let Some(check_progress) = watchdog else { return future.await };
    let mut future = pin!(future);
    loop {
        match timeout(WATCHDOG_INTERVAL, &mut future).await {
            Ok(output) => return output,
            Err(_) => check_progress().unwrap_or_else(&report_error),
        }
    }
}

/// Runs `cycle` in each `interval`, and finishes it after a message on `stop_receiver`.
pub async fn repeat_cycles(
    mut cycle: impl Cycle,
    mut connection: Connection,
    interval: Duration,
    mut saved_addresses: SavedAddresses,
    mut stop_receiver: watch::Receiver<()>,
    report_result: impl Fn(Result<()>),
) {
    connection.set_preemption(cycle.create_preemption());
    connection.set_fallback_addresses(saved_addresses.get_addresses());
    let (mut start_at, mut is_stopping) = (Instant::now(), false);
    let (watchdog, endpoint) = (cycle.create_watchdog(), connection.endpoint.to_string());
    let report_error = |error: anyhow::Error| report_result(Err(error.context(endpoint.clone())));
    let wakeup = cycle.get_wakeup();
    while !is_stopping {
        let was_connected = connection.is_connected();
        match await_with_watchdog(cycle.run_cycle(&mut connection), watchdog.as_ref(), report_error).await {
            Ok(()) => report_result(Ok(())),
            Err(error) => report_error(error),
        }
        saved_addresses.save_addresses(&connection);
        // Repeating a cycle that has lost the connection keeps the readings within their age limits.
        let is_repeated = was_connected && !connection.is_connected();
        start_at = Instant::now().max(if is_repeated { start_at } else { start_at + interval });
        start_at = cycle.find_retry_delay().map_or(start_at, |delay| start_at.min(Instant::now() + delay));
        let wait_for_stop = async { is_stopping = timeout_at(start_at, stop_receiver.changed()).await.is_ok() };
        select_first(wait_for_stop, wakeup.notified()).await;
        start_at = start_at.min(Instant::now());
    }
    if let Err(error) = cycle.finish_cycles(&mut connection).await {
        tracing::error!("{} may lack the safe setpoints: {error:#}", connection.endpoint);
    }
}

/// The thread that runs all cycles of a node.
pub struct Scheduler {
    runtime: Runtime,
    health: DeviceHealth,
    data_directory: PathBuf,
    /// Each task holds a receiver, and finishes after a message.
    stop_sender: watch::Sender<()>,
}

impl Scheduler {
    pub fn new(daemon: &Daemon) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("sunspec").enable_all().build()?;
        Ok(Self {
            runtime,
            data_directory: daemon.get_data_directory().into(),
            health: daemon.device_health.clone(),
            stop_sender: watch::Sender::new(()),
        })
    }

    pub fn start_cycles(&self, group: &EquipmentGroup, name: LoopName, cycle: impl Cycle) {
        let (connection, reporter) = (group.create_connection(name.index as usize), self.health.create_reporter(name));
        let report_result = move |result: Result<()>| match result {
            Ok(()) => reporter.report_success(),
            Err(error) => reporter.report_error(error),
        };
        let saved_addresses = SavedAddresses::read_from_directory(&self.data_directory, &connection.endpoint);
        let stop_receiver = self.stop_sender.subscribe();
        self.runtime.spawn(repeat_cycles(
            cycle,
            connection,
            group.interval,
            saved_addresses,
            stop_receiver,
            report_result,
        ));
    }

    /// Waits for [`Cycle::finish_cycles`]. `request_timeout` is the longest of any table.
    pub fn wait_for_writers(&self, request_timeout: Duration) {
        self.stop_sender.send_replace(());
        let duration = STOP_TIMEOUT + STOP_REQUEST_COUNT * request_timeout;
        if self.runtime.block_on(async { timeout(duration, self.stop_sender.closed()).await }).is_err() {
            let count = self.stop_sender.receiver_count();
            tracing::error!("{count} pieces of equipment may lack the safe setpoints after {duration:?}");
        }
    }

    pub fn stop_cycles(self) {
        self.runtime.shutdown_background();
    }
}
