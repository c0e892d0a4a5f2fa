//! Runs requests that allocate much on one lasting thread.
//!
//! Each connection has a new thread, which takes any of the allocator's arenas, and locked memory is never given back. So every
//! arena would in time grow to the largest request. See `journal/telemetry.md`.

use std::io;

/// Returns `function` as one that any thread can call, and that runs on a thread named `name`, one call at a time.
pub fn serialize_calls<Input: Send, Output: Send>(
    name: &'static str,
    function: impl Fn(Input) -> Output + Send + Sync,
) -> io::Result<impl Fn(Input) -> Output + Send + Sync> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).thread_name(move |_| name.into()).build();
    let pool = pool.map_err(io::Error::other)?;
    Ok(move |input| pool.install(|| function(input)))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_calls_of_all_threads_run_on_one() {
        let get_thread_id = super::serialize_calls("test", |()| std::thread::current().id()).unwrap();
        let other_id = std::thread::scope(|scope| scope.spawn(|| get_thread_id(())).join().unwrap());
        assert_eq!(other_id, get_thread_id(()));
    }
}
