//! A library that is loaded from a file in memory, which nobody can change.

use std::fs::File;
use std::io::{self, Write};
use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use libloading::os::unix::{Library, RTLD_LOCAL, RTLD_NOW};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

/// Dropping it unloads the library.
pub struct LoadedLibrary {
    pub library: ManuallyDrop<Library>,
    path: PathBuf,
    /// It stays open while the library is loaded, so that no later copy gets the same path: the dynamic loader would take that
    /// for the library that it already has.
    file: Option<File>,
}

fn create_sealed_file(bytes: &[u8]) -> io::Result<(File, PathBuf)> {
    let mut file = File::from(memfd_create("controller", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    file.write_all(bytes)?;
    fcntl_add_seals(&file, SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    // A debugger opens this path too, and with `self` in it would block on a pipe of its own.
    let path = std::fs::canonicalize("/proc/self/fd")?.join(file.as_raw_fd().to_string());
    Ok((file, path))
}

impl LoadedLibrary {
    /// # Safety
    /// The initializers and finalizers of `image` run in this process.
    pub unsafe fn load_image(image: &[u8]) -> Result<Self, String> {
        let (file, path) = create_sealed_file(image).map_err(|error| format!("cannot copy it to memory: {error}"))?;
        // SAFETY: the caller vouches for the library. RTLD_NOW reports a missing symbol here instead of in a control step.
        let library =
            unsafe { Library::open(Some(&path), RTLD_NOW | RTLD_LOCAL) }.map_err(|error| error.to_string())?;
        Ok(Self { library: ManuallyDrop::new(library), path, file: Some(file) })
    }
}

impl Drop for LoadedLibrary {
    fn drop(&mut self) {
        // SAFETY: the field is not used again, and with RTLD_NOLOAD no code of a library runs.
        let is_still_loaded = unsafe {
            ManuallyDrop::drop(&mut self.library);
            Library::open(Some(&self.path), RTLD_NOW | libc::RTLD_NOLOAD).is_ok()
        };
        std::mem::forget(self.file.take_if(|_| is_still_loaded));
    }
}
