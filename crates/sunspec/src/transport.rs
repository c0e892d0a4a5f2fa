//! The Modbus TCP connection to one endpoint: it connects, and reads and writes registers.

use crate::socket::{Socket, SocketHandle};
use crate::unit_outage::OutageTracker;
use anyhow::{Context, Result, anyhow, bail, ensure};
use quorumloop_configuration::Address;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_modbus::client::{self, Client};
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

/// The most registers that Modbus allows in one read.
pub const READ_COUNT_MAX: u16 = 125;
/// The least time between two attempts to connect.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The delays of the first request on successive connections without a response. Some equipment ignores a request that
/// comes too soon after the connection.
pub const QUIET_TIMES: [Duration; 3] = [Duration::ZERO, Duration::from_secs(1), Duration::from_secs(3)];
/// After a response, this many new connections that the equipment closes do not advance [`QUIET_TIMES`]. It may have
/// reached its connection limit, and a quiet time would delay the use of the next free connection.
const REFUSAL_COUNT_MAX: u32 = 8;
/// The longest extension of the timeout once a connection to a shared bridge has had no response, and until the unit answers. The
/// bridge may need longer to report a dead unit, and each abandoned request would lengthen its queue for all units.
const BRIDGE_TIMEOUT_MAX: Duration = Duration::from_secs(10);
/// During that extension.
const TRIP_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The delays before each repeat of a request that gets a transient exception.
const REPEAT_DELAYS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(10)];
/// Each response multiplies the time of an earlier, slower one by this.
const RESPONSE_TIME_DECAY: f32 = 0.98;
const CLOSED_CAUSE: &str = "the connection was closed";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Endpoint {
    pub address: Address,
    pub unit_id: u8,
    /// The configuration has another unit at this address.
    pub shares_bridge: bool,
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} unit {}", self.address, self.unit_id)
    }
}

/// Returns whether `error` is a Modbus exception that refuses the request itself.
pub fn is_refusal(error: &anyhow::Error) -> bool {
    use ExceptionCode::{IllegalDataAddress, IllegalDataValue, IllegalFunction};
    matches!(error.downcast_ref(), Some(IllegalFunction | IllegalDataAddress | IllegalDataValue))
}

fn describe_exception(exception: ExceptionCode) -> anyhow::Error {
    anyhow::Error::new(exception).context(format!("Modbus exception {}", u8::from(exception)))
}

/// Returns since when the loop has a trip that opens a switch.
pub type TripTimeReader = Arc<dyn Fn() -> Option<Instant> + Send + Sync>;

pub struct Transport {
    pub endpoint: Endpoint,
    pub request_timeout: Duration,
    /// The error is why the last connection ended or failed.
    client: Result<client::Context, String>,
    /// That of `client`.
    socket: SocketHandle,
    connect_at: Instant,
    /// See [`Self::clone_unconnected`].
    is_spare: bool,
    /// See [`Self::attach_to_socket`].
    is_pipelined: bool,
    evicted_at: Option<Instant>,
    /// The last connection worked until one request failed, so the other requests need not wait for `connect_at`.
    may_restore: bool,
    /// The connections since the last response.
    silent_connection_count: usize,
    /// Of [`REFUSAL_COUNT_MAX`].
    remaining_refusal_count: u32,
    /// The longest time that a recent response has taken.
    response_time: Duration,
    /// The start of the cycle or of its last request.
    active_at: Instant,
    /// The process has stood still in this cycle, so what it has read is outdated.
    was_paused: bool,
    pub outage_tracker: OutageTracker,
    /// The last response of the unit, or the start.
    responded_at: Instant,
    /// The last request has had an exception, so the bridge answers for the unit.
    is_bridge_answering: bool,
    pub trip_time_reader: Option<TripTimeReader>,
}

impl Transport {
    pub fn new(endpoint: Endpoint, request_timeout: Duration) -> Self {
        Self {
            endpoint,
            request_timeout,
            client: Err("not connected".into()),
            socket: SocketHandle::default(),
            connect_at: Instant::now(),
            is_spare: false,
            is_pipelined: false,
            evicted_at: None,
            may_restore: false,
            silent_connection_count: 0,
            remaining_refusal_count: 0,
            response_time: Duration::ZERO,
            active_at: Instant::now(),
            was_paused: false,
            outage_tracker: OutageTracker::default(),
            responded_at: Instant::now(),
            is_bridge_answering: false,
            trip_time_reader: None,
        }
    }

    /// Returns another connection, not yet open. It stays closed once it has [`Self::get_eviction_time`].
    pub fn clone_unconnected(&self) -> Self {
        Self { is_spare: true, ..Self::new(self.endpoint.clone(), self.request_timeout) }
    }

    pub fn get_socket(&self) -> SocketHandle {
        self.socket.clone()
    }

    /// Sends this spare connection's requests on `socket`, behind the one that waits there for its response.
    pub fn attach_to_socket(&mut self, socket: &SocketHandle) -> Result<()> {
        let socket = socket.create_pipelined_socket().context(CLOSED_CAUSE)?;
        self.client = Ok(client::tcp::attach_slave(socket, Slave(self.endpoint.unit_id)));
        (self.is_pipelined, self.may_restore) = (true, false);
        Ok(())
    }

    /// Returns when the equipment last closed this connection after a response. At its connection limit, some
    /// equipment closes the oldest connection for a new one.
    pub fn get_eviction_time(&self) -> Option<Instant> {
        self.evicted_at
    }

    pub fn get_response_time(&self) -> Duration {
        self.response_time
    }

    pub fn is_connected(&self) -> bool {
        self.client.is_ok()
    }

    /// Fails with the cause if there is no connection.
    pub fn check_connection(&self) -> Result<()> {
        self.client.as_ref().map(|_| ()).map_err(|cause| anyhow!("{cause}"))
    }

    /// Some equipment closes idle connections.
    pub fn was_closed_by_equipment(&self) -> bool {
        self.client.as_ref().is_err_and(|cause| cause == CLOSED_CAUSE)
    }

    pub fn close_connection(&mut self) {
        self.client = Err("not connected".into());
    }

    /// Replaces the connection after a request's future was dropped, so that its response is not taken for a later one.
    pub fn abandon_request(&mut self) {
        self.close_connection();
        self.may_restore = true;
    }

    /// Returns once [`Self::start_cycle`] permits a connection.
    pub async fn wait_for_retry(&mut self) {
        if !self.is_connected() && !self.may_restore {
            sleep_until(self.connect_at).await;
        }
    }

    pub fn start_cycle(&mut self) {
        self.may_restore |= !self.is_connected() && self.connect_at <= Instant::now();
        (self.active_at, self.was_paused) = (Instant::now(), false);
        self.outage_tracker.start_cycle();
    }

    /// Returns whether it has tried to replace the connection. If that has failed, the next request gives the cause.
    pub async fn restore_connection(&mut self) -> bool {
        let is_due = std::mem::take(&mut self.may_restore);
        if is_due {
            self.detect_pause();
            self.connect_at = Instant::now() + RETRY_INTERVAL;
            self.client = self.connect_client().await.map_err(|error| format!("cannot connect: {error}"));
            self.active_at = Instant::now();
        }
        is_due
    }

    fn detect_pause(&mut self) {
        self.was_paused |= std::mem::replace(&mut self.active_at, Instant::now()).elapsed() > 2 * self.request_timeout;
    }

    async fn connect_client(&mut self) -> Result<client::Context> {
        ensure!(!(self.is_pipelined || self.is_spare && self.evicted_at.is_some()), CLOSED_CAUSE);
        let Endpoint { address, unit_id, .. } = &self.endpoint;
        let connect = timeout(self.request_timeout, Socket::connect_to_address(address));
        let socket = connect.await.with_context(|| self.describe_timeout())??;
        self.socket.set_socket(&socket);
        let quiet_time = QUIET_TIMES[self.silent_connection_count % QUIET_TIMES.len()];
        self.silent_connection_count += 1;
        sleep(quiet_time).await;
        Ok(client::tcp::attach_slave(socket, Slave(*unit_id)))
    }

    fn describe_timeout(&self) -> String {
        format!("no response within timeout_ms = {}", self.request_timeout.as_millis())
    }

    async fn send_request(&mut self, request: Request<'_>, is_repeatable: bool) -> Result<Response> {
        let may_repeat = |error: &anyhow::Error| match error.downcast_ref() {
            Some(ExceptionCode::ServerDeviceBusy) => true,
            exception => exception.is_some() && is_repeatable && !is_refusal(error),
        };
        self.outage_tracker.start_request().map_err(describe_exception)?;
        let mut delays = REPEAT_DELAYS.into_iter();
        loop {
            let sent_at = Instant::now();
            let result = self.send_request_once(request.clone()).await;
            let error = result.as_ref().err();
            self.outage_tracker.record_result(error.and_then(anyhow::Error::downcast_ref).copied(), sent_at);
            // Only a request for the identity can be that late, and no other can be sent without it.
            if sent_at.elapsed() > self.request_timeout {
                self.outage_tracker.suspend_requests();
            }
            let is_unit_silent = self.outage_tracker.is_unit_silent(REPEAT_DELAYS.len());
            match delays.next().filter(|_| error.is_some_and(may_repeat) && !is_unit_silent) {
                Some(delay) => sleep(delay).await,
                None => return result,
            }
        }
    }

    /// Returns a function that gives the extended timeout of a request that is sent now.
    ///
    /// A silent bridge may be slow, or may have dropped the request. The wait for it at most doubles the outage, and the time for
    /// which a trip has been pending, so a new trip ends it.
    fn create_bridge_timeout_reader(&self) -> impl Fn() -> Duration + Send + use<> {
        let Self { responded_at, is_bridge_answering, .. } = *self;
        let (trip_time_reader, sent_at) = (self.trip_time_reader.clone(), Instant::now());
        move || {
            if is_bridge_answering {
                return BRIDGE_TIMEOUT_MAX;
            }
            let tripped_at = trip_time_reader.as_ref().and_then(|read_trip_time| read_trip_time());
            let waiting_since = responded_at.max(tripped_at.unwrap_or(responded_at));
            sent_at.saturating_duration_since(waiting_since).min(BRIDGE_TIMEOUT_MAX)
        }
    }

    /// Any failure but a Modbus exception closes the connection, so that no late response is taken for a later one.
    async fn send_request_once(&mut self, request: Request<'_>) -> Result<Response> {
        self.detect_pause();
        let is_write = !matches!(request, Request::ReadHoldingRegisters(..));
        ensure!(!(is_write && self.was_paused), "the node was paused between reading and writing");
        // Only the identity is read before the first response, and it does not become outdated.
        let waits_for_bridge = self.endpoint.shares_bridge && self.silent_connection_count > 1;
        let read_bridge_timeout = self.create_bridge_timeout_reader();
        let (client, sent_at) = (self.client.as_mut().map_err(|cause| anyhow!("{cause}"))?, Instant::now());
        let mut call = client.call(request);
        let mut result = timeout(self.request_timeout, &mut call).await.ok();
        while result.is_none() && waits_for_bridge && sent_at.elapsed() < read_bridge_timeout() {
            result = timeout(TRIP_CHECK_INTERVAL, &mut call).await.ok();
        }
        drop(call);
        self.is_bridge_answering = matches!(result, Some(Ok(Err(_))));
        let cause = match result {
            Some(Ok(Ok(response))) => {
                self.responded_at = Instant::now();
                (self.silent_connection_count, self.remaining_refusal_count) = (0, REFUSAL_COUNT_MAX);
                if waits_for_bridge {
                    self.active_at = Instant::now();
                } else {
                    self.response_time = sent_at.elapsed().max(self.response_time.mul_f32(RESPONSE_TIME_DECAY));
                }
                return Ok(response);
            }
            Some(Ok(Err(exception))) => return Err(describe_exception(exception)),
            // For the end of the stream, the library gives an unrelated error number.
            Some(Err(tokio_modbus::Error::Transport(error))) if error.raw_os_error().is_some() => CLOSED_CAUSE.into(),
            Some(Err(error)) => format!("invalid response: {error}"),
            None => self.describe_timeout(),
        };
        (self.client, self.may_restore) = (Err(cause.clone()), self.silent_connection_count == 0);
        if self.was_closed_by_equipment() && self.silent_connection_count == 0 && !self.is_pipelined {
            self.evicted_at = Some(Instant::now());
        }
        if self.was_closed_by_equipment() && self.silent_connection_count > 0 && self.remaining_refusal_count > 0 {
            self.silent_connection_count -= 1;
            self.remaining_refusal_count -= 1;
        }
        bail!(cause)
    }

    pub async fn read_registers(&mut self, address: u16, count: u16) -> Result<Vec<u16>> {
        match self.send_request(Request::ReadHoldingRegisters(address, count), true).await? {
            Response::ReadHoldingRegisters(registers) if registers.len() == usize::from(count) => Ok(registers),
            _ => bail!("the response does not have {count} registers"),
        }
    }

    /// Unless it `is_repeatable`, only "busy" is repeated: the equipment may have executed it despite another exception.
    pub async fn write_registers(&mut self, address: u16, registers: &[u16], is_repeatable: bool) -> Result<()> {
        let count = registers.len() as u16;
        let request = Request::WriteMultipleRegisters(address, registers.into());
        let (response, expected) = match (self.send_request(request, is_repeatable).await, registers) {
            // Some equipment takes one register only with function code 6. A refused request has had no effect.
            (Err(refusal), &[value]) if is_refusal(&refusal) => {
                let result = self.send_request(Request::WriteSingleRegister(address, value), is_repeatable).await;
                let is_unsupported =
                    |error: &anyhow::Error| error.downcast_ref() == Some(&ExceptionCode::IllegalFunction);
                let response = result.map_err(|error| if is_unsupported(&error) { refusal } else { error })?;
                (response, Response::WriteSingleRegister(address, value))
            }
            (result, _) => (result?, Response::WriteMultipleRegisters(address, count)),
        };
        ensure!(response == expected, "the response does not confirm {count} registers at {address}");
        Ok(())
    }
}
