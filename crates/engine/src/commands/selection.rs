//! Chooses which of a loop's submitted commands a replica offers.
//!
//! A slot takes one command, and only if 2 replicas offer it. A replica does not know which of its commands its peers
//! hold, so after a few slots without any it tries them in an order that depends only on the command and the period.

use quorumloop_controller::Program;
use quorumloop_controller::commands::{Command, StepTime};
use std::cmp::Reverse;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The slots that are decided without a command before the first in line is passed over.
const IDLE_SLOT_COUNT_MAX: usize = 4;

/// Returns one of `commands` that a `step` from `state` would accept: a trip if there is one, and otherwise the earliest.
/// `idle_slot_count` slots have been decided since the loop was first offered one, or last accepted one.
pub fn select_command<'a>(
    program: &Program,
    commands: &'a [Command],
    state: &[u8],
    step: StepTime,
    idle_slot_count: usize,
) -> Option<&'a Command> {
    let (command_state, mut time) = (program.get_command_state(state), program.get_loop_time(state));
    time.advance(step.period, step.period_ns, false);
    let is_acceptable = |command: &&Command| {
        command.periods.contains(&step.period)
            && command_state.clone().apply_command(command, &mut { time }, step).is_ok()
    };
    commands.iter().filter(is_acceptable).min_by_key(|command| {
        let rank = match idle_slot_count {
            ..IDLE_SLOT_COUNT_MAX => *command.periods.start() as u64,
            _ => xxh3_64_with_seed(&command.id.to_le_bytes(), step.period as u64),
        };
        (!command.is_immediate_trip(), rank, Reverse(command.id))
    })
}
