//! Measures the time that the host takes from a worker which never sleeps, also while it works.

use quorumloop_wire::Time;
use rustix::time::{ClockId, clock_gettime};

pub fn read_thread_cpu_time() -> Time {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// Without a long interval, the CPU time is read this often, so that the interrupts of a long time do not add up to a stall.
const READING_INTERVAL: Time = 20_000_000;

/// A kernel that does not know the hypervisor's stolen time counts it as the thread's, so this errs towards too little.
pub struct StolenTimeMeter {
    /// The monotonic times of the last call and of the last reading, and the thread's CPU time at that reading.
    called_at: Time,
    read_at: Time,
    cpu_time: Time,
    delay_bound: Time,
}

impl StolenTimeMeter {
    pub fn new(now: Time, cpu_time: Time, delay_bound: Time) -> Self {
        Self { called_at: now, read_at: now, cpu_time, delay_bound }
    }

    /// Returns the time for which the thread has not run since the last call if that exceeds the delay bound, or else 0.
    /// `read_cpu_time` is a system call, which a short interval does not need.
    #[inline]
    pub fn measure_stall(&mut self, now: Time, read_cpu_time: impl FnOnce() -> Time) -> Time {
        let interval = now - std::mem::replace(&mut self.called_at, now);
        if interval <= self.delay_bound && now - self.read_at < READING_INTERVAL {
            return 0;
        }
        let previous_cpu_time = std::mem::replace(&mut self.cpu_time, read_cpu_time());
        let stolen_time = now - std::mem::replace(&mut self.read_at, now) - (self.cpu_time - previous_cpu_time);
        Some(stolen_time.min(interval)).filter(|&duration| duration > self.delay_bound).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_work_is_no_stall_and_time_without_the_processor_is() {
        let mut meter = StolenTimeMeter::new(1000, 50, 200);
        let readings = [(6000, 5050), (6500, 5400), (8000, 5500)];
        assert_eq!(readings.map(|(now, cpu_time)| meter.measure_stall(now, || cpu_time)), [0, 0, 1400]);
        assert_eq!(meter.measure_stall(8200, || unreachable!("the interval is short")), 0);
    }

    #[test]
    fn the_cpu_time_of_a_thread_does_not_pass_while_it_is_descheduled() {
        let read_time = || crate::read_system_clock().monotonic;
        let mut meter = StolenTimeMeter::new(read_time(), read_thread_cpu_time(), 200_000);
        std::thread::sleep(std::time::Duration::from_millis(100));
        assert!(meter.measure_stall(read_time(), read_thread_cpu_time) > 50_000_000);
    }
}
