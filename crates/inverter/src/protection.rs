//! Selects the operating mode: trips, momentary cessation, stale inputs and the return to service.

use quorumloop_controller_api::{Input, math};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::cause::Cause;
use crate::excursions::{GRID_CHANNEL_COUNT, advance_trip_timers};
use crate::observation::{Interval, find_reading};
use crate::parameters::LoopSettings;
use crate::reverse_power::ReversePower;
use crate::settings::TRIP_LIMIT_COUNT;
use crate::signal::{Limits, Timer, read_extremes};
use crate::site::{Mode, UNKNOWN_STATE_SETPOINTS, channel, round_to_integer, setpoint, switch};

/// For how long steps can have run after a state was saved: more than the largest default of `checkpoint_interval_ms`.
const LOST_STEPS_DURATION_MAX_S: f64 = 90.0;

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

/// Whether the controller has yet to see what the actuator held when the state was lost.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
struct FeedbackWait(u8);

impl FeedbackWait {
    const NONE: Self = Self(0);
    /// The site has had no command, so it has never run. It trips only if the actuator reports a trip.
    const WITHOUT_LOST_STEPS: Self = Self(1);
    /// The site trips unless the actuator rules out a trip.
    const WITH_LOST_STEPS: Self = Self(2);
}

/// What the first feedback after lost state says.
#[derive(Clone, Copy)]
enum TripEvidence {
    Held(Mode),
    RuledOut,
    /// The actuator node has restarted, so it does not know what it held.
    Unknown,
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
    pub enter_service_timer: Timer,
    phase: Phase,
    /// The latest cause of the trip, until the site is in service again.
    trip_cause: Cause,
    /// The condition that the operator is shown.
    pub reported_cause: Cause,
    /// 1 from the first command on. A command is saved at once, so without one no lost step has run the site.
    has_history: u8,
    /// See [`advance_trip_timers`]. Version 5 has added this field and the following ones.
    reading_timers: [Timer; GRID_CHANNEL_COUNT],
    feedback_wait: FeedbackWait,
    /// 1 once the feedback has shown the present trip. After lost state, 1 only if a lost step may have cleared it.
    is_trip_applied: u8,
    /// 1 if missing readings or steps have restarted the enter-service delay since the last trip condition.
    pub has_delay_restarted: u8,
    /// 1 if the present trip is one of mode 4. Before version 6, every trip had mode 3.
    is_grid_trip: u8,
    /// 1 from a trip for reverse power until the operator requests another mode than run.
    is_reversal_pending: u8,
    _padding: [u8; 3],
}

/// Early in an epoch, an operator's trip opens the breaker without calling the step, which then first sees it open.
fn get_opening_cause(input: &Input) -> Cause {
    if input.is_operator_tripped { Cause::OPERATOR } else { Cause::OPEN_SWITCH }
}

impl Protection {
    pub fn new() -> Self {
        Self::new_zeroed()
    }

    /// Returns the same state for another period length, or `None` if no step can have produced it.
    pub fn convert_period(mut self, stored_period_ns: i64, period_ns: i64) -> Option<Self> {
        self.trip_timers = self.trip_timers.map(|timer| timer.convert_period(stored_period_ns, period_ns));
        self.reading_timers = self.reading_timers.map(|timer| timer.convert_period(stored_period_ns, period_ns));
        self.reading_timers.iter_mut().for_each(Timer::assume_start);
        self.enter_service_timer = Timer::default();
        self.trip_cause = self.trip_cause.forget_trip_limit();
        self.reported_cause = self.reported_cause.forget_trip_limit();
        (self.phase.0 <= Phase::RECONNECTING.0).then_some(self)
    }

    /// Advances the timers and the phase. `requested_mode` is that of the operator's command, if one is in force.
    pub fn update_mode(
        &mut self,
        settings: &LoopSettings,
        input: &Input,
        interval: Interval,
        are_inputs_recent: bool,
        requested_mode: Option<Mode>,
        reverse_power: &mut ReversePower,
    ) -> (Mode, Permission) {
        let readings = Readings::new(settings, input, are_inputs_recent);
        if input.is_state_lost {
            self.note_lost_state(settings, input, interval, requested_mode);
        }
        if !interval.is_observed || !are_inputs_recent {
            self.has_delay_restarted |= u8::from(self.enter_service_timer.period_count != 0);
            self.enter_service_timer = Timer::default();
        }
        if self.is_awaiting_feedback() || self.phase == Phase::SYNCHRONIZING {
            self.infer_phase(input, &readings, requested_mode);
        }
        let is_trip_requested = requested_mode == Some(Mode::Trip);
        let is_in_service = self.phase == Phase::IN_SERVICE && are_inputs_recent;
        // A delay cannot repair the sign, so that trip lasts until the operator has stopped the site.
        let is_reversed = reverse_power.advance_time(settings, input, interval, is_in_service)
            || (self.is_reversal_pending != 0 && requested_mode.is_none_or(|mode| mode == Mode::Run));
        self.is_reversal_pending = is_reversed.into();
        let new_cause =
            self.find_trip_cause(settings, input, interval, &readings).or(is_reversed.then_some(Cause::REVERSE_POWER));
        if new_cause.is_some() || is_trip_requested {
            let is_tripped = self.phase == Phase::TRIPPED && self.trip_cause.is_trip();
            let cause = new_cause.unwrap_or(if is_tripped { self.trip_cause } else { Cause::OPERATOR });
            self.start_trip(cause, is_trip_requested || new_cause.is_some_and(Cause::opens_switches));
        } else if matches!(self.phase, Phase::TRIPPED | Phase::RECONNECTING) {
            let (is_grid_normal, delay_s) = (readings.is_grid_normal(settings), settings.enter_service_delay_s);
            let has_delay_passed =
                self.enter_service_timer.advance_time(is_grid_normal, interval.period_count, input.period_ns, delay_s);
            // Without a command the cause of a trip is unknown: it may be an operator's command that was lost.
            if has_delay_passed && requested_mode.is_some() {
                self.phase = Phase::RECONNECTING;
            }
            if self.phase == Phase::RECONNECTING && is_grid_normal && readings.is_connected() == Some(true) {
                self.phase = Phase::IN_SERVICE;
            }
        }
        self.is_trip_applied = u8::from(
            self.phase == Phase::TRIPPED
                && (self.is_trip_applied != 0 || find_applied_mode(input).is_some_and(Mode::is_trip)),
        );
        self.has_delay_restarted &= u8::from(self.phase == Phase::TRIPPED);
        self.has_history |= u8::from(requested_mode.is_some());
        self.update_causes(requested_mode);
        self.select_mode(settings, &readings, requested_mode.unwrap_or(Mode::Standby))
    }

    /// While this is true, the step must give the unknown-state setpoints, which replace no trip at the actuator.
    pub fn is_awaiting_feedback(&self) -> bool {
        self.feedback_wait != FeedbackWait::NONE
    }

    /// Mode 4 never replaces mode 3, so it also waits for the feedback, which may show that.
    fn start_trip(&mut self, cause: Cause, opens_switches: bool) {
        self.is_grid_trip = u8::from(!opens_switches && (self.phase != Phase::TRIPPED || self.is_grid_trip != 0));
        if opens_switches {
            self.feedback_wait = FeedbackWait::NONE;
        }
        (self.phase, self.trip_cause, self.is_trip_applied) = (Phase::TRIPPED, cause, 0);
        (self.enter_service_timer, self.has_delay_restarted) = (Timer::default(), 0);
    }

    /// Steps may have run since this state was saved. They may have tripped the site, or have cleared its trip.
    #[cold]
    fn note_lost_state(
        &mut self,
        settings: &LoopSettings,
        input: &Input,
        interval: Interval,
        requested_mode: Option<Mode>,
    ) {
        // An initial state has had a command only if `apply --keep` has discarded the state that ran the site.
        self.has_history |= u8::from(self.phase == Phase::SYNCHRONIZING && input.has_had_command);
        let has_lost_steps = self.has_history != 0;
        if has_lost_steps {
            self.reading_timers.iter_mut().for_each(Timer::assume_start);
        }
        self.feedback_wait =
            if has_lost_steps { FeedbackWait::WITH_LOST_STEPS } else { FeedbackWait::WITHOUT_LOST_STEPS };
        match self.phase {
            Phase::TRIPPED => {
                // If the timeline has moved, this estimate at worst keeps a trip that has cleared.
                let lost_s = interval.end_ns.saturating_sub(interval.start_ns) as f64 / 1e9;
                let duration_s = settings.enter_service_delay_s - math::clamp(lost_s, 0.0, LOST_STEPS_DURATION_MAX_S);
                let may_have_cleared =
                    has_lost_steps && self.enter_service_timer.has_lasted(input.period_ns, duration_s);
                self.is_trip_applied &= u8::from(may_have_cleared);
                if self.is_trip_applied == 0 && self.is_grid_trip == 0 {
                    self.feedback_wait = FeedbackWait::NONE;
                }
            }
            // Only run mode closes the breaker, so an open one is no sign of a new trip.
            Phase::RECONNECTING if requested_mode != Some(Mode::Run) => {}
            _ => self.phase = Phase::SYNCHRONIZING,
        }
    }

    /// Finds the phase from the site itself. One sign of a trip is enough; running needs every used channel.
    ///
    /// If a lost step has tripped the site, the actuator still holds that mode, so only its feedback rules out a trip. A
    /// closed breaker does not, because equipment can close it when it restarts.
    #[cold]
    fn infer_phase(&mut self, input: &Input, readings: &Readings, requested_mode: Option<Mode>) {
        // Under such a command, a trip clears without closing the breaker.
        let is_stopped = matches!(requested_mode, Some(Mode::Standby | Mode::Cease));
        if let Some(evidence) = find_trip_evidence(input).filter(|_| self.is_awaiting_feedback()) {
            let is_tripped = self.phase == Phase::TRIPPED;
            match (evidence, std::mem::replace(&mut self.feedback_wait, FeedbackWait::NONE)) {
                (TripEvidence::RuledOut, _) if is_tripped && self.is_trip_applied != 0 => {
                    self.phase = if is_stopped { Phase::RECONNECTING } else { Phase::SYNCHRONIZING };
                }
                (TripEvidence::Held(Mode::Trip), _) if !is_tripped || self.is_grid_trip != 0 => {
                    self.start_trip(if input.is_operator_tripped { Cause::OPERATOR } else { Cause::UNRECORDED }, true)
                }
                _ if is_tripped => {}
                (TripEvidence::Held(_), _) => self.start_trip(Cause::UNRECORDED, false),
                (TripEvidence::Unknown, FeedbackWait::WITH_LOST_STEPS) => self.start_trip(Cause::LOST_STATE, false),
                _ => {}
            }
        }
        match (self.phase, readings.is_connected()) {
            (Phase::SYNCHRONIZING, Some(false)) => self.start_trip(get_opening_cause(input), false),
            (Phase::SYNCHRONIZING, _) if readings.are_recent => self.phase = Phase::IN_SERVICE,
            _ => {}
        }
    }

    /// Reports a trip, unless the site does just what the operator has requested.
    fn update_causes(&mut self, requested_mode: Option<Mode>) {
        self.trip_cause = match self.phase {
            Phase::SYNCHRONIZING | Phase::IN_SERVICE => Cause::NONE,
            Phase::RECONNECTING if requested_mode != Some(Mode::Run) => Cause::RECONNECTION,
            _ if self.trip_cause == Cause::NONE => Cause::UNRECORDED,
            _ => self.trip_cause,
        };
        let is_as_requested = match self.phase {
            Phase::RECONNECTING => requested_mode != Some(Mode::Run),
            _ => self.trip_cause == Cause::OPERATOR && requested_mode == Some(Mode::Trip),
        };
        self.reported_cause = if is_as_requested { Cause::NONE } else { self.trip_cause };
    }

    fn find_trip_cause(
        &mut self,
        settings: &LoopSettings,
        input: &Input,
        interval: Interval,
        readings: &Readings,
    ) -> Option<Cause> {
        let expired_limit =
            advance_trip_timers(&mut self.trip_timers, &mut self.reading_timers, settings, input, interval);
        let is_stopped = readings.find_switch_bit(switch::EMERGENCY_STOP) == Some(true);
        let has_opened = self.phase == Phase::IN_SERVICE && readings.is_connected() == Some(false);
        (is_stopped.then_some(Cause::EMERGENCY_STOP))
            .or(settings.find_battery_alarm(input))
            .or(expired_limit)
            .or(has_opened.then(|| get_opening_cause(input)))
    }

    fn select_mode(&self, settings: &LoopSettings, readings: &Readings, requested_mode: Mode) -> (Mode, Permission) {
        match self.phase {
            Phase::SYNCHRONIZING | Phase::IN_SERVICE if requested_mode != Mode::Run => {
                (if readings.are_recent { requested_mode } else { Mode::Standby }, Permission::Stopped)
            }
            Phase::SYNCHRONIZING | Phase::IN_SERVICE if !readings.are_recent => (Mode::Standby, Permission::Suspended),
            Phase::IN_SERVICE if !readings.is_voltage_within(settings.get_cessation_voltage_pu()) => {
                (Mode::Cease, Permission::Ceased)
            }
            Phase::IN_SERVICE => (Mode::Run, Permission::Granted),
            Phase::RECONNECTING if readings.is_grid_normal(settings) => (requested_mode, Permission::Disconnected),
            Phase::RECONNECTING => (Mode::Standby, Permission::Disconnected),
            _ if self.is_grid_trip != 0 => (Mode::GridTrip, Permission::Disconnected),
            _ => (Mode::Trip, Permission::Disconnected),
        }
    }
}

fn find_applied_mode(input: &Input) -> Option<Mode> {
    find_reading(input, channel::FEEDBACK.start + setpoint::MODE).map(Mode::from_value)
}

/// Returns `None` if there has been no feedback for a period since the state was lost.
fn find_trip_evidence(input: &Input) -> Option<TripEvidence> {
    let cooling = find_reading(input, channel::FEEDBACK.start + setpoint::COOLING);
    Some(match find_applied_mode(input)? {
        Mode::GridTrip if cooling == Some(UNKNOWN_STATE_SETPOINTS[setpoint::COOLING]) => TripEvidence::Unknown,
        mode @ (Mode::Trip | Mode::GridTrip) => TripEvidence::Held(mode),
        _ => TripEvidence::RuledOut,
    })
}

/// The last valid readings that select the mode.
struct Readings {
    /// The lowest and the highest phase. Like `frequency_hz`, it is meaningful only if `are_recent`.
    voltage_pu: Limits,
    frequency_hz: f64,
    /// `None` if there has been no reading since the state was lost.
    switch_status: Option<u32>,
    /// Whether every used channel is within its age limit.
    are_recent: bool,
}

impl Readings {
    fn new(settings: &LoopSettings, input: &Input, are_recent: bool) -> Self {
        let Limits { lower, upper } = read_extremes(input, channel::PHASE_VOLTAGES);
        let nominal_v = settings.nominal_phase_voltage_v;
        Self {
            voltage_pu: Limits { lower: lower / nominal_v, upper: upper / nominal_v },
            frequency_hz: input.get_value(channel::FREQUENCY).into(),
            switch_status: find_reading(input, channel::SWITCH_STATUS).map(round_to_integer),
            are_recent,
        }
    }

    /// Whether the site may enter service at these readings.
    fn is_grid_normal(&self, settings: &LoopSettings) -> bool {
        self.are_recent
            && self.is_voltage_within(settings.get_enter_service_voltage_pu())
            && settings.get_enter_service_frequency_hz().contains(self.frequency_hz)
    }

    fn is_voltage_within(&self, limits: Limits) -> bool {
        limits.contains(self.voltage_pu.lower) && limits.contains(self.voltage_pu.upper)
    }

    /// Whether the breaker and the contactor are both closed. A trip may open either, and only run mode closes them.
    fn is_connected(&self) -> Option<bool> {
        Some(self.find_switch_bit(switch::BREAKER_CLOSED)? && self.find_switch_bit(switch::CONTACTOR_CLOSED)?)
    }

    fn find_switch_bit(&self, bit: u32) -> Option<bool> {
        self.switch_status.map(|status| status & bit != 0)
    }
}
