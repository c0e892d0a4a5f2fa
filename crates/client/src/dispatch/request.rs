//! What an operator asks of a loop, and the command that asks it of one state.

use super::ScheduleBase;
use super::{LEAD_DAY_COUNT_MAX, LEAD_TIME_MAX_S, to_time};
use anyhow::{Context, Result, ensure};
use quorumloop_controller::commands::{Action, CommandValues, Continuation, Refusal, SequenceRule, Setting, Target};
use quorumloop_controller::{ArtifactHash, CLOCK_TOLERANCE};
use quorumloop_engine::Timing;
use quorumloop_wire::{Period, Time};
use std::time::{Duration, Instant};

/// The time in which a command reaches all replicas, so that they offer it in the same period. With a longer delay, it is
/// pending in the loop's state for the rest.
pub const DEFAULT_DELAY: Duration = Duration::from_millis(250);
/// A replica must have the command before its first period starts.
const DELAY_PERIOD_COUNT_MIN: Period = 4;

/// Returns the longest time from the signature of a command until the first period in which it can start.
pub fn compute_lead_time(period: Duration) -> Duration {
    (DELAY_PERIOD_COUNT_MIN as u32 + 1) * period
}

/// What an operator asks of a loop.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// Give the controller new values.
    Command(Command),
    /// Remove all commands, output the controller's trip setpoints, and refuse commands until a reset.
    Trip,
    /// End an operator's trip. The loop then has no command. One that is not tripped stays as it is.
    Reset,
    /// Remove the commands that have not started.
    CancelPending,
    /// Follow a schedule that the replicas have. [`load_schedule`](crate::schedule::load_schedule) uploads it and asks this.
    LoadSchedule {
        /// Of its artifact.
        hash: ArtifactHash,
        /// What must still hold for the loop, because the new schedule may continue the present one.
        base: ScheduleBase,
        /// What gives the rows until its first.
        continuation: Continuation,
    },
    /// Remove the schedule.
    ClearSchedule,
    /// Execute a program that the replicas have. [`change_programs`](crate::programs::change_programs) uploads it and asks this.
    Switch {
        /// Of its artifact.
        hash: ArtifactHash,
        /// The program that the loop must still have, because the new one is derived from it.
        previous: ArtifactHash,
    },
    /// Keep the present program, and so withdraw the earlier requests for another that still wait for the loop.
    KeepProgram {
        /// The program that the loop must still have.
        hash: ArtifactHash,
    },
    /// Tell a loop whose time is unknown that it was `utc` at `instant`.
    SetTime {
        /// Nanoseconds since 1970.
        utc: Time,
        /// A recent instant on this host.
        instant: Instant,
    },
}

/// New values for a loop's controller. Latching ones are an operator's trip, and have no expiry.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Command {
    /// One per command field, in their declared order.
    pub values: CommandValues,
    /// When it takes effect: at most 60 s ahead, or 7 days with [`Activation::Time`].
    pub activation: Activation,
    /// From the activation until the expiry.
    pub duration: Option<Duration>,
    /// The expiry in nanoseconds since 1970, in place of `duration`.
    pub expiry: Option<Time>,
    /// The values after the expiry. With `None`, the loop returns to the previous command.
    pub fallback: Option<CommandValues>,
    /// The number by which a repeated or outdated command is refused.
    pub sequence: Sequence,
    /// Also remove the commands that have not started.
    pub cancels_pending: bool,
}

/// When a [`Command`] takes effect.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Activation {
    /// After this time, but at least 4 periods.
    Delay(Duration),
    /// In this period. See [`read_period`](super::read_period).
    Period(Period),
    /// In the first period from this time on, in nanoseconds since 1970, or as soon as possible once it has passed. If it is
    /// over 60 s ahead, the outcome is [`Outcome::Scheduled`](super::Outcome::Scheduled).
    Time(Time),
    /// As `Time`, for the start that the sites of a fleet share if the operator names none. If the loop cannot hold the command
    /// as pending, the replicas keep it until then. So it needs neither room among the loop's commands nor the loop's time.
    CommonStart(Time),
}

impl Default for Activation {
    fn default() -> Self {
        Self::Delay(DEFAULT_DELAY)
    }
}

/// The number of a [`Command`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Sequence {
    /// Its activation time in microseconds, which is never refused and has no effect on later numbers.
    #[default]
    Default,
    /// This one, which must exceed the loop's last explicit number.
    Next(u64),
    /// This one, which starts a new numbering.
    Restart(u64),
}

/// The times at which one attempt is signed.
#[derive(Clone, Copy)]
pub(super) struct SigningTime {
    pub timing: Timing,
    /// When the request was made.
    pub started_at: Instant,
    pub now: Instant,
    /// The loop's timeline at `now`.
    pub loop_time: Time,
    /// Three replicas have confirmed `loop_time`, so it may be paired with a UTC.
    pub is_precise: bool,
    /// This host's clock at `now`.
    pub wall_time: Time,
    /// The same, if `is_precise` and 2 of the loop's replicas confirm it.
    pub utc: Option<Time>,
}

/// What differs between a request and its attempts.
pub(super) struct Plan {
    pub first_period: Period,
    /// The period and the UTC of an activation that is a time, even if it has passed.
    pub requested_start: Option<(Period, Time)>,
    pub action: Action,
    /// Why the request cannot be met at this time.
    pub timing_result: Result<()>,
}

impl SigningTime {
    fn count_periods(&self, duration: Duration) -> Period {
        (to_time(duration) as u64).div_ceil(self.timing.period_ns as u64) as Period
    }

    pub fn get_period_after(&self, delay: Duration) -> Period {
        self.timing.get_period(self.loop_time).saturating_add(self.count_periods(delay).max(DELAY_PERIOD_COUNT_MIN))
    }

    /// Returns the first period whose tick is not before `utc`, on a timeline that is `offset` behind UTC. The offset is
    /// rounded to whole periods, or else its error would decide in which period each site takes a `utc` that is a tick.
    fn convert_to_period(&self, utc: Time, offset: Time) -> Period {
        let offset_period_count = offset.saturating_add(self.timing.period_ns / 2).div_euclid(self.timing.period_ns);
        self.timing.get_period(utc.saturating_add(self.timing.period_ns - 1)).saturating_sub(offset_period_count)
    }

    /// Returns the loop's `offset` from its timeline to UTC, or else the one that the command gives it. It fails if the loop
    /// would not mean by a time of day what this host does.
    fn select_offset(&self, offset: Option<Time>) -> Result<Time> {
        let offset = offset.or(self.utc.map(|utc| utc - self.loop_time)).context(Refusal::TimeUnknown)?;
        let difference = self.loop_time.saturating_add(offset).abs_diff(self.wall_time);
        ensure!(
            difference <= CLOCK_TOLERANCE as u64,
            "this host's clock differs from the loop's time by {} s, so it takes no time of day; correct the wrong one",
            difference / 1_000_000_000
        );
        Ok(offset)
    }

    /// True if a command that starts in `period` is confirmed without waiting for that.
    pub fn is_distant(&self, period: Period) -> bool {
        period > self.get_period_after(Duration::from_secs(LEAD_TIME_MAX_S as u64))
    }

    /// Returns the UTC of the tick of `period`, given that of `now`.
    fn convert_to_utc(&self, period: Period, utc: Time) -> Time {
        utc.saturating_add(self.timing.get_tick(period) - self.loop_time)
    }
}

impl Request {
    /// `latching_flags` says whether the values and the fallback latch. `sequence` is that of an earlier attempt.
    /// `offset` is the loop's, from its timeline to UTC.
    pub(super) fn plan_attempt(
        &self,
        time: &SigningTime,
        offset: Option<Time>,
        latching_flags: [bool; 2],
        sequence: Option<u64>,
    ) -> Plan {
        let first_period = time.get_period_after(DEFAULT_DELAY);
        let action = match *self {
            Self::Command(ref command) => return command.plan_attempt(time, offset, latching_flags, sequence),
            Self::Trip => Action::Trip,
            Self::Switch { hash, .. } => Action::Switch(hash),
            Self::KeepProgram { .. } => Action::KeepProgram,
            Self::Reset => Action::Reset,
            Self::CancelPending => Action::CancelPending,
            Self::ClearSchedule => Action::ClearSchedule,
            Self::LoadSchedule { hash, continuation, .. } => {
                let action = Action::LoadSchedule {
                    hash,
                    continuation,
                    utc: time.utc.map(|utc| time.convert_to_utc(first_period, utc)),
                };
                let timing_result = time.select_offset(offset).map(drop);
                return Plan { first_period, requested_start: None, action, timing_result };
            }
            Self::SetTime { utc, instant } => {
                Action::SetTime(time.convert_to_utc(first_period, utc.saturating_add(to_time(time.now - instant))))
            }
        };
        Plan { first_period, requested_start: None, action, timing_result: Ok(()) }
    }
}

impl Command {
    fn plan_attempt(
        &self,
        time: &SigningTime,
        offset: Option<Time>,
        latching_flags: [bool; 2],
        sequence: Option<u64>,
    ) -> Plan {
        let (timing, period) = (time.timing, time.timing.get_period(time.loop_time));
        let (is_timed, expiry) =
            (matches!(self.activation, Activation::Time(_)), self.expiry.filter(|_| !latching_flags[0]));
        let offset_result = time.select_offset(offset);
        let offset = offset_result.as_ref().map_or(time.wall_time - time.loop_time, |&offset| offset);
        // A delay that exceeds the default names a time, which no wait and no retry moves.
        let start_period = match self.activation {
            Activation::Delay(delay) if delay <= DEFAULT_DELAY => time.get_period_after(delay),
            Activation::Delay(delay) => {
                let start_time = time.loop_time - to_time(time.now - time.started_at);
                SigningTime { loop_time: start_time, ..*time }.get_period_after(delay)
            }
            Activation::Period(start_period) => start_period,
            Activation::Time(utc) | Activation::CommonStart(utc) => time.convert_to_period(utc, offset),
        };
        let earliest_period = match self.activation {
            Activation::Period(_) => period + 1,
            _ => time.get_period_after(Duration::ZERO),
        };
        let first_period = match self.activation {
            Activation::CommonStart(_) => start_period.max(earliest_period),
            _ => start_period.clamp(earliest_period, time.get_period_after(DEFAULT_DELAY)),
        };
        let requested_start = match self.activation {
            Activation::Time(utc) | Activation::CommonStart(utc) => Some((start_period, utc)),
            Activation::Delay(_) | Activation::Period(_) => None,
        };
        let duration = self.duration.filter(|_| !latching_flags[0]);
        let expiry_period = duration.map(|duration| start_period.saturating_add(time.count_periods(duration)));
        let expiry_period = expiry.map(|utc| time.convert_to_period(utc, offset)).or(expiry_period);
        let (default_sequence, effect_period) = (timing.period_ns as u64 / 1000, start_period.max(first_period));
        let (sequence, sequence_rule) = match self.sequence {
            Sequence::Default => {
                (sequence.unwrap_or(default_sequence.saturating_mul(effect_period as u64)), SequenceRule::Label)
            }
            Sequence::Next(sequence) => (sequence, SequenceRule::Increase),
            Sequence::Restart(sequence) => (sequence, SequenceRule::Restart),
        };
        let fallback = self.fallback.clone().filter(|_| expiry_period.is_some());
        let setting = Setting {
            target: Target { values: self.values.clone(), is_latching: latching_flags[0] },
            fallback: fallback.map(|values| Target { values, is_latching: latching_flags[1] }),
            delay_period_count: effect_period.abs_diff(first_period),
            late_period_count: effect_period.abs_diff(start_period),
            duration_period_count: expiry_period.map(|expiry| expiry.saturating_sub(effect_period).max(1) as u64),
            sequence,
            sequence_rule,
            cancels_pending: self.cancels_pending,
            utc: time.utc.map(|utc| time.convert_to_utc(first_period, utc)),
        };
        let check_timing = || {
            if is_timed || expiry.is_some() {
                offset_result?;
            }
            if let Some(expiry_period) = expiry_period {
                ensure!(
                    expiry_period > effect_period,
                    "expired: the expiry is period {expiry_period}, and it cannot start before period {effect_period}"
                );
            }
            let is_exact = matches!(self.activation, Activation::Period(_));
            ensure!(
                !is_exact || start_period > period,
                "late: the activation is period {start_period}, and it is period {period}"
            );
            ensure!(
                start_period <= time.get_period_after(Duration::from_secs(LEAD_DAY_COUNT_MAX as u64 * 86_400))
                    || !is_timed,
                "the activation is over {LEAD_DAY_COUNT_MAX} days ahead; use a schedule"
            );
            ensure!(
                is_timed || !time.is_distant(start_period),
                "the activation is period {start_period}, expected at most {LEAD_TIME_MAX_S} s ahead of period {period}; use --at"
            );
            Ok(())
        };
        Plan { first_period, requested_start, action: Action::Set(setting), timing_result: check_timing() }
    }
}
