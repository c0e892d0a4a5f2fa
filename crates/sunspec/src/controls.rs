//! The writable points of one table, with the models that were last read. The actuator node and commissioning share it.

use crate::configuration::EquipmentGroup;
use crate::connection::Connection;
use crate::function_writer::FunctionWriter;
use crate::points::{Point, Setting, check_setting};
use crate::records::EquipmentRecord;
use crate::switch::Switch;
use anyhow::{Context, Result, bail};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// Arming writes the revert settings, the modes, the enable flags, and last the closing values.
pub const CLOSING_STAGE: usize = 3;
const STAGE_TIMEOUT: Duration = Duration::from_secs(6);
/// It includes the precharge.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(30);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const HEARTBEAT_MODULUS: u16 = 30_000;

/// Returns the time in which the equipment must show a stage's settings.
pub fn get_stage_timeout(stage: usize) -> Duration {
    if stage == CLOSING_STAGE { CLOSING_TIMEOUT } else { STAGE_TIMEOUT }
}

pub fn decode_local_control(point: &Point, model: &[u16]) -> Result<bool> {
    match point.decode_value(model)? as u16 {
        integer @ (0 | 1) => Ok(integer == 1),
        integer => bail!("{point} is {integer}, expected 0 or 1"),
    }
}

pub struct Controls {
    pub functions: Vec<FunctionWriter>,
    pub switches: Vec<Switch>,
    /// By model id: what the present cycle has read.
    pub models: BTreeMap<u16, Vec<u16>>,
    heartbeat_count: u16,
    heartbeat_at: Instant,
}

impl Controls {
    pub fn new(group: &EquipmentGroup, record: &EquipmentRecord) -> Result<Self> {
        let create_writer = |function| FunctionWriter::new(function, group, record);
        Ok(Self {
            functions: group.list_functions().map(create_writer).collect::<Result<_>>()?,
            switches: group.list_switches().cloned().collect(),
            models: BTreeMap::new(),
            heartbeat_count: 0,
            heartbeat_at: Instant::now(),
        })
    }

    pub fn find_model(&self, model_id: u16) -> Result<&[u16]> {
        self.models.get(&model_id).map(Vec::as_slice).with_context(|| format!("model {model_id} has not been read"))
    }

    /// Returns the setpoints, without the power limits.
    pub fn list_setpoints(&self) -> impl Iterator<Item = &FunctionWriter> {
        self.functions.iter().filter(|writer| !writer.function.is_limit())
    }

    /// Fails unless each setpoint reads back its safe value, so that arming starts no power.
    pub fn check_safe_values(&self) -> Result<()> {
        self.list_setpoints().try_for_each(|writer| {
            let (read_back, point) = (writer.decode_read_back(self.find_model(704)?)?, writer.function.point);
            let is_safe = (read_back - writer.safe_value).abs() <= writer.function.get_tolerance() / 3.0;
            if is_safe { Ok(()) } else { bail!("{point} is {read_back}, expected {}", writer.safe_value) }
        })
    }

    /// Returns the writes that a stage of arming needs, each with what the equipment shows instead. No other function
    /// constructs a write that enables a setpoint or closes a switch.
    pub fn list_arming_writes(&self, stage: usize) -> Result<Vec<(Setting, anyhow::Error)>> {
        let mut writes = Vec::new();
        for switch in self.switches.iter().filter(|_| stage == CLOSING_STAGE) {
            let difference = switch.check_closed(self.find_model(switch.point.model_id)?).err();
            writes.extend(difference.map(|difference| (switch.closing, difference)));
        }
        for writer in self.list_setpoints() {
            writer.decode_read_back(self.find_model(704)?)?;
            for &setting in writer.list_settings()?.get(stage).into_iter().flatten() {
                writes.extend(
                    check_setting(self.find_model(704)?, setting).err().map(|difference| (setting, difference)),
                );
            }
        }
        Ok(writes)
    }

    /// Increments the controller's heartbeats once a second.
    pub async fn write_heartbeats(&mut self, connection: &mut Connection) -> Result<()> {
        let (now, mut result) = (Instant::now(), Ok(()));
        if self.heartbeat_at <= now {
            self.heartbeat_at = (self.heartbeat_at + HEARTBEAT_INTERVAL).max(now + HEARTBEAT_INTERVAL / 2);
            self.heartbeat_count = (self.heartbeat_count + 1) % HEARTBEAT_MODULUS;
            for &point in &connection.record.clone().heartbeats {
                result = result.and(connection.write_setting((point, self.heartbeat_count.into())).await);
            }
        }
        result
    }
}
