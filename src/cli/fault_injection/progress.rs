//! Live progress of `run`, on standard error.

use quorumloop_launcher::Status;
use quorumloop_scenario::Scenario;
use quorumloop_wire::Time;
use std::io::IsTerminal;

const SECOND: Time = 1_000_000_000;

pub struct ProgressDisplay<'a> {
    scenario: &'a Scenario,
    is_terminal: bool,
    shown_at: Time,
    announced_fault_count: usize,
}

impl<'a> ProgressDisplay<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self { scenario, is_terminal: std::io::stderr().is_terminal(), shown_at: 0, announced_fault_count: 0 }
    }

    /// A terminal gets one line that updates in place. A log gets one per second.
    pub fn show_status(&mut self, Status { elapsed, progress }: Status) {
        let Some(elapsed) = elapsed.map(|elapsed| elapsed.min(self.scenario.duration)) else { return };
        let (erase, interval, ending) =
            if self.is_terminal { ("\r\x1b[K", SECOND / 10, "") } else { ("", SECOND, "\n") };
        for fault in self.scenario.faults[self.announced_fault_count..]
            .iter()
            .take_while(|fault| fault.interval.start <= elapsed)
        {
            let target = fault.node.map_or("network".into(), |node| self.scenario.get_node_name(node));
            eprintln!(
                "{erase}{:6.1} s  fault: {} on {target}",
                fault.interval.start as f64 / 1e9,
                fault.kind.get_name()
            );
            self.announced_fault_count += 1;
        }
        if elapsed / interval > self.shown_at / interval {
            self.shown_at = elapsed;
            let (applied, missed, violations) =
                (progress.applied_count, progress.missed_count, progress.violation_count);
            eprint!(
                "{erase}{:6.1} s  {applied} applied, {missed} missed, {violations} violations{ending}",
                elapsed as f64 / 1e9
            );
        }
    }
}

impl Drop for ProgressDisplay<'_> {
    fn drop(&mut self) {
        if self.is_terminal {
            eprint!("\r\x1b[K");
        }
    }
}
