//! Builds a loop's whole command from the fields that control centres have set, and from what the loop would do without them.

use crate::deployment::Deployment;
use anyhow::{Context, Result, ensure};
use quorumloop_controller::commands::{CommandState, Entry, Refusal, SignerId, StepTime};
use quorumloop_controller::{CommandField, CommandValues, LoopTime};
use quorumloop_wire::{Period, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A value that a control centre has set.
#[derive(Clone, Copy, Debug)]
struct OwnField {
    value: f32,
    centre_index: usize,
    /// In UTC. It moves only while that control centre is connected. `None` if the loop had no time.
    expiry: Option<Time>,
}

/// A command of the gateway, and where its values are from.
#[derive(Clone, Debug, Default)]
pub struct MergedCommand {
    pub values: CommandValues,
    pub duration: Duration,
    /// The period of its expiry, if that is early because another source of its values changes then.
    pub early_end_period: Option<Period>,
    /// A later command of the gateway may be in force without a confirmation.
    pub has_unconfirmed_successor: bool,
    /// It does not continue the gateway's previous command, which another has replaced or which has expired.
    pub starts_anew: bool,
    own_fields: BTreeMap<String, OwnField>,
    /// The started entries that it covers, newest first.
    covered_entries: Vec<Entry>,
    start_period: Period,
    trip_count: u32,
}

/// What the gateway knows when it starts a setpoint or a renewal.
pub struct MergeRequest {
    pub signer: SignerId,
    /// The control centre's index, the field's name and its value. `None` for a renewal.
    pub setpoint: Option<(usize, String, f32)>,
    /// The last confirmed command, unless its lease has expired.
    pub previous: Option<MergedCommand>,
    /// By control centre: it has a started connection.
    pub connection_flags: Vec<bool>,
    /// The ranges to which the loop clamps the values in force. It is empty until the loop has refused a value.
    pub clamping_fields: Vec<CommandField>,
}

impl MergedCommand {
    fn is_covered(&self, entry: &Entry) -> bool {
        self.covered_entries.iter().any(|other| other.id == entry.id)
    }

    fn is_own_entry(&self, entry: &Entry, signer: SignerId) -> bool {
        entry.signer == signer && !self.is_covered(entry)
    }

    /// True unless a trip or another sender's command has followed it, or it has expired without a renewal.
    fn is_current(&self, signer: SignerId, state: &CommandState, period: Period) -> bool {
        let is_newest = match state.started.first() {
            Some(entry) if self.is_own_entry(entry, signer) => {
                // Another gateway may have the same key.
                let is_later = entry.effect_period > Some(self.start_period) && entry.target.values != self.values;
                !is_later || self.has_unconfirmed_successor
            }
            Some(entry) if !self.is_covered(entry) => false,
            _ => self.early_end_period.is_some_and(|end_period| period >= end_period),
        };
        is_newest && state.trip_count == self.trip_count
    }

    /// Changes `state` to what it would be without this command and the gateway's earlier ones.
    fn remove_from_state(&self, signer: SignerId, state: &mut CommandState) {
        let own_entry = state.started.first().filter(|entry| self.is_own_entry(entry, signer));
        let own_expiry = own_entry.and_then(|entry| entry.expiry);
        state.started.retain(|entry| !self.is_own_entry(entry, signer));
        // A loop forgets an entry that ends no later than a newer one.
        let is_outlasted =
            |entry: &&Entry| entry.fallback.is_none() && entry.expiry.is_some() && entry.expiry <= own_expiry;
        for entry in self.covered_entries.iter().filter(is_outlasted).rev() {
            if state.started.iter().all(|other| other.id != entry.id) {
                _ = state.started.try_insert(0, entry.clone());
            }
        }
    }
}

/// Returns when a started entry of `state` falls back to a trip. The newer entries must have ended for that.
fn find_trip_time(state: &CommandState) -> Option<Time> {
    let has_trip = |entry: &Entry| entry.fallback.as_ref().is_some_and(|target| target.is_latching);
    let index = state.started.iter().position(has_trip)?;
    state.started[..=index].iter().filter_map(|entry| entry.expiry).max()
}

/// Returns when the values in force change after `now`. `state` has no pending entry.
fn find_value_change(state: &CommandState, now: Time) -> Option<Time> {
    let schedule = state.schedule.as_ref().filter(|_| state.started.is_empty());
    state.find_next_change().or(schedule.and_then(|schedule| schedule.window.find_next_start(now)))
}

/// True if `state` lacks the schedule's row for `now`, or does not show when the first row ends a started entry.
fn lacks_row(state: &CommandState, now: Time) -> bool {
    let needs_rows = state.started.first().is_none_or(|entry| entry.precedes_schedule);
    let schedule = state.schedule.as_ref().filter(|_| needs_rows);
    schedule.is_some_and(|it| !it.has_own_rows || !(it.window.times[0]..it.window.times[2]).contains(&now))
}

impl MergeRequest {
    fn clamp_value(&self, field_index: usize, value: f32) -> f32 {
        let range = self.clamping_fields.get(field_index).map(|field| &field.range);
        range.map_or(value, |range| value.max(*range.start()).min(*range.end()))
    }

    /// Returns the command that starts in `step`, whose state is `state`, or `None` if only a newer state has the row for that.
    /// A field that no control centre has set follows the commands and the schedule beneath, so the command ends when they change.
    pub fn merge_command(
        &self,
        Deployment { configuration, settings, .. }: &Deployment,
        state: &CommandState,
        time: &LoopTime,
        step: StepTime,
    ) -> Result<Option<MergedCommand>> {
        let (interval, program) = (time.get_interval(), &configuration.cluster.program);
        let (now, fields) = (interval.earliest, &program.get_description().command_fields);
        ensure!(!state.is_tripped, "the loop is in an operator's trip");
        ensure!(!state.lacks_time(interval), Refusal::TimeUnknown);
        let previous = self.previous.as_ref().filter(|it| it.is_current(self.signer, state, step.period));
        if self.setpoint.is_none() {
            let previous = previous.context("the gateway's command is not in force")?;
            let own_entry = state.started.first().filter(|entry| previous.is_own_entry(entry, self.signer));
            let expiry = own_entry.and_then(|entry| entry.expiry);
            ensure!(state.pending.iter().all(|it| it.start > expiry), "a pending command starts before the expiry");
        }

        let mut base = CommandState { pending: Default::default(), ..state.clone() };
        previous.inspect(|previous| previous.remove_from_state(self.signer, &mut base));
        base.advance_to(time, step);
        ensure!(!base.is_tripped, "a command's fallback trip is due");

        let full_expiry = now.saturating_add(settings.command_duration.as_nanos() as Time);
        let own_expiry = time.find_offset().map(|_| full_expiry);
        let mut own_fields = previous.map(|previous| previous.own_fields.clone()).unwrap_or_default();
        own_fields.retain(|name, field| {
            if self.connection_flags[field.centre_index] {
                field.expiry = own_expiry;
            }
            let index = fields.iter().position(|other| other.name == *name);
            field.value = index.map_or(field.value, |index| self.clamp_value(index, field.value));
            let is_valid = self.connection_flags[field.centre_index] || field.expiry > Some(now);
            index.is_some() && is_valid
        });
        if let Some((centre_index, name, value)) = self.setpoint.clone() {
            ensure!(fields.iter().any(|field| field.name == name), "the controller has no command field {name}");
            own_fields.insert(name, OwnField { value, centre_index, expiry: own_expiry });
        }
        let uses_base = own_fields.len() < fields.len();
        if uses_base && lacks_row(&base, now) {
            return Ok(None);
        }

        // No action withdraws a command, so only a newer one can end the values of a schedule that has been cleared.
        let is_previous_in_force =
            previous.zip(state.started.first()).is_some_and(|(it, entry)| it.is_own_entry(entry, self.signer));
        let select_value = |(index, CommandField { name, .. }): (usize, &CommandField)| {
            if let Some(field) = own_fields.get(name) {
                return Ok(field.value);
            }
            if let Some(&value) = base.find_values_in_force(interval).and_then(|values| values.get(index)) {
                return Ok(self.clamp_value(index, value));
            }
            let value = *settings.default_values.get(name).with_context(|| format!("[setpoints] lacks {name}"))?;
            // A default such as `run` must not start a plant without a new setpoint.
            let is_unchanged = previous.is_some_and(|previous| previous.values.get(index) == Some(&value));
            let is_withdrawal = is_previous_in_force && value == 0.0;
            let may_use_default = self.setpoint.is_some() || is_unchanged || is_withdrawal;
            ensure!(may_use_default, "the command that gave {name} its value has ended");
            Ok(value)
        };
        let values = fields.iter().enumerate().map(select_value).collect::<Result<CommandValues>>()?;
        let is_latching = program.without_warm_up().is_latching_command(&values);
        ensure!(!is_latching, "these values are a trip, which has its own point");

        let base_change = find_value_change(&base, now).filter(|_| uses_base);
        let ends = own_fields.values().map(|field| field.expiry).chain([base_change, find_trip_time(&base)]);
        let early_end = ends.flatten().min().filter(|&end| end < full_expiry);
        let duration_ns = (early_end.unwrap_or(full_expiry) - now).max(1) as u64;
        Ok(Some(MergedCommand {
            values,
            duration: Duration::from_nanos(duration_ns),
            early_end_period: early_end.map(|_| step.period + duration_ns.div_ceil(step.period_ns as u64) as Period),
            has_unconfirmed_successor: false,
            starts_anew: previous.is_none(),
            own_fields,
            covered_entries: base.started.to_vec(),
            start_period: step.period,
            trip_count: state.trip_count,
        }))
    }
}
