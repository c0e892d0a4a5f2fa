//! Writes a replica's audit log on a thread of its own, so that no command waits for the disk.

use super::changes::ConfigurationSummary;
use super::files::LogFiles;
use super::open_commands::{OpenCommands, ReceivedCommand};
use super::record::Record;
use super::recovery::get_key_name;
use super::repair::Repair;
use crate::ServiceContext;
use crate::artifacts::ArtifactStore;
use crate::dispatch::describe_action;
use anyhow::Result;
use parking_lot::Mutex;
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::Handlers;
use quorumloop_controller::commands::{Action, Command};
use quorumloop_engine::Cluster;
use quorumloop_node::{read_system_clock, write_atomically};
use quorumloop_wire::{LoopId, Time};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash, Hasher, RandomState};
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

enum Message {
    /// With their time of arrival, and the name of their key.
    Commands(Time, Arc<str>, Vec<ReceivedCommand>),
    /// From the peers' logs.
    Records(Vec<Record>),
    /// It gets whether the disk has the earlier records, and every result that the states show.
    Flush(Sender<bool>),
}

/// Passes commands to the thread.
pub(crate) struct AuditRecorder {
    sender: SyncSender<Message>,
    pub repair: Arc<Repair>,
    /// By the hash of a request's commands and answers: when it was logged.
    recent_requests: Mutex<BTreeMap<u64, Instant>>,
    /// A key's holder must not be able to compute a collision.
    hash_keys: RandomState,
}

impl AuditRecorder {
    /// Starts the thread, and makes the node answer requests for the log.
    pub fn start_service(
        handlers: &mut Handlers,
        context: &ServiceContext,
        artifacts: Arc<ArtifactStore>,
    ) -> Result<Self> {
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
            artifacts,
            open_commands: OpenCommands::default(),
            unwritten_records: Vec::new(),
            configuration: None,
            summary: None,
            is_summary_saved: true,
        };
        let repair_sender = sender.clone();
        let repair = Repair::start_thread(context.clone(), writer.files.clone(), move |records| {
            records.chunks(QUEUE_LENGTH_MAX / 2).all(|chunk| {
                let (sender, completion) = channel();
                _ = [Message::Records(chunk.into()), Message::Flush(sender)].map(|message| repair_sender.send(message));
                completion.recv() == Ok(true)
            })
        })?;
        quorumloop_node::spawn_service_thread("audit", move || writer.write_log(&messages))?;
        Ok(Self { sender, repair, recent_requests: Mutex::default(), hash_keys: RandomState::new() })
    }

    /// True unless the same commands have recently got the same answers.
    fn is_new_request(&self, commands: &[ReceivedCommand]) -> bool {
        let (mut hasher, mut recent_requests) = (self.hash_keys.build_hasher(), self.recent_requests.lock());
        for ReceivedCommand { loop_id, command, refusal, .. } in commands {
            let base = command.base.map(|base| (base.epoch, base.version, base.trip_count));
            (loop_id, command.compute_receipt_id(), base, refusal.is_some()).hash(&mut hasher);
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

/// Returns the action of `command`, in the same words on all replicas.
pub(crate) fn describe_for_log(cluster: &Cluster, artifacts: &ArtifactStore, command: &Command) -> Arc<str> {
    match command.action {
        Action::Switch(hash) => artifacts.describe_switch(hash).into(),
        _ => describe_action(cluster, command).into(),
    }
}

struct Writer {
    context: ServiceContext,
    files: LogFiles,
    artifacts: Arc<ArtifactStore>,
    open_commands: OpenCommands,
    unwritten_records: Vec<Record>,
    configuration: Option<Arc<Configuration>>,
    summary: Option<ConfigurationSummary>,
    is_summary_saved: bool,
}

impl Writer {
    fn write_log(mut self, messages: &Receiver<Message>) {
        self.read_previous_run();
        let mut alarm_cause = None;
        // The first record must not wait for the directory's syncs, which take longer than the checkpoint that confirms it.
        _ = self.files.prepare_file();
        loop {
            let mut flushes = Vec::new();
            let first_message = messages.recv_timeout(POLL_INTERVAL);
            if matches!(first_message, Err(RecvTimeoutError::Disconnected)) {
                return;
            }
            let mailbox = (self.context.read_node)().command_mailbox;
            let executed_commands = mailbox.take_executed_commands();
            for message in first_message.into_iter().chain(messages.try_iter()) {
                match message {
                    Message::Commands(time, key, commands) => {
                        self.unwritten_records.extend(self.open_commands.add_commands(time, key, commands))
                    }
                    Message::Records(records) => {
                        self.open_commands.follow_records(records.iter().cloned());
                        self.unwritten_records.extend(records);
                    }
                    Message::Flush(sender) => flushes.push(sender),
                }
            }
            self.add_executed_commands(executed_commands);
            self.unwritten_records.extend(self.open_commands.take_results(&mailbox));
            drop(mailbox);
            self.add_configuration_change();
            let cause = self.write_records().err().map(|error| format!("{}: {error}", self.files.directory.display()));
            flushes.into_iter().for_each(|sender| _ = sender.send(cause.is_none()));
            if std::mem::replace(&mut alarm_cause, cause.clone()) != cause {
                (self.context.set_alarm)(AlarmKind::AuditFailed, cause);
            }
        }
    }

    fn read_previous_run(&mut self) {
        let summary = std::fs::read(self.files.directory.join(SUMMARY_FILE_NAME));
        self.summary = summary.ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        if let Some(first_number) = self.files.list_numbers().into_iter().rev().take(RECOVERED_FILE_COUNT).min() {
            self.open_commands.follow_records(self.files.list_records(0..Time::MAX, (first_number, 0)));
        }
    }

    /// Logs those of `commands` whose requests have not reached this replica.
    fn add_executed_commands(&mut self, mut commands: Vec<(LoopId, Command)>) {
        commands.retain(|(loop_id, command)| !self.open_commands.has_command(*loop_id, command));
        let (configuration, mut commands_by_signer) =
            ((self.context.read_configuration)(), BTreeMap::<_, Vec<_>>::new());
        for (loop_id, command) in commands {
            let action = describe_for_log(&configuration.cluster, &self.artifacts, &command);
            commands_by_signer.entry(command.signer).or_default().push(ReceivedCommand {
                loop_id,
                command,
                action,
                refusal: None,
            });
        }
        for (signer, commands) in commands_by_signer {
            let key = get_key_name(&configuration, signer).into();
            self.unwritten_records.extend(self.open_commands.add_commands(read_system_clock().now, key, commands));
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
        if !self.unwritten_records.is_empty() {
            let result = self.files.append_records(&self.unwritten_records);
            let kept_count = if result.is_ok() { 0 } else { QUEUE_LENGTH_MAX };
            self.unwritten_records.drain(..self.unwritten_records.len().saturating_sub(kept_count));
            result?;
            _ = self.files.prepare_file();
        }
        if !self.is_summary_saved {
            self.files.prepare_file()?;
            write_atomically(&self.files.directory.join(SUMMARY_FILE_NAME), &serde_json::to_vec(&self.summary)?)?;
            self.is_summary_saved = true;
        }
        Ok(())
    }
}
