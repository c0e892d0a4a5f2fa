use crate::fixture::{create_blueprint, initialize_directory};
use quorumloop_configuration::keys::{get_key_path, read_key_file};
use quorumloop_configuration::management::{Handlers, Request, send_request};
use quorumloop_configuration::{Address, NodeConfiguration};
use quorumloop_wire::{Keyring, SecretKey};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

#[derive(serde::Serialize, serde::Deserialize)]
struct ReportRequest;

impl Request for ReportRequest {
    const NAME: &'static str = "report";
    type Response = ();
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Increment(u32);

impl Request for Increment {
    const NAME: &'static str = "increment";
    type Response = u32;
}

#[test]
fn a_response_counts_only_for_the_node_that_signed_it() {
    let (directory, configuration) = initialize_directory(&create_blueprint(4, 1, 1));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let local = listener.local_addr().unwrap();
    let address = Address::try_from(local.to_string()).unwrap();
    let [node, other] =
        [2, 3].map(|id| NodeConfiguration { address: address.clone(), ..configuration.get_node(id).clone() });
    let secret_key = read_key_file(&get_key_path(directory.path(), &node.name), &node.name, &node.public_key).unwrap();
    let mut handlers = Handlers::default();
    handlers.add_handler(|Increment(value)| Ok(value + 1));
    handlers
        .start_serving(listener, Keyring::new(configuration.cluster.id, node.id, &secret_key, []).unwrap().into())
        .unwrap();

    let _idle_client = TcpStream::connect(local).unwrap();
    let mut oversized_client = TcpStream::connect(local).unwrap();
    oversized_client.write_all(&u32::MAX.to_le_bytes()).unwrap();
    assert_eq!(oversized_client.read(&mut [0]).unwrap(), 0);

    let timeout = Duration::from_secs(10);
    assert_eq!(send_request(&configuration, &node, &Increment(1), timeout).unwrap(), 2);
    let error = send_request(&configuration, &other, &Increment(1), timeout).unwrap_err();
    assert!(error.to_string().contains("not signed with the key"), "{error}");
    let error = send_request(&configuration, &node, &ReportRequest, timeout).unwrap_err();
    assert!(error.to_string().contains("does not answer the request \"report\""), "{error}");
}

#[test]
fn a_large_request_may_take_longer_than_the_timeout_of_a_small_one() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let keyring = Keyring::new([0; 16], 0, &SecretKey([1; 32]), []).unwrap();
    Handlers::default().start_serving(listener, keyring.into()).unwrap();
    client.write_all(&200_000_u32.to_le_bytes()).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    client.write_all(&[b' '; 200_000]).unwrap();
    client.read_exact(&mut [0; 4]).unwrap();
}
