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

use super::TIMER;

/// Ignored by default, and passed on silently by debuggers.
pub const TIMER_SIGNAL: libc::c_int = libc::SIGURG;
/// The timeout is this many sample intervals.
const INTERVAL_COUNT: u32 = 8;
/// Intervals until the first sample. With a timeout of 4 periods it falls into the idle half of a period.
const FIRST_INTERVAL_COUNT: u64 = 3;
/// Lets a call advance between two signals. An overdue call that may hold a lock is sampled at this interval.
const INTERVAL_MIN_NS: u64 = 25_000;
/// The longest deferral, in units of [`INTERVAL_MIN_NS`]. A loop around `malloc` is outside the C library in only a few
/// percent of its samples, and ending it with the allocator's lock held deadlocks the process.
const DEFERRAL_COUNT_MAX: u32 = 1024;
/// After this many deferrals in a row in one system call, the call is blocked there.
const BLOCKED_SAMPLE_COUNT: u32 = 3;

/// The code that a timer signal interrupted.
#[derive(Clone, Copy, PartialEq)]
pub enum InterruptedCode {
    /// It holds no lock of the runtime.
    Controller,
    /// The C library or the unwinder, which may hold a lock.
    Runtime,
    /// A system call of the C library that was waiting.
    SystemCall,
}

#[inline]
pub fn get_interval_ns(timeout: Duration) -> u64 {
    (u64::try_from(timeout.as_nanos()).unwrap_or(u64::MAX) / u64::from(INTERVAL_COUNT)).max(INTERVAL_MIN_NS)
}

/// Sends [`TIMER_SIGNAL`] to the thread that created it.
pub struct Timer(libc::timer_t);

impl Timer {
    fn new() -> io::Result<Self> {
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
        if result == 0 { Ok(Self(id)) } else { Err(io::Error::last_os_error()) }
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
    last_address: AtomicUsize,
    repetition_count: AtomicU32,
}

impl Sampler {
    pub const fn new() -> Self {
        Self {
            timer_id: AtomicPtr::new(null_mut()),
            interval_ns: AtomicU64::new(0),
            running_interval_ns: AtomicU64::new(u64::MAX),
            sample_count: AtomicU32::new(0),
            last_address: AtomicUsize::new(0),
            repetition_count: AtomicU32::new(0),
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
            self.start_timer(interval_ns);
        }
    }

    #[cold]
    fn start_timer(&self, interval_ns: u64) {
        let create_timer = || Timer::new().expect("cannot create the timer for control steps");
        self.timer_id.store(TIMER.with(|timer| timer.get_or_init(create_timer).0), Relaxed);
        self.set_timer(interval_ns, FIRST_INTERVAL_COUNT * interval_ns);
    }

    fn set_timer(&self, interval_ns: u64, delay_ns: u64) {
        self.running_interval_ns.store(interval_ns, Relaxed);
        let it_value =
            libc::timespec { tv_sec: (delay_ns / 1_000_000_000) as _, tv_nsec: (delay_ns % 1_000_000_000) as _ };
        let setting = libc::itimerspec { it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 }, it_value };
        // SAFETY: `start_timer` has stored this thread's timer, and `setting` outlives the call.
        unsafe { libc::timer_settime(self.timer_id.load(Relaxed), 0, &setting, null_mut()) };
    }

    /// Handles a timer signal that interrupted the instruction at `address`. Returns true if the call must be ended.
    pub fn take_sample(&self, is_in_call: bool, address: usize, code: InterruptedCode) -> bool {
        let interval_ns = self.interval_ns.load(Relaxed);
        self.running_interval_ns.store(u64::MAX, Relaxed);
        if interval_ns == 0 {
            return false;
        }
        // Between `start_call` and the call itself, the timer must keep running.
        let sample_count = self.sample_count.fetch_add(is_in_call.into(), Relaxed);
        if !is_in_call || sample_count < INTERVAL_COUNT {
            self.repetition_count.store(0, Relaxed);
            self.set_timer(interval_ns, interval_ns);
            return false;
        }
        let is_repeated = self.last_address.swap(address, Relaxed) == address;
        let repetition_count = if is_repeated { self.repetition_count.load(Relaxed) + 1 } else { 0 };
        self.repetition_count.store(repetition_count, Relaxed);
        let is_blocked = code == InterruptedCode::SystemCall && repetition_count >= BLOCKED_SAMPLE_COUNT;
        let is_deferred =
            code != InterruptedCode::Controller && !is_blocked && sample_count < INTERVAL_COUNT + DEFERRAL_COUNT_MAX;
        if is_deferred {
            // If a signal's delivery takes longer than the delay, the call does not advance, so the delay doubles.
            let deferral_count = 1 << repetition_count.min(BLOCKED_SAMPLE_COUNT);
            self.sample_count.store(sample_count + deferral_count, Relaxed);
            self.set_timer(interval_ns, u64::from(deferral_count) * INTERVAL_MIN_NS);
        }
        !is_deferred
    }
}
