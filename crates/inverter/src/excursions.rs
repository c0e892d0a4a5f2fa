//! Times the voltage and frequency excursions, including the time in which their channels had no reading.

use quorumloop_controller_api::Input;

use crate::cause::Cause;
use crate::observation::{Interval, is_age_recent};
use crate::parameters::LoopSettings;
use crate::settings::{TRIP_LIMIT_COUNT, TripCondition};
use crate::signal::{Timer, read_channel};
use crate::site::channel;

pub(crate) const GRID_CHANNEL_COUNT: usize = 4;
/// The three phases, then the frequency.
const GRID_CHANNELS: [usize; GRID_CHANNEL_COUNT] = {
    let first_phase = channel::PHASE_VOLTAGES.start;
    [first_phase, first_phase + 1, first_phase + 2, channel::FREQUENCY]
};

/// Advances each limit's timer, and returns the cause for a limit that has expired. `reading_timers` has, for each grid
/// channel, the periods from its last valid reading to the previous step, both included; 0 if it has had none.
///
/// An excursion counts from the previous reading of the channel that shows it, and continues while that channel has no
/// reading. Only a reading within its age limit trips; without one, the site stands by.
#[inline]
pub(crate) fn advance_trip_timers(
    trip_timers: &mut [Timer; TRIP_LIMIT_COUNT],
    reading_timers: &mut [Timer; GRID_CHANNEL_COUNT],
    settings: &LoopSettings,
    input: &Input,
    interval: Interval,
) -> Option<Cause> {
    let [voltages_v @ .., frequency_hz] = GRID_CHANNELS.map(|channel_index| read_channel(input, channel_index));
    let voltages_pu = voltages_v.map(|voltage_v| voltage_v / settings.nominal_phase_voltage_v);
    let ages = GRID_CHANNELS.map(|channel_index| input.get_age(channel_index));
    let mut expired_limit = None;
    for (limit_index, condition, duration_s) in settings.list_trip_limits() {
        let timer = &mut trip_timers[limit_index];
        let is_met = |index: usize| match condition {
            TripCondition::VoltageAbovePu(limit) => voltages_pu.get(index).is_some_and(|&voltage| voltage > limit),
            TripCondition::VoltageBelowPu(limit) => voltages_pu.get(index).is_some_and(|&voltage| voltage < limit),
            TripCondition::FrequencyAboveHz(limit) => index == voltages_pu.len() && frequency_hz > limit,
            TripCondition::FrequencyBelowHz(limit) => index == voltages_pu.len() && frequency_hz < limit,
        };
        let previous_count = std::mem::take(timer).period_count;
        if !(0..GRID_CHANNEL_COUNT).any(is_met) {
            continue;
        }
        let (mut counted_periods, mut has_recent_reading) = (None, false);
        for index in (0..GRID_CHANNEL_COUNT).filter(|&index| is_met(index)) {
            let (age, reading_count) = (ages[index], reading_timers[index].period_count);
            if is_age_recent(age, input, settings.reading_age_max_ms) {
                let unobserved_count = reading_count.checked_sub(1).filter(|_| age == 0);
                let count = unobserved_count.map_or(1, |count| count.saturating_add(interval.period_count));
                (counted_periods, has_recent_reading) = (counted_periods.max(Some(count)), true);
            } else if (1..=previous_count).contains(&reading_count) {
                counted_periods = counted_periods.max(Some(1));
            }
        }
        let Some(count) = counted_periods else { continue };
        let continued_count =
            if previous_count == 0 { 0 } else { previous_count.saturating_add(interval.period_count) };
        timer.period_count = count.max(continued_count);
        if has_recent_reading && timer.has_lasted(input.period_ns, duration_s) {
            expired_limit = Some(Cause::from_trip_limit(limit_index));
        }
    }
    for (timer, age) in reading_timers.iter_mut().zip(ages) {
        timer.period_count = match (age, timer.period_count) {
            (0, _) => 1,
            (_, 0) => 0,
            (_, count) => count.saturating_add(interval.period_count),
        };
    }
    expired_limit
}
