//! Blocked handlers, and replicas that answer slowly, endlessly or too much.

use crate::fixture::{create_blueprint, initialize_directory};
use quorumloop_configuration::keys::{get_key_path, read_key_file};
use quorumloop_configuration::management::{
    Handlers, NodeReader, ReadLimits, Request, is_busy, read_from_nodes, repeat_request_while_busy, send_request,
    send_requests,
};
use quorumloop_configuration::{Address, Configuration, NodeConfiguration, NodeKind};
use quorumloop_wire::Keyring;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(serde::Serialize, serde::Deserialize)]
struct PageRequest;

impl Request for PageRequest {
    const NAME: &'static str = "page";
    /// With whether another page follows.
    type Response = (String, bool);
}

#[derive(serde::Serialize, serde::Deserialize)]
struct DiskRequest;

impl Request for DiskRequest {
    const NAME: &'static str = "disk";
    type Response = ();
}

fn get_address(listener: &TcpListener) -> Address {
    Address::try_from(listener.local_addr().unwrap().to_string()).unwrap()
}

/// Serves `handlers` as replica `index`, and returns that node with its address.
fn start_replica(configuration: &Configuration, index: usize, handlers: Handlers) -> NodeConfiguration {
    let node = configuration.nodes.iter().filter(|node| node.kind == NodeKind::Replica).nth(index).unwrap();
    let key_path = get_key_path(&configuration.get_directory(), &node.name);
    let secret_key = read_key_file(&key_path, &node.name, &node.public_key).unwrap();
    let keyring = Keyring::new(configuration.cluster.id, node.id, &secret_key, []).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = get_address(&listener);
    handlers.start_serving(listener, keyring.into()).unwrap();
    NodeConfiguration { address, ..node.clone() }
}

fn create_page_handlers(page_size: usize, is_endless: bool) -> Handlers {
    let mut handlers = Handlers::default();
    handlers.add_handler(move |PageRequest| Ok(("x".repeat(page_size), is_endless)));
    handlers
}

#[test]
fn blocked_requests_keep_out_no_other_kind() {
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 1, 1));
    let blocked_count = Arc::new(AtomicUsize::new(0));
    let (mut handlers, counter) = (create_page_handlers(1, false), blocked_count.clone());
    handlers.add_handler(move |DiskRequest| {
        counter.fetch_add(1, SeqCst);
        loop {
            std::thread::park();
        }
    });
    let node = &start_replica(&configuration, 0, handlers);
    let mut busy_count = 0;
    while busy_count < 100 {
        let error = send_request(&configuration, node, &DiskRequest, Duration::from_millis(100)).unwrap_err();
        busy_count += usize::from(is_busy(&error));
    }
    assert_eq!(repeat_request_while_busy(&configuration, node, &PageRequest, TIMEOUT, TIMEOUT).unwrap().0, "x");
    assert!(blocked_count.load(SeqCst) <= 8);
}

#[test]
fn an_endless_replica_ends_by_the_size_or_soon_after_its_peers() {
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 1, 1));
    let nodes = [0, 1, 2, 3].map(|index| start_replica(&configuration, index, create_page_handlers(1000, index == 3)));
    let read_pages = |reader: &NodeReader| {
        while reader.send_request(&PageRequest)?.1 {}
        Ok(())
    };
    let limits = ReadLimits { timeout: TIMEOUT, size_max: 5000 };
    let results = read_from_nodes(&configuration, &nodes.each_ref(), limits, read_pages);
    assert!(results[..3].iter().all(Result::is_ok), "{results:?}");
    assert_eq!(results[3].as_ref().unwrap_err().to_string(), "it sends over 5000 bytes");

    let limits = ReadLimits::from_timeout(Duration::from_secs(1));
    let results = read_from_nodes(&configuration, &nodes.each_ref(), limits, read_pages);
    assert_eq!(
        results[3].as_ref().unwrap_err().downcast_ref().map(std::io::Error::kind),
        Some(std::io::ErrorKind::TimedOut)
    );
}

#[test]
fn a_response_that_keeps_arriving_may_take_longer_than_the_timeout() {
    const PIECE_SIZE: usize = 40_000;
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 1, 1));
    let node = start_replica(&configuration, 0, create_page_handlers(60 * PIECE_SIZE, false));
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxied_node = NodeConfiguration { address: get_address(&proxy), ..node.clone() };
    std::thread::spawn(move || {
        let (mut client, mut server) =
            (proxy.accept().unwrap().0, TcpStream::connect(node.address.to_string()).unwrap());
        let (mut request, mut response) = ([0; 1000], Vec::new());
        let size = client.read(&mut request).unwrap();
        server.write_all(&request[..size]).unwrap();
        server.read_to_end(&mut response).unwrap();
        for piece in response.chunks(PIECE_SIZE) {
            client.write_all(piece).unwrap();
            std::thread::sleep(Duration::from_millis(100));
        }
    });
    let results = send_requests(&configuration, &[&proxied_node], &PageRequest, Duration::from_secs(5));
    assert_eq!(results[0].as_ref().unwrap().0.len(), 60 * PIECE_SIZE);
}
