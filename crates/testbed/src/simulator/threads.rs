//! Runs the machines of a window on several threads. A machine always has the same thread, which keeps its state in one
//! core's cache, and threads poll for the next window, because waking one takes about as long as a window.

use super::machine::{Machine, Window};
use anyhow::{Context, Result};
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::{Duration, Instant};

/// A thread that has waited this long sleeps.
const POLLING_DURATION: Duration = Duration::from_millis(1);

/// The threads end when this is dropped.
pub struct MachineThreads {
    /// `None` represents the caller's thread. Machine `i` runs on thread `i` modulo the length.
    channels: Vec<Option<Channel>>,
}

struct Channel {
    sender: Sender<(Machine, Window)>,
    receiver: Receiver<Machine>,
}

fn receive_message<T>(receiver: &Receiver<T>) -> Option<T> {
    let started_at = Instant::now();
    while started_at.elapsed() < POLLING_DURATION {
        match receiver.try_recv() {
            Err(TryRecvError::Empty) => std::hint::spin_loop(),
            result => return result.ok(),
        }
    }
    receiver.recv().ok()
}

fn spawn_thread() -> Result<Channel> {
    let ((sender, requests), (results, receiver)) = (channel::<(Machine, Window)>(), channel());
    let serve_requests = move || {
        while let Some((mut machine, window)) = receive_message(&requests) {
            machine.run_window(&window);
            // Sending fails only if the simulator has panicked, and then no request follows.
            _ = results.send(machine);
        }
    };
    let thread = std::thread::Builder::new().name("simulator".into()).spawn(serve_requests);
    thread.map(|_| Channel { sender, receiver }).context("cannot start a simulator thread")
}

impl MachineThreads {
    /// `thread_count` includes the caller's thread.
    pub fn start_threads(thread_count: usize) -> Result<Self> {
        let channels = (0..thread_count).map(|index| (index > 0).then(spawn_thread).transpose());
        Ok(Self { channels: channels.collect::<Result<_>>()? })
    }

    pub fn run_window(&self, machines: &mut [Machine], window: &Window) {
        let assignments = machines.iter_mut().zip(self.channels.iter().cycle());
        let mut assignments: Vec<_> = assignments.filter(|(machine, _)| machine.has_event_in(window)).collect();
        for (machine, channel) in &mut assignments {
            if let Some(Channel { sender, .. }) = channel {
                sender.send((std::mem::take(machine), window.clone())).expect("a simulator thread has panicked");
            }
        }
        let own_machines = assignments.iter_mut().filter(|(_, channel)| channel.is_none());
        own_machines.for_each(|(machine, _)| machine.run_window(window));
        for (machine, channel) in assignments {
            if let Some(Channel { receiver, .. }) = channel {
                *machine = receive_message(receiver).expect("a simulator thread has panicked");
            }
        }
    }
}
