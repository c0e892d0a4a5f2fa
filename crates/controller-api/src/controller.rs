//! The trait that a control law implements.

use std::ops::RangeInclusive;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Condition, Description, Indicator, Input, LoopLimits, Parameter, StoredState, UNLIMITED_RANGE, ValueName};

#[doc(hidden)]
pub const DEFAULT_AGE_LIMIT_MS: u32 = 1000;

/// A deterministic control law. `self` holds its parameters and is shared by all loops and threads.
///
/// A replica executes [`step`](Self::step) for several candidate inputs, on any thread, and discards all results but
/// one. A step must therefore be a pure function of `self`, the state and the input: no clock, no global variable, no
/// I/O, and only the floating-point operations that [`math`](crate::math) lists.
pub trait Controller: Send + Sync + 'static {
    /// Everything that one loop carries from step to step. Replicas compare it byte by byte, so it must not hold NaN,
    /// whose bits differ between processors.
    type State: FromBytes + IntoBytes + Immutable + Copy;

    /// Set it only if a test ties the [version](Description::version) to the results, so that every change of the control law
    /// increases it. Replicas then accept peers with another executable, which allows a rolling upgrade.
    const IS_IDENTIFIED_BY_VERSION: bool = false;

    /// Declares the channels, sources, setpoints and command fields.
    fn get_description(&self) -> Description;

    /// Returns the state of loop `loop_id` before its first step.
    fn get_initial_state(&self, loop_id: u32) -> Self::State;

    /// Returns the state with which a loop starts in a scenario, and never in a deployment. It lets a controller that
    /// waits for an operator command do representative work without one.
    fn get_demonstration_state(&self, loop_id: u32) -> Self::State {
        self.get_initial_state(loop_id)
    }

    /// Returns the readings that a working sensor can give. Any other reading is invalid, like NaN: the channel keeps
    /// its last valid value and ages. Include the readings on which the step must take protective action.
    fn get_plausible_range(&self, _channel_index: usize) -> RangeInclusive<f32> {
        UNLIMITED_RANGE
    }

    /// Returns false for a channel that is only recorded, so that its age does not count as stale input.
    fn is_channel_used(&self, _channel_index: usize) -> bool {
        true
    }

    /// Returns how old a used channel's last valid reading may be before a deployment raises the alarm `stale_input`.
    /// It should be the age at which `step` stops trusting the channel.
    fn get_age_limit_ms(&self, _channel_index: usize) -> u32 {
        DEFAULT_AGE_LIMIT_MS
    }

    /// Returns true for command values that are an operator's trip: they never expire, and only `reset` ends them.
    fn is_latching_command(&self, _values: &[f32]) -> bool {
        false
    }

    /// Has no effect, because a loop's id never changes.
    #[doc(hidden)]
    fn uses_loop_id(&self) -> bool {
        true
    }

    /// Returns true for a command field, such as a mode, in which a new command must have an integer.
    fn is_integer_field(&self, _field_index: usize) -> bool {
        false
    }

    /// Declares names for the values of a mode, which commands, schedules and `status` use. They are not part of the
    /// controller's identity, so adding one converts no stored state.
    fn get_value_names(&self) -> Vec<ValueName> {
        Vec::new()
    }

    /// Declares the conditions that `status`, the metrics and the alerts show while they hold in a loop's state.
    fn get_conditions(&self) -> Vec<Condition> {
        Vec::new()
    }

    /// Declares what an operator sees of a loop. If none names a channel, the first 3 measured channels are columns.
    fn get_indicators(&self) -> Vec<Indicator> {
        Vec::new()
    }

    /// Declares the parameters, in the order of their values in [`Input::parameters`].
    fn get_parameters(&self) -> Vec<Parameter> {
        Vec::new()
    }

    /// Checks that `parameters`, each within its range, are consistent with each other and with the period, and adapts
    /// `limits`, which start as declared. An error must name the parameters in question.
    fn apply_parameters(&self, _parameters: &[f64], _period_ns: i64, _limits: LoopLimits) -> Result<(), String> {
        Ok(())
    }

    /// Runs before a running loop's first step with other `parameters`. Implement it if the meaning of `state` depends on one, as
    /// that of a value in per unit does on the rating, so that the output makes no step. It must be a pure function.
    fn adapt_state(&self, _state: &mut Self::State, _former_parameters: &[f64], _parameters: &[f64]) {}

    /// Runs once in a WebAssembly module, whose steps all start from the memory that it leaves. Fill the tables here that the
    /// step would compute from the period on first use. Native code gets no such call, and keeps its tables between steps.
    fn prepare_module(&self, _period_ns: i64) {}

    /// Advances `state` to the period of `input` and writes `setpoints`, which start at their safe values.
    fn step(&self, state: &mut Self::State, input: &Input, setpoints: &mut [f32]);

    /// Replaces `held`, the setpoints last applied or held, with those that the actuator holds in a missed period.
    /// `declared` has each setpoint's declared safe value.
    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        held.copy_from_slice(declared);
    }

    /// Returns the values of a setpoint that are trips, or [`EMPTY_RANGE`](crate::EMPTY_RANGE). An actuator node keeps a trip
    /// through misses, and lets it pass the ride-through latch. It refuses a controller whose `write_safe_setpoints` keeps a
    /// value of a setpoint with `None`, and one that has trips but no [unknown-state setpoints](Self::get_unknown_state_setpoints).
    fn get_trip_range(&self, _setpoint_index: usize) -> Option<RangeInclusive<f32>> {
        None
    }

    /// Returns the complete setpoints of a loop under an operator's trip. With `None`, they are the declared safe values.
    ///
    /// They replace any trip that an actuator node holds, so each setpoint with trips needs its strongest one. Each value other
    /// than the safe one needs a [trip range](Self::get_trip_range), which keeps it through misses unless it is empty.
    fn get_trip_setpoints(&self) -> Option<Vec<f32>> {
        None
    }

    /// Returns the setpoints that mean "a trip cannot be ruled out". They must differ from the safe values and from the trip
    /// setpoints, and be safe whether or not there was a trip.
    ///
    /// After lost state, `step` gives them until it has feedback, and at no other time. An actuator node holds them from
    /// its start until it applies others, and afterwards signals a miss in their place. So `step` must trip if that
    /// feedback shows them or a trip. The feedback channels have an unknown age until they can show no earlier period than
    /// that of the lost state.
    fn get_unknown_state_setpoints(&self) -> Option<Vec<f32>> {
        None
    }

    /// Returns a hash of the parameters in `self`, so that replicas with different parameters refuse each other. See
    /// [`math::hash_bytes`](crate::math::hash_bytes).
    fn get_parameter_hash(&self) -> u64 {
        0
    }

    /// Returns one reading per channel from normal operation. A node's first steps, which fill the tables that `step` computes
    /// on first use, vary these as well as arbitrary readings. Implement it if the step ignores implausible readings.
    fn get_typical_readings(&self) -> Vec<f32> {
        Vec::new()
    }

    /// Converts a loop's state that another build of this controller has written, or that was stored under another period.
    /// With `None`, `deploy` fails, and a replica that has such state refuses to start, until the operator has decided what to keep.
    /// Like a step, it must be a pure function.
    fn convert_state(&self, _stored: &StoredState) -> Option<Self::State> {
        None
    }
}
