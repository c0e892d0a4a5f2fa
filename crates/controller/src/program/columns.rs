//! The numbers that telemetry reads from a loop after a step.

use std::cell::LazyCell;

use crate::{AGE_UNKNOWN, Description, Indicator, Program};

/// At any period, a reading that is lost twice in a row is not stale.
const AGE_LIMIT_MIN: i64 = 2;

/// One number of a sample. It is NaN where the loop has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    /// The last valid reading of the channel with this index, unless it is older than its age limit.
    Channel(usize),
    /// The step's result for the setpoint with this index.
    Setpoint(usize),
    /// The field with this index of the command in force.
    Command(usize),
    /// 1 under an operator's trip, and otherwise 0.
    OperatorTrip,
    /// The seconds that remain of a running [`Indicator::ReconnectionTimer`].
    Reconnection,
}

impl Program {
    /// See [`Controller::get_indicators`](crate::Controller::get_indicators).
    pub fn get_indicators(&self) -> &[Indicator] {
        &self.law.indicators
    }

    /// Returns every column. The channels come first, so that a channel's index is that of its column.
    pub fn list_columns(&self) -> Vec<Column> {
        let Description { channels, setpoints, command_fields, .. } = self.get_description();
        ((0..channels.len()).map(Column::Channel))
            .chain((0..setpoints.len()).map(Column::Setpoint))
            .chain((0..command_fields.len()).map(Column::Command))
            .chain([Column::OperatorTrip, Column::Reconnection])
            .collect()
    }

    /// Returns the name by which users select `column`, and its unit.
    pub fn describe_column(&self, column: Column) -> (String, &str) {
        let Description { channels, setpoints, command_fields, .. } = self.get_description();
        match column {
            Column::Channel(index) => (channels[index].name.clone(), &channels[index].unit),
            Column::Setpoint(index) => (format!("setpoint.{}", setpoints[index].name), &setpoints[index].unit),
            Column::Command(index) => (format!("command.{}", command_fields[index].name), ""),
            Column::OperatorTrip => ("loop.operator_trip".into(), ""),
            Column::Reconnection => ("loop.reconnection".into(), "s"),
        }
    }

    /// Returns the age in periods above which a reading of the channel is stale.
    pub fn compute_age_limit(&self, loop_id: u32, channel_index: usize, period_ns: i64) -> u16 {
        let limit_ns = i64::from(self.get_profile(loop_id).age_limits_ms[channel_index]) * 1_000_000;
        (limit_ns / period_ns).clamp(AGE_LIMIT_MIN, (AGE_UNKNOWN - 1).into()) as u16
    }

    /// Returns whether `setpoints` are a trip, or those of the unknown state.
    pub fn are_tripped(&self, setpoints: &[f32]) -> bool {
        self.get_unknown_state_setpoints() == Some(setpoints)
            || setpoints.iter().enumerate().any(|(index, &value)| self.is_trip(index, value))
    }

    /// Yields the value of each of `columns` after a step that gave `setpoints`, which are empty if it failed. It does not allocate.
    pub fn read_columns<'a>(
        &'a self,
        (loop_id, period_ns): (u32, i64),
        (state, setpoints): (&'a [u8], &'a [f32]),
        columns: &'a [Column],
    ) -> impl Iterator<Item = f32> + 'a {
        let commands = LazyCell::new(|| {
            let (commands, interval) = (self.get_command_state(state), self.get_loop_time(state).get_interval());
            (commands.is_tripped, commands.find_values_in_force(interval).cloned())
        });
        let (values, ages) = (state.as_chunks().0, self.get_channel_ages(state).as_chunks().0);
        let read_column = move |&column: &Column| match column {
            Column::Channel(index) => {
                let age = u16::from_le_bytes(ages[index]);
                (age == 0 || age <= self.compute_age_limit(loop_id, index, period_ns))
                    .then(|| f32::from_le_bytes(values[index]))
            }
            Column::Setpoint(index) => setpoints.get(index).copied(),
            Column::Command(index) => commands.1.as_ref().and_then(|values| values.get(index).copied()),
            Column::OperatorTrip => Some(commands.0.into()),
            Column::Reconnection => {
                self.find_remaining_delay_s(loop_id, period_ns, state).filter(|_| self.are_tripped(setpoints))
            }
        };
        columns.iter().map(read_column).map(|value| value.unwrap_or(f32::NAN))
    }

    fn find_remaining_delay_s(&self, loop_id: u32, period_ns: i64, state: &[u8]) -> Option<f32> {
        self.get_indicators().iter().find_map(|indicator| {
            let Indicator::ReconnectionTimer { state_offset, parameter_name } = indicator else { return None };
            let period_count =
                u32::from_le_bytes(*state[self.get_controller_state_offset() + state_offset..].first_chunk()?);
            let index = self.law.parameters.iter().position(|parameter| parameter.name == *parameter_name)?;
            let delay_s = self.get_profile(loop_id).parameter_set.get_values()[index];
            let remaining_s = delay_s - f64::from(period_count) * period_ns as f64 / 1e9;
            (period_count > 0).then(|| if remaining_s > 0.0 { remaining_s.ceil() as f32 } else { 0.0 })
        })
    }

    /// Returns the word for a loop's state. `values` are those of [`list_columns`](Self::list_columns).
    pub fn describe_state(&self, values: &[f32]) -> &str {
        let description = self.get_description();
        let (setpoints, rest) = values[description.channels.len()..].split_at(description.setpoints.len());
        if rest[description.command_fields.len()] == 1.0 || self.are_tripped(setpoints) {
            return "tripped";
        }
        let declared = self.get_indicators().iter().find_map(|indicator| match indicator {
            Indicator::State { setpoint_index, name, value } if setpoints[*setpoint_index] == *value => Some(&**name),
            _ => None,
        });
        declared.unwrap_or(if setpoints[0].is_nan() { "failing" } else { "running" })
    }
}
