//! Validates the `[[change]]` tables of a scenario file: what `quorumloop apply` does to running nodes.

use crate::ranges::{Checked, DURATION_MS_MAX, check_range, convert_time};
use crate::revision::{Change, NodeReplacement, ReplacementStep, Revision};
use crate::{Scenario, get_replica_node};
use quorumloop_wire::{LoopId, NodeId, Time};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};

/// Each is a generation of every node.
const CHANGE_COUNT_MAX: usize = 10_000;
pub const REPLICA_NODE_COUNT_MAX: usize = 256;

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
    outgoing: Option<String>,
    incoming: Option<String>,
    #[serde(default)]
    is_outgoing_lost: bool,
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
        let mut change_indexes = Vec::new();
        for (index, table) in tables.iter().enumerate() {
            let first_index = self.changes.len();
            let change = self.convert_change(table, &mut names, count_maximums).map_err(locate(index))?;
            self.push_steps(change);
            change_indexes.push(first_index..self.changes.len());
        }
        // A delay may name a node that only a later table adds.
        for (index, (table, change_indexes)) in tables.iter().zip(change_indexes).enumerate() {
            let delays = self.convert_delays(&table.delays_ms).map_err(locate(index))?;
            self.changes[change_indexes].iter_mut().for_each(|change| change.delays = delays.clone());
        }
        Ok(())
    }

    /// Appends `change`, and the further generations of its replacement.
    fn push_steps(&mut self, change: Change) {
        self.changes.push(change.clone());
        let Some(replacement) = change.replacement else { return };
        for step in [ReplacementStep::Admit, ReplacementStep::End] {
            let revision = Revision { generation: self.changes.len() as u32 + 1, ..Revision::default() };
            let replacement = Some(NodeReplacement { step, ..replacement });
            self.changes.push(Change { revision, replacement, ..change.clone() });
        }
    }

    /// The next number as `incoming` adds a replica node.
    fn convert_replacement(&mut self, table: &ChangeTable) -> Checked<Option<NodeReplacement>> {
        let (outgoing, incoming) = match (&table.outgoing, &table.incoming) {
            (Some(outgoing), Some(incoming)) => (outgoing, incoming),
            (None, None) if !table.is_outgoing_lost => return Ok(None),
            _ => return Err("a replacement needs both of the keys outgoing and incoming".into()),
        };
        if table.add_loop_count > 0 || !table.remove_loops.is_empty() || !table.rename.is_empty() {
            return Err("a replacement needs a table of its own, without a change of the loops".into());
        }
        let convert_number = |key: &str, name: &str, count: usize| {
            let number = (0..count).find(|number| name.eq_ignore_ascii_case(&format!("replica{number}")));
            number.ok_or_else(|| format!("{key} = {name:?}: expected replica0 to replica{}", count - 1))
        };
        let outgoing = convert_number("outgoing", outgoing, self.replica_node_count)?;
        let incoming = convert_number("incoming", incoming, REPLICA_NODE_COUNT_MAX.min(self.replica_node_count + 1))?;
        if outgoing == incoming {
            return Err(format!("outgoing and incoming are both replica{incoming}"));
        }
        self.replica_node_count = self.replica_node_count.max(incoming + 1);
        let [outgoing, incoming] = [outgoing, incoming].map(get_replica_node);
        let (is_outgoing_lost, step) = (table.is_outgoing_lost, ReplacementStep::Start);
        Ok(Some(NodeReplacement { outgoing, incoming, is_outgoing_lost, step }))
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
        let replacement = self.convert_replacement(table)?;
        Ok(Change { at, revision, replacement, device_index, delays: BTreeMap::new() })
    }

    pub(crate) fn convert_delays(&self, delays_ms: &BTreeMap<String, f64>) -> Checked<BTreeMap<NodeId, Time>> {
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
        let adds_node = |change: &&Change| match self.find_device(node_id) {
            Some((_, index)) => index >= self.initial_counts.1 && change.device_index == index,
            None => {
                node_id >= get_replica_node(self.initial_replica_node_count)
                    && change.replacement.is_some_and(|replacement| replacement.incoming == node_id)
            }
        };
        let change = self.changes.iter().find(adds_node);
        change.map_or(0, |change| change.revision.generation)
    }

    /// Returns the change that adds the loop, unless it exists from the start.
    pub fn find_adding_change(&self, loop_id: LoopId) -> Option<&Change> {
        let changes = if (loop_id as usize) < self.initial_counts.0 { &[] } else { &self.changes[..] };
        changes.iter().find(|change| change.get_added_loops().contains(&loop_id))
    }
}
