//! Holds a period's step and actuation until the checker's verdict on it, which is at most some thousand periods later.

use super::shifts::{Shift, Shifts};
use crate::arbitration::OutputSelector;
use crate::checker::{Miss, Outcome, Reexecution, Step};
use quorumloop_controller::COMMAND_SOURCE;
use quorumloop_controller::commands::Command;
use quorumloop_engine::{Record, Settings, Timing};
use quorumloop_wire::{LoopId, NodeId, Period, ReplicaSet, Time};
use std::collections::BTreeMap;
use std::ops::Range;

/// What the actuator did in one period.
#[derive(Clone)]
pub struct Actuation {
    /// Applied or held, as little-endian `f32`.
    pub setpoints: Vec<u8>,
    /// From the tick; `None` if the setpoints were held.
    pub latency: Option<Time>,
    pub voters: ReplicaSet,
}

/// Everything about one period of one loop.
pub struct Row {
    /// From time 0.
    pub period: Period,
    pub absolute_period: Period,
    pub shift: Shift,
    pub miss: Option<Miss>,
    /// `None` if the replicas skipped the period.
    pub step: Option<Step>,
    /// `None` if the actuator recorded nothing.
    pub actuation: Option<Actuation>,
}

impl Row {
    /// The actuator's records of the period are missing, so its outcome is unknown.
    pub fn is_unrecorded(&self) -> bool {
        self.miss.is_none() && self.actuation.is_none()
    }

    /// The operator command that was part of the decided input.
    pub fn find_command(&self) -> Option<Command> {
        Command::decode(&self.step.as_ref()?.readings[COMMAND_SOURCE])
    }
}

pub struct RowQueue {
    loop_id: LoopId,
    timing: Timing,
    vote_quorum: usize,
    /// The true periods that get a row. Empty until the start.
    pub periods: Range<Period>,
    pub shifts: Shifts,
    /// This map and the next two are by absolute period.
    steps: BTreeMap<Period, Step>,
    /// What each replica node last recorded for a period.
    decisions: BTreeMap<Period, BTreeMap<NodeId, Outcome>>,
    /// By last period, each with its first period: one record can signal many misses.
    actuations: BTreeMap<Period, (Period, Actuation)>,
    outputs: OutputSelector,
}

impl RowQueue {
    pub fn new(loop_id: LoopId, settings: &Settings) -> Self {
        let (steps, decisions, actuations, outputs) = Default::default();
        let (timing, vote_quorum) = (settings.timing, settings.get_vote_quorum());
        Self {
            loop_id,
            timing,
            vote_quorum,
            periods: 0..0,
            shifts: Shifts::default(),
            steps,
            decisions,
            actuations,
            outputs,
        }
    }

    /// The absolute periods of the rows, under the latest shift.
    fn get_absolute_periods(&self) -> Range<Period> {
        let period_shift = self.timing.round_to_periods(self.shifts.get_shift(Period::MAX).from_true_time);
        self.periods.start + period_shift.min(0)..self.periods.end + period_shift.max(0)
    }

    pub fn store_step(&mut self, step: Step) {
        if self.get_absolute_periods().contains(&step.outcome.period) {
            self.steps.insert(step.outcome.period, step);
        }
    }

    /// `time` is that of the record's block.
    pub fn note_record(&mut self, node: NodeId, time: Time, record: Record) {
        match record {
            Record::Decision(decision)
                if decision.loop_id == self.loop_id && self.get_absolute_periods().contains(&decision.period) =>
            {
                self.decisions.entry(decision.period).or_default().insert(node, Outcome::new(&decision));
            }
            Record::Applied { loop_id, period, voters, delay, setpoints, .. }
                if loop_id == self.loop_id
                    && self.outputs.select_application(node, period)
                    && self.get_absolute_periods().contains(&period) =>
            {
                let latency = Some(time.saturating_add(delay) - self.timing.get_tick(period));
                self.actuations.insert(period, (period, Actuation { setpoints: setpoints.into(), latency, voters }));
            }
            Record::Missed { loop_id, first_period, period_count, setpoints }
                if loop_id == self.loop_id
                    && self.outputs.select_miss(node)
                    && first_period < self.get_absolute_periods().end =>
            {
                let actuation = Actuation { setpoints: setpoints.into(), latency: None, voters: ReplicaSet::EMPTY };
                self.actuations.entry(first_period + period_count - 1).or_insert((first_period, actuation));
            }
            _ => {}
        }
    }

    /// The checker compares a step with the first decision recorded. In a deployment, that can be a faulty replica's.
    fn take_step(&mut self, period: Period) -> Option<Step> {
        discard_before(&mut self.steps, period);
        discard_before(&mut self.decisions, period);
        let mut step = self.steps.remove(&period)?;
        let matches =
            self.decisions.get(&period).into_iter().flatten().filter(|(_, outcome)| **outcome == step.outcome);
        if step.reexecution == Reexecution::Differs && matches.count() >= self.vote_quorum {
            step.reexecution = Reexecution::Reproduced;
        }
        Some(step)
    }

    /// Call once for each true period, in order.
    pub fn take_row(&mut self, true_period: Period, miss: Option<Miss>) -> Row {
        let shift = self.shifts.get_shift(true_period);
        let period = true_period + self.timing.round_to_periods(shift.from_true_time);
        discard_before(&mut self.actuations, period);
        let actuation = self.actuations.values().next().filter(|(first_period, _)| *first_period <= period);
        let actuation = actuation.map(|(_, actuation)| actuation.clone());
        Row {
            period: true_period - self.periods.start,
            shift,
            absolute_period: period,
            miss,
            step: self.take_step(period),
            actuation,
        }
    }
}

fn discard_before<T>(items: &mut BTreeMap<Period, T>, period: Period) {
    while let Some(first) = items.first_entry().filter(|first| *first.key() < period) {
        first.remove();
    }
}
