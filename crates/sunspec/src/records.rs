//! `equipment.toml`: what commissioning has found at each address of each loop. The nodes use nothing else.

use crate::configuration::EquipmentGroup;
use crate::function::Function;
use crate::points::{Point, count_model_registers};
use crate::transport::READ_COUNT_MAX;
use anyhow::{Context, Result, anyhow, ensure};
use quorumloop_configuration::Configuration;
use quorumloop_files::toml_file::{check_range, parse_toml, read_text};
use quorumloop_node::LockedFile;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};

pub const COMMISSION_COMMAND: &str = "`quorumloop check-sunspec --commission`";
const FILE_NAME: &str = "equipment.toml";
const FILE_VERSION: u32 = 1;
const FILE_HEADER: &str =
    "# Written by `quorumloop check-sunspec --commission`. The sensor and actuator hosts need a copy.\n";
pub const COMMON_MODEL_ID: u16 = 1;
/// The registers of `1.Mn`, `1.Md`, `1.Vr` and `1.SN`.
pub const IDENTITY_FIELDS: [Range<u16>; 4] = [2..18, 18..34, 42..50, 50..66];
/// The size of the largest numeric point.
pub const READ_COUNT_MIN: u16 = 4;

/// Returns the number of registers that the gateway reads of a model, from its id on.
pub fn count_used_registers(model_id: u16) -> u16 {
    if model_id == COMMON_MODEL_ID { IDENTITY_FIELDS[3].end } else { count_model_registers(model_id) }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    pub manufacturer: String,
    pub product: String,
    pub firmware: String,
    pub serial_number: String,
}

/// Returns the characters of a string point. It ends at a NUL, and firmware need not clear the bytes after that.
fn extract_characters(bytes: Vec<u8>) -> Vec<u8> {
    // Some firmware pads a string on the left.
    let padding_size = bytes.iter().take_while(|&&byte| byte == 0).count();
    if bytes[padding_size..].iter().all(|byte| (b' '..=b'~').contains(byte)) {
        return bytes[padding_size..].to_vec();
    }
    // Other firmware has one character per register, and ends the string with a register of 0.
    let registers = bytes.as_chunks::<2>().0.iter().take_while(|&&register| register != [0; 2]);
    match (0..2).find(|&index| registers.clone().all(|register| register[index] == 0)) {
        Some(unused_index) => registers.map(|register| register[1 - unused_index]).collect(),
        None => bytes.into_iter().take_while(|&byte| byte != 0).collect(),
    }
}

impl Identity {
    /// `model` is model 1.
    pub fn decode_model(model: &[u16]) -> Self {
        Self::decode_fields(model, extract_characters)
    }

    /// Returns the identity as version 0.5.0 has recorded it: with the bytes after each NUL.
    pub fn decode_with_padding(model: &[u16]) -> Self {
        Self::decode_fields(model, |bytes| bytes.into_iter().filter(|&byte| byte != 0).collect())
    }

    fn decode_fields(model: &[u16], select_text: fn(Vec<u8>) -> Vec<u8>) -> Self {
        let [manufacturer, product, firmware, serial_number] = IDENTITY_FIELDS.map(|field| {
            let registers =
                model[field.start.into()..field.end.into()].iter().filter(|&&register| register != u16::MAX);
            let bytes = select_text(registers.flat_map(|register| register.to_be_bytes()).collect());
            bytes.trim_ascii().escape_ascii().to_string()
        });
        Self { manufacturer, product, firmware, serial_number }
    }

    /// Returns what an update of the firmware does not change.
    pub fn get_device(&self) -> [&str; 3] {
        [&self.manufacturer, &self.product, &self.serial_number]
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { manufacturer, product, firmware, serial_number } = self;
        formatter.write_str(format!("serial number \"{serial_number}\" {manufacturer} {product} {firmware}").trim_end())
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModelRecord {
    pub id: u16,
    /// Of the model's id.
    pub address: u16,
    pub length: u16,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FunctionRecord {
    pub point: &'static Point,
    pub scale_factor: i32,
    pub mode: Option<i64>,
    /// For a setpoint, it has been proven. A power limit may lack it.
    pub has_revert_timer: bool,
    /// The measured change in model 701 for one unit of `point`, if there was any.
    pub gain: Option<f64>,
    /// From model 702, in the unit of `point`, or 0 if that has none. `None` for a point in percent, and in the files of version
    /// 0.5.0.
    pub rating: Option<f64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EquipmentRecord {
    /// The site's id and the loop's name.
    #[serde(rename = "loop")]
    pub loop_name: String,
    pub endpoint: String,
    /// The most registers that one read may have.
    pub read_count_max: u16,
    /// For how long model 704 has shown the previous value after a write, if it has.
    pub write_lag_ms: Option<u16>,
    pub local_control: Vec<&'static Point>,
    pub heartbeats: Vec<&'static Point>,
    /// Whether `802.Hb` is implemented. `None` without model 802, and in the files of version 0.5.0.
    pub has_battery_heartbeat: Option<bool>,
    /// The models whose points can all be 0. In others that is the response of a bridge that has lost its equipment.
    pub zero_models: Vec<u16>,
    /// No other table may write these.
    pub written_points: Vec<&'static Point>,
    /// The user has confirmed that it is the right equipment, although `identity` does not show that.
    pub is_identity_unknown: bool,
    pub identity: Identity,
    /// Only discovery sets it. See [`Identity::decode_with_padding`].
    #[serde(skip)]
    pub padded_identity: Option<Identity>,
    pub models: Vec<ModelRecord>,
    #[serde(default)]
    pub functions: Vec<FunctionRecord>,
}

pub fn format_loop_name(group: &EquipmentGroup, loop_index: usize) -> String {
    format!("{}/{}", group.site.id, group.site.loop_names[loop_index])
}

impl EquipmentRecord {
    pub fn find_model(&self, model_id: u16) -> Result<ModelRecord> {
        let model = self.models.iter().find(|model| model.id == model_id).copied();
        model.with_context(|| format!("model {model_id} has not been commissioned"))
    }

    pub fn find_function(&self, function: &Function) -> Result<&FunctionRecord> {
        let mode = function.mode.map(|(_, integer)| integer as i64);
        let record = self.functions.iter().find(|record| record.point == function.point && record.mode == mode);
        record.with_context(|| format!("{} has not been commissioned", function.point))
    }

    /// Removes the proofs of the setpoints. The equipment still belongs to its loop.
    pub fn discard_proofs(&mut self) {
        self.functions.retain(|function| function.mode.is_none());
    }

    /// Returns whether [`Self::discard_proofs`] has made it unusable with any mapping of its setpoints.
    fn is_disproven(&self) -> bool {
        let has_setpoint = self.written_points.iter().any(|point| point.name.ends_with("SetEna"));
        has_setpoint && self.functions.iter().all(|function| function.mode.is_none())
    }

    /// Fails unless the nodes can use the equipment with the mapping of `group`.
    pub fn check_mapping(&self, group: &EquipmentGroup) -> Result<()> {
        check_range("read_count_max", self.read_count_max, READ_COUNT_MIN..=READ_COUNT_MAX)?;
        let point_models = self.local_control.iter().chain(&self.heartbeats).map(|point| point.model_id);
        for model_id in point_models.chain(group.list_mapped_models()).chain([COMMON_MODEL_ID]) {
            self.find_model(model_id)?;
        }
        ensure!(
            group.local_control.as_ref().is_none_or(|points| *points == self.local_control),
            "local_control has changed"
        );
        for point in group.setpoints.iter().map(|mapping| mapping.get_exclusive_point()) {
            ensure!(self.written_points.contains(&point), "{point} has not been commissioned");
        }
        for function in group.list_functions() {
            let (record, point) = (self.find_function(function)?, function.point);
            function.check_scale_factor(record.scale_factor)?;
            function.check_rating(record.rating)?;
            ensure!(function.is_limit() || record.has_revert_timer, "the revert timer of {point} has not been proven");
            ensure!(
                record.gain.is_none_or(|gain| gain * function.base * function.measurement_sign > 0.0),
                "the power moves against the setpoint for {point}: {} `negate = true` in that setpoint's line",
                if function.base > 0.0 { "add" } else { "remove" }
            );
        }
        Ok(())
    }

    /// Returns the models that an actuator node reads in each cycle. With `has_switch`, the loop needs the contacts.
    pub fn list_status_models(&self, group: &EquipmentGroup, has_switch: bool) -> BTreeSet<u16> {
        let mut model_ids =
            BTreeSet::from_iter(self.local_control.iter().chain(&self.written_points).map(|point| point.model_id));
        model_ids.extend(group.list_functions().filter_map(|function| Some(function.measurement?.model_id)));
        let mut points = group.channels.iter().flat_map(|mapping| mapping.list_points());
        // A meter has model 701 too, but its state is not the loop's.
        if has_switch && (!model_ids.is_empty() || points.any(|point| ["ConnSt", "State"].contains(&&*point.name))) {
            model_ids.extend([701, 802].into_iter().filter(|&id| self.find_model(id).is_ok()));
        }
        model_ids
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FileTable {
    version: u32,
    #[serde(default)]
    equipment: Vec<EquipmentRecord>,
}

pub struct EquipmentFile {
    pub path: PathBuf,
    /// By loop name. Those of removed loops stay, so that their equipment cannot pass to another loop unnoticed.
    pub records: BTreeMap<String, Vec<EquipmentRecord>>,
}

impl EquipmentFile {
    /// A missing file has no records.
    pub fn read_file(configuration: &Configuration) -> Result<Self> {
        Self::read_path(&configuration.get_directory().join(FILE_NAME))
    }

    /// Keeps other commands from commissioning. Read the file afterwards.
    pub fn lock_file(configuration: &Configuration) -> Result<LockedFile> {
        let path = configuration.get_directory().join(FILE_NAME);
        LockedFile::lock_path(&path).with_context(|| format!("cannot lock {} for commissioning", path.display()))
    }

    pub(crate) fn read_path(path: &Path) -> Result<Self> {
        let mut file = Self { path: path.into(), records: BTreeMap::new() };
        let parse_text = |text: std::io::Result<String>| {
            let table: FileTable = parse_toml(&text?).map_err(anyhow::Error::msg)?;
            check_range("version", table.version, FILE_VERSION..=FILE_VERSION).map(|()| table.equipment)
        };
        let records = match read_text(&file.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            text => parse_text(text).with_context(|| format!("cannot read {}", file.path.display()))?,
        };
        records.into_iter().for_each(|record| file.records.entry(record.loop_name.clone()).or_default().push(record));
        Ok(file)
    }

    /// `lock` is that of [`Self::lock_file`].
    pub(crate) fn write_file(&self, lock: &LockedFile) -> Result<()> {
        let table = FileTable { version: FILE_VERSION, equipment: self.records.values().flatten().cloned().collect() };
        let text = FILE_HEADER.to_owned() + &toml::to_string(&table)?;
        lock.replace_contents(text.as_bytes()).with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Gives the identity of `found` to the records that have its padded identity.
    pub(crate) fn remove_identity_padding(&mut self, found: &EquipmentRecord) {
        for record in self.records.values_mut().flatten() {
            if found.padded_identity.as_ref() == Some(&record.identity) {
                record.identity = found.identity.clone();
            }
        }
    }

    /// Fails if one of `groups` contradicts what commissioning has proven for a loop at the same address. A loop without such a
    /// proof passes, since commissioning may need its configuration first.
    pub fn check_groups<'a>(&self, groups: impl IntoIterator<Item = &'a EquipmentGroup>) -> Result<()> {
        for group in groups {
            for (loop_index, endpoint) in group.endpoints.iter().enumerate() {
                let records = self.records.get(&format_loop_name(group, loop_index)).into_iter().flatten();
                // Several tables of a loop can have one address, and a disproof concerns the whole loop.
                let is_proven = !records.clone().any(EquipmentRecord::is_disproven);
                if is_proven && records.clone().any(|record| record.endpoint == endpoint.to_string()) {
                    self.find_record(group, loop_index)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the record that permits the nodes to use the table's equipment for a loop.
    pub fn find_record(&self, group: &EquipmentGroup, loop_index: usize) -> Result<&EquipmentRecord> {
        let (name, endpoint) = (format_loop_name(group, loop_index), group.endpoints[loop_index].to_string());
        let mut cause = anyhow!("{FILE_NAME} has no equipment at {endpoint} for {name}");
        for record in self.records.get(&name).into_iter().flatten().filter(|record| record.endpoint == endpoint) {
            match record.check_mapping(group) {
                Ok(()) => return Ok(record),
                Err(error) => cause = error.context(name.clone()),
            }
        }
        Err(anyhow!("{cause:#}: run {COMMISSION_COMMAND}"))
    }
}
