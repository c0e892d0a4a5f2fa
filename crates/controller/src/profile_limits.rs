//! Has a controller validate a set of parameters, and derive a loop's limits from it.

use std::sync::Arc;

use crate::channel_merge::MergePlan;
use crate::control_law::ControlLaw;
use crate::panics::{catch_panic, silence_panics};
use crate::{LoopLimits, LoopProfile, ParameterError, ParameterSet, ProgramArtifact};

impl ControlLaw {
    pub(crate) fn create_profile(
        &self,
        parameter_set: ParameterSet,
        period_ns: i64,
    ) -> Result<Arc<LoopProfile>, ParameterError> {
        let declared = &self.profiles.declared;
        let (mut description, mut plausible_ranges, mut age_limits_ms) =
            (self.description.clone(), declared.plausible_ranges.clone(), declared.age_limits_ms.clone());
        let mut command_ranges = Vec::from_iter(declared.command_fields.iter().map(|field| field.range.clone()));
        let limits = LoopLimits {
            command_ranges: &mut command_ranges,
            plausible_ranges: &mut plausible_ranges,
            age_limits_ms: &mut age_limits_ms,
        };
        silence_panics(|| catch_panic(|| self.controller.apply_parameters(&parameter_set.values, period_ns, limits)))
            .unwrap_or_else(|error| Err(error.to_string()))
            .map_err(ParameterError)?;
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
