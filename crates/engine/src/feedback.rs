//! Which of an actuator's reports a sensor node uses. A report can be delayed, reordered or sent again by a third party.

use crate::DropReason;
use quorumloop_protocol::FRAME_PERIODS;
use quorumloop_wire::Period;

/// The period of the report that a sensor node holds for one loop.
#[derive(Default)]
pub struct FeedbackAge {
    stored_period: Option<Period>,
}

/// The actuator's clock may already be in the next period.
#[inline]
fn is_recent(report_period: Period, current_period: Period) -> bool {
    (current_period - FRAME_PERIODS..=current_period + 1).contains(&report_period)
}

impl FeedbackAge {
    /// Returns true if the report for `report_period` replaces the stored one, and false if that is as new.
    #[inline]
    pub fn accept_report(&mut self, report_period: Period, current_period: Period) -> Result<bool, DropReason> {
        if !is_recent(report_period, current_period) {
            return Err(DropReason::OutOfRange);
        }
        // After a backward clock step the stored period is higher, but no longer recent.
        if self.has_recent_report(current_period) && self.stored_period >= Some(report_period) {
            return Ok(false);
        }
        self.stored_period = Some(report_period);
        Ok(true)
    }

    #[inline]
    pub fn has_recent_report(&self, current_period: Period) -> bool {
        self.stored_period.is_some_and(|period| is_recent(period, current_period))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_recent_report_is_used() {
        let mut age = FeedbackAge::default();
        assert!(!age.has_recent_report(0));
        assert_eq!(age.accept_report(998, 1000), Ok(true));
        assert_eq!(age.accept_report(998, 1000), Ok(false));
        assert_eq!(age.accept_report(997, 1000), Ok(false));
        assert_eq!(age.accept_report(995, 1000), Err(DropReason::OutOfRange));
        assert_eq!(age.accept_report(1002, 1000), Err(DropReason::OutOfRange));
        assert!(age.has_recent_report(1002) && !age.has_recent_report(1003));
    }

    #[test]
    fn a_backward_clock_step_does_not_block_later_reports() {
        let mut age = FeedbackAge::default();
        assert_eq!(age.accept_report(1000, 1000), Ok(true));
        assert!(!age.has_recent_report(500));
        assert_eq!(age.accept_report(500, 500), Ok(true));
    }
}
