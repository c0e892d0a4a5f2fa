//! A control function of model 704: a power setpoint with its mode, its enable flag and its revert timer.

use crate::connection::Connection;
use crate::points::{Point, get_point};
use crate::timer::Timer;
use anyhow::{Context, Result, bail, ensure};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tokio_modbus::ExceptionCode;

/// The point that takes the setpoint, the prefix of the function's other points, its mode, and the point of model 701
/// that measures it.
const FUNCTIONS: [(&str, &str, Option<i128>, Option<&str>); 5] = [
    ("WSet", "WSet", Some(1), Some("W")),
    ("WSetPct", "WSet", Some(0), None),
    ("VarSet", "VarSet", Some(4), Some("Var")),
    ("VarSetPct", "VarSet", Some(1), None),
    ("WMaxLimPct", "WMaxLimPct", None, None),
];
const ENABLED: i128 = 1;
/// A scale factor is refused unless `limit` is at least this many counts.
const LIMIT_COUNT_MIN: i128 = 100;
/// The share of `limit` by which a read-back or a measurement may differ from the setpoint.
const TOLERANCE: f32 = 0.03;
/// The time by which they may lag.
const LAG_MAX: Duration = Duration::from_secs(2);
/// A deviation is reported once it has lasted this long.
const DEVIATION_TIMEOUT: Duration = Duration::from_secs(3);

/// The equipment does not show a value that was written, which is normal for a short time after the first write.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unconfirmed(String);

/// It is written in every cycle, which restarts its revert timer. The next cycle's read of the model is the read-back.
#[derive(Clone)]
pub struct Function {
    point: &'static Point,
    prefix: &'static str,
    mode: Option<i128>,
    measurement: Option<&'static Point>,
    /// The point's value for a setpoint of 1.
    base: f64,
    /// In the setpoint's unit, like `safe_value`.
    limit: f32,
    safe_value: f32,
    revert_timeout_s: Option<u32>,
    /// The value of one count when the function was prepared.
    resolution: f64,
    /// Of the last write that the equipment accepted.
    accepted_integer: i128,
    /// The setpoints that were in force during the last [`LAG_MAX`], each with its start, oldest first.
    history: VecDeque<(Instant, f32)>,
    deviation_timer: Timer,
}

fn check_setting(model: &[u16], (point, expected): (&Point, i128)) -> Result<()> {
    let actual = point.decode_integer(model).with_context(|| format!("{point} is not implemented"))?;
    ensure!(actual == expected, Unconfirmed(format!("{point} reads {actual} after {expected} was written")));
    Ok(())
}

/// Fails until a later cycle reads the setting back.
async fn update_setting(connection: &mut Connection, model: &[u16], setting: (&Point, i128)) -> Result<()> {
    let result = check_setting(model, setting);
    if result.as_ref().is_err_and(|error| error.is::<Unconfirmed>()) {
        connection.write_integer(setting.0, setting.1).await?;
    }
    result
}

impl Function {
    pub fn list_names() -> [String; 5] {
        FUNCTIONS.map(|(name, ..)| format!("704.{name}"))
    }

    /// `point` must be one of [`Self::list_names`].
    pub fn new(point: &'static Point, base: f64, limit: f32, safe_value: f32, revert_timeout_s: Option<u32>) -> Self {
        let definition = FUNCTIONS.into_iter().find(|(name, ..)| *name == point.name);
        let (_, prefix, mode, measurement) = definition.expect("the point belongs to a function");
        Self {
            point,
            prefix,
            mode,
            measurement: measurement.map(|name| get_point(701, name)),
            base,
            limit,
            safe_value,
            revert_timeout_s,
            resolution: f64::NAN,
            accepted_integer: 0,
            history: VecDeque::new(),
            deviation_timer: Timer::default(),
        }
    }

    fn get_related_point(&self, suffix: &str) -> &'static Point {
        get_point(704, &format!("{}{suffix}", self.prefix))
    }

    pub fn get_enable_point(&self) -> &'static Point {
        self.get_related_point("Ena")
    }

    pub fn is_near_safe_value(&self, value: f32) -> bool {
        (value - self.safe_value).abs() <= TOLERANCE * self.limit
    }

    fn scale_setpoint(&self, value: f32, model: &[u16]) -> Result<i128> {
        self.point.scale_value(f64::from(value.clamp(-self.limit, self.limit)) * self.base, model)
    }

    fn decode_setpoint(&self, point: &Point, model: &[u16]) -> Result<f32> {
        Ok((point.decode_value(model)? / self.base) as f32)
    }

    /// Checks the scale factor against the whole range, so that a wrong one is reported before any power flows.
    fn check_resolution(&self, model: &[u16]) -> Result<f64> {
        let Self { point, limit, base, .. } = *self;
        let (count, unit) = (point.scale_value(f64::from(limit) * base.abs(), model)?, &point.unit);
        let resolution = point.decode_resolution(model)?;
        ensure!(count >= LIMIT_COUNT_MIN, "{point} has steps of {resolution} {unit}, over 1% of limit = {limit}");
        Ok(resolution)
    }

    /// The function stays enabled after it reverts, because equipment without a setpoint may choose its own power.
    fn list_revert_settings(&self, model: &[u16]) -> Result<Vec<(&'static Point, i128)>> {
        let Some(timeout_s) = self.revert_timeout_s else { return Ok(Vec::new()) };
        Ok(vec![
            (get_point(704, &format!("{}Rvrt", self.point.name)), self.scale_setpoint(self.safe_value, model)?),
            (self.get_related_point("EnaRvrt"), ENABLED),
            (self.get_related_point("RvrtTms"), timeout_s.into()),
        ])
    }

    fn list_activation_settings(&self) -> Vec<(&'static Point, i128)> {
        let mode = self.mode.map(|mode| (self.get_related_point("Mod"), mode));
        mode.into_iter().chain([(self.get_enable_point(), ENABLED)]).collect()
    }

    /// Checks what can be checked without a write, and describes the point.
    pub async fn check_points(&self, connection: &mut Connection) -> Result<String> {
        let (model, point) = (connection.read_model(704).await?, self.point);
        let resolution = self.check_resolution(model)?;
        point.decode_value(model)?;
        for (point, _) in self.list_activation_settings().into_iter().chain(self.list_revert_settings(model)?) {
            point.decode_value(model)?;
        }
        Ok(format!("{point} in steps of {resolution} {}", point.unit))
    }

    fn record_setpoint(&mut self, value: f32) {
        if self.history.back().is_none_or(|&(_, last_value)| last_value != value) {
            self.history.push_back((Instant::now(), value));
        }
        while self.history.get(1).is_some_and(|(started_at, _)| started_at.elapsed() > LAG_MAX) {
            self.history.pop_front();
        }
    }

    /// Returns whether `actual` is within the range of the recent setpoints and `other_value`.
    fn is_within_history(&self, actual: f32, other_value: Option<f32>) -> bool {
        let mut values = self.history.iter().map(|&(_, value)| value).chain(other_value);
        let tolerance = TOLERANCE * self.limit;
        values.clone().any(|value| value - tolerance <= actual) && values.any(|value| actual <= value + tolerance)
    }

    /// Some equipment restarts the timer only when the function is enabled again.
    async fn restart_timer(&self, connection: &mut Connection, model: &[u16]) -> Result<()> {
        let Some(timeout_s) = self.revert_timeout_s else { return Ok(()) };
        let remainder_s = self.get_related_point("RvrtRem").decode_integer(model);
        if remainder_s.is_none_or(|remainder_s| remainder_s < timeout_s.into()) {
            connection.write_integer(self.get_enable_point(), ENABLED).await?;
        }
        Ok(())
    }

    fn check_timer(&self, model: &[u16]) -> Result<()> {
        let point = self.get_related_point("RvrtRem");
        let is_running = self.revert_timeout_s.is_none() || point.decode_integer(model) != Some(0);
        ensure!(is_running, Unconfirmed(format!("the revert timer does not run: {point} is 0")));
        Ok(())
    }

    /// Writes the safe value and the settings. It succeeds once the equipment shows them all.
    pub async fn prepare_function(&mut self, connection: &mut Connection) -> Result<()> {
        self.record_setpoint(self.safe_value);
        let model = &connection.read_model(704).await?.to_vec();
        self.accepted_integer = self.scale_setpoint(self.safe_value, model)?;
        connection.write_integer(self.point, self.accepted_integer).await?;
        self.resolution = self.check_resolution(model)?;
        let mut result = Ok(());
        for setting in self.list_revert_settings(model)? {
            result =
                result.and(update_setting(connection, model, setting).await.context("cannot set the revert timer"));
        }
        // Each step waits for the previous one, since the mode and the enable flag could activate an old value.
        let (actual, settings) = (self.decode_setpoint(self.point, model)?, self.list_activation_settings());
        let is_active = settings.iter().all(|&setting| check_setting(model, setting).is_ok());
        if !(self.is_near_safe_value(actual) || is_active && self.is_within_history(actual, None)) {
            check_setting(model, (self.point, self.accepted_integer))?;
        }
        for setting in settings {
            update_setting(connection, model, setting).await?;
        }
        result?;
        self.restart_timer(connection, model).await?;
        self.check_timer(model)
    }

    /// Fails if the equipment is no longer as [`Self::prepare_function`] left it, or the response is wrong.
    fn check_preparation(&self, model: &[u16]) -> Result<()> {
        let point = self.point;
        ensure!(point.decode_resolution(model)? == self.resolution, "the scale factor of {point} has changed");
        for setting in self.list_revert_settings(model)?.into_iter().chain(self.list_activation_settings()) {
            check_setting(model, setting)?;
        }
        let actual = self.decode_setpoint(point, model)?;
        ensure!(self.is_within_history(actual, Some(self.safe_value)), "{point} reads {actual}, beyond the setpoint");
        self.check_timer(model)
    }

    /// Writes `value`, clamped to `limit`. Equipment that refuses it as too large keeps the last value that it accepted.
    pub async fn write_value(&mut self, connection: &mut Connection, value: f32) -> Result<()> {
        self.record_setpoint(value);
        let model = &connection.read_model(704).await?.to_vec();
        let preparation = self.check_preparation(model);
        if preparation.is_err() && value != self.safe_value {
            return preparation;
        }
        let (integer, safe_integer) =
            (self.scale_setpoint(value, model)?, self.scale_setpoint(self.safe_value, model)?);
        let is_increase = (safe_integer.min(integer)..=safe_integer.max(integer)).contains(&self.accepted_integer);
        match connection.write_integer(self.point, integer).await {
            Ok(()) => self.accepted_integer = integer,
            Err(error) if is_increase && error.downcast_ref() == Some(&ExceptionCode::IllegalDataValue) => {
                connection.write_integer(self.point, self.accepted_integer).await?;
            }
            Err(error) => return Err(error),
        }
        preparation?;
        self.restart_timer(connection, model).await
    }

    /// Fails if the read-back or the measurement has differed from the setpoint for [`DEVIATION_TIMEOUT`].
    pub async fn check_delivery(&mut self, connection: &mut Connection) -> Result<()> {
        let (mut deviation, mut is_complete) = (None, true);
        for point in self.measurement.into_iter().chain([self.point]) {
            match connection.read_optional_model(point.model_id).await {
                Ok(model) => {
                    let actual = model.and_then(|model| self.decode_setpoint(point, model).ok());
                    let actual = actual.filter(|&actual| !self.is_within_history(actual, None));
                    deviation = actual.map(|actual| (point, actual)).or(deviation);
                }
                Err(_) => is_complete = false,
            }
        }
        if is_complete || deviation.is_some() {
            self.deviation_timer.update_condition(deviation.is_some());
        }
        match (deviation, self.history.back()) {
            (Some((point, actual)), Some((_, value))) if self.deviation_timer.has_lasted(DEVIATION_TIMEOUT) => {
                let note =
                    if value.abs() > self.limit { format!(", beyond limit = {}", self.limit) } else { "".into() };
                bail!("the equipment does not follow: {point} is {actual:.0} for a setpoint of {value:.0}{note}")
            }
            _ => Ok(()),
        }
    }
}
