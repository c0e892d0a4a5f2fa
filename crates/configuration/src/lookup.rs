//! The process's host name lookups. They run on threads of their own, because one can block for many seconds and cannot
//! be cancelled.

use anyhow::{Context, Result, anyhow};
use parking_lot::{Condvar, Mutex};
use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// A name that is in use is looked up again after this time.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(10);
/// Applies instead while a name has no address, or has lost its preferred one.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Further names wait for a thread.
const THREAD_COUNT_MAX: usize = 32;

#[derive(Clone, Default)]
pub struct Lookup {
    /// The last known address, which a failed lookup does not remove.
    pub ip: Option<IpAddr>,
    /// An earlier address of a better [class](get_address_class) than `ip`. The last answer may then be partial, or that of a
    /// host without a network.
    pub preferred_ip: Option<IpAddr>,
    /// Of the last lookup; `None` until one has finished.
    pub result: Option<Result<(), String>>,
    is_pending: bool,
    /// Of the pending lookup.
    started_at: Option<Instant>,
    valid_until: Option<Instant>,
}

#[derive(Default)]
struct State {
    lookups: BTreeMap<String, Lookup>,
    queued_names: VecDeque<String>,
    thread_count: usize,
}

static STATE: LazyLock<Mutex<State>> = LazyLock::new(Mutex::default);
static LOOKUP_FINISHED: Condvar = Condvar::new();

/// A lower class is better.
pub fn get_address_class(ip: IpAddr) -> (bool, bool) {
    (ip.is_loopback(), ip.is_ipv6())
}

fn select_preferred_ip(earlier_ip: Option<IpAddr>, ip: Option<IpAddr>) -> Option<IpAddr> {
    earlier_ip.filter(|&earlier| Some(get_address_class(earlier)) < ip.map(get_address_class))
}

/// Of a name's addresses, every node must choose the same: the lowest, with loopback last and IPv4 before IPv6.
fn resolve_name(name: &str) -> Result<IpAddr> {
    let addresses = (name, 0).to_socket_addrs().with_context(|| format!("cannot resolve {name}"))?;
    let ip = addresses.map(|address| address.ip()).min_by_key(|&ip| (ip.is_loopback(), ip));
    ip.with_context(|| format!("{name} has no IP address"))
}

fn resolve_queued_names() {
    let mut state = STATE.lock();
    while let Some(name) = state.queued_names.pop_front() {
        drop(state);
        let result = resolve_name(&name).map_err(|error| format!("{error:#}"));
        state = STATE.lock();
        let lookup = state.lookups.entry(name).or_default();
        let ip = result.clone().ok().or(lookup.ip);
        let preferred_ip = select_preferred_ip(lookup.preferred_ip.or(lookup.ip), ip);
        let valid_until = Some(
            Instant::now() + if ip.is_some() && preferred_ip.is_none() { LOOKUP_INTERVAL } else { RETRY_INTERVAL },
        );
        *lookup = Lookup {
            ip,
            preferred_ip,
            result: Some(result.map(drop)),
            is_pending: false,
            started_at: None,
            valid_until,
        };
        LOOKUP_FINISHED.notify_all();
    }
    state.thread_count -= 1;
}

/// Returns what is known of `host`, a name or an IP address, and starts a lookup if one is due. It does not block.
pub fn poll_lookup(host: &str) -> Lookup {
    if let Ok(ip) = host.parse() {
        return Lookup { ip: Some(ip), result: Some(Ok(())), ..Lookup::default() };
    }
    let State { lookups, queued_names, thread_count } = &mut *STATE.lock();
    let lookup = lookups.entry(host.into()).or_default();
    if !lookup.is_pending && lookup.valid_until.is_none_or(|time| time <= Instant::now()) {
        (lookup.is_pending, lookup.started_at) = (true, Some(Instant::now()));
        queued_names.push_back(host.into());
    }
    if lookup.is_pending && !queued_names.is_empty() && *thread_count < THREAD_COUNT_MAX {
        let thread = std::thread::Builder::new().name("lookup".into()).spawn(resolve_queued_names);
        *thread_count += usize::from(thread.is_ok());
    }
    lookup.clone()
}

/// Returns the last known address of `host` at once, and otherwise waits until its lookup has taken `timeout`.
pub fn resolve_host_within(host: &str, timeout: Duration) -> Result<IpAddr> {
    if let Some(ip) = poll_lookup(host).ip {
        return Ok(ip);
    }
    let mut state = STATE.lock();
    // A command makes several requests, and must not wait again for the same silent server in each.
    let elapsed = state.lookups[host].started_at.map_or(Duration::ZERO, |time| time.elapsed());
    LOOKUP_FINISHED.wait_while_for(&mut state, |state| state.lookups[host].is_pending, timeout.saturating_sub(elapsed));
    match &state.lookups[host] {
        Lookup { ip: Some(ip), .. } => Ok(*ip),
        Lookup { result: Some(Err(reason)), .. } => Err(anyhow!(reason.clone())),
        _ => Err(anyhow!("cannot resolve {host}: DNS has not answered within {timeout:?}")),
    }
}

/// Returns when no lookup is pending, or after `timeout`.
pub fn wait_for_lookups(timeout: Duration) {
    let is_pending = |state: &mut State| state.lookups.values().any(|lookup| lookup.is_pending);
    LOOKUP_FINISHED.wait_while_for(&mut STATE.lock(), is_pending, timeout);
}

/// Makes the next [`poll_lookup`] of each name start a lookup.
pub fn expire_lookups() {
    STATE.lock().lookups.values_mut().for_each(|lookup| lookup.valid_until = None);
}

/// Gives `name` an address until a lookup finds another. It counts as earlier than any lookup of this process.
pub fn add_known_address(name: &str, ip: IpAddr) {
    let mut state = STATE.lock();
    let lookup = state.lookups.entry(name.into()).or_default();
    lookup.preferred_ip = lookup.preferred_ip.or(select_preferred_ip(Some(ip), lookup.ip));
    lookup.ip.get_or_insert(ip);
}

/// Removes the address that `name` has kept through failed lookups.
pub fn forget_address(name: &str) {
    STATE.lock().lookups.entry(name.into()).and_modify(|lookup| (lookup.ip, lookup.preferred_ip) = (None, None));
}

/// Returns the address of each name that this process has asked for.
pub fn list_known_addresses() -> BTreeMap<String, IpAddr> {
    let state = STATE.lock();
    let lookups = state.lookups.iter().filter(|(_, lookup)| lookup.is_pending || lookup.result.is_some());
    lookups.filter_map(|(name, lookup)| Some((name.clone(), lookup.ip?))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_address_is_preferred_to_an_earlier_loopback_answer() {
        // The resolver reads this short form as 127.0.0.1, but it is no `IpAddr`.
        let (name, saved_ip) = ("127.1", IpAddr::from([192, 0, 2, 1]));
        assert!(resolve_host_within(name, Duration::from_secs(60)).unwrap().is_loopback());
        add_known_address(name, saved_ip);
        assert_eq!(poll_lookup(name).preferred_ip, Some(saved_ip));
    }
}
