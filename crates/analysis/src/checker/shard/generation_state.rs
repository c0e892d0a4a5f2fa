//! The generation that each of a shard's nodes runs, and the generations that add the shard and remove its loops.

use crate::manifest::Setup;
use quorumloop_engine::Shard;
use quorumloop_wire::Time;
use std::collections::BTreeMap;

#[derive(Clone, Default)]
pub struct NodeGeneration {
    /// From the last entry of the present process, with its time.
    pub generation: Option<(u32, Time)>,
    pub lacks_shard: bool,
    pub has_had_shard: bool,
    /// It has taken over the role with a block, so its next entry must be of a generation that admits it.
    pub awaits_admission: bool,
    /// The node has certainly never had the shard before this time.
    pub lacked_shard_until: Time,
}

pub struct Removal {
    /// 0 if it precedes the recording.
    pub generation: u32,
    /// By role: since when its present process has that generation, or [`Time::MAX`].
    pub times: Vec<Time>,
}

pub struct Generations {
    /// `None` if the shard exists from the start of the recording.
    pub adding_generation: Option<u32>,
    /// By role.
    pub nodes: Vec<NodeGeneration>,
    /// By loop index.
    pub removals: BTreeMap<usize, Removal>,
}

impl Generations {
    pub fn new(setup: &Setup, shard: &Shard, role_count: usize) -> Self {
        let adding_generation = setup.find_adding_generation(shard);
        let revisions = setup
            .get_revisions()
            .flat_map(|revision| revision.removed_loops.iter().map(|id| (id, revision.generation)));
        let removals =
            shard.masked_loops.iter().map(|id| (id, 0)).chain(revisions).filter_map(|(&loop_id, generation)| {
                Some((shard.find_loop_index(loop_id)?, Removal { generation, times: vec![Time::MAX; role_count] }))
            });
        Self { adding_generation, nodes: vec![NodeGeneration::default(); role_count], removals: removals.collect() }
    }
}
