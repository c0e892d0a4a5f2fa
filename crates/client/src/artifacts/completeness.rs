//! Tells other threads whether the replica has all the artifacts that its states name.

use anyhow::{Result, bail};
use parking_lot::{Condvar, Mutex};
use std::time::{Duration, Instant};

const PASS_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Completeness {
    /// When the last pass of the maintenance began, and why it has not got an artifact.
    last_pass: Mutex<(Option<Instant>, Option<String>)>,
    has_new_pass: Condvar,
}

impl Completeness {
    pub(super) fn note_pass(&self, started_at: Instant, failure: Option<String>) {
        *self.last_pass.lock() = (Some(started_at), failure);
        self.has_new_pass.notify_all();
    }

    /// Returns the result of the first pass that begins after this call.
    pub fn wait_for_complete_pass(&self) -> Result<()> {
        let (called_at, mut last_pass) = (Some(Instant::now()), self.last_pass.lock());
        if self.has_new_pass.wait_while_for(&mut last_pass, |pass| pass.0 < called_at, PASS_TIMEOUT).timed_out() {
            bail!("they have not been checked within {PASS_TIMEOUT:?}");
        }
        last_pass.1.as_ref().map_or(Ok(()), |failure| bail!("{failure}"))
    }
}
