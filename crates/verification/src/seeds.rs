//! Distributes seeds over threads.

use std::ops::{ControlFlow, Range};
use std::sync::Mutex;

/// Calls `run_seed` for `seeds` in parallel, and `add_result` for one result at a time. Starts no further seed once
/// `add_result` breaks.
pub fn run_seeds<T>(
    seeds: Range<u64>,
    thread_count: usize,
    run_seed: impl Fn(u64) -> T + Sync,
    add_result: impl FnMut(u64, T) -> ControlFlow<()> + Send,
) {
    let shared = Mutex::new((seeds, add_result));
    let lock_shared = || shared.lock().expect("no thread panics with the lock");
    let take_seed = || lock_shared().0.next();
    let run_remaining_seeds = || {
        while let Some(seed) = take_seed() {
            let result = run_seed(seed);
            let (seeds, add_result) = &mut *lock_shared();
            if add_result(seed, result).is_break() {
                seeds.start = seeds.end;
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_remaining_seeds)));
}
