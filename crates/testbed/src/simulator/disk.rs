//! A machine's checkpoint file in virtual time, with the alarm that the storage thread of a real node raises.

use crate::orchestration::select_disk_contents;
use quorumloop_engine::{PublishedTimeline, SavedTimeline, Timing};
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
    /// That of the configuration file, which no disk fault affects. `None` until the node is installed.
    pub installed_generation: Option<u32>,
    /// That of the data directory.
    pub generation: u32,
    /// The write that a slow disk has not finished.
    write: Option<Write>,
    pub has_alarm: bool,
    /// The file `periods`: each timeline without its period, and the monotonic time of the write.
    timelines: BTreeMap<ShardId, (SavedTimeline, Time)>,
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
    pub fn save_timelines(&mut self, timelines: &[Arc<PublishedTimeline>], now: Time) {
        let entries =
            (0..).zip(timelines).filter_map(|(id, timeline)| Some((id, (timeline.find_saved_timeline(0)?, now))));
        self.timelines.extend(entries);
    }

    /// Returns the timelines for a new process. Their periods have an effect only after a boot, which loses their offsets.
    pub fn read_timelines(&self, timing: Timing, has_booted: bool) -> BTreeMap<ShardId, SavedTimeline> {
        let read_timeline = |&(saved, saved_at): &(SavedTimeline, Time)| match saved.offset.filter(|_| has_booted) {
            Some(offset) => SavedTimeline { period: timing.get_period(saved_at + offset), offset: None, ..saved },
            None => saved,
        };
        self.timelines.iter().map(|(&id, entry)| (id, read_timeline(entry))).collect()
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
        if matches!(disk, Disk::Empty | Disk::Old) {
            self.generation = self.installed_generation.unwrap_or(0);
        }
        self.timelines.retain(|_, _| disk == Disk::Intact);
        self.contents = select_disk_contents(disk, self.contents.take(), self.old_contents.clone());
    }
}
