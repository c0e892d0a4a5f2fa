//! What a vote says about the operator's trips in the state that has produced it.

const COUNT_MAX: u32 = (1 << 31) - 1;
const IS_TRIPPED: u64 = 1 << 31;
/// The trips that a history can identify.
pub const TRIP_TAG_COUNT: usize = 2;

/// The default is the history of a loop that has had no trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TripHistory(u64);

impl TripHistory {
    /// `tags` identify the last trips, newest first. They tell two histories with equal counts apart.
    #[inline]
    pub fn new(trip_count: u32, is_tripped: bool, tags: [u16; TRIP_TAG_COUNT]) -> Self {
        let tag_bits = u64::from(tags[0]) << 32 | u64::from(tags[1]) << 48;
        Self(u64::from(trip_count.min(COUNT_MAX)) | (u64::from(is_tripped) * IS_TRIPPED) | tag_bits)
    }

    #[inline]
    pub fn from_bits(bits: u64) -> Self {
        Self(bits)
    }

    #[inline]
    pub fn to_bits(self) -> u64 {
        self.0
    }

    /// True while an operator's trip is in force.
    #[inline]
    pub fn is_tripped(self) -> bool {
        self.0 & IS_TRIPPED != 0
    }

    fn get_trip_count(self) -> u32 {
        self.0 as u32 & COUNT_MAX
    }

    fn get_tags(self) -> [u16; TRIP_TAG_COUNT] {
        [(self.0 >> 32) as u16, (self.0 >> 48) as u16]
    }

    /// True if a state with this history may drive equipment that has last got the history `applied`.
    #[inline]
    pub fn may_follow(self, applied: Self) -> bool {
        self == applied || self.is_tripped() || self.has_last_trip(applied)
    }

    /// True if this history has a further trip, and its tags prove that it continues `earlier`. A higher count alone can be that of
    /// an abandoned history.
    pub fn extends_history(self, earlier: Self) -> bool {
        self.get_trip_count().checked_sub(earlier.get_trip_count()) == Some(1)
            && self.get_tags()[1] == earlier.get_tags()[0]
    }

    #[cold]
    fn has_last_trip(self, applied: Self) -> bool {
        let Some(later_count) = self.get_trip_count().checked_sub(applied.get_trip_count()) else { return false };
        // Beyond the tags, another history cannot be ruled out. That is acceptable only if the applied trip has had its reset.
        self.get_tags().contains(&applied.get_tags()[0])
            || later_count as usize >= TRIP_TAG_COUNT && !applied.is_tripped()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_higher_count_alone_extends_no_history() {
        let earlier = TripHistory::new(1, false, [10, 0]);
        for (trip_count, tags, expected) in
            [(2, [20, 10], true), (2, [20, 11], false), (3, [30, 20], false), (1, [10, 0], false)]
        {
            assert_eq!(TripHistory::new(trip_count, true, tags).extends_history(earlier), expected, "tags={tags:?}");
        }
        assert!(earlier.extends_history(TripHistory::default()));
    }

    #[test]
    fn an_untripped_history_follows_only_one_whose_last_trip_it_has() {
        let [tripped, reset] = [true, false].map(|is_tripped| TripHistory::new(2, is_tripped, [20, 10]));
        for (trip_count, tags, expected) in [
            (0, [0, 0], [false, false]),
            (1, [10, 0], [false, false]),
            (2, [20, 10], [true, true]),
            (2, [21, 10], [false, false]),
            (3, [30, 20], [true, true]),
            (3, [31, 21], [false, false]),
            (4, [40, 30], [false, true]),
        ] {
            let follows =
                |is_tripped| [tripped, reset].map(|it| TripHistory::new(trip_count, is_tripped, tags).may_follow(it));
            assert_eq!(
                [follows(false), follows(true)],
                [expected, [true; 2]],
                "trip_count={trip_count}, tags={tags:?}"
            );
            assert!(TripHistory::new(trip_count, false, tags).may_follow(TripHistory::default()));
        }
    }
}
