//! Tells the main thread whether another thread's writes of a file fail or are too slow.

use parking_lot::Mutex;
use quorumloop_node::SAVE_DURATION_MAX;
use std::io;
use std::sync::Arc;
use std::time::Instant;

#[derive(Default)]
struct State {
    /// Of the write in progress.
    started_at: Option<Instant>,
    /// Of the last write that has ended.
    failure: Option<String>,
}

#[derive(Clone, Default)]
pub struct WriteMonitor(Arc<Mutex<State>>);

impl State {
    fn find_timeout(&self) -> Option<String> {
        let is_late = self.started_at?.elapsed() > SAVE_DURATION_MAX;
        is_late.then(|| format!("a write has not finished after {SAVE_DURATION_MAX:?}"))
    }
}

impl WriteMonitor {
    pub fn run_write(&self, write: impl FnOnce() -> io::Result<()>) {
        self.0.lock().started_at = Some(Instant::now());
        let result = write();
        let mut state = self.0.lock();
        let failure = result.err().map(|error| error.to_string()).or(state.find_timeout());
        *state = State { started_at: None, failure };
    }

    pub fn find_failure(&self) -> Option<String> {
        let state = self.0.lock();
        state.failure.clone().or(state.find_timeout())
    }
}
