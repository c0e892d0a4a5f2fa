//! The conditions that the controller reported in any loop, such as the cause of a trip, and the operator's trips.

use super::chart::convert_to_seconds;
use crate::manifest::Setup;
use maud::{Markup, html};
use quorumloop_controller::{ArtifactHash, Program};
use quorumloop_wire::{LoopId, Period};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// The loops that a row names. It only counts the others.
const NAMED_LOOP_COUNT: usize = 8;
/// It follows the indexes of the controller's conditions.
const OPERATOR_TRIP_INDEX: u32 = u64::BITS;
const OPERATOR_TRIP_TEXT: &str = "tripped by the operator";

pub fn format_loops<'a>(loop_ids: impl ExactSizeIterator<Item = &'a LoopId>) -> String {
    let loop_count = loop_ids.len();
    let named = Vec::from_iter(loop_ids.take(NAMED_LOOP_COUNT).map(LoopId::to_string));
    let rest = if loop_count > named.len() { format!(" and {} more", loop_count - named.len()) } else { String::new() };
    format!("{} {}{rest}", if loop_count == 1 { "loop" } else { "loops" }, named.join(", "))
}

/// The text of a condition depends on the program.
type ConditionKey = (ArtifactHash, u32);

/// By condition, and then by loop: the first and the last period, from time 0, in which it held.
#[derive(Default)]
pub struct ConditionSpans(BTreeMap<ConditionKey, BTreeMap<LoopId, RangeInclusive<Period>>>);

fn extend_span(spans: &mut BTreeMap<LoopId, RangeInclusive<Period>>, loop_id: LoopId, periods: RangeInclusive<Period>) {
    let span = spans.entry(loop_id).or_insert(periods.clone());
    *span = *span.start().min(periods.start())..=*span.end().max(periods.end());
}

impl ConditionSpans {
    fn add_span(&mut self, key: ConditionKey, loop_id: LoopId, periods: RangeInclusive<Period>) {
        extend_span(self.0.entry(key).or_default(), loop_id, periods);
    }

    /// `state` is that after the step of `period`, and names `program`.
    #[inline]
    pub fn note_state(&mut self, loop_id: LoopId, period: Period, program: &Program, state: &[u8]) {
        let mut mask = program.get_conditions().read_mask(state);
        while mask != 0 {
            self.add_span((program.get_profile(loop_id).program_hash, mask.trailing_zeros()), loop_id, period..=period);
            mask &= mask - 1;
        }
    }

    pub fn note_operator_trip(&mut self, loop_id: LoopId, period: Period) {
        self.add_span((ArtifactHash::default(), OPERATOR_TRIP_INDEX), loop_id, period..=period);
    }

    pub fn merge_spans(&mut self, other: Self) {
        for (key, spans) in other.0 {
            spans.into_iter().for_each(|(loop_id, periods)| self.add_span(key, loop_id, periods));
        }
    }

    /// Returns a table with one row per condition, the earliest first, or nothing if none held.
    pub fn render_table(&self, setup: &Setup) -> Markup {
        let describe_condition = |(hash, index): ConditionKey, loop_id| {
            if index == OPERATOR_TRIP_INDEX {
                return Some((OPERATOR_TRIP_TEXT.into(), true));
            }
            let program = setup.cluster.program.find_program(loop_id, hash)?;
            let condition = program.get_conditions().list_conditions(1 << index).next()?;
            Some((condition.to_string(), condition.is_critical))
        };
        let mut described = BTreeMap::<(String, bool), BTreeMap<_, _>>::new();
        for (&key, spans) in &self.0 {
            for (&loop_id, periods) in spans {
                let spans =
                    describe_condition(key, loop_id).map(|description| described.entry(description).or_default());
                spans.into_iter().for_each(|spans| extend_span(spans, loop_id, periods.clone()));
            }
        }
        let mut rows = Vec::from_iter(described.into_iter().filter_map(|(description, spans)| {
            let first_period = spans.values().map(|span| *span.start()).min()?;
            let last_period = spans.values().map(|span| *span.end()).max()?;
            Some((first_period, last_period, description, spans))
        }));
        rows.sort_by_key(|&(first_period, ..)| first_period);
        let format_time = |period| format!("{} s", convert_to_seconds(setup.scenario.timing.get_tick(period)));
        html! {
            @if !rows.is_empty() {
                section {
                    h2 { "Trips and other conditions" }
                    table {
                        tr { th {} th {} th.number { "from" } th.number { "until" } }
                        @for (first_period, last_period, (text, is_critical), spans) in rows {
                            tr {
                                td.alert[is_critical] { (text) }
                                td { (format_loops(spans.keys())) }
                                td.number { (format_time(first_period)) }
                                td.number { (format_time(last_period + 1)) }
                            }
                        }
                    }
                }
            }
        }
    }
}
