//! Returns a node's free memory to the kernel.

use quorumloop_node::{release_free_memory, release_thread_heap};
use std::sync::mpsc::channel;
use std::thread::Builder;

/// The connections that a node has open at once during a change, with a margin.
const UNUSED_ARENA_COUNT: usize = 12;

/// A controller outlives the connection that has uploaded it, and its pages then become the end of an arena that no thread has.
/// `malloc_trim` skips those ends. Threads that exist together take different unused arenas, so each can release one.
pub fn trim_memory() {
    let mut threads = Vec::new();
    for _ in 0..UNUSED_ARENA_COUNT {
        let ((release_sender, release), (exit_sender, exit)) = (channel::<()>(), channel::<()>());
        let thread = Builder::new().name("trim".into()).spawn(move || {
            release_thread_heap();
            drop(release_sender);
            _ = exit.recv();
        });
        _ = release.recv();
        threads.extend(thread.map(|thread| (exit_sender, thread)));
    }
    for (exit_sender, thread) in threads {
        drop(exit_sender);
        _ = thread.join();
    }
    release_free_memory();
}
