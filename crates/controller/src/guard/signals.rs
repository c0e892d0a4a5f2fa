//! The signal handler that ends a guarded call.

use std::ffi::c_int;
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use super::timer::TIMER_SIGNAL;
use super::{THREAD, ThreadState, runtime, switch};
use crate::StepError;

const SIGNALS: [(c_int, &str); 7] = [
    (libc::SIGSEGV, "SIGSEGV (invalid memory access or stack overflow)"),
    (libc::SIGBUS, "SIGBUS (invalid memory access)"),
    (libc::SIGFPE, "SIGFPE (invalid integer division)"),
    (libc::SIGILL, "SIGILL (invalid instruction)"),
    (libc::SIGTRAP, "SIGTRAP (trap instruction)"),
    (libc::SIGABRT, "SIGABRT (abort, exit or a failed assertion)"),
    (TIMER_SIGNAL, ""),
];

/// The deferrals of an overdue call after which the process is terminated. They take 3.3 s.
const DEFERRAL_COUNT_MAX: u32 = 17;
/// The deferrals, of 26 ms in all, in which a panic may finish unwinding. The thread would otherwise count as
/// panicking for ever.
const PANIC_DEFERRAL_COUNT: u32 = 10;

/// In the order of [`SIGNALS`].
static PREVIOUS_ACTIONS: OnceLock<[libc::sigaction; SIGNALS.len()]> = OnceLock::new();

pub fn install_signal_handlers() {
    // SAFETY: zeros are a valid `sigaction`, every pointer outlives its call, and the handler has the signature that
    // `SA_SIGINFO` requires.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        let previous_actions = SIGNALS.map(|(signal, _)| {
            libc::sigaction(signal, null(), &mut action);
            action
        });
        PREVIOUS_ACTIONS.get_or_init(|| previous_actions);
        action.sa_sigaction = handle_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        // Faults stay unblocked, because the timer's handler can cause one when it walks a corrupt stack.
        libc::sigemptyset(&mut action.sa_mask);
        libc::sigaddset(&mut action.sa_mask, TIMER_SIGNAL);
        SIGNALS.iter().for_each(|&(signal, _)| _ = libc::sigaction(signal, &action, null_mut()));
    }
}

#[cold]
pub fn create_abort_error(signal: c_int) -> StepError {
    match SIGNALS.iter().find(|&&(number, _)| number == signal && signal != TIMER_SIGNAL) {
        Some(&(_, signal)) => StepError::Crash { signal },
        None => StepError::Timeout,
    }
}

extern "C" fn handle_signal(signal: c_int, info: &libc::siginfo_t, context: &libc::ucontext_t) {
    THREAD.with(|thread| {
        let is_in_call = thread.caller_stack.load(Relaxed) != 0;
        if signal == TIMER_SIGNAL && info.si_code == libc::SI_TIMER {
            let deferral_count = thread.sampler.take_sample(is_in_call, switch::get_program_counter(context));
            if deferral_count.is_some_and(|count| !defer_overdue_call(thread, count)) {
                end_call(thread, TIMER_SIGNAL, context);
            }
        } else if signal == TIMER_SIGNAL || !is_in_call || !is_caused_by_thread(info) {
            forward_signal(signal, info, context);
        } else {
            let is_in_library = runtime::is_library_address(switch::get_program_counter(context));
            thread.has_crashed_in_library.store(is_in_library, Relaxed);
            // The fault of an overdue call is normally the trap to which its call of the runtime has returned.
            end_call(thread, if thread.sampler.is_overdue() { TIMER_SIGNAL } else { signal }, context);
        }
    });
}

/// Returns false if the call can be ended now. Otherwise it ends when it leaves the runtime, or at a later sample.
fn defer_overdue_call(thread: &ThreadState, deferral_count: u32) -> bool {
    let is_unwinding = deferral_count < PANIC_DEFERRAL_COUNT && std::thread::panicking();
    if !is_unwinding && !runtime::redirect_runtime_call() {
        return false;
    }
    if deferral_count == DEFERRAL_COUNT_MAX {
        terminate_process(
            "quorumloop: terminating, because a control step may hold a lock of the C library or of an output stream, \
            and has not returned from that call 3 s after its timeout or crash\n",
        );
    }
    thread.sampler.defer_end(deferral_count);
    true
}

fn end_call(thread: &ThreadState, signal: c_int, context: &libc::ucontext_t) -> ! {
    let caller_stack = thread.caller_stack.swap(0, Relaxed);
    thread.abort_signal.store(signal, Relaxed);
    let mut mask = context.uc_sigmask;
    // SAFETY: the thread is within the call that stored `caller_stack`. The mask is the one that the call had, also if
    // `context` is that of the timer's handler.
    unsafe {
        libc::sigdelset(&mut mask, TIMER_SIGNAL);
        libc::pthread_sigmask(libc::SIG_SETMASK, &mask, null_mut());
        switch::return_to_caller(caller_stack)
    }
}

/// Aborts without taking a lock, and without waiting for a full `stderr`.
pub fn terminate_process(message: &str) -> ! {
    let mut stderr = libc::pollfd { fd: libc::STDERR_FILENO, events: libc::POLLOUT, revents: 0 };
    // SAFETY: every pointer outlives its call, and the calls are async-signal-safe.
    unsafe {
        if libc::poll(&mut stderr, 1, 0) == 1 {
            libc::write(stderr.fd, message.as_ptr().cast(), message.len());
        }
        libc::signal(libc::SIGABRT, libc::SIG_DFL);
        libc::raise(libc::SIGABRT);
        libc::_exit(1)
    }
}

/// False for a signal from another process, which must have its usual effect.
fn is_caused_by_thread(info: &libc::siginfo_t) -> bool {
    // SAFETY: a signal with the code `SI_TKILL` has a sender, and `getpid` has no precondition.
    info.si_code > 0 || (info.si_code == libc::SI_TKILL && unsafe { info.si_pid() == libc::getpid() })
}

fn forward_signal(signal: c_int, info: &libc::siginfo_t, context: &libc::ucontext_t) {
    let Some(index) = SIGNALS.iter().position(|&(number, _)| number == signal) else { return };
    let Some(previous) = PREVIOUS_ACTIONS.get().map(|actions| &actions[index]) else { return };
    // SAFETY: the previous handler has the signature that its flags declare. The other calls are async-signal-safe.
    unsafe {
        match previous.sa_sigaction {
            libc::SIG_DFL | libc::SIG_IGN if signal == TIMER_SIGNAL => {}
            libc::SIG_DFL | libc::SIG_IGN => {
                libc::sigaction(signal, previous, null_mut());
                libc::raise(signal);
            }
            handler if previous.sa_flags & libc::SA_SIGINFO != 0 => {
                type Handler = extern "C" fn(c_int, &libc::siginfo_t, &libc::ucontext_t);
                std::mem::transmute::<usize, Handler>(handler)(signal, info, context);
            }
            handler => std::mem::transmute::<usize, extern "C" fn(c_int)>(handler)(signal),
        }
    }
}
