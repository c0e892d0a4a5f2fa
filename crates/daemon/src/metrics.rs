//! A node's report in the Prometheus text format.

mod endpoint;
mod families;
mod loops;

pub(crate) use endpoint::serve_metrics;

use families::{Families, Labels};
use quorumloop_alarm::{AlarmDefinition, AlarmKind, Scope};
use quorumloop_client::report::{Complaint, Deadlines, LATENCY_BUCKET_COUNT, LinkReport, NodeReport, VoteCounts};
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind, Site};
use quorumloop_controller::Condition;
use quorumloop_wire::{LoopId, NodeId};
use std::collections::{BTreeMap, BTreeSet};

struct Exposition<'a> {
    configuration: &'a Configuration,
    node: &'a NodeConfiguration,
    families: Families,
}

impl Exposition<'_> {
    fn add_node_metrics(&mut self, report: &NodeReport) {
        let labels = vec![("kind", self.node.kind.to_string()), ("version", report.version.clone())];
        self.families.add_family("node_info", "The kind and the version of the node.", [(labels, 1.0)]);
        if self.node.kind != NodeKind::Replica {
            self.families.add_value("simulated", "1 if the node runs the simulated plant.", report.is_simulated);
            let counters = &report.counters;
            let help = "Successful polls or writes.";
            self.families.add_value("device_successes_total", help, counters.device_success_count as f64);
            let help = "Failed polls or writes.";
            self.families.add_value("device_errors_total", help, counters.device_error_count as f64);
        }
        let help = "The period, which is the deadline.";
        self.families.add_value("period_seconds", help, report.settings.period_ns as f64 / 1e9);
        let shifts =
            report.shards.iter().map(|(id, shard)| (vec![("shard", id.to_string())], shard.shift_ns as f64 / 1e9));
        self.families.add_family(
            "timeline_shift_seconds",
            "The time that defines the periods minus the wall clock.",
            shifts,
        );
        let alarms = [("checkpoints", AlarmKind::CheckpointsUnsaved), ("recording", AlarmKind::RecordingFailed)];
        let alarms = alarms.map(|(data, kind)| (vec![("data", data.into())], report.has_alarm(kind).into()));
        self.families.add_family("disk_alarm", "1 while the disk is full, failing or too slow.", alarms);
        let help = "Blocks of records that were lost.";
        self.families.add_value("lost_blocks_total", help, report.counters.lost_block_count as f64);
        let help = "Log lines that standard error did not take.";
        self.families.add_value("dropped_log_lines_total", help, crate::log::count_dropped_lines() as f64);
    }

    /// Returns `labels` after the label `site`, which all samples of a sensor or an actuator node already have.
    fn add_site_label<const N: usize>(&self, site: &Site, labels: [(&'static str, &str); N]) -> Labels {
        let site_label = (self.node.kind == NodeKind::Replica).then_some(("site", &*site.name));
        site_label.into_iter().chain(labels).map(|(name, value)| (name, value.to_owned())).collect()
    }

    fn add_loop_labels<const N: usize>(&self, loop_id: LoopId, labels: [(&'static str, &str); N]) -> Labels {
        let cluster = &self.configuration.cluster;
        let site = self.configuration.get_site_of(loop_id);
        let mut all_labels = self.add_site_label(site, [("loop", &cluster.get_loop_name(loop_id).to_string())]);
        all_labels.extend(labels.map(|(name, value)| (name, value.to_owned())));
        all_labels
    }

    fn add_alarm_metrics(&mut self, report: &NodeReport) {
        let (mut node_samples, mut loop_samples) = (Vec::new(), Vec::new());
        let sites = list_sites(self.configuration, self.node);
        for &kind in AlarmKind::ALL {
            let AlarmDefinition { name, scope, severity, .. } = kind.get_definition();
            let labels = [("alarm", name), ("severity", severity)];
            if scope != Scope::Loops {
                let labels = labels.map(|(name, value)| (name, value.to_owned())).into();
                node_samples.push((labels, report.has_alarm(kind).into()));
                continue;
            }
            let loops = report.alarms.iter().filter(|alarm| alarm.name == name).flat_map(|alarm| &alarm.loops);
            for site in &sites {
                let loop_count = loops.clone().filter(|loop_id| site.loops.binary_search(loop_id).is_ok()).count();
                loop_samples.push((self.add_site_label(site, labels), loop_count as f64));
            }
        }
        self.families.add_family("node_alarm", "1 while the node has the alarm.", node_samples);
        self.families.add_family("alarmed_loops", "Loops of the site that have the alarm.", loop_samples);
    }

    /// A condition has a series only while it holds, because a replica node can have hundreds of sites.
    fn add_condition_metrics(&mut self, report: &NodeReport) {
        let mut samples = Vec::new();
        for site in list_sites(self.configuration, self.node) {
            let mut loops = BTreeMap::<_, BTreeSet<_>>::new();
            for (loop_id, conditions) in
                site.loops.iter().filter_map(|loop_id| report.conditions.get_key_value(loop_id))
            {
                for Condition { name, cause, is_critical, .. } in conditions {
                    let severity = if *is_critical { "critical" } else { "warning" };
                    let labels = [("condition", &**name), ("cause", cause), ("severity", severity)];
                    loops.entry(labels).or_default().insert(loop_id);
                }
            }
            samples
                .extend(loops.iter().map(|(&labels, loops)| (self.add_site_label(site, labels), loops.len() as f64)));
        }
        self.families.add_family("condition_loops", "Loops on which the controller reports the condition.", samples);
    }

    fn add_replica_metrics(&mut self, report: &NodeReport) {
        self.add_loop_metrics(report);
        self.add_history_metrics(report);
        let counters = &report.counters;
        self.families.add_value("decisions_total", "Slots decided and executed.", counters.decision_count as f64);
        let help = "Slots that needed a recovery ballot.";
        self.families.add_value("recovered_slots_total", help, counters.recovery_count as f64);
        self.families.add_value("rejoins_total", "Times that a loop started to vote.", counters.rejoin_count as f64);
        let help = "Restarts of a loop from its checkpoint.";
        self.families.add_value("self_repairs_total", help, counters.self_repair_count as f64);
        let help = "Loops that have decided none of the last 128 periods.";
        self.families.add_value("stalled_loops", help, report.stalled_loops.len() as f64);
        let help = "Loops that started from their initial state in the last hour, and have had no command since.";
        self.families.add_value("initial_state_loops", help, report.initial_state_loops.len() as f64);
        let help = "1 if the process found its checkpoint file missing, corrupt or invalid.";
        self.families.add_value("checkpoints_lost", help, report.checkpoint_loss.is_some());
        let mut stale_counts = BTreeMap::<Labels, f64>::new();
        for (&id, shard_report) in &report.shards {
            let devices = &self.configuration.cluster.get_shard(id).devices;
            for (device, counts) in devices.iter().zip(&shard_report.stale_device_loop_counts) {
                for (channel, count) in counts {
                    let site = self.configuration.get_site_of(device.loops.start);
                    *stale_counts.entry(self.add_site_label(site, [("channel", channel)])).or_default() +=
                        *count as f64;
                }
            }
        }
        self.families.add_family("stale_loops", "Loops without a recent valid reading of the channel.", stale_counts);
        let sources = &self.configuration.cluster.program.get_description().sources;
        let ages = report.reading_ages_s.iter().map(|(&(loop_id, source), age_s)| {
            (self.add_loop_labels(loop_id, [("source", &sources[source].name)]), *age_s)
        });
        let help = "The age of the source's oldest reading that the controller uses.";
        self.families.add_family("reading_age_seconds", help, ages.collect::<Vec<_>>());
    }

    fn add_peer_metrics(&mut self, report: &NodeReport) {
        let configuration = self.configuration;
        let create_peer_label = |peer: NodeId| ("peer", configuration.get_node(peer).name.clone());
        let list_flags = |is_set: &dyn Fn(NodeId, &LinkReport) -> bool| {
            let mut flags = BTreeMap::<NodeId, bool>::new();
            for (&peer, link) in report.shards.values().flat_map(|shard| &shard.links) {
                *flags.entry(peer).or_default() |= is_set(peer, link);
            }
            flags.into_iter().map(|(peer, flag)| (vec![create_peer_label(peer)], flag.into()))
        };
        self.families.add_family(
            "peer_refused",
            "1 while the peer's key or settings differ.",
            list_flags(&|_, link| link.refusal.is_some()),
        );
        if self.node.kind == NodeKind::Replica {
            let help = "1 while the peer has lied, is not heard, or does not vote for the decided values.";
            self.families.add_family(
                "peer_distrusted",
                help,
                list_flags(&|peer, link| {
                    let is_replica = configuration.get_node(peer).kind == NodeKind::Replica;
                    link.complaint >= Some(Complaint::AbsentVotes) || is_replica && !link.is_heard
                }),
            );
        }
        // A measurement can end after a change has removed its peer.
        let has_node = |&(&id, _): &(&NodeId, _)| configuration.find_node(id).is_some();
        let offsets = report
            .clock_offsets_ns
            .iter()
            .filter(has_node)
            .map(|(&id, &offset)| (vec![create_peer_label(id)], offset as f64 / 1e9));
        self.families.add_family("clock_offset_seconds", "The replica's clock minus this node's.", offsets);
        let late_hops =
            report.peers.iter().map(|(&id, peer)| (vec![create_peer_label(id)], peer.late_hop_count as f64));
        self.families.add_family("late_hops_total", "Receptions later than the delay bound.", late_hops);
        let drops = report.peers.iter().flat_map(|(&id, peer)| {
            peer.drop_counts.iter().map(move |(reason, count)| {
                (vec![create_peer_label(id), ("reason", reason.to_string())], *count as f64)
            })
        });
        self.families.add_family("dropped_total", "Datagrams and messages that were dropped.", drops);
    }

    /// A node with one network has no samples.
    fn add_network_metrics(&mut self, report: &NodeReport) {
        let (mut faults, mut counts) = (Vec::new(), Vec::new());
        for (&peer, networks) in &report.networks {
            let Some(peer) = self.configuration.find_node(peer) else { continue };
            for (network, report) in networks.iter().enumerate() {
                let labels = vec![("peer", peer.name.clone()), ("network", network.to_string())];
                let arrivals =
                    [("first", report.first_count), ("timely", report.timely_count), ("late", report.late_count)];
                counts.extend(
                    arrivals.map(|(name, count)| ([&labels[..], &[("arrival", name.into())]].concat(), count as f64)),
                );
                faults.push((labels, report.fault.is_some().into()));
            }
        }
        self.families.add_family(
            "network_failed",
            "1 while one of two networks fails for the peer's datagrams.",
            faults,
        );
        let help = "Datagrams from the peer: the first copy, or the second within or after the delay bound.";
        self.families.add_family("network_datagrams_total", help, counts);
    }

    /// Sums `count_loops`, which gets a replica's votes on a shard, by replica node.
    fn add_vote_family(&mut self, name: &str, help: &str, report: &NodeReport, count_loops: fn(VoteCounts) -> usize) {
        let (configuration, mut counts) = (self.configuration, BTreeMap::<Labels, f64>::new());
        for (shard, shard_report) in configuration.cluster.get_shards_of(self.node.id).zip(report.shards.values()) {
            for (&replica, votes) in shard.replicas.iter().zip(shard_report.votes.into_iter().flatten()) {
                let labels = vec![("replica", configuration.get_node(replica).name.clone())];
                *counts.entry(labels).or_default() += count_loops(votes) as f64;
            }
        }
        self.families.add_family(name, help, counts);
    }

    fn add_actuator_metrics(&mut self, report: &NodeReport, deadlines: &Deadlines) {
        let help = "Loops on which other replicas have agreed without a recent timely vote of this one.";
        self.add_vote_family("replica_absent_loops", help, report, |votes| votes.absent_loop_count);
        let help = "Loops on which the replica has recently signed another value than the applied one.";
        self.add_vote_family("replica_disagreeing_loops", help, report, |votes| votes.contradicting_loop_count);
        let help = "Loop periods with setpoints in time.";
        self.families.add_value("applied_periods_total", help, deadlines.applied_count as f64);
        let help = "Loop periods signalled as missed.";
        self.families.add_value("missed_periods_total", help, deadlines.missed_count as f64);
        let help = "1 in the first 10 s of a process that is one of several in quick succession.";
        self.families.add_value("restart_loop", help, f64::from(deadlines.is_restart_loop));
        let mut samples = Vec::new();
        for (&loop_id, values) in &report.setpoints {
            for (setpoint, value) in self.configuration.cluster.program.get_description().setpoints.iter().zip(values) {
                let labels = self.add_loop_labels(loop_id, [("setpoint", &setpoint.name), ("unit", &setpoint.unit)]);
                samples.push((labels, f64::from(*value)));
            }
        }
        self.families.add_family("setpoint", "The value that the loop's actuator last applied or held.", samples);

        let get_bound_s = |index| (report.settings.period_ns * index / LATENCY_BUCKET_COUNT as i64) as f64 / 1e9;
        let buckets = (1..).map(get_bound_s).zip(deadlines.latency_counts);
        let help = "The time from the tick to the application.";
        self.families.add_histogram("actuation_latency_seconds", help, buckets, deadlines.latency_sum_s);
    }
}

/// The sites in which `node` has a role.
fn list_sites<'a>(configuration: &'a Configuration, node: &NodeConfiguration) -> Vec<&'a Site> {
    let devices = configuration.cluster.get_shards_of(node.id).flat_map(|shard| shard.get_active_devices());
    let mut sites: Vec<_> = devices.map(|device| configuration.get_site_of(device.loops.start)).collect();
    sites.sort_by_key(|site| site.loops[0]);
    sites.dedup_by_key(|site| site.loops[0]);
    sites
}

/// `report` must be the node's own.
pub fn format_metrics(configuration: &Configuration, node: &NodeConfiguration, report: &NodeReport) -> String {
    let mut node_labels = vec![("node", node.name.clone())];
    if node.kind != NodeKind::Replica {
        node_labels.extend(list_sites(configuration, node).iter().map(|site| ("site", site.name.clone())));
    }
    let mut exposition = Exposition { configuration, node, families: Families::new(node_labels) };
    exposition.add_node_metrics(report);
    exposition.add_alarm_metrics(report);
    exposition.add_condition_metrics(report);
    exposition.add_peer_metrics(report);
    exposition.add_network_metrics(report);
    match &report.deadlines {
        Some(deadlines) => exposition.add_actuator_metrics(report, deadlines),
        None if node.kind == NodeKind::Replica => exposition.add_replica_metrics(report),
        None => {}
    }
    exposition.families.encode_text()
}
