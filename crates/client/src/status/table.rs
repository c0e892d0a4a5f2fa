//! The fleet's status as text.

use super::{FleetStatus, NodeStatus, ProgramGroup, SiteStatus, State};
use crate::report::RECENT_DURATION_S;
use quorumloop_alarm::format_loops;
use quorumloop_configuration::NodeKind;
use std::cmp::Reverse;
use std::fmt::{self, Display, Formatter};

const CELL_LENGTH_MAX: usize = 240;
/// Of each table.
const ROW_COUNT_MAX: usize = 20;
const STALLED_LOOP_COUNT_MAX: usize = 20;

fn format_optional(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// Cells can hold a faulty node's text, which must not move the cursor or imitate another row.
pub fn write_table(
    formatter: &mut Formatter,
    header: impl IntoIterator<Item: Into<String>>,
    rows: impl Iterator<Item: IntoIterator<Item = String>>,
) -> fmt::Result {
    let clean_cell = |cell: String| {
        let mut characters = Vec::from_iter(cell.chars().filter(|character| !character.is_control()));
        // A message ends with its remedy.
        if characters.len() > CELL_LENGTH_MAX {
            characters.splice(CELL_LENGTH_MAX / 2..characters.len() - CELL_LENGTH_MAX / 2, ['.'; 3]);
        }
        String::from_iter(characters)
    };
    let header = Vec::from_iter(header.into_iter().map(|name| clean_cell(name.into())));
    let rows = Vec::from_iter([header].into_iter().chain(rows.map(|row| row.into_iter().map(clean_cell).collect())));
    let measure_column = |index: usize| rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0);
    let widths = Vec::from_iter((0..rows[0].len()).map(measure_column));
    for row in rows {
        let line: String = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        writeln!(formatter, "{}", line.trim_end())?;
    }
    Ok(())
}

/// Writes the first `row_count_max` of `rows`, and counts the others.
pub(crate) fn write_first_rows(
    formatter: &mut Formatter,
    header: impl IntoIterator<Item: Into<String>>,
    mut rows: impl Iterator<Item: IntoIterator<Item = String>>,
    row_count_max: usize,
) -> fmt::Result {
    write_table(formatter, header, rows.by_ref().take(row_count_max))?;
    match rows.count() {
        0 => Ok(()),
        count => writeln!(formatter, "{count} more, which --all lists."),
    }
}

fn format_node(node: &NodeStatus) -> [String; 6] {
    let loops = node.voting_loop_count.map_or(String::new(), |count| format!("{count}/"));
    let loss = node.checkpoint_loss.iter().map(|loss| format!("at its start, {loss}"));
    [
        node.name.clone(),
        node.address.clone(),
        format!("{:?}{}", node.state, if node.is_simulated { " (simulated)" } else { "" }).to_lowercase(),
        format!("{loops}{}", node.loop_count),
        format_optional(node.version.as_ref()),
        node.warnings.iter().cloned().chain(loss).collect::<Vec<_>>().join("; "),
    ]
}

fn format_site(site: &SiteStatus) -> [String; 6] {
    [
        site.name.clone(),
        format!("{}/{}", format_optional(site.controlled_loop_count), site.loop_count),
        format_optional(site.applied_count),
        format_optional(site.missed_count),
        format_optional(site.recent_missed_count),
        format_optional(site.recent_margin_us.map(|margin_us| format!("{margin_us} us"))),
    ]
}

fn write_programs(formatter: &mut Formatter, groups: &[ProgramGroup], row_count_max: usize) -> fmt::Result {
    if groups.is_empty() {
        return Ok(());
    }
    writeln!(formatter)?;
    let rows = groups.iter().map(|group| [format_loops(&group.loops), group.program.to_string()]);
    write_first_rows(formatter, ["LOOPS", "PROGRAM, WHERE IT DIFFERS FROM THE FILE"], rows, row_count_max)
}

/// The alternate form has a row for every item.
impl Display for FleetStatus {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let row_count_max = if formatter.alternate() { usize::MAX } else { ROW_COUNT_MAX };
        let (replicas, devices): (Vec<_>, Vec<_>) = self.nodes.iter().partition(|node| node.kind == NodeKind::Replica);
        // With several sites, the second table represents the sensor and actuator nodes without warnings.
        let devices = devices.into_iter().filter(|node| self.sites.len() == 1 || !node.warnings.is_empty());
        let (mut nodes, mut sites) =
            (Vec::from_iter(replicas.iter().copied().chain(devices)), Vec::from_iter(&self.sites));
        if nodes.len() > row_count_max {
            nodes.sort_by_key(|node| node.warnings.is_empty());
        }
        if sites.len() > row_count_max {
            sites.sort_by_key(|site| {
                (site.controlled_loop_count == Some(site.loop_count), Reverse(site.recent_missed_count))
            });
        }
        let header = ["NODE", "ADDRESS", "STATE", "LOOPS", "VERSION", "WARNINGS"];
        write_first_rows(formatter, header, nodes.into_iter().map(format_node), row_count_max)?;
        writeln!(formatter)?;
        let [missed, margin] = ["MISSED", "MARGIN"].map(|name| format!("{name} ({RECENT_DURATION_S} s)"));
        let header = ["SITE", "LOOPS", "APPLIED", "MISSED", &missed, &margin];
        write_first_rows(formatter, header, sites.into_iter().map(format_site), row_count_max)?;
        writeln!(formatter)?;
        self.write_loop_table(formatter, row_count_max)?;
        write_programs(formatter, &self.programs, row_count_max)?;
        if self.sites.iter().any(|site| !site.alarms.is_empty()) {
            writeln!(formatter)?;
            let rows = self
                .sites
                .iter()
                .flat_map(|site| site.alarms.iter().map(|alarm| [site.name.clone(), alarm.to_string()]));
            write_first_rows(formatter, ["SITE", "ALARM"], rows, row_count_max)?;
        }
        if let count @ 1.. = self.stalled_loops.len() {
            writeln!(
                formatter,
                "\n{count} stalled loops: {:?}",
                &self.stalled_loops[..count.min(STALLED_LOOP_COUNT_MAX)]
            )?;
        }
        if !self.initial_state_loops.is_empty() {
            writeln!(
                formatter,
                "\nStarted without stored state or commands: {}",
                format_loops(&self.initial_state_loops)
            )?;
        }
        let voting_count = replicas.iter().filter(|node| node.state == State::Voting).count();
        let verdict = if self.is_healthy { "Healthy" } else { "Degraded" };
        let count = replicas.len();
        match replicas.iter().filter(|node| node.state == State::Unknown).count() {
            0 => write!(formatter, "\n{verdict}: {voting_count} of {count} replicas are voting.")?,
            unknown_count => {
                write!(formatter, "\n{verdict}: the state of {unknown_count} of {count} replicas is unknown.")?
            }
        }
        let device_nodes = self.nodes.iter().filter(|node| node.kind != NodeKind::Replica);
        let simulated: Vec<_> = device_nodes.clone().filter(|node| node.is_simulated).map(|node| &*node.name).collect();
        match simulated.len() {
            0 => {}
            count if count == device_nodes.count() => write!(formatter, " All devices are simulated.")?,
            _ => write!(formatter, " Simulated: {}.", simulated.join(", "))?,
        }
        if !self.tripped_loops.is_empty() {
            write!(formatter, " Tripped: {}.", format_loops(&self.tripped_loops))?;
        }
        // An overloaded fleet misses deadlines although every replica votes.
        if let count @ 1.. = self.sites.iter().filter(|site| site.has_recurring_misses).count() {
            write!(formatter, " {count} of {} sites keep missing deadlines.", self.sites.len())?;
        }
        match self.sites.iter().filter_map(|site| site.recent_missed_count).fold(0, u64::saturating_add) {
            0 => Ok(()),
            count => write!(formatter, " Missed loop periods in the last {RECENT_DURATION_S} s: {count}."),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_summary(recent_missed_counts: &[Option<u64>]) -> String {
        let create_site = |&recent_missed_count| SiteStatus {
            name: "site".into(),
            loop_count: 1,
            controlled_loop_count: Some(1),
            applied_count: Some(100),
            missed_count: Some(70),
            recent_missed_count,
            has_recurring_misses: false,
            recent_margin_us: None,
            timeline_shift_s: None,
            alarms: Vec::new(),
        };
        let sites = recent_missed_counts.iter().map(create_site).collect();
        let status = FleetStatus { is_healthy: true, sites, ..FleetStatus::default() };
        status.to_string().lines().last().unwrap().into()
    }

    #[test]
    fn summary_totals_the_recent_misses_of_all_sites() {
        assert!(format_summary(&[Some(0), None]).ends_with("replicas are voting."));
        assert!(
            format_summary(&[Some(3), None, Some(4)]).ends_with("voting. Missed loop periods in the last 10 s: 7.")
        );
    }
}
