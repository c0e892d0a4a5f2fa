//! Follows the logged commands whose results are not final, in the replica's certified states.

use super::record::{AuditResult, Record, create_ranges};
use quorumloop_controller::commands::{Command, CommandState, Effect, Verdict};
use quorumloop_engine::{CommandMailbox, CommandSnapshot};
use quorumloop_wire::{LoopId, Time};
use rangemap::RangeMap;
use std::collections::BTreeMap;
use std::sync::Arc;

/// One loop's part of a request whose signature is valid.
pub(crate) struct ReceivedCommand {
    pub loop_id: LoopId,
    pub command: Command,
    pub action: Arc<str>,
    /// Why the replica does not offer it.
    pub refusal: Option<String>,
}

/// What the records of one attempt of a command have in common. See [`Record`].
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Subject {
    time: Time,
    id: u64,
    receipt_id: u64,
    key: Arc<str>,
    action: Arc<str>,
}

struct OpenCommand {
    subject: Subject,
    /// `None` if this process has not received it.
    command: Option<Command>,
    is_pending: bool,
    /// In UTC, from the last state in which it was pending.
    start: Option<Time>,
}

impl OpenCommand {
    fn find_verdict(&mut self, snapshot: &CommandSnapshot, state: &CommandState) -> Verdict {
        let receipt_id = self.subject.receipt_id;
        if let Some(entry) = state.pending.iter().find(|entry| entry.id == receipt_id) {
            self.start = entry.start;
        }
        if let Some(effect) = state.find_effect(receipt_id) {
            return Verdict::Accepted(effect);
        }
        // Later commands have displaced its receipt, and only a removal ends an entry before its start.
        if self.start.is_some_and(|start| snapshot.time.get_interval().latest < start) {
            return Verdict::Accepted(Effect::Removed);
        }
        let Some(command) = self.command.as_ref().filter(|_| !self.is_pending) else { return Verdict::Unknown };
        match state.find_verdict(command, snapshot.period) {
            // This replica's state may be older than the one that the sender has read.
            Verdict::Unknown if snapshot.period < *command.periods.end() => Verdict::Open,
            verdict => verdict,
        }
    }
}

/// The loops that have one result of one attempt.
type Results = BTreeMap<(Subject, AuditResult), Vec<LoopId>>;

fn create_records(results: Results) -> Vec<Record> {
    let create_record = |((Subject { time, id, receipt_id, key, action }, result), loop_ids)| Record {
        time,
        id,
        receipt_id: (receipt_id != id).then_some(receipt_id),
        key: key.to_string(),
        action: action.to_string(),
        loops: create_ranges(loop_ids),
        result,
    };
    results.into_iter().map(create_record).collect()
}

/// By the id of the receipt, which is a digest of the key and the action, and by the loop.
#[derive(Default)]
pub(super) struct OpenCommands(BTreeMap<(u64, LoopId), OpenCommand>);

impl OpenCommands {
    pub fn has_command(&self, loop_id: LoopId, command: &Command) -> bool {
        let open_command = self.0.get(&(command.compute_receipt_id(), loop_id));
        open_command.is_some_and(|it| it.is_pending || it.command.as_ref() == Some(command))
    }

    /// Returns the records of their arrival.
    pub fn add_commands(&mut self, time: Time, key: Arc<str>, commands: Vec<ReceivedCommand>) -> Vec<Record> {
        let mut results = Results::new();
        for ReceivedCommand { loop_id, command, action, refusal } in commands {
            if self.has_command(loop_id, &command) {
                continue;
            }
            let receipt_id = command.compute_receipt_id();
            let subject = Subject { time, id: command.id, receipt_id, key: key.clone(), action };
            let result = refusal.map_or(AuditResult::Received, |reason| AuditResult::Refused { reason });
            if result == AuditResult::Received {
                let open_command =
                    OpenCommand { subject: subject.clone(), command: Some(command), is_pending: false, start: None };
                self.0.insert((receipt_id, loop_id), open_command);
            }
            results.entry((subject, result)).or_default().push(loop_id);
        }
        create_records(results)
    }

    /// Awaits the results of commands that this process has not received, unless `records` have them.
    pub fn follow_records(&mut self, records: impl Iterator<Item = Record>) {
        // By the receipt's id: the subject of each open loop, and whether it is pending.
        let mut open_loops = BTreeMap::<u64, RangeMap<LoopId, (Subject, bool)>>::new();
        for record in records {
            let receipt_id = record.get_receipt_id();
            let Record { time, id, key, action, loops, result, .. } = record;
            let subjects = open_loops.entry(receipt_id).or_default();
            if matches!(result, AuditResult::Received | AuditResult::Pending) {
                let subject = Subject { time, id, receipt_id, key: key.into(), action: action.into() };
                subjects
                    .extend(loops.into_iter().map(|loops| (loops, (subject.clone(), result == AuditResult::Pending))));
            } else if !matches!(result, AuditResult::Refused { .. }) {
                loops.into_iter().for_each(|loops| subjects.remove(loops));
            }
            if subjects.is_empty() {
                open_loops.remove(&receipt_id);
            }
        }
        for (loops, (subject, is_pending)) in open_loops.into_values().flatten() {
            for loop_id in loops {
                let open_command = OpenCommand { subject: subject.clone(), command: None, is_pending, start: None };
                self.0.entry((subject.receipt_id, loop_id)).or_insert(open_command);
            }
        }
    }

    /// Returns the records of the results that are new in the states of `mailbox`.
    pub fn take_results(&mut self, mailbox: &CommandMailbox) -> Vec<Record> {
        let mut results = Results::new();
        self.0.retain(|&(_, loop_id), open_command| {
            let verdict = mailbox.read_status(loop_id).map_or(Verdict::Unknown, |status| {
                let state = status.certified.decode_commands();
                state.map_or(Verdict::Open, |state| open_command.find_verdict(&status.certified, &state))
            });
            let result = match verdict {
                Verdict::Open => return true,
                Verdict::Accepted(Effect::Pending) if open_command.is_pending => return true,
                Verdict::Accepted(effect) => effect.into(),
                Verdict::Conflict | Verdict::Lapsed => AuditResult::Lapsed,
                Verdict::Unknown => AuditResult::Unknown,
            };
            open_command.is_pending = result == AuditResult::Pending;
            results.entry((open_command.subject.clone(), result)).or_default().push(loop_id);
            open_command.is_pending
        });
        create_records(results)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_controller::LoopTime;
    use quorumloop_controller::commands::{Action, Base, Entry, StepTime};

    fn create_command(action: Action, version: u64) -> Command {
        let base = Some(Base { version, ..Base::default() });
        Command { is_operator_request: true, signer: 1, base, ..Command::from_action(7, 0..=9, action) }
    }

    fn open_commands(commands: &[Command]) -> OpenCommands {
        let receive_command = |command: &Command| ReceivedCommand {
            loop_id: 0,
            command: command.clone(),
            action: command.action.to_string().into(),
            refusal: None,
        };
        let mut open_commands = OpenCommands::default();
        let records = open_commands.add_commands(0, "alice".into(), commands.iter().map(receive_command).collect());
        assert_eq!(records.len(), commands.len());
        open_commands
    }

    #[test]
    fn attempts_that_share_an_id_each_get_their_own_result() {
        let commands = [create_command(Action::Reset, 1), create_command(Action::CancelPending, 0)];
        let (mut state, step) = (CommandState::default(), StepTime { period: 3, period_ns: 1000 });
        state.apply_command(&commands[1], &mut LoopTime::default(), step).unwrap();
        let (mut open_commands, snapshot) =
            (open_commands(&commands), CommandSnapshot { period: 16, ..Default::default() });
        let verdicts = commands
            .map(|it| open_commands.0.get_mut(&(it.compute_receipt_id(), 0)).unwrap().find_verdict(&snapshot, &state));
        assert_eq!(verdicts, [Verdict::Unknown, Verdict::Accepted(Effect::InEffect(3))]);
    }

    #[test]
    fn a_pending_command_that_disappears_before_its_start_was_cancelled() {
        let command = create_command(Action::Reset, 1);
        let mut open_command = open_commands(std::slice::from_ref(&command)).0.into_values().next().unwrap();
        let mut state = CommandState::default();
        state.pending.push(Entry { id: command.compute_receipt_id(), start: Some(5000), ..Entry::default() });
        let create_snapshot = |utc| {
            let mut time = LoopTime::default();
            time.set_time((16, utc), 16, 1, false).unwrap();
            CommandSnapshot { period: 16, time, ..Default::default() }
        };
        assert_eq!(open_command.find_verdict(&create_snapshot(1000), &state), Verdict::Accepted(Effect::Pending));
        let verdicts =
            [4000, 6000].map(|utc| open_command.find_verdict(&create_snapshot(utc), &CommandState::default()));
        assert_eq!(verdicts, [Verdict::Accepted(Effect::Removed), Verdict::Unknown]);
    }
}
