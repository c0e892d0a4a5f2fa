//! Reduces a node's records to its [`NodeReport`], from which status, metrics and alarms all derive.

mod conditions;
mod deadlines;
mod failed_steps;
mod inputs;
mod invalid_readings;
mod late_outputs;
mod loop_values;
mod lost_state;
mod pair_misses;
mod peers;
mod presence;
mod punctuality;
mod samples;
mod votes;

pub use samples::add_samples;

use deadlines::DeadlineCounter;
use failed_steps::{FailedStep, FailedSteps};
use inputs::StaleInputs;
use invalid_readings::InvalidReadings;
use late_outputs::LateOutputs;
use loop_values::LoopValues;
use lost_state::LostStateMonitor;
pub(crate) use pair_misses::LoopMisses;
use pair_misses::PairMisses;
use peers::{CONTRADICTION_TIMEOUT, LinkState};
pub(crate) use presence::list_absences;
use punctuality::Punctuality;
use quorumloop_alarm::Alarms;
use quorumloop_client::report::{LinkReport, NodeReport, PeerReport, ShardReport, VoteCounts};
use quorumloop_controller::COMMAND_SOURCE;
use quorumloop_engine::{
    ApplicationRow, ApplicationRun, Block, Clock, Decision, DecisionRun, Item, Node, Record, RestartCause, Shard,
    WITNESS_PERIODS,
};
use quorumloop_recorder::get_start_duration;
use quorumloop_wire::{
    Certificate, Checkpoint, DecodeError, LoopId, MerkleTree, NodeId, OutputStatement, Period, REPLICA_COUNT, Root,
    ShardId, SignedBatch, Time,
};
use std::collections::{BTreeMap, BTreeSet};
use votes::LoopVotes;

/// Evidence that a peer works expires after this many periods, or after [`EVIDENCE_TIMEOUT_MIN`] if that is longer.
/// Two witness periods are less than twice [`WITNESS_PERIODS`] apart, so one late vote changes nothing.
const EVIDENCE_PERIODS: Period = 4 * WITNESS_PERIODS;
/// A replaced member's false votes expire within 40 periods, and are reported with the next checkpoint.
const INHERITED_EVIDENCE_PERIODS: Period = 64;
const EVIDENCE_TIMEOUT_MIN: Time = 250_000_000;

fn get_evidence_timeout(timing: quorumloop_engine::Timing) -> Time {
    timing.get_tick(EVIDENCE_PERIODS).max(EVIDENCE_TIMEOUT_MIN)
}

/// A shard, a peer, and the times at which this node has heard it there.
pub(crate) type LinkPresence = (ShardId, NodeId, Vec<std::ops::Range<Time>>);

struct ShardState {
    shard: Shard,
    /// The shard's time minus the monotonic clock and minus the wall clock, in the last block.
    clock_offset: Time,
    shift: Time,
    links: BTreeMap<NodeId, LinkState>,
    /// Empty unless the node is the actuator.
    loops: Vec<LoopVotes>,
    punctuality: Punctuality,
    /// By loop: the last period for which this replica signed setpoints.
    signed_periods: Vec<Period>,
    /// By replica index: the last root of surplus votes whose signature was valid.
    verified_roots: [Option<Root>; REPLICA_COUNT],
    /// By loop, if the node has got the shard while running: the periods that may still pass uncounted before its first setpoints.
    start_period_counts: Vec<Period>,
}

/// Takes the blocks of one node, each shard's in order. It reads no clock, so it also works in virtual time.
pub struct Observer {
    node: Node,
    shards: BTreeMap<ShardId, ShardState>,
    deadlines: DeadlineCounter,
    /// The misses of loops with two actuator nodes reach `deadlines` through this.
    pub(crate) pair_misses: PairMisses,
    stalled_loops: BTreeSet<LoopId>,
    failed_steps: FailedSteps,
    late_outputs: LateOutputs,
    invalid_readings: InvalidReadings,
    stale_inputs: StaleInputs,
    loop_values: LoopValues,
    tree: MerkleTree,
    /// Holds the counters. [`Self::create_report`] adds what depends on the time.
    pub totals: NodeReport,
    pub alarms: Alarms,
    pub(crate) lost_state: LostStateMonitor,
}

impl Observer {
    pub fn new(node: &Node) -> Self {
        Self {
            node: node.clone(),
            shards: node.get_shards().map(|shard| (shard.id, ShardState::new(node, shard))).collect(),
            deadlines: DeadlineCounter::default(),
            pair_misses: PairMisses::new(node.cluster.settings.timing.period_ns),
            stalled_loops: BTreeSet::new(),
            failed_steps: FailedSteps::default(),
            late_outputs: LateOutputs::default(),
            invalid_readings: InvalidReadings::default(),
            stale_inputs: StaleInputs::new(&node.cluster.program, node.cluster.settings.timing.period_ns),
            loop_values: LoopValues::new(node.cluster.clone()),
            tree: MerkleTree::default(),
            totals: NodeReport::new(&node.cluster),
            alarms: Alarms::default(),
            lost_state: LostStateMonitor::default(),
        }
    }

    /// Continues with the shards of `node`, and forgets the loops that it no longer has. Call it before a new shard runs.
    pub fn replace_node(&mut self, node: &Node) {
        let mut previous_states = std::mem::take(&mut self.shards);
        for shard in node.get_shards() {
            let timing = node.cluster.settings.timing;
            let start_period_counts = vec![timing.round_to_periods(get_start_duration(timing)); shard.loops.len()];
            let mut state = ShardState { start_period_counts, ..ShardState::new(node, shard) };
            if let Some(mut previous) = previous_states.remove(&shard.id).filter(|it| it.shard.loops == shard.loops) {
                for replica in (0..shard.replicas.len()).filter(|&it| previous.shard.replicas[it] != shard.replicas[it])
                {
                    previous.loops.iter_mut().for_each(|votes| votes.voters[replica] = Default::default());
                    previous.punctuality.forget_replica(replica);
                }
                let create_link = || LinkState::for_new_member(timing.get_tick(INHERITED_EVIDENCE_PERIODS));
                state
                    .links
                    .iter_mut()
                    .for_each(|(peer, link)| *link = previous.links.remove(peer).unwrap_or_else(create_link));
                state = ShardState { shard: state.shard, links: state.links, ..previous };
            }
            for index in shard.masked_loops.iter().filter_map(|&loop_id| shard.find_loop_index(loop_id)) {
                state.signed_periods[index] = 0;
                state.loops.get_mut(index).into_iter().for_each(|votes| *votes = LoopVotes::default());
            }
            self.shards.insert(shard.id, state);
        }
        let has_loop = |loop_id: LoopId| {
            node.cluster.has_loop(loop_id)
                && node.cluster.find_shard(loop_id).is_some_and(|shard| self.shards.contains_key(&shard.id))
        };
        self.lost_state.started_loops.retain(|&loop_id| has_loop(loop_id));
        self.stalled_loops.retain(|&loop_id| has_loop(loop_id));
        self.stale_inputs.replace_program(&node.cluster.program, has_loop);
        self.late_outputs.retain_loops(has_loop);
        self.pair_misses.retain_loops(has_loop);
        self.invalid_readings.retain_loops(has_loop);
        self.loop_values.replace_cluster(node.cluster.clone(), has_loop);
        for loop_id in self.lost_state.list_loops().into_iter().filter(|&loop_id| !has_loop(loop_id)) {
            self.lost_state.end_listing(loop_id, &mut self.alarms);
        }
        self.alarms.retain_loops(has_loop);
        let has_peer = |peer: &NodeId| self.shards.values().any(|state| state.links.contains_key(peer));
        self.totals.peers.retain(|peer, _| has_peer(peer));
        self.totals.clock_offsets_ns.retain(|peer, _| has_peer(peer));
        self.node = node.clone();
    }

    /// Ignores a block of a shard that the node no longer has.
    pub fn observe_block(&mut self, shard: ShardId, bytes: &[u8]) -> Result<(), DecodeError> {
        let block = Block::parse(bytes)?;
        let (clock, Some(state)) = (block.clock, self.shards.get_mut(&shard)) else { return Ok(()) };
        (state.clock_offset, state.shift) = (clock.get_offset(), block.shift);
        let has_sensor_pair = !state.shard.devices[0].second_sources.is_empty();
        for item in block.read_items() {
            match item? {
                Item::Frames(run) if has_sensor_pair => {
                    self.invalid_readings.note_frames(&self.node.cluster, run, clock.monotonic)
                }
                Item::Frames(_) => {}
                Item::Decisions(run) => self.observe_decisions(shard, clock, run),
                Item::Applications(run) => self.observe_applications(shard, clock, run),
                Item::Record(record) => self.observe_record(shard, clock, record),
            }
        }
        Ok(())
    }

    fn observe_decisions(&mut self, shard: ShardId, clock: Clock, run: DecisionRun) {
        let state = self.shards.get_mut(&shard).expect("a node records only its own shards");
        for Decision { loop_id, frames, .. } in run.filter(|it| !state.shard.masked_loops.contains(&it.loop_id)) {
            self.totals.counters.decision_count += 1;
            self.totals.counters.recovery_count += u64::from(run.milestones.needed_recovery);
            self.stalled_loops.remove(&loop_id);
            self.failed_steps.note_execution(
                loop_id,
                run.period,
                run.setpoint_size == 0,
                clock.monotonic,
                &mut self.alarms,
            );
            if frames[COMMAND_SOURCE] != 0 {
                self.lost_state.end_listing(loop_id, &mut self.alarms);
            }
            let signed_period = &mut state.signed_periods[(loop_id - state.shard.loops.start) as usize];
            if std::mem::replace(signed_period, if run.is_output { run.period } else { 0 }) == 0 {
                self.lost_state.started_loops.insert(loop_id);
            }
        }
    }

    /// True from the loop's stall alarm until its next decision.
    pub(crate) fn is_stalled(&self, loop_id: LoopId) -> bool {
        self.stalled_loops.contains(&loop_id)
    }

    /// `started_at` is the monotonic time of this process's start.
    pub(crate) fn note_restart_loop(&mut self, started_at: Time) {
        self.deadlines.looping_start_time = Some(started_at);
    }

    /// Counts each period between the previous process of this actuator node and this one as a miss of every loop.
    pub(crate) fn count_downtime(&mut self, downtime: Time, monotonic: Time) {
        for state in self.shards.values().filter(|state| state.has_partner()) {
            state
                .shard
                .get_active_loops()
                .for_each(|loop_id| self.pair_misses.note_start(loop_id, downtime, monotonic));
        }
        let unpaired_shards = self.shards.values().filter(|state| !state.has_partner());
        let loop_count: usize = unpaired_shards.filter_map(ShardState::count_actuated_loops).sum();
        let timing = self.node.cluster.settings.timing;
        let period_count = timing.round_to_periods(downtime) as u64;
        self.deadlines.count_downtime(loop_count as u64, period_count, timing.period_ns, monotonic);
    }

    /// Counts those of this actuator node's misses that its partner, by its `answer` or its silence, has had too.
    /// `monotonic` is the time of the request. `is_refused` means that the partner's host has refused the connection.
    pub(crate) fn close_pair_misses(
        &mut self,
        answer: &BTreeMap<LoopId, LoopMisses>,
        is_refused: bool,
        monotonic: Time,
    ) {
        let timing = self.node.cluster.settings.timing;
        let timeout = get_evidence_timeout(timing);
        let mut links = self.shards.values().flat_map(|state| state.links.values());
        let hears_replicas = links.any(|link| link.heard_at.is_some_and(|time| monotonic - time <= timeout));
        for (loop_id, period_count, time) in
            self.pair_misses.close_misses(answer, hears_replicas || is_refused, monotonic)
        {
            self.deadlines.count_misses(loop_id, period_count, timing.period_ns, time);
        }
    }

    /// Returns, by shard, the times relative to `monotonic` in which this node has heard `peer`.
    pub(crate) fn list_presence(&self, peer: NodeId, monotonic: Time) -> BTreeMap<ShardId, Vec<std::ops::Range<Time>>> {
        let links = self.shards.iter().filter_map(|(&id, state)| Some((id, state.links.get(&peer)?)));
        links.map(|(id, link)| (id, link.presence.list_intervals(monotonic))).collect()
    }

    /// Returns [`Self::list_presence`] for each actuator node that has a partner.
    pub(crate) fn list_pair_presence(&self, monotonic: Time) -> Vec<LinkPresence> {
        let mut presence = Vec::new();
        for (&shard_id, ShardState { shard, links, .. }) in &self.shards {
            let pairs = shard.devices.iter().filter_map(|device| Some([device.actuator, device.second_actuator?]));
            let links = pairs.flatten().filter_map(|peer| links.get_key_value(&peer));
            presence.extend(links.map(|(&peer, link)| (shard_id, peer, link.presence.list_intervals(monotonic))));
        }
        presence
    }

    /// Takes an earlier process's [`Self::list_pair_presence`], of the time `monotonic`.
    pub(crate) fn restore_pair_presence(&mut self, presence: Vec<LinkPresence>, monotonic: Time) {
        let convert_time = |time: Time| monotonic.saturating_add(time.min(0)).max(Time::MIN / 4);
        for (shard_id, peer, intervals) in presence {
            let Some(link) = self.shards.get_mut(&shard_id).and_then(|state| state.links.get_mut(&peer)) else {
                continue;
            };
            for interval in intervals {
                link.presence.note_heard(convert_time(interval.start), 0);
                link.presence.note_heard(convert_time(interval.end), Time::MAX);
            }
        }
    }

    /// Returns the last period that this process has applied in each of its shards, or 0.
    pub(crate) fn list_applied_periods(&self) -> BTreeMap<ShardId, Period> {
        let get_last_period =
            |state: &ShardState| state.loops.iter().map(|votes| votes.applied_period).fold(0, Period::max);
        self.shards.iter().map(|(&id, state)| (id, get_last_period(state))).collect()
    }

    fn observe_applications(&mut self, shard: ShardId, clock: Clock, run: ApplicationRun) {
        let (timing, period) = (self.node.cluster.settings.timing, run.period);
        let state = self.shards.get_mut(&shard).expect("a node records only its own shards");
        for ApplicationRow { loop_id, epoch, delay, setpoints } in run {
            self.loop_values.store_setpoints(loop_id, setpoints);
            if state.has_partner() {
                self.pair_misses.note_application(loop_id, period, clock.monotonic);
            }
            let votes = &mut state.loops[(loop_id - state.shard.loops.start) as usize];
            state.punctuality.note_last_application(votes, clock.monotonic);
            if (1..period - 1).contains(&votes.applied_period) {
                self.deadlines.note_resumption(loop_id, clock.monotonic);
            }
            votes.note_application(&OutputStatement {
                loop_id,
                epoch,
                period,
                trips: Default::default(),
                early_slot: None,
                setpoints,
            });
            let latency = clock.now + delay - timing.get_tick(period);
            self.deadlines.count_application(latency, timing.period_ns, clock.monotonic);
        }
    }

    fn observe_record(&mut self, shard: ShardId, clock: Clock, record: Record) {
        let timing = self.node.cluster.settings.timing;
        let state = self.shards.get_mut(&shard).expect("a node records only its own shards");
        match record {
            _ if state.is_ignored(&record) => {}
            Record::Installed { certificate } => {
                if let Ok(Checkpoint { loop_id, period, .. }) = Certificate::parse_checkpoint(certificate) {
                    self.failed_steps.note_installation(loop_id, period, clock.monotonic, &mut self.alarms);
                }
                self.lost_state.note_installation(&self.node.cluster, certificate, &mut self.alarms)
            }
            Record::Health { loop_id, supporters, liars, ages } => {
                self.loop_values.store_ages(loop_id, ages, clock.monotonic);
                self.stale_inputs.note_ages(&self.node, loop_id, ages, clock.monotonic, &mut self.alarms);
                for (replica, peer) in state.shard.replicas.iter().enumerate() {
                    // The interval in which this replica started to vote may hold no evidence at all.
                    let is_absent = !supporters.is_empty() && !supporters.contains(replica);
                    if let Some(link) = state.links.get_mut(peer) {
                        link.note_votes(is_absent, liars.contains(replica), clock.monotonic);
                    }
                }
            }
            Record::Stalled { loop_id, .. } => _ = self.stalled_loops.insert(loop_id),
            Record::StepFailed { loop_id, period, failure, cause } => {
                let step = FailedStep { period, failure, cause: String::from_utf8_lossy(cause).into() };
                self.failed_steps.note_failure(loop_id, step, clock.monotonic, &mut self.alarms)
            }
            Record::Rejoined { .. } => self.totals.counters.rejoin_count += 1,
            Record::Restarted { loop_id, cause } => {
                self.totals.counters.self_repair_count += 1;
                if cause == RestartCause::StepFailed {
                    self.failed_steps.note_restart(loop_id, clock.monotonic, &mut self.alarms);
                }
            }
            Record::Votes { replica, payload } => state.note_votes(replica, payload, timing.get_period(clock.now)),
            Record::SurplusVotes { replica, payload }
                if state.verify_votes(&self.node, replica, payload, &mut self.tree) =>
            {
                state.punctuality.note_witness_period(timing.get_period(clock.now));
                state.note_votes(replica, payload, timing.get_period(clock.now))
            }
            Record::Missed { loop_id, first_period, period_count, setpoints } if state.has_partner() => {
                self.loop_values.store_setpoints(loop_id, setpoints);
                self.pair_misses.note_misses(loop_id, first_period..first_period + period_count, clock.monotonic)
            }
            Record::Missed { loop_id, period_count, setpoints, .. } => {
                self.loop_values.store_setpoints(loop_id, setpoints);
                self.deadlines.count_misses(loop_id, period_count as u64, timing.period_ns, clock.monotonic)
            }
            Record::LateOutput { loop_id, period, lateness } => {
                self.late_outputs.note_output(loop_id, period, lateness, clock.monotonic)
            }
            Record::Heard { peer } => {
                let link = state.links.entry(peer).or_default();
                link.heard_at = Some(clock.monotonic);
                link.presence.note_heard(clock.monotonic, get_evidence_timeout(self.node.cluster.settings.timing));
            }
            Record::LateHop { peer, .. } => {
                state.links.entry(peer).or_default().note_late_hop(clock.monotonic);
                self.open_peer(peer).late_hop_count += 1;
            }
            Record::Dropped { peer, reason, count } => {
                state.links.entry(peer).or_default().note_drop(reason, clock.monotonic);
                *self.open_peer(peer).drop_counts.entry(reason.get_name().into()).or_default() += u64::from(count);
            }
            _ => {}
        }
    }

    fn open_peer(&mut self, peer: NodeId) -> &mut PeerReport {
        self.totals.peers.entry(peer).or_default()
    }

    pub fn get_node(&self) -> &Node {
        &self.node
    }

    pub fn create_report(&self, clock: Clock) -> NodeReport {
        let timing = self.node.cluster.settings.timing;
        let timeout = get_evidence_timeout(timing);
        let is_within = |state: &ShardState, period: Period, timeout: Time| {
            period != 0 && (clock.monotonic + state.clock_offset - timing.get_tick(period)).abs() <= timeout
        };
        let list_uncontrolled_loops = |state: &ShardState| {
            let loops =
                state.shard.loops.clone().zip(&state.loops).filter(|(id, _)| !state.shard.masked_loops.contains(id));
            Vec::from_iter(loops.filter(|(_, votes)| !is_within(state, votes.applied_period, timeout)).map(|it| it.0))
        };
        let report_shard = |state: &ShardState| {
            let is_within = |period, timeout| is_within(state, period, timeout);
            let count_loops =
                |predicate: &dyn Fn(&LoopVotes) -> bool| state.loops.iter().filter(|votes| predicate(votes)).count();
            let count_votes = |replica: usize| VoteCounts {
                absent_loop_count: count_loops(&|votes| {
                    votes.count_absent_periods(replica) > timeout / timing.period_ns
                }),
                matching_loop_count: count_loops(&|votes| is_within(votes.voters[replica].matched_period, timeout)),
                late_percent: state.punctuality.find_late_percent(replica, clock.monotonic),
                contradicting_loop_count: count_loops(&|votes| {
                    is_within(votes.voters[replica].contradicted_period, CONTRADICTION_TIMEOUT)
                }),
            };
            ShardReport {
                shift_ns: state.shift,
                links: state.report_links(clock.monotonic, timeout),
                actuated_loop_count: state.count_actuated_loops(),
                controlled_loop_count: count_loops(&|votes| is_within(votes.applied_period, timeout)),
                signing_loop_count: state.signed_periods.iter().filter(|&&period| is_within(period, timeout)).count(),
                stale_device_loop_counts: (state.shard.devices.iter())
                    .map(|device| self.stale_inputs.count_loops(device.loops.clone()))
                    .collect(),
                votes: (!state.loops.is_empty()).then(|| std::array::from_fn(count_votes)),
            }
        };
        let alarms = self.late_outputs.add_alarms(self.alarms.clone(), clock.monotonic);
        let is_actuator = self.shards.values().any(|state| !state.loops.is_empty());
        NodeReport {
            shards: self.shards.iter().map(|(&id, state)| (id, report_shard(state))).collect(),
            deadlines: is_actuator.then(|| self.deadlines.summarize_deadlines(timing.period_ns, clock.monotonic)),
            uncontrolled_loops: self
                .shards
                .values()
                .flat_map(list_uncontrolled_loops)
                .collect::<BTreeSet<_>>()
                .into_iter()
                .collect(),
            invalid_readings: self.invalid_readings.list_readings(&self.node, clock.monotonic, timeout),
            covered_miss_ppm: self.pair_misses.compute_covered_miss_ppm(clock.monotonic),
            generation: Some(self.node.cluster.generation),
            stalled_loops: self.stalled_loops.iter().copied().collect(),
            alarms: conditions::add_condition_alarms(&self.node, alarms).list_alarms(),
            conditions: conditions::list_loop_conditions(&self.node),
            initial_state_loops: self.lost_state.list_loops(),
            tripped_loops: self.loop_values.list_tripped_loops(),
            setpoints: self.loop_values.list_setpoints(),
            reading_ages_s: self.loop_values.list_reading_ages_s(clock.monotonic),
            ..self.totals.clone()
        }
    }
}

impl ShardState {
    fn new(node: &Node, shard: &Shard) -> Self {
        Self {
            shard: shard.clone(),
            clock_offset: 0,
            shift: 0,
            links: shard
                .get_peers(node.get_id())
                .into_iter()
                .filter(|&peer| shard.has_active_node(peer))
                .map(|peer| (peer, LinkState::default()))
                .collect(),
            loops: vec![
                LoopVotes::default();
                if shard.devices[0].has_actuator(node.get_id()) { shard.loops.len() } else { 0 }
            ],
            punctuality: Punctuality::default(),
            signed_periods: vec![0; shard.loops.len()],
            verified_roots: [None; _],
            start_period_counts: Vec::new(),
        }
    }

    /// On an actuator node: whether the site has another one.
    fn has_partner(&self) -> bool {
        self.shard.devices[0].second_actuator.is_some()
    }

    /// Returns `None` unless the node is the actuator.
    fn count_actuated_loops(&self) -> Option<usize> {
        (!self.loops.is_empty()).then(|| self.shard.count_active_loops(&self.shard.loops))
    }

    /// True if `record` is a replica's about a masked loop, or a miss of an added loop that is still starting.
    fn is_ignored(&mut self, record: &Record) -> bool {
        let loop_id = match *record {
            Record::Missed { loop_id, period_count, .. } => {
                let index = (loop_id - self.shard.loops.start) as usize;
                let count = self.start_period_counts.get_mut(index).filter(|_| self.loops[index].applied_period == 0);
                return count.is_some_and(|count| std::mem::replace(count, (*count - period_count).max(0)) > 0);
            }
            Record::Heard { peer } | Record::LateHop { peer, .. } | Record::Dropped { peer, .. } => {
                return !self.links.contains_key(&peer);
            }
            Record::Installed { certificate } => Certificate::parse_checkpoint(certificate).ok().map(|it| it.loop_id),
            Record::Health { loop_id, .. }
            | Record::Stalled { loop_id, .. }
            | Record::StepFailed { loop_id, .. }
            | Record::Restarted { loop_id, .. } => Some(loop_id),
            _ => None,
        };
        loop_id.is_some_and(|loop_id| self.shard.masked_loops.contains(&loop_id))
    }

    fn report_links(&self, monotonic: Time, timeout: Time) -> BTreeMap<NodeId, LinkReport> {
        let report_link = |(&peer, link): (&NodeId, &LinkState)| {
            let others =
                self.shard.replicas.iter().filter(|&&other| other != peer).filter_map(|other| self.links.get(other));
            let other_late_hop_count = others.map(|other| other.count_late_hops(monotonic - timeout)).max();
            (peer, link.create_report(monotonic, timeout, other_late_hop_count.unwrap_or(0)))
        };
        self.links.iter().map(report_link).collect()
    }

    /// The actuator checked only the MAC of surplus votes, and a vote with a bad signature is of no use.
    fn verify_votes(&mut self, node: &Node, replica: usize, payload: &[u8], tree: &mut MerkleTree) -> bool {
        let Ok(root) = SignedBatch::parse(payload).and_then(|batch| batch.compute_root(tree)) else { return false };
        let (signer, verified) = (self.shard.replicas[replica], &mut self.verified_roots[replica]);
        let is_valid = *verified == Some(root)
            || root.verify_signature(&node.cluster.id, signer, node.keyring.get_verifying_key(signer));
        *verified = is_valid.then_some(root);
        is_valid
    }

    fn note_votes(&mut self, replica: usize, payload: &[u8], current_period: Period) {
        let Ok(batch) = SignedBatch::parse(payload) else { return };
        // A correct replica's early vote can differ from the decision, and its final vote follows anyway.
        for vote in batch.get_votes().filter(|vote| vote.early_slot.is_none()) {
            if let Some(index) =
                self.shard.find_loop_index(vote.loop_id).filter(|_| !self.shard.masked_loops.contains(&vote.loop_id))
            {
                self.loops[index].note_vote(replica, &vote, current_period);
            }
        }
    }
}
