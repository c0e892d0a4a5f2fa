//! Finds the replicas in a file that does not load.

use crate::configuration::file::NodeTable;
use crate::configuration::plan::AppliedTable;
use crate::{NodeConfiguration, NodeKind};
use anyhow::Result;
use quorumloop_files::toml_file::parse_toml;
use quorumloop_wire::ClusterId;
use serde::Deserialize;
use std::collections::BTreeSet;

/// What a file still says about its replicas if the rest is invalid, as in the middle of an edit.
#[derive(Deserialize)]
pub(super) struct ReplicaList {
    #[serde(with = "hex")]
    pub cluster_id: ClusterId,
    replica: Vec<toml::Value>,
    applied: Option<AppliedTable>,
}

impl ReplicaList {
    pub fn parse_text(text: &str) -> Result<Self> {
        parse_toml(text).map_err(anyhow::Error::msg)
    }

    /// Returns the members of each shard that have a valid table. Without the table `applied`, all replicas are one group.
    pub fn list_groups(&self) -> Vec<Vec<NodeConfiguration>> {
        let tables = self.replica.iter().filter_map(|value| value.clone().try_into::<NodeTable>().ok());
        let nodes =
            Vec::from_iter((0..).zip(tables).map(|(id, it)| NodeConfiguration::new(id, NodeKind::Replica, &it)));
        let Some(plan) = self.applied.as_ref().and_then(|table| table.parse_plan().ok()) else { return vec![nodes] };
        let list_members = |ids: BTreeSet<_>| {
            let is_member =
                |node: &&NodeConfiguration| plan.node_ids.get(&node.name).is_some_and(|id| ids.contains(id));
            nodes.iter().filter(is_member).cloned().collect()
        };
        let member_ids = plan.descriptors.iter().map(|it| BTreeSet::from_iter(it.shard.replicas.iter().copied()));
        BTreeSet::from_iter(member_ids).into_iter().map(list_members).collect()
    }
}
