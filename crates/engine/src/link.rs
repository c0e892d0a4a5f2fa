//! A worker's private buffers for receiving and sending, so that neither needs the lane's lock.

use crate::budget::{DATAGRAM_COST, READ_COST, compute_payload_cost};
use crate::constants::{
    DISCARD_PIECE_TOKEN_COUNT, DISCARD_READ_COUNT_MAX, DISCARD_TOKEN_DATAGRAM_COUNT, VISIT_DATAGRAM_COUNT,
    WITNESS_PERIODS,
};
use crate::lane::{Lane, Link};
use crate::timeline::select_roles;
use crate::{BlockWriter, DropReason, Host, LinkSet, Node, RECEIVE_SIZE_MAX, Record, Role};
use quorumloop_protocol::{Clock, LOG_LENGTH, allocate_bytes};
use quorumloop_wire::{DatagramBuffer, Fingerprint, Header, Kind, NonceSequence, Time, open_datagram};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

/// An authenticated datagram in the [`Inbox`].
#[derive(Clone, Copy)]
pub struct Datagram<'a> {
    pub link_index: usize,
    pub kind: Kind,
    pub payload: &'a [u8],
}

pub struct Inbox {
    bytes: Box<[u8]>,
    used_size: usize,
    datagrams: Vec<(usize, Kind, Range<usize>)>,
    /// Per link: the datagrams read, including those that were dropped.
    read_counts: Box<[usize]>,
    /// Per link: the earliest cause of its datagrams.
    pub caused_at: Box<[Time]>,
    /// The monotonic time at which the poll that read them began.
    pub polled_at: Time,
    /// Links that have more datagrams than the visit read.
    pub unfinished_links: LinkSet,
    /// Links with a datagram whose sender counts periods on its wall clock, and those with one whose sender does not.
    pub unshifted_links: LinkSet,
    pub shifted_links: LinkSet,
    pub has_clock_messages: bool,
    /// When to look again at a link that is over its budget, or at a lane that another worker is using.
    pub throttled_until: Option<Time>,
}

impl Inbox {
    pub fn new<State>(lanes: &[Lane<State>]) -> Self {
        let link_count = lanes.iter().map(|lane| lane.links.len()).max().unwrap_or(0);
        Self {
            bytes: allocate_bytes(5 * RECEIVE_SIZE_MAX),
            used_size: 0,
            datagrams: Vec::with_capacity(link_count * (VISIT_DATAGRAM_COUNT + 128)),
            read_counts: vec![0; link_count].into(),
            caused_at: vec![Time::MAX; link_count].into(),
            polled_at: 0,
            unfinished_links: 0,
            unshifted_links: 0,
            shifted_links: 0,
            has_clock_messages: false,
            throttled_until: None,
        }
    }

    #[inline]
    pub fn clear(&mut self) {
        (self.used_size, self.unfinished_links) = (0, 0);
        self.read_counts.fill(0);
        self.caused_at.fill(Time::MAX);
        (self.unshifted_links, self.shifted_links, self.has_clock_messages) = (0, 0, false);
        self.datagrams.clear();
    }

    pub fn get_datagrams(&self) -> impl Iterator<Item = Datagram<'_>> {
        let datagrams = self.datagrams.iter().cloned();
        datagrams.map(|(link_index, kind, range)| Datagram { link_index, kind, payload: &self.bytes[range] })
    }

    /// True if the visit has left so much unread that this node must have fallen behind. One link with more to read may
    /// be a flood, and so may all links of one device among several.
    #[inline]
    pub fn has_backlog<State>(&self, lane: &Lane<State>) -> bool {
        let is_only_device = lane.shard.devices.len() == 1;
        let links = select_links(lane, self.unfinished_links);
        links.filter(|(_, link)| is_only_device || matches!(link.role, Role::Replica(_))).count() >= 2
            || is_only_device && self.unfinished_links & 1 == 1
    }

    /// Replaces the contents with datagrams from `links`. Returns true if anything was read, even if it was dropped.
    #[inline]
    pub fn receive_datagrams<State>(
        &mut self,
        node: &Node,
        lane: &Lane<State>,
        links: LinkSet,
        now: Time,
        host: &mut dyn Host,
    ) -> bool {
        self.clear();
        self.polled_at = now;
        let is_backlog = now - lane.visited_at.load(Relaxed) > LOG_LENGTH * node.cluster.settings.timing.period_ns;
        for (_, link) in select_links(lane, lane.replica_pairs & !links) {
            if link.discard_at.load(Relaxed) != Time::MAX {
                link.discard_at.store(Time::MAX, Relaxed);
            }
        }
        if links & lane.replica_pairs != 0 {
            lane.refund_common_work(now);
        }
        let mut read_links: LinkSet = 0;
        for (link_index, link) in select_links(lane, links) {
            let ready_at = link.budget.get_ready_time();
            if is_backlog {
                self.discard_backlog(lane, link, host);
            } else if now < ready_at {
                link.discard_at.fetch_min(now + node.cluster.settings.timing.period_ns, Relaxed);
                let retry_at =
                    Some(link.get_discard_time()).filter(|&time| time > now).unwrap_or(ready_at).min(ready_at);
                self.throttled_until = Some(self.throttled_until.map_or(retry_at, |time| time.min(retry_at)));
            } else {
                read_links |= LinkSet::from(self.read_link(node, lane, link_index, host)) << link_index;
            }
        }
        // One read nearly always empties a link. A poll confirms that for all links, and costs less than another read.
        if read_links != 0 {
            for (link_index, link) in select_links(lane, read_links & host.poll_links(lane.shard.id)) {
                while now >= link.budget.get_ready_time() && self.read_link(node, lane, link_index, host) {}
            }
        }
        read_links != 0
    }

    /// Discards a few datagrams of the links that are over their budget, and returns true if there were any. Left in
    /// the socket, they would delay the peer's messages for dozens of periods after it has been repaired.
    #[cold]
    pub fn discard_excess<State>(&mut self, lane: &Lane<State>, now: Time, host: &mut dyn Host) -> bool {
        let is_over_budget = |link: &Link| now < link.budget.get_ready_time() && now >= link.get_discard_time();
        if !lane.links.iter().any(is_over_budget) {
            return false;
        }
        self.clear();
        let mut token_count = 0;
        for (_, link) in select_links(lane, host.poll_links(lane.shard.id)).filter(|(_, link)| is_over_budget(link)) {
            while token_count < DISCARD_PIECE_TOKEN_COUNT
                && now >= link.discard_budget.get_ready_time()
                && let Some(reception) = host.receive_datagrams(lane.shard.id, link.peer, &mut self.bytes)
            {
                let datagram_count = reception.size.div_ceil(reception.segment_size.max(1)).max(1);
                let cost = datagram_count.div_ceil(DISCARD_TOKEN_DATAGRAM_COUNT);
                link.discard_budget.spend_tokens(cost, now);
                lane.count_drops(link, DropReason::OverBudget, datagram_count as u32);
                token_count += cost;
            }
        }
        token_count > 0
    }

    /// After a long pause a checkpoint is both newer and cheaper than what the sockets hold.
    #[cold]
    fn discard_backlog<State>(&mut self, lane: &Lane<State>, link: &Link, host: &mut dyn Host) {
        let receptions = std::iter::from_fn(|| host.receive_datagrams(lane.shard.id, link.peer, &mut self.bytes));
        let counts = receptions
            .take(DISCARD_READ_COUNT_MAX)
            .map(|reception| reception.size.div_ceil(reception.segment_size.max(1)) as u32);
        lane.count_drops(link, DropReason::Backlog, counts.sum());
    }

    /// Reads once. Returns false if the link is empty, or has had its share of the visit.
    fn read_link<State>(&mut self, node: &Node, lane: &Lane<State>, link_index: usize, host: &mut dyn Host) -> bool {
        let (link, start) = (&lane.links[link_index], self.used_size);
        if self.read_counts[link_index] >= VISIT_DATAGRAM_COUNT || self.bytes.len() - start < RECEIVE_SIZE_MAX {
            self.unfinished_links |= 1 << link_index;
            return false;
        }
        let buffer = &mut self.bytes[start..][..RECEIVE_SIZE_MAX];
        let Some(reception) = host.receive_datagrams(lane.shard.id, link.peer, buffer) else { return false };
        let (end, segment_size) = (start + reception.size, reception.segment_size.max(1));
        let datagram_count = reception.size.div_ceil(segment_size).max(1);
        self.used_size = end;
        self.read_counts[link_index] += datagram_count;
        let read_cost = if link.is_replica_pair { READ_COST } else { 0 };
        link.budget.spend_tokens(read_cost + DATAGRAM_COST * datagram_count, self.polled_at);
        for offset in (start..end).step_by(segment_size) {
            if let Err(reason) = self.accept_datagram(node, lane, link_index, offset..end.min(offset + segment_size)) {
                lane.count_drops(link, reason, 1);
            }
        }
        if link.is_replica_pair {
            lane.refund_common_work(self.polled_at);
        }
        true
    }

    #[inline]
    fn accept_datagram<State>(
        &mut self,
        node: &Node,
        lane: &Lane<State>,
        link_index: usize,
        range: Range<usize>,
    ) -> Result<(), DropReason> {
        let link = &lane.links[link_index];
        let key = node.keyring.get_incoming_key(link.peer);
        let (header, kind, payload) =
            open_datagram(&self.bytes[range], key).map_err(|_| DropReason::Unauthenticated)?;
        if matches!(kind, Kind::Messages | Kind::Checkpoints) {
            compare_fingerprints(header.fingerprint, node.cluster.fingerprint)?;
        }
        if (header.sender, header.shard) != (link.peer, lane.shard.id)
            || self.datagrams.len() == self.datagrams.capacity()
        {
            return Err(DropReason::Malformed);
        }
        if link.is_replica_pair {
            if link.budget.is_overdrawn(self.polled_at) {
                return Err(DropReason::OverBudget);
            }
            link.budget.spend_tokens(compute_payload_cost(kind, payload), self.polled_at);
        }
        let start = payload.as_ptr().addr() - self.bytes.as_ptr().addr();
        self.datagrams.push((link_index, kind, start..start + payload.len()));
        *if header.is_shifted { &mut self.shifted_links } else { &mut self.unshifted_links } |= 1 << link_index;
        self.has_clock_messages |= kind == Kind::Clock;
        // No deadline depends on these kinds, so their delay explains no miss.
        if !matches!(kind, Kind::Feedback | Kind::Simulated | Kind::EarlyOutputs | Kind::Clock) {
            // Frames name their tick as the cause, but their hop starts after the sensor delay.
            let delay = if kind == Kind::Frames { node.cluster.settings.timing.sensor_delay_ns } else { 0 };
            self.caused_at[link_index] = self.caused_at[link_index].min(header.caused_at.saturating_add(delay));
        }
        Ok(())
    }

    /// Records the links whose datagrams, handled at `clock`, took longer than the delay bound, and from time to
    /// time those that had any.
    #[inline]
    pub fn record_late_hops<State>(&self, node: &Node, lane: &Lane<State>, clock: Clock, block: &mut BlockWriter) {
        for (link, &caused_at) in lane.links.iter().zip(&self.caused_at) {
            if caused_at < clock.now - node.cluster.settings.timing.delay_bound_ns {
                block.push_record(&Record::LateHop { peer: link.peer, caused_at });
            }
            if caused_at != Time::MAX && clock.monotonic >= link.witness_at.load(Relaxed) {
                let interval = WITNESS_PERIODS * node.cluster.settings.timing.period_ns;
                link.witness_at.store(clock.monotonic + interval, Relaxed);
                block.push_record(&Record::Heard { peer: link.peer });
            }
        }
    }
}

/// Returns each of `links` with its index.
#[inline]
pub fn select_links<State>(lane: &Lane<State>, mut links: LinkSet) -> impl Iterator<Item = (usize, &Link)> + Clone {
    std::iter::from_fn(move || {
        let index = links.trailing_zeros() as usize;
        links &= links.wrapping_sub(1);
        Some((index, lane.links.get(index)?))
    })
}

fn compare_fingerprints(received: Fingerprint, expected: Fingerprint) -> Result<(), DropReason> {
    match received {
        _ if received.controller != expected.controller => Err(DropReason::ControllerDiffers),
        _ if received.timing != expected.timing => Err(DropReason::TimingDiffers),
        _ if received.placement != expected.placement => Err(DropReason::PlacementDiffers),
        _ => Ok(()),
    }
}

/// Authenticates and sends a worker's datagrams.
pub struct Sender {
    nonces: NonceSequence,
}

impl Sender {
    pub fn new(node: &Node, worker_index: usize) -> Self {
        Self { nonces: NonceSequence::new(node.nonce_seed.wrapping_add((worker_index as u128) << 64)) }
    }

    /// Sends `buffer` on the links whose role passes `is_recipient`, and empties it.
    #[inline]
    pub fn send_buffer<State>(
        &mut self,
        node: &Node,
        lane: &Lane<State>,
        buffer: &mut DatagramBuffer,
        caused_at: Time,
        host: &mut dyn Host,
        is_recipient: impl Fn(Role) -> bool,
    ) {
        if !buffer.is_empty() {
            self.send_on_links(node, lane, buffer, caused_at, host, select_roles(lane, is_recipient));
        }
    }

    /// Sends `buffer`, which must not be empty, on `links`, and empties it.
    pub fn send_on_links<State>(
        &mut self,
        node: &Node,
        lane: &Lane<State>,
        buffer: &mut DatagramBuffer,
        caused_at: Time,
        host: &mut dyn Host,
        links: LinkSet,
    ) {
        let (sender, shard, fingerprint) = (node.get_id(), lane.shard.id, node.cluster.fingerprint);
        let has_shift = lane.timeline.is_shifted() && sender != lane.shard.devices[0].actuator;
        let overflow_count = buffer.take_overflow_count();
        for (_, link) in select_links(lane, links) {
            let is_shifted = has_shift && matches!(link.role, Role::Replica(_));
            let header = Header { sender, shard, fingerprint, caused_at, is_shifted };
            let datagrams = buffer.seal_datagrams(&header, node.keyring.get_outgoing_key(link.peer), &mut self.nonces);
            host.send_datagrams(lane.shard.id, link.peer, datagrams);
            if overflow_count > 0 {
                lane.count_drops(link, DropReason::Overflow, overflow_count);
            }
        }
        buffer.clear();
    }
}
