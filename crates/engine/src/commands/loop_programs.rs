//! The controller and the parameters that a replica's loops run, for its ordinary threads.

use crate::Node;
use quorumloop_controller::LoopProgram;
use quorumloop_wire::LoopId;

impl Node {
    /// Returns the program of the loop's newest certified state. That is the configured one if the node has no such state, and
    /// `None` while it lacks the artifact.
    pub fn find_loop_program(&self, loop_id: LoopId) -> Option<LoopProgram<'_>> {
        let (program, status) = (&self.cluster.program, self.command_mailbox.read_status(loop_id));
        match status.and_then(|status| status.certified.decode_commands()) {
            Some(commands) => program.find_program(loop_id, commands.program.hash),
            None => Some(LoopProgram::Configured(program)),
        }
    }
}
