//! Reads each piece of equipment without writing to it, and shows what the gateway makes of it.

use crate::configuration::EquipmentGroup;
use crate::connection::Connection;
use crate::points::POINTS;
use anyhow::{Result, ensure};
use quorumloop_controller::Description;
use std::io::Write;
use std::time::{Duration, Instant};

struct Checker<'a> {
    description: &'a Description,
    output: &'a mut dyn Write,
    error_count: usize,
}

fn check_poll_duration(duration: Duration, duration_max: Duration) -> Result<String> {
    let (text, max_ms) = (format!("{:.1} ms", duration.as_secs_f64() * 1e3), duration_max.as_millis());
    ensure!(duration <= duration_max, "{text}, but the controller's age limits allow {max_ms} ms: increase period_us");
    Ok(text)
}

impl Checker<'_> {
    fn write_row(&mut self, name: &str, result: Result<String>) -> Result<()> {
        self.error_count += usize::from(result.is_err());
        let text = result.unwrap_or_else(|error| format!("error: {error:#}"));
        Ok(writeln!(self.output, "  {name:32} {}", text.trim_end())?)
    }

    async fn check_mappings(&mut self, group: &EquipmentGroup, connection: &mut Connection) -> Result<()> {
        let Description { channels, setpoints, .. } = self.description;
        for mapping in &group.channels {
            let channel = &channels[mapping.channel_index];
            let note = if mapping.is_constant() { " (constant)" } else { "" };
            let result = mapping.read_value(connection).await.map(|value| format!("{value} {}{note}", channel.unit));
            self.write_row(&channel.name, result)?;
        }
        for mapping in &group.setpoints {
            let name = format!("setpoint {}", setpoints[mapping.setpoint_index].name);
            self.write_row(&name, mapping.check_point(connection).await)?;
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
}

/// Writes each mapped channel and setpoint to `output`, and with `lists_points` also each implemented point. Returns
/// the number of errors.
pub fn check_equipment(
    groups: &[EquipmentGroup],
    description: &Description,
    lists_points: bool,
    output: &mut dyn Write,
) -> Result<usize> {
    let mut checker = Checker { description, output, error_count: 0 };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        for (group, loop_index) in
            groups.iter().flat_map(|group| (0..group.endpoints.len()).map(move |index| (group, index)))
        {
            let mut connection = group.create_connection(loop_index);
            writeln!(checker.output, "{}/{loop_index} at {}", group.site.name, connection.endpoint)?;
            if let Err(error) = connection.start_cycle().await {
                checker.write_row("connection", Err(error))?;
                continue;
            }
            checker.check_mappings(group, &mut connection).await?;
            if lists_points {
                checker.list_points(&mut connection).await?;
            }
        }
        Ok(checker.error_count)
    })
}
