//! What a replica's period takes besides the control steps, on this processor. Times are in nanoseconds.

use quorumloop_wire::{Keyring, SecretKey, Time};
use std::time::Instant;

/// Agreement, signatures and datagrams of one loop and period on one node.
pub const LOOP_OVERHEAD: Time = 3_000;
/// The signature and the 14 datagrams of one shard and period on a replica.
pub const SHARD_OVERHEAD: Time = 30_000;
/// The longest time of one signature on the processor to which both overheads apply.
const REFERENCE_SIGNING_TIME: Time = 12_000;

/// Returns `overhead` on a processor that takes `signing_time` for a signature.
pub fn scale_overhead(overhead: Time, signing_time: Time) -> Time {
    overhead * signing_time.max(REFERENCE_SIGNING_TIME) / REFERENCE_SIGNING_TIME
}

/// Returns the median time of `signature_count` signatures, which stands for the processor's speed.
pub fn measure_signing(signature_count: u32) -> Time {
    let keyring = Keyring::new([0; _], 0, &SecretKey([0; _]), []).expect("it has no peer's key to refuse");
    let measure_signature = |index: u32| {
        let started_at = Instant::now();
        std::hint::black_box(keyring.sign_bytes(&index.to_le_bytes()));
        started_at.elapsed().as_nanos() as Time
    };
    let mut times = Vec::from_iter((0..signature_count).map(measure_signature));
    times.sort_unstable();
    times[times.len() / 2]
}
