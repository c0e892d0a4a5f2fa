//! What the controller reports to the operator: why the site has tripped, or that it defers the command.

use std::mem::offset_of;

use quorumloop_controller_api::Condition;

use crate::cause::Cause;
use crate::protection::Protection;
use crate::settings::{Settings, TripCondition, TripLimit};
use crate::state::InverterState;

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
        (Cause::RECONNECTION, "the site waits for a normal grid, and for the breaker and the contactor to close"),
        (Cause::EQUIPMENT_LIMIT, "the command is beyond the limit to which the actuator clamps the power"),
    ];
    let limits = settings.trip_limits.iter().enumerate();
    let limits =
        limits.filter_map(|(index, &limit)| Some((Cause::from_trip_limit(index), describe_trip_limit(limit?))));
    let create_condition = |(cause, text): (Cause, String)| Condition {
        name: if cause.is_trip() { "tripped" } else { "command deferred" }.into(),
        cause: text,
        is_critical: cause.is_trip(),
        state_offset: offset_of!(InverterState, protection) + offset_of!(Protection, reported_cause),
        value: cause.0,
    };
    let restarted_delay = Condition {
        name: "reconnection delayed".into(),
        cause: "readings or steps were missing for longer than the age limit, which has restarted the delay".into(),
        is_critical: false,
        state_offset: offset_of!(InverterState, protection) + offset_of!(Protection, has_delay_restarted),
        value: 1,
    };
    let causes = fixed.into_iter().map(|(cause, text)| (cause, text.into())).chain(limits);
    causes.map(create_condition).chain([restarted_delay]).collect()
}
