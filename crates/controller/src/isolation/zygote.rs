//! The process that forks step processes. It has one thread and a small heap, so a fork is quick and inherits no lock,
//! and the node's own pages never become copy-on-write.

use std::cell::Cell;
use std::ffi::CStr;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::io::retry_on_intr;
use rustix::net::{RecvFlags, SendFlags, recv, send};
use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, waitpid};

use super::child;
use super::fork_requests::request_zygote;
use super::guarded_region::{GuardedRegion, select_guard_size};
use super::sockets::{create_socket_pair, receive_request, send_request};
use super::system::{INITIALIZATION_TIMEOUT, detach_from_parent, lock_mutex, read_monotonic_time, set_timeouts};
use crate::control_law::ControlLaw;
use crate::panics::silence_panics;
use crate::warm_up::{WarmUp, iterate_first_steps};

const STACK_SIZE: usize = 2 << 20;
/// C code can skip a guard page with one large array, so at least this much on both sides of the stack is inaccessible.
const STACK_GUARD_SIZE: usize = 1 << 30;
/// The warm-up starts no further step after this time, because a restarting replica waits for it.
const WARM_UP_DURATION: i64 = 2_000_000;
/// A zygote's first byte. Any other is the index of the warm-up's first step that has panicked, and the zygote then exits.
const READY: u8 = u8::MAX;

struct Zygote {
    /// `None` for a child of the fork server.
    pid: Option<Pid>,
    /// The zygote exits when this is closed, and its step processes are killed when it exits.
    socket: OwnedFd,
}

/// Returns 1 if `/proc` does not list the process.
pub fn count_threads(pid: Pid) -> usize {
    std::fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid())).map_or(1, Iterator::count)
}

/// Creates the step processes of one controller.
#[derive(Clone)]
pub struct ProcessFactory {
    pub law: Arc<ControlLaw>,
    /// The period of the warm-up, and of all steps in these processes.
    pub period_ns: i64,
    warms_up: bool,
    zygote: Arc<Mutex<Option<Zygote>>>,
}

impl ProcessFactory {
    pub fn new(law: Arc<ControlLaw>, period_ns: i64, warms_up: bool) -> Self {
        Self { law, period_ns, warms_up, zygote: Arc::default() }
    }

    pub fn start_zygote(&self) -> io::Result<()> {
        let mut zygote = lock_mutex(&self.zygote);
        if zygote.is_none() {
            *zygote = Some(Zygote::start_process(self)?);
        }
        Ok(())
    }

    pub fn stop_zygote(&self) {
        *lock_mutex(&self.zygote) = None;
    }

    /// Asks for a step process with these descriptors, without waiting for it. Replaces a zygote that was killed.
    pub fn request_process(&self, socket: BorrowedFd, file: BorrowedFd) -> io::Result<()> {
        let mut zygote = lock_mutex(&self.zygote);
        match zygote.as_ref().map(|zygote| send_request(&zygote.socket, [socket, file])) {
            None | Some(Err(rustix::io::Errno::PIPE | rustix::io::Errno::CONNRESET)) => {
                Ok(send_request(&zygote.insert(Zygote::start_process(self)?).socket, [socket, file])?)
            }
            Some(result) => Ok(result?),
        }
    }

    /// As [`Self::request_process`], but fails while another thread replaces a zygote that was killed. That repeats the warm-up,
    /// which can take seconds.
    pub fn request_process_at_once(&self, socket: BorrowedFd, file: BorrowedFd) -> io::Result<()> {
        let mut zygote = self.zygote.try_lock().map_err(|_| io::ErrorKind::WouldBlock)?;
        let result =
            zygote.as_ref().map_or(Err(rustix::io::Errno::PIPE), |it| send_request(&it.socket, [socket, file]));
        if let Err(rustix::io::Errno::PIPE | rustix::io::Errno::CONNRESET) = result {
            let (factory, former) = (self.clone(), zygote.take());
            std::thread::Builder::new()
                .name("zygote-start".into())
                .spawn(move || (drop(former), factory.start_zygote()))?;
        }
        Ok(result?)
    }
}

impl Zygote {
    /// The warm-up's inputs are synthetic, so it may crash or hang. The second attempt omits
    /// `write_safe_setpoints`, and the third the steps too.
    fn start_process(&ProcessFactory { ref law, period_ns, warms_up, .. }: &ProcessFactory) -> io::Result<Self> {
        let warm_ups =
            [true, false].map(|calls_safe_setpoints| WarmUp { period_ns, calls_safe_setpoints, skipped_steps: 0 });
        let zygote = warm_ups
            .into_iter()
            .filter(|_| warms_up)
            .find_map(|warm_up| Self::fork_process(law, period_ns, Some(warm_up)).ok());
        zygote.map_or_else(|| Self::fork_process(law, period_ns, None), Ok)
    }

    /// A panic in `warm_up` may poison a lock, so another process then repeats the warm-up without that step.
    fn fork_process(law: &Arc<ControlLaw>, period_ns: i64, warm_up: Option<WarmUp>) -> io::Result<Self> {
        let zygote = match request_zygote(law, period_ns, warm_up) {
            Some(socket) => Self { pid: None, socket },
            None => {
                let (socket, child_socket) = create_socket_pair()?;
                // SAFETY: the child never returns to the caller, and the C library keeps its allocator usable there.
                match unsafe { libc::fork() } {
                    -1 => return Err(io::Error::last_os_error()),
                    0 => become_zygote(law.clone(), child_socket, warm_up),
                    pid => Self { pid: Pid::from_raw(pid), socket },
                }
            }
        };
        let mut answer = [0];
        match (retry_on_intr(|| recv(&zygote.socket, &mut answer, RecvFlags::empty()))?.1, answer, warm_up) {
            (1.., [READY], _) => Ok(zygote),
            (1.., [index], Some(warm_up)) => Self::fork_process(law, period_ns, Some(warm_up.skip_steps(index.into()))),
            _ => Err(io::Error::other("the process that forks step processes ended during its start")),
        }
    }
}

impl Drop for Zygote {
    fn drop(&mut self) {
        if let Some(pid) = self.pid {
            _ = kill_process(pid, Signal::KILL);
            _ = retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()));
        }
    }
}

/// Call it in a process that has just been forked.
pub fn become_zygote(law: Arc<ControlLaw>, socket: OwnedFd, warm_up: Option<WarmUp>) -> ! {
    run_on_new_stack(Box::new(move || silence_panics(|| run_zygote(&law, socket, warm_up))))
}

/// Gives steps the same stack, whichever thread has forked. The process exits when `function` ends.
fn run_on_new_stack(function: Box<dyn FnOnce() -> io::Result<()>>) -> ! {
    type Function = Box<dyn FnOnce() -> io::Result<()>>;
    thread_local!(static FUNCTION: Cell<Option<Function>> = const { Cell::new(None) });
    extern "C" fn call_function() {
        _ = FUNCTION.take().map(|function| function());
        // SAFETY: `_exit` runs no destructor and flushes no buffer of the parent's.
        unsafe { libc::_exit(0) }
    }
    FUNCTION.set(Some(function));
    let stack = GuardedRegion::new(STACK_SIZE, select_guard_size(STACK_GUARD_SIZE));
    // SAFETY: the stack is a new mapping that is never removed, and the current stack is never returned to.
    unsafe {
        if let Ok(stack) = &stack {
            let mut context: libc::ucontext_t = std::mem::zeroed();
            libc::getcontext(&mut context);
            context.uc_stack = libc::stack_t { ss_sp: stack.start.as_ptr().cast(), ss_flags: 0, ss_size: STACK_SIZE };
            libc::makecontext(&mut context, call_function, 0);
            libc::setcontext(&context);
        }
        libc::_exit(1)
    }
}

/// Prepares a forked process for serving the requests on `socket`.
pub fn become_server(socket: &OwnedFd, name: &CStr) {
    detach_from_parent(libc::STDERR_FILENO + 1, Some(socket.as_fd()));
    // A terminal's or a service manager's signals are for the node, which needs its steps until it has stopped.
    _ = rustix::process::setpgid(None, None);
    for signal in [libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGTTOU, libc::SIGCHLD] {
        // SAFETY: this installs no handler. Ignoring `SIGCHLD` makes the kernel reap the step processes.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
    _ = rustix::thread::set_name(name);
}

fn run_zygote(law: &ControlLaw, socket: OwnedFd, warm_up: Option<WarmUp>) -> io::Result<()> {
    become_server(&socket, c"step-zygote");
    law.controller.widen_guards();
    let has_quick_step = warm_up.map_or(Ok(false), |warm_up| warm_up_controller(law, warm_up, &socket))?;
    send(&socket, &[READY], SendFlags::NOSIGNAL)?;
    let zygote_pid = getpid();
    while let Some([step_socket, file]) = receive_request(&socket) {
        // SAFETY: this process has one thread. If the call fails, the requester sees its socket closed.
        if unsafe { libc::fork() } == 0 {
            drop(socket);
            if let Some(warm_up) = warm_up.filter(|_| has_quick_step) {
                // A fork copies no page table of the code, so the first batch would wait for those faults.
                iterate_first_steps(law, warm_up).next();
            }
            return child::run_step_process(law, zygote_pid, step_socket, file);
        }
    }
    Ok(())
}

/// Executes steps, so that all step processes inherit what the controller computes on first use. Returns true if a
/// step then takes a small part of [`WARM_UP_DURATION`]. Fails after a panic, and tells `socket` its step.
fn warm_up_controller(law: &ControlLaw, warm_up: WarmUp, socket: &OwnedFd) -> io::Result<bool> {
    let timeout = Duration::from_nanos(INITIALIZATION_TIMEOUT as u64);
    set_timeouts(timeout, 2 * timeout);
    let ends_at = read_monotonic_time() + WARM_UP_DURATION;
    let steps = iterate_first_steps(law, warm_up);
    let mut panic_indexes =
        steps.take_while(|panic_index| panic_index.is_some() || read_monotonic_time() < ends_at).flatten();
    if let Some(index) = panic_indexes.next() {
        send(socket, &[index as u8], SendFlags::NOSIGNAL)?;
        return Err(io::Error::other("a panic may have poisoned a lock"));
    }
    let started_at = read_monotonic_time();
    iterate_first_steps(law, warm_up).next();
    let is_quick = read_monotonic_time() - started_at < WARM_UP_DURATION / 10;
    set_timeouts(Duration::ZERO, Duration::ZERO);
    match count_threads(getpid()) {
        1 => Ok(is_quick),
        _ => Err(io::Error::other("the controller has started a thread, which a fork would not copy")),
    }
}
