//! The loops whose execution lags behind their log.

use crate::LoopSet;

#[derive(Clone, Default)]
pub struct Backlog {
    /// They have had a decided slot to execute ever since the last tick.
    pub recent_loops: LoopSet,
    /// They had one throughout the last period.
    pub delayed_loops: LoopSet,
    /// The part of those whose step is slow or lacks an artifact. They propose no value in
    /// this period. If their peers lag too, the loop so skips periods until a step can start at its tick.
    pub lasting_loops: LoopSet,
    /// They are among `lasting_loops`, or were in the last period. One replica without a backlog cannot meet a deadline
    /// alone, so its observation must not make the others execute the period that they skip.
    pub catching_up_loops: LoopSet,
    /// They start no step, so that a worker is free when the certificate arrives.
    pub skipping_loops: LoopSet,
    /// Their last step lacked an artifact. No skipped period would end their backlog, so they propose values as usual.
    pub blocked_loops: LoopSet,
    /// At most one. In this period its decided step precedes those of the other loops.
    pub starved_loops: LoopSet,
}

impl Backlog {
    /// Executing a step that is not among `slow_loops` costs less than fetching, verifying and installing a certificate.
    pub fn enter_period(&mut self, unexecuted_loops: LoopSet, slow_loops: LoopSet) {
        self.delayed_loops = std::mem::replace(&mut self.recent_loops, unexecuted_loops);
        let lasting_loops = self.delayed_loops & slow_loops;
        self.catching_up_loops = std::mem::replace(&mut self.lasting_loops, lasting_loops) | lasting_loops;
    }
}
