//! Connects a lane to its shard's timeline: converts its clock, and exchanges the clock messages.

use crate::constants::{CLOCK_ANSWER_COUNT_MAX, CLOCK_ANSWER_DATAGRAM_COST};
use crate::fair_queue::list_links;
use crate::lane::Lane;
use crate::link::{Inbox, Sender};
use crate::{DropReason, Host, LinkSet, Node, Role, Shard};
use quorumloop_protocol::{Clock, Timeline, TimelineRole, UsedPeriods};
use quorumloop_wire::{ClockMessage, DatagramBuffer, Kind, Period, REPLICA_COUNT, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Late or duplicated clock answers hide at most this many later losses.
const LATE_ANSWER_COUNT_MAX: i8 = 2;
/// A clock with a larger error bound counts as unsynchronized. The kernel's bound grows by 0.5 ms for each second without an update.
const CLOCK_ERROR_MAX: Time = 1_000_000_000;
/// A larger difference between two readings of the wall clock's offset is a step.
const CLOCK_STEP_MIN: u64 = 1_000_000;

/// The clock messages that a worker sends once it has released the lane's lock.
pub struct ClockOutbox {
    messages: Vec<(LinkSet, ClockMessage)>,
    buffer: DatagramBuffer,
}

impl ClockOutbox {
    /// It has room for the answers on every link, a request and both forms of an announcement.
    #[expect(clippy::new_without_default, reason = "it allocates")]
    pub fn new() -> Self {
        Self {
            messages: Vec::with_capacity(CLOCK_ANSWER_COUNT_MAX * LinkSet::BITS as usize + 3),
            buffer: DatagramBuffer::new(1),
        }
    }

    pub fn clear(&mut self) {
        self.messages.clear();
    }

    #[inline]
    pub fn send_messages<State>(&mut self, node: &Node, lane: &Lane<State>, sender: &mut Sender, host: &mut dyn Host) {
        for (links, message) in self.messages.drain(..) {
            let started_at = host.read_clock().monotonic;
            message.encode_in_buffer(&mut self.buffer);
            sender.send_on_links(node, lane, &mut self.buffer, message.time, host, links);
            if !message.is_request() && message.token != 0 {
                // A rate limit would let a replayed request displace a new one, so an answer uses its link's share instead.
                let duration = host.read_clock().monotonic - started_at;
                for link_index in list_links(links) {
                    lane.queue.add_service(link_index, CLOCK_ANSWER_DATAGRAM_COST, duration, true);
                }
            }
        }
    }
}

/// The timeline of a lane in any role.
#[derive(educe::Educe)]
#[educe(Clone)]
pub struct LaneTimeline {
    pub timeline: Timeline,
    /// By replica index: requests minus answers, from its first answer on. Late answers make it negative.
    unanswered_counts: [Option<i8>; REPLICA_COUNT],
}

impl LaneTimeline {
    /// `wall` must have been read in this process.
    pub fn new(node: &Node, shard: &Shard, wall: Clock) -> Self {
        let (settings, node_id) = (&node.cluster.settings, node.get_id());
        let role = match shard.find_role(node_id).expect("the node has a role in the shard") {
            Role::Replica(index) => TimelineRole::Replica(index),
            Role::Sensor => TimelineRole::Sensor,
            Role::Actuator => TimelineRole::Actuator,
        };
        let seed = xxh3_64_with_seed(&node.nonce_seed.to_le_bytes(), shard.id.into());
        let mut timeline = Timeline::new(settings, role, wall, seed, Period::from(node_id) + Period::from(shard.id));
        if let TimelineRole::Replica(_) = role {
            timeline.restore_saved_timeline(node.saved_timelines.get(&shard.id).copied().unwrap_or_default(), wall);
        }
        node.timelines[usize::from(shard.id)].publish_clock(&timeline, wall);
        Self { timeline, unanswered_counts: [None; _] }
    }

    /// Handles the clock messages of `inbox`, queues those that are due, and returns the shard's clock for the reading
    /// `wall`. Only a replica's timeline calls `get_used_periods`.
    #[inline]
    pub fn update_clock<State>(
        &mut self,
        (lane, inbox): (&Lane<State>, &Inbox),
        wall: Clock,
        outbox: &mut ClockOutbox,
        read_clock_lead: impl FnOnce() -> Time,
        get_used_periods: impl Fn() -> UsedPeriods,
    ) -> Clock {
        if self.timeline.is_slew_check_due(wall) {
            self.timeline.store_clock_lead(read_clock_lead(), wall);
        }
        if inbox.has_clock_messages {
            self.read_messages(lane, inbox, wall, outbox, &get_used_periods);
        }
        if let Some(message) = self.timeline.take_announcement(wall) {
            let device_links = lane.select_roles(|role| !matches!(role, Role::Replica(_)));
            outbox.messages.push((lane.select_roles(|_| true) & !device_links, message));
            outbox.messages.extend(convert_for_device(message).map(|message| (device_links, message)));
        }
        if let Some((replicas, request)) = self.timeline.take_request(wall) {
            let links = lane.select_roles(|role| matches!(role, Role::Replica(index) if replicas.contains(index)));
            outbox.messages.push((links, request));
            for (replica, count) in self.unanswered_counts.iter_mut().enumerate() {
                *count = count.map(|count| count.saturating_add(replicas.contains(replica).into()));
            }
        }
        lane.timeline.publish_clock(&self.timeline, wall)
    }

    #[cold]
    fn read_messages<State>(
        &mut self,
        lane: &Lane<State>,
        inbox: &Inbox,
        wall: Clock,
        outbox: &mut ClockOutbox,
        get_used_periods: &dyn Fn() -> UsedPeriods,
    ) {
        for (_, replica, _) in lane.get_replica_links().filter(|(index, ..)| inbox.renewal_links >> index & 1 == 1) {
            self.timeline.schedule_request(replica, wall);
        }
        let mut answer_counts = [0; LinkSet::BITS as usize];
        for datagram in inbox.get_datagrams().filter(|datagram| datagram.kind == Kind::Clock) {
            let (link, answer_count) = (&lane.links[datagram.link_index], &mut answer_counts[datagram.link_index]);
            match (ClockMessage::parse(datagram.payload), link.role) {
                (Ok(request), _) if request.is_request() && self.timeline.is_replica() => {
                    let answer = self.timeline.create_answer(&request, wall);
                    let answer =
                        if matches!(link.role, Role::Replica(_)) { Some(answer) } else { convert_for_device(answer) };
                    if let Some(entry) = answer.map(|answer| (1 << datagram.link_index, answer))
                        && *answer_count < CLOCK_ANSWER_COUNT_MAX
                        && !outbox.messages.contains(&entry)
                    {
                        *answer_count += 1;
                        outbox.messages.push(entry);
                    }
                }
                (Ok(message), Role::Replica(replica)) if !message.is_request() => {
                    if message.token != 0 {
                        let count = self.unanswered_counts[replica].get_or_insert(1);
                        if *count > 1 {
                            lane.count_drops(link, DropReason::Lost, 1);
                        }
                        *count = (*count - 1).clamp(-LATE_ANSWER_COUNT_MAX, 0);
                    }
                    self.timeline.store_message(replica, &message, wall, get_used_periods)
                }
                _ => lane.count_drops(link, DropReason::Malformed, 1),
            }
        }
    }
}

/// Returns the bound on the error of the reading `wall`, if the kernel reports a small one and the clock has not been set since.
pub fn find_clock_error_bound(host: &mut dyn Host, wall: Clock) -> Option<Time> {
    let error_bound = host.read_clock_error_bound().filter(|&error_bound| error_bound <= CLOCK_ERROR_MAX)?;
    (host.read_clock().get_offset().abs_diff(wall.get_offset()) <= CLOCK_STEP_MIN).then_some(error_bound)
}

/// A device node gets only confirmed times, with 0 in the field `tentative`.
fn convert_for_device(message: ClockMessage) -> Option<ClockMessage> {
    (!message.is_tentative).then_some(ClockMessage {
        is_unverified: false,
        has_stored_timeline: false,
        has_moved_back: false,
        ..message
    })
}
