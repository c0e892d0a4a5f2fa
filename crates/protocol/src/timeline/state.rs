//! The parts of a timeline's state beside its offset and its bounds.

use quorumloop_wire::{Period, Time};

/// What a replica's disk holds of the timeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SavedTimeline {
    /// The newest certified period.
    pub period: Period,
    /// The timeline minus the wall clock.
    pub shift: Time,
    /// The timeline minus the monotonic clock, unless the host has booted since.
    pub offset: Option<Time>,
}

/// The highest periods that are known to have been used.
#[derive(Clone, Copy, Debug, Default)]
pub struct UsedPeriods {
    /// In the replica's own logs and certificates.
    pub logged: Period,
    /// In a valid certificate that a peer has offered; `None` while one of the replica's loops votes and decides.
    pub offered: Option<Period>,
}

#[derive(Clone, Default)]
pub struct ReplicaState {
    /// [`SavedTimeline::period`]. It counts as used until all peers have established an earlier time.
    pub saved_period: Period,
    /// The sum of the confirmed time's backward moves that drift cannot explain, and the monotonic time of the last.
    pub regression: (Time, Time),
    /// The earlier process may have used the times below this.
    pub unused_time: Time,
    /// The same according to the saved period. It is lower if the process has resumed its offset after a long stop.
    pub saved_unused_time: Time,
    /// Only tentative peers confirmed the timeline, so all that knew it may have lost their disks.
    pub is_new_timeline: bool,
    /// The monotonic time since which the offset has been in doubt.
    pub doubted_since: Option<Time>,
    /// The wall clock was behind a used period at the boot, so the offset says nothing about the length of the outage.
    pub is_clock_behind: bool,
    /// A tentative replica follows a single peer only once.
    pub has_followed_single_peer: bool,
}

#[derive(Clone, Default)]
pub struct StartState {
    /// The process has restored its timeline from the disk, or holds a used period of a confirmed one.
    pub has_stored_timeline: bool,
    pub is_clock_synchronized: bool,
    /// The monotonic time since which a blank replica has had no quorum at its offset, beside a stored timeline.
    pub waiting_since: Option<Time>,
    /// The stored timelines that it has tried. It takes them in turn, because one may be a liar's.
    pub join_count: usize,
}

/// Times are monotonic.
#[derive(Clone, Default)]
pub struct SlewState {
    pub check_at: Time,
    /// The last measurement has shown a slew.
    pub is_slewed: bool,
    /// When a gain was last subtracted from the offset.
    pub subtracted_at: Option<Time>,
    /// The time and the clock's lead from which the slew counts.
    pub reference: Option<(Time, Time)>,
}
