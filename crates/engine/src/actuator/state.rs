//! The state of an actuator node's lane, by the lock that guards it.

use super::device::{ActuatorDevice, NoDevice};
use super::loop_locks::LoopLocks;
use crate::timeline::LaneTimeline;
use crate::unused_votes::UnusedVotes;
use crate::voters::Voters;
use quorumloop_controller::HeldSetpoints;
use quorumloop_protocol::{Actuator, LoopSet};
use quorumloop_wire::{Period, REPLICA_COUNT, Time};

pub struct Loop {
    pub actuator: Actuator,
    pub device: Box<dyn ActuatorDevice>,
    /// What the device last applied or was told to hold.
    pub held: HeldSetpoints,
    /// Monotonic. Until then a miss is not signalled, so that a restart of this node alone trips nothing.
    pub silent_until: Time,
    /// The period of the device's last application, or 0. `None` unless the site has two actuator nodes.
    pub paired_period: Option<Period>,
}

impl Loop {
    /// Signals a miss, because the thread that gives a released device its final setpoints has no deadline, and drops the device.
    pub fn release_device(&mut self) {
        self.held.note_misses(1);
        self.device.signal_miss(self.actuator.get_open_period(), self.held.get_values());
        self.device = Box::new(NoDevice);
    }
}

/// What a visit needs of the [`ActuatorShard`], so that a substitute can do without that.
#[derive(Clone, Copy, PartialEq)]
pub struct ShardView {
    /// The timeline minus the monotonic clock.
    pub offset: Time,
    /// By replica: the timeline id with which its votes count.
    pub voter_ids: [Option<u32>; REPLICA_COUNT],
    pub member_generation: u32,
    /// They have no device any more, and nothing is done or recorded for them.
    pub masked_loops: LoopSet,
}

/// The state under the lane's lock.
pub struct ActuatorShard {
    pub timeline: LaneTimeline,
    /// Equal to the view in the exchange of the [`Loops`].
    pub view: ShardView,
    pub unused_votes: UnusedVotes,
    pub voters: Voters,
}

pub type Loops = LoopLocks<Loop, ShardView>;
