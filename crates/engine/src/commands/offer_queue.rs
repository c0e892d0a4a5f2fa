//! Chooses which of a loop's pending commands a replica offers.
//!
//! A slot takes one command, and only if 2 replicas offer it. A replica does not know which of its commands its peers
//! hold, so it passes over one without which several slots have been decided, and then tries those in turn.

use crate::constants::PENDING_COMMAND_COUNT_MAX;
use quorumloop_controller::{Command, Program};
use quorumloop_protocol::StepFailure;
use quorumloop_wire::{Period, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Slots that are decided without any command before a due one is passed over.
const IDLE_SLOT_COUNT_MAX: usize = 4;
/// Such slots before it is abandoned. That ends the disagreement that a command causes if it reached only one replica.
const ABANDON_SLOT_COUNT: usize = 256;
/// For how long a command is kept after a timeout. Its step may be computing a table, for up to 5 s of idle processor time.
const INITIALIZATION_WAIT: Time = 15_000_000_000;
/// Further tries after such a step has returned. Each worker has its own tables, but a step that is always too slow returns too.
const RETRY_COUNT_MAX: usize = 3;

struct Entry {
    command: Command,
    /// The slots that were decided since it became due, and since the last command took effect.
    idle_slot_count: usize,
    /// The periods in which a decided step with it has crashed or timed out.
    abort_count: usize,
    abort_period: Option<Period>,
    /// [`Program::get_initialization_count`] at the last timeout, while that can still lead to a retry.
    initialization_count: Option<u64>,
    retry_count: usize,
}

/// A copy of the mailbox's pending commands, so that a thread that holds its lock cannot delay an offer.
pub(super) struct OfferQueue {
    entries: Vec<Entry>,
    decided_period: Period,
    effect_period: Option<Period>,
    /// [`INITIALIZATION_WAIT`] in periods.
    wait_period_count: Period,
}

impl OfferQueue {
    pub fn new(period_ns: Time) -> Self {
        Self {
            entries: Vec::with_capacity(PENDING_COMMAND_COUNT_MAX + 1),
            decided_period: 0,
            effect_period: None,
            wait_period_count: INITIALIZATION_WAIT / period_ns,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_due_command(&self, period: Period) -> bool {
        self.entries.first().is_some_and(|entry| period >= entry.command.activation_period)
    }

    /// Keeps the counts of the commands that stay. Those have the same order in `pending`.
    pub fn replace_commands(&mut self, pending: &[Command]) {
        self.entries.retain(|entry| pending.contains(&entry.command));
        for (index, command) in pending.iter().enumerate() {
            if self.entries.get(index).is_none_or(|entry| entry.command != *command) {
                let entry = Entry {
                    command: command.clone(),
                    idle_slot_count: 0,
                    abort_count: 0,
                    abort_period: None,
                    initialization_count: None,
                    retry_count: 0,
                };
                self.entries.insert(index, entry);
            }
        }
    }

    pub fn list_abandoned_commands(&self) -> impl Iterator<Item = &Command> {
        let is_abandoned = |entry: &&Entry| {
            let timeout_period = entry.initialization_count.and(entry.abort_period);
            entry.idle_slot_count >= ABANDON_SLOT_COUNT
                && timeout_period.is_none_or(|period| self.decided_period - period >= self.wait_period_count)
        };
        self.entries.iter().filter(is_abandoned).map(|entry| &entry.command)
    }

    pub fn drop_expired_commands(&mut self, period: Period) {
        self.entries.retain(|entry| period < entry.command.get_entry_periods().end);
    }

    /// The decided step of `period` with the command `frame` has crashed or timed out.
    pub fn note_aborted_step(&mut self, frame: &[u8], period: Period, failure: StepFailure, initialization_count: u64) {
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.command.encode()[..] == *frame)
            && entry.abort_period < Some(period)
        {
            entry.abort_count += 1;
            let may_retry = failure == StepFailure::Timeout && entry.retry_count < RETRY_COUNT_MAX;
            (entry.abort_period, entry.initialization_count) =
                (Some(period), may_retry.then_some(initialization_count));
        }
    }

    /// Gives the last command that is due in `period` another try if it has timed out, and a step has since returned after
    /// its timeout. The retry of an earlier command could delay that one by an epoch.
    pub fn grant_retry(&mut self, period: Period, initialization_count: u64) {
        if let Some(entry) = self.entries.iter_mut().rfind(|entry| period >= entry.command.activation_period)
            && entry.initialization_count.take_if(|count| *count < initialization_count).is_some()
        {
            (entry.retry_count, entry.idle_slot_count) = (entry.retry_count + 1, 0);
        }
    }

    /// `decided_period` is that of the loop's last decided slot, and `effect_period` that of its newest command.
    pub fn note_progress(&mut self, decided_period: Period, effect_period: Option<Period>) {
        let has_decided = std::mem::replace(&mut self.decided_period, decided_period) != decided_period;
        let has_new_command = std::mem::replace(&mut self.effect_period, effect_period) != effect_period;
        for entry in &mut self.entries {
            let is_idle = has_decided && decided_period >= entry.command.activation_period;
            entry.idle_slot_count = if has_new_command { 0 } else { entry.idle_slot_count + usize::from(is_idle) };
        }
    }

    /// Returns the command to offer in `period`, of those for which `is_acceptable` holds.
    pub fn select_command(
        &self,
        program: &Program,
        period: Period,
        is_acceptable: impl Fn(&Command) -> bool,
    ) -> Option<&Command> {
        let is_latching = |entry: &Entry| program.is_latching_command(&entry.command.values);
        // Each abort costs the loop an epoch. A latching command gets a second one, in case it was not the cause.
        let candidates = self.entries.iter().filter(|entry| {
            let abort_count = entry.abort_count.saturating_sub(entry.retry_count);
            (abort_count == 0 || (abort_count == 1 && is_latching(entry))) && is_acceptable(&entry.command)
        });
        let select_passed_command = || {
            // The hash makes replicas choose a command that they share in the same period. The window starts with the
            // earliest commands, which a later one would overtake.
            let window_size = 1 + candidates.clone().next()?.idle_slot_count / IDLE_SLOT_COUNT_MAX;
            let hash_command = |entry: &&Entry| xxh3_64_with_seed(&entry.command.encode(), period as u64);
            (candidates.clone().find(|entry| period % 3 == 0 && is_latching(entry)))
                .or_else(|| candidates.clone().take(window_size).min_by_key(hash_command))
        };
        let mut untried = candidates.clone().filter(|entry| entry.idle_slot_count < IDLE_SLOT_COUNT_MAX);
        // The commands in between may abort too, which would delay the one that is to stay by an epoch each.
        let next = match self.entries.iter().filter(|entry| entry.abort_count > 0).count() {
            0 => untried.next(),
            1 => untried.clone().find(|entry| is_latching(entry)).or_else(|| untried.next()),
            _ => untried.clone().find(|entry| is_latching(entry)).or_else(|| untried.next_back()),
        };
        next.or_else(select_passed_command).map(|entry| &entry.command)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_controller::CommandValues;

    const PERIOD_NS: Time = 2_000_000;

    /// Returns a queue with one command for each of `activation_periods`. The step with the first has ended in `failure`.
    fn create_queue(activation_periods: &[Period], failure: StepFailure) -> OfferQueue {
        let create_command = |&activation_period: &Period| {
            let values = CommandValues::default();
            Command { sequence: 1, activation_period, expiry_period: i64::MAX, values, fallback: None, issue: None }
        };
        let commands: Vec<_> = activation_periods.iter().map(create_command).collect();
        let mut queue = OfferQueue::new(PERIOD_NS);
        queue.replace_commands(&commands);
        queue.note_aborted_step(&commands[0].encode()[..], activation_periods[0], failure, 0);
        queue
    }

    #[test]
    fn only_a_command_that_may_be_tried_again_stays_pending_after_its_abort() {
        for (failure, expected_period) in [
            (StepFailure::Crash, ABANDON_SLOT_COUNT as Period),
            (StepFailure::Timeout, 1 + INITIALIZATION_WAIT / PERIOD_NS),
        ] {
            let mut queue = create_queue(&[1], failure);
            let abandon_period = (1..10_000).find(|&period| {
                queue.note_progress(period, None);
                queue.list_abandoned_commands().next().is_some()
            });
            assert_eq!(abandon_period, Some(expected_period), "{failure:?}");
        }
    }

    #[test]
    fn a_command_is_tried_again_only_after_a_timeout_and_while_no_later_one_is_due() {
        for (failure, period, expected_retry_count) in
            [(StepFailure::Timeout, 10, 1), (StepFailure::Timeout, 11, 0), (StepFailure::Crash, 10, 0)]
        {
            let mut queue = create_queue(&[1, 11], failure);
            queue.grant_retry(period, 1);
            assert_eq!(queue.entries[0].retry_count, expected_retry_count, "{failure:?} in period {period}");
        }
    }
}
