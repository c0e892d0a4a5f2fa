//! The entries of a recording: the nodes' blocks, and what the driver did to the nodes.

use quorumloop_wire::{DecodeError, NodeId, Period, Reader, ShardId, Time};

/// A driver emits entries in causal order: a block follows every block whose effects it shows.
#[derive(Clone, Copy, Debug)]
pub enum Entry<'a> {
    /// An encoded `quorumloop_engine::Block`.
    Block { node: NodeId, shard: ShardId, bytes: &'a [u8] },
    /// The tick of this period is time 0. The entry precedes every block from that tick on.
    Start { first_period: Period },
    /// `at` is true time. For a stop it is just before the signal was sent.
    Process { node: NodeId, change: ProcessChange, at: Time },
    /// A node could not record this many blocks of a shard.
    Lost { node: NodeId, shard: ShardId, block_count: u64 },
    /// All workers of the node run this generation of the descriptors at the true time `at`. A change lies between two of these.
    Generation { node: NodeId, generation: u32, at: Time },
    /// A core of the machine that all nodes share has run nothing of them for at least `duration`, until the true time `at`.
    HostStall { core: u16, duration: Time, at: Time },
    /// The last entry of a complete recording.
    End(Usage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessChange {
    Created,
    Killed,
    Paused,
    Resumed,
    /// Its checkpoints could not be written, or not in time.
    DiskAlarm,
}

/// The resources that the nodes used from time 0 on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_core_count: f64,
    pub memory_mib_max: f64,
    /// The largest growth of a node process's resident size after its first second.
    pub memory_growth_mib_max: f64,
}

const PROCESS_CHANGES: [ProcessChange; 5] = [
    ProcessChange::Created,
    ProcessChange::Killed,
    ProcessChange::Paused,
    ProcessChange::Resumed,
    ProcessChange::DiskAlarm,
];

pub fn encode_entry(entry: &Entry, output: &mut Vec<u8>) {
    let mut append_parts = |parts: &[&[u8]]| parts.iter().for_each(|part| output.extend_from_slice(part));
    match *entry {
        Entry::Block { node, shard, bytes } => {
            append_parts(&[&[1], &node.to_le_bytes(), &shard.to_le_bytes(), &(bytes.len() as u32).to_le_bytes(), bytes])
        }
        Entry::Start { first_period } => append_parts(&[&[2], &first_period.to_le_bytes()]),
        Entry::Process { node, change, at } => {
            append_parts(&[&[3], &node.to_le_bytes(), &[change as u8], &at.to_le_bytes()])
        }
        Entry::Lost { node, shard, block_count } => {
            append_parts(&[&[4], &node.to_le_bytes(), &shard.to_le_bytes(), &block_count.to_le_bytes()])
        }
        Entry::Generation { node, generation, at } => {
            append_parts(&[&[6], &node.to_le_bytes(), &generation.to_le_bytes(), &at.to_le_bytes()])
        }
        Entry::HostStall { core, duration, at } => {
            append_parts(&[&[7], &core.to_le_bytes(), &duration.to_le_bytes(), &at.to_le_bytes()])
        }
        Entry::End(Usage { cpu_core_count, memory_mib_max, memory_growth_mib_max }) => append_parts(&[
            &[5],
            [cpu_core_count, memory_mib_max, memory_growth_mib_max].map(f64::to_le_bytes).as_flattened(),
        ]),
    }
}

pub(crate) fn decode_entry<'a>(reader: &mut Reader<'a>) -> Result<Entry<'a>, DecodeError> {
    Ok(match reader.read_u8()? {
        1 => {
            let (node, shard, size) = (reader.read_u16()?, reader.read_u16()?, reader.read_u32()?);
            Entry::Block { node, shard, bytes: reader.read_bytes(size as usize)? }
        }
        2 => Entry::Start { first_period: reader.read_number("first_period")? },
        3 => Entry::Process {
            node: reader.read_u16()?,
            change: PROCESS_CHANGES[reader.read_index("process_change", PROCESS_CHANGES.len())?],
            at: reader.read_number("at")?,
        },
        4 => Entry::Lost {
            node: reader.read_u16()?,
            shard: reader.read_u16()?,
            block_count: reader.read_number("block_count")? as u64,
        },
        5 => Entry::End(Usage {
            cpu_core_count: f64::from_le_bytes(reader.read_array()?),
            memory_mib_max: f64::from_le_bytes(reader.read_array()?),
            memory_growth_mib_max: f64::from_le_bytes(reader.read_array()?),
        }),
        6 => Entry::Generation {
            node: reader.read_u16()?,
            generation: reader.read_u32()?,
            at: reader.read_number("at")?,
        },
        7 => Entry::HostStall {
            core: reader.read_u16()?,
            duration: reader.read_number("duration")?,
            at: reader.read_number("at")?,
        },
        value => return Err(DecodeError::InvalidField { name: "entry_type", value: value.into() }),
    })
}
