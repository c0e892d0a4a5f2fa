//! Tells a supervisor whether starting a node again can help.

use quorumloop_controller::LibraryError;
use quorumloop_node::{NetworkError, StartupError, StorageError};
use rustix::io::Errno;
use std::io::{self, ErrorKind};

/// A failure that can end without an operator, such as a port in use or a name that does not resolve. Any other error of
/// [`Daemon::open`](super::Daemon::open) repeats until the node's files or arguments are corrected.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
pub struct TransientError(pub anyhow::Error);

/// The configuration of a node's devices is wrong. Unlike any other error of a device, a restart does not end it.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
pub struct DeviceSettingsError(pub anyhow::Error);

/// SIGTERM or SIGINT arrived while the node was starting.
#[derive(Debug, thiserror::Error)]
#[error("the node was stopped before it had started")]
pub struct StartCancelled;

/// Marks the error of a system call as transient, unless it is about a permission or a wrong path.
pub fn classify_system_error(error: impl Into<anyhow::Error>) -> anyhow::Error {
    let error = error.into();
    let is_permanent = error.chain().filter_map(|cause| cause.downcast_ref()).any(is_permanent);
    if is_permanent { error } else { TransientError(error).into() }
}

/// Marks an error as transient if the system has failed to read a file that may well be correct.
pub fn classify_read_error(error: anyhow::Error) -> anyhow::Error {
    let library_errno = error.downcast_ref::<LibraryError>().and_then(|error| error.read_errno);
    let library_error = library_errno.map(io::Error::from_raw_os_error);
    let is_transient =
        error.chain().filter_map(|cause| cause.downcast_ref()).chain(&library_error).any(is_transient_read_error);
    if is_transient { TransientError(error).into() } else { error }
}

fn is_transient_read_error(error: &io::Error) -> bool {
    let is_wrong_path =
        |errno| matches!(errno, Errno::NOENT | Errno::LOOP | Errno::NAMETOOLONG | Errno::INVAL | Errno::NXIO);
    !is_permanent(error) && Errno::from_io_error(error).is_some_and(|errno| !is_wrong_path(errno))
}

pub fn classify_startup_error(error: StartupError) -> anyhow::Error {
    match &error {
        StartupError::Network(NetworkError::Socket { cause, .. })
        | StartupError::Storage { cause: StorageError::Read(cause), .. }
        | StartupError::System(cause)
            if !is_permanent(cause) =>
        {
            TransientError(error.into()).into()
        }
        _ => error.into(),
    }
}

fn is_permanent(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, IsADirectory, NotADirectory, PermissionDenied};
    matches!(error.kind(), PermissionDenied | NotADirectory | IsADirectory | AlreadyExists)
}
