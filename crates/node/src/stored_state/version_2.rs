//! Completes the layouts of a checkpoint file of version 1 or 2.

use crate::CheckpointFile;
use quorumloop_engine::{Cluster, Layout};
use std::collections::BTreeSet;

/// Such a file names the keys with which its writer started, and not those of a later reload. It also does not tell for
/// which loops an earlier layout still counts. The signatures show both.
pub fn complete_layouts(file: &mut CheckpointFile, cluster: &Cluster) {
    let (Some(stored), current) = (&file.layout, &cluster.get_layout()) else { return };
    let has_key = |layout: &Layout, key: &[u8; 32]| layout.signing_keys.values().any(|other| other == key);
    let new_keys: Vec<_> = current.signing_keys.values().copied().filter(|key| !has_key(stored, key)).collect();
    let mut layout = stored.clone();
    for (&node_id, key) in layout.signing_keys.iter_mut().filter(|(_, key)| !has_key(current, key)) {
        *key = stored.find_signing_key(cluster, node_id, &new_keys, &file.certificates).unwrap_or(*key);
    }
    file.replace_keys(layout.clone(), BTreeSet::new());
    if !file.earlier_layouts.is_empty() {
        let certified_loops = layout.list_certified_loops(cluster, &file.certificates);
        let loops = (0..cluster.get_loop_count()).filter_map(|id| layout.sites.find_loop(cluster.get_loop_name(id)));
        let loops: BTreeSet<_> = loops.filter(|loop_id| !certified_loops.contains(loop_id)).collect();
        file.earlier_layouts.iter_mut().for_each(|earlier| earlier.loops.clone_from(&loops));
    }
}
