//! The faults that apply to a node now.

use quorumloop_scenario::{Fault, FaultKind};
use quorumloop_wire::LoopId;

/// The node's faults whose interval contains the current time.
#[derive(Default)]
pub struct ActiveFaults(pub Vec<Fault>);

impl ActiveFaults {
    pub fn has_kind(&self, loop_id: LoopId, kind: &FaultKind) -> bool {
        self.0.iter().any(|fault| fault.loops.contains(loop_id) && fault.kind == *kind)
    }

    pub fn has_kind_anywhere(&self, is_match: impl Fn(&FaultKind) -> bool) -> bool {
        self.0.iter().any(|fault| is_match(&fault.kind))
    }
}
