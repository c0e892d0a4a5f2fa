//! Measures how reliably each replica's votes reach an actuator node before the deadline. Times are monotonic.
//!
//! The samples are the witness periods, because only in those does the node record the votes that it does not need.

use super::votes::LoopVotes;
use quorumloop_wire::{Period, REPLICA_COUNT, Time};
use std::collections::VecDeque;

const WINDOW_DURATION: Time = 30_000_000_000;
/// This many of the longest interruptions in the window do not count, so that a restart does not delay the next one.
const IGNORED_INTERRUPTION_COUNT: usize = 2;
/// The remaining late samples must reach both of these.
const LATE_SAMPLE_COUNT_MIN: usize = 3;
const LATE_PERCENT_MIN: usize = 2;

struct Sample {
    period: Period,
    taken_at: Time,
    /// By replica index: on some loop, the applied value lacked its timely vote.
    is_late: [bool; REPLICA_COUNT],
}

/// Of one shard.
#[derive(Default)]
pub struct Punctuality {
    /// The last two, by parity.
    witness_periods: [Option<Period>; 2],
    /// Oldest first.
    samples: VecDeque<Sample>,
}

impl Punctuality {
    pub fn note_witness_period(&mut self, period: Period) {
        self.witness_periods[period as usize % 2] = Some(period);
    }

    /// Call it when another node has got the index `replica`.
    pub fn forget_replica(&mut self, replica: usize) {
        self.samples.iter_mut().for_each(|sample| sample.is_late[replica] = false);
    }

    /// Call it just before `votes` gets the next application, when the deadline of the last one has passed.
    pub fn note_last_application(&mut self, votes: &LoopVotes, now: Time) {
        let period = votes.applied_period;
        if self.witness_periods.contains(&Some(period)) {
            self.add_sample(period, votes.voters.map(|voter| !voter.has_matched(period)), now);
        }
    }

    fn add_sample(&mut self, period: Period, is_late: [bool; REPLICA_COUNT], now: Time) {
        while self.samples.pop_front_if(|sample| now - sample.taken_at > WINDOW_DURATION).is_some() {}
        match self.samples.back_mut().filter(|sample| sample.period >= period) {
            Some(sample) => sample.is_late = std::array::from_fn(|index| sample.is_late[index] || is_late[index]),
            None => self.samples.push_back(Sample { period, taken_at: now, is_late }),
        }
    }

    /// Returns the share of the samples in which `replica` was late, or `None` if it is reliably on time.
    pub fn find_late_percent(&self, replica: usize, now: Time) -> Option<u8> {
        let samples = self.samples.iter().filter(|sample| now - sample.taken_at <= WINDOW_DURATION);
        let samples: Vec<_> = samples.map(|sample| sample.is_late[replica]).collect();
        let mut interruptions: Vec<_> = samples.split(|&is_late| !is_late).map(<[bool]>::len).collect();
        interruptions.sort_unstable();
        let late_count: usize = interruptions.iter().rev().skip(IGNORED_INTERRUPTION_COUNT).sum();
        (late_count >= LATE_SAMPLE_COUNT_MIN && 100 * late_count >= LATE_PERCENT_MIN * samples.len())
            .then(|| (100 * interruptions.iter().sum::<usize>() / samples.len()) as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the result for replica 1 after 60 s with a sample every 100 ms. `is_late` gets the sample's index.
    fn find_late_percent(is_late: impl Fn(Period) -> bool) -> Option<u8> {
        let mut punctuality = Punctuality::default();
        for index in 0..600 {
            // Only the second loop of the shard is affected.
            punctuality.add_sample(index, [false; 4], index * 100_000_000);
            punctuality.add_sample(index, [false, is_late(index), false, false], index * 100_000_000);
        }
        assert_eq!(punctuality.find_late_percent(0, 60_000_000_000), None);
        punctuality.find_late_percent(1, 60_000_000_000)
    }

    #[test]
    fn repeated_stalls_count_and_restarts_rare_delays_and_old_stalls_do_not() {
        for stall_length in [1, 10, 50] {
            assert_eq!(find_late_percent(|index| index / stall_length % 2 == 0), Some(50));
        }
        assert_eq!(find_late_percent(|index| index % 20 == 0), Some(5));
        assert_eq!(find_late_percent(|index| (400..450).contains(&index) || (500..590).contains(&index)), None);
        assert_eq!(find_late_percent(|index| index % 100 == 0), None);
        assert_eq!(find_late_percent(|index| index < 300 && index % 2 == 0), None);
    }
}
