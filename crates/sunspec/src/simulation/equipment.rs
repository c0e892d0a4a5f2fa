//! A battery inverter that serves Modbus TCP on streams in memory.

use crate::points::{POINTS, Point, find_point};
use crate::socket::CONNECTOR;
use crate::test_support::create_model;
use parking_lot::Mutex;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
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
pub const STANDARD_MODELS: [(u16, u16); 6] = [(1, 66), (701, 153), (703, 17), (704, 65), (715, 7), (802, 62)];
/// It shows model 802 as a vendor's model.
pub const INVERTER_PORT: u16 = 5021;
/// It shows the models 701 to 715 as a vendor's.
pub const BATTERY_PORT: u16 = 5022;
const VENDOR_MODEL_ID: u16 = 64000;
const BASE_ADDRESS: usize = 40000;
const READ_FUNCTION: u8 = 3;
const SINGLE_WRITE_FUNCTION: u8 = 6;
/// A write may carry a setpoint of this age, since a test may delay the request.
const SETPOINT_AGE_MAX: Duration = Duration::from_secs(1);
/// Of the first register of `1.SN`, in its model.
const SERIAL_NUMBER_OFFSET: usize = 50;
pub const SERIAL_NUMBER: u16 = 0x3031;
const FUNCTION_PREFIXES: [&str; 3] = ["704.WSet", "704.VarSet", "704.WMaxLimPct"];
const RESPONSE_TIME: Duration = Duration::from_millis(1);
const INITIAL_INTEGERS: [(&str, i128); 20] = [
    ("701.W_SF", 2),
    ("701.Hz_SF", -3),
    ("701.Hz", 60_000),
    ("701.TmpSnk", 36),
    ("703.ES", 1),
    ("704.WSet_SF", 1),
    ("704.WSetPct_SF", -1),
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
    ("715.DERHb", -1),
    ("715.OpCtl", 1),
    ("701.Var_SF", 2),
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
    /// Each register behind the model's header is 0xFFFF.
    Ones,
    /// Each write fails with this exception.
    WriteException(u8),
    /// Each write takes effect, and then the connection closes.
    LostWriteResponse,
    /// Each write takes effect, and then fails with this exception.
    AppliedWriteException(u8),
    /// Each read of more than a header fails with this exception.
    DataException(u8),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RevertTimer {
    /// A write of the value or of the enable flag starts it, and its expiry only sets the value.
    Standard,
    /// Its expiry also copies `EnaRvrt` to the enable flag.
    Enabling,
    /// Its expiry disables the function.
    Disabling,
    /// Only a write of the enable flag starts it.
    StartedByEnableFlag,
    /// A write restarts it only while it runs.
    StoppedByExpiry,
    /// It counts down, and never reverts.
    Ineffective,
}

/// What a connection's client has been shown.
#[derive(Default)]
struct ClientView {
    has_commissioned_identity: bool,
    /// The indexes of the points that it has last read as local control.
    local_indexes: BTreeSet<usize>,
    /// The revert flags of the setpoints that it has last read as disabled.
    clearable_flags: BTreeSet<&'static str>,
    has_zero_response: bool,
}

pub struct Equipment {
    started_at: Instant,
    initial_registers: Vec<u16>,
    registers: Vec<u16>,
    /// By model id: its indexes in `registers`.
    model_ranges: BTreeMap<u16, Range<usize>>,
    /// By model id.
    pub faults: BTreeMap<u16, Fault>,
    /// Commissioning or `arm` runs, so a write may enable or close.
    pub is_arming: bool,
    /// Each write that the gateway's rules forbid.
    pub violations: Vec<String>,
    pub revert_timer: RevertTimer,
    /// Converts the remaining seconds to `RvrtRem`, in which -1 is "not implemented".
    pub round_remainder: fn(f64) -> f64,
    /// The least `RvrtTms` that it accepts.
    pub revert_time_min_s: i128,
    /// A longer read is refused.
    pub read_count_max: usize,
    /// The delivered power for a setpoint of 1.
    pub gain: f32,
    pub ramp_kw_per_s: f32,
    advanced_at: Instant,
    /// The power at each write that has opened the contactor.
    pub opening_powers_kw: Vec<f32>,
    /// By port: the time for each response, instead of 1 ms.
    pub port_delays: BTreeMap<u16, Duration>,
    /// A unit's id, and the time for which each of its requests occupies the bridge before [`BRIDGE_TIMEOUT`].
    pub dead_unit: Option<(u8, Duration)>,
    /// The bridge's serial line, which has one request at a time.
    serial_line: Arc<tokio::sync::Mutex<()>>,
    /// The point and the integer of each accepted write.
    pub writes: Vec<(String, i128)>,
    /// After each request and each period.
    pub powers_kw: Vec<f32>,
    pub write_delay: Duration,
    delayed_writes: VecDeque<(Instant, String, i128)>,
    /// A larger `704.WSet` is stored as this.
    pub clamp_kw: i128,
    /// A smaller magnitude of `704.WSet` is stored as 0.
    pub power_min_kw: i128,
    /// What its own response to the grid adds to the power.
    pub grid_response_kw: f32,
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
    /// `704.WSet_SF` rises by 1 just before the next write of `704.WSet`.
    pub is_rescaling_due: bool,
    rescaled_at: Option<Instant>,
    /// From that write until `704.WSet` was 0.
    pub rescaled_duration: Duration,
    /// It has closed the contactor while `704.WSet` was not 0.
    pub has_closed_under_power: bool,
    pub is_heartbeat_frozen: bool,
    pub request_count: usize,
    /// It refuses function code 16 for one register.
    pub needs_function_code_6: bool,
    /// It acknowledges a write of this point, and neither stores it nor starts a timer.
    pub ignored_point: Option<&'static str>,
    /// The next response on each connection that includes this point has only zeros.
    pub zeroed_point: Option<&'static str>,
    /// The power while `802.LocRemCtl` is 1, if it is not that of the setpoint.
    pub local_power_kw: Option<f32>,
    /// The recent values of `704.WSet` in kW and of `704.WMaxLimPct` in percent that the replicas have agreed, oldest first.
    /// Empty during commissioning.
    pub agreed_setpoints: VecDeque<(Instant, [f32; 2])>,
    /// By port, oldest first.
    connections: BTreeMap<u16, VecDeque<JoinHandle<Option<()>>>>,
    /// By function prefix.
    revert_times: BTreeMap<&'static str, Instant>,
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
    let mut view = ClientView::default();
    loop {
        let mut header = [0; 7];
        stream.read_exact(&mut header).await.ok()?;
        let mut request = vec![0; usize::from(header[5]) - 1];
        stream.read_exact(&mut request).await.ok()?;
        let index = usize::from(u16::from_be_bytes([request[1], request[2]])).wrapping_sub(BASE_ADDRESS);
        let model_id = equipment.lock().find_model_id(index).unwrap_or(0);
        let is_hidden = matches!((port, model_id), (INVERTER_PORT, 802) | (BATTERY_PORT, 701..=715));
        let fault = equipment.lock().faults.get(&model_id).copied().filter(|_| !is_hidden);
        let fault = fault.or((equipment.lock().busy_port == Some(port)).then_some(Fault::Exception(BUSY)));
        let (dead_unit, serial_line) = {
            let equipment = equipment.lock();
            (equipment.dead_unit.filter(|&(unit_id, _)| unit_id == header[6]), equipment.serial_line.clone())
        };
        let line_guard = serial_line.lock().await;
        if let Some((_, bridge_timeout)) = dead_unit {
            sleep(bridge_timeout).await;
        }
        drop(line_guard);
        let fault = dead_unit.map(|_| Fault::Exception(BRIDGE_TIMEOUT)).or(fault);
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
        let response = equipment.lock().answer_request(index, &request, fault, &mut view);
        let mut response = response.unwrap_or_else(|exception| vec![request[0] | 0x80, exception]);
        if is_hidden && fault.is_none() && response.len() > 2 {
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
            if model_id == 1 {
                model[SERIAL_NUMBER_OFFSET] = SERIAL_NUMBER;
            }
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
            is_arming: false,
            violations: Vec::new(),
            revert_timer: RevertTimer::Standard,
            round_remainder: f64::ceil,
            revert_time_min_s: 0,
            read_count_max: 125,
            gain: 1.0,
            ramp_kw_per_s: f32::MAX,
            advanced_at: Instant::now(),
            opening_powers_kw: Vec::new(),
            port_delays: BTreeMap::new(),
            dead_unit: None,
            serial_line: Arc::default(),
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
            is_rescaling_due: false,
            rescaled_at: None,
            rescaled_duration: Duration::ZERO,
            has_closed_under_power: false,
            is_heartbeat_frozen: false,
            request_count: 0,
            power_min_kw: 0,
            grid_response_kw: 0.0,
            needs_function_code_6: false,
            ignored_point: None,
            zeroed_point: None,
            local_power_kw: None,
            agreed_setpoints: VecDeque::new(),
            connections: BTreeMap::new(),
            revert_times: BTreeMap::new(),
        }));
        let shared = equipment.clone();
        CONNECTOR.set(Some(Box::new(move |port| accept_connection(shared.clone(), port))));
        equipment
    }

    pub fn restart_firmware(&mut self) {
        self.registers.clone_from(&self.initial_registers);
        self.revert_times.clear();
    }

    /// Other equipment takes its place at the address.
    pub fn set_serial_number(&mut self, serial_number: u16) {
        self.registers[self.model_ranges[&1].start + SERIAL_NUMBER_OFFSET] = serial_number;
    }

    /// Writes a register of `1.SN` behind its NUL.
    pub fn set_serial_padding(&mut self, padding: u16) {
        self.registers[self.model_ranges[&1].start + SERIAL_NUMBER_OFFSET + 2] = padding;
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
        self.find_integer(name).unwrap()
    }

    fn find_integer(&self, name: &str) -> Option<i128> {
        let point = self.find_point(name);
        point.decode_integer(&self.registers[self.model_ranges.get(&point.model_id)?.clone()])
    }

    pub fn set_integer(&mut self, name: &str, integer: i128) {
        let point = self.find_point(name);
        point.store_integer(integer, &mut self.registers[self.model_ranges[&point.model_id].clone()]);
    }

    /// Caches [`find_point`], which would take most of a simulation's time.
    fn find_point(&self, name: &str) -> &'static Point {
        thread_local!(static CACHE: RefCell<BTreeMap<String, &'static Point>> = RefCell::default());
        CACHE.with_borrow_mut(|cache| {
            cache.get(name).copied().unwrap_or_else(|| *cache.entry(name.into()).or_insert(find_point(name).unwrap()))
        })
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
        if self.ignored_point == Some(name) {
            return;
        }
        if ["703.ES", "715.OpCtl"].contains(&name) {
            self.set_integer("701.ConnSt", integer);
        }
        if (name, integer) == ("802.SetOp", CONNECT) {
            self.has_closed_under_power |= self.get_integer("704.WSet") != 0;
            self.set_integer("701.ConnSt", 1);
        }
        if (name, integer) == ("802.SetOp", DISCONNECT) && self.get_integer(name) == CONNECT {
            self.opening_powers_kw.push(self.get_power_kw());
        }
        if name == "704.WSet" && std::mem::take(&mut self.is_rescaling_due) {
            self.set_integer("704.WSet_SF", self.get_integer("704.WSet_SF") + 1);
            self.rescaled_at = Some(Instant::now());
        }
        if let Some(rescaled_at) = self.rescaled_at.take_if(|_| (name, integer) == ("704.WSet", 0)) {
            self.rescaled_duration = rescaled_at.elapsed();
        }
        let integer = if name == "704.WSet" && integer.abs() < self.power_min_kw * COUNTS_PER_KW { 0 } else { integer };
        self.set_integer(name, if name == "704.WSet" { integer.min(self.clamp_kw * COUNTS_PER_KW) } else { integer });
        let Some(prefix) = FUNCTION_PREFIXES
            .into_iter()
            .find(|&prefix| [name.trim_end_matches("Ena"), name.trim_end_matches("Pct")].contains(&prefix))
        else {
            return;
        };
        let is_started = match self.revert_timer {
            RevertTimer::StartedByEnableFlag => name != prefix,
            RevertTimer::StoppedByExpiry => name != prefix || self.revert_times.contains_key(prefix),
            _ => true,
        };
        if let (true, Some(timeout_s @ 1..)) = (is_started, self.find_integer(&format!("{prefix}RvrtTms"))) {
            self.revert_times.insert(prefix, Instant::now() + Duration::from_secs(timeout_s as u64));
        }
    }

    fn advance_timer(&mut self, prefix: &'static str) {
        let Some(remainder) = self.revert_times.get(prefix).map(|&revert_at| revert_at - Instant::now()) else {
            return;
        };
        self.set_integer(&format!("{prefix}RvrtRem"), (self.round_remainder)(remainder.as_secs_f64()) as i128);
        if remainder.is_zero()
            && self.revert_times.remove(prefix).is_some()
            && self.revert_timer != RevertTimer::Ineffective
        {
            self.set_integer(prefix, self.get_integer(&format!("{prefix}Rvrt")));
            if prefix == "704.WSet" {
                self.set_integer("704.WSetPct", self.get_integer("704.WSetPctRvrt"));
            }
            match self.revert_timer {
                RevertTimer::Enabling => {
                    self.set_integer(&format!("{prefix}Ena"), self.get_integer(&format!("{prefix}EnaRvrt")))
                }
                RevertTimer::Disabling => self.set_integer(&format!("{prefix}Ena"), 0),
                _ => {}
            }
        }
    }

    pub fn advance_time(&mut self) {
        let now = Instant::now();
        while let Some((_, name, integer)) = self.delayed_writes.pop_front_if(|(due_at, ..)| *due_at <= now) {
            self.apply_write(&name, integer);
        }
        FUNCTION_PREFIXES.into_iter().for_each(|prefix| self.advance_timer(prefix));
        let is_connected = self.get_integer("802.SetOp") == CONNECT;
        let is_running =
            is_connected && ["701.ConnSt", "703.ES", "715.OpCtl"].iter().all(|name| self.find_integer(name) != Some(0));
        let setpoint_kw = match self.get_integer("704.WSetMod") {
            0 => 2.5 * self.get_integer("704.WSetPct") as f32,
            _ => self.get_integer("704.WSet") as f32 / COUNTS_PER_KW as f32,
        };
        let target_kw = if is_running && self.get_integer("704.WSetEna") == 1 {
            self.gain * setpoint_kw + self.grid_response_kw
        } else {
            0.0
        };
        let target_kw = self.local_power_kw.filter(|_| self.get_integer("802.LocRemCtl") == 1).unwrap_or(target_kw);
        let elapsed_s = (now - std::mem::replace(&mut self.advanced_at, now)).as_secs_f32().max(1e-6);
        let (power_kw, step_max_kw) = (self.get_power_kw(), self.ramp_kw_per_s * elapsed_s);
        let power_kw = if is_running { target_kw.clamp(power_kw - step_max_kw, power_kw + step_max_kw) } else { 0.0 };
        let has_reactive_power = is_running && self.get_integer("704.VarSetEna") == 1;
        self.set_integer("802.State", if is_connected { 3 } else { 1 });
        if !self.is_heartbeat_frozen {
            self.set_integer("802.Hb", self.started_at.elapsed().as_secs().into());
        }
        self.set_integer("701.W", (10_f32.powi(3 - self.get_integer("701.W_SF") as i32) * power_kw) as i128);
        self.set_integer("701.Var", if has_reactive_power { self.get_integer("704.VarSet") / 10 } else { 0 });
        self.powers_kw.push(power_kw);
    }

    fn update_view(&self, indexes: Range<usize>, view: &mut ClientView) {
        let serial_index = self.model_ranges[&1].start + SERIAL_NUMBER_OFFSET;
        if indexes.contains(&serial_index) {
            view.has_commissioned_identity = self.registers[serial_index] == SERIAL_NUMBER;
        }
        for point in ["715.LocRemCtl", "802.LocRemCtl"].map(|name| self.find_point(name)) {
            let index = self.model_ranges.get(&point.model_id).map(|range| range.start + usize::from(point.offset));
            match index.filter(|index| indexes.contains(index)) {
                Some(index) if self.registers[index] == 1 => _ = view.local_indexes.insert(index),
                Some(index) => _ = view.local_indexes.remove(&index),
                None => {}
            }
        }
        for (enable_flag, revert_flag) in [("704.WSetEna", "704.WSetEnaRvrt"), ("704.VarSetEna", "704.VarSetEnaRvrt")] {
            let point = self.find_point(enable_flag);
            let index = self.model_ranges.get(&point.model_id).map(|range| range.start + usize::from(point.offset));
            match index.filter(|index| indexes.contains(index)) {
                Some(index) if self.registers[index] == 0 => _ = view.clearable_flags.insert(revert_flag),
                Some(_) => _ = view.clearable_flags.remove(revert_flag),
                None => {}
            }
        }
    }

    pub fn record_agreed_setpoints(&mut self, values: [f32; 2]) {
        self.agreed_setpoints.push_back((Instant::now(), values));
        while self.agreed_setpoints.pop_front_if(|(time, _)| time.elapsed() > SETPOINT_AGE_MAX).is_some() {}
    }

    /// Returns whether a write is a safe value, or lies between no power and a recently agreed setpoint.
    fn is_agreed(&self, name: &str, integer: i128) -> bool {
        let (index, safe_value) = match name {
            "704.WSet" => (0, 0.0),
            "704.WMaxLimPct" => (1, 100.0),
            _ => return true,
        };
        // Both count hundredths.
        let value = integer as f32 / 100.0;
        let is_within = |agreed: f32| (agreed.min(0.0) - 0.01..=agreed.max(0.0) + 0.01).contains(&value);
        let mut agreed_values = self.agreed_setpoints.iter().map(|(_, values)| values[index]);
        value == safe_value || self.agreed_setpoints.is_empty() || agreed_values.any(is_within)
    }

    /// Records the write if it breaks a rule, whether or not it takes effect.
    fn check_write(&mut self, name: &str, integer: i128, view: &ClientView) {
        let is_value = ["704.WSet", "704.WSetPct", "704.WSetPctRvrt", "704.VarSet", "715.ControllerHb", "802.CtrlHb"]
            .contains(&name)
            || name.starts_with("704.WMaxLimPct");
        let is_opening = [("802.SetOp", DISCONNECT), ("703.ES", 0), ("715.OpCtl", 0)].contains(&(name, integer));
        let is_disabling = (view.clearable_flags.contains(name) || name.ends_with("SetRvrt")) && integer == 0;
        let rules = [
            (view.has_commissioned_identity, "to unverified equipment"),
            (self.is_agreed(name, integer), "without an agreed setpoint"),
            (view.local_indexes.is_empty(), "under local control"),
            (is_value || is_opening || is_disabling || self.is_arming, "outside arm"),
        ];
        self.violations.extend(
            rules.into_iter().filter(|(is_kept, _)| !is_kept).map(|(_, text)| format!("{name} = {integer} {text}")),
        );
    }

    /// The error is a Modbus exception.
    fn answer_request(
        &mut self,
        index: usize,
        request: &[u8],
        fault: Option<Fault>,
        view: &mut ClientView,
    ) -> Result<Vec<u8>, u8> {
        self.advance_time();
        self.request_count += 1;
        let (count, model_id) = (usize::from(request[4]), self.find_model_id(index));
        match (fault, request[0]) {
            (Some(Fault::Exception(exception)), READ_FUNCTION) => Err(exception),
            (_, READ_FUNCTION) if count > self.read_count_max => Err(ILLEGAL_VALUE),
            (Some(Fault::DataException(exception)), READ_FUNCTION) if count > 2 => Err(exception),
            (_, READ_FUNCTION) => {
                let mut registers = self.registers.get(index..index + count).ok_or(ILLEGAL_ADDRESS)?.to_vec();
                let zeroed_index = self.zeroed_point.map(|name| self.find_point(name));
                let zeroed_index =
                    zeroed_index.map(|point| self.model_ranges[&point.model_id].start + usize::from(point.offset));
                if zeroed_index.is_some_and(|zeroed| (index..index + count).contains(&zeroed))
                    && !view.has_zero_response
                {
                    view.has_zero_response = true;
                    registers.fill(0);
                } else if matches!(fault, Some(Fault::Zeros | Fault::Ones)) {
                    let header_size = if self.model_ranges.values().any(|range| range.start == index) { 2 } else { 0 };
                    registers[header_size..].fill(if fault == Some(Fault::Ones) { u16::MAX } else { 0 });
                } else {
                    self.update_view(index..index + count, view);
                }
                Ok([READ_FUNCTION, 2 * count as u8]
                    .into_iter()
                    .chain(registers.into_iter().flat_map(u16::to_be_bytes))
                    .collect())
            }
            _ => {
                let offset = index - self.model_ranges[&model_id.unwrap()].start;
                let is_target = |point: &&Point| (Some(point.model_id), point.offset.into()) == (model_id, offset);
                let name = POINTS.iter().find(is_target).unwrap().to_string();
                let bytes = &request[if request[0] == SINGLE_WRITE_FUNCTION { 3 } else { 6 }..];
                let integer =
                    bytes[1..].iter().fold(i128::from(bytes[0] as i8), |bits, &byte| bits << 8 | i128::from(byte));
                if self.needs_function_code_6 && request[0] != SINGLE_WRITE_FUNCTION && count == 1 {
                    return Err(ILLEGAL_ADDRESS);
                }
                self.check_write(&name, integer, view);
                if let Some(Fault::Exception(exception) | Fault::WriteException(exception)) = fault {
                    return Err(exception);
                }
                if name == "704.WSet" && integer > self.accepted_power_max_kw * COUNTS_PER_KW
                    || name.ends_with("RvrtTms") && integer < self.revert_time_min_s
                {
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
