//! Drives one production [`Replica`] as the engine does: rules run only on input or at the wake time, and steps,
//! verifications and replies are jobs that finish later.

use super::durability::StateEvent;
use super::outbox::{Effect, Job, Outbox};
use super::packet::{PROOF, Packet, decode_group, encode_certificate, open_certificate};
use super::schedule::{CLOCK_STEP_MAX, FIRST_LOOP_ID, HOP, MONOTONIC_ORIGIN, Schedule};
use super::step::{create_state, execute_step, get_first_checkpoint, read_state_hash};
use crate::proposal::Proposal;
use crate::random::Random;
use quorumloop_protocol::{Clock, Priority, Replica, SHARD_SIZE_MAX, StepFailure, StepJob};
use quorumloop_wire::{
    Body, CheckpointId, GroupWriter, Kind, LoopId, Message, REPLICA_COUNT, ReplicaSet, SlotId, Time, Value,
};
use std::collections::VecDeque;

/// Packets per simulated loop.
const SOCKET_CAPACITY: usize = 64;

/// By schedule: every certificate that the replica has saved, the newest last.
type Disk = Vec<Vec<Vec<u8>>>;

pub struct Process<'a> {
    schedules: &'a [Schedule<'a>],
    random: Random,
    pub replica: Replica,
    pub outbox: Outbox,
    /// In simulation time.
    pub wake_at: Time,
    pub paused_until: Time,
    packets: VecDeque<Packet>,
    /// A full socket drops the oldest packet instead of the new one.
    drops_oldest: bool,
    /// By sender. The network handles single messages, so those that arrive together are joined here.
    group_writers: [GroupWriter; REPLICA_COUNT],
    pub finished_jobs: Vec<Job>,
    is_answering: [bool; REPLICA_COUNT],
    repeat_percent: u32,
    disk: Disk,
}

impl<'a> Process<'a> {
    /// Returns a process that is already voting, and started either just now or before any clock step can reach.
    pub fn start_voting(schedules: &'a [Schedule], index: usize, clock: Clock, mut random: Random) -> Self {
        let age = random.draw_item(&[8 * schedules[0].get_period_ns(), 2 * CLOCK_STEP_MAX]);
        let past_clock = Clock { now: clock.now - age, monotonic: clock.monotonic - age };
        let mut process = Self::start_from_first_checkpoint(schedules, index, past_clock, random);
        // The peers have voted until now, so a ballot waits for them. The first checkpoint replaces this slot.
        let vote = Packet::from_message(
            index,
            &Message {
                loop_id: schedules[0].get_loop_id(),
                slot: SlotId::default(),
                body: Body::Prepare(0, Value::default()),
            },
        );
        process.replica.set_clock(clock, &mut process.outbox);
        for peer in ReplicaSet::ALL.remove_replica(index).iter() {
            process
                .replica
                .store_messages(peer, &decode_group(&vote.bytes))
                .expect("the first slot of epoch 0 is open");
        }
        process
    }

    /// Returns a new process with only the first checkpoints on its disk.
    pub fn start_from_first_checkpoint(schedules: &'a [Schedule], index: usize, clock: Clock, random: Random) -> Self {
        let state = create_state(1, schedules[0].settings.state_size);
        let encode = |schedule| vec![encode_certificate(&get_first_checkpoint(schedule), ReplicaSet::ALL, &state)];
        Self::start_fenced(schedules, index, clock, random, schedules.iter().map(encode).collect(), |_| Some(0))
    }

    /// Replaces the process by a new one. Each loop's file is intact, old or missing. Without the actuator, only disks
    /// hold the timeline, so none is missing then.
    pub fn restart_from_disk(&mut self, clock: Clock) {
        let (disk, random) = (std::mem::take(&mut self.disk), self.random.fork_generator());
        let has_cut_clock_links = self.schedules[0].scenario.has_cut_clock_links;
        let select_version = |version_count| {
            let choices = [None, Some(self.random.draw_index(version_count)), Some(version_count - 1)];
            self.random.draw_item(&choices[usize::from(has_cut_clock_links)..])
        };
        *self = Self::start_fenced(self.schedules, self.outbox.replica_index, clock, random, disk, select_version);
    }

    fn start_fenced(
        schedules: &'a [Schedule],
        index: usize,
        clock: Clock,
        mut random: Random,
        disk: Disk,
        mut select_version: impl FnMut(usize) -> Option<usize>,
    ) -> Self {
        let Schedule { ref settings, loop_count, checkpoint_phase, .. } = schedules[0];
        let loop_ids = FIRST_LOOP_ID..FIRST_LOOP_ID + loop_count as LoopId;
        let mut replica = Replica::new(settings, loop_ids, index, checkpoint_phase, |_, state| state.fill(0), clock);
        replica.set_worker_load(Default::default(), schedules[0].scenario.has_busy_workers);
        let mut outbox = Outbox::new(schedules, index);
        for (schedule_index, versions) in disk.iter().enumerate() {
            replica.set_speculation(schedules[schedule_index].loop_index, random.draw_chance(70));
            let mut loaded_id = CheckpointId::default();
            if let Some(version) = select_version(versions.len()) {
                let certificate = open_certificate(&versions[version]);
                loaded_id = certificate.checkpoint.id;
                replica.store_certificate(certificate).expect("a saved certificate is valid");
            }
            outbox.state_events.push((schedule_index, StateEvent::Loaded(loaded_id)));
        }
        Self {
            schedules,
            replica,
            outbox,
            wake_at: Time::MIN,
            paused_until: Time::MIN,
            packets: VecDeque::new(),
            drops_oldest: random.draw_chance(50),
            group_writers: Default::default(),
            finished_jobs: Vec::new(),
            is_answering: [false; _],
            repeat_percent: random.draw_item(&[0, 0, 0, 1]),
            disk,
            random,
        }
    }

    pub fn receive_packet(&mut self, now: Time, packet: Packet) {
        if self.packets.len() >= SOCKET_CAPACITY * self.schedules.len() && now < self.paused_until {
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
        let signing_at = self.replica.get_signing_time().saturating_add(MONOTONIC_ORIGIN);
        self.paused_until.max(if has_input { Time::MIN } else { self.wake_at.min(signing_at) })
    }

    pub fn poll_replica(&mut self, now: Time, clock: Clock) {
        self.replica.set_clock(clock, &mut self.outbox);
        let mut has_input = !self.packets.is_empty();
        self.store_packets();
        for job in std::mem::take(&mut self.finished_jobs) {
            has_input |= !matches!(job, Job::Answer(_));
            self.finish_job(job);
        }
        while self.replica.get_signing_time() <= clock.monotonic {
            has_input = true;
            self.sign_checkpoints();
        }
        if has_input || now >= self.wake_at {
            self.replica.apply_rules(&mut self.outbox);
            self.wake_at = now + self.replica.get_wake_time() - clock.now;
            if self.random.draw_chance(self.repeat_percent) {
                self.replica.repeat_steps(&[]);
            }
        }
        self.send_votes();
        self.start_steps(now);
        self.start_background_jobs();
    }

    /// A rejection has no effect but a counter in the engine.
    fn store_packets(&mut self) {
        let replica = &mut self.replica;
        for packet in self.packets.drain(..) {
            match packet.kind {
                Kind::Messages if self.schedules.len() == 1 => {
                    _ = replica.store_messages(packet.sender, &decode_group(&packet.bytes))
                }
                Kind::Messages => self.group_writers[packet.sender].push_message(&packet.decode_message(), |group| {
                    _ = replica.store_messages(packet.sender, &decode_group(group));
                }),
                Kind::Checkpoints => _ = replica.store_signature(packet.sender, packet.decode_checkpoint(), &PROOF),
                _ => _ = replica.store_frame(&packet.decode_sample()),
            }
        }
        for (sender, writer) in self.group_writers.iter_mut().enumerate() {
            writer.finish_group(|group| _ = replica.store_messages(sender, &decode_group(group)));
        }
    }

    fn finish_job(&mut self, job: Job) {
        match job {
            Job::Step(mut job) => {
                let index = self.outbox.get_schedule_index(job.loop_id);
                let state = &self.outbox.loops[index];
                let event = execute_step(&mut job, state.corrupts_steps, &self.schedules[index]);
                self.outbox.state_events.push((index, event));
                job.failure = state.fails_steps.then_some(StepFailure::Timeout).or(job.failure);
                self.replica.complete_step(&mut job);
            }
            Job::Answer(peer) => {
                self.is_answering[peer] = false;
                while self.replica.has_request(peer) {
                    self.replica.answer_requests(
                        peer,
                        self.random.draw_item(&[1, 2, SHARD_SIZE_MAX]),
                        &mut self.outbox,
                    );
                }
            }
            Job::Verify { peer, certificate, .. } => {
                _ = self.replica.store_offered_certificate(peer, open_certificate(&certificate), &self.outbox)
            }
        }
    }

    fn sign_checkpoints(&mut self) {
        let (own, mut checkpoints) = (self.outbox.replica_index, Vec::new());
        self.replica.take_unsigned_checkpoints(|checkpoint| checkpoints.push(checkpoint));
        for checkpoint in checkpoints {
            let effect = Effect::Send(ReplicaSet::ALL.remove_replica(own), Packet::from_signature(own, &checkpoint));
            self.outbox.effects.push((self.outbox.get_schedule_index(checkpoint.loop_id), effect));
            _ = self.replica.store_signature(own, checkpoint, &PROOF);
        }
    }

    /// The engine may skip an early vote. Sending each at once gives the actuator the most that it can combine.
    fn send_votes(&mut self) {
        let (own, early_loops) = (self.outbox.replica_index, self.replica.get_early_output_loops());
        for (index, schedule) in self.schedules.iter().enumerate() {
            if std::mem::take(&mut self.outbox.loops[index].has_output)
                && let Some(output) = self.replica.find_output(schedule.loop_index)
            {
                let vote = Packet::new(Kind::Outputs, None, own, |bytes| output.encode(Default::default(), bytes));
                self.outbox.effects.push((index, Effect::Vote(vote)));
            }
            if early_loops.contains(schedule.loop_index) {
                let output = self.replica.take_early_output(schedule.loop_index).expect("the loop has an early vote");
                let vote = Packet::new(Kind::EarlyOutputs, None, own, |bytes| output.encode(Default::default(), bytes));
                self.outbox.effects.push((index, Effect::EarlyVote(vote)));
            }
        }
    }

    fn start_steps(&mut self, now: Time) {
        while let Some(loop_index) = self.replica.get_waiting_loops(Priority::Alternative).into_iter().next() {
            let mut job = Box::new(StepJob::new(&self.schedules[0].settings));
            if !self.replica.claim_step(loop_index, &mut job) {
                continue;
            }
            let (index, proposal) =
                (self.outbox.get_schedule_index(job.loop_id), Proposal::from_input(&job.get_arguments().0));
            let (schedule, claimed) = (&self.schedules[index], &mut self.outbox.loops[index].claimed);
            if job.priority == Priority::Carried {
                // It replaces the candidates.
                claimed.clear();
            }
            if !claimed.contains(&proposal) {
                claimed.push(proposal);
            }
            let is_slow = schedule.scenario.has_slow_steps && now < schedule.faults_end_at;
            let duration_max = if is_slow { 3 * schedule.get_period_ns() } else { schedule.step_duration_max };
            let duration = self.random.draw_number(1..=2 * duration_max).min(duration_max);
            // An alternative may be a faulty peer's observation. Its frames are checked if it is ever executed as decided.
            if job.priority > Priority::Alternative {
                self.outbox.effects.push((index, Effect::Claimed(proposal)));
            }
            self.outbox.started_jobs.push((duration, Job::Step(job)));
        }
    }

    fn start_background_jobs(&mut self) {
        let Self { replica, random, disk, outbox, .. } = self;
        for peer in ReplicaSet::ALL.remove_replica(outbox.replica_index).iter() {
            if replica.has_request(peer) && !std::mem::replace(&mut self.is_answering[peer], true) {
                outbox.started_jobs.push((random.draw_item(&[1, 1, HOP / 2]), Job::Answer(peer)));
            }
            while let Some((loop_index, bytes)) = replica.take_unverified_certificate(peer) {
                let schedule_index = outbox.get_schedule_index(FIRST_LOOP_ID + loop_index as LoopId);
                let job = Job::Verify { peer, schedule_index, certificate: bytes.to_vec() };
                outbox.started_jobs.push((random.draw_number(1..=HOP), job));
            }
        }
        replica.save_certificates(|loop_index, certificate| {
            let (index, is_disk_ready) =
                (outbox.get_schedule_index(FIRST_LOOP_ID + loop_index as LoopId), random.draw_chance(30));
            // A file that was missing at one start can be back at the next, but it has not protected its steps in between.
            if is_disk_ready && !disk[index].iter().any(|version| version == certificate) {
                let opened = open_certificate(certificate);
                let event = StateEvent::Saved { id: opened.checkpoint.id, state: read_state_hash(opened.state) };
                outbox.state_events.push((index, event));
            }
            disk[index].extend(is_disk_ready.then(|| certificate.to_vec()));
            is_disk_ready
        });
    }
}
