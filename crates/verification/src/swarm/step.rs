//! The simulated controller: a hash chain over its inputs.

use super::durability::StateEvent;
use super::scenario::NodeFault;
use super::schedule::Schedule;
use quorumloop_protocol::{StepFailure, StepJob};
use quorumloop_wire::{Checkpoint, CheckpointId, Digest, Input, LoopId, Period};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The state is a hash of the previous state and of everything that a controller sees, repeated to fill its size.
pub fn create_state(state_hash: u64, size: usize) -> Vec<u8> {
    state_hash.to_le_bytes().repeat(size / 8)
}

pub fn read_state_hash(state: &[u8]) -> u64 {
    u64::from_le_bytes(*state.first_chunk().expect("the state has 8 bytes"))
}

pub fn compute_setpoints(state_hash: u64) -> [f32; 2] {
    [(state_hash >> 40) as f32, (state_hash & 0xff_ffff) as f32]
}

/// The hash of the state after a step.
pub fn compute_state_hash(
    state: &[u8],
    input: &Input,
    loop_id: LoopId,
    previous_period: Period,
    is_state_lost: bool,
) -> u64 {
    let context = u64::from(loop_id) << 48 ^ (previous_period as u64) << 1 ^ u64::from(is_state_lost);
    let hash = xxh3_64_with_seed(&input.period.to_le_bytes(), xxh3_64_with_seed(state, context));
    input.frames.iter().fold(hash, |hash, frame| xxh3_64_with_seed(frame, hash))
}

pub fn execute_step(job: &mut StepJob, is_corrupt: bool, schedule: &Schedule) -> StateEvent {
    let StepJob { loop_id, previous_period, is_state_lost, .. } = *job;
    let (input, state, setpoints) = job.get_arguments();
    let hash = compute_state_hash(state, &input, loop_id, previous_period, is_state_lost) ^ u64::from(is_corrupt);
    let previous_state = read_state_hash(state);
    state.as_chunks_mut().0.fill(hash.to_le_bytes());
    setpoints.copy_from_slice(&compute_setpoints(hash));
    let may_fail = schedule.scenario.node_fault == NodeFault::FailingInputs
        && schedule.settings.timing.get_tick(input.period) < schedule.faults_end_at;
    job.failure = (may_fail && hash.is_multiple_of(3)).then_some(StepFailure::Panic);
    StateEvent::Computed { previous_state, state: hash }
}

/// The `RESET` with which the loop's first epoch began.
pub fn get_first_checkpoint(schedule: &Schedule) -> Checkpoint {
    let (period, state) = (schedule.first_period - 1, create_state(1, schedule.settings.state_size));
    let id = CheckpointId { epoch: period, slot: 0 };
    Checkpoint { loop_id: schedule.get_loop_id(), id, period, state_digest: Digest::compute(&[&state]) }
}
