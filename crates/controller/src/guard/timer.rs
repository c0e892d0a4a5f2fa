//! Detects a call that exceeds its timeout, by sampling the thread with a timer signal.
//!
//! Each signal's handler sets the timer for the next, and a handler runs only when its thread does. So a preemption or
//! a pause of any length counts as one sample. A call starts without a system call while the timer is running.

use std::io;
use std::ptr::null_mut;
use std::sync::atomic::{
    AtomicPtr, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst, compiler_fence,
};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use super::THREAD;

/// Ignored by default, and passed on silently by debuggers.
pub const TIMER_SIGNAL: libc::c_int = libc::SIGURG;
/// The timeout is this many sample intervals.
const INTERVAL_COUNT: u32 = 8;
/// Intervals until the first sample. With a timeout of 4 periods it falls into the idle half of a period.
const FIRST_INTERVAL_COUNT: u64 = 3;
/// Lets a call advance between two signals. It is also the first deferral of an overdue call, and each further one is
/// twice as long.
const INTERVAL_MIN_NS: u64 = 25_000;
/// The delay after a late sample grows at once up to this value, and beyond it only by doubling.
const LATE_SAMPLE_DELAY_NS: u64 = 10_000_000;

#[inline]
pub fn get_interval_ns(timeout: Duration) -> u64 {
    (u64::try_from(timeout.as_nanos()).unwrap_or(u64::MAX) / u64::from(INTERVAL_COUNT)).max(INTERVAL_MIN_NS)
}

/// Sends [`TIMER_SIGNAL`] to the thread that created it, whose [`Sampler`] sets it.
pub struct Timer(libc::timer_t);

impl Timer {
    pub fn new() -> io::Result<Self> {
        let mut id = null_mut();
        // SAFETY: zeros are valid for both structures, and every pointer outlives its call.
        let result = unsafe {
            let (mut event, mut signals): (libc::sigevent, libc::sigset_t) = std::mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, TIMER_SIGNAL);
            event.sigev_notify_thread_id = rustix::thread::gettid().as_raw_pid();
            libc::sigaddset(&mut signals, TIMER_SIGNAL);
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, null_mut());
            libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut id)
        };
        if result != 0 {
            return Err(io::Error::last_os_error());
        }
        THREAD.with(|thread| thread.sampler.timer_id.store(id, Relaxed));
        Ok(Self(id))
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and its thread makes no further guarded call that could set it.
        unsafe { libc::timer_delete(self.0) };
    }
}

/// Only one thread and its signal handlers use the fields.
pub struct Sampler {
    timer_id: AtomicPtr<libc::c_void>,
    /// 0 unless a timeout is set.
    interval_ns: AtomicU64,
    /// The interval for which the timer is running; [`u64::MAX`] if it is not.
    running_interval_ns: AtomicU64,
    /// The samples that found the current call running.
    sample_count: AtomicU32,
    /// The instruction that the call's previous sample interrupted, its time, and the delay that it set.
    previous_address: AtomicUsize,
    previous_time_ns: AtomicU64,
    previous_delay_ns: AtomicU64,
}

impl Sampler {
    pub const fn new() -> Self {
        Self {
            timer_id: AtomicPtr::new(null_mut()),
            interval_ns: AtomicU64::new(0),
            running_interval_ns: AtomicU64::new(u64::MAX),
            sample_count: AtomicU32::new(0),
            previous_address: AtomicUsize::new(0),
            previous_time_ns: AtomicU64::new(0),
            previous_delay_ns: AtomicU64::new(0),
        }
    }

    pub fn has_timeout(&self) -> bool {
        self.interval_ns.load(Relaxed) != 0
    }

    #[inline]
    pub fn replace_interval(&self, interval_ns: u64) -> u64 {
        // A swap would be a locked instruction.
        let previous = self.interval_ns.load(Relaxed);
        self.interval_ns.store(interval_ns, Relaxed);
        compiler_fence(SeqCst);
        previous
    }

    #[inline]
    pub fn start_call(&self) {
        self.sample_count.store(0, Relaxed);
        let interval_ns = self.interval_ns.load(Relaxed);
        if interval_ns != 0 && interval_ns < self.running_interval_ns.load(Relaxed) {
            self.set_timer(interval_ns, FIRST_INTERVAL_COUNT * interval_ns);
        }
    }

    #[cold]
    fn set_timer(&self, interval_ns: u64, delay_ns: u64) {
        self.running_interval_ns.store(interval_ns, Relaxed);
        let it_value =
            libc::timespec { tv_sec: (delay_ns / 1_000_000_000) as _, tv_nsec: (delay_ns % 1_000_000_000) as _ };
        let setting = libc::itimerspec { it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 }, it_value };
        // SAFETY: `Timer::new` has stored this thread's timer before its first call, and `setting` outlives the call.
        unsafe { libc::timer_settime(self.timer_id.load(Relaxed), 0, &setting, null_mut()) };
    }

    /// Handles a timer signal that interrupted the instruction at `address`. If the call is overdue, the timer stops,
    /// and this returns how often its end has been deferred.
    pub fn take_sample(&self, is_in_call: bool, address: usize) -> Option<u32> {
        let interval_ns = self.interval_ns.load(Relaxed);
        let expired_interval_ns = self.running_interval_ns.swap(u64::MAX, Relaxed);
        if interval_ns == 0 {
            return None;
        }
        if !is_in_call {
            // Between `start_call` and the call itself, the timer must keep running. Its interval grows, because the
            // thread would never advance if a signal's delivery took longer than a constant one.
            let interval_ns = expired_interval_ns.checked_mul(2).unwrap_or(interval_ns);
            self.set_timer(interval_ns, interval_ns);
            return None;
        }
        if let Some(delay_ns) = self.find_delay_after_stall(interval_ns, address) {
            self.set_timer(u64::MAX, delay_ns);
            return None;
        }
        let deferral_count = self.sample_count.fetch_add(1, Relaxed).checked_sub(INTERVAL_COUNT);
        if deferral_count.is_none() {
            self.set_timer(interval_ns, interval_ns);
        }
        deferral_count
    }

    /// If a handler takes longer to return than the delay that it has set, the next signal arrives before the call has
    /// advanced. A late sample at the same `address` therefore does not count, and this returns a longer delay for it.
    fn find_delay_after_stall(&self, interval_ns: u64, address: usize) -> Option<u64> {
        let now = clock_gettime(ClockId::Monotonic);
        let time_ns = now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64;
        let elapsed_ns = time_ns - self.previous_time_ns.swap(time_ns, Relaxed);
        let is_repeated = self.previous_address.swap(address, Relaxed) == address
            && (1..=INTERVAL_COUNT).contains(&self.sample_count.load(Relaxed));
        let late_ns = self.previous_delay_ns.load(Relaxed).saturating_mul(2);
        let delay_ns =
            (is_repeated && elapsed_ns > late_ns).then(|| (2 * elapsed_ns).min(late_ns.max(LATE_SAMPLE_DELAY_NS)));
        self.previous_delay_ns.store(delay_ns.unwrap_or(interval_ns), Relaxed);
        delay_ns
    }

    /// Samples an overdue call again, after `deferral_count` earlier deferrals.
    pub fn defer_end(&self, deferral_count: u32) {
        // The timer does not count as running, so the next call sets it for its own timeout.
        self.set_timer(u64::MAX, INTERVAL_MIN_NS << deferral_count);
    }

    pub fn is_overdue(&self) -> bool {
        self.sample_count.load(Relaxed) > INTERVAL_COUNT
    }
}
