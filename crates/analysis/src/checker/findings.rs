//! One shard's violations, and the context in which a check reports one.

use super::statistics::{Statistics, add_examples};
use crate::recorded_controller::ControllerMatch;
use crate::report::{Check, EXAMPLE_COUNT_MAX, Violation};
use quorumloop_engine::Cluster;
use quorumloop_scenario::Scenario;
use quorumloop_wire::{LoopId, Period};
use std::fmt::Arguments;
use std::ops::Range;

#[derive(Default)]
struct ViolationList {
    count: u64,
    examples: Vec<Violation>,
}

impl ViolationList {
    fn push_violation(&mut self, check: Check, loop_id: LoopId, period: Period, detail: Arguments) {
        self.count += 1;
        if self.examples.len() < EXAMPLE_COUNT_MAX {
            let (promise, detail) = (check.get_promise(), detail.to_string());
            self.examples.push(Violation { period, loop_id, promise, check, detail });
        }
    }
}

/// A finding that rests on the absence of a record is a violation only if no block was lost around that time. The loss
/// can be reported later, so such findings are provisional for one or two generations.
pub struct Findings {
    confirmed: ViolationList,
    /// The previous generation, then the current one.
    provisional: [ViolationList; 2],
    generation: u64,
    /// The first generation that the last loss does not affect.
    intact_generation: u64,
    unverified_count: u64,
}

impl Findings {
    /// `may_have_gaps` means that records can be missing without notice.
    pub fn new(may_have_gaps: bool) -> Self {
        Self {
            confirmed: ViolationList::default(),
            provisional: Default::default(),
            generation: 0,
            intact_generation: if may_have_gaps { u64::MAX } else { 0 },
            unverified_count: 0,
        }
    }

    pub fn has_gaps(&self) -> bool {
        self.generation < self.intact_generation
    }

    /// Records of the present time are missing or cannot be related to each other.
    pub fn note_gap(&mut self) {
        // Deadlines are checked one generation late, and the loss may be at the end of this one.
        self.intact_generation = self.intact_generation.max(self.generation + 3);
        self.unverified_count += std::mem::take(&mut self.provisional).iter().map(|list| list.count).sum::<u64>();
    }

    pub fn start_generation(&mut self) {
        let oldest = std::mem::take(&mut self.provisional[0]);
        self.provisional.swap(0, 1);
        self.confirmed.count += oldest.count;
        add_examples(&mut self.confirmed.examples, oldest.examples);
        self.generation += 1;
    }

    pub fn get_violation_count(&self) -> u64 {
        self.confirmed.count + self.provisional.iter().map(|list| list.count).sum::<u64>()
    }

    pub fn finish_checks(self, statistics: &mut Statistics) {
        statistics.violation_count += self.get_violation_count();
        statistics.unverified_count += self.unverified_count;
        let lists = self.provisional.into_iter().chain([self.confirmed]);
        add_examples(&mut statistics.violations, lists.flat_map(|list| list.examples));
    }
}

/// What a check of one loop needs.
pub struct Context<'a> {
    pub cluster: &'a Cluster,
    pub scenario: &'a Scenario,
    pub controller_match: ControllerMatch,
    pub loop_id: LoopId,
    /// The periods that figures count.
    pub periods: Range<Period>,
    /// The period of time 0 on each timeline that a replica has had. A scenario's commands count from one of them.
    pub first_periods: &'a [Period],
    pub findings: &'a mut Findings,
    pub statistics: &'a mut Statistics,
}

impl Context<'_> {
    /// Reports that records contradict a promise.
    #[cold]
    pub fn report_violation(&mut self, check: Check, period: Period, detail: Arguments) {
        self.findings.confirmed.push_violation(check, self.loop_id, period, detail);
    }

    /// Reports that a record which a promise requires does not exist.
    #[cold]
    pub fn report_absence(&mut self, check: Check, period: Period, detail: Arguments) {
        if self.findings.has_gaps() {
            return self.count_unverified();
        }
        self.findings.provisional[1].push_violation(check, self.loop_id, period, detail);
    }

    pub fn count_unverified(&mut self) {
        self.findings.unverified_count += 1;
    }
}
