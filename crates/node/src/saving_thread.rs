//! A thread that writes a file periodically, and once more when its node stops.

use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

/// Dropping it ends the thread after a last write.
pub struct SavingThread {
    stop_sender: Sender<()>,
    exit_receiver: Receiver<()>,
    stop_timeout: Duration,
    report_timeout: fn(),
}

/// Tells the thread that its [`SavingThread`] was dropped.
pub struct StopSignal(Receiver<()>);

impl StopSignal {
    /// Blocks for up to `timeout`. Returns true if the next write is the last.
    pub fn wait_for_stop(&self, timeout: Duration) -> bool {
        self.0.recv_timeout(timeout) != Err(RecvTimeoutError::Timeout)
    }
}

impl SavingThread {
    /// A drop waits up to `stop_timeout` for `run_writes` to return, and otherwise calls `report_timeout`.
    pub fn spawn_thread(
        name: &str,
        stop_timeout: Duration,
        report_timeout: fn(),
        run_writes: impl FnOnce(StopSignal) + Send + 'static,
    ) -> io::Result<Self> {
        let ((stop_sender, stop_receiver), (exit_sender, exit_receiver)) = (channel(), channel());
        crate::spawn_service_thread(name, move || {
            run_writes(StopSignal(stop_receiver));
            _ = exit_sender.send(());
        })?;
        Ok(Self { stop_sender, exit_receiver, stop_timeout, report_timeout })
    }
}

impl Drop for SavingThread {
    fn drop(&mut self) {
        _ = self.stop_sender.send(());
        if self.exit_receiver.recv_timeout(self.stop_timeout).is_err() {
            (self.report_timeout)();
        }
    }
}
