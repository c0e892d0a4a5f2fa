//! Connects the suspended steps of a shard to their candidates.

use super::steps::StepBatch;
use super::suspension_token::SuspensionToken;
use quorumloop_protocol::{LoopSet, Priority, Replica};
use quorumloop_wire::Time;
use std::sync::{Arc, Weak};

/// The loops with a suspended step that is not discarded, and those with two decided ones.
pub type SuspendedLoops = [LoopSet; 2];

/// The loop and the candidate id of each suspended step of a shard, with its token.
#[derive(Default)]
pub struct Suspensions(Vec<(usize, u64, Weak<SuspensionToken>)>);

impl Suspensions {
    fn get_tokens(&self) -> impl Iterator<Item = (usize, u64, Arc<SuspensionToken>)> {
        self.0.iter().filter_map(|(index, candidate_id, token)| Some((*index, *candidate_id, token.upgrade()?)))
    }

    /// Adds the newly suspended of `steps`. `now` is monotonic. They are overdue in any later visit that precedes their offer.
    #[cold]
    pub fn update_suspensions(&mut self, steps: &mut StepBatch, now: Time) -> SuspendedLoops {
        self.0.retain(|(.., token)| token.upgrade().is_some_and(|token| token.find_priority().is_some()));
        for step in steps.get_steps().iter_mut().filter(|step| step.is_suspended() && !step.has_token()) {
            // Another worker may have repeated the step. Only one copy stays suspended, unless its worker has stalled.
            let is_copy = self.get_tokens().any(|(_, id, token)| id == step.job.candidate_id && !token.is_overdue(now));
            match is_copy {
                true => step.drop_suspension(),
                false => self.0.push((step.loop_index, step.job.candidate_id, step.create_suspension_token(now + 1))),
            }
        }
        self.0.sort_unstable_by_key(|&(_, candidate_id, _)| candidate_id);
        let [mut suspended_loops, mut decided_loops, mut held_loops] = [LoopSet::EMPTY; 3];
        let mut previous_id = None;
        for (index, candidate_id, token) in self.get_tokens() {
            suspended_loops.add_member(index);
            if !token.is_overdue(now)
                && token.find_priority() >= Some(Priority::Carried)
                && previous_id.replace(candidate_id) != Some(candidate_id)
            {
                held_loops.set_member(index, decided_loops.contains(index));
                decided_loops.add_member(index);
            }
        }
        [suspended_loops, held_loops]
    }

    /// Lists the candidate ids of the suspended steps that no stalled worker holds. `now` is monotonic.
    pub fn list_resumable_ids(&self, now: Time) -> impl Iterator<Item = u64> {
        self.get_tokens().filter(move |(.., token)| !token.is_overdue(now)).map(|(_, candidate_id, _)| candidate_id)
    }

    /// Tells the workers which steps `replica` has decided or discarded.
    #[cold]
    pub fn publish_priorities(&self, replica: &Replica) {
        self.get_tokens().for_each(|(index, id, token)| token.update_priority(replica.find_step_priority(index, id)));
    }
}
