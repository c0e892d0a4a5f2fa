//! Reads each piece of equipment without writing to it, and shows what the gateway makes of it.

use crate::configuration::EquipmentGroup;
use crate::connection::{Connection, QUIET_TIMES};
use crate::points::POINTS;
use anyhow::{Context, Result, ensure};
use quorumloop_controller::{Program, StepContext};
use quorumloop_operations::Configuration;
use quorumloop_wire::{LoopId, encode_floats};
use std::io::Write;
use std::time::{Duration, Instant};

/// The simulated time for which the controller runs on the readings. The reference inverter's longest voltage trip
/// takes 21 s.
const TRIAL_DURATION_NS: i64 = 30_000_000_000;

struct Checker<'a> {
    program: &'a Program,
    output: &'a mut dyn Write,
    error_count: usize,
    /// Those of the current site.
    connections: Vec<Connection>,
}

fn check_poll_duration(duration: Duration, duration_max: Duration) -> Result<String> {
    let (text, max_ms) = (format!("{:.1} ms", duration.as_secs_f64() * 1e3), duration_max.as_millis());
    ensure!(duration <= duration_max, "{text}, but the controller's age limits allow {max_ms} ms: increase period_us");
    Ok(text)
}

/// Connects as the gateway does, with each of its quiet times, until the equipment responds.
async fn open_connection(connection: &mut Connection) -> Result<()> {
    let mut result = Ok(());
    for _ in QUIET_TIMES {
        connection.wait_for_retry().await;
        connection.start_cycle().await?;
        result = connection.find_first_model().await.map(|_| ());
        if result.is_ok() {
            break;
        }
    }
    result
}

/// The nodes keep one connection open for each table's channels and one for its setpoints, per loop. `held` has those
/// that are checked so far, and takes `added`. Equipment at its limit refuses the newest or closes the oldest.
async fn check_connection_count(held: &mut Vec<Connection>, added: Vec<Connection>) -> Result<String> {
    let address = added[0].endpoint.address.clone();
    held.extend(added);
    let mut connections: Vec<_> = held.iter_mut().filter(|other| other.endpoint.address == address).collect();
    let count = connections.len();
    let result = open_connection(connections[count - 1]).await.and(connections[0].find_first_model().await.map(|_| ()));
    result.map(|()| format!("{count} at once")).with_context(|| {
        format!("the equipment must accept {count} connections at once; if the nodes run, stop them for this check")
    })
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
    fn write_row(&mut self, name: &str, result: Result<String>) -> Result<()> {
        self.error_count += usize::from(result.is_err());
        let text = result.unwrap_or_else(|error| format!("error: {error:#}"));
        Ok(writeln!(self.output, "  {name:32} {}", text.trim_end())?)
    }

    async fn check_mappings(
        &mut self,
        group: &EquipmentGroup,
        connection: &mut Connection,
        readings: &mut [f32],
    ) -> Result<()> {
        let description = self.program.get_description();
        for mapping in &group.channels {
            let unit = &description.channels[mapping.channel_index].unit;
            let note = if mapping.list_model_ids().next().is_none() { " (constant)" } else { "" };
            let result = mapping.read_value(connection).await.and_then(|value| {
                readings[mapping.channel_index] = value;
                mapping.check_plausibility(value).map(|()| format!("{value} {unit}{note}"))
            });
            self.write_row(&mapping.name, result)?;
        }
        for mapping in &group.setpoints {
            let name = format!("setpoint {}", description.setpoints[mapping.setpoint_index].name);
            self.write_row(&name, mapping.check_point(connection).await)?;
        }
        if !group.setpoints.is_empty() && connection.is_in_local_control().await.unwrap_or(false) {
            self.write_row(
                "control",
                Err(anyhow::anyhow!("802.LocRemCtl is 1 (local), so the gateway would write nothing")),
            )?;
        }
        let started_at = Instant::now();
        let mut result = connection.start_cycle().await;
        for mapping in &group.channels {
            result = result.and(mapping.read_value(connection).await.map(|_| ()));
        }
        if result.is_ok() && !group.channels.is_empty() {
            self.write_row("one poll", check_poll_duration(started_at.elapsed(), group.poll_duration_max))?;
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
        for group in groups {
            let mut connection = group.create_connection(loop_index);
            writeln!(self.output, "{}/{loop_index} at {}", site.name, connection.endpoint)?;
            if let Err(error) = open_connection(&mut connection).await {
                self.write_row("connection", Err(error))?;
                continue;
            }
            self.check_mappings(group, &mut connection, &mut readings).await?;
            if lists_points {
                self.list_points(&mut connection).await?;
            }
            let has_two_users = !group.channels.is_empty() && !group.setpoints.is_empty();
            let added = [connection].into_iter().chain(has_two_users.then(|| group.create_connection(loop_index)));
            let result = check_connection_count(&mut self.connections, added.collect()).await;
            self.write_row("connections", result)?;
        }
        if readings.iter().any(|reading| !reading.is_nan()) {
            let loop_id = site.loops.start + loop_index as LoopId;
            self.write_row("controller", check_controller(self.program, loop_id, period_ns, readings))?;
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
    let cluster = &configuration.cluster;
    let mut checker = Checker { program: &cluster.program, output, error_count: 0, connections: Vec::new() };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        for groups in groups.chunk_by(|first, second| first.site.name == second.site.name) {
            checker.connections.clear();
            for loop_index in 0..groups[0].endpoints.len() {
                checker.check_loop(groups, loop_index, cluster.settings.timing.period_ns, lists_points).await?;
            }
        }
        Ok(checker.error_count)
    })
}
