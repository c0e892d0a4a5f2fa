//! Offers this replica's UTC to the loops that lack it. `crates/protocol/README.md` has the rules, under "Loop time".

use super::ReplicaShard;
use crate::commands::count_time_offer_periods;
use crate::replica::effects::VisitEffects;
use crate::timeline::find_clock_error_bound;
use crate::visit_log::Choices;
use crate::{Host, Node};
use quorumloop_controller::commands::Command;
use quorumloop_controller::{COARSE_RESOLUTION, COMMAND_SOURCE, FINE_RESOLUTION, OFFSET_TOLERANCE, TimeOffer};
use quorumloop_protocol::{Clock, LoopSet, Replica};
use quorumloop_wire::{LoopId, Sample, Time};

/// For this long after a forward slew, a replica offers what the timeline has lost by it. Its clock's error bound falls only then.
const ADVANCE_DURATION: Time = 120_000_000_000;
/// The resolution of successive offers. Clocks that straddle a boundary of the first agree in the last, whose boundaries differ.
const RESOLUTIONS: [Time; 4] = [FINE_RESOLUTION, FINE_RESOLUTION, FINE_RESOLUTION, COARSE_RESOLUTION];

impl ReplicaShard {
    /// Once per period, adds an offer to the local value of each loop that is due one and has no command in that period.
    #[inline]
    pub fn offer_time(
        &mut self,
        node: &Node,
        (wall, clock): (Clock, Clock),
        effects: &mut VisitEffects,
        choices: &mut Choices,
        host: &mut dyn Host,
    ) {
        let period = self.timing.get_period(clock.now);
        if std::mem::replace(&mut self.time_offer_period, period) != period {
            self.offer_time_in_period(node, (wall, clock), effects, choices, host);
        }
    }

    fn offer_time_in_period(
        &mut self,
        node: &Node,
        (wall, clock): (Clock, Clock),
        effects: &mut VisitEffects,
        choices: &mut Choices,
        host: &mut dyn Host,
    ) {
        let (program, period, offset) = (&node.cluster.program, self.time_offer_period, wall.now - clock.now);
        let field_count = program.get_description().command_fields.len();
        if field_count == 0 || self.timeline.timeline.is_tentative() {
            return;
        }
        // A loop's error, and the largest one that needs no offer.
        let find_error = |replica: &Replica, index| {
            let time = program.get_loop_time(replica.get_state(index));
            let tolerance = if time.may_have_coarse_offset() { FINE_RESOLUTION } else { OFFSET_TOLERANCE };
            (time.find_offset().map_or(u64::MAX, |loop_offset| loop_offset.abs_diff(offset)), tolerance as u64)
        };
        let is_wrong = |replica: &Replica, index, error_bound: u64| {
            let (error, tolerance) = find_error(replica, index);
            error > tolerance + error_bound
        };
        // The timeline does not count a forward slew, so the loop's offset must.
        let was_slewed = self.timeline.timeline.has_subtracted_slew(wall.monotonic - ADVANCE_DURATION);
        let needs_advance = |replica: &Replica, index, error_bound: u64| {
            let loop_offset = program.get_loop_time(replica.get_state(index)).find_offset();
            loop_offset.is_some_and(|it| offset.saturating_sub(it) > FINE_RESOLUTION / 2 + error_bound as Time)
        };
        let is_due = |index, error_bound| {
            is_wrong(&self.replica, index, error_bound)
                || was_slewed && needs_advance(&self.replica, index, error_bound)
        };
        // The loops take turns, so that a period has few recovery ballots.
        let interval = count_time_offer_periods(self.timing);
        let due_indexes = (period.rem_euclid(interval) as usize..self.estimates.len()).step_by(interval as usize);
        let due_loops = LoopSet::from_iter(due_indexes.filter(|&index| is_due(index, 0)));
        // The state of a starting loop still has the offset that its next step clears.
        let starting_loops = self.replica.get_starting_loops();
        if (due_loops | starting_loops).is_empty() {
            return;
        }
        let error_bound = find_clock_error_bound(host, wall).unwrap_or(Time::MAX);
        let error_bound = choices.choose_value(error_bound as u64);
        if error_bound == Time::MAX as u64 {
            return;
        }
        let due_loops = due_loops.select_members(|index| is_due(index, error_bound));
        for index in due_loops | starting_loops {
            let is_refinement = find_error(&self.replica, index).0 <= OFFSET_TOLERANCE as u64;
            let is_fine = is_refinement || starting_loops.contains(index);
            let round = if is_fine { 0 } else { period.div_euclid(interval) as usize };
            let offer = match starting_loops.contains(index) || is_wrong(&self.replica, index, error_bound) {
                true => TimeOffer::new(offset, RESOLUTIONS[round % RESOLUTIONS.len()]),
                false => TimeOffer::new_advance(offset),
            };
            let values = &Command::from_time_offer(offer).encode(field_count)[..];
            let frame =
                Sample { loop_id: self.first_loop_id + index as LoopId, period, source: COMMAND_SOURCE, values };
            if !self.replica.has_local_frame(index, period, COMMAND_SOURCE) {
                effects.record_command(frame);
                self.replica.store_frame(&frame).expect("the frame has the size of a command, and the current period");
            }
        }
    }
}
