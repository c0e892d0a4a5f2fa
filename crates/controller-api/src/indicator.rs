//! What an operator sees of a loop in `status`, the metrics and the telemetry history.

use serde::{Deserialize, Serialize};

use crate::{Description, DescriptionError, Parameter};

/// The most indicators that a controller can declare.
pub const INDICATOR_COUNT_MAX: usize = 64;
/// Without declared indicators, this many of the first measured channels are columns of `status`.
const DEFAULT_COLUMN_COUNT: usize = 3;

/// One item of the operator's view. It changes no step, so replicas do not compare it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Indicator {
    /// A channel that the history keeps at its full rate. All others are kept once a second.
    FastChannel {
        /// Its index in [`Description::channels`].
        channel_index: usize,
    },
    /// A fast channel that is also a column of `status`.
    Column {
        /// Its index in [`Description::channels`].
        channel_index: usize,
    },
    /// A column whose sum over several loops is meaningful, such as a power.
    AdditiveColumn {
        /// Its index in [`Description::channels`].
        channel_index: usize,
    },
    /// Names the loop's state while a setpoint has `value`. The first that holds applies. A trip is always `tripped`.
    State {
        /// Its index in [`Description::setpoints`].
        setpoint_index: usize,
        /// A word such as `standby`.
        name: String,
        /// The setpoint's value in that state.
        value: f32,
    },
    /// Lets `status` count down the delay that ends a trip.
    ReconnectionTimer {
        /// The offset of a `u32` in [`Controller::State`](crate::Controller::State): the periods of the delay that have
        /// passed, or 0 while it does not run.
        state_offset: usize,
        /// The parameter that holds the delay in seconds.
        parameter_name: String,
    },
}

impl Indicator {
    /// Returns the channel that the history keeps at its full rate for it.
    pub fn find_channel_index(&self) -> Option<usize> {
        match *self {
            Self::FastChannel { channel_index }
            | Self::Column { channel_index }
            | Self::AdditiveColumn { channel_index } => Some(channel_index),
            Self::State { .. } | Self::ReconnectionTimer { .. } => None,
        }
    }
}

/// Returns `declared`, with columns for the first measured channels if it names no channel.
#[doc(hidden)]
pub fn complete_indicators(mut declared: Vec<Indicator>, description: &Description) -> Vec<Indicator> {
    if declared.iter().all(|indicator| indicator.find_channel_index().is_none()) {
        let indexes =
            (0..description.channels.len()).filter(|&it| description.channels[it].feedback_setpoint.is_none());
        declared.extend(indexes.take(DEFAULT_COLUMN_COUNT).map(|channel_index| Indicator::Column { channel_index }));
    }
    declared
}

/// Checks `indicators` against a controller's other declarations, and the size of its own state.
#[doc(hidden)]
pub fn validate_indicators(
    indicators: &[Indicator],
    description: &Description,
    parameters: &[Parameter],
    state_size: usize,
) -> Result<(), DescriptionError> {
    let (channel_count, setpoint_count) = (description.channels.len(), description.setpoints.len());
    let find_defect = |(index, indicator): (usize, &Indicator)| {
        let is_same_channel = |other: &Indicator| other.find_channel_index() == indicator.find_channel_index();
        let defect = match (indicator, indicator.find_channel_index()) {
            _ if index == INDICATOR_COUNT_MAX => format!("exceeds the limit of {INDICATOR_COUNT_MAX}"),
            (_, Some(channel)) if channel >= channel_count => {
                format!("has channel index {channel}, but channel count is {channel_count}")
            }
            (_, Some(channel)) if indicators[..index].iter().any(is_same_channel) => {
                format!("repeats channel index {channel}")
            }
            (Indicator::State { setpoint_index, .. }, _) if *setpoint_index >= setpoint_count => {
                format!("has setpoint index {setpoint_index}, but setpoint count is {setpoint_count}")
            }
            (Indicator::State { name, .. }, _)
                if !(1..=32).contains(&name.len()) || name.contains(char::is_control) =>
            {
                format!("has the name {name:?}, expected one line of 1 to 32 bytes")
            }
            (Indicator::ReconnectionTimer { state_offset, .. }, _) if state_offset.saturating_add(4) > state_size => {
                format!("has state_offset {state_offset}, but the state has {state_size} bytes")
            }
            (Indicator::ReconnectionTimer { parameter_name, .. }, _)
                if !parameters.iter().any(|parameter| parameter.name == *parameter_name) =>
            {
                format!("names the undeclared parameter {parameter_name:?}")
            }
            _ => return None,
        };
        Some(DescriptionError {
            controller_name: description.name.clone(),
            reason: format!("indicator {index} {defect}"),
        })
    };
    indicators.iter().enumerate().find_map(find_defect).map_or(Ok(()), Err)
}
