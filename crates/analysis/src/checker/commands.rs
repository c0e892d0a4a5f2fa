//! Checks one loop's operator commands: that a confirmed one is never lost, and that a scenario lists each one.

use super::findings::Context;
use crate::members::Members;
use crate::recorded_controller::ControllerMatch;
use crate::report::Check;
use quorumloop_controller::UTC_MAX;
use quorumloop_controller::commands::{Action, Command, Setting};
use quorumloop_scenario::{Disk, Fault, FaultKind, Scenario};
use quorumloop_wire::{Certificate, LoopId, Period, QUORUM_SIZE, REPLICA_COUNT, ReplicaSet};

/// A command that a replica has on its disk, by the period that accepted it and its id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SavedCommand {
    effect_period: Period,
    sequence: u64,
}

#[derive(Default)]
pub struct CommandDurability {
    /// By replica: the newest command that it has saved.
    saved: [Option<SavedCommand>; REPLICA_COUNT],
    /// The newest command that 3 replicas have saved, which is when `dispatch` confirms it.
    confirmed: Option<SavedCommand>,
}

impl CommandDurability {
    /// `peers` are the replicas whose reports count together with that of `replica`.
    pub fn note_saved_command(&mut self, replica: usize, peers: ReplicaSet, effect_period: Period, sequence: u64) {
        let command = Some(SavedCommand { effect_period, sequence });
        self.saved[replica] = command;
        if peers.iter().filter(|&peer| self.saved[peer] == command).count() >= QUORUM_SIZE {
            self.confirmed = self.confirmed.max(command);
        }
    }

    pub fn forget_saved_command(&mut self, replica: usize) {
        self.saved[replica] = None;
    }

    /// Checks that an epoch which starts after the confirmed command has it, or a later one. A replica has installed
    /// `certificate`, whose signatures have been verified.
    pub fn check_installation(&mut self, certificate: &Certificate, members: &Members, context: &mut Context) {
        let epoch = certificate.checkpoint.id.epoch;
        let Some(SavedCommand { effect_period, sequence }) = self.confirmed else { return };
        if context.controller_match == ControllerMatch::FormerRelease {
            return context.count_unverified();
        }
        let state = context.controller_match.import_state(context.cluster, context.loop_id, certificate.state);
        // The program that replaces a changed controller lacks only the controller's own state, which comes first.
        let offset = certificate.state.len().checked_sub(context.cluster.program.get_state_size());
        let offset = offset.filter(|&offset| offset == 0 || context.controller_match == ControllerMatch::Changed);
        let Some(state) = state.as_deref().or(offset.map(|offset| &certificate.state[offset..])) else {
            return context.count_unverified();
        };
        let newest = context.cluster.program.get_command_state(state).find_last_change();
        if epoch < effect_period || newest.is_some_and(|(period, _)| period >= effect_period) {
            return;
        }
        *self = Self::default();
        if count_unreliable_replicas(context.scenario, context.loop_id, members) <= 1 {
            let detail = format_args!(
                "3 replicas had saved command {sequence} of period {effect_period}, but a new epoch starts without it"
            );
            context.report_violation(Check::CommandLost, epoch, detail);
        }
    }
}

/// Counts the replica indexes at which a member lies about the loop or loses its disk at any time of the scenario.
fn count_unreliable_replicas(scenario: &Scenario, loop_id: LoopId, members: &Members) -> usize {
    let is_unreliable = |fault: &&Fault| match fault.kind {
        FaultKind::Restart(disk) => disk != Disk::Intact,
        _ => fault.kind.is_lie() && fault.loops.contains(loop_id),
    };
    let nodes = scenario.faults.iter().filter(is_unreliable).filter_map(|fault| fault.node);
    nodes.map(|node_id| members.list_indexes(node_id)).fold(ReplicaSet::EMPTY, ReplicaSet::add_replicas).len()
}

/// True if only a replica's record can give `frame`: it is a time offer, has rows of one of the scenario's schedules for the
/// loop, or is one of its commands, moved to other periods by a clock fault. Time 0 is at one of `first_periods`.
pub fn needs_recorded_frame(scenario: &Scenario, first_periods: &[Period], loop_id: LoopId, frame: &[u8]) -> bool {
    let Some(command) = Command::decode(frame) else { return false };
    let timeline_period = *command.periods.start();
    let true_period = match command.action {
        Action::TimeOffer(_) => return true,
        Action::ScheduleRows(window) => {
            let issued = scenario.commands.iter().filter(|scheduled| scheduled.loops.contains(loop_id));
            let mut runs = issued.flat_map(|scheduled| first_periods.iter().map(move |&first| (scheduled, first)));
            return runs.any(|(scheduled, first_period)| {
                let Some(Ok(schedule)) = scheduled.create_schedule(first_period) else { return false };
                scheduled.create_command(first_period, 0).id == command.id
                    && schedule.get_window(window.times[0]) == window
            });
        }
        Action::Set(Setting { utc: Some(utc), .. }) | Action::LoadSchedule { utc: Some(utc), .. } => {
            scenario.timing.get_period(utc)
        }
        _ => timeline_period,
    };
    let has_clock_fault = scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::ClockOffset(_)));
    let mut issued = scenario.commands.iter().filter(|scheduled| has_clock_fault && scheduled.loops.contains(loop_id));
    let is_plausible =
        [timeline_period, true_period].iter().all(|period| (0..=UTC_MAX / scenario.timing.period_ns).contains(period));
    is_plausible
        && issued.any(|scheduled| {
            scheduled.create_command(true_period - scheduled.get_start(), timeline_period - true_period) == command
        })
}
