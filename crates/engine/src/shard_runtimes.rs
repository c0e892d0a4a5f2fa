//! Where a node's successor finds the runtimes of the shards that it continues.

use quorumloop_wire::ShardId;
use std::any::{Any, TypeId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError, Weak};

/// Only the workers own the parts, so a shard's memory and devices are released with its last worker.
#[derive(Default)]
pub struct ShardRuntimes {
    inherited_ids: BTreeSet<ShardId>,
    parts: Mutex<BTreeMap<(ShardId, TypeId), Weak<dyn Any + Send + Sync>>>,
}

impl ShardRuntimes {
    pub(crate) fn create_successor(&self, inherited_ids: impl IntoIterator<Item = ShardId>) -> Self {
        let inherited_ids = BTreeSet::from_iter(inherited_ids);
        let mut parts = self.parts.lock().unwrap_or_else(PoisonError::into_inner).clone();
        parts.retain(|(shard_id, _), _| inherited_ids.contains(shard_id));
        Self { inherited_ids, parts: parts.into() }
    }

    pub fn is_inherited(&self, shard_id: ShardId) -> bool {
        self.inherited_ids.contains(&shard_id)
    }

    /// Calls `create_part` unless the shard is inherited.
    pub(crate) fn share_part<Part: Send + Sync + 'static>(
        &self,
        shard_id: ShardId,
        create_part: impl FnOnce() -> Part,
    ) -> Arc<Part> {
        let (key, lock_parts) =
            ((shard_id, TypeId::of::<Part>()), || self.parts.lock().unwrap_or_else(PoisonError::into_inner));
        if self.is_inherited(shard_id) {
            let part = lock_parts().get(&key).and_then(|part| part.upgrade()?.downcast().ok());
            return part.expect("the predecessor's workers have the same role, and still exist");
        }
        let part = Arc::new(create_part());
        lock_parts().insert(key, Arc::<Part>::downgrade(&part));
        part
    }
}
