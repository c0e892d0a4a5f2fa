//! Measures when a core of the host runs no thread, as while a hypervisor has descheduled it. The measurement is
//! independent of the nodes, so a node that blocks itself causes no host stall.

use quorumloop_node::{pin_thread, read_system_clock, set_fifo_policy};
use rustix::thread::{CpuSet, sched_getaffinity};
use std::ops::Range;
use std::sync::{Mutex, Once};
use std::time::Duration;

const SLEEP_DURATION_NS: i64 = 2_000_000;
/// The delay bound of the tests that assert deadlines.
const STALL_DURATION_MIN_NS: i64 = 5_000_000;
/// Above the nodes' priority. Without the privilege for it, a wait for a busy core also counts as a stall.
const MONITOR_PRIORITY: i32 = 98;

static STALLS: Mutex<Vec<Range<i64>>> = Mutex::new(Vec::new());

pub fn list_allowed_cores() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

fn monitor_core(core: usize) {
    _ = set_fifo_policy(MONITOR_PRIORITY);
    pin_thread(core).unwrap();
    let mut previous_time = read_system_clock().monotonic;
    loop {
        std::thread::sleep(Duration::from_nanos(SLEEP_DURATION_NS as u64));
        let time = read_system_clock().monotonic;
        if time - previous_time > SLEEP_DURATION_NS + STALL_DURATION_MIN_NS {
            STALLS.lock().unwrap().push(previous_time..time);
        }
        previous_time = time;
    }
}

/// The first call starts one thread per core, which runs until the process exits.
pub fn start_monitor() {
    static START: Once = Once::new();
    START.call_once(|| {
        list_allowed_cores().into_iter().for_each(|core| _ = std::thread::spawn(move || monitor_core(core)))
    });
}

/// Returns the stalls of all cores so far, in milliseconds since the monotonic time `origin`.
pub fn list_stalls_ms(origin: i64) -> Vec<Range<i64>> {
    let convert_time = |time: i64| (time - origin).div_euclid(1_000_000);
    STALLS.lock().unwrap().iter().map(|stall| convert_time(stall.start)..convert_time(stall.end) + 1).collect()
}
