//! Keeps simulated readings from driving a real actuator node.
//!
//! A simulated sensor node sends frames only while it has feedback of the kind [`Kind::Simulated`], which a real actuator
//! node never sends. That also protects an actuator node that knows nothing of this. The replicas still hold the last
//! simulated readings when a real actuator node takes over from a simulated one, so the sensor node also announces
//! itself in every period, and a real actuator node applies nothing meanwhile, nor before it can have heard that.

use crate::constants::{REFUSAL_PERIODS, REFUSAL_STARTUP_PERIODS};
use crate::{DropReason, Node};
use quorumloop_protocol::Clock;
use quorumloop_wire::{DatagramBuffer, Kind, Period, Reader, Time};
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

pub fn push_announcement(buffer: &mut DatagramBuffer, period: Period) {
    buffer.push_datagram(Kind::Simulated, &period.to_le_bytes());
}

/// The newest announcement that a real actuator node has received on one shard.
#[derive(Default)]
pub struct SimulationGuard {
    announced_period: AtomicI64,
    /// Monotonic.
    startup_ends_at: Time,
}

impl SimulationGuard {
    pub fn new(node: &Node, started_at: Clock) -> Self {
        let startup_ends_at = started_at.monotonic + node.cluster.settings.timing.get_tick(REFUSAL_STARTUP_PERIODS);
        Self { startup_ends_at, ..Self::default() }
    }

    /// Returns the reason for which the announcement counts as dropped.
    #[cold]
    pub fn store_announcement(&self, payload: &[u8], current_period: Period) -> DropReason {
        let Ok(period) = Reader::new(payload).read_number("period") else { return DropReason::Malformed };
        if period.abs_diff(current_period) > REFUSAL_PERIODS as u64 {
            return DropReason::OutOfRange;
        }
        if !self.is_announced(current_period) || period > self.announced_period.load(Relaxed) {
            self.announced_period.store(period, Relaxed);
        }
        DropReason::DevicesDiffer
    }

    #[inline]
    pub fn is_refusing(&self, period: Period, monotonic: Time) -> bool {
        monotonic < self.startup_ends_at || self.is_announced(period)
    }

    #[inline]
    fn is_announced(&self, period: Period) -> bool {
        let announced_period = self.announced_period.load(Relaxed);
        announced_period != 0 && announced_period.abs_diff(period) <= REFUSAL_PERIODS as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_announcement_makes_the_actuator_refuse() {
        let guard = SimulationGuard::default();
        assert_eq!(guard.store_announcement(&900_i64.to_le_bytes(), 1000), DropReason::OutOfRange);
        assert!(!guard.is_refusing(1000, 0));
        assert_eq!(guard.store_announcement(&1000_i64.to_le_bytes(), 1000), DropReason::DevicesDiffer);
        guard.store_announcement(&990_i64.to_le_bytes(), 1001);
        assert!(guard.is_refusing(1032, 0) && !guard.is_refusing(1033, 0));
    }
}
