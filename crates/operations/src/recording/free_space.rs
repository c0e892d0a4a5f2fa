//! Keeps room on the disk for the checkpoints, which hold the operator's commands and so outrank any recording.

use super::list_segments;
use anyhow::{Context, Result, bail};
use quorumloop_node::DiskSpace;
use std::io;
use std::path::Path;

/// The most that is kept free beyond the checkpoints, for other writers and the file system itself.
const SLACK_SIZE_MAX: u64 = 64 << 20;

/// Deletes the oldest segments in `directory` until `size` bytes can be written without using the reserved room.
/// `release_segment` gets each path first, and must close its files. It is an error if that is not enough.
pub(super) fn make_room(
    directory: &Path,
    size: u64,
    checkpoint_size: u64,
    measure_space: impl Fn() -> io::Result<DiskSpace>,
    mut release_segment: impl FnMut(&Path),
) -> Result<()> {
    loop {
        let space = measure_space().context("cannot measure the free space")?;
        // A new checkpoint file is written beside the old one, and the first one may not exist yet.
        let reserved_size = 2 * checkpoint_size + SLACK_SIZE_MAX.min(space.total / 8);
        if space.available >= reserved_size + size {
            return Ok(());
        }
        let Some((_, oldest)) = list_segments(directory).unwrap_or_default().into_iter().next() else {
            bail!("the disk is full: its last {} KiB are reserved for checkpoints", reserved_size >> 10);
        };
        release_segment(&oldest);
        std::fs::remove_dir_all(&oldest).with_context(|| format!("cannot delete {}", oldest.display()))?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_segments_are_deleted_until_the_checkpoints_fit() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = temporary.path();
        (0..4).for_each(|number| std::fs::create_dir(directory.join(number.to_string())).unwrap());
        let list_numbers = || list_segments(directory).unwrap().iter().map(|segment| segment.0).collect::<Vec<_>>();
        // Each segment takes 1000 bytes, and 1000 are slack.
        let measure_space = || Ok(DiskSpace { total: 8000, available: 5200 - 1000 * list_numbers().len() as u64 });
        let make_room_for = |size, checkpoint_size| make_room(directory, size, checkpoint_size, measure_space, |_| ());

        make_room_for(100, 50).unwrap();
        assert_eq!(list_numbers(), [0, 1, 2, 3]);
        make_room_for(100, 600).unwrap();
        assert_eq!(list_numbers(), [2, 3]);
        assert!(make_room_for(100, 2100).unwrap_err().to_string().contains("reserved for checkpoints"));
        assert!(list_numbers().is_empty());
    }
}
