//! Takes a node that has started with an outdated file, as after the loss of its disk, to the generation of the replicas.

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::apply::{ChangeAction, ConfigurationStore, Transition, fetch_later_file};
use quorumloop_configuration::stored::AppliedFile;
use quorumloop_wire::NodeId;
use std::sync::Arc;
use std::time::Duration;

const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(250);
const RETRY_INTERVAL_MAX: Duration = Duration::from_secs(8);

/// Calls `attempt` until it succeeds. `report_error` gets each error that differs from the one before.
fn repeat_attempt<T>(mut attempt: impl FnMut() -> Result<T>, report_error: impl Fn(&str)) -> T {
    let (mut interval, mut last_message) = (RETRY_INTERVAL_MIN, String::new());
    loop {
        let message = match attempt() {
            Ok(value) => return value,
            Err(error) => format!("{error:#}"),
        };
        if message != last_message {
            report_error(&message);
        }
        std::thread::sleep(interval);
        (interval, last_message) = (RETRY_INTERVAL_MAX.min(2 * interval), message);
    }
}

/// The thread ends once the node has the generation of 2 replicas. A later change needs `apply`, which asks before a restart.
pub fn start_thread(
    node_id: NodeId,
    configuration: Arc<Mutex<Arc<Configuration>>>,
    store: Arc<ConfigurationStore>,
    execute_change: impl Fn(AppliedFile, ChangeAction) -> Result<Transition> + Send + 'static,
) -> std::io::Result<()> {
    let catch_up = move || {
        let run_file = |file: &AppliedFile| {
            let node = configuration.lock().get_node(node_id).clone();
            // A replica that was declared lost stops.
            let is_removed = !file.plan.node_ids.contains_key(&node.name);
            ensure!(is_removed || file.has_node(&node)?, "it gives this node another key or address");
            match execute_change(file.clone(), ChangeAction::Check)? {
                // Only the next process needs the file from the disk, which may be slow or full.
                Transition::Live => {}
                Transition::Restart(_) | Transition::Stop => store.store_file(file.clone())?,
                Transition::Stopping => bail!("the node is stopping"),
            }
            execute_change(file.clone(), ChangeAction::Activate { allows_restart: true })
        };
        let run_later_file = || {
            let fetch_file = || {
                let running = configuration.lock().clone();
                fetch_later_file(&running, node_id)
            };
            let report_error = |error: &str| tracing::debug!("the generation of the replicas is unknown: {error}");
            let Some(file) = repeat_attempt(fetch_file, report_error) else { return Ok(None) };
            let generation = file.plan.generation;
            run_file(&file).with_context(|| format!("cannot run generation {generation}"))?;
            tracing::info!("taking generation {generation} of the configuration from the replicas, which run it");
            Ok(Some(file))
        };
        let Some(file) = repeat_attempt(run_later_file, |error| tracing::error!("{error}")) else { return };
        let store_file = || if store.has_later_file(&file.plan) { Ok(()) } else { store.store_file(file.clone()) };
        repeat_attempt(store_file, |error| tracing::warn!("cannot store the configuration: {error}"));
    };
    quorumloop_node::spawn_service_thread("catch-up", catch_up).map(drop)
}
