//! When a packet of a correct node arrives, if at all.

use super::packet::{Class, Packet};
use super::scenario::NetworkFault;
use super::schedule::{HOP, NODE_COUNT, Schedule};
use crate::random::Random;
use quorumloop_wire::{REPLICA_COUNT, ReplicaSet, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Time that a recipient needs per message once the congestion has ended. A hop is then within Δ if the slot needs
/// only ballot 0.
const SERVICE_TIME: Time = HOP / 5;
/// The same where a recovery ballot can be forced in every period, with its bursts of up to 20 messages.
const CONTESTED_SERVICE_TIME: Time = HOP / 20;
const QUEUE_DELAY_MAX: Time = 40 * HOP;

/// By sender: the recipients that it cannot reach.
type Links = [ReplicaSet; REPLICA_COUNT];

pub struct Network<'a> {
    /// By node: how far its ticks are ahead of true time.
    pub clock_offsets: [Time; NODE_COUNT],
    schedule: &'a Schedule<'a>,
    /// Draws the blocked links.
    random: Random,
    /// The bound on a hop while the faults last.
    hop_max: Time,
    /// By link: a fixed delay as a percentage of the bound, or none for a random one.
    delay_percents: [[Option<Time>; NODE_COUNT]; NODE_COUNT],
    partitioned: Links,
    /// By class. Redrawn at `redraw_at`.
    blocked: [Links; Class::COUNT],
    blocked_percents: [u32; Class::COUNT],
    redraw_at: Time,
    loss_percent: u32,
    late_percent: u32,
    busy_until: [Time; REPLICA_COUNT],
}

fn draw_partition(schedule: &Schedule, random: &mut Random) -> Links {
    let mut links = Links::default();
    match schedule.scenario.network_fault {
        NetworkFault::Partition(count) => {
            let side = schedule.select_replicas(count);
            links = std::array::from_fn(|i| ReplicaSet::from_predicate(|j| side.contains(i) != side.contains(j)));
        }
        NetworkFault::MutedSurvivor => links[schedule.get_survivors()[0]] = ReplicaSet::ALL,
        _ if schedule.scenario.has_voter_attacks() => {
            for survivor in schedule.get_survivors().into_iter().filter(|_| random.draw_chance(25)) {
                links[survivor] = schedule.select_replicas(1);
            }
        }
        _ => {}
    }
    links
}

fn draw_blocked_percents(random: &mut Random) -> [u32; Class::COUNT] {
    let choices = random.draw_item(&[[0, 0, 0], [0, 0, 50], [0, 10, 30], [0, 30, 80], [20, 20, 20]]);
    let mut percents = Class::ALL.map(|_| random.draw_item(&choices));
    if random.draw_chance(40) {
        // Commits that few replicas see keep a slot open for many ballots, with conflicting locks.
        let (prepare_percent, commit_percent) = (random.draw_item(&[10, 30, 50]), random.draw_item(&[60, 85]));
        (percents[Class::Observation as usize], percents[Class::Prepare as usize]) = (prepare_percent, prepare_percent);
        (percents[Class::Commit as usize], percents[Class::Decided as usize]) = (commit_percent, commit_percent);
    }
    percents
}

impl<'a> Network<'a> {
    pub fn new(schedule: &'a Schedule) -> Self {
        let mut random = Random::new(schedule.network_seed);
        let is_slow = matches!(schedule.scenario.network_fault, NetworkFault::Overload | NetworkFault::Congestion);
        let (fast, slow) = (Some(0), Some(100));
        let delay_choices = random.draw_item(&[[None; 3], [slow; 3], [fast, fast, slow], [fast, slow, None]]);
        Self {
            clock_offsets: schedule.clock_offsets,
            schedule,
            hop_max: if is_slow { random.draw_item(&[2, 3, 5, 10, 20, 30, 40]) * HOP } else { HOP },
            delay_percents: std::array::from_fn(|_| std::array::from_fn(|_| random.draw_item(&delay_choices))),
            partitioned: draw_partition(schedule, &mut random),
            blocked: Default::default(),
            blocked_percents: draw_blocked_percents(&mut random),
            redraw_at: schedule.started_at,
            loss_percent: random.draw_item(&[0, 0, 5, 25]),
            late_percent: random.draw_item(&[0, 3, 15, 50]),
            busy_until: [0; _],
            random,
        }
    }

    /// Returns a delay that keeps the hop within its bound, measured from the sender's clock to the recipient's.
    fn draw_timely_delay(&self, now: Time, sender: usize, recipient: usize, random: &mut Random) -> Time {
        let hop_max = if now < self.schedule.faults_end_at { self.hop_max } else { HOP };
        let offsets = &self.clock_offsets;
        let delay_max = (hop_max + offsets[sender] - offsets[recipient]).max(1);
        match self.delay_percents[sender][recipient] {
            Some(percent) => (delay_max * percent / 100).max(1),
            None if random.draw_chance(50) => random.draw_item(&[1, delay_max]),
            None => random.draw_number(1..=delay_max),
        }
    }

    /// Returns the delay of each copy of `packet` that arrives.
    pub fn draw_delays(&mut self, now: Time, recipient: usize, packet: &Packet) -> [Option<Time>; 2] {
        let (sender, fault) = (packet.sender, self.schedule.scenario.network_fault);
        let key = [now as u64, (sender * NODE_COUNT + recipient) as u64, packet.datagram_key];
        let random =
            &mut Random::new(xxh3_64_with_seed(key.map(u64::to_le_bytes).as_flattened(), self.schedule.network_seed));
        let delay = self.draw_timely_delay(now, sender, recipient, random);
        let Some(class) = packet.class else { return [Some(delay), None] };
        if fault == NetworkFault::Congestion {
            return [self.enqueue_packet(now, recipient), None];
        }
        if now >= self.schedule.faults_end_at {
            return [Some(delay), None];
        }
        if now >= self.schedule.onset_ends_at && self.partitioned[sender].contains(recipient) {
            return [None, None];
        }
        while now >= self.redraw_at {
            self.redraw_blocked_links();
        }
        let is_blocked = self.blocked[class as usize][sender].contains(recipient);
        if fault != NetworkFault::Asynchrony {
            return [(!is_blocked).then_some(delay), None];
        }
        let (period_ns, is_late) = (self.schedule.get_period_ns(), random.draw_chance(self.late_percent));
        if is_blocked || random.draw_chance(self.loss_percent) {
            [is_late.then(|| random.draw_number(1..=7 * period_ns)), None]
        } else if is_late {
            [delay + random.draw_number(0..=3 * HOP), random.draw_number(1..=2 * period_ns)].map(Some)
        } else {
            [Some(delay), None]
        }
    }

    fn enqueue_packet(&mut self, now: Time, recipient: usize) -> Option<Time> {
        let usual_time = if self.schedule.scenario.is_byzantine() { CONTESTED_SERVICE_TIME } else { SERVICE_TIME };
        let service_time = if now < self.schedule.faults_end_at { self.hop_max / 3 } else { usual_time };
        let delay = (self.busy_until[recipient] - now).max(0) + service_time;
        (delay <= QUEUE_DELAY_MAX).then(|| {
            self.busy_until[recipient] = now + delay;
            delay
        })
    }

    fn redraw_blocked_links(&mut self) {
        let (schedule, random) = (self.schedule, &mut self.random);
        let duration_max = match schedule.scenario.network_fault {
            NetworkFault::Asynchrony => {
                let isolated = random.draw_index(3 * REPLICA_COUNT);
                self.blocked = self
                    .blocked_percents
                    .map(|percent| draw_links(|i, j| i == isolated || j == isolated || random.draw_chance(percent)));
                random.draw_item(&[1, 2, 3])
            }
            NetworkFault::LinkFailures => {
                let (percent, kept_percent) = (random.draw_item(&[0, 15, 30, 60]), random.draw_item(&[0, 70]));
                let (survivors, previous) = (schedule.get_survivors(), self.blocked[0]);
                let links = draw_links(|i, j| {
                    let joins_survivors = survivors.contains(&i) && survivors.contains(&j);
                    let is_failed = if random.draw_chance(kept_percent) {
                        previous[i].contains(j)
                    } else {
                        random.draw_chance(percent)
                    };
                    is_failed && !(joins_survivors && schedule.scenario.has_voter_attacks())
                });
                self.blocked = [links; _];
                random.draw_item(&[20, 100, 140])
            }
            _ => 1 << 20,
        };
        self.redraw_at += random.draw_number(1..=duration_max * schedule.get_period_ns());
    }
}

fn draw_links(mut is_blocked: impl FnMut(usize, usize) -> bool) -> Links {
    std::array::from_fn(|sender| (0..REPLICA_COUNT).filter(|&recipient| is_blocked(sender, recipient)).collect())
}
