//! The node's side of the [fork server](super::fork_server).

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::OnceLock;

use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

use super::sockets::{create_socket_pair, send_request};
use crate::control_law::ControlLaw;
use crate::warm_up::WarmUp;

/// The server exits when this is closed.
pub static SOCKET: OnceLock<OwnedFd> = OnceLock::new();

/// A request has a socket for the child, and a file with this.
#[derive(Serialize, Deserialize)]
pub enum Task<'a> {
    /// The child replaces the file's contents with the result, and closes its socket.
    Compile { rewritten: &'a [u8], is_baseline: bool },
    /// The child loads the library and becomes its zygote.
    Zygote { image: &'a [u8], period_ns: i64, offsets: [usize; 3], warm_up: Option<WarmUp> },
}

pub fn read_contents(file: &mut File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes).map(|_| bytes)
}

pub fn write_contents(file: &mut File, value: &impl Serialize) -> io::Result<()> {
    file.set_len(0)?;
    file.rewind()?;
    file.write_all(&postcard::to_allocvec(value).map_err(io::Error::other)?)
}

/// Returns the other end of the child's socket, and its file.
fn start_task(task: &Task) -> Option<(OwnedFd, File)> {
    let (server_socket, (socket, child_socket)) = (SOCKET.get()?, create_socket_pair().ok()?);
    let mut file = File::from(memfd_create("quorumloop-task", MemfdFlags::CLOEXEC).ok()?);
    write_contents(&mut file, task).ok()?;
    send_request(server_socket, [child_socket.as_fd(), file.as_fd()]).ok()?;
    Some((socket, file))
}

/// Returns the machine code of `rewritten` or the reason why it has none, unless there is no server.
#[cfg(feature = "modules")]
pub fn request_compilation(
    rewritten: &[u8],
    is_baseline: bool,
) -> Option<Result<Vec<u8>, crate::module_interface::LoadError>> {
    let (socket, mut file) = start_task(&Task::Compile { rewritten, is_baseline })?;
    rustix::io::retry_on_intr(|| rustix::io::read(&socket, &mut [0])).ok()?;
    postcard::from_bytes(&read_contents(&mut file).ok()?).ok()
}

/// Returns the socket of a new zygote, unless there is no server or `law` is not that of a deployed library.
pub(super) fn request_zygote(law: &ControlLaw, period_ns: i64, warm_up: Option<WarmUp>) -> Option<OwnedFd> {
    let (image, offsets) = (law.controller.find_library_image()?, law.get_offsets());
    Some(start_task(&Task::Zygote { image, period_ns, offsets, warm_up })?.0)
}
