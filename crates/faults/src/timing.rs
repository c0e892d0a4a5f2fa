//! Aims a faulty replica's messages at its peers' timeouts, so that some peers count a vote and others do not.

use fastrand::Rng;
use quorumloop_engine::Timing;
use quorumloop_wire::Time;

/// In delay bounds after the sensor delay: absent frames, `FETCH`, then the status, relay and vector of a ballot.
const TIMEOUT_HOP_COUNTS: [i64; 5] = [1, 2, 3, 4, 5];

/// Returns 0, or a delay after which a datagram arrives within about a quarter of the delay bound of a later timeout.
pub fn draw_adversarial_delay(timing: Timing, now: Time, random: &mut Rng) -> Time {
    let period = timing.get_period(now);
    // In the last delay bound of a period, a decision makes the next slot skip a period.
    let period_end = [timing.get_hop_time(period + 1, -1), timing.get_tick(period + 1)];
    let timeouts = TIMEOUT_HOP_COUNTS.map(|hop_count| timing.get_hop_time(period, hop_count));
    let mut later_timeouts = timeouts.into_iter().chain(period_end).filter(|&timeout| timeout > now);
    // Half of the datagrams are not held, and half of the others aim at the next timeout.
    let Some(timeout) = random.bool().then(|| later_timeouts.find(|_| random.bool())).flatten() else { return 0 };
    (timeout - now - random.i64(0..=timing.delay_bound_ns / 2)).max(0)
}
