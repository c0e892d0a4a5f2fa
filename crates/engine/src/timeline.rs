//! Connects a lane to its shard's timeline: converts its clock, and exchanges the clock messages.

use crate::constants::CLOCK_ANSWER_RATE;
use crate::lane::Lane;
use crate::link::{Inbox, Sender};
use crate::{DropReason, Host, LinkSet, Node, Role};
use quorumloop_protocol::{Clock, TimelineFollower, TimelineOwner};
use quorumloop_wire::{ClockMessage, DatagramBuffer, Kind, REPLICA_COUNT, SOURCE_COUNT_MAX, Time};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

/// The links of an actuator node.
const DEVICE_LINK_COUNT_MAX: usize = REPLICA_COUNT + SOURCE_COUNT_MAX;

/// One shard's timeline on this node as of the lane's last visit, for threads that do not hold the lane's lock.
#[derive(Default)]
pub struct PublishedTimeline {
    shift: AtomicI64,
    offset: AtomicI64,
    may_be_shifted: AtomicBool,
}

impl PublishedTimeline {
    /// The shard's time minus the wall clock.
    #[inline]
    pub fn get_shift(&self) -> Time {
        self.shift.load(Relaxed)
    }

    /// The shard's time minus the monotonic clock.
    #[inline]
    pub fn get_offset(&self) -> Time {
        self.offset.load(Relaxed)
    }

    /// True unless the shard's time is known to be the wall clock.
    #[inline]
    pub(crate) fn is_shifted(&self) -> bool {
        self.get_shift() != 0 || self.may_be_shifted.load(Relaxed)
    }

    /// See [`quorumloop_protocol::FenceGuard::may_be_shifted`].
    pub(crate) fn publish_doubt(&self, may_be_shifted: bool) {
        self.may_be_shifted.store(may_be_shifted, Relaxed);
    }

    /// A store would invalidate the cache line on the other cores, so only a change is stored.
    #[inline]
    fn publish_clock(&self, clock: Clock, wall: Clock) {
        if (self.get_shift(), self.get_offset()) != (clock.now - wall.now, clock.get_offset()) {
            self.shift.store(clock.now - wall.now, Relaxed);
            self.offset.store(clock.get_offset(), Relaxed);
        }
    }
}

/// The clock messages that a worker sends once it has released the lane's lock.
pub struct ClockOutbox {
    messages: Vec<(LinkSet, ClockMessage)>,
    buffer: DatagramBuffer,
}

impl ClockOutbox {
    #[expect(clippy::new_without_default, reason = "it allocates")]
    pub fn new() -> Self {
        Self { messages: Vec::with_capacity(DEVICE_LINK_COUNT_MAX + 1), buffer: DatagramBuffer::new(1) }
    }

    /// Queues a follower's request, if there is one.
    #[inline]
    pub fn push_request<State>(&mut self, lane: &Lane<State>, request: Option<(u32, ClockMessage)>) {
        if let Some((devices, request)) = request {
            self.messages.push((lane.select_actuators(devices), request));
        }
    }

    #[inline]
    pub fn send_messages<State>(&mut self, node: &Node, lane: &Lane<State>, sender: &mut Sender, host: &mut dyn Host) {
        for (links, message) in self.messages.drain(..) {
            message.encode_in_buffer(&mut self.buffer);
            sender.send_on_links(node, lane, &mut self.buffer, message.time, host, links);
        }
    }
}

/// Returns the links whose role `is_selected`.
#[inline]
pub fn select_roles<State>(lane: &Lane<State>, is_selected: impl Fn(Role) -> bool) -> LinkSet {
    lane.links.iter().enumerate().map(|(index, link)| LinkSet::from(is_selected(link.role)) << index).sum()
}

/// Passes each clock message of `inbox` to `store`, with the index of its link. `store` returns false if the link's
/// role sends none.
#[cold]
fn read_messages<State>(lane: &Lane<State>, inbox: &Inbox, mut store: impl FnMut(usize, &ClockMessage) -> bool) {
    for datagram in inbox.get_datagrams().filter(|datagram| datagram.kind == Kind::Clock) {
        if !ClockMessage::parse(datagram.payload).is_ok_and(|message| store(datagram.link_index, &message)) {
            lane.count_drops(&lane.links[datagram.link_index], DropReason::Malformed, 1);
        }
    }
}

/// Gives `follower` the clock messages of `inbox`, and returns the shard's clock for the reading `wall`.
#[inline]
pub fn follow_timeline<State>(
    follower: &mut TimelineFollower,
    lane: &Lane<State>,
    inbox: &Inbox,
    wall: Clock,
) -> Clock {
    if inbox.has_clock_messages {
        read_messages(lane, inbox, |link_index, message| {
            let link = &lane.links[link_index];
            let is_from_actuator = link.role == Role::Actuator;
            is_from_actuator.then(|| follower.store_message(link.device_index, message, wall)).is_some()
        });
    }
    let clock = follower.convert_clock(wall);
    lane.timeline.publish_clock(clock, wall);
    clock
}

/// The actuator node's side.
pub struct OwnedTimeline {
    pub owner: TimelineOwner,
    answer_interval: Time,
    /// By link: the monotonic time from which a request is answered.
    answer_times: [Time; DEVICE_LINK_COUNT_MAX],
    /// The replicas, and the sensor nodes that have sent a request. Other sensor nodes may not know the message.
    follower_links: LinkSet,
}

impl OwnedTimeline {
    pub fn new(node: &Node, wall: Clock) -> Self {
        Self {
            owner: TimelineOwner::new(&node.cluster.settings, wall),
            answer_interval: node.cluster.settings.timing.period_ns / CLOCK_ANSWER_RATE,
            answer_times: [Time::MIN; _],
            follower_links: 0,
        }
    }

    /// Handles the requests of `inbox`, and returns the shard's clock for the reading `wall`.
    #[inline]
    pub fn serve_requests<State>(
        &mut self,
        lane: &Lane<State>,
        inbox: &Inbox,
        wall: Clock,
        outbox: &mut ClockOutbox,
    ) -> Clock {
        if inbox.has_clock_messages {
            read_messages(lane, inbox, |link_index, request| {
                self.serve_request(link_index, lane.links[link_index].role, request, wall, outbox);
                true
            });
        }
        let clock = self.owner.convert_clock(wall);
        if let Some(announcement) = self.owner.take_announcement(clock) {
            self.follower_links |= select_roles(lane, |role| matches!(role, Role::Replica(_)));
            outbox.messages.push((self.follower_links, announcement));
            // The followers react at once.
            self.answer_times = [Time::MIN; _];
        }
        lane.timeline.publish_clock(clock, wall);
        clock
    }

    fn serve_request(
        &mut self,
        link_index: usize,
        role: Role,
        request: &ClockMessage,
        wall: Clock,
        outbox: &mut ClockOutbox,
    ) {
        self.follower_links |= 1 << link_index;
        if let Role::Replica(replica) = role {
            self.owner.store_report(replica, request, wall);
        }
        let clock = self.owner.convert_clock(wall);
        if let Some(answer) = self.owner.create_answer(request, clock)
            && wall.monotonic >= self.answer_times[link_index]
        {
            self.answer_times[link_index] = wall.monotonic + self.answer_interval;
            outbox.messages.push((1 << link_index, answer));
        }
    }
}
