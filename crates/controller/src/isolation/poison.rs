//! Tells a panic that leaves its process usable from one that may have poisoned a lock.
//!
//! A lock is poisoned while the panic unwinds, after the panic hook has run. So the hook hashes the static variables and the
//! controller's fields, and a second panic hashes them again in the same state of the panic runtime. That misses a lock behind a
//! pointer, whose poisoning the callers infer from a later panic at another location.

use std::cell::Cell;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::panic::Location;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::control_law::ControlLaw;
use crate::math;
use crate::panics::catch_panic;

/// Hashing more memory twice would take about as long as replacing the process.
const HASHED_SIZE_MAX: usize = 2 << 20;

unsafe extern "C" {
    /// The bounds of the executable's `.data` and `.bss`.
    static __data_start: u8;
    static _end: u8;
}

#[derive(Clone, Copy)]
enum Panics {
    None,
    One { location_hash: u64, memory_hash: u64 },
    Several,
}

thread_local! {
    /// The address and the size of each hashed range, on a thread that observes its panics.
    static RANGES: Cell<Option<[(usize, usize); 2]>> = const { Cell::new(None) };
    static PANICS: Cell<Panics> = const { Cell::new(Panics::None) };
}

static HAS_UNOBSERVED_PANIC: AtomicBool = AtomicBool::new(false);

/// Forgets earlier panics. Call it only in a forked process, which never drops `law`.
pub fn observe_panics(law: &ControlLaw) {
    let (start, end) = ((&raw const __data_start).expose_provenance(), (&raw const _end).expose_provenance());
    let fields = (std::ptr::from_ref(&*law.controller).expose_provenance(), size_of_val(&*law.controller));
    let ranges = [(start, end.wrapping_sub(start)), fields];
    RANGES.set(ranges.iter().all(|&(_, size)| size <= HASHED_SIZE_MAX).then_some(ranges));
    PANICS.set(Panics::None);
    HAS_UNOBSERVED_PANIC.store(false, Relaxed);
}

/// Called by the panic hook, on any thread.
pub fn record_panic(location: Option<&Location>) {
    let Some(ranges) = RANGES.get() else { return HAS_UNOBSERVED_PANIC.store(true, Relaxed) };
    let Panics::None = PANICS.get() else { return PANICS.set(Panics::Several) };
    let hash_range = |(address, size)| {
        // SAFETY: the ranges stay mapped. A write by a thread that a step has left running only changes the hash.
        math::hash_bytes(unsafe { std::slice::from_raw_parts(std::ptr::with_exposed_provenance(address), size) })
    };
    let mut hasher = DefaultHasher::new();
    location.hash(&mut hasher);
    let memory_hash = ranges.map(hash_range).into_iter().fold(0, u64::wrapping_add);
    PANICS.set(Panics::One { location_hash: hasher.finish(), memory_hash });
}

/// Call after a caught panic. Returns a hash of its location, or `None` if it may have poisoned a static variable or a field.
#[cold]
pub fn take_harmless_panic() -> Option<u64> {
    let Panics::One { location_hash, memory_hash: first_hash } = PANICS.replace(Panics::None) else { return None };
    _ = catch_panic(|| panic!("this panic only calls the hook"));
    let Panics::One { memory_hash, .. } = PANICS.replace(Panics::None) else { return None };
    (memory_hash == first_hash && !HAS_UNOBSERVED_PANIC.load(Relaxed)).then_some(location_hash)
}
