//! What a vote says about the operator's trips in the state that has produced it.

const COUNT_MAX: u32 = (1 << 28) - 1;
/// The actuator has applied nothing of this history, which is only a bound for the states that it may apply. No vote has it.
const IS_PROVISIONAL: u64 = 1 << 28;
/// With [`REQUIRES_RESET`]: the actuator has seen the trips go back, so the count orders nothing.
const HAS_FORKED: u64 = 1 << 29;
/// See [`TripHistory::require_reset`]. No vote has it.
const REQUIRES_RESET: u64 = 1 << 30;
const IS_TRIPPED: u64 = 1 << 31;
/// The trips that a history can identify.
pub const TRIP_TAG_COUNT: usize = 2;

/// Since when a loop without any operator's trip has had commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandHistory {
    Empty,
    /// The state shows none from before its epoch.
    InEpoch,
    BeforeEpoch,
}

/// The default is the history of a loop that has had no trip and no command.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TripHistory(u64);

impl TripHistory {
    /// `tags` identify the last trips, newest first. They tell two histories with equal counts apart.
    #[inline]
    pub fn new(trip_count: u32, is_tripped: bool, tags: [u16; TRIP_TAG_COUNT]) -> Self {
        let tag_bits = u64::from(tags[0]) << 32 | u64::from(tags[1]) << 48;
        Self(u64::from(trip_count.min(COUNT_MAX)) | (u64::from(is_tripped) * IS_TRIPPED) | tag_bits)
    }

    /// The history of a loop without any trip. `commands` takes the unused second tag.
    #[inline]
    pub fn from_commands(commands: CommandHistory) -> Self {
        Self::new(0, false, [0, commands as u16])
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

    /// Returns `None` once the loop has had a trip.
    pub fn find_command_history(self) -> Option<CommandHistory> {
        use CommandHistory::*;
        let history = [Empty, InEpoch, BeforeEpoch].get(usize::from(self.get_tags()[1]));
        history.copied().filter(|_| self.get_trip_count() == 0)
    }

    /// For an actuator that may know a trip which this history lacks. No untripped history follows the result.
    #[must_use]
    pub fn require_reset(self) -> Self {
        Self(self.0 | REQUIRES_RESET)
    }

    /// Undoes [`Self::require_reset`].
    #[must_use]
    pub fn waive_reset(self) -> Self {
        Self(self.0 & !(REQUIRES_RESET | HAS_FORKED))
    }

    /// See [`Self::require_reset`].
    #[inline]
    pub fn requires_reset(self) -> bool {
        self.0 & REQUIRES_RESET != 0
    }

    fn is_provisional(self) -> bool {
        self.0 & IS_PROVISIONAL != 0
    }

    fn add_flags_of(self, other: Self) -> Self {
        Self(self.0 | other.0 & (REQUIRES_RESET | HAS_FORKED))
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
        self.is_tripped() || !applied.requires_reset() && self.has_last_trip(applied)
    }

    /// Returns the history to keep after a quorum for the tripped history `agreed`.
    #[must_use]
    pub fn add_agreed_trip(self, agreed: Self) -> Self {
        if self.extends_history(agreed) {
            return self;
        }
        // A new trip on old or empty disks looks like an old disk from within a forgotten one. Only a `reset` tells them apart.
        if agreed.has_last_trip(self) {
            return agreed.add_flags_of(self);
        }
        Self(agreed.0 | (u64::from(!agreed.is_beyond_tags_of(self)) * HAS_FORKED)).require_reset().add_flags_of(self)
    }

    /// Returns the history to keep once the other actuator node of the site has reported `partner` as its own.
    #[must_use]
    pub fn add_partner_history(self, partner: Self) -> Self {
        // The partner may have stopped during that trip. A node that had kept its file would ignore it two trips later too.
        if self == Self::default() && (partner.is_tripped() || partner.is_provisional()) && !partner.requires_reset() {
            return Self(partner.0 & !IS_TRIPPED | IS_PROVISIONAL);
        }
        if partner.is_provisional() {
            return self;
        }
        if self.is_provisional() && partner.has_last_trip(self) {
            return partner.add_flags_of(self);
        }
        let is_reset_of_own_trip = self.0 ^ partner.0 == IS_TRIPPED && self.is_tripped() && !self.requires_reset();
        if is_reset_of_own_trip || partner.extends_history(self) {
            return partner.add_flags_of(self);
        }
        // A partner that has stopped during an earlier trip, or has kept an abandoned history, must not stop this node.
        let may_be_later = partner.0 & HAS_FORKED != 0 || !self.is_beyond_tags_of(partner);
        if !partner.is_tripped() || !may_be_later || self.has_tag_of(partner) {
            return self;
        }
        // Two tripped nodes would otherwise swap their histories without end.
        if self.is_tripped() { self.require_reset() } else { self.add_agreed_trip(partner) }
    }

    /// Returns the tag of the trip with which the `restore` with this id starts each loop.
    pub fn derive_restore_tag(restore_id: u64) -> u16 {
        (restore_id as u16).max(1)
    }

    /// Returns the history to keep once the node's configuration shows a new `restore_id`.
    #[must_use]
    pub fn add_restore(self, restore_id: u64) -> Self {
        // The configuration does not keep the count of the restore's trip, so this has the lowest possible one.
        let has_open_trip = self.is_tripped() || self.requires_reset();
        let restored = Self::new(1, has_open_trip, [Self::derive_restore_tag(restore_id), 0]);
        // The node may have applied that trip under its former configuration.
        if self.has_tag_of(restored) { self } else { Self(restored.0 | IS_PROVISIONAL) }
    }

    /// True if this history has a further trip, and its tags prove that it continues `earlier`. A higher count alone can be that of
    /// an abandoned history.
    fn extends_history(self, earlier: Self) -> bool {
        self.get_trip_count().checked_sub(earlier.get_trip_count()) == Some(1)
            && self.get_tags()[1] == earlier.get_tags()[0]
    }

    /// True if the tags prove that this history has the last trip of `other`.
    fn has_tag_of(self, other: Self) -> bool {
        self.get_trip_count() >= other.get_trip_count() && self.get_tags().contains(&other.get_tags()[0])
    }

    fn has_last_trip(self, applied: Self) -> bool {
        // Beyond the tags, another history cannot be ruled out. That is acceptable only if the applied trip has had its reset.
        self.has_tag_of(applied) || self.is_beyond_tags_of(applied) && !applied.is_tripped()
    }

    fn is_beyond_tags_of(self, earlier: Self) -> bool {
        self.get_trip_count() >= earlier.get_trip_count() + TRIP_TAG_COUNT as u32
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
