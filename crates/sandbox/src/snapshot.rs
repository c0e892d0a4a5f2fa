//! The memory and the globals from which calls start.

use crate::layout::{MEMORY_SIZE_MAX, WASM_PAGE_SIZE};

/// Most of a memory is an unused stack. Blocks of zeros are neither stored nor copied into a new instance.
const BLOCK_SIZE: usize = 4096;

/// The complete state of a module between two calls.
#[derive(Clone, PartialEq, Eq)]
pub struct Snapshot {
    /// The slots of the control memory.
    pub(crate) globals: Vec<u8>,
    /// Of the size that `memory.size` gives.
    pub(crate) memory: Vec<u8>,
    /// The blocks that are not all zeros.
    block_indexes: Vec<u32>,
}

impl Snapshot {
    pub(crate) fn new(globals: &[u8], memory: &[u8]) -> Self {
        let blocks = (0..).zip(memory.as_chunks().0).filter(|(_, block)| **block != [0; BLOCK_SIZE]);
        Self::collect_blocks(globals, memory.len(), blocks).expect("the blocks are within the memory")
    }

    fn collect_blocks<'a>(
        globals: &[u8],
        memory_size: usize,
        blocks: impl Iterator<Item = (u32, &'a [u8; BLOCK_SIZE])>,
    ) -> Option<Self> {
        let mut snapshot = Self { globals: globals.to_vec(), memory: vec![0; memory_size], block_indexes: Vec::new() };
        for (index, block) in blocks {
            *snapshot.memory.as_chunks_mut().0.get_mut(index as usize)? = *block;
            snapshot.block_indexes.push(index);
        }
        Some(snapshot)
    }

    /// Returns the module's memory.
    pub fn get_memory(&self) -> &[u8] {
        &self.memory
    }

    /// Lists the address and the bytes of each block that is not all zeros.
    pub(crate) fn list_blocks(&self) -> impl Iterator<Item = (usize, &[u8])> {
        let addresses = self.block_indexes.iter().map(|&index| index as usize * BLOCK_SIZE);
        addresses.map(|address| (address, &self.memory[address..][..BLOCK_SIZE]))
    }

    /// Returns the page count, the size of the globals, the globals, and each block after its index. Numbers are `u32`.
    pub fn encode_bytes(&self) -> Vec<u8> {
        let encode_number = |number: usize| (number as u32).to_le_bytes();
        let mut bytes = [self.memory.len() / WASM_PAGE_SIZE, self.globals.len()].map(encode_number).concat();
        bytes.extend(&self.globals);
        for (address, block) in self.list_blocks() {
            bytes.extend(encode_number(address / BLOCK_SIZE));
            bytes.extend(block);
        }
        bytes
    }

    /// The inverse of [`encode_bytes`](Self::encode_bytes).
    pub fn decode_bytes(bytes: &[u8]) -> Option<Self> {
        let (page_count, bytes) = bytes.split_first_chunk()?;
        let (globals_size, bytes) = bytes.split_first_chunk()?;
        let (globals, blocks) = bytes.split_at_checked(u32::from_le_bytes(*globals_size) as usize)?;
        let memory_size = u32::from_le_bytes(*page_count) as usize * WASM_PAGE_SIZE;
        let blocks = blocks.as_chunks::<{ size_of::<u32>() + BLOCK_SIZE }>().0.iter();
        let blocks = blocks.filter_map(|entry| Some((u32::from_le_bytes(*entry.first_chunk()?), entry.last_chunk()?)));
        (memory_size <= MEMORY_SIZE_MAX).then(|| Self::collect_blocks(globals, memory_size, blocks))?
    }
}
