//! Takes a node that has started with an outdated file, as after the loss of its disk, to the generation of the replicas.

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::apply::{ChangeAction, ConfigurationStore, Transition, fetch_later_file};
use quorumloop_configuration::stored::AppliedFile;
use quorumloop_wire::NodeId;
use std::sync::Arc;
use std::time::Duration;

const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(250);
const RETRY_INTERVAL_MAX: Duration = Duration::from_secs(8);

/// The thread ends once 2 replicas have given the same answer. A later change needs `apply`, which asks before a restart.
pub fn start_thread(
    node_id: NodeId,
    configuration: Arc<Mutex<Arc<Configuration>>>,
    store: Arc<ConfigurationStore>,
    execute_change: impl Fn(AppliedFile, ChangeAction) -> Result<Transition> + Send + 'static,
) -> std::io::Result<()> {
    let run_file = move |file: AppliedFile, running: &Configuration| {
        ensure!(file.cluster_id == running.cluster.id, "it has another cluster_id");
        // A replica that was declared lost stops.
        let node = running.get_node(node_id);
        let is_removed = !file.plan.node_ids.contains_key(&node.name);
        ensure!(is_removed || file.has_node(node)?, "it gives this node another key or address");
        execute_change(file.clone(), ChangeAction::Check)?;
        store.store_file(file.clone())?;
        execute_change(file, ChangeAction::Activate { allows_restart: true })
    };
    let catch_up = move || {
        let mut interval = RETRY_INTERVAL_MIN;
        let (file, running) = loop {
            let running = configuration.lock().clone();
            match fetch_later_file(&running, node_id) {
                Ok(None) => return,
                Ok(Some(file)) => break (file, running),
                Err(error) => tracing::debug!("the generation of the replicas is unknown: {error:#}"),
            }
            drop(running);
            std::thread::sleep(interval);
            interval = RETRY_INTERVAL_MAX.min(2 * interval);
        };
        let generation = file.plan.generation;
        tracing::info!("taking generation {generation} of the configuration from the replicas, which run it");
        if let Err(error) = run_file(file, &running) {
            tracing::error!("cannot run generation {generation}: {error:#}");
        }
    };
    std::thread::Builder::new().name("catch-up".into()).spawn(catch_up).map(drop)
}
