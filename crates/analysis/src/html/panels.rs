//! The charts over time, which share one axis: faults and rejoins by node, misses, latency, and one loop's signals.

use super::chart::{
    PLOT, Scale, WIDTH, convert_to_seconds, draw_bar, draw_x_axis, draw_y_axis, format_count, round_pixel,
};
use super::time_series::{Bucket, Envelope, TimeSeries};
use crate::manifest::Setup;
use crate::report::Report;
use maud::{Markup, html};
use quorumloop_scenario::{Fault, FaultKind};
use quorumloop_wire::{NodeId, Period, Time};
use std::collections::BTreeSet;
use std::ops::Range;

const LANE_HEIGHT: f64 = 21.0;
const PANEL_HEIGHT: f64 = 88.0;
const TITLE_HEIGHT: f64 = 26.0;
/// An upper estimate for the font of the labels.
const CHARACTER_WIDTH: f64 = 6.6;

/// A row of faults: a node's, or those of the network.
type Lane = Option<NodeId>;

struct Panels<'a> {
    setup: &'a Setup,
    report: &'a Report,
    /// Each with its periods.
    buckets: Vec<(Range<Period>, &'a Bucket)>,
    stops: Vec<(NodeId, Range<Time>)>,
    end_time: Time,
    /// In seconds.
    x: Scale,
}

/// The name with its unit, and the class, of each signal of a [`Bucket`].
fn list_signals(setup: &Setup) -> Vec<(String, &'static str)> {
    let description = setup.cluster.program.get_description();
    let format_name =
        |kind, name, unit: &str| format!("{kind} {name}{}{unit}", if unit.is_empty() { "" } else { " in " });
    let channels =
        description.channels.iter().map(|channel| (format_name("measured", &channel.name, &channel.unit), "reading"));
    let setpoints = description
        .setpoints
        .iter()
        .map(|setpoint| (format_name("setpoint", &setpoint.name, &setpoint.unit), "setpoint"));
    channels.chain(setpoints).collect()
}

/// Draws each channel and setpoint of the plotted loop, in an element that a click opens.
pub fn draw_all_signals(setup: &Setup, report: &Report, time_series: &TimeSeries) -> Markup {
    let (panels, top) = (Panels::new(setup, report, time_series), 8.0);
    html! {
        @for (index, (name, class)) in list_signals(setup).into_iter().enumerate() {
            details.signal {
                summary { (name) }
                svg viewBox={ "0 0 " (WIDTH) " " (top + PANEL_HEIGHT + 22.0) } role="img" aria-label=(name) {
                    (draw_x_axis(&panels.x, top..top + PANEL_HEIGHT, "s"))
                    (panels.draw_signal("", class, top, |bucket| bucket.get_signal(index)))
                }
            }
        }
    }
}

pub fn draw_panels(setup: &Setup, report: &Report, time_series: &TimeSeries) -> Markup {
    let (panels, channels) =
        (Panels::new(setup, report, time_series), &setup.cluster.program.get_description().channels);
    let lanes = panels.select_lanes();
    let misses_top = lanes.len() as f64 * LANE_HEIGHT;
    let get_top =
        |index: u32| misses_top + LANE_HEIGHT + TITLE_HEIGHT + f64::from(index) * (PANEL_HEIGHT + TITLE_HEIGHT);
    let bottom = get_top(2) + PANEL_HEIGHT;
    let (signals, setpoint_index) = (list_signals(setup), channels.len());
    let channel_index = channels.iter().position(|channel| channel.name == "frequency").unwrap_or(0);
    let [channel_title, setpoint_title] =
        [channel_index, setpoint_index].map(|index| format!("Loop {}, {}", time_series.loop_id, signals[index].0));
    html! {
        svg viewBox={ "0 0 " (WIDTH) " " (bottom + 22.0) } role="img" aria-label="Faults, misses and signals over time" {
            (draw_x_axis(&panels.x, 0.0..bottom, "s"))
            @for (index, &lane) in lanes.iter().enumerate() { (panels.draw_lane(lane, index as f64 * LANE_HEIGHT)) }
            (panels.draw_misses(misses_top))
            (panels.draw_events(time_series, get_top(1)..bottom))
            (panels.draw_signal("Latency of all loops in µs: mean and range", "latency", get_top(0), |bucket| bucket.latency_us))
            (panels.draw_signal(&channel_title, "reading", get_top(1), |bucket| bucket.get_signal(channel_index)))
            (panels.draw_signal(&setpoint_title, "setpoint", get_top(2), |bucket| bucket.get_signal(setpoint_index)))
        }
    }
}

fn get_fault_class(kind: &FaultKind) -> &'static str {
    match kind {
        FaultKind::Crash | FaultKind::Restart(_) | FaultKind::Pause => "stop",
        FaultKind::Link(_)
        | FaultKind::NetworkLink(..)
        | FaultKind::ClockOffset(_)
        | FaultKind::FullDisk
        | FaultKind::SlowDisk(_) => "environment",
        FaultKind::Stall { .. } => "environment",
        _ => "byzantine",
    }
}

fn draw_lane_frame(name: &str, top: f64) -> Markup {
    html! {
        rect.lane x=(PLOT.start) y=(top + 2.0) width=(PLOT.end - PLOT.start) height=(LANE_HEIGHT - 4.0) {}
        text.end x=(PLOT.start - 8.0) y=(top + 14.5) { (name) }
    }
}

impl<'a> Panels<'a> {
    fn new(setup: &'a Setup, report: &'a Report, time_series: &'a TimeSeries) -> Self {
        let end_time = setup.scenario.timing.get_tick(report.period_count.max(1));
        let x = Scale { values: 0.0..convert_to_seconds(end_time), pixels: PLOT };
        let buckets = time_series.get_buckets(report.period_count).collect();
        Self { setup, report, buckets, stops: time_series.list_stops(end_time), end_time, x }
    }

    fn map_time(&self, time: Time) -> f64 {
        self.x.map_value(convert_to_seconds(time))
    }

    fn map_periods(&self, periods: &Range<Period>) -> Range<f64> {
        let timing = self.setup.scenario.timing;
        self.map_time(timing.get_tick(periods.start))..self.map_time(timing.get_tick(periods.end))
    }

    fn get_faults(&self) -> impl Iterator<Item = &Fault> {
        self.setup.scenario.faults.iter().filter(|fault| fault.interval.start < self.end_time)
    }

    /// The replicas of the first loop, and whatever else has a fault, a stop or a rejoin.
    fn select_lanes(&self) -> BTreeSet<Lane> {
        let rejoined_nodes = self.buckets.iter().flat_map(|(_, bucket)| bucket.rejoin_counts.keys());
        let nodes = self.setup.cluster.shards[0]
            .replicas
            .iter()
            .chain(rejoined_nodes)
            .chain(self.stops.iter().map(|(node, _)| node));
        nodes.map(|&node| Some(node)).chain(self.get_faults().map(|fault| fault.node)).collect()
    }

    fn draw_lane(&self, lane: Lane, top: f64) -> Markup {
        let faults: Vec<_> = self.get_faults().filter(|fault| fault.node == lane).collect();
        let groups: Vec<_> = faults.chunk_by(|first, second| first.interval == second.interval).collect();
        let rejoins =
            self.buckets.iter().filter_map(|(periods, bucket)| Some((periods, *bucket.rejoin_counts.get(&lane?)?)));
        html! {
            (draw_lane_frame(&lane.map_or("network".into(), |node| self.setup.get_node_name(node)), top))
            @for (_, Range { start, end }) in self.stops.iter().filter(|(node, _)| lane == Some(*node)) {
                @let tooltip = format!("no records: {} to {} s", convert_to_seconds(*start), convert_to_seconds(*end));
                (draw_bar("unrecorded", self.map_time(*start)..self.map_time(*end), top + 2.0..top + LANE_HEIGHT - 2.0, &tooltip))
            }
            @for (index, group) in groups.iter().enumerate() {
                @let next_start = groups.get(index + 1).map_or(self.end_time, |next| next[0].interval.start);
                (self.draw_faults(group, self.map_time(next_start), top))
            }
            @for (periods, loop_count) in rejoins {
                circle.rejoin cx=(self.map_periods(periods).end) cy=(top + LANE_HEIGHT / 2.0) r="4.5" {
                    title { "loops that rejoined by period " (periods.end - 1) ": " (loop_count) }
                }
            }
        }
    }

    /// Draws faults with one interval. Their label goes inside the bar, or else after it if it ends before `next_x`.
    fn draw_faults(&self, faults: &[&Fault], next_x: f64, top: f64) -> Markup {
        let Range { start, end } = faults[0].interval;
        let is_single_flip = |fault: &&Fault| fault.kind == FaultKind::CorruptState { interval_periods: None };
        let end = if faults.iter().all(is_single_flip) { start } else { end };
        let columns = self.map_time(start)..self.map_time(end);
        let names: BTreeSet<_> = faults.iter().map(|fault| fault.kind.get_name()).collect();
        let label = Vec::from_iter(names).join(" + ");
        let [start_s, end_s] = [start, end.min(self.end_time)].map(convert_to_seconds);
        let label_width = label.len() as f64 * CHARACTER_WIDTH;
        let label_x = [(columns.start + 6.0, columns.end.min(next_x)), (columns.end + 12.0, next_x)]
            .into_iter()
            .find_map(|(x, x_max)| (x + label_width <= x_max).then_some(round_pixel(x)));
        let (rows, tooltip) = (top + 2.0..top + LANE_HEIGHT - 2.0, format!("{label}: {start_s} to {end_s} s"));
        html! {
            (draw_bar(get_fault_class(&faults[0].kind), columns, rows, &tooltip))
            @if let Some(x) = label_x { text x=(x) y=(top + 14.5) { (label) } }
        }
    }

    fn draw_misses(&self, top: f64) -> Markup {
        html! {
            (draw_lane_frame("misses", top))
            @if self.report.missed_count + self.report.unrecorded_count == 0 { text.tick x=(PLOT.start + 6.0) y=(top + 14.5) { "none" } }
            @for (periods, bucket) in self.buckets.iter().filter(|(_, bucket)| bucket.unrecorded_count > 0) {
                @let tooltip = format!("no record of {} in periods {} to {}", format_count(bucket.unrecorded_count), periods.start, periods.end - 1);
                (draw_bar("unrecorded", self.map_periods(periods), top + 2.0..top + LANE_HEIGHT - 2.0, &tooltip))
            }
            @for (periods, bucket) in self.buckets.iter().filter(|(_, bucket)| bucket.missed_count > 0) {
                @let tooltip = format!("{} missed in periods {} to {}", format_count(bucket.missed_count), periods.start, periods.end - 1);
                (draw_bar("missed", self.map_periods(periods), top + 2.0..top + LANE_HEIGHT - 2.0, &tooltip))
            }
        }
    }

    fn draw_signal(&self, title: &str, class: &str, top: f64, select: impl Fn(&Bucket) -> Envelope) -> Markup {
        let get_center = |columns: Range<f64>| round_pixel(columns.start.midpoint(columns.end));
        let points: Vec<_> = self
            .buckets
            .iter()
            .map(|(periods, bucket)| (get_center(self.map_periods(periods)), select(bucket)))
            .collect();
        let mut total = Envelope::default();
        points.iter().for_each(|&(_, envelope)| total.merge_envelope(envelope));
        let y = Scale::cover_range(total.min, total.max, top + PANEL_HEIGHT..top);
        let format_point = |x: f64, value: f64| format!("{x},{} ", y.map_value(value));
        html! {
            text.title x=(PLOT.start) y=(top - 5.0) { (title) }
            (draw_y_axis(&y, y.get_ticks(5)))
            // An interval without values interrupts the curve.
            @for run in points.split(|(_, envelope)| envelope.count == 0).filter(|run| !run.is_empty()) {
                @let upper = run.iter().map(|(x, envelope)| format_point(*x, envelope.max));
                @let lower = run.iter().rev().map(|(x, envelope)| format_point(*x, envelope.min));
                polygon.range.(class) points=(upper.chain(lower).collect::<String>()) {}
                polyline.mean.(class) points=(run.iter().map(|(x, envelope)| format_point(*x, envelope.get_mean())).collect::<String>()) {}
            }
        }
    }

    fn draw_events(&self, time_series: &TimeSeries, rows: Range<f64>) -> Markup {
        let events = self.setup.scenario.events.iter();
        html! {
            @for event in events.filter(|event| event.at < self.end_time && event.loops.contains(time_series.loop_id)) {
                @let x = self.map_time(event.at);
                line.marker x1=(x) x2=(x) y1=(rows.start) y2=(rows.end) {}
                @let is_near_end = x + event.kind.len() as f64 * CHARACTER_WIDTH > PLOT.end;
                text.tick.end[is_near_end] x=(x) dx=(if is_near_end { -5 } else { 5 }) y=(rows.start + PANEL_HEIGHT - 4.0) { (event.kind) }
            }
        }
    }
}
