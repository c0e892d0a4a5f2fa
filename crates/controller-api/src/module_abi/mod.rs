//! The interface between a node and a controller that is a WebAssembly module.
//!
//! A module exports `quorumloop_call_v1`, which takes a [`Function`]. Arguments and results pass through its [`Exchange`].
//! `include/quorumloop_module.c` implements this for C, and [`export_controller`](crate::export_controller) for Rust. Built modules
//! depend on every layout here, and on the serialization of each type in a [`Declaration`], so a change needs a new export name.

mod guest;

use std::ops::RangeInclusive;

pub use guest::{Guest, PlantFactory};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes};

use crate::{
    CHANNEL_COUNT_MAX, COMMAND_FIELD_COUNT_MAX, Condition, Description, Indicator, PARAMETER_COUNT_MAX, Parameter,
    SETPOINT_COUNT_MAX, ValueName,
};

/// The size of [`Exchange::state`].
pub const STATE_BUFFER_SIZE: usize = 16384;

/// The argument of the module's export. Each comment names the fields of the [`Exchange`] that are used besides the header.
#[derive(Clone, Copy, Debug, TryFromBytes)]
#[repr(u32)]
pub enum Function {
    /// Returns the address of the exchange.
    LocateExchange,
    /// Runs once. All later calls start from the memory that it leaves.
    Initialize,
    /// Writes the [`Declaration`] to `data` in the postcard format, and returns its size.
    Describe,
    /// Writes `state`, which starts as zeros.
    InitialState,
    /// The same for a scenario.
    DemonstrationState,
    /// Reads `command`, `values`, `ages` and `parameters`, and updates `state` and `setpoints`.
    Step,
    /// Updates `setpoints`. `values` has the declared safe values.
    SafeSetpoints,
    /// Reads `command`, and returns 0 or 1.
    IsLatchingCommand,
    /// Reads the stored state from `data`, updates `state`, and returns 1 if it has converted it.
    ConvertState,
    /// Reads `parameters` and updates the three limits. Returns 1, or else 0 with a `message`.
    ApplyParameters,
    /// Creates the only plant of this instance, whose memory is then kept between calls.
    CreatePlant,
    /// Reads `parameters`.
    SetPlantParameters,
    /// Reads `setpoints`.
    AdvancePlant,
    /// Writes `values`.
    SamplePlant,
    /// Starts the event with the index `argument`.
    StartEvent,
    /// Reads `parameters` and the former ones from `data`, and updates `state`. It is called only if [`Declaration::adapts_state`].
    AdaptState,
    /// Gets only the period, and steps start from the memory that it leaves. It is called only if [`Declaration::has_preparation`].
    PrepareModule,
}

/// The scalar arguments of all functions, named as in [`Input`](crate::Input), [`StoredState`](crate::StoredState) and
/// [`PlantSettings`](crate::PlantSettings). A flag is 0 or 1.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
#[allow(missing_docs)]
pub struct Header {
    pub period: i64,
    pub period_ns: i64,
    pub stored_period_ns: i64,
    pub seed: u64,
    pub noise_scale: f64,
    pub elapsed_s: f64,
    pub loop_id: u32,
    pub elapsed_periods: u32,
    /// An event's index, or a stored state's version, which is `u32::MAX` if it is unknown.
    pub argument: u32,
    pub data_size: u32,
    /// Set by the module.
    pub message_size: u32,
    pub channel_count: u8,
    pub setpoint_count: u8,
    pub command_field_count: u8,
    pub parameter_count: u8,
    pub has_command: u8,
    pub has_had_command: u8,
    pub is_state_lost: u8,
    pub is_gap_unknown: u8,
    pub is_operator_tripped: u8,
    pub reserved: [u8; 51],
}

impl Default for Header {
    fn default() -> Self {
        zerocopy::FromZeros::new_zeroed()
    }
}

/// A module's static buffer. A range is its minimum and its maximum.
#[derive(FromBytes)]
#[repr(C, align(64))]
#[allow(missing_docs)]
pub struct Exchange {
    pub header: Header,
    pub setpoints: [f32; SETPOINT_COUNT_MAX],
    pub command: [f32; COMMAND_FIELD_COUNT_MAX],
    pub ages: [u16; CHANNEL_COUNT_MAX],
    pub values: [f32; CHANNEL_COUNT_MAX],
    pub parameters: [f64; PARAMETER_COUNT_MAX],
    pub state: [u8; STATE_BUFFER_SIZE],
    pub command_ranges: [[f32; 2]; COMMAND_FIELD_COUNT_MAX],
    pub plausible_ranges: [[f32; 2]; CHANNEL_COUNT_MAX],
    pub age_limits_ms: [u32; CHANNEL_COUNT_MAX],
    /// UTF-8 text that explains a refusal or the next trap.
    pub message: [u8; 1024],
    pub data: [u8; 65536],
}

// `include/quorumloop_module.c` asserts the same.
const _: () = assert!(std::mem::offset_of!(Exchange, state) == 2752 && size_of::<Exchange>() == 88640);

/// What a controller declares about one channel besides its name and unit.
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ChannelDeclaration {
    pub plausible_range: RangeInclusive<f32>,
    pub is_used: bool,
    pub age_limit_ms: u32,
}

/// The results of all methods of a [`Controller`](crate::Controller) that take no state, input or parameters.
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Declaration {
    pub description: Description,
    pub state_size: u32,
    pub channels: Vec<ChannelDeclaration>,
    /// By setpoint.
    pub trip_ranges: Vec<Option<RangeInclusive<f32>>>,
    pub integer_field_indexes: Vec<usize>,
    pub trip_setpoints: Option<Vec<f32>>,
    pub unknown_state_setpoints: Option<Vec<f32>>,
    pub typical_readings: Vec<f32>,
    pub conditions: Vec<Condition>,
    pub parameters: Vec<Parameter>,
    /// `None` if the module has no plant.
    pub event_kinds: Option<Vec<String>>,
    /// A declaration may end before this list or any later one, which is then empty.
    pub value_names: Vec<ValueName>,
    pub indicators: Vec<Indicator>,
    /// False if the declaration ends before it.
    pub adapts_state: bool,
    /// The same.
    pub has_preparation: bool,
}
