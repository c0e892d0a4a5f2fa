//! The frames of a sensor node, and those that a replica on another timeline has renumbered.

use super::{ShardChecker, Visit};
use crate::checker::statistics::Statistics;
use anyhow::Result;
use quorumloop_engine::FrameRun;
use quorumloop_wire::{REPLICA_COUNT, Sample};

impl ShardChecker {
    pub(super) fn check_frames(&mut self, visit: &Visit, run: FrameRun, statistics: &mut Statistics) -> Result<()> {
        let get_index = self.create_loop_indexer(visit);
        for sample in run {
            let sample = sample?;
            let state = &mut self.loops[get_index(sample.loop_id)?];
            if let Some(series) = statistics.time_series.as_mut().filter(|series| series.loop_id == sample.loop_id) {
                series.note_frame(Sample { period: sample.period - visit.period_shift, ..sample });
            }
            if statistics.probe.excludes_loop(sample.loop_id) {
                continue;
            }
            if let Some(feedback) = state.feedback.as_mut().filter(|_| visit.role >= REPLICA_COUNT)
                && let Some(frame) = self.feedback_layout.find_feedback(&sample)
            {
                feedback.note_frame(
                    &self.feedback_layout,
                    frame,
                    &mut self.reporter.open_context(sample.loop_id, statistics),
                );
            }
            state.history.frames.store_frame(&sample);
        }
        Ok(())
    }
}
