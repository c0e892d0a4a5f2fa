//! Why the site has tripped, or defers the command.

use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Stored states contain these values.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub(crate) struct Cause(pub u8);

impl Cause {
    pub const NONE: Self = Self(0);
    pub const DROOP: Self = Self(1);
    pub const OPERATOR: Self = Self(2);
    pub const BATTERY_ALARM: Self = Self(3);
    pub const INSULATION: Self = Self(4);
    pub const HYDROGEN: Self = Self(5);
    pub const EMERGENCY_STOP: Self = Self(6);
    pub const OPEN_SWITCH: Self = Self(7);
    pub const LOST_STATE: Self = Self(8);
    pub const UNRECORDED: Self = Self(9);
    /// The trip has cleared and is no longer reported, but the site is not connected yet.
    pub const RECONNECTION: Self = Self(10);
    pub const EQUIPMENT_LIMIT: Self = Self(11);
    pub const REVERSE_POWER: Self = Self(12);

    /// `index` is that of the limit in [`Settings::trip_limits`](crate::Settings::trip_limits).
    pub fn from_trip_limit(index: usize) -> Self {
        Self(16 + index as u8)
    }

    pub fn is_trip(self) -> bool {
        !matches!(self, Self::NONE | Self::DROOP | Self::RECONNECTION | Self::EQUIPMENT_LIMIT)
    }

    /// Returns whether the trip is one of mode 3. The equipment's own protection disconnects it from a faulty grid.
    pub fn opens_switches(self) -> bool {
        matches!(self, Self::OPERATOR | Self::BATTERY_ALARM | Self::INSULATION | Self::HYDROGEN | Self::EMERGENCY_STOP)
    }

    /// Other settings have other trip limits, so a converted state does not name one.
    pub fn forget_trip_limit(self) -> Self {
        if self.0 >= Self::from_trip_limit(0).0 { Self::UNRECORDED } else { self }
    }
}
