//! The file `checkpoints` of versions 1 to 3. The crate's README has the formats.

use crate::release::{MigrationError, ReleaseContext, ReleaseLayout};
use crate::version_1;
use quorumloop_engine::{Layout, Node, Predecessor, SigningKeys};
use quorumloop_wire::{Certificate, LoopId, NodeId, Reader, Time};
use serde::Deserialize;
use serde::de::IgnoredAny;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::time::SystemTime;

#[derive(Deserialize)]
struct EarlierLayout {
    layout: ReleaseLayout,
    change_id: String,
}

#[derive(Deserialize)]
struct InitialStart {
    time: Time,
    is_state_lost: bool,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Header {
    layout: Option<ReleaseLayout>,
    earlier_layouts: Vec<EarlierLayout>,
    lost_loops: BTreeSet<LoopId>,
    initial_starts: BTreeMap<LoopId, InitialStart>,
    unconfirmed_imports: BTreeMap<LoopId, IgnoredAny>,
}

impl Header {
    /// Takes the writer's layout and then the earlier ones, which is all that versions 1 and 2 tell.
    fn from_layouts(layouts: Vec<ReleaseLayout>) -> Self {
        let mut layouts = layouts.into_iter();
        let layout = layouts.next();
        let earlier_layouts = layouts.map(|layout| EarlierLayout { layout, change_id: String::new() }).collect();
        Self { layout, earlier_layouts, ..Self::default() }
    }
}

/// A checkpoint file of an earlier release, in the terms of the present version.
pub struct ReleaseFile {
    pub layout: Layout,
    /// Of a change that the writer had begun.
    pub predecessors: Vec<Predecessor>,
    /// The keys under `layout`.
    pub signing_keys: SigningKeys,
    /// The keys under `predecessors`.
    pub former_keys: SigningKeys,
    pub lost_loops: BTreeSet<LoopId>,
    /// The time of each recent start from the initial state, and whether the loop had run before.
    pub initial_starts: BTreeMap<LoopId, (Time, bool)>,
    pub certificates: BTreeMap<LoopId, Vec<u8>>,
}

/// Refuses a data directory with files that an earlier release has yet to import. The loops would start without them.
pub fn check_data_directory(data_directory: &Path) -> Result<(), MigrationError> {
    let directory = data_directory.join("import");
    match directory.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        true => Err(MigrationError::Refused(format!(
            "{} is not empty, and this version imports nothing. Finish that move with the earlier release and delete the \
             directory. `quorumloop apply` moves loops now",
            directory.display()
        ))),
        false => Ok(()),
    }
}

/// Gives the loops of `earlier` the ids that their names have in `layout`.
fn renumber_loops(earlier: Layout, layout: &Layout) -> Layout {
    let names = layout.sites.get_names().filter(|&(_, name)| earlier.sites.find_loop(name).is_some());
    let mut shards = Vec::<(Range<LoopId>, Vec<NodeId>)>::new();
    for (loop_id, name) in names.clone() {
        let replicas = earlier.sites.find_loop(name).map_or(&[][..], |earlier_id| earlier.get_replicas(earlier_id));
        match shards.last_mut().filter(|(loops, other)| loops.end == loop_id && other == replicas) {
            Some((loops, _)) => loops.end += 1,
            None => shards.push((loop_id..loop_id + 1, replicas.into())),
        }
    }
    Layout { sites: names.collect(), shards, ..earlier }
}

/// `body` is what follows the cluster id in a file of `version`, without the checksum.
pub fn read_checkpoints(
    version: u32,
    body: &[u8],
    written_at: SystemTime,
    node: &Node,
    context: ReleaseContext,
) -> Result<ReleaseFile, MigrationError> {
    let (reader, mut header, mut certificates) = (&mut Reader::new(body), Header::default(), BTreeMap::new());
    if version > 1 {
        let size = reader.read_u32()? as usize;
        let json = reader.read_bytes(size)?;
        let result = if version == 2 {
            serde_json::from_slice(json).map(Header::from_layouts)
        } else {
            serde_json::from_slice(json)
        };
        header = result.map_err(|_| MigrationError::Corrupt)?;
    }
    while !reader.is_empty() {
        let loop_id = (version > 1).then(|| reader.read_u32()).transpose()?;
        let certificate = reader.read_sized_bytes()?;
        let checkpoint = Certificate::parse_checkpoint(certificate)?;
        certificates.insert(loop_id.unwrap_or(checkpoint.loop_id), certificate.to_vec());
    }
    if version == 1 {
        header = Header::from_layouts(version_1::infer_layouts(&mut certificates, written_at, node, context)?);
    }
    if !header.unconfirmed_imports.is_empty() {
        let text =
            "an earlier release was moving loops to this replica. Run that release until those loops have started";
        return Err(MigrationError::Refused(text.into()));
    }

    let writer = header.layout.ok_or(MigrationError::Corrupt)?;
    let (layout, mut predecessors, mut former_keys) = (writer.convert_layout(version), Vec::new(), SigningKeys::new());
    for EarlierLayout { layout: earlier, change_id } in header.earlier_layouts {
        let renumbered = renumber_loops(earlier.convert_layout(version), &layout);
        let is_needed = certificates.iter().any(|(&loop_id, bytes)| {
            Certificate::parse(bytes).is_ok_and(|certificate| renumbered.is_certificate_of(loop_id, &certificate))
        });
        if is_needed {
            predecessors
                .push(Predecessor { layout: renumbered, retention: context.carry_over.get(&change_id).copied() });
            former_keys.extend(earlier.signing_keys);
        }
    }
    let initial_starts = header.initial_starts.into_iter();
    Ok(ReleaseFile {
        layout,
        predecessors,
        signing_keys: writer.signing_keys.into_iter().collect(),
        former_keys,
        lost_loops: header.lost_loops,
        initial_starts: initial_starts.map(|(loop_id, start)| (loop_id, (start.time, start.is_state_lost))).collect(),
        certificates,
    })
}
