//! What a new epoch must keep of the certified states, however many replicas have restarted.

use crate::violation::{Violation, check_property};
use quorumloop_wire::{Checkpoint, CheckpointId, Epoch, REPLICA_COUNT, ReplicaSet};
use std::collections::{BTreeMap, HashMap, HashSet};

/// A state is given by its hash.
pub enum StateEvent {
    Computed {
        previous_state: u64,
        state: u64,
    },
    Saved {
        id: CheckpointId,
        state: u64,
    },
    /// A process has started with this certificate, so its disk has lost any later one.
    Loaded(CheckpointId),
}

#[derive(Default)]
pub struct DurabilityChecker {
    /// By state: the one before its last step.
    previous_states: HashMap<u64, u64>,
    /// By replica: the states of the certificates that it has saved and not lost.
    disks: [BTreeMap<CheckpointId, u64>; REPLICA_COUNT],
    /// By replica: the newest certificate that its process has loaded, saved or reported.
    certified_ids: [CheckpointId; REPLICA_COUNT],
    /// By `RESET`: its correct signers, and the newest certificate that one of them held when it signed.
    signatures: HashMap<Checkpoint, (ReplicaSet, CheckpointId)>,
    /// The first state of each epoch whose certificate the liar can complete, even if no replica has installed it yet.
    first_states: BTreeMap<Epoch, u64>,
}

impl DurabilityChecker {
    pub fn record_certificate(&mut self, replica: usize, id: CheckpointId) {
        self.certified_ids[replica] = id.max(self.certified_ids[replica]);
    }

    pub fn check_event(&mut self, replica: usize, event: StateEvent, liars: ReplicaSet) -> Result<(), Violation> {
        match event {
            StateEvent::Computed { previous_state, state } => _ = self.previous_states.insert(state, previous_state),
            StateEvent::Loaded(id) => {
                self.disks[replica].retain(|&saved_id, _| saved_id <= id);
                self.certified_ids[replica] = id;
            }
            StateEvent::Saved { id, state } => {
                self.disks[replica].insert(id, state);
                self.record_certificate(replica, id);
                self.check_saved_steps(id.epoch + 1, liars)?;
            }
        }
        Ok(())
    }

    /// Applies to each signature of a correct replica on `reset`, whose `state` is the result of the slot `position`.
    pub fn check_reset(
        &mut self,
        signer: usize,
        reset: Checkpoint,
        (state, position): (u64, CheckpointId),
        liars: ReplicaSet,
    ) -> Result<(), Violation> {
        let (signers, certified) = self.signatures.entry(reset).or_default();
        *signers = signers.add_replica(signer);
        // A signature can leave after the others have completed the certificate.
        if self.certified_ids[signer] < reset.id {
            *certified = self.certified_ids[signer].max(*certified);
        }
        // Only one replica lies at a time.
        if !liars.iter().chain([signer]).any(|liar| signers.add_replica(liar).has_quorum()) {
            return Ok(());
        }
        let earlier_epoch = self.first_states.range(..reset.id.epoch).rfind(|&(_, &first_state)| first_state == state);
        let position = earlier_epoch.map_or(position, |(&epoch, _)| position.max(CheckpointId { epoch, slot: 0 }));
        check_property!(
            position >= *certified,
            "no certificate of a signer lost",
            "{reset:?}, signers={signers:?}, position={position:?}, certified={certified:?}"
        );
        self.first_states.insert(reset.id.epoch, state);
        self.check_saved_steps(reset.id.epoch, liars)
    }

    /// A command is confirmed once 3 replicas, and so 2 correct ones, have saved a state that follows from its step. Each
    /// epoch from `epoch_min` on must keep the steps of earlier epochs that are on 2 such disks.
    fn check_saved_steps(&self, epoch_min: Epoch, liars: ReplicaSet) -> Result<(), Violation> {
        let list_history = |state| std::iter::successors(Some(state), |state| self.previous_states.get(state).copied());
        for (&epoch, &first_state) in self.first_states.range(epoch_min..) {
            let kept_states: HashSet<_> = list_history(first_state).collect();
            let mut first_lost_states = HashSet::new();
            for replica in ReplicaSet::ALL.remove_replicas(liars).iter() {
                if let Some((id, &state)) = self.disks[replica].iter().rfind(|(id, _)| id.epoch < epoch)
                    && let Some(lost) = list_history(state).take_while(|state| !kept_states.contains(state)).last()
                {
                    let is_only_copy = first_lost_states.insert(lost);
                    check_property!(is_only_copy, "no confirmed step lost", "epoch={epoch}, replica={replica}, {id:?}");
                }
            }
        }
        Ok(())
    }
}
