//! Asks many nodes at once, over links that lose packets.
//!
//! All requests of the process share a few threads. A thread for each took a client 2 to 4 s for 500 sites.

use crate::lookup::poll_lookup;
use crate::management::{
    Request, compute_response_size_max, decode_response, encode_request, frame_message, is_busy, parse_header,
    verify_response,
};
use crate::{Address, Configuration};
use anyhow::{Result, anyhow, bail};
use quorumloop_wire::NodeId;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::mpsc::channel;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::sleep;

const THREAD_COUNT_MAX: usize = 4;
/// Between checks of a pending lookup, and between attempts on a node that closes the connection.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

static RUNTIME: LazyLock<std::io::Result<Runtime>> = LazyLock::new(|| {
    let thread_count = quorumloop_node::count_cores().min(THREAD_COUNT_MAX);
    Builder::new_multi_thread().worker_threads(thread_count).thread_name("requests").enable_all().build()
});

/// One request to one node.
struct Exchange {
    configuration: Arc<Configuration>,
    node_id: NodeId,
    request: Vec<u8>,
    response_size_max: usize,
}

async fn resolve_address(address: &Address) -> Result<SocketAddr> {
    loop {
        let lookup = poll_lookup(&address.host);
        match (lookup.ip, lookup.result) {
            (Some(ip), _) => return Ok(SocketAddr::new(ip, address.port)),
            (None, Some(Err(reason))) => bail!(reason),
            (None, _) => sleep(POLL_INTERVAL).await,
        }
    }
}

impl Exchange {
    /// Returns the response once its signature is verified.
    async fn exchange_messages(&self, address: &Address) -> Result<Vec<u8>> {
        let (cluster, mut header) = (&self.configuration.cluster, [0; _]);
        let mut stream = TcpStream::connect(resolve_address(address).await?).await?;
        stream.set_nodelay(true)?;
        stream.write_all(&frame_message(&self.request)).await?;
        stream.read_exact(&mut header).await?;
        let mut message = vec![0; parse_header(header, self.response_size_max)?];
        stream.read_exact(&mut message).await?;
        verify_response(&cluster.id, self.configuration.get_node(self.node_id), &self.request, &message)
    }

    async fn repeat_while_busy(&self, address: &Address) -> Result<Vec<u8>> {
        loop {
            match self.exchange_messages(address).await {
                Err(error) if is_busy(&error) => sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    /// Tries each of the node's networks now, and again after `hedge_delay`. It fails once an attempt has failed on each.
    async fn fetch_response(self: Arc<Self>, hedge_delay: Duration) -> Result<Vec<u8>> {
        let addresses = Vec::from_iter(self.configuration.get_node(self.node_id).list_addresses().cloned());
        let (mut attempts, mut failed_networks) = (JoinSet::new(), BTreeSet::new());
        for (network, address) in addresses.iter().enumerate() {
            for delay in [Duration::ZERO, hedge_delay] {
                let (exchange, address) = (self.clone(), address.clone());
                attempts.spawn(async move {
                    sleep(delay).await;
                    (network, exchange.repeat_while_busy(&address).await)
                });
            }
        }
        loop {
            let (network, result) = attempts.join_next().await.expect("a network has an open attempt")?;
            failed_networks.insert(network);
            if result.is_ok() || failed_networks.len() == addresses.len() {
                return result;
            }
        }
    }
}

/// Sends `request` to `node_ids` at once, and yields each node's result as it arrives, within `timeout`. `request` must change
/// nothing: it is sent again after half of `timeout`, since TCP takes 1 s or over 2 round trips to replace a lost packet.
pub fn send_hedged_requests<R: Request, Ids: IntoIterator<Item = NodeId>>(
    configuration: &Arc<Configuration>,
    node_ids: Ids,
    request: &R,
    timeout: Duration,
) -> Result<impl Iterator<Item = (NodeId, Result<R::Response>)>> {
    let runtime = RUNTIME.as_ref().map_err(|error| anyhow!("cannot start the threads for requests: {error}"))?;
    let (sender, results) = channel();
    for node_id in node_ids {
        let response_size_max = compute_response_size_max::<R>(configuration.cluster.count_loops_of(node_id));
        let exchange = Arc::new(Exchange {
            configuration: configuration.clone(),
            node_id,
            request: encode_request(request)?,
            response_size_max,
        });
        let sender = sender.clone();
        runtime.spawn(async move {
            let result = tokio::time::timeout(timeout, exchange.fetch_response(timeout / 2)).await;
            _ = sender.send((node_id, result.unwrap_or_else(|_| Err(anyhow!("timed out")))));
        });
    }
    Ok(results.into_iter().map(|(node_id, result)| (node_id, result.and_then(|bytes| decode_response::<R>(&bytes)))))
}
