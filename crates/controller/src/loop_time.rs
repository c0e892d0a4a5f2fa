//! What a loop's replicated state knows about UTC. Times are nanoseconds since 1970.
//!
//! The timeline only orders periods: across a new epoch it may have gained or lost any amount of real time. So UTC is
//! the tick of a period plus an *offset* that every new epoch clears. Only a lower bound on UTC outlasts the epoch.

use zerocopy::little_endian::I64;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

/// Two clocks count as equal if they differ by at most this.
pub const CLOCK_TOLERANCE: i64 = 2_000_000_000;

/// An offer that is within this of the present offset only confirms it.
pub const OFFSET_TOLERANCE: i64 = 1_000_000_000;

/// The resolution of the offers with which replicas agree although their clocks differ by hundreds of milliseconds.
pub const COARSE_RESOLUTION: i64 = 1_000_000_000;

/// The resolution of all other offers.
pub const FINE_RESOLUTION: i64 = 100_000_000;

/// The year 2116. Later times are refused, so that no sum of a time and a duration overflows.
pub const UTC_MAX: i64 = 1 << 62;

/// The times at which the tick of a period may lie, according to the evidence in a loop's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UtcInterval {
    /// A start or an expiry up to this time has certainly passed.
    pub earliest: i64,
    /// A later one has certainly not. It equals `earliest` with an offset, and is [`i64::MAX`] without one.
    pub latest: i64,
}

/// Where a loop's offset comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum TimeSource {
    /// There is no offset.
    Unknown,
    /// An offer of 2 replicas with synchronized clocks.
    Replicas,
    /// An operator, while the loop had timed entries.
    Operator,
    /// An operator, while the loop had no timed entry. So every entry was computed from this offset, and shares its error.
    OperatorBeforeEntries,
    /// There is no offset, and the entries are times on the timeline of an earlier release.
    StoredTimeline,
}

/// Why [`LoopTime::set_time`] refuses a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SetTimeError {
    /// It is negative or above [`UTC_MAX`].
    #[error("the time is outside the years 1970 to 2116")]
    OutOfRange,
    /// The offset comes from [`TimeSource::Replicas`].
    #[error(
        "the loop has its time from replicas with synchronized clocks, and this host's differs from it by over 2 s"
    )]
    Synchronized,
    /// It would move the starts or expiries of timed entries.
    #[error(
        "this host's clock differs from the loop's time by over 2 s, and the loop has a timed command; correct the clock, \
         or dispatch a command without an expiry and with --cancel-pending first, and clear any schedule"
    )]
    TimedEntries,
    /// It contradicts the lower bound, and would prolong timed entries.
    #[error(
        "the time is {lag_s} s before one that the loop has already reached; correct the clock, or dispatch a command \
         without an expiry first, and clear any schedule"
    )]
    BeforeLowerBound {
        /// The lower bound minus the refused time.
        lag_s: i64,
    },
    /// The timeline is not at UTC, and nothing tells whether it left UTC before or after the entries were stored.
    #[error(
        "the loop has a timed command from before the upgrade, whose expiry is uncertain by {difference_s} s; correct the \
         clock, or dispatch a command without an expiry first"
    )]
    UncertainEntries {
        /// The distance between the timeline and the refused time.
        difference_s: u64,
    },
}

/// A replica's statement of UTC minus the timeline. It takes effect if 2 replicas offer the same bytes in one period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct TimeOffer {
    offset: I64,
}

impl TimeOffer {
    /// Rounds `offset` to the nearest multiple of `resolution`, so that replicas whose clocks differ slightly agree.
    pub fn new(offset: i64, resolution: i64) -> Self {
        Self { offset: offset.saturating_add(resolution / 2).div_euclid(resolution).saturating_mul(resolution).into() }
    }

    /// Returns an offer that raises an offset from the replicas even within [`OFFSET_TOLERANCE`]. One further nanosecond marks it.
    pub fn new_advance(offset: i64) -> Self {
        Self { offset: Self::new(offset, FINE_RESOLUTION).offset.get().saturating_add(1).into() }
    }

    fn is_advance(self) -> bool {
        self.offset.get().rem_euclid(FINE_RESOLUTION) == 1
    }
}

/// The time part of a loop's state. All zeros is the initial value: no offset, and a lower bound of 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct LoopTime {
    /// UTC minus the timeline; 0 without an offset.
    offset: I64,
    /// UTC at the tick of the last step, or without an offset a lower bound on it.
    lower_bound: I64,
    source: u8,
}

impl Default for LoopTime {
    fn default() -> Self {
        Self::new_zeroed()
    }
}

impl LoopTime {
    /// Returns the time of a state whose starts and expiries are times on the timeline, and whose last step had the tick `tick`.
    pub fn from_stored_timeline(tick: i64) -> Self {
        Self { offset: I64::ZERO, lower_bound: tick.into(), source: TimeSource::StoredTimeline as u8 }
    }

    /// Returns where the offset comes from.
    #[inline]
    pub fn get_source(&self) -> TimeSource {
        use TimeSource::*;
        let sources = [Unknown, Replicas, Operator, OperatorBeforeEntries, StoredTimeline];
        sources.get(usize::from(self.source)).copied().unwrap_or(Unknown)
    }

    /// Returns UTC minus the timeline, if that is known.
    #[inline]
    pub fn find_offset(&self) -> Option<i64> {
        use TimeSource::*;
        matches!(self.get_source(), Replicas | Operator | OperatorBeforeEntries).then_some(self.offset.get())
    }

    /// True if the offset may be from an offer that was rounded to [`COARSE_RESOLUTION`]. Any later offer replaces it.
    pub fn may_have_coarse_offset(&self) -> bool {
        self.get_source() == TimeSource::Replicas && self.offset.get() % COARSE_RESOLUTION == 0
    }

    /// Returns UTC at the tick of `period`, which must belong to the state's epoch.
    #[inline]
    pub fn find_utc(&self, period: i64, period_ns: i64) -> Option<i64> {
        Some(period.saturating_mul(period_ns).saturating_add(self.find_offset()?))
    }

    /// Returns the times at which the tick of the last step may lie.
    #[inline]
    pub fn get_interval(&self) -> UtcInterval {
        let earliest = self.lower_bound.get();
        UtcInterval { earliest, latest: if self.find_offset().is_some() { earliest } else { i64::MAX } }
    }

    /// Call first in every step. Without an offset, a decided slot proves one period of real time, however many it skips.
    #[inline]
    pub fn advance(&mut self, period: i64, period_ns: i64, is_new_epoch: bool) {
        if is_new_epoch && self.find_offset().is_some() {
            (self.offset, self.source) = (I64::ZERO, TimeSource::Unknown as u8);
        }
        let lower_bound = self.lower_bound.get().saturating_add(period_ns);
        self.lower_bound = self.find_utc(period, period_ns).unwrap_or(lower_bound).into();
    }

    /// True if `utc`, as the time of the last step's tick, is over [`CLOCK_TOLERANCE`] below a lower bound from an earlier epoch.
    pub fn is_before_lower_bound(&self, utc: i64) -> bool {
        self.get_source() == TimeSource::Unknown && self.lower_bound.get().saturating_sub(utc) > CLOCK_TOLERANCE
    }

    /// Checks that nothing shows the timed entries to be on another time scale than `utc`, which is a tick plus `offset`.
    /// Otherwise only the lower bound, which is on their scale, can end them.
    fn check_entry_scale(&self, offset: i64, utc: i64) -> Result<(), SetTimeError> {
        if self.is_before_lower_bound(utc) {
            let lag_s = self.lower_bound.get().saturating_sub(utc) / 1_000_000_000;
            Err(SetTimeError::BeforeLowerBound { lag_s })
        } else if self.get_source() == TimeSource::StoredTimeline && offset.unsigned_abs() > CLOCK_TOLERANCE as u64 {
            Err(SetTimeError::UncertainEntries { difference_s: offset.unsigned_abs() / 1_000_000_000 })
        } else {
            Ok(())
        }
    }

    /// Applies an agreed `offer` in the step of `period`. Returns `None` if the loop's UTC stays as it was, and
    /// otherwise the duration that the caller must add to every start and expiry.
    pub fn accept_offer(
        &mut self,
        offer: TimeOffer,
        period: i64,
        period_ns: i64,
        has_timed_entries: bool,
    ) -> Option<i64> {
        let offset = offer.offset.get();
        let is_confirmed =
            self.find_offset().is_some_and(|present| present.abs_diff(offset) <= OFFSET_TOLERANCE as u64);
        // Only forward, so that two pairs of replicas cannot move the time to and fro.
        let is_advance = offer.is_advance() && self.get_source() == TimeSource::Replicas && offset > self.offset.get();
        if is_confirmed && !self.may_have_coarse_offset() && !is_advance {
            self.source = TimeSource::Replicas as u8;
            return None;
        }
        let utc = period.saturating_mul(period_ns).saturating_add(offset);
        let is_usable = !has_timed_entries || self.check_entry_scale(offset, utc).is_ok();
        (is_usable && (0..=UTC_MAX).contains(&utc)).then(|| self.set_offset(offset, utc, TimeSource::Replicas))
    }

    /// Applies an operator's statement that the tick of `signed_period` is at `signed_utc`, in the step of `period`. Both
    /// periods must belong to one epoch. Returns the duration that the caller must add to every start and expiry.
    /// An offset that it may not replace stays, without an error if the two agree within [`CLOCK_TOLERANCE`].
    pub fn set_time(
        &mut self,
        (signed_period, signed_utc): (i64, i64),
        period: i64,
        period_ns: i64,
        has_timed_entries: bool,
    ) -> Result<i64, SetTimeError> {
        let offset = signed_utc.saturating_sub(signed_period.saturating_mul(period_ns));
        let utc = period.saturating_mul(period_ns).saturating_add(offset);
        match self.get_source() {
            _ if ![signed_utc, utc].iter().all(|time| (0..=UTC_MAX).contains(time)) => Err(SetTimeError::OutOfRange),
            source if !has_timed_entries && source != TimeSource::Replicas => {
                Ok(self.set_offset(offset, utc, TimeSource::OperatorBeforeEntries))
            }
            _ if self.find_offset().is_some_and(|present| present.abs_diff(offset) <= CLOCK_TOLERANCE as u64) => Ok(0),
            TimeSource::Replicas => Err(SetTimeError::Synchronized),
            TimeSource::Operator | TimeSource::OperatorBeforeEntries => Err(SetTimeError::TimedEntries),
            TimeSource::Unknown | TimeSource::StoredTimeline => {
                self.check_entry_scale(offset, utc).map(|()| self.set_offset(offset, utc, TimeSource::Operator))
            }
        }
    }

    /// Returns the error that the entries share with the replaced offset, so that each keeps its real duration.
    fn set_offset(&mut self, offset: i64, utc: i64, source: TimeSource) -> i64 {
        let has_derived_entries =
            matches!(self.get_source(), TimeSource::OperatorBeforeEntries | TimeSource::StoredTimeline);
        let correction = if has_derived_entries { offset.saturating_sub(self.offset.get()) } else { 0 };
        *self = Self { offset: offset.into(), lower_bound: utc.into(), source: source as u8 };
        correction
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD_NS: i64 = 2_000_000;
    const SECOND: i64 = 1_000_000_000;
    const HOUR: i64 = 3600 * SECOND;
    const PERIOD: i64 = 1000 * HOUR / PERIOD_NS;
    const TICK: i64 = PERIOD * PERIOD_NS;

    fn create_offer(offset: i64) -> TimeOffer {
        TimeOffer::new(offset, 1)
    }

    fn create_synchronized_time() -> LoopTime {
        let mut time = LoopTime::default();
        time.advance(PERIOD, PERIOD_NS, true);
        assert_eq!(time.accept_offer(create_offer(HOUR), PERIOD, PERIOD_NS, false), Some(0));
        time
    }

    #[test]
    fn utc_follows_the_timeline_within_an_epoch() {
        let mut time = create_synchronized_time();
        time.advance(PERIOD + 500, PERIOD_NS, false);
        let utc = TICK + HOUR + SECOND;
        assert_eq!(time.get_interval(), UtcInterval { earliest: utc, latest: utc });
    }

    #[test]
    fn a_new_epoch_clears_the_offset_and_each_slot_adds_one_period_to_the_lower_bound() {
        let mut time = create_synchronized_time();
        time.advance(2 * PERIOD, PERIOD_NS, true);
        time.advance(3 * PERIOD, PERIOD_NS, false);
        assert_eq!(time.find_offset(), None);
        assert_eq!(time.get_interval(), UtcInterval { earliest: TICK + HOUR + 2 * PERIOD_NS, latest: i64::MAX });
    }

    #[test]
    fn an_operator_cannot_replace_the_time_of_synchronized_replicas() {
        for (error, expected) in [(CLOCK_TOLERANCE, Ok(0)), (CLOCK_TOLERANCE + 1, Err(SetTimeError::Synchronized))] {
            let mut time = create_synchronized_time();
            assert_eq!(time.set_time((PERIOD, TICK + HOUR + error), PERIOD, PERIOD_NS, false), expected);
            assert_eq!(time, create_synchronized_time());
        }
    }

    #[test]
    fn an_operator_cannot_move_timed_entries() {
        let mut time = create_synchronized_time();
        time.advance(PERIOD + 1, PERIOD_NS, true);
        let mut set_time = |utc, has_timed_entries| time.set_time((PERIOD, utc), PERIOD, PERIOD_NS, has_timed_entries);
        assert_eq!(set_time(TICK, true), Err(SetTimeError::BeforeLowerBound { lag_s: 3600 }));
        assert_eq!(set_time(i64::MAX, true), Err(SetTimeError::OutOfRange));
        assert_eq!(set_time(TICK + 2 * HOUR, true), Ok(0));
        assert_eq!(set_time(TICK + 3 * HOUR, true), Err(SetTimeError::TimedEntries));
        assert_eq!(set_time(TICK, false), Ok(0));
        assert_eq!(time.find_offset(), Some(0));
    }

    #[test]
    #[should_panic(expected = "the command would end early")]
    fn stated_limit_an_expiry_from_a_wrong_clock_moves_in_a_later_epoch() {
        let mut time = LoopTime::default();
        time.set_time((PERIOD, TICK - HOUR), PERIOD, PERIOD_NS, false).unwrap();
        let expiry = time.get_interval().earliest + 2 * HOUR;
        time.advance(PERIOD + 1, PERIOD_NS, true);
        let correction = time.accept_offer(create_offer(0), PERIOD + 1, PERIOD_NS, true).unwrap();
        assert_eq!(expiry + correction, TICK + 2 * HOUR, "the command would end early");
    }

    #[test]
    fn an_offer_moves_only_the_entries_that_were_computed_from_an_operators_offset() {
        for (has_timed_entries, expected_correction) in [(false, -HOUR), (true, 0)] {
            let mut time = LoopTime::default();
            time.set_time((PERIOD, TICK + HOUR), PERIOD, PERIOD_NS, has_timed_entries).unwrap();
            assert_eq!(time.accept_offer(create_offer(0), PERIOD, PERIOD_NS, true), Some(expected_correction));
            assert_eq!(time.get_interval(), UtcInterval { earliest: TICK, latest: TICK });
        }
    }

    #[test]
    fn an_offer_within_the_tolerance_confirms_the_offset() {
        let mut time = LoopTime::default();
        time.set_time((PERIOD, TICK), PERIOD, PERIOD_NS, false).unwrap();
        assert_eq!(time.accept_offer(create_offer(OFFSET_TOLERANCE), PERIOD, PERIOD_NS, true), None);
        assert_eq!((time.find_offset(), time.get_source()), (Some(0), TimeSource::Replicas));
    }

    #[test]
    fn an_advance_within_the_tolerance_only_raises_the_offset_and_moves_no_entry() {
        let (mut time, offset) = (LoopTime::default(), 3 * FINE_RESOLUTION);
        let mut accept_offer = |offer| (time.accept_offer(offer, PERIOD, PERIOD_NS, true), time.find_offset().unwrap());
        assert_eq!(accept_offer(create_offer(offset)), (Some(0), offset));
        assert_eq!(accept_offer(create_offer(2 * offset)), (None, offset));
        assert_eq!(accept_offer(TimeOffer::new_advance(0)), (None, offset));
        assert_eq!(accept_offer(TimeOffer::new_advance(2 * offset)), (Some(0), 2 * offset + 1));
    }

    #[test]
    fn an_offer_before_the_lower_bound_waits_until_no_entry_is_timed() {
        let mut time = create_synchronized_time();
        time.advance(PERIOD + 1, PERIOD_NS, true);
        assert_eq!(time.accept_offer(create_offer(0), PERIOD + 1, PERIOD_NS, true), None);
        assert_eq!(time.get_interval(), UtcInterval { earliest: TICK + HOUR + PERIOD_NS, latest: i64::MAX });
        assert_eq!(time.accept_offer(create_offer(0), PERIOD + 1, PERIOD_NS, false), Some(0));
    }

    #[test]
    fn converted_entries_get_a_time_in_any_epoch_only_if_the_timeline_is_at_utc() {
        for (epoch_count, offset) in [1, 2].into_iter().flat_map(|count| [-HOUR, -SECOND, HOUR].map(|it| (count, it))) {
            let mut time = LoopTime::from_stored_timeline(TICK);
            (0..epoch_count).for_each(|_| time.advance(PERIOD, PERIOD_NS, true));
            assert_eq!(time.get_interval().latest, i64::MAX);
            let expected =
                if offset == -SECOND { Ok(offset) } else { Err(SetTimeError::UncertainEntries { difference_s: 3600 }) };
            assert_eq!({ time }.accept_offer(create_offer(offset), PERIOD, PERIOD_NS, true), expected.ok());
            assert_eq!({ time }.set_time((PERIOD, TICK + offset), PERIOD, PERIOD_NS, true), expected);
            assert!(time.accept_offer(create_offer(offset), PERIOD, PERIOD_NS, false).is_some());
        }
    }

    #[test]
    fn offers_are_rounded_to_the_nearest_multiple() {
        let offsets = [-51, -50, 49, 50].map(|offset| TimeOffer::new(offset, 100).offset.get());
        assert_eq!(offsets, [-100, 0, 0, 100]);
    }
}
