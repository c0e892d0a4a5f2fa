//! Limits the size of a replica's artifacts, without letting one key's uploads keep out another's.

use anyhow::{Result, ensure};
use quorumloop_controller::commands::SignerId;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A file stays for this long after it was saved, or a state has last named it.
pub(super) const RETENTION: Duration = Duration::from_secs(24 * 3600);
/// All keys share this.
const DIRECTORY_SIZE_MAX: u64 = 1 << 30;
/// Beyond that, each [`Uploader`] can add this much within [`RETENTION`].
const RESERVE_SIZE: u64 = 16 << 20;

/// A key has one reserve for schedules and one for programs, so that not even its own schedules block its `rollback`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Uploader {
    pub signer: SignerId,
    pub is_schedule: bool,
}

/// The bytes that each uploader has taken from its reserve, and since when.
#[derive(Default)]
pub(super) struct Reserves(BTreeMap<Uploader, (u64, Instant)>);

impl Reserves {
    /// Fails unless `uploader` may add `added_size` bytes to a directory of `used_size` bytes.
    pub fn admit_upload(&mut self, uploader: Uploader, used_size: u64, added_size: u64) -> Result<()> {
        if used_size + added_size <= DIRECTORY_SIZE_MAX {
            return Ok(());
        }
        self.0.retain(|_, (_, started_at)| started_at.elapsed() < RETENTION);
        let (taken_size, _) = self.0.entry(uploader).or_insert((0, Instant::now()));
        ensure!(
            *taken_size + added_size <= RESERVE_SIZE,
            "the artifacts of the last 24 h would take over {} MiB and this key's further {} MiB, which is the limit",
            DIRECTORY_SIZE_MAX >> 20,
            RESERVE_SIZE >> 20
        );
        *taken_size += added_size;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_directory_refuses_only_the_uploader_that_has_used_its_reserve() {
        let (mut reserves, planner) = (Reserves::default(), Uploader { signer: 1, is_schedule: true });
        let mut used_size = 0;
        while reserves.admit_upload(planner, used_size, 1 << 20).is_ok() {
            used_size += 1 << 20;
        }
        assert_eq!(used_size, DIRECTORY_SIZE_MAX + RESERVE_SIZE);
        for uploader in [Uploader { signer: 3, ..planner }, Uploader { is_schedule: false, ..planner }] {
            reserves.admit_upload(uploader, used_size, 4 << 20).unwrap();
        }
    }
}
