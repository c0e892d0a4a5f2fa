//! Which of a shard's wall clocks agree. No promise needs true time, so clocks that are wrong together are no fault.

use super::faults::FaultCursor;
use super::roles::{ACTUATOR_ROLE, ROLE_COUNT, RoleIndex};
use crate::scenario::{FaultKind, Scenario};
use quorumloop_engine::Shard;
use quorumloop_wire::{NodeId, Time};
use std::ops::Range;

/// The state of the clocks during one period.
#[derive(Default)]
pub struct ClockAgreement {
    /// The error that most replicas' clocks had at the end of the period. It is kept while they have no common one.
    common_error: Time,
    /// The common error changed during the period.
    pub has_common_step: bool,
    /// By role: the clock differed by the delay bound or more from the common one.
    is_deviating: [bool; ROLE_COUNT],
    /// A clock stepped during the period, so the next one can differ even if its faults are the same.
    pub has_step: bool,
    /// The timeline may differ from the wall clocks, so a replica can need the actuator node to find it.
    pub may_be_shifted: bool,
}

impl ClockAgreement {
    pub fn is_deviating(&self, role: RoleIndex) -> bool {
        self.is_deviating[role]
    }

    /// `faults` must have been advanced to `period`, which is in times from time 0. `shard` must have one device.
    pub fn update(&mut self, scenario: &Scenario, shard: &Shard, faults: &FaultCursor, period: Range<Time>) {
        let steps = faults.get_indexes().iter().map(|&index| &scenario.faults[index]).filter_map(|fault| {
            if let FaultKind::ClockOffset(offset) = fault.kind { Some((fault, offset)) } else { None }
        });
        let get_error = |node: NodeId, time: Time| {
            let active = steps.clone().filter(|(fault, _)| fault.node == Some(node) && fault.interval.contains(&time));
            active.map(|(_, offset)| offset).fold(0, Time::saturating_add)
        };
        let differs = |left: Time, right: Time| left.abs_diff(right) >= scenario.timing.delay_bound_ns as u64;
        let edges = steps.clone().flat_map(|(fault, _)| [fault.interval.start, fault.interval.end]);
        let mut times: Vec<_> = edges.filter(|time| period.contains(time)).chain([period.start]).collect();
        times.sort_unstable();
        (self.has_step, self.has_common_step, self.is_deviating) = (times.len() > 1, false, [false; _]);
        for time in times {
            let errors: Vec<_> = shard.replicas.iter().map(|&node| get_error(node, time)).collect();
            let is_common = |&common: &Time| {
                2 * errors.iter().filter(|&&error| !differs(error, common)).count() > shard.replicas.len()
            };
            let common_error = [self.common_error].into_iter().chain(errors.iter().copied()).find(is_common);
            let common_error = common_error.unwrap_or(self.common_error);
            self.has_common_step |= std::mem::replace(&mut self.common_error, common_error) != common_error;
            self.may_be_shifted |=
                get_error(shard.devices[0].actuator, time) != 0 || errors.iter().any(|&error| error != 0);
            let roles =
                errors.into_iter().enumerate().chain([(ACTUATOR_ROLE, get_error(shard.devices[0].actuator, time))]);
            roles.for_each(|(role, error)| self.is_deviating[role] |= differs(error, common_error));
        }
        if self.has_common_step {
            (self.has_step, self.is_deviating) = (true, [true; _]);
        }
    }
}
