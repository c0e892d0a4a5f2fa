//! The alarms that a loop can report to a control centre.

use quorumloop_alarm::{AlarmKind, Scope};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Alarm {
    Tripped,
    OperatorTrip,
    Uncontrolled,
    NodeFault,
    /// An alarm of `status` about loops.
    Reported(AlarmKind),
}

impl Alarm {
    pub fn list_alarms() -> impl Iterator<Item = Self> {
        let kinds = AlarmKind::ALL.iter().copied().filter(|kind| kind.get_definition().scope == Scope::Loops);
        [Self::Tripped, Self::OperatorTrip, Self::Uncontrolled, Self::NodeFault]
            .into_iter()
            .chain(kinds.map(Self::Reported))
    }

    fn get_texts(self) -> (&'static str, &'static str) {
        match self {
            Self::Tripped => ("tripped", "tripped, by the controller or an operator"),
            Self::OperatorTrip => ("operator_trip", "tripped until an operator runs quorumloop reset"),
            Self::Uncontrolled => ("uncontrolled", "the equipment gets no agreed setpoints"),
            Self::NodeFault => ("node_fault", "a node of the loop is down or has a warning"),
            Self::Reported(kind) => (kind.get_definition().name, kind.get_definition().subject),
        }
    }

    pub fn get_name(self) -> &'static str {
        self.get_texts().0
    }

    pub fn get_meaning(self) -> &'static str {
        self.get_texts().1
    }
}
