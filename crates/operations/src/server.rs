//! A small TCP server with fixed resources, for the management channel and the metrics.

use anyhow::{Context, Result};
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Connections served at once. Further ones wait in the kernel's queue.
const THREAD_COUNT: usize = 4;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A thread pauses after each connection, which limits the CPU time that clients can take.
const CONNECTION_INTERVAL: Duration = Duration::from_millis(2);
const BIND_TIMEOUT: Duration = Duration::from_millis(500);

/// A connection with one deadline for all its reads and writes, so that a slow peer cannot hold it open.
pub struct Connection {
    stream: TcpStream,
    deadline: Instant,
}

impl Connection {
    pub fn connect(address: SocketAddr, timeout: Duration) -> io::Result<Self> {
        let deadline = Instant::now() + timeout;
        Self::new(TcpStream::connect_timeout(&address, timeout)?, deadline)
    }

    fn new(stream: TcpStream, deadline: Instant) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream, deadline })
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
        self.stream.read(buffer).map_err(rename_timeout)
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

/// A process that was just stopped can hold the port a little longer, so a port in use is retried briefly.
pub fn bind_listener(address: SocketAddr, purpose: &str) -> Result<TcpListener> {
    let deadline = Instant::now() + BIND_TIMEOUT;
    loop {
        match TcpListener::bind(address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                std::thread::sleep(CONNECTION_INTERVAL)
            }
            result => return result.with_context(|| format!("cannot use the TCP address {address} for {purpose}")),
        }
    }
}

/// Serves on normal-priority threads until the process exits.
pub fn start_server(
    name: &'static str,
    listener: TcpListener,
    serve_connection: impl Fn(&mut Connection) -> Result<()> + Send + Sync + 'static,
) -> io::Result<()> {
    let shared = Arc::new((listener, serve_connection));
    for shared in std::iter::repeat_n(shared, THREAD_COUNT) {
        std::thread::Builder::new().name(name.into()).spawn(move || {
            let (listener, serve_connection) = &*shared;
            for stream in listener.incoming() {
                let connection = stream.and_then(|stream| Connection::new(stream, Instant::now() + CONNECTION_TIMEOUT));
                if let Err(error) =
                    connection.map_err(Into::into).and_then(|mut connection| serve_connection(&mut connection))
                {
                    tracing::debug!("a {name} connection failed: {error:#}");
                }
                std::thread::sleep(CONNECTION_INTERVAL);
            }
        })?;
    }
    Ok(())
}
