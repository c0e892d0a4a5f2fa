//! Resolves host names on threads of their own, because a lookup can block for many seconds and cannot be cancelled.
//!
//! The last address of each name is kept in the data directory, so that a node can restart while DNS is down.

use crate::Address;
use crate::address::resolve_name;
use quorumloop_node::write_atomically;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::thread::{Builder, JoinHandle};
use std::time::Duration;

const CACHE_FILE_NAME: &str = "addresses";
/// Names the format and its version. Each further line is a name and an IP address.
const CACHE_HEADER: &str = "quorumloop-addresses-1\n";
const LOOKUP_INTERVAL: Duration = Duration::from_secs(10);
/// Applies instead while a name has no address.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Further names share a thread.
const THREAD_COUNT_MAX: usize = 32;

#[derive(Clone, Default)]
pub struct Lookup {
    /// The last known address, which a failed lookup does not remove.
    pub ip: Option<IpAddr>,
    /// Of the last lookup; `None` until one has finished.
    pub result: Option<Result<(), String>>,
}

#[derive(Default)]
struct State {
    lookups: BTreeMap<String, Lookup>,
    has_unsaved_address: bool,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    lookup_finished: Condvar,
}

/// Its threads end some time after it is dropped.
pub struct Resolver {
    shared: Arc<Shared>,
    cache_path: PathBuf,
    cached_ips: BTreeMap<String, IpAddr>,
    cache_writer: Option<JoinHandle<()>>,
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl Resolver {
    /// A missing or damaged cache only means that no address is known yet.
    pub fn new(data_directory: &Path) -> Self {
        let cache_path = data_directory.join(CACHE_FILE_NAME);
        let text = std::fs::read_to_string(&cache_path).unwrap_or_default();
        let entries =
            text.strip_prefix(CACHE_HEADER).unwrap_or_default().lines().filter_map(|line| line.split_once(' '));
        let cached_ips = entries.filter_map(|(name, ip)| Some((name.to_owned(), ip.parse().ok()?))).collect();
        Self { shared: Arc::default(), cache_path, cached_ips, cache_writer: None }
    }

    /// Starts to resolve the host names in `addresses` periodically, instead of the previous ones.
    pub fn watch_addresses<'a>(&mut self, addresses: impl Iterator<Item = &'a Address>) -> io::Result<()> {
        let mut unique_names = BTreeSet::new();
        let names = addresses.filter(|address| address.parse_ip().is_none()).map(|address| address.host.clone());
        let names: Vec<_> = names.filter(|name| unique_names.insert(name.clone())).collect();

        let previous = std::mem::take(&mut self.shared);
        let previous = previous.lock_state();
        self.cached_ips.extend(previous.lookups.iter().filter_map(|(name, lookup)| Some((name.clone(), lookup.ip?))));
        let create_entry =
            |name: &String| (name.clone(), Lookup { ip: self.cached_ips.get(name).copied(), result: None });
        *self.shared.lock_state() = State { lookups: names.iter().map(create_entry).collect(), ..*previous };

        for names in names.chunks(names.len().div_ceil(THREAD_COUNT_MAX).max(1)) {
            let (shared, names) = (Arc::downgrade(&self.shared), names.to_vec());
            Builder::new().name("resolver".into()).spawn(move || resolve_periodically(&shared, &names))?;
        }
        Ok(())
    }

    /// `address` must be watched. It does not block.
    pub fn get_lookup(&self, address: &Address) -> Lookup {
        match address.parse_ip() {
            Some(ip) => Lookup { ip: Some(ip), result: Some(Ok(())) },
            None => self.shared.lock_state().lookups.get(&address.host).cloned().unwrap_or_default(),
        }
    }

    /// Returns when each name has been looked up once, or after `timeout`.
    pub fn wait_for_lookups(&self, timeout: Duration) {
        let is_pending = |state: &mut State| state.lookups.values().any(|lookup| lookup.result.is_none());
        drop(self.shared.lookup_finished.wait_timeout_while(self.shared.lock_state(), timeout, is_pending));
    }

    /// Starts to write the cache if an address has changed. It does not wait for the disk.
    pub fn save_addresses(&mut self) {
        let mut state = self.shared.lock_state();
        let is_writing = self.cache_writer.as_ref().is_some_and(|writer| !writer.is_finished());
        if is_writing || !std::mem::take(&mut state.has_unsaved_address) {
            return;
        }
        let lines = state.lookups.iter().filter_map(|(name, lookup)| Some(format!("{name} {}\n", lookup.ip?)));
        let (text, path) = (CACHE_HEADER.to_owned() + &lines.collect::<String>(), self.cache_path.clone());
        let write_cache = move || {
            if let Err(error) = write_atomically(&path, text.as_bytes()) {
                tracing::warn!("cannot write {}, so the next start depends on DNS: {error}", path.display());
            }
        };
        self.cache_writer = Builder::new().name("addresses".into()).spawn(write_cache).ok();
    }
}

fn resolve_periodically(shared: &Weak<Shared>, names: &[String]) {
    loop {
        let mut interval = LOOKUP_INTERVAL;
        for name in names {
            let result = resolve_name(name);
            let Some(shared) = shared.upgrade() else { return };
            let State { lookups, has_unsaved_address } = &mut *shared.lock_state();
            let lookup = lookups.entry(name.clone()).or_default();
            if let Ok(ip) = result {
                *has_unsaved_address |= lookup.ip.replace(ip) != Some(ip);
            }
            if lookup.ip.is_none() {
                interval = RETRY_INTERVAL;
            }
            lookup.result = Some(result.map(drop).map_err(|error| format!("{error:#}")));
            shared.lookup_finished.notify_all();
        }
        std::thread::sleep(interval);
    }
}
