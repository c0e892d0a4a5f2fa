//! The start of a command that names none, which all sites of a fleet share.

use super::{Member, UNREACHABLE_TIMEOUT};
use parking_lot::{Condvar, Mutex};
use quorumloop_node::read_system_clock;
use quorumloop_wire::Time;
use std::collections::BTreeSet;
use std::time::Duration;

/// A site needs a read of its state and a submission. Each takes about as long as its probe.
const REQUEST_COUNT: u32 = 2;
/// A whole second is the tick of most periods.
const START_STEP: u64 = 1_000_000_000;

/// Selects a time by which each site that has answered can have the command, once all have answered or failed to.
pub struct CommonStart {
    state: Mutex<State>,
    is_complete: Condvar,
}

struct State {
    awaited_names: BTreeSet<String>,
    probe_duration_max: Duration,
    start: Option<Time>,
}

impl CommonStart {
    pub fn new(members: &[Member]) -> Self {
        let awaited_names = members.iter().map(|member| member.name.clone()).collect();
        let state = State { awaited_names, probe_duration_max: Duration::ZERO, start: None };
        Self { state: state.into(), is_complete: Condvar::new() }
    }

    /// Ends the wait for `member`.
    pub fn release_member(&self, member: &Member) {
        let mut state = self.state.lock();
        if state.awaited_names.remove(&member.name) && state.awaited_names.is_empty() {
            self.is_complete.notify_all();
        }
    }

    /// Returns the same time to every caller. It is `delay` after the slowest site can have the command.
    pub fn wait_for_start(&self, member: &Member, probe_duration: Duration, delay: Duration) -> Time {
        {
            let mut state = self.state.lock();
            state.probe_duration_max = state.probe_duration_max.max(probe_duration);
        }
        self.release_member(member);
        let mut state = self.state.lock();
        self.is_complete.wait_while_for(&mut state, |state| !state.awaited_names.is_empty(), 2 * UNREACHABLE_TIMEOUT);
        let time =
            read_system_clock().now as u64 + (delay + REQUEST_COUNT * state.probe_duration_max).as_nanos() as u64;
        *state.start.get_or_insert(time.next_multiple_of(START_STEP) as Time)
    }
}
