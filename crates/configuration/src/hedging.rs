//! Lets a management request use whichever of a node's two networks works.
//!
//! The client repeats a request on the other network if the first does not answer soon. The server runs its handler only once,
//! and sends the same response on both connections.

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// A request goes on the other network after this time, or after a quarter of its timeout.
const HEDGE_DELAY_MAX: Duration = Duration::from_millis(50);
/// The finished requests whose responses a server keeps.
const RETAINED_RESPONSE_COUNT: usize = 16;

/// By the key of [`call_on_either_network`]: the network that has last answered first.
static PREFERRED_NETWORKS: Mutex<BTreeMap<[u8; 32], usize>> = Mutex::new(BTreeMap::new());

/// Returns the first success of `call`, which gets a network and a timeout. If both fail, the error is that of a connection that
/// the node has closed if there is one, so that the caller can tell that it is busy.
pub(crate) fn call_on_either_network<T: Send + 'static>(
    node_key: [u8; 32],
    timeout: Duration,
    is_preferred_error: impl Fn(&anyhow::Error) -> bool,
    call: impl Fn(usize, Duration) -> Result<T> + Send + Sync + 'static,
) -> Result<T> {
    let (call, (sender, results)) = (Arc::new(call), channel());
    let start_call = move |network: usize, timeout| {
        let (call, sender) = (call.clone(), sender.clone());
        std::thread::Builder::new()
            .name("request".into())
            .spawn(move || _ = sender.send((network, call(network, timeout))))
    };
    let (first_network, delay) =
        (PREFERRED_NETWORKS.lock().get(&node_key).copied().unwrap_or(0), HEDGE_DELAY_MAX.min(timeout / 4));
    start_call(first_network, timeout)?;
    let mut errors = BTreeMap::new();
    match results.recv_timeout(delay) {
        Ok((_, Ok(value))) => return Ok(value),
        Ok((network, Err(error))) => _ = errors.insert(network, error),
        Err(RecvTimeoutError::Timeout | RecvTimeoutError::Disconnected) => {}
    }
    start_call(first_network ^ 1, timeout - delay)?;
    drop(start_call);
    for (network, result) in results {
        match result {
            Ok(value) => {
                PREFERRED_NETWORKS.lock().insert(node_key, network);
                return Ok(value);
            }
            Err(error) => _ = errors.insert(network, error),
        }
    }
    Err(errors
        .into_values()
        .min_by_key(|error| !is_preferred_error(error))
        .unwrap_or(anyhow!("both requests panicked")))
}

type Response = Arc<OnceLock<Vec<u8>>>;

/// The requests that a server is handling or has just answered. Each has a random nonce, so only its copies equal it.
#[derive(Default)]
pub(crate) struct ResponseCache(Mutex<VecDeque<(Vec<u8>, Response)>>);

impl ResponseCache {
    /// Returns the response to `request`, which the first of its connections initializes.
    pub fn share_response(&self, request: &[u8]) -> Response {
        let mut entries = self.0.lock();
        if let Some((_, response)) = entries.iter().find(|(known, _)| known == request) {
            return response.clone();
        }
        let list_finished = entries.iter().enumerate().filter(|(_, (_, response))| Arc::strong_count(response) == 1);
        let finished_indexes = Vec::from_iter(list_finished.map(|(index, _)| index));
        finished_indexes.into_iter().rev().skip(RETAINED_RESPONSE_COUNT).for_each(|index| _ = entries.remove(index));
        let response = Response::default();
        entries.push_back((request.into(), response.clone()));
        response
    }
}
