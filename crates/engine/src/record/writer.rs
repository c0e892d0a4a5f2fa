//! Encodes records into blocks.

use super::{Block, Decision, Record};
use quorumloop_protocol::{Clock, allocate_vector};
use quorumloop_wire::Time;

/// Builds a block: one clock reading and the records of one visit to a shard.
pub struct BlockWriter {
    bytes: Vec<u8>,
    now: Time,
    header_size: usize,
}

impl BlockWriter {
    pub fn new(capacity: usize) -> Self {
        Self { bytes: allocate_vector(capacity), now: 0, header_size: 0 }
    }

    #[inline]
    pub fn start_block(&mut self, clock: Clock) {
        self.start_shifted_block(clock, 0);
    }

    /// See [`Block::shift`].
    #[inline]
    pub fn start_shifted_block(&mut self, clock: Clock, shift: Time) {
        self.now = clock.now;
        self.bytes.clear();
        self.put(clock.now.to_le_bytes()).put(clock.monotonic.to_le_bytes());
        if shift != 0 {
            self.put([Block::SHIFT_TAG]).put(shift.to_le_bytes());
        }
        self.header_size = self.bytes.len();
    }

    /// Returns `None` if the block has no record.
    pub fn find_block(&self) -> Option<&[u8]> {
        (self.bytes.len() > self.header_size).then_some(&self.bytes)
    }

    #[inline]
    fn put<const SIZE: usize>(&mut self, bytes: [u8; SIZE]) -> &mut Self {
        self.bytes.extend_from_slice(&bytes);
        self
    }

    #[inline]
    fn put_sized(&mut self, bytes: &[u8]) -> &mut Self {
        self.put((bytes.len() as u16).to_le_bytes()).bytes.extend_from_slice(bytes);
        self
    }

    /// Inlining leaves only the arm of the caller's record.
    #[inline(always)]
    pub fn push_record(&mut self, record: &Record) {
        match *record {
            Record::Frame { sample, recipients } => {
                sample.encode(&mut self.put([1, recipients.to_bits()]).bytes);
                self
            }
            Record::Command(sample) => {
                sample.encode(&mut self.put([16]).bytes);
                self
            }
            Record::Decision(ref decision) => self.put([20]).put_decision(decision),
            Record::Carried(ref decision) => self.put([17]).put_decision(decision),
            Record::Votes { replica, payload } => self.put([3, replica as u8]).put_sized(payload),
            Record::Applied { loop_id, epoch, period, voters, delay, setpoints } => {
                self.put([4]).put(loop_id.to_le_bytes()).put(epoch.to_le_bytes()).put(period.to_le_bytes());
                self.put([voters.to_bits()]).put(delay.to_le_bytes()).put_sized(setpoints)
            }
            Record::Missed { loop_id, first_period, period_count, setpoints } => {
                self.put([5]).put(loop_id.to_le_bytes()).put(first_period.to_le_bytes());
                self.put(period_count.to_le_bytes()).put_sized(setpoints)
            }
            Record::Installed { certificate } => self.put([6]).put_sized(certificate),
            Record::Rejoined { loop_id, checkpoint_period, signers } => {
                self.put([7]).put(loop_id.to_le_bytes()).put(checkpoint_period.to_le_bytes()).put([signers.to_bits()])
            }
            Record::Restarted { loop_id, cause } => self.put([8]).put(loop_id.to_le_bytes()).put([cause as u8]),
            Record::Stalled { loop_id, last_period, voters } => {
                self.put([9]).put(loop_id.to_le_bytes()).put(last_period.to_le_bytes()).put([voters.to_bits()])
            }
            Record::LateHop { peer, caused_at } => self.put([10]).put(peer.to_le_bytes()).put(caused_at.to_le_bytes()),
            Record::Dropped { peer, reason, count } => {
                self.put([11]).put(peer.to_le_bytes()).put([reason as u8]).put(count.to_le_bytes())
            }
            Record::StepFailed { loop_id, period, failure, cause } => self
                .put([40])
                .put(loop_id.to_le_bytes())
                .put(period.to_le_bytes())
                .put([failure as u8])
                .put_sized(cause),
            Record::CommandSaved { loop_id, effect_period, sequence } => {
                self.put([19]).put(loop_id.to_le_bytes()).put(effect_period.to_le_bytes()).put(sequence.to_le_bytes())
            }
            Record::Repeated => self.put([12]),
            Record::Certified { certificate } => self.put([13]).put_sized(certificate),
            Record::Health { loop_id, supporters, liars, ages } => {
                self.put([18]).put(loop_id.to_le_bytes()).put([supporters.to_bits(), liars.to_bits()]).put_sized(ages)
            }
            Record::Heard { peer } => self.put([14]).put(peer.to_le_bytes()),
            Record::SurplusVotes { replica, payload } => self.put([15, replica as u8]).put_sized(payload),
        };
    }

    #[inline]
    fn put_decision(&mut self, decision: &Decision) -> &mut Self {
        let Decision { position, milestones, .. } = *decision;
        self.put(decision.loop_id.to_le_bytes()).put(position.epoch.to_le_bytes()).put(position.slot.to_le_bytes());
        self.put(decision.period.to_le_bytes());
        let frame_count = decision.frames.iter().rposition(|&frame| frame != 0).map_or(0, |index| index + 1);
        self.put([frame_count as u8]);
        for frame in &decision.frames[..frame_count] {
            self.put(frame.to_le_bytes());
        }
        let flags = [decision.is_output, decision.was_candidate, milestones.needed_recovery].map(u8::from);
        self.put_sized(decision.setpoints).put(decision.state_hash.to_le_bytes());
        self.put([flags[0] | flags[1] << 1 | flags[2] << 2, decision.execution_count]);
        for time in [milestones.observed_at, milestones.committed_at, milestones.decided_at] {
            // A stage that was skipped, or is over 4 seconds old, is stored as the maximum age.
            self.put(u32::try_from((self.now - time).max(0)).unwrap_or(u32::MAX).to_le_bytes());
        }
        self
    }
}
