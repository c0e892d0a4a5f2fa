//! A fixed sequence of synthetic steps, which fills the tables that a native controller computes on first use.

use std::ops::RangeInclusive;

use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;
use zerocopy::little_endian::{F32, U16};

use crate::control_law::ControlLaw;
use crate::panics::catch_panic;
use crate::{CommandField, Input, LoopProfile, StepError};

/// Steps with one kind of input.
const EPISODE_LENGTH: u32 = 16;
/// Covers episodes with and without a command.
pub(crate) const EPISODE_COUNT: u32 = 4;
const STEP_COUNT: u32 = EPISODE_COUNT * EPISODE_LENGTH;
const START_TIME_NS: i64 = 1_800_000_000_000_000_000;
const READING_SCALES: [f32; 8] = [1.0, 10.0, 100.0, 1000.0, 3.0, 30.0, 0.1, 10_000.0];

/// A generator whose sequence depends on no library's version.
struct Random(u64);

impl Random {
    fn draw_below(&mut self, limit: usize) -> usize {
        self.0 += 1;
        (xxh3_64_with_seed(&[], self.0) % limit as u64) as usize
    }

    /// From 0 to 1.
    fn draw_fraction(&mut self) -> f32 {
        self.draw_below(1 << 20) as f32 / (1 << 20) as f32
    }

    /// Of either sign, and of a magnitude whose logarithm is about uniform from 2^-11 to 2.
    fn draw_deviation(&mut self) -> f32 {
        (1.0 + self.draw_fraction()) / (1 << self.draw_below(12)) as f32 * [1.0, -1.0][self.draw_below(2)]
    }

    /// Whole numbers and the limits of the range often select a mode.
    fn draw_command_value(&mut self, field: &CommandField) -> f32 {
        let (minimum, maximum, fraction) = (*field.range.start(), *field.range.end(), self.draw_fraction());
        let value = minimum * (1.0 - fraction) + maximum * fraction;
        [value, value.round(), value.round(), minimum, maximum][self.draw_below(5)].clamp(minimum, maximum)
    }
}

/// Mirrors `value` at the nearer end of `range`, modulo its width. Clamping would make most readings equal.
fn wrap_into_range(value: f32, range: &RangeInclusive<f32>) -> f32 {
    let [value, minimum, maximum] = [value, *range.start(), *range.end()].map(f64::from);
    let limit = value.clamp(minimum, maximum);
    let excess = if minimum < maximum { (value - limit) % (maximum - minimum) } else { 0.0 };
    (limit - excess).clamp(minimum, maximum) as f32
}

/// What the zygote executes before it forks.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct WarmUp {
    pub period_ns: i64,
    pub calls_safe_setpoints: bool,
    /// One bit for each of the [`STEP_COUNT`] steps.
    pub skipped_steps: u64,
}

impl WarmUp {
    /// Also skips the step `index` and the rest of its episode, whose inputs are similar.
    pub fn skip_steps(self, index: u32) -> Self {
        let indexes = index..(index + 1).next_multiple_of(EPISODE_LENGTH);
        Self { skipped_steps: indexes.fold(self.skipped_steps, |steps, index| steps | (1 << index)), ..self }
    }
}

/// The state and the inputs of loop 0 in the synthetic steps.
struct SyntheticLoop<'a> {
    law: &'a ControlLaw,
    profile: &'a LoopProfile,
    period_ns: i64,
    typical_readings: Vec<f32>,
    random: Random,
    state: Vec<u8>,
    setpoints: Vec<f32>,
    values: Vec<F32>,
    ages: Vec<U16>,
    command: Option<Vec<f32>>,
    period: i64,
}

impl<'a> SyntheticLoop<'a> {
    pub fn new(law: &'a ControlLaw, period_ns: i64) -> Self {
        Self {
            law,
            profile: &law.profiles.warm_up,
            period_ns,
            typical_readings: law.controller.get_typical_readings(),
            random: Random(0),
            state: vec![0; law.controller.get_state_size()],
            setpoints: law.safe_values.clone(),
            values: vec![F32::ZERO; law.description.channels.len()],
            ages: vec![U16::ZERO; law.description.channels.len()],
            command: None,
            period: START_TIME_NS / period_ns.max(1),
        }
    }

    /// Every second episode starts from the initial state, so that a latched fault hides little. The first shows normal
    /// operation: it has the demonstration state, no command and no disturbance.
    fn start_episode(&mut self, episode: u32) {
        if episode.is_multiple_of(2) {
            self.state.fill(0);
            match episode {
                0 => self.law.controller.write_demonstration_state(0, &mut self.state),
                _ => self.law.controller.write_initial_state(0, &mut self.state),
            }
            self.setpoints.copy_from_slice(&self.law.safe_values);
        }
        let fields = &self.profile.command_fields;
        let command = fields.iter().map(|field| self.random.draw_command_value(field)).collect();
        self.command = (!fields.is_empty() && episode != 0).then_some(command);
    }

    /// Each reading is within its channel's plausible range, as in a deployment.
    fn draw_readings(&mut self, episode: u32) {
        let is_typical = self.typical_readings.len() == self.values.len();
        // Channels of one episode have different scales.
        let scale_count = if episode == 2 { READING_SCALES.len() } else { 1 };
        let disturbance_interval = self.values.len().div_ceil(2);
        for (index, channel) in self.law.description.channels.iter().enumerate() {
            let scale_index = episode as usize / 2 + self.random.draw_below(scale_count);
            let value = match channel.feedback_setpoint {
                Some(setpoint) if episode != 3 => self.setpoints[setpoint],
                _ if is_typical => {
                    let typical = self.typical_readings[index];
                    let is_disturbed = episode != 0 && self.random.draw_below(disturbance_interval) == 0;
                    typical + if is_disturbed { self.random.draw_deviation() * (1.0 + typical.abs()) } else { 0.0 }
                }
                _ => self.random.draw_fraction() * READING_SCALES[scale_index % READING_SCALES.len()],
            };
            let (value, range) = (if value.is_finite() { value } else { 0.0 }, &self.profile.plausible_ranges[index]);
            // Adding zero clears the sign of -0.0.
            self.values[index].set(if range.contains(&value) { value } else { wrap_into_range(value, range) } + 0.0);
        }
    }

    /// Draws the input of step `index`, and passes it to `step` with the state and the safe setpoints. Indexes must be consecutive.
    pub fn advance_loop<T>(&mut self, index: u32, step: impl FnOnce(&mut [u8], &Input, &mut [f32]) -> T) -> T {
        let (episode, is_first_step) = (index / EPISODE_LENGTH, index.is_multiple_of(EPISODE_LENGTH));
        if is_first_step {
            self.start_episode(episode);
        }
        self.draw_readings(episode);
        // Long gaps let timers expire.
        let gap_max = if episode == 1 { 1 << self.random.draw_below(17) } else { 1 };
        let is_state_lost = is_first_step && episode != 1;
        let elapsed_periods = if is_state_lost { 1 } else { 1 + self.random.draw_below(gap_max) as u32 };
        self.period += i64::from(elapsed_periods);
        let (period, command, values, ages) = (self.period, self.command.as_deref(), &self.values, &self.ages);
        let input = Input {
            loop_id: 0,
            period,
            elapsed_periods,
            period_ns: self.period_ns,
            is_state_lost,
            is_gap_unknown: is_state_lost,
            is_operator_tripped: false,
            parameters: self.profile.parameter_set.get_values(),
            command,
            has_had_command: command.is_some(),
            values,
            ages,
        };
        self.setpoints.copy_from_slice(&self.law.safe_values);
        step(&mut self.state, &input, &mut self.setpoints)
    }
}

/// Executes the synthetic steps in this process, one for each item. An item is the step's index if that has panicked.
pub(crate) fn iterate_first_steps(law: &ControlLaw, warm_up: WarmUp) -> impl Iterator<Item = Option<u32>> {
    let mut synthetic_loop = SyntheticLoop::new(law, warm_up.period_ns);
    (0..STEP_COUNT).filter_map(move |index| {
        synthetic_loop.advance_loop(index, |state, input, setpoints| {
            let write_safe_setpoints = |held: &[f32]| {
                if warm_up.calls_safe_setpoints {
                    law.controller.write_safe_setpoints(&law.safe_values, &mut held.to_vec());
                }
            };
            ((warm_up.skipped_steps >> index) & 1 == 0).then(|| {
                let result = law.controller.step(state, input, setpoints);
                result.and_then(|()| catch_panic(|| write_safe_setpoints(setpoints))).err().map(|_| index)
            })
        })
    })
}

/// Passes the arguments of the first steps of normal operation to `step`, unless the controller has no state for them.
#[cfg(feature = "modules")]
pub(crate) fn visit_first_steps(law: &ControlLaw, period_ns: i64, mut step: impl FnMut(&mut [u8], &Input, &mut [f32])) {
    let mut synthetic_loop = SyntheticLoop::new(law, period_ns);
    // The first step may only initialize the state.
    _ = catch_panic(|| (0..2).for_each(|index| synthetic_loop.advance_loop(index, &mut step)));
}

/// Executes the synthetic steps of `episode` in this process with `profile`, and returns a hash of their results.
pub(crate) fn hash_synthetic_steps(law: &ControlLaw, profile: &LoopProfile, period_ns: i64, episode: u32) -> u64 {
    let mut synthetic_loop = SyntheticLoop { profile, ..SyntheticLoop::new(law, period_ns) };
    (0..STEP_COUNT).fold(0, |hash, index| {
        synthetic_loop.advance_loop(index, |state, input, setpoints| {
            if index / EPISODE_LENGTH != episode {
                return hash;
            }
            match law.controller.step(state, input, setpoints) {
                Ok(()) => xxh3_64_with_seed(setpoints.as_bytes(), xxh3_64_with_seed(state, hash)),
                Err(_) => hash,
            }
        })
    })
}

/// Executes the steps of normal operation in this process for about one period, and returns their median time. The first does
/// not count, because it may compute a table or only initialize the state.
pub(crate) fn time_synthetic_steps(law: &ControlLaw, period_ns: i64) -> Result<i64, StepError> {
    let (mut synthetic_loop, mut times) = (SyntheticLoop::new(law, period_ns), Vec::new());
    for index in 0..EPISODE_LENGTH {
        let time = synthetic_loop.advance_loop(index, |state, input, setpoints| {
            let started_at = read_thread_time();
            law.controller.step(state, input, setpoints).map(|()| read_thread_time() - started_at)
        })?;
        times.extend((index > 0).then_some(time));
        if times.iter().sum::<i64>() > period_ns {
            break;
        }
    }
    times.sort_unstable();
    Ok(times[times.len() / 2])
}

/// Returns the processor time of the calling thread.
pub(crate) fn read_thread_time() -> i64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}
