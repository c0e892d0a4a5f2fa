//! The table of the generations that the nodes got during a recording.

use super::chart::convert_to_seconds;
use super::conditions::format_loops;
use crate::manifest::Setup;
use crate::report::{ChangeReport, Report};
use maud::{Markup, html};
use quorumloop_scenario::ReplacementStep;

fn describe_step(step: ReplacementStep) -> &'static str {
    match step {
        ReplacementStep::Start => " is to replace a member of shard ",
        ReplacementStep::Admit => " starts shard ",
        ReplacementStep::End => " has replaced a member of shard ",
    }
}

pub fn render_table(setup: &Setup, report: &Report) -> Markup {
    let format_time = |period| format!("{} s", convert_to_seconds(setup.scenario.timing.get_tick(period)));
    html! {
        @if !report.changes.is_empty() {
            section {
                h2 { "Changes" }
                table {
                    tr { th { "generation" } th {} th.number { "first node" } th.number { "last node" } th.number { "new loops started" } }
                    @for change @ ChangeReport { revision, .. } in &report.changes {
                        @let periods = change.find_arrival_periods().map(|periods| periods.into_inner()).unzip();
                        tr {
                            td { (revision.generation) }
                            td {
                                @for (verb, loop_ids) in [("added ", &revision.added_loops), ("removed ", &revision.removed_loops)] {
                                    @if !loop_ids.is_empty() { div { (verb) (format_loops(loop_ids.iter())) } }
                                }
                                @for (loop_id, name) in &revision.renamed_loops { div { "renamed loop " (loop_id) " to " (name) } }
                                @for change in &revision.member_changes {
                                    div { (setup.get_node_name(change.node)) (describe_step(change.step)) (change.shard) }
                                }
                            }
                            @for period in [periods.0, periods.1, change.start_period] {
                                td.number { (period.map_or("–".into(), format_time)) }
                            }
                        }
                    }
                }
            }
        }
    }
}
