//! A machine's checkpoint file in virtual time, with the alarm that the storage thread of a real node raises.

use crate::orchestration::select_disk_contents;
use quorumloop_engine::{PublishedTimeline, SavedTimeline};
use quorumloop_node::SAVE_DURATION_MAX;
use quorumloop_scenario::{Disk, FaultKind};
use quorumloop_wire::{ShardId, Time};
use std::collections::BTreeMap;
use std::sync::Arc;

struct Write {
    bytes: Vec<u8>,
    started_at: Time,
    done_at: Time,
}

#[derive(Default)]
pub struct VirtualDisk {
    pub contents: Option<Vec<u8>>,
    /// The contents at time 0.
    pub old_contents: Option<Vec<u8>>,
    /// The write that a slow disk has not finished.
    write: Option<Write>,
    pub has_alarm: bool,
    /// The file `periods`. A virtual machine never boots again, so the periods in it would have no effect.
    pub timelines: BTreeMap<ShardId, SavedTimeline>,
}

impl VirtualDisk {
    /// Writes `bytes` under the disk's current `fault`, unless an earlier write is still in progress.
    pub fn save_file(&mut self, bytes: Vec<u8>, fault: Option<&FaultKind>, now: Time) {
        if let Some(write) = &self.write {
            self.has_alarm |= now.min(write.done_at) - write.started_at > SAVE_DURATION_MAX.as_nanos() as Time;
        }
        self.finish_write(now);
        match fault {
            _ if self.write.is_some() => {}
            None => (self.contents, self.has_alarm) = (Some(bytes), false),
            Some(FaultKind::SlowDisk(delay)) => {
                self.write = Some(Write { bytes, started_at: now, done_at: now + delay });
            }
            Some(_) => self.has_alarm = true,
        }
    }

    /// `timelines` is indexed by shard id.
    pub fn save_timelines(&mut self, timelines: &[Arc<PublishedTimeline>]) {
        let entries = (0..).zip(timelines).filter_map(|(id, timeline)| Some((id, timeline.find_saved_timeline(0)?)));
        self.timelines.extend(entries);
    }

    fn finish_write(&mut self, now: Time) {
        if let Some(write) = self.write.take_if(|write| write.done_at <= now) {
            self.contents = Some(write.bytes);
        }
    }

    /// The process is killed. Writes are atomic, so an unfinished one leaves the old contents.
    pub fn abort_write(&mut self, now: Time) {
        self.finish_write(now);
        (self.write, self.has_alarm) = (None, false);
    }

    pub fn prepare_restart(&mut self, disk: Disk) {
        self.timelines.retain(|_, _| disk == Disk::Intact);
        self.contents = select_disk_contents(disk, self.contents.take(), self.old_contents.clone());
    }
}
