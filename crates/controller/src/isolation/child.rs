//! What a step process does. It first sends its process id. Each byte from its caller then starts or continues a batch,
//! and gets one in answer: one of the constants below, or the number of the signal of a fault.

use std::ffi::{c_int, c_void};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicI32, AtomicI64, AtomicPtr, Ordering::Relaxed};

use rustix::io::retry_on_intr;
use rustix::mm::{MlockAllFlags, mlockall};
use rustix::net::{RecvFlags, SendFlags, recv, send};
use rustix::process::{Pid, Resource, Signal, getpid, getppid, getrlimit, set_parent_process_death_signal};
use zerocopy::TryFromBytes;

use super::exchange::{Control, Exchange, execute_slot};
use super::function::Function;
use super::profile_cache::ProfileCache;
use super::resources::{ALLOCATION_MARGIN, AllocationLimit, detect_exhaustion};
use super::system::{FAULT_SIGNALS, read_monotonic_time};
use crate::StepError;
use crate::control_law::ControlLaw;

pub const FINISHED: u8 = 0;
pub const PAUSED: u8 = TIMER_SIGNAL as u8;
/// The process must execute no further step: it has leaked too much, or a panic has ended the batch and may have poisoned a lock.
pub const RETIRED: u8 = 0x80;
/// The running step has met a limit on memory, threads or descriptors.
pub const EXHAUSTED: u8 = 0x81;
/// As [`PAUSED`], and the step has waited in a system call since the previous pause.
pub const BLOCKED: u8 = 0x82;
/// As [`PAUSED`], because a thread of the node has sent the timer's signal.
pub const INTERRUPTED: u8 = 0x83;
const TIMER_SIGNAL: c_int = libc::SIGALRM;
const SIGNAL_STACK_SIZE: usize = 64 << 10;

static SOCKET: AtomicI32 = AtomicI32::new(-1);
static CONTROL: AtomicPtr<Control> = AtomicPtr::new(null_mut());
static TIMER: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
static TIMER_EXPIRES_AT: AtomicI64 = AtomicI64::new(0);
/// [`count_waits`] at the end of the batch's last pause.
static WAIT_COUNT: AtomicI64 = AtomicI64::new(i64::MAX);

pub fn run_step_process(law: &ControlLaw, zygote_pid: Pid, socket: OwnedFd, file: OwnedFd) -> io::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if getppid() != Some(zygote_pid) {
        return Ok(());
    }
    _ = rustix::thread::set_name(c"step-process");
    if getrlimit(Resource::Memlock).current.is_none() {
        // A fork does not inherit the node's locks. Without them the pages could only be swapped out.
        _ = mlockall(MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT);
    }
    let mut exchange = Exchange::map_file(file.as_fd())?;
    SOCKET.store(socket.as_raw_fd(), Relaxed);
    CONTROL.store(std::ptr::from_ref(exchange.get_control()).cast_mut(), Relaxed);
    mask_timer_signal(libc::SIG_BLOCK);
    install_handlers()?;
    let (allocation_limit, mut profiles) = (AllocationLimit::apply_limit(), ProfileCache::default());
    send(&socket, &getpid().as_raw_pid().to_ne_bytes(), SendFlags::NOSIGNAL)?;
    while retry_on_intr(|| recv(&socket, &mut [0], RecvFlags::empty()))?.1 > 0 {
        WAIT_COUNT.store(i64::MAX, Relaxed);
        start_timer();
        mask_timer_signal(libc::SIG_UNBLOCK);
        let result = execute_batch(law, &mut exchange, &mut profiles);
        mask_timer_signal(libc::SIG_BLOCK);
        let answer = match (result, allocation_limit.as_ref().map_or(0, AllocationLimit::read_excess_size)) {
            (Some(false), 0) => FINISHED,
            (Some(_), ..=ALLOCATION_MARGIN) => RETIRED,
            _ => EXHAUSTED,
        };
        send(&socket, &[answer], SendFlags::NOSIGNAL)?;
    }
    Ok(())
}

/// Returns true after a step that has panicked, and `None` after one that has exhausted a resource.
fn execute_batch(law: &ControlLaw, exchange: &mut Exchange, profiles: &mut ProfileCache) -> Option<bool> {
    let function = [exchange.get_control().function.load(Relaxed)];
    let function = Function::try_read_from_bytes(&function).expect("the caller has stored a function");
    let (mut index, mut offset, mut started_at, mut has_panicked) = (0, 0, read_monotonic_time(), false);
    while index < exchange.get_control().step_count.load(Relaxed) && !has_panicked {
        // SAFETY: the caller does not access the slots until this process has answered.
        let slots = &mut unsafe { exchange.get_slots() }[offset..];
        offset += detect_exhaustion(|| {
            execute_slot(slots, |step, parameter_bytes| {
                step.profile = profiles.find_profile(law, &step.context, parameter_bytes);
                function.call_directly(law, step);
                has_panicked = matches!(step.result, Err(StepError::Panic { .. }));
                let ended_at = read_monotonic_time();
                step.duration = Some(ended_at - std::mem::replace(&mut started_at, ended_at));
            })
        })?;
        index += 1;
        exchange.get_control().step_index.store(index, Relaxed);
    }
    Some(has_panicked)
}

fn mask_timer_signal(action: c_int) {
    // SAFETY: an empty set is all zeros, and it outlives the calls.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigaddset(&mut signals, TIMER_SIGNAL);
        libc::sigprocmask(action, &signals, null_mut());
    }
}

/// The process times itself, because on a shared core the scheduler would let a hung step run for milliseconds before it
/// wakes the caller. In a virtual machine, setting or cancelling a timer takes longer than the rest of a hand-over.
fn start_timer() {
    // SAFETY: the pointer leads into the mapping, which is never removed.
    let (control, now) = (unsafe { &*CONTROL.load(Relaxed) }, read_monotonic_time());
    let (delay_min, delay) = (control.pause_delay_min.load(Relaxed), control.pause_delay_max.load(Relaxed));
    if !(delay_min..=delay).contains(&(TIMER_EXPIRES_AT.load(Relaxed) - now)) {
        TIMER_EXPIRES_AT.store(now + delay, Relaxed);
        let [it_interval, it_value] =
            [0, delay].map(|time| libc::timespec { tv_sec: time / 1_000_000_000, tv_nsec: time % 1_000_000_000 });
        // SAFETY: the timer exists, the value outlives the call, and `timer_settime` is async-signal-safe.
        unsafe { libc::timer_settime(TIMER.load(Relaxed), 0, &libc::itimerspec { it_interval, it_value }, null_mut()) };
    }
}

/// Returns how often this thread has given up its core by itself.
fn count_waits() -> i64 {
    // SAFETY: the structure is valid when zeroed and outlives the call, which is a plain system call.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_nvcsw
    }
}

/// Waits for the caller's next byte, and then returns into the step.
extern "C" fn pause_step(_signal: c_int, information: &libc::siginfo_t, _context: *mut c_void) {
    let answer = match information.si_code {
        // A signal for the process can reach a thread that a step has started.
        libc::SI_USER if rustix::thread::gettid() != getpid() => return,
        libc::SI_USER => INTERRUPTED,
        // The signal is from a timer that expired between two batches.
        _ if read_monotonic_time() < TIMER_EXPIRES_AT.load(Relaxed) => return,
        _ if count_waits() > WAIT_COUNT.load(Relaxed) => BLOCKED,
        _ => PAUSED,
    };
    send_answer(answer);
    WAIT_COUNT.store(count_waits(), Relaxed);
    start_timer();
}

/// Tells the caller the cause, and waits to be killed: ending now would keep the caller from its core for a millisecond.
extern "C" fn report_fault(signal: c_int) {
    send_answer(signal as u8);
    // SAFETY: `_exit` is async-signal-safe.
    unsafe { libc::_exit(1) }
}

/// Returns once the caller has sent its next byte, or has closed the socket. It leaves `errno` alone.
fn send_answer(answer: u8) {
    // SAFETY: the socket stays open for as long as a step runs.
    let socket = unsafe { BorrowedFd::borrow_raw(SOCKET.load(Relaxed)) };
    _ = send(socket, &[answer], SendFlags::NOSIGNAL);
    _ = retry_on_intr(|| recv(socket, &mut [0], RecvFlags::empty()));
}

fn install_handlers() -> io::Result<()> {
    let signal_stack = Box::leak(Box::<[u8]>::new_uninit_slice(SIGNAL_STACK_SIZE));
    let stack = libc::stack_t { ss_sp: signal_stack.as_mut_ptr().cast(), ss_flags: 0, ss_size: SIGNAL_STACK_SIZE };
    // SAFETY: the structures are valid when zeroed and outlive the calls, and the handlers are async-signal-safe.
    unsafe {
        let mut event: libc::sigevent = std::mem::zeroed();
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, TIMER_SIGNAL);
        event.sigev_notify_thread_id = getpid().as_raw_pid();
        if libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, TIMER.as_ptr()) != 0 {
            return Err(io::Error::last_os_error());
        }
        libc::sigaltstack(&stack, null_mut());
        let install_handler = |signal, handler: *const (), flags| {
            let mut action: libc::sigaction = std::mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (handler as usize, flags | libc::SA_ONSTACK);
            libc::sigaction(signal, &action, null_mut());
        };
        install_handler(TIMER_SIGNAL, pause_step as _, libc::SA_RESTART | libc::SA_SIGINFO);
        FAULT_SIGNALS.iter().for_each(|&(signal, _)| install_handler(signal, report_fault as _, libc::SA_RESETHAND));
    }
    Ok(())
}
