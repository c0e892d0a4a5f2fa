//! Selects the operating mode: trips, momentary cessation, stale inputs and the return to service.

use quorumloop_controller::{AGE_UNKNOWN, Input};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::cause::Cause;
use crate::observation::{Interval, find_reading};
use crate::settings::{Settings, TRIP_LIMIT_COUNT, TripCondition};
use crate::signal::{Limits, Timer, read_extremes};
use crate::site::{Mode, NOMINAL_PHASE_VOLTAGE_V, channel, round_to_integer, setpoint, switch};

#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
struct Phase(u8);

impl Phase {
    /// The state is new or old, so the site may have tripped without the controller knowing.
    const SYNCHRONIZING: Self = Self(0);
    const IN_SERVICE: Self = Self(1);
    const TRIPPED: Self = Self(2);
    /// The enter-service delay has passed, and the breaker or the contactor has yet to close.
    const RECONNECTING: Self = Self(3);
}

/// Whether the site may deliver power in this period, or why not.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Permission {
    Granted,
    /// The voltage is outside the cessation limits.
    Ceased,
    /// An input is stale or unknown.
    Suspended,
    /// The operator has not requested run mode.
    Stopped,
    /// The site has tripped, and its breaker has not closed again.
    Disconnected,
}

/// Stored states contain this layout; see `conversion`. Before version 4, the 3 bytes after `phase` are 0.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Protection {
    trip_timers: [Timer; TRIP_LIMIT_COUNT],
    enter_service_timer: Timer,
    phase: Phase,
    /// The latest cause of the trip, until the site is in service again.
    trip_cause: Cause,
    /// The condition that the operator is shown.
    pub reported_cause: Cause,
    /// 1 from the first command on. A command is saved at once, so without one no lost step has run the site.
    has_history: u8,
}

impl Protection {
    pub fn new() -> Self {
        Self::new_zeroed()
    }

    /// Returns the same state for another period length, or `None` if no step can have produced it.
    pub fn convert_period(mut self, stored_period_ns: i64, period_ns: i64) -> Option<Self> {
        self.trip_timers = self.trip_timers.map(|timer| timer.convert_period(stored_period_ns, period_ns));
        self.enter_service_timer = Timer::default();
        self.trip_cause = self.trip_cause.forget_trip_limit();
        self.reported_cause = self.reported_cause.forget_trip_limit();
        (self.phase.0 <= Phase::RECONNECTING.0).then_some(self)
    }

    /// Advances the timers and the phase. `requested_mode` is that of the operator's command, if one is in force.
    pub fn update_mode(
        &mut self,
        settings: &Settings,
        input: &Input,
        interval: Interval,
        are_inputs_recent: bool,
        requested_mode: Option<Mode>,
    ) -> (Mode, Permission) {
        let readings = Readings::new(input, are_inputs_recent);
        if !interval.is_observed {
            self.enter_service_timer = Timer::default();
        }
        // Steps may have run since this state was saved, and an excursion may have started in the first of them.
        let has_lost_steps = input.is_state_lost && self.has_history != 0;
        if has_lost_steps {
            self.trip_timers.iter_mut().for_each(Timer::assume_start);
        }
        if self.phase == Phase::SYNCHRONIZING || (input.is_state_lost && self.phase != Phase::TRIPPED) {
            (self.phase, self.trip_cause) = readings.infer_phase(input, has_lost_steps);
        }
        let is_trip_requested = requested_mode == Some(Mode::Trip);
        let new_cause = self.find_trip_cause(settings, input, interval, &readings);
        if new_cause.is_some() || is_trip_requested {
            let earlier_cause = if self.trip_cause == Cause::NONE { Cause::OPERATOR } else { self.trip_cause };
            (self.phase, self.trip_cause) = (Phase::TRIPPED, new_cause.unwrap_or(earlier_cause));
            self.enter_service_timer = Timer::default();
        } else if matches!(self.phase, Phase::TRIPPED | Phase::RECONNECTING) {
            let has_delay_passed = self.advance_enter_service_timer(settings, input, interval, &readings);
            // Without a command the cause of a trip is unknown: it may be an operator's command that was lost.
            self.phase = if !has_delay_passed || requested_mode.is_none() {
                Phase::TRIPPED
            } else if readings.is_connected() == Some(true) {
                Phase::IN_SERVICE
            } else {
                Phase::RECONNECTING
            };
        }
        self.has_history |= u8::from(requested_mode.is_some());
        self.update_causes(requested_mode);
        self.select_mode(settings, &readings, requested_mode.unwrap_or(Mode::Standby))
    }

    /// Reports a trip, unless the site does just what the operator has requested.
    fn update_causes(&mut self, requested_mode: Option<Mode>) {
        self.trip_cause = match self.phase {
            Phase::SYNCHRONIZING | Phase::IN_SERVICE => Cause::NONE,
            _ if self.trip_cause == Cause::NONE => Cause::UNRECORDED,
            _ => self.trip_cause,
        };
        let is_as_requested = match self.phase {
            Phase::RECONNECTING => requested_mode != Some(Mode::Run),
            _ => self.trip_cause == Cause::OPERATOR && requested_mode == Some(Mode::Trip),
        };
        self.reported_cause = if is_as_requested { Cause::NONE } else { self.trip_cause };
    }

    /// Losing a sensor during an excursion does not prevent a trip, because a stale reading still counts. After lost state a
    /// timer keeps running until the first reading decides, which polled equipment gives only some periods later. The site
    /// stands by meanwhile.
    fn find_trip_cause(
        &mut self,
        settings: &Settings,
        input: &Input,
        interval: Interval,
        readings: &Readings,
    ) -> Option<Cause> {
        let mut expired_limit = None;
        for (index, (timer, limit)) in self.trip_timers.iter_mut().zip(&settings.trip_limits).enumerate() {
            if let Some(limit) = limit {
                let observation = readings.evaluate_condition(limit.condition);
                let is_met = observation.unwrap_or(timer.is_running());
                let has_expired = timer.advance_time(is_met, interval.period_count, input.period_ns, limit.duration_ms);
                if has_expired && observation.is_some() {
                    expired_limit = Some(Cause::from_trip_limit(index));
                }
            }
        }
        let is_stopped = readings.find_switch_bit(switch::EMERGENCY_STOP) == Some(true);
        let has_opened = self.phase == Phase::IN_SERVICE && readings.is_connected() == Some(false);
        (is_stopped.then_some(Cause::EMERGENCY_STOP))
            .or(settings.battery.find_alarm(input))
            .or(expired_limit)
            .or(has_opened.then_some(Cause::OPEN_SWITCH))
    }

    fn advance_enter_service_timer(
        &mut self,
        settings: &Settings,
        input: &Input,
        interval: Interval,
        readings: &Readings,
    ) -> bool {
        let criteria = &settings.enter_service;
        let is_grid_normal = readings.are_recent
            && readings.is_voltage_within(criteria.voltage_pu)
            && readings.frequency_hz.is_some_and(|frequency_hz| criteria.frequency_hz.contains(frequency_hz));
        self.enter_service_timer.advance_time(is_grid_normal, interval.period_count, input.period_ns, criteria.delay_ms)
    }

    fn select_mode(&self, settings: &Settings, readings: &Readings, requested_mode: Mode) -> (Mode, Permission) {
        match self.phase {
            Phase::SYNCHRONIZING | Phase::IN_SERVICE if requested_mode != Mode::Run => {
                (if readings.are_recent { requested_mode } else { Mode::Standby }, Permission::Stopped)
            }
            Phase::SYNCHRONIZING | Phase::IN_SERVICE if !readings.are_recent => (Mode::Standby, Permission::Suspended),
            Phase::IN_SERVICE if !readings.is_voltage_within(settings.cessation_voltage_pu) => {
                (Mode::Cease, Permission::Ceased)
            }
            Phase::IN_SERVICE => (Mode::Run, Permission::Granted),
            Phase::RECONNECTING => (requested_mode, Permission::Disconnected),
            _ => (Mode::Trip, Permission::Disconnected),
        }
    }
}

/// The last valid readings that protection uses; `None` where there has been none since the state was lost.
struct Readings {
    /// The lowest and the highest phase.
    voltage_pu: Option<Limits>,
    frequency_hz: Option<f64>,
    switch_status: Option<u32>,
    /// Whether every used channel is within its age limit.
    are_recent: bool,
}

impl Readings {
    fn new(input: &Input, are_recent: bool) -> Self {
        let Limits { lower, upper } = read_extremes(input, channel::PHASE_VOLTAGES);
        let voltage_pu = Limits { lower: lower / NOMINAL_PHASE_VOLTAGE_V, upper: upper / NOMINAL_PHASE_VOLTAGE_V };
        Self {
            voltage_pu: (are_recent || input.get_age_max(channel::PHASE_VOLTAGES) != AGE_UNKNOWN).then_some(voltage_pu),
            frequency_hz: find_reading(input, channel::FREQUENCY).map(f64::from),
            switch_status: find_reading(input, channel::SWITCH_STATUS).map(round_to_integer),
            are_recent,
        }
    }

    /// Finds the phase from the site itself. One sign of a trip is enough; running needs every used channel.
    ///
    /// If a lost step has tripped the site, the actuator still holds that mode. This step's setpoints replace it, so the
    /// feedback must rule out such a trip now. A closed breaker does not, because equipment can close it when it restarts.
    fn infer_phase(&self, input: &Input, has_lost_steps: bool) -> (Phase, Cause) {
        let applied_mode = find_reading(input, channel::FEEDBACK.start + setpoint::MODE).map(Mode::from_value);
        match applied_mode {
            Some(Mode::Trip) => (Phase::TRIPPED, Cause::UNRECORDED),
            _ if self.is_connected() == Some(false) => (Phase::TRIPPED, Cause::OPEN_SWITCH),
            None if has_lost_steps => (Phase::TRIPPED, Cause::LOST_STATE),
            _ if self.are_recent => (Phase::IN_SERVICE, Cause::NONE),
            _ => (Phase::SYNCHRONIZING, Cause::NONE),
        }
    }

    fn evaluate_condition(&self, condition: TripCondition) -> Option<bool> {
        Some(match condition {
            TripCondition::VoltageAbovePu(limit) => self.voltage_pu?.upper > limit,
            TripCondition::VoltageBelowPu(limit) => self.voltage_pu?.lower < limit,
            TripCondition::FrequencyAboveHz(limit) => self.frequency_hz? > limit,
            TripCondition::FrequencyBelowHz(limit) => self.frequency_hz? < limit,
        })
    }

    fn is_voltage_within(&self, limits: Limits) -> bool {
        self.voltage_pu.is_some_and(|voltage_pu| limits.contains(voltage_pu.lower) && limits.contains(voltage_pu.upper))
    }

    /// Whether the breaker and the contactor are both closed. A trip may open either, and only run mode closes them.
    fn is_connected(&self) -> Option<bool> {
        Some(self.find_switch_bit(switch::BREAKER_CLOSED)? && self.find_switch_bit(switch::CONTACTOR_CLOSED)?)
    }

    fn find_switch_bit(&self, bit: u32) -> Option<bool> {
        self.switch_status.map(|status| status & bit != 0)
    }
}
