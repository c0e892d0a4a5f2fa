//! Turns a controller's panic into a [`StepError`].

use std::any::Any;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use crate::StepError;

thread_local! {
    static IS_SILENT: Cell<bool> = const { Cell::new(false) };
    static LOCATION: Cell<Option<String>> = const { Cell::new(None) };
}

/// Puts a hook before the process's current one, to which it defers outside [`silence_panics`].
pub(crate) fn wrap_panic_hook() {
    static LOCK: Mutex<()> = Mutex::new(());
    let _guard = LOCK.lock();
    let previous_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| match IS_SILENT.get() {
        true => LOCATION.set(info.location().map(ToString::to_string)),
        false => previous_hook(info),
    }));
}

/// Calls `function`. A panic in it prints nothing, and [`catch_panic`] names its location instead. The default hook
/// writes to stderr and may resolve a backtrace, which takes many periods.
#[inline]
pub(crate) fn silence_panics<T>(function: impl FnOnce() -> T) -> T {
    let was_silent = IS_SILENT.replace(true);
    let result = function();
    IS_SILENT.set(was_silent);
    result
}

#[inline]
pub(crate) fn catch_panic<T>(function: impl FnOnce() -> T) -> Result<T, StepError> {
    catch_unwind(AssertUnwindSafe(function)).map_err(create_panic_error)
}

#[cold]
fn create_panic_error(payload: Box<dyn Any + Send>) -> StepError {
    // A module's function reports its failure in this way.
    let payload = match payload.downcast() {
        Ok(error) => return *error,
        Err(payload) => payload,
    };
    let literal = payload.downcast_ref::<&str>().copied();
    let text = literal.or(payload.downcast_ref::<String>().map(String::as_str)).unwrap_or("no message");
    let message = LOCATION.take().map_or_else(|| text.to_owned(), |location| format!("{location}: {text}"));
    StepError::Panic { message }
}
