//! Validates what the operator does in a scenario: the `[[command]]`, `[[schedule]]`, `[[trip]]` and `[[reset]]` tables,
//! and the resets of the ride-through latch.

use crate::ranges::{Checked, convert_time};
use crate::{Scenario, ScheduledCommand};
use quorumloop_controller::commands::{Action, CommandValues, Row, SequenceRule, Setting};
use quorumloop_wire::{LoopId, Period};
use serde::Deserialize;

/// A reset stays requested for this many periods, so that a short stall of the actuator does not lose it.
const RESET_PERIOD_COUNT: Period = 16;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommandTable {
    #[serde(default)]
    at_ms: f64,
    delay_ms: Option<f64>,
    duration_ms: Option<f64>,
    loops: Option<Vec<LoopId>>,
    values: Vec<f32>,
    fallback: Option<Vec<f32>>,
    sequence: Option<u64>,
    to: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScheduleTable {
    #[serde(default)]
    at_ms: f64,
    loops: Option<Vec<LoopId>>,
    /// Each is a time in milliseconds, then the values. None clears the schedule.
    rows: Vec<Vec<f64>>,
    to: Option<Vec<String>>,
}

/// A `[[trip]]` or a `[[reset]]`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TripTable {
    #[serde(default)]
    pub at_ms: f64,
    pub loops: Option<Vec<LoopId>>,
    pub to: Option<Vec<String>>,
}

impl Scenario {
    /// A scenario that `is_recorded` was validated by the version and the controller that ran it.
    pub(crate) fn convert_command(&self, table: CommandTable, is_recorded: bool) -> Checked<ScheduledCommand> {
        let program = &self.registration.program;
        let fields = &program.get_description().command_fields;
        if fields.is_empty() {
            return Err(format!("controller {:?} declares no command fields", self.controller));
        }
        let convert_target = |key: &str, values: Vec<f32>| {
            let names: Vec<_> = fields.iter().map(|field| &field.name).collect();
            (CommandValues::try_from(&values[..]).ok().filter(|values| values.len() == fields.len()))
                .map(|values| program.create_target(values))
                .ok_or_else(|| format!("{key} = {values:?}: expected one number for each of {names:?}"))
        };
        let count_periods = |key, value: Option<f64>, maximum_ms| {
            let time = value.map(|value| convert_time(key, value, self.timing.period_ns as f64 / 1e6..=maximum_ms));
            time.transpose().map(|time| time.map(|time| self.timing.get_period(time)))
        };
        if table.sequence == Some(0) {
            return Err("sequence = 0 is out of range: expected at least 1".into());
        }
        let setting = Setting {
            target: convert_target("values", table.values)?,
            fallback: table.fallback.map(|values| convert_target("fallback", values)).transpose()?,
            delay_period_count: count_periods("delay_ms", table.delay_ms, 60_000.0)?.unwrap_or(0) as u64,
            duration_period_count: count_periods("duration_ms", table.duration_ms, 1e12)?.map(|count| count as u64),
            sequence: table.sequence.unwrap_or(self.timing.get_period(self.convert_start(table.at_ms)?) as u64 + 1),
            sequence_rule: if table.sequence.is_some() { SequenceRule::Increase } else { SequenceRule::Label },
            ..Setting::default()
        };
        let CommandTable { at_ms, loops, to, .. } = table;
        let scheduled = self.convert_action(TripTable { at_ms, loops, to }, Action::Set(setting))?;
        let command = scheduled.create_command(0, 0);
        let mut loop_ids =
            (0..self.loop_count as LoopId).filter(|&loop_id| !is_recorded && scheduled.loops.contains(loop_id));
        loop_ids
            .try_for_each(|loop_id| program.validate_submission(loop_id, &command))
            .map_err(|error| error.to_string())?;
        Ok(scheduled)
    }

    pub(crate) fn convert_schedule(&self, table: ScheduleTable, is_recorded: bool) -> Checked<ScheduledCommand> {
        let (ScheduleTable { at_ms, loops, rows, to }, program) = (table, &self.registration.program);
        let mut scheduled = self.convert_action(TripTable { at_ms, loops, to }, Action::ClearSchedule)?;
        let names = Vec::from_iter(program.get_description().command_fields.iter().map(|field| field.name.clone()));
        let convert_row = |numbers: &Vec<f64>| match &numbers[..] {
            [time_ms, values @ ..] if values.len() == names.len() => Ok(Row {
                time: convert_time("time_ms", *time_ms, 0.0..=1e12)?,
                values: values.iter().map(|&value| value as f32).collect(),
            }),
            _ => Err(format!("rows has {numbers:?}: expected a time in ms, then one number for each of {names:?}")),
        };
        let rows = rows.iter().map(convert_row).collect::<Checked<Vec<_>>>()?;
        scheduled.schedule = (!rows.is_empty()).then_some((names, rows));
        if let Some(schedule) = scheduled.create_schedule(1) {
            let schedule = schedule.map_err(|error| error.to_string())?;
            let mut loop_ids =
                (0..self.loop_count as LoopId).filter(|&loop_id| !is_recorded && scheduled.loops.contains(loop_id));
            loop_ids
                .try_for_each(|loop_id| program.validate_schedule(loop_id, &schedule))
                .map_err(|error| error.to_string())?;
            scheduled.action = scheduled.create_command(1, 0).action;
        }
        Ok(scheduled)
    }

    pub(crate) fn convert_action(&self, table: TripTable, action: Action) -> Checked<ScheduledCommand> {
        let start_period = self.timing.get_period(self.convert_start(table.at_ms)?);
        let is_listed = table.to.is_some();
        let recipients = self.convert_nodes("to", table.to)?;
        if let Some(&node_id) = recipients.iter().find(|&&id| is_listed && self.find_device(id).is_some()) {
            return Err(format!("to lists {:?}, which is not a replica", self.get_node_name(node_id)));
        }
        let (period_ns, loops) = (self.timing.period_ns, self.convert_loops(table.loops)?);
        Ok(ScheduledCommand {
            id: 0,
            start_period,
            period_ns,
            action,
            schedule: None,
            program: None,
            loops,
            recipients,
        })
    }

    /// True if the operator resets the ride-through latch in `period`, counted from time 0.
    pub fn is_latch_reset(&self, period: Period) -> bool {
        self.latch_resets.iter().any(|&at| (0..RESET_PERIOD_COUNT).contains(&(period - self.timing.get_period(at))))
    }
}
