//! Byzantine state machine replication with eager parallel execution, for hard real-time control.
//!
//! Implement [`Controller`] and [`Plant`], add them to a [`Registry`], and pass that to [`run_cli`] from `main`. For
//! real I/O, implement [`SensorDevice`], [`ActuatorDevice`] and [`Devices`], and call [`run_cli_with_devices`].

#![warn(missing_docs)]

mod cli;
mod devices;
mod merge;
mod time_of_day;

pub use cli::{run_cli, run_cli_with_devices};
pub use devices::Devices;
pub use quorumloop_controller::{
    AGE_UNKNOWN, COMMAND_FIELD_COUNT_MAX, Channel, ClosedLoop, Command, CommandError, CommandField, CommandIssue,
    CommandValues, Condition, Controller, Description, DescriptionError, EMPTY_RANGE, Input, LoopLimits, NoisePlant,
    Parameter, Plant, PlantSettings, Program, Registration, Registry, RegistryError, SETPOINT_COUNT_MAX,
    SOURCE_CHANNEL_COUNT_MAX, SOURCE_COUNT_MAX, STATE_SIZE_MAX, Setpoint, Source, StepContext, StepError, StoredState,
    TRACE_EVENT_KIND, Trace, UNLIMITED_RANGE, math,
};
pub use quorumloop_engine::{ActuatorDevice, LoopName, SensorDevice};
pub use {anyhow, zerocopy};

/// What a device node, or a program that dispatches commands, needs from a deployment.
pub mod operations {
    pub use quorumloop_configuration::{Address, Configuration, NodeConfiguration, NodeKind, Site, replace_node};
    pub use quorumloop_daemon::log::start_node_log;
    pub use quorumloop_daemon::{Daemon, DeviceHealth, DeviceReporter, DeviceSettingsError};

    /// Signs operator commands, sends them to the replicas and awaits their outcome.
    ///
    /// The operator's Ed25519 key signs this message. Numbers are little-endian, and values are `f32`.
    ///
    /// ```text
    /// frame   = u64 sequence + i48 activation period + i48 expiry period + i32 lead time + u8 flags
    ///           + values + fallback values
    /// message = "quorumloop command 3" + cluster id + u32 loop + u64 binding + i64 signing time + u8 is resubmission
    ///           + frame
    /// ```
    ///
    /// The highest expiry means never. The lead time is the microseconds from the time of issue to the activation's
    /// tick. The flags are 2, plus 1 with a fallback, 4 for an explicit sequence number and 8 for a repetition. Without
    /// a fallback, its values are zeros. The binding comes from `Cluster::get_loop_binding`, and is a hash of the loop's
    /// name, the controller and the period.
    ///
    /// Take the time of issue from [`LoopClocks::read_time`](dispatch::LoopClocks::read_time), and pass it to
    /// [`Command::set_issue_time`](crate::Command::set_issue_time).
    pub mod dispatch {
        pub use quorumloop_client::dispatch::{
            DispatchResult, LoopClocks, Outcome, RunningController, SignedCommand, dispatch_command, dispatch_commands,
            read_period,
        };
    }

    /// Reads the operator's secret key, which signs commands.
    pub mod keys {
        pub use quorumloop_configuration::keys::{OPERATOR_NAME, get_key_path, read_key_file};
    }
}
