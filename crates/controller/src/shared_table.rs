//! A table that ordinary threads change, and that workers read without a lock.

use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread::Thread;

use arc_swap::ArcSwap;

#[derive(Default)]
pub(crate) struct SharedTable<Entries> {
    pub entries: ArcSwap<Entries>,
    /// Former entries that a worker may still read, and must not be the one to free. The lock also serializes updates.
    retired_entries: Mutex<Vec<Arc<Entries>>>,
    /// The thread that adds missing entries.
    pub supplier: OnceLock<Thread>,
}

impl<Entries: Clone> SharedTable<Entries> {
    pub fn update_entries(&self, update: impl FnOnce(&mut Entries)) {
        let mut retired_entries = self.retired_entries.lock().unwrap_or_else(PoisonError::into_inner);
        let mut entries = Entries::clone(&self.entries.load());
        update(&mut entries);
        retired_entries.push(self.entries.swap(entries.into()));
        drop(retired_entries);
        self.free_retired_entries();
    }

    pub fn free_retired_entries(&self) {
        self.retired_entries.lock().unwrap_or_else(PoisonError::into_inner).retain(|it| Arc::strong_count(it) > 1);
    }
}
