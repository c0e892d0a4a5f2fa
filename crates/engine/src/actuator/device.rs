//! What an actuator node calls to drive the equipment of one loop.

use quorumloop_wire::{Period, Time};

/// The outputs of one loop. It is called by a worker that serves other loops too, so it must return within microseconds.
///
/// It gets one call in every period of elapsed time, whatever the wall clocks do. The numbers of applied periods increase
/// strictly. Those of misses can jump either way while the node learns the time from the replicas.
///
/// If the controller has trips, a new process signals no miss until its first application, for at most 1 s or 12 periods: it does not know
/// what the equipment holds.
///
/// If the site has two actuator nodes, send each miss with the period of this process's last application, so that the equipment
/// can arbitrate.
pub trait ActuatorDevice: Send {
    /// Called at most once per period, in increasing order and before the deadline, with setpoints that a quorum
    /// signed.
    fn apply_setpoints(&mut self, period: Period, setpoints: &[f32]);
    /// What the node calls. Implement it if the hardware can discard an output that reaches it after `deadline`, which is in
    /// nanoseconds of `CLOCK_BOOTTIME`. A call that returns after the deadline raises the alarm `late_output`.
    fn apply_setpoints_before(&mut self, period: Period, _deadline: Time, setpoints: &[f32]) {
        self.apply_setpoints(period, setpoints);
    }
    /// `period` has ended without setpoints. The device must hold `held_setpoints`: the safe ones, or those of the
    /// ride-through policy. After a stall of the node, one call stands for all the periods since the previous call.
    fn signal_miss(&mut self, period: Period, held_setpoints: &[f32]);
    /// Called in each period while the ride-through policy is latched. Returns true once an operator has reset it.
    fn is_reset_requested(&mut self, _period: Period) -> bool {
        false
    }
    /// Called after each application and miss. Return false while the equipment may not have the setpoints. The node
    /// then sends no feedback for the loop, so the controller's feedback channels become invalid.
    fn is_output_confirmed(&self) -> bool {
        true
    }
    /// Called after each application and miss. Return the values that the equipment gets if the device has clamped the
    /// setpoints to its rating. The feedback then has those, so that the controller does not wind up.
    fn get_clamped_setpoints(&self) -> Option<&[f32]> {
        None
    }
}

/// Takes the place of a masked loop's device. It has no size, so a worker can box it without allocating.
pub struct NoDevice;

impl ActuatorDevice for NoDevice {
    fn apply_setpoints(&mut self, _: Period, _: &[f32]) {}

    fn signal_miss(&mut self, _: Period, _: &[f32]) {}
}
