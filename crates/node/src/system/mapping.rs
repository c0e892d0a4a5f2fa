//! A file mapped as atomic words.

use rustix::fs::{SealFlags, fcntl_add_seals};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub struct Mapping {
    address: usize,
    size: usize,
}

impl Mapping {
    /// Maps all of `file`. An access beyond a file's end raises `SIGBUS`, so this seals the file against
    /// shrinking, and fails unless it is a `memfd` that allows that.
    pub fn new(file: &File) -> io::Result<Self> {
        fcntl_add_seals(file, SealFlags::SHRINK)
            .map_err(|error| io::Error::other(format!("cannot seal the mapped file against shrinking: {error}")))?;
        Self::map_private_file(file)
    }

    /// Maps all of a `file` that no other user can open, and that no code of this project shrinks.
    pub(crate) fn map_private_file(file: &File) -> io::Result<Self> {
        let size = file.metadata()?.len() as usize;
        let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED);
        // SAFETY: the kernel chooses the address, so no existing memory is replaced.
        let address = unsafe { mmap(std::ptr::null_mut(), size, protection, flags, file, 0) }?;
        Ok(Self { address: address.expose_provenance(), size })
    }

    /// Faults in every page. Unlike `MAP_POPULATE`, this does not block the mappings of other threads.
    pub fn touch_pages(&self) {
        for word in self.get_words().iter().step_by(rustix::param::page_size() / 8) {
            std::hint::black_box(word.load(Relaxed));
        }
    }

    #[inline]
    pub fn get_words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned and lives as long as `self`, and its file does not shrink. Every bit pattern
        // is a valid word, and all processes access the words atomically.
        unsafe { std::slice::from_raw_parts(std::ptr::with_exposed_provenance(self.address), self.size / 8) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range is this mapping, and no borrow of it outlives `self`.
        _ = unsafe { munmap(std::ptr::with_exposed_provenance_mut(self.address), self.size) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fs::{MemfdFlags, memfd_create};

    fn create_file(flags: MemfdFlags) -> File {
        let file = File::from(memfd_create("test", flags | MemfdFlags::CLOEXEC).unwrap());
        file.set_len(8192).unwrap();
        file
    }

    #[test]
    fn a_mapped_file_cannot_shrink() {
        let file = create_file(MemfdFlags::ALLOW_SEALING);
        let [first, second] = [(); 2].map(|()| Mapping::new(&file).unwrap());
        assert!(file.set_len(0).is_err());
        first.get_words()[1023].store(7, Relaxed);
        assert_eq!(second.get_words()[1023].load(Relaxed), 7);
    }

    #[test]
    fn a_file_that_cannot_be_sealed_is_refused() {
        let error = Mapping::new(&create_file(MemfdFlags::empty())).err().unwrap();
        assert!(error.to_string().contains("cannot seal"), "{error}");
    }
}
