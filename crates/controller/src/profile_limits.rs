//! Has a controller validate a set of parameters, and derive a loop's limits from it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::channel_merge::MergePlan;
use crate::control_law::ControlLaw;
use crate::panics::{catch_panic, silence_panics};
use crate::{LoopLimits, LoopProfile, ParameterError, ParameterSet, ProgramArtifact};

/// Holds the encoded limits of the largest controller, or a refusal of [`REFUSAL_SIZE_MAX`].
pub(crate) const ANSWER_SIZE: usize = 8192;
const REFUSAL_SIZE_MAX: usize = 4096;

/// The owned form of [`LoopLimits`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Limits {
    command_ranges: Vec<RangeInclusive<f32>>,
    plausible_ranges: Vec<RangeInclusive<f32>>,
    age_limits_ms: Vec<u32>,
}

impl ControlLaw {
    /// Calls the controller in this process, where only a panic is caught.
    pub(crate) fn create_profile(
        &self,
        parameter_set: ParameterSet,
        period_ns: i64,
    ) -> Result<Arc<LoopProfile>, ParameterError> {
        let limits = silence_panics(|| catch_panic(|| self.compute_limits(&parameter_set.values, period_ns)));
        let limits = limits.unwrap_or_else(|error| Err(error.to_string())).map_err(ParameterError)?;
        self.build_profile(parameter_set, limits)
    }

    /// Encodes the limits for `parameters`, or the controller's refusal, in `answer`, which has [`ANSWER_SIZE`] bytes.
    pub(crate) fn write_limits(&self, parameters: &[f64], period_ns: i64, answer: &mut [u8]) {
        let limits = self.compute_limits(parameters, period_ns);
        let limits = limits.as_ref().map_err(|reason| &reason[..reason.floor_char_boundary(REFUSAL_SIZE_MAX)]);
        postcard::to_slice(&limits, answer).expect("the answer has room for the largest controller");
    }

    fn compute_limits(&self, parameters: &[f64], period_ns: i64) -> Result<Limits, String> {
        let declared = &self.profiles.declared;
        let mut limits = Limits {
            command_ranges: declared.command_fields.iter().map(|field| field.range.clone()).collect(),
            plausible_ranges: declared.plausible_ranges.clone(),
            age_limits_ms: declared.age_limits_ms.clone(),
        };
        let Limits { command_ranges, plausible_ranges, age_limits_ms } = &mut limits;
        let loop_limits = LoopLimits { command_ranges, plausible_ranges, age_limits_ms };
        self.controller.apply_parameters(parameters, period_ns, loop_limits)?;
        Ok(limits)
    }

    pub(crate) fn build_profile(
        &self,
        parameter_set: ParameterSet,
        limits: Limits,
    ) -> Result<Arc<LoopProfile>, ParameterError> {
        let Limits { command_ranges, plausible_ranges, age_limits_ms } = limits;
        let (declared, mut description) = (&self.profiles.declared, self.description.clone());
        description.command_fields.iter_mut().zip(command_ranges).for_each(|(field, range)| field.range = range);
        (description.check_limits(self.state_size, &plausible_ranges))
            .map_err(|error| ParameterError(format!("with these parameters, the {}", error.reason)))?;
        let limits = (&description.command_fields, &plausible_ranges, &age_limits_ms);
        if parameter_set == declared.parameter_set
            && limits == (&declared.command_fields, &declared.plausible_ranges, &declared.age_limits_ms)
        {
            return Ok(declared.clone());
        }
        let merge_plan = MergePlan::new(&description, &plausible_ranges);
        let command_fields = description.command_fields;
        let program_hash =
            ProgramArtifact::from_file(parameter_set.list_changed_values(&self.parameters)).compute_hash();
        Ok(LoopProfile { parameter_set, command_fields, plausible_ranges, age_limits_ms, program_hash, merge_plan }
            .into())
    }
}
