//! The allocation functions that a library gets. They record a failure, which a step can erase from `errno`.

use std::ffi::{c_int, c_void};

use crate::isolation::record_failed_allocation;

/// Returns the address of a C function that calls the C library's `$name`, if `$requested` is that name.
macro_rules! return_if_named {
    ($requested:ident, $name:ident($($parameter:ident: $type:ty),*) -> $result:ty, $has_failed:expr) => {
        if $requested == stringify!($name) {
            unsafe extern "C" fn call_checked($($parameter: $type),*) -> $result {
                // SAFETY: the caller meets the requirements of the function that this one replaces.
                let result = unsafe { libc::$name($($parameter),*) };
                let has_failed: fn($result) -> bool = $has_failed;
                if has_failed(result) {
                    record_failed_allocation();
                }
                result
            }
            return Some(call_checked as *const ());
        }
    };
}

fn is_out_of_memory(address: *mut c_void) -> bool {
    address.is_null() && std::io::Error::last_os_error().raw_os_error() == Some(libc::ENOMEM)
}

/// Returns the address of the function that replaces the C function `name`.
pub fn find_allocation_function(name: &str) -> Option<*const ()> {
    return_if_named!(name, malloc(size: usize) -> *mut c_void, is_out_of_memory);
    return_if_named!(name, calloc(count: usize, size: usize) -> *mut c_void, is_out_of_memory);
    return_if_named!(name, realloc(address: *mut c_void, size: usize) -> *mut c_void, is_out_of_memory);
    return_if_named!(name, aligned_alloc(alignment: usize, size: usize) -> *mut c_void, is_out_of_memory);
    return_if_named!(name, posix_memalign(address: *mut *mut c_void, alignment: usize, size: usize) -> c_int,
        |error| error == libc::ENOMEM);
    None
}
