//! The conditions that the controller reported in any loop, such as the cause of a trip, and the operator's trips.

use super::chart::convert_to_seconds;
use crate::manifest::Setup;
use maud::{Markup, html};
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

/// By the index of a condition, and then by loop: the first and the last period, from time 0, in which it held.
#[derive(Default)]
pub struct ConditionSpans(BTreeMap<u32, BTreeMap<LoopId, RangeInclusive<Period>>>);

impl ConditionSpans {
    fn add_span(&mut self, index: u32, loop_id: LoopId, periods: RangeInclusive<Period>) {
        let span = self.0.entry(index).or_default().entry(loop_id).or_insert(periods.clone());
        *span = *span.start().min(periods.start())..=*span.end().max(periods.end());
    }

    /// `mask` is that of the state after the step of `period`.
    pub fn note_mask(&mut self, loop_id: LoopId, period: Period, mut mask: u64) {
        while mask != 0 {
            self.add_span(mask.trailing_zeros(), loop_id, period..=period);
            mask &= mask - 1;
        }
    }

    pub fn note_operator_trip(&mut self, loop_id: LoopId, period: Period) {
        self.add_span(OPERATOR_TRIP_INDEX, loop_id, period..=period);
    }

    pub fn merge_spans(&mut self, other: Self) {
        for (index, spans) in other.0 {
            spans.into_iter().for_each(|(loop_id, periods)| self.add_span(index, loop_id, periods));
        }
    }

    /// Returns a table with one row per condition, the earliest first, or nothing if none held.
    pub fn render_table(&self, setup: &Setup) -> Markup {
        let conditions = setup.cluster.program.get_conditions();
        let mut rows = Vec::from_iter(self.0.iter().filter_map(|(index, spans)| {
            let first_period = spans.values().map(|span| *span.start()).min()?;
            let last_period = spans.values().map(|span| *span.end()).max()?;
            let description = if *index == OPERATOR_TRIP_INDEX {
                (OPERATOR_TRIP_TEXT.into(), true)
            } else {
                conditions
                    .list_conditions(1 << index)
                    .next()
                    .map(|condition| (condition.to_string(), condition.is_critical))?
            };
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
