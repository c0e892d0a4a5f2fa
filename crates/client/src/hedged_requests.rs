//! Asks many nodes at once, over links that lose packets.

use anyhow::Result;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::{Request, repeat_request_while_busy};
use quorumloop_wire::NodeId;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

/// Sends `request` to `node_ids`, and yields each node's first result until `timeout` has passed. `request` must change nothing:
/// it is sent again after half of `timeout`, since TCP takes 1 s or over 2 round trips to replace a lost packet.
pub(crate) fn send_hedged_requests<R: Request<Response: Send> + Send + Sync + 'static>(
    configuration: Arc<Configuration>,
    mut node_ids: BTreeSet<NodeId>,
    request: R,
    timeout: Duration,
) -> Result<impl Iterator<Item = (NodeId, Result<R::Response>)>> {
    let (started_at, request, (sender, results)) = (Instant::now(), Arc::new(request), channel());
    // These threads are not joined, so that a node whose name is slow to resolve costs no more than `timeout`.
    let start_request = move |&node_id: &NodeId| {
        let (configuration, request, sender) = (configuration.clone(), request.clone(), sender.clone());
        let send_request = move || {
            let node = configuration.get_node(node_id);
            _ = sender.send((node_id, repeat_request_while_busy(&configuration, node, &*request, timeout, timeout)));
        };
        std::thread::Builder::new().spawn(send_request).map(drop)
    };
    node_ids.iter().try_for_each(&start_request)?;
    let mut deadline = started_at + timeout / 2;
    Ok(std::iter::from_fn(move || {
        while !node_ids.is_empty() {
            match results.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok((node_id, result)) if node_ids.remove(&node_id) => return Some((node_id, result)),
                Ok(_) => {}
                Err(_) if deadline == started_at + timeout => break,
                Err(_) => {
                    deadline = started_at + timeout;
                    _ = node_ids.iter().try_for_each(&start_request);
                }
            }
        }
        None
    }))
}
