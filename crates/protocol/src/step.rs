//! One control step, as a replica hands it to a worker.

use crate::frame_layout::{Readings, Row, SourceSet};
use crate::{FrameLayout, Settings, allocate_bytes};
use quorumloop_wire::{Input, LoopId, Period};

/// The order in which steps run; the greatest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A value that a recovery ballot could choose.
    Alternative,
    /// The observation, or a value that this replica or 2 others have prepared.
    Likely,
    /// The value that a new epoch would carry forward.
    Carried,
    Decided,
}

/// Why a step has no setpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StepFailure {
    NonFiniteSetpoint,
    Panic,
    Crash,
    Timeout,
    /// This replica lacks an artifact that the state names. The loop goes on voting, and tries the step again in each period.
    MissingArtifact,
}

impl StepFailure {
    /// The failures of a controller, which records and scenarios name.
    pub const ALL: [Self; 4] = [Self::NonFiniteSetpoint, Self::Panic, Self::Crash, Self::Timeout];

    /// True if the step has no result at all. Such a failure depends on the host's memory layout or speed, so a peer
    /// may complete the same step, and no state may be derived from it. After the other failures every correct replica
    /// has the same state, and the slot is executed without an output.
    #[inline]
    pub fn is_abort(self) -> bool {
        matches!(self, Self::Crash | Self::Timeout | Self::MissingArtifact)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::NonFiniteSetpoint => "non_finite_setpoint",
            Self::Panic => "panic",
            Self::Crash => "crash",
            Self::Timeout => "timeout",
            Self::MissingArtifact => "missing_artifact",
        }
    }
}

#[derive(educe::Educe)]
#[educe(Clone)]
pub struct StepResult {
    pub state: Box<[u8]>,
    pub setpoints: Box<[f32]>,
}

impl StepResult {
    pub fn new(settings: &Settings) -> Self {
        Self { state: allocate_bytes(settings.state_size), setpoints: vec![0.0; settings.setpoint_count].into() }
    }
}

/// One control step on a private copy of its input and state. Any thread can run it, and it can be repeated.
#[derive(Clone)]
pub struct StepJob {
    pub loop_id: LoopId,
    pub period: Period,
    pub previous_period: Period,
    /// The slot is the first of its epoch, so slots after the state may have been lost.
    pub is_state_lost: bool,
    pub priority: Priority,
    /// The caller sets this if the step produced no setpoints.
    pub failure: Option<StepFailure>,
    pub candidate_id: u64,
    pub(crate) result: StepResult,
    layout: FrameLayout,
    sources: SourceSet,
    readings: Box<[u8]>,
}

impl StepJob {
    pub fn new(settings: &Settings) -> Self {
        Self {
            loop_id: 0,
            period: 0,
            previous_period: 0,
            is_state_lost: false,
            priority: Priority::Decided,
            failure: None,
            candidate_id: 0,
            result: StepResult::new(settings),
            layout: settings.frame_layout,
            sources: 0,
            readings: allocate_bytes(settings.frame_layout.get_total_size()),
        }
    }

    #[inline]
    pub(crate) fn set_input(&mut self, readings: &impl Readings) {
        (self.period, self.sources) = readings.write_row(&self.layout, &mut self.readings);
    }

    /// Returns every field that is no buffer, so that a second copy of the replica can complete the step too.
    #[inline]
    pub fn encode_header(&self) -> [u64; 5] {
        // Without `..`, so that a new field cannot be forgotten.
        let Self {
            loop_id,
            period,
            previous_period,
            is_state_lost,
            priority,
            failure,
            candidate_id,
            sources,
            result: _,
            layout: _,
            readings: _,
        } = *self;
        let flags = [is_state_lost.into(), priority as u8, failure.map_or(u8::MAX, |failure| failure as u8), sources];
        [loop_id.into(), period as u64, previous_period as u64, candidate_id, u32::from_le_bytes(flags).into()]
    }

    #[inline]
    pub fn decode_header(&mut self, [loop_id, period, previous_period, candidate_id, flags]: [u64; 5]) {
        let [is_state_lost, priority, failure, sources, ..] = flags.to_le_bytes();
        let priorities = [Priority::Alternative, Priority::Likely, Priority::Carried, Priority::Decided];
        (self.loop_id, self.period, self.previous_period) =
            (loop_id as LoopId, period as Period, previous_period as Period);
        (self.candidate_id, self.is_state_lost, self.sources) = (candidate_id, is_state_lost != 0, sources);
        let mut failures = StepFailure::ALL.into_iter().chain([StepFailure::MissingArtifact]);
        (self.priority, self.failure) = (priorities[usize::from(priority)], failures.nth(usize::from(failure)));
    }

    /// Returns the buffer of the input's frames.
    pub fn get_readings(&mut self) -> &mut [u8] {
        &mut self.readings
    }

    /// Returns the input, the state to update in place, and the setpoints to write.
    #[inline]
    pub fn get_arguments(&mut self) -> (Input<'_>, &mut [u8], &mut [f32]) {
        let input = self.layout.read_row(Row { period: self.period, sources: self.sources, bytes: &self.readings });
        (input, &mut self.result.state, &mut self.result.setpoints)
    }
}
