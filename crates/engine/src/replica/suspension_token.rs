//! What a suspended step shares with its shard.

use quorumloop_protocol::Priority;
use quorumloop_wire::Time;
use std::sync::atomic::{AtomicI64, AtomicU8, Ordering::Relaxed};

pub struct SuspensionToken {
    /// An index into [`Self::PRIORITIES`]. From `None` on it only grows, so an outdated copy of the shard cannot undo
    /// a decision.
    priority_index: AtomicU8,
    /// The monotonic time from which the worker that holds the step counts as stalled.
    overdue_at: AtomicI64,
}

impl SuspensionToken {
    /// `None` is a discarded candidate. A decided step goes on even if a checkpoint replaces its result: its timeout must be
    /// reported, and it may be computing a table for later steps.
    const PRIORITIES: [Option<Priority>; 5] =
        [Some(Priority::Alternative), Some(Priority::Likely), None, Some(Priority::Carried), Some(Priority::Decided)];

    pub fn new(priority: Priority, overdue_at: Time) -> Self {
        let token = Self { priority_index: 0.into(), overdue_at: overdue_at.into() };
        token.update_priority(Some(priority));
        token
    }

    pub fn update_priority(&self, priority: Option<Priority>) {
        let index = Self::PRIORITIES.iter().position(|&entry| entry == priority).expect("PRIORITIES has each value");
        _ = self.priority_index.fetch_update(Relaxed, Relaxed, |previous_index| {
            let previous_priority = Self::PRIORITIES[usize::from(previous_index)];
            let is_undecided = matches!(previous_priority, Some(Priority::Alternative | Priority::Likely));
            (is_undecided || index as u8 > previous_index).then_some(index as u8)
        });
    }

    /// Returns `None` if the step's candidate is discarded.
    pub fn find_priority(&self) -> Option<Priority> {
        Self::PRIORITIES[usize::from(self.priority_index.load(Relaxed))]
    }

    pub fn set_overdue_time(&self, overdue_at: Time) {
        self.overdue_at.store(overdue_at, Relaxed);
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        now >= self.overdue_at.load(Relaxed)
    }
}
