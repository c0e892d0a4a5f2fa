//! Passes the operators' commands that steps have got from the workers to the audit log. A client need reach only 2 replicas, so the
//! others know its command only from the agreed input.

use quorumloop_controller::commands::{Command, NO_SIGNER};
use quorumloop_wire::LoopId;
use spin::mutex::SpinMutex;

/// The frames that each buffer has room for, besides one for each loop.
const SPARE_FRAME_COUNT: usize = 32;

/// For one shard. A worker takes the buffer that is free and has room, so it neither waits nor allocates.
pub(super) struct ExecutedCommands {
    /// Each has a loop's id and a frame, repeatedly. The reader holds one at a time.
    buffers: [SpinMutex<Vec<u8>>; 2],
    frame_size: usize,
}

impl ExecutedCommands {
    pub fn new(loop_count: usize, frame_size: usize) -> Self {
        let capacity = (loop_count + SPARE_FRAME_COUNT) * (size_of::<LoopId>() + frame_size);
        Self { buffers: [(); _].map(|()| Vec::with_capacity(capacity).into()), frame_size }
    }

    /// It drops `frame` if the reader is far behind. The log then gets the command from the peers.
    pub fn add_frame(&self, loop_id: LoopId, frame: &[u8]) {
        if frame.len() != self.frame_size || Command::decode(frame).is_none_or(|command| command.signer == NO_SIGNER) {
            return;
        }
        let mut buffers = self.buffers.iter().filter_map(SpinMutex::try_lock);
        if let Some(mut buffer) =
            buffers.find(|buffer| buffer.capacity() - buffer.len() >= size_of::<LoopId>() + frame.len())
        {
            buffer.extend(loop_id.to_le_bytes());
            buffer.extend(frame);
        }
    }

    pub fn take_commands(&self, commands: &mut Vec<(LoopId, Command)>) {
        for mut buffer in self.buffers.iter().filter_map(SpinMutex::try_lock) {
            let elements = buffer.chunks(size_of::<LoopId>() + self.frame_size).filter_map(<[u8]>::split_first_chunk);
            commands
                .extend(elements.filter_map(|(id, frame)| Some((LoopId::from_le_bytes(*id), Command::decode(frame)?))));
            buffer.clear();
        }
    }
}
