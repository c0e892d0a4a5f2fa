//! Finds the changes of a controller's declared trips in a replica's records. Each must reach the disk soon.

use quorumloop_controller::Program;
use quorumloop_engine::{Block, Item};
use quorumloop_wire::{LoopId, decode_floats};
use std::collections::BTreeMap;

/// Each has one entry per setpoint, which is `None` unless the value is a trip.
struct LoopTrips {
    /// As of the last reported change.
    reported: Vec<Option<f32>>,
    latest: Vec<Option<f32>>,
}

/// Has an entry for each loop whose latest setpoints have a trip.
#[derive(Default)]
pub struct TripChanges(BTreeMap<LoopId, LoopTrips>);

impl TripChanges {
    /// Returns true if a step of `block` has started, changed or ended a trip.
    pub fn observe_block(&mut self, program: &Program, block: Block) -> bool {
        let mut has_change = false;
        for item in block.read_items().flatten() {
            let Item::Decisions(run) = item else { continue };
            // A failed step has no setpoints.
            for decision in run.filter(|decision| !decision.setpoints.is_empty()) {
                has_change |= self.observe_setpoints(program, decision.loop_id, decode_floats(decision.setpoints));
            }
        }
        has_change
    }

    fn observe_setpoints(
        &mut self,
        program: &Program,
        loop_id: LoopId,
        setpoints: impl Iterator<Item = f32> + Clone,
    ) -> bool {
        let trips = setpoints.clone().enumerate().map(|(index, value)| program.is_trip(index, value).then_some(value));
        if trips.clone().all(|trip| trip.is_none()) {
            return self.0.remove(&loop_id).is_some();
        }
        // These say only that the step is waiting for feedback.
        if program.get_unknown_state_setpoints().is_some_and(|unknown| setpoints.eq(unknown.iter().copied())) {
            return false;
        }
        let Some(LoopTrips { reported, latest }) = self.0.get_mut(&loop_id) else {
            self.0.insert(loop_id, LoopTrips { reported: trips.clone().collect(), latest: trips.collect() });
            return true;
        };
        let mut has_change = false;
        for ((reported, latest), trip) in reported.iter_mut().zip(latest).zip(trips) {
            // A limit that moves in every period would keep the disk busy, so another value counts once it repeats.
            let is_repeated = std::mem::replace(latest, trip) == trip;
            if trip.is_some() != reported.is_some() || is_repeated {
                has_change |= std::mem::replace(reported, trip) != trip;
            }
        }
        has_change
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_start_the_end_and_each_settled_value_of_a_trip_is_a_change() {
        let mut registry = quorumloop_controller::Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let (program, mut changes) = (&registry.get("inverter").unwrap().program, TripChanges::default());
        let modes = [4.0, 4.0, 3.0, 3.0, 3.0, 3.1, 3.2, 3.3, 3.3, 0.0, 1.0, 3.0];
        let is_change =
            |&index: &usize| changes.observe_setpoints(program, 1, [0.0, 0.0, modes[index], 0.0].into_iter());
        assert_eq!(Vec::from_iter((0..modes.len()).filter(is_change)), [0, 3, 8, 9, 11]);
    }
}
