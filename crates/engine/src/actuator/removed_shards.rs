//! Signals a miss to the devices of a shard that a node's successor lacks. No worker serves that shard any more.

use super::state::Loops;
use crate::{Host, Poll, Worker};
use std::sync::Weak;

/// Does so in its first poll. The thread that drops the predecessor's workers has no deadline.
struct ReleasingWorker {
    inner: Box<dyn Worker>,
    removed_shards: Vec<Weak<Loops>>,
}

impl Worker for ReleasingWorker {
    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        self.removed_shards.retain(|loops| loops.upgrade().is_some_and(|loops| !release_devices(&loops, host)));
        self.inner.poll(host)
    }

    fn try_retire(&mut self, host: &mut dyn Host) -> bool {
        self.inner.try_retire(host)
    }
}

/// Returns false if another worker is at one of `loops`.
fn release_devices(loops: &Loops, host: &mut dyn Host) -> bool {
    let Some(_exchange) = loops.lock_exchange(host) else { return false };
    let results =
        (0..loops.get_loop_count()).map(|index| loops.lock_loop(index, true).map(|mut it| it.release_device()));
    results.filter(Option::is_none).count() == 0
}

pub fn wrap_worker(inner: Box<dyn Worker>, removed_shards: &[Weak<Loops>]) -> Box<dyn Worker> {
    match removed_shards {
        [] => inner,
        _ => Box::new(ReleasingWorker { inner, removed_shards: removed_shards.into() }),
    }
}
