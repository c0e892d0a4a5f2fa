//! `report.html`: one file with inline SVG and no script. `maud` escapes every value, so a user's text stays text.

mod changes;
pub mod chart;
mod conditions;
mod latency;
mod panels;
mod stops;
mod time_series;

pub(crate) use stops::Stops;
pub(crate) use time_series::TimeSeries;

use crate::manifest::{Driver, Setup};
use crate::report::{Latency, Report, Stage, get_variant_name};
use crate::utc_time::UtcTime;
use crate::verdict::Verdict;
use anyhow::{Context, Result};
use chart::{convert_to_seconds, format_count};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use quorumloop_wire::{LoopId, Time};
use std::path::Path;

pub const FILE_NAME: &str = "report.html";
/// A deployment's recording shows no faults.
const DEPLOYMENT_LEGEND: &[(&str, &str)] = &[("unrecorded", "no records"), SCENARIO_LEGEND[3], SCENARIO_LEGEND[4]];
const SCENARIO_LEGEND: &[(&str, &str)] = &[
    ("byzantine", "lying or corrupt"),
    ("stop", "stopped"),
    ("environment", "network, clock or disk"),
    ("rejoin", "rejoined from a checkpoint"),
    ("missed", "missed"),
];

/// The first loop that an event names, or else the first of the recording.
pub(crate) fn get_default_loop(setup: &Setup) -> LoopId {
    let named_loop = setup.scenario.events.iter().find_map(|event| event.loops.0.as_ref()?.first().copied());
    named_loop.or(setup.cluster.get_loops().next()).unwrap_or(0)
}

pub(crate) fn write_page(setup: &Setup, report: &Report, time_series: &mut TimeSeries, path: &Path) -> Result<()> {
    // The last periods have no bucket yet if nothing was recorded in them.
    time_series.cover_period(report.period_count - 1);
    std::fs::write(path, render_page(setup, report, time_series).into_string())
        .with_context(|| format!("cannot write {}", path.display()))
}

fn render_page(setup: &Setup, report: &Report, time_series: &TimeSeries) -> Markup {
    let period_us = setup.scenario.timing.period_ns as u64 / 1000;
    let verdict = &Verdict::new(report);
    let legend = if setup.manifest.deployment.is_some() { DEPLOYMENT_LEGEND } else { SCENARIO_LEGEND };
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "quorumloop: " (verdict.sentences[0]) }
                style { (PreEscaped(chart::STYLE_SHEET)) }
            }
            body {
                (render_header(setup, report, verdict, time_series.get_start_time()))
                (time_series.conditions.render_table(setup))
                (changes::render_table(setup, report))
                (render_figures(report, period_us))
                (render_violations(report))
                section {
                    h2 { "Latency from tick to actuation" small { "applied setpoints, logarithmic scale" } }
                    (latency::draw_histogram(report, period_us))
                }
                section {
                    h2 { "Timeline" small { @for (class, text) in legend { i.(class) {} (text) } } }
                    (panels::draw_panels(setup, report, time_series))
                }
                section {
                    h2 { "Signals of loop " (time_series.loop_id) small { "for another loop: " code { "quorumloop report DIR --loop N" } } }
                    (panels::draw_all_signals(setup, report, time_series))
                }
                div.columns { (render_stages(report)) (render_counts(report)) }
                (render_misses(report))
                section { details { summary { "Scenario" } pre { (setup.scenario.text) } } }
            }
        }
    }
}

fn render_header(setup: &Setup, report: &Report, verdict: &Verdict, start_time: Time) -> Markup {
    let (scenario, timing) = (&setup.scenario, setup.scenario.timing);
    let driver =
        if setup.manifest.driver == Driver::Simulate { "simulated in virtual time" } else { "on real processes" };
    html! {
        header {
            h1.alert[!verdict.is_clean] { (verdict.sentences[0]) }
            @for sentence in &verdict.sentences[1..] { p.verdict { (sentence) } }
            p {
                "quorumloop · " (report.loop_count) " × " (scenario.controller) " at "
                (format!("{:.0}", 1e9 / timing.period_ns as f64)) " Hz for "
                (convert_to_seconds(timing.get_tick(report.period_count))) " s · "
                @if scenario.is_unreplicated() { "unreplicated" } @else { (format!("{:?}", scenario.mode).to_lowercase()) }
                " execution · " (driver) " · seed " (scenario.seed)
            }
            @if let Some(deployment) = &setup.manifest.deployment {
                p {
                    "A deployment, from " (UtcTime(start_time).to_string())
                    @if let Some(incident) = &deployment.incident { " · " (incident) }
                }
            }
            @if let Some(limitation) = setup.controller_match.describe_limitation(&scenario.controller) { p { (limitation) } }
            @for warning in report.get_warnings() { p.alert { "Warning: " (warning) } }
        }
    }
}

fn format_ppm(ppm: f64) -> String {
    if ppm == 0.0 || ppm >= 100.0 {
        format!("{} ppm", format_count(ppm.round() as u64))
    } else {
        format!("{ppm:.2} ppm")
    }
}

fn render_figures(report: &Report, period_us: u64) -> Markup {
    let Latency { p50, p999, max, .. } = report.latency_us;
    let format_latency =
        |us: u64| if report.applied_count > 0 { format!("{} µs", format_count(us)) } else { "–".into() };
    let (missed, total) = (format_count(report.missed_count), format_count(report.loop_period_count));
    let figures = [
        ("Missed deadlines", format_ppm(report.missed_ppm), format!("{missed} of {total}")),
        ("Median latency", format_latency(p50), format!("p99.9 is {}", format_latency(p999))),
        ("Smallest margin", format_latency(period_us.saturating_sub(max)), "of the applied setpoints".into()),
        ("Longest rejoin", format!("{} periods", report.rejoin_periods_max), "until a timely output".into()),
        (
            "Eager hits",
            format!("{:.2}%", report.eager_hit_ratio * 100.0),
            format!("most candidates in a slot: {}", report.candidate_count_max),
        ),
    ];
    html! { div.figures { @for (name, value, detail) in figures { section { small { (name) } b { (value) } small { (detail) } } } } }
}

fn render_violations(report: &Report) -> Markup {
    html! {
        @if !report.violations.is_empty() {
            section {
                h2.alert { "Violations" small { "the first " (report.violations.len()) } }
                ul { @for violation in &report.violations { li { (violation) } } }
            }
        }
    }
}

fn render_stages(report: &Report) -> Markup {
    let stages =
        Stage::ALL.iter().filter_map(|stage| Some((get_variant_name(stage), *report.stage_latency_us.get(stage)?)));
    html! {
        section {
            h2 { "Latency by stage" small { "µs from the end of the previous stage" } }
            table {
                tr { th {} @for name in ["p50", "p99", "p99.9", "p99.99", "max"] { th.number { (name) } } }
                @for (name, latency) in stages.chain([("tick to actuation".into(), report.latency_us)]) {
                    tr { td { (name) } @for us in [latency.p50, latency.p99, latency.p999, latency.p9999, latency.max] { td.number { (format_count(us)) } } }
                }
            }
        }
    }
}

fn render_counts(report: &Report) -> Markup {
    let counts = [
        ("Longest run of misses", report.consecutive_miss_max),
        ("Inputs that lacked a source", report.stale_input_count),
        ("Recovery ballots", report.recovery_ballot_count),
        ("New epochs", report.epoch_change_count),
        ("Self-repairs", report.self_repair_count),
        ("Checks that lacked their records", report.unverified_count),
    ];
    html! {
        section {
            h2 { "Counts" }
            table {
                @for (name, count) in counts { tr { td { (name) } td.number { (format_count(count)) } } }
                @for (reason, &count) in &report.dropped { tr { td { "Dropped as " code { (reason) } } td.number { (format_count(count)) } } }
                tr { td { "Mean cores in use" } td.number { (format!("{:.1}", report.cpu_core_count)) } }
            }
        }
    }
}

fn render_misses(report: &Report) -> Markup {
    html! {
        @if let Some(first) = report.missed_periods.first() {
            section {
                h2 { "Causes of misses" small { "the first is in period " (first.period) } }
                table {
                    @for (cause, &count) in &report.miss_causes {
                        tr { td { code { (get_variant_name(cause)) } } td { (cause.get_description()) } td.number { (format_count(count)) } }
                    }
                }
                p { "To see what each node recorded: " code { "quorumloop replay DIR --loop N --period " (first.period) } }
            }
        }
    }
}
