//! The memory that a library's functions write to. An overrun faults before it reaches another loop's data.

use std::cell::RefCell;
use std::ptr::NonNull;

use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};

use crate::STATE_SIZE_MAX;

/// A multiple of any page size.
const BUFFER_SIZE: usize = STATE_SIZE_MAX.next_multiple_of(64 << 10);
const GUARD_SIZE: usize = 1 << 20;
const ALIGNMENT: usize = 64;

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

    /// Copies `bytes` as near to the end as their alignment allows.
    fn store_bytes(&mut self, bytes: &[u8]) -> &mut [u8] {
        // SAFETY: this is the accessible range, which is initialized and belongs to `self`.
        let buffer = unsafe { std::slice::from_raw_parts_mut(self.0.add(GUARD_SIZE).as_ptr(), BUFFER_SIZE) };
        let copy = &mut buffer[BUFFER_SIZE - bytes.len().next_multiple_of(ALIGNMENT)..][..bytes.len()];
        copy.copy_from_slice(bytes);
        copy
    }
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
        let is_accepted = function(state_copy, setpoint_copy);
        setpoints.copy_from_slice(setpoint_copy);
        if is_accepted {
            state.copy_from_slice(state_copy);
        }
        is_accepted
    })
}
