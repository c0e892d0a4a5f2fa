//! What a step process does. It first sends its process id, and then answers each byte from its caller with one: 0 once
//! the batch has finished, or the number of the signal that is about to end the process.

use std::ffi::{c_int, c_void};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicI32, AtomicPtr};

use rustix::io::retry_on_intr;
use rustix::mm::{MlockAllFlags, mlockall};
use rustix::net::{RecvFlags, SendFlags, recv, send};
use rustix::process::{Pid, Resource, Signal, getpid, getppid, getrlimit, set_parent_process_death_signal};
use zerocopy::TryFromBytes;

use super::exchange::{Control, Exchange, execute_slot};
use super::{Function, read_monotonic_time};
use crate::Program;

pub const FAULT_SIGNALS: [(c_int, &str); 6] = [
    (libc::SIGSEGV, "SIGSEGV (invalid memory access or stack overflow)"),
    (libc::SIGBUS, "SIGBUS (invalid memory access)"),
    (libc::SIGILL, "SIGILL (invalid instruction)"),
    (libc::SIGTRAP, "SIGTRAP (trap instruction)"),
    (libc::SIGFPE, "SIGFPE (invalid integer division)"),
    (libc::SIGABRT, "SIGABRT (abort, a failed assertion or a failed allocation)"),
];
const SIGNAL_STACK_SIZE: usize = 64 << 10;

static SOCKET: AtomicI32 = AtomicI32::new(-1);
static STOP_TIMER: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
/// Null unless a batch is running.
static RUNNING_CONTROL: AtomicPtr<Control> = AtomicPtr::new(null_mut());

pub fn run_step_process(program: &Program, zygote_pid: Pid, socket: OwnedFd, file: OwnedFd) -> io::Result<()> {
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
    install_handlers()?;
    send(&socket, &getpid().as_raw_pid().to_ne_bytes(), SendFlags::NOSIGNAL)?;
    while retry_on_intr(|| recv(&socket, &mut [0], RecvFlags::empty()))?.1 > 0 {
        set_running_control(exchange.get_control());
        execute_batch(program, &mut exchange);
        set_running_control(std::ptr::null());
        send(&socket, &[0], SendFlags::NOSIGNAL)?;
    }
    Ok(())
}

fn execute_batch(program: &Program, exchange: &mut Exchange) {
    let function = [exchange.get_control().function.load(Relaxed)];
    let function = Function::try_read_from_bytes(&function).expect("the caller has stored a function");
    let (mut index, mut offset, mut started_at) = (0, 0, read_monotonic_time());
    while index < exchange.get_control().step_count.load(Relaxed) {
        // SAFETY: the caller does not access the slots until this process has answered.
        offset += execute_slot(&mut unsafe { exchange.get_slots() }[offset..], |step| {
            function.call_directly(program, step);
            let ended_at = read_monotonic_time();
            step.duration = Some(ended_at - std::mem::replace(&mut started_at, ended_at));
        });
        index += 1;
        exchange.get_control().step_index.store(index, Relaxed);
    }
}

fn set_running_control(control: *const Control) {
    RUNNING_CONTROL.store(control.cast_mut(), SeqCst);
    set_stop_timer(0);
}

/// Starts the timer that stops this process if a batch is running, and otherwise cancels it. The caller's own timeout
/// does not suffice: on a shared core, the scheduler would let a hung step run for milliseconds before it wakes the caller.
extern "C" fn set_stop_timer(_signal: c_int) {
    // SAFETY: the pointer is null or leads into the mapping. `timer_settime` is async-signal-safe.
    unsafe {
        let delay = RUNNING_CONTROL.load(SeqCst).as_ref().map_or(0, |control| control.stop_delay.load(Relaxed));
        let [it_interval, it_value] =
            [0, delay].map(|time| libc::timespec { tv_sec: time / 1_000_000_000, tv_nsec: time % 1_000_000_000 });
        libc::timer_settime(STOP_TIMER.load(Relaxed), 0, &libc::itimerspec { it_interval, it_value }, null_mut());
    }
}

/// Tells the caller the cause, and sooner than the end of the process would. The handler is reset by now, so the
/// signal that it raises again ends the process.
extern "C" fn report_fault(signal: c_int) {
    // SAFETY: both calls are async-signal-safe, and the byte outlives `send`.
    unsafe {
        libc::send(SOCKET.load(Relaxed), [signal as u8].as_ptr().cast(), 1, libc::MSG_NOSIGNAL);
        libc::raise(signal);
    }
}

fn install_handlers() -> io::Result<()> {
    let signal_stack = Box::leak(Box::<[u8]>::new_uninit_slice(SIGNAL_STACK_SIZE));
    let stack = libc::stack_t { ss_sp: signal_stack.as_mut_ptr().cast(), ss_flags: 0, ss_size: SIGNAL_STACK_SIZE };
    // SAFETY: the structures are valid when zeroed and outlive the calls, and the handlers are async-signal-safe.
    unsafe {
        let mut event: libc::sigevent = std::mem::zeroed();
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGSTOP);
        if libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, STOP_TIMER.as_ptr()) != 0 {
            return Err(io::Error::last_os_error());
        }
        libc::sigaltstack(&stack, null_mut());
        let install_handler = |signal, handler: extern "C" fn(c_int), flags| {
            let mut action: libc::sigaction = std::mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (handler as usize, flags | libc::SA_ONSTACK);
            libc::sigaction(signal, &action, null_mut());
        };
        install_handler(libc::SIGCONT, set_stop_timer, libc::SA_RESTART);
        FAULT_SIGNALS.iter().for_each(|&(signal, _)| install_handler(signal, report_fault, libc::SA_RESETHAND));
    }
    Ok(())
}
