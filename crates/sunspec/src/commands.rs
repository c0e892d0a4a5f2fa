//! Finds the operator's command in force on a loop. Setpoints do not show it: those after a trip that has cleared by
//! itself equal those after a command.

use parking_lot::Mutex;
use quorumloop_client::dispatch::DEFAULT_DELAY;
use quorumloop_client::status::{CommandState, fetch_commands};
use quorumloop_configuration::Configuration;
use quorumloop_wire::{LoopId, Period, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const QUERY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct CommandTimes {
    /// As signed by the operator, on the replicas' timeline. `None` if version 0.3.0 stored the command.
    pub issue_time: Option<Time>,
    /// From its effect to its expiry.
    pub periods: Range<Period>,
}

/// A period with agreed setpoints. It relates this node's clock to the replicas' timeline.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AppliedPeriod {
    pub period: Period,
    pub applied_at: Instant,
    /// The period's end on the timeline, which had not passed at `applied_at`.
    pub deadline: Time,
}

/// The wait for a command that the operator issues after a local action.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lockout {
    started_at: Instant,
    first_period: Option<AppliedPeriod>,
    /// Whether such a command was last known to be in force.
    pub has_command: bool,
}

impl Lockout {
    pub fn start_now() -> Self {
        Self { started_at: Instant::now(), first_period: None, has_command: false }
    }

    /// Only a command that takes effect after the first recorded period counts.
    pub fn record_period(&mut self, applied_period: Option<AppliedPeriod>) {
        self.first_period = self.first_period.or(applied_period);
    }

    /// Returns whether such a command is in force in `applied_period`, which is `None` after a miss.
    pub fn update_command(
        &mut self,
        applied_period: Option<AppliedPeriod>,
        find_command: impl FnOnce() -> Option<CommandTimes>,
    ) -> bool {
        self.record_period(applied_period);
        let Some((first, current)) = self.first_period.zip(applied_period) else { return false };
        let start_time_max = first.deadline + (self.started_at - first.applied_at).as_nanos() as Time;
        self.has_command = find_command().is_some_and(|CommandTimes { issue_time, periods }| {
            issue_time >= Some(start_time_max) && periods.start > first.period && periods.contains(&current.period)
        });
        self.has_command
    }
}

#[derive(Default)]
struct State {
    requested_loops: BTreeSet<LoopId>,
    commands: BTreeMap<LoopId, CommandTimes>,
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
            if let CommandState::InForce { effect_period, expiry_period, .. } = group.commands.state {
                let issue_time =
                    configuration.cluster.settings.timing.get_tick(effect_period) - DEFAULT_DELAY.as_nanos() as Time;
                let command = CommandTimes {
                    issue_time: Some(issue_time),
                    periods: effect_period..expiry_period.unwrap_or(Period::MAX),
                };
                self.0.lock().commands.extend(group.loops.iter().map(|&id| (id, command.clone())));
            }
        }
    }

    #[cfg(test)]
    pub fn set_command(&self, loop_id: LoopId, command: CommandTimes) {
        self.0.lock().commands.insert(loop_id, command);
    }

    /// Returns the command that 2 replicas last reported, and requests a new query.
    pub fn find_command(&self, loop_id: LoopId) -> Option<CommandTimes> {
        let mut state = self.0.lock();
        state.requested_loops.insert(loop_id);
        state.commands.get(&loop_id).cloned()
    }
}
