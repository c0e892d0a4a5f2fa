//! A file in memory that nobody can change.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::IntoRawFd;
use std::path::PathBuf;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

/// Returns a path to a sealed copy of `bytes`. The file stays open, so that no later copy gets the same path: the
/// dynamic loader would take that for the library that it has already loaded.
pub fn create_sealed_file(bytes: &[u8]) -> io::Result<PathBuf> {
    let mut file = File::from(memfd_create("controller", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    file.write_all(bytes)?;
    fcntl_add_seals(&file, SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    // A debugger opens this path too, and with `self` in it would block on a pipe of its own.
    Ok(std::fs::canonicalize("/proc/self/fd")?.join(file.into_raw_fd().to_string()))
}
