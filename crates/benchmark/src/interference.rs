//! Imitates a busy host, which takes each core away at random and independently.

use quorumloop_node::{pin_thread, set_fifo_policy};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const STALL_MIN_S: f64 = 0.0005;
const STALL_MAX_S: f64 = 0.004;

/// Preempts all other threads of `core` for the share `stolen_ratio` of the time, until `is_finished`. Whoever sets that
/// must unpark the thread.
pub fn stall_core(core: usize, stolen_ratio: f64, seed: u64, is_finished: &AtomicBool) -> io::Result<()> {
    pin_thread(core)?;
    set_fifo_policy(99)?;
    let mut random = fastrand::Rng::with_seed(seed << 16 | core as u64);
    let mean_gap_s = (STALL_MIN_S + STALL_MAX_S) / 2.0 * (1.0 - stolen_ratio) / stolen_ratio;
    while !is_finished.load(Relaxed) {
        std::thread::park_timeout(Duration::from_secs_f64(-(1.0 - random.f64()).ln() * mean_gap_s));
        let end = Instant::now() + Duration::from_secs_f64(STALL_MIN_S + random.f64() * (STALL_MAX_S - STALL_MIN_S));
        while Instant::now() < end {}
    }
    Ok(())
}
