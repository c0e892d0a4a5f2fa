//! Walks the calling thread's stack with libgcc's unwinder, which Rust's standard library already links.

use std::ffi::{c_int, c_void};
use std::ops::ControlFlow;

use super::switch::RETURN_ADDRESS_REGISTER;

type Visitor<'a> = &'a mut dyn FnMut(&Frame) -> ControlFlow<()>;

const URC_NO_REASON: c_int = 0;
const URC_END_OF_STACK: c_int = 5;

unsafe extern "C" {
    fn _Unwind_Backtrace(visit: unsafe extern "C" fn(*mut c_void, *mut c_void) -> c_int, data: *mut c_void) -> c_int;
    fn _Unwind_GetIPInfo(context: *mut c_void, is_interrupted: *mut c_int) -> usize;
    fn _Unwind_GetRegionStart(context: *mut c_void) -> usize;
    fn _Unwind_GetCFA(context: *mut c_void) -> usize;
    fn _Unwind_SetGR(context: *mut c_void, register: c_int, value: usize);
}

pub struct Frame {
    context: *mut c_void,
    /// The instruction at which the frame continues.
    pub address: usize,
    pub function_address: usize,
    pub stack_pointer: usize,
    /// True if a signal has interrupted the frame, and false if the frame has called a function.
    pub is_interrupted: bool,
}

impl Frame {
    /// Makes the function that this frame has called return to `address`.
    ///
    /// # Safety
    /// `is_interrupted` is false, and the code at `address` does not depend on the registers or the stack.
    pub unsafe fn replace_return_address(&self, address: usize) {
        // SAFETY: the context is valid during the visit. It holds the location of the callee's return address, on the
        // stack or in a signal's context, and this call writes to that location.
        unsafe { _Unwind_SetGR(self.context, RETURN_ADDRESS_REGISTER, address) };
    }
}

/// Calls `visit` for each frame, from the innermost to the first one without unwind information. It does not allocate,
/// and a signal handler may call it once any thread has completed one walk.
pub fn visit_frames(mut visit: Visitor) {
    unsafe extern "C" fn visit_context(context: *mut c_void, visit: *mut c_void) -> c_int {
        let mut is_interrupted = 0;
        // SAFETY: the unwinder passes a valid context, and the pointer that `visit_frames` gave it.
        let flow = unsafe {
            let address = _Unwind_GetIPInfo(context, &mut is_interrupted);
            let (function_address, stack_pointer) = (_Unwind_GetRegionStart(context), _Unwind_GetCFA(context));
            let is_interrupted = is_interrupted != 0;
            (*visit.cast::<Visitor>())(&Frame { context, address, function_address, stack_pointer, is_interrupted })
        };
        if flow.is_continue() { URC_NO_REASON } else { URC_END_OF_STACK }
    }

    // SAFETY: `visit` outlives the call.
    unsafe { _Unwind_Backtrace(visit_context, (&raw mut visit).cast()) };
}
