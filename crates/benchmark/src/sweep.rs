//! Plots benchmark rows as one SVG file: a column of charts for each sweep, such as `loops/N` and `nodes/N`.

use crate::Row;
use anyhow::{Result, ensure};
use maud::{Markup, PreEscaped, html};
use quorumloop_analysis::html::chart::{STYLE_SHEET, Scale, WIDTH, draw_grid_rows, format_count};
use std::collections::BTreeMap;
use std::ops::Range;

/// The prefix of a sweep's case names, and what the number after it counts.
const SWEEPS: [(&str, &str); 2] = [("loops/", "loops"), ("nodes/", "replica nodes")];
const CHART_HEIGHT: f64 = 170.0;
const LEGEND_ENTRY_WIDTH: f64 = 80.0;
/// The style sheet's classes for a chart's first and second series.
const SERIES_CLASSES: [&str; 2] = ["latency", "setpoint"];

type Series = (&'static str, fn(&Row) -> f64);

struct Chart {
    title: &'static str,
    is_logarithmic: bool,
    series: [Series; 2],
}

const CHARTS: [Chart; 4] = [
    Chart {
        title: "Latency, µs",
        is_logarithmic: false,
        series: [("p50", |row| row.p50_us as f64), ("p99", |row| row.p99_us as f64)],
    },
    Chart {
        title: "Misses, ppm",
        is_logarithmic: true,
        series: [("deadlines", |row| row.missed_ppm), ("stale inputs", |row| row.stale_ppm)],
    },
    Chart {
        title: "CPU, cores",
        is_logarithmic: false,
        series: [("work", |row| row.work_cores), ("with polling", |row| row.cpu_cores)],
    },
    Chart {
        title: "Memory, MiB",
        is_logarithmic: false,
        series: [("largest node", |row| row.node_mib), ("all nodes", |row| row.total_mib)],
    },
];

/// The runs of each size.
type Sweep<'a> = BTreeMap<u64, Vec<&'a Row>>;

/// Each run is a point, and a line joins the medians. The sizes are evenly spaced.
pub fn draw_sweeps(rows: &[Row]) -> Result<String> {
    let sweeps = SWEEPS.iter().map(|(prefix, unit)| (select_sweep(rows, prefix), unit));
    let sweeps: Vec<_> = sweeps.filter(|(sweep, _)| !sweep.is_empty()).collect();
    ensure!(!sweeps.is_empty(), "no row has a case named loops/N or nodes/N");
    let (column_width, height) = (WIDTH / sweeps.len() as f64, CHART_HEIGHT * CHARTS.len() as f64 + 24.0);
    let markup = html! {
        svg xmlns="http://www.w3.org/2000/svg" viewBox={ "0 0 " (WIDTH) " " (height) } font-family="sans-serif" {
            style { (PreEscaped(STYLE_SHEET)) }
            rect style="--color: var(--card)" width=(WIDTH) height=(height) {}
            @for (column_index, (sweep, unit)) in sweeps.iter().enumerate() {
                @let left = column_index as f64 * column_width;
                @let columns = left + 78.0..left + column_width - 22.0;
                @for (chart_index, chart) in CHARTS.iter().enumerate() {
                    (chart.draw_sweep(sweep, columns.clone(), chart_index as f64 * CHART_HEIGHT))
                }
                text.middle x=(columns.start.midpoint(columns.end)) y=(height - 10.0) { (unit) }
            }
        }
    };
    Ok(markup.into_string() + "\n")
}

fn select_sweep<'a>(rows: &'a [Row], prefix: &str) -> Sweep<'a> {
    let mut sweep = Sweep::new();
    for row in rows {
        if let Some(size) = row.case.strip_prefix(prefix).and_then(|size| size.parse().ok()) {
            sweep.entry(size).or_default().push(row);
        }
    }
    sweep
}

impl Chart {
    /// Returns the plotted values in ascending order. A logarithmic chart shows 0 one decade below 1.
    fn get_values(&self, (_, get_value): Series, runs: &[&Row]) -> Vec<f64> {
        let transform = |value: f64| if self.is_logarithmic { value.max(0.1).log10() } else { value };
        let mut values: Vec<_> = runs.iter().map(|row| transform(get_value(row))).collect();
        values.sort_by(f64::total_cmp);
        values
    }

    fn create_y_axis(&self, sweep: &Sweep, pixels: Range<f64>) -> (Scale, Vec<(f64, String)>) {
        if self.is_logarithmic {
            let ticks = (0..=6).map(|exponent| (exponent.into(), format_count(10u64.pow(exponent))));
            return (Scale { values: -1.0..6.0, pixels }, ticks.chain([(-1.0, "0".into())]).collect());
        }
        let values = sweep.values().flat_map(|runs| self.series.map(|series| self.get_values(series, runs))).flatten();
        let scale = Scale { values: 0.0..values.fold(1.0, f64::max) * 1.08, pixels };
        let ticks = scale.get_ticks(5);
        (scale, ticks)
    }

    fn draw_sweep(&self, sweep: &Sweep, columns: Range<f64>, top: f64) -> Markup {
        let x = Scale { values: -0.5..sweep.len() as f64 - 0.5, pixels: columns.clone() };
        let (y, ticks) = self.create_y_axis(sweep, top + CHART_HEIGHT - 24.0..top + 32.0);
        html! {
            text.title x=(columns.start) y=(top + 22.0) { (self.title) }
            (draw_grid_rows(&y, ticks, columns.clone()))
            @for (index, &size) in sweep.keys().enumerate() {
                text.tick.middle x=(x.map_value(index as f64)) y=(y.pixels.start + 16.0) { (format_count(size)) }
            }
            @for (index, (series, class)) in self.series.into_iter().zip(SERIES_CLASSES).enumerate() {
                @let legend_x = columns.end - (2 - index) as f64 * (LEGEND_ENTRY_WIDTH + 14.0);
                g.(class) {
                    circle cx=(legend_x) cy=(top + 18.0) r="4" {}
                    text.tick x=(legend_x + 8.0) y=(top + 22.0) { (series.0) }
                    (self.draw_series(series, sweep, &x, &y))
                }
            }
        }
    }

    fn draw_series(&self, series: Series, sweep: &Sweep, x: &Scale, y: &Scale) -> Markup {
        let sizes = sweep.values().enumerate();
        let sizes: Vec<_> =
            sizes.map(|(index, runs)| (x.map_value(index as f64), self.get_values(series, runs))).collect();
        let medians = sizes.iter().map(|(x, values)| format!("{x},{} ", y.map_value(values[values.len() / 2])));
        html! {
            polyline.mean points=(String::from_iter(medians)) {}
            @for (x, values) in &sizes { @for &value in values { circle cx=(x) cy=(y.map_value(value)) r="3.5" {} } }
        }
    }
}
