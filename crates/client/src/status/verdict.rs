//! Judges one replica of one shard. Its own report plays no part, and no single peer can change the verdict.

use crate::report::{Complaint, LinkReport, NodeReport, VoteCounts};
use quorumloop_alarm::{Alarm, AlarmKind};
use quorumloop_engine::{Device, Shard};
use quorumloop_wire::NodeId;
use serde::Serialize;

/// In order of severity. A replica node has the worst state of its shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// A sensor node, an actuator node or a replica without a shard answers.
    Running,
    /// The actuator gets the replica's signature on the applied value in time, and its peers hear it.
    Voting,
    /// It has nothing to sign, because 2 other replicas have failed.
    Waiting,
    /// The actuator node did not answer, so the replica's votes cannot be judged.
    Unknown,
    /// Others hear the replica, but its votes are absent or late.
    Recovering,
    Unreachable,
    /// It signed other values than those applied, it lied to its peers, or they refuse its key or its settings.
    Disagreeing,
}

/// The reports by node id; `None` for a node that did not answer.
#[derive(Clone, Copy)]
pub struct NodeReports<'a>(pub &'a [Option<&'a NodeReport>]);

impl NodeReports<'_> {
    pub fn find_link(self, shard: &Shard, reporter: NodeId, peer: NodeId) -> Option<LinkReport> {
        self.0[usize::from(reporter)]?.shards.get(&shard.id)?.links.get(&peer).copied()
    }

    /// Returns the number of the shard's loops for which `actuator` has recently applied setpoints.
    pub fn find_controlled_count(self, shard: &Shard, actuator: NodeId) -> Option<usize> {
        Some(self.0[usize::from(actuator)]?.shards.get(&shard.id)?.controlled_loop_count)
    }

    /// Of two actuator nodes, returns the one that serves more loops, and then the one that gets more votes.
    pub fn select_actuator(self, shard: &Shard, device: &Device) -> NodeId {
        let rank_node = |&node: &NodeId| {
            let report = self.0[usize::from(node)].map(|report| report.shards.get(&shard.id));
            let votes = report
                .flatten()
                .iter()
                .flat_map(|it| it.votes)
                .flatten()
                .map(|it| it.matching_loop_count)
                .sum::<usize>();
            (report.is_some(), self.find_controlled_count(shard, node), votes, node == device.actuator)
        };
        device.get_actuators().max_by_key(rank_node).expect("a device has an actuator node")
    }

    pub fn find_votes(self, shard: &Shard, device: &Device, replica: usize) -> Option<VoteCounts> {
        self.find_votes_at(shard, self.select_actuator(shard, device), replica)
    }

    fn find_votes_at(self, shard: &Shard, actuator: NodeId, replica: usize) -> Option<VoteCounts> {
        // The votes are by replica index, which a replacement passes to another node.
        self.find_link(shard, actuator, shard.replicas[replica])?;
        Some(self.0[usize::from(actuator)]?.shards.get(&shard.id)?.votes?[replica])
    }

    /// A signed lie is proof, even if only one actuator node has got it.
    fn has_signed_false_setpoints(self, shard: &Shard, replica: usize) -> bool {
        let actuators = shard.get_active_devices().flat_map(Device::get_actuators);
        actuators
            .filter_map(|id| self.find_votes_at(shard, id, replica))
            .any(|votes| votes.contradicting_loop_count > 0)
    }

    /// True if `reporter` runs the shard with other members than `node`.
    fn has_other_member(self, shard: &Shard, reporter: NodeId, node: NodeId) -> bool {
        let report = self.0[usize::from(reporter)].and_then(|report| report.shards.get(&shard.id));
        report.is_some_and(|report| !report.links.contains_key(&node))
    }

    /// The others' evidence outlasts a quick restart, which only the replica's own report shows at once.
    pub fn claims_to_vote(self, shard: &Shard, node: NodeId) -> bool {
        let report = self.0[usize::from(node)].and_then(|report| report.shards.get(&shard.id));
        report.is_some_and(|report| report.signing_loop_count == shard.count_active_loops(&shard.loops))
    }

    /// No replica can vote on a loop that only the file has.
    fn count_running_loops(self, shard: &Shard, device: &Device) -> usize {
        let report =
            self.0[usize::from(self.select_actuator(shard, device))].and_then(|report| report.shards.get(&shard.id));
        report.and_then(|report| report.actuated_loop_count).unwrap_or(shard.count_active_loops(&device.loops))
    }

    /// The loops for which no replica has setpoints to sign: 2 replicas report a failed step, and nothing is applied.
    fn count_failing_loops(self, shard: &Shard, device: &Device) -> usize {
        let alarms = shard.replicas.iter().filter_map(|&node| self.0[usize::from(node)]).map(|report| &report.alarms);
        let is_failing = |loop_id: &_| {
            let names_loop =
                |alarm: &Alarm| alarm.find_kind() == Some(AlarmKind::StepFailed) && alarm.loops.contains(loop_id);
            alarms.clone().filter(|alarms| alarms.iter().any(names_loop)).count() >= 2
        };
        let actuator =
            self.0[usize::from(self.select_actuator(shard, device))].and_then(|report| report.shards.get(&shard.id));
        let uncontrolled_count = actuator
            .map_or(0, |report| self.count_running_loops(shard, device).saturating_sub(report.controlled_loop_count));
        device.loops.clone().filter(is_failing).take(uncontrolled_count).count()
    }

    /// Returns the state and, unless that is [`State::Voting`], the reason.
    pub fn evaluate_replica(self, shard: &Shard, replica: usize) -> (State, &'static str) {
        let evaluate_alone = |replica| {
            let verdicts = self.get_witnesses(shard).map(|device| self.evaluate_for_device(shard, device, replica));
            let verdict = verdicts.max().expect("a shard has a witness");
            let is_liar = verdict.0 != State::Disagreeing && self.has_signed_false_setpoints(shard, replica);
            if is_liar { (State::Disagreeing, "it signed false setpoints") } else { verdict }
        };
        let failed_count =
            (0..shard.replicas.len()).filter(|&other| evaluate_alone(other).0 >= State::Unreachable).count();
        let is_controlled = |device: &Device| {
            let report = self.0[usize::from(self.select_actuator(shard, device))]
                .and_then(|report| report.shards.get(&shard.id));
            report.is_some_and(|report| report.controlled_loop_count > 0)
        };
        match evaluate_alone(replica) {
            (State::Recovering, _) if failed_count >= 2 && !shard.get_active_devices().any(is_controlled) => {
                (State::Waiting, "it waits for the failed replicas, without which there is no quorum")
            }
            verdict => verdict,
        }
    }

    /// The devices by which the shard's replicas are judged. One that applies nothing while others do is itself at fault.
    pub fn get_witnesses(self, shard: &Shard) -> impl Iterator<Item = &Device> {
        let rank_device = move |device: &Device| {
            let report = self.0[usize::from(self.select_actuator(shard, device))]
                .and_then(|report| report.shards.get(&shard.id));
            report.map(|report| report.controlled_loop_count > 0)
        };
        let best_rank = shard.get_active_devices().map(rank_device).max();
        shard.get_active_devices().filter(move |device| Some(rank_device(device)) == best_rank)
    }

    fn evaluate_for_device(self, shard: &Shard, device: &Device, replica: usize) -> (State, &'static str) {
        let node = shard.replicas[replica];
        let peers = shard.replicas.iter().filter(|&&peer| peer != node);
        if peers.clone().filter(|&&peer| self.has_other_member(shard, peer, node)).count() >= 2
            || self.has_other_member(shard, self.select_actuator(shard, device), node)
        {
            return (State::Unreachable, "other nodes run the shard with another member in its place");
        }
        let links: Vec<_> = peers.filter_map(|&peer| self.find_link(shard, peer, node)).collect();
        let refusals: Vec<_> = links.iter().filter_map(|link| link.refusal).collect();
        // The severest complaint that 2 peers make or exceed.
        let mut complaints: Vec<_> = links.iter().filter_map(|link| link.complaint).collect();
        complaints.sort();
        let complaint = complaints.iter().rev().nth(1).copied();
        let unheard_count = links.iter().filter(|link| !link.is_heard).count();
        let is_heard_by_actuator =
            self.find_link(shard, self.select_actuator(shard, device), node).is_some_and(|link| link.is_heard);
        if let Some(complaint) = complaint.filter(|&complaint| complaint > Complaint::AbsentVotes) {
            return (State::Disagreeing, complaint.get_description());
        }
        match self.find_votes(shard, device, replica) {
            _ if refusals.len() >= 2 => (State::Disagreeing, refusals[0].get_description()),
            _ if unheard_count >= 2 => (State::Unreachable, "its peers do not hear it"),
            None if self.0[usize::from(self.select_actuator(shard, device))].is_some() => {
                (State::Unknown, "the actuator node does not run a shard of the file")
            }
            None => (State::Unknown, "the actuator node does not answer"),
            _ if complaint == Some(Complaint::AbsentVotes) => {
                (State::Recovering, Complaint::AbsentVotes.get_description())
            }
            Some(votes)
                if votes.matching_loop_count + self.count_failing_loops(shard, device)
                    >= self.count_running_loops(shard, device) =>
            {
                (State::Voting, "")
            }
            // The last replica has no peer that could hear it.
            _ if links.is_empty() && self.0[usize::from(node)].is_some() => (State::Recovering, "no peer answers"),
            _ if unheard_count == links.len() && !is_heard_by_actuator => (State::Unreachable, "no node hears it"),
            _ => (State::Recovering, "its votes are absent or late"),
        }
    }
}
