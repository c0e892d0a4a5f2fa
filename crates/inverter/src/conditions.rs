//! What the controller reports to the operator: why the site has tripped, or that it defers the command.

use std::mem::offset_of;

use quorumloop_controller::Condition;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::controller::InverterState;
use crate::protection::Protection;
use crate::settings::{Settings, TripCondition, TripLimit};

/// Stored states contain these values.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub(crate) struct Cause(u8);

impl Cause {
    pub const NONE: Self = Self(0);
    pub const DROOP: Self = Self(1);
    pub const OPERATOR: Self = Self(2);
    pub const BATTERY_ALARM: Self = Self(3);
    pub const INSULATION: Self = Self(4);
    pub const HYDROGEN: Self = Self(5);
    pub const EMERGENCY_STOP: Self = Self(6);
    pub const OPEN_SWITCH: Self = Self(7);
    pub const LOST_STATE: Self = Self(8);
    pub const UNRECORDED: Self = Self(9);

    /// `index` is that of the limit in [`Settings::trip_limits`].
    pub fn from_trip_limit(index: usize) -> Self {
        Self(16 + index as u8)
    }

    /// Other settings have other trip limits, so a converted state does not name one.
    pub fn forget_trip_limit(self) -> Self {
        Self(self.0.min(Self::UNRECORDED.0))
    }
}

fn describe_trip_limit(TripLimit { condition, duration_ms }: TripLimit) -> String {
    let duration_s = f64::from(duration_ms) / 1e3;
    match condition {
        TripCondition::VoltageAbovePu(limit) => format!("voltage above {limit} pu for {duration_s} s"),
        TripCondition::VoltageBelowPu(limit) => format!("voltage below {limit} pu for {duration_s} s"),
        TripCondition::FrequencyAboveHz(limit) => format!("frequency above {limit} Hz for {duration_s} s"),
        TripCondition::FrequencyBelowHz(limit) => format!("frequency below {limit} Hz for {duration_s} s"),
    }
}

pub(crate) fn list_conditions(settings: &Settings) -> Vec<Condition> {
    let fixed = [
        (Cause::DROOP, "droop holds the active power until the frequency is back in its deadband"),
        (Cause::OPERATOR, "the reconnection delay after the operator's trip has not passed"),
        (Cause::BATTERY_ALARM, "battery alarm"),
        (Cause::INSULATION, "low insulation resistance"),
        (Cause::HYDROGEN, "high hydrogen concentration"),
        (Cause::EMERGENCY_STOP, "emergency stop"),
        (Cause::OPEN_SWITCH, "the breaker or the contactor was open"),
        (Cause::LOST_STATE, "state was lost, and no feedback ruled out a trip"),
        (Cause::UNRECORDED, "the stored state does not have the cause"),
    ];
    let limits = settings.trip_limits.iter().enumerate();
    let limits =
        limits.filter_map(|(index, &limit)| Some((Cause::from_trip_limit(index), describe_trip_limit(limit?))));
    let create_condition = |(cause, text): (Cause, String)| Condition {
        name: if cause == Cause::DROOP { "command deferred" } else { "tripped" }.into(),
        cause: text,
        is_critical: cause != Cause::DROOP,
        state_offset: offset_of!(InverterState, protection) + offset_of!(Protection, reported_cause),
        value: cause.0,
    };
    fixed.into_iter().map(|(cause, text)| (cause, text.into())).chain(limits).map(create_condition).collect()
}
