//! The totals of a replay, and its first runs of misses.

use super::rows::Row;
use crate::checker::Reexecution;
use crate::manifest::Setup;
use crate::report::{EXAMPLE_COUNT_MAX, MissCause, get_variant_name};
use crate::utc_time::UtcTime;
use quorumloop_controller::{ArtifactHash, Description, Program};
use quorumloop_wire::{LoopId, Period};
use serde::Serialize;
use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

/// Periods count from 0 at time 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Summary {
    pub loop_id: LoopId,
    /// Time 0; `None` in a simulation.
    pub start_time: Option<UtcTime>,
    /// What the generations did to the loop. It has no periods before its first setpoint and after its removal.
    pub changes: Vec<String>,
    pub first_period: Period,
    pub period_count: u64,
    pub missed_count: u64,
    /// Periods of which the actuator has no record.
    pub unrecorded_count: u64,
    /// The first runs of consecutive misses with one cause.
    pub miss_runs: Vec<(Range<Period>, MissCause)>,
    /// Steps whose setpoints and state are the recorded ones.
    pub reproduced_count: u64,
    /// Steps whose previous state or input is not in the recording.
    pub skipped_count: u64,
    /// Steps with another result than the recorded one.
    pub difference_count: u64,
    pub first_difference: Option<Period>,
    pub is_complete: bool,
    /// What the controller has reported, in the order of the first occurrences.
    pub conditions: Vec<ConditionSpan>,
    /// The first periods whose steps had another program than the step before, each with the difference.
    pub switches: Vec<(Period, String)>,
    /// Of the last step that was executed again.
    #[serde(skip)]
    program: Option<ArtifactHash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ConditionSpan {
    pub text: String,
    pub first_period: Period,
    pub last_period: Period,
    /// The re-executed steps after which the condition held.
    pub step_count: u64,
}

fn describe_switch(former: &Program, next: &Program, loop_id: LoopId) -> String {
    let [former_setup, setup] = [former, next].map(|program| program.get_artifact(loop_id).setup);
    let Description { name, version, .. } = next.get_description();
    let controller =
        (former_setup.controller != setup.controller).then(|| format!("controller {name:?} version {version}"));
    let names = BTreeSet::from_iter(former_setup.parameters.keys().chain(setup.parameters.keys()));
    let changed_names =
        names.into_iter().filter(|&name| former_setup.parameters.get(name) != setup.parameters.get(name));
    let values = changed_names
        .map(|name| format!("{name}={}", setup.parameters.get(name).map_or("default".into(), ToString::to_string)));
    let differences = Vec::from_iter(controller.into_iter().chain(values));
    if differences.is_empty() { "the same controller and parameters".into() } else { differences.join(", ") }
}

impl Summary {
    pub(super) fn new(setup: &Setup, loop_id: LoopId) -> Self {
        let shard_id = setup.cluster.find_shard(loop_id).map(|shard| shard.id);
        let changes = setup.get_revisions().flat_map(|revision| {
            let admission = revision.list_admissions().find(|change| Some(change.shard) == shard_id);
            let verbs = [
                revision.added_loops.contains(&loop_id).then(|| "added".into()),
                revision.renamed_loops.get(&loop_id).map(|name| format!("renamed to {name:?}")),
                revision.removed_loops.contains(&loop_id).then(|| "removed".into()),
                admission.map(|change| format!("joined by {}", setup.get_node_name(change.node))),
            ];
            verbs.into_iter().flatten().map(|verb| format!("{verb} in generation {}", revision.generation))
        });
        Self { loop_id, changes: changes.collect(), ..Self::default() }
    }

    pub(super) fn note_row(&mut self, row: &Row, program: &Program) {
        if let Some(hash) = row.step.as_ref().and_then(|step| step.program)
            && let Some(former_hash) = self.program.replace(hash).filter(|&former_hash| former_hash != hash)
            && self.switches.len() < EXAMPLE_COUNT_MAX
            && let [Some(former), Some(next)] = [former_hash, hash].map(|hash| program.find_program(self.loop_id, hash))
        {
            self.switches.push((row.period, describe_switch(&former, &next, self.loop_id)));
        }
        let reexecution = row.step.as_ref().map(|step| step.reexecution);
        if self.period_count == 0 {
            self.first_period = row.period;
        }
        self.period_count += 1;
        self.unrecorded_count += u64::from(row.is_unrecorded());
        self.reproduced_count += u64::from(reexecution == Some(Reexecution::Reproduced));
        self.skipped_count += u64::from(reexecution == Some(Reexecution::Skipped));
        if reexecution == Some(Reexecution::Differs) {
            self.difference_count += 1;
            self.first_difference.get_or_insert(row.period);
        }
        for text in row.step.iter().flat_map(|step| &step.conditions) {
            match self.conditions.iter_mut().find(|span| span.text == *text) {
                Some(span) => (span.last_period, span.step_count) = (row.period, span.step_count + 1),
                None => self.conditions.push(ConditionSpan {
                    text: text.clone(),
                    first_period: row.period,
                    last_period: row.period,
                    step_count: 1,
                }),
            }
        }
        let Some(miss) = row.miss else { return };
        self.missed_count += 1;
        if let Some((run, _)) =
            self.miss_runs.last_mut().filter(|(run, cause)| run.end == row.period && *cause == miss.cause)
        {
            run.end += 1;
        } else if self.miss_runs.len() < EXAMPLE_COUNT_MAX {
            self.miss_runs.push((row.period..row.period + 1, miss.cause));
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { loop_id, period_count, missed_count, reproduced_count, skipped_count, difference_count, .. } = *self;
        let start = self.start_time.map(|time| format!(" from {time}")).unwrap_or_default();
        let unrecorded = (self.unrecorded_count > 0).then(|| format!(", {} without a record", self.unrecorded_count));
        writeln!(
            formatter,
            "loop {loop_id}: {period_count} periods{start}, {missed_count} missed{}",
            unrecorded.unwrap_or_default()
        )?;
        if !self.changes.is_empty() {
            writeln!(formatter, "  {}; its first period is {}", self.changes.join("; "), self.first_period)?;
        }
        let mut unlisted_count = missed_count;
        for (Range { start, end }, cause) in &self.miss_runs {
            let periods =
                if end - start == 1 { format!("period {start}") } else { format!("periods {start} to {}", end - 1) };
            writeln!(formatter, "  {periods}: {}", get_variant_name(cause))?;
            unlisted_count -= (end - start) as u64;
        }
        if unlisted_count > 0 {
            writeln!(formatter, "  and {unlisted_count} more, which --csv lists")?;
        }
        for (period, text) in &self.switches {
            writeln!(formatter, "switched in period {period} to {text}")?;
        }
        for ConditionSpan { text, first_period, last_period, step_count } in &self.conditions {
            writeln!(formatter, "condition in {step_count} of periods {first_period} to {last_period}: {text}")?;
        }
        write!(formatter, "re-execution: {reproduced_count} steps reproduced bit for bit, {difference_count} differ")?;
        if let Some(period) = self.first_difference {
            write!(formatter, " (the first in period {period})")?;
        }
        if skipped_count > 0 {
            write!(
                formatter,
                ", {skipped_count} skipped for lack of a recorded state or frame, or of the recorded controller"
            )?;
        }
        if !self.is_complete {
            write!(formatter, "\nwarning: the recording ends early")?;
        }
        Ok(())
    }
}
