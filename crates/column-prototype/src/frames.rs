//! One block's ring of local values.

use crate::mask::{BLOCK_SIZE, Column, Mask, has_loop, iterate_loops, select_if};
use crate::settings::{Context, FRAME_PERIODS, SOURCE_COUNT};
use crate::value::{Row, Value};
use arrayvec::ArrayVec;
use quorumloop_wire::{Digest, Period, Sample};
use zerocopy::FromZeros;

#[derive(FromZeros)]
pub struct LocalValues {
    period: Period,
    received: [Mask; SOURCE_COUNT],
    unhashed: [Mask; SOURCE_COUNT],
    pub values: Column<Value>,
    pub rows: Column<Row>,
}

impl LocalValues {
    pub fn get_ready_loops(&self, context: &Context) -> Mask {
        let is_cut_off = (context.period, context.hop) >= (self.period, 1);
        self.received.iter().fold(Mask::MAX, |complete, mask| complete & mask) | select_if(is_cut_off)
    }
}

#[derive(FromZeros)]
pub struct FrameRing([LocalValues; FRAME_PERIODS]);

impl FrameRing {
    pub fn find_period(&self, period: Period) -> Option<&LocalValues> {
        Some(&self.0[period as usize % FRAME_PERIODS]).filter(|local| local.period == period)
    }

    pub fn enter_period(&mut self, current_period: Period) {
        for period in [current_period, current_period + 1] {
            let local = &mut self.0[period as usize % FRAME_PERIODS];
            if local.period != period {
                (local.period, local.received, local.unhashed) = (period, [0; _], [0; _]);
                local.values.fill(Value::create_empty(period));
            }
        }
    }

    #[inline]
    pub fn store_frame(&mut self, context: &Context, index: usize, sample: &Sample) {
        let local = &mut self.0[sample.period as usize % FRAME_PERIODS];
        let Some(range) = context.frame_ranges.get(sample.source) else { return };
        let is_valid = local.period == sample.period && range.len() == sample.values.len();
        if is_valid && !has_loop(local.received[sample.source], index) {
            local.rows[index][range.clone()].copy_from_slice(sample.values);
            local.received[sample.source] |= 1 << index;
            local.unhashed[sample.source] |= 1 << index;
        }
    }

    pub fn hash_frames(&mut self, context: &Context) {
        for local in &mut self.0 {
            for (source, range) in context.frame_ranges.iter().enumerate() {
                let (mask, period) = (std::mem::take(&mut local.unhashed[source]), local.period);
                if mask == 0 {
                    continue;
                }
                let samples: ArrayVec<_, BLOCK_SIZE> = iterate_loops(mask)
                    .map(|index| Sample { loop_id: 0, period, source, values: &local.rows[index][range.clone()] })
                    .collect();
                let digests = &mut [Digest::ABSENT; BLOCK_SIZE][..samples.len()];
                if context.switches.vector_hashing {
                    Digest::compute_for_frames(&samples, digests);
                } else {
                    for (digest, sample) in digests.iter_mut().zip(&samples) {
                        *digest = Digest::compute_for_frame(period, source, sample.values);
                    }
                }
                for (index, digest) in iterate_loops(mask).zip(digests) {
                    local.values[index].frames[source] = digest.0;
                }
            }
        }
    }
}
