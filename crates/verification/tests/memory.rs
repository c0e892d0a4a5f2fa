//! The memory that a replica allocates for each loop. `--nocapture` prints the sizes in bytes.

use quorumloop_controller::Registry;
use quorumloop_protocol::{Clock, ExecutionMode, FrameLayout, Replica, SHARD_SIZE_MAX, Settings, Timing};
use quorumloop_wire::{LoopId, REPLICA_COUNT};

#[test]
fn a_loop_of_the_droop_controller_stays_within_its_memory_limit() {
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    let program = &registry.get("droop").unwrap().program;
    let settings = Settings {
        timing: Timing::new(2_000_000, 250_000),
        replica_count: REPLICA_COUNT,
        mode: ExecutionMode::Eager,
        candidate_limit: 8,
        early_votes: false,
        frame_layout: FrameLayout::new(&program.get_frame_sizes(), program.get_description().sources.len()),
        state_size: program.get_state_size(),
        setpoint_count: program.get_description().setpoints.len(),
    };
    for (loop_count, size_max) in [(SHARD_SIZE_MAX, 57_150), (64, 62_700), (1, 297_000)] {
        let write_state = |loop_id, state: &mut [u8]| program.write_initial_state(loop_id, state);
        let create_replica = || Replica::new(&settings, 0..loop_count as LoopId, 0, 0, write_state, Clock::default());
        let allocations = allocation_counter::measure(|| drop(Box::new(create_replica())));
        let size = allocations.bytes_max / loop_count as u64;
        println!("loop_count={loop_count} size={size}");
        assert!(size <= size_max, "loop_count={loop_count}, size={size}, size_max={size_max}");
    }
}
