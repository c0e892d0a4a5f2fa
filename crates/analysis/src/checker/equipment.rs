//! What the equipment of a loop with two actuator nodes gets: at most one value for each period.

use super::findings::Context;
use super::votes::Vote;
use crate::report::Check;
use quorumloop_wire::Period;

/// The records of two nodes are less far apart, unless they are lost.
const PERIOD_COUNT: usize = 1024;

pub struct EquipmentCheck {
    /// By period modulo their number: the period, and the hash of its first application.
    applications: Box<[(Period, u64)]>,
}

impl Default for EquipmentCheck {
    fn default() -> Self {
        Self { applications: vec![(Period::MIN, 0); PERIOD_COUNT].into() }
    }
}

impl EquipmentCheck {
    /// Returns true if a node has applied the period of `vote` before.
    #[inline]
    pub fn check_application(&mut self, vote: Vote, context: &mut Context) -> bool {
        let (period, output_hash) = &mut self.applications[vote.period as usize % PERIOD_COUNT];
        if *period != vote.period {
            (*period, *output_hash) = (vote.period, vote.output_hash);
            return false;
        }
        if *output_hash != vote.output_hash {
            let detail = format_args!("the equipment got two different setpoints for this period");
            context.report_violation(Check::PeriodOrder, vote.period, detail);
        }
        true
    }
}
