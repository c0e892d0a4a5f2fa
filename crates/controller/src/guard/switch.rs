//! The processor-specific parts: entering another stack, leaving it from any depth, and reading a signal's context.
//!
//! `call_on_stack` pushes the callee-saved registers, stores the stack pointer in `caller_stack`, and calls
//! `function(argument)` with the stack pointer at `stack_top`. A backtrace ends there. `return_to_caller` takes the
//! stored pointer and makes that same `call_on_stack` return.

use std::arch::naked_asm;

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
compile_error!("guard/switch.rs supports x86_64 and aarch64");

/// # Safety
/// `stack_top` is the 16-byte aligned end of an unused stack, `caller_stack` is writable, and `function` does not unwind.
#[unsafe(naked)]
pub unsafe extern "C" fn call_on_stack(
    argument: *mut (),
    function: unsafe extern "C" fn(*mut ()),
    stack_top: usize,
    caller_stack: *mut usize,
) {
    #[cfg(target_arch = "x86_64")]
    naked_asm!(
        ".cfi_startproc; .cfi_undefined rip",
        "push rbp; push rbx; push r12; push r13; push r14; push r15",
        "mov [rcx], rsp; mov rbx, rsp; mov rsp, rdx",
        "call rsi",
        "mov rdi, rbx; jmp {return_to_caller}",
        ".cfi_endproc",
        return_to_caller = sym return_to_caller,
    );
    #[cfg(target_arch = "aarch64")]
    naked_asm!(
        ".cfi_startproc; .cfi_undefined lr",
        "stp x29, x30, [sp, #-160]!; stp x19, x20, [sp, #16]; stp x21, x22, [sp, #32]; stp x23, x24, [sp, #48]",
        "stp x25, x26, [sp, #64]; stp x27, x28, [sp, #80]",
        "stp d8, d9, [sp, #96]; stp d10, d11, [sp, #112]; stp d12, d13, [sp, #128]; stp d14, d15, [sp, #144]",
        "mov x19, sp; str x19, [x3]; mov sp, x2",
        "blr x1",
        "mov x0, x19; b {return_to_caller}",
        ".cfi_endproc",
        return_to_caller = sym return_to_caller,
    );
}

/// # Safety
/// `caller_stack` was stored by a [`call_on_stack`] of this thread that has not returned.
#[unsafe(naked)]
pub unsafe extern "C" fn return_to_caller(caller_stack: usize) -> ! {
    #[cfg(target_arch = "x86_64")]
    naked_asm!("mov rsp, rdi", "pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp", "ret");
    #[cfg(target_arch = "aarch64")]
    naked_asm!(
        "mov sp, x0",
        "ldp d8, d9, [sp, #96]; ldp d10, d11, [sp, #112]; ldp d12, d13, [sp, #128]; ldp d14, d15, [sp, #144]",
        "ldp x25, x26, [sp, #64]; ldp x27, x28, [sp, #80]",
        "ldp x19, x20, [sp, #16]; ldp x21, x22, [sp, #32]; ldp x23, x24, [sp, #48]; ldp x29, x30, [sp], #160",
        "ret",
    );
}

/// Returns the address of the instruction that a signal interrupted.
pub fn get_program_counter(context: &libc::ucontext_t) -> usize {
    #[cfg(target_arch = "x86_64")]
    return context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize;
    #[cfg(target_arch = "aarch64")]
    return context.uc_mcontext.pc as usize;
}

/// The DWARF number of the register, or of the column, that holds a return address.
pub const RETURN_ADDRESS_REGISTER: libc::c_int = if cfg!(target_arch = "x86_64") { 16 } else { 30 };

/// Returns the address of an invalid instruction that can replace a return address. A backtrace ends there.
pub fn get_trap_address() -> usize {
    /// An unwinder looks up the byte before a return address, so 4 bytes precede the trap.
    #[unsafe(naked)]
    unsafe extern "C" fn execute_trap() {
        #[cfg(target_arch = "x86_64")]
        naked_asm!(".cfi_startproc; .cfi_undefined rip", "nop; nop; nop; nop; ud2", ".cfi_endproc");
        #[cfg(target_arch = "aarch64")]
        naked_asm!(".cfi_startproc; .cfi_undefined lr", "nop; udf #0", ".cfi_endproc");
    }

    (execute_trap as *const ()).expose_provenance() + 4
}
