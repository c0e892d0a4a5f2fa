//! Converts between the unit of a point and that of a channel or setpoint.

use crate::points::Point;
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
pub fn compute_base(point: &Point, unit: &str, base: Option<f64>, is_negated: bool) -> Result<f64> {
    let base = match (parse_unit(unit), parse_unit(&point.unit), base) {
        (Some(_), _, Some(_)) => bail!("base is not allowed, because the unit {unit:?} defines the conversion"),
        (Some((index, factor)), Some((point_index, point_factor)), None) if index == point_index => {
            factor / point_factor
        }
        (Some(_), ..) => bail!("the unit is {unit:?}, but that of {point} is {:?}", point.unit),
        (None, _, Some(base)) => base,
        (None, _, None) if unit == point.unit => 1.0,
        (None, _, None) => {
            bail!("cannot convert {:?} to {unit:?}: set base to the value of {point} that corresponds to 1", point.unit)
        }
    };
    ensure!(base.is_finite() && base > 0.0, "base is {base}, expected a positive number");
    Ok(if is_negated { -base } else { base })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::points::get_point;

    #[test]
    fn only_a_unit_of_the_same_quantity_is_converted() {
        let compute = |unit, base| compute_base(get_point(704, "WSet"), unit, base, false).ok();
        assert_eq!(["W", "kW", "MW", "mW"].map(|unit| compute(unit, None)), [1.0, 1e3, 1e6, 1e-3].map(Some));
        assert_eq!(["kvar", "kWh", "%", "KW", "pu", ""].map(|unit| compute(unit, None)), [None; 6]);
        assert_eq!(["pu", "kW", "kvar"].map(|unit| compute(unit, Some(2.5e6))), [Some(2.5e6), None, None]);
        assert_eq!([0.0, -1.0, f64::NAN].map(|base| compute("pu", Some(base))), [None; 3]);
    }
}
