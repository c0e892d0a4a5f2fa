//! Writes the recording on a thread of its own. A write that waits for the disk or for free pages must not delay the
//! checker, or the nodes would lose records.

use anyhow::{Context, Result, anyhow};
use quorumloop_files::compression::Compressor;
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::{CHUNK_SIZE, MAIN_STREAM, RecordingWriter};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;

const QUEUE_SIZE_MAX: usize = 256 << 20;

/// Why a recording lacks the last entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopReason {
    OverBudget,
    Backlog,
}

#[derive(Default)]
struct QueueState {
    /// The bytes that are sent and not written.
    size: usize,
    stop_reason: Option<StopReason>,
    has_failed: bool,
}

#[derive(Default)]
struct Queue {
    state: Mutex<QueueState>,
    has_space: Condvar,
}

impl Queue {
    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().expect("no holder panics")
    }
}

pub struct Recorder {
    /// Holds the pushed entries that are not sent yet.
    compressor: Compressor,
    sender: Sender<Vec<u8>>,
    queue: Arc<Queue>,
    thread: Option<JoinHandle<Result<()>>>,
}

impl Recorder {
    pub fn start_thread(writer: RecordingWriter) -> Result<Self> {
        let ((sender, receiver), queue) = (channel(), Arc::<Queue>::default());
        let shared_queue = queue.clone();
        let thread = std::thread::Builder::new().name("recorder".into()).spawn(move || {
            write_chunks(writer, receiver, &shared_queue).inspect_err(|_| {
                shared_queue.lock_state().has_failed = true;
                shared_queue.has_space.notify_one();
            })
        });
        Ok(Self {
            compressor: Compressor::new(MAIN_STREAM),
            sender,
            queue,
            thread: Some(thread.context("cannot start the recorder thread")?),
        })
    }

    pub fn is_stopped(&self) -> bool {
        self.queue.lock_state().stop_reason.is_some()
    }

    /// Ends the recording after the chunks that are queued.
    pub fn stop_recording(&self) {
        self.queue.lock_state().stop_reason.get_or_insert(StopReason::Backlog);
    }

    /// Blocks while the queue is full.
    pub fn push_entry(&mut self, entry: &Entry) -> Result<()> {
        self.compressor.push_entry(entry);
        if self.compressor.get_pending_size() < CHUNK_SIZE {
            return Ok(());
        }
        self.wait_for_space();
        self.flush_entries()
    }

    fn wait_for_space(&self) {
        let is_full =
            |state: &mut QueueState| state.size >= QUEUE_SIZE_MAX && !state.has_failed && state.stop_reason.is_none();
        drop(self.queue.has_space.wait_while(self.queue.lock_state(), is_full));
    }

    /// Sends the pushed entries. Fails if an earlier write has failed.
    pub fn flush_entries(&mut self) -> Result<()> {
        let chunk = self.compressor.finish_chunk();
        self.send_chunk(chunk);
        let has_failed = self.queue.lock_state().has_failed;
        if has_failed { join_thread(self.thread.take()) } else { Ok(()) }
    }

    /// Queues a compressed chunk without blocking. A full queue ends the recording.
    pub fn send_chunk(&self, chunk: Vec<u8>) {
        if chunk.is_empty() {
            return;
        }
        let mut state = self.queue.lock_state();
        if state.size >= QUEUE_SIZE_MAX {
            state.stop_reason.get_or_insert(StopReason::Backlog);
        }
        if state.stop_reason.is_none() {
            state.size += chunk.len();
            // Sending fails only if the thread has stopped with an error, which joining returns.
            _ = self.sender.send(chunk);
        }
    }

    /// Waits until all entries are written.
    pub fn finish_recording(mut self) -> Result<Option<StopReason>> {
        self.wait_for_space();
        self.flush_entries()?;
        drop(self.sender);
        join_thread(self.thread)?;
        Ok(self.queue.lock_state().stop_reason)
    }
}

fn join_thread(thread: Option<JoinHandle<Result<()>>>) -> Result<()> {
    let thread = thread.context("the recorder thread has already failed")?;
    thread.join().map_err(|_| anyhow!("the recorder thread panicked"))?
}

fn write_chunks(mut writer: RecordingWriter, receiver: Receiver<Vec<u8>>, queue: &Queue) -> Result<()> {
    for chunk in receiver {
        writer.write_chunk(&chunk)?;
        let mut state = queue.lock_state();
        state.size -= chunk.len();
        if writer.is_over_budget() {
            state.stop_reason = Some(StopReason::OverBudget);
        }
        queue.has_space.notify_one();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_queue_ends_the_recording_without_blocking() {
        // No thread reads the queue, as if a write never returned.
        let (sender, receiver) = channel();
        let recorder =
            Recorder { compressor: Compressor::new(MAIN_STREAM), sender, queue: Arc::default(), thread: None };
        for _ in 0..10 {
            recorder.send_chunk(vec![0; QUEUE_SIZE_MAX / 4]);
        }
        assert_eq!(receiver.try_iter().count(), 4);
        assert_eq!(recorder.queue.lock_state().stop_reason, Some(StopReason::Backlog));
    }
}
