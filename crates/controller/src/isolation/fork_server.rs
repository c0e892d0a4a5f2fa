//! A small process that forks on behalf of a running replica: to compile a deployed module, and for the zygotes of a deployed library.
//!
//! A fork of the replica itself would stall its workers while the kernel copies its page tables, and again at each page that they
//! then write. All replicas would do so at once. A zygote would also keep a copy of the replica's memory and keys.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;

use rustix::io::retry_on_intr;
use rustix::process::{Pid, WaitOptions, waitpid};

use super::fork_requests::{SOCKET, Task, read_contents};
use super::sockets::{create_socket_pair, receive_request};
use super::zygote::{become_server, become_zygote};
use crate::Registration;

/// Call it before the process has threads or keys. Without the server, or after it has been killed, the process forks itself.
pub fn start_fork_server() -> io::Result<()> {
    let (socket, child_socket) = create_socket_pair()?;
    // SAFETY: neither child returns to the caller. The first exits at once, so that nobody has to wait for the second.
    let pid = unsafe {
        match libc::fork() {
            -1 => return Err(io::Error::last_os_error()),
            0 if libc::fork() == 0 => serve_requests(child_socket),
            0 => libc::_exit(0),
            pid => Pid::from_raw(pid),
        }
    };
    retry_on_intr(|| waitpid(pid, WaitOptions::empty()))?;
    _ = SOCKET.set(socket);
    Ok(())
}

fn serve_requests(socket: OwnedFd) -> ! {
    become_server(&socket, c"fork-server");
    while let Some([task_socket, file]) = receive_request(&socket) {
        // SAFETY: this process has one thread. If the call fails, the requester sees its socket closed.
        if unsafe { libc::fork() } == 0 {
            drop(socket);
            _ = run_task(task_socket, file.into());
            break;
        }
    }
    // SAFETY: `_exit` runs no destructor and flushes no buffer of the parent's.
    unsafe { libc::_exit(0) }
}

fn run_task(socket: OwnedFd, mut file: File) -> io::Result<()> {
    let bytes = read_contents(&mut file)?;
    file.set_len(0)?;
    match postcard::from_bytes(&bytes).map_err(io::Error::other)? {
        #[cfg(feature = "modules")]
        Task::Compile { rewritten, is_baseline } => {
            use quorumloop_sandbox::Compiler;
            let compiler = if is_baseline { Compiler::Baseline } else { Compiler::Optimizing };
            // SAFETY: this installs no handler, and lets this process wait for the compiler's.
            unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
            super::fork_requests::write_contents(&mut file, &crate::module::compile_in_child(rewritten, compiler))
        }
        #[cfg(not(feature = "modules"))]
        Task::Compile { .. } => Ok(()),
        Task::Zygote { image, period_ns, offsets, warm_up } => {
            drop(file);
            // SAFETY: the node has loaded the same bytes.
            let program = unsafe { Registration::load_artifact(image) }.map_err(io::Error::other)?.program;
            become_zygote(program.with_offsets(period_ns, offsets).law.clone(), socket, warm_up)
        }
    }
}
