//! The *interface hash*, which binds a device node's datagrams to the meaning of their loop numbers, periods and values.
//! `docs/wire-format.md` specifies it.

use crate::{Cluster, Shard};
use quorumloop_controller::Description;
use quorumloop_wire::{Digest, LoopId, NodeId, Time};

/// `first_loop_id` is the id of loop 0 of the site `site_id`, whose loops have consecutive numbers as names.
pub fn compute_interface_hash(site_id: &str, first_loop_id: LoopId, period_ns: Time, description: &Description) -> u32 {
    hash_rows(format_site_row(site_id, first_loop_id, period_ns), description)
}

fn format_site_row(site_id: &str, first_loop_id: LoopId, period_ns: Time) -> String {
    format!("site\t{site_id}\t{first_loop_id}\t{period_ns}\n")
}

/// `text` has the rows before those of the channels.
fn hash_rows(mut text: String, description: &Description) -> u32 {
    // A starting replica does this for each device node, so no row is formatted or allocated.
    text.reserve(64 * (description.channels.len() + description.setpoints.len()));
    for (source_index, source) in description.sources.iter().enumerate() {
        let row_start = format!("channel\t{source_index}\t");
        for channel in source.channel_indexes.iter().map(|&index| &description.channels[index]) {
            let feedback = channel.feedback_setpoint.map_or_else(String::new, |index| format!("\t{index}"));
            text.extend([&row_start, &channel.name, "\t", &channel.unit, &feedback, "\n"]);
        }
    }
    for setpoint in &description.setpoints {
        text.extend(["setpoint\t", &setpoint.name, "\t", &setpoint.unit, "\n"]);
    }
    u32::from_le_bytes(*Digest::compute(&[text.as_bytes()]).0.first_chunk().expect("a digest has over 4 bytes"))
}

impl Cluster {
    /// Returns the interface hash of the link between `node_ids` in `shard`, unless both are replicas.
    pub fn find_interface_hash(&self, shard: &Shard, node_ids: [NodeId; 2]) -> Option<u32> {
        let device_index = node_ids.into_iter().find_map(|node_id| shard.find_device_index(node_id))?;
        let loops = shard.devices[device_index].loops.clone();
        let first_name = self.get_bound_name(loops.start);
        let first_loop_id = loops.start.checked_sub(first_name.index).unwrap_or(loops.start);
        let mut text = format_site_row(first_name.site_id, first_loop_id, self.settings.timing.period_ns);
        for (loop_id, name) in loops.map(|loop_id| (loop_id, self.get_bound_name(loop_id))) {
            if name.index != loop_id - first_loop_id {
                text += &format!("loop\t{loop_id}\t{}\n", name.name);
            }
        }
        Some(hash_rows(text, self.program.get_description()))
    }
}
