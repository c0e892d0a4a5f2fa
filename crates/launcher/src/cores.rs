//! The cores of the calling thread, and whether they are free.

use quorumloop_node::set_idle_policy;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

/// Several scheduler ticks.
const IDLE_PROBE_DURATION: Duration = Duration::from_millis(20);

pub fn list_cores(cores: &CpuSet) -> Vec<usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect()
}

/// The cores of the calling thread.
pub fn list_allowed_cores() -> io::Result<Vec<usize>> {
    Ok(list_cores(&sched_getaffinity(None)?))
}

/// Moves the calling thread, and so all that it starts, to `cores`.
pub fn restrict_thread(cores: &[usize]) -> io::Result<()> {
    Ok(sched_setaffinity(None, &create_core_set(cores))?)
}

fn create_core_set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

/// Moves all threads of the process `process_id` to `cores`.
pub fn move_process(process_id: u32, cores: &[usize]) -> io::Result<()> {
    let cores = create_core_set(cores);
    for entry in std::fs::read_dir(format!("/proc/{process_id}/task"))? {
        let thread_id = entry?.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?));
        // This fails only if the thread has just ended.
        _ = thread_id.map(|thread_id| sched_setaffinity(Some(thread_id), &cores));
    }
    Ok(())
}

/// The lock is an abstract socket, which the kernel releases however the process ends.
pub fn lock_cores(cores: &CpuSet) -> Option<UnixDatagram> {
    let address = SocketAddr::from_abstract_name(format!("quorumloop-cores-{}", list_cores(cores).last()?)).ok()?;
    UnixDatagram::bind_addr(&address).ok()
}

/// True if a thread of the lowest priority gets over half of a core.
fn has_idle_core() -> bool {
    let (sender, receiver) = std::sync::mpsc::channel();
    // On busy cores the thread can take seconds to end, so it is not joined.
    std::thread::spawn(move || {
        set_idle_policy().ok()?;
        let started_at = Instant::now();
        while started_at.elapsed() < IDLE_PROBE_DURATION {}
        sender.send(Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).ok()?).ok()
    });
    receiver.recv_timeout(2 * IDLE_PROBE_DURATION).is_ok_and(|cpu_time| cpu_time > IDLE_PROBE_DURATION / 2)
}

/// False while another run has reserved these cores, or other programs occupy all of them.
pub fn are_cores_free() -> bool {
    sched_getaffinity(None).is_ok_and(|cores| lock_cores(&cores).is_some()) && (0..3).any(|_| has_idle_core())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_moves_to_a_core_and_back() {
        let cores = list_allowed_cores().unwrap();
        let mut child = std::process::Command::new("cat").stdin(std::process::Stdio::piped()).spawn().unwrap();
        for expected in [&cores[..1], &cores[cores.len() - 1..], &cores] {
            move_process(child.id(), expected).unwrap();
            assert_eq!(list_cores(&sched_getaffinity(Some(Pid::from_child(&child))).unwrap()), expected);
        }
        // That closes its input.
        child.wait().unwrap();
    }
}
