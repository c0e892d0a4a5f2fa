//! The intervals for which a deployed node has no records.

use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_wire::{NodeId, Time};
use std::collections::BTreeMap;
use std::ops::Range;

/// By node, in order. An interval that has not ended lasts until [`Time::MAX`].
#[derive(Default)]
pub struct Stops(pub(super) BTreeMap<NodeId, Vec<Range<Time>>>);

impl Stops {
    pub fn note_entry(&mut self, entry: &Entry) {
        let Entry::Process { node, change, at } = *entry else { return };
        let intervals = self.0.entry(node).or_default();
        match (change, intervals.last_mut().filter(|interval| interval.end == Time::MAX)) {
            (ProcessChange::Killed | ProcessChange::Paused, None) => intervals.push(at..Time::MAX),
            (ProcessChange::Created | ProcessChange::Resumed, Some(interval)) => interval.end = at,
            _ => {}
        }
    }
}
