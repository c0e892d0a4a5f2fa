//! Checks the production state machines of `quorumloop-protocol`. `README.md` is the manual.

pub mod campaign;
pub mod exhaustive;
pub mod fuzzing;
mod proposal;
mod random;
mod seeds;
pub mod swarm;
mod violation;

pub use violation::Violation;
