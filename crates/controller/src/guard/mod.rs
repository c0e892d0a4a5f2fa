//! Calls controller code so that a crash or an endless loop ends only that call.
//!
//! The code runs on a stack of its own between two inaccessible regions, and gets only pointers into that stack to
//! write through. An overflow or a buffer overrun therefore faults before it reaches other memory. A signal handler then
//! returns to the caller, as `siglongjmp` does. Destructors of the abandoned frames do not run, so what they own leaks.
//! A timeout never ends the code within a call that may hold a lock of the [`runtime`], but at that call's return.
//! `journal/failing-steps.md` compares this with threads and processes.

#![expect(unsafe_code, reason = "stacks, signals and timers are system interfaces")]

mod runtime;
mod signals;
mod stack;
mod switch;
mod timer;
mod unwind;

use std::any::Any;
use std::cell::Cell;
use std::mem::MaybeUninit;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Once;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst, compiler_fence};
use std::time::Duration;

use stack::Stacks;
use timer::{Sampler, Timer};

use crate::StepError;

/// What a thread shares with its signal handlers. It has no destructor, so a handler can always read it.
struct ThreadState {
    /// The caller's stack pointer during a guarded call, and otherwise 0.
    caller_stack: AtomicUsize,
    /// The signal that ended the call, or 0.
    abort_signal: AtomicI32,
    /// Set if the call faulted in a library of the runtime.
    has_crashed_in_library: AtomicBool,
    sampler: Sampler,
}

thread_local! {
    static THREAD: ThreadState = const {
        ThreadState { caller_stack: AtomicUsize::new(0), abort_signal: AtomicI32::new(0), has_crashed_in_library: AtomicBool::new(false), sampler: Sampler::new() }
    };
    static RESOURCES: (Stacks, Timer) = (
        Stacks::new().expect("cannot map the stack for control steps"),
        Timer::new().expect("cannot create the timer for control steps"),
    );
    static PANIC_LOCATION: Cell<Option<String>> = const { Cell::new(None) };
}

/// Set in a child process, where the previous panic hook could wait for a lock that another thread held at the `fork`.
pub(crate) static ARE_PANICS_SILENT: AtomicBool = AtomicBool::new(false);

/// Installs the process's signal handlers and panic hook, once. Outside a guarded call they defer to the previous ones.
pub(crate) fn install_handlers() {
    static ONCE: Once = Once::new();
    runtime::locate_runtime();
    ONCE.call_once(|| {
        signals::install_signal_handlers();
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            // The default hook writes to stderr and may resolve a backtrace, which takes many periods.
            match THREAD.with(|thread| thread.caller_stack.load(Relaxed) != 0 && thread.sampler.has_timeout()) {
                true => PANIC_LOCATION.set(info.location().map(ToString::to_string)),
                false if ARE_PANICS_SILENT.load(Relaxed) => {}
                false => previous_hook(info),
            }
        }));
    });
}

/// Calls `function`, and fails with [`StepError::Timeout`] each step in it that runs for longer than `timeout`.
///
/// A step is ended after 1 to 1.4 times `timeout`. Time in which the thread is preempted or stopped does not count. A
/// step that is then in a call of the C library or in `print!` is ended when that call returns, because it may hold a
/// lock. If the call has not returned after 3 s, the process aborts.
///
/// The thread gets `SIGURG` from a timer, also once after the call. A step that panics prints nothing, and its
/// [`StepError::Panic`] names the location.
#[inline]
pub fn with_step_timeout<T>(timeout: Duration, function: impl FnOnce() -> T) -> T {
    let previous = THREAD.with(|thread| thread.sampler.replace_interval(timer::get_interval_ns(timeout)));
    let result = function();
    THREAD.with(|thread| thread.sampler.replace_interval(previous));
    result
}

/// Calls `function`. After [`StepError::Crash`] or [`StepError::Timeout`], what it borrows may be partly written.
#[inline]
pub(crate) fn call_guarded(function: &mut dyn FnMut()) -> Result<(), StepError> {
    call_on_step_stack(function).inspect_err(|_| check_allocator())
}

/// A call that has crashed in the C library cannot return, so it may have left the allocator locked, as a double `free`
/// does. Any thread could then block for ever, so this aborts the process unless it can lock every arena.
#[cold]
fn check_allocator() {
    let take_crash_flag = || THREAD.with(|thread| thread.has_crashed_in_library.swap(false, Relaxed));
    // SAFETY: `mallinfo` has no precondition.
    let lock_arenas = || call_on_step_stack(&mut || _ = unsafe { libc::mallinfo() });
    if take_crash_flag() {
        // A timeout is no failure here: it is reported only once `mallinfo` has returned.
        _ = with_step_timeout(Duration::from_millis(200), lock_arenas);
        if take_crash_flag() {
            signals::terminate_process("quorumloop: terminating, because a control step has corrupted the heap\n");
        }
    }
}

#[inline]
fn call_on_step_stack(function: &mut dyn FnMut()) -> Result<(), StepError> {
    struct Call<'a> {
        function: &'a mut dyn FnMut(),
        result: MaybeUninit<std::thread::Result<()>>,
    }

    unsafe extern "C" fn run_call(call: *mut ()) {
        // SAFETY: `call_on_step_stack` passes its `Call`, and does not use it until this function has ended.
        let call = unsafe { &mut *call.cast::<Call>() };
        call.result.write(catch_unwind(AssertUnwindSafe(&mut *call.function)));
        compiler_fence(SeqCst);
        THREAD.with(|thread| thread.caller_stack.store(0, Relaxed));
    }

    THREAD.with(|thread| {
        if thread.caller_stack.load(Relaxed) != 0 {
            // A controller is executing another program, within the guard of its own step.
            return catch_unwind(AssertUnwindSafe(function)).map_err(create_panic_error);
        }
        let stack_top = RESOURCES.with(|(stacks, _)| stacks.get_step_stack_top());
        thread.sampler.start_call();
        let mut call = Call { function, result: MaybeUninit::uninit() };
        // SAFETY: the stack belongs to this thread and is unused, and `run_call` does not unwind.
        unsafe { switch::call_on_stack((&raw mut call).cast(), run_call, stack_top, thread.caller_stack.as_ptr()) };
        match thread.abort_signal.load(Relaxed) {
            // SAFETY: no signal ended the call, so `run_call` has written the result.
            0 => unsafe { call.result.assume_init() }.map_err(create_panic_error),
            signal => {
                thread.abort_signal.store(0, Relaxed);
                Err(signals::create_abort_error(signal))
            }
        }
    })
}

#[cold]
fn create_panic_error(payload: Box<dyn Any + Send>) -> StepError {
    let literal = payload.downcast_ref::<&str>().copied();
    let text = literal.or(payload.downcast_ref::<String>().map(String::as_str)).unwrap_or("no message");
    let message = PANIC_LOCATION.take().map_or_else(|| text.to_owned(), |location| format!("{location}: {text}"));
    StepError::Panic { message }
}
