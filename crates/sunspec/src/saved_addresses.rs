//! Keeps the addresses of one piece of equipment's models across restarts of a node. They let a scan pass an unreadable
//! model of any length.

use crate::connection::{Connection, Endpoint};
use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

const DIRECTORY_NAME: &str = "sunspec_models";

/// Its file has a model id and an address per line. Each read confirms the address, so a damaged file does no harm.
pub struct SavedAddresses {
    path: PathBuf,
    addresses: HashMap<u16, u16>,
}

impl SavedAddresses {
    pub fn read_from_directory(data_directory: &Path, endpoint: &Endpoint) -> Self {
        let file_name = endpoint.to_string().replace(|character: char| !character.is_ascii_alphanumeric(), "-");
        let path = data_directory.join(DIRECTORY_NAME).join(file_name);
        let parse_line = |line: &str| {
            let (model_id, address) = line.split_once(' ')?;
            model_id.parse().ok().zip(address.parse().ok())
        };
        Self { addresses: fs::read_to_string(&path).unwrap_or_default().lines().filter_map(parse_line).collect(), path }
    }

    pub fn get_addresses(&self) -> &HashMap<u16, u16> {
        &self.addresses
    }

    /// Writes the file in the background if `connection` has found a new address.
    pub fn save_addresses(&mut self, connection: &Connection) {
        let found = connection.get_model_addresses();
        if found.iter().all(|(model_id, address)| self.addresses.get(model_id) == Some(address)) {
            return;
        }
        self.addresses.extend(found);
        let text: String = self.addresses.iter().map(|(model_id, address)| format!("{model_id} {address}\n")).collect();
        let path = self.path.clone();
        tokio::task::spawn_blocking(move || {
            if let Err(error) = fs::create_dir_all(path.with_file_name("")).and_then(|()| fs::write(&path, text)) {
                tracing::warn!("cannot write {}: {error}", path.display());
            }
        });
    }
}
