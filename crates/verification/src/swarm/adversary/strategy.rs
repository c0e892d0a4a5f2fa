//! The adversary's parameters, fixed for a run: a consistent bias finds attacks that uniform noise does not.

use crate::random::Random;
use crate::swarm::packet::Class;
use crate::swarm::schedule::{HOP, Schedule};
use quorumloop_protocol::{STALL_PERIODS, Timing};
use quorumloop_wire::{Checkpoint, Period, REPLICA_COUNT, ReplicaSet, Time};
use std::collections::HashMap;
use std::ops::Range;

/// How the adversary answers a correct replica's packet of one class, towards one recipient.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reaction {
    pub percent: u32,
    /// The answer arrives at this time into a period, on the recipient's clock.
    pub phase: Option<Time>,
}

/// A forgery that is sent in every period. `seed` repeats its choices, so an attack that works once is sustained.
#[derive(Clone, Copy, Debug)]
pub struct PeriodicForgery {
    pub class: Class,
    pub recipient: usize,
    pub phase: Time,
    pub seed: u64,
    /// In place of `class`: an observation of the recipient's own frames of this many periods ago.
    pub observation_age: Option<Period>,
    pub due_at: Time,
}

pub struct Strategy {
    /// By class, then by recipient.
    pub reactions: [[Reaction; REPLICA_COUNT]; Class::COUNT],
    /// How often a reaction repeats the correct replica's vote instead of forging one.
    pub echo_percent: u32,
    pub delay_max: Time,
    pub periodic_forgeries: Vec<PeriodicForgery>,
    /// How often a poll of a correct replica triggers an unrelated forgery.
    pub noise_percent: u32,
    /// How often an echo of a vote for its sender's observation keeps that form, and so names the adversary's own.
    pub observed_form_percent: u32,
    /// How often an echo of an observation comes with the readings.
    pub readings_percent: u32,
    /// How often a false status has the largest size.
    pub large_status_percent: u32,
    /// These replicas receive nothing during `omission_interval`.
    pub omitted_recipients: ReplicaSet,
    pub omission_interval: Range<Time>,
    /// The omission ends as soon as a replica proposes a new epoch.
    pub resumes_for_new_epoch: bool,
    /// How often the actuator gets a true vote.
    pub true_vote_percent: u32,
}

/// Mostly at or just beside a multiple of Δ, where every timer expires.
fn draw_phase(timing: Timing, random: &mut Random) -> Time {
    if random.draw_chance(25) {
        return random.draw_number(0..=timing.period_ns - 1);
    }
    let hop_counts = [0, 0, 1, 1, 2, 3, 4, 5, 6, 7, -1, -1, -2];
    let margin = random.draw_item(&[-HOP / 2, -HOP / 8, -2, -1, 0, 1, HOP / 8]);
    (timing.get_hop_time(0, random.draw_item(&hop_counts)) + margin).rem_euclid(timing.period_ns)
}

impl Strategy {
    pub fn draw_parameters(schedule: &Schedule, peers: [usize; 3], random: &mut Random) -> Self {
        let timing = schedule.settings.timing;
        let percents = random.draw_item(&[[0; 3], [0, 0, 100], [0, 100, 100], [0, 30, 100], [20, 50, 80], [100; 3]]);
        let mut strategy = Self {
            reactions: Class::ALL
                .map(|_| [(); _].map(|()| Reaction { percent: random.draw_item(&percents), phase: None })),
            echo_percent: random.draw_item(&[30, 70, 100, 100]),
            delay_max: random.draw_item(&[1, 1, HOP, 3 * HOP, timing.period_ns]),
            periodic_forgeries: Vec::new(),
            noise_percent: random.draw_item(&[0, 0, 0, 5, 25, 80]),
            observed_form_percent: random.draw_item(&[0, 0, 0, 50, 100]),
            readings_percent: random.draw_item(&[0, 50, 100]),
            large_status_percent: random.draw_item(&[0, 5, 5, 100]),
            omitted_recipients: ReplicaSet::EMPTY,
            omission_interval: 0..0,
            resumes_for_new_epoch: false,
            true_vote_percent: random.draw_item(&[0, 0, 50, 100]),
        };
        for _ in 0..random.draw_item(&[0, 1, 2, 3, 4, 6, 12]) {
            let class = random.draw_item(&Class::ALL[..=Class::Relay as usize]);
            let class = random.draw_item(&[class, class, Class::Observation, Class::Commit]);
            let (phase, seed) = (draw_phase(timing, random), random.draw_seed());
            let recipients = peers.into_iter().filter(|_| random.draw_chance(55));
            strategy.periodic_forgeries.extend(recipients.map(|recipient| PeriodicForgery {
                class,
                recipient,
                phase,
                seed,
                observation_age: None,
                due_at: 0,
            }));
        }
        if random.draw_chance(35) {
            strategy.select_timing_attack(timing, random);
        }
        if schedule.scenario.has_late_commits {
            strategy.select_late_commits(timing, peers, random);
        }
        if schedule.scenario.has_lockstep_loops {
            strategy.select_late_observations(timing, peers, random);
        } else if schedule.scenario.has_voter_attacks()
            || (schedule.scenario.sustained_periods > 0 && random.draw_chance(30))
        {
            strategy.select_omissions(schedule, random);
        }
        strategy
    }

    /// Completes quorums with true votes, but for chosen replicas and at chosen instants, and sends little else.
    fn select_timing_attack(&mut self, timing: Timing, random: &mut Random) {
        self.periodic_forgeries.truncate(random.draw_item(&[0, 0, 1, 3]));
        (self.reactions, self.noise_percent, self.echo_percent, self.delay_max) = (Default::default(), 0, 100, 1);
        let excluded_replica = random.draw_index(REPLICA_COUNT);
        for class in [Class::Observation, Class::Prepare, Class::Commit, Class::Status, Class::Relay, Class::Signature]
        {
            let is_used = matches!(class, Class::Observation | Class::Commit) || random.draw_chance(50);
            let phases = [None, Some(draw_phase(timing, random)), Some(draw_phase(timing, random))];
            let usual_phase = random.draw_item(&phases);
            for (recipient, reaction) in self.reactions[class as usize].iter_mut().enumerate() {
                let is_served = is_used && random.draw_chance(if recipient == excluded_replica { 10 } else { 95 });
                let phase = if random.draw_chance(70) { usual_phase } else { random.draw_item(&phases) };
                *reaction = Reaction { percent: if is_served { 100 } else { 0 }, phase };
            }
        }
    }

    /// Keeps one replica out of every period, by letting the others decide just early enough to join the next.
    fn select_late_commits(&mut self, timing: Timing, peers: [usize; 3], random: &mut Random) {
        self.periodic_forgeries.clear();
        (self.reactions, self.noise_percent, self.echo_percent, self.delay_max) = (Default::default(), 0, 100, 1);
        self.true_vote_percent = 0;
        let phase = Some(timing.period_ns - HOP - random.draw_item(&[0, 0, 1, HOP / 8]));
        let (excluded_replica, percent) = (random.draw_item(&peers), random.draw_item(&[100, 100, 70]));
        let commit_phase = random.draw_item(&[phase, phase, phase, None]);
        for recipient in peers.into_iter().filter(|&peer| peer != excluded_replica) {
            self.reactions[Class::Observation as usize][recipient] = Reaction { percent, phase: None };
            self.reactions[Class::Commit as usize][recipient] = Reaction { percent: 100, phase: commit_phase };
        }
    }

    /// Makes replicas that have not observed adopt a period whose deadline has passed or is near, beside other attacks on timing.
    fn select_late_observations(&mut self, timing: Timing, peers: [usize; 3], random: &mut Random) {
        match random.draw_index(4) {
            0 => (self.reactions, self.noise_percent, self.periodic_forgeries) = Default::default(),
            1 => self.select_late_commits(timing, peers, random),
            2 => self.select_timing_attack(timing, random),
            _ => {}
        }
        for _ in 0..random.draw_item(&[0, 1, 1, 1, 2]) {
            let (phase, age) = match random.draw_index(3) {
                0 => (0, 1),
                1 => (timing.period_ns - random.draw_item(&[1, HOP / 2, HOP, 2 * HOP]), 0),
                _ => (draw_phase(timing, random), random.draw_item(&[0, 1, 2])),
            };
            let (class, observation_age) = (Class::Observation, Some(age));
            let recipients = peers.into_iter().filter(|_| random.draw_chance(70));
            let create_forgery =
                |recipient| PeriodicForgery { class, recipient, phase, seed: 0, observation_age, due_at: 0 };
            self.periodic_forgeries.extend(recipients.map(create_forgery));
        }
    }

    /// Appears down to some replicas for so long that their ballots stop waiting for it.
    fn select_omissions(&mut self, schedule: &Schedule, random: &mut Random) {
        let subset = ReplicaSet::from_bits(random.draw_seed() as u8);
        self.omitted_recipients = random.draw_item(&[ReplicaSet::EMPTY, ReplicaSet::EMPTY, ReplicaSet::ALL, subset]);
        let period_ns = schedule.get_period_ns();
        let start = schedule.started_at + random.draw_number(0..=16 * period_ns);
        self.omission_interval = start..start + STALL_PERIODS * period_ns + random.draw_number(0..=60 * period_ns);
        self.resumes_for_new_epoch = random.draw_chance(60);
    }
}

#[derive(Clone, Copy)]
pub enum Claim {
    Silence,
    Restart,
    /// The recipient's own votes.
    Echo,
    /// Any commit, with or without a `DECIDED`.
    Forgery,
    /// The votes of a replica that has signed a `RESET`.
    Fenced,
}

pub struct EpochAttack {
    /// Separate, so that the other attacks run alike with and without a stall.
    pub random: Random,
    /// By recipient.
    pub claims: [Claim; REPLICA_COUNT],
    /// How often a report has another claim than the usual one.
    pub change_percent: u32,
    /// How often the adversary signs a recipient's `RESET`, and how often it later sends a certificate.
    pub signature_percent: u32,
    pub certificate_percent: u32,
    pub reset_signers: HashMap<Checkpoint, ReplicaSet>,
    /// The network repeats the reports that the correct replicas sent before the first epoch.
    pub repeats_old_reports: bool,
}

pub const CLAIMS: [Claim; 5] = [Claim::Silence, Claim::Restart, Claim::Echo, Claim::Forgery, Claim::Fenced];

impl EpochAttack {
    pub fn new(mut random: Random) -> Self {
        let (usual_claim, is_uniform) = (random.draw_item(&CLAIMS), random.draw_chance(60));
        Self {
            claims: [(); _].map(|()| if is_uniform { usual_claim } else { random.draw_item(&CLAIMS) }),
            change_percent: random.draw_item(&[0, 0, 10, 100]),
            signature_percent: random.draw_item(&[0, 0, 30, 100]),
            certificate_percent: random.draw_item(&[0, 30, 100]),
            reset_signers: HashMap::new(),
            repeats_old_reports: random.draw_chance(30),
            random,
        }
    }
}
