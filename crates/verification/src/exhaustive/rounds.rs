//! The successors of a state in each round: every delivery that the network and the Byzantine replica can choose.

use super::participant::{BYZANTINE, Envelope, PREVIOUS_PERIOD, Participant, TIMING, Votes};
use crate::proposal::{ABSENT, FORGED, Proposal};
use quorumloop_wire::{Ballot, Body, History, Period, ReplicaSet, Status, Time, get_relayed_origins};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

/// The first recovery ballot. It follows every observed period.
pub const FIRST_BALLOT: Ballot = PREVIOUS_PERIOD + 2;

/// The 3 correct replicas.
pub type State = [Arc<Participant>; 3];
/// States are equal if their replicas cast the same votes, in any order of the replicas.
pub type StateSet = BTreeMap<[Votes; 3], State>;

pub fn insert_state(states: &mut StateSet, participants: [&Arc<Participant>; 3]) {
    let mut key = participants.map(|participant| participant.votes.clone());
    key.sort();
    states.entry(key).or_insert_with(|| participants.map(Arc::clone));
}

/// Returns every way to choose one item from each list.
pub fn combine_choices<T>(lists: [&[T]; 3]) -> impl Iterator<Item = [&T; 3]> {
    let [first, second, third] = lists;
    first.iter().flat_map(move |a| second.iter().flat_map(move |b| third.iter().map(move |c| [a, b, c])))
}

pub fn create_proposal(period: Period, variant: u8) -> Proposal {
    Proposal { period, variants: [variant, ABSENT, ABSENT] }
}

fn forge_message(body: Body) -> Envelope {
    Envelope::new(BYZANTINE, ReplicaSet::ALL, body)
}

/// What one sender delivers to one recipient in a round.
type Delivery = Vec<Envelope>;

/// The choices of the 2 correct peers of `recipient`: nothing, or all that they sent to it.
fn list_deliveries(recipient: usize, sent: [&[Envelope]; 3]) -> [[Delivery; 2]; 2] {
    [1, 2].map(|distance| {
        let envelopes = sent[(recipient + distance) % 3].iter().filter(|x| x.recipients.contains(recipient));
        [Vec::new(), envelopes.cloned().collect()]
    })
}

/// Returns the replica after `batch`, and what it has sent.
fn advance_participant(participant: &Participant, now: Time, batch: &[&Delivery]) -> (Participant, Delivery) {
    let mut successor = participant.receive_messages(now, batch.iter().copied().flatten());
    let sent = successor.apply_rules();
    (successor, sent)
}

/// The ways in which `sender` can have committed `value`, in the shortest messages that it can send to `recipient`.
fn list_commits(sender: &Participant, recipient: &Participant, value: Proposal) -> Vec<Delivery> {
    let commits = sender.votes.commits.iter().filter(|commit| commit.1 == value).map(|&(ballot, _)| {
        let bodies = match ballot == 0 && value == sender.votes.observation {
            true => vec![Body::CommitObserved, Body::Prepare(0, value.to_value())],
            false if [sender, recipient].iter().all(|x| x.votes.observation == value) => {
                vec![Body::CommitShared(ballot)]
            }
            false => vec![Body::Commit(ballot, value.to_value())],
        };
        bodies.into_iter().map(|body| Envelope::new(sender.index, ReplicaSet::ALL, body)).collect()
    });
    commits.chain([Vec::new()]).collect()
}

pub struct Rounds {
    /// What the Byzantine replica can vote for: the inputs, their merges and a forged frame.
    pub values: Vec<Proposal>,
}

impl Rounds {
    pub fn new(inputs: &[Proposal]) -> Self {
        let derived = inputs.iter().map(|input| create_proposal(input.period, ABSENT));
        let values = derived.chain(inputs.iter().copied()).chain([create_proposal(PREVIOUS_PERIOD + 1, FORGED)]);
        Self { values: Vec::from_iter(BTreeSet::from_iter(values)) }
    }

    /// Rule C. The prepares are those of `prepare_ballot`, which may be older than the replicas' own ballot.
    pub fn run_commit_round(&self, state: &State, prepare_ballot: Ballot, now: Time, successors: &mut StateSet) {
        let create_prepare = |sender, value: Proposal| {
            let has_observed = |index: usize| state.get(index).is_some_and(|x| x.votes.observation == value);
            let sharers = ReplicaSet::from_predicate(|index| prepare_ballot > 0 && has_observed(index));
            vec![
                Envelope::new(sender, sharers, Body::PrepareShared(prepare_ballot)),
                Envelope::new(
                    sender,
                    ReplicaSet::ALL.remove_replicas(sharers),
                    Body::Prepare(prepare_ballot, value.to_value()),
                ),
            ]
        };
        let sent = state.each_ref().map(|participant| {
            let Participant { index, votes, .. } = &**participant;
            let prepares = votes.prepares.iter().copied().chain([(0, votes.observation)]);
            Vec::from_iter(
                prepares.filter(|x| x.0 == prepare_ballot).flat_map(|(_, value)| create_prepare(*index, value)),
            )
        });
        let lies = self.values.iter().map(|value| vec![forge_message(Body::Prepare(prepare_ballot, value.to_value()))]);
        let lies: Vec<Delivery> = std::iter::once(Vec::new()).chain(lies).collect();
        let outcomes = state.each_ref().map(|participant| {
            let [first, second] = list_deliveries(participant.index, sent.each_ref().map(Vec::as_slice));
            // The empty batch comes first, so a replica that casts no vote stores nothing.
            let mut outcomes = BTreeMap::new();
            for batch in combine_choices([&first, &second, &lies]) {
                let (successor, _) = advance_participant(participant, now, &batch);
                outcomes.entry(successor.votes.clone()).or_insert_with(|| Arc::new(successor));
            }
            Vec::from_iter(outcomes.into_values())
        });
        combine_choices(outcomes.each_ref().map(Vec::as_slice)).for_each(|state| insert_state(successors, state));
    }

    /// Every status over `values`: any observation, any commit, and a table that supports none, one or all values. Also both references.
    fn list_false_statuses(&self, ballot: Ballot) -> Vec<Delivery> {
        let values = Vec::from_iter(self.values.iter().map(|value| value.to_value()));
        let ballots = std::iter::once(0).chain(FIRST_BALLOT..=ballot);
        let commits = ballots.flat_map(|ballot| values.iter().map(move |&value| Some((ballot, value))));
        let short_statuses = [Status::UNKNOWN, Status::create_reference(false), Status::create_reference(true)];
        let mut statuses = Vec::from(short_statuses.map(|status| vec![forge_message(Body::Status(ballot, status))]));
        for commit in commits.chain([None]) {
            for &observation in &values {
                for supported in values.chunks(1).chain([&[][..], &values]) {
                    let (mut history, mut bytes) = (History { observation, commit, ..History::default() }, Vec::new());
                    supported.iter().for_each(|value| history.prepared.record_prepare(ballot, value));
                    history.encode(&mut bytes);
                    statuses.push(vec![forge_message(Body::Status(ballot, Status::from_bytes(&bytes)))]);
                }
            }
        }
        statuses
    }

    /// Rules S, R and V, up to the prepare.
    pub fn run_status_rounds(&self, state: &State, ballot: Ballot, successors: &mut StateSet) {
        let mut state = state.clone();
        let statuses = state.each_mut().map(|participant| {
            let contested = vec![forge_message(Body::Contested)];
            let (successor, mut sent) = advance_participant(participant, TIMING.get_hop_time(ballot, 3), &[&contested]);
            *participant = Arc::new(successor);
            sent.retain(|envelope| matches!(envelope.decode_body(), Body::Status(..)));
            sent
        });
        let statuses = statuses.each_ref().map(Vec::as_slice);
        let mut round = VectorRound::new(&state, ballot, statuses);
        for false_status in self.list_false_statuses(ballot) {
            let lies = [Vec::new(), false_status];
            let relayers = state.each_ref().map(|participant| {
                let [first, second] = list_deliveries(participant.index, statuses);
                let outcomes = combine_choices([&first, &second, &lies]).map(|batch| {
                    // Only a replica that has all statuses before the timeout can be stable.
                    let hop_count = if batch.iter().any(|delivery| delivery.is_empty()) { 4 } else { 3 };
                    let (relayer, mut sent) =
                        advance_participant(participant, TIMING.get_hop_time(ballot, hop_count), &batch);
                    if !sent.iter().any(|envelope| matches!(envelope.decode_body(), Body::Stable(_))) {
                        return (relayer, sent);
                    }
                    let (relayer, relays) = advance_participant(&relayer, TIMING.get_hop_time(ballot, 4), &[]);
                    sent.extend(relays);
                    (relayer, sent)
                });
                // Not relaying has the same effect as a relay that is lost, followed by no prepare.
                Vec::from_iter(outcomes.filter(|(_, relays)| !relays.is_empty()))
            });
            combine_choices(relayers.each_ref().map(Vec::as_slice)).for_each(|relayers| round.add_relays(relayers));
        }
        round.insert_successors(successors);
    }

    /// Returns every value that some replica would decide on the commits of `state` and on any lie.
    pub fn find_decisions(&self, state: &State, now: Time) -> BTreeSet<Proposal> {
        let commits = state.iter().flat_map(|participant| &participant.votes.commits);
        let ballots = BTreeSet::from_iter(commits.map(|commit| commit.0).chain([0]));
        let mut decisions = BTreeSet::new();
        for &value in &self.values {
            let readings = forge_message(Body::Readings(value.to_input()));
            let create_commit = |&ballot| vec![forge_message(Body::Commit(ballot, value.to_value())), readings.clone()];
            let logged = vec![forge_message(Body::Logged(value.to_input()))];
            let lies = Vec::from_iter(ballots.iter().map(create_commit).chain([logged]));
            for participant in state {
                let commits = state.each_ref().map(|sender| list_commits(sender, participant, value));
                let [first, second] = [1, 2].map(|distance| &commits[(participant.index + distance) % 3][..]);
                decisions.extend(
                    combine_choices([first, second, &lies]).filter_map(|batch| {
                        participant.receive_messages(now, batch.into_iter().flatten()).decide_value()
                    }),
                );
            }
        }
        decisions
    }
}

/// Collects what the replicas can prepare after one exchange of statuses.
struct VectorRound {
    now: Time,
    /// By recipient. Only a true copy of a correct replica's status can match another copy.
    false_relays: [Vec<Delivery>; 3],
    /// By replica: its distinct outcomes. The first is to prepare nothing.
    outcomes: [Vec<Arc<Participant>>; 3],
    /// From the fingerprint of a replica's own and received relays to an index in `outcomes`.
    cache: HashMap<u64, usize>,
    /// Bit masks of the outcomes that the replicas can reach independently of each other.
    combinations: BTreeSet<[u32; 3]>,
}

impl VectorRound {
    fn new(state: &State, ballot: Ballot, statuses: [&[Envelope]; 3]) -> Self {
        let false_relays = std::array::from_fn(|recipient| {
            let [first, second] = get_relayed_origins(BYZANTINE, recipient).map(|origin| {
                let envelope = statuses[origin].iter().find(|envelope| envelope.recipients.contains(recipient));
                let Some(Body::Status(_, status)) = envelope.map(Envelope::decode_body) else { unreachable!() };
                [None, Some(status)]
            });
            let pairs =
                first.into_iter().flat_map(|a| second.map(|b| vec![forge_message(Body::Relay(ballot, [a, b]))]));
            // Together with the loss of both true relays, this covers every way to choose on `STABLE`s alone.
            let stable = (0..=BYZANTINE).filter(|&sender| sender != recipient);
            let stable = stable.map(|sender| Envelope::new(sender, ReplicaSet::ALL, Body::Stable(ballot))).collect();
            [Vec::new(), stable].into_iter().chain(pairs).collect()
        });
        let (now, outcomes) = (TIMING.get_hop_time(ballot, 5), state.each_ref().map(|replica| vec![replica.clone()]));
        Self { now, false_relays, outcomes, cache: HashMap::new(), combinations: [[1; 3]].into() }
    }

    fn add_relays(&mut self, relayers: [&(Participant, Delivery); 3]) {
        let masks = relayers.map(|(participant, own_relays)| {
            let (index, mut mask) = (participant.index, 1);
            let [first, second] = list_deliveries(index, relayers.map(|(_, relays)| relays.as_slice()));
            for batch in combine_choices([&first, &second, &self.false_relays[index]]) {
                let envelopes = own_relays.iter().chain(batch.into_iter().flatten());
                let key = envelopes.fold(0, |key: u64, envelope| key.rotate_left(7) ^ envelope.fingerprint);
                mask |= 1
                    << *self.cache.entry(key).or_insert_with(|| {
                        let (successor, _) = advance_participant(participant, self.now, &batch);
                        let outcomes = &mut self.outcomes[index];
                        outcomes.iter().position(|known| known.votes == successor.votes).unwrap_or_else(|| {
                            outcomes.push(Arc::new(successor));
                            outcomes.len() - 1
                        })
                    });
            }
            mask
        });
        self.combinations.insert(masks);
    }

    fn insert_successors(&self, successors: &mut StateSet) {
        for masks in &self.combinations {
            let choices: [Vec<&Arc<Participant>>; 3] = std::array::from_fn(|index| {
                let outcomes = self.outcomes[index].iter().enumerate();
                outcomes.filter(|(bit, _)| masks[index] >> bit & 1 == 1).map(|(_, outcome)| outcome).collect()
            });
            for state in combine_choices(choices.each_ref().map(Vec::as_slice)) {
                insert_state(successors, state.map(|participant| *participant));
            }
        }
    }
}
