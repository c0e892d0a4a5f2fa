//! A copy of an actuator node's outputs in shared memory. Its workers update it before each device call, so it has no lag.
//! It outlasts a crash of the node, a failed disk and a restored data directory, but no boot. The crate's README has the format.

use crate::saved_periods::{TIME_MAX, read_boot_id};
use crate::system::mapping::Mapping;
use quorumloop_engine::{Cluster, Node};
use quorumloop_wire::{PublicKey, Time};
use rustix::fs::{MemfdFlags, OFlags, fstatfs, memfd_create};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;
use xxhash_rust::xxh3::xxh3_128;

/// systemd sets it. Under `DynamicUser`, it removes a service's files from [`DEFAULT_DIRECTORY`] at each stop.
const DIRECTORY_VARIABLE: &str = "RUNTIME_DIRECTORY";
const DEFAULT_DIRECTORY: &str = "/dev/shm";
const WORD_SIZE: usize = size_of::<u64>();
/// Word offsets in a loop's entry.
const APPLIED_UNTIL: usize = 0;
const MAY_HAVE_FORGOTTEN_TRIP: usize = 1;
const FIRST_SETPOINT: usize = 2;

#[derive(Serialize, Deserialize)]
struct Header {
    started_at: Option<SystemTime>,
    #[serde(default)]
    short_run_count: u32,
    monotonic_start_time: Option<Time>,
    setpoint_names: Vec<String>,
    loop_names: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct LoopOutput {
    /// The timeline's time at the end of the last applied period, or 0.
    pub applied_until: Time,
    pub may_have_forgotten_trip: bool,
    /// What the device last got. Empty if the previous process had other setpoint names.
    pub setpoints: Vec<f32>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeOutputs {
    /// When their process started.
    pub started_at: Option<SystemTime>,
    /// How many processes in a row had a successor soon after their start, up to that one.
    pub short_run_count: u32,
    /// The start on the monotonic clock. `started_at` only orders the starts, and does not follow a clock that is set back.
    pub monotonic_start_time: Option<Time>,
    /// The file `periods` has existed, so its absence means that the operator has deleted it.
    pub has_saved_periods: bool,
    /// By loop name.
    pub loops: BTreeMap<String, LoopOutput>,
}

fn list_setpoint_names(cluster: &Cluster) -> Vec<String> {
    cluster.program.get_description().setpoints.iter().map(|setpoint| setpoint.name.clone()).collect()
}

impl NodeOutputs {
    /// Returns those of the previous process with this `path`, or no loops.
    pub fn read_file(path: &Path, cluster: &Cluster) -> Self {
        let read_outputs = || {
            let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
            let (mut file, mut bytes) = (File::options().read(true).custom_flags(flags).open(path).ok()?, Vec::new());
            // Every user can create a file in the default directory.
            file.metadata().ok().filter(|metadata| metadata.uid() == rustix::process::geteuid().as_raw())?;
            file.read_to_end(&mut bytes).ok()?;
            Self::decode(&bytes, &list_setpoint_names(cluster))
        };
        read_outputs().unwrap_or_default()
    }

    /// Raises the period that [`AppliedPeriods`](crate::AppliedPeriods) has given each shard of `node` to its loops' last applied one.
    pub fn restore_periods(&self, node: &mut Node) {
        let (cluster, mut timelines) = (&node.cluster, BTreeMap::clone(&node.saved_timelines));
        for shard in node.get_shards() {
            let loops = shard.loops.clone().filter_map(|id| self.loops.get(&cluster.get_loop_name(id).to_string()));
            if let Some(time) =
                loops.map(|output| output.applied_until).filter(|time| (1..TIME_MAX).contains(time)).max()
            {
                let saved = timelines.entry(shard.id).or_default();
                saved.period = saved.period.max(cluster.settings.timing.get_period(time - 1));
            }
        }
        node.saved_timelines = timelines.into();
    }

    fn decode(bytes: &[u8], setpoint_names: &[String]) -> Option<Self> {
        let (header, bytes) = bytes.split_at(bytes.iter().position(|&byte| byte == b'\n')? + 1);
        let header: Header = serde_json::from_slice(header).ok()?;
        let words = Vec::from_iter(bytes.as_chunks().0.iter().map(|&bytes| u64::from_ne_bytes(bytes)));
        let ((&has_saved_periods, words), entry_size) =
            (words.split_first()?, FIRST_SETPOINT + header.setpoint_names.len());
        let decode_entry = |words: &[u64]| {
            let setpoints = Vec::from_iter(words[FIRST_SETPOINT..].iter().map(|&bits| f32::from_bits(bits as u32)));
            let is_usable = header.setpoint_names == setpoint_names && setpoints.iter().all(|value| value.is_finite());
            LoopOutput {
                applied_until: words[APPLIED_UNTIL] as Time,
                may_have_forgotten_trip: words[MAY_HAVE_FORGOTTEN_TRIP] != 0,
                setpoints: if is_usable { setpoints } else { Vec::new() },
            }
        };
        let loops = header.loop_names.iter().cloned().zip(words.chunks_exact(entry_size).map(decode_entry)).collect();
        Some(Self {
            started_at: header.started_at,
            short_run_count: header.short_run_count,
            monotonic_start_time: header.monotonic_start_time,
            has_saved_periods: has_saved_periods != 0,
            loops,
        })
    }

    fn encode(&self, setpoint_names: Vec<String>) -> io::Result<Vec<u8>> {
        let header = Header {
            started_at: self.started_at,
            short_run_count: self.short_run_count,
            monotonic_start_time: self.monotonic_start_time,
            setpoint_names,
            loop_names: self.loops.keys().cloned().collect(),
        };
        let mut bytes = serde_json::to_vec(&header)?;
        bytes.resize((bytes.len() + 1).next_multiple_of(WORD_SIZE) - 1, b' ');
        bytes.push(b'\n');
        let entries = self.loops.values().flat_map(|output| {
            let setpoints = output.setpoints.iter().map(|value| value.to_bits().into());
            [output.applied_until as u64, output.may_have_forgotten_trip.into()].into_iter().chain(setpoints)
        });
        bytes.extend([self.has_saved_periods.into()].into_iter().chain(entries).flat_map(u64::to_ne_bytes));
        Ok(bytes)
    }
}

/// Replaces the file atomically. A store to a page of any other file system than tmpfs could wait for the disk.
fn create_shared_file(path: &Path, bytes: &[u8]) -> io::Result<Mapping> {
    let temporary_path = path.with_extension("new");
    if fstatfs(File::open(path.with_file_name("."))?)?.f_type != libc::TMPFS_MAGIC as rustix::fs::FsWord {
        return Err(io::Error::other("its file system is not tmpfs"));
    }
    _ = fs::remove_file(&temporary_path);
    let mut file = File::options().read(true).write(true).create_new(true).mode(0o600).open(&temporary_path)?;
    file.write_all(bytes)?;
    fs::rename(temporary_path, path)?;
    Mapping::map_private_file(&file)
}

#[derive(Clone)]
pub struct OutputMirror {
    mapping: Arc<Mapping>,
    /// The index of the word for `has_saved_periods`, which the entries follow.
    first_index: usize,
    entry_size: usize,
    /// In ascending order.
    loop_names: Arc<[String]>,
}

impl OutputMirror {
    /// A node that has been replaced has another `public_key`, and so ignores what a former host has kept.
    pub fn get_path(cluster: &Cluster, public_key: &PublicKey, data_directory: &Path) -> PathBuf {
        let data_directory = data_directory.canonicalize().unwrap_or(data_directory.into());
        let hash = xxh3_128(
            &[
                &cluster.id,
                &read_boot_id().to_le_bytes()[..],
                &public_key.signing,
                data_directory.as_os_str().as_bytes(),
            ]
            .concat(),
        );
        let directory = std::env::var_os(DIRECTORY_VARIABLE).and_then(|paths| std::env::split_paths(&paths).next());
        directory.unwrap_or(DEFAULT_DIRECTORY.into()).join(format!("quorumloop-outputs-1-{hash:032x}"))
    }

    /// Each of `outputs` must have all setpoints. If `path` cannot be written, the mirror ends with this process.
    pub fn create_file(path: &Path, cluster: &Cluster, outputs: &NodeOutputs) -> io::Result<Self> {
        let bytes = outputs.encode(list_setpoint_names(cluster))?;
        let mapping = create_shared_file(path, &bytes).or_else(|error| {
            tracing::warn!("cannot create {}, so only the disk has the outputs after a crash: {error}", path.display());
            _ = fs::remove_file(path);
            let mut file =
                File::from(memfd_create("quorumloop-outputs", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
            file.write_all(&bytes)?;
            Mapping::new(&file)
        })?;
        // This spares the workers their page faults.
        mapping.get_words().iter().for_each(|word| word.store(word.load(Relaxed), Relaxed));
        let entry_size = FIRST_SETPOINT + cluster.settings.setpoint_count;
        let first_index = bytes.len() / WORD_SIZE - outputs.loops.len() * entry_size - 1;
        Ok(Self {
            mapping: mapping.into(),
            first_index,
            entry_size,
            loop_names: outputs.loops.keys().cloned().collect(),
        })
    }

    pub fn note_saved_periods(&self) {
        self.mapping.get_words()[self.first_index].store(1, Relaxed);
    }

    pub fn list_loops(&self) -> impl Iterator<Item = (&str, MirroredLoop)> {
        self.loop_names.iter().enumerate().map(|(index, name)| {
            let start = self.first_index + 1 + index * self.entry_size;
            (&**name, MirroredLoop { mapping: self.mapping.clone(), word_range: start..start + self.entry_size })
        })
    }
}

/// One loop's entry in an [`OutputMirror`].
pub struct MirroredLoop {
    mapping: Arc<Mapping>,
    word_range: Range<usize>,
}

impl MirroredLoop {
    #[inline]
    fn get_words(&self) -> &[AtomicU64] {
        &self.mapping.get_words()[self.word_range.clone()]
    }

    #[inline]
    pub fn store_applied_time(&self, applied_until: Time) {
        self.get_words()[APPLIED_UNTIL].store(applied_until as u64, Relaxed);
    }

    #[inline]
    pub fn store_setpoints(&self, setpoints: &[f32]) {
        let words = self.get_words()[FIRST_SETPOINT..].iter();
        words.zip(setpoints).for_each(|(word, value)| word.store(value.to_bits().into(), Relaxed));
    }

    pub fn clear_forgotten_trip(&self) {
        self.get_words()[MAY_HAVE_FORGOTTEN_TRIP].store(0, Relaxed);
    }

    pub fn load_setpoints(&self) -> impl Iterator<Item = f32> {
        self.get_words()[FIRST_SETPOINT..].iter().map(|word| f32::from_bits(word.load(Relaxed) as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_setpoint_names_leave_only_the_periods_and_a_truncated_file_causes_no_panic() {
        let output = LoopOutput { applied_until: 7, may_have_forgotten_trip: true, setpoints: vec![0.5, -3.0] };
        let outputs = NodeOutputs {
            short_run_count: 3,
            monotonic_start_time: Some(5),
            started_at: Some(SystemTime::UNIX_EPOCH),
            has_saved_periods: true,
            loops: [("site\n0/0".into(), output.clone())].into(),
        };
        let names = ["power", "mode"].map(String::from);
        let bytes = outputs.encode(names.to_vec()).unwrap();
        assert_eq!(NodeOutputs::decode(&bytes, &names), Some(outputs));
        let renamed = NodeOutputs::decode(&bytes, &["power", "limit"].map(String::from)).unwrap();
        assert_eq!(renamed.loops["site\n0/0"], LoopOutput { setpoints: Vec::new(), ..output });
        for size in 0..bytes.len() {
            assert!(NodeOutputs::decode(&bytes[..size], &names).unwrap_or_default().loops.is_empty(), "size={size}");
        }
    }
}
