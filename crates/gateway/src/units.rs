//! Converts between the unit of a point and that of a channel or setpoint.

use crate::point::Point;
use anyhow::{Result, bail, ensure};

const PREFIXES: [(&str, f64); 4] = [("", 1.0), ("m", 1e-3), ("k", 1e3), ("M", 1e6)];
/// Each entry lists the spellings of one unit.
const UNITS: [&[&str]; 12] = [
    &["W"],
    &["VA"],
    &["var", "Var", "VAr", "VAR"],
    &["Wh"],
    &["varh", "Varh"],
    &["V"],
    &["A"],
    &["Ah"],
    &["Hz"],
    &["s", "Secs"],
    &["degC", "°C", "C"],
    &["%", "Pct", "%WHRtg"],
];

/// Returns the index in [`UNITS`] and the prefix's factor.
fn parse_unit(text: &str) -> Option<(usize, f64)> {
    PREFIXES.into_iter().find_map(|(prefix, factor)| {
        let name = text.strip_prefix(prefix)?;
        Some((UNITS.iter().position(|names| names.contains(&name))?, factor))
    })
}

/// Returns the value of `point` that corresponds to 1 in `unit`. The configuration gives it as `base` only for a unit
/// that is unknown here, so no setting can contradict a known unit.
pub fn compute_base(point: &impl Point, unit: &str, base: Option<f64>, is_negated: bool) -> Result<f64> {
    let point_unit = point.get_unit();
    let base = match (parse_unit(unit), parse_unit(point_unit), base) {
        (Some(_), _, Some(_)) => bail!("base is not allowed, because the unit {unit:?} defines the conversion"),
        (Some((index, factor)), Some((point_index, point_factor)), None) if index == point_index => {
            factor / point_factor
        }
        (Some(_), ..) => bail!("the unit is {unit:?}, but that of {point} is {:?}", point_unit),
        (None, _, Some(base)) => base,
        (None, _, None) if unit == point_unit => 1.0,
        (None, _, None) => {
            bail!("cannot convert {:?} to {unit:?}: set base to the value of {point} that corresponds to 1", point_unit)
        }
    };
    ensure!(base.is_finite() && base > 0.0, "base is {base}, expected a positive number");
    Ok(if is_negated { -base } else { base })
}
