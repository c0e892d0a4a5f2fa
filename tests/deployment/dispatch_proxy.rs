//! Proxies between `dispatch` and the replicas' management channels.

use crate::Site;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread::spawn;

#[derive(Clone)]
pub struct ProxiedRequest {
    pub subnet: String,
    /// The index of the replica to which it is addressed.
    pub replica: usize,
    pub bytes: Vec<u8>,
}

pub fn read_message(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut header = [0; 4];
    stream.read_exact(&mut header)?;
    let mut message = vec![0; u32::from_le_bytes(header) as usize];
    stream.read_exact(&mut message).map(|()| message)
}

pub fn write_message(stream: &mut TcpStream, message: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(message.len() as u32).to_le_bytes(), message].concat())
}

impl ProxiedRequest {
    pub fn is_submission(&self) -> bool {
        String::from_utf8_lossy(&self.bytes).contains("submit_commands")
    }

    /// Returns the signature and the response.
    pub fn forward_to_replica(&self) -> io::Result<Vec<u8>> {
        let stream = &mut TcpStream::connect(format!("{}.{}:7400", self.subnet, 1 + self.replica))?;
        write_message(stream, &self.bytes)?;
        read_message(stream)
    }

    /// Returns the replica's answer to each submitted command.
    pub fn fetch_answers(&self) -> serde_json::Value {
        serde_json::from_slice::<serde_json::Value>(&self.forward_to_replica().unwrap()[64..]).unwrap()["Ok"].take()
    }
}

impl Site {
    /// Writes `proxied.toml`, with which `answer_request` gets each request to a replica, on a thread of its own.
    pub(crate) fn start_proxies(
        &self,
        answer_request: impl Fn(ProxiedRequest) -> io::Result<Vec<u8>> + Send + Sync + 'static,
    ) {
        let mut configuration = fs::read_to_string(self.get_path("quorumloop.toml")).unwrap();
        let subnet = self.subnet.clone();
        let serve_client = Arc::new(move |mut client: TcpStream, replica| {
            let request = ProxiedRequest { subnet: subnet.clone(), replica, bytes: read_message(&mut client)? };
            write_message(&mut client, &answer_request(request)?)
        });
        for replica in 0..4 {
            let [address, proxy_address] = [1, 11].map(|host| format!("{}.{}:7400", self.subnet, host + replica));
            configuration = configuration.replace(&address, &proxy_address);
            let (listener, serve_client) = (TcpListener::bind(proxy_address).unwrap(), serve_client.clone());
            spawn(move || {
                for client in listener.incoming().flatten() {
                    let serve_client = serve_client.clone();
                    spawn(move || serve_client(client, replica));
                }
            });
        }
        fs::write(self.get_path("proxied.toml"), configuration).unwrap();
    }
}
