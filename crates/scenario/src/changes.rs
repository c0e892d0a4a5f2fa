//! Validates the `[[change]]` tables of a scenario file: what `quorumloop apply` does to running nodes.

use crate::Scenario;
use crate::ranges::{Checked, DURATION_MS_MAX, check_range, convert_time};
use crate::revision::{Change, Revision};
use quorumloop_wire::{LoopId, NodeId, Time};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};

/// Each is a generation of every node.
const CHANGE_COUNT_MAX: usize = 10_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeTable {
    #[serde(default)]
    at_ms: f64,
    #[serde(default)]
    add_loop_count: usize,
    device: Option<usize>,
    #[serde(default)]
    remove_loops: Vec<LoopId>,
    #[serde(default)]
    rename: BTreeMap<String, String>,
    #[serde(default)]
    delays_ms: BTreeMap<String, f64>,
}

/// The name of each loop that exists.
struct LoopNames {
    by_id: BTreeMap<LoopId, String>,
    used: BTreeSet<String>,
}

impl LoopNames {
    fn add_loop(&mut self, loop_id: LoopId, name: String) -> Checked<()> {
        if !self.used.insert(name.clone()) {
            return Err(format!("another loop has the name {name:?} already"));
        }
        self.by_id.insert(loop_id, name);
        Ok(())
    }

    fn remove_loop(&mut self, key: &str, loop_id: LoopId) -> Checked<()> {
        let name = self.by_id.remove(&loop_id);
        self.used
            .remove(&name.ok_or_else(|| format!("{key} lists loop {loop_id}, which does not exist at that time"))?);
        Ok(())
    }
}

impl Scenario {
    /// Sets [`Self::changes`], and adds their loops and devices to the counts, up to the two maximums.
    pub(crate) fn convert_changes(&mut self, tables: Vec<ChangeTable>, count_maximums: [usize; 2]) -> Checked<()> {
        if tables.is_empty() {
            return Ok(());
        }
        check_range("the number of [[change]] tables", tables.len(), 1..=CHANGE_COUNT_MAX)?;
        if self.is_unreplicated() {
            return Err("[[change]] does not apply to execution = \"unreplicated\"".into());
        }
        let locate = |index: usize| move |reason| format!("[[change]] number {}: {reason}", index + 1);
        let by_id = BTreeMap::from_iter((0..self.loop_count as LoopId).map(|loop_id| (loop_id, loop_id.to_string())));
        let mut names = LoopNames { used: by_id.values().cloned().collect(), by_id };
        for (index, table) in tables.iter().enumerate() {
            let change = self.convert_change(table, &mut names, count_maximums).map_err(locate(index))?;
            self.changes.push(change);
        }
        // A delay may name a node that only a later table adds.
        for (index, table) in tables.iter().enumerate() {
            self.changes[index].delays = self.convert_delays(&table.delays_ms).map_err(locate(index))?;
        }
        Ok(())
    }

    fn convert_change(
        &mut self,
        table: &ChangeTable,
        names: &mut LoopNames,
        [loop_count_max, device_count_max]: [usize; 2],
    ) -> Checked<Change> {
        let at = self.convert_start(table.at_ms)?;
        if self.changes.last().is_some_and(|previous| previous.at > at) {
            return Err(format!("at_ms = {} is before that of the previous table", table.at_ms));
        }
        let mut revision = Revision { generation: self.changes.len() as u32 + 1, ..Revision::default() };
        for &loop_id in &table.remove_loops {
            names.remove_loop("remove_loops", loop_id)?;
        }
        revision.removed_loops = BTreeSet::from_iter(table.remove_loops.iter().copied()).into_iter().collect();
        for (number, name) in &table.rename {
            let loop_id =
                number.parse().map_err(|_| format!("rename has the key {number:?}, expected a loop number"))?;
            if name.is_empty() || name.contains('/') {
                return Err(format!("rename gives loop {loop_id} the name {name:?}, which is empty or contains '/'"));
            }
            names.remove_loop("rename", loop_id)?;
            names.add_loop(loop_id, name.clone())?;
            revision.renamed_loops.insert(loop_id, name.clone());
        }
        let added_count = check_range("add_loop_count", table.add_loop_count, 0..=loop_count_max - self.loop_count)?;
        if added_count == 0 && table.device.is_some() {
            return Err("the key device needs add_loop_count".into());
        }
        let device_index =
            check_range("device", table.device.unwrap_or(0), 0..=self.device_count.min(device_count_max - 1))?;
        revision.added_loops = (self.loop_count as LoopId..).take(added_count).collect();
        revision.added_loops.iter().try_for_each(|&loop_id| names.add_loop(loop_id, loop_id.to_string()))?;
        if names.by_id.is_empty() {
            return Err("remove_loops leaves no loop".into());
        }
        self.loop_count += added_count;
        self.device_count = self.device_count.max(device_index + 1);
        Ok(Change { at, revision, device_index, delays: BTreeMap::new() })
    }

    fn convert_delays(&self, delays_ms: &BTreeMap<String, f64>) -> Checked<BTreeMap<NodeId, Time>> {
        let mut delays = BTreeMap::new();
        for (name, &delay_ms) in delays_ms {
            let delay = convert_time("delays_ms", delay_ms, 0.0..=DURATION_MS_MAX)?;
            let nodes = self.convert_nodes("delays_ms", Some(vec![name.clone()]))?;
            delays.extend(nodes.into_iter().map(|node_id| (node_id, delay)));
        }
        Ok(delays)
    }

    /// Returns the first generation that has the node.
    pub fn find_first_generation(&self, node_id: NodeId) -> u32 {
        let device_index =
            self.find_device(node_id).map(|(_, index)| index).filter(|&index| index >= self.initial_counts.1);
        let change = device_index.and_then(|index| self.changes.iter().find(|change| change.device_index == index));
        change.map_or(0, |change| change.revision.generation)
    }

    /// Returns the change that adds the loop, unless it exists from the start.
    pub fn find_adding_change(&self, loop_id: LoopId) -> Option<&Change> {
        let changes = if (loop_id as usize) < self.initial_counts.0 { &[] } else { &self.changes[..] };
        changes.iter().find(|change| change.get_added_loops().contains(&loop_id))
    }
}
