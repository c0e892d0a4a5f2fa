//! The histogram of latencies against the deadline. Its scale is logarithmic, because the rare late ones matter most.

use super::chart::{PLOT, Scale, WIDTH, draw_bar, draw_x_axis, draw_y_axis, format_count};
use crate::report::{Latency, Report};
use maud::{Markup, html};

const TOP: f64 = 22.0;
const BOTTOM: f64 = 150.0;
/// Pixels that a percentile's label needs.
const LABEL_WIDTH: f64 = 36.0;

pub fn draw_histogram(report: &Report, period_us: u64) -> Markup {
    let (deadline_us, bucket_us) = (period_us as f64, period_us as f64 / 100.0);
    let x = Scale { values: 0.0..deadline_us * 1.09, pixels: PLOT };
    let count_max =
        report.latency_histogram_us.values().fold(report.missed_count.max(10), |max, &count| max.max(count));
    let y = Scale { values: -0.3..(count_max as f64).log10(), pixels: BOTTOM..TOP };
    let exponents = (0..=count_max.ilog10()).step_by(count_max.ilog10().div_ceil(6) as usize);
    let ticks = exponents.map(|exponent| (exponent.into(), format_count(10u64.pow(exponent)))).collect();
    let draw_count = |class, start_us: f64, end_us: f64, count: u64, label: String| {
        let (columns, top) = (x.map_value(start_us)..x.map_value(end_us) - 1.0, y.map_value((count as f64).log10()));
        draw_bar(class, columns, top..BOTTOM, &format!("{label}: {}", format_count(count)))
    };
    let deadline_x = x.map_value(deadline_us);
    html! {
        svg viewBox={ "0 0 " (WIDTH) " " (BOTTOM + 22.0) } role="img" aria-label="Histogram of latencies" {
            (draw_bar("past-deadline", deadline_x..PLOT.end, TOP..BOTTOM, "past the deadline"))
            (draw_x_axis(&x, TOP..BOTTOM, "µs"))
            (draw_y_axis(&y, ticks))
            @for (&start_us, &count) in &report.latency_histogram_us {
                @let (start_us, end_us) = (start_us as f64, start_us as f64 + bucket_us);
                (draw_count("applied", start_us, end_us, count, format!("{start_us} to {end_us} µs")))
            }
            @if report.missed_count > 0 {
                (draw_count("missed", deadline_us * 1.035, deadline_us * 1.055, report.missed_count, "missed".into()))
            }
            @if report.applied_count > 0 { (draw_percentiles(report.latency_us, &x)) }
            line.deadline x1=(deadline_x) x2=(deadline_x) y1=(TOP - 16.0) y2=(BOTTOM) {}
            text.alert x=(deadline_x + 6.0) y=(TOP - 7.0) { "deadline" }
        }
    }
}

/// Omits a percentile whose label would overlap that of a higher one.
fn draw_percentiles(Latency { p50, p99, p999, max, .. }: Latency, x: &Scale) -> Markup {
    let percentiles = [("max", max), ("p99.9", p999), ("p99", p99), ("p50", p50)];
    let mut markers = percentiles.map(|(name, value_us)| (name, x.map_value(value_us as f64))).to_vec();
    markers.dedup_by(|lower, higher| higher.1 - lower.1 < LABEL_WIDTH);
    html! {
        @for (name, x) in markers {
            line.marker x1=(x) x2=(x) y1=(TOP - 16.0) y2=(BOTTOM) {}
            text.end x=(x - 4.0) y=(TOP - 7.0) { (name) }
        }
    }
}
