//! Start-up work on several threads. Touching a node's memory is most of the time that it takes to rejoin.

use std::panic::resume_unwind;
use std::thread::Builder;

/// Returns the result of `create` for each of `items`, in order. The caller's thread is one of `thread_count`.
pub fn map_in_parallel<Item: Sync, Output: Send>(
    items: &[Item],
    thread_count: usize,
    create: impl Fn(&Item) -> Output + Sync,
) -> Vec<Output> {
    let map_chunk = |chunk: &[Item]| Vec::from_iter(chunk.iter().map(&create));
    let mut chunks = items.chunks(items.len().div_ceil(thread_count).max(1));
    let first_chunk = chunks.next().unwrap_or_default();
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            chunks.map(|chunk| (chunk, Builder::new().spawn_scoped(scope, move || map_chunk(chunk)))).collect();
        let mut outputs = map_chunk(first_chunk);
        for (chunk, thread) in threads {
            outputs.extend(match thread {
                Ok(thread) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
                // The node then reports the same error when it starts its workers.
                Err(_) => map_chunk(chunk),
            });
        }
        outputs
    })
}
