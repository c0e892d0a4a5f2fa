//! Derives each loop's alarms from the nodes' reports, as `status` does.

use crate::alarms::Alarm;
use crate::command_queue::ScheduleSummary;
use crate::deployment::Deployment;
use crate::point_table::Update;
use crate::settings::SignalKind;
use anyhow::Result;
use quorumloop_client::report::{NodeReport, fetch_reports};
use quorumloop_client::status::{CommandState, FleetStatus, LoopStatus, State};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::LOOKUP_TIMEOUT;
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, NodeId, QUORUM_SIZE};
use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

/// It outlasts two requests that a faulty node or its name lookup delays to their timeouts. Nodes that do not answer make an alarm
/// invalid earlier.
const ALARM_LIFETIME: Duration = Duration::from_secs(10 + 2 * LOOKUP_TIMEOUT.as_secs());

pub struct AlarmSource<'a> {
    configuration: &'a Configuration,
    status: FleetStatus,
    answering_nodes: HashSet<NodeId>,
    faulty_nodes: HashSet<NodeId>,
    /// With each alarm's name.
    reported_alarms: HashMap<LoopId, Vec<String>>,
}

impl<'a> AlarmSource<'a> {
    /// `responses` has one entry for each of the configuration's nodes.
    pub fn new(configuration: &'a Configuration, responses: &[Result<NodeReport>]) -> Self {
        let (status, node_ids) =
            (FleetStatus::new(configuration, responses), configuration.nodes.iter().map(|it| it.id));
        let answering_nodes = node_ids.clone().zip(responses).filter(|(_, response)| response.is_ok());
        let faulty_nodes =
            node_ids.zip(&status.nodes).filter(|(_, it)| it.state > State::Voting || !it.warnings.is_empty());
        let mut reported_alarms = HashMap::<_, Vec<_>>::new();
        for alarm in status.sites.iter().flat_map(|site| &site.alarms) {
            alarm
                .loops
                .iter()
                .for_each(|&loop_id| reported_alarms.entry(loop_id).or_default().push(alarm.name.clone()));
        }
        Self {
            configuration,
            answering_nodes: answering_nodes.map(|(node_id, _)| node_id).collect(),
            faulty_nodes: faulty_nodes.map(|(node_id, _)| node_id).collect(),
            reported_alarms,
            status,
        }
    }

    /// Returns `None` unless 2 replicas agree on the loop's commands.
    fn find_schedule(&self, loop_id: LoopId) -> Option<ScheduleSummary> {
        let index = self.status.loops.binary_search_by_key(&loop_id, |status| status.id).ok()?;
        let commands = &self.status.commands[self.status.loops[index].command_index?].commands;
        let summary = commands.schedule.as_ref().map(|schedule| (schedule.hash, schedule.is_superseded));
        (commands.state != CommandState::Unknown).then_some(summary)
    }

    /// Returns `None` if the alarm is not raised, but the nodes that would raise it have not answered. Of 3 replicas, 2 are correct.
    pub fn find_value(&self, loop_id: LoopId, alarm: Alarm) -> Option<bool> {
        let shard = self.configuration.cluster.find_shard(loop_id)?;
        let index = self.status.loops.binary_search_by_key(&loop_id, |status| status.id).ok()?;
        let (device, LoopStatus { is_uncontrolled, command_index, .. }) =
            (shard.get_device(loop_id), &self.status.loops[index]);
        let commands = command_index.map(|index| &self.status.commands[index].commands);
        let is_raised = match alarm {
            Alarm::Tripped => self.status.tripped_loops.binary_search(&loop_id).is_ok(),
            Alarm::OperatorTrip => commands.is_some_and(|commands| commands.is_tripped),
            Alarm::Uncontrolled => *is_uncontrolled,
            Alarm::NodeFault => {
                device.get_nodes().chain(shard.replicas.iter().copied()).any(|id| self.faulty_nodes.contains(&id))
            }
            Alarm::Reported(_) => {
                self.reported_alarms.get(&loop_id).is_some_and(|names| names.iter().any(|it| it == alarm.get_name()))
            }
        };
        let has_answered = |node_id: &NodeId| self.answering_nodes.contains(node_id);
        let has_supplier = |source| device.get_sensors().any(|id| device.is_supplier(source, id) && has_answered(&id));
        let are_devices_known = [device.actuator].iter().chain(&device.second_actuator).any(has_answered)
            && (0..device.sources.len()).all(has_supplier);
        let are_commands_known = commands.is_none_or(|commands| commands.state != CommandState::Unknown);
        let is_known = shard.replicas.iter().filter(|node_id| has_answered(node_id)).count() >= QUORUM_SIZE
            && if alarm == Alarm::OperatorTrip { are_commands_known } else { are_devices_known };
        (is_raised || is_known).then_some(is_raised)
    }
}

/// Also returns the schedules that the same reports show, each with its loop's index.
pub fn fetch_alarm_updates(deployment: &Deployment) -> (Vec<Update>, Vec<(usize, ScheduleSummary)>) {
    let (Deployment { settings, configuration, .. }, expires_at) = (deployment, Instant::now() + ALARM_LIFETIME);
    let time = read_system_clock().now;
    let source = AlarmSource::new(configuration, &fetch_reports(configuration, &Vec::from_iter(&configuration.nodes)));
    let (mut updates, mut schedules) = (Vec::new(), Vec::new());
    for (loop_index, loop_id) in deployment.list_loops() {
        schedules.extend(source.find_schedule(loop_id).map(|schedule| (loop_index, schedule)));
        for (signal_index, signal) in settings.signals.iter().enumerate() {
            if let SignalKind::Alarm(alarm) = signal.kind {
                let (point_index, value) =
                    (settings.get_point_index(loop_index, signal_index), source.find_value(loop_id, alarm));
                updates.push(Update {
                    point_index,
                    value: value.map(f32::from),
                    time,
                    is_time_valid: true,
                    expires_at,
                });
            }
        }
    }
    (updates, schedules)
}
