//! A control function of model 704: a power setpoint with its mode, its enable flag and its revert timer.

use crate::connection::Connection;
use crate::points::{Kind, Point, get_point};
use crate::read_back_lag::ReadBackLag;
use crate::timer::Timer;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_controller::UNLIMITED_RANGE;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;
use tokio::time::Instant;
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
/// A cycle may take this share of the revert timeout. The timer can expire between the read and the write of a longer one.
const CYCLE_SHARE_MAX: f64 = 0.9;
/// A scale factor is used once every response has had it for this long.
const SCALE_FACTOR_TIMEOUT: Duration = Duration::from_secs(1);

/// The equipment does not show a value that was written, which is normal for a short time after the first write.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unconfirmed(pub String);

/// The equipment is far from the setpoint, so the loop must hold the safe values at once and ramp up again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OutputLost(String);

#[derive(Clone, Copy, PartialEq)]
enum Activation {
    /// The gateway may enable the function.
    Pending,
    /// The gateway has enabled it, possibly before the node's start.
    Enabled,
    /// Something has disabled it and kept the other settings, which a restart of the equipment would have lost.
    DisabledLocally,
    /// As `DisabledLocally`, for a power limit whose registers equal those after a restart that keeps the revert value.
    DisabledOrRestarted,
}

/// A value beyond which the equipment has refused or ignored the setpoint.
#[derive(Clone)]
struct Saturation {
    value: f32,
    /// Of that setpoint, relative to the safe value.
    sign: f32,
    /// Runs while `value` does not limit the writes.
    inactive_timer: Timer,
}

impl Saturation {
    fn new(value: f32, sign: f32) -> Self {
        Self { value, sign, inactive_timer: Timer::default() }
    }
}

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
    declared_safe_value: f32,
    /// The declared one, or one of a lower magnitude that the controller holds through misses.
    safe_value: f32,
    /// When the equipment must show `safe_value` as its revert value. `None` from a change until it is written.
    revert_value_due_at: Option<Instant>,
    revert_timeout_s: Option<u32>,
    /// When the last cycle came to this function, and how long after the previous one.
    last_cycle: Option<(Instant, Duration)>,
    /// The value of one count when the function was prepared.
    resolution: f64,
    /// Another resolution that the latest responses have had, and since when.
    new_resolution: Option<(f64, Instant)>,
    activation: Activation,
    /// The last read of the enabled function has shown [`Self::find_restart_marker`].
    was_marked: bool,
    /// The point's value in that read.
    enabled_value: Option<f64>,
    /// It follows a falling read-back, and is kept until the read-back exceeds it.
    saturation: Option<Saturation>,
    /// Of the last cycle that followed the setpoint.
    previous_read_back: f32,
    read_back_lag: ReadBackLag,
    /// It ends at the last written value if the equipment's clamp has limited that.
    writable_range: RangeInclusive<f32>,
    /// Of the last write that the equipment accepted.
    accepted_integer: i128,
    /// The setpoints that were in force during the last [`LAG_MAX`], each with its start, oldest first.
    history: VecDeque<(Instant, f32)>,
    deviation_timer: Timer,
    /// Runs while model 704 is all zeros.
    zeros_timer: Timer,
}

/// Such a response is from new equipment, or from a bridge that has lost its equipment.
fn is_all_zeros(model: &[u16]) -> bool {
    model[2..].iter().all(|&register| register == 0)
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
            declared_safe_value: safe_value,
            safe_value,
            revert_value_due_at: Some(Instant::now()),
            last_cycle: None,
            revert_timeout_s,
            resolution: f64::NAN,
            new_resolution: None,
            activation: Activation::Enabled,
            was_marked: false,
            enabled_value: None,
            saturation: None,
            previous_read_back: f32::NAN,
            read_back_lag: ReadBackLag::default(),
            writable_range: UNLIMITED_RANGE,
            accepted_integer: 0,
            history: VecDeque::new(),
            deviation_timer: Timer::default(),
            zeros_timer: Timer::default(),
        }
    }

    fn get_related_point(&self, suffix: &str) -> &'static Point {
        get_point(704, &format!("{}{suffix}", self.prefix))
    }

    pub fn get_enable_point(&self) -> &'static Point {
        self.get_related_point("Ena")
    }

    /// Keeps a trip such as a power limit of 0, which the declared safe value would end. `find_held_value` gives what the
    /// controller holds in a miss.
    pub fn update_safe_value(&mut self, find_held_value: impl FnOnce() -> f32) {
        let declared = self.declared_safe_value;
        let value =
            (declared != 0.0).then(find_held_value).filter(|held| held.abs() < declared.abs()).unwrap_or(declared);
        if std::mem::replace(&mut self.safe_value, value) != value {
            self.revert_value_due_at = None;
        }
    }

    /// Returns the read-back if `model` shows the function as active, and otherwise the present safe value.
    pub fn decode_active_value(&self, model: Option<&[u16]>) -> f32 {
        let is_active = |model: &&[u16]| {
            self.list_activation_settings().into_iter().all(|setting| check_setting(model, setting).is_ok())
        };
        model
            .filter(is_active)
            .and_then(|model| self.decode_setpoint(self.point, model).ok())
            .unwrap_or(self.safe_value)
    }

    async fn update_revert_value(&mut self, connection: &mut Connection, model: &[u16]) -> Result<()> {
        if self.revert_value_due_at.is_none() && self.revert_timeout_s.is_some() {
            connection.write_integer(self.get_revert_point(), self.scale_setpoint(self.safe_value, model)?).await?;
            self.revert_value_due_at = Some(Instant::now() + LAG_MAX);
        }
        Ok(())
    }

    fn get_revert_point(&self) -> &'static Point {
        get_point(704, &format!("{}Rvrt", self.point.name))
    }

    pub fn is_near_safe_value(&self, value: f32) -> bool {
        (value - self.safe_value).abs() <= TOLERANCE * self.limit
    }

    /// Clamps to `limit`, and to the sign that the point can hold.
    pub fn clamp_setpoint(&self, value: f32) -> f32 {
        let is_unrepresentable = self.point.kind == Kind::Uint16 && f64::from(value) * self.base < 0.0;
        if is_unrepresentable { 0.0 } else { value.clamp(-self.limit, self.limit) }
    }

    fn scale_setpoint(&self, value: f32, model: &[u16]) -> Result<i128> {
        let integer = self.point.scale_value(f64::from(self.clamp_setpoint(value)) * self.base, model)?;
        let is_rounded_beyond_limit = integer != 0
            && (integer as f64 * self.point.decode_resolution(model)? / self.base).abs() as f32 > self.limit;
        Ok(if is_rounded_beyond_limit { integer - integer.signum() } else { integer })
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
        let Some(timer) = self.find_timer_setting() else { return Ok(Vec::new()) };
        let is_due = self.revert_value_due_at.is_some_and(|due_at| due_at <= Instant::now());
        let value = is_due.then_some((self.get_revert_point(), self.scale_setpoint(self.safe_value, model)?));
        let enable_flag = (self.get_related_point("EnaRvrt"), ENABLED);
        Ok(value.into_iter().chain([enable_flag, timer]).collect())
    }

    fn find_timer_setting(&self) -> Option<(&'static Point, i128)> {
        self.revert_timeout_s.map(|timeout_s| (self.get_related_point("RvrtTms"), timeout_s.into()))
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
        if let Some((timeout_s, (_, duration))) = self.revert_timeout_s.zip(self.last_cycle) {
            let duration_s = duration.as_secs_f64();
            ensure!(
                duration_s < CYCLE_SHARE_MAX * f64::from(timeout_s),
                OutputLost(format!(
                    "a write cycle took {duration_s:.1} s, too long for revert_timeout_s = {timeout_s}"
                ))
            );
        }
        let point = self.get_related_point("RvrtRem");
        let is_running = self.revert_timeout_s.is_none() || point.decode_integer(model) != Some(0);
        ensure!(is_running, Unconfirmed(format!("the revert timer does not run: {point} is 0")));
        Ok(())
    }

    fn has_confirmed_resolution(&self, model: &[u16]) -> bool {
        !is_all_zeros(model) && self.point.decode_resolution(model).is_ok_and(|value| value == self.resolution)
    }

    /// Adopts the scale factor of `model` after [`SCALE_FACTOR_TIMEOUT`], and fails until then.
    fn confirm_resolution(&mut self, model: &[u16]) -> Result<()> {
        let previous = self.new_resolution.take();
        ensure!(!is_all_zeros(model), Unconfirmed("all registers of model 704 are 0".into()));
        let resolution = self.check_resolution(model)?;
        let (_, since) = previous.filter(|(value, _)| *value == resolution).unwrap_or((resolution, Instant::now()));
        // A starting node holds the safe value for longer than the timeout, and 0 needs no scale factor.
        let is_unneeded = self.resolution.is_nan() && self.declared_safe_value == 0.0;
        if resolution != self.resolution && !is_unneeded && since.elapsed() < SCALE_FACTOR_TIMEOUT {
            self.new_resolution = Some((resolution, since));
            bail!(Unconfirmed(format!("the scale factor of {} is new", self.point)));
        }
        self.resolution = resolution;
        Ok(())
    }

    /// Returns a setting that only a restart of the equipment removes, for a function that has no other. It is a revert
    /// value one count from its default of 0 or 100%. Any other revert value was commissioned, and gives no marker.
    fn find_restart_marker(&self, model: &[u16]) -> Option<(&'static Point, i128)> {
        let has_timer =
            self.revert_timeout_s.is_some() || self.get_related_point("RvrtTms").decode_integer(model) != Some(0);
        if has_timer || self.mode.is_some_and(|mode| mode != 0) {
            return None;
        }
        let (point, full_integer) = (self.get_revert_point(), self.point.scale_value(100.0, model).ok()?);
        match point.decode_integer(model)? {
            0 | 1 => Some((point, 1)),
            integer => (full_integer - 1..=full_integer).contains(&integer).then_some((point, full_integer - 1)),
        }
    }

    fn update_activation(&mut self, model: &[u16]) {
        let timer = self.find_timer_setting();
        let mode = self.mode.filter(|&mode| mode != 0).map(|mode| (self.get_related_point("Mod"), mode));
        // Without either, the function is in percent. A restart sets it to 0, or a power limit to 100.
        let is_reset_value = |percent: f64| percent == 0.0 || self.mode.is_none() && percent.round() >= 100.0;
        let is_marked = self.find_restart_marker(model).is_some_and(|marker| check_setting(model, marker).is_ok());
        // A restart may keep the revert value, and shows then in a change to a reset value that is not the setpoint.
        let was_reset = |percent: f64| {
            let setpoint = self.history.back().map_or(self.safe_value, |&(_, value)| self.clamp_setpoint(value));
            let has_changed = self.enabled_value.is_some_and(|enabled_value| enabled_value != percent);
            has_changed
                && is_reset_value(percent)
                && ((percent / self.base) as f32 - setpoint).abs() > TOLERANCE * self.limit
        };
        let has_settings = match timer.or(mode) {
            Some(setting) => check_setting(model, setting).is_ok(),
            None if is_marked || self.was_marked => is_marked && !self.point.decode_value(model).is_ok_and(was_reset),
            None => self.point.decode_value(model).is_ok_and(|percent| !is_reset_value(percent)),
        };
        let is_limit_at_reset_value =
            self.mode.is_none() && timer.is_none() && self.point.decode_value(model).is_ok_and(is_reset_value);
        self.activation = match (self.activation, self.get_enable_point().decode_integer(model)) {
            (_, Some(ENABLED)) => {
                (self.was_marked, self.enabled_value) = (is_marked, self.point.decode_value(model).ok());
                Activation::Enabled
            }
            (Activation::Enabled, Some(0)) if has_settings && is_limit_at_reset_value => {
                Activation::DisabledOrRestarted
            }
            (Activation::Enabled, Some(0)) if has_settings => Activation::DisabledLocally,
            (Activation::Enabled, Some(0)) if !is_all_zeros(model) => Activation::Pending,
            (activation, _) => activation,
        };
    }

    pub fn is_disabled_locally(&self) -> bool {
        matches!(self.activation, Activation::DisabledLocally | Activation::DisabledOrRestarted)
    }

    /// Returns whether it is disabled, and no restart of the equipment explains that.
    pub fn is_disabled_at_panel(&self) -> bool {
        self.activation == Activation::DisabledLocally
    }

    fn is_enabled(&self, model: &[u16]) -> bool {
        self.get_enable_point().decode_integer(model) == Some(ENABLED)
    }

    pub fn is_enabled_power_limit(&self, model: &[u16]) -> bool {
        self.mode.is_none() && self.is_enabled(model)
    }

    pub fn release_lockout(&mut self) {
        if self.is_disabled_locally() {
            self.activation = Activation::Pending;
        }
    }

    /// Returns model 704, unless the function is disabled locally. If the read fails and `value` is a safe value of 0,
    /// it is written all the same, since it needs no scale factor.
    async fn read_controls(&mut self, connection: &mut Connection, value: f32) -> Result<Vec<u16>> {
        self.record_setpoint(value);
        self.last_cycle = Some((Instant::now(), self.last_cycle.map_or(Duration::ZERO, |(time, _)| time.elapsed())));
        let result = connection.read_model(704).await.map(<[u16]>::to_vec);
        if result.is_err() && value == 0.0 && self.safe_value == 0.0 && !self.is_disabled_locally() {
            _ = connection.write_integer(self.point, 0).await;
        }
        let model = result.inspect_err(|_| self.new_resolution = None)?;
        self.update_activation(&model);
        ensure!(
            !self.is_disabled_locally(),
            "the function is disabled, possibly at the equipment's panel: {} waits for a new `dispatch`",
            self.get_enable_point()
        );
        Ok(model)
    }

    /// Writes the safe value and the settings. It succeeds once the equipment shows the settings, and returns whether it
    /// shows the safe value too.
    pub async fn prepare_function(&mut self, connection: &mut Connection) -> Result<bool> {
        self.writable_range = UNLIMITED_RANGE;
        if let Some(saturation) = &mut self.saturation {
            saturation.inactive_timer.update_condition(true);
        }
        let model = &self.read_controls(connection, self.safe_value).await?;
        let confirmation = self.confirm_resolution(model);
        if confirmation.is_ok() || self.safe_value == 0.0 {
            self.accepted_integer = self.scale_setpoint(self.safe_value, model)?;
            connection.write_integer(self.point, self.accepted_integer).await?;
        }
        if self.zeros_timer.update_condition(is_all_zeros(model)).has_lasted(SCALE_FACTOR_TIMEOUT) {
            // This changes no output. Real registers read it back, which tells them from a bridge's zeros.
            connection.write_integer(self.get_related_point("EnaRvrt"), ENABLED).await?;
        }
        confirmation?;
        let mut result = self.update_revert_value(connection, model).await;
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
        if let Some(marker) = self.find_restart_marker(model) {
            // Equipment without a revert timer need not have or accept it.
            _ = update_setting(connection, model, marker).await;
        }
        self.restart_timer(connection, model).await?;
        self.check_timer(model).map(|()| self.is_near_safe_value(actual))
    }

    /// Returns whether `model` has a new scale factor, with which the read-back is beyond the recent setpoints.
    fn has_rescaled_output(&self, model: &[u16]) -> bool {
        let is_unexpected = |actual| !self.is_within_history(actual, Some(self.safe_value));
        !self.has_confirmed_resolution(model) && self.decode_setpoint(self.point, model).is_ok_and(is_unexpected)
    }

    /// Fails if the equipment is no longer as [`Self::prepare_function`] left it, or the response is wrong.
    fn check_preparation(&self, model: &[u16]) -> Result<()> {
        let point = self.point;
        ensure!(!is_all_zeros(model), "all registers of model 704 are 0");
        let actual = self.decode_setpoint(point, model)?;
        let is_expected = self.is_within_history(actual, Some(self.safe_value));
        if !self.has_confirmed_resolution(model) {
            // The last write may have come after the change.
            ensure!(
                !self.has_rescaled_output(model),
                OutputLost(format!("{point} reads {actual} after its scale factor has changed"))
            );
            bail!("the scale factor of {point} has changed");
        }
        for setting in self.list_revert_settings(model)?.into_iter().chain(self.list_activation_settings()) {
            check_setting(model, setting)?;
        }
        ensure!(is_expected, "{point} reads {actual}, beyond the setpoint");
        self.check_timer(model)
    }

    /// Returns the value to write for `setpoint`. While the equipment stays at a lower value, that is only one tolerance
    /// more. Once the equipment accepts it, this fails: the whole setpoint would be a step.
    ///
    /// A saturation still applies after a dip of the setpoint that is shorter than [`LAG_MAX`]. After a longer one, it
    /// applies again as soon as the read-back equals it.
    fn limit_increase(&mut self, setpoint: f32, read_back: f32) -> Result<f32> {
        let (setpoint, tolerance) = (self.clamp_setpoint(setpoint), TOLERANCE * self.limit);
        let change = read_back - std::mem::replace(&mut self.previous_read_back, read_back);
        let ignored_from = (change == 0.0 && !self.is_within_history(read_back, None)).then_some(read_back);
        let sign = (setpoint - self.safe_value).signum();
        let is_idle = self.is_near_safe_value(setpoint);
        let is_limiting = |saturation: &Saturation| {
            let is_current = !saturation.inactive_timer.has_lasted(LAG_MAX) || read_back == saturation.value;
            is_current && !is_idle && saturation.sign == sign && sign * (setpoint - saturation.value) > tolerance
        };
        if !self.saturation.as_ref().is_some_and(is_limiting) {
            let detected = ignored_from.map(|value| Saturation::new(value, sign)).filter(is_limiting);
            self.saturation = detected.or(self.saturation.take());
        }
        let Some(saturation) = &mut self.saturation else { return Ok(setpoint) };
        let (was_active, is_active) = (!saturation.inactive_timer.has_lasted(Duration::ZERO), is_limiting(saturation));
        let has_fallen = was_active && sign * change < 0.0 || ignored_from.is_some();
        if is_active && has_fallen && sign * (read_back - saturation.value) < 0.0 {
            saturation.value = read_back;
        }
        let value = saturation.value;
        saturation.inactive_timer.update_condition(!is_active);
        if saturation.sign * (read_back - value) > tolerance / 2.0 {
            self.saturation = None;
            ensure!(
                !is_active,
                OutputLost(format!("{} was held at {value:.0} for a setpoint of {setpoint:.0}", self.point))
            );
        }
        Ok(if is_active { value + sign * tolerance } else { setpoint })
    }

    /// Returns the value to write for `setpoint`, and updates `writable_range`. An ignored write limits an increase at once,
    /// long before [`Self::limit_increase`] can rule out a lag.
    fn limit_setpoint(&mut self, setpoint: f32, model: &[u16]) -> Result<f32> {
        let (setpoint, read_back) = (self.clamp_setpoint(setpoint), self.decode_setpoint(self.point, model)?);
        self.read_back_lag.record_read(self.point.decode_integer(model).unwrap_or_default(), self.accepted_integer);
        let mut value = self.limit_increase(setpoint, read_back)?;
        if self.read_back_lag.is_write_ignored() && value * read_back >= 0.0 {
            let mut magnitude_max = read_back.abs().max(self.safe_value.abs()) + TOLERANCE * self.limit;
            if !self.read_back_lag.is_zero() {
                // The last write may still take effect, and a lower one would then make the power oscillate.
                magnitude_max = magnitude_max.max(self.decode_accepted_value() * value.signum());
            }
            value = value.clamp(-magnitude_max, magnitude_max);
        }
        let lower = if value > setpoint { value } else { f32::MIN };
        self.writable_range = lower..=if value < setpoint { value } else { f32::MAX };
        Ok(value)
    }

    fn decode_accepted_value(&self) -> f32 {
        (self.accepted_integer as f64 * self.resolution / self.base) as f32
    }

    pub fn get_writable_range(&self) -> &RangeInclusive<f32> {
        &self.writable_range
    }

    /// Writes `value`, clamped to `limit`. Equipment that refuses it as too large keeps the last value that it accepted.
    pub async fn write_value(&mut self, connection: &mut Connection, value: f32) -> Result<()> {
        let model = &self.read_controls(connection, value).await?;
        let preparation = self.check_preparation(model);
        let limited_value = match preparation {
            Ok(()) => self.limit_setpoint(value, model)?,
            Err(_) if value == self.safe_value && (value == 0.0 || self.has_confirmed_resolution(model)) => value,
            Err(_) if self.safe_value == 0.0 && self.has_rescaled_output(model) => 0.0,
            Err(_) => return preparation,
        };
        let (integer, safe_integer) =
            (self.scale_setpoint(limited_value, model)?, self.scale_setpoint(self.safe_value, model)?);
        let is_increase = (safe_integer.min(integer)..=safe_integer.max(integer)).contains(&self.accepted_integer);
        match connection.write_integer(self.point, integer).await {
            Ok(()) => self.accepted_integer = integer,
            Err(error) if is_increase && error.downcast_ref() == Some(&ExceptionCode::IllegalDataValue) => {
                connection.write_integer(self.point, self.accepted_integer).await?;
                let accepted = self.decode_accepted_value();
                let has_no_output =
                    self.is_near_safe_value(accepted) && (value - accepted).abs() > TOLERANCE * self.limit;
                ensure!(!has_no_output, OutputLost(format!("{error:#}")));
                self.saturation = Some(Saturation::new(accepted, (value - self.safe_value).signum()));
            }
            Err(error) => return Err(error),
        }
        preparation?;
        self.update_revert_value(connection, model).await?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_model;

    #[test]
    fn a_read_back_whose_lag_varies_does_not_take_back_a_step() {
        let mut function = Function::new(get_point(704, "WSet"), 1.0, 2500.0, 0.0, None);
        let mut read_back = 2000;
        (function.resolution, function.accepted_integer) = (1.0, read_back);
        function.record_setpoint(read_back as f32);
        for lag in [1, 2, 1, 1, 2, 1, 1, 1, 2, 1, 1, 12] {
            let setpoint = 3000 - read_back;
            for _ in 0..=lag {
                function.record_setpoint(setpoint as f32);
                let model = create_model(704, &[("704.WSet", read_back)]);
                function.accepted_integer = function.limit_setpoint(setpoint as f32, &model).unwrap() as i128;
                assert_eq!(function.accepted_integer, setpoint, "lag {lag}");
            }
            read_back = setpoint;
        }
    }

    #[test]
    fn a_setpoint_is_clamped_to_the_limit_and_to_the_range_of_its_point() {
        let model = create_model(704, &[("704.WMaxLimPct_SF", -1)]);
        for (base, limit, value, expected) in
            [(1.0, 100.0, -0.2, 0), (-1.0, 100.0, 0.2, 0), (1.0, 100.0, 150.0, 1000), (1.0, 99.97, 150.0, 999)]
        {
            let function = Function::new(get_point(704, "WMaxLimPct"), base, limit, 0.0, None);
            assert_eq!(function.scale_setpoint(value, &model).unwrap(), expected);
        }
    }
}
