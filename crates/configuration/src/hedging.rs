//! Lets a management request use whichever of a node's two networks works.
//!
//! The client repeats a request on the other network if the first does not answer soon. The server runs its handler only once,
//! and sends the same response on both connections.

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// A request goes on the other network after this time, or after a quarter of its timeout.
const HEDGE_DELAY_MAX: Duration = Duration::from_millis(50);
/// Between attempts on a network on which the node is busy.
const BUSY_INTERVAL: Duration = Duration::from_millis(10);
/// The finished requests whose responses a server keeps.
const RETAINED_RESPONSE_COUNT: usize = 16;

/// By the key of [`call_on_either_network`]: the network that has last answered first.
static PREFERRED_NETWORKS: Mutex<BTreeMap<[u8; 32], usize>> = Mutex::new(BTreeMap::new());

/// Returns the first success of `call`, which gets a network and a timeout. If both fail, the error is that of a connection that
/// the node has closed if there is one, so that the caller can tell that it is busy.
pub(crate) fn call_on_either_network<T: Send + 'static>(
    node_key: [u8; 32],
    timeout: Duration,
    is_busy: impl Fn(&anyhow::Error) -> bool,
    call: impl Fn(usize, Duration) -> Result<T> + Send + Sync + 'static,
) -> Result<T> {
    let (call, (sender, results)) = (Arc::new(call), channel());
    let start_call = |network: usize, timeout| {
        let (call, sender) = (call.clone(), sender.clone());
        let run_call = move || {
            let result = catch_unwind(AssertUnwindSafe(|| call(network, timeout)));
            _ = sender.send((network, result.unwrap_or_else(|_| Err(anyhow!("the request has panicked")))));
        };
        std::thread::Builder::new().name("request".into()).spawn(run_call)
    };
    let (first_network, delay) =
        (PREFERRED_NETWORKS.lock().get(&node_key).copied().unwrap_or(0), HEDGE_DELAY_MAX.min(timeout / 4));
    let deadline = Instant::now() + timeout;
    start_call(first_network, timeout)?;
    let mut errors = BTreeMap::new();
    match results.recv_timeout(delay) {
        Ok((_, Ok(value))) => return Ok(value),
        Ok((network, Err(error))) => _ = errors.insert(network, error),
        Err(RecvTimeoutError::Timeout | RecvTimeoutError::Disconnected) => {}
    }
    start_call(first_network ^ 1, timeout - delay)?;
    while errors.len() < 2 {
        match results.recv_timeout(BUSY_INTERVAL) {
            Ok((network, Ok(value))) => {
                PREFERRED_NETWORKS.lock().insert(node_key, network);
                return Ok(value);
            }
            Ok((network, Err(error))) => _ = errors.insert(network, error),
            // The other network may be down, so a busy node is asked again before that one's timeout.
            Err(_) => {
                let remaining_time = deadline.saturating_duration_since(Instant::now());
                let is_repeatable = |_: &_, error: &mut _| is_busy(error) && remaining_time > 2 * HEDGE_DELAY_MAX;
                for (network, _) in errors.extract_if(.., is_repeatable) {
                    start_call(network, remaining_time)?;
                }
            }
        }
    }
    Err(errors.into_values().min_by_key(|error| !is_busy(error)).expect("both networks have an error"))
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    #[test]
    fn a_busy_node_is_asked_again_while_the_other_network_is_silent() {
        let attempt_count = AtomicUsize::new(0);
        let call = move |network, timeout| {
            if network == 0 {
                std::thread::sleep(timeout);
                return Err(anyhow!("timed out"));
            }
            if attempt_count.fetch_add(1, SeqCst) < 3 { Err(anyhow!("busy")) } else { Ok(network) }
        };
        let is_busy = |error: &anyhow::Error| error.to_string() == "busy";
        assert_eq!(call_on_either_network([7; 32], Duration::from_secs(60), is_busy, call).unwrap(), 1);
    }
}
