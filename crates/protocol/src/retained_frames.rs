//! The frames that one loop has received while it lagged. Rules N and L accept a peer's value only if it is made of these.

use crate::frame_layout::{Row, SourceSet};
use crate::{FrameLayout, allocate_bytes};
use quorumloop_wire::{Input, Period, REPORT_TAG_COUNT_MAX};

/// A ring with one row for each period that a `REPORT` can name.
#[derive(Clone)]
pub struct RetainedFrames {
    /// The period up to which the frames have been stored or passed over.
    pub last_period: Period,
    layout: FrameLayout,
    rows: [(Period, SourceSet); REPORT_TAG_COUNT_MAX],
    bytes: Box<[u8]>,
}

fn get_row(period: Period) -> usize {
    period as usize % REPORT_TAG_COUNT_MAX
}

impl RetainedFrames {
    pub fn new(layout: FrameLayout) -> Self {
        Self {
            last_period: 0,
            layout,
            rows: Default::default(),
            bytes: allocate_bytes(REPORT_TAG_COUNT_MAX * layout.get_total_size()),
        }
    }

    /// `local_row` must hold only frames that came from their sources. One without any frame replaces no row.
    pub fn store_row(&mut self, local_row: Row) {
        let (row, size) = (get_row(local_row.period), self.layout.get_total_size());
        if local_row.sources != 0 {
            self.rows[row] = (local_row.period, local_row.sources);
            self.bytes[row * size..][..size].copy_from_slice(local_row.bytes);
        }
    }

    /// Every frame is absent if `period` is not retained.
    pub fn get_input(&self, period: Period) -> Input<'_> {
        let (row, size) = (get_row(period), self.layout.get_total_size());
        let sources = if self.rows[row].0 == period { self.rows[row].1 } else { 0 };
        self.layout.read_row(Row { period, sources, bytes: &self.bytes[row * size..][..size] })
    }
}
