//! What a controller must do for the loops of a deployment or a scenario before any of them starts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::isolation::{Function, INITIALIZATION_TIMEOUT, Isolation};
use crate::panics::{catch_panic, silence_panics};
use crate::warm_up::EPISODE_COUNT;
use crate::{DescriptionError, LoopProfile, Program, Step, StepContext, StepError};

impl Program {
    /// Refuses a controller that has no initial state for one of `loop_ids`, or whose steps in one of them depend on the
    /// parameters of another. Like [`start_zygote`](Self::start_zygote), this may fork.
    pub fn check_loops(&self, loop_ids: impl Iterator<Item = u32>) -> Result<(), DescriptionError> {
        let loop_ids = Vec::from_iter(loop_ids);
        match self.find_shared_parameters(&loop_ids).or_else(|| self.find_missing_initial_state(&loop_ids)) {
            Some(reason) => Err(DescriptionError { controller_name: self.law.description.name.clone(), reason }),
            None => Ok(()),
        }
    }

    fn find_missing_initial_state(&self, loop_ids: &[u32]) -> Option<String> {
        let mut state = vec![0; self.get_state_size()];
        loop_ids.iter().find_map(|&loop_id| {
            let error = silence_panics(|| catch_panic(|| self.write_initial_state(loop_id, &mut state))).err()?;
            Some(format!("the loop with id {loop_id} has no initial state: {error}"))
        })
    }

    /// A step process serves all loops, so a value that native code derives from a parameter on first use would reach the others.
    /// The loops with the lowest and the highest value of each parameter stand for the rest.
    fn find_shared_parameters(&self, loop_ids: &[u32]) -> Option<String> {
        let get_values = |loop_id| self.get_profile(loop_id).parameter_set.get_values();
        let first_values = self.law.profiles.warm_up.parameter_set.get_values();
        let mut compared_loop_ids = BTreeSet::new();
        for (index, &first_value) in first_values.iter().enumerate().filter(|_| self.module.is_none()) {
            let compare = |&left: &&u32, &right: &&u32| get_values(*left)[index].total_cmp(&get_values(*right)[index]);
            let extremes = [loop_ids.iter().min_by(compare), loop_ids.iter().rev().max_by(compare)];
            compared_loop_ids
                .extend(extremes.into_iter().flatten().filter(|&&id| get_values(id)[index] != first_value));
        }
        let first_loop_id = *loop_ids.iter().find(|&&loop_id| get_values(loop_id) == first_values)?;
        let get_profile = |loop_id| self.law.profiles.get_profile(loop_id);
        let cold_isolation = &self.without_warm_up().isolation;
        let loop_id = compared_loop_ids
            .into_iter()
            .find(|&loop_id| keeps_parameters(cold_isolation, get_profile(first_loop_id), get_profile(loop_id)))?;
        let parameters = self.law.parameters.iter().zip(get_values(loop_id).iter().zip(first_values));
        let names = parameters.filter(|(_, (value, first))| value != first).map(|(parameter, _)| &*parameter.name);
        Some(format!(
            "its step keeps a value in a static variable, such as a table that it fills on first use, so the loop with id \
             {loop_id} would run with the parameters of the loop with id {first_loop_id}, which differ in {}; keep that value in \
             the state, give all loops the same parameters, or build a module",
            Vec::from_iter(names).join(", ")
        ))
    }
}

/// True if steps with `profile` have other results in a process that has executed steps with `earlier_profile`. The processes of
/// `isolation` may not have executed a step.
pub(super) fn keeps_parameters(
    isolation: &Isolation,
    earlier_profile: &Arc<LoopProfile>,
    profile: &Arc<LoopProfile>,
) -> bool {
    let [used, new] = [(); 2].map(|()| isolation.create_cold_isolation());
    // A synthetic input may crash or hang the step. That must not hide a table which the other episodes show.
    let earlier_hashes = hash_episodes(&used, earlier_profile, 0..EPISODE_COUNT);
    let expected_hashes = hash_episodes(&new, profile, earlier_hashes.keys().copied());
    if earlier_hashes.len() < EPISODE_COUNT as usize {
        // A failure has replaced the process, with its tables.
        hash_episodes(&used, earlier_profile, earlier_hashes.into_keys());
    }
    let hashes = hash_episodes(&used, profile, expected_hashes.keys().copied());
    hashes.iter().any(|(episode, hash)| expected_hashes[episode] != *hash)
}

/// Returns a hash of the results of each of `episodes` in which no step has crashed or timed out.
fn hash_episodes(
    isolation: &Isolation,
    profile: &Arc<LoopProfile>,
    episodes: impl Iterator<Item = u32>,
) -> BTreeMap<u32, u64> {
    let (mut hashes, mut timeout) = (BTreeMap::new(), INITIALIZATION_TIMEOUT);
    for episode in episodes {
        let context =
            StepContext { period: episode.into(), period_ns: isolation.factory.period_ns, ..Default::default() };
        let mut hash = [0; size_of::<u64>()];
        let mut steps =
            [Step { profile: Some(profile.clone()), ..Step::new(context, Default::default(), &mut hash, &mut []) }];
        isolation.finish_calls(Function::HashSyntheticSteps, timeout, &mut steps);
        match steps.map(|step| step.result) {
            [Ok(())] => _ = hashes.insert(episode, u64::from_ne_bytes(hash)),
            // The other episodes may hang too, and the caller waits for all.
            [Err(StepError::Timeout)] => timeout = INITIALIZATION_TIMEOUT / 10,
            [Err(_)] => {}
        }
    }
    hashes
}
