//! Rule N on the votes of a state: what each replica can be brought to carry into a new epoch.

use super::participant::{BYZANTINE, Envelope, Participant, SLOT, TIMING, Votes};
use super::rounds::{FIRST_BALLOT, State};
use crate::Violation;
use crate::proposal::{ABSENT, Proposal};
use crate::violation::check_property;
use quorumloop_protocol::CarryContext;
use quorumloop_wire::{Ballot, Body, History, ReplicaSet};
use std::collections::BTreeSet;

/// `None` stands for an epoch that carries no value.
type Choices = BTreeSet<Option<Proposal>>;

/// Every commit over `values` up to `ballot`, with a table that supports nothing or everything. `None` claims a restart.
fn list_false_histories(values: &[Proposal], ballot: Ballot) -> Vec<Option<History>> {
    let ballots = std::iter::once(0).chain(FIRST_BALLOT..=ballot + 1);
    let commits = ballots.flat_map(|ballot| values.iter().map(move |value| Some((ballot, value.to_value()))));
    let histories = commits.chain([None]).flat_map(|commit| {
        [&[], values].map(|supported| {
            let mut history = History { commit, ..History::default() };
            supported.iter().for_each(|value| history.prepared.record_prepare(ballot + 1, &value.to_value()));
            Some(history)
        })
    });
    histories.chain([None]).collect()
}

/// Tries every lie, with every subset of the correct peers' reports. `restarted` have really restarted.
fn find_choices(
    state: &State,
    signer: &Participant,
    restarted: ReplicaSet,
    values: &[Proposal],
    ballot: Ballot,
) -> Choices {
    let true_histories = state.each_ref().map(|participant| participant.lock_agreement().get_history(SLOT));
    let (lies, local_value) = (list_false_histories(values, ballot), signer.votes.observation.to_value());
    let mut choices = Choices::new();
    for false_decision in values.iter().map(Some).chain([None]) {
        let decision =
            false_decision.map(|value| Envelope::new(BYZANTINE, ReplicaSet::ALL, Body::Decided(value.to_value())));
        let signer = signer.receive_messages(TIMING.get_tick(ballot + 1), &decision);
        let subsets = (0..1 << BYZANTINE).map(ReplicaSet::from_bits).filter(|heard| heard.contains(signer.index));
        for (heard, lie) in subsets.flat_map(|heard| lies.iter().map(move |lie| (heard, lie))) {
            let heard = heard.remove_replicas(restarted);
            let find_history =
                |i| if i == BYZANTINE { lie.clone() } else { heard.contains(i).then(|| true_histories[i].clone()) };
            let choice = signer.lock_agreement().choose_carried_value(
                SLOT,
                &CarryContext {
                    histories: std::array::from_fn(find_history),
                    restarted: if lie.is_none() { restarted.add_replica(BYZANTINE) } else { restarted },
                    claimants: ReplicaSet::ALL.remove_replica(signer.index),
                    get_local_value: &|_| local_value,
                },
            );
            choices.insert(choice.as_ref().map(Proposal::from_value));
        }
    }
    choices
}

/// Without a restart, no 2 correct replicas sign an epoch that lacks a possible decision. With one, none carries a forged
/// frame. Returns true if some replica can give up its own commit.
pub fn check_new_epochs(
    state: &State,
    decisions: &BTreeSet<Proposal>,
    values: &[Proposal],
    ballot: Ballot,
) -> Result<bool, Violation> {
    let votes = state.each_ref().map(|participant| &participant.votes);
    let choices = state.each_ref().map(|signer| find_choices(state, signer, ReplicaSet::EMPTY, values, ballot));
    for (&decision, index) in decisions.iter().flat_map(|decision| (0..BYZANTINE).map(move |index| (decision, index))) {
        let mut shared = choices[index].intersection(&choices[(index + 1) % BYZANTINE]);
        let other = shared.find(|&&choice| choice != Some(decision));
        check_property!(
            other.is_none(),
            "no decided slot lost",
            "decision={decision:?}, carried={other:?}, votes={votes:?}"
        );
    }
    for (signer, restarted) in state.iter().flat_map(|signer| (0..BYZANTINE).map(move |restarted| (signer, restarted)))
    {
        let choices = find_choices(state, signer, ReplicaSet::from_replica(restarted), values, ballot);
        let is_sent =
            |value: &Proposal| value.variants[0] == ABSENT || votes.iter().any(|votes| votes.observation == *value);
        check_property!(
            choices.iter().flatten().all(is_sent),
            "no forged frame",
            "carried={choices:?}, votes={votes:?}"
        );
    }
    let has_other_choice = |(votes, choices): (&&Votes, &Choices)| {
        votes.commits.last().is_some_and(|&(_, own)| choices.iter().any(|&choice| choice != Some(own)))
    };
    Ok(votes.iter().zip(&choices).any(has_other_choice))
}
