//! Interprets arbitrary bytes as untrusted input. The property tests and the targets in `fuzz/` share this.

mod files;
mod replica;
mod wire;

pub use files::exercise_file_decoders;
pub use replica::ReplicaFuzzer;
pub use wire::exercise_wire_decoders;
