//! How a step changes a loop's commands. The rules read only the state and the frame, so their result depends on no
//! replica's memory, clock or order of arrival.

use super::state::{EVENT_ID, SCHEDULE_ENTRY_COUNT};
use super::{
    Action, Base, Command, CommandState, ENTRY_COUNT_MAX, Effect, Entry, NO_SIGNER, Receipt, RequestOrder,
    ScheduleState, SequenceRule, Setting, SignerId,
};
use crate::{LoopTime, SetTimeError, UTC_MAX};

/// The step in which a rule applies.
#[derive(Clone, Copy, Debug)]
pub struct StepTime {
    /// The step's period.
    pub period: i64,
    /// The length of a period.
    pub period_ns: i64,
}

/// Why a step does not accept a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The step's period is not among the command's.
    #[error("it is not valid in this period")]
    NotDue,
    /// The state is not the one that the sender has read.
    #[error("the loop's commands or its epoch have changed since the sender read them")]
    OutdatedBase,
    /// The loop is in an operator's trip.
    #[error("the loop is in an operator's trip, which only `quorumloop reset` ends")]
    Tripped,
    /// Its explicit sequence number is repeated or outdated.
    #[error(
        "replayed or superseded: sequence is {sequence}, expected above {last_sequence}; --reset-sequence starts a new \
         numbering"
    )]
    Superseded {
        /// The command's number.
        sequence: u64,
        /// The number that it had to exceed.
        last_sequence: u64,
    },
    /// It has a start, an expiry or rows, and the loop has no offset to UTC.
    #[error("the loop's time is unknown, so it takes no delay, duration or schedule; run `quorumloop set-time`")]
    TimeUnknown,
    /// It would remove latching values whose time may have come.
    #[error(
        "the loop's time is unknown, and a scheduled trip may be due; run `quorumloop set-time`, or `quorumloop trip` and \
         `quorumloop reset`"
    )]
    TripMayBeDue,
    /// The loop has no room for it.
    #[error(
        "a loop keeps at most {ENTRY_COUNT_MAX} commands that are pending or that it can return to, and at most {} \
         pending ones, where a schedule counts as {SCHEDULE_ENTRY_COUNT}, and another key's that it \
         continues as 1; use --cancel-pending, or give this one a fallback or no expiry",
        ENTRY_COUNT_MAX - 1
    )]
    TooManyEntries,
    /// The loop's time refuses the signed one.
    #[error(transparent)]
    SetTime(#[from] SetTimeError),
}

impl CommandState {
    /// Applies `command` in `step`, for which `time` has advanced. After an error, nothing has changed.
    pub fn apply_command(&mut self, command: &Command, time: &mut LoopTime, step: StepTime) -> Result<(), Refusal> {
        let (mut state, mut new_time) = (self.clone(), *time);
        // A revoked command must not start, even if its time has passed in an outage.
        if !matches!(command.action, Action::Revoke(_)) {
            state.apply_due_changes(&new_time, step);
        }
        state.apply_action(command, &mut new_time, step)?;
        state.advance_to(&new_time, step);
        (*self, *time) = (state, new_time);
        Ok(())
    }

    /// Checks that this is a state that `command` may change, in a period that it names.
    pub(crate) fn check_base(&self, command: &Command, period: i64) -> Result<(), Refusal> {
        let is_current = match command.base {
            // Neither other commands nor new epochs can keep out a trip.
            Some(base) if command.is_immediate_trip() => {
                self.trip_count <= base.trip_count && self.find_effect(command.compute_receipt_id()).is_none()
            }
            Some(base) => base == self.get_base(),
            None => self.receipts.iter().all(|receipt| receipt.id < command.id),
        };
        if !is_current {
            return Err(Refusal::OutdatedBase);
        }
        command.periods.contains(&period).then_some(()).ok_or(Refusal::NotDue)
    }

    fn apply_action(&mut self, command: &Command, time: &mut LoopTime, step: StepTime) -> Result<(), Refusal> {
        let mut id = command.id;
        if !matches!(command.action, Action::TimeOffer(_) | Action::ScheduleRows(_)) {
            self.check_base(command, step.period)?;
            let effect = match command.action {
                Action::Set(_) | Action::LoadSchedule { .. } => Effect::Pending,
                _ => Effect::InEffect(step.period),
            };
            id = self.accept_command(command, effect, step.period);
        }
        if command.is_immediate_trip() {
            // Steps with trips may have been lost since the sender read its base.
            self.trip_count = command.base.map_or(self.trip_count, |base| base.trip_count);
        }
        match &command.action {
            Action::Set(setting) => self.add_setting((command, id), setting, time, step)?,
            Action::Trip => self.start_trip(None, step.period),
            Action::Reset if self.is_tripped => {
                self.started.clear();
                self.is_tripped = false;
            }
            Action::Reset | Action::KeepProgram => {}
            Action::CancelPending => self.cancel_pending(time)?,
            &Action::SetTime(utc) => self.set_time(command, utc, time, step)?,
            Action::Revoke(signers) => {
                let is_revoked = |signer| ![NO_SIGNER, command.signer].contains(&signer) && !signers.contains(&signer);
                self.remove_pending(|entry| entry.is_revocable() && is_revoked(entry.signer));
                self.remove_covered(|entry| !entry.has_trip() && is_revoked(entry.signer));
                self.revoke_schedules(id, time, is_revoked);
            }
            &Action::LoadSchedule { hash, utc, continuation } => {
                if self.is_tripped {
                    return Err(Refusal::Tripped);
                }
                self.adopt_time(command, utc, time, step)?;
                time.find_offset().ok_or(Refusal::TimeUnknown)?;
                self.load_schedule((id, command.signer), hash, continuation)?;
            }
            Action::ClearSchedule => _ = self.remove_schedule(),
            // Only a prediction gets here. A step converts the state first, which can fail.
            &Action::Switch(hash) => self.program.hash = hash,
            Action::ScheduleRows(window) => self.store_rows(command.id, window, time, step.period)?,
            &Action::TimeOffer(offer) => {
                // A schedule's times come from no offset, so they cannot contradict synchronized clocks.
                let has_timed_entries = self.find_next_change().is_some();
                self.shift_entries(
                    time.accept_offer(offer, step.period, step.period_ns, has_timed_entries).unwrap_or(0),
                );
            }
        }
        Ok(())
    }

    fn add_setting(
        &mut self,
        (command, id): (&Command, u64),
        setting: &Setting,
        time: &mut LoopTime,
        step: StepTime,
    ) -> Result<(), Refusal> {
        let is_trip = command.is_immediate_trip();
        if self.is_tripped && !is_trip {
            return Err(Refusal::Tripped);
        }
        self.use_sequence(setting)?;
        let mut entry = Entry {
            id,
            signer: command.signer,
            sequence: setting.sequence,
            target: setting.target.clone(),
            ..Entry::default()
        };
        if is_trip {
            // Under a program that its sender has not read, the values may not latch, and so run the equipment.
            let is_classified = |base: Base| self.has_kept_program_since(base.version);
            let keeps_values = !command.is_operator_request || command.base.is_some_and(is_classified);
            self.start_trip(keeps_values.then_some(entry), step.period);
            if !keeps_values {
                self.note_effect(id, Effect::InEffect(step.period));
            }
            return Ok(());
        }
        if setting.cancels_pending {
            self.cancel_pending(time)?;
        }
        let duration_period_count = setting.duration_period_count.filter(|_| !setting.target.is_latching);
        if setting.delay_period_count == 0 && duration_period_count.is_none() {
            // Without an offset, any pending entry may be older than this command, and must not replace it later.
            if self.is_ambiguous(time.get_interval()) {
                self.cancel_pending(time)?;
            }
            self.start_entry(entry);
            self.note_requested_start(command, setting, time, step);
            return Ok(());
        }
        self.adopt_time(command, setting.utc, time, step)?;
        let start_period = command.periods.start().saturating_add_unsigned(setting.delay_period_count);
        let start = time.find_utc(start_period, step.period_ns).ok_or(Refusal::TimeUnknown)?;
        if command.is_operator_request {
            self.align_entries(start, step.period_ns);
        }
        let add_duration = |count: u64| start.saturating_add_unsigned(count.saturating_mul(step.period_ns as u64));
        entry.expiry = duration_period_count.map(|count| add_duration(count).clamp(1, UTC_MAX));
        entry.fallback = setting.fallback.clone().filter(|_| entry.expiry.is_some());
        self.insert_entry(entry, start.clamp(time.get_interval().earliest.min(UTC_MAX), UTC_MAX), time)?;
        if setting.delay_period_count == 0 {
            let order = self.order;
            self.apply_due_changes(time, step);
            self.order = order;
            self.note_requested_start(command, setting, time, step);
        }
        Ok(())
    }

    /// For a `setting` without a delay.
    fn note_requested_start(&mut self, command: &Command, setting: &Setting, time: &LoopTime, step: StepTime) {
        if setting.sequence_rule == SequenceRule::Renewal {
            return;
        }
        let lateness = setting.late_period_count.saturating_mul(step.period_ns as u64);
        if let Some(utc) = time.find_utc(*command.periods.start(), step.period_ns).or(setting.utc) {
            self.order.note_start(utc.saturating_sub_unsigned(lateness));
        }
    }

    /// Gives every start and expiry the fraction of a period that `tick` has. A stored time is the requested one in whole
    /// periods, plus that fraction of the offset under which it was added. Equal requests so compare as equal across epochs.
    fn align_entries(&mut self, tick: i64, period_ns: i64) {
        let fraction = tick.saturating_sub(round_to_period(tick, period_ns));
        self.change_entry_times(|time| round_to_period(time, period_ns).saturating_add(fraction));
    }

    /// Gives the sender's `utc` to a loop that has no time, unless anything in the state depends on the time.
    fn adopt_time(
        &mut self,
        command: &Command,
        utc: Option<i64>,
        time: &mut LoopTime,
        step: StepTime,
    ) -> Result<(), Refusal> {
        // Nobody has declared the sender's clock right, so it may not contradict the lower bound.
        let age_ns = step.period.saturating_sub(*command.periods.start()).saturating_mul(step.period_ns);
        let utc = utc.filter(|utc| !time.is_before_lower_bound(utc.saturating_add(age_ns)));
        let utc = utc.filter(|_| time.find_offset().is_none() && !self.is_timed(time));
        utc.map_or(Ok(()), |utc| self.set_time(command, utc, time, step))
    }

    /// True if a start, an expiry or a row lies ahead.
    fn is_timed(&self, time: &LoopTime) -> bool {
        self.find_next_change().is_some()
            || self.schedule.as_ref().is_some_and(|schedule| schedule.is_timed(time.get_interval().earliest))
    }

    /// Lists the keys whose revocation would remove something.
    pub fn list_revocable_signers(&self) -> impl Iterator<Item = SignerId> {
        let covered = self.started.iter().skip(1).filter(|entry| !entry.has_trip());
        let signers = self.pending.iter().filter(|entry| entry.is_revocable()).chain(covered).map(|entry| entry.signer);
        let schedule_signers = self.schedule.iter().flat_map(|it| [Some(it.signer), it.kept.map(|kept| kept.signer)]);
        signers.chain(schedule_signers.flatten()).filter(|&signer| signer != NO_SIGNER)
    }

    fn use_sequence(&mut self, &Setting { sequence, sequence_rule, .. }: &Setting) -> Result<(), Refusal> {
        match sequence_rule {
            SequenceRule::Label | SequenceRule::Renewal => {}
            SequenceRule::Increase if sequence <= self.last_sequence => {
                return Err(Refusal::Superseded { sequence, last_sequence: self.last_sequence });
            }
            SequenceRule::Increase | SequenceRule::Restart => self.last_sequence = sequence,
        }
        Ok(())
    }

    /// Adds a timed entry. One position is left to started entries, so that a permanent command always has room.
    fn insert_entry(&mut self, entry: Entry, start: i64, time: &LoopTime) -> Result<(), Refusal> {
        let is_due = start <= time.get_interval().earliest;
        let kept_count = self.started.iter().filter(|other| !is_due || other.get_end() > entry.get_end()).count();
        if kept_count.max(usize::from(!is_due)) + self.pending.len() >= self.get_entry_limit() {
            return Err(Refusal::TooManyEntries);
        }
        let index = self.pending.partition_point(|other| other.start <= Some(start));
        self.pending.insert(index, Entry { start: Some(start), ..entry });
        Ok(())
    }

    fn set_time(&mut self, command: &Command, utc: i64, time: &mut LoopTime, step: StepTime) -> Result<(), Refusal> {
        let shift = time.set_time((*command.periods.start(), utc), step.period, step.period_ns, self.is_timed(time))?;
        self.shift_entries(shift);
        Ok(())
    }

    fn shift_entries(&mut self, shift: i64) {
        self.change_entry_times(|time| time.saturating_add(shift));
    }

    /// `change_time` must be monotonic.
    fn change_entry_times(&mut self, change_time: impl Fn(i64) -> i64) {
        let entries = self.started.iter_mut().chain(&mut self.pending);
        for time in entries.flat_map(|entry| [&mut entry.start, &mut entry.expiry]).flatten() {
            *time = change_time(*time).clamp(1, UTC_MAX);
        }
        // Two expiries may have become equal, and each started entry must outlast the newer ones.
        self.started.take().into_iter().rev().for_each(|entry| self.start_entry(entry));
    }

    fn cancel_pending(&mut self, time: &LoopTime) -> Result<(), Refusal> {
        if self.is_ambiguous(time.get_interval()) && self.list_entries().any(Entry::has_trip) {
            return Err(Refusal::TripMayBeDue);
        }
        self.remove_pending(|_| true);
        Ok(())
    }

    fn remove_pending(&mut self, is_removed: impl Fn(&Entry) -> bool) {
        for entry in self.pending.take() {
            if is_removed(&entry) { self.note_effect(entry.id, Effect::Removed) } else { self.pending.push(entry) }
        }
    }

    /// Removes started entries to which the loop could return, but not the one in force.
    fn remove_covered(&mut self, is_removed: impl Fn(&Entry) -> bool) {
        for (index, entry) in self.started.take().into_iter().enumerate() {
            match index > 0 && is_removed(&entry) {
                true => self.note_effect(entry.id, Effect::Removed),
                false => self.started.push(entry),
            }
        }
    }

    /// Only a command's first effect counts.
    pub(super) fn note_effect(&mut self, id: u64, effect: Effect) {
        for receipt in self.receipts.iter_mut().filter(|receipt| receipt.id == id && receipt.effect == Effect::Pending)
        {
            receipt.effect = effect;
        }
    }

    /// Makes `entry` the newest, and removes those that it outlasts.
    fn start_entry(&mut self, entry: Entry) {
        while self.started.first().is_some_and(|other| other.get_end() <= entry.get_end()) {
            let outlasted = self.started.remove(0);
            self.note_effect(outlasted.id, Effect::Removed);
        }
        self.started.insert(0, Entry { start: None, ..entry });
    }

    /// `entry` has the trip's latching values.
    fn start_trip(&mut self, entry: Option<Entry>, period: i64) {
        self.remove_pending(|_| true);
        self.remove_schedule();
        self.started.take().iter().for_each(|other| self.note_effect(other.id, Effect::Removed));
        self.started.extend(entry.map(|entry| Entry { start: None, expiry: None, fallback: None, ..entry }));
        (self.is_tripped, self.has_had_command) = (true, true);
        self.trip_count = self.trip_count.saturating_add(1);
        // The commands in earlier recordings set no order, and their states must be reproduced without tags.
        if self.order != RequestOrder::default() {
            let tag = xxhash_rust::xxh3::xxh3_64(&period.to_le_bytes()) as u16;
            self.trip_tags = [tag.max(1), self.trip_tags[0]];
        }
    }

    /// Does what a `step` without a command does. `time` has advanced for it.
    pub fn advance_to(&mut self, time: &LoopTime, step @ StepTime { period, .. }: StepTime) {
        self.apply_due_changes(time, step);
        self.drop_ended_schedule(time);
        if let Some(&Entry { id, effect_period: None, .. }) = self.find_entry_in_force(time.get_interval()) {
            (self.started[0].effect_period, self.has_had_command) = (Some(period), true);
            self.note_effect(id, Effect::InEffect(period));
        }
    }

    /// Applies, in their order, the starts and expiries that have certainly passed. So the same command is then in force
    /// whether the loop has decided every period since, or none.
    fn apply_due_changes(&mut self, time: &LoopTime, StepTime { period, period_ns }: StepTime) {
        let interval = time.get_interval();
        while let Some(change) = self.find_next_change().filter(|&change| change <= interval.earliest) {
            // A start comes first, so that a command which follows another without a gap keeps out its fallback.
            let entry = if self.pending.first().is_some_and(|entry| entry.start == Some(change)) {
                let entry = self.pending.remove(0);
                self.order.note_start(change);
                // The request for the first row's time has been rounded up to a period.
                let latest_early_start = round_to_period(change, period_ns).saturating_sub(period_ns);
                let is_ahead = |it: &ScheduleState| !it.has_own_rows || latest_early_start < it.window.get_start();
                let precedes_schedule = entry.precedes_schedule && self.schedule.as_ref().is_some_and(is_ahead);
                Entry { precedes_schedule, ..entry }
            } else {
                let expired = self.started.remove(0);
                self.note_effect(expired.id, Effect::Expired);
                let Some(target) = expired.fallback else { continue };
                Entry { target, is_fallback: true, fallback: None, expiry: None, effect_period: None, ..expired }
            };
            if entry.target.is_latching {
                self.add_receipt(Receipt { id: EVENT_ID, effect: Effect::InEffect(period) }, period);
                self.start_trip(Some(entry), period);
            } else {
                self.start_entry(entry);
            }
        }
        if self.find_covered_replacement().is_some_and(|time| time <= interval.earliest) {
            self.remove_covered(|entry| entry.get_end() == i64::MAX);
        }
    }
}

/// Returns the nearest multiple of `period_ns`.
fn round_to_period(time: i64, period_ns: i64) -> i64 {
    time.saturating_add(period_ns / 2).div_euclid(period_ns).saturating_mul(period_ns)
}

impl Entry {
    pub(super) fn has_trip(&self) -> bool {
        [&self.target].into_iter().chain(&self.fallback).any(|target| target.is_latching)
    }

    /// True if this pending entry ends with the revocation of its key. A pending trip stays.
    fn is_revocable(&self) -> bool {
        !self.target.is_latching
    }
}
