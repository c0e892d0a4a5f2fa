//! Whether a device node is simulated. `simulation_guard` keeps the kinds apart.

use quorumloop_wire::Kind;

/// What a sensor or actuator node drives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DeviceKind {
    /// A scenario has only the testbed's own devices.
    #[default]
    Testbed,
    Simulated,
    Real,
}

impl DeviceKind {
    pub(crate) fn get_feedback_kind(self) -> Kind {
        if self == Self::Simulated { Kind::Simulated } else { Kind::Feedback }
    }
}
