//! The properties that hold in every schedule, checked on what replicas send, execute and sign.

use super::durability::DurabilityChecker;
use super::epochs::EpochChecker;
use super::outbox::Executed;
use super::packet::Packet;
use super::scenario::{NodeFault, Scenario};
use super::schedule::{ACTUATOR, Schedule};
use super::sensors::PeriodFrames;
use super::step::{compute_setpoints, get_first_checkpoint};
use crate::Violation;
use crate::proposal::{ABSENT, Proposal};
use crate::violation::check_property;
use quorumloop_protocol::TIMELINE_MOVE_MAX;
use quorumloop_wire::{
    Certificate, Checkpoint, CheckpointId, Epoch, Period, REPLICA_COUNT, ReplicaSet, SlotId, Time, Value, decode_floats,
};
use std::collections::{BTreeMap, BTreeSet, HashSet};

pub struct SafetyChecker<'a> {
    schedule: &'a Schedule<'a>,
    pub durability: DurabilityChecker,
    pub epochs: EpochChecker<'a>,
    /// The replicas that are or have been Byzantine.
    pub liars: ReplicaSet,
    /// The replicas whose steps have been corrupted.
    pub corrupted: ReplicaSet,
    /// The period in which a correct process replaced the first Byzantine replica.
    pub repaired_in: Period,
    pub frames: BTreeMap<Period, PeriodFrames>,
    decisions: BTreeMap<CheckpointId, Proposal>,
    pub results: BTreeMap<Period, Executed>,
    /// By epoch: the highest period that it has executed.
    epoch_ends: BTreeMap<Epoch, Period>,
    /// The observations that each replica has sent since it last forgot its votes, and the slots of those before that.
    observations: [BTreeMap<SlotId, Value>; REPLICA_COUNT],
    forgotten_slots: [BTreeSet<SlotId>; REPLICA_COUNT],
    /// The replicas that a wrong clock has let observe a second time in one slot.
    double_voters: ReplicaSet,
    signatures: HashSet<(usize, Checkpoint)>,
    votes: BTreeMap<Period, Vec<Packet>>,
    applied_period: Period,
    /// By epoch: the timeline minus true time at its first output.
    epoch_shifts: BTreeMap<Epoch, Time>,
    /// By period: the epoch and setpoints that were applied on early votes and that no replica has executed yet.
    undecided_applications: BTreeMap<Period, (Epoch, Vec<u8>)>,
}

impl<'a> SafetyChecker<'a> {
    pub fn new(schedule: &'a Schedule) -> Self {
        let checkpoint = get_first_checkpoint(schedule);
        Self {
            schedule,
            durability: DurabilityChecker::default(),
            epochs: EpochChecker::new(schedule, checkpoint.id),
            liars: schedule.find_byzantine_replica().into_iter().collect(),
            corrupted: ReplicaSet::EMPTY,
            repaired_in: Period::MAX,
            frames: BTreeMap::new(),
            decisions: BTreeMap::new(),
            results: BTreeMap::new(),
            epoch_ends: [(checkpoint.id.epoch, checkpoint.period)].into(),
            observations: Default::default(),
            forgotten_slots: Default::default(),
            signatures: (0..REPLICA_COUNT).map(|signer| (signer, checkpoint)).collect(),
            double_voters: ReplicaSet::EMPTY,
            votes: BTreeMap::new(),
            applied_period: 0,
            epoch_shifts: BTreeMap::new(),
            undecided_applications: BTreeMap::new(),
        }
    }

    fn get_scenario(&self) -> &Scenario {
        self.schedule.scenario
    }

    pub fn check_signature(&mut self, signer: usize, checkpoint: Checkpoint) -> Result<(), Violation> {
        self.signatures.insert((signer, checkpoint));
        // A state that no replica has computed is a violation when it is installed.
        if checkpoint.is_reset()
            && let Some(state) = self.epochs.find_state(checkpoint.state_digest)
        {
            self.durability.check_reset(signer, checkpoint, state, self.liars)?;
        }
        Ok(())
    }

    /// A Byzantine replica can sign anything, but only in its own name.
    pub fn verify_certificate(&self, bytes: &[u8]) -> bool {
        Certificate::parse(bytes).is_ok_and(|certificate| {
            certificate.get_signers().iter().all(|signer| {
                self.liars.contains(signer) || self.signatures.contains(&(signer, certificate.checkpoint))
            })
        })
    }

    pub fn record_vote(&mut self, vote: &Packet) {
        self.votes.entry(vote.decode_vote().period).or_default().push(vote.clone());
    }

    pub fn record_restart(&mut self, replica: usize) {
        self.epochs.record_restart(replica);
        self.forgotten_slots[replica].extend(std::mem::take(&mut self.observations[replica]).into_keys());
    }

    /// Every retransmission must name the same value.
    ///
    /// A replica whose clock is wrong while it rejoins may vote twice: that is unsafe combination 1.
    pub fn check_observation(
        &mut self,
        replica: usize,
        slot: SlotId,
        value: Value,
        is_clock_correct: bool,
    ) -> Result<(), Violation> {
        if let Some(first) = self.observations[replica].insert(slot, value) {
            check_property!(first == value, "one observation", "replica={replica}, {value:?}, expected={first:?}");
            return Ok(());
        }
        let is_exempt = !is_clock_correct || self.get_scenario().node_fault == NodeFault::ClockSkew;
        let is_forgotten = self.forgotten_slots[replica].contains(&slot);
        check_property!(is_exempt || !is_forgotten, "no vote before catch-up", "replica={replica}, slot={slot:?}");
        if is_forgotten {
            self.double_voters = self.double_voters.add_replica(replica);
        }
        Ok(())
    }

    /// Applies to likely candidates too.
    pub fn check_frames(&self, proposal: Proposal) -> Result<(), Violation> {
        let is_sent = |(source, &variant): (usize, &u8)| {
            let frames = self.frames.get(&proposal.period).into_iter().flat_map(|frames| frames[source]);
            let is_correct = |replica| {
                Some(replica) != self.schedule.find_byzantine_replica() || proposal.period >= self.repaired_in - 1
            };
            variant == ABSENT || frames.enumerate().any(|(i, frame)| frame.variant == variant && is_correct(i))
        };
        check_property!(proposal.variants.iter().enumerate().all(is_sent), "no forged frame", "value={proposal:?}");
        Ok(())
    }

    /// A loop's offset to UTC lasts for an epoch, so all outputs of one must be on one timeline. `shift` is that of the sender.
    pub fn check_output_shift(&mut self, executed: Executed, shift: Time) -> Result<(), Violation> {
        let first_shift = *self.epoch_shifts.entry(executed.position.epoch).or_insert(shift);
        let is_near = (shift - first_shift).abs() <= TIMELINE_MOVE_MAX;
        check_property!(is_near, "one timeline per epoch", "{executed:?}, shift={shift}, expected near {first_shift}");
        Ok(())
    }

    pub fn check_execution(&mut self, now: Time, replica: usize, executed: Executed) -> Result<(), Violation> {
        let Executed { position, proposal, .. } = executed;
        let decision = *self.decisions.entry(position).or_insert(proposal);
        check_property!(decision == proposal, "agreement", "replica={replica}, {executed:?}, expected={decision:?}");
        self.check_frames(proposal)?;
        self.epochs.check_execution(replica, executed)?;
        let faulty = self.liars.add_replicas(self.corrupted).add_replicas(self.double_voters);
        let is_justified = executed.accused.remove_replicas(faulty).is_empty();
        check_property!(is_justified, "no correct replica accused", "replica={replica}, {executed:?}");

        let previous = self.decisions.get(&CheckpointId { slot: position.slot - 1, ..position });
        let period_min = previous.map_or(position.epoch, |previous| previous.period) + 1;
        let offset_max = self.schedule.clock_offsets.iter().max().expect("there are nodes");
        let periods = period_min..=self.schedule.settings.timing.get_period(now + offset_max);
        check_property!(periods.contains(&proposal.period), "period order", "{executed:?}, expected={periods:?}");

        let step_count_max = self.schedule.settings.candidate_limit + 1;
        check_property!(executed.step_count <= step_count_max, "candidate limit", "replica={replica}, {executed:?}");
        if !executed.is_corrupt {
            let result = *self.results.entry(proposal.period).or_insert(executed);
            let is_same = (result.position, result.state_hash) == (position, executed.state_hash);
            check_property!(is_same, "one result per period", "replica={replica}, {executed:?}, expected={result:?}");
            self.check_undecided_applications(position.epoch, proposal.period)?;
        }
        Ok(())
    }

    /// Once `epoch` has executed `period`, it must have decided all that was applied up to it. Only a new epoch can
    /// leave an applied value undecided, and [`Self::check_head`] shows that it does not decide that period either.
    fn check_undecided_applications(&mut self, epoch: Epoch, period: Period) -> Result<(), Violation> {
        let due = self.undecided_applications.extract_if(..=period, |_, applied| applied.0 == epoch);
        Vec::from_iter(due)
            .into_iter()
            .try_for_each(|(period, (_, setpoints))| self.check_setpoints(period, &setpoints))
    }

    fn check_setpoints(&self, period: Period, setpoints: &[u8]) -> Result<(), Violation> {
        let expected = self
            .results
            .get(&period)
            .filter(|result| !result.has_failed)
            .map(|result| compute_setpoints(result.state_hash));
        let is_agreed = expected.is_some_and(|expected| decode_floats(setpoints).eq(expected));
        check_property!(is_agreed, "agreed setpoints", "period={period}, expected={expected:?}");
        Ok(())
    }

    /// Checks that a new epoch has a cause, and that no epoch decides a period after the start of the next.
    pub fn check_head(&mut self, replica: usize, head: CheckpointId, period: Period) -> Result<(), Violation> {
        if head.epoch == 0 || self.epoch_ends.get(&head.epoch) >= Some(&period) {
            return Ok(());
        }
        self.epoch_ends.insert(head.epoch, period);
        let ends = &self.epoch_ends;
        let is_allowed = ends.len() == 1 || self.get_scenario().allows_new_epoch();
        check_property!(is_allowed, "no needless epoch", "replica={replica}, head={head:?}");
        let is_ordered = ends.values().zip(ends.keys().skip(1)).all(|(end, next_epoch)| end <= next_epoch);
        check_property!(is_ordered, "disjoint epochs", "last period by epoch={ends:?}");
        Ok(())
    }

    /// `now` is the actuator's time without the error of a clock step.
    pub fn check_application(
        &mut self,
        now: Time,
        epoch: Epoch,
        period: Period,
        setpoints: &[u8],
        voters: ReplicaSet,
    ) -> Result<(), Violation> {
        let previous_period = std::mem::replace(&mut self.applied_period, period);
        check_property!(period > previous_period, "increasing periods", "period={period} follows {previous_period}");
        let lateness = now - self.schedule.settings.timing.get_tick(period + 1);
        check_property!(lateness < 0, "no late setpoint", "period={period}, lateness_ns={lateness}");

        let votes = self.votes.get(&period).into_iter().flatten().filter(|vote| vote.bytes.ends_with(setpoints));
        let signers: ReplicaSet = votes.clone().map(|vote| vote.sender).collect();
        let is_signed = voters.len() >= 2 && voters.iter().all(|voter| signers.contains(voter));
        check_property!(is_signed, "2 signatures", "period={period}, voters={voters:?}, signers={signers:?}");
        let has_early_vote = votes.clone().any(|vote| vote.decode_vote().early_slot.is_some());
        if !has_early_vote || self.results.range(period..).any(|(_, result)| result.position.epoch == epoch) {
            return self.check_setpoints(period, setpoints);
        }
        self.undecided_applications.insert(period, (epoch, setpoints.into()));
        self.check_head(ACTUATOR, CheckpointId { epoch, slot: 0 }, period)
    }
}
