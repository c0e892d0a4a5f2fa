//! What `status` shows of an inverter, and what its history keeps at the full rate.

use std::mem::offset_of;

use quorumloop_controller_api::Indicator;

use crate::protection::Protection;
use crate::site::{Mode, channel, setpoint};
use crate::state::InverterState;

pub(crate) fn list_indicators() -> Vec<Indicator> {
    let columns = [
        Indicator::AdditiveColumn { channel_index: channel::ACTIVE_POWER },
        Indicator::Column { channel_index: channel::STATE_OF_CHARGE },
    ];
    let fast_channels = [
        channel::REACTIVE_POWER,
        channel::FREQUENCY,
        channel::GRID_VOLTAGE,
        channel::PHASE_CURRENTS.start,
        channel::FEEDBACK.start + setpoint::ACTIVE_POWER,
        channel::FEEDBACK.start + setpoint::MODE,
    ];
    let states = [(Mode::Standby, "standby"), (Mode::Run, "running"), (Mode::Cease, "ceased")].map(|(mode, name)| {
        Indicator::State { setpoint_index: setpoint::MODE, name: name.into(), value: mode.to_value() }
    });
    let timer = Indicator::ReconnectionTimer {
        state_offset: offset_of!(InverterState, protection) + offset_of!(Protection, enter_service_timer),
        parameter_name: "enter_service_delay_s".into(),
    };
    let fast_channels = fast_channels.map(|channel_index| Indicator::FastChannel { channel_index });
    columns.into_iter().chain(fast_channels).chain(states).chain([timer]).collect()
}
