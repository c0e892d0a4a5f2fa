//! Selects the operating mode: trips, momentary cessation, stale inputs and the return to service.

use std::ops::Range;

use quorumloop_controller::{AGE_UNKNOWN, Input, math};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::settings::{Settings, TRIP_LIMIT_COUNT, TripCondition};
use crate::signal::{Limits, Timer, read_channel, read_extremes};
use crate::site::{Mode, NOMINAL_PHASE_VOLTAGE_V, channel, round_to_integer, setpoint, switch};

/// A channel may always be this many periods old, so that one lost frame is tolerated at any period length.
const AGE_LIMIT_MIN: u16 = 2;

#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
struct Phase(u32);

impl Phase {
    /// The state is new or old, so the site may have tripped without the controller knowing.
    const SYNCHRONIZING: Self = Self(0);
    const IN_SERVICE: Self = Self(1);
    const TRIPPED: Self = Self(2);
    /// The enter-service delay has passed, and the breaker has yet to close.
    const RECONNECTING: Self = Self(3);
}

/// What the power functions may do in this period.
pub(crate) struct Permission {
    pub mode: Mode,
    /// Set in run mode once the breaker is closed.
    pub is_power_allowed: bool,
    /// The largest magnitude of dispatch in pu, which rises from 0 to 1 after a trip.
    pub dispatch_limit_pu: f64,
    pub are_inputs_recent: bool,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Protection {
    dispatch_limit_pu: f64,
    trip_timers: [Timer; TRIP_LIMIT_COUNT],
    enter_service_timer: Timer,
    phase: Phase,
}

impl Protection {
    pub fn new() -> Self {
        Self {
            dispatch_limit_pu: 1.0,
            trip_timers: Default::default(),
            enter_service_timer: Timer::default(),
            phase: Phase::SYNCHRONIZING,
        }
    }

    /// Advances the timers and the phase. `requested_mode` is the operator's.
    pub fn step(&mut self, settings: &Settings, input: &Input, requested_mode: Mode) -> Permission {
        let observation = Observation::new(settings, input);
        if input.is_state_lost {
            self.enter_service_timer = Timer::default();
            if self.phase != Phase::TRIPPED {
                self.phase = Phase::SYNCHRONIZING;
            }
        }
        if self.phase == Phase::SYNCHRONIZING {
            self.phase = observation.infer_phase(input);
        }
        if requested_mode == Mode::Trip
            || (self.phase != Phase::SYNCHRONIZING && self.must_trip(settings, input, &observation))
        {
            self.phase = Phase::TRIPPED;
            self.enter_service_timer = Timer::default();
        } else {
            self.advance_phase(settings, input, &observation);
        }
        self.dispatch_limit_pu = match self.phase {
            Phase::SYNCHRONIZING => self.dispatch_limit_pu,
            Phase::IN_SERVICE if self.dispatch_limit_pu >= 1.0 => 1.0,
            Phase::IN_SERVICE => {
                math::min(self.dispatch_limit_pu + input.get_elapsed_s() / settings.enter_service.ramp_time_s, 1.0)
            }
            _ => 0.0,
        };
        let mode = self.select_mode(settings, &observation, requested_mode);
        Permission {
            mode,
            is_power_allowed: mode == Mode::Run && self.phase == Phase::IN_SERVICE,
            dispatch_limit_pu: self.dispatch_limit_pu,
            are_inputs_recent: observation.is_recent,
        }
    }

    /// Uses the last valid readings even if they are stale: losing a sensor during an excursion does not prevent a
    /// trip.
    fn must_trip(&mut self, settings: &Settings, input: &Input, observation: &Observation) -> bool {
        let mut has_limit_expired = false;
        for (timer, limit) in self.trip_timers.iter_mut().zip(&settings.trip_limits) {
            if let Some(limit) = limit {
                has_limit_expired |= timer.advance(observation.meets(limit.condition), input, limit.duration_ms);
            }
        }
        has_limit_expired
            || settings.battery.has_alarm(input)
            || observation.has_switch_bit(switch::EMERGENCY_STOP)
            || !observation.has_switch_bit(switch::CONTACTOR_CLOSED)
            || (self.phase == Phase::IN_SERVICE && !observation.has_switch_bit(switch::BREAKER_CLOSED))
    }

    fn advance_phase(&mut self, settings: &Settings, input: &Input, observation: &Observation) {
        if matches!(self.phase, Phase::SYNCHRONIZING | Phase::IN_SERVICE) {
            return;
        }
        let criteria = &settings.enter_service;
        let is_grid_normal = observation.is_recent
            && observation.is_voltage_within(criteria.voltage_pu)
            && criteria.frequency_hz.contains(observation.frequency_hz);
        self.phase = if !self.enter_service_timer.advance(is_grid_normal, input, criteria.delay_ms) {
            Phase::TRIPPED
        } else if observation.has_switch_bit(switch::BREAKER_CLOSED) {
            Phase::IN_SERVICE
        } else {
            Phase::RECONNECTING
        };
    }

    fn select_mode(&self, settings: &Settings, observation: &Observation, requested_mode: Mode) -> Mode {
        match self.phase {
            Phase::SYNCHRONIZING => Mode::Standby,
            Phase::IN_SERVICE | Phase::RECONNECTING if !observation.is_recent => Mode::Standby,
            Phase::IN_SERVICE if !observation.is_voltage_within(settings.cessation_voltage_pu) => Mode::Cease,
            Phase::IN_SERVICE | Phase::RECONNECTING => requested_mode,
            _ => Mode::Trip,
        }
    }
}

/// The readings that protection uses.
struct Observation {
    /// The lowest and the highest phase.
    voltage_pu: Limits,
    frequency_hz: f64,
    switch_status: u32,
    /// Whether every channel is within its age limit.
    is_recent: bool,
}

impl Observation {
    fn new(settings: &Settings, input: &Input) -> Self {
        let Limits { lower, upper } = read_extremes(input, channel::PHASE_VOLTAGES);
        Self {
            voltage_pu: Limits { lower: lower / NOMINAL_PHASE_VOLTAGE_V, upper: upper / NOMINAL_PHASE_VOLTAGE_V },
            frequency_hz: read_channel(input, channel::FREQUENCY),
            switch_status: round_to_integer(input.get_value(channel::SWITCH_STATUS)),
            is_recent: are_recent(input, channel::FAST, settings.fast_age_max_ms)
                && are_recent(input, channel::SLOW, settings.slow_age_max_ms)
                && are_recent(input, channel::STATUS, settings.fast_age_max_ms),
        }
    }

    /// Finds the phase from the site itself. One sign of a trip is enough; running needs every channel.
    fn infer_phase(&self, input: &Input) -> Phase {
        let applied_mode = input.get_recent_value(channel::FEEDBACK.start + setpoint::MODE, AGE_UNKNOWN);
        let is_breaker_open =
            input.get_age(channel::SWITCH_STATUS) != AGE_UNKNOWN && !self.has_switch_bit(switch::BREAKER_CLOSED);
        if is_breaker_open || applied_mode.map(Mode::from_value) == Some(Mode::Trip) {
            Phase::TRIPPED
        } else if self.is_recent {
            Phase::IN_SERVICE
        } else {
            Phase::SYNCHRONIZING
        }
    }

    fn meets(&self, condition: TripCondition) -> bool {
        match condition {
            TripCondition::VoltageAbovePu(limit) => self.voltage_pu.upper > limit,
            TripCondition::VoltageBelowPu(limit) => self.voltage_pu.lower < limit,
            TripCondition::FrequencyAboveHz(limit) => self.frequency_hz > limit,
            TripCondition::FrequencyBelowHz(limit) => self.frequency_hz < limit,
        }
    }

    fn is_voltage_within(&self, limits: Limits) -> bool {
        limits.contains(self.voltage_pu.lower) && limits.contains(self.voltage_pu.upper)
    }

    fn has_switch_bit(&self, bit: u32) -> bool {
        self.switch_status & bit != 0
    }
}

#[inline]
fn are_recent(input: &Input, channel_indexes: Range<usize>, age_max_ms: u32) -> bool {
    let age = input.get_age_max(channel_indexes);
    age <= AGE_LIMIT_MIN
        || (age != AGE_UNKNOWN && i64::from(age).saturating_mul(input.period_ns) <= i64::from(age_max_ms) * 1_000_000)
}
