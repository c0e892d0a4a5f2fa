//! Stops a worker in the middle of a poll. Such a poll has a thread for its stack, but never runs while the simulator does.

use super::host::{Effects, Socket, VirtualHost};
use super::machine::Window;
use quorumloop_engine::{Poll, Worker};
use quorumloop_node::CheckpointFile;
use quorumloop_wire::Time;
use std::mem::take;
use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

/// What the workers of a process share. A poll has it while it runs.
#[derive(Default)]
pub struct Peripherals {
    /// By shard id and link index.
    pub sockets: Vec<Vec<Socket>>,
    pub checkpoints: CheckpointFile,
}

/// The outcome of a poll, or of its part up to a stall.
pub struct Progress {
    /// The time at which the worker can go on.
    pub now: Time,
    pub effects: Effects,
    pub is_stalled: bool,
    /// `None` if the poll has not ended.
    pub result: Option<(Box<dyn Worker>, Poll)>,
}

/// The side of the poll.
pub struct Preemption {
    stall: Range<Time>,
    /// The calls that still pass once the stall is due. Most calls take no virtual time, and would never be reached otherwise.
    call_count: usize,
    requests: Receiver<(Time, Peripherals)>,
    responses: Sender<(Progress, Peripherals)>,
}

impl VirtualHost<'_> {
    pub(super) fn stall_if_due(&mut self) {
        let Some(preemption) = self.preemption.as_mut().filter(|preemption| preemption.stall.contains(&self.now))
        else {
            return;
        };
        if preemption.call_count > 0 {
            preemption.call_count -= 1;
            return;
        }
        let progress =
            Progress { now: preemption.stall.end, effects: take(&mut self.effects), result: None, is_stalled: true };
        _ = preemption.responses.send((progress, take(self.peripherals)));
        // If the process is killed meanwhile, the poll ends here.
        (self.now, *self.peripherals) =
            preemption.requests.recv().unwrap_or_else(|_| std::panic::resume_unwind(Box::new(())));
    }
}

/// The side of the simulator.
pub struct PreemptiblePoll {
    requests: Sender<(Time, Peripherals)>,
    responses: Receiver<(Progress, Peripherals)>,
    thread: Option<JoinHandle<()>>,
}

impl PreemptiblePoll {
    pub fn new(mut worker: Box<dyn Worker>, stall: Range<Time>, call_count: usize, window: &Window) -> Self {
        let ((request_sender, requests), (responses, response_receiver)) = (channel(), channel());
        let (scenario, origin) = (window.scenario.clone(), window.origin);
        let thread = std::thread::spawn(move || {
            let Ok((now, mut peripherals)) = requests.recv() else { return };
            let mut host = VirtualHost::new(now, origin, &scenario, &mut peripherals);
            host.preemption = Some(Preemption { stall, call_count, requests, responses: responses.clone() });
            let poll = worker.poll(&mut host);
            let progress =
                Progress { now: host.now, effects: host.effects, result: Some((worker, poll)), is_stalled: false };
            _ = responses.send((progress, peripherals));
        });
        Self { requests: request_sender, responses: response_receiver, thread: Some(thread) }
    }

    /// Runs the poll from `now` until it stalls or ends.
    pub fn resume_poll(&mut self, now: Time, peripherals: &mut Peripherals) -> Progress {
        _ = self.requests.send((now, take(peripherals)));
        let Ok((progress, returned)) = self.responses.recv() else {
            let result = self.thread.take().expect("only a panic takes the thread").join();
            std::panic::resume_unwind(result.expect_err("a poll responds unless it panics"))
        };
        *peripherals = returned;
        progress
    }
}
