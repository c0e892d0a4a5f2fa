//! The size of the file system that holds a directory.

use std::io;
use std::path::Path;

/// In bytes.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    pub total: u64,
    pub available: u64,
}

impl DiskSpace {
    /// A file system that reports no sizes counts as unlimited.
    pub fn measure_at(directory: &Path) -> io::Result<Self> {
        let status = rustix::fs::statvfs(directory)?;
        let [total, available] = [status.f_blocks, status.f_bavail].map(|count| count.saturating_mul(status.f_frsize));
        Ok(if total == 0 { Self { total: u64::MAX, available: u64::MAX } } else { Self { total, available } })
    }
}
