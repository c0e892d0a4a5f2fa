//! What one control step can read.

use std::ops::Range;

use zerocopy::little_endian::{F32, U16};

/// The age of a channel that has had no valid reading since the state was created or lost, or none for this many
/// periods.
pub const AGE_UNKNOWN: u16 = u16::MAX;

/// The agreed input of one step. Methods that take a channel index panic if it is out of range.
#[derive(Clone, Copy, Debug)]
pub struct Input<'a> {
    /// The loop's number in the deployment. It changes when loops are added to an earlier site.
    pub loop_id: u32,
    /// The period number: the shared clock divided by the period length.
    pub period: i64,
    /// Periods since the previous step, at least 1. Periods can be skipped, so a timer adds this count, not 1. It is 1
    /// when `is_state_lost` is set.
    pub elapsed_periods: u32,
    /// The length of one period.
    pub period_ns: i64,
    /// Set after a cold start, and after the replicas lost recent steps: the state is then the initial one or an old
    /// one, and only the readings of this period and later have a known age.
    pub is_state_lost: bool,
    /// The time since the previous step is unknown, and may be any amount longer than `elapsed_periods`. A timer that
    /// protects something must take it as unbounded.
    pub is_gap_unknown: bool,
    /// An operator's trip is in force. Unless there is a `command`, the loop outputs its
    /// [trip setpoints](crate::Controller::get_trip_setpoints), whatever the step writes.
    pub is_operator_tripped: bool,
    /// The loop's value of each [declared parameter](crate::Controller::get_parameters).
    pub parameters: &'a [f64],
    /// The operator command in force, with one value per declared field.
    pub command: Option<&'a [f32]>,
    /// A command is in force or has been, also under a controller whose state `apply --keep` has discarded.
    pub has_had_command: bool,
    #[doc(hidden)]
    pub values: &'a [F32],
    #[doc(hidden)]
    pub ages: &'a [U16],
}

impl Input<'_> {
    /// Returns the last valid reading of a channel, or 0.0 if it has had none. It is finite and never -0.0.
    #[inline]
    pub fn get_value(&self, channel_index: usize) -> f32 {
        self.values[channel_index].get()
    }

    /// Returns the periods since a channel's last valid reading: 0 if it is from this period, at most [`AGE_UNKNOWN`].
    #[inline]
    pub fn get_age(&self, channel_index: usize) -> u16 {
        self.ages[channel_index].get()
    }

    /// Returns the largest age among `channel_indexes`.
    #[inline]
    pub fn get_age_max(&self, channel_indexes: Range<usize>) -> u16 {
        self.ages[channel_indexes].iter().fold(0, |age_max, age| age_max.max(age.get()))
    }

    /// Returns a channel's last valid reading if it is at most `age_max` periods old.
    #[inline]
    pub fn get_recent_value(&self, channel_index: usize, age_max: u16) -> Option<f32> {
        let age = self.get_age(channel_index);
        (age <= age_max && age != AGE_UNKNOWN).then(|| self.get_value(channel_index))
    }

    /// Returns the length of one period in seconds.
    #[inline]
    pub fn get_period_s(&self) -> f64 {
        self.period_ns as f64 / 1e9
    }

    /// Returns the time since the previous step in seconds.
    #[inline]
    pub fn get_elapsed_s(&self) -> f64 {
        f64::from(self.elapsed_periods) * self.get_period_s()
    }
}
