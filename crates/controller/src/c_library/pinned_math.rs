//! The math functions that a library gets in place of the system's, whose results differ between processors.

use std::ffi::c_int;

/// Functions whose result IEEE 754 or the C standard defines exactly. Each also has a `float` form, with the suffix `f`.
const EXACT_FUNCTIONS: &[&str] = &[
    "ceil",
    "copysign",
    "fabs",
    "fdim",
    "floor",
    "fma",
    "fmod",
    "frexp",
    "ilogb",
    "ldexp",
    "llrint",
    "llround",
    "logb",
    "lrint",
    "lround",
    "modf",
    "nan",
    "nearbyint",
    "nextafter",
    "nexttoward",
    "remainder",
    "rint",
    "round",
    "roundeven",
    "scalbln",
    "scalbn",
    "sqrt",
    "trunc",
    "__fpclassify",
    "__signbit",
    "__issignaling",
];

pub fn is_exact_function(name: &str) -> bool {
    [Some(name), name.strip_suffix('f')].into_iter().flatten().any(|name| EXACT_FUNCTIONS.contains(&name))
}

/// Returns the address of a C function that calls the `libm` function `$name`, if `$requested` is that name.
macro_rules! return_if_named {
    ($requested:ident, $parameters:tt -> $result:ty, $arguments:tt: $($name:ident)*) => {$(
        if $requested == stringify!($name) {
            extern "C" fn call_pinned $parameters -> $result {
                libm::$name $arguments
            }
            return Some(call_pinned as *const ());
        }
    )*};
}

/// Returns the address of the pinned implementation of the C function `name`.
pub fn find_pinned_function(name: &str) -> Option<*const ()> {
    return_if_named!(name, (x: f64) -> f64, (x): acos acosh asin asinh atan atanh cbrt cos cosh erf erfc exp exp10 exp2
        expm1 j0 j1 lgamma log log10 log1p log2 sin sinh tan tanh tgamma y0 y1);
    return_if_named!(name, (x: f32) -> f32, (x): acosf acoshf asinf asinhf atanf atanhf cbrtf cosf coshf erff erfcf expf
        exp10f exp2f expm1f j0f j1f lgammaf logf log10f log1pf log2f sinf sinhf tanf tanhf tgammaf y0f y1f);
    return_if_named!(name, (x: f64, y: f64) -> f64, (x, y): atan2 fmax fmin hypot pow);
    return_if_named!(name, (x: f32, y: f32) -> f32, (x, y): atan2f fmaxf fminf hypotf powf);
    return_if_named!(name, (order: c_int, x: f64) -> f64, (order, x): jn yn);
    return_if_named!(name, (order: c_int, x: f32) -> f32, (order, x): jnf ynf);
    match name {
        "sincos" => Some(write_sine_and_cosine as *const ()),
        "sincosf" => Some(write_float_sine_and_cosine as *const ()),
        "remquo" => Some(compute_remainder_and_quotient as *const ()),
        "remquof" => Some(compute_float_remainder_and_quotient as *const ()),
        _ => None,
    }
}

/// Compilers merge `sin` and `cos` into this call, so it must give the same results as those.
unsafe extern "C" fn write_sine_and_cosine(angle: f64, sine: *mut f64, cosine: *mut f64) {
    // SAFETY: `sincos` requires both pointers to be writable.
    unsafe { (*sine, *cosine) = (libm::sin(angle), libm::cos(angle)) };
}

unsafe extern "C" fn write_float_sine_and_cosine(angle: f32, sine: *mut f32, cosine: *mut f32) {
    // SAFETY: `sincosf` requires both pointers to be writable.
    unsafe { (*sine, *cosine) = (libm::sinf(angle), libm::cosf(angle)) };
}

/// The C standard leaves open how many bits the quotient has.
unsafe extern "C" fn compute_remainder_and_quotient(x: f64, y: f64, quotient: *mut c_int) -> f64 {
    let result = libm::remquo(x, y);
    // SAFETY: `remquo` requires the pointer to be writable.
    unsafe { *quotient = result.1 };
    result.0
}

unsafe extern "C" fn compute_float_remainder_and_quotient(x: f32, y: f32, quotient: *mut c_int) -> f32 {
    // SAFETY: `remquof` requires the pointer to be writable. The remainder is exact in either type.
    unsafe { compute_remainder_and_quotient(x.into(), y.into(), quotient) as f32 }
}
