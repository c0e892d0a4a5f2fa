//! A fixed trial run, whose digest tells control laws apart that declare the same version and parameters.
//!
//! Stored checkpoints are bound to this digest. A change of the inputs below makes every one of them foreign.

mod child_process;

use std::io;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;
use zerocopy::little_endian::{F32, U16};

use child_process::collect_items;

use crate::control_law::ControlLaw;
use crate::{CommandField, Input};

/// Steps with one kind of input.
const EPISODE_LENGTH: u32 = 16;
/// Steps between two initial states. Only the digest passes from one such interval to the next.
const RESUME_INTERVAL: u32 = 2 * EPISODE_LENGTH;
/// Covers episodes with and without a command.
const STEP_COUNT_PER_LOOP_MAX: u32 = 4 * EPISODE_LENGTH;
pub(crate) const PERIOD_NS: i64 = 2_000_000;
const START_TIME_NS: i64 = 900_000_000_000 * PERIOD_NS;
const READING_SCALES: [f32; 8] = [1.0, 10.0, 100.0, 1000.0, 3.0, 30.0, 0.1, 10_000.0];
/// The bits that are set in a quiet `f32` NaN, and in the upper half of a quiet `f64` NaN.
const NAN_BITS: u32 = 0x7fc0_0000;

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

#[derive(Clone, Copy)]
enum Readings {
    /// Within each channel's plausible range, as in a deployment.
    Plausible,
    Unlimited,
}

/// What the zygote executes before it forks.
#[derive(Clone, Copy)]
pub(crate) struct WarmUp {
    pub period_ns: i64,
    pub calls_safe_setpoints: bool,
    /// One bit for each of the [`STEP_COUNT_PER_LOOP_MAX`] steps.
    pub skipped_steps: u64,
}

impl WarmUp {
    /// Also skips the step `index` and the rest of its episode, whose inputs are similar.
    pub fn skip_steps(self, index: u32) -> Self {
        let indexes = index..(index + 1).next_multiple_of(EPISODE_LENGTH);
        Self { skipped_steps: indexes.fold(self.skipped_steps, |steps, index| steps | (1 << index)), ..self }
    }
}

struct Trial<'a> {
    law: &'a ControlLaw,
    readings: Readings,
    period_ns: i64,
    calls_safe_setpoints: bool,
    typical_readings: Vec<f32>,
    random: Random,
    state: Vec<u8>,
    setpoints: Vec<f32>,
    values: Vec<F32>,
    ages: Vec<U16>,
    command: Option<Vec<f32>>,
    period: i64,
    digest: u64,
}

impl Trial<'_> {
    fn hash_bytes(&mut self, bytes: &[u8]) {
        self.digest = xxh3_64_with_seed(bytes, self.digest);
    }

    /// The sign of a NaN differs between processors, so it is left out.
    fn hash_words(&mut self, bytes: &[u8]) {
        let mut bytes = bytes.to_vec();
        for word in bytes.as_chunks_mut::<4>().0 {
            word[3] &= if u32::from_le_bytes(*word) & NAN_BITS == NAN_BITS { 0x7f } else { 0xff };
        }
        self.hash_bytes(&bytes);
    }

    /// Every second episode starts from the initial state, so that a latched fault hides little.
    fn start_episode(&mut self, episode: u32, loop_id: u32) {
        if (episode * EPISODE_LENGTH).is_multiple_of(RESUME_INTERVAL) {
            self.state.fill(0);
            self.law.controller.write_initial_state(loop_id, &mut self.state);
            self.setpoints.copy_from_slice(&self.law.safe_values);
        }
        let fields = &self.law.description.command_fields;
        let command = fields.iter().map(|field| self.random.draw_command_value(field)).collect();
        self.command = (!fields.is_empty() && !episode.is_multiple_of(5)).then_some(command);
    }

    fn draw_readings(&mut self, episode: u32, step: u32) {
        let is_typical = self.typical_readings.len() == self.values.len() && episode % 8 != 7;
        // Channels of one episode in 3 have different scales.
        let scale_count = if episode % 3 == 2 { READING_SCALES.len() } else { 1 };
        let disturbance_interval = self.values.len().div_ceil(2);
        for (index, channel) in self.law.description.channels.iter().enumerate() {
            let scale_index = episode as usize / 2 + self.random.draw_below(scale_count);
            let value = match channel.feedback_setpoint {
                Some(setpoint) if episode % 4 != 3 => self.setpoints[setpoint],
                _ if is_typical => {
                    let typical = self.typical_readings[index];
                    let is_disturbed = self.random.draw_below(disturbance_interval) == 0;
                    typical + if is_disturbed { self.random.draw_deviation() * (1.0 + typical.abs()) } else { 0.0 }
                }
                _ => {
                    let offset = if episode % 7 == 6 { 0.5 } else { 0.0 };
                    (self.random.draw_fraction() - offset) * READING_SCALES[scale_index % READING_SCALES.len()]
                }
            };
            let (value, range) = (if value.is_finite() { value } else { 0.0 }, &self.law.plausible_ranges[index]);
            let value = match self.readings {
                Readings::Plausible if !range.contains(&value) => wrap_into_range(value, range),
                _ => value,
            };
            // Adding zero clears the sign of -0.0.
            self.values[index].set(value + 0.0);
            // The ages 1 to 16, and then their multiples.
            let age = if episode % 6 == 5 { (step + 1) * (1 + episode / 12 * (episode / 12)) } else { 0 };
            self.ages[index].set(age.try_into().unwrap_or(u16::MAX));
        }
    }

    /// Returns `elapsed_periods` and `is_state_lost` of the next step.
    fn advance_period(&mut self, episode: u32, step: u32) -> (u32, bool) {
        // Long gaps let timers expire.
        let gap_max = if episode % 4 == 1 { 1 << self.random.draw_below(17) } else { 1 };
        let is_state_lost = step == 0 && episode % 4 != 1;
        let elapsed_periods = if is_state_lost { 1 } else { 1 + self.random.draw_below(gap_max) as u32 };
        self.period += i64::from(elapsed_periods);
        (elapsed_periods, is_state_lost)
    }

    /// Returns true if the controller has panicked.
    fn execute_step(&mut self, loop_id: u32, elapsed_periods: u32, is_state_lost: bool) -> bool {
        let (period, command, values, ages) = (self.period, self.command.as_deref(), &self.values, &self.ages);
        let input = Input {
            loop_id,
            period,
            elapsed_periods,
            period_ns: self.period_ns,
            is_state_lost,
            is_gap_unknown: is_state_lost,
            is_operator_tripped: false,
            parameters: &self.law.default_parameters,
            command,
            has_had_command: command.is_some(),
            values,
            ages,
        };
        self.setpoints.copy_from_slice(&self.law.safe_values);
        let mut held = Vec::new();
        let result = catch_unwind(AssertUnwindSafe(|| {
            self.law.controller.step(&mut self.state, &input, &mut self.setpoints);
            held.clone_from(&self.setpoints);
            if self.calls_safe_setpoints {
                self.law.controller.write_safe_setpoints(&self.law.safe_values, &mut held);
            }
        }));
        self.hash_bytes(&[result.is_ok().into()]);
        self.hash_words(&[self.setpoints.as_bytes(), held.as_bytes(), &self.state].concat());
        result.is_err()
    }
}

/// Returns a digest of the setpoints and the states of a fixed sequence of steps.
///
/// If a step crashes or does not return, those before it cannot tell control laws apart. The digest then also covers the
/// file that holds the controller's code.
pub(crate) fn compute_trial_digest(law: &ControlLaw) -> io::Result<u64> {
    let step_count = law.controller.get_trial_settings().step_count;
    let digests = collect_digests(law, Readings::Plausible, step_count)?;
    store_first_digest(law, &digests);
    let digest = digests.last().copied().unwrap_or(0);
    match digests.len() == step_count as usize {
        true => Ok(digest),
        false => Ok(xxh3_64_with_seed(&law.controller.hash_code_file()?.to_le_bytes(), digest)),
    }
}

/// Returns the digest of the steps that [`TrialSettings::first_step_count`](crate::erased_controller::TrialSettings) counts.
pub(crate) fn compute_first_digest(law: &ControlLaw) -> io::Result<u64> {
    if let Some(&digest) = law.trial_state.first_digest.get() {
        return Ok(digest);
    }
    let digests = collect_digests(law, Readings::Plausible, law.controller.get_trial_settings().first_step_count)?;
    Ok(store_first_digest(law, &digests))
}

fn store_first_digest(law: &ControlLaw, digests: &[u64]) -> u64 {
    let step_count = law.controller.get_trial_settings().first_step_count as usize;
    *law.trial_state.first_digest.get_or_init(|| digests.iter().take(step_count).next_back().copied().unwrap_or(0))
}

/// Returns each digest that the releases up to 0.3.0 can have stored. They used that of the last step that had finished.
pub(crate) fn list_former_digests(law: &ControlLaw) -> io::Result<&[u64]> {
    if let Some(digests) = law.trial_state.former_digests.get() {
        return Ok(digests);
    }
    let mut digests = collect_digests(law, Readings::Unlimited, law.controller.get_trial_settings().step_count)?;
    digests.push(0);
    Ok(law.trial_state.former_digests.get_or_init(|| digests))
}

/// Returns the digest after each of the first `step_count` steps, as far as they return. The readings need not be ones
/// that the controller's author has foreseen, so the steps run in a child process.
fn collect_digests(law: &ControlLaw, readings: Readings, step_count: u32) -> io::Result<Vec<u64>> {
    match step_count {
        0 => Ok(Vec::new()),
        _ => collect_items(step_count as usize, RESUME_INTERVAL as usize, |earlier_digests| {
            iterate_digests(law, readings, PERIOD_NS, true, step_count, earlier_digests, |_| false)
                .map(|(digest, _)| digest)
        }),
    }
}

/// Executes the first steps of the trial run in this process, one for each item. An item is the step's index if that has panicked.
pub(crate) fn iterate_first_steps(law: &ControlLaw, warm_up: WarmUp) -> impl Iterator<Item = Option<u32>> {
    let WarmUp { period_ns, calls_safe_setpoints, skipped_steps } = warm_up;
    let is_skipped = move |index: u32| (skipped_steps >> index) & 1 == 1;
    iterate_digests(law, Readings::Plausible, period_ns, calls_safe_setpoints, STEP_COUNT_PER_LOOP_MAX, &[], is_skipped)
        .map(|(_, panic_index)| panic_index)
}

/// Yields the digest after each step, and the step's index if that has panicked. Starts after the steps of `earlier_digests`,
/// whose number must be a multiple of [`RESUME_INTERVAL`].
fn iterate_digests<'a, F: Fn(u32) -> bool>(
    law: &'a ControlLaw,
    readings: Readings,
    period_ns: i64,
    calls_safe_setpoints: bool,
    step_count: u32,
    earlier_digests: &[u64],
    is_skipped: F,
) -> impl Iterator<Item = (u64, Option<u32>)> + use<'a, F> {
    let typical_readings = law.controller.get_trial_settings().typical_readings;
    let mut trial = Trial {
        law,
        readings,
        period_ns,
        calls_safe_setpoints,
        typical_readings,
        random: Random(0),
        state: vec![0; law.controller.get_state_size()],
        setpoints: law.safe_values.to_vec(),
        values: vec![F32::ZERO; law.description.channels.len()],
        ages: vec![U16::ZERO; law.description.channels.len()],
        command: None,
        period: START_TIME_NS / period_ns.max(1),
        digest: earlier_digests.last().copied().unwrap_or(0),
    };
    let first_index = earlier_digests.len() as u32;
    (0..step_count).filter_map(move |index| {
        let (episode, step) = (index / EPISODE_LENGTH, index % EPISODE_LENGTH);
        // Loop 0 exists in every deployment. The last episodes cover what differs by loop.
        let loop_id = (episode / 2).saturating_sub(27);
        if step == 0 {
            trial.start_episode(episode, loop_id);
        }
        trial.draw_readings(episode, step);
        let (elapsed_periods, is_state_lost) = trial.advance_period(episode, step);
        (index >= first_index && !is_skipped(index)).then(|| {
            let has_panicked = trial.execute_step(loop_id, elapsed_periods, is_state_lost);
            (trial.digest, has_panicked.then_some(index))
        })
    })
}
