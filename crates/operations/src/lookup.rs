//! Host name lookups with a timeout, for the tools that send requests to nodes.
//!
//! The system's resolver cannot be cancelled, so each lookup runs on a thread of its own, and later requests share it.

use crate::address::resolve_name;
use anyhow::{Result, anyhow};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

#[derive(Default)]
struct Entry {
    is_pending: bool,
    /// The last known address, or else the error of the last lookup.
    result: Option<Result<IpAddr, String>>,
}

static ENTRIES: Mutex<BTreeMap<String, Entry>> = Mutex::new(BTreeMap::new());
static LOOKUP_FINISHED: Condvar = Condvar::new();

fn lock_entries() -> MutexGuard<'static, BTreeMap<String, Entry>> {
    ENTRIES.lock().unwrap_or_else(PoisonError::into_inner)
}

fn update_entry(name: String) {
    let result = resolve_name(&name).map_err(|error| format!("{error:#}"));
    let mut entries = lock_entries();
    let entry = entries.entry(name).or_default();
    if result.is_ok() || !matches!(entry.result, Some(Ok(_))) {
        entry.result = Some(result);
    }
    entry.is_pending = false;
    LOOKUP_FINISHED.notify_all();
}

/// Starts a lookup of `name` unless one is pending. Returns the last known address at once, and waits for at most
/// `timeout` if there is none.
pub fn resolve_name_within(name: &str, timeout: Duration) -> Result<IpAddr> {
    let mut entries = lock_entries();
    let entry = entries.entry(name.into()).or_default();
    if !entry.is_pending {
        let name = name.to_owned();
        std::thread::Builder::new().name("lookup".into()).spawn(move || update_entry(name))?;
        entry.is_pending = true;
    }
    let is_unknown = |entries: &mut BTreeMap<String, Entry>| {
        entries[name].is_pending && !matches!(entries[name].result, Some(Ok(_)))
    };
    let (entries, _) =
        LOOKUP_FINISHED.wait_timeout_while(entries, timeout, is_unknown).unwrap_or_else(PoisonError::into_inner);
    match &entries[name].result {
        Some(result) => result.clone().map_err(anyhow::Error::msg),
        None => Err(anyhow!("cannot resolve {name}: DNS has not answered within {timeout:?}")),
    }
}
