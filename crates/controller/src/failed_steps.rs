//! The part of a loop's state that lets the controller see a failed step as a skipped period.

use crate::{StepContext, StepError};

/// A little-endian `u32`: 0 if the last step succeeded, [`STATE_LOST`], or the periods that the failed steps covered. If the last
/// step ran out of fuel, [`OUT_OF_FUEL_BIT`] is inverted.
pub(crate) const FAILED_STEPS_SIZE: usize = size_of::<u32>();

/// One of the failed steps had `is_state_lost` set.
const STATE_LOST: u32 = u32::MAX;
const OUT_OF_FUEL_BIT: u32 = 1 << 31;
const PERIOD_COUNT_MAX: u32 = 1 << 30;
/// A step that runs out of fuel takes several periods. If every slot repeated it, it would occupy a worker, and the loop's trip
/// would miss every deadline. So it is repeated once in this many periods, and the steps between fail at once.
const RETRY_PERIOD_COUNT: i64 = 128;

/// Returns the value without [`OUT_OF_FUEL_BIT`] inverted, and whether it was.
#[inline]
fn decode_failure(failed_steps: [u8; FAILED_STEPS_SIZE]) -> (u32, bool) {
    let value = u32::from_le_bytes(failed_steps);
    let is_out_of_fuel = value > PERIOD_COUNT_MAX && value != STATE_LOST;
    (if is_out_of_fuel { value ^ OUT_OF_FUEL_BIT } else { value }, is_out_of_fuel)
}

/// True if the step of `context` runs out of fuel without a call of the controller. If `is_tripped`, the failed step outputs
/// the operator's trip, which a retry would make miss its deadlines, so there is none.
#[inline]
pub(crate) fn is_awaiting_retry(
    failed_steps: [u8; FAILED_STEPS_SIZE],
    context: &StepContext,
    is_tripped: bool,
) -> bool {
    decode_failure(failed_steps).1
        && !context.is_state_lost
        && (is_tripped
            || context.period.div_euclid(RETRY_PERIOD_COUNT) == context.previous_period.div_euclid(RETRY_PERIOD_COUNT))
}

/// Returns the bytes with which the next step calls the controller, even if the last one has run out of fuel.
pub(crate) fn cancel_retry_delay(failed_steps: [u8; FAILED_STEPS_SIZE]) -> [u8; FAILED_STEPS_SIZE] {
    decode_failure(failed_steps).0.to_le_bytes()
}

/// With these bytes, the controller's next step has `is_state_lost` set.
pub(crate) const LOST_STATE_BYTES: [u8; FAILED_STEPS_SIZE] = STATE_LOST.to_le_bytes();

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
        match decode_failure(failed_steps).0 {
            _ if self.is_state_lost => self,
            STATE_LOST => Self { elapsed_periods: 1, is_state_lost: true },
            period_count => Self { elapsed_periods: self.elapsed_periods.saturating_add(period_count), ..self },
        }
    }

    /// Returns the bytes to store if the step for this interval fails with `error`.
    pub fn encode_failure(self, error: &StepError) -> [u8; FAILED_STEPS_SIZE] {
        let value = if self.is_state_lost { STATE_LOST } else { self.elapsed_periods.min(PERIOD_COUNT_MAX) };
        (if *error == StepError::OutOfFuel { value ^ OUT_OF_FUEL_BIT } else { value }).to_le_bytes()
    }
}
