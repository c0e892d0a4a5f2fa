//! The management channel: one request and one signed response per TCP connection, served off the real-time path.
//!
//! The TCP handshake rules out amplification with a forged source address. A request is a random nonce and JSON. The
//! response's signature covers both, so a response cannot be forged, replayed or attributed to another node.
//!
//! Anyone who can connect may send a request. A handler that changes anything must itself verify that the request
//! carries the operator's signature.

use crate::hedging::{ResponseCache, call_on_either_network};
use crate::parallel::map_in_parallel;
use crate::read_budget::{ReadBudget, create_groups};
pub use crate::read_budget::{ReadLimits, compute_transfer_time};
use crate::server::{Connection, start_server};
use crate::{Address, Configuration, NodeConfiguration, NodeKind};
use anyhow::{Context, Result, anyhow, ensure};
use quorumloop_engine::Shard;
use quorumloop_node::draw_random_bytes;
use quorumloop_wire::{ClusterId, Keyring, NodeId, VerifyingKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop management 1";
const UNKNOWN_REQUEST_TEXT: &str = "this node does not answer the request";
const REQUEST_SIZE_MAX: usize = 256 << 10;
const RESPONSE_SIZE_MAX: usize = 4 << 20;
/// The system's resolver asks its second server after 5 s, and this leaves that one time to answer.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(6);
/// Requests that [`send_requests`] has in flight.
pub(crate) const CLIENT_THREAD_COUNT: usize = 64;

/// A type of request. To add one, implement this and pass its handler to [`Handlers::add_handler`].
pub trait Request: Serialize + DeserializeOwned + 'static {
    const NAME: &'static str;
    /// The response can be this many bytes larger for each loop of its node.
    const LOOP_RESPONSE_SIZE_MAX: usize = 2 << 10;
    type Response: Serialize + DeserializeOwned;

    /// Returns the pool that limits the connections with this request. Requests that can block must not share one with a trip.
    fn get_pool_name(&self) -> &'static str {
        Self::NAME
    }
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    name: String,
    #[serde(with = "hex")]
    nonce: [u8; 16],
    arguments: Value,
}

/// A decoded request whose handler has not run yet.
struct Call {
    pool_name: &'static str,
    /// Returns the encoded response. A tree of values in between would take many times its size.
    run_handler: Box<dyn FnOnce() -> Result<Vec<u8>>>,
}

type Handler = Box<dyn Fn(Value) -> Result<Call> + Send + Sync>;

/// The requests that a node answers.
#[derive(Default)]
pub struct Handlers(HashMap<&'static str, Handler>);

impl Handlers {
    /// `handle` runs on a normal-priority thread. Its error goes to the client as text.
    pub fn add_handler<R: Request>(&mut self, handle: impl Fn(R) -> Result<R::Response> + Send + Sync + 'static) {
        let handle = Arc::new(handle);
        let decode_arguments = move |arguments| {
            let (request, handle) = (serde_json::from_value::<R>(arguments)?, handle.clone());
            let pool_name = request.get_pool_name();
            Ok(Call {
                pool_name,
                run_handler: Box::new(move || Ok(serde_json::to_vec(&Ok::<_, ()>(handle(request)?))?)),
            })
        };
        self.0.insert(R::NAME, Box::new(decode_arguments));
    }

    fn decode_request(&self, request: &[u8]) -> Result<Call> {
        let Envelope { name, arguments, .. } = serde_json::from_slice(request)?;
        self.0.get(&*name).with_context(|| format!("{UNKNOWN_REQUEST_TEXT} {name:?}"))?(arguments)
    }

    pub fn answer_request(&self, request: &[u8]) -> Result<Value> {
        let response = (self.decode_request(request)?.run_handler)()?;
        Ok(serde_json::from_slice::<Value>(&response)?["Ok"].take())
    }

    /// Serves until the process exits.
    pub fn start_serving(self, listener: TcpListener, keyring: Arc<Keyring>) -> io::Result<()> {
        self.start_serving_on(vec![listener], keyring)
    }

    /// As [`Self::start_serving`], with one listener for each network.
    pub fn start_serving_on(self, listeners: Vec<TcpListener>, keyring: Arc<Keyring>) -> io::Result<()> {
        let cache = (listeners.len() > 1).then(ResponseCache::default);
        start_server("management", listeners, move |mut connection| {
            let request = read_message(&mut connection, REQUEST_SIZE_MAX, compute_transfer_time)?;
            let call = self.decode_request(&request);
            if let Ok(call) = &call {
                connection.move_to_pool(call.pool_name)?;
            }
            let shared_message = cache.as_ref().map_or_else(Arc::default, |cache| cache.share_response(&request));
            let message = shared_message.get_or_init(|| {
                let response = call.and_then(|call| (call.run_handler)());
                let response =
                    response.unwrap_or_else(|error| json!({ "Err": format!("{error:#}") }).to_string().into());
                let signature = keyring.sign_bytes(&get_signed_bytes(&keyring.cluster_id, &request, &response));
                [&signature[..], &response].concat()
            });
            // The time to create a large response does not count against the client.
            connection.renew_deadline();
            connection.deadline += compute_transfer_time(message.len());
            Ok(connection.write_all(&frame_message(message))?)
        })
    }
}

fn get_signed_bytes(cluster_id: &ClusterId, request: &[u8], response: &[u8]) -> Vec<u8> {
    [SIGNATURE_CONTEXT, cluster_id, &(request.len() as u32).to_le_bytes(), request, response].concat()
}

pub(crate) fn frame_message(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

/// Returns the size of the message that follows.
pub(crate) fn parse_header(header: [u8; 4], size_max: usize) -> Result<usize> {
    let size = u32::from_le_bytes(header) as usize;
    ensure!(size <= size_max, "the message has {size} bytes, expected at most {size_max}");
    Ok(size)
}

pub(crate) fn compute_response_size_max<R: Request>(loop_count: usize) -> usize {
    RESPONSE_SIZE_MAX + loop_count * R::LOOP_RESPONSE_SIZE_MAX
}

/// Each result has a nonce of its own.
pub(crate) fn encode_request<R: Request>(request: &R) -> Result<Vec<u8>> {
    let (nonce, arguments) = (draw_random_bytes()?, serde_json::to_value(request)?);
    let request = serde_json::to_vec(&Envelope { name: R::NAME.into(), nonce, arguments })?;
    let size = request.len();
    ensure!(size <= REQUEST_SIZE_MAX, "the request has {size} bytes, expected at most {REQUEST_SIZE_MAX}");
    Ok(request)
}

/// Returns the response in `message`, if `node` has signed it for `request`.
pub(crate) fn verify_response(
    cluster_id: &ClusterId,
    node: &NodeConfiguration,
    request: &[u8],
    message: &[u8],
) -> Result<Vec<u8>> {
    let (signature, response) = message.split_first_chunk().context("the response has no signature")?;
    let signed_bytes = get_signed_bytes(cluster_id, request, response);
    ensure!(
        VerifyingKey::new(node.id, &node.public_key)?.verify_signature(&signed_bytes, signature),
        "the response is not signed with the key that the configuration gives for {}",
        node.name
    );
    Ok(response.into())
}

pub(crate) fn decode_response<R: Request>(response: &[u8]) -> Result<R::Response> {
    serde_json::from_slice::<Result<R::Response, String>>(response)?.map_err(|reason| anyhow!(reason))
}

fn read_message(
    connection: &mut Connection,
    size_max: usize,
    extend_deadline: fn(usize) -> Duration,
) -> Result<Vec<u8>> {
    let mut header = [0; 4];
    connection.read_exact(&mut header)?;
    let size = parse_header(header, size_max)?;
    connection.deadline += extend_deadline(size);
    // The header alone allocates little, since a node's memory is locked.
    let mut bytes = Vec::new();
    while bytes.len() < size {
        let start = bytes.len();
        bytes.resize(size.min(start + REQUEST_SIZE_MAX), 0);
        connection.read_exact(&mut bytes[start..])?;
    }
    Ok(bytes)
}

/// Returns the response of `node`, with its signature verified. A faulty node can still sign a false response.
pub fn send_request<R: Request>(
    configuration: &Configuration,
    node: &NodeConfiguration,
    request: &R,
    timeout: Duration,
) -> Result<R::Response> {
    let loop_count = configuration.cluster.count_loops_of(node.id);
    send_cluster_request(&configuration.cluster.id, node, loop_count, request, timeout)
}

/// As [`send_request`], for a node that no descriptor may name yet. The response can describe `loop_count` loops.
pub(crate) fn send_cluster_request<R: Request>(
    cluster_id: &ClusterId,
    node: &NodeConfiguration,
    loop_count: usize,
    request: &R,
    timeout: Duration,
) -> Result<R::Response> {
    send_budgeted_request(cluster_id, node, loop_count, request, timeout, None)
}

/// Without a `budget`, the size of the response does not extend `timeout`, or else a faulty node could delay its client.
fn send_budgeted_request<R: Request>(
    cluster_id: &ClusterId,
    node: &NodeConfiguration,
    loop_count: usize,
    request: &R,
    timeout: Duration,
    budget: Option<&Arc<ReadBudget>>,
) -> Result<R::Response> {
    let exchange = Exchange {
        cluster_id: *cluster_id,
        node: node.clone(),
        response_size_max: compute_response_size_max::<R>(loop_count),
        request: encode_request(request)?,
        budget: budget.cloned(),
    };
    let response = match &node.second_address {
        None => exchange.exchange_messages(&node.address, timeout)?,
        Some(second_address) => {
            let addresses = [node.address.clone(), second_address.clone()];
            call_on_either_network(node.public_key.signing, timeout, is_busy, move |network, timeout| {
                exchange.exchange_messages(&addresses[network], timeout)
            })?
        }
    };
    if let Some(budget) = budget {
        budget.add_response(response.len())?;
    }
    decode_response::<R>(&response)
}

/// One request to one node.
struct Exchange {
    cluster_id: ClusterId,
    node: NodeConfiguration,
    response_size_max: usize,
    request: Vec<u8>,
    budget: Option<Arc<ReadBudget>>,
}

impl Exchange {
    /// Sends the request to `address`, and returns the response once its signature is verified.
    fn exchange_messages(&self, address: &Address, timeout: Duration) -> Result<Vec<u8>> {
        let connection = &mut Connection::connect_socket(address.resolve_host_within(LOOKUP_TIMEOUT)?, timeout)?;
        connection.deadline += compute_transfer_time(self.request.len());
        connection.budget = self.budget.clone();
        connection.write_all(&frame_message(&self.request))?;
        let message = read_message(connection, self.response_size_max, |_| Duration::ZERO)?;
        verify_response(&self.cluster_id, &self.node, &self.request, &message)
    }
}

/// Sends requests to one node, within one budget of time and bytes. See [`read_from_nodes`].
pub struct NodeReader<'a> {
    pub node: &'a NodeConfiguration,
    cluster_id: &'a ClusterId,
    loop_count: usize,
    budget: Arc<ReadBudget>,
}

impl NodeReader<'_> {
    /// Returns the response with its signature verified. It repeats `request` while the node is busy.
    pub fn send_request<R: Request>(&self, request: &R) -> Result<R::Response> {
        let Self { node, cluster_id, loop_count, budget } = self;
        let result = repeat_call_while_busy(budget.get_timeout()?, || {
            send_budgeted_request(cluster_id, node, *loop_count, request, budget.get_timeout()?, Some(budget))
        });
        // One closed connection at the end of the budget is not why the read has ended.
        if result.as_ref().is_err_and(is_busy) {
            budget.get_timeout()?;
        }
        result
    }
}

/// Calls `read_node` for `nodes` concurrently, and returns the results in the same order. It may send any number of requests.
///
/// The nodes get as long as their bytes keep arriving. Once all replicas but one in four have finished, also in each shard, the others get that time
/// again and one more timeout. So a slow link works, and a faulty replica at most doubles the time.
pub fn read_from_nodes<T: Send>(
    configuration: &Configuration,
    nodes: &[&NodeConfiguration],
    limits: ReadLimits,
    read_node: impl Fn(&NodeReader) -> Result<T> + Sync,
) -> Vec<Result<T>> {
    let cluster = &configuration.cluster;
    let list_members =
        |shard: &Shard| [shard.replicas.clone(), shard.find_former_members().unwrap_or_default()].concat();
    let member_lists = Vec::from_iter(cluster.shards.iter().map(list_members));
    read_from_members(&cluster.id, nodes, &member_lists, |node| cluster.count_loops_of(node.id), limits, read_node)
}

/// As [`read_from_nodes`], for nodes that no descriptor may name yet. A response can describe `count_loops` loops.
pub(crate) fn read_from_cluster_nodes<T: Send>(
    cluster_id: &ClusterId,
    nodes: &[&NodeConfiguration],
    count_loops: impl Fn(&NodeConfiguration) -> usize + Sync,
    limits: ReadLimits,
    read_node: impl Fn(&NodeReader) -> Result<T> + Sync,
) -> Vec<Result<T>> {
    read_from_members(cluster_id, nodes, &[], count_loops, limits, read_node)
}

/// `member_lists` has the members of each shard.
fn read_from_members<T: Send>(
    cluster_id: &ClusterId,
    nodes: &[&NodeConfiguration],
    member_lists: &[Vec<NodeId>],
    count_loops: impl Fn(&NodeConfiguration) -> usize + Sync,
    limits: ReadLimits,
    read_node: impl Fn(&NodeReader) -> Result<T> + Sync,
) -> Vec<Result<T>> {
    let is_replica = |node: &NodeConfiguration| node.kind == NodeKind::Replica;
    let groups = create_groups(&Vec::from_iter(nodes.iter().filter(|it| is_replica(it)).map(|it| it.id)), member_lists);
    map_in_parallel(nodes, CLIENT_THREAD_COUNT, |&node| {
        let groups = if is_replica(node) { groups[&node.id].clone() } else { Vec::new() };
        let reader = NodeReader {
            node,
            cluster_id,
            loop_count: count_loops(node),
            budget: ReadBudget::new(groups, limits).into(),
        };
        let result = read_node(&reader);
        reader.budget.note_completion();
        result
    })
}

/// Sends `request` to `nodes` through [`read_from_nodes`].
pub fn send_requests<R: Request<Response: Send> + Sync>(
    configuration: &Configuration,
    nodes: &[&NodeConfiguration],
    request: &R,
    timeout: Duration,
) -> Vec<Result<R::Response>> {
    read_from_nodes(configuration, nodes, ReadLimits::from_timeout(timeout), |reader| reader.send_request(request))
}

/// As [`send_request`], but repeats `request` for `busy_timeout` while `node` closes the connection.
pub fn repeat_request_while_busy<R: Request>(
    configuration: &Configuration,
    node: &NodeConfiguration,
    request: &R,
    timeout: Duration,
    busy_timeout: Duration,
) -> Result<R::Response> {
    repeat_call_while_busy(busy_timeout, || send_request(configuration, node, request, timeout))
}

/// Repeats `call` for `busy_timeout` while [`is_busy`] holds for its error.
pub fn repeat_call_while_busy<T>(busy_timeout: Duration, call: impl Fn() -> Result<T>) -> Result<T> {
    let (deadline, mut backoff) = (Instant::now() + busy_timeout, Backoff::default());
    loop {
        match call() {
            Err(error) if is_busy(&error) && Instant::now() < deadline => backoff.wait_for_next_attempt(true),
            result => return result,
        }
    }
}

/// True if the node has answered that it has no handler for the request.
pub fn is_unknown_request(error: &anyhow::Error) -> bool {
    error.to_string().starts_with(UNKNOWN_REQUEST_TEXT)
}

/// True if a replica has closed the connection, as it does when it has too many.
pub fn is_busy(error: &anyhow::Error) -> bool {
    let kinds = [io::ErrorKind::ConnectionReset, io::ErrorKind::BrokenPipe, io::ErrorKind::UnexpectedEof];
    error.downcast_ref::<io::Error>().is_some_and(|error| kinds.contains(&error.kind()))
}

/// The intervals between requests to one replica. They are random and grow with each failure, so that many clients in
/// parallel share its connections.
#[derive(Default)]
pub struct Backoff {
    failure_count: u32,
}

impl Backoff {
    const FIRST_INTERVAL_US: u64 = 4000;
    const DOUBLING_COUNT_MAX: u32 = 6;

    pub fn wait_for_next_attempt(&mut self, has_failed: bool) {
        self.failure_count = if has_failed { self.failure_count + 1 } else { self.failure_count / 2 };
        let [random] = draw_random_bytes().unwrap_or_default();
        let interval_us = Self::FIRST_INTERVAL_US << self.failure_count.min(Self::DOUBLING_COUNT_MAX);
        std::thread::sleep(Duration::from_micros(interval_us + interval_us * u64::from(random) / 256));
    }
}
