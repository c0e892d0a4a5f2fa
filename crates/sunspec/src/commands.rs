//! Finds the operator's command in force on a loop. Setpoints do not show it: those after a trip that has cleared by
//! itself equal those after a command.

use parking_lot::Mutex;
use quorumloop_operations::Configuration;
use quorumloop_operations::status::{CommandState, fetch_commands};
use quorumloop_wire::{LoopId, Period};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const QUERY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct State {
    requested_loops: BTreeSet<LoopId>,
    command_periods: BTreeMap<LoopId, Range<Period>>,
}

/// Queries the replicas on a thread of its own, and only about the loops that are requested.
#[derive(Clone, Default)]
pub struct CommandMonitor(Arc<Mutex<State>>);

impl CommandMonitor {
    /// The thread runs until the process exits. Each query uses the keys and addresses that `read_configuration` gives.
    pub fn start_queries(
        read_configuration: impl Fn() -> Arc<Configuration> + Send + 'static,
    ) -> std::io::Result<Self> {
        let monitor = Self::default();
        let shared = monitor.clone();
        std::thread::Builder::new().name("sunspec-commands".into()).spawn(move || {
            loop {
                std::thread::sleep(QUERY_INTERVAL);
                shared.query_replicas(&read_configuration());
            }
        })?;
        Ok(monitor)
    }

    fn query_replicas(&self, configuration: &Configuration) {
        let loops = std::mem::take(&mut self.0.lock().requested_loops);
        if loops.is_empty() {
            return;
        }
        for group in fetch_commands(configuration, loops.into_iter()) {
            if let CommandState::InForce { effect_period, expiry_period, .. } = group.state {
                let periods = effect_period..expiry_period.unwrap_or(Period::MAX);
                self.0.lock().command_periods.extend(group.loops.iter().map(|&id| (id, periods.clone())));
            }
        }
    }

    /// Returns the periods from the effect to the expiry of the command that 2 replicas last reported, and requests a
    /// new query.
    pub fn find_command_periods(&self, loop_id: LoopId) -> Option<Range<Period>> {
        let mut state = self.0.lock();
        state.requested_loops.insert(loop_id);
        state.command_periods.get(&loop_id).cloned()
    }
}
