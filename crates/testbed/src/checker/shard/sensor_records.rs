//! The frames of a sensor node. Hashing many at once takes less than half the time.

use super::ShardChecker;
use crate::checker::Statistics;
use anyhow::Result;
use arrayvec::ArrayVec;
use quorumloop_wire::{Digest, Sample};

const BATCH_FRAME_COUNT: usize = 64;

pub type FrameBatch<'a> = ArrayVec<Sample<'a>, BATCH_FRAME_COUNT>;

impl ShardChecker {
    #[inline]
    pub(super) fn queue_frame<'a>(
        &mut self,
        sample: &Sample<'a>,
        batch: &mut FrameBatch<'a>,
        statistics: &mut Statistics,
    ) -> Result<()> {
        if statistics.probe.excludes_loop(sample.loop_id) {
            return Ok(());
        }
        let index = self.get_loop_index(sample.loop_id)?;
        if let Some(feedback) = &mut self.loops[index].feedback {
            feedback.note_frame(
                &self.feedback_layout,
                sample,
                &mut self.reporter.open_context(sample.loop_id, statistics),
            );
        }
        batch.push(*sample);
        if batch.is_full() { self.store_frames(batch) } else { Ok(()) }
    }

    /// Empties `batch`.
    #[inline]
    pub(super) fn store_frames(&mut self, batch: &mut FrameBatch) -> Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        let digests = &mut [Digest::ABSENT; BATCH_FRAME_COUNT][..batch.len()];
        Digest::compute_for_frames(batch, digests);
        batch.drain(..).zip(digests).try_for_each(|(sample, digest)| self.store_frame(&sample, digest))
    }

    #[inline]
    pub(super) fn store_frame(&mut self, sample: &Sample, digest: &Digest) -> Result<()> {
        let index = self.get_loop_index(sample.loop_id)?;
        self.loops[index].history.frames.store_frame(sample, digest);
        Ok(())
    }
}
