//! The commands in a loop's replicated state, and the rule by which a step accepts another.
//!
//! The newest command that gives values in a period is in force, so an expired one uncovers the previous. The rule reads
//! only the state and the signed command, so its outcome depends on no replica's memory or order of arrival.

use arrayvec::ArrayVec;

use crate::{Command, CommandOrder, CommandValues};

/// The commands that a loop keeps. Each one adds to the state that every step copies and hashes.
pub const COMMAND_HISTORY_LENGTH: usize = 4;

/// The most by which a default sequence number differs from its activation's tick: the longest period before a
/// conversion plus the longest after it.
const DEFAULT_SEQUENCE_TOLERANCE_US: u64 = 2_000_000;

/// A sequence number counts as a current timestamp if it is at most this far from its time of issue.
const TIMESTAMP_TOLERANCE_US: u64 = 60_000_000;

/// A command that has taken effect.
#[derive(Clone, Debug, PartialEq)]
pub struct AcceptedCommand {
    /// The command as it was decided.
    pub command: Command,
    /// The first period whose step used it.
    pub effect_period: i64,
    /// It is or precedes a latching command that a later one has ended, so it is never in force again.
    pub is_ended: bool,
}

/// An explicit sequence number, and the time of issue of its command in nanoseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct UsedSequence {
    pub sequence: u64,
    pub issue_time: i64,
}

/// The commands in one state.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommandHistory {
    /// Newest first.
    pub(crate) records: ArrayVec<AcceptedCommand, COMMAND_HISTORY_LENGTH>,
    /// It outlasts its command's record.
    pub(crate) highest_sequence: Option<UsedSequence>,
}

/// What the order of commands depends on, besides the commands.
pub struct CommandRules<F> {
    pub(crate) period_ns: i64,
    pub(crate) is_latching: F,
}

/// Why a command cannot follow those of a [`CommandHistory`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    /// Its explicit sequence number is repeated or outdated.
    #[error("replayed or superseded: sequence is {sequence}, expected above {last_sequence}")]
    Superseded {
        /// The command's number.
        sequence: u64,
        /// The number that it had to exceed.
        last_sequence: u64,
    },
    /// Its [`CommandOrder`] is not above the newest command's.
    #[error("replayed or superseded: a command with the same or a later activation has taken effect")]
    Overtaken,
    /// Another attempt of it has taken effect.
    #[error("replayed or superseded: another attempt of this command has taken effect")]
    Duplicate,
    /// It is a repetition, is not latching, and would replace a command that was issued or scheduled after its first attempt.
    #[error("superseded: it arrived late, and a command that was issued or scheduled after it has taken effect")]
    OutdatedRepetition,
    /// It is not latching, and within the uncertainty of its time of issue it may precede a latching command.
    #[error(
        "superseded: the replicas reported their time too slowly to tell whether it follows the last latching command"
    )]
    UncertainOrder,
}

impl Command {
    /// For a command of release 0.3.0, which has no time of issue, returns the tick of its activation.
    fn estimate_issue_time(&self, period_ns: i64) -> i64 {
        self.find_issue_time(period_ns).unwrap_or(self.get_activation_time(period_ns))
    }

    /// Returns the activation period of the first attempt. With an explicit sequence number, only its lower bound is known.
    fn estimate_first_activation(&self, period_ns: i64) -> i64 {
        let default_time = i64::try_from(self.sequence).unwrap_or(i64::MAX).saturating_mul(1000);
        self.find_explicit_sequence(period_ns).map_or(default_time, |used| used.issue_time) / period_ns
    }

    /// A command of release 0.3.0 does not say whether its number is explicit, but a default one is its activation time.
    fn find_explicit_sequence(&self, period_ns: i64) -> Option<UsedSequence> {
        let distance_us = self.sequence.abs_diff(self.get_activation_time(period_ns) as u64 / 1000);
        (self.issue.map_or(distance_us > DEFAULT_SEQUENCE_TOLERANCE_US, |issue| issue.has_explicit_sequence))
            .then(|| UsedSequence { sequence: self.sequence, issue_time: self.estimate_issue_time(period_ns) })
    }

    /// Fails if the explicit sequence number of `other`, a different command, makes this one's repeated or outdated.
    pub fn check_sequence_against(&self, other: &Self, period_ns: i64) -> Result<(), OrderError> {
        match [self, other].map(|command| command.find_explicit_sequence(period_ns)) {
            [Some(own), Some(used)] if !self.is_attempt_of(other, period_ns) => own.check_against(used),
            _ => Ok(()),
        }
    }
}

impl UsedSequence {
    /// True if this number has a smaller magnitude than `highest`, or if it is a current timestamp in microseconds or
    /// nanoseconds from after `default_sequence`, and `highest` is a future one.
    fn is_of_other_numbering(self, highest: u64, default_sequence: u64) -> bool {
        let is_current_timestamp = |unit_count_per_us: u64| {
            let [own_us, highest_us] = [self.sequence, highest].map(|sequence| sequence / unit_count_per_us);
            own_us > default_sequence
                && own_us.abs_diff(self.issue_time as u64 / 1000) <= TIMESTAMP_TOLERANCE_US
                && highest_us.saturating_sub(own_us) > TIMESTAMP_TOLERANCE_US
        };
        self.sequence < highest / 2 || [1, 1000].into_iter().any(is_current_timestamp)
    }

    /// A higher number that was issued later does not cancel a command that was pending by then.
    fn check_against(self, used: Self) -> Result<(), OrderError> {
        let (sequence, last_sequence) = (self.sequence, used.sequence);
        let is_superseded =
            sequence == last_sequence || (sequence < last_sequence && used.issue_time < self.issue_time);
        if is_superseded { Err(OrderError::Superseded { sequence, last_sequence }) } else { Ok(()) }
    }
}

impl CommandHistory {
    /// Returns the command that was accepted last. It may have expired.
    pub fn find_newest(&self) -> Option<&AcceptedCommand> {
        self.records.first()
    }

    /// Lists the commands that the state keeps, newest first.
    pub fn list_records(&self) -> impl DoubleEndedIterator<Item = &AcceptedCommand> {
        self.records.iter()
    }

    /// Returns the period in which `command`, or another attempt of it, took effect.
    pub fn find_effect_period(&self, command: &Command, period_ns: i64) -> Option<i64> {
        let accepted = self.records.iter().find(|accepted| accepted.command.is_attempt_of(command, period_ns));
        accepted.map(|accepted| accepted.effect_period)
    }

    /// Returns the command that gives the values of `period`.
    pub fn find_command_in_force(&self, period: i64) -> Option<&AcceptedCommand> {
        self.records.iter().find(|accepted| period < accepted.get_end_period())
    }

    /// Checks that `command` may follow these commands. `period` is the current one.
    pub fn check_order(
        &self,
        command: &Command,
        period: i64,
        rules: &CommandRules<impl Fn(&[f32]) -> bool>,
    ) -> Result<(), OrderError> {
        let (order, period_ns) = (rules.get_order(command), rules.period_ns);
        // An activation in the future is from an earlier time base, and must not block new commands.
        let is_past = |other: &&Command| other.activation_period <= period;
        if let Some(issue) = command.issue {
            self.check_sequence(command, period, period_ns)?;
            if self.find_effect_period(command, period_ns).is_some() {
                return Err(OrderError::Duplicate);
            }
            let is_newer = |other: &Command| rules.follows_first_attempt(other, command);
            if issue.is_repetition && !order.is_latching && self.list_commands().filter(is_past).any(is_newer) {
                return Err(OrderError::OutdatedRepetition);
            }
            let is_undecided = |other: &Command| rules.is_latch_within_uncertainty(other, command);
            if issue.uncertainty_step_count > 0
                && !order.is_latching
                && self.list_commands().filter(is_past).any(is_undecided)
            {
                return Err(OrderError::UncertainOrder);
            }
        }
        let last_order = self.list_commands().next().filter(is_past).map(|last| rules.get_order(last));
        if Some(order) > last_order { Ok(()) } else { Err(OrderError::Overtaken) }
    }

    fn list_commands(&self) -> impl Iterator<Item = &Command> {
        self.records.iter().map(|accepted| &accepted.command)
    }

    fn list_explicit_sequences(&self, period_ns: i64) -> impl Iterator<Item = UsedSequence> {
        self.list_commands().filter_map(move |command| command.find_explicit_sequence(period_ns))
    }

    /// A state of release 0.3.0 has only its records. A scheduled command can have followed one with a higher number, but a
    /// default number or one that was far too high has ended a numbering.
    fn find_highest_sequence(&self, period_ns: i64) -> Option<UsedSequence> {
        self.highest_sequence.or_else(|| {
            let sequences = self.list_commands().map(|command| command.find_explicit_sequence(period_ns));
            let mut numbering = sequences.skip_while(Option::is_none).map_while(|used| used);
            let newest = numbering.next()?;
            let is_plausible = |used: &UsedSequence| {
                used.sequence / 2 < newest.sequence || used.sequence <= used.issue_time as u64 / 1000
            };
            numbering.take_while(is_plausible).chain([newest]).max_by_key(|used| used.sequence)
        })
    }

    /// An explicit number must exceed the explicit ones that were issued before it, and the default number of the command
    /// that was the last at its time of issue.
    pub fn check_sequence(&self, command: &Command, period: i64, period_ns: i64) -> Result<(), OrderError> {
        let Some(own) = command.find_explicit_sequence(period_ns) else { return Ok(()) };
        let last = self.list_commands().find(|last| last.get_activation_time(period_ns) <= own.issue_time);
        let last_default = last.filter(|last| last.find_explicit_sequence(period_ns).is_none());
        if let Some(last) = last_default.filter(|last| own.sequence <= last.sequence) {
            return Err(OrderError::Superseded { sequence: own.sequence, last_sequence: last.sequence });
        }
        let Some(highest) = self.find_highest_sequence(period_ns) else { return Ok(()) };
        // The commands that took effect while this one was pending may have evicted the record of `last_default`. Its
        // number would have been above the highest one's time of issue, and below this one.
        let may_be_evicted = self.records.is_full() && own.sequence > highest.issue_time.max(0) as u64 / 1000;
        let newest = self.list_commands().next().filter(|_| may_be_evicted);
        let last_default = last_default.or(newest.filter(|newest| newest.find_explicit_sequence(period_ns).is_none()));
        // After a default number, a new numbering can start. So a mistaken high number locks out nobody, while an outdated
        // timestamp stays refused.
        if last_default.is_some_and(|last| {
            last.get_activation_time(period_ns) > highest.issue_time
                && own.is_of_other_numbering(highest.sequence, last.sequence)
        }) {
            return Ok(());
        }
        let numbering = self.list_explicit_sequences(period_ns).filter(|used| used.sequence < highest.sequence);
        [highest].into_iter().chain(numbering).try_for_each(|used| {
            let is_of_earlier_time_base = used.issue_time > period.saturating_add(1).saturating_mul(period_ns);
            own.check_against(if is_of_earlier_time_base {
                UsedSequence { issue_time: i64::MIN, ..used }
            } else {
                used
            })
        })
    }

    /// Makes `command` the newest one from `period` on, whatever its order. Returns `None` if that would evict a command
    /// to which the loop would return.
    pub fn add_command(
        mut self,
        command: &Command,
        period: i64,
        rules: &CommandRules<impl Fn(&[f32]) -> bool>,
    ) -> Option<Self> {
        // The steps in a recording of release 0.3.0 must give the states that they gave then.
        if command.issue.is_some() {
            rules.end_latched_records(&mut self.records, period);
            let highest = self.find_highest_sequence(rules.period_ns);
            let is_highest = |own: &UsedSequence| {
                highest.is_none_or(|highest| own.sequence > highest.sequence || own.issue_time > highest.issue_time)
            };
            self.highest_sequence = command.find_explicit_sequence(rules.period_ns).filter(is_highest).or(highest);
        }
        let accepted = AcceptedCommand { command: command.clone(), effect_period: period, is_ended: false };
        if self.records.is_full() {
            self.records.remove(self.find_obsolete_index(&accepted)?);
        }
        self.records.insert(0, accepted);
        Some(self)
    }

    /// Marks the latching commands that release 0.3.0 has replaced as ended, as [`Self::add_command`] would have, unless
    /// the loop has returned to one of them by `period`. Returns true after a change.
    pub fn end_replaced_latches(&mut self, period: i64, rules: &CommandRules<impl Fn(&[f32]) -> bool>) -> bool {
        let mut ended = self.clone();
        if let [newest, earlier @ ..] = &mut ended.records[..]
            && newest.command.issue.is_none()
            && newest.get_end_period() != i64::MAX
        {
            rules.end_latched_records(earlier, newest.effect_period);
        }
        let is_changed = ended != *self && ended.find_command_in_force(period) == self.find_command_in_force(period);
        if is_changed {
            *self = ended;
        }
        is_changed
    }

    /// Returns the index of the oldest command that is never in force again once `next` has taken effect.
    fn find_obsolete_index(&self, next: &AcceptedCommand) -> Option<usize> {
        let (mut covered_until, mut obsolete_index) = (next.get_end_period().max(next.effect_period), None);
        for (index, accepted) in self.records.iter().enumerate() {
            match accepted.get_end_period() {
                end if end <= covered_until => obsolete_index = Some(index),
                end => covered_until = end,
            }
        }
        obsolete_index
    }
}

impl AcceptedCommand {
    /// The first period in which the command gives no values.
    #[inline]
    pub(crate) fn get_end_period(&self) -> i64 {
        match (self.is_ended, &self.command.fallback) {
            (true, _) => i64::MIN,
            (false, Some(_)) => i64::MAX,
            (false, None) => self.command.expiry_period,
        }
    }
}

impl<F: Fn(&[f32]) -> bool> CommandRules<F> {
    fn get_order(&self, command: &Command) -> CommandOrder {
        command.create_order((self.is_latching)(&command.values))
    }

    /// True if `command` was issued after `repetition`, or may have been scheduled after its first attempt.
    fn follows_first_attempt(&self, command: &Command, repetition: &Command) -> bool {
        let (period_ns, is_latching) = (self.period_ns, (self.is_latching)(&command.values));
        // If the first activation of `command` is unknown, a latching one gets the upper bound.
        let scheduled_period = match command.issue {
            Some(issue) if issue.is_repetition && !(issue.has_explicit_sequence && is_latching) => {
                command.estimate_first_activation(period_ns)
            }
            _ => command.activation_period,
        };
        command.find_issue_time(period_ns) > repetition.find_issue_time(period_ns)
            || (scheduled_period, is_latching) > (repetition.estimate_first_activation(period_ns), false)
    }

    /// True if `other` is latching, and would follow `command` if that was issued as early as its uncertainty allows.
    fn is_latch_within_uncertainty(&self, other: &Command, command: &Command) -> bool {
        let (period_ns, issue) = (self.period_ns, command.issue.unwrap_or_default());
        let first_activation =
            if issue.is_repetition { command.estimate_first_activation(period_ns) } else { command.activation_period };
        let [earliest_activation, earliest_issue] =
            [first_activation.saturating_mul(period_ns), command.estimate_issue_time(period_ns)]
                .map(|time| time.saturating_sub(issue.get_uncertainty()));
        (other.get_activation_time(period_ns) >= earliest_activation
            || (issue.is_repetition && other.estimate_issue_time(period_ns) > earliest_issue))
            && (self.is_latching)(&other.values)
    }

    /// Ends the newest of `records` that is latching in `period`, and all older ones. A fallback that a newer record
    /// covers has not latched yet.
    pub(crate) fn end_latched_records(&self, records: &mut [AcceptedCommand], period: i64) {
        let is_latching = |values: &CommandValues| (self.is_latching)(values);
        let mut is_covered = false;
        (records.iter_mut())
            .skip_while(|accepted| {
                let is_counted = !is_covered || period < accepted.command.expiry_period;
                is_covered |= period < accepted.get_end_period();
                !accepted.is_ended
                    && !accepted.command.find_values(period).filter(|_| is_counted).is_some_and(is_latching)
            })
            .for_each(|accepted| accepted.is_ended = true);
    }

    /// Returns the history after a step of `period` with the valid `command`, or `None` if that step ignores it.
    pub fn apply_command(&self, history: &CommandHistory, command: &Command, period: i64) -> Option<CommandHistory> {
        let is_due = command.sequence != 0 && command.get_entry_periods().contains(&period);
        (is_due && history.check_order(command, period, self).is_ok())
            .then(|| history.clone().add_command(command, period, self))?
    }
}
