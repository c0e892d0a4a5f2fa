//! What a program offers if its controller is a WebAssembly module.

use std::io;

use crate::module_interface::Module;
use crate::{ModuleHash, ModuleProbe, Program};

impl Program {
    /// Returns `None` unless the controller is a WebAssembly module.
    pub fn get_module_hash(&self) -> Option<ModuleHash> {
        self.module.as_deref().map(Module::get_hash)
    }

    /// Returns `None` unless the controller is a WebAssembly module. The probe has the period of [`with_period`](Self::with_period).
    pub fn create_module_probe(&self) -> Option<io::Result<Box<dyn ModuleProbe>>> {
        Some(self.module.as_deref()?.create_probe(self.law.clone(), self.isolation.factory.period_ns))
    }
}
