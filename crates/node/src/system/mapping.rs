//! A file mapped as atomic words.

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub struct Mapping {
    address: usize,
    size: usize,
}

impl Mapping {
    /// Maps and pre-faults all of `file`, which must not shrink afterwards.
    pub fn new(file: &File) -> io::Result<Self> {
        let size = file.metadata()?.len() as usize;
        let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::POPULATE);
        // SAFETY: the kernel chooses the address, so no existing memory is replaced.
        let address = unsafe { mmap(std::ptr::null_mut(), size, protection, flags, file, 0) }?;
        let mapping = Self { address: address.expose_provenance(), size };
        // The kernel ignores `MAP_POPULATE` after `lock_memory`.
        for word in mapping.get_words().iter().step_by(rustix::param::page_size() / 8) {
            std::hint::black_box(word.load(Relaxed));
        }
        Ok(mapping)
    }

    #[inline]
    pub fn get_words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned and lives as long as `self`. Every bit pattern is a valid word, and all
        // processes access the words atomically.
        unsafe { std::slice::from_raw_parts(std::ptr::with_exposed_provenance(self.address), self.size / 8) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range is this mapping, and no borrow of it outlives `self`.
        _ = unsafe { munmap(std::ptr::with_exposed_provenance_mut(self.address), self.size) };
    }
}
