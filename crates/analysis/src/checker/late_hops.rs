//! Tells the hops that a real machine has delayed from those that the work of their own nodes has.

use super::roles::RoleIndex;
use super::timing_evidence::Delay;
use quorumloop_wire::Time;
use std::collections::BTreeMap;

/// Those of one period.
#[derive(Clone, Default)]
pub struct LateHops {
    /// By recipient and sender: the longest.
    hop_durations: BTreeMap<[RoleIndex; 2], Time>,
    /// By node: its longest [`Record::Busy`](quorumloop_engine::Record::Busy).
    busy_durations: BTreeMap<RoleIndex, Time>,
}

impl LateHops {
    pub fn add_hop(&mut self, roles: [RoleIndex; 2], duration: Time) {
        self.hop_durations.entry(roles).and_modify(|longest| *longest = duration.max(*longest)).or_insert(duration);
    }

    pub fn add_busy_worker(&mut self, role: RoleIndex, duration: Time) {
        self.busy_durations.entry(role).and_modify(|longest| *longest = duration.max(*longest)).or_insert(duration);
    }

    /// A hop that would have been within `delay_bound` without the work of its nodes is a [`Delay::BusyHop`].
    pub fn into_delays(self, delay_bound: Time) -> impl Iterator<Item = (Delay, [RoleIndex; 2])> {
        self.hop_durations.into_iter().map(move |(roles, duration)| {
            let busy_durations = roles.iter().filter_map(|role| self.busy_durations.get(role));
            let is_own = busy_durations.clone().next().is_some()
                && busy_durations.fold(duration, |rest, &busy| rest.saturating_sub(busy)) <= delay_bound;
            (if is_own { Delay::BusyHop } else { Delay::LateHop }, roles)
        })
    }
}
