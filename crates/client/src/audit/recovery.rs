//! Finds the commands that a replica's saved states have and its log lacks. No command waits for the log's disk, so a power loss
//! can fall between the two writes.

use super::files::LogFiles;
use super::merging::TIME_MARGIN;
use super::record::{AuditResult, Record};
use crate::ServiceContext;
use crate::dispatch::format_values;
use quorumloop_configuration::Configuration;
use quorumloop_controller::commands::{CommandState, Effect, NO_SIGNER, Receipt, SignerId};
use quorumloop_node::CheckpointFile;
use quorumloop_wire::{Certificate, LoopId, Time};
use rangemap::RangeSet;
use std::collections::BTreeMap;
use std::ops::Range;

const ACTION_TEXT: &str = "unrecorded command";
/// Key names have no such characters.
const UNKNOWN_KEY_NAME: &str = "(unknown)";

/// Returns the name of the key `signer`, for the log.
pub(super) fn get_key_name(configuration: &Configuration, signer: SignerId) -> String {
    configuration.operators.find_operator(signer).map_or(UNKNOWN_KEY_NAME.into(), |operator| operator.name.clone())
}

/// Omits the receipts of a due trip, whose id is 0, and of the replicas' revocations, whose id follows from their base.
fn list_operator_receipts(state: &CommandState) -> impl Iterator<Item = &Receipt> {
    let mut earlier_state = CommandState { first_version: state.first_version, ..CommandState::default() };
    state.receipts.iter().filter(move |&&receipt| {
        let revocation_id = earlier_state.get_base().version | 1;
        earlier_state.receipts.push(receipt);
        ![0, revocation_id].contains(&receipt.id)
    })
}

/// Returns the key's name and the action, as far as `state` shows them.
fn describe_receipt(configuration: &Configuration, state: &CommandState, receipt: &Receipt) -> [String; 2] {
    let entry = state.list_entries().find(|entry| entry.id == receipt.id && !entry.is_fallback);
    let schedule = state.schedule.as_ref().filter(|schedule| schedule.id == receipt.id);
    let (signer, details) = match (entry, schedule) {
        (Some(entry), _) => {
            let program = &configuration.cluster.program;
            (entry.signer, format!(": dispatch {}", format_values(program, program.get_value_names(), &entry.target)))
        }
        (_, Some(schedule)) => (schedule.signer, format!(": schedule load {:.12}", schedule.hash)),
        _ if state.is_tripped && state.receipts.last() == Some(receipt) => {
            (NO_SIGNER, ", after which the loop is tripped".into())
        }
        _ => (NO_SIGNER, String::new()),
    };
    [get_key_name(configuration, signer), format!("{ACTION_TEXT}{details}")]
}

/// The receipts in the checkpoint file with which a replica has started.
#[derive(Default)]
pub(super) struct SavedReceipts(BTreeMap<u64, Vec<(Record, RangeSet<LoopId>)>>);

impl SavedReceipts {
    /// Returns those whose step lies within `times`.
    pub fn read_from_checkpoints(context: &ServiceContext, times: &Range<Time>) -> Self {
        let (configuration, mut receipts) = ((context.read_configuration)(), Self::default());
        let cluster = &configuration.cluster;
        let bytes = std::fs::read(CheckpointFile::get_path(&context.data_directory)).unwrap_or_default();
        let certificates = CheckpointFile::decode(&bytes, &cluster.id).map(|file| file.certificates);
        for (loop_id, certificate) in certificates.unwrap_or_default() {
            let state = Certificate::parse_state(&certificate).ok();
            let state = state.filter(|_| cluster.is_current_certificate(loop_id, &certificate));
            if let Some(state) = state.map(|state| cluster.program.get_command_state(state)) {
                receipts.add_state(&configuration, loop_id, &state, times);
            }
        }
        receipts
    }

    fn add_state(&mut self, configuration: &Configuration, loop_id: LoopId, state: &CommandState, times: &Range<Time>) {
        for receipt in list_operator_receipts(state) {
            // Only the last receipt has the period of its acceptance. Another one without effect is not known to be recent.
            let period = match receipt.effect {
                _ if state.receipts.last() == Some(receipt) => state.change_period,
                Effect::InEffect(period) => period,
                _ => continue,
            };
            let time = configuration.cluster.settings.timing.get_tick(period);
            if !times.contains(&time) {
                continue;
            }
            let [key, action] = describe_receipt(configuration, state, receipt);
            let result = AuditResult::from(receipt.effect);
            let record = Record { time, id: receipt.id, receipt_id: None, key, action, loops: Vec::new(), result };
            let records = self.0.entry(receipt.id).or_default();
            match records.iter_mut().find(|(other, _)| *other == record) {
                Some((_, loops)) => loops.insert(loop_id..loop_id + 1),
                None => records.push((record, RangeSet::from_iter(std::iter::once(loop_id..loop_id + 1)))),
            }
        }
    }

    /// Returns a record for each receipt that `files` lack.
    pub fn create_missing_records(mut self, files: &LogFiles) -> Vec<Record> {
        let Some(first_time) = self.0.values().flatten().map(|(record, _)| record.time).min() else {
            return Vec::new();
        };
        // The recent records usually suffice. A command can be much older than its effect, and the clock may have been wrong.
        for times in [first_time - TIME_MARGIN..Time::MAX, Time::MIN..first_time - TIME_MARGIN] {
            if self.0.is_empty() {
                break;
            }
            files.list_records(times, (0, 0)).for_each(|record| self.remove_record(&record));
        }
        let records = self.0.into_values().flatten();
        records.map(|(record, loops)| Record { loops: loops.into_iter().collect(), ..record }).collect()
    }

    fn remove_record(&mut self, record: &Record) {
        let Some(records) = self.0.get_mut(&record.get_receipt_id()) else { return };
        records.retain_mut(|(_, loops)| {
            record.loops.iter().for_each(|range| loops.remove(range.clone()));
            !loops.is_empty()
        });
        if records.is_empty() {
            self.0.remove(&record.get_receipt_id());
        }
    }
}
