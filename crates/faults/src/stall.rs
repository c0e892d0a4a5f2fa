//! The fault `stall`: each thread of a node stops at random times, independently of the others.

use fastrand::Rng;
use quorumloop_node::StallTimer;
use quorumloop_scenario::{Fault, FaultKind, Scenario};
use quorumloop_wire::{NodeId, Time};
use std::cell::RefCell;
use std::ops::Range;

/// The stalls of one thread, in monotonic time. None outlasts its fault or the scenario.
pub struct StallSchedule {
    faults: Vec<Fault>,
    pub random: Rng,
    stall: Range<Time>,
}

impl StallSchedule {
    /// Returns `None` if the node has no such fault.
    pub fn new(scenario: &Scenario, node_id: NodeId, worker_index: usize) -> Option<Self> {
        let mut faults =
            Vec::from_iter(scenario.faults.iter().filter(|fault| fault.kind.stalls_node(node_id)).cloned());
        faults.iter_mut().for_each(|fault| fault.interval.end = fault.interval.end.min(scenario.duration));
        let random = Rng::with_seed(scenario.seed ^ u64::from(node_id) << 48 ^ (worker_index as u64) << 32).fork();
        (!faults.is_empty()).then_some(Self { faults, random, stall: 0..0 })
    }

    /// Returns the first stall that ends after `now`. `origin` is the monotonic time of time 0.
    pub fn find_stall(&mut self, origin: Time, now: Time) -> Range<Time> {
        while self.stall.end <= now {
            let earliest_start = (self.stall.end - origin).max(0);
            let stalls = self.faults.iter().filter(|fault| fault.interval.end > earliest_start).filter_map(|fault| {
                let FaultKind::Stall { share, duration_max, .. } = fault.kind else { return None };
                let durations = duration_max / 8..=duration_max;
                let mean_gap = (durations.start() + durations.end()) as f64 / 2.0 * (1.0 - share) / share;
                let gap = (-(1.0 - self.random.f64()).ln() * mean_gap) as Time;
                let (start, duration) = (earliest_start.max(fault.interval.start) + gap, self.random.i64(durations));
                (start < fault.interval.end)
                    .then_some((origin + start, origin + fault.interval.end.min(start + duration)))
            });
            let (start, end) = stalls.min().unwrap_or((Time::MAX, Time::MAX));
            self.stall = start..end;
        }
        self.stall.clone()
    }

    /// On a real thread, arms the timer of the next stall unless one is pending. Workers that share a thread share its stalls.
    pub fn arm_timer(&mut self, origin: Time, now: Time) {
        thread_local! {
            /// With the end of the pending stall.
            static TIMER: RefCell<(StallTimer, Time)> =
                RefCell::new((StallTimer::new().expect("cannot create the timer of the stall fault"), 0));
        }
        TIMER.with_borrow_mut(|(timer, end)| {
            if now >= *end {
                let stall = self.find_stall(origin, now);
                if !stall.is_empty() {
                    *end = stall.end;
                    timer.schedule_stall(stall);
                }
            }
        });
    }
}
