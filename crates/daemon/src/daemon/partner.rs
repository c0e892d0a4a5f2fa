//! Lets the two actuator nodes of a site tell each other their misses, so that each counts only those of the equipment.

use super::telemetry::SharedObserver;
use crate::observer::LoopMisses;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::{Handlers, Request, send_request};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, NodeId, Period};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// By loop: the first period of interest.
#[derive(Serialize, Deserialize)]
struct MissRequest(BTreeMap<LoopId, Period>);

impl Request for MissRequest {
    const NAME: &'static str = "misses";
    type Response = BTreeMap<LoopId, LoopMisses>;
}

/// Starts a thread for the actuator node `node_id`. It sends a request only while that node has open misses.
pub fn start_miss_exchange(
    handlers: &mut Handlers,
    node_id: NodeId,
    observer: SharedObserver,
    read_configuration: impl Fn() -> Arc<Configuration> + Send + 'static,
) -> io::Result<()> {
    let served = observer.clone();
    handlers.add_handler(move |MissRequest(periods)| {
        Ok(served.lock_observer().pair_misses.list_misses(&periods, read_system_clock().monotonic))
    });
    let exchange_misses = move || loop {
        let request = MissRequest(observer.lock_observer().pair_misses.list_open_periods());
        let configuration = read_configuration();
        let site = configuration.sites.iter().find(|site| site.get_actuators().any(|id| id == node_id));
        let partner = site.and_then(|site| site.get_actuators().find(|&id| id != node_id));
        let asked_at = read_system_clock().monotonic;
        let answer = partner.filter(|_| !request.0.is_empty()).map_or(Ok(BTreeMap::new()), |partner| {
            send_request(&configuration, configuration.get_node(partner), &request, REQUEST_TIMEOUT)
        });
        let error = answer.as_ref().err().and_then(|error| error.downcast_ref::<io::Error>());
        let is_refused = error.is_some_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
        observer.lock_observer().close_pair_misses(&answer.unwrap_or_default(), is_refused, asked_at);
        std::thread::sleep(POLL_INTERVAL);
    };
    std::thread::Builder::new().name("partner".into()).spawn(exchange_misses).map(drop)
}
