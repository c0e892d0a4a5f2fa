//! The ways in which a step can fail.

/// Why a step has no setpoints.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum StepError {
    /// The Rust code of the step panicked.
    #[error("the controller panicked: {message}")]
    Panic {
        /// The panic's message, after its location if a node executed the step.
        message: String,
    },
    /// The step wrote NaN or an infinity.
    #[error("setpoint {index} is {value}, expected a finite number")]
    NonFiniteSetpoint {
        /// The index of the first such setpoint.
        index: usize,
        /// The value that the step wrote.
        value: f32,
    },
    /// The step of a WebAssembly module trapped, as it does on every replica.
    #[error("the controller trapped with {cause}")]
    Trap {
        /// What the module has done.
        cause: &'static str,
    },
    /// The step of a WebAssembly module needs more instructions than its limit, as it does on every replica.
    #[error("the controller ran out of fuel")]
    OutOfFuel,
    /// The step caused a fault, or called `abort` or `exit`.
    #[error("the controller crashed with {signal}")]
    Crash {
        /// The signal's name and meaning.
        signal: &'static str,
    },
    /// The step was ended because it ran for too long.
    #[error("the step did not return within its timeout")]
    Timeout,
    /// The state or the command names a program that this process does not have.
    #[error("the artifact with the loop's controller and parameters is missing")]
    MissingArtifact,
}
