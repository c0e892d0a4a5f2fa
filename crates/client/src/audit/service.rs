//! Writes a replica's audit log on a thread of its own, so that no command waits for the disk.

use super::AuditResult;
use super::changes::ConfigurationSummary;
use super::files::LogFiles;
use super::record::{Record, create_ranges};
use super::repair::Repair;
use crate::ServiceContext;
use crate::dispatch::CONVERSION_FAILURE;
use anyhow::Result;
use parking_lot::Mutex;
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::Handlers;
use quorumloop_controller::commands::{Command, Effect, Verdict};
use quorumloop_node::{create_directory_durably, read_system_clock, write_atomically};
use quorumloop_wire::{LoopId, Time};
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, channel, sync_channel};
use std::time::{Duration, Instant};

/// Between two readings of the states. They keep the results of 8 commands, which take at least 8 periods.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A reader waits this long for the newest results.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
/// A request that is repeated within this is logged once. No command is valid for longer.
const REPETITION_WINDOW: Duration = Duration::from_secs(600);
/// The requests that wait while the disk blocks, and the records that wait while it fails.
const QUEUE_LENGTH_MAX: usize = 10_000;
/// The last files, in which a starting replica looks for commands without a result.
const RECOVERED_FILE_COUNT: usize = 2;
const SUMMARY_FILE_NAME: &str = "configuration.json";

/// One loop's part of a request whose signature is valid.
pub(crate) struct ReceivedCommand {
    pub loop_id: LoopId,
    pub command: Command,
    pub action: Arc<str>,
    /// Why the replica does not offer it.
    pub refusal: Option<String>,
}

/// What the records of one command have in common: the time, the id, that of its receipt, the key and the action.
type Subject = (Time, u64, u64, Arc<str>, Arc<str>);

/// A command whose result is not final.
struct OpenCommand {
    subject: Subject,
    /// `None` if this process has not received it.
    command: Option<Command>,
    is_pending: bool,
}

enum Message {
    /// With their time of arrival, and the name of their key.
    Commands(Time, Arc<str>, Vec<ReceivedCommand>),
    /// From the peers' logs.
    Records(Vec<Record>),
    /// The thread drops it once the log has every result that the states show.
    Flush(Sender<()>),
}

/// Passes commands to the thread.
pub(crate) struct AuditRecorder {
    sender: SyncSender<Message>,
    pub repair: Arc<Repair>,
    /// By the hash of a request's commands and answers: when it was logged.
    recent_requests: Mutex<BTreeMap<u64, Instant>>,
}

impl AuditRecorder {
    /// Starts the thread, and makes the node answer requests for the log.
    pub fn start_service(handlers: &mut Handlers, context: &ServiceContext) -> Result<Self> {
        let (sender, messages) = sync_channel(QUEUE_LENGTH_MAX);
        let flush_sender = sender.clone();
        let flush_log = move || {
            let (sender, completion) = channel();
            _ = flush_sender.try_send(Message::Flush(sender));
            _ = completion.recv_timeout(FLUSH_TIMEOUT);
        };
        let writer = Writer {
            context: context.clone(),
            files: LogFiles::serve_directory(handlers, &context.data_directory, flush_log),
            open_commands: BTreeMap::new(),
            unwritten_records: Vec::new(),
            configuration: None,
            summary: None,
            is_summary_saved: true,
        };
        let repair_sender = sender.clone();
        let repair = Repair::start_thread(context.clone(), writer.files.clone(), move |records| {
            for chunk in records.chunks(QUEUE_LENGTH_MAX / 2) {
                let (sender, completion) = channel();
                _ = [Message::Records(chunk.into()), Message::Flush(sender)].map(|message| repair_sender.send(message));
                _ = completion.recv();
            }
        })?;
        std::thread::Builder::new().name("audit".into()).spawn(move || writer.write_log(&messages))?;
        Ok(Self { sender, repair, recent_requests: Mutex::default() })
    }

    /// True unless the same commands have recently got the same answers.
    fn is_new_request(&self, commands: &[ReceivedCommand]) -> bool {
        let (mut hasher, mut recent_requests) = (DefaultHasher::new(), self.recent_requests.lock());
        for ReceivedCommand { loop_id, command, refusal, .. } in commands {
            (loop_id, command.id, &command.periods, refusal.is_some()).hash(&mut hasher);
        }
        recent_requests.retain(|_, logged_at| logged_at.elapsed() < REPETITION_WINDOW);
        recent_requests.insert(hasher.finish(), Instant::now()).is_none()
    }

    /// `key` is the name of the key that has signed `commands`.
    pub fn record_commands(&self, key: &str, commands: Vec<ReceivedCommand>) {
        if !commands.is_empty()
            && self.is_new_request(&commands)
            && self.sender.try_send(Message::Commands(read_system_clock().now, key.into(), commands)).is_err()
        {
            tracing::error!("the audit log omits a command of the key {key}, because its disk does not respond");
        }
    }
}

struct Writer {
    context: ServiceContext,
    files: LogFiles,
    open_commands: BTreeMap<(LoopId, u64), OpenCommand>,
    unwritten_records: Vec<Record>,
    configuration: Option<Arc<Configuration>>,
    summary: Option<ConfigurationSummary>,
    is_summary_saved: bool,
}

/// The loops that have one result of one command.
type Results = BTreeMap<(Subject, AuditResult), Vec<LoopId>>;

impl Writer {
    fn write_log(mut self, messages: &Receiver<Message>) {
        self.read_previous_run();
        let mut alarm_cause = None;
        loop {
            let mut flushes = Vec::new();
            let first_message = messages.recv_timeout(POLL_INTERVAL);
            if matches!(first_message, Err(RecvTimeoutError::Disconnected)) {
                return;
            }
            for message in first_message.into_iter().chain(messages.try_iter()) {
                match message {
                    Message::Commands(time, key, commands) => self.add_commands(time, key, commands),
                    Message::Records(records) => {
                        records.iter().for_each(|record| self.follow_record(record.clone()));
                        self.unwritten_records.extend(records);
                    }
                    Message::Flush(sender) => flushes.push(sender),
                }
            }
            self.add_results();
            self.add_configuration_change();
            let cause = self.write_records().err().map(|error| format!("{}: {error}", self.files.directory.display()));
            if std::mem::replace(&mut alarm_cause, cause.clone()) != cause {
                (self.context.set_alarm)(AlarmKind::AuditFailed, cause);
            }
        }
    }

    fn read_previous_run(&mut self) {
        let summary = std::fs::read(self.files.directory.join(SUMMARY_FILE_NAME));
        self.summary = summary.ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let first_number = self.files.list_numbers().into_iter().rev().take(RECOVERED_FILE_COUNT).min();
        let mut next_position = first_number.map(|number| (number, 0));
        while let Some(Ok((records, position))) =
            next_position.map(|position| self.files.read_records(&(0..Time::MAX), position))
        {
            records.into_iter().for_each(|record| self.follow_record(record));
            next_position = position;
        }
    }

    /// Awaits the result of a command that this process has not received, unless the record has it.
    fn follow_record(&mut self, Record { time, id, receipt_id, key, action, loops, result }: Record) {
        let (subject, is_pending) =
            ((time, id, receipt_id.unwrap_or(id), key.into(), action.into()), result == AuditResult::Pending);
        for loop_id in loops.into_iter().flatten() {
            match result.is_open() {
                true => self.open_commands.insert(
                    (loop_id, id),
                    OpenCommand { subject: Subject::clone(&subject), command: None, is_pending },
                ),
                false => self.open_commands.remove(&(loop_id, id)),
            };
        }
    }

    fn add_commands(&mut self, time: Time, key: Arc<str>, commands: Vec<ReceivedCommand>) {
        let mut results = Results::new();
        for ReceivedCommand { loop_id, command, action, refusal } in commands {
            let (id, subject) = (command.id, (time, command.id, command.compute_receipt_id(), key.clone(), action));
            let result = refusal.map_or(AuditResult::Received, |reason| AuditResult::Refused { reason });
            if result == AuditResult::Received {
                let open_command = OpenCommand { subject: subject.clone(), command: Some(command), is_pending: false };
                self.open_commands.insert((loop_id, id), open_command);
            }
            results.entry((subject, result)).or_default().push(loop_id);
        }
        self.add_records(results);
    }

    fn add_results(&mut self) {
        let (mailbox, mut results) = ((self.context.read_node)().command_mailbox, Results::new());
        self.open_commands.retain(|&(loop_id, _), OpenCommand { subject, command, is_pending }| {
            let snapshot = mailbox.read_status(loop_id).map(|status| status.certified);
            let verdict = match snapshot.map(|snapshot| (snapshot.decode_commands(), snapshot.period)) {
                None => Verdict::Unknown,
                Some((None, _)) => Verdict::Open,
                Some((Some(state), period)) => match command.as_ref().filter(|_| !*is_pending) {
                    None => state.find_effect(subject.2).map_or(Verdict::Unknown, Verdict::Accepted),
                    Some(command) => match state.find_verdict(command, period) {
                        // This replica's state may be older than the one that the sender has read.
                        Verdict::Unknown if period < *command.periods.end() => Verdict::Open,
                        verdict => verdict,
                    },
                },
            };
            let result = match verdict {
                Verdict::Open => return true,
                Verdict::Accepted(Effect::Pending) if std::mem::replace(is_pending, true) => return true,
                Verdict::Accepted(Effect::Pending) => AuditResult::Pending,
                Verdict::Accepted(Effect::InEffect(period)) => AuditResult::InEffect { period },
                Verdict::Accepted(Effect::Expired) => AuditResult::Expired,
                Verdict::Accepted(Effect::Removed) => AuditResult::Cancelled,
                Verdict::Accepted(Effect::Failed) => AuditResult::Failed { reason: CONVERSION_FAILURE.into() },
                Verdict::Conflict | Verdict::Lapsed => AuditResult::Lapsed,
                Verdict::Unknown => AuditResult::Unknown,
            };
            let is_open = result == AuditResult::Pending;
            results.entry((subject.clone(), result)).or_default().push(loop_id);
            is_open
        });
        self.add_records(results);
    }

    fn add_records(&mut self, results: Results) {
        for (((time, id, receipt_id, key, action), result), loop_ids) in results {
            let loops = create_ranges(loop_ids);
            self.unwritten_records.push(Record {
                time,
                id,
                receipt_id: result.is_open().then_some(receipt_id),
                key: key.to_string(),
                action: action.to_string(),
                loops,
                result,
            });
        }
    }

    /// The first configuration of a data directory is no change.
    fn add_configuration_change(&mut self) {
        let configuration = (self.context.read_configuration)();
        if self.configuration.replace(configuration.clone()).is_some_and(|known| Arc::ptr_eq(&known, &configuration)) {
            return;
        }
        let summary = ConfigurationSummary::new(&configuration);
        let previous = self.summary.replace(summary.clone());
        self.is_summary_saved &= previous.as_ref() == Some(&summary);
        self.unwritten_records
            .extend(previous.and_then(|previous| summary.create_record(&previous, read_system_clock().now)));
    }

    fn write_records(&mut self) -> io::Result<()> {
        self.unwritten_records.drain(..self.unwritten_records.len().saturating_sub(QUEUE_LENGTH_MAX));
        if !self.unwritten_records.is_empty() {
            self.files.append_records(&self.unwritten_records)?;
            self.unwritten_records.clear();
        }
        if !self.is_summary_saved {
            create_directory_durably(&self.files.directory)?;
            write_atomically(&self.files.directory.join(SUMMARY_FILE_NAME), &serde_json::to_vec(&self.summary)?)?;
            self.is_summary_saved = true;
        }
        Ok(())
    }
}
