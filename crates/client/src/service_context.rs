//! What a replica's services for operators share.

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, MutexGuard};
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::Configuration;
use quorumloop_controller::Program;
use quorumloop_engine::Node;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

const DISK_TIMEOUT: Duration = Duration::from_secs(2);

/// Takes a `lock` that is held during file I/O. While the disk hangs, further requests so get an error that names it.
pub(crate) fn wait_for_disk<T>(lock: &Mutex<T>) -> Result<MutexGuard<'_, T>> {
    lock.try_lock_for(DISK_TIMEOUT).with_context(|| format!("its disk has been busy for {DISK_TIMEOUT:?}"))
}

/// What the services need of their node. They keep no result of its functions, so they follow every change.
#[derive(Clone)]
pub struct ServiceContext {
    pub data_directory: PathBuf,
    pub read_node: Arc<dyn Fn() -> Node + Send + Sync>,
    /// Before it gives other operator keys, the node's `command_mailbox` must get them.
    pub read_configuration: Arc<dyn Fn() -> Arc<Configuration> + Send + Sync>,
    /// True while the node has stored a generation that converts the loops' states, and does not run it yet.
    pub has_deferred_conversion: Arc<dyn Fn() -> bool + Send + Sync>,
    pub set_alarm: Arc<dyn Fn(AlarmKind, Option<String>) + Send + Sync>,
}

impl ServiceContext {
    /// `apply` has checked a deferred conversion only for the controllers that the loops had then. If it failed for another, no
    /// replica would start.
    pub fn check_controller_switch(&self, former: &Program, next: &Program) -> Result<()> {
        ensure!(
            former.get_fingerprint() == next.get_fingerprint() || !(self.has_deferred_conversion)(),
            "a change of the controller or the period is stored and has not run yet. First finish or undo it with `quorumloop apply`"
        );
        Ok(())
    }
}
