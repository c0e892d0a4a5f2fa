//! What a controller that is a WebAssembly module offers beyond a native one. Only the feature `modules` implements it.

use std::io;
use std::sync::Arc;

use crate::control_law::ControlLaw;
use crate::{Step, StepError, StepLimits};

/// The SHA-256 of a module's file, which names it.
pub type ModuleHash = [u8; 32];

/// Why a controller cannot be loaded.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct LoadError {
    pub reason: String,
    /// Present if the host has failed, so that another attempt can succeed.
    pub errno: Option<i32>,
}

impl From<String> for LoadError {
    fn from(reason: String) -> Self {
        Self { reason, errno: None }
    }
}

impl From<io::Error> for LoadError {
    fn from(error: io::Error) -> Self {
        Self { reason: error.to_string(), errno: error.raw_os_error() }
    }
}

pub(crate) trait Module: Send + Sync {
    fn get_hash(&self) -> ModuleHash;
    /// The version of the rules that decide whether a step fails.
    fn get_rule_version(&self) -> u32;
    /// `law` has this module as its controller, and the parameters of the loops.
    fn create_runner(&self, law: Arc<ControlLaw>, period_ns: i64) -> io::Result<Arc<dyn ModuleRunner>>;
    fn create_probe(&self, law: Arc<ControlLaw>, period_ns: i64) -> io::Result<Box<dyn ModuleProbe>>;
    /// Lets `thread_count` threads call functions other than the step at once, without creating an instance.
    fn prepare_calls(&self, thread_count: usize) -> io::Result<()>;
    /// Replaces baseline code, also in the runners that exist.
    fn optimize_code(&self) -> Result<(), LoadError>;
}

/// The part of a [`StepRunner`](crate::StepRunner) for a module.
pub(crate) trait ModuleRunner: Send + Sync {
    fn execute_steps(&self, limits: &StepLimits, steps: &mut [Step]);
    fn interrupt_step(&self);
}

/// Executes steps of a module on one memory, and shows what they leave in it. This is for `check-controller`.
pub trait ModuleProbe {
    /// Returns the fuel after which a step fails.
    fn get_fuel_limit(&self) -> u64;

    /// Undoes all earlier steps, as a replica does before each one.
    fn restore_memory(&mut self);

    /// Like [`Program::execute_step_with_command`](crate::Program::execute_step_with_command), on the memory as the last step has left it. Returns the fuel used.
    fn execute_step(&mut self, step: Step, command: Option<&[f32]>) -> Result<u64, StepError>;

    /// Returns the module's memory.
    fn get_memory(&self) -> &[u8];
}
