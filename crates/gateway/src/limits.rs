//! The limits by which a loop's controller judges its readings. They depend on that loop's parameters.

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::Configuration;
use quorumloop_controller::{ArtifactHash, LoopProfile, Program, UNLIMITED_RANGE};
use quorumloop_wire::LoopId;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

/// The controller's parameter for the longest interruption after which it returns to its previous power without a ramp.
const RESUME_TIMEOUT_PARAMETER: &str = "resume_timeout_s";
/// Of the controller's parameters for the frequencies beyond which it trips. Their unit is Hz.
const FREQUENCY_TRIP_PREFIXES: [&str; 2] = ["overfrequency_", "underfrequency_"];

/// Those of one loop.
pub struct ChannelLimits {
    /// By channel index. Unlimited for a channel that the controller does not use.
    plausible_ranges: Vec<RangeInclusive<f32>>,
    /// By channel index.
    age_limits: Vec<Duration>,
    /// By channel index.
    used_flags: Vec<bool>,
    /// After this time without feedback, the controller ramps up from 0.
    pub feedback_timeout: Duration,
    /// The frequencies beyond which the controller trips, in any order.
    pub frequency_trip_limits_hz: Vec<f64>,
    /// Identifies the parameters.
    program_hash: ArtifactHash,
}

impl ChannelLimits {
    /// Uses the parameters that `configuration` gives `loop_id`.
    pub fn new(configuration: &Configuration, loop_id: LoopId) -> Self {
        let program = &configuration.cluster.program;
        Self::from_profile(program, program.get_profile(loop_id), configuration.get_period())
    }

    fn from_profile(program: &Program, profile: &LoopProfile, period: Duration) -> Self {
        let channels = &program.get_description().channels;
        let used_flags = Vec::from_iter((0..channels.len()).map(|index| program.is_channel_used(index)));
        let select_range = |(range, &is_used): (&RangeInclusive<f32>, &bool)| match is_used {
            true => range.clone(),
            false => UNLIMITED_RANGE,
        };
        // A controller accepts any reading for 2 periods.
        let convert_age_limit = |&limit_ms: &u32| Duration::from_millis(limit_ms.into()).max(2 * period);
        let age_limits = Vec::from_iter(profile.age_limits_ms.iter().map(convert_age_limit));
        let is_used_feedback = |&index: &usize| used_flags[index] && channels[index].feedback_setpoint.is_some();
        let feedback_age_limit_ms =
            (0..channels.len()).filter(is_used_feedback).map(|index| profile.age_limits_ms[index]).max().unwrap_or(0);
        let parameters = program.get_parameters().iter().zip(profile.parameter_set.get_values());
        let frequency_trip_limits = parameters.clone().filter(|(parameter, _)| {
            parameter.unit == "Hz" && FREQUENCY_TRIP_PREFIXES.iter().any(|prefix| parameter.name.starts_with(prefix))
        });
        let resume_timeout = parameters
            .clone()
            .find(|(parameter, _)| parameter.name == RESUME_TIMEOUT_PARAMETER)
            .and_then(|(_, &timeout_s)| Duration::try_from_secs_f64(timeout_s).ok())
            .unwrap_or_default();
        Self {
            plausible_ranges: profile.plausible_ranges.iter().zip(&used_flags).map(select_range).collect(),
            age_limits,
            used_flags,
            feedback_timeout: resume_timeout.saturating_add(Duration::from_millis(feedback_age_limit_ms.into())),
            frequency_trip_limits_hz: frequency_trip_limits.map(|(_, &limit_hz)| limit_hz).collect(),
            program_hash: profile.program_hash,
        }
    }

    /// Returns the age beyond which the controller takes a channel as stale.
    pub fn get_age_limit(&self, channel_index: usize) -> Duration {
        self.age_limits[channel_index]
    }

    pub fn is_channel_used(&self, channel_index: usize) -> bool {
        self.used_flags[channel_index]
    }

    pub fn check_plausibility(&self, channel_index: usize, value: f32) -> Result<()> {
        let range = &self.plausible_ranges[channel_index];
        ensure!(range.contains(&value), "{value} is implausible, expected {:?} to {:?}", range.start(), range.end());
        Ok(())
    }
}

type ConfigurationReader = Box<dyn Fn() -> Arc<Configuration> + Send>;

/// Gives a loop's present limits, since `apply` changes parameters without restarting a node. Clones share them. It locks, so
/// the engine's workers must not call it.
#[derive(Clone)]
pub struct LimitSource {
    loop_id: LoopId,
    shared: Arc<Mutex<(Arc<ChannelLimits>, Option<ConfigurationReader>)>>,
}

impl LimitSource {
    /// The limits stay those of `configuration`.
    pub fn new(configuration: &Configuration, loop_id: LoopId) -> Self {
        Self { loop_id, shared: Arc::new(Mutex::new((ChannelLimits::new(configuration, loop_id).into(), None))) }
    }

    /// The limits follow the latest result of `read_configuration`.
    pub fn follow_configuration(
        read_configuration: impl Fn() -> Arc<Configuration> + Send + 'static,
        loop_id: LoopId,
    ) -> Self {
        let source = Self::new(&read_configuration(), loop_id);
        source.shared.lock().1 = Some(Box::new(read_configuration));
        source
    }

    pub fn get_limits(&self) -> Arc<ChannelLimits> {
        let (limits, reader) = &mut *self.shared.lock();
        if let Some(configuration) = reader.as_ref().map(|read_configuration| read_configuration())
            && configuration.cluster.has_loop(self.loop_id)
            && configuration.cluster.program.get_profile(self.loop_id).program_hash != limits.program_hash
        {
            *limits = ChannelLimits::new(&configuration, self.loop_id).into();
        }
        limits.clone()
    }
}
