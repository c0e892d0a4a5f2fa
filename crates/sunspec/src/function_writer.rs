//! Writes the value of one function, and checks what the equipment makes of it.

use crate::configuration::EquipmentGroup;
use crate::connection::Connection;
use crate::function::{ENABLED, Function};
use crate::points::{Setting, check_setting};
use crate::records::{COMMISSION_COMMAND, EquipmentRecord};
use crate::saturation::{LAG_MAX, OutputLost, SaturationLimiter};
use crate::timer::Timer;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_controller::UNLIMITED_RANGE;
use std::ops::RangeInclusive;
use std::time::Duration;
use tokio::time::Instant;
use tokio_modbus::ExceptionCode;

/// A deviation is reported once it has lasted this long.
const DEVIATION_TIMEOUT: Duration = Duration::from_secs(3);
/// Power of the wrong sign ends once it has not fallen for this long.
const REVERSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// A value that the equipment does not show is written again after this time.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// After this share of the revert timeout without a write, the timer may have expired.
const EXPIRY_SHARE: f64 = 0.9;

/// Returns the time between two writes of an unchanged value. The timer counts whole seconds, so it can expire 1 s
/// early, and half of the rest is for failed cycles.
pub fn compute_refresh_interval(revert_timeout_s: u32) -> Duration {
    Duration::from_secs((revert_timeout_s - 1).into()) / 2
}

/// Returns when a timer that starts now has expired at the latest.
fn compute_expiry_time(revert_timeout_s: u32) -> Instant {
    Instant::now() + Duration::from_secs(u64::from(revert_timeout_s) + 1)
}

pub struct FunctionWriter {
    pub function: Function,
    pub scale_factor: i32,
    /// The measurement for a setpoint of 1, if it is known.
    gain: Option<f64>,
    /// The equipment's own response to the grid may outweigh the setpoint, so the power's sign says nothing.
    has_grid_response: bool,
    pub revert_timeout_s: Option<u32>,
    /// The declared one, or one of a lower magnitude that the controller holds through misses.
    pub safe_value: f32,
    /// When the equipment has the safe value at the latest, even without another write.
    safe_at: Option<Instant>,
    /// The last attempt to write another value than the safe one.
    power_written_at: Option<Instant>,
    /// The integer of the last write that the equipment has accepted, and its time.
    accepted: Option<(i128, Instant)>,
    /// The last write has failed, so the equipment may have any of the two values.
    has_failed_write: bool,
    /// The point's integer in the last cycle.
    previous_integer: Option<i128>,
    limiter: SaturationLimiter,
    /// It ends at the last written value if the equipment's clamp has limited that.
    pub writable_range: RangeInclusive<f32>,
    /// The last write of [`Self::maintain_settings`], and its time.
    maintained: Option<(Vec<Setting>, Instant)>,
    /// The last write of [`Self::prevent_enabling`], while the equipment does not show it.
    revert_flag_cleared_at: Option<Instant>,
    /// Runs while the equipment does not show those settings.
    setting_timer: Timer,
    /// Runs while there is power and the revert timer reads 0.
    expiry_timer: Timer,
    deviation_timer: Timer,
    /// The least power of the wrong sign since it began, and its time.
    reversal: Option<(f32, Instant)>,
}

impl FunctionWriter {
    pub fn new(function: &Function, group: &EquipmentGroup, equipment: &EquipmentRecord) -> Result<Self> {
        let record = equipment.find_function(function)?;
        let lag_cycle_count =
            Duration::from_millis(equipment.write_lag_ms.unwrap_or(0).into()).div_duration_f64(group.interval);
        let nominal_gain = function.is_absolute().then_some(function.base.abs() * function.measurement_sign);
        let revert_timeout_s = group.revert_timeout_s.filter(|_| record.has_revert_timer || !function.is_limit());
        Ok(Self {
            function: function.clone(),
            scale_factor: record.scale_factor,
            gain: nominal_gain.or(record.gain.map(|gain| gain * function.base)),
            has_grid_response: group.has_grid_response(function),
            revert_timeout_s,
            safe_value: function.safe_value,
            safe_at: revert_timeout_s.map(compute_expiry_time),
            power_written_at: None,
            accepted: None,
            has_failed_write: false,
            previous_integer: None,
            limiter: SaturationLimiter::new(function.get_tolerance(), lag_cycle_count.ceil() as usize),
            writable_range: UNLIMITED_RANGE,
            maintained: None,
            revert_flag_cleared_at: None,
            setting_timer: Timer::default(),
            expiry_timer: Timer::default(),
            deviation_timer: Timer::default(),
            reversal: None,
        })
    }

    pub fn encode_setpoint(&self, value: f32) -> Result<Setting> {
        Ok((self.function.point, self.function.encode_setpoint(value, self.scale_factor)?))
    }

    /// See [`Function::list_settings`].
    pub fn list_settings(&self) -> Result<[Vec<Setting>; 3]> {
        Ok(self.function.list_settings(self.encode_setpoint(self.safe_value)?.1, self.revert_timeout_s))
    }

    /// Returns whether the gateway writes the setting without an operator. It can only reduce the power.
    fn is_maintained(&self, (point, _): &Setting) -> bool {
        self.function.is_limit() || *point == self.function.revert_value
    }

    /// Returns whether the revert value is 0 for good. Any other follows the safe value, and so may lag.
    fn has_fixed_revert_value(&self) -> bool {
        !self.function.is_limit() && self.function.safe_value == 0.0
    }

    /// Returns whether `model` shows that an expiry of the timer would set another value than the safe one.
    fn has_unsafe_revert_value(&self, model: &[u16]) -> Result<bool> {
        let setting = (self.function.revert_value, self.encode_setpoint(self.safe_value)?.1);
        Ok(self.revert_timeout_s.is_some() && check_setting(model, setting).is_err())
    }

    /// Returns whether `model` shows a disabled function that an expiry of its timer would enable.
    fn is_enabled_by_expiry(&self, model: &[u16]) -> bool {
        let Function { enable_flag, revert_flag, .. } = self.function;
        check_setting(model, (enable_flag, 0)).is_ok() && check_setting(model, (revert_flag, ENABLED)).is_ok()
    }

    pub fn set_safe_value(&mut self, safe_value: f32) {
        if std::mem::replace(&mut self.safe_value, safe_value) != safe_value {
            self.safe_at = None;
        }
    }

    /// Notes by when the equipment that has shown `model` has the safe value without another write.
    pub fn predict_reversion(&mut self, model: &[u16]) -> Result<()> {
        self.safe_at = None;
        let is_power_pending = self.power_written_at.is_some_and(|time| time.elapsed() < LAG_MAX);
        let shows_safe_value = check_setting(model, self.encode_setpoint(self.safe_value)?).is_ok();
        let [timer_settings, ..] = self.list_settings()?;
        let shows_timer = timer_settings.into_iter().all(|setting| check_setting(model, setting).is_ok());
        if shows_safe_value && !is_power_pending && !self.has_unsafe_revert_value(model)? {
            self.safe_at = Some(Instant::now());
        } else if shows_timer && self.check_remainder(model).is_ok() {
            self.safe_at = self.revert_timeout_s.map(compute_expiry_time);
        }
        Ok(())
    }

    /// Returns whether the equipment has the safe value by now, whether or not it takes a write.
    pub fn has_reverted(&self) -> bool {
        self.safe_at.is_some_and(|safe_at| safe_at <= Instant::now())
    }

    /// Returns the read-back. It fails after a change of the scale factor, when only 0 may be written.
    pub fn decode_read_back(&self, model: &[u16]) -> Result<f32> {
        let (point, expected) = (self.function.point, self.scale_factor);
        let actual = point.decode_scale_factor(model)?;
        ensure!(
            actual == expected,
            "the scale factor of {point} is {actual}, expected {expected}: run {COMMISSION_COMMAND}"
        );
        let integer = point.decode_integer(model).with_context(|| format!("{point} is not implemented"))?;
        Ok(self.function.decode_setpoint(integer, expected))
    }

    /// Returns the power in the setpoint's unit, from model 701.
    pub fn decode_measurement(&self, model: &[u16]) -> Option<f32> {
        Some((self.function.measurement?.decode_value(model).ok()? / self.gain?) as f32)
    }

    /// Fails unless `model` shows the settings that `arm` writes.
    pub fn check_armed(&self, model: &[u16]) -> Result<()> {
        let settings = self.list_settings()?.into_iter().flatten().rev();
        let is_required = |setting: &Setting| !self.is_maintained(setting) || self.has_fixed_revert_value();
        settings.filter(is_required).try_for_each(|setting| check_setting(model, setting))
    }

    /// Fails if `model` shows a change that disarms the function, and that the timer or the gateway will undo.
    pub fn check_panel_actions(&self, model: &[u16]) -> Result<()> {
        let Function { enable_flag, revert_flag, revert_value, .. } = self.function;
        // One part of a split read can have only 0xFFFF, which is a revert value of -1.
        if enable_flag.decode_integer(model).and(revert_flag.decode_integer(model)).is_none() {
            return Ok(());
        }
        ensure!(self.function.is_limit() || !self.is_enabled_by_expiry(model), "not armed: {enable_flag} was 0");
        match revert_value.decode_integer(model).filter(|&integer| integer != 0 && self.has_fixed_revert_value()) {
            Some(integer) => bail!("not armed: {revert_value} was {integer}"),
            None => Ok(()),
        }
    }

    /// Fails while a timer runs that was started with a longer revert time.
    pub fn check_remainder(&self, model: &[u16]) -> Result<()> {
        let point = self.function.revert_remainder;
        match self.revert_timeout_s.zip(point.decode_integer(model)) {
            Some((timeout_s, remainder_s)) if remainder_s > timeout_s.into() && !self.function.is_limit() => {
                bail!("{point} is {remainder_s}, above revert_timeout_s = {timeout_s}")
            }
            _ => Ok(()),
        }
    }

    /// Returns whether a write of `setting` would change anything, or restart a timer that must not expire.
    fn is_write_due(&mut self, (point, integer): Setting, model: Option<&[u16]>) -> Result<bool> {
        let read_back = model.and_then(|model| point.decode_integer(model));
        let has_changed = std::mem::replace(&mut self.previous_integer, read_back) != read_back;
        let is_safe_value = integer == self.encode_setpoint(self.safe_value)?.1;
        let matching_model = model.filter(|model| read_back == Some(integer) && self.check_remainder(model).is_ok());
        let is_expiry_harmless = match matching_model.filter(|_| is_safe_value) {
            Some(model) if self.has_unsafe_revert_value(model)? => {
                // A write would only start the timer that sets that revert value.
                if self.is_timer_stopped(model) {
                    return Ok(false);
                }
                false
            }
            Some(model) => {
                !self.is_enabled_by_expiry(model) || self.function.revert_remainder.decode_integer(model) == Some(0)
            }
            None => false,
        };
        let accepted = self.accepted.filter(|&(accepted, _)| accepted == integer && !self.has_failed_write);
        let Some(age) = accepted.map(|(_, accepted_at)| accepted_at.elapsed()) else { return Ok(true) };
        let is_repeat_due = matching_model.is_none() && (has_changed || age >= REPEAT_INTERVAL);
        let is_refresh_due = self.revert_timeout_s.is_some_and(|timeout_s| age >= compute_refresh_interval(timeout_s));
        Ok(is_repeat_due || is_refresh_due && !is_expiry_harmless)
    }

    /// The remainder may read 0 in the timer's last second, so the time of the last write counts too.
    fn is_timer_stopped(&self, model: &[u16]) -> bool {
        let timeout = Duration::from_secs(self.revert_timeout_s.unwrap_or(0).into());
        let has_recent_write =
            self.has_failed_write || self.accepted.is_some_and(|(_, time)| time.elapsed() <= timeout);
        !has_recent_write && self.function.revert_remainder.decode_integer(model) == Some(0)
    }

    async fn write_value(&mut self, connection: &mut Connection, value: f32, model: Option<&[u16]>) -> Result<()> {
        let setting = self.encode_setpoint(value)?;
        if self.is_write_due(setting, model)? {
            let sent_at = Instant::now();
            self.has_failed_write = true;
            if setting != self.encode_setpoint(self.safe_value)? {
                self.power_written_at = Some(sent_at);
                self.safe_at = self.safe_at.and(self.revert_timeout_s.map(compute_expiry_time));
            }
            connection.write_setting(setting).await?;
            (self.accepted, self.has_failed_write) = (Some((setting.1, sent_at)), false);
        }
        Ok(())
    }

    /// Writes the settings that need no operator, where `model` shows others.
    async fn maintain_settings(&mut self, connection: &mut Connection, model: &[u16]) -> Result<()> {
        let mut settings = self.list_settings()?.concat();
        settings.retain(|setting| self.is_maintained(setting) && check_setting(model, *setting).is_err());
        let maintained =
            self.maintained.take().filter(|(written, time)| *written == settings && time.elapsed() < LAG_MAX);
        let mut result = Ok(());
        for &setting in settings.iter().filter(|_| maintained.is_none()) {
            result = result.and(connection.write_setting(setting).await);
        }
        // The revert value may follow the setpoint, and so always lag.
        let setting = settings.iter().copied().find(|(point, _)| *point != self.function.revert_value);
        self.maintained = result.is_ok().then(|| maintained.unwrap_or((settings, Instant::now())));
        let is_overdue = self.setting_timer.update_condition(setting.is_some()).has_lasted(DEVIATION_TIMEOUT);
        setting.filter(|_| is_overdue).map_or(result, |setting| check_setting(model, setting))
    }

    /// Clears the revert flag of a setpoint that `model` shows as disabled. Its timer would enable it again once this node
    /// stops or loses the link.
    pub async fn prevent_enabling(&mut self, connection: &mut Connection, model: &[u16]) -> Result<()> {
        if !self.is_enabled_by_expiry(model) || self.function.is_limit() {
            self.revert_flag_cleared_at = None;
        } else if self.revert_flag_cleared_at.is_none_or(|time| time.elapsed() >= REPEAT_INTERVAL) {
            self.revert_flag_cleared_at = Some(Instant::now());
            connection.write_setting((self.function.revert_flag, 0)).await?;
        }
        Ok(())
    }

    /// Writes the safe value, or for a power limit a lower `setpoint`. Only 0 needs no `model`.
    pub async fn hold_safe_value(
        &mut self,
        connection: &mut Connection,
        setpoint: f32,
        model: Option<&[u16]>,
    ) -> Result<()> {
        let is_lower_limit = self.function.is_limit() && setpoint.abs() < self.safe_value.abs();
        let value = if is_lower_limit { setpoint } else { self.safe_value };
        (self.writable_range, self.expiry_timer) = (UNLIMITED_RANGE, Timer::default());
        self.limiter.record_setpoint(value);
        self.limiter.suspend_saturation();
        let Some(scaled_model) = model.filter(|model| self.decode_read_back(model).is_ok()) else {
            return if value == 0.0 { self.write_value(connection, value, model).await } else { Ok(()) };
        };
        // The revert value comes before a write that starts its timer, unless that write changes the power.
        if check_setting(scaled_model, self.encode_setpoint(value)?).is_ok() {
            self.maintain_settings(connection, scaled_model).await.and(self.write_value(connection, value, model).await)
        } else {
            self.write_value(connection, value, model).await.and(self.maintain_settings(connection, scaled_model).await)
        }
    }

    fn get_accepted_value(&self) -> f32 {
        self.accepted.map_or(self.safe_value, |(integer, _)| self.function.decode_setpoint(integer, self.scale_factor))
    }

    /// Treats a step to `setpoint` like a clamp, so that it becomes a ramp. After an interruption the controller makes one if `set`
    /// has raised its timeouts above those of the file. A ramp gains less than `limit` per second within `duration`.
    pub fn limit_step(&mut self, setpoint: f32, duration: Duration) {
        let (setpoint, accepted) = (self.function.clamp_setpoint(setpoint), self.get_accepted_value());
        let step_max = self.function.get_tolerance() + self.function.limit * duration.as_secs_f32();
        if setpoint.abs() - accepted.abs() > step_max {
            self.limiter.add_saturation(accepted, setpoint.signum());
        }
    }

    /// Fails if the revert timer may have ended the power, or does not run.
    fn check_timer(&mut self, model: &[u16]) -> Result<()> {
        let has_power = (self.get_accepted_value() - self.safe_value).abs() > self.function.get_tolerance();
        let (timer, point) =
            (self.revert_timeout_s.zip(self.accepted).filter(|_| has_power), self.function.revert_remainder);
        self.expiry_timer.update_condition(timer.is_some() && point.decode_integer(model) == Some(0));
        ensure!(
            !self.expiry_timer.has_lasted(LAG_MAX),
            OutputLost(format!("the revert timer does not run: {point} is 0"))
        );
        let Some((timeout_s, age_s)) = timer.map(|(timeout_s, (_, time))| (timeout_s, time.elapsed().as_secs_f64()))
        else {
            return Ok(());
        };
        let message = || format!("two writes were {age_s:.1} s apart, too long for revert_timeout_s = {timeout_s}");
        ensure!(age_s < EXPIRY_SHARE * f64::from(timeout_s), OutputLost(message()));
        Ok(())
    }

    /// Writes `setpoint`, clamped to `limit`. Equipment that refuses it as too large keeps the last value that it
    /// accepted. Without `model`, only the safe value is written.
    pub async fn follow_setpoint(
        &mut self,
        connection: &mut Connection,
        setpoint: f32,
        model: Option<&[u16]>,
    ) -> Result<()> {
        let (setpoint, safe_value, point) =
            (self.function.clamp_setpoint(setpoint), self.safe_value, self.function.point);
        self.limiter.record_setpoint(setpoint);
        let Some(model) = model else {
            return if setpoint == 0.0 { self.write_value(connection, 0.0, None).await } else { Ok(()) };
        };
        let (read_back, accepted) = (self.decode_read_back(model)?, self.get_accepted_value());
        // A power limit that the equipment has lost must be written again, whatever it reads.
        let is_expected = self.function.is_limit() || self.limiter.is_within_history(read_back, Some(safe_value));
        ensure!(is_expected, OutputLost(format!("{point} reads {read_back}, beyond the setpoint")));
        self.check_timer(model)?;
        // A power limit moves no power by itself, and holding it back would permit more than was agreed.
        let is_limit = self.function.is_limit();
        let value =
            if is_limit { setpoint } else { self.limiter.limit_setpoint(setpoint, read_back, accepted, safe_value) };
        self.writable_range =
            if value > setpoint { value } else { f32::MIN }..=if value < setpoint { value } else { f32::MAX };
        // Without a write, the timer would end a power limit altogether.
        let may_keep_accepted = is_limit || (value.min(0.0)..=value.max(0.0)).contains(&accepted);
        match self.write_value(connection, value, Some(model)).await {
            Err(error) if may_keep_accepted && error.downcast_ref() == Some(&ExceptionCode::IllegalDataValue) => {
                self.has_failed_write = false;
                self.write_value(connection, accepted, Some(model)).await?;
                let tolerance = self.function.get_tolerance();
                let has_no_output =
                    (accepted - safe_value).abs() <= tolerance && (setpoint - accepted).abs() > tolerance;
                ensure!(!has_no_output, OutputLost(format!("{error:#}")));
                self.limiter.record_saturation(accepted, setpoint.signum());
            }
            result => result?,
        }
        self.maintain_settings(connection, model).await
    }

    /// Fails once `measured` has had the opposite sign of all recent setpoints for [`REVERSAL_TIMEOUT`], without falling.
    pub fn check_direction(&mut self, measured: Option<f32>) -> Result<()> {
        let (setpoint, tolerance) = (self.limiter.get_setpoint(), self.function.get_tolerance());
        let is_reversed = |measured: &f32| {
            measured * setpoint < 0.0
                && !self.has_grid_response
                && setpoint.abs() > tolerance / 3.0
                && !self.limiter.is_within_history(*measured, Some(0.0))
        };
        self.reversal = measured
            .filter(is_reversed)
            .map(f32::abs)
            .map(|power| self.reversal.filter(|&(power_min, _)| power_min <= power).unwrap_or((power, Instant::now())));
        match self.reversal.zip(measured).zip(self.function.measurement) {
            Some((((_, since), measured), point)) if since.elapsed() >= REVERSAL_TIMEOUT => {
                bail!("the power moves against its setpoint: {point} was {measured:.0} for {setpoint:.0}")
            }
            _ => Ok(()),
        }
    }

    /// Fails if the read-back or the measurement has differed from the setpoint for [`DEVIATION_TIMEOUT`].
    pub fn check_delivery(&mut self, model: &[u16], measured: Option<f32>) -> Result<()> {
        let Function { point, measurement, .. } = self.function;
        // The gain of a setpoint in percent is too coarse for the tolerance.
        let measurement = measurement.zip(measured).filter(|_| self.function.is_absolute());
        let mut values = self.decode_read_back(model).map(|value| (point, value)).into_iter().chain(measurement);
        let deviation = values.find(|&(_, actual)| !self.limiter.is_within_history(actual, None));
        let is_overdue = self.deviation_timer.update_condition(deviation.is_some()).has_lasted(DEVIATION_TIMEOUT);
        let Some((point, actual)) = deviation.filter(|_| is_overdue) else { return Ok(()) };
        bail!(
            "the equipment does not follow: {point} is {actual:.0} for a setpoint of {:.0}",
            self.limiter.get_setpoint()
        )
    }
}
