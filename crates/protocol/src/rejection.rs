//! The error of every method that stores input.

/// Why an authenticated input was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("a size or index does not match the loop's settings")]
    Malformed,
    #[error("the epoch, slot, period or ballot is outside the stored range")]
    OutOfRange,
}
