//! Repeats the Modbus cycle of each piece of equipment.

use crate::connection::Connection;
use anyhow::{Context, Result};
use quorumloop_daemon::{Daemon, DeviceHealth};
use quorumloop_engine::LoopName;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

/// The longest time for [`Cycle::finish_cycles`]. systemd kills a node 90 s after SIGTERM.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(60);
/// Between two calls of [`Cycle::is_urgent`].
pub const URGENCY_INTERVAL: Duration = Duration::from_millis(20);

/// What a node does with one piece of equipment in each interval.
pub trait Cycle: Send + 'static {
    fn run_cycle(&mut self, connection: &mut Connection) -> impl Future<Output = Result<()>> + Send;

    /// Returns the time from the start of the last cycle to that of the next.
    fn get_interval(&self) -> Duration;

    /// Returns whether the next cycle must start before its interval has passed.
    fn is_urgent(&self) -> bool {
        false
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

/// Runs `cycle` in each interval, and finishes it after a message on `stop_receiver`.
pub async fn repeat_cycles(
    mut cycle: impl Cycle,
    mut connection: Connection,
    mut stop_receiver: watch::Receiver<()>,
    report_result: impl Fn(Result<()>),
) {
    let (mut start_at, mut is_stopping) = (Instant::now(), false);
    let endpoint = connection.transport.endpoint.to_string();
    while !is_stopping {
        let was_connected = connection.transport.is_connected();
        report_result(cycle.run_cycle(&mut connection).await.with_context(|| endpoint.clone()));
        // Repeating a cycle that has lost the connection keeps the readings within their age limits.
        let is_repeated = was_connected && !connection.transport.is_connected();
        start_at = Instant::now().max(if is_repeated { start_at } else { start_at + cycle.get_interval() });
        loop {
            let check_at = start_at.min(Instant::now() + URGENCY_INTERVAL);
            is_stopping = timeout_at(check_at, stop_receiver.changed()).await.is_ok();
            if is_stopping || check_at == start_at || cycle.is_urgent() {
                break start_at = check_at;
            }
        }
    }
    if let Err(error) = cycle.finish_cycles(&mut connection).await {
        tracing::error!("{endpoint} may lack the safe setpoints: {error:#}");
    }
}

/// A loop's device holds it. Dropping it finishes the loop's cycles.
#[derive(Default)]
pub struct CycleGuard(watch::Sender<()>);

impl Drop for CycleGuard {
    fn drop(&mut self) {
        self.0.send_replace(());
    }
}

/// The thread that runs all cycles of a node.
pub struct Scheduler {
    runtime: Runtime,
    health: DeviceHealth,
    /// Each task holds a receiver, and finishes after a message.
    stop_sender: watch::Sender<()>,
}

impl Scheduler {
    pub fn new(daemon: &Daemon) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("sunspec").enable_all().build()?;
        Ok(Self { runtime, health: daemon.device_health.clone(), stop_sender: watch::Sender::new(()) })
    }

    pub fn start_cycles(&self, name: LoopName, guard: &CycleGuard, connection: Connection, cycle: impl Cycle) {
        let reporter = self.health.create_reporter(name);
        let report_result = move |result: Result<()>| match result {
            Ok(()) => reporter.report_success(),
            Err(error) => reporter.report_error(error),
        };
        let (loop_stop_sender, mut node_stop_receiver) = (guard.0.clone(), self.stop_sender.subscribe());
        let cycles = repeat_cycles(cycle, connection, loop_stop_sender.subscribe(), report_result);
        let forward_stop = async move {
            _ = node_stop_receiver.changed().await;
            loop_stop_sender.send_replace(());
            std::future::pending().await
        };
        self.runtime.spawn(select_first(cycles, forward_stop));
    }

    /// Waits for [`Cycle::finish_cycles`].
    pub fn wait_for_writers(&self) {
        self.stop_sender.send_replace(());
        if self.runtime.block_on(async { timeout(STOP_TIMEOUT, self.stop_sender.closed()).await }).is_err() {
            let count = self.stop_sender.receiver_count();
            tracing::error!("{count} pieces of equipment may lack the safe setpoints after {STOP_TIMEOUT:?}");
        }
    }

    pub fn stop_cycles(self) {
        self.runtime.shutdown_background();
    }
}
