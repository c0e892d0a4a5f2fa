//! Drives one production [`Replica`] as the engine does: rules run only on input or at the wake time, and steps,
//! signatures, verifications and replies are jobs that finish later.

use super::packet::{LOOP_ID, PROOF, Packet, encode_certificate};
use super::scenario::NodeFault;
use super::schedule::{CLOCK_STEP_MAX, HOP, Schedule};
use crate::proposal::Proposal;
use crate::random::Random;
use quorumloop_protocol::{
    Clock, Effects, Event, Execution, OpenedCertificate, Priority, READINGS_PERIODS, Replica, RestartCause,
    StepFailure, StepJob,
};
use quorumloop_wire::{Body, Checkpoint, CheckpointId, Digest, Kind, LoopId, Message, REPLICA_COUNT, ReplicaSet, Time};
use std::collections::VecDeque;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SOCKET_CAPACITY: usize = 64;

pub enum Job {
    Step(Box<StepJob>),
    Sign,
    Answer(usize),
    /// The simulation delivers this only if the signatures are valid.
    Verify(usize, Vec<u8>),
}

#[derive(Clone, Copy, Debug)]
pub struct Executed {
    pub position: CheckpointId,
    pub proposal: Proposal,
    pub state_hash: u64,
    pub is_output: bool,
    pub has_failed: bool,
    /// On the replica's clock.
    pub decided_at: Time,
    /// Distinct values whose step was claimed for the slot.
    pub step_count: usize,
    /// An injected fault altered the state.
    pub is_corrupt: bool,
}

pub enum Effect {
    Send(ReplicaSet, Packet),
    Vote(Packet),
    /// The job finishes after this delay.
    Start(Time, Job),
    Claimed(Proposal),
    Executed(Executed),
    Carried(Executed),
    /// With the hash of the state.
    Installed(Checkpoint, u64),
    Restarted(RestartCause),
    Stalled,
}

/// The state is a hash of the previous state and of everything that a controller sees, repeated to fill its size.
pub fn create_state(state_hash: u64, size: usize) -> Vec<u8> {
    state_hash.to_le_bytes().repeat(size / 8)
}

fn read_state_hash(state: &[u8]) -> u64 {
    u64::from_le_bytes(*state.first_chunk().expect("the state has 8 bytes"))
}

pub fn compute_setpoints(state_hash: u64) -> [f32; 2] {
    [(state_hash >> 40) as f32, (state_hash & 0xff_ffff) as f32]
}

fn open_certificate(bytes: &[u8]) -> OpenedCertificate<'_> {
    OpenedCertificate::parse(bytes).expect("the certificate has been verified")
}

fn execute_step(job: &mut StepJob, is_corrupt: bool, schedule: &Schedule) {
    let context = (job.previous_period as u64) << 1 | u64::from(job.is_state_lost);
    let (input, state, setpoints) = job.get_arguments();
    let hash = xxh3_64_with_seed(&input.period.to_le_bytes(), xxh3_64_with_seed(state, context));
    let hash = input.frames.iter().fold(hash, |hash, frame| xxh3_64_with_seed(frame, hash)) ^ u64::from(is_corrupt);
    state.as_chunks_mut().0.fill(hash.to_le_bytes());
    setpoints.copy_from_slice(&compute_setpoints(hash));
    let may_fail = schedule.scenario.node_fault == NodeFault::FailingInputs
        && schedule.settings.timing.get_tick(input.period) < schedule.faults_end_at;
    job.failure = (may_fail && hash.is_multiple_of(3)).then_some(StepFailure::Panic);
}

/// Collects a replica's effects. Injected step faults last until the replica replaces its state.
#[derive(Default)]
pub struct Outbox {
    index: usize,
    pub effects: Vec<Effect>,
    pub corrupts_steps: bool,
    pub fails_steps: bool,
    claimed: Vec<Proposal>,
    has_output: bool,
}

impl Outbox {
    fn describe_execution(&self, execution: &Execution) -> Executed {
        Executed {
            position: execution.position,
            proposal: Proposal::from_value(execution.value),
            state_hash: read_state_hash(execution.state),
            is_output: execution.is_output,
            has_failed: execution.failure.is_some(),
            decided_at: execution.milestones.decided_at,
            step_count: self.claimed.len(),
            is_corrupt: self.corrupts_steps,
        }
    }
}

impl Effects for Outbox {
    fn send_message(&mut self, recipients: ReplicaSet, message: &Message) {
        self.effects.push(Effect::Send(recipients, Packet::from_message(self.index, message)));
    }

    fn report_execution(&mut self, execution: &Execution) {
        self.has_output |= execution.is_output;
        self.effects.push(Effect::Executed(self.describe_execution(execution)));
        self.claimed.clear();
    }

    fn report_event(&mut self, _: LoopId, event: Event) {
        let effect = match event {
            Event::Rejoined { .. } => return,
            Event::Stalled { .. } => return self.effects.push(Effect::Stalled),
            Event::Carried(execution) => return self.effects.push(Effect::Carried(self.describe_execution(execution))),
            Event::Installed(bytes) => {
                let certificate = open_certificate(bytes);
                Effect::Installed(certificate.checkpoint, read_state_hash(certificate.state))
            }
            Event::Restarted(cause) => Effect::Restarted(cause),
        };
        self.claimed.clear();
        (self.corrupts_steps, self.fails_steps) = (false, false);
        self.effects.push(effect);
    }
}

pub struct Process<'a> {
    schedule: &'a Schedule<'a>,
    random: Random,
    pub replica: Replica,
    pub outbox: Outbox,
    /// In simulation time.
    pub wake_at: Time,
    pub paused_until: Time,
    packets: VecDeque<Packet>,
    /// A full socket drops the oldest packet instead of the new one.
    drops_oldest: bool,
    pub finished_jobs: Vec<Job>,
    is_signing: bool,
    is_answering: [bool; REPLICA_COUNT],
    signing_delay: Time,
    repeat_percent: u32,
    /// Every certificate that the replica has saved, the newest last.
    disk: Vec<Vec<u8>>,
}

/// The `RESET` with which the loop's first epoch began.
pub fn get_first_checkpoint(schedule: &Schedule) -> Checkpoint {
    let (period, state) = (schedule.first_period - 1, create_state(1, schedule.settings.state_size));
    let id = CheckpointId { epoch: period, slot: 0 };
    Checkpoint { loop_id: LOOP_ID, id, period, state_digest: Digest::compute(&[&state]) }
}

impl<'a> Process<'a> {
    /// Returns a process that is already voting, and started either just now or before any clock step can reach.
    pub fn start_voting(schedule: &'a Schedule, index: usize, clock: Clock, mut random: Random) -> Self {
        let age = random.draw_item(&[8 * schedule.get_period_ns(), 2 * CLOCK_STEP_MAX]);
        let get_past_clock = |age| Clock { now: clock.now - age, monotonic: clock.monotonic - age };
        let mut process = Self::start_from_first_checkpoint(schedule, index, get_past_clock(age), random.fork());
        // An old process has seen no dissent for `READINGS_PERIODS`, so it starts with digests.
        let tick_ages = (0..=i64::from(READINGS_PERIODS)).rev().map(|count| count * schedule.get_period_ns());
        for tick_age in tick_ages.filter(|&tick_age| tick_age < age) {
            process.replica.set_clock(get_past_clock(tick_age), &mut process.outbox);
        }
        let voter_report =
            Message { loop_id: LOOP_ID, voters: ReplicaSet::ALL, epoch: 0, slot: 0, body: Body::Contested };
        for peer in ReplicaSet::ALL.remove_replica(index).iter() {
            process.replica.store_message(peer, &voter_report).expect("the replica is at slot 0 of epoch 0");
        }
        process
    }

    /// Returns a new process with only the first checkpoint on its disk.
    pub fn start_from_first_checkpoint(schedule: &'a Schedule, index: usize, clock: Clock, random: Random) -> Self {
        let state = create_state(1, schedule.settings.state_size);
        let disk = vec![encode_certificate(&get_first_checkpoint(schedule), ReplicaSet::ALL, &state)];
        Self::start_fenced(schedule, index, clock, random, disk, Some(0))
    }

    /// Replaces the process by a new one, whose disk is intact, old or empty. Without the actuator, only disks hold
    /// the timeline, so none is empty then.
    pub fn restart(&mut self, clock: Clock) {
        let (disk, mut random) = (std::mem::take(&mut self.disk), self.random.fork());
        let choices = [None, Some(random.draw_index(disk.len())), Some(disk.len() - 1)];
        let disk_index = random.draw_item(&choices[usize::from(self.schedule.scenario.has_cut_actuator)..]);
        *self = Self::start_fenced(self.schedule, self.outbox.index, clock, random, disk, disk_index);
    }

    fn start_fenced(
        schedule: &'a Schedule,
        index: usize,
        clock: Clock,
        mut random: Random,
        disk: Vec<Vec<u8>>,
        disk_index: Option<usize>,
    ) -> Self {
        let (settings, phase) = (&schedule.settings, schedule.checkpoint_phase);
        let mut replica = Replica::new(settings, LOOP_ID, index, phase, &create_state(0, settings.state_size), clock);
        if !schedule.uses_fast_path {
            replica.disable_fast_path();
        }
        replica.set_short_votes(schedule.short_votes);
        replica.set_speculation(random.draw_chance(70));
        if let Some(disk_index) = disk_index {
            replica.store_certificate(None, open_certificate(&disk[disk_index])).expect("a saved certificate is valid");
        }
        Self {
            schedule,
            replica,
            outbox: Outbox { index, ..Outbox::default() },
            wake_at: Time::MIN,
            paused_until: Time::MIN,
            packets: VecDeque::new(),
            drops_oldest: random.draw_chance(50),
            finished_jobs: Vec::new(),
            is_signing: false,
            is_answering: [false; _],
            signing_delay: random.draw_item(&[1, schedule.get_period_ns() / 2]),
            repeat_percent: random.draw_item(&[0, 0, 0, 1]),
            disk,
            random,
        }
    }

    pub fn receive_packet(&mut self, now: Time, packet: Packet) {
        if self.packets.len() >= SOCKET_CAPACITY && now < self.paused_until {
            if !self.drops_oldest {
                return;
            }
            self.packets.pop_front();
        }
        self.packets.push_back(packet);
    }

    /// Returns the simulation time at which the process must be polled.
    pub fn get_due_time(&self) -> Time {
        let has_input = !self.packets.is_empty() || !self.finished_jobs.is_empty();
        self.paused_until.max(if has_input { Time::MIN } else { self.wake_at })
    }

    pub fn poll(&mut self, now: Time, clock: Clock) {
        self.replica.set_clock(clock, &mut self.outbox);
        let mut has_input = !self.packets.is_empty();
        while let Some(packet) = self.packets.pop_front() {
            self.store_packet(&packet);
        }
        let mut has_background_jobs = false;
        for job in std::mem::take(&mut self.finished_jobs) {
            *(if matches!(job, Job::Answer(_)) { &mut has_background_jobs } else { &mut has_input }) = true;
            self.finish_job(job);
        }
        if has_input || now >= self.wake_at {
            self.replica.apply_rules(&mut self.outbox);
            has_background_jobs |= self.replica.take_background_notice();
            self.wake_at = now + self.replica.get_wake_time() - clock.now;
            if self.random.draw_chance(self.repeat_percent) {
                self.replica.repeat_steps();
            }
        }
        self.send_vote();
        self.start_steps(now);
        if has_background_jobs {
            self.start_background_jobs();
        }
    }

    /// A rejection has no effect but a counter in the engine.
    fn store_packet(&mut self, packet: &Packet) {
        _ = match packet.kind {
            Kind::Messages => self.replica.store_message(packet.sender, &packet.decode_message()),
            Kind::Checkpoints => self.replica.store_signature(packet.sender, packet.decode_checkpoint(), &PROOF),
            _ => {
                let sample = packet.decode_sample();
                self.replica.store_frame(sample.period, sample.source, sample.values)
            }
        };
    }

    fn finish_job(&mut self, job: Job) {
        match job {
            Job::Step(mut job) => {
                execute_step(&mut job, self.outbox.corrupts_steps, self.schedule);
                job.failure = self.outbox.fails_steps.then_some(StepFailure::Timeout).or(job.failure);
                self.replica.complete_step(&mut job);
            }
            Job::Sign => {
                self.is_signing = false;
                let Some(checkpoint) = self.replica.take_unsigned_checkpoint() else { return };
                let index = self.outbox.index;
                let packet = Packet::from_signature(index, &checkpoint);
                self.outbox.effects.push(Effect::Send(ReplicaSet::ALL.remove_replica(index), packet));
                _ = self.replica.store_signature(index, checkpoint, &PROOF);
            }
            Job::Answer(peer) => {
                self.is_answering[peer] = false;
                self.replica.answer_request(peer, &mut self.outbox);
            }
            Job::Verify(peer, bytes) => _ = self.replica.store_certificate(Some(peer), open_certificate(&bytes)),
        }
    }

    fn send_vote(&mut self) {
        if std::mem::take(&mut self.outbox.has_output)
            && let Some(output) = self.replica.find_output()
        {
            self.outbox.effects.push(Effect::Vote(Packet::new(Kind::Outputs, None, self.outbox.index, |bytes| {
                output.encode(LOOP_ID, bytes);
            })));
        }
    }

    /// The engine may skip an early vote. Sending each at once gives the actuator the most that it can combine.
    pub fn take_early_vote(&mut self) -> Option<Packet> {
        let output = self.replica.take_early_output()?;
        Some(Packet::new(Kind::EarlyOutputs, None, self.outbox.index, |bytes| output.encode(LOOP_ID, bytes)))
    }

    fn start_steps(&mut self, now: Time) {
        let schedule = self.schedule;
        let is_slow = schedule.scenario.node_fault == NodeFault::SlowSteps && now < schedule.faults_end_at;
        let duration_max = if is_slow { 3 * schedule.get_period_ns() } else { schedule.step_duration_max };
        while self.replica.get_step_priority().is_some() {
            let mut job = Box::new(StepJob::new(&schedule.settings));
            assert!(self.replica.claim_step(&mut job), "a step with a priority can be claimed");
            let proposal = Proposal::from_input(&job.get_arguments().0);
            if job.priority == Priority::Carried {
                // It replaces the candidates.
                self.outbox.claimed.clear();
            }
            if !self.outbox.claimed.contains(&proposal) {
                self.outbox.claimed.push(proposal);
            }
            let duration = self.random.draw_number(1..=2 * duration_max).min(duration_max);
            self.outbox.effects.extend([Effect::Claimed(proposal), Effect::Start(duration, Job::Step(job))]);
        }
    }

    fn start_background_jobs(&mut self) {
        let Self { replica, random, disk, outbox: Outbox { effects, .. }, .. } = self;
        if replica.has_unsigned_checkpoint() && !std::mem::replace(&mut self.is_signing, true) {
            effects.push(Effect::Start(self.signing_delay, Job::Sign));
        }
        for peer in 0..REPLICA_COUNT {
            if replica.has_request(peer) && !std::mem::replace(&mut self.is_answering[peer], true) {
                effects.push(Effect::Start(random.draw_item(&[1, 1, HOP / 2]), Job::Answer(peer)));
            }
            if let Some(certificate) = replica.take_unverified_certificate(peer) {
                effects.push(Effect::Start(random.draw_number(1..=HOP), Job::Verify(peer, certificate.to_vec())));
            }
        }
        replica.save_certificate(|certificate| {
            let is_disk_ready = random.draw_chance(70);
            disk.extend(is_disk_ready.then(|| certificate.to_vec()));
            is_disk_ready
        });
    }
}
