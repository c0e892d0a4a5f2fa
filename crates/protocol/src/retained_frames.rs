//! The frames that one loop has received while it lagged. Rules N and L accept a peer's value only if it is made of these.

use crate::frame_layout::{Row, SourceSet};
use crate::{FrameLayout, allocate_bytes};
use quorumloop_wire::{Input, Period, REPORT_TAG_COUNT_MAX};

/// One row for each value that a `REPORT` can name.
#[derive(educe::Educe)]
#[educe(Clone)]
pub struct RetainedFrames {
    layout: FrameLayout,
    rows: [(Period, SourceSet); REPORT_TAG_COUNT_MAX],
    bytes: Box<[u8]>,
}

impl RetainedFrames {
    pub fn new(layout: FrameLayout) -> Self {
        Self { layout, rows: Default::default(), bytes: allocate_bytes(REPORT_TAG_COUNT_MAX * layout.get_total_size()) }
    }

    fn find_row(&self, period: Period) -> Option<usize> {
        self.rows.iter().position(|row| row.0 == period)
    }

    /// Keeps the periods that the next slots are most likely to have: those after `decided_period` if the peers have gone on,
    /// and those around `opening_period`, in which the slot opened, if they have stalled too.
    ///
    /// `local_row` must hold only frames that came from their sources.
    pub fn offer_row(&mut self, local_row: Row, decided_period: Period, opening_period: Period) {
        let get_distance = |period: Period| match period > decided_period {
            true => (period - decided_period).min((period - opening_period).abs()),
            false => Period::MAX,
        };
        let row = (0..self.rows.len()).max_by_key(|&row| get_distance(self.rows[row].0)).expect("there are rows");
        let is_new = local_row.sources != 0 && self.find_row(local_row.period).is_none();
        if is_new && get_distance(local_row.period) < get_distance(self.rows[row].0) {
            self.rows[row] = (local_row.period, local_row.sources);
            self.bytes[row * local_row.bytes.len()..][..local_row.bytes.len()].copy_from_slice(local_row.bytes);
        }
    }

    /// Every frame is absent if `period` is not retained.
    pub fn get_input(&self, period: Period) -> Input<'_> {
        let Some(row) = self.find_row(period) else { return Input { period, ..Input::default() } };
        let size = self.layout.get_total_size();
        self.layout.read_row(Row { period, sources: self.rows[row].1, bytes: &self.bytes[row * size..][..size] })
    }
}
