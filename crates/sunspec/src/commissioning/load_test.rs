//! Times the polls for `check-sunspec` while all of a site's connections are busy, as they are when the nodes run.
//! Equipment behind one bridge shares its time, so sites with a common address are timed together.

use crate::configuration::EquipmentGroup;
use crate::connection::Connection;
use crate::heartbeat::{Heartbeat, HeartbeatPending};
use crate::transport::Transport;
use anyhow::{Result, ensure};
use quorumloop_controller::Description;
use quorumloop_gateway::ChannelLimits;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// The median of at least this many polls is reported.
const POLL_COUNT_MIN: usize = 5;

/// Stands in for one node's connection to one piece of equipment.
pub struct Client {
    pub connection: Connection,
    section_index: usize,
    model_ids: BTreeSet<u16>,
    /// Reads of model 1 stand in for these.
    write_count: usize,
    interval: Duration,
    /// `None` for the actuator node.
    poll_duration_max: Option<Duration>,
    revert_timeout_s: Option<u32>,
    heartbeat: Heartbeat,
}

/// Returns a client for each sensor node that uses `group`, and one for the actuator node if that reads
/// `status_model_ids`.
/// [`measure_polls`] returns `section_index` with their results.
pub fn list_clients(
    group: &EquipmentGroup,
    description: &Description,
    limits: &ChannelLimits,
    connection: &Connection,
    status_model_ids: BTreeSet<u16>,
    section_index: usize,
) -> Vec<Client> {
    let create_client = |model_ids, write_count, poll_duration_max| Client {
        connection: Connection::from_transport(
            Transport::new(connection.transport.endpoint.clone(), group.request_timeout),
            connection.record.clone(),
        ),
        section_index,
        model_ids,
        write_count,
        interval: group.interval,
        poll_duration_max,
        revert_timeout_s: group.revert_timeout_s.filter(|_| write_count > 1),
        heartbeat: Heartbeat::new(group, &connection.record),
    };
    let mut clients = Vec::new();
    for node_id in BTreeSet::from_iter(&group.site.sources) {
        let supplies = |channel_index| {
            let mut sources = description.sources.iter().zip(&group.site.sources);
            sources.any(|(source, id)| id == node_id && source.channel_indexes.contains(&channel_index))
        };
        if group.channels.iter().any(|mapping| supplies(mapping.channel_index)) {
            clients.push(create_client(
                group.list_polled_models(supplies),
                0,
                Some(group.compute_poll_duration_max(limits)),
            ));
        }
    }
    if !status_model_ids.is_empty() {
        // Each cycle also reads the identity.
        clients.push(create_client(status_model_ids, 1 + group.list_functions().count(), None));
    }
    clients
}

impl Client {
    /// Returns the duration of the requests, at the end of the interval.
    async fn run_cycle(&mut self) -> Result<Duration> {
        self.connection.start_cycle().await?;
        let started_at = Instant::now();
        for &model_id in &self.model_ids {
            if let (802, model) = (model_id, self.connection.read_model(model_id).await?) {
                self.heartbeat.record_response(&model);
            }
        }
        for _ in 0..self.write_count {
            self.connection.verify_identity().await?;
        }
        let duration = started_at.elapsed();
        sleep_until(started_at + self.interval.min(Duration::from_secs(1))).await;
        Ok(duration)
    }

    async fn measure_cycles(&mut self) -> Result<Duration> {
        let (mut durations, has_battery) = (Vec::new(), self.model_ids.contains(&802));
        while durations.len() < POLL_COUNT_MIN
            || has_battery && self.heartbeat.check_progress().is_err_and(|error| error.is::<HeartbeatPending>())
        {
            durations.push(self.run_cycle().await?);
        }
        if has_battery {
            self.heartbeat.check_progress()?;
        }
        durations.sort_unstable();
        Ok(durations[durations.len() / 2])
    }
}

fn check_poll_duration(duration: Duration, duration_max: Duration) -> Result<String> {
    let (text, max_ms) = (format!("{:.1} ms", duration.as_secs_f64() * 1e3), duration_max.as_millis());
    ensure!(duration <= duration_max, "{text}, but the controller's age limits allow {max_ms} ms: increase period_us");
    Ok(text)
}

/// The revert timer counts whole seconds, so it can expire 1 s early.
fn check_write_duration(duration: Duration, revert_timeout_s: u32) -> Result<String> {
    let (duration_ms, timeout_min_s) = (duration.as_millis(), 1 + duration.as_millis().div_ceil(1000));
    ensure!(
        timeout_min_s <= revert_timeout_s.into(),
        "{duration_ms} ms, so revert_timeout_s = {revert_timeout_s} must be at least {timeout_min_s}"
    );
    Ok(format!("{duration_ms} ms"))
}

/// Returns the section index, the name and the result of each cycle that has a time limit.
pub async fn measure_polls(clients: Vec<Client>) -> Vec<(usize, &'static str, Result<String>)> {
    let tasks = clients.into_iter().map(|mut client| async move {
        let (result, index) = (client.measure_cycles().await, client.section_index);
        if let Some(duration_max) = client.poll_duration_max {
            return Some((index, "one poll", result.and_then(|duration| check_poll_duration(duration, duration_max))));
        }
        let timeout_s = client.revert_timeout_s?;
        Some((index, "one write cycle", result.and_then(|duration| check_write_duration(duration, timeout_s))))
    });
    let mut rows: Vec<_> = JoinSet::from_iter(tasks).join_all().await.into_iter().flatten().collect();
    rows.sort_by_key(|&(_, name, _)| name);
    rows
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_example_group;

    #[test]
    fn each_sensor_node_needs_a_connection_of_its_own() {
        let (configuration, mut group) = create_example_group();
        for (sources, expected_count) in [([4, 4, 4], 2), ([4, 4, 6], 3), ([4, 6, 7], 4)] {
            group.site.sources = sources.into();
            let (description, connection) =
                (configuration.cluster.program.get_description(), Connection::new(&group, 0, &Default::default()));
            let clients =
                list_clients(&group, description, &ChannelLimits::new(&configuration, 0), &connection, [704].into(), 0);
            assert_eq!(clients.len(), expected_count);
        }
    }
}
