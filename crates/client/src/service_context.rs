//! What a replica's services for operators share.

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, MutexGuard};
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::Configuration;
use quorumloop_controller::Program;
use quorumloop_engine::{Layout, Node};
use quorumloop_wire::LoopId;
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
    /// Returns the layout of a stored generation that converts the loops' states, while the node does not run it yet.
    pub find_deferred_layout: Arc<dyn Fn() -> Option<Layout> + Send + Sync>,
    pub set_alarm: Arc<dyn Fn(AlarmKind, Option<String>) + Send + Sync>,
}

impl ServiceContext {
    /// `apply` has checked a deferred conversion only for the controllers and the values of `set` that the loops had then. With
    /// others, no replica might start, or every step might fail.
    pub fn check_controller_switch(&self, loop_id: LoopId, former: &Program, next: &Program) -> Result<()> {
        const REFUSAL: &str = "a change of the controller or the period is stored and has not run yet. First finish or undo it with `quorumloop apply`";
        let Some(layout) = (self.find_deferred_layout)() else { return Ok(()) };
        ensure!(former.get_fingerprint() == next.get_fingerprint(), REFUSAL);
        if next.get_artifact(loop_id).list_overridden_names().is_empty() {
            return Ok(());
        }
        // A running replica does not load the stored generation's controller, so it can check values only for another period.
        ensure!(next.get_identity() == layout.controller, REFUSAL);
        next.check_parameters_at_period(loop_id, layout.period_ns)
            .context("the values must also be valid at the period that `apply --defer` has stored")
    }
}
