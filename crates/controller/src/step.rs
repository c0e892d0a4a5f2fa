//! One step of a batch, and how it continues if it outlasts its time slice. Times are in nanoseconds.

use crate::{COMMAND_SOURCE, StepContext, StepError};

/// The arguments of [`Program::execute_step`](crate::Program::execute_step), and what became of them.
pub struct Step<'a> {
    /// Identifies the step.
    pub context: StepContext,
    /// By source index; empty if absent.
    pub frames: [&'a [u8]; COMMAND_SOURCE + 1],
    /// Updated in place.
    pub state: &'a mut [u8],
    /// Valid if the step has finished without an error.
    pub setpoints: &'a mut [f32],
    /// Valid unless the step is suspended.
    pub result: Result<(), StepError>,
    /// For how long the step ran, if that was measured.
    pub duration: Option<i64>,
    /// Present if the step has not finished. Dropping it ends the step.
    pub suspension: Option<Box<dyn Suspension>>,
}

impl<'a> Step<'a> {
    /// Returns a step that has not been executed.
    #[inline]
    pub fn new(
        context: StepContext,
        frames: [&'a [u8]; COMMAND_SOURCE + 1],
        state: &'a mut [u8],
        setpoints: &'a mut [f32],
    ) -> Self {
        Self { context, frames, state, setpoints, result: Ok(()), duration: None, suspension: None }
    }
}

/// Applies to each step of a batch.
#[derive(Clone, Copy, Debug)]
pub struct StepLimits {
    /// A step that has run for about this long is suspended, and the batch goes on without it.
    pub time_slice: i64,
    /// The processor time, over all its time slices, after which a step fails with [`StepError::Timeout`].
    pub timeout: i64,
    /// [`Step::duration`] must be measured, even if that adds a tenth to a short step.
    pub needs_durations: bool,
}

/// The unfinished execution of a step.
pub trait Suspension: Send {
    /// Continues `step`, which has the arguments of its first call, for at most `time_slice`. If that does not finish
    /// it, [`Step::suspension`] is set again. Returns the time that has passed if it is virtual, and otherwise 0.
    fn resume_step(self: Box<Self>, step: &mut Step, time_slice: i64) -> i64;
}
