//! The memory that a library's functions write to. An overrun faults before it reaches another loop's data: at once
//! in a guard region, and after the call in the bytes that the alignment leaves before that.

use std::cell::RefCell;
use std::io;

use super::float_control::preserve_float_control;
use crate::STATE_SIZE_MAX;
use crate::isolation::{GuardedRegion, select_guard_size};

/// A multiple of any page size.
const BUFFER_SIZE: usize = STATE_SIZE_MAX.next_multiple_of(64 << 10);
const GUARD_SIZE: usize = 1 << 20;
const ALIGNMENT: usize = 64;
/// Fills the bytes on both sides of a copy.
static CANARY: [u8; ALIGNMENT] = [0xa5; ALIGNMENT];

struct GuardedBuffer(GuardedRegion);

thread_local! {
    /// For the state and for the setpoints.
    static BUFFERS: RefCell<Option<[GuardedBuffer; 2]>> = const { RefCell::new(None) };
}

fn create_buffers(guard_size: usize) -> io::Result<[GuardedBuffer; 2]> {
    let create_buffer = || GuardedRegion::new(BUFFER_SIZE, guard_size).map(GuardedBuffer);
    Ok([create_buffer()?, create_buffer()?])
}

/// Gives the calling thread's buffers the guards of [`select_guard_size`]. The address space would not
/// suffice for every thread of a simulation.
pub fn widen_guards() {
    BUFFERS.set(create_buffers(select_guard_size(GUARD_SIZE)).ok());
}

impl GuardedBuffer {
    /// Returns `size` bytes as near to the end as their alignment allows, and the bytes before and after them.
    fn split_bytes(&mut self, size: usize) -> (&mut [u8], [&mut [u8]; 2]) {
        // SAFETY: this is the accessible range, which is initialized and belongs to `self`.
        let buffer = unsafe { std::slice::from_raw_parts_mut(self.0.start.as_ptr(), BUFFER_SIZE) };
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

/// Passes guarded copies of `state` and `setpoints` to `function`, each aligned to 64 bytes. Copies the setpoints back,
/// and the state if `function` returns true.
pub fn call_with_guarded_copies(
    state: &mut [u8],
    setpoints: &mut [u8],
    function: impl FnOnce(&mut [u8], &mut [u8]) -> bool,
) -> bool {
    BUFFERS.with_borrow_mut(|buffers| {
        let [state_buffer, setpoint_buffer] =
            buffers.get_or_insert_with(|| create_buffers(GUARD_SIZE).expect("cannot map a buffer for the controller"));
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
