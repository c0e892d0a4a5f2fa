//! Tells an actuator node what its loops held when its previous process stopped in order.
//!
//! On any other loop the node may have forgotten a trip, and its feedback must not tell a controller that has lost its state
//! that there was none. A copy of the file can be older than a trip, so it lists no loop.

use quorumloop_controller::Description;
use quorumloop_engine::LoopName;
use quorumloop_node::{STOP_TIMEOUT, write_with_timeout};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const FILE_NAME: &str = "stopped_loops";
/// Names the format and its version. [`Content`] follows as JSON.
const FILE_HEADER: &str = "quorumloop-stopped-loops-2\n";
/// The name of each loop that held the declared safe setpoints follows, one per line.
const VERSION_1_HEADER: &str = "quorumloop-stopped-loops-1\n";

/// By loop name.
type LoopSetpoints = BTreeMap<String, Vec<f32>>;

/// What a copy of a file does not keep.
#[derive(PartialEq, Serialize, Deserialize)]
struct FileIdentity {
    inode: u64,
    /// `None` if the file system does not record it.
    created_at: Option<SystemTime>,
}

impl FileIdentity {
    fn new(metadata: &Metadata) -> Self {
        Self { inode: metadata.ino(), created_at: metadata.created().ok() }
    }
}

#[derive(Serialize, Deserialize)]
struct Content {
    file: FileIdentity,
    setpoint_names: Vec<String>,
    loops: LoopSetpoints,
}

pub struct StopMarker {
    directory: PathBuf,
    declared_setpoints: Vec<f32>,
    setpoint_names: Vec<String>,
    loops: LoopSetpoints,
}

/// Reads and deletes the file. It is truncated too, for a backup that consists of hard links.
fn take_file(directory: &Path) -> io::Result<(String, Metadata)> {
    let file = File::options().read(true).write(true).open(directory.join(FILE_NAME));
    fs::remove_file(directory.join(FILE_NAME))?;
    // A slow disk must not delay the node's start.
    let directory = File::open(directory)?;
    std::thread::Builder::new().name("stop-marker".into()).spawn(move || {
        if let Err(error) = directory.sync_all() {
            tracing::warn!("cannot save the deletion of {FILE_NAME}: {error}");
        }
    })?;
    let file = file?;
    let (text, metadata) = (io::read_to_string(&file)?, file.metadata()?);
    file.set_len(0)?;
    Ok((text, metadata))
}

impl StopMarker {
    /// Reads and deletes the file, so that there is none after a crash. One that cannot be deleted lists no loop.
    pub fn take_from_directory(data_directory: &Path, description: &Description) -> Self {
        let (setpoint_names, declared): (Vec<_>, Vec<_>) =
            description.setpoints.iter().map(|setpoint| (setpoint.name.clone(), setpoint.safe_value)).unzip();
        let loops = take_file(data_directory).ok().and_then(|(text, metadata)| {
            if let Some(names) = text.strip_prefix(VERSION_1_HEADER) {
                return Some(names.lines().map(|name| (name.to_owned(), declared.clone())).collect());
            }
            let content: Content = serde_json::from_str(text.strip_prefix(FILE_HEADER)?).ok()?;
            // An inode number alone can be reused. A copy that keeps the modification time has a later change time.
            let is_unchanged = (metadata.ctime(), metadata.ctime_nsec()) == (metadata.mtime(), metadata.mtime_nsec());
            let is_original =
                content.file == FileIdentity::new(&metadata) && (content.file.created_at.is_some() || is_unchanged);
            (is_original && content.setpoint_names == setpoint_names).then_some(content.loops)
        });
        Self {
            directory: data_directory.into(),
            declared_setpoints: declared,
            setpoint_names,
            loops: loops.unwrap_or_default(),
        }
    }

    pub fn find_setpoints(&self, name: LoopName) -> Option<&[f32]> {
        let setpoints = self.loops.get(&name.to_string())?;
        (setpoints.len() == self.setpoint_names.len()).then_some(setpoints)
    }

    /// Call it once the workers have stopped. It keeps the loops of an earlier configuration, which may be restored. After a
    /// new trip it keeps only their trips, because the tripped equipment may have had any of their names.
    pub fn write_loops<'a>(&self, loops: impl Iterator<Item = (LoopName<'a>, &'a [f32])>) {
        let path = self.directory.join(FILE_NAME);
        let mut present: LoopSetpoints = loops.map(|(name, setpoints)| (name.to_string(), setpoints.into())).collect();
        let is_trip = |setpoints: &[f32]| setpoints != self.declared_setpoints;
        let has_new_trip =
            present.iter().any(|(name, setpoints)| is_trip(setpoints) && self.loops.get(name) != Some(setpoints));
        let mut loops = self.loops.clone();
        loops.retain(|_, setpoints| !has_new_trip || is_trip(setpoints));
        loops.append(&mut present);
        // A partial file is not valid JSON, and so lists no loop.
        let (directory, setpoint_names) = (self.directory.clone(), self.setpoint_names.clone());
        let result = write_with_timeout(STOP_TIMEOUT, move || {
            let mut file = File::create(directory.join(FILE_NAME))?;
            let identity = FileIdentity::new(&file.metadata()?);
            let content = Content { file: identity, setpoint_names, loops };
            file.write_all(format!("{FILE_HEADER}{}\n", serde_json::to_string(&content)?).as_bytes())?;
            file.sync_all()?;
            File::open(directory)?.sync_all()
        });
        if let Err(error) = result {
            tracing::warn!("cannot write {}: {error}", path.display());
        }
    }
}
