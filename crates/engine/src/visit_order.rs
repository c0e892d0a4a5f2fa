//! Numbers the concurrent visits of a lane, and records their blocks in that order. No worker waits for another.

use crate::constants::WAITING_BLOCK_COUNT_MAX;
#[cfg(test)]
use loom::sync::atomic::AtomicU64;
use std::collections::VecDeque;
#[cfg(not(test))]
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};

#[derive(Default)]
pub struct VisitOrder {
    started_count: AtomicU64,
    recorded_count: AtomicU64,
}

impl VisitOrder {
    /// Returns the next number, with a result of `read_input` that is no older than that of any lower number.
    #[inline]
    pub fn start_visit<Input>(&self, mut read_input: impl FnMut() -> Input) -> (u64, Input) {
        loop {
            let (number, input) = (self.started_count.load(Acquire), read_input());
            if self.started_count.compare_exchange(number, number + 1, AcqRel, Acquire).is_ok() {
                return (number, input);
            }
        }
    }

    /// Calls `record` and returns true, unless the block must wait for an earlier visit.
    #[inline]
    fn try_record(&self, BlockPosition { visit_number, is_last }: BlockPosition, record: impl FnOnce()) -> bool {
        let is_next = visit_number <= self.recorded_count.load(Acquire);
        if is_next {
            record();
            self.recorded_count.fetch_max(visit_number + u64::from(is_last), Release);
        }
        is_next
    }
}

#[derive(Clone, Copy)]
pub struct BlockPosition {
    pub visit_number: u64,
    /// The block ends the visit.
    pub is_last: bool,
}

/// One worker's blocks of one lane that wait for another worker's visit. It allocates only when visits overlap.
#[derive(Default)]
pub struct WaitingBlocks {
    /// Each with the size of its part of `bytes`.
    positions: VecDeque<(BlockPosition, usize)>,
    bytes: Vec<u8>,
}

impl WaitingBlocks {
    /// Passes `block` to `record`, now or in a later call. `block` may be empty.
    #[inline]
    pub fn push_block(
        &mut self,
        order: &VisitOrder,
        position: BlockPosition,
        block: &[u8],
        mut record: impl FnMut(&[u8]),
    ) {
        if !(self.flush_blocks(order, &mut record) && order.try_record(position, || record(block))) {
            self.positions.push_back((position, block.len()));
            self.bytes.extend_from_slice(block);
            if self.positions.len() >= WAITING_BLOCK_COUNT_MAX {
                order.recorded_count.fetch_max(position.visit_number, Release);
            }
        }
    }

    /// Passes the blocks that need not wait any longer to `record`. Returns true if none is left.
    #[inline]
    pub fn flush_blocks(&mut self, order: &VisitOrder, mut record: impl FnMut(&[u8])) -> bool {
        let mut offset = 0;
        while let Some(&(position, size)) = self.positions.front()
            && order.try_record(position, || record(&self.bytes[offset..][..size]))
        {
            self.positions.pop_front();
            offset += size;
        }
        self.bytes.drain(..offset);
        self.positions.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use loom::sync::{Arc, Mutex};
    use std::sync::atomic::Ordering::Relaxed;

    #[test]
    fn inputs_and_blocks_follow_the_visit_numbers_in_every_interleaving() {
        let mut model = loom::model::Builder::new();
        model.preemption_bound = Some(3);
        model.check(|| {
            let shared = Arc::new((VisitOrder::default(), AtomicU64::new(0), Mutex::new(Vec::new())));
            let run_visits = |(order, clock, blocks): &(VisitOrder, AtomicU64, Mutex<Vec<Vec<u8>>>)| {
                let mut waiting = WaitingBlocks::default();
                for _ in 0..2 {
                    let (visit_number, time) = order.start_visit(|| clock.fetch_add(1, Relaxed));
                    let (position, block) =
                        (BlockPosition { visit_number, is_last: true }, [visit_number as u8, time as u8]);
                    waiting.push_block(order, position, &block, |block| blocks.lock().unwrap().push(block.into()));
                }
                waiting
            };
            let other_shared = shared.clone();
            let thread = loom::thread::spawn(move || run_visits(&other_shared));
            let mut workers = [run_visits(&shared), thread.join().unwrap()];
            let mut blocks = shared.2.lock().unwrap();
            (0..4).for_each(|turn| _ = workers[turn % 2].flush_blocks(&shared.0, |block| blocks.push(block.into())));
            assert!(blocks.iter().map(|block| block[0]).eq(0..4), "blocks={blocks:?}");
            assert!(blocks.is_sorted_by_key(|block| block[1]), "blocks={blocks:?}");
        });
    }

    #[test]
    fn a_visit_that_never_ends_delays_a_bounded_number_of_blocks() {
        let mut model = loom::model::Builder::new();
        model.max_branches = 100 * WAITING_BLOCK_COUNT_MAX;
        model.check(|| {
            let (order, mut waiting, mut block_count) = (VisitOrder::default(), WaitingBlocks::default(), 0);
            for visit_number in 1..=WAITING_BLOCK_COUNT_MAX as u64 + 1 {
                assert_eq!(block_count, 0);
                waiting.push_block(&order, BlockPosition { visit_number, is_last: true }, &[0], |_| block_count += 1);
            }
            assert_eq!(block_count, WAITING_BLOCK_COUNT_MAX + 1);
        });
    }
}
