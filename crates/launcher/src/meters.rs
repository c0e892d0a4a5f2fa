//! Measures the nodes' work and input, in memory that they share with the launcher. The CPU time of a polling worker says
//! nothing about its load.

use quorumloop_engine::{Host, Poll, Role, Worker};
use quorumloop_node::Mapping;
use quorumloop_wire::{Period, Time};
use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Word offsets. The periods' words are followed by one cache line pair for each process.
const FIRST_PERIOD: usize = 0;
const RECEIVED_BYTE_COUNT: usize = 16;
const SENSOR_WORK: usize = 32;
const ACTUATOR_WORK: usize = 48;
const PERIOD_WORK: usize = 64;
const PROCESS_WORK: usize = PERIOD_WORK + (1 << 15);
const PROCESS_WORD_COUNT: usize = 16;
/// Between two publications of a device node's worker. Hundreds of them write the same words.
const DEVICE_PUBLICATION_PERIODS: Period = 16;

/// Work is the nanoseconds spent in polls that found work. The received bytes and the work by period are those of `replica0`.
pub(crate) struct Meters {
    pub file: File,
    mapping: Mapping,
}

impl Meters {
    pub fn create(process_count: usize) -> io::Result<Self> {
        let file = File::from(memfd_create("quorumloop-meters", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len(8 * (PROCESS_WORK + process_count * PROCESS_WORD_COUNT) as u64)?;
        let meters = Self::open(file)?;
        meters.mapping.touch_pages();
        Ok(meters)
    }

    pub fn open(file: File) -> io::Result<Self> {
        Ok(Self { mapping: Mapping::new(&file)?, file })
    }

    pub fn set_first_period(&self, period: Period) {
        self.mapping.get_words()[FIRST_PERIOD].store(period as u64, Relaxed);
    }

    pub fn get_received_byte_count(&self) -> &AtomicU64 {
        &self.mapping.get_words()[RECEIVED_BYTE_COUNT]
    }

    pub fn get_process_work(&self, process_index: usize) -> &AtomicU64 {
        &self.mapping.get_words()[PROCESS_WORK + process_index * PROCESS_WORD_COUNT]
    }

    /// Of all sensor nodes, and of all actuator nodes. They may share a process.
    pub fn get_device_work(&self) -> [&AtomicU64; 2] {
        [SENSOR_WORK, ACTUATOR_WORK].map(|offset| &self.mapping.get_words()[offset])
    }

    /// By period from time 0. Later periods of a long run have no word.
    pub fn get_period_work(&self) -> &[AtomicU64] {
        &self.mapping.get_words()[PERIOD_WORK..PROCESS_WORK]
    }

    fn find_period_work(&self, period: Period) -> Option<&AtomicU64> {
        let first_period = self.mapping.get_words()[FIRST_PERIOD].load(Relaxed) as Period;
        self.get_period_work().get(usize::try_from(period - first_period).ok()?)
    }
}

/// Sums the polls that found work, and publishes the sum at a tick.
pub(crate) struct WorkMeter {
    inner: Box<dyn Worker>,
    target: MeterTarget,
    /// `None` for a replica.
    device_role: Option<Role>,
    unpublished_time: Time,
    /// The end of the period that `unpublished_time` belongs to.
    deadline: Time,
}

#[derive(Clone)]
pub(crate) struct MeterTarget {
    pub meters: Arc<Meters>,
    pub process_index: usize,
    pub has_period_work: bool,
    pub period_ns: Time,
}

impl MeterTarget {
    pub fn wrap_worker(&self, inner: Box<dyn Worker>, device_role: Option<Role>) -> Box<dyn Worker> {
        Box::new(WorkMeter { inner, target: self.clone(), device_role, unpublished_time: 0, deadline: 0 })
    }
}

impl Worker for WorkMeter {
    fn try_retire(&mut self, host: &mut dyn Host) -> bool {
        self.inner.try_retire(host)
    }

    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        let clock = host.read_clock();
        if clock.now >= self.deadline {
            let MeterTarget { meters, process_index, has_period_work, period_ns } = &self.target;
            let time = std::mem::take(&mut self.unpublished_time) as u64;
            let period_work = meters.find_period_work(self.deadline / period_ns - 1).filter(|_| *has_period_work);
            let device_work = self.device_role.map(|role| meters.get_device_work()[usize::from(role != Role::Sensor)]);
            let words = period_work.into_iter().chain(device_work).chain([meters.get_process_work(*process_index)]);
            words.filter(|_| time > 0).for_each(|word| _ = word.fetch_add(time, Relaxed));
            let period_count = if device_work.is_some() { DEVICE_PUBLICATION_PERIODS } else { 1 };
            self.deadline = (clock.now / period_ns + period_count) * period_ns;
        }
        let result = self.inner.poll(host);
        if result == Poll::Busy {
            self.unpublished_time += host.read_clock().monotonic - clock.monotonic;
        }
        result
    }
}
