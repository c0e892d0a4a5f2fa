//! Loads a controller from a shared library that implements `include/quorumloop.h`.
//!
//! The library is loaded into the node's process, so its initializers are trusted like the node's own code. Only an artifact
//! is ever unloaded, with its controller. The file is read once, and what runs is a sealed copy of the bytes that were hashed.

#![expect(unsafe_code, reason = "this is the C boundary")]

mod abi;
mod allocation;
mod controller;
mod elf;
mod float_control;
mod guarded_buffer;
mod instructions;
mod loaded_library;
mod pinned_math;
mod plant;

use std::hint::black_box;
use std::sync::Arc;

use abi::{ABI_VERSION, OptionalFunctions, RawController};
use controller::LibraryController;
use elf::ENTRY_NAME;
use libloading::os::unix::Library;
use loaded_library::LoadedLibrary;
use plant::{LibraryPlant, PlantModel};

use crate::{Program, Registration, math};

/// If `is_artifact`, the result has no plant, which could outlive the controller.
///
/// # Safety
/// As for [`Registration::load_library`].
pub unsafe fn load_registration(mut image: Vec<u8>, is_artifact: bool) -> Result<Registration, String> {
    let (file_hash, artifact) = (math::hash_bytes(&image), is_artifact.then(|| image.clone()));
    elf::bind_imports(&mut image)?;
    // SAFETY: the caller vouches for the library.
    let library = unsafe { LoadedLibrary::load_image(&image) }?;
    // SAFETY: the same. `raw` is used only while the library is loaded.
    let (raw, optional_functions, entry_address) = unsafe { find_functions(&library.library) }?;
    if black_box(f32::MIN_POSITIVE) / black_box(2.0) == 0.0 {
        return Err(
            "loading it made the processor flush subnormal numbers to 0; link it without -ffast-math".to_owned()
        );
    }
    elf::check_code_sections(&image)?;
    let set_plant_parameters = optional_functions.set_plant_parameters;
    let mut controller = Box::new(LibraryController::new(raw, optional_functions, file_hash)?);
    controller.global_variables =
        elf::find_global_variables(&image, entry_address).ok_or("its ELF sections are invalid")?;
    let description = raw.read_description()?;
    match artifact {
        Some(artifact) => controller.artifact = Some((artifact, library)),
        None => std::mem::forget(library),
    }
    let program = Program::from_erased(description, controller, None).map_err(|error| error.to_string())?;
    let Some(raw_plant) = raw.plant.filter(|_| !is_artifact) else {
        return Ok(Registration::without_plant(program));
    };
    let model = Arc::new(PlantModel::new(raw_plant, set_plant_parameters, program.get_description())?);
    let event_kinds = model.event_kinds.clone();
    Ok(Registration::new(program, move |settings| LibraryPlant::new(model.clone(), settings), event_kinds))
}

/// Also returns the address of the function [`ENTRY_NAME`].
///
/// # Safety
/// As for [`Registration::load_library`].
unsafe fn find_functions(library: &Library) -> Result<(&'static RawController, OptionalFunctions, usize), String> {
    // SAFETY: the header declares this signature.
    let get_controller = unsafe { library.get::<unsafe extern "C" fn() -> *const RawController>(ENTRY_NAME) }
        .map_err(|_| "it does not export the function quorumloop_get_controller")?;
    // SAFETY: the function has no precondition.
    let raw = unsafe { get_controller() };
    if raw.is_null() {
        return Err("quorumloop_get_controller returned NULL".to_owned());
    }
    // SAFETY: every version of the structure begins with this field.
    let abi_version = unsafe { raw.cast::<u32>().read() };
    if abi_version != ABI_VERSION {
        return Err(format!("abi_version is {abi_version}, expected {ABI_VERSION}"));
    }
    // SAFETY: the structure has this version's layout, and the header requires it to stay valid and unchanged.
    Ok((unsafe { &*raw }, OptionalFunctions::find_in_library(library), *get_controller as usize))
}
