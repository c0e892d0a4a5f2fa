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
    AGE_UNKNOWN, COMMAND_FIELD_COUNT_MAX, Channel, ClosedLoop, CommandError, CommandField, CommandValues, Condition,
    Controller, Description, DescriptionError, EMPTY_RANGE, Indicator, Input, LoopLimits, NoisePlant, Parameter, Plant,
    PlantSettings, Program, Registration, Registry, RegistryError, SETPOINT_COUNT_MAX, SOURCE_CHANNEL_COUNT_MAX,
    SOURCE_COUNT_MAX, STATE_SIZE_MAX, Setpoint, Source, StepContext, StepError, StoredState, TRACE_EVENT_KIND, Trace,
    UNLIMITED_RANGE, ValueName, math,
};
pub use quorumloop_engine::{ActuatorDevice, LoopName, SensorDevice};
pub use {anyhow, zerocopy};

/// What a device node, or a program that dispatches commands, needs from a deployment.
pub mod operations {
    pub use quorumloop_configuration::{Address, Configuration, NodeConfiguration, NodeKind, Site, replace_node};
    pub use quorumloop_daemon::log::start_node_log;
    pub use quorumloop_daemon::{Daemon, DeviceHealth, DeviceReporter, DeviceSettingsError};

    /// Sends commands, trips and resets to the replicas, and awaits their outcome.
    ///
    /// ```no_run
    /// use quorumloop::operations::dispatch::{Command, Outcome, Request, dispatch_command};
    /// use quorumloop::operations::{Configuration, keys};
    ///
    /// # fn run(configuration: &Configuration) -> quorumloop::anyhow::Result<()> {
    /// let key_path = keys::get_key_path(&configuration.get_directory(), keys::OPERATOR_NAME);
    /// let key = keys::read_key_file(&key_path, keys::OPERATOR_NAME, &configuration.operator_public_key)?;
    /// let command = Command { values: [1500.0, 0.0, 1.0].into_iter().collect(), ..Command::default() };
    /// let outcome = dispatch_command(configuration, &key, 0, Request::Command(command))?;
    /// assert!(matches!(outcome, Outcome::InEffect { .. }), "{outcome:?}");
    /// # Ok(())
    /// # }
    /// ```
    ///
    /// The client reads each loop's state, and signs for that state. The operator's Ed25519 key signs this message, in
    /// which numbers are little-endian and values are `f32`:
    ///
    /// ```text
    /// message = "quorumloop command 4" + cluster id + for each loop: (u32 loop + u64 binding + u32 frame size + frame)
    /// frame   = u8 kind + u8 flags + u64 id + u32 key + i64 epoch + u64 version + u32 trip count
    ///           + i64 first period + u32 further periods + 32 bytes by kind + values + fallback values
    /// ```
    ///
    /// The binding is a hash of the loop's name, the controller and the period.
    pub mod dispatch {
        pub use quorumloop_client::dispatch::{
            Activation, Command, DispatchReport, DispatchResult, LoopClocks, Outcome, Request, RunningController,
            Sequence, dispatch_command, dispatch_commands, read_period,
        };
    }

    /// Reads the operator's secret key, which signs commands.
    pub mod keys {
        pub use quorumloop_configuration::keys::{OPERATOR_NAME, get_key_path, read_key_file};
    }
}
