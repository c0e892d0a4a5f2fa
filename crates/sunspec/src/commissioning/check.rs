//! Reads each piece of equipment without writing to it, and shows what the gateway makes of it.

use crate::channels::{ModelMapping, create_decoder};
use crate::commissioning::discovery::discover_equipment;
use crate::commissioning::identities::find_identity_errors;
use crate::commissioning::load_test::{Client, list_clients, measure_polls};
use crate::commissioning::trial::ControllerTrial;
use crate::configuration::{EquipmentGroup, GRID_MODELS};
use crate::connection::Connection;
use crate::controls::{Controls, decode_local_control};
use crate::function_writer::FunctionWriter;
use crate::points::{POINTS, get_point};
use crate::records::{COMMISSION_COMMAND, EquipmentFile, EquipmentRecord, format_loop_name};
use anyhow::{Context, Result, ensure};
use quorumloop_configuration::Configuration;
use quorumloop_controller::Program;
use quorumloop_gateway::ChannelLimits;
use quorumloop_wire::LoopId;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

/// The simulated time for which the controller runs on the readings. The reference inverter's longest trip takes
/// 300 s.
const TRIAL_DURATION: Duration = Duration::from_secs(310);

/// What `check-sunspec` does beside its checks.
pub struct CheckOptions {
    /// Also lists each implemented point.
    pub lists_points: bool,
    /// Commissioning follows, so a difference from the file is no error.
    pub is_commissioning: bool,
    /// The user confirms that equipment which model 1 does not identify is the right one.
    pub accepts_unknown_identity: bool,
}

/// A loop whose equipment has passed the check.
#[derive(Clone)]
pub struct CheckedLoop {
    pub(crate) name: String,
    /// Those of its site.
    pub(crate) groups: Vec<Arc<EquipmentGroup>>,
    pub(crate) loop_index: usize,
    /// One for each of `groups`.
    pub(crate) records: Vec<EquipmentRecord>,
    /// It has run on the readings of the check.
    pub(crate) trial: ControllerTrial,
}

struct Checker<'a> {
    configuration: &'a Configuration,
    program: &'a Program,
    file: &'a mut EquipmentFile,
    options: &'a CheckOptions,
    /// For each loop of the current sites, the text of each table and then that of the whole loop, with the loop's name.
    sections: Vec<(String, String)>,
    /// The loop of each error.
    failed_loops: Vec<String>,
    /// Those of the current sites, which share addresses.
    clients: Vec<Client>,
}

/// Opens the connections that the nodes keep open to one piece of equipment. `held` has those that are checked so far,
/// and takes `added` if they work. Equipment at its limit refuses the newest or closes the oldest.
async fn check_connection_count(held: &mut Vec<Client>, mut added: Vec<Client>) -> Result<String> {
    let address = added[0].connection.transport.endpoint.address.clone();
    let mut others =
        Vec::from_iter(held.iter_mut().filter(|other| other.connection.transport.endpoint.address == address));
    let count = others.len() + added.len();
    let result = async {
        for client in &mut added {
            client.connection.open_connection().await?;
        }
        others.drain(..).chain(&mut added).next().expect("a client is added").connection.verify_identity().await
    };
    result.await.with_context(|| {
        format!("the equipment must accept {count} connections at once; if the nodes run, stop them for this check")
    })?;
    held.extend(added);
    Ok(format!("{count} at once"))
}

async fn check_control(connection: &mut Connection) -> Result<String> {
    let record = connection.record.clone();
    for point in &record.local_control {
        let is_local = decode_local_control(point, &connection.read_model(point.model_id).await?)?;
        ensure!(
            !is_local,
            "{point} is 1 (local), so the gateway would write nothing; if it is always 1, see local_control"
        );
    }
    let points = record.local_control.iter().map(|point| format!("{point} shows remote control"));
    let texts = Vec::from_iter(points.chain(record.heartbeats.iter().map(|point| format!("{point} gets a heartbeat"))));
    Ok(if texts.is_empty() { "no point shows local control".into() } else { texts.join(", ") })
}

/// Checks what can be checked without a write, and describes the point.
async fn check_function(
    group: &EquipmentGroup,
    writer: &FunctionWriter,
    connection: &mut Connection,
) -> Result<String> {
    let (function, model) = (&writer.function, connection.read_model(704).await?);
    function.check_scale_factor(writer.scale_factor)?;
    writer.decode_read_back(&model)?;
    for (point, _) in writer.list_settings()?.concat() {
        point.decode_value(&model)?;
    }
    let (point, unit) = (function.point, &function.point.unit);
    let mut text = format!("{point} in steps of {} {unit}", 10_f64.powi(writer.scale_factor));
    let Some(measurement) = function.measurement else {
        return Ok(text + if writer.revert_timeout_s.is_some() { "" } else { ", without a revert timer" });
    };
    measurement.decode_value(&connection.read_model(701).await?)?;
    for (model_id, name) in GRID_MODELS {
        if name == measurement.name
            && !group.grid_model_ids.contains(&model_id)
            && connection.record.find_model(model_id).is_ok()
        {
            ensure!(
                get_point(model_id, "Ena").decode_integer(&connection.read_model(model_id).await?) != Some(1),
                "{model_id}.Ena is 1, so the equipment's own response to the grid adds to the controller's: disable one of \
                 them, and to keep the equipment's, add {model_id} to the table's list grid_models"
            );
        }
    }
    function.check_rating(connection.record.find_function(function)?.rating)?;
    if measurement.name == "W" && get_point(704, "WRmp").decode_integer(&model).is_none_or(|rate| rate == 0) {
        text += "; warning: 704.WRmp sets no ramp rate, so the end of a silent clamp can be a step";
    }
    Ok(text)
}

impl Checker<'_> {
    fn write_section_row(&mut self, section_index: usize, name: &str, result: Result<String>) {
        let (loop_name, section) = &mut self.sections[section_index];
        self.failed_loops.extend(result.is_err().then(|| loop_name.clone()));
        let text = result.unwrap_or_else(|error| format!("error: {error:#}"));
        *section += &format!("  {name:32} {}\n", text.trim_end());
    }

    fn write_row(&mut self, name: &str, result: Result<String>) {
        self.write_section_row(self.sections.len() - 1, name, result);
    }

    async fn check_mappings(
        &mut self,
        group: &EquipmentGroup,
        limits: &ChannelLimits,
        connection: &mut Connection,
        trial: &mut ControllerTrial,
    ) -> Result<()> {
        let description = self.program.get_description();
        let mut models = BTreeMap::new();
        for model_id in group.list_mapped_models() {
            models.insert(model_id, connection.read_model(model_id).await);
        }
        let find_model = |model_id| models[&model_id].as_deref().map_err(|error| anyhow::anyhow!("{error:#}"));
        let readable_models = models.iter().filter_map(|(&id, model)| Some((id, model.as_ref().ok()?.clone())));
        trial.store_readings(group, readable_models.collect(), self.options.is_commissioning);
        for mapping in &group.channels {
            let unit = &description.channels[mapping.channel_index].unit;
            let note = if mapping.list_model_ids().next().is_none() { " (constant)" } else { "" };
            let result = mapping.decode_value(create_decoder(find_model)).and_then(|value| {
                limits.check_plausibility(mapping.channel_index, value).map(|()| format!("{value} {unit}{note}"))
            });
            self.write_row(&mapping.name, result);
        }
        let controls = Controls::new(group, &connection.record)?;
        let format_name = |index: usize| format!("setpoint {}", description.setpoints[index].name);
        for writer in &controls.functions {
            self.write_row(
                &format_name(writer.function.setpoint_index),
                check_function(group, writer, connection).await,
            );
        }
        for switch in &controls.switches {
            let result = find_model(switch.point.model_id).and_then(|model| switch.point.decode_value(model));
            self.write_row(
                &format_name(switch.setpoint_index),
                result.map(|value| format!("{} is {value}", switch.point)),
            );
        }
        Ok(())
    }

    async fn list_points(&mut self, connection: &mut Connection) {
        for points in POINTS.chunk_by(|first, second| first.model_id == second.model_id) {
            let Ok(model) = connection.read_model(points[0].model_id).await else { continue };
            for (point, value) in points.iter().filter_map(|point| Some((point, point.decode_value(&model).ok()?))) {
                self.write_row(&point.to_string(), Ok(format!("{} {}", value as f32, point.unit)));
            }
        }
    }

    /// Fails if the nodes would refuse the equipment that was `found`, although the loop has been commissioned.
    fn compare_record(&self, group: &EquipmentGroup, loop_index: usize, found: &EquipmentRecord) -> Result<String> {
        if !self.file.records.contains_key(&found.loop_name) {
            return Ok(format!("not yet: run {COMMISSION_COMMAND}"));
        }
        let record = self.file.find_record(group, loop_index)?;
        ensure!(
            record.identity == found.identity,
            "expected {}: correct the address, or run {COMMISSION_COMMAND}",
            record.identity
        );
        let list_scale_factors = |record: &EquipmentRecord| {
            Vec::from_iter(
                group
                    .list_functions()
                    .map(|function| record.find_function(function).ok().map(|found| found.scale_factor)),
            )
        };
        let is_unchanged = (&record.models, &record.local_control, list_scale_factors(record))
            == (&found.models, &found.local_control, list_scale_factors(found));
        ensure!(
            is_unchanged,
            "the models, their scale factors or local control have changed: run {COMMISSION_COMMAND}"
        );
        ensure!(
            record.has_battery_heartbeat != Some(true)
                || found.has_battery_heartbeat == Some(true)
                || group.heartbeat_timeout.is_none(),
            "802.Hb is no longer implemented, so the battery's readings are invalid"
        );
        let has_rating = |record: &EquipmentRecord| record.functions.iter().any(|function| function.rating > Some(0.0));
        let lacks_heartbeat = record.has_battery_heartbeat != Some(true) && found.has_battery_heartbeat == Some(true);
        if lacks_heartbeat || has_rating(found) && !has_rating(record) {
            return Ok(format!("yes, but without its rating or 802.Hb: run {COMMISSION_COMMAND} to record them"));
        }
        Ok("yes".into())
    }

    /// `groups` are those of one site. The result has the records of the equipment that has responded.
    async fn check_loop(&mut self, groups: &[Arc<EquipmentGroup>], loop_index: usize) -> Result<CheckedLoop> {
        let (site, description, name) =
            (&groups[0].site, self.program.get_description(), format_loop_name(&groups[0], loop_index));
        let (mut trial, mut records) = (ControllerTrial::new(self.configuration, site.loops[loop_index]), Vec::new());
        let limits = ChannelLimits::new(self.configuration, site.loops[loop_index]);
        let has_setpoints = groups.iter().any(|group| !group.setpoints.is_empty());
        let has_switch = groups.iter().any(|group| group.list_switches().next().is_some());
        for group in groups {
            let title = format!("{}/{} at {}\n", site.name, site.loop_names[loop_index], group.endpoints[loop_index]);
            self.sections.push((name.clone(), title));
            let mut connection = match discover_equipment(group, loop_index).await {
                Ok(connection) => connection,
                Err(error) => {
                    self.write_row("equipment", Err(error));
                    continue;
                }
            };
            let record = EquipmentRecord::clone(&connection.record);
            self.file.remove_identity_padding(&record);
            self.write_row(
                "equipment",
                Ok(format!("{}, up to {} registers per read", record.identity, record.read_count_max)),
            );
            if !self.options.is_commissioning {
                self.write_row("commissioned", self.compare_record(group, loop_index, &record));
            }
            self.check_mappings(group, &limits, &mut connection, &mut trial).await?;
            if self.options.lists_points {
                self.list_points(&mut connection).await;
            }
            if has_setpoints {
                self.write_row("control", check_control(&mut connection).await);
            }
            let status_model_ids =
                if has_setpoints { record.list_status_models(group, has_switch) } else { BTreeSet::new() };
            let mut clients =
                list_clients(group, description, &limits, &connection, status_model_ids, self.sections.len() - 1);
            records.push(record);
            let Some(first_client) = clients.first_mut() else { continue };
            first_client.connection = connection;
            let result = check_connection_count(&mut self.clients, clients).await;
            self.write_row("connections", result);
        }
        self.sections.push((name.clone(), String::new()));
        if trial.has_readings() {
            self.write_row("controller", trial.run_steps(TRIAL_DURATION).map(|()| "accepts these readings".into()));
        }
        Ok(CheckedLoop { name, groups: groups.into(), loop_index, records, trial })
    }
}

/// Writes each mapped channel and setpoint of the `selected_loops` to `output`. Returns the number of errors, and the
/// loops that have none.
pub fn check_equipment(
    groups: Vec<EquipmentGroup>,
    selected_loops: &BTreeSet<LoopId>,
    configuration: &Configuration,
    file: &mut EquipmentFile,
    options: &CheckOptions,
    output: &mut dyn Write,
) -> Result<(usize, Vec<CheckedLoop>)> {
    let is_selected = |group: &EquipmentGroup| group.site.loops.iter().any(|loop_id| selected_loops.contains(loop_id));
    let (groups, cluster) =
        (Vec::from_iter(groups.into_iter().filter(is_selected).map(Arc::new)), &configuration.cluster);
    ensure!(!groups.is_empty(), "{} has no [[site.sunspec]] table for these loops", configuration.path.display());
    let (sections, failed_loops, clients) = Default::default();
    let (mut checker, mut loops) = (
        Checker { configuration, program: &cluster.program, file, options, sections, failed_loops, clients },
        Vec::new(),
    );
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut remaining_groups = &groups[..];
        for groups in groups.chunk_by(|first, second| first.site.name == second.site.name) {
            for (loop_index, _) in groups[0].site.loops.iter().enumerate().filter(|(_, id)| selected_loops.contains(id))
            {
                loops.push(checker.check_loop(groups, loop_index).await?);
            }
            remaining_groups = &remaining_groups[groups.len()..];
            let mut endpoints = remaining_groups.iter().flat_map(|group| &group.endpoints);
            if endpoints.any(|endpoint| {
                checker.clients.iter().any(|client| client.connection.transport.endpoint.address == endpoint.address)
            }) {
                continue;
            }
            for (section_index, name, result) in measure_polls(std::mem::take(&mut checker.clients)).await {
                checker.write_section_row(section_index, name, result);
            }
            checker.sections.drain(..).try_for_each(|(_, section)| output.write_all(section.as_bytes()))?;
        }
        anyhow::Ok(())
    })?;
    let records = loops.iter_mut().flat_map(|checked| &mut checked.records).collect();
    for (name, error) in find_identity_errors(records, checker.file, options.accepts_unknown_identity) {
        writeln!(output, "{name}: error: {error}")?;
        checker.failed_loops.push(name);
    }
    let failed_loops = BTreeSet::from_iter(&checker.failed_loops);
    loops.retain(|checked| !failed_loops.contains(&checked.name));
    Ok((checker.failed_loops.len(), loops))
}
