//! Whether a loop's equipment is connected, and the rule for who may reconnect it.
//!
//! The gateway closes only what it opened itself while all the loop's equipment was connected. Any other disconnection
//! locks the loop out until the operator issues a command.

use crate::commands::{AppliedPeriod, CommandTimes, Lockout};
use crate::points::Point;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// The points that show a disconnection. `802.SetInvState` counts only if the gateway stops the inverter with it.
pub const INDICATORS: [(u16, &str); 5] =
    [(802, "SetInvState"), (802, "SetOp"), (802, "State"), (703, "ES"), (701, "ConnSt")];
/// The time in which the indicators follow an opening write.
pub const OPENING_TIMEOUT: Duration = Duration::from_secs(5);
/// It includes the precharge.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Contact {
    Open,
    Precharging,
    Closed,
}

impl Contact {
    /// `point` must be one of [`INDICATORS`]. Returns `None` if it is not implemented.
    pub fn decode_point(point: &Point, model: &[u16]) -> Option<Self> {
        Some(match (&*point.name, point.decode_integer(model)?) {
            // Connected, standby and state of charge protection.
            ("State", 3..=5) => Self::Closed,
            ("State", 2) => Self::Precharging,
            ("State", _) | ("SetOp", 2) | ("SetInvState", 1) | ("ES" | "ConnSt", 0) => Self::Open,
            _ => Self::Closed,
        })
    }
}

/// What the loop's setpoints request of its switches.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SwitchRequest {
    None,
    Close,
    /// Some equipment has not been read since this request began. It could have caused the request by disconnecting.
    OpenAfterRead,
    /// `is_observed` says whether all equipment could be read since then.
    Open {
        is_observed: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Position {
    #[default]
    Closed,
    /// The gateway has opened it, or the operator has released it, so the controller may close it.
    Open,
    /// The gateway requests that once of each switch. A repeat could undo a local action.
    Closing { deadline: Instant },
    /// Something else has opened it, or may have.
    LockedOut(Lockout),
}

/// A table's index in its loop, and a point's name.
type PointKey = (usize, &'static str);

#[derive(Default)]
pub struct PositionTracker {
    position: Position,
    /// The last known state of each indicator, and when it was read.
    contacts: BTreeMap<PointKey, (Contact, Instant)>,
    /// The time of each switch's last answered opening write, or else of its first, and whether it was answered. They
    /// count until anything closes a switch.
    opening_writes: BTreeMap<PointKey, (Instant, bool)>,
    /// The switches that were written since [`Position::Closing`] began.
    closing_writes: BTreeSet<PointKey>,
}

impl PositionTracker {
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Takes a disconnection, if there is one, as a local action. Earlier commands do not release it.
    pub fn lock_out(&mut self) {
        self.position = Position::LockedOut(Lockout::start_now());
    }

    pub fn has_indicator(&self, table_index: usize, point: &'static Point) -> bool {
        self.contacts.contains_key(&(table_index, &point.name))
    }

    /// Locks out if the indicator `point` has opened, and no write of the gateway explains that.
    pub fn record_contact(&mut self, table_index: usize, point: &'static Point, contact: Contact, now: Instant) {
        let (key, is_switch) = ((table_index, &*point.name), ["SetOp", "SetInvState", "ES"].contains(&&*point.name));
        let (previous, read_at) = self.contacts.insert(key, (contact, now)).unwrap_or((Contact::Closed, now));
        if is_switch && contact > previous {
            self.opening_writes.clear();
        }
        let is_explained = self.opening_writes.iter().any(|(&switch, &(written_at, is_answered))| {
            // An unanswered write may never have arrived, so it explains nothing after a long time without a read.
            (!is_switch || switch == key) && (if is_answered { read_at } else { now }) <= written_at + OPENING_TIMEOUT
        });
        // A battery that restarts while it is held open initializes without connecting.
        let is_restart = previous == Contact::Precharging && self.position == Position::Open;
        if contact < previous && !is_explained && !is_restart {
            self.lock_out();
        }
    }

    pub fn record_opening_write(&mut self, table_index: usize, point: &'static Point, is_answered: bool, now: Instant) {
        let key = (table_index, &*point.name);
        if self.contacts.get(&key).is_some_and(|&(_, read_at)| now > read_at + OPENING_TIMEOUT) {
            // A person may have opened the switch since its last read.
            return;
        }
        let write = self.opening_writes.entry(key).or_insert((now, false));
        if is_answered {
            *write = (now, true);
        }
    }

    /// `connects_at` is the end of the equipment's own delay.
    pub fn record_closing_write(&mut self, table_index: usize, point: &'static Point, connects_at: Instant) {
        self.opening_writes.clear();
        self.closing_writes.insert((table_index, &point.name));
        let deadline = connects_at + CLOSING_TIMEOUT;
        self.position = match self.position {
            Position::Open => Position::Closing { deadline },
            Position::Closing { deadline: other } => Position::Closing { deadline: deadline.max(other) },
            position => position,
        };
    }

    /// The switches wait until [`Self::update_position`] has decided whose disconnection this is.
    pub fn may_open(&self) -> bool {
        matches!(self.position, Position::Open | Position::LockedOut(_))
    }

    pub fn may_close(&self, table_index: usize, point: &'static Point) -> bool {
        matches!(self.position, Position::Open | Position::Closing { .. })
            && !self.closing_writes.contains(&(table_index, &point.name))
    }

    /// `is_readable` says whether the last read of every indicator succeeded. `applied_period` is that of `request`, if
    /// the replicas agreed on it.
    pub fn update_position(
        &mut self,
        request: SwitchRequest,
        is_readable: bool,
        applied_period: Option<AppliedPeriod>,
        find_command: impl FnOnce() -> Option<CommandTimes>,
        now: Instant,
    ) {
        let mut open_keys = self.contacts.iter().filter(|(_, (contact, _))| *contact != Contact::Closed).peekable();
        let is_closed = open_keys.peek().is_none();
        let is_closing_undone = open_keys.any(|(key, _)| self.closing_writes.contains(key));
        self.position = match (self.position, request) {
            (Position::Closed | Position::Closing { .. }, SwitchRequest::Open { is_observed }) => {
                if is_observed && !is_closing_undone {
                    Position::Open
                } else {
                    Position::LockedOut(Lockout::start_now())
                }
            }
            (_, SwitchRequest::None | SwitchRequest::Close) if is_closed && is_readable => Position::Closed,
            // An opening write has taken effect after the end of its request.
            (Position::Closed, _) if !is_closed => Position::Open,
            (Position::Closing { deadline }, _) if now >= deadline => Position::LockedOut(Lockout::start_now()),
            (Position::LockedOut(mut lockout), _) => {
                let is_released = lockout.update_command(applied_period, find_command);
                if is_released && request == SwitchRequest::Close {
                    Position::Open
                } else {
                    Position::LockedOut(lockout)
                }
            }
            (position, _) => position,
        };
        if !matches!(self.position, Position::Closing { .. }) {
            self.closing_writes.clear();
        }
        if self.position == Position::Closed {
            // An unanswered write whose request has ended may never have arrived, if a later read shows no effect.
            self.opening_writes.retain(|key, &mut (written_at, is_answered)| {
                is_answered || self.contacts.get(key).is_some_and(|&(_, read_at)| read_at <= written_at)
            });
        }
    }
}
