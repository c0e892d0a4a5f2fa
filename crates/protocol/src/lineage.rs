//! What a certificate proves about the commands of another.

use arrayvec::ArrayVec;
use quorumloop_wire::Checkpoint;

/// The most versions that a [`Lineage`] has.
pub const LINEAGE_LENGTH_MAX: usize = 9;

/// The last versions of a state's commands, oldest first. Each is a hash of all commands up to it.
pub type Lineage = ArrayVec<u64, LINEAGE_LENGTH_MAX>;

/// A valid certificate, of a peer or of this replica.
#[derive(Clone)]
pub struct Offer {
    pub checkpoint: Checkpoint,
    pub lineage: Lineage,
}

impl Offer {
    /// True if this certificate provably has every command of `earlier`.
    pub fn continues_offer(&self, earlier: &Self) -> bool {
        // An equal epoch number proves nothing, because two boots can resume from one saved period.
        let has_last_version = earlier.lineage.last().is_none_or(|version| self.lineage.contains(version));
        self.checkpoint.period >= earlier.checkpoint.period && has_last_version
    }
}
