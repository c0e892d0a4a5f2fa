//! Finds the calls of a step that may hold a lock of the runtime, which the whole process shares.
//!
//! The runtime is the C and C++ libraries, the dynamic loader, and the functions behind Rust's `print!` and `eprint!`.
//! It holds a lock only between the start of a call and its return, so a step can be ended at that return.

use std::cell::RefCell;
use std::ffi::{CStr, c_int, c_void};
use std::fmt;
use std::hint::black_box;
use std::ops::{ControlFlow, Range};
use std::sync::OnceLock;

use super::switch;
use super::unwind::{Frame, visit_frames};

#[cfg(target_feature = "crt-static")]
compile_error!("the C library must be linked dynamically, so that its code can be told from a controller's");

/// The starts of the libraries' file names.
const LIBRARY_NAMES: [&str; 8] =
    ["ld-linux", "linux-vdso.", "libc.", "libdl.", "libgcc_s.", "libpthread.", "librt.", "libstdc++."];
/// These can block for ever despite signals, and hold no lock of the runtime if the controller itself calls them.
const WAITING_FUNCTION_NAMES: [&CStr; 24] = [
    c"__cxa_guard_acquire",
    c"accept",
    c"cnd_wait",
    c"connect",
    c"flock",
    c"mtx_lock",
    c"pthread_cond_clockwait",
    c"pthread_cond_timedwait",
    c"pthread_cond_wait",
    c"pthread_join",
    c"pthread_mutex_lock",
    c"pthread_rwlock_rdlock",
    c"pthread_rwlock_wrlock",
    c"pthread_spin_lock",
    c"read",
    c"recv",
    c"recvfrom",
    c"recvmsg",
    c"sem_wait",
    c"send",
    c"sendto",
    c"syscall",
    c"waitpid",
    c"write",
];

/// In the order of [`LIBRARY_NAMES`], and then the library that provides `malloc`, which `LD_PRELOAD` can replace.
static LIBRARIES: [OnceLock<Range<usize>>; LIBRARY_NAMES.len() + 1] = [const { OnceLock::new() }; _];
static FUNCTIONS: OnceLock<Functions> = OnceLock::new();

/// Start addresses of functions.
struct Functions {
    printing: Vec<usize>,
    waiting: [usize; WAITING_FUNCTION_NAMES.len()],
}

/// Records the addresses of the runtime. Loading a controller library can add to them.
pub fn locate_runtime() {
    // SAFETY: the callback does not use the pointer.
    unsafe { libc::dl_iterate_phdr(Some(record_library), std::ptr::null_mut()) };
    FUNCTIONS.get_or_init(|| Functions {
        printing: find_printing_functions(),
        // SAFETY: the name ends with a null byte.
        waiting: WAITING_FUNCTION_NAMES.map(|name| unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }.addr()),
    });
}

unsafe extern "C" fn record_library(info: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
    // SAFETY: the loader passes a valid description, with a path and with this many program headers.
    let (info, path, headers) = unsafe {
        let info = &*info;
        (info, CStr::from_ptr(info.dlpi_name), std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()))
    };
    let get_address = |offset| info.dlpi_addr.wrapping_add(offset) as usize;
    let mut segments = headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
    let Some(first) = segments.next() else { return 0 };
    let last = segments.next_back().unwrap_or(first);
    let addresses = get_address(first.p_vaddr)..get_address(last.p_vaddr + last.p_memsz);
    let file_name = path.to_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    // The executable, whose path is empty, contains the Rust controllers.
    let has_allocator = !path.is_empty() && addresses.contains(&(libc::malloc as *const ()).addr());
    let index = LIBRARY_NAMES.iter().position(|name| file_name.starts_with(name.as_bytes()));
    if let Some(index) = index.or(has_allocator.then_some(LIBRARY_NAMES.len())) {
        LIBRARIES[index].get_or_init(|| addresses);
    }
    0
}

/// The standard library is part of the executable and has no public names for the functions that lock `stdout` and
/// `stderr`. They are the ones on the stack while a printed value is formatted.
#[inline(never)]
fn find_printing_functions() -> Vec<usize> {
    /// Prints nothing, and records the functions that run below its own address on the stack.
    struct Probe(RefCell<Vec<usize>>);

    impl fmt::Display for Probe {
        fn fmt(&self, _: &mut fmt::Formatter) -> fmt::Result {
            visit_frames(&mut |frame| {
                if frame.stack_pointer > std::ptr::from_ref(self).addr() {
                    return ControlFlow::Break(());
                }
                self.0.borrow_mut().push(frame.function_address);
                ControlFlow::Continue(())
            });
            Ok(())
        }
    }

    let probe = Probe(RefCell::default());
    print!("{}", black_box(&probe));
    eprint!("{}", black_box(&probe));
    let mut functions = probe.0.take();
    // All formatting passes through this function, which takes no lock.
    functions.retain(|&address| address != (fmt::write as *const ()).addr());
    functions
}

pub fn is_library_address(address: usize) -> bool {
    LIBRARIES.iter().filter_map(OnceLock::get).any(|addresses| addresses.contains(&address))
}

/// Called by a signal handler. Returns false if the interrupted step holds no lock of the runtime. Otherwise it makes
/// the outermost call that may hold one return to [`switch::get_trap_address`].
pub fn redirect_runtime_call() -> bool {
    let mut caller_count = 0;
    let has_unknown_caller = visit_runtime_callers(&mut |_| caller_count += 1);
    let is_in_runtime = has_unknown_caller || caller_count > 0;
    if is_in_runtime && !has_unknown_caller {
        visit_runtime_callers(&mut |caller| {
            caller_count -= 1;
            // Another signal's handler returns through the runtime, but to a frame that has made no call.
            if caller_count == 0 && !caller.is_interrupted {
                // SAFETY: the frame has made a call, and the trap uses no register.
                unsafe { caller.replace_return_address(switch::get_trap_address()) };
            }
        });
    }
    is_in_runtime
}

/// Calls `visit` for each frame of the interrupted step that has called the runtime, other than to wait, from the
/// innermost. Returns true if the unwinder did not reach the caller of the last such call.
fn visit_runtime_callers(visit: &mut dyn FnMut(&Frame)) -> bool {
    let Some(functions) = FUNCTIONS.get() else { return true };
    // The frames before the first interrupted one are those of this signal's handler.
    let mut is_in_step = false;
    // The function of the previous frame, if that belongs to the runtime.
    let mut runtime_callee = None;
    visit_frames(&mut |frame| {
        is_in_step |= frame.is_interrupted;
        if !is_in_step || frame.address == 0 {
            return ControlFlow::Continue(());
        }
        if is_library_address(frame.address) || functions.printing.contains(&frame.function_address) {
            runtime_callee = Some(frame.function_address);
        } else if runtime_callee.take().is_some_and(|callee| !functions.waiting.contains(&callee)) {
            visit(frame);
        }
        ControlFlow::Continue(())
    });
    !is_in_step || runtime_callee.is_some()
}
