//! The loops as a table: a row for each while they are few, and otherwise one for those that are alike.

use super::loops::LoopStatus;
use super::table::write_table;
use super::{AgreedCommands, FleetStatus};
use crate::report::ColumnReport;
use quorumloop_controller::ValueNames;
use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

const LISTED_NAME_COUNT_MAX: usize = 3;

/// Formats 4 significant digits, and at most 3 decimals.
fn format_number(value: f64) -> String {
    let decimal_count = (3.0 - value.abs().log10().floor()).clamp(0.0, 3.0) as usize;
    if value.abs() < 0.0005 { "0".into() } else { format!("{value:.decimal_count$}") }
}

/// Returns the value of one loop, or the sum or the range of several, and says how many have none.
pub(crate) fn format_values<'a>(
    column: &ColumnReport,
    loops: impl ExactSizeIterator<Item = &'a LoopStatus>,
    names: &ValueNames,
) -> String {
    let loop_count = loops.len();
    let values = Vec::from_iter(loops.filter_map(|status| status.values.get(&column.name).copied()));
    let (Some(minimum), Some(maximum)) =
        (values.iter().copied().reduce(f32::min), values.iter().copied().reduce(f32::max))
    else {
        return "-".into();
    };
    let format_value =
        |value| names.find_name(&column.name, value).map_or_else(|| format_number(value.into()), String::from);
    let text = match [minimum, maximum].map(format_value) {
        _ if column.is_additive => format_number(values.iter().copied().map(f64::from).sum()),
        [minimum, maximum] if minimum == maximum => minimum,
        [minimum, maximum] => format!("{minimum} to {maximum}"),
    };
    let text = format!("{text} {}", column.unit).trim_end().to_owned();
    if values.len() < loop_count { format!("{text} ({} unknown)", loop_count - values.len()) } else { text }
}

fn format_names(loops: &[&LoopStatus]) -> String {
    match loops {
        [first, .., last] if loops.len() > LISTED_NAME_COUNT_MAX => {
            format!("{} loops: {} ... {}", loops.len(), first.name, last.name)
        }
        _ => Vec::from_iter(loops.iter().map(|status| &*status.name)).join(", "),
    }
}

impl FleetStatus {
    fn find_commands(&self, status: &LoopStatus) -> Option<&AgreedCommands> {
        Some(&self.commands[status.command_index?].commands)
    }

    /// `loops` have one state.
    fn format_row(&self, loops: &[&LoopStatus]) -> Vec<String> {
        let (first, names) = (loops[0], &self.value_names);
        let has_one_command = loops.iter().all(|status| status.command_index == first.command_index);
        let commands = self.find_commands(first).filter(|_| has_one_command);
        let mut notes = Vec::new();
        let operator_trip_count =
            loops.iter().filter(|it| self.find_commands(it).is_some_and(|it| it.is_tripped)).count();
        match operator_trip_count {
            0 => {}
            count if count == loops.len() => notes.push("by an operator, until `quorumloop reset`".into()),
            count => notes.push(format!("{count} by an operator, until `quorumloop reset`")),
        }
        let delays_s = Vec::from_iter(loops.iter().filter_map(|status| status.reconnection_s));
        let subject = if delays_s.len() < loops.len() { format!("{} ", delays_s.len()) } else { String::new() };
        notes.extend(delays_s.iter().min().zip(delays_s.iter().max()).map(|delays_s| match delays_s {
            (_, 0) => format!("{subject}may reconnect now"),
            (minimum, maximum) if minimum == maximum => format!("{subject}may reconnect in {maximum} s"),
            (minimum, maximum) => format!("{subject}may reconnect in {minimum} to {maximum} s"),
        }));
        notes.extend(commands.iter().flat_map(|commands| commands.list_notes(names)));
        let command =
            commands.map_or(if has_one_command { "-" } else { "various" }.into(), |it| it.format_command(names));
        let state = if first.find_fault_rank().is_some() { first.state.to_uppercase() } else { first.state.clone() };
        let values = self.columns.iter().map(|column| format_values(column, loops.iter().copied(), names));
        [format_names(loops), state].into_iter().chain(values).chain([command, notes.join("; ")]).collect()
    }

    /// Merges loops with equal states and commands if there are over `row_count_max`, or if that is not enough, with equal states.
    pub(super) fn write_loop_table(&self, formatter: &mut Formatter, row_count_max: usize) -> fmt::Result {
        let mut rows = Vec::from_iter(self.loops.iter().map(|status| vec![status]));
        for is_split_by_command in [true, false] {
            if rows.len() > row_count_max {
                let mut groups = BTreeMap::<_, Vec<_>>::new();
                for status in &self.loops {
                    let command_index = status.command_index.filter(|_| is_split_by_command);
                    let rank = status.find_fault_rank().unwrap_or(usize::MAX);
                    groups.entry((rank, &status.state, command_index)).or_default().push(status);
                }
                rows = groups.into_values().collect();
            }
        }
        let names = self.columns.iter().map(|column| column.name.to_uppercase());
        let header = ["LOOP".into(), "STATE".into()].into_iter().chain(names).chain(["COMMAND".into(), "NOTE".into()]);
        write_table(formatter, header, rows.iter().map(|loops| self.format_row(loops)))?;
        if rows.len() < self.loops.len() {
            writeln!(formatter, "Similar loops share a row. --all, --site or --loop lists each.")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_number_has_4_significant_digits_and_no_negative_zero() {
        let values = [1234567.8, -1500.4, 60.004, 0.98765, -0.0001, 0.0];
        assert_eq!(values.map(super::format_number), ["1234568", "-1500", "60.00", "0.988", "0", "0"]);
    }
}
