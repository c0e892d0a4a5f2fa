//! Four replicas of one loop with their timelines and disks, in virtual time. Every hop takes Δ.

use crate::fixture::{PROOF, TIMING, create_settings};
use quorumloop_protocol::{
    Clock, Effects, Event, Execution, FenceGuard, LINEAGE_LENGTH_MAX, Lineage, MessageSink, OpenedCertificate,
    Priority, Replica, SavedTimeline, StepJob, Timeline, TimelineRole,
};
use quorumloop_wire::{
    Checkpoint, CheckpointId, ClockMessage, Digest, LoopId, Message, MessageGroup, Period, REPLICA_COUNT, ReplicaSet,
    Sample, Time,
};
use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

const START: Time = 1_800_000_000_000_000_000;
const HOPS_PER_PERIOD: i64 = TIMING.period_ns / TIMING.delay_bound_ns;
const UPTIME: Time = 500_000_000;
/// The periods within which the replicas save a command.
const CONFIRMATION_PERIODS: Period = 60;

/// By version of the commands: the version before it. The first version is 0.
#[derive(Clone, Default)]
struct Versions(Rc<RefCell<HashMap<u32, u32>>>);

impl Versions {
    /// Newest first.
    fn list_history(&self, version: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(version), |version| self.0.borrow().get(version).copied())
    }

    /// A state has its version, and then its count of steps. A `command` of 0 is none.
    fn execute_step(&self, state: &mut [u8], command: &[u8]) {
        let ([version, step_count], []) = state.as_chunks_mut::<4>() else { panic!("state_size must be 8") };
        *step_count = (u32::from_le_bytes(*step_count) + 1).to_le_bytes();
        if command.iter().any(|&byte| byte != 0) {
            let next_version = *Digest::compute(&[version, command]).0.first_chunk().unwrap();
            self.0.borrow_mut().insert(u32::from_le_bytes(next_version), u32::from_le_bytes(*version));
            *version = next_version;
        }
    }
}

fn read_version(state: &[u8]) -> u32 {
    u32::from_le_bytes(*state.first_chunk().unwrap())
}

#[derive(Clone)]
enum Packet {
    Message(Vec<u8>),
    Signature(Checkpoint),
    Clock(ClockMessage),
}

#[derive(Default)]
struct Outbox {
    versions: Versions,
    packets: Vec<(ReplicaSet, Packet)>,
    /// The version of each state whose setpoints the replica has signed.
    output_versions: Vec<u32>,
    conflicting_peers: ReplicaSet,
}

impl MessageSink for Outbox {
    fn send_message(&mut self, recipients: ReplicaSet, message: &Message) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        self.packets.push((recipients, Packet::Message(bytes)));
    }
}

impl Effects for Outbox {
    fn report_execution(&mut self, execution: &Execution) {
        self.output_versions.extend(execution.is_output.then(|| read_version(execution.state)));
    }

    fn report_event(&mut self, _: LoopId, _: Event) {}

    fn read_lineage(&self, state: &[u8]) -> Lineage {
        let history = self.versions.list_history(read_version(state));
        let mut lineage = Lineage::from_iter(history.take(LINEAGE_LENGTH_MAX).map(u64::from));
        lineage.reverse();
        lineage
    }

    fn report_conflicting_peers(&mut self, _: LoopId, peers: ReplicaSet) {
        self.conflicting_peers = peers;
    }
}

#[derive(Clone, Default)]
pub struct Disk {
    certificate: Option<Vec<u8>>,
    timeline: SavedTimeline,
}

struct Process {
    index: usize,
    replica: Replica,
    timeline: Timeline,
    guard: FenceGuard,
    outbox: Outbox,
    booted_at: Time,
    clock_error: Time,
    /// The last period for which it has got a frame.
    frame_period: Period,
}

impl Process {
    fn read_wall_clock(&self, now: Time) -> Clock {
        Clock { now: now + self.clock_error, monotonic: now - self.booted_at }
    }

    fn exchange_clock_messages(&mut self, wall: Clock, packets: &[(usize, &Packet)]) {
        for &(sender, packet) in packets {
            match packet {
                Packet::Clock(request) if request.is_request() => {
                    let answer = Packet::Clock(self.timeline.create_answer(request, wall));
                    self.outbox.packets.push((ReplicaSet::from_replica(sender), answer));
                }
                Packet::Clock(answer) => {
                    self.timeline.store_message(sender, answer, wall, || self.replica.get_used_periods())
                }
                _ => {}
            }
        }
        let announcement = self.timeline.take_announcement(wall).map(|message| (ReplicaSet::ALL, message));
        let messages = announcement.into_iter().chain(self.timeline.take_request(wall));
        self.outbox.packets.extend(messages.map(|(recipients, message)| (recipients, Packet::Clock(message))));
    }

    fn store_packet(&mut self, sender: usize, packet: &Packet) {
        match packet {
            Packet::Message(bytes) => {
                MessageGroup::decode_all(bytes).for_each(|group| _ = self.replica.store_messages(sender, &group))
            }
            Packet::Signature(checkpoint) => _ = self.replica.store_signature(sender, *checkpoint, &PROOF),
            Packet::Clock(_) => {}
        }
        while let Some(bytes) = self.replica.take_unverified_certificate(sender).map(|(_, bytes)| bytes.to_vec()) {
            let certificate = OpenedCertificate::parse(&bytes).unwrap();
            self.replica.store_offered_certificate(sender, certificate, &self.outbox).unwrap();
        }
    }

    fn apply_rules(&mut self, job: &mut StepJob, may_sign: bool) {
        let mut checkpoints = Vec::new();
        self.replica.take_unsigned_checkpoints(|checkpoint| checkpoints.extend(may_sign.then_some(checkpoint)));
        for checkpoint in checkpoints {
            _ = self.replica.store_signature(self.index, checkpoint, &PROOF);
            self.outbox.packets.push((ReplicaSet::ALL, Packet::Signature(checkpoint)));
        }
        self.replica.apply_rules(&mut self.outbox);
        while !self.replica.get_waiting_loops(Priority::Alternative).is_empty() {
            if self.replica.claim_step(0, job) {
                let (input, state, _) = job.get_arguments();
                self.outbox.versions.execute_step(state, input.frames[0]);
                job.failure = None;
                self.replica.complete_step(job);
                self.replica.apply_rules(&mut self.outbox);
            }
        }
        ReplicaSet::ALL.iter().for_each(|peer| self.replica.answer_requests(peer, usize::MAX, &mut self.outbox));
    }

    fn write_disk(&mut self, wall: Clock, disk: &mut Disk) {
        self.replica.save_certificates(|_, bytes| {
            disk.certificate = Some(bytes.to_vec());
            true
        });
        if !self.timeline.is_tentative() {
            let now = self.timeline.convert_clock(wall).now;
            disk.timeline = SavedTimeline { period: TIMING.get_period(now), shift: now - wall.now, offset: None };
        }
    }
}

#[derive(Default)]
pub struct Shard {
    /// The true time since [`START`].
    pub elapsed: Time,
    processes: [Option<Process>; REPLICA_COUNT],
    pub disks: [Disk; REPLICA_COUNT],
    /// These write nothing.
    pub hung_disks: ReplicaSet,
    /// No peer gets the signatures of these.
    pub withholding_replicas: ReplicaSet,
    /// These sign no checkpoint and no `RESET`.
    pub refusing_replicas: ReplicaSet,
    versions: Versions,
    command_count: u32,
    /// The readings of the next frames.
    command: u32,
    /// Every output must be from a state that has it.
    pub confirmed_version: u32,
    /// The version of the last output, and the count of all outputs.
    output_version: u32,
    output_count: u64,
    /// What a failed assertion prints.
    pub description: String,
}

impl Shard {
    /// Boots the host of replica `index`. A clock without an error is synchronized.
    pub fn start_replica(&mut self, index: usize, clock_error: Time) {
        let (now, settings) = (START + self.elapsed, create_settings());
        let (wall, disk) = (Clock { now: now + clock_error, monotonic: UPTIME }, &self.disks[index]);
        let seed = (now as u64 + index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut timeline = Timeline::new(&settings, TimelineRole::Replica(index), wall, seed, index as Period);
        timeline.restore_saved_timeline(disk.timeline, wall);
        if clock_error == 0 && timeline.is_blank() {
            timeline.accept_synchronized_clock(wall);
        }
        let clock = timeline.convert_clock(wall);
        let mut replica = Replica::new(&settings, 0..1, index, 0, |_, state| state.fill(0), clock);
        if let Some(bytes) = &disk.certificate {
            replica.store_certificate(OpenedCertificate::parse(bytes).unwrap()).unwrap();
        }
        let (guard, booted_at) = (FenceGuard::new(&timeline, clock), now - UPTIME);
        let outbox = Outbox { versions: self.versions.clone(), ..Outbox::default() };
        self.processes[index] =
            Some(Process { index, replica, timeline, guard, outbox, booted_at, clock_error, frame_period: 0 });
    }

    pub fn cut_power(&mut self, outage_duration: Time) {
        self.processes = Default::default();
        self.elapsed += outage_duration;
    }

    pub fn get_conflicting_peers(&self, index: usize) -> ReplicaSet {
        self.processes[index].as_ref().unwrap().outbox.conflicting_peers
    }

    /// Returns the id of the certificate on the disk of replica `index`.
    pub fn read_saved_id(&self, index: usize) -> CheckpointId {
        OpenedCertificate::parse(self.disks[index].certificate.as_ref().unwrap()).unwrap().checkpoint.id
    }

    /// Returns the steps that have led to the state of replica `index`.
    pub fn count_steps(&self, index: usize) -> u32 {
        u32::from_le_bytes(*self.processes[index].as_ref().unwrap().replica.get_state(0).last_chunk().unwrap())
    }

    fn run_hop(&mut self, job: &mut StepJob) {
        self.elapsed += TIMING.delay_bound_ns;
        let take_packets = |process: &mut Process| std::mem::take(&mut process.outbox.packets);
        let mut sent = self.processes.each_mut().map(|process| process.as_mut().map(take_packets).unwrap_or_default());
        for sender in self.withholding_replicas.iter() {
            sent[sender].retain(|(_, packet)| !matches!(packet, Packet::Signature(_)));
        }
        for process in self.processes.iter_mut().flatten() {
            let (index, wall) = (process.index, process.read_wall_clock(START + self.elapsed));
            let packets = (0..).zip(&sent).flat_map(|(sender, packets)| {
                let packets =
                    packets.iter().filter(move |(recipients, _)| sender != index && recipients.contains(index));
                packets.map(move |(_, packet)| (sender, packet))
            });
            let packets = Vec::from_iter(packets);
            process.exchange_clock_messages(wall, &packets);
            let clock = process.timeline.convert_clock(wall);
            process.guard.set_clock(&process.timeline, clock, &mut process.replica, &mut process.outbox);
            let period = TIMING.get_period(clock.now);
            if std::mem::replace(&mut process.frame_period, period) != period {
                let values = &self.command.to_le_bytes();
                process.replica.store_frame(&Sample { loop_id: 0, period, source: 0, values }).unwrap();
            }
            packets.iter().for_each(|&(sender, packet)| process.store_packet(sender, packet));
            process.apply_rules(job, !self.refusing_replicas.contains(index));
            if !self.hung_disks.contains(index) {
                process.write_disk(wall, &mut self.disks[index]);
            }
            for version in process.outbox.output_versions.drain(..) {
                let has_commands = self.versions.list_history(version).any(|it| it == self.confirmed_version);
                assert!(has_commands, "replica {index} runs a state without a confirmed command: {}", self.description);
                (self.output_version, self.output_count) = (version, self.output_count + 1);
            }
        }
    }

    /// Returns true if at least 2 replicas have signed setpoints in the last of the periods.
    pub fn run_periods(&mut self, period_count: Period) -> bool {
        let (mut job, mut earlier_count) = (StepJob::new(&create_settings()), self.output_count);
        for _ in 0..period_count {
            earlier_count = self.output_count;
            (0..HOPS_PER_PERIOD).for_each(|_| self.run_hop(&mut job));
        }
        self.output_count >= earlier_count + 2
    }

    /// Returns false if the loop does not run within `period_count` periods.
    pub fn wait_for_control(&mut self, period_count: Period) -> bool {
        (0..period_count).any(|_| self.run_periods(1))
    }

    /// Sends the commands, and confirms the resulting version if 3 replicas save it. Returns true in that case.
    pub fn dispatch_commands(&mut self, command_count: usize) -> bool {
        for _ in 0..command_count {
            self.command_count += 1;
            self.command = self.command_count;
            self.run_periods(1);
            self.command = 0;
            self.run_periods(1);
        }
        (0..CONFIRMATION_PERIODS).any(|_| {
            self.run_periods(1);
            let certificates = self.disks.iter().flat_map(|disk| &disk.certificate);
            let versions = certificates.map(|bytes| read_version(OpenedCertificate::parse(bytes).unwrap().state));
            let is_saved = versions.filter(|&version| version == self.output_version).count() >= 3;
            self.confirmed_version = if is_saved { self.output_version } else { self.confirmed_version };
            is_saved
        })
    }
}
