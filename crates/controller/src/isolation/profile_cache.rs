//! The profiles that a step process has derived from the parameters in its slots.

use std::collections::BTreeMap;
use std::sync::Arc;

use zerocopy::IntoBytes;

use crate::control_law::ControlLaw;
use crate::{LoopProfile, ParameterSet, StepContext};

/// It keeps one profile per loop, so its size does not grow with the number of changes.
#[derive(Default)]
pub struct ProfileCache {
    by_loop: BTreeMap<u32, Arc<LoopProfile>>,
    /// The loops of a batch usually get the same new parameters.
    newest: Option<Arc<LoopProfile>>,
}

impl ProfileCache {
    /// `bytes` are the `f64` values of a profile that the caller has created for the same controller, or empty.
    #[inline]
    pub fn find_profile(&mut self, law: &ControlLaw, context: &StepContext, bytes: &[u8]) -> Option<Arc<LoopProfile>> {
        if bytes.is_empty() {
            return None;
        }
        let has_values = |profile: &&Arc<LoopProfile>| profile.parameter_set.get_values().as_bytes() == bytes;
        if let Some(profile) = self.by_loop.get(&context.loop_id).filter(has_values) {
            return Some(profile.clone());
        }
        let profile = self.newest.as_ref().filter(has_values).cloned().unwrap_or_else(|| {
            let values = bytes.as_chunks().0.iter().map(|&value| f64::from_ne_bytes(value)).collect();
            let parameter_set = ParameterSet::from_values(&law.parameters, values);
            // The controller has accepted these values before, so a refusal shows that this process is damaged.
            law.create_profile(parameter_set, context.period_ns).unwrap_or_else(|_| std::process::abort())
        });
        self.by_loop.insert(context.loop_id, profile.clone());
        Some(self.newest.insert(profile).clone())
    }
}
