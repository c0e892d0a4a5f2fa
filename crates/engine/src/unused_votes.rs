//! Limits the records of votes that changed nothing, so that a flood of them displaces no other record.

use quorumloop_wire::{Period, REPLICA_COUNT, SignedBatch};

/// For one lane of an actuator node.
#[derive(Default)]
pub struct UnusedVotes {
    period: Period,
    /// By replica: those recorded in `period`.
    vote_counts: [usize; REPLICA_COUNT],
}

impl UnusedVotes {
    /// Returns true if the batch `payload` is to be recorded. In one period a correct replica's vote for each of
    /// `loop_count` loops arrives, and at most its late ones of the period before.
    pub fn admit_batch(&mut self, replica: usize, payload: &[u8], period: Period, loop_count: usize) -> bool {
        if self.period != period {
            *self = Self { period, ..Self::default() };
        }
        let Ok(batch) = SignedBatch::parse(payload) else { return false };
        let is_admitted = self.vote_counts[replica] < 2 * loop_count;
        // A batch without statements takes room too.
        self.vote_counts[replica] += batch.get_statements().len().max(1);
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_without_statements_count_against_the_limit() {
        let (mut votes, mut payload) = (UnusedVotes::default(), [1; 1400]);
        payload[0] = 0;
        assert_eq!((0..100).filter(|_| votes.admit_batch(3, &payload, 1000, 1)).count(), 2);
    }
}
