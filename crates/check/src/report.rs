//! What the check of a controller found.

use std::fmt;
use std::time::Duration;

use quorumloop_controller::StepError;

/// A way of executing recorded steps again. A pure step gives the recorded result in all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial {
    /// The initial state of each loop, computed again.
    InitialState,
    /// Each step twice in a row.
    Repetition,
    /// Each step after other candidates for the same period, whose results are discarded.
    DiscardedCandidates,
    /// All loops' steps in random order.
    RandomOrder,
    /// All steps in several step processes at once.
    Threads,
    /// All steps after a delay, which exposes a clock with a resolution of one second.
    Delay,
    /// All steps in reverse order, in a newly started program that has executed no other step.
    NewProcess,
    /// All steps with other parameters: in a new process, and in one that has executed them with the defaults.
    OtherParameters,
}

/// A reason why a controller cannot be replicated.
#[derive(Clone, Debug, PartialEq)]
pub enum Finding {
    /// The same state and input gave another result; `difference` describes the first one in `trial`.
    Mismatch {
        /// The way in which the step was executed again.
        trial: Trial,
        /// The loop's number.
        loop_id: u32,
        /// The step's period.
        period: i64,
        /// Describes the first setpoint or state byte that differs.
        difference: String,
    },
    /// A step panicked, crashed, did not return or gave a non-finite setpoint.
    StepFailure {
        /// The loop's number.
        loop_id: u32,
        /// The step's period.
        period: i64,
        /// Why the step failed.
        error: StepError,
    },
    /// `write_safe_setpoints` failed in one of those ways on a step's setpoints.
    SafeSetpointFailure {
        /// The loop's number.
        loop_id: u32,
        /// The step's period.
        period: i64,
        /// Why the function failed.
        error: StepError,
    },
    /// Steps left NaN in the state.
    StoredNan {
        /// The number of one such loop.
        loop_id: u32,
        /// The period of one such step.
        period: i64,
        /// In bytes, within the controller's own state.
        offset: usize,
    },
    /// The program for [`Trial::NewProcess`] gave no results, or the host could not create an instance of a module.
    NewProcessFailure {
        /// Its exit status, or the system's error.
        cause: String,
    },
    /// A function of a C library changed the library's writable memory.
    GlobalVariableWritten,
    /// The controller fails to compute the initial state of a loop, for this reason.
    MissingInitialState(String),
    /// An actuator node would refuse the controller, for this reason.
    UndeclaredTrips(String),
    /// A step of a WebAssembly module keeps a value in a static variable or on the heap, where a replica discards it.
    StaticState {
        /// The number of one such loop.
        loop_id: u32,
        /// The period of one such step.
        period: i64,
    },
    /// A step of a WebAssembly module computes a table that the module's snapshot lacks.
    RepeatedTable {
        /// The number of one such loop.
        loop_id: u32,
        /// The period of one such step.
        period: i64,
        /// What the table costs each such step.
        fuel: u64,
    },
    /// No valid reading or command changed a setpoint, so equal results show nothing.
    ConstantSetpoints,
    /// The slowest step exceeded the budget.
    OverBudget {
        /// The time of the slowest step.
        step_time: Duration,
        /// From the settings.
        budget: Duration,
    },
}

/// The instructions that the steps of a WebAssembly module count.
#[derive(Clone, Copy, Debug)]
pub struct FuelReport {
    /// Of the steps that did not fail.
    pub median: u64,
    /// The same.
    pub maximum: u64,
    /// A step that needs more fails.
    pub limit: u64,
}

/// The result of [`check_controller`](crate::check_controller).
#[derive(Clone, Debug, Default)]
pub struct CheckReport {
    /// Empty if the controller passed.
    pub findings: Vec<Finding>,
    /// The number of recorded steps.
    pub step_count: usize,
    /// Each step's time is its shortest of several executions, which excludes preemption.
    pub step_time_median: Duration,
    /// The time of the slowest step.
    pub step_time_max: Duration,
    /// From the settings.
    pub step_budget: Duration,
    /// `None` unless the controller is a WebAssembly module.
    pub fuel: Option<FuelReport>,
}

impl Trial {
    fn get_diagnosis(self) -> &'static str {
        match self {
            Self::InitialState => "nondeterministic initial state (a pointer, a clock or a global variable)",
            Self::Repetition => "nondeterminism when a step is repeated (a clock, random numbers or a global variable)",
            Self::DiscardedCandidates => "a discarded candidate changes the result (hidden global state, or a clock)",
            Self::RandomOrder => "the order of steps changes the result (hidden global state, or a clock)",
            Self::Threads => "other processes give another result (hidden global state, a pointer, or a clock)",
            Self::NewProcess => {
                "a newly started process gives another result (a pointer, or a global variable that is written once)"
            }
            Self::OtherParameters => {
                "the parameters of another loop change the result (a table that is filled from a parameter on first use)"
            }
            Self::Delay => "a delay changes the result (a clock, or hidden global state)",
        }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Mismatch { trial, loop_id, period, difference } => {
                write!(formatter, "{}: loop {loop_id}, period {period}: {difference}", trial.get_diagnosis())
            }
            Self::StepFailure { loop_id, period, error } => {
                let kind = if matches!(error, StepError::NonFiniteSetpoint { .. }) {
                    "non-finite output"
                } else {
                    "failed step"
                };
                write!(formatter, "{kind}: loop {loop_id}, period {period}: {error}")
            }
            Self::SafeSetpointFailure { loop_id, period, error } => {
                write!(
                    formatter,
                    "write_safe_setpoints fails on the setpoints of loop {loop_id}, period {period}: {error}"
                )
            }
            Self::MissingInitialState(reason) => formatter.write_str(reason),
            Self::UndeclaredTrips(reason) => write!(formatter, "undeclared trips: {reason}"),
            Self::StoredNan { loop_id, period, offset } => write!(
                formatter,
                "the state holds NaN, whose bits differ between processors: loop {loop_id}, period {period}: state byte {offset}"
            ),
            Self::NewProcessFailure { cause } => write!(formatter, "cannot repeat the steps in a new process: {cause}"),
            Self::GlobalVariableWritten => formatter.write_str(
                "the controller writes a global or static variable, which all loops share; move it into the state",
            ),
            Self::ConstantSetpoints => formatter.write_str(
                "the setpoints never changed, so the check has not reached the control law; supply a plant with \
                 realistic readings, or increase --period-count",
            ),
            Self::StaticState { loop_id, period } => write!(
                formatter,
                "loop {loop_id}, period {period}: the step keeps state in a static variable or on the heap, which a replica \
                 resets before each step; move it into the controller's state"
            ),
            Self::RepeatedTable { loop_id, period, fuel } => write!(
                formatter,
                "loop {loop_id}, period {period}: the step spends {fuel} units of fuel on a table, which a replica discards \
                 after each step; compute it when the controller is created or in prepare_module, or keep it in the state"
            ),
            Self::OverBudget { step_time, budget } => {
                write!(formatter, "the slowest step takes {step_time:.1?}, above the budget of {budget:?}")
            }
        }
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { findings, step_count, step_time_median, step_time_max, step_budget, fuel } = self;
        writeln!(
            formatter,
            "{step_count} steps; step time: median {step_time_median:.1?}, maximum {step_time_max:.1?}, budget {step_budget:?}"
        )?;
        if let Some(FuelReport { median, maximum, limit }) = fuel {
            writeln!(formatter, "fuel: median {median}, maximum {maximum}, limit {limit}")?;
        }
        if findings.is_empty() {
            return writeln!(
                formatter,
                "PASS: every step gave the same finite result in every order and in every process"
            );
        }
        findings.iter().try_for_each(|finding| writeln!(formatter, "FAIL: {finding}"))
    }
}
