//! Finds the gaps in the sequence numbers of the datagrams that a replica sends on one link.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Workers send and receive concurrently, so a datagram is lost only once this many later ones have overtaken it.
const WINDOW_LENGTH: u32 = u32::BITS - 1;
/// A number that is up to this far behind the highest is of a late datagram. Beyond that, the sender has restarted.
const LATE_DISTANCE_MAX: u32 = 1 << 16;

/// The upper half is the highest number. Bit `n` of the lower half is set if the `n`th number before it is missing.
#[derive(Default)]
pub struct LossDetector(AtomicU64);

impl LossDetector {
    /// Returns the count of the runs of missing numbers that `number` moves out of the window. An outage that exceeds the
    /// window is not counted, since it looks like a restart. The unanswered clock requests show it.
    #[inline]
    pub fn count_gaps(&self, number: u32) -> u32 {
        let mut gap_count = 0;
        _ = self.0.fetch_update(Relaxed, Relaxed, |state| {
            let (highest, missing) = ((state >> 32) as u32, u64::from(state as u32));
            let (advance, lag) = (number.wrapping_sub(highest), highest.wrapping_sub(number));
            gap_count = 0;
            if lag <= LATE_DISTANCE_MAX {
                return (lag < WINDOW_LENGTH).then(|| state & !(1 << lag));
            }
            let missing = if advance <= WINDOW_LENGTH { missing << advance | ((1 << advance) - 2) } else { 0 };
            // The lower half keeps the last number that has left the window, so that a run counts only at its start.
            let run_starts = (missing & !(missing >> 1)) >> WINDOW_LENGTH;
            gap_count = (run_starts & ((1 << advance.min(WINDOW_LENGTH)) - 1)).count_ones();
            Some(u64::from(number) << 32 | u64::from(missing as u32))
        });
        gap_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum_gaps(numbers: impl Iterator<Item = u32>) -> u32 {
        let detector = LossDetector::default();
        numbers.map(|number| detector.count_gaps(number)).sum()
    }

    #[test]
    fn each_run_of_lost_datagrams_counts_once() {
        assert_eq!(sum_gaps((0..300).filter(|number| ![50, 52, 130].contains(number))), 3);
        assert_eq!(sum_gaps((0..300).filter(|number| !(90..110).contains(number))), 1);
    }

    #[test]
    fn reordering_duplicates_and_restarts_are_no_loss() {
        assert_eq!(sum_gaps((0..320).map(|number| number ^ 15)), 0);
        assert_eq!(sum_gaps((0..300).flat_map(|number| [number, number, number / 2])), 0);
        assert_eq!(sum_gaps((0..100).chain(1 << 30..(1 << 30) + 100).chain(0..100)), 0);
    }
}
