//! Hands a thread the worker of its node's successor, and takes the former one back, so that the thread frees nothing.

use crate::SystemHost;
use quorumloop_engine::Worker;
use spin::mutex::SpinMutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(crate) struct Replacement {
    /// While it is set, only the worker's thread locks `slot`, and otherwise only the other one.
    is_offered: AtomicBool,
    slot: SpinMutex<Option<(Box<dyn Worker>, SystemHost)>>,
}

impl Replacement {
    pub fn offer_worker(&self, worker: Box<dyn Worker>, host: SystemHost) {
        *self.slot.lock() = Some((worker, host));
        self.is_offered.store(true, Release);
    }

    #[inline]
    pub fn is_offered(&self) -> bool {
        self.is_offered.load(Acquire)
    }

    pub fn exchange_worker(&self, worker: &mut Box<dyn Worker>, host: &mut SystemHost) {
        if let Some((next_worker, next_host)) = &mut *self.slot.lock() {
            std::mem::swap(worker, next_worker);
            std::mem::swap(host, next_host);
        }
        self.is_offered.store(false, Release);
    }

    /// Drops the former worker once the thread has taken the offered one.
    pub fn wait_for_retirement(&self) {
        while self.is_offered() {
            std::thread::sleep(POLL_INTERVAL);
        }
        self.slot.lock().take();
    }
}
