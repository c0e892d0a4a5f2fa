//! Carries a node's records off the 2 ms path: one ring buffer per lane, in memory that another thread or process
//! drains. Writing takes no system call, and what was written survives a kill or a pause of the node.

use crate::system::mapping::Mapping;
use crossbeam_utils::CachePadded;
use quorumloop_engine::{Cluster, Node, Role, Shard};
use quorumloop_wire::NodeId;
use rustix::fs::{MemfdFlags, memfd_create};
use spin::mutex::SpinMutex;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

/// Word offsets in a ring. The counters that different threads write are a cache line pair apart.
const WRITTEN: usize = 0;
const LOST: usize = 1;
const READ: usize = 16;
const HEADER_WORD_COUNT: usize = 32;
const CACHE_LINE_WORD_COUNT: usize = 8;
/// The reader may stall this long before blocks are lost.
const SLACK_PERIODS: usize = 512;
/// Attempts to take a lane's writer lock. The engine already serializes nearly all writes of a lane.
const LOCK_ATTEMPT_COUNT: usize = 10_000;

struct Ring {
    mapping: Arc<Mapping>,
    /// In `mapping`, with the header.
    words: Range<usize>,
    writer_lock: CachePadded<SpinMutex<()>>,
}

pub struct RecordRings {
    /// Has the mailbox, and the rings of the node's first generation.
    file: Arc<File>,
    mapping: Arc<Mapping>,
    /// By lane.
    rings: Vec<Arc<Ring>>,
}

/// In bytes. `variant_count` is how many frames a sensor node records for each source and period.
fn get_ring_size(cluster: &Cluster, shard: &Shard, node_id: NodeId, variant_count: usize) -> usize {
    let settings = &cluster.settings;
    let loop_size = match shard.find_role(node_id) {
        Some(Role::Sensor) => variant_count * (64 + settings.frame_layout.get_total_size()),
        Some(Role::Actuator) => 128 + 16 * settings.setpoint_count,
        _ => 96 + 4 * settings.setpoint_count,
    };
    (SLACK_PERIODS * (512 + shard.loops.len() * loop_size)).next_multiple_of(4096)
}

fn create_file(size: usize) -> io::Result<File> {
    let file = File::from(memfd_create("quorumloop-records", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    file.set_len(size as u64).map(|()| file)
}

impl RecordRings {
    pub fn create(cluster: &Cluster, node_id: NodeId) -> io::Result<Self> {
        Self::create_for_variants(cluster, node_id, 1)
    }

    /// `variant_count` is how many frames a sensor node records for each source and period.
    pub fn create_for_variants(cluster: &Cluster, node_id: NodeId, variant_count: usize) -> io::Result<Self> {
        let sizes = cluster.get_shards_of(node_id).map(|shard| get_ring_size(cluster, shard, node_id, variant_count));
        let size = HEADER_WORD_COUNT * 8 + sizes.clone().count() * sizes.max().unwrap_or(0);
        Self::open(create_file(size)?, cluster, node_id)
    }

    /// Opens the [`file`](Self::get_file) of rings that another process created, and continues after their contents.
    pub fn open(file: File, cluster: &Cluster, node_id: NodeId) -> io::Result<Self> {
        let (mapping, lane_count) = (Arc::new(Mapping::new(&file)?), cluster.get_shards_of(node_id).count());
        let word_count = (mapping.get_words().len() - HEADER_WORD_COUNT) / lane_count.max(1);
        let create_ring = |index| {
            let start = HEADER_WORD_COUNT + index * word_count;
            Ring { mapping: mapping.clone(), words: start..start + word_count, writer_lock: Default::default() }.into()
        };
        Ok(Self { rings: (0..lane_count).map(create_ring).collect(), mapping, file: file.into() })
    }

    /// Returns the rings of the successor `node`. `former_lanes` has each of its lanes' index in `self`, unless the lane is new.
    pub(crate) fn create_successor(&self, node: &Node, former_lanes: &[Option<usize>]) -> io::Result<Self> {
        let open_ring = |(shard, former_lane): (&Shard, &Option<usize>)| {
            if let Some(index) = *former_lane {
                return Ok(self.rings[index].clone());
            }
            let mapping = Mapping::new(&create_file(get_ring_size(&node.cluster, shard, node.get_id(), 1))?)?;
            mapping.touch_pages();
            Ok(Ring { words: 0..mapping.get_words().len(), mapping: mapping.into(), writer_lock: Default::default() }
                .into())
        };
        let rings = node.get_shards().zip(former_lanes).map(open_ring).collect::<io::Result<_>>()?;
        Ok(Self { file: self.file.clone(), mapping: self.mapping.clone(), rings })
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

    #[inline]
    fn get_ring(&self, lane_index: usize) -> (&[AtomicU64], &[AtomicU64]) {
        let Ring { mapping, words, .. } = &*self.rings[lane_index];
        mapping.get_words()[words.clone()].split_at(HEADER_WORD_COUNT)
    }

    /// Appends `block`, or counts it as lost if it is empty or the ring is full.
    #[inline]
    pub fn write_block(&self, lane_index: usize, block: &[u8]) {
        let (header, data) = self.get_ring(lane_index);
        let guard = (0..LOCK_ATTEMPT_COUNT).find_map(|_| self.rings[lane_index].writer_lock.try_lock());
        let (written, word_count) = (header[WRITTEN].load(Relaxed), 1 + block.len().div_ceil(8) as u64);
        if block.is_empty() || guard.is_none() || written + word_count - header[READ].load(Acquire) > data.len() as u64
        {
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

    /// Takes exclusive ownership of the cache lines that the lane's next period will write. Changes no word.
    pub(crate) fn prefetch_period(&self, lane_index: usize) {
        let (header, data) = self.get_ring(lane_index);
        for words in get_segments(data, header[WRITTEN].load(Relaxed), data.len() / SLACK_PERIODS) {
            words
                .iter()
                .step_by(CACHE_LINE_WORD_COUNT)
                .for_each(|word| _ = word.compare_exchange(0, 0, Relaxed, Relaxed));
        }
    }

    /// Moves the lane's next block into `block`. Only one thread may read.
    pub fn read_block(&self, lane_index: usize, block: &mut Vec<u8>) -> bool {
        let (header, data) = self.get_ring(lane_index);
        let position = header[READ].load(Relaxed);
        if position == header[WRITTEN].load(Acquire) {
            return false;
        }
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
        let lost = &self.get_ring(lane_index).0[LOST];
        if lost.load(Relaxed) == 0 { 0 } else { lost.swap(0, Relaxed) }
    }
}

/// Returns `word_count` words from `position`: those before the end of the ring, and those after it wraps.
#[inline]
fn get_segments(data: &[AtomicU64], position: u64, word_count: usize) -> [&[AtomicU64]; 2] {
    let tail = &data[position as usize % data.len()..];
    let first = &tail[..word_count.min(tail.len())];
    [first, &data[..word_count - first.len()]]
}
