//! Stops a worker in the middle of a poll. Such a poll has a thread for its stack, but never runs while the simulator does.

use super::host::{Peripherals, Preemption, Progress, VirtualHost};
use quorumloop_engine::Worker;
use quorumloop_scenario::Scenario;
use quorumloop_wire::Time;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

/// The simulator's end of the channels of a [`Preemption`].
pub struct PreemptiblePoll {
    requests: Sender<(Time, Peripherals)>,
    responses: Receiver<(Progress, Peripherals)>,
    thread: Option<JoinHandle<()>>,
}

impl PreemptiblePoll {
    pub fn new(
        mut worker: Box<dyn Worker>,
        stall: Range<Time>,
        call_count: usize,
        scenario: Arc<Scenario>,
        origin: Time,
    ) -> Self {
        let ((request_sender, requests), (responses, response_receiver)) = (channel(), channel());
        let thread = std::thread::spawn(move || {
            let Ok((now, mut peripherals)) = requests.recv() else { return };
            let mut host = VirtualHost::new(now, Some(origin), &scenario, &mut peripherals);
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
