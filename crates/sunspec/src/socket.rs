//! The byte stream of one Modbus TCP connection. A second client can pipeline its requests behind a late one of the
//! first. The transaction id tells their responses apart.

use parking_lot::Mutex;
use quorumloop_configuration::Address;
use std::collections::{HashSet, VecDeque};
use std::fmt::Debug;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// The transaction id, the protocol id, and the length of the rest of the frame.
const HEADER_SIZE: usize = 6;
const FRAME_SIZE_MAX: usize = 260;
/// Between the transaction ids of a late request and of those that are pipelined behind it.
const PIPELINED_ID_OFFSET: u16 = 0x8000;

trait Stream: AsyncRead + AsyncWrite + Debug + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Debug + Send + Unpin> Stream for T {}

#[derive(Debug)]
struct SharedStream {
    stream: Box<dyn Stream>,
    /// The start of the next frame.
    received_bytes: Vec<u8>,
    /// Of the first client's last request.
    transaction_id: u16,
    /// Of the pipelined requests without a response.
    pipelined_ids: HashSet<u16>,
    /// The frames that the first client and the second one have not read yet.
    responses: [VecDeque<u8>; 2],
    /// Of the second client's last request: the id that was sent, and the one that the client gave it.
    pipelined_request: Option<(u16, [u8; 2])>,
}

fn decode_word(bytes: &[u8]) -> u16 {
    u16::from_be_bytes([bytes[0], bytes[1]])
}

impl SharedStream {
    /// Passes each complete frame to its client. Any frame that answers no pipelined request goes to the first.
    fn route_frames(&mut self) {
        while let Some(header) = self.received_bytes.get(..HEADER_SIZE) {
            let (id, size) = (decode_word(header), HEADER_SIZE + usize::from(decode_word(&header[4..])));
            if self.received_bytes.len() < size {
                return;
            }
            let frame = self.received_bytes.drain(..size);
            if !self.pipelined_ids.remove(&id) {
                self.responses[0].extend(frame);
            } else if let Some((_, client_id)) = self.pipelined_request.filter(|(sent_id, _)| *sent_id == id) {
                self.responses[1].extend(client_id.into_iter().chain(frame.skip(2)));
            }
        }
    }

    fn poll_response(
        &mut self,
        client_index: usize,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        while self.responses[client_index].is_empty() {
            let mut bytes = [0; FRAME_SIZE_MAX];
            let mut buffer = ReadBuf::new(&mut bytes);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
            if buffer.filled().is_empty() {
                break;
            }
            self.received_bytes.extend(buffer.filled());
            self.route_frames();
            if !self.responses[1 - client_index].is_empty() {
                context.waker().wake_by_ref();
            }
        }
        let response = &mut self.responses[client_index];
        output.put_slice(&Vec::from_iter(response.drain(..response.len().min(output.remaining()))));
        Poll::Ready(Ok(()))
    }

    fn poll_request(
        &mut self,
        pipelined_id: Option<u16>,
        context: &mut Context,
        frame: &[u8],
    ) -> Poll<io::Result<usize>> {
        let id = pipelined_id.unwrap_or(decode_word(frame));
        let size = ready!(Pin::new(&mut self.stream).poll_write(context, &[&id.to_be_bytes(), &frame[2..]].concat()))?;
        if pipelined_id.is_some() {
            self.pipelined_ids.insert(id);
            self.pipelined_request = Some((id, [frame[0], frame[1]]));
        } else {
            self.pipelined_ids.remove(&id);
            self.transaction_id = id;
        }
        self.responses[usize::from(pipelined_id.is_some())].clear();
        Poll::Ready(if size == frame.len() { Ok(size) } else { Err(ErrorKind::WriteZero.into()) })
    }
}

/// One client's end. Each write must be one whole frame, and one task must poll both clients.
#[derive(Debug)]
pub struct Socket {
    shared: Weak<Mutex<SharedStream>>,
    /// Only the first client has it, so the connection closes with that client.
    _owner: Option<Arc<Mutex<SharedStream>>>,
    /// The transaction id of the second client's requests.
    pipelined_id: Option<u16>,
}

/// The present socket of a client that reconnects. Clones share it, and none keeps the connection open.
#[derive(Clone, Default)]
pub struct SocketHandle(Arc<Mutex<Weak<Mutex<SharedStream>>>>);

impl SocketHandle {
    pub fn set_socket(&self, socket: &Socket) {
        *self.0.lock() = socket.shared.clone();
    }

    /// Returns the end for a second client, while the first waits for a response.
    pub fn create_pipelined_socket(&self) -> Option<Socket> {
        let shared = self.0.lock().clone();
        let pipelined_id = Some(shared.upgrade()?.lock().transaction_id.wrapping_add(PIPELINED_ID_OFFSET));
        Some(Socket { shared, _owner: None, pipelined_id })
    }
}

/// Takes a port, and replaces TCP.
#[cfg(test)]
type Connector = Box<dyn Fn(u16) -> tokio::io::DuplexStream>;
#[cfg(test)]
thread_local!(pub static CONNECTOR: std::cell::RefCell<Option<Connector>> = const { std::cell::RefCell::new(None) });

async fn connect_stream(address: &Address) -> io::Result<Box<dyn Stream>> {
    #[cfg(test)]
    if let Some(stream) = CONNECTOR.with_borrow(|connect| Some(connect.as_ref()?(address.port))) {
        return Ok(Box::new(stream));
    }
    let stream = TcpStream::connect((&*address.host, address.port)).await?;
    stream.set_nodelay(true)?;
    // Otherwise the kernel would retransmit a write after its timeout, and could deliver an old setpoint.
    stream.set_zero_linger()?;
    Ok(Box::new(stream))
}

impl Socket {
    pub async fn connect_to_address(address: &Address) -> io::Result<Self> {
        let owner = Arc::new(Mutex::new(SharedStream {
            stream: connect_stream(address).await?,
            received_bytes: Vec::new(),
            transaction_id: 0,
            pipelined_ids: HashSet::new(),
            responses: Default::default(),
            pipelined_request: None,
        }));
        Ok(Self { shared: Arc::downgrade(&owner), _owner: Some(owner), pipelined_id: None })
    }

    fn get_stream(&self) -> io::Result<Arc<Mutex<SharedStream>>> {
        self.shared.upgrade().ok_or(ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, output: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.get_stream()?.lock().poll_response(self.pipelined_id.is_some().into(), context, output)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, frame: &[u8]) -> Poll<io::Result<usize>> {
        self.get_stream()?.lock().poll_request(self.pipelined_id, context, frame)
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_stream()?.lock().stream).poll_shutdown(context)
    }
}
