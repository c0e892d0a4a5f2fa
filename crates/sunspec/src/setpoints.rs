//! How a setpoint reaches its point: one entry of `[site.sunspec.setpoints]`.

use crate::configuration::parse_entry;
use crate::connection::Connection;
use crate::points::{Point, find_point, get_point};
use crate::units::compute_base;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_controller::Setpoint;
use serde::Deserialize;
use std::collections::BTreeMap;

/// The points of model 704 that take a setpoint, the prefix of their function's other points, and the function's mode.
const FUNCTIONS: [(&str, &str, Option<i128>); 5] = [
    ("WSet", "WSet", Some(1)),
    ("WSetPct", "WSet", Some(0)),
    ("VarSet", "VarSet", Some(4)),
    ("VarSetPct", "VarSet", Some(1)),
    ("WMaxLimPct", "WMaxLimPct", None),
];
/// The enumerations that take a setpoint, and their values.
const SWITCHES: [(&str, &[u16]); 3] = [("703.ES", &[0, 1]), ("802.SetOp", &[1, 2]), ("802.SetInvState", &[1, 2, 3])];
const ENABLED: i128 = 1;
/// A scale factor is refused unless `limit` is at least this many counts.
const LIMIT_COUNT_MIN: i128 = 100;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SetpointTable {
    point: String,
    limit: Option<f64>,
    base: Option<f64>,
    #[serde(default)]
    negate: bool,
    values: Option<BTreeMap<String, u16>>,
}

/// A control function of model 704. It is written in every cycle, which restarts its revert timer.
#[derive(Clone)]
struct Function {
    point: &'static Point,
    /// The point's value for a setpoint of 1.
    base: f64,
    /// In the setpoint's unit, like `safe_value`.
    limit: f32,
    safe_value: f32,
    mode: Option<(&'static Point, i128)>,
    enable: &'static Point,
    revert_value: &'static Point,
    revert_enable: &'static Point,
    revert_timeout: &'static Point,
    revert_remainder: &'static Point,
    revert_timeout_s: Option<u32>,
}

/// An enumeration. It is written only when the setpoint changes, so a disconnection by the equipment is not overridden.
#[derive(Clone)]
struct Switch {
    point: &'static Point,
    /// By setpoint value. Other setpoint values write nothing.
    values: BTreeMap<i32, u16>,
    written_setpoint: Option<i32>,
}

#[derive(Clone)]
enum Target {
    Function(Function),
    Switch(Switch),
}

#[derive(Clone)]
pub struct SetpointMapping {
    pub setpoint_index: usize,
    target: Target,
}

/// Writes `integer`, and reads it back.
async fn write_verified(connection: &mut Connection, point: &Point, integer: i128) -> Result<()> {
    connection.write_integer(point, integer).await?;
    match connection.read_integer(point).await? {
        Some(actual) => ensure!(actual == integer, "{point} reads {actual} after {integer} was written"),
        None => bail!("{point} is not implemented"),
    }
    Ok(())
}

async fn update_setting(connection: &mut Connection, point: &Point, integer: i128) -> Result<()> {
    match connection.read_integer(point).await? {
        Some(actual) if actual == integer => Ok(()),
        _ => write_verified(connection, point, integer).await,
    }
}

impl Function {
    /// Checks the scale factor against the whole range, so that a wrong one is reported before any power flows.
    fn check_scale_factor(&self, model: &[u16]) -> Result<()> {
        let Self { point, limit, base, .. } = *self;
        let (count, unit) = (point.scale_value(f64::from(limit) * base.abs(), model)?, &point.unit);
        let resolution = point.decode_resolution(model)?;
        ensure!(count >= LIMIT_COUNT_MIN, "{point} has steps of {resolution} {unit}, over 1% of limit = {limit}");
        Ok(())
    }

    async fn scale_setpoint(&self, connection: &mut Connection, value: f32) -> Result<i128> {
        let Self { point, limit, base, .. } = *self;
        ensure!(value.abs() <= limit, "the setpoint for {point} is {value}, beyond limit = {limit}");
        point.scale_value(f64::from(value) * base, connection.read_model(point.model_id).await?)
    }

    /// Makes the equipment return to the safe value when the writes end. The function stays enabled after that, because
    /// equipment without a setpoint may choose its own power.
    async fn prepare_function(&self, connection: &mut Connection) -> Result<()> {
        self.check_scale_factor(connection.read_model(self.point.model_id).await?)?;
        let Some(timeout_s) = self.revert_timeout_s else { return Ok(()) };
        let safe_integer = self.scale_setpoint(connection, self.safe_value).await?;
        let settings =
            [(self.revert_value, safe_integer), (self.revert_enable, ENABLED), (self.revert_timeout, timeout_s.into())];
        for (point, integer) in settings {
            update_setting(connection, point, integer).await.context("cannot set the revert timer")?;
        }
        Ok(())
    }

    /// The value comes before the mode and the enable flag, which would otherwise activate an old value.
    async fn write_value(&self, connection: &mut Connection, value: f32) -> Result<()> {
        let preparation = self.prepare_function(connection).await;
        if preparation.is_err() && value != self.safe_value {
            return preparation;
        }
        let integer = self.scale_setpoint(connection, value).await?;
        write_verified(connection, self.point, integer).await?;
        let is_scale_unchanged = self.scale_setpoint(connection, value).await? == integer;
        ensure!(is_scale_unchanged, "the scale factor of {} changed during a write", self.point);
        for (point, integer) in self.mode.into_iter().chain([(self.enable, ENABLED)]) {
            update_setting(connection, point, integer).await?;
        }
        preparation?;
        self.check_timer(connection).await
    }

    /// If writing the value has not visibly restarted the timer, this enables the function again to restart it.
    async fn check_timer(&self, connection: &mut Connection) -> Result<()> {
        let (Some(timeout_s), point) = (self.revert_timeout_s, self.revert_remainder) else { return Ok(()) };
        if connection.read_integer(point).await?.is_none_or(|remainder_s| 2 * remainder_s < timeout_s.into()) {
            write_verified(connection, self.enable, ENABLED).await?;
        }
        ensure!(connection.read_integer(point).await? != Some(0), "the revert timer does not run: {point} is 0");
        Ok(())
    }
}

impl Switch {
    async fn write_value(&mut self, connection: &mut Connection, value: f32) -> Result<()> {
        let setpoint = value.round() as i32;
        if let Some(&integer) = self.values.get(&setpoint).filter(|_| self.written_setpoint != Some(setpoint)) {
            connection.read_model(self.point.model_id).await?;
            write_verified(connection, self.point, integer.into()).await?;
            self.written_setpoint = Some(setpoint);
        }
        Ok(())
    }
}

impl SetpointMapping {
    pub fn parse(
        entry: &toml::Value,
        setpoint_index: usize,
        setpoint: &Setpoint,
        revert_timeout_s: Option<u32>,
    ) -> Result<Self> {
        let SetpointTable { point, limit, base, negate, values } = parse_entry(entry)?;
        let point = find_point(&point)?;
        if let Some((_, known_values)) = SWITCHES.iter().find(|(name, _)| *name == point.to_string()) {
            let values = values.filter(|values| !values.is_empty() && limit.or(base).is_none() && !negate);
            let values = values.with_context(|| format!("{point} is an enumeration: expected {{ point, values }}"))?;
            let convert_value = |(key, value): (String, u16)| {
                ensure!(
                    known_values.contains(&value),
                    "{point} has no value {value}, expected one of {known_values:?}"
                );
                Ok((key.parse().with_context(|| format!("the key {key:?} of values is not an integer"))?, value))
            };
            let values = values.into_iter().map(convert_value).collect::<Result<_>>()?;
            return Ok(Self {
                setpoint_index,
                target: Target::Switch(Switch { point, values, written_setpoint: None }),
            });
        }
        let Some(&(_, prefix, mode)) = FUNCTIONS.iter().find(|(name, ..)| point.model_id == 704 && *name == point.name)
        else {
            let names = FUNCTIONS.map(|(name, ..)| format!("704.{name}")).join(", ");
            bail!("{point} takes no setpoint, expected one of: {names}, {}", SWITCHES.map(|(name, _)| name).join(", "));
        };
        let Setpoint { unit, safe_value, .. } = setpoint;
        let base = compute_base(point, unit, base, negate)?;
        let limit = limit.filter(|_| values.is_none()).with_context(|| {
            format!("expected {{ point = \"{point}\", limit = ... }}, with the equipment's rating in {unit:?} as limit")
        })? as f32;
        let is_valid = limit.is_finite() && limit > 0.0 && limit >= safe_value.abs();
        ensure!(is_valid, "limit is {limit}, expected a positive number that includes the safe value {safe_value}");
        let get_related = |suffix| get_point(704, &format!("{prefix}{suffix}"));
        let function = Function {
            point,
            base,
            limit,
            safe_value: *safe_value,
            mode: mode.map(|mode| (get_related("Mod"), mode)),
            enable: get_related("Ena"),
            revert_value: get_point(704, &format!("{}Rvrt", point.name)),
            revert_enable: get_related("EnaRvrt"),
            revert_timeout: get_related("RvrtTms"),
            revert_remainder: get_related("RvrtRem"),
            revert_timeout_s,
        };
        Ok(Self { setpoint_index, target: Target::Function(function) })
    }

    /// A point that no other setpoint may write.
    pub fn get_exclusive_point(&self) -> &'static Point {
        match &self.target {
            Target::Function(function) => function.enable,
            Target::Switch(switch) => switch.point,
        }
    }

    /// Checks what can be checked without a write, and describes the point.
    pub async fn check_point(&self, connection: &mut Connection) -> Result<String> {
        let function = match &self.target {
            Target::Function(function) => function,
            Target::Switch(Switch { point, .. }) => {
                return point.decode_value(connection.read_model(point.model_id).await?).map(|_| point.to_string());
            }
        };
        let Function { point, enable, revert_value, revert_enable, revert_timeout, .. } = *function;
        let model = connection.read_model(point.model_id).await?;
        function.check_scale_factor(model)?;
        let revert_points = function.revert_timeout_s.map(|_| [revert_value, revert_enable, revert_timeout]);
        for point in [point, enable].into_iter().chain(revert_points.into_iter().flatten()) {
            point.decode_value(model)?;
        }
        Ok(format!("{point} in steps of {} {}", point.decode_resolution(model)?, point.unit))
    }

    pub async fn write_value(&mut self, connection: &mut Connection, value: f32) -> Result<()> {
        match &mut self.target {
            Target::Function(function) => function.write_value(connection, value).await,
            Target::Switch(switch) => switch.write_value(connection, value).await,
        }
    }

    /// Equipment that has restarted may have lost a switch's value, so the next cycle writes it again.
    pub fn note_disconnection(&mut self) {
        if let Target::Switch(switch) = &mut self.target {
            switch.written_setpoint = None;
        }
    }
}
