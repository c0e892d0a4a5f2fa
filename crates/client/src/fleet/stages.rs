//! The stages of a deployment to a fleet, and what makes one fail.

use super::MemberStatus;
use crate::status::LoopStatus;
use anyhow::{Context, Result};
use quorumloop_controller::ArtifactHash;
use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

/// The sites that have the controller at the end of a stage.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StageSize {
    Count(usize),
    Percent(usize),
}

impl FromStr for StageSize {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let size = match text.strip_suffix('%') {
            Some(number) => number.parse().ok().filter(|percent| (1..=100).contains(percent)).map(Self::Percent),
            None => text.parse().ok().filter(|&count| count > 0).map(Self::Count),
        };
        size.context("expected a positive number of sites, or 1% to 100%")
    }
}

impl StageSize {
    pub fn count_sites(self, site_count: usize) -> usize {
        match self {
            Self::Count(count) => count,
            Self::Percent(percent) => (site_count * percent).div_ceil(100),
        }
    }
}

/// Returns how many more sites may get the controller at once, after `passed_count` of `site_count` have been observed with it.
pub fn count_stage_sites(sizes: &[StageSize], site_count: usize, passed_count: usize) -> usize {
    let mut limits = sizes.iter().map(|size| size.count_sites(site_count));
    limits.find(|&limit| limit > passed_count).unwrap_or(site_count) - passed_count
}

fn describe_loop_fault(status: &LoopStatus) -> String {
    format!("{} is {}", status.name, status.state)
}

/// Lists what a new controller can cause. Alarms and absent replicas are left out, since a large fleet always has new ones.
fn list_faults(MemberStatus { status, .. }: &MemberStatus) -> BTreeSet<String> {
    let Some(status) = status else { return BTreeSet::new() };
    let loops = status.loops.iter().filter(|it| it.find_fault_rank().is_some());
    let misses = status.sites.iter().filter(|site| site.has_recurring_misses);
    (loops.map(describe_loop_fault))
        .chain(misses.map(|site| format!("{} keeps missing deadlines", site.name)))
        .collect()
}

/// Lists, as [`list_faults`] does, the loops whose step fails with the deployed file `file_hash`. An earlier run has switched them.
pub fn list_deployed_failures(status: &MemberStatus, file_hash: ArtifactHash) -> BTreeSet<String> {
    let Some(status) = &status.status else { return BTreeSet::new() };
    let groups = status.programs.iter().filter(|group| group.program.file_hash == Some(file_hash));
    let deployed_loops = BTreeSet::from_iter(groups.flat_map(|group| &group.loops));
    let loops = status.loops.iter().filter(|it| it.state == "failing" && deployed_loops.contains(&it.id));
    loops.map(describe_loop_fault).collect()
}

/// Finds the faults that sites did not have before their switch.
#[derive(Default)]
pub struct FaultMonitor {
    /// By site.
    former_faults: BTreeMap<String, BTreeSet<String>>,
    /// The sites with a new fault in their last status.
    suspected_names: BTreeSet<String>,
    /// The sites that have not answered the last request for their status.
    silent_names: BTreeSet<String>,
}

impl FaultMonitor {
    /// Call it before the site's switch to the file `file_hash`.
    pub fn add_baseline(&mut self, status: &MemberStatus, file_hash: ArtifactHash) {
        let list_former_faults = || &list_faults(status) - &list_deployed_failures(status, file_hash);
        self.former_faults.entry(status.name.clone()).or_insert_with(list_former_faults);
    }

    /// Returns a new fault if the site's previous status had one too. A single one may be a lost request. A site that does not answer
    /// shows nothing about the controller, since its device nodes answer whatever a step does.
    pub fn check_status(&mut self, status: &MemberStatus) -> Option<String> {
        let former = self.former_faults.get(&status.name)?;
        if status.status.is_none() {
            self.silent_names.insert(status.name.clone());
            return None;
        }
        self.silent_names.remove(&status.name);
        let fault = list_faults(status).into_iter().find(|fault| !former.contains(fault));
        if fault.is_none() {
            self.suspected_names.remove(&status.name);
        }
        fault.filter(|_| !self.suspected_names.insert(status.name.clone()))
    }

    /// True if the site's next status can confirm a fault.
    pub fn is_suspected(&self, name: &str) -> bool {
        self.suspected_names.contains(name) && self.has_answered(name)
    }

    /// False if the site has not answered the last request for its status.
    pub fn has_answered(&self, name: &str) -> bool {
        !self.silent_names.contains(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::MemberState;
    use crate::status::{FleetStatus, SiteStatus};

    #[test]
    fn a_stage_has_at_least_one_site() {
        let count_sites = |text: &str| text.parse::<StageSize>().ok().map(|size| size.count_sites(15));
        assert_eq!(["1", "20", "1%", "10%", "100%"].map(count_sites), [1, 20, 1, 2, 15].map(Some));
        assert_eq!(["", "0", "0%", "101%", "-1", "1.5", "%", "5%%"].map(count_sites), [None; 8]);
    }

    #[test]
    fn a_stage_grows_only_with_the_sites_that_have_passed() {
        let sizes = [StageSize::Count(1), StageSize::Percent(10)];
        let counts = [0, 1, 5, 19, 20, 200].map(|passed_count| count_stage_sites(&sizes, 200, passed_count));
        assert_eq!(counts, [1, 19, 15, 1, 180, 0]);
    }

    /// With `None`, the site does not answer.
    fn create_status(has_fault: Option<bool>) -> MemberStatus {
        let status = has_fault.map(|has_recurring_misses| {
            let mut status = FleetStatus::default();
            status.sites.push(SiteStatus { has_recurring_misses, ..Default::default() });
            status
        });
        MemberStatus { name: "a".into(), state: MemberState::Healthy, cause: None, status }
    }

    #[test]
    fn only_a_new_fault_in_two_successive_statuses_counts() {
        for (had_fault, expected) in [(false, [false, false, false, true]), (true, [false; 4])] {
            let mut monitor = FaultMonitor::default();
            monitor.add_baseline(&create_status(Some(had_fault)), ArtifactHash::default());
            let results = [true, false, true, true].map(|it| monitor.check_status(&create_status(Some(it))).is_some());
            assert_eq!(results, expected);
        }
    }

    #[test]
    fn a_site_that_does_not_answer_has_no_fault_and_keeps_a_suspected_one() {
        let mut monitor = FaultMonitor::default();
        monitor.add_baseline(&create_status(Some(false)), ArtifactHash::default());
        let check_status = |it| (monitor.check_status(&create_status(it)).is_some(), monitor.has_answered("a"));
        let results = [None, None, Some(true), None, Some(true)].map(check_status);
        assert_eq!(results, [(false, false), (false, false), (false, true), (false, false), (true, true)]);
    }
}
