//! The threads that serve a node beside its workers, and their failures.
//!
//! A panic in one does not end the process: the loops need none of them, and several read a faulty peer's data, which could then end
//! all replicas at once. The node raises an alarm instead.

use std::io;
use std::sync::OnceLock;
use std::thread::{Builder, JoinHandle};

static FAILED_THREAD_NAME: OnceLock<String> = OnceLock::new();

/// Notes a panic that unwinds its thread.
struct PanicGuard;

impl Drop for PanicGuard {
    fn drop(&mut self) {
        if std::thread::panicking() {
            _ = FAILED_THREAD_NAME.set(std::thread::current().name().unwrap_or_default().into());
        }
    }
}

pub fn spawn_service_thread<T: Send + 'static>(
    name: &str,
    run: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    Builder::new().name(name.into()).spawn(|| {
        let _guard = PanicGuard;
        run()
    })
}

/// Returns the name of the first thread of [`spawn_service_thread`] that has panicked.
pub fn find_failed_thread() -> Option<&'static str> {
    FAILED_THREAD_NAME.get().map(String::as_str)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_panic_that_ends_its_thread_is_a_failure() {
        spawn_service_thread("catching", || std::panic::catch_unwind(|| panic!()).is_err()).unwrap().join().unwrap();
        assert_eq!(find_failed_thread(), None);
        spawn_service_thread("observer", || panic!()).unwrap().join().unwrap_err();
        assert_eq!(find_failed_thread(), Some("observer"));
    }
}
