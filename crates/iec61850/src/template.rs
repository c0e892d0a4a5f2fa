//! The tables that `quorumloop init --iec61850` adds to each site.

use crate::configuration::convert_name;
use crate::tables::Publisher;
use anyhow::{Result, ensure};
use iec61850_rs::MacAddr;
use quorumloop_configuration::{Configuration, Site};
use quorumloop_controller::ParameterValues;
use quorumloop_inverter::site::NOMINAL_PHASE_VOLTAGE_V;
use quorumloop_inverter::site::channel::{BATTERY_ALARMS, COUNT, FREQUENCY};
use std::fmt::Write;

const FIRST_OUTPUT_APP_ID: u32 = 0x1000;
/// Two APPIDs each, up to 0x3fff.
const LOOP_COUNT_MAX: usize = 0x1800;
/// IEC 61850-8-1 recommends this many multicast addresses for GOOSE.
const DESTINATION_COUNT: u32 = 512;
const SAMPLES_PER_CYCLE: f64 = 80.0;

/// Returns one line per loop, for the streams of `examples/iec61850/equipment.py`.
fn format_publishers(site: &Site, kind: u8, app_id: u16, format_id: impl Fn(u32) -> String) -> String {
    String::from_iter(site.loop_names.iter().zip(&site.loops).map(|(name, &loop_id)| {
        let [.., high, low] = loop_id.to_be_bytes();
        let publisher =
            Publisher { source: MacAddr([2, 0, 0, kind, high, low]), app_id, id: format_id(loop_id), conf_rev: 1 };
        format!("{name:?} = {publisher}\n")
    }))
}

fn format_site_tables(configuration: &Configuration, site: &Site, interface: &str, voltage_v: f64) -> Result<String> {
    let nodes = configuration.nodes.iter().filter(|node| site.get_actuators().any(|id| id == node.id));
    let ied_names = Vec::from_iter(nodes.map(|node| convert_name(&format!("{}_{}", site.name, node.name))));
    let mut text = format!(
        "\n# IEC 61850 on the sensor and actuator hosts.\n[site.iec61850]\ninterface = {}\n\n\
         # The setpoints as GOOSE, with a name and an APPID for each actuator node.\n\
         [site.iec61850.output]\nied_names = {ied_names:?}\n\n[site.iec61850.output.loops]\n",
        toml::Value::from(interface)
    );
    for (name, &loop_id) in site.loop_names.iter().zip(&site.loops) {
        let [.., high, low] = (loop_id % DESTINATION_COUNT).to_be_bytes();
        let app_ids =
            (FIRST_OUTPUT_APP_ID + 2 * loop_id..).take(ied_names.len()).map(|app_id| format!("{app_id:#06x}"));
        let (destination, app_ids) = (MacAddr([0x01, 0x0c, 0xcd, 0x01, high, low]), Vec::from_iter(app_ids).join(", "));
        writeln!(text, "{name:?} = {{ destination = \"{destination}\", app_ids = [{app_ids}] }}")?;
    }
    let program = &configuration.cluster.program;
    let channels = &program.get_description().channels;
    if channels.len() != COUNT || channels[BATTERY_ALARMS].name != "battery_alarms" {
        return Ok(text + "\n# Add [[site.iec61850.goose]] and [[site.iec61850.sampled_values]] for the channels.\n");
    }
    let nominal_frequency_hz = f64::from(program.get_typical_readings()[FREQUENCY]);
    write!(
        text,
        include_str!("inverter.toml"),
        samples_per_second = SAMPLES_PER_CYCLE * nominal_frequency_hz,
        nominal_frequency_hz = nominal_frequency_hz,
        nominal_phase_voltage_v = voltage_v,
        merging_units = format_publishers(site, 1, 0x4000, |loop_id| format!("Meter{loop_id}MU0101")),
        inverters = format_publishers(site, 2, 1, |loop_id| format!("Inverter{loop_id}CTRL/LLN0$GO$Status")),
        batteries = format_publishers(site, 3, 2, |loop_id| format!("Battery{loop_id}CTRL/LLN0$GO$Status")),
    )?;
    Ok(text)
}

/// Returns the text of a new `configuration` with the tables. Only the reference inverter gets those of its channels.
pub fn add_tables(configuration: &Configuration, parameters: &ParameterValues, interface: &str) -> Result<String> {
    let voltage_v = parameters.get("nominal_phase_voltage_v").copied().unwrap_or(NOMINAL_PHASE_VOLTAGE_V);
    let loop_count: usize = configuration.sites.iter().map(|site| site.loops.len()).sum();
    ensure!(loop_count <= LOOP_COUNT_MAX, "{loop_count} loops need more APPIDs than GOOSE has");
    let mut parts = configuration.text.split("\n[[site]]\n");
    let mut text = String::from(parts.next().unwrap_or_default());
    for (part, site) in parts.zip(&configuration.sites) {
        write!(text, "\n[[site]]\n{part}{}", format_site_tables(configuration, site, interface, voltage_v)?)?;
    }
    Ok(text)
}
