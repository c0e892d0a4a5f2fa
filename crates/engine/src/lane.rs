//! A lane is one shard within one node: its links, its lock and what workers need to know about it without the lock.

use crate::budget::Budget;
use crate::constants::{LOCK_RETRY_DELAY, LOCK_TIMEOUT};
use crate::fair_queue::FairQueue;
use crate::loss_detector::LossDetector;
use crate::network_pair::NetworkPair;
use crate::published_timeline::PublishedTimeline;
use crate::reply_pacer::ReplyPacer;
use crate::{BlockWriter, DropReason, Host, LinkSet, Node, Record, Role, Shard, Work};
use crossbeam_utils::CachePadded;
use quorumloop_protocol::{CHECKPOINT_PERIODS, Clock, LOG_LENGTH, Rejection};
use quorumloop_wire::{Certificate, NodeId, PAYLOAD_SIZE_MAX, Sample, Time};
use spin::mutex::{SpinMutex, SpinMutexGuard};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed};

/// Above what the former workers can still send on a link that a successor has replaced.
const SUCCESSOR_NONCE_DISTANCE: u64 = 1 << 32;

pub struct Link {
    pub peer: NodeId,
    pub role: Role,
    /// The index of the peer's device in the lane's shard; 0 for a replica.
    pub device_index: usize,
    /// `None` between two replicas.
    pub interface_hash: Option<u32>,
    /// In datagrams of replies to the peer's `FETCH`. See [`create_reply_budget`].
    pub reply_budget: Budget,
    /// `None` for a device node.
    reply_pacer: Option<Arc<ReplyPacer>>,
    /// The monotonic time from which the next datagram is recorded as [`Record::Heard`].
    pub witness_at: AtomicI64,
    /// Of all datagrams sent on it. It numbers their nonces.
    pub sent_count: AtomicU64,
    pub loss_detector: LossDetector,
    /// `None` if the node has one network.
    pub network_pair: Option<Box<NetworkPair>>,
    drop_counts: [AtomicU32; DropReason::ALL.len()],
}

/// See [`Lane::try_claim_input`].
pub struct InputClaim {
    expires_at: Time,
}

pub struct Lane<State> {
    /// As it was when the lane was created. Its loops can have been masked or renamed since, and its replacement can have advanced.
    pub shard: Shard,
    /// The sensor nodes, the replicas, then the actuator nodes in the order of their devices.
    pub links: Vec<Arc<Link>>,
    pub timeline: Arc<PublishedTimeline>,
    core: Arc<LaneCore<State>>,
}

impl<State> std::ops::Deref for Lane<State> {
    type Target = LaneCore<State>;

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        &self.core
    }
}

/// What a lane shares with its [successor](Lane::create_successor).
pub struct LaneCore<State> {
    /// Each role of a peer, with its links. A visit so takes no time for the links that it does not use.
    role_links: Vec<(Role, LinkSet)>,
    /// By device: the links to its actuator nodes.
    actuator_links: Vec<LinkSet>,
    pub queue: FairQueue,
    /// That of the node which has created the lane, so that a successor continues its nonces.
    pub nonce_seed: u128,
    state: CachePadded<SpinMutex<State>>,
    /// See [`Self::try_claim_input`].
    claimed_until: CachePadded<AtomicI64>,
    /// The next timer; [`Time::MIN`] if work is ready. This and the other times here are monotonic.
    pub wake_at: AtomicI64,
    /// [`Time::MAX`] before the first visit.
    pub visited_at: AtomicI64,
    /// A worker is overdue with work from this lane.
    pub needs_repeat: AtomicBool,
    /// Repeating adds load, which could make more work overdue. The limit breaks that cycle.
    pub repeat_budget: Budget,
    /// Bit `i` tells that a `FETCH` of replica `i` waits for its reply.
    pub requesting_peers: AtomicU8,
    /// For the next [`Record::Busy`]; 0 if there is none.
    pub busy_duration: AtomicI64,
    /// The same for [`Record::HostStall`].
    pub stall_duration: AtomicI64,
    has_drops: AtomicBool,
}

/// Returns the datagrams per period that a device's link stays under: its frames or its feedback, which a second worker may
/// repeat, in half-filled datagrams, and its clock messages. Returns `None` for a replica's link.
fn find_datagram_rate(node: &Node, shard: &Shard, link: &Link) -> Option<usize> {
    let (row_size, loop_count) =
        (node.cluster.settings.frame_layout.get_total_size(), shard.devices[link.device_index].loops.len());
    (!matches!(link.role, Role::Replica(_))).then_some(24 + loop_count * 4 * (row_size + 64) / PAYLOAD_SIZE_MAX)
}

/// Replies run in idle time, but they also load the sender's network, which the other peers need. So they are limited to
/// twice what a correct replica can use: each certificate and each logged slot once, and the votes of every period.
fn create_reply_budget(node: &Node, shard: &Shard) -> Budget {
    let settings = &node.cluster.settings;
    let slot_size = settings.frame_layout.get_total_size() + 400;
    let loop_size = Certificate::get_size_max(settings.state_size) + LOG_LENGTH as usize * slot_size;
    let datagram_count = 2 * (4 * LOG_LENGTH as usize + shard.loops.len() * loop_size / PAYLOAD_SIZE_MAX);
    Budget::new(datagram_count, CHECKPOINT_PERIODS * settings.timing.period_ns, datagram_count)
}

impl Link {
    fn new(node: &Node, shard: &Shard, peer: NodeId) -> Self {
        Self {
            peer,
            role: shard.find_role(peer).expect("a peer has a role in the shard"),
            device_index: shard.find_device_index(peer).unwrap_or(0),
            interface_hash: node.cluster.find_interface_hash(shard, [node.get_id(), peer]),
            reply_budget: create_reply_budget(node, shard),
            reply_pacer: node.reply_pacers.get(&peer).cloned(),
            witness_at: AtomicI64::new(Time::MIN),
            sent_count: AtomicU64::new(0),
            loss_detector: LossDetector::default(),
            network_pair: (node.network_count > 1).then(|| {
                NetworkPair::new(&node.network_counters, peer, node.cluster.settings.timing.delay_bound_ns).into()
            }),
            drop_counts: Default::default(),
        }
    }

    /// True if the peer is a sensor node of the source of `frame`, for its loop. `shard` is the lane's.
    #[inline]
    pub fn may_send_frame(&self, shard: &Shard, frame: &Sample) -> bool {
        let device = &shard.devices[self.device_index];
        device.loops.contains(&frame.loop_id) && device.is_supplier(frame.source, self.peer)
    }
}

impl<State> Lane<State> {
    pub fn new(node: &Node, shard: &Shard, state: State) -> Self {
        let period_ns = node.cluster.settings.timing.period_ns;
        let links: Vec<_> =
            shard.get_peers(node.get_id()).into_iter().map(|peer| Arc::new(Link::new(node, shard, peer))).collect();
        let datagram_rates: Vec<_> = links.iter().map(|link| find_datagram_rate(node, shard, link)).collect();
        let mut actuator_links = vec![0; shard.devices.len()];
        for (index, link) in links.iter().enumerate().filter(|(_, link)| link.role == Role::Actuator) {
            actuator_links[link.device_index] |= 1 << index;
        }
        let mut role_links = Vec::<(Role, LinkSet)>::new();
        for (index, link) in links.iter().enumerate() {
            match role_links.last_mut() {
                Some((role, links)) if *role == link.role => *links |= 1 << index,
                _ => role_links.push((link.role, 1 << index)),
            }
        }
        let core = LaneCore {
            role_links,
            nonce_seed: node.nonce_seed,
            actuator_links,
            queue: FairQueue::new(node.cluster.settings.timing, &datagram_rates),
            state: SpinMutex::new(state).into(),
            claimed_until: AtomicI64::new(Time::MIN).into(),
            wake_at: AtomicI64::new(Time::MIN),
            visited_at: AtomicI64::new(Time::MAX),
            needs_repeat: AtomicBool::new(false),
            repeat_budget: Budget::new(1, 2 * period_ns, 2),
            requesting_peers: AtomicU8::new(0),
            busy_duration: AtomicI64::new(0),
            stall_duration: AtomicI64::new(0),
            has_drops: AtomicBool::new(false),
        };
        Self { shard: shard.clone(), links, timeline: node.timelines[usize::from(shard.id)].clone(), core: core.into() }
    }

    /// Returns a lane with the same state if `shard` has other members. The links of the remaining ones are shared.
    pub(crate) fn create_successor(&self, node: &Node, shard: &Shard) -> Option<Self> {
        let select_link = |(former, peer): (&Arc<Link>, NodeId)| {
            // A peer that returns to this link gets the same key again, so the nonces must not start anew.
            let sent_count = (former.sent_count.load(Relaxed) + SUCCESSOR_NONCE_DISTANCE).into();
            if former.peer == peer {
                former.clone()
            } else {
                Link { sent_count, ..Link::new(node, shard, peer) }.into()
            }
        };
        (shard.member_generation != self.shard.member_generation || shard.replicas != self.shard.replicas).then(|| {
            Self {
                shard: shard.clone(),
                links: self.links.iter().zip(shard.get_peers(node.get_id())).map(select_link).collect(),
                timeline: self.timeline.clone(),
                core: self.core.clone(),
            }
        })
    }

    /// Returns the links whose role `is_selected`.
    #[inline]
    pub fn select_roles(&self, is_selected: impl Fn(Role) -> bool) -> LinkSet {
        self.role_links.iter().filter(|&&(role, _)| is_selected(role)).map(|&(_, links)| links).sum()
    }

    /// The links to the other replicas, each with its index and the peer's replica index.
    #[inline]
    pub fn get_replica_links(&self) -> impl Iterator<Item = (usize, usize, &Link)> + Clone {
        self.role_links.iter().filter_map(|&(role, links)| {
            let (Role::Replica(peer), index) = (role, links.trailing_zeros() as usize) else { return None };
            Some((index, peer, &*self.links[index]))
        })
    }

    /// The links to the replicas whose index `is_selected` accepts, each with that index and the peer's pacer.
    pub fn select_paced_links(
        &self,
        is_selected: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = (usize, &Link, &ReplyPacer)> {
        let links = self.get_replica_links().filter(move |&(_, peer, _)| is_selected(peer));
        links.filter_map(|(_, peer, link)| Some((peer, link, link.reply_pacer.as_deref()?)))
    }

    pub fn get_requesting_links(&self) -> impl Iterator<Item = (usize, &Link, &ReplyPacer)> {
        let peers = self.requesting_peers.load(Relaxed);
        self.select_paced_links(move |peer| peers >> peer & 1 == 1)
    }

    /// The time from which a `FETCH` may be answered; [`Time::MAX`] if none waits.
    #[inline]
    pub fn get_reply_time(&self, now: Time) -> Time {
        if self.requesting_peers.load(Relaxed) == 0 {
            return Time::MAX;
        }
        let links = self.get_requesting_links();
        links
            .map(|(_, link, pacer)| link.reply_budget.get_ready_time().max(pacer.get_ready_time(now)))
            .fold(Time::MAX, Time::min)
    }

    /// Returns the links on which input may be waiting.
    #[inline]
    pub fn poll_links(&self, host: &mut dyn Host) -> LinkSet {
        self.queue.select_waiting_links(host.poll_links(self.shard.id))
    }

    /// Returns the links to the actuator nodes of the device `device_index`.
    #[inline]
    pub fn select_actuators(&self, device_index: usize) -> LinkSet {
        self.actuator_links[device_index]
    }

    /// True while a worker reads the lane's links or holds its lock.
    #[inline]
    pub fn is_in_use(&self, now: Time) -> bool {
        now < self.claimed_until.load(Relaxed) || self.state.is_locked()
    }

    /// Returns the right to read the links, unless another worker has had it for less than `timeout`.
    ///
    /// All idle workers see a datagram of an unattended lane at once. If each read one link, they would then queue for
    /// the lock, and the first would run timers without the input that the others hold.
    #[inline]
    pub fn try_claim_input(&self, now: Time, timeout: Time) -> Option<InputClaim> {
        let result = self.claimed_until.fetch_update(Relaxed, Relaxed, |until| (until <= now).then_some(now + timeout));
        result.ok().map(|_| InputClaim { expires_at: now + timeout })
    }

    /// Call once the input has been stored or dropped. It has no effect if another worker has claimed it since.
    #[inline]
    pub fn release_input(&self, claim: InputClaim) {
        _ = self.claimed_until.compare_exchange(claim.expires_at, Time::MIN, Relaxed, Relaxed);
    }

    /// Returns the state and a wall clock reading taken under the lock, or `None` after [`LOCK_TIMEOUT`]. The caller then
    /// drops its input: retransmission and repetition recover it, and the worker stays available for other lanes.
    #[inline]
    pub fn lock_state(&self, polled_at: Time, host: &mut dyn Host) -> Option<(SpinMutexGuard<'_, State>, Clock)> {
        let mut deadline = None;
        loop {
            let guard = if self.state.is_locked() { None } else { self.state.try_lock() };
            let clock = host.read_clock();
            if let Some(guard) = guard {
                // If the process was stopped since `polled_at`, the next poll must still see that gap.
                self.visited_at.store(polled_at, Relaxed);
                return Some((guard, clock));
            }
            if clock.monotonic > *deadline.get_or_insert(clock.monotonic + LOCK_TIMEOUT) {
                self.links.iter().for_each(|link| self.count_drops(link, DropReason::ShardLocked, 1));
                self.needs_repeat.store(true, Relaxed);
                return None;
            }
            host.note_work(Work::TimeSlice(LOCK_RETRY_DELAY));
            std::hint::spin_loop();
        }
    }

    #[inline]
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.wake_at.load(Relaxed) || self.needs_repeat.load(Relaxed)
    }

    /// Returns true, once, if the holder of the lock must repeat the lane's work.
    #[inline]
    pub fn take_repeat(&self, block: &mut BlockWriter) -> bool {
        let needs_repeat = self.needs_repeat.load(Relaxed) && self.needs_repeat.swap(false, Relaxed);
        if needs_repeat {
            block.push_record(&Record::Repeated);
        }
        needs_repeat
    }

    #[cold]
    pub fn count_drops(&self, link: &Link, reason: DropReason, count: u32) {
        link.drop_counts[reason as usize].fetch_add(count, Relaxed);
        self.has_drops.store(true, Relaxed);
    }

    /// Passes the result of [`Self::finish_block`] to the host. The caller holds the lock.
    #[inline]
    pub fn record_block(&self, block: &mut BlockWriter, host: &mut dyn Host) {
        if let Some(bytes) = self.finish_block(block) {
            host.record_block(self.shard.id, bytes);
        }
    }

    /// Adds the drop counts and the busy duration to `block`, and returns it unless it is empty.
    #[inline]
    pub fn finish_block<'a>(&self, block: &'a mut BlockWriter) -> Option<&'a [u8]> {
        if self.has_drops.load(Relaxed) && self.has_drops.swap(false, Relaxed) {
            for link in &self.links {
                let counts = DropReason::ALL.into_iter().zip(&link.drop_counts);
                for (reason, count) in counts.filter(|(_, count)| count.load(Relaxed) > 0) {
                    block.push_record(&Record::Dropped { peer: link.peer, reason, count: count.swap(0, Relaxed) });
                }
            }
        }
        if self.stall_duration.load(Relaxed) > 0 {
            block.push_record(&Record::HostStall { duration: self.stall_duration.swap(0, Relaxed) });
        }
        if self.busy_duration.load(Relaxed) > 0 {
            block.push_record(&Record::Busy { duration: self.busy_duration.swap(0, Relaxed) });
        }
        block.find_block()
    }
}

impl From<Rejection> for DropReason {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Malformed => Self::Malformed,
            Rejection::OutOfRange => Self::OutOfRange,
        }
    }
}

impl From<quorumloop_wire::DecodeError> for DropReason {
    fn from(_: quorumloop_wire::DecodeError) -> Self {
        Self::Malformed
    }
}
