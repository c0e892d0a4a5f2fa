//! Compiles a module in a copy of this process, because the compiler's time and memory can grow faster than its input.

#![expect(unsafe_code, reason = "this is a system-call boundary")]

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsFd;
use std::time::Duration;

use quorumloop_sandbox::Compiler;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitOptions, set_parent_process_death_signal, waitpid};

use crate::isolation::{detach_from_parent, limit_allocation, request_compilation, set_timeouts};
use crate::module_interface::LoadError;
use crate::panics::catch_panic;

const PROCESSOR_TIME_MAX: Duration = Duration::from_secs(10);
/// A lock that another thread held at the fork blocks the child without using processor time.
const REAL_TIME_MAX: Duration = Duration::from_secs(120);
/// The baseline compiler starts threads, which can wait for such a lock. The optimizing one then takes over.
const BASELINE_REAL_TIME_MAX: Duration = Duration::from_secs(5);
const ALLOCATION_SIZE_MAX: u64 = 1 << 30;
const REFUSAL_STATUS: i32 = 1;

/// Returns the machine code of `rewritten`, or the reason why it has none.
pub fn compile_within_limits(rewritten: &[u8], compiler: Compiler) -> Result<Vec<u8>, LoadError> {
    request_compilation(rewritten, compiler == Compiler::Baseline)
        .unwrap_or_else(|| compile_in_child(rewritten, compiler))
}

/// As [`compile_within_limits`], in a child of this process.
pub fn compile_in_child(rewritten: &[u8], compiler: Compiler) -> Result<Vec<u8>, LoadError> {
    let (output, status, signal) = run_compiler(rewritten, compiler).map_err(|error| LoadError {
        reason: format!("cannot run the compiler: {error}"),
        errno: error.raw_os_error(),
    })?;
    match (status, signal) {
        (Some(0), _) => Ok(output),
        (Some(REFUSAL_STATUS), _) => Err(String::from_utf8_lossy(&output).into_owned().into()),
        (_, Some(libc::SIGPROF | libc::SIGALRM)) => {
            Err(format!("compiling it takes over {PROCESSOR_TIME_MAX:?}; split its largest functions").into())
        }
        (_, Some(signal @ (libc::SIGKILL | libc::SIGTERM | libc::SIGINT | libc::SIGHUP))) => {
            let reason = format!("signal {signal} has ended its compiler; the host may lack memory");
            Err(LoadError { reason, errno: Some(libc::EINTR) })
        }
        _ => {
            Err(format!("compiling it takes over {} MiB, or more than this host has", ALLOCATION_SIZE_MAX >> 20).into())
        }
    }
}

/// Returns the child's output, its exit status and the signal that ended it.
fn run_compiler(rewritten: &[u8], compiler: Compiler) -> io::Result<(Vec<u8>, Option<i32>, Option<i32>)> {
    let mut file = File::from(memfd_create("quorumloop-module", MemfdFlags::CLOEXEC)?);
    // SAFETY: the child never returns to the caller, and the C library keeps its allocator usable there.
    let child = match unsafe { libc::fork() } {
        -1 => return Err(io::Error::last_os_error()),
        0 => run_child(rewritten, compiler, &mut file),
        pid => Pid::from_raw(pid).expect("the id is positive"),
    };
    let (_, status) = retry_on_intr(|| waitpid(Some(child), WaitOptions::empty()))?.expect("the call blocks");
    let mut output = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut output)?;
    Ok((output, status.exit_status(), status.terminating_signal()))
}

fn run_child(rewritten: &[u8], compiler: Compiler, file: &mut File) -> ! {
    detach_from_parent(0, Some(file.as_fd()));
    _ = set_parent_process_death_signal(Some(Signal::KILL));
    set_timeouts(
        PROCESSOR_TIME_MAX,
        if compiler == Compiler::Baseline { BASELINE_REAL_TIME_MAX } else { REAL_TIME_MAX },
    );
    limit_allocation(ALLOCATION_SIZE_MAX);
    let result = catch_panic(|| quorumloop_sandbox::compile_module(rewritten, compiler));
    let written_status = match result.unwrap_or_else(|_| Err("the compiler has panicked".into())) {
        Ok(machine_code) => file.write_all(&machine_code).map(|()| 0),
        Err(reason) => file.write_all(reason.as_bytes()).map(|()| REFUSAL_STATUS),
    };
    // SAFETY: `_exit` runs no destructor and flushes no buffer of the parent's.
    unsafe { libc::_exit(written_status.unwrap_or(REFUSAL_STATUS + 1)) }
}
