//! Decides which peers hear of an incident, and when each is tried.

use super::{Severity, Trigger};
use quorumloop_configuration::{Configuration, NodeKind};
use quorumloop_wire::{LoopId, NodeId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The next attempt follows after this share of the oldest notice's age.
const RETRY_AGE_SHARE: f64 = 0.25;
/// A peer that is paused or cut off keeps its history, so it is told again for this long.
const RETRY_DURATION: Duration = Duration::from_secs(120);
/// Of the peers whose last attempt has failed, one round tries at most this many.
const RETRY_COUNT_MAX: usize = 32;
/// Notices that wait for one peer. Further ones replace the last.
const PENDING_NOTICE_COUNT_MAX: usize = 8;

/// A trigger that a node passes on.
#[derive(Debug)]
pub struct Announcement {
    pub trigger: Trigger,
    /// It concerns the sites of these loops. Without any, it concerns the node itself.
    pub loops: Vec<LoopId>,
    /// It has extended the saved time or raised its severity. Otherwise only other sites than before can lack it.
    pub is_new: bool,
}

impl Announcement {
    /// A device node tells all its peers. A replica tells the nodes of the sites in question, or only the other replicas.
    fn list_recipients(&self, configuration: &Configuration, node_id: NodeId) -> Vec<NodeId> {
        let cluster = &configuration.cluster;
        let site_ids =
            BTreeSet::from_iter(self.loops.iter().filter_map(|&id| Some(cluster.get_sites().find_name(id)?.site_id)));
        let mut involved = BTreeSet::new();
        for shard in cluster.get_shards_of(node_id) {
            let is_involved = |device: &&quorumloop_engine::Device| {
                device
                    .loops
                    .clone()
                    .find_map(|id| cluster.get_sites().find_name(id))
                    .is_some_and(|name| site_ids.contains(name.site_id))
            };
            let devices = shard.devices.iter().filter(is_involved);
            involved.extend(devices.flat_map(|device| device.get_nodes().chain(shard.replicas.iter().copied())));
        }
        let is_replica = configuration.get_node(node_id).kind == NodeKind::Replica;
        let peers = configuration.get_peers(node_id).filter(|peer| match peer.kind {
            _ if !is_replica => self.is_new,
            NodeKind::Replica => self.is_new && (self.loops.is_empty() || involved.contains(&peer.id)),
            _ => involved.contains(&peer.id),
        });
        peers.map(|peer| peer.id).collect()
    }
}

struct Recipient {
    /// With their creation times.
    pending: VecDeque<(Arc<Announcement>, Instant)>,
    /// Of the last announcement.
    last: (Severity, i64),
    due_at: Instant,
    has_failed: bool,
}

#[derive(Default)]
pub struct NoticeQueue(BTreeMap<NodeId, Recipient>);

impl NoticeQueue {
    pub fn add_announcement(
        &mut self,
        announcement: Announcement,
        configuration: &Configuration,
        node_id: NodeId,
        now: Instant,
    ) {
        let (Trigger { severity, time_s, .. }, announcement) = (announcement.trigger.clone(), Arc::new(announcement));
        for peer in announcement.list_recipients(configuration, node_id) {
            let create_recipient =
                || Recipient { pending: VecDeque::new(), last: (severity, i64::MIN), due_at: now, has_failed: false };
            let recipient = self.0.entry(peer).or_insert_with(create_recipient);
            if announcement.is_new || time_s != recipient.last.1 || severity > recipient.last.0 {
                recipient.pending.truncate(PENDING_NOTICE_COUNT_MAX - 1);
                recipient.pending.push_back((announcement.clone(), now));
                (recipient.last, recipient.due_at) = ((severity, time_s), now.min(recipient.due_at));
            }
        }
    }

    /// Returns the peers to try now, with their notices. An attempt must end at its first failure.
    pub fn list_attempts(&self, now: Instant) -> Vec<(NodeId, Vec<Arc<Announcement>>)> {
        let mut due = Vec::from_iter(self.0.iter().filter(|(_, it)| !it.pending.is_empty() && it.due_at <= now));
        due.sort_by_key(|(_, recipient)| (recipient.has_failed, recipient.due_at));
        due.truncate(due.partition_point(|(_, recipient)| !recipient.has_failed) + RETRY_COUNT_MAX);
        due.into_iter().map(|(&peer, it)| (peer, it.pending.iter().map(|notice| notice.0.clone()).collect())).collect()
    }

    pub fn note_attempt(&mut self, peer: NodeId, accepted_count: usize, now: Instant) {
        let Some(recipient) = self.0.get_mut(&peer) else { return };
        recipient.pending.drain(..accepted_count);
        recipient.has_failed = !recipient.pending.is_empty();
        // A notice that the peer refuses must not hold back the others.
        recipient.pending.rotate_left(recipient.has_failed.into());
        let age = recipient.pending.iter().map(|&(_, created_at)| now - created_at).max().unwrap_or_default();
        recipient.due_at = now + age.mul_f64(RETRY_AGE_SHARE);
    }

    /// Returns the peers that have not accepted a notice in time.
    pub fn drop_expired_notices(&mut self, now: Instant) -> Vec<NodeId> {
        let drop_notices = |(&peer, recipient): (&NodeId, &mut Recipient)| {
            let count = recipient.pending.len();
            recipient.pending.retain(|&(_, created_at)| now - created_at < RETRY_DURATION);
            (recipient.pending.len() < count).then_some(peer)
        };
        self.0.iter_mut().filter_map(drop_notices).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_configuration::init::{DeploymentParameters, create_deployment};

    fn create_configuration(site_count: usize) -> Configuration {
        let mut registry = quorumloop_controller::Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let parameters = DeploymentParameters {
            controller: "inverter".into(),
            controller_parameters: Default::default(),
            period_us: 20_000.0,
            delay_bound_us: 2000.0,
            loop_count: 1,
            replicas: (1..5).map(|index| format!("127.0.0.{index}")).collect(),
            sites: (0..site_count)
                .map(|index| [1, 2].map(|it| format!("127.{it}.{}.{}", index / 250, 1 + index % 250)))
                .collect(),
        };
        create_deployment(tempfile::tempdir().unwrap().path(), &parameters, &registry).unwrap()
    }

    fn create_announcement(time_s: i64, loops: Vec<LoopId>, is_new: bool) -> Announcement {
        Announcement { trigger: Trigger { severity: Severity::Major, cause: String::new(), time_s }, loops, is_new }
    }

    #[test]
    fn a_replica_tells_only_the_site_in_question_also_if_it_has_saved_that_second_for_another() {
        let (configuration, mut queue, now) = (create_configuration(3), NoticeQueue::default(), Instant::now());
        let replica = configuration.get_node_by_name("replica0").unwrap().id;
        for (loops, is_new, expected) in [
            (vec![1], true, "replica1 replica2 replica3 sensor1 actuator1"),
            (vec![1, 2, 99], false, "sensor2 actuator2"),
            (vec![2], false, ""),
            (vec![], true, "replica1 replica2 replica3"),
        ] {
            queue.add_announcement(create_announcement(1, loops, is_new), &configuration, replica, now);
            let attempts = queue.list_attempts(now);
            attempts.iter().for_each(|(peer, notices)| queue.note_attempt(*peer, notices.len(), now));
            assert_eq!(
                Vec::from_iter(attempts.iter().map(|it| &*configuration.get_node(it.0).name)).join(" "),
                expected
            );
        }
    }

    #[test]
    fn a_replica_of_900_unreachable_sites_opens_64_connections_a_second_and_tells_the_others_at_once() {
        let (configuration, mut queue, start) = (create_configuration(1000), NoticeQueue::default(), Instant::now());
        let replica = configuration.get_node_by_name("replica0").unwrap().id;
        let first_reachable = configuration.get_node_by_name("sensor900").unwrap().id;
        let mut tried_peers = BTreeSet::new();
        for round in 0..120 {
            let now = start + Duration::from_millis(500) * round;
            if round % 4 == 0 {
                queue.add_announcement(
                    create_announcement(round.into(), (0..1000).collect(), true),
                    &configuration,
                    replica,
                    now,
                );
            }
            let attempts = queue.list_attempts(now);
            let failing = Vec::from_iter(attempts.iter().map(|it| it.0).filter(|&peer| peer < first_reachable));
            assert_eq!(attempts.len() - failing.len(), if round % 4 == 0 { 200 } else { 0 });
            assert_eq!(failing.len(), if round == 0 { 1803 } else { RETRY_COUNT_MAX });
            tried_peers.extend(failing.into_iter().filter(|_| round > 0));
            attempts.iter().for_each(|(peer, it)| {
                queue.note_attempt(*peer, if *peer < first_reachable { 0 } else { it.len() }, now)
            });
        }
        assert_eq!(tried_peers.len(), 1803);
        assert_eq!(queue.drop_expired_notices(start + 2 * RETRY_DURATION).len(), 1803);
        assert!(queue.list_attempts(start + 2 * RETRY_DURATION).is_empty());
    }
}
