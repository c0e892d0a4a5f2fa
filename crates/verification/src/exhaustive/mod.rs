//! A bounded exhaustive search of one slot: 3 production [`Agreement`](quorumloop_protocol::Agreement)s, one Byzantine
//! replica and a network that may lose any message. It checks agreement and validity, also of what early votes let an
//! actuator apply and of what a new epoch can carry forward.
//!
//! Four reductions keep it small. `crates/verification/README.md` gives the argument for each.
//!
//! - Messages are delivered round by round, plus the prepares of older ballots once more at the end of each ballot.
//! - States with the same votes are merged, whatever the order of the replicas.
//! - The Byzantine replica sends one status per ballot, to any subset.
//! - A decision does not change the state: in every state, every decision that the commits allow is tried.

mod epochs;
mod learner;
mod participant;
mod rounds;

use crate::Violation;
use crate::proposal::{ABSENT, Proposal};
use crate::seeds::run_seeds;
use crate::violation::check_property;
use epochs::check_new_epochs;
use learner::can_apply;
use participant::{PREVIOUS_PERIOD, Participant, TIMING};
use quorumloop_wire::{Ballot, Time};
use rounds::{FIRST_BALLOT, Rounds, State, StateSet, combine_choices, create_proposal, insert_state};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

#[derive(Clone, Copy, Debug)]
pub struct Bound {
    /// Recovery ballots after ballot 0.
    pub ballot_count: u8,
    /// Local values that each correct replica may start with, from 1 to 4: two frames of one period, a frame of the
    /// next period, and no frame.
    pub input_count: u8,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub state_count: usize,
    /// States in which some replica can decide.
    pub deciding_count: usize,
    /// States in which the actuator can apply on early votes.
    pub applying_count: usize,
    /// States in which correct replicas have committed different values.
    pub conflicting_count: usize,
    /// States in which a replica can start a new epoch without its own commit.
    pub superseding_count: usize,
}

struct Search {
    rounds: Rounds,
    thread_count: usize,
    states: StateSet,
    coverage: Coverage,
}

pub fn explore_slot(bound: Bound, thread_count: usize) -> Result<Coverage, Violation> {
    let inputs = [(1, 1), (1, 2), (2, 1), (1, ABSENT)].into_iter().take(bound.input_count.into());
    let inputs = Vec::from_iter(inputs.map(|(distance, variant)| create_proposal(PREVIOUS_PERIOD + distance, variant)));
    let starts =
        [0, 1, 2].map(|index| Vec::from_iter(inputs.iter().map(|&input| Participant::new(index, input).into())));
    let (rounds, coverage) = (Rounds::new(&inputs), Coverage::default());
    let mut search = Search { rounds, thread_count, states: StateSet::new(), coverage };
    combine_choices(starts.each_ref().map(Vec::as_slice)).for_each(|state| insert_state(&mut search.states, state));

    search.run_commit_round(0, TIMING.get_hop_time(FIRST_BALLOT - 1, 2))?;
    for ballot in FIRST_BALLOT..FIRST_BALLOT + Ballot::from(bound.ballot_count) {
        search.expand_states(|rounds, state, successors| rounds.run_status_rounds(state, ballot, successors));
        for prepare_ballot in std::iter::once(0).chain(FIRST_BALLOT..=ballot) {
            search.run_commit_round(prepare_ballot, TIMING.get_hop_time(ballot, 6))?;
        }
    }
    Ok(search.coverage)
}

impl Search {
    /// Replaces the states by their successors.
    fn expand_states(&mut self, expand: impl Fn(&Rounds, &State, &mut StateSet) + Sync) {
        let states = std::mem::take(&mut self.states);
        let expand_share = |share_index| {
            let mut successors = StateSet::new();
            let share = states.values().skip(share_index).step_by(self.thread_count);
            share.for_each(|state| expand(&self.rounds, state, &mut successors));
            successors
        };
        self.states = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..self.thread_count).map(|index| scope.spawn(move || expand_share(index))));
            threads.into_iter().flat_map(|thread| thread.join().expect("the rules do not panic")).collect()
        });
    }

    fn run_commit_round(&mut self, prepare_ballot: Ballot, now: Time) -> Result<(), Violation> {
        let checked = BTreeSet::from_iter(self.states.keys().cloned());
        self.expand_states(|rounds, state, successors| rounds.run_commit_round(state, prepare_ballot, now, successors));
        let states =
            Vec::from_iter(self.states.iter().filter(|(votes, _)| prepare_ballot == 0 || !checked.contains(*votes)));
        let check_state = |index| {
            let state = states[index as usize].1;
            let decisions = self.rounds.find_decisions(state, now);
            let is_superseding = check_new_epochs(state, &decisions, &self.rounds.values, TIMING.get_period(now));
            (decisions, is_superseding)
        };
        let mut results = BTreeMap::new();
        run_seeds(0..states.len() as u64, self.thread_count, check_state, |index, result| {
            results.insert(index, result);
            ControlFlow::Continue(())
        });
        for ((votes, _), (decisions, is_superseding)) in states.into_iter().zip(results.into_values()) {
            check_property!(decisions.len() <= 1, "agreement", "decisions={decisions:?}, votes={votes:?}");
            // Early votes stay in the state, so every later decision is compared with what they allow.
            let applied = BTreeSet::from_iter(self.rounds.values.iter().copied().filter(|&x| can_apply(votes, x)));
            let is_decidable = applied.is_subset(&decisions);
            check_property!(is_decidable, "agreed setpoints", "applied={applied:?}, {decisions:?}, votes={votes:?}");
            let is_valid =
                |value: &Proposal| value.variants[0] == ABSENT || votes.iter().any(|x| x.observation == *value);
            check_property!(
                decisions.iter().all(is_valid),
                "no forged frame",
                "decisions={decisions:?}, votes={votes:?}"
            );

            let committed = BTreeSet::from_iter(votes.iter().flat_map(|votes| &votes.commits).map(|commit| commit.1));
            self.coverage.state_count += 1;
            self.coverage.superseding_count += usize::from(is_superseding?);
            self.coverage.deciding_count += decisions.len();
            self.coverage.applying_count += applied.len();
            self.coverage.conflicting_count += usize::from(committed.len() > 1);
        }
        Ok(())
    }
}
