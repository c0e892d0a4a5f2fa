//! Carries a node's records off the 2 ms path: one ring buffer per lane, in memory that another thread or process
//! drains. Writing takes no system call, and what was written survives a kill or a pause of the node.
//!
//! While one writer holds a lane's ring, the others use its smaller *spare* ring. The reader merges the two by time.

use crate::system::mapping::Mapping;
use quorumloop_engine::{Cluster, Role};
use quorumloop_wire::NodeId;
use rustix::fs::{MemfdFlags, memfd_create};
use spin::mutex::SpinMutex;
use std::fs::File;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

/// Word offsets in a ring. The counters that different threads write are a cache line pair apart.
const WRITTEN: usize = 0;
const LOST: usize = 1;
const READ: usize = 16;
const HEADER_WORD_COUNT: usize = 32;
/// The reader may stall this long before blocks are lost.
const SLACK_PERIODS: usize = 512;
/// A writer may stall this long.
const SPARE_PERIODS: usize = SLACK_PERIODS / 15;
/// Attempts to take either of a lane's writer locks.
const LOCK_ATTEMPT_COUNT: usize = 10_000;

pub struct RecordRings {
    file: File,
    mapping: Mapping,
    writer_locks: Vec<crossbeam_utils::CachePadded<[SpinMutex<()>; 2]>>,
}

impl RecordRings {
    pub fn create(cluster: &Cluster, node_id: NodeId) -> io::Result<Self> {
        Self::create_for_variants(cluster, node_id, 1)
    }

    /// `variant_count` is how many frames a sensor node records for each source and period.
    pub fn create_for_variants(cluster: &Cluster, node_id: NodeId, variant_count: usize) -> io::Result<Self> {
        let shards = cluster.get_shards_of(node_id);
        let settings = &cluster.settings;
        let get_period_size = |shard: &quorumloop_engine::Shard| {
            let loop_size = match shard.find_role(node_id) {
                Some(Role::Sensor) => variant_count * (64 + settings.frame_layout.get_total_size()),
                Some(Role::Actuator) => 128 + 16 * settings.setpoint_count,
                _ => 96 + 4 * settings.setpoint_count,
            };
            512 + shard.loops.len() * loop_size
        };
        let ring_size = ((SLACK_PERIODS + SPARE_PERIODS) * shards.clone().map(get_period_size).max().unwrap_or(0))
            .next_multiple_of(4096);
        let file = File::from(memfd_create("quorumloop-records", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len((HEADER_WORD_COUNT * 8 + shards.count() * ring_size) as u64)?;
        Self::open(file, cluster, node_id)
    }

    /// Opens the [`file`](Self::get_file) of rings that another process created, and continues after their contents.
    pub fn open(file: File, cluster: &Cluster, node_id: NodeId) -> io::Result<Self> {
        let writer_locks = cluster.get_shards_of(node_id).map(|_| Default::default()).collect();
        Ok(Self { mapping: Mapping::new(&file)?, file, writer_locks })
    }

    /// Spares later writes and reads their page faults. The rings may be in use meanwhile.
    pub fn touch_pages(&self) {
        self.mapping.touch_pages();
    }

    pub fn get_file(&self) -> &File {
        &self.file
    }

    /// Words through which a supervising process and the node can signal each other. They start at 0.
    pub fn get_mailbox(&self) -> &[AtomicU64] {
        &self.mapping.get_words()[..HEADER_WORD_COUNT]
    }

    /// Ring 1 is the spare.
    #[inline]
    fn get_ring(&self, lane_index: usize, ring_index: usize) -> (&[AtomicU64], &[AtomicU64]) {
        let words = &self.mapping.get_words()[HEADER_WORD_COUNT..];
        let word_count = words.len() / self.writer_locks.len();
        let rings: [_; 2] = words[lane_index * word_count..][..word_count].split_at(word_count / 16 * 15).into();
        rings[ring_index].split_at(HEADER_WORD_COUNT)
    }

    /// Appends `block`, or counts it as lost if the ring is full.
    #[inline]
    pub fn write_block(&self, lane_index: usize, block: &[u8]) {
        let try_lock = |attempt: usize| Some((attempt % 2, self.writer_locks[lane_index][attempt % 2].try_lock()?));
        let guard = (0..LOCK_ATTEMPT_COUNT).find_map(try_lock);
        let (header, data) = self.get_ring(lane_index, guard.as_ref().map_or(0, |&(ring_index, _)| ring_index));
        let (written, word_count) = (header[WRITTEN].load(Relaxed), 1 + block.len().div_ceil(8) as u64);
        if guard.is_none() || written + word_count - header[READ].load(Acquire) > data.len() as u64 {
            header[LOST].fetch_add(1, Relaxed);
            return;
        }
        let (chunks, remainder) = block.as_chunks();
        let mut last_chunk = [0; 8];
        last_chunk[..remainder.len()].copy_from_slice(remainder);
        let size_chunk = [(block.len() as u64).to_le_bytes()];
        let mut position = written;
        for chunks in [&size_chunk[..], chunks, &[last_chunk][..remainder.len().min(1)]] {
            let [first, second] = get_segments(data, position, chunks.len());
            for (words, chunks) in [(first, chunks), (second, &chunks[first.len()..])] {
                words.iter().zip(chunks).for_each(|(word, chunk)| word.store(u64::from_le_bytes(*chunk), Relaxed));
            }
            position += chunks.len() as u64;
        }
        header[WRITTEN].store(position, Release);
    }

    /// Returns the monotonic time of a ring's next block, which follows its size and its time on the timeline.
    fn find_block_time(&self, lane_index: usize, ring_index: usize) -> Option<u64> {
        let (header, data) = self.get_ring(lane_index, ring_index);
        let position = header[READ].load(Relaxed);
        (position != header[WRITTEN].load(Acquire)).then(|| data[(position as usize + 2) % data.len()].load(Relaxed))
    }

    /// Moves the lane's next block into `block`. Only one thread may read.
    pub fn read_block(&self, lane_index: usize, block: &mut Vec<u8>) -> bool {
        // Each ring is read again after the other, so that a block is never seen without an earlier one.
        let times = [0, 1, 0].map(|ring_index| Some((self.find_block_time(lane_index, ring_index)?, ring_index)));
        let Some((_, ring_index)) = times[0].or(times[1]).and(times.into_iter().flatten().min()) else { return false };
        let (header, data) = self.get_ring(lane_index, ring_index);
        let position = header[READ].load(Relaxed);
        let size = data[position as usize % data.len()].load(Relaxed) as usize;
        let segments = get_segments(data, position + 1, size.div_ceil(8));
        block.resize(size.next_multiple_of(8), 0);
        let (first, second) = block.as_chunks_mut().0.split_at_mut(segments[0].len());
        for (words, chunks) in segments.into_iter().zip([first, second]) {
            words.iter().zip(chunks).for_each(|(word, chunk)| *chunk = word.load(Relaxed).to_le_bytes());
        }
        block.truncate(size);
        header[READ].store(position + 1 + size.div_ceil(8) as u64, Release);
        true
    }

    /// Returns and resets the number of blocks that did not fit.
    pub fn take_lost_count(&self, lane_index: usize) -> u64 {
        let counts = [0, 1].map(|ring_index| &self.get_ring(lane_index, ring_index).0[LOST]);
        counts.iter().filter(|count| count.load(Relaxed) > 0).map(|count| count.swap(0, Relaxed)).sum()
    }
}

/// Returns `word_count` words from `position`: those before the end of the ring, and those after it wraps.
#[inline]
fn get_segments(data: &[AtomicU64], position: u64, word_count: usize) -> [&[AtomicU64]; 2] {
    let tail = &data[position as usize % data.len()..];
    let first = &tail[..word_count.min(tail.len())];
    [first, &data[..word_count - first.len()]]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_writer_loses_and_reorders_no_block_of_another() {
        let file = File::from(memfd_create("test", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING).unwrap());
        file.set_len(HEADER_WORD_COUNT as u64 * 8 + 65536).unwrap();
        let rings = RecordRings { mapping: Mapping::new(&file).unwrap(), file, writer_locks: vec![Default::default()] };
        for time in 1..=4 {
            let _stalled_writer = (time % 2 == 0).then(|| rings.writer_locks[0][0].lock());
            rings.write_block(0, &[time; 16]);
        }
        let mut block = Vec::new();
        assert!(std::iter::from_fn(|| rings.read_block(0, &mut block).then(|| block[0])).eq(1..=4));
    }
}
