//! Confines a change of thread attributes to one function.

/// For a function that changes its thread's priority or namespace.
pub fn run_on_thread<T: Send>(run: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(run).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
}
