//! The commands in a loop's replicated state. `rules` changes them, and `encoding` has their bytes.

use arrayvec::ArrayVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Base, Command, CommandValues, RequestOrder, ScheduleState, SignerId, Target};
use crate::{ArtifactHash, UtcInterval};

/// The started and the pending commands that a loop keeps. Each one adds to the state that every step copies.
pub const ENTRY_COUNT_MAX: usize = 6;
/// The entries whose bytes a schedule takes. One that it keeps takes those of a further entry.
pub(super) const SCHEDULE_ENTRY_COUNT: usize = 2;
/// The last accepted commands whose outcome a client can read.
pub const RECEIPT_COUNT_MAX: usize = 8;

/// The id in the receipt of a change that no client waits for.
pub(super) const EVENT_ID: u64 = 0;

/// The command part of one loop's state. The default is that of a loop that has had no command.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommandState {
    /// The period of the epoch's first step.
    pub epoch: i64,
    /// The operator's trips so far.
    pub trip_count: u32,
    /// They identify the last two of those, newest first; 0 is none. An actuator node tells histories apart by them.
    pub trip_tags: [u16; 2],
    /// An operator's trip is in force. Its latching values, if it has any, are the only entry.
    pub is_tripped: bool,
    /// A command has been in force.
    pub has_had_command: bool,
    /// The period of the step that added the last receipt, if there is one.
    pub change_period: i64,
    /// The last explicit sequence number, or 0.
    pub last_sequence: u64,
    /// The commands that have started and can still be in force, newest first. Each outlasts the ones before it.
    pub started: ArrayVec<Entry, ENTRY_COUNT_MAX>,
    /// The commands that have not started, in the order of their starts.
    pub pending: ArrayVec<Entry, ENTRY_COUNT_MAX>,
    /// It gives the values while no command has started.
    pub schedule: Option<ScheduleState>,
    /// The version that the first receipt's command consumed. Each later one follows from it and the ids.
    pub first_version: u64,
    /// Oldest first.
    pub receipts: ArrayVec<Receipt, RECEIPT_COUNT_MAX>,
    /// When the latest requests were issued.
    pub order: RequestOrder,
    /// The controller and the parameters of the loop's steps.
    pub program: ProgramReference,
}

/// What a loop's state holds of its [`ProgramArtifact`](crate::ProgramArtifact).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProgramReference {
    /// The default stands for the configured controller with its default parameters, which needs no artifact.
    pub hash: ArtifactHash,
    /// What a conversion of the state must know without the artifact.
    pub origin: ProgramOrigin,
}

/// Where a loop's controller and parameters come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ProgramOrigin {
    /// Both come from a configuration file.
    #[default]
    File,
    /// A command has changed parameters of the configured controller.
    Parameters,
    /// A command has deployed the controller with this fingerprint.
    Controller(u64),
}

/// A command with values. Times are UTC in nanoseconds since 1970.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Entry {
    /// [`Command::compute_receipt_id`].
    pub id: u64,
    /// [`Command::signer`].
    pub signer: SignerId,
    /// The number by which the operator knows it.
    pub sequence: u64,
    /// Present while it is pending.
    pub start: Option<i64>,
    /// The first period whose step got `target`.
    pub effect_period: Option<i64>,
    /// When `fallback` replaces `target`, or the entry ends.
    pub expiry: Option<i64>,
    /// The values that it gives.
    pub target: Target,
    /// The values after `expiry`.
    pub fallback: Option<Target>,
    /// It has expired, and `target` is its former fallback.
    pub is_fallback: bool,
    /// A schedule was loaded after it, and it starts no later than the first row. Once it has no expiry, that row ends it.
    pub precedes_schedule: bool,
}

/// Says that a command has consumed a version, and what became of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// [`Command::compute_receipt_id`].
    pub id: u64,
    /// What became of it.
    pub effect: Effect,
}

/// What became of an accepted command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effect {
    /// No step has got its values yet.
    Pending,
    /// The step of this period was the first with it.
    InEffect(i64),
    /// It expired before any step got its values.
    Expired,
    /// A trip, a cancellation or a later command removed it before any step got its values.
    Removed,
    /// It was a switch whose controller has not converted the state, so the former program runs on.
    Failed,
}

/// What a state proves about a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// A step has accepted it.
    Accepted(Effect),
    /// No step has accepted it, but one still can.
    Open,
    /// Another command has consumed its base, so no step has accepted it or will.
    Conflict,
    /// Its periods or its epoch have ended without it.
    Lapsed,
    /// The receipts do not reach back to its base, or the state is older than that.
    Unknown,
}

impl Entry {
    /// When it stops giving values.
    pub(super) fn get_end(&self) -> i64 {
        self.expiry.filter(|_| self.fallback.is_none()).unwrap_or(i64::MAX)
    }
}

/// A hash, because a counter would repeat after lost steps, and so let a command consume a state that it has not read.
fn derive_version(version: u64, id: u64) -> u64 {
    xxh3_64_with_seed(&id.to_le_bytes(), version)
}

impl CommandState {
    /// Lists the base version of each receipt, and then the present version.
    pub fn list_versions(&self) -> impl Iterator<Item = u64> {
        let later_versions = self.receipts.iter().scan(self.first_version, |version, receipt| {
            *version = derive_version(*version, receipt.id);
            Some(*version)
        });
        std::iter::once(self.first_version).chain(later_versions)
    }

    /// Returns what a command for this state must name.
    pub fn get_base(&self) -> Base {
        let version = self.list_versions().last().unwrap_or(self.first_version);
        Base { epoch: self.epoch, version, trip_count: self.trip_count }
    }

    /// Consumes the present version for `command`, and returns the id of its receipt.
    pub(crate) fn accept_command(&mut self, command: &Command, effect: Effect, period: i64) -> u64 {
        let id = command.compute_receipt_id();
        self.add_receipt(Receipt { id, effect }, period);
        self.order.note_issue(command);
        id
    }

    /// True if this state or, as far as the receipts reach back, an earlier one has had `version`.
    pub fn has_had_version(&self, version: u64) -> bool {
        self.list_versions().any(|other| other == version)
    }

    /// True if the receipts show that no switch has followed `version`.
    pub(super) fn has_kept_program_since(&self, version: u64) -> bool {
        let index = self.list_versions().position(|other| other == version);
        index.is_some_and(|index| self.receipts[index..].iter().all(|receipt| receipt.id % 2 == 1))
    }

    /// Consumes the present version.
    pub(super) fn add_receipt(&mut self, receipt: Receipt, period: i64) {
        self.change_period = period;
        if self.receipts.is_full() {
            self.first_version = derive_version(self.first_version, self.receipts.remove(0).id);
        }
        self.receipts.push(receipt);
    }

    /// Returns the period and the receipt of the last accepted command.
    pub fn find_last_change(&self) -> Option<(i64, Receipt)> {
        self.receipts.last().map(|&receipt| (self.change_period, receipt))
    }

    /// Lists the started entries, then the pending ones.
    pub fn list_entries(&self) -> impl Iterator<Item = &Entry> {
        self.started.iter().chain(&self.pending)
    }

    /// Returns the number of entries for which the state has room.
    pub(super) fn get_entry_limit(&self) -> usize {
        ENTRY_COUNT_MAX - self.schedule.as_ref().map_or(0, |it| SCHEDULE_ENTRY_COUNT + usize::from(it.kept.is_some()))
    }

    /// Lists the artifacts that the state names. See also [`ProgramArtifact::list_controllers`](crate::ProgramArtifact::list_controllers).
    pub fn list_artifacts(&self) -> impl Iterator<Item = ArtifactHash> + use<> {
        let hashes = self.schedule.as_ref().map(|schedule| [Some(schedule.hash), schedule.kept.map(|kept| kept.hash)]);
        let program_hash = Some(self.program.hash).filter(|&hash| hash != ArtifactHash::default());
        hashes.into_iter().flatten().flatten().chain(program_hash)
    }

    /// Returns when the started `entry` ends or falls back.
    pub fn find_expiry(&self, entry: &Entry) -> Option<i64> {
        let schedule = self.schedule.as_ref().filter(|schedule| entry.precedes_schedule && schedule.has_own_rows);
        entry.expiry.or(schedule.map(|schedule| schedule.window.get_start()))
    }

    /// True if a command that has started keeps the schedule from ever giving values.
    pub fn is_schedule_superseded(&self) -> bool {
        self.started.last().is_some_and(|entry| entry.get_end() == i64::MAX && !entry.precedes_schedule)
    }

    /// Returns the first start of a pending command that gives values forever, and is no trip.
    pub fn find_permanent_start(&self) -> Option<i64> {
        self.pending.iter().find(|entry| entry.get_end() == i64::MAX && !entry.has_trip())?.start
    }

    /// Returns when a row of the schedule replaces the oldest started entry, if a newer one is in force. A trip stays.
    pub(super) fn find_covered_replacement(&self) -> Option<i64> {
        let entry = self.started.get(1..)?.last().filter(|entry| entry.precedes_schedule && !entry.has_trip())?;
        let schedule = self.schedule.as_ref().filter(|schedule| schedule.has_own_rows)?;
        Some(schedule.window.get_start().max(entry.expiry.unwrap_or(0)))
    }

    /// Returns the next start or expiry that changes the command in force.
    pub fn find_next_change(&self) -> Option<i64> {
        let start = self.pending.first().and_then(|entry| entry.start);
        start.into_iter().chain(self.started.first().and_then(|entry| self.find_expiry(entry))).min()
    }

    /// Returns the values of the schedule's row, if the step with `interval` that left this state has got them.
    pub fn find_row_in_force(&self, interval: UtcInterval) -> Option<&CommandValues> {
        let schedule = self.schedule.as_ref().filter(|_| self.started.is_empty() && !self.is_ambiguous(interval))?;
        schedule.window.find_values(interval)
    }

    /// Returns the values of a command or a row that the step with `interval` that left this state has got.
    pub fn find_values_in_force(&self, interval: UtcInterval) -> Option<&CommandValues> {
        self.find_entry_in_force(interval).map(|entry| &entry.target.values).or(self.find_row_in_force(interval))
    }

    /// True if the step gets no values because they depend on a time that `interval` does not give.
    pub fn lacks_time(&self, interval: UtcInterval) -> bool {
        let has_timed_rows = self.schedule.as_ref().is_some_and(|schedule| schedule.is_timed(interval.earliest));
        self.is_ambiguous(interval) || interval.latest == i64::MAX && self.started.is_empty() && has_timed_rows
    }

    /// True if the command in force differs between the times of `interval`.
    pub fn is_ambiguous(&self, interval: UtcInterval) -> bool {
        self.find_next_change().is_some_and(|time| time <= interval.latest)
    }

    /// Returns the entry whose values the step with `interval` that left this state has got.
    pub fn find_entry_in_force(&self, interval: UtcInterval) -> Option<&Entry> {
        self.started.first().filter(|_| !self.is_ambiguous(interval))
    }

    /// Returns what became of the command whose receipt has `id`, if a receipt or an entry still shows that.
    pub fn find_effect(&self, id: u64) -> Option<Effect> {
        let find_in_entries = || {
            let entry = self.list_entries().find(|entry| entry.id == id && !entry.is_fallback)?;
            Some(entry.effect_period.map_or(Effect::Pending, Effect::InEffect))
        };
        self.receipts.iter().find(|receipt| receipt.id == id).map(|receipt| receipt.effect).or_else(find_in_entries)
    }

    /// Returns what this state, which is that of `period`, proves about `command`.
    pub fn find_verdict(&self, command: &Command, period: i64) -> Verdict {
        if let Some(effect) = self.find_effect(command.compute_receipt_id()) {
            return Verdict::Accepted(effect);
        }
        let is_trip = command.is_immediate_trip();
        match command.base {
            None if self.receipts.iter().any(|receipt| receipt.id > command.id) => Verdict::Conflict,
            // An accepted trip has raised the count, however many commands have followed it.
            Some(base) if is_trip && self.trip_count == base.trip_count && period < *command.periods.end() => {
                Verdict::Open
            }
            Some(base) if is_trip && self.trip_count == base.trip_count => Verdict::Lapsed,
            Some(base) if !self.has_had_version(base.version) => Verdict::Unknown,
            Some(base) if is_trip && self.trip_count > base.trip_count => Verdict::Conflict,
            Some(base) if !is_trip && self.get_base().version != base.version => Verdict::Conflict,
            Some(base) if !is_trip && self.epoch > base.epoch => Verdict::Lapsed,
            _ if period >= *command.periods.end() => Verdict::Lapsed,
            _ => Verdict::Open,
        }
    }
}
