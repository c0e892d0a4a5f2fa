//! The structures of `include/quorumloop.h`, and their conversion to owned descriptions.

use std::ffi::{CStr, c_char, c_void};

use libloading::os::unix::Library;

use crate::{Channel, CommandField, Condition, Description, Indicator, Parameter, Setpoint, Source, ValueName};

pub const ABI_VERSION: u32 = 1;
/// Above every limit of a description. It stops a garbage count from being used as an array length.
const ARRAY_LENGTH_MAX: usize = 1024;

#[repr(C)]
pub struct RawChannel {
    name: *const c_char,
    unit: *const c_char,
    is_feedback: bool,
    feedback_setpoint: u32,
}

#[repr(C)]
pub struct RawSource {
    name: *const c_char,
    channel_indexes: *const u32,
    channel_count: usize,
}

#[repr(C)]
pub struct RawSetpoint {
    name: *const c_char,
    unit: *const c_char,
    safe_value: f32,
}

#[repr(C)]
pub struct RawCommandField {
    name: *const c_char,
    minimum: f32,
    maximum: f32,
}

#[repr(C)]
pub struct RawCondition {
    name: *const c_char,
    cause: *const c_char,
    is_critical: bool,
    state_offset: usize,
    value: u8,
}

#[repr(C)]
pub struct RawValueName {
    signal: *const c_char,
    value: f32,
    name: *const c_char,
}

#[repr(C)]
pub struct RawIndicator {
    kind: u32,
    index: usize,
    name: *const c_char,
    value: f32,
}

#[repr(C)]
pub struct RawParameter {
    name: *const c_char,
    unit: *const c_char,
    minimum: f64,
    maximum: f64,
    default_value: f64,
}

#[repr(C)]
pub struct RawLimits {
    pub command_ranges: *mut [f32; 2],
    pub plausible_ranges: *mut [f32; 2],
    pub age_limits_ms: *mut u32,
}

#[repr(C)]
pub struct RawInput {
    pub period: i64,
    pub period_ns: i64,
    pub loop_id: u32,
    pub elapsed_periods: u32,
    pub is_state_lost: bool,
    pub values: *const f32,
    pub ages: *const u16,
    pub command: *const f32,
    pub parameters: *const f64,
    pub is_gap_unknown: bool,
    pub is_operator_tripped: bool,
}

pub type InitializePlant = unsafe extern "C" fn(*mut c_void, u32, u64, f64);
pub type AdvancePlant = unsafe extern "C" fn(*mut c_void, f64, *const f32);
pub type SamplePlant = unsafe extern "C" fn(*mut c_void, *mut f32);
pub type SetPlantParameters = unsafe extern "C" fn(*mut c_void, *const f64);
pub type StartEvent = unsafe extern "C" fn(*mut c_void, usize);

#[repr(C)]
pub struct RawPlant {
    pub state_size: usize,
    pub initialize: Option<InitializePlant>,
    pub advance: Option<AdvancePlant>,
    pub sample: Option<SamplePlant>,
    event_kinds: *const *const c_char,
    event_kind_count: usize,
    pub start_event: Option<StartEvent>,
}

pub type InitializeState = unsafe extern "C" fn(*mut c_void, u32);
pub type Step = unsafe extern "C" fn(*mut c_void, *const RawInput, *mut f32);
pub type WriteSafeSetpoints = unsafe extern "C" fn(*mut f32);

/// The functions that a library may export besides `quorumloop_get_controller`.
pub struct OptionalFunctions {
    pub get_plausible_range: Option<unsafe extern "C" fn(u32, *mut f32, *mut f32)>,
    pub get_trip_range: Option<unsafe extern "C" fn(u32, *mut f32, *mut f32)>,
    pub write_trip_setpoints: Option<WriteSafeSetpoints>,
    pub write_unknown_state_setpoints: Option<WriteSafeSetpoints>,
    get_parameters: Option<unsafe extern "C" fn(*mut usize) -> *const RawParameter>,
    pub apply_parameters: Option<unsafe extern "C" fn(*const f64, i64, *const RawLimits) -> *const c_char>,
    pub set_plant_parameters: Option<SetPlantParameters>,
    pub is_channel_used: Option<unsafe extern "C" fn(u32) -> bool>,
    pub get_age_limit_ms: Option<unsafe extern "C" fn(u32) -> u32>,
    pub is_latching_command: Option<unsafe extern "C" fn(*const f32) -> bool>,
    get_conditions: Option<unsafe extern "C" fn(*mut usize) -> *const RawCondition>,
    get_value_names: Option<unsafe extern "C" fn(*mut usize) -> *const RawValueName>,
    get_indicators: Option<unsafe extern "C" fn(*mut usize) -> *const RawIndicator>,
    pub adapt_state: Option<unsafe extern "C" fn(*mut c_void, *const f64, *const f64)>,
    pub convert_state: Option<unsafe extern "C" fn(*mut c_void, *const RawStoredState) -> bool>,
}

#[repr(C)]
pub struct RawStoredState {
    pub loop_id: u32,
    pub version: u32,
    pub stored_period_ns: i64,
    pub period_ns: i64,
    pub bytes: *const c_void,
    pub size: usize,
}

impl OptionalFunctions {
    pub fn find_in_library(library: &Library) -> Self {
        // SAFETY: the header declares these signatures, and the controller that calls them keeps the library loaded.
        unsafe {
            Self {
                get_plausible_range: library.get(b"quorumloop_get_plausible_range").ok().map(|symbol| *symbol),
                get_trip_range: library.get(b"quorumloop_get_trip_range").ok().map(|symbol| *symbol),
                write_trip_setpoints: library.get(b"quorumloop_write_trip_setpoints").ok().map(|symbol| *symbol),
                write_unknown_state_setpoints: library
                    .get(b"quorumloop_write_unknown_state_setpoints")
                    .ok()
                    .map(|symbol| *symbol),
                get_parameters: library.get(b"quorumloop_get_parameters").ok().map(|symbol| *symbol),
                apply_parameters: library.get(b"quorumloop_apply_parameters").ok().map(|symbol| *symbol),
                set_plant_parameters: library.get(b"quorumloop_set_plant_parameters").ok().map(|symbol| *symbol),
                is_channel_used: library.get(b"quorumloop_is_channel_used").ok().map(|symbol| *symbol),
                get_age_limit_ms: library.get(b"quorumloop_get_age_limit_ms").ok().map(|symbol| *symbol),
                is_latching_command: library.get(b"quorumloop_is_latching_command").ok().map(|symbol| *symbol),
                get_conditions: library.get(b"quorumloop_get_conditions").ok().map(|symbol| *symbol),
                get_value_names: library.get(b"quorumloop_get_value_names").ok().map(|symbol| *symbol),
                get_indicators: library.get(b"quorumloop_get_indicators").ok().map(|symbol| *symbol),
                adapt_state: library.get(b"quorumloop_adapt_state").ok().map(|symbol| *symbol),
                convert_state: library.get(b"quorumloop_convert_state").ok().map(|symbol| *symbol),
            }
        }
    }

    pub fn read_parameters(&self) -> Result<Vec<Parameter>, String> {
        let (Some(get_parameters), mut count) = (self.get_parameters, 0) else { return Ok(Vec::new()) };
        // SAFETY: the header requires the result to be null or an array of `count` elements, whose strings are C strings.
        unsafe {
            let pointer = get_parameters(&mut count);
            let parameters = read_array("parameters", pointer, count)?.iter().map(|parameter| {
                let RawParameter { name, unit, minimum, maximum, default_value } = *parameter;
                Parameter::new(read_string(name), read_string(unit), minimum..=maximum, default_value)
            });
            Ok(parameters.collect())
        }
    }

    pub fn read_value_names(&self) -> Result<Vec<ValueName>, String> {
        let (Some(get_value_names), mut count) = (self.get_value_names, 0) else { return Ok(Vec::new()) };
        // SAFETY: the header requires the result to be null or an array of `count` elements, whose strings are C strings.
        unsafe {
            let pointer = get_value_names(&mut count);
            let names = read_array("value names", pointer, count)?.iter();
            Ok(names.map(|raw| ValueName::new(read_string(raw.signal), raw.value, read_string(raw.name))).collect())
        }
    }

    pub fn read_indicators(&self) -> Result<Vec<Indicator>, String> {
        let (Some(get_indicators), mut count) = (self.get_indicators, 0) else { return Ok(Vec::new()) };
        // SAFETY: the header requires the result to be null or an array of `count` elements, whose strings are C strings.
        unsafe {
            let pointer = get_indicators(&mut count);
            let convert_indicator = |&RawIndicator { kind, index, name, value }: &RawIndicator| match kind {
                0 => Ok(Indicator::FastChannel { channel_index: index }),
                1 => Ok(Indicator::Column { channel_index: index }),
                2 => Ok(Indicator::AdditiveColumn { channel_index: index }),
                3 => Ok(Indicator::State { setpoint_index: index, name: read_string(name), value }),
                4 => Ok(Indicator::ReconnectionTimer { state_offset: index, parameter_name: read_string(name) }),
                _ => Err(format!("the kind of an indicator is {kind}, expected 0 to 4")),
            };
            read_array("indicators", pointer, count)?.iter().map(convert_indicator).collect()
        }
    }

    pub fn read_conditions(&self) -> Result<Vec<Condition>, String> {
        let (Some(get_conditions), mut count) = (self.get_conditions, 0) else { return Ok(Vec::new()) };
        // SAFETY: the header requires the result to be null or an array of `count` elements, whose strings are C strings.
        unsafe {
            let pointer = get_conditions(&mut count);
            let conditions = read_array("conditions", pointer, count)?.iter().map(|condition| {
                let RawCondition { name, cause, is_critical, state_offset, value } = *condition;
                Condition { name: read_string(name), cause: read_string(cause), is_critical, state_offset, value }
            });
            Ok(conditions.collect())
        }
    }
}

/// A reference to this type or to [`RawPlant`] exists only for a structure that a library returned, so its non-null
/// pointers are valid as the header requires.
#[repr(C)]
pub struct RawController {
    abi_version: u32,
    version: u32,
    name: *const c_char,
    pub parameter_hash: u64,
    channels: *const RawChannel,
    channel_count: usize,
    sources: *const RawSource,
    source_count: usize,
    setpoints: *const RawSetpoint,
    setpoint_count: usize,
    command_fields: *const RawCommandField,
    command_field_count: usize,
    pub state_size: usize,
    pub initialize_state: Option<InitializeState>,
    pub step: Option<Step>,
    pub write_safe_setpoints: Option<WriteSafeSetpoints>,
    pub plant: Option<&'static RawPlant>,
}

impl RawController {
    pub fn read_description(&self) -> Result<Description, String> {
        // SAFETY: the header requires each pointer to be null or to point to a C string, or to an array of the length
        // beside it.
        unsafe {
            let channels = read_array("channels", self.channels, self.channel_count)?.iter().map(|channel| Channel {
                name: read_string(channel.name),
                unit: read_string(channel.unit),
                feedback_setpoint: channel.is_feedback.then_some(channel.feedback_setpoint as usize),
            });
            let sources = read_array("sources", self.sources, self.source_count)?.iter().map(|source| {
                let indexes = read_array("channel_indexes", source.channel_indexes, source.channel_count)?;
                Ok(Source::new(read_string(source.name), indexes.iter().map(|&index| index as usize)))
            });
            let setpoints = read_array("setpoints", self.setpoints, self.setpoint_count)?.iter().map(|setpoint| {
                Setpoint::new(read_string(setpoint.name), read_string(setpoint.unit), setpoint.safe_value)
            });
            let command_fields = read_array("command_fields", self.command_fields, self.command_field_count)?
                .iter()
                .map(|field| CommandField::new(read_string(field.name), field.minimum..=field.maximum));
            Ok(Description {
                name: read_string(self.name),
                version: self.version,
                channels: channels.collect(),
                sources: sources.collect::<Result<_, String>>()?,
                setpoints: setpoints.collect(),
                command_fields: command_fields.collect(),
            })
        }
    }
}

impl RawPlant {
    pub fn read_event_kinds(&self) -> Result<Vec<String>, String> {
        // SAFETY: the header requires `event_kinds` to be null or to point to `event_kind_count` C strings.
        unsafe {
            let kinds = read_array("event_kinds", self.event_kinds, self.event_kind_count)?;
            Ok(kinds.iter().map(|&kind| read_string(kind)).collect())
        }
    }
}

/// # Safety
///
/// `pointer` is null, or points to `length` elements that outlive the result.
unsafe fn read_array<'a, T>(field: &str, pointer: *const T, length: usize) -> Result<&'a [T], String> {
    match length {
        0 => Ok(&[]),
        _ if length > ARRAY_LENGTH_MAX => Err(format!("the count of {field} is {length}, above every limit")),
        _ if pointer.is_null() => Err(format!("{field} is NULL, but its count is {length}")),
        // SAFETY: guaranteed by the caller.
        _ => Ok(unsafe { std::slice::from_raw_parts(pointer, length) }),
    }
}

/// Returns an empty string for a null pointer.
///
/// # Safety
///
/// `pointer` is null, or points to a C string.
pub unsafe fn read_string(pointer: *const c_char) -> String {
    if pointer.is_null() {
        return String::new();
    }
    // SAFETY: guaranteed by the caller.
    unsafe { CStr::from_ptr(pointer) }.to_string_lossy().into_owned()
}
