//! A battery inverter that serves Modbus TCP on streams in memory.

use crate::points::{POINTS, Point, find_point};
use crate::socket::CONNECTOR;
use crate::test_support::create_model;
use parking_lot::Mutex;
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

pub const ILLEGAL_ADDRESS: u8 = 2;
pub const ILLEGAL_VALUE: u8 = 3;
pub const ACKNOWLEDGE: u8 = 5;
pub const BUSY: u8 = 6;
pub const BRIDGE_TIMEOUT: u8 = 11;
pub const CONNECT: i128 = 1;
pub const DISCONNECT: i128 = 2;
/// `704.WSet` counts 10 W.
pub const COUNTS_PER_KW: i128 = 100;
/// The id and the length of each model.
pub const STANDARD_MODELS: [(u16, u16); 5] = [(1, 66), (701, 153), (703, 17), (704, 65), (802, 62)];
/// It shows model 802 as a vendor's model.
pub const INVERTER_PORT: u16 = 5021;
/// It shows the models 701 to 704 as a vendor's.
pub const BATTERY_PORT: u16 = 5022;
const VENDOR_MODEL_ID: u16 = 64000;
const BASE_ADDRESS: usize = 40000;
const READ_FUNCTION: u8 = 3;
const RESPONSE_TIME: Duration = Duration::from_millis(1);
const INITIAL_INTEGERS: [(&str, i128); 17] = [
    ("701.W_SF", 2),
    ("701.Hz_SF", -3),
    ("701.Hz", 60_000),
    ("701.TmpSnk", 36),
    ("703.ES", 1),
    ("704.WSet_SF", 1),
    ("704.VarSet_SF", 1),
    ("704.WMaxLimPct_SF", -2),
    ("704.WMaxLimPct", 10_000),
    ("802.SoC", 50),
    ("802.CellV_SF", -3),
    ("802.CellVMin", 3210),
    ("802.CellVMax", 3230),
    ("802.AChaMax", 2200),
    ("802.ADisChaMax", 2200),
    ("802.SetOp", CONNECT),
    ("802.SetInvState", 3),
];

/// It applies to each request that starts in a model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Silence,
    /// Only reads get no response.
    ReadSilence,
    /// Only writes are ignored.
    WriteSilence,
    /// Later requests on the same connection wait too.
    Delay(Duration),
    Exception(u8),
    Zeros,
    /// Each write fails with this exception.
    WriteException(u8),
    /// Each write takes effect, and then the connection closes.
    LostWriteResponse,
    /// Each write takes effect, and then fails with this exception.
    AppliedWriteException(u8),
    /// Each read of more than a header fails with this exception.
    DataException(u8),
}

pub struct Equipment {
    started_at: Instant,
    initial_registers: Vec<u16>,
    registers: Vec<u16>,
    /// By model id: its indexes in `registers`.
    model_ranges: BTreeMap<u16, Range<usize>>,
    /// By model id.
    pub faults: BTreeMap<u16, Fault>,
    /// The next write that connects gives model 802 this fault.
    pub fault_after_closing_write: Option<Fault>,
    /// The next write that disconnects gives model 802 this fault.
    pub fault_after_opening_write: Option<Fault>,
    /// By port: the time for each response, instead of 1 ms.
    pub port_delays: BTreeMap<u16, Duration>,
    /// The point and the integer of each accepted write.
    pub writes: Vec<(String, i128)>,
    /// After each request and each period.
    pub powers_kw: Vec<f32>,
    pub write_delay: Duration,
    delayed_writes: VecDeque<(Instant, String, i128)>,
    /// A larger `704.WSet` is stored as this.
    pub clamp_kw: i128,
    /// A larger `704.WSet` is refused.
    pub accepted_power_max_kw: i128,
    pub connection_count_max: usize,
    /// At `connection_count_max`, it closes the oldest connection instead of the new one.
    pub closes_oldest_connection: bool,
    /// It closes each new connection to this port.
    pub unreachable_port: Option<u16>,
    /// It answers each request on this port with [`BUSY`].
    pub busy_port: Option<u16>,
    /// The connections that it has closed for a newer one.
    pub eviction_count: usize,
    /// The firmware restarts just before the next write of this point.
    pub restarting_point: Option<&'static str>,
    /// Only a write of an enable flag starts the revert timer.
    pub starts_timer_on_enable: bool,
    /// `704.WSet_SF` rises by 1 just before the next write of `704.WSet`.
    pub is_rescaling_due: bool,
    rescaled_at: Option<Instant>,
    /// From that write until `704.WSet` was 0.
    pub rescaled_duration: Duration,
    /// It has closed the contactor while `704.WSet` was not 0.
    pub has_closed_under_power: bool,
    /// By port, oldest first.
    connections: BTreeMap<u16, VecDeque<JoinHandle<Option<()>>>>,
    revert_at: Option<Instant>,
}

fn accept_connection(shared: Arc<Mutex<Equipment>>, port: u16) -> DuplexStream {
    let (client, server) = duplex(4096);
    tokio::spawn(async move {
        // A connection that the client has closed before ends first.
        sleep(RESPONSE_TIME).await;
        let equipment = &mut *shared.lock();
        if equipment.unreachable_port == Some(port) {
            return;
        }
        let connections = equipment.connections.entry(port).or_default();
        connections.retain(|task| !task.is_finished());
        if connections.len() >= equipment.connection_count_max {
            if !equipment.closes_oldest_connection {
                return;
            }
            connections.pop_front().unwrap().abort();
            equipment.eviction_count += 1;
        }
        connections.push_back(tokio::spawn(serve_connection(shared.clone(), server, port)));
    });
    client
}

async fn serve_connection(equipment: Arc<Mutex<Equipment>>, mut stream: DuplexStream, port: u16) -> Option<()> {
    loop {
        let mut header = [0; 7];
        stream.read_exact(&mut header).await.ok()?;
        let mut request = vec![0; usize::from(header[5]) - 1];
        stream.read_exact(&mut request).await.ok()?;
        let index = usize::from(u16::from_be_bytes([request[1], request[2]])).wrapping_sub(BASE_ADDRESS);
        let model_id = equipment.lock().find_model_id(index).unwrap_or(0);
        let is_hidden = matches!((port, model_id), (INVERTER_PORT, 802) | (BATTERY_PORT, 701..=704));
        let fault = equipment.lock().faults.get(&model_id).copied().filter(|_| !is_hidden);
        let fault = fault.or((equipment.lock().busy_port == Some(port)).then_some(Fault::Exception(BUSY)));
        match fault {
            Some(Fault::Silence) => continue,
            Some(Fault::ReadSilence) if request[0] == READ_FUNCTION => continue,
            Some(Fault::WriteSilence) if request[0] != READ_FUNCTION => continue,
            Some(Fault::Delay(delay)) => sleep(delay).await,
            _ => {
                let port_delay = equipment.lock().port_delays.get(&port).copied();
                sleep(port_delay.unwrap_or(RESPONSE_TIME)).await;
            }
        }
        let response = equipment.lock().answer_request(index, &request, fault);
        let mut response = response.unwrap_or_else(|exception| vec![request[0] | 0x80, exception]);
        if is_hidden && fault.is_none() {
            response[2..4].copy_from_slice(&VENDOR_MODEL_ID.to_be_bytes());
        }
        if fault == Some(Fault::LostWriteResponse) && request[0] != READ_FUNCTION {
            return None;
        }
        header[5] = response.len() as u8 + 1;
        stream.write_all(&[&header[..], &response].concat()).await.ok()?;
    }
}

impl Equipment {
    /// It takes this thread's connections. `models` has the id and the length of each model.
    pub fn start_server(models: &[(u16, u16)]) -> Arc<Mutex<Self>> {
        let (mut registers, mut model_ranges) = (vec![0x5375, 0x6e53], BTreeMap::new());
        for &(model_id, length) in models {
            let mut model = create_model(model_id, &INITIAL_INTEGERS);
            model.resize(usize::from(length) + 2, 0);
            model[..2].copy_from_slice(&[model_id, length]);
            model_ranges.insert(model_id, registers.len()..registers.len() + model.len());
            registers.extend(model);
        }
        registers.extend([0xffff, 0]);
        let equipment = Arc::new(Mutex::new(Self {
            started_at: Instant::now(),
            initial_registers: registers.clone(),
            registers,
            model_ranges,
            faults: BTreeMap::new(),
            fault_after_closing_write: None,
            fault_after_opening_write: None,
            port_delays: BTreeMap::new(),
            writes: Vec::new(),
            powers_kw: vec![0.0],
            write_delay: Duration::ZERO,
            delayed_writes: VecDeque::new(),
            clamp_kw: i32::MAX.into(),
            accepted_power_max_kw: i32::MAX.into(),
            connection_count_max: 2,
            closes_oldest_connection: false,
            unreachable_port: None,
            busy_port: None,
            eviction_count: 0,
            restarting_point: None,
            starts_timer_on_enable: false,
            is_rescaling_due: false,
            rescaled_at: None,
            rescaled_duration: Duration::ZERO,
            has_closed_under_power: false,
            connections: BTreeMap::new(),
            revert_at: None,
        }));
        let shared = equipment.clone();
        CONNECTOR.set(Some(Box::new(move |port| accept_connection(shared.clone(), port))));
        equipment
    }

    pub fn restart_firmware(&mut self) {
        self.registers.clone_from(&self.initial_registers);
        self.revert_at = None;
    }

    /// Lists the last model `count` times.
    pub fn repeat_last_model(&mut self, count: usize) {
        let range = self.model_ranges.values().max_by_key(|range| range.start).unwrap().clone();
        let model = self.registers[range.clone()].to_vec();
        self.registers.splice(range.start..self.registers.len() - 2, model.repeat(count));
    }

    pub fn remove_end_model(&mut self) {
        self.registers.truncate(self.registers.len() - 2);
    }

    /// Writes the header of the model that was listed as `model_id`.
    pub fn set_header(&mut self, model_id: u16, header: [u16; 2]) {
        self.registers[self.model_ranges[&model_id].start..][..2].copy_from_slice(&header);
    }

    pub fn close_connections(&mut self) {
        self.connections.values_mut().flat_map(std::mem::take).for_each(|task| task.abort());
    }

    pub fn close_port_connections(&mut self, port: u16) {
        self.connections.remove(&port).into_iter().flatten().for_each(|task| task.abort());
    }

    pub fn get_integer(&self, name: &str) -> i128 {
        let point = self.find_point(name);
        point.decode_integer(&self.registers[self.model_ranges[&point.model_id].clone()]).unwrap()
    }

    pub fn set_integer(&mut self, name: &str, integer: i128) {
        let point = self.find_point(name);
        point.store_integer(integer, &mut self.registers[self.model_ranges[&point.model_id].clone()]);
    }

    /// Caches [`find_point`], which would take most of a simulation's time.
    fn find_point(&self, name: &str) -> &'static Point {
        thread_local!(static CACHE: RefCell<BTreeMap<String, &'static Point>> = RefCell::default());
        CACHE.with_borrow_mut(|cache| *cache.entry(name.into()).or_insert_with(|| find_point(name).unwrap()))
    }

    pub fn get_power_kw(&self) -> f32 {
        self.powers_kw[self.powers_kw.len() - 1]
    }

    fn find_model_id(&self, index: usize) -> Option<u16> {
        let ranges =
            self.model_ranges.iter().filter(|(_, range)| (range.start..self.registers.len() - 2).contains(&index));
        ranges.max_by_key(|(_, range)| range.start).map(|(&model_id, _)| model_id)
    }

    fn apply_write(&mut self, name: &str, integer: i128) {
        if (name, integer) == ("802.SetOp", CONNECT) {
            self.has_closed_under_power |= self.get_integer("704.WSet") != 0;
            self.set_integer("701.ConnSt", 1);
            self.faults.extend(self.fault_after_closing_write.take().map(|fault| (802, fault)));
        }
        if (name, integer) == ("802.SetOp", DISCONNECT) {
            self.faults.extend(self.fault_after_opening_write.take().map(|fault| (802, fault)));
        }
        if name == "704.WSet" && std::mem::take(&mut self.is_rescaling_due) {
            self.set_integer("704.WSet_SF", self.get_integer("704.WSet_SF") + 1);
            self.rescaled_at = Some(Instant::now());
        }
        if let Some(rescaled_at) = self.rescaled_at.take_if(|_| (name, integer) == ("704.WSet", 0)) {
            self.rescaled_duration = rescaled_at.elapsed();
        }
        self.set_integer(name, if name == "704.WSet" { integer.min(self.clamp_kw * COUNTS_PER_KW) } else { integer });
        let timeout_s = self.get_integer("704.WSetRvrtTms");
        if name.starts_with("704.") && timeout_s > 0 && (!self.starts_timer_on_enable || name.ends_with("Ena")) {
            self.revert_at = Some(Instant::now() + Duration::from_secs(timeout_s as u64));
        }
    }

    /// All functions share one revert timer.
    pub fn advance_time(&mut self) {
        let now = Instant::now();
        while let Some((_, name, integer)) = self.delayed_writes.pop_front_if(|(due_at, ..)| *due_at <= now) {
            self.apply_write(&name, integer);
        }
        if self.revert_at.take_if(|revert_at| *revert_at <= now).is_some() {
            self.set_integer("704.WSet", self.get_integer("704.WSetRvrt"));
        }
        let remainder_s = self.revert_at.map_or(0, |revert_at| (revert_at - now).as_secs_f64().ceil() as i128);
        for name in ["704.WSetRvrtRem", "704.VarSetRvrtRem", "704.WMaxLimPctRvrtRem"] {
            self.set_integer(name, remainder_s);
        }
        let is_connected = self.get_integer("802.SetOp") == CONNECT;
        let is_active = is_connected && self.get_integer("704.WSetEna") == 1 && self.get_integer("704.WSetMod") == 1;
        let integer = if is_active { self.get_integer("704.WSet") } else { 0 };
        self.set_integer("802.State", if is_connected { 3 } else { 1 });
        self.set_integer("802.Hb", self.started_at.elapsed().as_secs().into());
        self.set_integer("701.W", integer / 10);
        self.powers_kw.push(integer as f32 / COUNTS_PER_KW as f32);
    }

    /// The error is a Modbus exception.
    fn answer_request(&mut self, index: usize, request: &[u8], fault: Option<Fault>) -> Result<Vec<u8>, u8> {
        self.advance_time();
        let (count, model_id) = (usize::from(request[4]), self.find_model_id(index));
        match (fault, request[0]) {
            (Some(Fault::Exception(exception)), _) => Err(exception),
            (Some(Fault::DataException(exception)), READ_FUNCTION) if count > 2 => Err(exception),
            (_, READ_FUNCTION) => {
                let mut registers = self.registers.get(index..index + count).ok_or(ILLEGAL_ADDRESS)?.to_vec();
                if fault == Some(Fault::Zeros) {
                    registers[2..].fill(0);
                }
                Ok([READ_FUNCTION, 2 * count as u8]
                    .into_iter()
                    .chain(registers.into_iter().flat_map(u16::to_be_bytes))
                    .collect())
            }
            (Some(Fault::WriteException(exception)), _) => Err(exception),
            _ => {
                let offset = index - self.model_ranges[&model_id.unwrap()].start;
                let is_target = |point: &&Point| (Some(point.model_id), point.offset.into()) == (model_id, offset);
                let name = POINTS.iter().find(is_target).unwrap().to_string();
                let integer =
                    request[7..].iter().fold(i128::from(request[6] as i8), |bits, &byte| bits << 8 | i128::from(byte));
                if name == "704.WSet" && integer > self.accepted_power_max_kw * COUNTS_PER_KW {
                    return Err(ILLEGAL_VALUE);
                }
                if self.restarting_point.take_if(|point| *point == name).is_some() {
                    self.restart_firmware();
                }
                self.writes.push((name.clone(), integer));
                self.delayed_writes.push_back((Instant::now() + self.write_delay, name, integer));
                self.advance_time();
                match fault {
                    Some(Fault::AppliedWriteException(exception)) => Err(exception),
                    _ => Ok(request[..5].to_vec()),
                }
            }
        }
    }
}
