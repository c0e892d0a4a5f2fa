//! The caller's side of one step process.

use std::io;
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::{RecvFlags, SendFlags, recv, send};
use rustix::process::{
    Pid, PidfdFlags, Signal, getpriority_process, pidfd_open, pidfd_send_signal, setpriority_process,
};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::child::{BLOCKED, EXHAUSTED, FINISHED, INTERRUPTED, PAUSED, RETIRED};
use super::exchange::{Exchange, read_results, write_arguments};
use super::function::Function;
use super::sockets::create_socket_pair;
use super::system::{FAULT_SIGNALS, set_idle_priority};
use super::zygote::{ProcessFactory, count_threads};
use crate::{Step, StepError};

pub const EXHAUSTION_ERROR: StepError = StepError::Crash { signal: "exhausted memory, threads or file descriptors" };

/// A process that has been requested, and may not exist yet.
pub struct Spare {
    socket: OwnedFd,
    file: OwnedFd,
}

/// Dropping it kills the process.
pub struct Process {
    socket: OwnedFd,
    pid: Pid,
    pidfd: Arc<OwnedFd>,
    exchange: Exchange,
    /// The thread whose cores and priority the process has.
    caller: Option<libc::pthread_t>,
    /// The steps of the batch that the process must execute. Nothing raises it, since the process may have ended the batch.
    step_count: usize,
    /// The process has not answered the last request.
    pub is_running: bool,
    /// Its last answer was [`BLOCKED`].
    pub is_blocked: bool,
    /// Its last answer was [`INTERRUPTED`].
    pub is_interrupted: bool,
    /// It must get no further batch.
    pub is_retired: bool,
}

/// The process whose time slice another thread may end. No thread waits for the lock, because its holder may have stalled. An
/// interrupt can therefore be lost, or reach a later batch.
#[derive(Default)]
pub struct InterruptTarget(Mutex<Option<Arc<OwnedFd>>>);

impl InterruptTarget {
    pub fn set_process(&self, process: Option<&Process>) {
        _ = self.0.try_lock().map(|mut pidfd| *pidfd = process.map(|process| process.pidfd.clone()));
    }

    pub fn interrupt_process(&self) {
        let pidfd = self.0.try_lock().ok().and_then(|mut pidfd| pidfd.take());
        // If the process has ended, its caller's wait reports that.
        pidfd.inspect(|pidfd| _ = pidfd_send_signal(pidfd, Signal::ALARM));
    }
}

fn wait_for_message(socket: &OwnedFd, timeout: i64) -> bool {
    let timeout = Timespec { tv_sec: timeout / 1_000_000_000, tv_nsec: timeout % 1_000_000_000 };
    retry_on_intr(|| poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&timeout))) != Ok(0)
}

impl Spare {
    /// Unless it `may_wait`, it fails if the zygote must be replaced first.
    pub fn request_from(factory: &ProcessFactory, may_wait: bool) -> io::Result<Self> {
        let ((socket, child_socket), file) = (create_socket_pair()?, Exchange::create_file()?);
        let request_process =
            if may_wait { ProcessFactory::request_process } else { ProcessFactory::request_process_at_once };
        request_process(factory, child_socket.as_fd(), file.as_fd())?;
        Ok(Self { socket, file })
    }

    /// Returns true once the process has started, or has failed to.
    pub fn wait_for_start(&self, timeout: i64) -> bool {
        wait_for_message(&self.socket, timeout)
    }

    /// Fails unless the process has started.
    pub fn into_process(self) -> io::Result<Process> {
        let (Self { socket, file }, mut pid) = (self, [0; 4]);
        recv(&socket, &mut pid, RecvFlags::DONTWAIT)?;
        let pid = Pid::from_raw(i32::from_ne_bytes(pid)).ok_or_else(|| io::Error::other("the zygote cannot fork"))?;
        let pidfd = pidfd_open(pid, PidfdFlags::empty())?;
        // The id of a process that has ended may be another's by now. Its socket would be closed.
        if wait_for_message(&socket, 0) {
            return Err(io::Error::other("the step process has ended"));
        }
        Ok(Process {
            socket,
            pid,
            pidfd: Arc::new(pidfd),
            exchange: Exchange::map_file(file.as_fd())?,
            caller: None,
            step_count: 0,
            is_running: false,
            is_blocked: false,
            is_interrupted: false,
            is_retired: false,
        })
    }
}

impl Process {
    /// Stores as many of `steps` as fit.
    pub fn write_batch(&mut self, function: Function, steps: &[Step]) {
        self.copy_scheduling();
        // SAFETY: the process waits for a request.
        self.step_count = write_arguments(unsafe { self.exchange.get_slots() }, steps);
        let control = self.exchange.get_control();
        control.function.store(function as u8, Relaxed);
        control.step_count.store(self.step_count, Relaxed);
        control.step_index.store(0, Relaxed);
    }

    pub fn get_step_count(&self) -> usize {
        self.step_count
    }

    /// Starts or continues the batch. Returns `None` if the process has paused, which it does after a time within
    /// `pause_delays`, or has not answered within `timeout`. A panic makes its step the last of the batch.
    pub fn run_batch(&mut self, pause_delays: RangeInclusive<i64>, timeout: i64) -> Option<Result<(), StepError>> {
        if !std::mem::replace(&mut self.is_running, true) {
            let control = self.exchange.get_control();
            control.pause_delay_min.store(*pause_delays.start(), Relaxed);
            control.pause_delay_max.store(*pause_delays.end(), Relaxed);
            // If the process has ended, the wait reports that.
            _ = send(&self.socket, &[0], SendFlags::NOSIGNAL | SendFlags::DONTWAIT);
        }
        (self.is_blocked, self.is_interrupted) = (false, false);
        let mut answer = [u8::MAX];
        wait_for_message(&self.socket, timeout).then(|| _ = recv(&self.socket, &mut answer, RecvFlags::DONTWAIT))?;
        self.is_running = false;
        let cause = FAULT_SIGNALS.iter().find(|(signal, _)| *signal == answer[0].into()).map(|(_, cause)| *cause);
        (self.is_retired, self.is_blocked) = (answer == [RETIRED], answer == [BLOCKED]);
        self.is_interrupted = answer == [INTERRUPTED];
        if self.is_retired {
            self.truncate_batch(self.get_step_index().saturating_sub(1));
        }
        match answer {
            [FINISHED | RETIRED] if self.get_step_index() >= self.step_count => Some(Ok(())),
            [EXHAUSTED] => Some(Err(EXHAUSTION_ERROR)),
            [PAUSED | BLOCKED | INTERRUPTED] => None,
            _ => Some(Err(StepError::Crash { signal: cause.unwrap_or("a call of exit, or SIGKILL") })),
        }
    }

    /// Copies the results of `steps`, whose first slot is at `offset`. The batch must have finished.
    pub fn read_results(&mut self, offset: usize, steps: &mut [Step]) {
        // SAFETY: the process has answered, and waits for the next batch.
        read_results(&unsafe { self.exchange.get_slots() }[offset..], steps);
    }

    /// Returns the index in the batch of the step that is running. A misbehaving step can make it any number.
    pub fn get_step_index(&self) -> usize {
        self.exchange.get_control().step_index.load(Relaxed)
    }

    /// Makes the step at `step_index` the last of the batch, unless an earlier one already is. Returns the index of the last.
    /// The process still finishes a later step that it has started.
    pub fn truncate_batch(&mut self, step_index: usize) -> usize {
        self.step_count = step_index.min(self.step_count - 1) + 1;
        self.exchange.get_control().step_count.store(self.step_count, Relaxed);
        self.step_count - 1
    }

    /// Unlike a pause, this also holds the threads of a step, and a step that blocks signals.
    pub fn stop_running(&self) {
        _ = pidfd_send_signal(&self.pidfd, Signal::STOP);
    }

    pub fn continue_running(&self) {
        _ = pidfd_send_signal(&self.pidfd, Signal::CONT);
    }

    /// Returns 0 if the process has ended.
    pub fn read_processor_time(&self) -> i64 {
        let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: both pointers are valid during the calls.
        unsafe {
            if libc::clock_getcpuclockid(self.pid.as_raw_pid(), &mut clock) == 0 {
                libc::clock_gettime(clock, &mut time);
            }
        }
        time.tv_sec * 1_000_000_000 + time.tv_nsec
    }

    pub fn has_further_threads(&self) -> bool {
        count_threads(self.pid) > 1
    }

    /// Gives the process the calling thread's cores, policy and nice value. A real-time priority is one lower, so that the thread
    /// preempts it. A failure costs only time.
    pub fn copy_scheduling(&mut self) {
        // SAFETY: the call has no precondition.
        let caller = Some(unsafe { libc::pthread_self() });
        // The id of a process that has ended may be another's.
        if std::mem::replace(&mut self.caller, caller) == caller || wait_for_message(&self.socket, 0) {
            return;
        }
        _ = sched_getaffinity(None).and_then(|cores| sched_setaffinity(Some(self.pid), &cores));
        _ = getpriority_process(None).and_then(|nice_value| setpriority_process(Some(self.pid), nice_value));
        let mut parameters = libc::sched_param { sched_priority: 0 };
        // SAFETY: `parameters` outlives the calls, and 0 names the calling thread.
        unsafe {
            libc::sched_getparam(0, &mut parameters);
            parameters.sched_priority = (parameters.sched_priority - 1).max(0);
            let policy = if parameters.sched_priority > 0 { libc::SCHED_FIFO } else { libc::SCHED_OTHER };
            libc::sched_setscheduler(self.pid.as_raw_pid(), policy, &parameters);
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // The id of a process that has ended may be another's.
        if !wait_for_message(&self.pidfd, 0) {
            // The end of a process takes many times as long as a batch, so it should take only an idle core.
            let mut cores = CpuSet::new();
            (0..CpuSet::MAX_CPU).for_each(|core| cores.set(core));
            _ = sched_setaffinity(Some(self.pid), &cores);
            set_idle_priority(self.pid);
        }
        _ = pidfd_send_signal(&self.pidfd, Signal::KILL);
    }
}
