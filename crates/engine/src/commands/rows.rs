//! Offers the rows of a loop's schedule as frames, so that no step reads the schedule itself.
//!
//! A state holds the row in force and the next one. Once that has started, it needs the following one by the time it ends.

use super::mailbox::CommandTables;
use quorumloop_controller::commands::{Command, RowDemand, StepTime};
use quorumloop_wire::{LoopId, Period};

/// Unless its rows are about to run out, a loop is offered the next ones once in this many periods. The loops take turns,
/// because each such frame causes a checkpoint.
const TURN_PERIOD_COUNT: Period = 64;
/// After this many slots without the offered rows, the peers lack the schedule, and each offer costs a recovery ballot.
const URGENT_SLOT_COUNT_MAX: usize = 16;

/// One loop's offers of rows.
#[derive(Default)]
pub(super) struct RowOffers {
    /// The slots that were decided since the state has needed rows.
    idle_slot_count: usize,
}

impl RowOffers {
    /// Returns the frame for `step`, whose state has `demand`. `has_decided` says that a slot was decided since the last call.
    #[inline]
    pub fn select_offer(
        &mut self,
        tables: &CommandTables,
        loop_id: LoopId,
        demand: Option<RowDemand>,
        step: StepTime,
        has_decided: bool,
    ) -> Option<Command> {
        let is_urgent = demand.is_some_and(|demand| demand.slack < 2 * TURN_PERIOD_COUNT * step.period_ns);
        let is_turn = (step.period + Period::from(loop_id)) % TURN_PERIOD_COUNT == 0;
        let is_due = is_turn || is_urgent && self.idle_slot_count < URGENT_SLOT_COUNT_MAX;
        let offer = demand.filter(|_| is_due).and_then(|demand| tables.create_rows_frame(demand));
        self.idle_slot_count =
            if is_urgent { self.idle_slot_count + usize::from(has_decided && offer.is_some()) } else { 0 };
        offer
    }
}
