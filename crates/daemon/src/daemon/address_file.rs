//! Keeps the last address of each host name in the data directory, so that a node can restart while DNS is down.

use quorumloop_configuration::lookup::{add_known_address, list_known_addresses};
use quorumloop_node::write_atomically;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::thread::{Builder, JoinHandle};

const FILE_NAME: &str = "addresses";
/// Names the format and its version. Each further line is a name and an IP address.
const HEADER: &str = "quorumloop-addresses-1\n";

pub struct AddressFile {
    path: PathBuf,
    saved_addresses: BTreeMap<String, IpAddr>,
    writer: Option<JoinHandle<()>>,
}

impl AddressFile {
    /// Passes the saved addresses to the lookups. A missing or damaged file only means that none is known yet.
    pub fn load_addresses(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let entries = text.strip_prefix(HEADER).unwrap_or_default().lines().filter_map(|line| line.split_once(' '));
        let saved_addresses: BTreeMap<_, _> =
            entries.filter_map(|(name, ip)| Some((name.to_owned(), ip.parse().ok()?))).collect();
        saved_addresses.iter().for_each(|(name, &ip)| add_known_address(name, ip));
        Self { path, saved_addresses, writer: None }
    }

    /// Starts to write the file if an address has changed. It does not wait for the disk.
    pub fn save_addresses(&mut self) {
        let addresses = list_known_addresses();
        if addresses == self.saved_addresses || self.writer.as_ref().is_some_and(|writer| !writer.is_finished()) {
            return;
        }
        let lines: String = addresses.iter().map(|(name, ip)| format!("{name} {ip}\n")).collect();
        let path = self.path.clone();
        let write_file = move || {
            if let Err(error) = write_atomically(&path, (HEADER.to_owned() + &lines).as_bytes()) {
                tracing::warn!("cannot write {}, so the next start depends on DNS: {error}", path.display());
            }
        };
        self.writer = Builder::new().name("addresses".into()).spawn(write_file).ok();
        self.saved_addresses = addresses;
    }
}
