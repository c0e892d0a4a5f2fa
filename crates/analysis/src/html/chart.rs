//! Scales, axes and number formats that the SVG charts share. Coordinates are pixels.

use maud::{Markup, html};
use std::ops::Range;

pub const STYLE_SHEET: &str = include_str!("style.css");
pub const WIDTH: f64 = 1080.0;
/// The horizontal extent of every plot, so that charts over time line up.
pub const PLOT: Range<f64> = 78.0..WIDTH - 22.0;

/// A linear map from values to pixels.
#[derive(Clone)]
pub struct Scale {
    pub values: Range<f64>,
    pub pixels: Range<f64>,
}

impl Scale {
    /// Covers `min` to `max` with a margin, also if they are equal.
    pub fn cover_range(min: f64, max: f64, pixels: Range<f64>) -> Self {
        let margin = if max > min { (max - min) * 0.08 } else { (max.abs() * 0.01).max(1.0) };
        Self { values: min - margin..max + margin, pixels }
    }

    /// A value outside the scale maps to the nearest end.
    pub fn map_value(&self, value: f64) -> f64 {
        let fraction = ((value - self.values.start) / (self.values.end - self.values.start)).clamp(0.0, 1.0);
        round_pixel(self.pixels.start + fraction * (self.pixels.end - self.pixels.start))
    }

    /// Returns at most `count_max` + 1 multiples of 1, 2 or 5 times a power of ten, each with its label.
    pub fn get_ticks(&self, count_max: u32) -> Vec<(f64, String)> {
        let step_min = (self.values.end - self.values.start) / f64::from(count_max);
        let magnitude = 10f64.powf(step_min.log10().floor());
        let step = [1.0, 2.0, 5.0]
            .map(|factor| factor * magnitude)
            .into_iter()
            .find(|&step| step >= step_min)
            .unwrap_or(10.0 * magnitude);
        let decimal_count = (-step.log10().floor()).max(0.0) as usize;
        let first_multiple = (self.values.start / step).ceil();
        let values = (0..=count_max).map(|index| (first_multiple + f64::from(index)) * step);
        let values = values.filter(|&value| value <= self.values.end + step * 1e-6);
        values.map(|value| (value, format!("{value:.decimal_count$}"))).collect()
    }
}

/// Keeps the page small.
pub fn round_pixel(pixel: f64) -> f64 {
    (pixel * 10.0).round() / 10.0
}

/// Vertical grid lines over `rows`, with labels below them.
pub fn draw_x_axis(scale: &Scale, rows: Range<f64>, unit: &str) -> Markup {
    html! {
        @for (value, label) in scale.get_ticks(10) {
            @let x = scale.map_value(value);
            line.grid x1=(x) x2=(x) y1=(rows.start) y2=(rows.end) {}
            text.tick.middle x=(x) y=(rows.end + 15.0) { (label) " " (unit) }
        }
    }
}

/// Horizontal grid lines, with labels to their left.
pub fn draw_y_axis(scale: &Scale, ticks: Vec<(f64, String)>) -> Markup {
    draw_grid_rows(scale, ticks, PLOT)
}

/// As [`draw_y_axis`], for a plot that spans only `columns`.
pub fn draw_grid_rows(scale: &Scale, ticks: Vec<(f64, String)>, columns: Range<f64>) -> Markup {
    html! {
        @for (value, label) in ticks {
            @let y = scale.map_value(value);
            line.grid x1=(columns.start) x2=(columns.end) y1=(y) y2=(y) {}
            text.tick.end x=(columns.start - 8.0) y=(y + 4.0) { (label) }
        }
    }
}

/// A rectangle at least 2 pixels wide, so that one period of a long run stays visible.
pub fn draw_bar(class: &str, columns: Range<f64>, rows: Range<f64>, tooltip: &str) -> Markup {
    let (width, height) = (round_pixel(columns.end - columns.start).max(2.0), round_pixel(rows.end - rows.start));
    html! { rect class=(class) x=(columns.start) y=(rows.start) width=(width) height=(height) { title { (tooltip) } } }
}

/// Separates thousands with commas.
pub fn format_count(count: u64) -> String {
    if count < 1000 { count.to_string() } else { format!("{},{:03}", format_count(count / 1000), count % 1000) }
}

pub fn convert_to_seconds(time: i64) -> f64 {
    time as f64 / 1e9
}
