//! The gateway's file. It declares every address by name, so that no change of the loops or the controller moves a point.

use crate::alarms::Alarm;
use crate::asdu::{BROADCAST_ADDRESS, OBJECT_ADDRESS_MAX};
use crate::link::LinkParameters;
use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::tz::TimeZone;
use quorumloop_client::times::parse_time_zone;
use quorumloop_configuration::Configuration;
use quorumloop_controller::Program;
use quorumloop_files::toml_file::{check_range, parse_toml, read_text};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::time::Duration;

pub const DEFAULT_COMMAND_DURATION_S: u32 = 60;
const CONTROL_CENTRE_COUNT_MAX: usize = 16;
const POINT_COUNT_MAX: usize = 100_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SettingsFile {
    common_address: u16,
    command_duration_s: Option<u32>,
    time_zone: Option<String>,
    interrogation_time_tags: Option<bool>,
    #[serde(default)]
    link: LinkParameters,
    control_centre: Vec<ControlCentreSettings>,
    loops: BTreeMap<String, u32>,
    #[serde(default)]
    setpoints: BTreeMap<String, SetpointEntry>,
    #[serde(default)]
    commands: CommandTable,
    #[serde(default)]
    measurements: BTreeMap<String, MeasurementEntry>,
    #[serde(default)]
    alarms: BTreeMap<String, OffsetEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OffsetEntry {
    offset: u32,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct CommandTable {
    trip: Option<OffsetEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SetpointEntry {
    /// Without one, the field has no point.
    offset: Option<u32>,
    default: toml::Value,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MeasurementEntry {
    offset: u32,
    #[serde(default)]
    deadband: f32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ControlCentreSettings {
    pub name: String,
    /// The gateway's own addresses.
    pub listen: Vec<SocketAddr>,
    /// The control centre's.
    pub addresses: Vec<IpAddr>,
    pub may_command: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SignalKind {
    Setpoint,
    Trip,
    Measurement { deadband: f32 },
    Alarm(Alarm),
}

/// A point that every loop has.
pub struct Signal {
    pub name: String,
    pub offset: u32,
    pub kind: SignalKind,
}

pub struct LoopSettings {
    pub name: String,
    pub base_address: u32,
}

/// A point's index is its loop's index times the number of signals, plus its signal's index.
pub struct Settings {
    pub(crate) common_address: u16,
    pub(crate) command_duration: Duration,
    pub(crate) time_zone: TimeZone,
    pub(crate) has_interrogation_time_tags: bool,
    pub(crate) link: LinkParameters,
    pub(crate) control_centres: Vec<ControlCentreSettings>,
    pub(crate) loops: Vec<LoopSettings>,
    pub(crate) signals: Vec<Signal>,
    /// By command field: its value while no command is in force.
    pub(crate) default_values: BTreeMap<String, f32>,
    /// By address.
    pub(crate) point_indexes: BTreeMap<u32, usize>,
}

impl ControlCentreSettings {
    /// `listen` is the address of the listening socket.
    pub fn accepts_peer(&self, listen: SocketAddr, peer: IpAddr) -> bool {
        self.listen.contains(&listen) && self.addresses.iter().any(|it| it.to_canonical() == peer.to_canonical())
    }

    fn check_table(&self, earlier_tables: &[Self]) -> Result<()> {
        ensure!(!self.listen.is_empty(), "listen is empty");
        ensure!(self.listen.iter().all(|address| address.port() != 0), "listen has the port 0");
        ensure!(!self.addresses.is_empty(), "addresses is empty");
        ensure!(!self.addresses.iter().any(IpAddr::is_unspecified), "addresses has a wildcard, expected single hosts");
        for other in earlier_tables {
            let is_shared = |&listen: &SocketAddr| self.addresses.iter().any(|&it| other.accepts_peer(listen, it));
            ensure!(other.name != self.name, "two tables have this name");
            ensure!(
                !self.listen.iter().any(is_shared),
                "it shares one of its addresses and one of listen with {:?}; give it another port",
                other.name
            );
        }
        Ok(())
    }
}

fn check_name<'a>(name: &str, known_names: impl IntoIterator<Item = &'a str>) -> Result<()> {
    let known_names = Vec::from_iter(known_names);
    ensure!(known_names.contains(&name), "{name:?} is unknown, expected one of: {}", known_names.join(", "));
    Ok(())
}

impl SettingsFile {
    fn check_numbers(&self) -> Result<()> {
        let LinkParameters { k, w, t1_s, t2_s, t3_s } = self.link;
        check_range("common_address", self.common_address, 1..=BROADCAST_ADDRESS - 1)?;
        check_range("command_duration_s", self.command_duration_s.unwrap_or(DEFAULT_COMMAND_DURATION_S), 5..=86_400)?;
        check_range("link.k", k, 1..=32_767)?;
        check_range("link.w", w, 1..=32_767)?;
        check_range("link.t1_s", t1_s, 2..=255)?;
        check_range("link.t2_s", t2_s, 1..=t1_s - 1)?;
        check_range("link.t3_s", t3_s, 1..=172_800)?;
        check_range("the number of [[control_centre]] tables", self.control_centre.len(), 1..=CONTROL_CENTRE_COUNT_MAX)
    }

    fn list_signals(&self) -> Result<Vec<Signal>> {
        let mut signals = Vec::new();
        let mut add_signal = |name: &str, offset, kind| signals.push(Signal { name: name.into(), offset, kind });
        for (name, entry) in &self.setpoints {
            entry.offset.into_iter().for_each(|offset| add_signal(name, offset, SignalKind::Setpoint));
        }
        self.commands.trip.iter().for_each(|entry| add_signal("trip", entry.offset, SignalKind::Trip));
        for (name, &MeasurementEntry { offset, deadband }) in &self.measurements {
            ensure!(deadband >= 0.0, "[measurements] {name}: deadband is {deadband}, expected at least 0");
            add_signal(name, offset, SignalKind::Measurement { deadband });
        }
        for (name, entry) in &self.alarms {
            check_name(name, Alarm::list_alarms().map(Alarm::get_name)).context("[alarms]")?;
            let alarm = Alarm::list_alarms().find(|alarm| alarm.get_name() == name).expect("the name is known");
            add_signal(name, entry.offset, SignalKind::Alarm(alarm));
        }
        signals.sort_by_key(|signal| signal.offset);
        Ok(signals)
    }
}

impl SetpointEntry {
    fn parse_default(&self, name: &str, program: &Program) -> Result<f32> {
        let text = self.default.as_str().map_or_else(|| self.default.to_string(), String::from);
        program.get_value_names().parse_value(name, &text).map_err(|error| anyhow!("[setpoints] {name}: {error}"))
    }
}

impl Settings {
    pub fn read_file(path: &Path, configuration: &Configuration) -> Result<Self> {
        let hint = "`quorumloop iec104 --example` prints one";
        let text = read_text(path).with_context(|| format!("cannot read {}; {hint}", path.display()))?;
        let check_settings = |settings: Self| settings.check_names(configuration).map(|()| settings);
        let parse_default =
            |name: &str, entry: &SetpointEntry| entry.parse_default(name, &configuration.cluster.program);
        Self::parse_text(&text, parse_default).and_then(check_settings).with_context(|| path.display().to_string())
    }

    /// As [`Self::read_file`], without a controller. Every default is 0.
    pub(crate) fn parse_without_controller(text: &str) -> Result<Self> {
        Self::parse_text(text, |_, _| Ok(0.0))
    }

    fn parse_text(text: &str, parse_default: impl Fn(&str, &SetpointEntry) -> Result<f32>) -> Result<Self> {
        let file: SettingsFile = parse_toml(text).map_err(anyhow::Error::msg)?;
        file.check_numbers()?;
        for (index, table) in file.control_centre.iter().enumerate() {
            let result = table.check_table(&file.control_centre[..index]);
            result.with_context(|| format!("[[control_centre]] {:?}", table.name))?;
        }
        let signals = file.list_signals()?;
        check_range("the number of points", signals.len() * file.loops.len(), 1..=POINT_COUNT_MAX)?;
        let defaults = file.setpoints.iter().map(|(name, entry)| Ok((name.clone(), parse_default(name, entry)?)));
        let mut settings = Self {
            common_address: file.common_address,
            command_duration: Duration::from_secs(file.command_duration_s.unwrap_or(DEFAULT_COMMAND_DURATION_S).into()),
            time_zone: file.time_zone.as_deref().map_or(Ok(TimeZone::UTC), parse_time_zone).context("time_zone")?,
            has_interrogation_time_tags: file.interrogation_time_tags.unwrap_or(true),
            link: file.link,
            control_centres: file.control_centre,
            loops: file.loops.into_iter().map(|(name, base_address)| LoopSettings { name, base_address }).collect(),
            signals,
            default_values: defaults.collect::<Result<_>>()?,
            point_indexes: BTreeMap::new(),
        };
        for point_index in 0..settings.count_points() {
            let (address, name) = (settings.get_address(point_index), settings.describe_point(point_index));
            check_range(&format!("the address of {name}"), address, 1..=OBJECT_ADDRESS_MAX)?;
            if let Some(other_index) = settings.point_indexes.insert(address, point_index) {
                bail!("{} and {name} have the same address, {address}", settings.describe_point(other_index));
            }
        }
        Ok(settings)
    }

    /// Fails unless `configuration` has every loop and signal.
    fn check_names(&self, configuration: &Configuration) -> Result<()> {
        let (program, mut loop_ids) = (&configuration.cluster.program, BTreeSet::new());
        for LoopSettings { name, .. } in &self.loops {
            let loop_id = configuration.find_loop(name).context("[loops]")?;
            let full_name = configuration.get_loop_name(loop_id).to_string();
            ensure!(*name == full_name && loop_ids.insert(loop_id), "[loops] has {name:?}, expected {full_name:?}");
        }
        let fields = &program.get_description().command_fields;
        for name in self.default_values.keys() {
            check_name(name, fields.iter().map(|field| &*field.name)).context("[setpoints]")?;
        }
        let missing_field = fields.iter().find(|field| !self.default_values.contains_key(&field.name));
        if let Some(field) = missing_field.filter(|_| !self.default_values.is_empty()) {
            bail!("[setpoints] lacks {}; every command field needs a default", field.name);
        }
        let columns = Vec::from_iter(program.list_columns().into_iter().map(|it| program.describe_column(it).0));
        for signal in self.signals.iter().filter(|signal| matches!(signal.kind, SignalKind::Measurement { .. })) {
            check_name(&signal.name, columns.iter().map(String::as_str)).context("[measurements]")?;
        }
        Ok(())
    }

    pub(crate) fn count_points(&self) -> usize {
        self.loops.len() * self.signals.len()
    }

    pub(crate) fn get_point_index(&self, loop_index: usize, signal_index: usize) -> usize {
        loop_index * self.signals.len() + signal_index
    }

    pub(crate) fn get_loop_index(&self, point_index: usize) -> usize {
        point_index / self.signals.len()
    }

    pub(crate) fn get_signal(&self, point_index: usize) -> &Signal {
        &self.signals[point_index % self.signals.len()]
    }

    pub(crate) fn get_address(&self, point_index: usize) -> u32 {
        self.loops[self.get_loop_index(point_index)].base_address.saturating_add(self.get_signal(point_index).offset)
    }

    pub(crate) fn describe_point(&self, point_index: usize) -> String {
        format!("{} {}", self.loops[self.get_loop_index(point_index)].name, self.get_signal(point_index).name)
    }

    pub(crate) fn is_measurement(&self, point_index: usize) -> bool {
        matches!(self.get_signal(point_index).kind, SignalKind::Measurement { .. })
    }

    pub(crate) fn is_alarm(&self, point_index: usize) -> bool {
        matches!(self.get_signal(point_index).kind, SignalKind::Alarm(_))
    }
}
