//! A lane is one shard within one node: its links, its lock and what workers need to know about it without the lock.

use crate::budget::{Budget, DATAGRAM_COST, REPLY_COST, VERIFICATION_COST, get_input_burst, get_input_rate};
use crate::constants::{DISCARD_BURST, DISCARD_INTERVAL, LOCK_TIMEOUT};
use crate::link::select_links;
use crate::timeline::PublishedTimeline;
use crate::vote_verifier::get_vote_datagram_rate;
use crate::{BlockWriter, DropReason, Host, LinkSet, Node, Record, Role, Shard};
use crossbeam_utils::CachePadded;
use quorumloop_protocol::{Clock, Rejection};
use quorumloop_wire::{NodeId, PAYLOAD_SIZE_MAX, Sample, Time};
use spin::mutex::{SpinMutex, SpinMutexGuard};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, Ordering::Relaxed};

pub struct Link {
    pub peer: NodeId,
    pub role: Role,
    /// The index of the peer's device in the lane's shard; 0 for a replica.
    pub device_index: usize,
    /// Both ends are replicas.
    pub is_replica_pair: bool,
    /// For the peer's input. Beyond it the peer's datagrams stay in its own socket buffer, until an idle worker discards
    /// them. See [`Lane::refund_common_work`].
    pub budget: Budget,
    /// For the work that a replica causes in the background: replies to `FETCH`, and verifying certificates.
    pub background_budget: Budget,
    /// The monotonic time from which a replica's waiting datagrams are discarded; [`Time::MAX`] if none has had to wait
    /// since the socket was empty. A correct replica waits only until another has sent as much.
    pub discard_at: AtomicI64,
    /// In reads that discard datagrams.
    pub discard_budget: Budget,
    /// The monotonic time from which the next datagram is recorded as [`Record::Heard`].
    pub witness_at: AtomicI64,
    drop_counts: [AtomicU32; DropReason::ALL.len()],
}

/// See [`Lane::try_claim_input`].
pub struct InputClaim {
    expires_at: Time,
}

pub struct Lane<State> {
    pub shard: Shard,
    /// The sensor nodes, the replicas, then the actuator nodes in the order of their devices.
    pub links: Vec<Link>,
    /// The links whose ends are both replicas.
    pub replica_pairs: LinkSet,
    pub timeline: Arc<PublishedTimeline>,
    state: CachePadded<SpinMutex<State>>,
    /// See [`Self::try_claim_input`].
    claimed_until: CachePadded<AtomicI64>,
    /// The next timer; [`Time::MIN`] if work is ready. This and the other times here are monotonic.
    pub wake_at: AtomicI64,
    pub visited_at: AtomicI64,
    /// A worker is overdue with work from this lane.
    pub needs_repeat: AtomicBool,
    /// Repeating adds load, which could make more work overdue. The limit breaks that cycle.
    pub repeat_budget: Budget,
    has_drops: AtomicBool,
}

/// Returns the budget of a link from a node with `role` to `node`. `shard` holds the loops of that link.
fn create_link_budget(node: &Node, shard: &Shard, role: Role) -> Budget {
    let (settings, loop_count) = (&node.cluster.settings, shard.loops.len());
    let (period_ns, row_size) = (settings.timing.period_ns, settings.frame_layout.get_total_size());
    let get_datagram_cost = |loop_size: usize| DATAGRAM_COST * (24 + loop_count * loop_size / PAYLOAD_SIZE_MAX);
    let rate = match (shard.find_role(node.get_id()), role) {
        (Some(Role::Actuator), _) => DATAGRAM_COST * get_vote_datagram_rate(settings, shard),
        (Some(Role::Replica(_)), Role::Replica(_)) => {
            return Budget::new(get_input_rate(loop_count), period_ns, get_input_burst(loop_count));
        }
        // A worker may repeat the frames.
        _ => get_datagram_cost(4 * (row_size + 64)),
    };
    Budget::new(rate, period_ns, 8 * rate)
}

/// The rate suffices to repeat the votes of every loop in every period. The burst is for a replica that rejoins: a
/// certificate and a few logged slots per loop in one direction, and their verification in the other.
fn create_background_budget(node: &Node, shard: &Shard) -> Budget {
    let settings = &node.cluster.settings;
    let (row_size, verification_cost) =
        (settings.frame_layout.get_total_size(), VERIFICATION_COST * shard.get_batch_count());
    let get_reply_cost = |loop_size: usize| REPLY_COST * (12 + shard.loops.len() * loop_size / PAYLOAD_SIZE_MAX);
    let rate = get_reply_cost(400 + row_size) + verification_cost;
    let burst = rate + get_reply_cost(2000 + 12 * row_size + settings.state_size) + 8 * verification_cost;
    Budget::new(rate, settings.timing.period_ns, burst)
}

impl Link {
    /// A device's budgets are those of its own loops, whatever else the shard holds.
    fn new(node: &Node, shard: &Shard, peer: NodeId) -> Self {
        let (device_index, role) =
            (shard.find_device_index(peer), shard.find_role(peer).expect("a peer has a role in the shard"));
        let shard = &device_index.map_or_else(|| shard.clone(), |index| shard.select_device(&shard.devices[index]));
        Self {
            peer,
            role,
            device_index: device_index.unwrap_or(0),
            budget: create_link_budget(node, shard, role),
            is_replica_pair: matches!(role, Role::Replica(_)) && shard.replicas.contains(&node.get_id()),
            background_budget: create_background_budget(node, shard),
            discard_at: AtomicI64::new(Time::MAX),
            discard_budget: Budget::new(1, DISCARD_INTERVAL, DISCARD_BURST),
            witness_at: AtomicI64::new(Time::MIN),
            drop_counts: Default::default(),
        }
    }

    /// The monotonic time from which an idle worker may discard datagrams that are over the budget.
    pub fn get_discard_time(&self) -> Time {
        if self.is_replica_pair { self.discard_at.load(Relaxed) } else { Time::MIN }
    }

    /// True if the peer is the sensor node of the source of `frame`, for its loop. `shard` is the lane's.
    #[inline]
    pub fn may_send_frame(&self, shard: &Shard, frame: &Sample) -> bool {
        let device = &shard.devices[self.device_index];
        device.loops.contains(&frame.loop_id) && device.sources.get(frame.source) == Some(&self.peer)
    }
}

impl<State> Lane<State> {
    pub fn new(node: &Node, shard: &Shard, state: State) -> Self {
        let period_ns = node.cluster.settings.timing.period_ns;
        let links: Vec<_> =
            shard.get_peers(node.get_id()).into_iter().map(|peer| Link::new(node, shard, peer)).collect();
        Self {
            shard: shard.clone(),
            replica_pairs: links
                .iter()
                .enumerate()
                .map(|(index, link)| LinkSet::from(link.is_replica_pair) << index)
                .sum(),
            links,
            timeline: node.timelines[usize::from(shard.id)].clone(),
            state: SpinMutex::new(state).into(),
            claimed_until: AtomicI64::new(Time::MIN).into(),
            wake_at: AtomicI64::new(Time::MIN),
            visited_at: AtomicI64::new(Time::MAX),
            needs_repeat: AtomicBool::new(false),
            repeat_budget: Budget::new(1, 2 * period_ns, 2),
            has_drops: AtomicBool::new(false),
        }
    }

    /// The links to the other replicas, each with its index and the peer's replica index.
    #[inline]
    pub fn get_replica_links(&self) -> impl Iterator<Item = (usize, usize, &Link)> + Clone {
        let links = self.links.iter().enumerate();
        links.filter_map(
            |(index, link)| if let Role::Replica(peer) = link.role { Some((index, peer, link)) } else { None },
        )
    }

    /// Refunds to every peer of a replica the work that 2 of them have caused, one of which is correct. Contested slots,
    /// replies and backlogs load all links alike, so a budget limits only what one peer sends beyond the others.
    #[inline]
    pub fn refund_common_work(&self, now: Time) {
        let links = select_links(self, self.replica_pairs).map(|(_, link)| link);
        let debts = links.clone().map(|link| link.budget.get_debt(now));
        let (_, common_debt) =
            debts.fold((0, 0), |(highest, second), debt: Time| (debt.max(highest), debt.min(highest).max(second)));
        if common_debt > 0 {
            links.for_each(|link| link.budget.refund_debt(common_debt));
        }
    }

    /// Returns the links to the actuator nodes of `devices`, whose bit `i` represents device `i`. This node must not be
    /// an actuator node.
    #[inline]
    pub fn select_actuators(&self, devices: u32) -> LinkSet {
        LinkSet::from(devices) << (self.links.len() - self.shard.devices.len())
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

    /// Adds the drop counts to `block` and passes it to the host. The caller holds the lock.
    #[inline]
    pub fn record_block(&self, block: &mut BlockWriter, host: &mut dyn Host) {
        if self.has_drops.load(Relaxed) && self.has_drops.swap(false, Relaxed) {
            for link in &self.links {
                let counts = DropReason::ALL.into_iter().zip(&link.drop_counts);
                for (reason, count) in counts.filter(|(_, count)| count.load(Relaxed) > 0) {
                    block.push_record(&Record::Dropped { peer: link.peer, reason, count: count.swap(0, Relaxed) });
                }
            }
        }
        if let Some(bytes) = block.find_block() {
            host.record_block(self.shard.id, bytes);
        }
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
