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

fn describe_loop_fault(status: &LoopStatus) -> String {
    format!("{} is {}", status.name, status.state)
}

/// Lists what a new controller can cause. Alarms and absent replicas are left out, since a large fleet always has new ones.
fn list_faults(MemberStatus { status, .. }: &MemberStatus) -> BTreeSet<String> {
    let Some(status) = status else { return ["it does not answer".into()].into() };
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
}

impl FaultMonitor {
    /// Call it before the site's switch to the file `file_hash`.
    pub fn add_baseline(&mut self, status: &MemberStatus, file_hash: ArtifactHash) {
        let list_former_faults = || &list_faults(status) - &list_deployed_failures(status, file_hash);
        self.former_faults.entry(status.name.clone()).or_insert_with(list_former_faults);
    }

    /// Returns a new fault if the site's previous status had one too. A single one may be a lost request.
    pub fn check_status(&mut self, status: &MemberStatus) -> Option<String> {
        let former = self.former_faults.get(&status.name)?;
        let fault = list_faults(status).into_iter().find(|fault| !former.contains(fault));
        if fault.is_none() {
            self.suspected_names.remove(&status.name);
        }
        fault.filter(|_| !self.suspected_names.insert(status.name.clone()))
    }

    /// True if the site's next status can confirm a fault.
    pub fn is_suspected(&self, name: &str) -> bool {
        self.suspected_names.contains(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::MemberState;
    use crate::status::FleetStatus;

    #[test]
    fn a_stage_has_at_least_one_site() {
        let count_sites = |text: &str| text.parse::<StageSize>().ok().map(|size| size.count_sites(15));
        assert_eq!(["1", "20", "1%", "10%", "100%"].map(count_sites), [1, 20, 1, 2, 15].map(Some));
        assert_eq!(["", "0", "0%", "101%", "-1", "1.5", "%", "5%%"].map(count_sites), [None; 8]);
    }

    #[test]
    fn only_a_new_fault_in_two_successive_statuses_counts() {
        let create_status = |is_answering: bool| MemberStatus {
            name: "a".into(),
            state: MemberState::Healthy,
            cause: None,
            status: is_answering.then(FleetStatus::default),
        };
        for (was_answering, expected) in [(true, [false, false, false, true]), (false, [false; 4])] {
            let mut monitor = FaultMonitor::default();
            monitor.add_baseline(&create_status(was_answering), ArtifactHash::default());
            let results = [false, true, false, false].map(|it| monitor.check_status(&create_status(it)).is_some());
            assert_eq!(results, expected);
        }
    }
}
