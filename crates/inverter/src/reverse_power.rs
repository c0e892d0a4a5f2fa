//! Detects equipment whose active power has the opposite sign of its setpoint. No battery limit protects such a site.

use quorumloop_controller_api::Input;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::observation::Interval;
use crate::parameters::LoopSettings;
use crate::signal::{Timer, read_channel};
use crate::site::{Mode, channel, setpoint};

/// Equipment that has come this much nearer to its setpoint is slow, not reversed.
const PROGRESS_PU: f32 = 0.01;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct ReversePower {
    timer: Timer,
    /// The magnitude of the measured power when the timer started.
    initial_pu: f32,
}

impl ReversePower {
    /// See [`InverterState::scale_powers`](crate::state::InverterState::scale_powers).
    pub fn scale_power(&mut self, factor: f64) {
        self.initial_pu *= factor as f32;
    }

    /// Returns whether the measured power has opposed the applied setpoint for `reverse_power_s`, without falling.
    #[inline]
    pub fn advance_time(
        &mut self,
        settings: &LoopSettings,
        input: &Input,
        interval: Interval,
        is_in_service: bool,
    ) -> bool {
        let read_feedback = |setpoint_index| read_channel(input, channel::FEEDBACK.start + setpoint_index);
        let (applied_kw, measured_kw) =
            (read_feedback(setpoint::ACTIVE_POWER), read_channel(input, channel::ACTIVE_POWER));
        if !is_in_service || !interval.is_observed {
            *self = Self::default();
            return false;
        }
        // A missed period says nothing about the sign, and must not hide it either.
        if Mode::from_value(read_feedback(setpoint::MODE) as f32) != Mode::Run {
            return false;
        }
        let threshold_kw = 0.01 * settings.reverse_power_percent * settings.ratings.active_kw;
        if applied_kw * measured_kw >= 0.0 || applied_kw.abs() < threshold_kw || measured_kw.abs() < threshold_kw {
            *self = Self::default();
            return false;
        }
        let magnitude_pu = (measured_kw.abs() / settings.ratings.active_kw) as f32;
        if self.timer.period_count == 0 || magnitude_pu < self.initial_pu - PROGRESS_PU {
            *self = Self { timer: Timer::default(), initial_pu: magnitude_pu };
        }
        self.timer.advance_time(true, interval.period_count, input.period_ns, settings.reverse_power_s)
    }
}
