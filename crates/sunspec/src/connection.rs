//! The Modbus TCP connection to one piece of equipment: it connects, finds the models, and reads and writes points.

use crate::model_gaps::{BATTERY_MODEL_ID, END_MODEL_ID, Gap, list_gaps, list_known_models};
use crate::points::{Point, count_model_registers, get_point};
use crate::socket::{Socket, SocketHandle};
use anyhow::{Context, Result, anyhow, bail, ensure};
use quorumloop_configuration::Address;
use std::collections::{HashMap, HashSet};
use std::fmt;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use tokio_modbus::client::{self, Client};
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

/// The addresses at which the list of models may start, after the marker.
const BASE_ADDRESSES: [u16; 3] = [40000, 0, 50000];
/// "SunS".
const MARKER: [u16; 2] = [0x5375, 0x6e53];
/// `1.SN`, after the model's header. One without two different digits, such as "1", "0000" or "n/a", is a placeholder.
const SERIAL_NUMBER_REGISTERS: std::ops::Range<usize> = 48..64;
/// The lifetime counters of model 701.
const ENERGY_COUNTERS: [&str; 4] = ["TotWhInj", "TotWhAbs", "TotVarhInj", "TotVarhAbs"];
/// Below this sum, two new pieces of equipment may have equal [`ENERGY_COUNTERS`].
const ENERGY_COUNT_MIN: i128 = 1000;
/// Bounds the scan of equipment whose list does not end.
const MODEL_COUNT_MAX: usize = 256;
/// The least time between two attempts to connect, or two scans for a missing model.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The delays of the first request on successive connections without a response. Some equipment ignores a request that
/// comes too soon after the connection.
const QUIET_TIMES: [Duration; 3] = [Duration::ZERO, Duration::from_secs(1), Duration::from_secs(3)];
/// After a response, this many new connections that the equipment closes do not advance [`QUIET_TIMES`]. It may have
/// reached its connection limit, and a quiet time would delay the use of the next free connection.
const REFUSAL_COUNT_MAX: u32 = 8;
/// The delays before each repeat of a request that gets a transient exception, such as "busy".
const REPEAT_DELAYS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(10)];
/// Each response multiplies the time of an earlier, slower one by this.
const RESPONSE_TIME_DECAY: f32 = 0.98;
const CLOSED_CAUSE: &str = "the connection was closed";
/// The end of the list of models and each refused header are read once in this many cycles, to find models that appear
/// late. Each read has a cycle of its own, because two could make the readings stale.
const LIST_CHECK_CYCLES: u32 = 25;
/// The time until the next such read, after one has cost the connection.
const LIST_CHECK_BACKOFF: Duration = Duration::from_secs(60);
/// That read then waits this much longer than a reconnection took, so that the other models' readings stay recent.
const LIST_CHECK_MARGIN: Duration = Duration::from_millis(10);
/// Once the reads or the writes of a model have cost this many connections in a row, each further loss suspends them for
/// as many request timeouts.
const BACKOFF_LOSS_COUNT: u32 = 2;
/// Divides [`Preemption::delay_max`] for the repeat of a preempted read.
const REPEATED_READ_DELAY_DIVISOR: u32 = 4;

/// See [`Connection::read_identity`].
pub type Identity = (Vec<u16>, Option<[i128; 4]>);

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

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Access {
    Read,
    Write,
}

struct Backoff {
    loss_count: u32,
    lost_at: Instant,
    cause: String,
}

/// Ends the wait for a late response once more urgent requests are due.
pub struct Preemption {
    /// Between two calls of `is_due`.
    pub interval: Duration,
    /// A response is late this long after twice the usual time. If its model's last access has cost the connection, it is
    /// late after the shorter of the two.
    pub delay_max: Duration,
    pub is_due: Box<dyn Fn() -> bool + Send + Sync>,
    /// Takes a model id. The urgent requests depend on such a model, so a preempted read of it is repeated once.
    pub is_model_required: fn(u16) -> bool,
}

/// Returns `None` if `preemption` is due after `wait_min` and before `future` completes.
async fn await_unless_preempted<F: Future>(
    future: F,
    preemption: Option<&Preemption>,
    wait_min: Duration,
) -> Option<F::Output> {
    let Some(Preemption { interval, is_due, .. }) = preemption else { return Some(future.await) };
    let (mut future, started_at) = (std::pin::pin!(future), Instant::now());
    loop {
        let output = timeout(*interval, &mut future).await.ok();
        if output.is_some() || is_due() && started_at.elapsed() >= wait_min {
            return output;
        }
    }
}

pub struct Connection {
    pub endpoint: Endpoint,
    request_timeout: Duration,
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
    /// Where [`MARKER`] was last found.
    marker_address: u16,
    /// By model id: the address of the model's id. Each read of a model confirms it.
    model_addresses: HashMap<u16, u16>,
    /// By model id: an address from an earlier process, at which a scan may continue after an unreadable model.
    fallback_addresses: HashMap<u16, u16>,
    /// The models whose address is from a [`Gap`]. They get no write until a read confirms it.
    unconfirmed_model_ids: HashSet<u16>,
    /// The models that only a [`Gap`] has named. A scan without a gap forgets them.
    guessed_model_ids: HashSet<u16>,
    /// The ends of the gaps whose read has cost the connection. The other gaps are tried first.
    silent_gap_addresses: HashSet<u16>,
    /// By the id of each model that was ever listed: how often it was last listed.
    instance_counts: HashMap<u16, usize>,
    scan_at: Instant,
    /// Why the last scan has not read the list of models to its end.
    scan_error: Option<String>,
    /// Where that scan ended, and the header that it read there, if any.
    list_end: Option<(u16, Option<[u16; 2]>)>,
    /// The headers before `list_end` that the equipment has refused in that scan. If the list has ended in a refusal
    /// without the optional model 802, also the refused ends of its gaps.
    refused_addresses: Vec<u16>,
    /// [`Self::read_optional_model`] was called for model 802.
    is_battery_optional: bool,
    /// Of the next check: 0 for `list_end`, and from 1 on for `refused_addresses`.
    list_check_index: usize,
    /// `list_end` has not been read on this connection.
    is_list_end_outdated: bool,
    cycles_until_list_check: u32,
    list_check_at: Instant,
    list_check_timeout: Duration,
    /// By model id: the result of reading it, until the next cycle.
    models: HashMap<u16, Result<Vec<u16>, String>>,
    backoffs: HashMap<(u16, Access), Backoff>,
    /// The current access has cost the connection when it was last tried.
    is_retrying_loss: bool,
    preemption: Option<Preemption>,
    /// `preemption` has ended the wait for the last request's response.
    was_preempted: bool,
    /// An exception since the start of the last write has not ruled out that the equipment executes the request.
    has_unknown_outcome: bool,
    is_repeating_preempted_read: bool,
    /// The longest time that a recent response has taken.
    response_time: Duration,
    /// The start of the cycle or of its last request.
    active_at: Instant,
    /// The process has stood still in this cycle, so what it has read is outdated.
    was_paused: bool,
}

impl Connection {
    pub fn new(endpoint: Endpoint, request_timeout: Duration) -> Self {
        let now = Instant::now();
        Self {
            endpoint,
            request_timeout,
            client: Err("not connected".into()),
            socket: SocketHandle::default(),
            connect_at: now,
            is_spare: false,
            is_pipelined: false,
            evicted_at: None,
            may_restore: false,
            silent_connection_count: 0,
            remaining_refusal_count: 0,
            marker_address: BASE_ADDRESSES[0],
            model_addresses: HashMap::new(),
            fallback_addresses: HashMap::new(),
            unconfirmed_model_ids: HashSet::new(),
            guessed_model_ids: HashSet::new(),
            silent_gap_addresses: HashSet::new(),
            instance_counts: HashMap::new(),
            scan_at: now,
            scan_error: Some("the list of models has not been read".into()),
            list_end: None,
            refused_addresses: Vec::new(),
            is_battery_optional: false,
            list_check_index: 0,
            is_list_end_outdated: false,
            cycles_until_list_check: 0,
            list_check_at: now,
            list_check_timeout: Duration::MAX,
            models: HashMap::new(),
            backoffs: HashMap::new(),
            is_retrying_loss: false,
            preemption: None,
            was_preempted: false,
            has_unknown_outcome: false,
            is_repeating_preempted_read: false,
            response_time: Duration::ZERO,
            active_at: now,
            was_paused: false,
        }
    }

    /// Returns another connection to the equipment, not yet open, that needs no scan for the known models. It is only
    /// for reads, and stays closed once it has [`Self::get_eviction_time`].
    pub fn clone_unconnected(&self) -> Self {
        let (model_addresses, instance_counts) = (self.model_addresses.clone(), self.instance_counts.clone());
        Self {
            marker_address: self.marker_address,
            model_addresses,
            instance_counts,
            is_spare: true,
            ..Self::new(self.endpoint.clone(), self.request_timeout)
        }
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

    /// Returns whether the model's last read has cost the connection.
    pub fn has_lost_read(&self, model_id: u16) -> bool {
        self.backoffs.contains_key(&(model_id, Access::Read))
    }

    pub fn has_model_address(&self, model_id: u16) -> bool {
        self.model_addresses.contains_key(&model_id) && self.instance_counts[&model_id] == 1
    }

    /// Fails with the cause if there is no connection.
    pub fn check_connection(&self) -> Result<()> {
        self.client.as_ref().map(|_| ()).map_err(|cause| anyhow!("{cause}"))
    }

    /// Some equipment closes idle connections.
    fn was_closed_by_equipment(&self) -> bool {
        self.client.as_ref().is_err_and(|cause| cause == CLOSED_CAUSE)
    }

    pub fn set_preemption(&mut self, preemption: Option<Preemption>) {
        self.preemption = preemption;
    }

    pub fn set_fallback_addresses(&mut self, addresses: &HashMap<u16, u16>) {
        self.fallback_addresses.clone_from(addresses);
    }

    pub fn get_model_addresses(&self) -> &HashMap<u16, u16> {
        &self.model_addresses
    }

    /// Directly after a failed [`Self::write_integer`], returns whether the write may have been executed despite its exception.
    pub fn has_unknown_outcome(&self) -> bool {
        self.has_unknown_outcome
    }

    pub fn get_response_time(&self) -> Duration {
        self.response_time
    }

    pub fn close_connection(&mut self) {
        self.client = Err("not connected".into());
    }

    pub fn is_connected(&self) -> bool {
        self.client.is_ok()
    }

    /// Returns once [`Self::start_cycle`] may connect again.
    pub async fn wait_for_retry(&mut self) {
        if !self.is_connected() && !self.may_restore {
            sleep(self.connect_at.saturating_duration_since(Instant::now())).await;
        }
    }

    /// Connects with each of the quiet times, until the equipment responds.
    pub async fn open_connection(&mut self) -> Result<()> {
        let mut result = Ok(());
        for _ in QUIET_TIMES {
            self.wait_for_retry().await;
            if !self.is_connected() {
                self.replace_client().await;
            }
            self.check_connection()?;
            result = self.find_first_model().await.map(|_| ());
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Discards all that was read, and connects if necessary.
    pub async fn start_cycle(&mut self) -> Result<()> {
        self.models.clear();
        self.may_restore |= !self.is_connected() && self.connect_at <= Instant::now();
        self.restore_connection().await;
        self.check_connection()?;
        self.check_model_list().await;
        (self.active_at, self.was_paused) = (Instant::now(), false);
        Ok(())
    }

    /// Replaces a connection that one request has cost. If that fails, the next request gives the cause.
    pub async fn restore_connection(&mut self) {
        if self.may_restore {
            self.replace_client().await;
            // The response tells a silent model from silent equipment.
            _ = self.read_marker().await;
        }
    }

    /// Sends one request that involves no model.
    pub async fn read_marker(&mut self) -> Result<()> {
        self.read_registers(self.marker_address, 2).await.map(|_| ())
    }

    async fn replace_client(&mut self) {
        self.detect_pause();
        (self.connect_at, self.scan_at) = (Instant::now() + RETRY_INTERVAL, Instant::now());
        (self.may_restore, self.cycles_until_list_check, self.is_list_end_outdated) = (false, 0, true);
        self.client = self.connect_client().await.map_err(|error| format!("cannot connect: {error}"));
        self.active_at = Instant::now();
    }

    fn detect_pause(&mut self) {
        self.was_paused |= std::mem::replace(&mut self.active_at, Instant::now()).elapsed() > 2 * self.request_timeout;
    }

    async fn connect_client(&mut self) -> Result<client::Context> {
        ensure!(!(self.is_pipelined || self.is_spare && self.evicted_at.is_some()), CLOSED_CAUSE);
        let Endpoint { address, unit_id } = &self.endpoint;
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
        self.detect_pause();
        let is_write = matches!(request, Request::WriteMultipleRegisters(..));
        ensure!(!(is_write && self.was_paused), "the node was paused between reading and writing");
        let client = self.client.as_mut().map_err(|cause| anyhow!("{cause}"))?;
        // Abandoning a connection's first request would add a quiet time to the next connection.
        let is_preemptible = self.is_retrying_loss || self.silent_connection_count == 0;
        let (preemption, sent_at) = (self.preemption.as_ref().filter(|_| is_preemptible), Instant::now());
        let divisor = if self.is_repeating_preempted_read { REPEATED_READ_DELAY_DIVISOR } else { 1 };
        let wait_min = preemption.map_or(Duration::ZERO, |preemption| match self.is_retrying_loss {
            // The loss may have been an outage of the link, so the response gets its usual time.
            true => preemption.delay_max.min(2 * self.response_time),
            false => preemption.delay_max / divisor + 2 * self.response_time,
        });
        let result =
            await_unless_preempted(timeout(self.request_timeout, client.call(request)), preemption, wait_min).await;
        self.was_preempted = result.is_none();
        let cause = match result.and_then(Result::ok) {
            Some(Ok(Ok(response))) => {
                (self.silent_connection_count, self.remaining_refusal_count) = (0, REFUSAL_COUNT_MAX);
                self.response_time = sent_at.elapsed().max(self.response_time.mul_f32(RESPONSE_TIME_DECAY));
                return Ok(response);
            }
            Some(Ok(Err(exception))) => {
                self.has_unknown_outcome |=
                    matches!(exception, ExceptionCode::Acknowledge | ExceptionCode::GatewayTargetDevice);
                return Err(exception).context(format!("Modbus exception {}", u8::from(exception)));
            }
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
                Ok(registers) if registers == MARKER => {
                    self.marker_address = address;
                    return Ok(address + 2);
                }
                Err(error) if !self.is_connected() => return Err(error),
                result => first_error = first_error.or(result.err()),
            }
        }
        let detail = first_error.map(|error| format!(": {error}")).unwrap_or_default();
        bail!("no SunSpec marker at register 40000, 0 or 50000{detail}")
    }

    /// Returns the id and the length of the model at `address`, or `None` if the equipment has no such registers.
    async fn read_header(&mut self, address: u16) -> Result<Option<[u16; 2]>> {
        match self.read_registers(address, 2).await {
            Ok(header) => Ok(Some([header[0], header[1]])),
            // Equipment without an end model answers with an exception.
            Err(error) if error.downcast_ref().is_some_and(|&exception| !is_transient(exception)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn collect_known_addresses(&self) -> HashMap<u16, u16> {
        self.fallback_addresses.iter().chain(&self.model_addresses).map(|(&id, &address)| (id, address)).collect()
    }

    /// Returns the gap that starts at the unreadable header at `address`. At most one read waits for its timeout.
    /// `refused_ends` takes the ends that the equipment refuses.
    async fn find_gap(&mut self, address: u16, previous_model_id: u16, refused_ends: &mut Vec<u16>) -> Option<Gap> {
        let mut gaps = list_gaps(address, previous_model_id, &self.collect_known_addresses());
        gaps.sort_by_key(|gap| self.silent_gap_addresses.contains(&gap.end_address));
        self.restore_connection().await;
        for gap in gaps {
            self.check_connection().ok()?;
            let result = self.read_header(gap.end_address).await;
            refused_ends.extend(matches!(result, Ok(None)).then_some(gap.end_address));
            let header = result.ok().flatten();
            if !self.is_connected() && !self.silent_gap_addresses.insert(gap.end_address) {
                // Each gap has had its turn.
                self.silent_gap_addresses = [gap.end_address].into();
            }
            let Some([model_id, _]) = header.filter(|&header| gap.matches_header(header)) else { continue };
            // A readable model can have the end model's registers too: an unimplemented point, and then a 0.
            let is_ambiguous = model_id == END_MODEL_ID && gap.next_model_id.is_none();
            if !is_ambiguous || self.read_registers(gap.end_address - 2, 2).await.is_err() {
                self.restore_connection().await;
                return Some(gap);
            }
        }
        None
    }

    fn confirm_model(&mut self, model_id: u16) {
        self.unconfirmed_model_ids.remove(&model_id);
        self.guessed_model_ids.remove(&model_id);
    }

    /// `counts` has the instances that this scan has found so far, by model id.
    fn record_model(&mut self, model_id: u16, address: u16, is_confirmed: bool, counts: &mut HashMap<u16, usize>) {
        let count = *counts.entry(model_id).and_modify(|count| *count += 1).or_insert(1);
        if count == 1 {
            let is_new = self.model_addresses.insert(model_id, address) != Some(address);
            if is_confirmed {
                self.confirm_model(model_id);
            } else if is_new {
                self.unconfirmed_model_ids.insert(model_id);
                self.guessed_model_ids.extend((!self.instance_counts.contains_key(&model_id)).then_some(model_id));
            }
        }
        // Only a complete scan lowers a count.
        self.instance_counts.entry(model_id).and_modify(|known| *known = count.max(*known)).or_insert(count);
    }

    async fn scan_models(&mut self) -> Result<()> {
        let (mut address, mut counts) = (self.find_first_model().await?, HashMap::new());
        let (mut previous_model_id, mut has_gap, mut battery_address, mut scan_result) = (0, false, None, Ok(()));
        self.refused_addresses.clear();
        (self.cycles_until_list_check, self.list_check_index, self.is_list_end_outdated) =
            (LIST_CHECK_CYCLES, 0, false);
        for _ in 0..MODEL_COUNT_MAX {
            let result = self.read_header(address).await;
            let header = result.as_ref().ok().copied().flatten();
            self.list_end = Some((address, header));
            let Some([model_id, length]) = header else {
                let mut refused_ends = Vec::new();
                let Some(gap) = self.find_gap(address, previous_model_id, &mut refused_ends).await else {
                    // A refusal does not end the list if an earlier scan has read a header there or later.
                    let models = list_known_models(address, &self.collect_known_addresses());
                    if result.is_ok() && !models.is_empty() {
                        models.iter().for_each(|&(id, start)| self.record_model(id, start, false, &mut counts));
                        has_gap = true;
                    }
                    if result.is_ok() && self.is_battery_optional && !counts.contains_key(&BATTERY_MODEL_ID) {
                        // A battery may appear behind a model that stays refused.
                        self.refused_addresses.extend(refused_ends);
                    }
                    scan_result = result.map(|_| ());
                    break;
                };
                self.refused_addresses.extend(result.is_ok().then_some(address));
                battery_address = battery_address.or(gap.may_be_battery(address).then_some(address));
                // A refusal may be permanent, so a length alone must not make its model a required one.
                if result.is_err() || gap.next_model_id.is_some() {
                    gap.models.iter().for_each(|&(id, start)| self.record_model(id, start, false, &mut counts));
                }
                (address, has_gap) = (gap.end_address, true);
                continue;
            };
            if model_id != 0 {
                self.record_model(model_id, address, true, &mut counts);
            }
            let next_address = address.checked_add(length).and_then(|sum| sum.checked_add(2));
            let Some(next_address) = next_address.filter(|_| ![0, END_MODEL_ID].contains(&model_id)) else { break };
            (address, previous_model_id) = (next_address, model_id);
        }
        // Unless the list has a battery elsewhere, a refused model of its length may be one in local control.
        if let Some(address) = battery_address.filter(|_| !counts.contains_key(&BATTERY_MODEL_ID)) {
            self.record_model(BATTERY_MODEL_ID, address, false, &mut counts);
        }
        if !has_gap && scan_result.is_ok() {
            for model_id in self.guessed_model_ids.drain() {
                self.model_addresses.remove(&model_id);
                self.instance_counts.remove(&model_id);
            }
            self.instance_counts.extend(counts);
        }
        scan_result
    }

    /// Returns whether the equipment has another header than the last one at any address of `last_headers`.
    async fn detect_list_change(&mut self, last_headers: &[(u16, Option<[u16; 2]>)]) -> bool {
        for &(address, last_header) in last_headers {
            if self.read_header(address).await.is_ok_and(|header| header != last_header) {
                return true;
            }
        }
        false
    }

    /// Scans again if the list of models has changed.
    async fn check_model_list(&mut self) {
        self.cycles_until_list_check = self.cycles_until_list_check.saturating_sub(1);
        let is_due = self.cycles_until_list_check == 0 && self.list_check_at <= Instant::now();
        if !is_due || self.list_end.is_none() {
            return;
        }
        let refused_address = self.list_check_index.checked_sub(1).map(|index| self.refused_addresses[index]);
        let list_end = self.list_end.filter(|_| refused_address.is_none() || self.is_list_end_outdated);
        let last_headers = Vec::from_iter(list_end.into_iter().chain(refused_address.map(|address| (address, None))));
        self.list_check_index = (self.list_check_index + 1) % (1 + self.refused_addresses.len());
        let duration = self.list_check_timeout.saturating_mul(last_headers.len() as u32);
        let mut has_changed = timeout(duration, self.detect_list_change(&last_headers)).await.unwrap_or_else(|_| {
            (self.client, self.may_restore) = (Err("no response at the end of the list of models".into()), true);
            false
        });
        if self.was_closed_by_equipment() {
            self.restore_connection().await;
            has_changed = self.detect_list_change(&last_headers).await;
        }
        if has_changed {
            _ = self.scan_models().await;
        }
        self.list_check_timeout = Duration::MAX;
        if !self.is_connected() {
            let lost_at = Instant::now();
            self.restore_connection().await;
            if self.is_connected() {
                self.list_check_timeout = lost_at.elapsed() + LIST_CHECK_MARGIN;
                self.list_check_at = Instant::now() + LIST_CHECK_BACKOFF;
            }
        }
        self.cycles_until_list_check = LIST_CHECK_CYCLES.div_ceil(1 + self.refused_addresses.len() as u32);
        self.is_list_end_outdated = false;
    }

    async fn find_model_address(&mut self, model_id: u16) -> Result<u16> {
        if !self.has_model_address(model_id) && self.scan_at <= Instant::now() {
            self.scan_error = self.scan_models().await.err().map(|error| format!("{error:#}"));
            self.scan_at = Instant::now() + RETRY_INTERVAL;
        }
        let Some(&address) = self.model_addresses.get(&model_id) else {
            bail!("{}", self.scan_error.as_deref().unwrap_or("the equipment does not have it"));
        };
        let count = self.instance_counts[&model_id];
        ensure!(count == 1, "the equipment lists it {count} times, but a mapping can monitor and control only one");
        // The scan may have failed at a later model.
        self.restore_connection().await;
        Ok(address)
    }

    /// Lets every model be tried at once.
    pub fn clear_backoffs(&mut self) {
        self.backoffs.clear();
    }

    /// Fails without a request while this access is suspended, so that its timeouts do not hold back the other models.
    async fn start_access(&mut self, model_id: u16, access: Access) -> Result<()> {
        self.restore_connection().await;
        self.check_connection()?;
        if let Some(Backoff { loss_count: BACKOFF_LOSS_COUNT.., lost_at, cause }) =
            self.backoffs.get(&(model_id, access))
        {
            ensure!(lost_at.elapsed() >= BACKOFF_LOSS_COUNT * self.request_timeout, "{cause}");
        }
        self.is_retrying_loss = self.backoffs.contains_key(&(model_id, access));
        Ok(())
    }

    fn finish_access(&mut self, model_id: u16, access: Access) {
        self.is_retrying_loss = false;
        let loss_count =
            self.backoffs.remove(&(model_id, access)).map_or(1, |backoff| backoff.loss_count.saturating_add(1));
        if let Err(cause) = &self.client {
            self.backoffs
                .insert((model_id, access), Backoff { loss_count, lost_at: Instant::now(), cause: cause.clone() });
        }
    }

    /// Returns whether the header at a confirmed `address` still shows the whole model.
    async fn confirm_header(&mut self, model_id: u16, address: u16) -> bool {
        let is_match = |[id, length]: [u16; 2]| id == model_id && length >= count_model_registers(model_id) - 2;
        !self.unconfirmed_model_ids.contains(&model_id)
            && self.read_header(address).await.is_ok_and(|header| header.is_some_and(is_match))
    }

    async fn fetch_model(&mut self, model_id: u16) -> Result<Vec<u16>> {
        let (address, count) = (self.find_model_address(model_id).await?, count_model_registers(model_id));
        let result = self.read_registers(address, count).await;
        // An update of the firmware can move the models while a Modbus bridge keeps the connection open.
        let has_moved = match &result {
            Ok(registers) => registers[0] != model_id,
            // A trip needs the address of a model whose data alone is refused.
            Err(error) => {
                error.downcast_ref() == Some(&ExceptionCode::IllegalDataAddress)
                    && !self.confirm_header(model_id, address).await
            }
        };
        if has_moved {
            self.model_addresses.remove(&model_id);
        }
        let registers = result?;
        ensure!(!has_moved, "it has moved from register {address}");
        if self.unconfirmed_model_ids.contains(&model_id) {
            self.confirm_model(model_id);
            // The gap may have hidden a second instance.
            _ = self.scan_models().await;
            self.find_model_address(model_id).await?;
        }
        ensure!(registers[1] >= count - 2, "its length is {}, expected at least {}", registers[1], count - 2);
        // A bridge that has lost its equipment can send zeros. Only the controls of model 704 can all be 0.
        ensure!(model_id == 704 || registers[2..].iter().any(|&register| register != 0), "all its registers are 0");
        Ok(registers)
    }

    /// Returns a model's registers from its id on. They are read at most once per cycle.
    pub async fn read_model(&mut self, model_id: u16) -> Result<&[u16]> {
        if !self.models.contains_key(&model_id) {
            let result = async {
                self.start_access(model_id, Access::Read).await?;
                let mut result = self.fetch_model(model_id).await;
                let is_required =
                    self.preemption.as_ref().is_some_and(|preemption| (preemption.is_model_required)(model_id));
                let needs_repeat = self.was_preempted && is_required && !self.is_retrying_loss;
                if needs_repeat || self.was_closed_by_equipment() {
                    self.restore_connection().await;
                    self.is_repeating_preempted_read = needs_repeat;
                    result = self.fetch_model(model_id).await;
                    self.is_repeating_preempted_read = false;
                }
                self.finish_access(model_id, Access::Read);
                result
            };
            let result = result.await;
            self.models.insert(model_id, result.map_err(|error| format!("cannot read model {model_id}: {error:#}")));
        }
        self.models[&model_id].as_deref().map_err(|cause| anyhow!("{cause}"))
    }

    /// Returns `None` if the equipment has never listed the model.
    pub async fn read_optional_model(&mut self, model_id: u16) -> Result<Option<&[u16]>> {
        self.is_battery_optional |= model_id == BATTERY_MODEL_ID;
        if self.scan_error.is_some() {
            _ = self.read_model(model_id).await;
        }
        if self.scan_error.is_none() && !self.instance_counts.contains_key(&model_id) {
            return Ok(None);
        }
        self.read_model(model_id).await.map(Some)
    }

    /// Returns the manufacturer, the product and the serial number in model 1. If that number is a placeholder, it adds
    /// the [`ENERGY_COUNTERS`], and returns `None` if those are too low to tell two pieces of equipment apart.
    pub async fn read_identity(&mut self) -> Option<Identity> {
        let address = self.find_model_address(1).await.ok()?;
        let registers = self.read_registers(address + 2, SERIAL_NUMBER_REGISTERS.end as u16).await.ok()?;
        let bytes = registers[SERIAL_NUMBER_REGISTERS].iter().flat_map(|register| register.to_be_bytes());
        if HashSet::<u8>::from_iter(bytes.filter(u8::is_ascii_digit)).len() > 1 {
            return Some((registers, None));
        }
        let model = self.read_model(701).await.ok()?;
        let counts = ENERGY_COUNTERS.map(|name| get_point(701, name).decode_integer(model).unwrap_or(0));
        (counts.iter().sum::<i128>() >= ENERGY_COUNT_MIN).then_some((registers, Some(counts)))
    }

    /// Writes at the last known address of the point's model. A read that finds the model moved forgets that address.
    pub async fn write_integer(&mut self, point: &Point, integer: i128) -> Result<()> {
        self.has_unknown_outcome = false;
        let result = async {
            self.start_access(point.model_id, Access::Write).await?;
            let address = self.model_addresses.get(&point.model_id);
            let address = address.filter(|_| !self.unconfirmed_model_ids.contains(&point.model_id));
            let address = address.context("its model was not found")? + point.offset;
            let request = Request::WriteMultipleRegisters(address, point.encode_integer(integer).into());
            let result = self.send_request(request).await;
            self.finish_access(point.model_id, Access::Write);
            result
        };
        result.await.map(|_| ()).with_context(|| format!("cannot write {point}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::response_filter::ResponseFilter;
    use crate::test_support::{create_example_group, create_model};
    use std::io::{Read, Write};
    use std::net::TcpListener;

    /// Serves `registers` from address 40000 on one connection, and changes a byte in a quarter of the responses.
    fn serve_mutated_responses(listener: TcpListener, registers: &[u16], seed: u64) -> std::io::Result<()> {
        let (mut stream, mut generator, mut request) = (listener.accept()?.0, fastrand::Rng::with_seed(seed), [0; 12]);
        drop(listener);
        loop {
            stream.read_exact(&mut request)?;
            let offset = u16::from_be_bytes([request[8], request[9]]).wrapping_sub(BASE_ADDRESSES[0]);
            let values = registers.iter().chain(std::iter::repeat(&END_MODEL_ID)).skip(offset.into());
            let size = 2 * request[11];
            let mut response = [&request[..5], &[size + 3], &request[6..8], &[size]].concat();
            response.extend(values.flat_map(|value| value.to_be_bytes()).take(size.into()));
            if generator.u8(..4) == 0 {
                let index = generator.usize(..response.len());
                response[index] = generator.u8(..);
            }
            stream.write_all(&response)?;
        }
    }

    #[test]
    fn mutated_responses_give_a_whole_model_or_an_error() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let mut filter = ResponseFilter::new(create_example_group().1.into());
        let mut accepted_count = 0;
        for (seed, model_id) in (0..300).zip([701, 802].into_iter().cycle()) {
            let (listener, model) = (TcpListener::bind("127.0.0.1:0").unwrap(), create_model(model_id, &[]));
            let address = Address::try_from(listener.local_addr().unwrap().to_string()).unwrap();
            let registers = [&MARKER, &[model_id, model.len() as u16 - 2], &model[2..]].concat();
            std::thread::spawn(move || serve_mutated_responses(listener, &registers, seed));
            let mut connection = Connection::new(Endpoint { address, unit_id: 1 }, Duration::from_millis(100));
            let response = runtime.block_on(async {
                connection.start_cycle().await?;
                connection.read_model(model_id).await
            });
            if let Ok(registers) = filter.filter_response(model_id, response) {
                assert_eq!((registers[0], registers.len()), (model_id, model.len()), "seed {seed}");
                accepted_count += 1;
            }
        }
        assert!((1..300).contains(&accepted_count), "accepted_count is {accepted_count}");
    }

    /// Answers only reads of the marker.
    fn serve_marker(listener: TcpListener) {
        for mut stream in listener.incoming().flatten() {
            let mut request = [0; 12];
            while stream.read_exact(&mut request).is_ok() {
                if request[8..10] == BASE_ADDRESSES[0].to_be_bytes() {
                    _ = stream.write_all(&[&request[..4], &[0, 7, 1, 3, 4], b"SunS"].concat());
                }
            }
        }
    }

    #[test]
    fn only_the_first_unanswered_list_check_waits_for_the_request_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = Address { host: "127.0.0.1".into(), port: listener.local_addr().unwrap().port() };
        std::thread::spawn(move || serve_marker(listener));
        let mut connection = Connection::new(Endpoint { address, unit_id: 1 }, Duration::ZERO);
        connection.list_end = Some((BASE_ADDRESSES[0] + 2, None));
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            for timeout_s in [3, 3600, 3600] {
                connection.request_timeout = Duration::from_secs(timeout_s);
                (connection.list_check_at, connection.cycles_until_list_check) = (Instant::now(), 0);
                timeout(Duration::from_secs(30), connection.start_cycle()).await.unwrap().unwrap();
                assert!(connection.is_connected());
            }
        });
    }
}
