//! Repeats the Modbus cycle of each piece of equipment.

use crate::configuration::EquipmentGroup;
use crate::connection::Connection;
use anyhow::Result;
use quorumloop_engine::LoopName;
use quorumloop_operations::{Daemon, DeviceHealth};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

/// The time for the last cycles, which write the safe setpoints, when a node stops.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// What a node does with one piece of equipment in each interval.
pub trait Cycle: Send + 'static {
    fn run_cycle(&mut self, connection: &mut Connection) -> impl Future<Output = Result<()>> + Send;
}

/// The thread that runs all cycles of a node.
pub struct Scheduler {
    runtime: Runtime,
    health: DeviceHealth,
    /// Each task holds a receiver, and ends one cycle after a message.
    stop_sender: watch::Sender<()>,
}

impl Scheduler {
    pub fn new(daemon: &Daemon) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("sunspec").enable_all().build()?;
        Ok(Self { runtime, health: daemon.device_health.clone(), stop_sender: watch::Sender::new(()) })
    }

    pub fn start_cycles(&self, group: &EquipmentGroup, name: LoopName, mut cycle: impl Cycle) {
        let (mut connection, interval) = (group.create_connection(name.index as usize), group.interval);
        let (reporter, mut stop_receiver) = (self.health.create_reporter(name), self.stop_sender.subscribe());
        self.runtime.spawn(async move {
            let (mut start_at, mut is_stopping) = (Instant::now(), false);
            loop {
                let was_connected = connection.is_connected();
                match cycle.run_cycle(&mut connection).await {
                    Ok(()) => reporter.report_success(),
                    Err(error) => reporter.report_error(error.context(connection.endpoint.to_string())),
                }
                if is_stopping {
                    return;
                }
                // Repeating a cycle that has lost the connection keeps the readings within their age limits.
                let is_repeated = was_connected && !connection.is_connected();
                start_at = Instant::now().max(if is_repeated { start_at } else { start_at + interval });
                is_stopping = timeout_at(start_at, stop_receiver.changed()).await.is_ok();
            }
        });
    }

    pub fn stop_cycles(self) {
        self.stop_sender.send_replace(());
        _ = self.runtime.block_on(async { timeout(STOP_TIMEOUT, self.stop_sender.closed()).await });
        self.runtime.shutdown_background();
    }
}
