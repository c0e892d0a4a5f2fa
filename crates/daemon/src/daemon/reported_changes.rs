//! Tells a replica with an empty disk under which earlier settings its peers' certificates were signed.

use super::telemetry::SharedObserver;
use parking_lot::Mutex;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::{Handlers, Request, send_request};
use quorumloop_engine::{Node, ReportedChange};
use quorumloop_node::CheckpointFile;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Between requests. A new epoch waits 40 periods for a certificate that a peer has reported.
const REQUEST_INTERVAL_PERIODS: i64 = 8;
/// The same once the replica has rejoined its loops.
const IDLE_REQUEST_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct ChangesRequest;

impl Request for ChangesRequest {
    const NAME: &'static str = "stored_changes";
    type Response = Vec<ReportedChange>;
}

/// Reports the changes in `file`, and asks the peers of each loop that it lacks for theirs until they answer.
pub fn start_exchange(
    handlers: &mut Handlers,
    node: &Node,
    file: &CheckpointFile,
    configuration: &Arc<Mutex<Arc<Configuration>>>,
    observer: &SharedObserver,
) -> std::io::Result<()> {
    let changes = file.list_changes();
    handlers.add_handler(move |ChangesRequest| Ok(changes.clone()));
    let shards = node.get_shards().filter(|shard| shard.loops.clone().any(|id| !file.certificates.contains_key(&id)));
    let peers = BTreeSet::from_iter(shards.flat_map(|shard| &shard.replicas).filter(|&&peer| peer != node.get_id()));
    let interval = Duration::from_nanos(node.cluster.settings.timing.get_tick(REQUEST_INTERVAL_PERIODS) as u64);
    let loop_count = node.cluster.count_loops_of(node.get_id()) as u64;
    for &peer in peers {
        let (layouts, configuration, observer) =
            (node.earlier_layouts.clone(), configuration.clone(), observer.clone());
        std::thread::Builder::new().name("stored-changes".into()).spawn(move || {
            loop {
                let configuration = configuration.lock().clone();
                if let Ok(changes) =
                    send_request(&configuration, configuration.get_node(peer), &ChangesRequest, REQUEST_TIMEOUT)
                {
                    return layouts.store_reported_changes(&configuration.cluster, peer, &changes);
                }
                let has_rejoined = observer.lock_observer().totals.counters.rejoin_count >= loop_count;
                std::thread::sleep(if has_rejoined { IDLE_REQUEST_INTERVAL } else { interval });
            }
        })?;
    }
    Ok(())
}
