//! One step of a batch, and how it continues if it outlasts its time slice. Times are in nanoseconds.

use std::sync::Arc;

use crate::{COMMAND_SOURCE, LoopProfile, StepError};

/// Identifies the step to execute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StepContext {
    /// The loop's number.
    pub loop_id: u32,
    /// The step's period.
    pub period: i64,
    /// The period of the step that produced the state; ignored if `is_state_lost` is set.
    pub previous_period: i64,
    /// The length of a period.
    pub period_ns: i64,
    /// Set in the first step of an epoch, which starts from the initial state or from an old checkpoint.
    pub is_state_lost: bool,
}

impl StepContext {
    pub(crate) fn get_elapsed_periods(&self) -> u32 {
        if self.is_state_lost {
            return 1;
        }
        self.period.saturating_sub(self.previous_period).clamp(1, u32::MAX.into()) as u32
    }
}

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
    /// The batch has ended without this step, whose state, setpoints and result are invalid. See [`StepLimits::batch_duration`].
    pub is_deferred: bool,
    /// Called before a step on the calling thread.
    pub prefetcher: Option<&'a dyn Prefetcher>,
    /// The parameters that the state names, if they are not those which the executing law has for the loop.
    pub(crate) profile: Option<Arc<LoopProfile>>,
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
        let (result, duration, suspension, profile) = (Ok(()), None, None, None);
        Self {
            context,
            frames,
            state,
            setpoints,
            result,
            duration,
            suspension,
            is_deferred: false,
            prefetcher: None,
            profile,
        }
    }
}

/// Starts loading what the caller needs after a batch. A step mostly computes, so the loads overlap with it.
pub trait Prefetcher: Sync {
    /// Must not wait for the loads.
    fn prefetch_memory(&self);
}

/// The limits of a batch and of each of its steps.
#[derive(Clone, Copy, Debug)]
pub struct StepLimits {
    /// A step that has run for about this long is suspended, and the batch goes on without it.
    pub time_slice: i64,
    /// A batch that has run for about this long finishes or suspends its running step, and defers the rest.
    pub batch_duration: i64,
    /// The processor time, over all its time slices, after which a step fails with [`StepError::Timeout`].
    pub timeout: i64,
    /// [`Step::duration`] must be measured, even if that adds a tenth to a short step.
    pub needs_durations: bool,
    /// A batch that may be preempted has one step.
    pub preemption: Preemption,
}

/// How a slow step gives up its worker to a more important one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Preemption {
    /// The time slice only detects a hang, so it may end late.
    Never,
    /// [`StepRunner::interrupt_step`](crate::StepRunner::interrupt_step) may end the time slice.
    Interrupt,
    /// The time slice is short, and ends on time.
    TimeSlices,
}

/// The unfinished execution of a step.
pub trait Suspension: Send {
    /// Continues `step`, which has the arguments of its first call, for at most `time_slice`. If that does not finish
    /// it, [`Step::suspension`] is set again. Returns the time that has passed if it is virtual, and otherwise 0.
    fn resume_step(self: Box<Self>, step: &mut Step, time_slice: i64) -> i64;
}
