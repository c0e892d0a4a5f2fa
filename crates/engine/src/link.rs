//! A worker's private buffers for receiving and sending, so that neither needs the lane's lock.

use crate::constants::{DISCARD_READ_COUNT_MAX, VISIT_DATAGRAM_COUNT, WITNESS_PERIODS};
use crate::fair_queue::{Postponed, VISIT_PAYLOAD_COUNT_MAX, VISIT_SIZE_MAX, list_links};
use crate::lane::{Lane, Link};
use crate::network_pair::Arrivals;
use crate::visit_log::{Choices, EntryReader, EntryWriter};
use crate::{ALL_NETWORKS, BlockWriter, DropReason, Host, LinkSet, Node, RECEIVE_SIZE_MAX, Record, Role};
use quorumloop_protocol::{Clock, FRAME_PERIODS, LOG_LENGTH, Timing, allocate_bytes};
use quorumloop_wire::{
    ClockMessage, DatagramBuffer, Fingerprint, Header, Kind, MessageGroup, MessageType, NonceSequence, Period,
    REPLICA_COUNT, SignedBatch, Time, get_nonce, get_sequence_number, open_datagram,
};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

/// The cause time of a datagram that is recorded as heard, but has no deadline.
const NEVER_LATE_TIME: Time = Time::MAX - 1;
pub const INBOX_SIZE: usize = 5 * RECEIVE_SIZE_MAX;

/// An authenticated datagram in the [`Inbox`].
#[derive(Clone, Copy)]
pub struct Datagram<'a> {
    /// Unique within one visit.
    pub index: usize,
    pub link_index: usize,
    pub kind: Kind,
    /// The sender's, if the recipient is a device node.
    pub timeline_id: u32,
    pub payload: &'a [u8],
}

#[derive(Clone)]
struct Entry {
    link_index: usize,
    kind: Kind,
    timeline_id: u32,
    payload: Range<usize>,
    /// It has gone back to its link's queue.
    is_postponed: bool,
    /// The current [`Inbox::serve_datagrams`] has yet to serve it.
    is_pending: bool,
}

pub struct Inbox {
    bytes: Box<[u8]>,
    used_size: usize,
    datagrams: Vec<Entry>,
    /// Per link: the datagrams read, including those that were dropped.
    read_counts: Box<[usize]>,
    /// Per link: the earliest cause of its datagrams.
    pub caused_at: Box<[Time]>,
    /// The monotonic time at which the poll that read them began.
    pub polled_at: Time,
    /// Links that have more datagrams than the visit read.
    pub unfinished_links: LinkSet,
    /// Links with a datagram whose sender follows the timeline, and not its wall clock.
    pub shifted_links: LinkSet,
    /// Links whose peer must be asked for a new challenge.
    pub renewal_links: LinkSet,
    pub has_clock_messages: bool,
    /// The worker has nothing else to do, so it also reads one link that is over its share.
    pub is_idle: bool,
    /// Input has been left for an idle worker, since this was last reset.
    pub has_skipped_input: bool,
    /// The last link that was read while it was over its share.
    excess_link_index: usize,
    /// The reads of this visit that have yielded only outdated datagrams.
    outdated_read_count: usize,
    /// Of the current read, if the node has two networks.
    arrivals: Arrivals,
    /// The visit has read something other than second copies.
    has_new_input: bool,
}

impl Inbox {
    pub fn new(node: &Node) -> Self {
        let link_count = node.get_shards().map(|shard| shard.get_peers(node.get_id()).len()).max().unwrap_or(0);
        Self {
            bytes: allocate_bytes(INBOX_SIZE),
            used_size: 0,
            datagrams: Vec::with_capacity(link_count * VISIT_PAYLOAD_COUNT_MAX),
            read_counts: vec![0; link_count].into(),
            caused_at: vec![Time::MAX; link_count].into(),
            polled_at: 0,
            unfinished_links: 0,
            shifted_links: 0,
            renewal_links: 0,
            has_clock_messages: false,
            is_idle: false,
            has_skipped_input: false,
            excess_link_index: 0,
            outdated_read_count: 0,
            arrivals: Arrivals::default(),
            has_new_input: false,
        }
    }

    #[inline]
    pub fn clear(&mut self) {
        (self.used_size, self.unfinished_links, self.outdated_read_count) = (0, 0, 0);
        self.read_counts.fill(0);
        self.caused_at.fill(Time::MAX);
        (self.shifted_links, self.renewal_links, self.has_clock_messages) = (0, 0, false);
        self.has_new_input = false;
        self.datagrams.clear();
    }

    /// The datagrams that have not been postponed.
    pub fn get_datagrams(&self) -> impl Iterator<Item = Datagram<'_>> {
        (0..self.datagrams.len())
            .filter(|&index| !self.datagrams[index].is_postponed)
            .map(|index| self.get_datagram(index))
    }

    #[inline]
    fn get_datagram(&self, index: usize) -> Datagram<'_> {
        let Entry { link_index, kind, timeline_id, payload, .. } = self.datagrams[index].clone();
        Datagram { index, link_index, kind, timeline_id, payload: &self.bytes[payload] }
    }

    /// Passes the datagrams that `is_selected` accepts to `serve`, and charges the time to their links. After one quantum, the
    /// busiest replica waits until another has caught up. If none does, its datagrams are postponed to a later visit.
    #[inline]
    pub fn serve_datagrams<State>(
        &mut self,
        lane: &Lane<State>,
        host: &mut dyn Host,
        is_selected: impl Fn(&Datagram) -> bool,
        serve: impl FnMut(Datagram, &mut dyn Host),
    ) {
        self.serve_with_choices(lane, &mut Choices::default(), host, is_selected, serve);
    }

    /// As [`Self::serve_datagrams`], in the same order as the other copy of the state.
    #[inline]
    pub fn serve_with_choices<State>(
        &mut self,
        lane: &Lane<State>,
        choices: &mut Choices,
        host: &mut dyn Host,
        is_selected: impl Fn(&Datagram) -> bool,
        mut serve: impl FnMut(Datagram, &mut dyn Host),
    ) {
        let mut pending_count = 0;
        for index in 0..self.datagrams.len() {
            let is_pending = !self.datagrams[index].is_postponed && is_selected(&self.get_datagram(index));
            self.datagrams[index].is_pending = is_pending;
            pending_count += usize::from(is_pending);
        }
        if pending_count == 0 {
            return;
        }
        let (queue, mut now) = (&lane.queue, host.read_clock().monotonic);
        let quantum_ends_at = now + queue.get_quantum();
        while pending_count > 0 {
            let (mut waiting_links, last_count): (LinkSet, _) = (0, pending_count);
            for index in 0..self.datagrams.len() {
                let Entry { link_index, is_pending: true, .. } = self.datagrams[index] else { continue };
                let must_wait = waiting_links >> link_index & 1 == 1
                    || choices.choose_postponement(
                        now >= quantum_ends_at && queue.is_leading_replica(link_index) && !self.is_within_votes(index),
                    );
                waiting_links |= LinkSet::from(must_wait) << link_index;
                if !must_wait {
                    serve(self.get_datagram(index), host);
                    let started_at = std::mem::replace(&mut now, host.read_clock().monotonic);
                    queue.add_service(link_index, 0, now - started_at, self.is_idle);
                    (self.datagrams[index].is_pending, pending_count) = (false, pending_count - 1);
                }
            }
            if pending_count == last_count {
                return self.postpone_pending(lane);
            }
        }
    }

    /// [`Self::serve_with_choices`] makes one for each datagram, and in each pass one for each replica that waits.
    pub fn count_choices(&self) -> usize {
        REPLICA_COUNT * (self.datagrams.len() + 1)
    }

    /// Writes what a replica's state may depend on. Its `Verifier` has replaced the signed checkpoints.
    pub fn write_datagrams(&self, writer: &mut EntryWriter) {
        let datagrams = || self.get_datagrams().filter(|datagram| datagram.kind != Kind::Checkpoints);
        writer.write_words([datagrams().count() as u64, self.has_clock_messages.into()]);
        [self.unfinished_links, self.shifted_links, self.renewal_links]
            .iter()
            .for_each(|links| writer.write_bytes(&links.to_le_bytes()));
        for Datagram { link_index, kind, timeline_id, payload, .. } in datagrams() {
            writer.write_words([link_index as u64, kind as u64, timeline_id.into(), payload.len() as u64]);
            writer.write_bytes(payload);
        }
    }

    pub fn read_datagrams(&mut self, reader: &mut EntryReader) {
        self.clear();
        let [datagram_count, has_clock_messages] = reader.read_words();
        self.has_clock_messages = has_clock_messages != 0;
        for links in [&mut self.unfinished_links, &mut self.shifted_links, &mut self.renewal_links] {
            let mut bytes = [0; _];
            reader.read_bytes(&mut bytes);
            *links = LinkSet::from_le_bytes(bytes);
        }
        for _ in 0..datagram_count {
            let [link_index, kind, timeline_id, size] = reader.read_words();
            let (kind, payload) = (Kind::decode(kind as u8), self.used_size..self.used_size + size as usize);
            reader.read_bytes(&mut self.bytes[payload.clone()]);
            self.used_size = payload.end;
            self.push_entry(link_index as usize, (kind.expect("it was a kind"), timeline_id as u32), payload);
        }
    }

    /// True if the datagram continues the batch of votes before it. A quantum does not end there, because the verification that
    /// has been paid for would yield only part of its votes.
    fn is_within_votes(&self, index: usize) -> bool {
        let Some(previous_index) = index.checked_sub(1) else { return false };
        let [previous, next] = [previous_index, index].map(|index| self.get_datagram(index));
        (previous.link_index, previous.kind) == (next.link_index, next.kind)
            && next.kind.has_votes()
            && matches!(
                [previous.payload, next.payload].map(SignedBatch::parse),
                [Ok(previous), Ok(next)] if next.is_continuation(&previous)
            )
    }

    #[cold]
    fn postpone_pending<State>(&mut self, lane: &Lane<State>) {
        for entry in self.datagrams.iter_mut().filter(|entry| entry.is_pending) {
            entry.is_postponed = true;
            if !lane.queue.postpone_payload(
                entry.link_index,
                (entry.kind, entry.timeline_id),
                &self.bytes[entry.payload.clone()],
            ) {
                lane.count_drops(&lane.links[entry.link_index], DropReason::Overflow, 1);
            }
        }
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

    /// Replaces the contents with datagrams from `links`. Returns true if anything but second copies was read, even if it was dropped.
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
        lane.queue.enter_period(node.cluster.settings.timing.get_period(now + lane.timeline.get_offset()));
        let (mut read_links, mut resumed_links, mut excess_links): (LinkSet, LinkSet, LinkSet) = (0, 0, 0);
        for link_index in list_links(links) {
            if is_backlog {
                self.discard_backlog(lane, link_index, host);
            } else if lane.queue.is_over_share(link_index) {
                lane.queue.note_excess(link_index, now);
                excess_links |= 1 << link_index;
            } else if self.resume_link(lane, link_index) {
                resumed_links |= 1 << link_index;
            } else {
                read_links |= LinkSet::from(self.read_link(node, lane, link_index, host)) << link_index;
            }
        }
        // One read nearly always empties a link. A poll confirms that for all links, and costs less than another read.
        if node.network_count > 1 {
            self.read_until_empty(node, lane, read_links, host);
        } else if read_links != 0 {
            for link_index in list_links(read_links & host.poll_links(lane.shard.id)) {
                while !lane.queue.is_over_share(link_index) && self.read_link(node, lane, link_index, host) {}
            }
        }
        if self.outdated_read_count > 0 {
            // Newer input has arrived meanwhile, which the rules must wait for.
            self.unfinished_links |= links;
        }
        self.has_skipped_input |= excess_links != 0;
        self.has_new_input
            || resumed_links != 0
            || self.is_idle && excess_links != 0 && self.read_excess(node, lane, excess_links, host)
    }

    /// Polls before each further read of `links`, because a read that finds a link empty must try both networks.
    fn read_until_empty<State>(&mut self, node: &Node, lane: &Lane<State>, mut links: LinkSet, host: &mut dyn Host) {
        while links != 0 {
            let waiting_links = list_links(links & host.poll_links(lane.shard.id));
            let read_link =
                |&index: &usize| !lane.queue.is_over_share(index) && self.read_link(node, lane, index, host);
            links = waiting_links.filter(read_link).map(|index| 1 << index).sum();
        }
    }

    /// Reads or discards the input of one of `links`, round robin, for at most a quantum. Returns true if it kept any.
    #[cold]
    fn read_excess<State>(&mut self, node: &Node, lane: &Lane<State>, links: LinkSet, host: &mut dyn Host) -> bool {
        let link_index = select_next_link(links, self.excess_link_index);
        let (link, ends_at) = (&lane.links[link_index], self.polled_at + lane.queue.get_quantum());
        self.excess_link_index = link_index;
        if lane.queue.is_flooded(link_index, self.polled_at) {
            let mut drop_count = 0;
            lane.queue.take_postponed(link_index, |postponed| drop_count = postponed.payloads.len() as u32);
            while let Some(reception) = host.receive_datagrams(lane.shard.id, link.peer, &mut self.bytes) {
                drop_count += reception.get_datagram_count() as u32;
                if host.read_clock().monotonic >= ends_at {
                    break;
                }
            }
            lane.count_drops(link, DropReason::OverBudget, drop_count);
            return false;
        }
        if !self.resume_link(lane, link_index) {
            // Half of the quantum is left for serving them.
            let ends_at = ends_at - lane.queue.get_quantum() / 2;
            while self.read_link(node, lane, link_index, host) && host.read_clock().monotonic < ends_at {}
        }
        self.unfinished_links = 0;
        self.used_size > 0
    }

    /// Takes the link's postponed payloads. Returns false if it has none.
    #[inline]
    fn resume_link<State>(&mut self, lane: &Lane<State>, link_index: usize) -> bool {
        self.bytes.len() - self.used_size >= VISIT_SIZE_MAX
            && lane.queue.take_postponed(link_index, |Postponed { bytes, payloads }| {
                self.bytes[self.used_size..][..bytes.len()].copy_from_slice(bytes);
                for &(header, size) in payloads {
                    self.push_entry(link_index, header, self.used_size..self.used_size + size);
                    self.used_size += size;
                }
            })
    }

    #[inline]
    fn push_entry(&mut self, link_index: usize, (kind, timeline_id): (Kind, u32), payload: Range<usize>) {
        self.datagrams.push(Entry { link_index, kind, timeline_id, payload, is_postponed: false, is_pending: false });
    }

    /// After a long pause a checkpoint is both newer and cheaper than what the sockets hold.
    #[cold]
    fn discard_backlog<State>(&mut self, lane: &Lane<State>, link_index: usize, host: &mut dyn Host) {
        let link = &lane.links[link_index];
        lane.queue.take_postponed(link_index, |_| ());
        let receptions = std::iter::from_fn(|| host.receive_datagrams(lane.shard.id, link.peer, &mut self.bytes));
        let counts = receptions.take(DISCARD_READ_COUNT_MAX).map(|reception| reception.get_datagram_count() as u32);
        lane.count_drops(link, DropReason::Backlog, counts.sum());
    }

    /// Reads once. Returns false if the link is empty, or has had its share of the visit.
    fn read_link<State>(&mut self, node: &Node, lane: &Lane<State>, link_index: usize, host: &mut dyn Host) -> bool {
        let (link, start) = (&lane.links[link_index], self.used_size);
        if self.read_counts[link_index] >= VISIT_DATAGRAM_COUNT || self.bytes.len() - start < RECEIVE_SIZE_MAX {
            self.unfinished_links |= 1 << link_index;
            return false;
        }
        let (buffer, started_at) = (&mut self.bytes[start..][..RECEIVE_SIZE_MAX], host.read_clock().monotonic);
        let credited_networks = link.network_pair.as_ref().map_or(0, |pair| pair.select_networks());
        let networks = if credited_networks == 0 { ALL_NETWORKS } else { credited_networks };
        let mut receive_from = |networks| host.receive_from_networks(lane.shard.id, link.peer, networks, buffer);
        let reads_excess = self.is_idle && networks != ALL_NETWORKS;
        let Some((network, reception)) =
            receive_from(networks).or_else(|| reads_excess.then(|| receive_from(!networks))?)
        else {
            self.has_skipped_input |= networks != ALL_NETWORKS;
            return false;
        };
        let (end, segment_size) = (start + reception.size, reception.segment_size.max(1));
        self.used_size = end;
        self.read_counts[link_index] += reception.get_datagram_count();
        let mut outdated_count = 0;
        for offset in (start..end).step_by(segment_size) {
            if let Err(reason) = self.accept_datagram(
                node,
                lane,
                (link_index, network),
                offset..end.min(offset + segment_size),
                started_at,
            ) {
                lane.count_drops(link, reason, 1);
                outdated_count += usize::from(reason == DropReason::Backlog);
            }
        }
        let (datagram_count, mut charged_count) = (reception.get_datagram_count(), reception.get_datagram_count());
        let mut copy_count = 0;
        if let Some(pair) = &link.network_pair {
            let arrivals = std::mem::take(&mut self.arrivals);
            pair.note_read(network, datagram_count, &arrivals);
            copy_count = arrivals.counts.get_copy_count() as usize;
            if credited_networks != 0 {
                charged_count = arrivals.counts.first_count as usize;
                self.read_counts[link_index] -= datagram_count - charged_count;
                self.used_size = if charged_count == 0 { start } else { end };
            }
            if networks >> network & 1 == 0 && charged_count == 0 {
                // The other network is empty, and this one gets one read per idle visit.
                self.has_skipped_input = true;
                return false;
            }
        }
        self.has_new_input |= copy_count < datagram_count;
        if outdated_count > 0 && outdated_count == charged_count && self.outdated_read_count < DISCARD_READ_COUNT_MAX {
            (self.used_size, self.outdated_read_count) = (start, self.outdated_read_count + 1);
            self.read_counts[link_index] -= outdated_count;
            return true;
        }
        let duration = host.read_clock().monotonic - started_at;
        lane.queue.add_service(link_index, charged_count, duration, self.is_idle);
        true
    }

    #[inline]
    fn accept_datagram<State>(
        &mut self,
        node: &Node,
        lane: &Lane<State>,
        (link_index, network): (usize, usize),
        range: Range<usize>,
        now: Time,
    ) -> Result<(), DropReason> {
        let link = &lane.links[link_index];
        let key = node.keyring.get_incoming_key(link.peer);
        let datagram = &self.bytes[range];
        let (header, kind, payload) = open_datagram(datagram, key).map_err(|_| DropReason::Unauthenticated)?;
        if let Some(pair) = &link.network_pair
            && !pair.accept_copy(network, get_nonce(datagram), now, &mut self.arrivals)
        {
            return Ok(());
        }
        if link
            .interface_hash
            .is_some_and(|hash| lane.shard.bind_hash(hash, kind) != header.fingerprint.get_interface_hash())
        {
            return Err(if kind == Kind::EarlyOutputs { DropReason::OutOfRange } else { DropReason::InterfaceDiffers });
        }
        if (header.sender, header.shard) != (link.peer, lane.shard.id)
            || self.read_counts[link_index] > VISIT_PAYLOAD_COUNT_MAX
        {
            return Err(DropReason::Malformed);
        }
        // A device node may choose its nonces in any order.
        if matches!(link.role, Role::Replica(_))
            && let gap_count @ 1.. = link.loss_detector.count_gaps(get_sequence_number(datagram))
        {
            lane.count_drops(link, DropReason::Lost, gap_count);
        }
        if let Some(period) = lane.queue.find_resumption_period()
            && is_outdated(node.cluster.settings.timing, (&header, kind, payload), period)
        {
            return Err(DropReason::Backlog);
        }
        let start = payload.as_ptr().addr() - self.bytes.as_ptr().addr();
        if let (Role::Replica(replica), None) = (link.role, link.interface_hash) {
            let challenges = &node.challenges[usize::from(lane.shard.id)];
            let period = node.cluster.settings.timing.get_period(now);
            if kind == Kind::Clock {
                // Replicas with different settings share the timeline, and nothing else.
                match (
                    compare_fingerprints(header.fingerprint, node.cluster.get_fingerprint(lane.shard.id)),
                    ClockMessage::parse(payload)?,
                ) {
                    (Err(reason), _) => lane.count_drops(link, reason, 1),
                    (Ok(()), message) if message.is_request() => {}
                    (Ok(()), message) => challenges.store_answer(replica, message.token, header.caused_at, period),
                }
            }
            let is_valid =
                kind == Kind::Clock || challenges.check_challenge(replica, header.fingerprint.get_challenge(), period);
            // A peer without a valid challenge may have restarted, and then has a new one too.
            if !is_valid || challenges.is_renewal_overdue(replica, period) {
                self.renewal_links |= 1 << link_index;
                self.has_clock_messages = true;
            }
            if !is_valid {
                return Err(DropReason::OutOfRange);
            }
        }
        self.push_entry(link_index, (kind, header.fingerprint.controller), start..start + payload.len());
        self.shifted_links |= LinkSet::from(header.is_shifted) << link_index;
        self.has_clock_messages |= kind == Kind::Clock;
        // An actuator node sends only clock requests, which show that it is running.
        if link.role == Role::Actuator {
            self.caused_at[link_index] = self.caused_at[link_index].min(NEVER_LATE_TIME);
        }
        // No deadline depends on these kinds, so their delay explains no miss.
        if !matches!(kind, Kind::Feedback | Kind::Simulated | Kind::EarlyOutputs | Kind::Clock | Kind::Receipts) {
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
            if caused_at != Time::MAX {
                link.record_presence(node.cluster.settings.timing, clock, block);
            }
        }
    }
}

impl Link {
    /// Records from time to time that the peer is heard.
    #[inline]
    pub(crate) fn record_presence(&self, timing: Timing, clock: Clock, block: &mut BlockWriter) {
        if clock.monotonic >= self.witness_at.load(Relaxed) {
            self.witness_at.store(clock.monotonic + WITNESS_PERIODS * timing.period_ns, Relaxed);
            block.push_record(&Record::Heard { peer: self.peer });
        }
    }
}

/// True if a datagram that has waited for a stalled lane is of no use in `period`: the replica would refuse its frames, or its
/// sender has repeated or superseded all its messages. Verifying its checkpoints would delay the votes, and the next slot has newer ones.
#[cold]
fn is_outdated(timing: Timing, (header, kind, payload): (&Header, Kind, &[u8]), period: Period) -> bool {
    let is_transient =
        |group: MessageGroup| matches!(group.header.message_type, MessageType::Fetch | MessageType::Report);
    timing.get_period(header.caused_at) <= period - FRAME_PERIODS
        && match kind {
            Kind::Frames => header.is_shifted,
            Kind::Checkpoints => true,
            Kind::Messages => MessageGroup::decode_all(payload).all(is_transient),
            _ => false,
        }
}

/// Returns each of `links` with its index.
#[inline]
pub fn select_links<State>(lane: &Lane<State>, links: LinkSet) -> impl Iterator<Item = (usize, &Link)> + Clone {
    list_links(links).map_while(|index| Some((index, &**lane.links.get(index)?)))
}

/// Returns the first of `links` after `last_index`, or else the first. `links` must not be empty.
#[inline]
pub fn select_next_link(links: LinkSet, last_index: usize) -> usize {
    let later_links = links >> last_index >> 1 << last_index << 1;
    if later_links == 0 { links } else { later_links }.trailing_zeros() as usize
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
pub struct Sender;

impl Sender {
    /// Reserves the next `count` nonces of a link. They are consecutive, so that the peer can detect a loss.
    #[inline]
    fn reserve_nonces<State>(&self, lane: &Lane<State>, link_index: usize, count: usize) -> NonceSequence {
        // The streams below `1 << 24` are those of injected faults.
        let stream = 1 << 24 | u128::from(lane.shard.id) << 8 | link_index as u128;
        let sent_count = lane.links[link_index].sent_count.fetch_add(count as u64, Relaxed);
        NonceSequence::new(lane.nonce_seed.wrapping_add(stream << 64 | u128::from(sent_count)))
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
            self.send_on_links(node, lane, buffer, caused_at, host, lane.select_roles(is_recipient));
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
        let (sender, shard) = (node.get_id(), lane.shard.id);
        let overflow_count = buffer.take_overflow_count();
        let clock_payload = buffer.get_payloads().next().filter(|(kind, _)| *kind == Kind::Clock);
        let clock_message = clock_payload.and_then(|(_, payload)| ClockMessage::parse(payload).ok());
        let datagram_count = buffer.get_payloads().count();
        for (link_index, link) in select_links(lane, links) {
            let is_to_replica = matches!(link.role, Role::Replica(_));
            let is_shifted = is_to_replica && !lane.shard.replicas.contains(&sender) && lane.timeline.is_confirmed();
            let challenges = &node.challenges[usize::from(shard)];
            let (fingerprint, caused_at) = match (link.interface_hash, link.role, clock_message) {
                (None, Role::Replica(replica), Some(message)) => {
                    if message.is_request() {
                        challenges.note_request(replica, message.token);
                    }
                    let period = node.cluster.settings.timing.get_period(host.read_clock().monotonic);
                    (node.cluster.get_fingerprint(lane.shard.id), challenges.create_challenge(period))
                }
                (None, Role::Replica(replica), None) => {
                    (Fingerprint::from_challenge(challenges.get_peer_challenge(replica)), caused_at)
                }
                (hash, ..) => {
                    let hash = hash.expect("a device node's link has a hash");
                    let kind = buffer.get_payloads().next().map_or(Kind::Clock, |(kind, _)| kind);
                    (lane.timeline.get_fingerprint(lane.shard.bind_hash(hash, kind)), caused_at)
                }
            };
            let header = Header { sender, shard, fingerprint, caused_at, is_shifted };
            let mut nonces = self.reserve_nonces(lane, link_index, datagram_count);
            let datagrams = buffer.seal_datagrams(&header, node.keyring.get_outgoing_key(link.peer), &mut nonces);
            host.send_datagrams(lane.shard.id, link.peer, datagrams);
            if overflow_count > 0 {
                lane.count_drops(link, DropReason::Overflow, overflow_count);
            }
        }
        buffer.clear();
    }
}
