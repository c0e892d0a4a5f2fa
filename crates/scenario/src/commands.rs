//! Validates what the operator does in a scenario: the `[[command]]` tables and the resets of the ride-through latch.

use crate::ranges::{Checked, convert_time};
use crate::{Scenario, ScheduledCommand};
use quorumloop_controller::{Command, CommandIssue, CommandValues};
use quorumloop_wire::{LoopId, Period};
use serde::Deserialize;

/// A reset stays requested for this many periods, so that a short stall of the actuator does not lose it.
const RESET_PERIOD_COUNT: Period = 16;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommandTable {
    #[serde(default)]
    at_ms: f64,
    duration_ms: Option<f64>,
    loops: Option<Vec<LoopId>>,
    values: Vec<f32>,
    fallback: Option<Vec<f32>>,
    sequence: Option<u64>,
    to: Option<Vec<String>>,
}

impl Scenario {
    /// A scenario that `is_recorded` was validated by the version and the controller that ran it.
    pub(crate) fn convert_command(&self, table: CommandTable, is_recorded: bool) -> Checked<ScheduledCommand> {
        let fields = &self.registration.program.get_description().command_fields;
        if fields.is_empty() {
            return Err(format!("controller {:?} declares no command fields", self.controller));
        }
        let convert_values = |key: &str, values: Vec<f32>| {
            let names: Vec<_> = fields.iter().map(|field| &field.name).collect();
            (CommandValues::try_from(&values[..]).ok().filter(|values| values.len() == fields.len()))
                .ok_or_else(|| format!("{key} = {values:?}: expected one number for each of {names:?}"))
        };
        let activation_period = self.timing.get_period(self.convert_start(table.at_ms)?);
        let shortest_ms = self.timing.period_ns as f64 / 1e6;
        let duration = table.duration_ms.map(|value| convert_time("duration_ms", value, shortest_ms..=1e12));
        let mut command = Command {
            sequence: table.sequence.unwrap_or(activation_period as u64 + 1),
            activation_period,
            expiry_period: duration
                .transpose()?
                .map_or(Period::MAX, |duration| activation_period + self.timing.get_period(duration)),
            values: convert_values("values", table.values)?,
            fallback: table.fallback.map(|values| convert_values("fallback", values)).transpose()?,
            issue: Some(CommandIssue { has_explicit_sequence: table.sequence.is_some(), ..CommandIssue::default() }),
        };
        let (program, loops) = (&self.registration.program, self.convert_loops(table.loops.clone())?);
        let mut loop_ids = (0..self.loop_count as LoopId).filter(|&loop_id| !is_recorded && loops.contains(loop_id));
        loop_ids
            .try_for_each(|loop_id| command.validate_submission(program, loop_id))
            .map_err(|error| error.to_string())?;
        command.remove_latch_expiry(&self.registration.program);
        if command.sequence == 0 {
            return Err("sequence = 0 is out of range: expected at least 1".into());
        }
        let is_listed = table.to.is_some();
        let recipients = self.convert_nodes("to", table.to)?;
        if let Some(&node_id) = recipients.iter().find(|&&id| is_listed && self.find_device(id).is_some()) {
            return Err(format!("to lists {:?}, which is not a replica", self.get_node_name(node_id)));
        }
        Ok(ScheduledCommand { command, loops: self.convert_loops(table.loops)?, recipients })
    }

    /// True if the operator resets the ride-through latch in `period`, counted from time 0.
    pub fn is_latch_reset(&self, period: Period) -> bool {
        self.latch_resets.iter().any(|&at| (0..RESET_PERIOD_COUNT).contains(&(period - self.timing.get_period(at))))
    }
}
