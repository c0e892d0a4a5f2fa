//! Checks the production state machines of `quorumloop-protocol`. `docs/verification.md` is the manual.

mod proposal;
mod random;
pub mod swarm;
mod violation;

pub use violation::Violation;
