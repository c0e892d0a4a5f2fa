//! Reads each piece of equipment without writing to it, and shows what the gateway makes of it.

use crate::configuration::{EquipmentGroup, check_resolved_writers};
use crate::connection::{Connection, Endpoint, Identity};
use crate::load_test::{Client, list_clients, measure_polls};
use crate::points::POINTS;
use crate::writer::decode_local_control;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_configuration::Configuration;
use quorumloop_controller::{Program, StepContext};
use quorumloop_wire::{LoopId, encode_floats};
use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::io::Write;

/// The simulated time for which the controller runs on the readings. The reference inverter's longest trip takes
/// 300 s.
const TRIAL_DURATION_NS: i64 = 310_000_000_000;

struct Checker<'a> {
    program: &'a Program,
    /// For each loop of the current sites, the text of each table and then that of the whole loop.
    sections: Vec<String>,
    error_count: usize,
    /// Those of the current sites, which share addresses.
    clients: Vec<Client>,
    /// By the identity of a piece of equipment, its unit id and a point: where a setpoint is written to it.
    writers: BTreeMap<(Identity, u8, String), Endpoint>,
}

/// Opens the connections that the nodes keep open to one piece of equipment. `held` has those that are checked so far,
/// and takes `added` if they work. Equipment at its limit refuses the newest or closes the oldest.
async fn check_connection_count(held: &mut Vec<Client>, mut added: Vec<Client>) -> Result<String> {
    let address = added[0].connection.endpoint.address.clone();
    let mut others: Vec<_> = held.iter_mut().filter(|other| other.connection.endpoint.address == address).collect();
    let count = others.len() + added.len();
    let result = async {
        for client in &mut added {
            client.connection.open_connection().await?;
        }
        others.drain(..).chain(&mut added).next().expect("a client is added").connection.find_first_model().await
    };
    result.await.with_context(|| {
        format!("the equipment must accept {count} connections at once; if the nodes run, stop them for this check")
    })?;
    held.extend(added);
    Ok(format!("{count} at once"))
}

async fn check_control(connection: &mut Connection) -> Result<()> {
    let Some(model) = connection.read_optional_model(802).await? else { return Ok(()) };
    ensure!(!decode_local_control(model, false)?, "802.LocRemCtl is 1 (local)");
    Ok(())
}

/// Steps the controller on constant `readings`, without a command. It must report no critical condition.
fn check_controller(program: &Program, loop_id: LoopId, period_ns: i64, mut readings: Vec<f32>) -> Result<String> {
    let (description, mut state) = (program.get_description(), vec![0; program.get_state_size()]);
    let (mut setpoints, mut frames) = (program.get_default_setpoints(), vec![Vec::new(); description.sources.len()]);
    program.write_initial_state(loop_id, &mut state);
    for period in 1..=TRIAL_DURATION_NS / period_ns + 1 {
        for (reading, channel) in readings.iter_mut().zip(&description.channels) {
            *reading = channel.feedback_setpoint.map_or(*reading, |index| setpoints[index]);
        }
        for (frame, source) in frames.iter_mut().zip(&description.sources) {
            frame.clear();
            source.channel_indexes.iter().for_each(|&index| encode_floats(&[readings[index]], frame));
        }
        let context =
            StepContext { loop_id, period, previous_period: period - 1, period_ns, is_state_lost: period == 1 };
        let frames: Vec<_> = frames.iter().map(Vec::as_slice).collect();
        program.execute_step(&context, &frames, &mut state, &mut setpoints)?;
    }
    let conditions = program.get_conditions();
    let critical = conditions.list_conditions(conditions.read_mask(&state)).filter(|condition| condition.is_critical);
    let texts: Vec<_> = critical.map(ToString::to_string).collect();
    ensure!(texts.is_empty(), "on these readings it reports {}", texts.join("; "));
    Ok("accepts these readings".into())
}

impl Checker<'_> {
    fn format_row(&mut self, name: &str, result: Result<String>) -> String {
        self.error_count += usize::from(result.is_err());
        let text = result.unwrap_or_else(|error| format!("error: {error:#}"));
        format!("  {name:32} {}\n", text.trim_end())
    }

    fn write_row(&mut self, name: &str, result: Result<String>) -> Result<()> {
        let row = self.format_row(name, result);
        Ok(self.sections.last_mut().expect("a section has begun").write_str(&row)?)
    }

    async fn check_mappings(
        &mut self,
        group: &EquipmentGroup,
        connection: &mut Connection,
        readings: &mut [f32],
    ) -> Result<()> {
        let description = self.program.get_description();
        let mut models = BTreeMap::new();
        for model_id in group.list_polled_models(|_| true) {
            models.insert(model_id, connection.read_model(model_id).await.map(<[u16]>::to_vec));
        }
        let find_model = |model_id| models[&model_id].as_deref().map_err(|error| anyhow::anyhow!("{error:#}"));
        for mapping in &group.channels {
            let unit = &description.channels[mapping.channel_index].unit;
            let note = if mapping.list_model_ids().next().is_none() { " (constant)" } else { "" };
            let result = mapping.decode_value(find_model).and_then(|value| {
                readings[mapping.channel_index] = value;
                mapping.check_plausibility(value).map(|()| format!("{value} {unit}{note}"))
            });
            self.write_row(&mapping.name, result)?;
        }
        for mapping in &group.setpoints {
            let name = format!("setpoint {}", description.setpoints[mapping.setpoint_index].name);
            self.write_row(&name, mapping.check_point(connection).await)?;
        }
        Ok(())
    }

    /// Fails if another address leads to the same equipment, and takes a setpoint for the same point.
    async fn check_identity(&mut self, group: &EquipmentGroup, connection: &mut Connection) -> Result<()> {
        let Some(identity) = connection.read_identity().await else { return Ok(()) };
        let (endpoint, evidence) =
            (&connection.endpoint, if identity.1.is_some() { "energy counters" } else { "1.SN" });
        for point in group.setpoints.iter().map(|mapping| mapping.get_exclusive_point()) {
            if let Some(other) =
                self.writers.insert((identity.clone(), endpoint.unit_id, point.to_string()), endpoint.clone())
            {
                bail!(
                    "{other} has the same {evidence}, so two loops or setpoints would write {point}: check addresses"
                );
            }
        }
        Ok(())
    }

    async fn list_points(&mut self, connection: &mut Connection) -> Result<()> {
        for point in POINTS.iter() {
            if let Ok(value) = connection.read_model(point.model_id).await.and_then(|model| point.decode_value(model)) {
                self.write_row(&point.to_string(), Ok(format!("{} {}", value as f32, point.unit)))?;
            }
        }
        Ok(())
    }

    /// `groups` are those of one site.
    async fn check_loop(
        &mut self,
        groups: &[EquipmentGroup],
        loop_index: usize,
        period_ns: i64,
        lists_points: bool,
    ) -> Result<()> {
        let (site, mut readings) = (&groups[0].site, vec![f32::NAN; self.program.get_description().channels.len()]);
        let (has_setpoints, mut control) = (groups.iter().any(|group| !group.setpoints.is_empty()), Ok(()));
        for group in groups {
            let mut connection = group.create_connection(loop_index);
            self.sections.push(format!("{}/{loop_index} at {}\n", site.name, connection.endpoint));
            if let Err(error) = connection.open_connection().await {
                self.write_row("connection", Err(error))?;
                continue;
            }
            self.check_mappings(group, &mut connection, &mut readings).await?;
            if let Err(error) = self.check_identity(group, &mut connection).await {
                self.write_row("serial number", Err(error))?;
            }
            if lists_points {
                self.list_points(&mut connection).await?;
            }
            let has_writer = has_setpoints && group.needs_writer();
            if has_writer {
                control = control.and(check_control(&mut connection).await);
            }
            let (description, section_index) = (self.program.get_description(), self.sections.len() - 1);
            let mut clients = list_clients(group, description, loop_index, has_writer, section_index);
            let Some(first_client) = clients.first_mut() else { continue };
            first_client.connection = connection;
            let result = check_connection_count(&mut self.clients, clients).await;
            self.write_row("connections", result)?;
        }
        self.sections.push(String::new());
        if readings.iter().any(|reading| !reading.is_nan()) {
            let loop_id = site.loops[loop_index];
            self.write_row("controller", check_controller(self.program, loop_id, period_ns, readings))?;
        }
        if let Err(error) = control {
            self.write_row("control", Err(error.context("the gateway would write nothing")))?;
        }
        Ok(())
    }
}

/// Writes each mapped channel and setpoint to `output`, and with `lists_points` also each implemented point. Returns
/// the number of errors.
pub fn check_equipment(
    groups: &[EquipmentGroup],
    configuration: &Configuration,
    lists_points: bool,
    output: &mut dyn Write,
) -> Result<usize> {
    check_resolved_writers(groups)?;
    let cluster = &configuration.cluster;
    let mut checker = Checker {
        program: &cluster.program,
        sections: Vec::new(),
        error_count: 0,
        clients: Vec::new(),
        writers: BTreeMap::new(),
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut remaining_groups = groups;
        for groups in groups.chunk_by(|first, second| first.site.name == second.site.name) {
            for loop_index in 0..groups[0].endpoints.len() {
                checker.check_loop(groups, loop_index, cluster.settings.timing.period_ns, lists_points).await?;
            }
            remaining_groups = &remaining_groups[groups.len()..];
            let mut endpoints = remaining_groups.iter().flat_map(|group| &group.endpoints);
            if endpoints.any(|endpoint| {
                checker.clients.iter().any(|client| client.connection.endpoint.address == endpoint.address)
            }) {
                continue;
            }
            for (section_index, name, result) in measure_polls(std::mem::take(&mut checker.clients)).await {
                let row = checker.format_row(name, result);
                checker.sections[section_index].push_str(&row);
            }
            checker.sections.drain(..).try_for_each(|section| output.write_all(section.as_bytes()))?;
        }
        Ok(checker.error_count)
    })
}
