//! The frames of a sensor node.

use super::ShardChecker;
use crate::checker::statistics::Statistics;
use anyhow::Result;
use quorumloop_wire::Sample;

impl ShardChecker {
    #[inline]
    pub(super) fn check_sensor_frame(&mut self, sample: &Sample, statistics: &mut Statistics) -> Result<()> {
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
        self.store_frame(sample)
    }

    #[inline]
    pub(super) fn store_frame(&mut self, sample: &Sample) -> Result<()> {
        let index = self.get_loop_index(sample.loop_id)?;
        self.loops[index].history.frames.store_frame(sample);
        Ok(())
    }
}
