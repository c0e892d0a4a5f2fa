//! Where a node's successor finds the runtimes of the shards that it continues.

use quorumloop_wire::ShardId;
use std::any::{Any, TypeId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError, Weak};

/// Only the workers own the parts, so a shard's memory and devices are released with its last worker.
#[derive(Default)]
pub struct ShardRuntimes {
    inherited_ids: BTreeSet<ShardId>,
    parts: Mutex<BTreeMap<(ShardId, TypeId), Weak<dyn Any + Send + Sync>>>,
    /// Those of the predecessor's shards that this node lacks.
    removed_parts: Vec<Weak<dyn Any + Send + Sync>>,
    /// See [`Node::finish_succession`](crate::Node::finish_succession).
    has_former_workers: AtomicBool,
}

impl ShardRuntimes {
    pub(crate) fn create_successor(&self, inherited_ids: impl IntoIterator<Item = ShardId>) -> Self {
        let inherited_ids = BTreeSet::from_iter(inherited_ids);
        let mut parts = self.parts.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let removed = parts.extract_if(.., |(shard_id, _), _| !inherited_ids.contains(shard_id));
        let removed_parts = removed.map(|(_, part)| part).collect();
        Self { inherited_ids, parts: parts.into(), removed_parts, has_former_workers: true.into() }
    }

    /// True while the workers of the node's predecessor may still run.
    pub fn has_former_workers(&self) -> bool {
        self.has_former_workers.load(SeqCst)
    }

    pub(crate) fn note_retirement(&self) {
        self.has_former_workers.store(false, SeqCst);
    }

    /// Lists the parts of this type that only the predecessor's workers have.
    pub(crate) fn list_removed_parts<Part: Send + Sync + 'static>(&self) -> impl Iterator<Item = Weak<Part>> {
        self.removed_parts.iter().filter_map(|part| Some(Arc::downgrade(&part.upgrade()?.downcast().ok()?)))
    }

    pub fn is_inherited(&self, shard_id: ShardId) -> bool {
        self.inherited_ids.contains(&shard_id)
    }

    /// Calls `create_part` unless the shard is inherited, and otherwise `revise_part`, whose `None` keeps the part.
    pub(crate) fn share_part<Part: Send + Sync + 'static>(
        &self,
        shard_id: ShardId,
        create_part: impl FnOnce() -> Part,
        revise_part: impl FnOnce(&Part) -> Option<Part>,
    ) -> Arc<Part> {
        let (key, lock_parts) =
            ((shard_id, TypeId::of::<Part>()), || self.parts.lock().unwrap_or_else(PoisonError::into_inner));
        let part = if self.is_inherited(shard_id) {
            let part = lock_parts().get(&key).and_then(|part| part.upgrade()?.downcast().ok());
            let part: Arc<Part> = part.expect("the predecessor's workers have the same role, and still exist");
            revise_part(&part).map_or(part, Arc::new)
        } else {
            Arc::new(create_part())
        };
        lock_parts().insert(key, Arc::<Part>::downgrade(&part));
        part
    }
}
