//! Mathematical functions that give the same bits on every processor and operating system.
//!
//! IEEE 754 specifies `+ - * / %`, comparisons, casts, `abs`, `sqrt`, `mul_add`, `clamp` and the rounding methods
//! exactly, and Rust never fuses or reorders them, so a controller can use those directly. The standard library's
//! transcendental methods call the platform's C library, whose results vary, and its `min` and `max` may return either
//! of 0.0 and -0.0. This module replaces both groups; `clippy.toml` in `quorumloop-controller` rejects the originals.

pub use libm::{
    acos, acosh, asin, asinh, atan, atan2, atanh, cbrt, cos, cosh, exp, exp2, expm1, hypot, log as ln, log1p as ln_1p,
    log2, log10, pow, sin, sinh, tan, tanh,
};

/// Returns the smaller argument, or `second` if neither is smaller.
#[inline]
pub fn min<T: PartialOrd>(first: T, second: T) -> T {
    if first < second { first } else { second }
}

/// Returns the larger argument, or `second` if neither is larger.
#[inline]
pub fn max<T: PartialOrd>(first: T, second: T) -> T {
    if first > second { first } else { second }
}

/// Limits `value` to `lower..=upper`. Unlike `f64::clamp` it cannot panic: if the bounds cross it returns `upper`, and
/// it maps a NaN `value` to `lower`.
#[inline]
pub fn clamp<T: PartialOrd>(value: T, lower: T, upper: T) -> T {
    min(max(value, lower), upper)
}

/// Returns a 64-bit hash (XXH3) that is the same on every platform. It detects mistakes, not forgery.
pub fn hash_bytes(bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(bytes)
}
