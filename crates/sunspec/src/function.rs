//! A control function of model 704, as the configuration maps it: a value with its mode, enable flag and revert timer.

use crate::points::{Kind, Point, Setting, get_point};
use anyhow::{Result, ensure};

/// The point that takes the setpoint, the prefix of the function's other points, and its mode with the point of model
/// 701 that measures it. A power limit has neither.
type Definition = (&'static str, &'static str, Option<(i128, &'static str)>);

const FUNCTIONS: [Definition; 5] = [
    ("WSet", "WSet", Some((1, "W"))),
    ("WSetPct", "WSet", Some((0, "W"))),
    ("VarSet", "VarSet", Some((4, "Var"))),
    ("VarSetPct", "VarSet", Some((1, "Var"))),
    ("WMaxLimPct", "WMaxLimPct", None),
];
pub const ENABLED: i128 = 1;
/// A scale factor is refused unless `limit` is at least this many counts.
const LIMIT_COUNT_MIN: i128 = 100;
/// The share of `limit` by which a read-back or a measurement may differ from the setpoint.
pub const TOLERANCE: f32 = 0.03;
/// The share of `limit` that the proof of commissioning uses.
pub const TEST_SHARE: f32 = 0.05;

#[derive(Clone)]
pub struct Function {
    pub setpoint_index: usize,
    pub point: &'static Point,
    pub enable_flag: &'static Point,
    pub revert_value: &'static Point,
    pub revert_flag: &'static Point,
    pub revert_time: &'static Point,
    pub revert_remainder: &'static Point,
    pub mode: Option<Setting>,
    pub measurement: Option<&'static Point>,
    /// The sign that `measurement` must have for a positive setpoint.
    pub measurement_sign: f64,
    /// The point's value for a setpoint of 1.
    pub base: f64,
    /// In the setpoint's unit, like `safe_value`.
    pub limit: f32,
    pub safe_value: f32,
}

impl Function {
    pub fn list_names() -> [String; 5] {
        FUNCTIONS.map(|(name, ..)| format!("704.{name}"))
    }

    /// `point` must be one of [`Self::list_names`].
    pub fn new(setpoint_index: usize, point: &'static Point, base: f64, limit: f32, safe_value: f32) -> Self {
        let definition = FUNCTIONS.into_iter().find(|(name, ..)| *name == point.name);
        let (name, prefix, mode) = definition.expect("the point belongs to a function");
        let get_related_point = |suffix| get_point(704, &format!("{prefix}{suffix}"));
        Self {
            setpoint_index,
            point,
            enable_flag: get_related_point("Ena"),
            revert_value: get_point(704, &format!("{name}Rvrt")),
            revert_flag: get_related_point("EnaRvrt"),
            revert_time: get_related_point("RvrtTms"),
            revert_remainder: get_related_point("RvrtRem"),
            mode: mode.map(|(integer, _)| (get_related_point("Mod"), integer)),
            measurement: mode.map(|(_, name)| get_point(701, name)),
            measurement_sign: base.signum(),
            base,
            limit,
            safe_value,
        }
    }

    /// A disabled limit means full power, so the gateway enables it without an operator.
    pub fn is_limit(&self) -> bool {
        self.mode.is_none()
    }

    /// Returns whether the point has the unit of its measurement, and not percent.
    pub fn is_absolute(&self) -> bool {
        self.point.kind == Kind::Int32
    }

    pub fn get_tolerance(&self) -> f32 {
        TOLERANCE * self.limit
    }

    /// Clamps to `limit`, and to the sign that the point can hold.
    pub fn clamp_setpoint(&self, value: f32) -> f32 {
        let is_unrepresentable = self.point.kind == Kind::Uint16 && f64::from(value) * self.base < 0.0;
        if is_unrepresentable { 0.0 } else { value.clamp(-self.limit, self.limit) }
    }

    pub fn decode_setpoint(&self, integer: i128, scale_factor: i32) -> f32 {
        (integer as f64 * 10_f64.powi(scale_factor) / self.base) as f32
    }

    pub fn encode_setpoint(&self, value: f32, scale_factor: i32) -> Result<i128> {
        let integer = self.point.scale_value(f64::from(self.clamp_setpoint(value)) * self.base, scale_factor)?;
        let is_rounded_beyond_limit = self.decode_setpoint(integer, scale_factor).abs() > self.limit;
        Ok(if is_rounded_beyond_limit { integer - integer.signum() } else { integer })
    }

    /// Checks the scale factor against the whole range, so that a wrong one is reported before any power flows.
    pub fn check_scale_factor(&self, scale_factor: i32) -> Result<()> {
        let Self { point, limit, base, .. } = *self;
        let count = point.scale_value(f64::from(limit) * base.abs(), scale_factor)?;
        let (resolution, unit) = (10_f64.powi(scale_factor), &point.unit);
        ensure!(count >= LIMIT_COUNT_MIN, "{point} has steps of {resolution} {unit}, over 1% of limit = {limit}");
        Ok(())
    }

    /// `rating` is in the unit of the point, or 0 if it is unknown.
    pub fn check_rating(&self, rating: Option<f64>) -> Result<()> {
        let Some(rating) = rating.filter(|&rating| rating > 0.0) else { return Ok(()) };
        let (limit, limit_max) = (self.limit, (rating / self.base.abs()) as f32);
        ensure!(limit <= limit_max, "limit = {limit} exceeds the rating in model 702: write limit = {limit_max}");
        Ok(())
    }

    /// Returns the settings of an active function, in three stages. Each must be in force before the next is written,
    /// since the mode and the enable flag could activate an old value. The function stays enabled after it reverts,
    /// because equipment without a setpoint may choose its own power.
    pub fn list_settings(&self, safe_integer: i128, revert_timeout_s: Option<u32>) -> [Vec<Setting>; 3] {
        let timer = revert_timeout_s.map(|timeout_s| {
            vec![(self.revert_value, safe_integer), (self.revert_flag, ENABLED), (self.revert_time, timeout_s.into())]
        });
        [timer.unwrap_or_default(), Vec::from_iter(self.mode), vec![(self.enable_flag, ENABLED)]]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_setpoint_is_clamped_to_the_limit_and_to_the_range_of_its_point() {
        for (base, limit, value, expected) in
            [(1.0, 100.0, -0.2, 0), (-1.0, 100.0, 0.2, 0), (1.0, 100.0, 150.0, 1000), (1.0, 99.97, 150.0, 999)]
        {
            let function = Function::new(0, get_point(704, "WMaxLimPct"), base, limit, 0.0);
            assert_eq!(function.encode_setpoint(value, -1).unwrap(), expected);
        }
    }
}
