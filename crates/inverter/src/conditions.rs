//! What the controller reports to the operator: why the site has tripped, or that it defers the command.

use std::mem::offset_of;

use quorumloop_controller_api::{Condition, Parameter};

use crate::cause::Cause;
use crate::cutoffs::Cutoffs;
use crate::parameters::list_trip_parameters;
use crate::protection::Protection;
use crate::settings::{Settings, TripCondition};
use crate::state::InverterState;

fn describe_trip_limit(condition: TripCondition, [limit, duration]: [Parameter; 2]) -> String {
    let subject = match condition {
        TripCondition::VoltageAbovePu(_) => "voltage above",
        TripCondition::VoltageBelowPu(_) => "voltage below",
        TripCondition::FrequencyAboveHz(_) => "frequency above",
        TripCondition::FrequencyBelowHz(_) => "frequency below",
    };
    format!("{subject} {{{}}} {} for {{{}}} s", limit.name, limit.unit, duration.name)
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
        (
            Cause::REVERSE_POWER,
            "the measured power had the opposite sign of its setpoint; correct that, then command standby",
        ),
    ];
    let limits = settings.trip_limits.iter().enumerate().filter_map(|(index, &limit)| Some((index, limit?.condition)));
    let limits = limits.zip(list_trip_parameters(settings)).map(|((index, condition), parameters)| {
        (Cause::from_trip_limit(index), describe_trip_limit(condition, parameters))
    });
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
    let ceiling = Condition {
        name: "power limited".into(),
        cause: "a battery limit has cut the power repeatedly, so the site approaches that power slowly".into(),
        is_critical: false,
        state_offset: offset_of!(InverterState, cutoffs) + offset_of!(Cutoffs, has_ceiling),
        value: 1,
    };
    let causes = fixed.into_iter().map(|(cause, text)| (cause, text.into())).chain(limits);
    causes.map(create_condition).chain([restarted_delay, ceiling]).collect()
}
