//! Fair queueing among the links of one lane. It decides which input is urgent, and which waits for an idle worker.
//!
//! Each link has a *share* per period. A replica's share is the time that the second busiest replica has taken, because one of
//! those two is correct, and no rule advances on the messages of one peer. A device's share is the datagrams that its loops
//! fill. Input beyond the share is *excess*. It is served whenever the worker has nothing else to do, so it waits for no
//! timer. `journal/fair-queueing.md` has the alternatives.

use crate::constants::{BACKLOG_CREDIT_PERIODS_MAX, VISIT_DATAGRAM_COUNT};
use crate::{LinkSet, RECEIVE_SIZE_MAX};
use quorumloop_protocol::{FRAME_PERIODS, LOG_LENGTH, Timing};
use quorumloop_wire::{DATAGRAM_SIZE_MAX, Kind, Period, Time};
use spin::mutex::SpinMutex;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

/// The most bytes that one visit reads from one link.
pub const VISIT_SIZE_MAX: usize = VISIT_DATAGRAM_COUNT * DATAGRAM_SIZE_MAX + RECEIVE_SIZE_MAX;

/// The most datagrams that it reads. The kernel coalesces at most 128.
pub const VISIT_PAYLOAD_COUNT_MAX: usize = VISIT_DATAGRAM_COUNT + 128;

/// Authenticated payloads that a visit has read but not served.
#[derive(Default)]
pub struct Postponed {
    pub bytes: Vec<u8>,
    /// The kind and the size of each.
    pub payloads: Vec<((Kind, u32), usize)>,
}

struct LinkQueue {
    /// The datagrams per period of a device; `None` for a replica.
    datagram_rate: Option<usize>,
    /// In this period: the nanoseconds spent on a replica's input, or the datagrams of a device. Concurrent additions may go uncounted.
    service: AtomicI64,
    /// The nanoseconds spent on a replica's excess in this period. They have delayed no other link, so they use up no share.
    idle_service: AtomicI64,
    /// The nanoseconds of a replica's input that use up no share, because the lane has just resumed. Only the total backlogs of correct replicas
    /// are similar, so one would otherwise wait for idle time, which a resumed worker lacks for periods.
    backlog_credit: AtomicI64,
    /// The monotonic time at which excess first waited since the link was last empty; [`Time::MAX`] if none has.
    excess_since: AtomicI64,
    postponed: SpinMutex<Postponed>,
    has_postponed: AtomicBool,
}

pub struct FairQueue {
    links: Vec<LinkQueue>,
    replica_links: LinkSet,
    timing: Timing,
    period: AtomicI64,
    /// The last period that followed [`FRAME_PERIODS`] in which no worker read the lane.
    resumption_period: AtomicI64,
    /// Some link has `excess_since` or postponed payloads.
    has_excess: AtomicBool,
}

/// Returns the index of each member of `links`.
#[inline]
pub fn list_links(mut links: LinkSet) -> impl Iterator<Item = usize> + Clone {
    std::iter::from_fn(move || {
        let index = (links != 0).then(|| links.trailing_zeros() as usize);
        links &= links.wrapping_sub(1);
        index
    })
}

impl FairQueue {
    /// `datagram_rates` has the share of each device's link, and `None` for each replica's.
    pub fn new(timing: Timing, datagram_rates: &[Option<usize>]) -> Self {
        let create_postponed = || Postponed {
            bytes: Vec::with_capacity(VISIT_SIZE_MAX),
            payloads: Vec::with_capacity(VISIT_PAYLOAD_COUNT_MAX),
        };
        let create_queue = |&datagram_rate: &Option<usize>| LinkQueue {
            datagram_rate,
            service: 0.into(),
            idle_service: 0.into(),
            backlog_credit: 0.into(),
            excess_since: Time::MAX.into(),
            postponed: datagram_rate.map_or_else(create_postponed, |_| Postponed::default()).into(),
            has_postponed: false.into(),
        };
        let rates = datagram_rates.iter().enumerate();
        Self {
            links: datagram_rates.iter().map(create_queue).collect(),
            replica_links: rates.map(|(index, rate)| LinkSet::from(rate.is_none()) << index).sum(),
            timing,
            period: 0.into(),
            resumption_period: 0.into(),
            has_excess: false.into(),
        }
    }

    /// For how long a worker serves excess before it looks for other work.
    #[inline]
    pub fn get_quantum(&self) -> Time {
        self.timing.delay_bound_ns / 10
    }

    /// Renews the shares if `period` is new. A device also gets those of the periods in which no worker read the lane.
    #[inline]
    pub fn enter_period(&self, period: Period) {
        if self.period.load(Relaxed) != period {
            let last_period = self.period.swap(period, Relaxed);
            let skipped_count = (period - last_period - 1).clamp(0, LOG_LENGTH);
            if skipped_count >= FRAME_PERIODS && last_period != 0 {
                self.resumption_period.store(period, Relaxed);
                let credit = skipped_count.min(BACKLOG_CREDIT_PERIODS_MAX) * self.get_lead();
                list_links(self.replica_links)
                    .for_each(|index| self.links[index].backlog_credit.store(credit, Relaxed));
            }
            for link in &self.links {
                link.service.store(-skipped_count * link.datagram_rate.unwrap_or(0) as i64, Relaxed);
                link.idle_service.store(0, Relaxed);
            }
        }
    }

    /// Returns the period in which a stall of the lane ended, for as long as reading its backlog can take.
    #[inline]
    pub fn find_resumption_period(&self) -> Option<Period> {
        let period = self.resumption_period.load(Relaxed);
        (period..period + FRAME_PERIODS).contains(&self.period.load(Relaxed)).then_some(period)
    }

    /// Notes that `datagram_count` datagrams of a link have been read, or 0 if they were read before, and that this took `duration`.
    /// `is_idle` tells that the worker had nothing else to do.
    #[inline]
    pub fn add_service(&self, link_index: usize, datagram_count: usize, duration: Time, is_idle: bool) {
        let link = &self.links[link_index];
        if let credit @ 1.. = link.backlog_credit.load(Relaxed) {
            let credit = self.find_resumption_period().map_or(0, |_| credit - duration);
            link.backlog_credit.store(credit, Relaxed);
            if credit > 0 {
                return;
            }
        }
        if is_idle && link.datagram_rate.is_none() && self.is_over_share(link_index) {
            return link.idle_service.store(link.idle_service.load(Relaxed) + duration, Relaxed);
        }
        let service = if link.datagram_rate.is_some() { datagram_count as i64 } else { duration };
        link.service.store(link.service.load(Relaxed) + service, Relaxed);
        if link.datagram_rate.is_none() {
            self.forfeit_unused_shares();
        }
    }

    /// Raises every replica's service to that of the second busiest. One that has been silent could otherwise spend a whole period's
    /// share just before a vote is due.
    #[inline]
    fn forfeit_unused_shares(&self) {
        let services = list_links(self.replica_links).map(|index| &self.links[index].service);
        let (_, second) = services
            .clone()
            .map(|service| service.load(Relaxed))
            .fold((0, 0), |(highest, second), service: i64| (service.max(highest), service.min(highest).max(second)));
        services.filter(|service| service.load(Relaxed) < second).for_each(|service| service.store(second, Relaxed));
    }

    /// One replica is always the first to send. The quarter of Δ by which it may lead covers its messages of a usual round.
    #[inline]
    fn get_lead(&self) -> Time {
        self.timing.delay_bound_ns / 4
    }

    #[inline]
    fn get_share(&self, link_index: usize) -> i64 {
        let get_replica_share = || self.get_highest_other_service(link_index) + self.get_lead();
        self.links[link_index].datagram_rate.map_or_else(get_replica_share, |rate| rate as i64)
    }

    #[inline]
    pub fn is_over_share(&self, link_index: usize) -> bool {
        self.links[link_index].service.load(Relaxed) > self.get_share(link_index)
    }

    /// True if the link is a replica's, and has had more time than any other. A device's input costs little, and is served as it is read.
    #[inline]
    pub fn is_leading_replica(&self, link_index: usize) -> bool {
        self.replica_links >> link_index & 1 == 1
            && self.links[link_index].service.load(Relaxed) > self.get_highest_other_service(link_index)
    }

    #[inline]
    fn get_highest_other_service(&self, link_index: usize) -> Time {
        let others = list_links(self.replica_links & !(1 << link_index));
        others.map(|index| self.links[index].service.load(Relaxed)).fold(0, Time::max)
    }

    #[inline]
    pub fn has_postponed(&self, link_index: usize) -> bool {
        self.links[link_index].has_postponed.load(Relaxed)
    }

    /// Notes that input waits on a link that is over its share.
    pub fn note_excess(&self, link_index: usize, now: Time) {
        self.links[link_index].excess_since.fetch_min(now, Relaxed);
        self.has_excess.store(true, Relaxed);
    }

    /// True if a whole period's idle time has not emptied the link, and it has again had twice its share. What waits there would
    /// delay the peer's messages for dozens of periods after its repair, so it is discarded.
    pub fn is_flooded(&self, link_index: usize, now: Time) -> bool {
        let link = &self.links[link_index];
        now - self.timing.period_ns > link.excess_since.load(Relaxed)
            && link.service.load(Relaxed) + link.idle_service.load(Relaxed) > 2 * self.get_share(link_index)
    }

    /// Returns the links with input, given those whose socket is readable.
    #[inline]
    pub fn select_waiting_links(&self, mut links: LinkSet) -> LinkSet {
        if self.has_excess.load(Relaxed) && self.has_excess.swap(false, Relaxed) {
            for (index, link) in self.links.iter().enumerate() {
                links |= LinkSet::from(link.has_postponed.load(Relaxed)) << index;
                if links >> index & 1 == 0 {
                    link.excess_since.store(Time::MAX, Relaxed);
                } else if link.has_postponed.load(Relaxed) || link.excess_since.load(Relaxed) != Time::MAX {
                    self.has_excess.store(true, Relaxed);
                }
            }
        }
        links
    }

    /// Returns false if there is no room, which takes two workers that read the link at once.
    pub fn postpone_payload(&self, link_index: usize, header: (Kind, u32), payload: &[u8]) -> bool {
        let link = &self.links[link_index];
        let Some(mut postponed) = link.postponed.try_lock() else { return false };
        let Postponed { bytes, payloads } = &mut *postponed;
        let has_room = bytes.len() + payload.len() <= bytes.capacity() && payloads.len() < payloads.capacity();
        if has_room {
            bytes.extend_from_slice(payload);
            payloads.push((header, payload.len()));
            link.has_postponed.store(true, Relaxed);
            self.has_excess.store(true, Relaxed);
        }
        has_room
    }

    /// Passes the link's postponed payloads to `consume`, and removes them. Returns false if there were none.
    #[inline]
    pub fn take_postponed(&self, link_index: usize, consume: impl FnOnce(&Postponed)) -> bool {
        let link = &self.links[link_index];
        let Some(mut postponed) = link.has_postponed.load(Relaxed).then(|| link.postponed.try_lock()).flatten() else {
            return false;
        };
        consume(&postponed);
        postponed.bytes.clear();
        postponed.payloads.clear();
        link.has_postponed.store(false, Relaxed);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn excess_that_was_served_in_idle_time_uses_up_no_share_but_counts_as_a_flood() {
        let timing = Timing { period_ns: 2_000_000, delay_bound_ns: 200_000, sensor_delay_ns: 0 };
        let queue = FairQueue::new(timing, &[None; 3]);
        queue.add_service(0, 1, 55_000, false);
        assert!(queue.is_over_share(0));
        queue.note_excess(0, 0);
        assert!(!queue.is_flooded(0, timing.period_ns + 1));
        queue.add_service(0, 1, 300_000, true);
        assert!(queue.is_flooded(0, timing.period_ns + 1));
        queue.add_service(1, 1, 10_000, false);
        assert!(!queue.is_over_share(0));
    }

    #[test]
    fn a_backlog_uses_up_no_share_until_its_credit_is_spent_or_has_expired() {
        let timing = Timing { period_ns: 2_000_000, delay_bound_ns: 200_000, sensor_delay_ns: 0 };
        let queue = FairQueue::new(timing, &[None; 3]);
        [100, 200].into_iter().for_each(|period| queue.enter_period(period));
        let credit = BACKLOG_CREDIT_PERIODS_MAX * queue.get_lead();
        queue.add_service(0, 1, credit - 1, false);
        assert!(!queue.is_over_share(0) && !queue.is_leading_replica(0));
        queue.add_service(0, 1, 55_000, false);
        assert!(queue.is_over_share(0));
        (201..=200 + FRAME_PERIODS).for_each(|period| queue.enter_period(period));
        queue.add_service(1, 1, 55_000, false);
        assert!(queue.is_over_share(1));
    }
}
