//! The part of a loop's state that lets the controller see a failed step as a skipped period.

/// A little-endian `u32`: 0 if the last step succeeded, [`STATE_LOST`], or the periods that the failed steps covered.
pub(crate) const FAILED_STEPS_SIZE: usize = size_of::<u32>();

/// One of the failed steps had `is_state_lost` set.
const STATE_LOST: u32 = u32::MAX;

/// What has happened since the controller's state was last advanced.
#[derive(Clone, Copy)]
pub(crate) struct StepInterval {
    pub elapsed_periods: u32,
    pub is_state_lost: bool,
}

impl StepInterval {
    /// Extends the interval back to the last step that succeeded.
    #[inline]
    pub fn include_failed_steps(self, failed_steps: [u8; FAILED_STEPS_SIZE]) -> Self {
        match u32::from_le_bytes(failed_steps) {
            _ if self.is_state_lost => self,
            STATE_LOST => Self { elapsed_periods: 1, is_state_lost: true },
            period_count => Self { elapsed_periods: self.elapsed_periods.saturating_add(period_count), ..self },
        }
    }

    /// Returns the bytes to store if the step for this interval fails.
    pub fn encode_failure(self) -> [u8; FAILED_STEPS_SIZE] {
        (if self.is_state_lost { STATE_LOST } else { self.elapsed_periods.min(STATE_LOST - 1) }).to_le_bytes()
    }
}
