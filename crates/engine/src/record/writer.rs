//! Encodes records into blocks.

use super::{Block, Decision, Record};
use quorumloop_protocol::{Clock, allocate_vector};
use quorumloop_wire::{LoopId, ReplicaSet, Sample, Time};

/// The type and the small fields of a run's header, then its period and times.
type RunKey = [i64; 5];

/// Builds a block: one clock reading and the records of one visit to a shard.
///
/// Consecutive frames, decisions or applications that share a header become one run.
pub struct BlockWriter {
    bytes: Vec<u8>,
    now: Time,
    header_size: usize,
    /// Identifies the header of the last run, and has the type 0 once another record has followed that.
    run_key: RunKey,
    /// The offset of that run's rows. Their `u32` size precedes them.
    rows_offset: usize,
    /// Encoded [`Record::Health`]s. They are moved to the end of the block, because each would split a run of decisions.
    health_bytes: Vec<u8>,
}

impl BlockWriter {
    pub fn new(capacity: usize) -> Self {
        Self {
            bytes: allocate_vector(capacity),
            now: 0,
            header_size: 0,
            run_key: RunKey::default(),
            rows_offset: 0,
            health_bytes: allocate_vector(capacity / 16),
        }
    }

    #[inline]
    pub fn start_block(&mut self, clock: Clock) {
        self.start_shifted_block(clock, 0);
    }

    /// See [`Block::shift`].
    #[inline]
    pub fn start_shifted_block(&mut self, clock: Clock, shift: Time) {
        (self.now, self.run_key) = (clock.now, RunKey::default());
        self.bytes.clear();
        self.health_bytes.clear();
        self.put(clock.now.to_le_bytes()).put(clock.monotonic.to_le_bytes());
        if shift != 0 {
            self.put([Block::SHIFT_TAG]).put(shift.to_le_bytes());
        }
        self.header_size = self.bytes.len();
    }

    /// Returns `None` if the block has no record.
    pub fn find_block(&mut self) -> Option<&[u8]> {
        self.flush_health();
        (self.bytes.len() > self.header_size).then_some(&self.bytes)
    }

    fn flush_health(&mut self) {
        if !self.health_bytes.is_empty() {
            self.bytes.append(&mut self.health_bytes);
            self.run_key = RunKey::default();
        }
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
            Record::Frame { sample, recipients } => return self.push_frame(&sample, recipients),
            Record::Decision(ref decision) => return self.push_decision(20, decision),
            Record::Applied { loop_id, epoch, period, voters, delay, setpoints } => {
                let [size_low, size_high] = (setpoints.len() as u16).to_le_bytes();
                if self.start_run([22, voters.to_bits(), size_low, size_high, 0, 0, 0, 0], [period, 0, 0, 0]) {
                    self.put([22]).put(period.to_le_bytes()).put([voters.to_bits(), size_low, size_high]).start_rows();
                }
                self.put(encode_row_key(loop_id, epoch, delay)).bytes.extend_from_slice(setpoints);
                return self.end_row();
            }
            Record::Command(sample) => {
                sample.encode(&mut self.put([16]).bytes);
                &mut *self
            }
            Record::Carried(ref decision) => {
                self.push_decision(23, decision);
                &mut *self
            }
            Record::Votes { replica, payload } => self.put([26, replica as u8]).put_sized(payload),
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
            Record::HostStall { duration } => self.put([44]).put(duration.to_le_bytes()),
            Record::Busy { duration } => self.put([43]).put(duration.to_le_bytes()),
            Record::LateStep { loop_id, period, duration } => {
                self.put([41]).put(loop_id.to_le_bytes()).put(period.to_le_bytes()).put(duration.to_le_bytes())
            }
            Record::LateOutput { loop_id, period, lateness } => {
                self.put([50]).put(loop_id.to_le_bytes()).put(period.to_le_bytes()).put(lateness.to_le_bytes())
            }
            Record::TripMissing { loop_id, trips, assumes_trip } => {
                let record_type = if assumes_trip { 53 } else { 51 };
                self.put([record_type]).put(loop_id.to_le_bytes()).put(trips.to_bits().to_le_bytes())
            }
            Record::TripOutput { loop_id, epoch, period } => {
                self.put([52]).put(loop_id.to_le_bytes()).put(epoch.to_le_bytes()).put(period.to_le_bytes())
            }
            Record::Latched { loop_id } => self.put([42]).put(loop_id.to_le_bytes()),
            Record::Repeated => self.put([12]),
            Record::Certified { certificate } => self.put([13]).put_sized(certificate),
            Record::Health { loop_id, supporters, liars, ages } => {
                let ([id0, id1, id2, id3], [size_low, size_high]) =
                    (loop_id.to_le_bytes(), (ages.len() as u16).to_le_bytes());
                let header = [18, id0, id1, id2, id3, supporters.to_bits(), liars.to_bits(), size_low, size_high];
                if self.health_bytes.spare_capacity_mut().len() < header.len() + ages.len() {
                    self.flush_health();
                }
                self.health_bytes.extend(header);
                return self.health_bytes.extend_from_slice(ages);
            }
            Record::Heard { peer } => self.put([14]).put(peer.to_le_bytes()),
            Record::SurplusVotes { replica, payload } => self.put([27, replica as u8]).put_sized(payload),
        };
        self.run_key = RunKey::default();
    }

    /// Returns false if the last run has the same header, so that the row joins it.
    #[inline(always)]
    fn start_run(&mut self, small_fields: [u8; 8], numbers: [i64; 4]) -> bool {
        let key = [i64::from_le_bytes(small_fields), numbers[0], numbers[1], numbers[2], numbers[3]];
        // Comparing word by word keeps the key in registers.
        let is_new = key.iter().zip(&self.run_key).fold(0, |bits, (new, last)| bits | new ^ last) != 0;
        if is_new {
            self.run_key = key;
        }
        is_new
    }

    fn start_rows(&mut self) {
        self.rows_offset = self.put([0; 4]).bytes.len();
    }

    #[inline(always)]
    fn end_row(&mut self) {
        let size = (self.bytes.len() - self.rows_offset) as u32;
        self.bytes[self.rows_offset - 4..self.rows_offset].copy_from_slice(&size.to_le_bytes());
    }

    #[inline(always)]
    fn push_frame(&mut self, sample: &Sample, recipients: ReplicaSet) {
        if self.start_run([21, recipients.to_bits(), 0, 0, 0, 0, 0, 0], [0; 4]) {
            self.put([21, recipients.to_bits()]).start_rows();
        }
        sample.encode(&mut self.bytes);
        self.end_row();
    }

    #[inline(always)]
    fn push_decision(&mut self, record_type: u8, decision: &Decision) {
        let Decision { position, period, milestones, execution_count, .. } = *decision;
        let frame_count = decision.frames.iter().rposition(|&frame| frame != 0).map_or(0, |index| index + 1);
        let [size_low, size_high] = (decision.setpoints.len() as u16).to_le_bytes();
        let flags = [decision.is_output, decision.was_candidate, milestones.needed_recovery].map(u8::from);
        let fields =
            [frame_count as u8, size_low, size_high, flags[0] | flags[1] << 1 | flags[2] << 2, execution_count];
        let times = [milestones.observed_at, milestones.committed_at, milestones.decided_at];
        let small_fields = [record_type, fields[0], fields[1], fields[2], fields[3], fields[4], 0, 0];
        if self.start_run(small_fields, [period, times[0], times[1], times[2]]) {
            self.put([record_type]).put(period.to_le_bytes()).put(fields);
            for time in times {
                // A stage that was skipped, or is over 4 seconds old, is stored as the maximum age.
                self.put(u32::try_from((self.now - time).max(0)).unwrap_or(u32::MAX).to_le_bytes());
            }
            self.start_rows();
        }
        self.put(encode_row_key(decision.loop_id, position.epoch, position.slot));
        // A copy of constant size needs no loop and no call.
        self.bytes.extend_from_slice(decision.frames.map(u64::to_le_bytes).as_flattened());
        self.bytes.truncate(self.bytes.len() - 8 * (decision.frames.len() - frame_count));
        self.bytes.extend_from_slice(decision.setpoints);
        self.put(decision.state_hash.to_le_bytes()).end_row();
    }
}

#[inline(always)]
fn encode_row_key(loop_id: LoopId, epoch: i64, number: i64) -> [u8; 20] {
    let mut key = [0; _];
    key[..4].copy_from_slice(&loop_id.to_le_bytes());
    key[4..12].copy_from_slice(&epoch.to_le_bytes());
    key[12..].copy_from_slice(&number.to_le_bytes());
    key
}
