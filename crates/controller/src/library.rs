//! Loads a controller from a file, which is a WebAssembly module or a shared library.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use crate::module_interface::LoadError;
use crate::{Registration, Registry};

/// The first bytes of a WebAssembly module.
pub const MODULE_MAGIC: &[u8] = b"\0asm";
/// The first bytes of a shared library.
pub const LIBRARY_MAGIC: &[u8] = b"\x7fELF";
/// Above the limit on a module's size, so that the loader can refuse a larger file before it has been read.
const MODULE_READ_SIZE_MAX: u64 = (4 << 20) + 1;

/// A file that cannot be used as a controller.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("controller library {}: {reason}", path.display())]
pub struct LibraryError {
    /// The library's file.
    pub path: PathBuf,
    /// Why it was refused.
    pub reason: String,
    /// The system's error number, if the host has failed to read or to compile the file.
    pub read_errno: Option<i32>,
}

/// Also returns whether the file is a module. One whose name says so is never loaded as native code.
fn read_library(path: &Path) -> io::Result<(Vec<u8>, bool)> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.by_ref().take(MODULE_READ_SIZE_MAX).read_to_end(&mut bytes)?;
    let is_module = bytes.starts_with(MODULE_MAGIC) || path.extension().is_some_and(|extension| extension == "wasm");
    if !is_module {
        file.read_to_end(&mut bytes)?;
    }
    Ok((bytes, is_module))
}

#[cfg(feature = "modules")]
fn load_module(bytes: &[u8]) -> Result<Registration, LoadError> {
    const _: () = assert!(MODULE_READ_SIZE_MAX > quorumloop_sandbox::MODULE_SIZE_MAX as u64);
    crate::module::load_registration(bytes, &crate::ModuleCache::from_environment())
}

#[cfg(not(feature = "modules"))]
fn load_module(_bytes: &[u8]) -> Result<Registration, LoadError> {
    Err(String::from("it is a WebAssembly module, but this program was built without the feature `modules`").into())
}

#[expect(unsafe_code, reason = "this is the C boundary")]
impl Registration {
    /// Loads the controller, and the plant if there is one, from the WebAssembly module or the shared library at `path`.
    ///
    /// # Safety
    /// A shared library's initializers and functions run in the calling process, and no check can show that they are sound.
    /// It must implement `include/quorumloop.h`, and be trusted like the program's own code. So `path` must come from
    /// the user, and never from a peer or a recording.
    pub unsafe fn load_library(path: &Path) -> Result<Self, LibraryError> {
        let create_error =
            |LoadError { reason, errno }| LibraryError { path: path.to_owned(), reason, read_errno: errno };
        let result = match read_library(path).map_err(|error| create_error(error.into()))? {
            (bytes, true) => load_module(&bytes),
            // SAFETY: the caller vouches for the library.
            (image, false) => unsafe { crate::c_library::load_registration(image, false) }.map_err(LoadError::from),
        };
        result.map_err(create_error)
    }

    /// As [`Self::load_library`], for the contents of such a file. A library gets no plant, and is unloaded with its last program.
    ///
    /// # Safety
    /// Unless `bytes` start with [`MODULE_MAGIC`], they run as native code. So the user must have supplied them, or their hash.
    pub unsafe fn load_artifact(bytes: &[u8]) -> Result<Self, String> {
        match bytes.starts_with(MODULE_MAGIC) {
            true => load_module(bytes).map_err(|error| error.reason),
            // SAFETY: the caller vouches for the library.
            false => unsafe { crate::c_library::load_registration(bytes.into(), true) },
        }
    }
}

#[expect(unsafe_code, reason = "this is the C boundary")]
impl Registry {
    /// Like [`Registration::load_library`]. A library without a plant gets that of a registered controller with its description.
    ///
    /// # Safety
    /// As for [`Registration::load_library`].
    pub unsafe fn load_library(&self, path: &Path) -> Result<Registration, LibraryError> {
        // SAFETY: guaranteed by the caller.
        let registration = unsafe { Registration::load_library(path) }?;
        let description = registration.program.get_description();
        Ok(match self.get(&description.name) {
            Ok(registered) if !registration.has_plant && registered.program.get_description() == description => {
                let mut registered = registered.clone();
                registered.program = registration.program;
                registered
            }
            _ => registration,
        })
    }
}
