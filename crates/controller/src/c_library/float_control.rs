//! Keeps a library's change of the rounding mode, or of the handling of subnormal numbers, within the call that made it.

use std::arch::asm;

/// The lower bits of `MXCSR` are exception flags, which any operation can set.
#[cfg(target_arch = "x86_64")]
fn read_control_bits() -> u64 {
    let mut register = 0_u32;
    // SAFETY: the instruction writes only `register`.
    unsafe { asm!("stmxcsr [{}]", in(reg) &mut register, options(nostack, preserves_flags)) };
    (register & !0x3f).into()
}

#[cfg(target_arch = "aarch64")]
fn read_control_bits() -> u64 {
    let bits;
    // SAFETY: the instruction writes only `bits`.
    unsafe { asm!("mrs {}, fpcr", out(reg) bits, options(nostack, preserves_flags)) };
    bits
}

#[inline]
pub fn preserve_float_control<T>(function: impl FnOnce() -> T) -> T {
    let bits = read_control_bits();
    let result = function();
    if read_control_bits() != bits {
        // SAFETY: this restores the mode in which the caller ran.
        unsafe {
            #[cfg(target_arch = "x86_64")]
            asm!("ldmxcsr [{}]", in(reg) &(bits as u32), options(nostack));
            #[cfg(target_arch = "aarch64")]
            asm!("msr fpcr, {}", in(reg) bits, options(nostack));
        }
    }
    result
}
