//! The memory that a library's functions write to. An overrun faults before it reaches another loop's data: at once
//! in a guard region, and after the call in the bytes that the alignment leaves before that.

use std::cell::RefCell;
use std::ptr::NonNull;

use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};

use super::float_control::preserve_float_control;
use crate::STATE_SIZE_MAX;

/// A multiple of any page size.
const BUFFER_SIZE: usize = STATE_SIZE_MAX.next_multiple_of(64 << 10);
const GUARD_SIZE: usize = 1 << 20;
const ALIGNMENT: usize = 64;
/// Fills the bytes on both sides of a copy.
static CANARY: [u8; ALIGNMENT] = [0xa5; ALIGNMENT];

/// Accessible memory between two inaccessible regions.
struct GuardedBuffer(NonNull<u8>);

impl GuardedBuffer {
    fn new() -> Self {
        // SAFETY: the kernel chooses the address, and the range that becomes accessible is within the new mapping.
        let start = unsafe {
            let size = BUFFER_SIZE + 2 * GUARD_SIZE;
            mmap_anonymous(std::ptr::null_mut(), size, ProtFlags::empty(), MapFlags::PRIVATE).and_then(|start| {
                mprotect(start.add(GUARD_SIZE), BUFFER_SIZE, MprotectFlags::READ | MprotectFlags::WRITE).map(|()| start)
            })
        };
        Self(NonNull::new(start.expect("cannot map a buffer for the controller").cast()).expect("it is not at 0"))
    }

    /// Returns `size` bytes as near to the end as their alignment allows, and the bytes before and after them.
    fn split_bytes(&mut self, size: usize) -> (&mut [u8], [&mut [u8]; 2]) {
        // SAFETY: this is the accessible range, which is initialized and belongs to `self`.
        let buffer = unsafe { std::slice::from_raw_parts_mut(self.0.add(GUARD_SIZE).as_ptr(), BUFFER_SIZE) };
        let (before, rest) =
            buffer[BUFFER_SIZE - size.next_multiple_of(ALIGNMENT) - ALIGNMENT..].split_at_mut(ALIGNMENT);
        let (copy, after) = rest.split_at_mut(size);
        (copy, [before, after])
    }

    fn store_bytes(&mut self, bytes: &[u8]) -> &mut [u8] {
        let (copy, canaries) = self.split_bytes(bytes.len());
        canaries.into_iter().for_each(|canary| canary.copy_from_slice(&CANARY[..canary.len()]));
        copy.copy_from_slice(bytes);
        copy
    }

    /// `size` is that of the bytes last stored.
    fn has_intact_canaries(&mut self, size: usize) -> bool {
        self.split_bytes(size).1.iter().all(|canary| CANARY.starts_with(canary))
    }
}

/// Ends a step process as an access to a guard region does.
#[cold]
fn report_overrun() -> ! {
    // SAFETY: the call has no precondition. In a node, Rust's handler returns from a signal that is no stack overflow.
    unsafe { libc::raise(libc::SIGSEGV) };
    panic!("the controller library wrote outside its state_size bytes or its setpoints");
}

impl Drop for GuardedBuffer {
    fn drop(&mut self) {
        // SAFETY: nothing borrows the mapping any more.
        _ = unsafe { munmap(self.0.as_ptr().cast(), BUFFER_SIZE + 2 * GUARD_SIZE) };
    }
}

/// Passes guarded copies of `state` and `setpoints` to `function`, each aligned to 64 bytes. Copies the setpoints back,
/// and the state if `function` returns true.
pub fn call_with_guarded_copies(
    state: &mut [u8],
    setpoints: &mut [u8],
    function: impl FnOnce(&mut [u8], &mut [u8]) -> bool,
) -> bool {
    thread_local!(static BUFFERS: RefCell<[GuardedBuffer; 2]> = [GuardedBuffer::new(), GuardedBuffer::new()].into());
    BUFFERS.with_borrow_mut(|[state_buffer, setpoint_buffer]| {
        let (state_copy, setpoint_copy) = (state_buffer.store_bytes(state), setpoint_buffer.store_bytes(setpoints));
        let is_accepted = preserve_float_control(|| function(state_copy, setpoint_copy));
        setpoints.copy_from_slice(setpoint_copy);
        if is_accepted {
            state.copy_from_slice(state_copy);
        }
        if !state_buffer.has_intact_canaries(state.len()) || !setpoint_buffer.has_intact_canaries(setpoints.len()) {
            report_overrun();
        }
        is_accepted
    })
}
