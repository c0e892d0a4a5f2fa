//! The signal handler that ends a guarded call.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use super::timer::{InterruptedCode, TIMER_SIGNAL};
use super::{THREAD, switch};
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

struct Installation {
    /// In the order of [`SIGNALS`].
    previous_actions: [libc::sigaction; SIGNALS.len()],
    /// The code of the C library. A call that is ended there may keep the lock of the allocator or of a stream.
    c_library: Range<usize>,
}

static INSTALLATION: OnceLock<Installation> = OnceLock::new();

pub fn install_signal_handlers() {
    // SAFETY: zeros are a valid `sigaction`, every pointer outlives its call, and the handler has the signature that
    // `SA_SIGINFO` requires.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        let previous_actions = SIGNALS.map(|(signal, _)| {
            libc::sigaction(signal, null(), &mut action);
            action
        });
        INSTALLATION.get_or_init(|| Installation { previous_actions, c_library: find_c_library() });
        action.sa_sigaction = handle_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        libc::sigfillset(&mut action.sa_mask);
        SIGNALS.iter().for_each(|&(signal, _)| _ = libc::sigaction(signal, &action, null_mut()));
    }
}

/// Returns the addresses of the loaded segment that contains `malloc`.
fn find_c_library() -> Range<usize> {
    unsafe extern "C" fn inspect_object(info: *mut libc::dl_phdr_info, _: usize, result: *mut c_void) -> c_int {
        // SAFETY: the loader passes a valid description, and the pointer that `find_c_library` gave it.
        let (info, result) = unsafe { (&*info, &mut *result.cast::<Range<usize>>()) };
        // SAFETY: the description has this many program headers.
        for header in unsafe { std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()) } {
            let start = info.dlpi_addr.wrapping_add(header.p_vaddr) as usize;
            let addresses = start..start + header.p_memsz as usize;
            if header.p_type == libc::PT_LOAD && addresses.contains(&(libc::malloc as *const () as usize)) {
                *result = addresses;
            }
        }
        0
    }

    let mut addresses = 0..0_usize;
    // SAFETY: `addresses` outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(inspect_object), (&raw mut addresses).cast()) };
    addresses
}

#[cold]
pub fn create_abort_error(signal: c_int) -> StepError {
    match SIGNALS.iter().find(|&&(number, _)| number == signal && signal != TIMER_SIGNAL) {
        Some(&(_, signal)) => StepError::Crash { signal },
        None => StepError::Timeout,
    }
}

extern "C" fn handle_signal(signal: c_int, info: &libc::siginfo_t, context: &libc::ucontext_t) {
    let Some(installation) = INSTALLATION.get() else { return };
    let caller_stack = THREAD.with(|thread| thread.caller_stack.load(Relaxed));
    if signal == TIMER_SIGNAL && info.si_code == libc::SI_TIMER {
        let address = switch::get_program_counter(context);
        let code = classify_interrupted_code(context, &installation.c_library);
        if !THREAD.with(|thread| thread.sampler.take_sample(caller_stack != 0, address, code)) {
            return;
        }
    } else if signal == TIMER_SIGNAL || caller_stack == 0 || !is_caused_by_thread(info) {
        return forward_signal(signal, info, context, installation);
    }
    THREAD.with(|thread| {
        thread.caller_stack.store(0, Relaxed);
        thread.abort_signal.store(signal, Relaxed);
    });
    // SAFETY: the thread is within the call that stored `caller_stack`. The mask is the one that the call had.
    unsafe {
        libc::pthread_sigmask(libc::SIG_SETMASK, &context.uc_sigmask, null_mut());
        switch::return_to_caller(caller_stack)
    }
}

fn classify_interrupted_code(context: &libc::ucontext_t, c_library: &Range<usize>) -> InterruptedCode {
    let address = switch::get_program_counter(context);
    if !c_library.contains(&address) {
        return if std::thread::panicking() { InterruptedCode::Runtime } else { InterruptedCode::Controller };
    }
    // The kernel either fails an interrupted system call with `EINTR`, or moves the program counter back to repeat it.
    let size = switch::SYSTEM_CALL_INSTRUCTION.len();
    let has_failed = switch::get_result_register(context) == -i64::from(libc::EINTR);
    let start = if has_failed { address - size } else { address };
    let is_system_call = c_library.start <= start
        && start + size <= c_library.end
        // SAFETY: the bytes are within the C library's code, which is readable and stays mapped.
        && unsafe { std::slice::from_raw_parts(start as *const u8, size) } == switch::SYSTEM_CALL_INSTRUCTION;
    if is_system_call { InterruptedCode::SystemCall } else { InterruptedCode::Runtime }
}

/// False for a signal from another process, which must have its usual effect.
fn is_caused_by_thread(info: &libc::siginfo_t) -> bool {
    // SAFETY: a signal with the code `SI_TKILL` has a sender, and `getpid` has no precondition.
    info.si_code > 0 || (info.si_code == libc::SI_TKILL && unsafe { info.si_pid() == libc::getpid() })
}

fn forward_signal(signal: c_int, info: &libc::siginfo_t, context: &libc::ucontext_t, installation: &Installation) {
    let Some(index) = SIGNALS.iter().position(|&(number, _)| number == signal) else { return };
    let previous = &installation.previous_actions[index];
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
