//! Prototype of one sans-I/O state machine per shard. `journal/shard-core.md` has its figures and its omissions.
//!
//! A loop's slot is named by the period of its previous slot. Loops are stored in blocks of 64, so a set of loops is one
//! word. Replica indexes are relative: 0 is this replica. Rule letters refer to `docs/protocol.md`.

mod block;
mod checkpoints;
mod execution;
mod frames;
pub mod harness;
mod mask;
mod message;
mod recovery;
mod rules;
mod settings;
mod shard;
mod slots;
mod status;
mod tally;
mod value;

pub use settings::Switches;
