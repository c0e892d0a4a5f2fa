//! The Modbus TCP connection to one piece of equipment: it connects, finds the models, and reads and writes points.

use crate::points::{Point, count_model_registers, get_point};
use anyhow::{Context, Result, anyhow, bail, ensure};
use quorumloop_operations::Address;
use std::collections::HashMap;
use std::fmt;
use std::time::{Duration, Instant};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_modbus::client::{self, Client};
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

/// The addresses at which the list of models may start, after the marker.
const BASE_ADDRESSES: [u16; 3] = [40000, 0, 50000];
/// "SunS".
const MARKER: [u16; 2] = [0x5375, 0x6e53];
const END_MODEL_ID: u16 = 0xffff;
/// Bounds the scan of equipment whose list does not end.
const MODEL_COUNT_MAX: usize = 256;
/// The least time between two attempts to connect, or two scans for a missing model.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The delays of the first request on successive connections without a response. Some equipment ignores a request that
/// comes too soon after the connection.
pub const QUIET_TIMES: [Duration; 3] = [Duration::ZERO, Duration::from_secs(1), Duration::from_secs(3)];
/// The delays before each repeat of a request that gets a transient exception, such as "busy".
const REPEAT_DELAYS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(10)];
const LOCAL_CONTROL: i128 = 1;
const BATTERY_MODEL_IDS: [u16; 2] = [802, 803];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Endpoint {
    pub address: Address,
    pub unit_id: u8,
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} unit {}", self.address, self.unit_id)
    }
}

/// The other exceptions refuse the request itself.
fn is_transient(exception: ExceptionCode) -> bool {
    !matches!(
        exception,
        ExceptionCode::IllegalFunction | ExceptionCode::IllegalDataAddress | ExceptionCode::IllegalDataValue
    )
}

pub struct Connection {
    pub endpoint: Endpoint,
    request_timeout: Duration,
    heartbeat_timeout: Option<Duration>,
    /// The error is why the last connection ended or failed.
    client: Result<client::Context, String>,
    connect_at: Instant,
    /// The connections since the last response.
    silent_connection_count: usize,
    /// By model id: the address of the model's id. Each read of a model confirms it.
    model_addresses: HashMap<u16, u16>,
    scan_at: Instant,
    /// Whether this connection has read the list of models to its end.
    is_scan_complete: bool,
    /// By model id: the result of reading it, until the next cycle.
    models: HashMap<u16, Result<Vec<u16>, String>>,
    /// The last value of `802.Hb`, and when it was first read.
    heartbeat: Option<(i128, Instant)>,
}

impl Connection {
    pub fn new(endpoint: Endpoint, request_timeout: Duration, heartbeat_timeout: Option<Duration>) -> Self {
        Self {
            endpoint,
            request_timeout,
            heartbeat_timeout,
            client: Err("not connected".into()),
            connect_at: Instant::now(),
            model_addresses: HashMap::new(),
            scan_at: Instant::now(),
            is_scan_complete: false,
            silent_connection_count: 0,
            models: HashMap::new(),
            heartbeat: None,
        }
    }

    pub fn is_connected(&self) -> bool {
        self.client.is_ok()
    }

    /// Returns once [`Self::start_cycle`] may connect again.
    pub async fn wait_for_retry(&self) {
        if !self.is_connected() {
            sleep(self.connect_at.saturating_duration_since(Instant::now())).await;
        }
    }

    /// Discards all that was read, and connects if necessary.
    pub async fn start_cycle(&mut self) -> Result<()> {
        self.models.clear();
        if self.client.is_err() && self.connect_at <= Instant::now() {
            (self.connect_at, self.scan_at) = (Instant::now() + RETRY_INTERVAL, Instant::now());
            self.is_scan_complete = false;
            self.client = self.connect_client().await.map_err(|error| format!("cannot connect: {error}"));
        }
        self.client.as_ref().map(|_| ()).map_err(|cause| anyhow!("{cause}"))
    }

    async fn connect_client(&mut self) -> Result<client::Context> {
        let Endpoint { address, unit_id } = &self.endpoint;
        let connect = timeout(self.request_timeout, TcpStream::connect((&*address.host, address.port)));
        let stream = connect.await.with_context(|| self.describe_timeout())??;
        stream.set_nodelay(true)?;
        // Otherwise the kernel would retransmit a write after its timeout, and could deliver an old setpoint.
        stream.set_zero_linger()?;
        let quiet_time = QUIET_TIMES[self.silent_connection_count % QUIET_TIMES.len()];
        self.silent_connection_count += 1;
        sleep(quiet_time).await;
        Ok(client::tcp::attach_slave(stream, Slave(*unit_id)))
    }

    fn describe_timeout(&self) -> String {
        format!("no response within timeout_ms = {}", self.request_timeout.as_millis())
    }

    async fn send_request(&mut self, request: Request<'_>) -> Result<Response> {
        for delay in REPEAT_DELAYS {
            match self.send_request_once(request.clone()).await {
                Err(error) if error.downcast_ref().copied().is_some_and(is_transient) => sleep(delay).await,
                result => return result,
            }
        }
        self.send_request_once(request).await
    }

    /// Any failure but a Modbus exception closes the connection, so that no late response is taken for a later one.
    async fn send_request_once(&mut self, request: Request<'_>) -> Result<Response> {
        let client = self.client.as_mut().map_err(|cause| anyhow!("{cause}"))?;
        let cause = match timeout(self.request_timeout, client.call(request)).await {
            Ok(Ok(Ok(response))) => {
                self.silent_connection_count = 0;
                return Ok(response);
            }
            Ok(Ok(Err(exception))) => {
                return Err(exception).context(format!("Modbus exception {}", u8::from(exception)));
            }
            // For the end of the stream, the library gives an unrelated error number.
            Ok(Err(tokio_modbus::Error::Transport(error))) if error.raw_os_error().is_some() => {
                "the connection was closed".into()
            }
            Ok(Err(error)) => format!("invalid response: {error}"),
            Err(_) => self.describe_timeout(),
        };
        self.client = Err(cause.clone());
        bail!(cause)
    }

    async fn read_registers(&mut self, address: u16, count: u16) -> Result<Vec<u16>> {
        match self.send_request(Request::ReadHoldingRegisters(address, count)).await? {
            Response::ReadHoldingRegisters(registers) if registers.len() == usize::from(count) => Ok(registers),
            _ => bail!("the response does not have {count} registers"),
        }
    }

    pub async fn find_first_model(&mut self) -> Result<u16> {
        let mut first_error = None;
        for address in BASE_ADDRESSES {
            match self.read_registers(address, 2).await {
                Ok(registers) if registers == MARKER => return Ok(address + 2),
                Err(error) if !self.is_connected() => return Err(error),
                result => first_error = first_error.or(result.err()),
            }
        }
        let detail = first_error.map(|error| format!(": {error}")).unwrap_or_default();
        bail!("no SunSpec marker at register 40000, 0 or 50000{detail}")
    }

    /// Of a model that occurs several times, the first is used.
    async fn scan_models(&mut self) -> Result<()> {
        let mut address = self.find_first_model().await?;
        self.is_scan_complete = true;
        for _ in 0..MODEL_COUNT_MAX {
            let (model_id, length) = match self.read_registers(address, 2).await {
                Ok(header) if header[0] != END_MODEL_ID => (header[0], header[1]),
                Ok(_) => break,
                Err(error) if !self.is_connected() => return Err(error),
                // Equipment without an end model answers with an exception.
                Err(error) => {
                    self.is_scan_complete = !error.downcast_ref().copied().is_some_and(is_transient);
                    break;
                }
            };
            let Some(next_address) = address.checked_add(length).and_then(|sum| sum.checked_add(2)) else { break };
            self.model_addresses.entry(model_id).or_insert(address);
            address = next_address;
        }
        Ok(())
    }

    async fn find_model_address(&mut self, model_id: u16) -> Result<u16> {
        if !self.model_addresses.contains_key(&model_id) && self.scan_at <= Instant::now() {
            self.scan_models().await?;
            self.scan_at = Instant::now() + RETRY_INTERVAL;
        }
        self.model_addresses.get(&model_id).copied().context("the equipment does not have it")
    }

    async fn fetch_model(&mut self, model_id: u16) -> Result<Vec<u16>> {
        let (address, count) = (self.find_model_address(model_id).await?, count_model_registers(model_id));
        let result = self.read_registers(address, count).await;
        // An update of the firmware can move the models while a Modbus bridge keeps the connection open.
        let has_moved = match &result {
            Ok(registers) => registers[0] != model_id,
            Err(error) => error.downcast_ref() == Some(&ExceptionCode::IllegalDataAddress),
        };
        if has_moved {
            self.model_addresses.remove(&model_id);
            self.is_scan_complete = false;
        }
        let registers = result?;
        ensure!(!has_moved, "it has moved from register {address}");
        ensure!(registers[1] >= count - 2, "its length is {}, expected at least {}", registers[1], count - 2);
        // A bridge that has lost its equipment can send zeros. Only the controls of model 704 can all be 0.
        ensure!(model_id == 704 || registers[2..].iter().any(|&register| register != 0), "all its registers are 0");
        Ok(registers)
    }

    /// Returns a model's registers from its id on. They are read at most once per cycle.
    pub async fn read_model(&mut self, model_id: u16) -> Result<&[u16]> {
        if !self.models.contains_key(&model_id) {
            let result = self.fetch_model(model_id).await;
            self.models.insert(model_id, result.map_err(|error| format!("cannot read model {model_id}: {error:#}")));
        }
        self.models[&model_id].as_deref().map_err(|cause| anyhow!("{cause}"))
    }

    /// Returns `None` if the equipment does not have the model.
    pub async fn read_optional_model(&mut self, model_id: u16) -> Result<Option<&[u16]>> {
        if self.is_scan_complete && !self.model_addresses.contains_key(&model_id) {
            return Ok(None);
        }
        self.read_model(model_id).await.map(Some)
    }

    pub async fn is_in_local_control(&mut self) -> Result<bool> {
        let model = self.read_optional_model(802).await?;
        Ok(model.and_then(|model| get_point(802, "LocRemCtl").decode_integer(model)) == Some(LOCAL_CONTROL))
    }

    /// Returns `None` if the point is not implemented.
    async fn read_integer(&mut self, point: &Point) -> Result<Option<i128>> {
        Ok(point.decode_integer(self.read_model(point.model_id).await?))
    }

    /// Returns the point's value in its unit.
    pub async fn read_measurement(&mut self, point: &Point) -> Result<f64> {
        let value = point.decode_value(self.read_model(point.model_id).await?)?;
        if BATTERY_MODEL_IDS.contains(&point.model_id) {
            self.check_heartbeat().await?;
        }
        Ok(value)
    }

    /// An inverter that has lost its link to the battery can keep serving the battery's last values.
    async fn check_heartbeat(&mut self) -> Result<()> {
        let (Some(timeout), point) = (self.heartbeat_timeout, get_point(802, "Hb")) else { return Ok(()) };
        let Some(count) = self.read_integer(point).await? else { return Ok(()) };
        self.heartbeat.take_if(|(previous_count, _)| *previous_count != count);
        let (_, changed_at) = self.heartbeat.get_or_insert_with(|| (count, Instant::now()));
        ensure!(
            changed_at.elapsed() < timeout,
            "{point} has not changed within heartbeat_timeout_s = {}",
            timeout.as_secs()
        );
        Ok(())
    }

    /// The point's model must have been read in this cycle, which confirms its address.
    pub async fn write_integer(&mut self, point: &Point, integer: i128) -> Result<()> {
        let address = self.find_model_address(point.model_id).await? + point.offset;
        let request = Request::WriteMultipleRegisters(address, point.encode_integer(integer).into());
        self.send_request(request).await.map(|_| ()).with_context(|| format!("cannot write {point}"))
    }
}
