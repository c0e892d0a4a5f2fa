//! The loops that a fault or a command selects.

use quorumloop_engine::Shard;
use quorumloop_protocol::LoopSet;
use quorumloop_wire::LoopId;

/// Sorted loop ids, or `None` for all loops.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Loops(pub Option<Vec<LoopId>>);

impl Loops {
    #[inline]
    pub fn contains(&self, loop_id: LoopId) -> bool {
        self.0.as_ref().is_none_or(|loops| loops.binary_search(&loop_id).is_ok())
    }

    /// Returns the members that belong to `shard`. The result may also contain indexes beyond its last loop.
    pub fn select_in_shard(&self, shard: &Shard) -> LoopSet {
        let Some(loops) = &self.0 else { return LoopSet::ALL };
        let (mut selected, start) = (LoopSet::EMPTY, loops.partition_point(|&loop_id| loop_id < shard.loops.start));
        let indexes = loops[start..].iter().map_while(|&loop_id| shard.find_loop_index(loop_id));
        indexes.for_each(|index| selected.add_member(index));
        selected
    }
}
