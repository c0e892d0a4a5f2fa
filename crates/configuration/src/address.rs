//! A node's address as the configuration gives it: a host name or an IP address, and a port.

use anyhow::{Context, Result, ensure};
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

/// A host name or an IP address, and a port.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct Address {
    /// In canonical form, so that equal hosts compare equal.
    pub host: String,
    /// From 1 to 65535.
    pub port: u16,
}

/// Parses `HOST` or `HOST:PORT`. An IPv6 address needs brackets only before a port.
pub(crate) fn split_address(text: &str) -> Result<(String, Option<u16>)> {
    let parse_ip = |host: &str| host.trim_matches(['[', ']']).parse::<IpAddr>().ok();
    let (host, port) = match text.rsplit_once(':').filter(|_| parse_ip(text).is_none()) {
        Some((host, port)) => {
            let port = port.parse().ok().filter(|&port| port > 0);
            (host, Some(port.with_context(|| format!("the port of address {text:?} is not from 1 to 65535"))?))
        }
        None => (text, None),
    };
    let is_name = !host.is_empty()
        && host.chars().all(|character| character.is_ascii_alphanumeric() || "-._".contains(character));
    let is_valid = parse_ip(host).map_or(is_name, |ip| !ip.is_unspecified() && !ip.is_multicast());
    ensure!(is_valid, "address {text:?} does not name one host");
    Ok((parse_ip(host).map_or_else(|| host.to_lowercase(), |ip| ip.to_string()), port))
}

/// Parses one address as [`split_address`] does, or two with a `/` between them, one for each network.
pub(crate) fn split_addresses(text: &str) -> Result<Vec<(String, Option<u16>)>> {
    let parts = Vec::from_iter(text.split('/'));
    ensure!(
        parts.len() <= 2 && parts[1..].iter().all(|part| part.parse::<u8>().is_err()),
        "address {text:?} is neither HOST nor HOST/SECOND_HOST, each with an optional port"
    );
    parts.into_iter().map(split_address).collect()
}

impl TryFrom<String> for Address {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let (host, port) = split_address(&text)?;
        let port = port.with_context(|| format!("address {text:?} has no port, expected HOST:PORT or [IPV6]:PORT"))?;
        Ok(Self { host, port })
    }
}

impl Address {
    /// Compares without resolving names. All loopback addresses belong to one host.
    pub fn is_same_host(&self, other: &Self) -> bool {
        let is_loopback = |address: &Self| address.parse_ip().is_some_and(|ip| ip.is_loopback());
        self.host == other.host || is_loopback(self) && is_loopback(other)
    }

    /// Returns `None` if the host is a name.
    pub fn parse_ip(&self) -> Option<IpAddr> {
        self.host.parse().ok()
    }

    /// Waits for the system's resolver, unless this process has resolved the name.
    pub fn resolve_host(&self) -> Result<SocketAddr> {
        self.resolve_host_within(Duration::MAX)
    }

    /// Waits at most `timeout` for DNS, and not at all once this process has resolved the name.
    pub fn resolve_host_within(&self, timeout: Duration) -> Result<SocketAddr> {
        Ok(SocketAddr::new(crate::lookup::resolve_host_within(&self.host, timeout)?, self.port))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(formatter, "[{host}]:{port}") } else { write!(formatter, "{host}:{port}") }
    }
}
