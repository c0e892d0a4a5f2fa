//! A small TCP server with fixed resources, for the management channel and the metrics.

use crate::connection_pools::{ConnectionPools, Permit};
use crate::read_budget::ReadBudget;
use anyhow::{Context, Result, ensure};
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread::Builder;
use std::time::{Duration, Instant};

const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A thread pauses after each connection, which limits the CPU time that clients can take.
const CONNECTION_INTERVAL: Duration = Duration::from_millis(2);
const BIND_TIMEOUT: Duration = Duration::from_millis(500);

/// A connection with one deadline for all its reads and writes, so that a slow peer cannot hold it open.
pub struct Connection {
    pub stream: TcpStream,
    pub deadline: Instant,
    /// Of a server's connection.
    permit: Option<Arc<Permit>>,
    /// Of a client's connection whose deadline follows the bytes that it receives.
    pub(crate) budget: Option<Arc<ReadBudget>>,
}

impl Connection {
    pub fn connect_socket(address: SocketAddr, timeout: Duration) -> io::Result<Self> {
        let deadline = Instant::now() + timeout;
        Self::new(TcpStream::connect_timeout(&address, timeout)?, deadline)
    }

    fn new(stream: TcpStream, deadline: Instant) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream, deadline, permit: None, budget: None })
    }

    /// For a server's connection.
    pub(crate) fn renew_deadline(&mut self) {
        self.deadline = Instant::now() + CONNECTION_TIMEOUT;
    }

    /// Counts a server's connection in the pool `pool_name` from now on. It fails if that is full.
    pub(crate) fn move_to_pool(&self, pool_name: &'static str) -> Result<()> {
        let has_room = self.permit.as_ref().is_none_or(|permit| permit.move_to_pool(pool_name));
        ensure!(has_room, "the pool {pool_name} is full");
        Ok(())
    }

    fn get_remaining_time(&self) -> io::Result<Option<Duration>> {
        let remaining = self.deadline.saturating_duration_since(Instant::now());
        if remaining.is_zero() { Err(io::ErrorKind::TimedOut.into()) } else { Ok(Some(remaining)) }
    }
}

/// A socket reports its timeout as `EAGAIN`.
fn rename_timeout(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::WouldBlock { io::ErrorKind::TimedOut.into() } else { error }
}

impl Read for Connection {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.set_read_timeout(self.get_remaining_time()?)?;
        let size = self.stream.read(buffer).map_err(rename_timeout)?;
        if let Some(budget) = &self.budget {
            self.deadline = budget.extend_deadline(self.deadline, size);
        }
        Ok(size)
    }
}

impl Write for Connection {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.set_write_timeout(self.get_remaining_time()?)?;
        self.stream.write(bytes).map_err(rename_timeout)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A process that was just stopped can hold the port a little longer, so a port in use is retried briefly. Of several
/// `addresses`, this host may lack some for now.
pub fn bind_listeners(addresses: &[SocketAddr], purpose: &str) -> Result<Vec<TcpListener>> {
    addresses.iter().map(|&address| bind_listener(address, addresses.len() > 1, purpose)).collect()
}

fn bind_listener(address: SocketAddr, may_be_absent: bool, purpose: &str) -> Result<TcpListener> {
    let deadline = Instant::now() + BIND_TIMEOUT;
    loop {
        match quorumloop_node::bind_tcp_listener(address, may_be_absent) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                std::thread::sleep(CONNECTION_INTERVAL)
            }
            result => return result.with_context(|| format!("cannot use the TCP address {address} for {purpose}")),
        }
    }
}

/// Serves on normal-priority threads until the process exits. Each of `listeners` has its own limits.
pub fn start_server(
    name: &'static str,
    listeners: impl IntoIterator<Item = TcpListener>,
    serve_connection: impl Fn(Connection) -> Result<()> + Send + Sync + 'static,
) -> io::Result<()> {
    let serve_connection = Arc::new(serve_connection);
    let serve_stream = move |stream, permit: Arc<Permit>| {
        let connection = Connection::new(stream, Instant::now() + CONNECTION_TIMEOUT);
        let connection = connection.map(|connection| Connection { permit: Some(permit.clone()), ..connection });
        if let Err(error) = connection.map_err(Into::into).and_then(&*serve_connection) {
            tracing::debug!("a {name} connection failed: {error:#}");
        }
        quorumloop_node::release_thread_heap();
        std::thread::sleep(CONNECTION_INTERVAL);
    };
    for listener in listeners {
        let serve_stream = serve_stream.clone();
        Builder::new().name(name.into()).spawn(move || {
            let pools = ConnectionPools::default();
            loop {
                let Ok((stream, address)) = listener.accept() else {
                    std::thread::sleep(CONNECTION_INTERVAL);
                    continue;
                };
                if let Some(permit) = pools.admit_client(address.ip()) {
                    let serve_stream = serve_stream.clone();
                    _ = Builder::new().name(name.into()).spawn(move || serve_stream(stream, permit.into()));
                }
            }
        })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection_pools::CONNECTION_COUNT_MAX;
    use rustix::net::{AddressFamily, SocketType, bind, connect, socket};

    #[test]
    fn idle_connections_of_one_host_do_not_lock_out_another() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        start_server("test", [listener], |mut connection| {
            connection.read_exact(&mut [0])?;
            Ok(connection.write_all(b"!")?)
        })
        .unwrap();
        let open_idle_connection = |_| {
            let socket = socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
            bind(&socket, &SocketAddr::from(([127, 0, 0, 2], 0))).unwrap();
            connect(&socket, &address).map(|()| socket).unwrap()
        };
        let _idle_connections: Vec<_> = (0..CONNECTION_COUNT_MAX + 8).map(open_idle_connection).collect();

        let (mut connection, mut response) =
            (Connection::connect_socket(address, 2 * CONNECTION_TIMEOUT).unwrap(), [0]);
        connection.write_all(b"?").unwrap();
        connection.read_exact(&mut response).unwrap();
        assert_eq!(&response, b"!");
    }
}
