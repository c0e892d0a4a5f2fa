//! One thread's stack for controller code, and the stack on which its signal handlers run.

use std::io;
use std::ptr::null_mut;

use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};

/// The size of a Rust thread's stack.
const STEP_STACK_SIZE: usize = 2 << 20;
const SIGNAL_STACK_SIZE: usize = 64 << 10;
/// C code has no stack probes, so a frame with a large array skips over a small region.
const INACCESSIBLE_SIZE: usize = 1 << 20;

/// Readable and writable memory between two inaccessible regions.
struct Stack {
    mapping: *mut libc::c_void,
    size: usize,
}

impl Stack {
    fn new(size: usize, inaccessible_size: usize) -> io::Result<Self> {
        let (size, flags) = (size + 2 * inaccessible_size, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses the address, so no existing memory is replaced.
        let stack = Self { mapping: unsafe { mmap_anonymous(null_mut(), size, ProtFlags::empty(), flags) }?, size };
        let start = stack.mapping.wrapping_byte_add(inaccessible_size);
        // SAFETY: the range is within the new mapping.
        unsafe { mprotect(start, size - 2 * inaccessible_size, MprotectFlags::READ | MprotectFlags::WRITE) }?;
        Ok(stack)
    }
}

impl Drop for Stack {
    fn drop(&mut self) {
        // SAFETY: the range is this mapping, and its thread runs on it no longer.
        _ = unsafe { munmap(self.mapping, self.size) };
    }
}

pub struct Stacks {
    step_stack: Stack,
    _signal_stack: Stack,
}

impl Stacks {
    /// Also makes the calling thread handle signals on the new signal stack.
    pub fn new() -> io::Result<Self> {
        let step_stack = Stack::new(STEP_STACK_SIZE, INACCESSIBLE_SIZE)?;
        let signal_stack = Stack::new(SIGNAL_STACK_SIZE, SIGNAL_STACK_SIZE)?;
        let ss_sp = signal_stack.mapping.wrapping_byte_add(SIGNAL_STACK_SIZE);
        // SAFETY: the memory stays mapped until `drop` has disabled the signal stack.
        if unsafe { libc::sigaltstack(&libc::stack_t { ss_sp, ss_flags: 0, ss_size: SIGNAL_STACK_SIZE }, null_mut()) }
            != 0
        {
            return Err(io::Error::last_os_error());
        }
        Ok(Self { step_stack, _signal_stack: signal_stack })
    }

    #[inline]
    pub fn get_step_stack_top(&self) -> usize {
        self.step_stack.mapping.expose_provenance() + INACCESSIBLE_SIZE + STEP_STACK_SIZE
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        let disabled = libc::stack_t { ss_sp: null_mut(), ss_flags: libc::SS_DISABLE, ss_size: SIGNAL_STACK_SIZE };
        // SAFETY: `disabled` outlives the call.
        unsafe { libc::sigaltstack(&disabled, null_mut()) };
    }
}
