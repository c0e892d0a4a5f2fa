//! The time of each row.

use super::TraceOptions;
use super::columns::{find_by_name, list_names};
use super::known_names;
use super::series::{GAP_INTERVAL_COUNT_MAX, compute_median_interval};
use super::time_unit::find_time_unit;
use super::timestamps::{is_compact_timestamp, parse_timestamps};
use quorumloop_files::csv_table::{Row, Table};

const DAYLIGHT_SAVING_S: f64 = 3600.0;
const EVEN_SPACING_ADVICE: &str = "set sample_interval_s if the rows are evenly spaced";

pub struct TimeAxis {
    /// By row: strictly increasing, and starting at 0.
    pub times_s: Vec<f64>,
    /// Where the times came from, and their unit or format.
    pub description: String,
}

/// Returns one column, a date column and a time column, or none if `sample_interval_s` is set.
pub fn select_time(names: &[String], options: &TraceOptions) -> Result<Vec<usize>, String> {
    if options.sample_interval_s.is_some() {
        return Ok(Vec::new());
    }
    if let Some(name) = &options.time_column {
        return Ok(vec![find_by_name(names, "time_column", name)?]);
    }
    let [dates, times] = [known_names::is_date, known_names::is_time]
        .map(|is_known| Vec::from_iter((0..names.len()).filter(|&index| is_known(&names[index]))));
    let indexes = [&dates[..], &times].concat();
    if dates.len() > 1 || times.len() > 1 {
        return Err(format!("columns {:?} are ambiguous; set time_column", list_names(names, &indexes)));
    }
    if indexes.is_empty() {
        return Err(format!("none of {names:?} is a known name of a time; set time_column or sample_interval_s"));
    }
    Ok(indexes)
}

impl TimeAxis {
    pub fn from_table(table: &Table, columns: &[usize], options: &TraceOptions) -> Result<Self, String> {
        if let Some(interval_s) = options.sample_interval_s {
            let times_s = (0..table.rows.len()).map(|index| index as f64 * interval_s).collect();
            return Ok(Self { times_s, description: "from sample_interval_s".into() });
        }
        let join_cells = |row: &Row| columns.iter().map(|&column| row.get_cell(column)).collect::<Vec<_>>().join(" ");
        let cells: Vec<String> = table.rows.iter().map(join_cells).collect();
        let describe_row = |index: usize| format!("line {}: time {:?}", table.rows[index].line, cells[index]);
        let describe_step = |index: usize| format!("{} follows {:?}", describe_row(index), cells[index - 1]);
        let check_order = |times: &[f64]| {
            let is_increasing = |[earlier, later]: &[f64; 2]| later > earlier && (later - times[0]).is_finite();
            times.array_windows().position(|pair| !is_increasing(pair)).map_or(Ok(()), |index| {
                Err(format!(
                    "{}: times must increase; sort the rows, or {EVEN_SPACING_ADVICE}",
                    describe_step(index + 1)
                ))
            })
        };
        let names: Vec<_> = columns.iter().map(|&column| format!("{:?}", table.names[column])).collect();

        let is_number = table.parse_number(&cells[0]).is_some() && !is_compact_timestamp(&cells[0]);
        let is_numeric = options.time_unit.is_some() || options.time_format.is_none() && is_number;
        let (times_s, form, is_local) = if is_numeric {
            let parse_cell = |index: usize| {
                let number = table.parse_number(&cells[index]).filter(|number| number.is_finite());
                let advice = "correct it or set sample_interval_s";
                number.ok_or_else(|| format!("{} is not a number; {advice}", describe_row(index)))
            };
            let times = (0..cells.len()).map(parse_cell).collect::<Result<Vec<_>, _>>()?;
            check_order(&times)?;
            let find_unit = || find_time_unit(&table.get_label(columns[0]), &times);
            let unit = options.time_unit.or_else(find_unit).ok_or_else(|| {
                let advice = "set time_unit (such as \"s\", \"ms\" or \"days\"), time_format or sample_interval_s";
                format!("{} is followed by {:?}, and their unit is unknown; {advice}", describe_row(0), cells[1])
            })?;
            let times_s = times.iter().map(|time| (time - times[0]) * unit.get_duration_s()).collect();
            (times_s, format!("in {}", unit.get_name()), false)
        } else {
            let timestamps = parse_timestamps(&cells, options.time_format.as_deref(), describe_row)?;
            check_order(&timestamps.times_s)?;
            let (form, is_local) = (format!("as {}", timestamps.format), timestamps.is_local());
            (timestamps.times_s, form, is_local)
        };
        match find_gap(&times_s, is_local).filter(|_| options.gaps.is_none()) {
            Some((index, problem)) => Err(format!("{}: {problem}", describe_step(index))),
            None => Ok(Self { times_s, description: format!("{} {form}", names.join(" and ")) }),
        }
    }
}

/// Returns the index of the first row after a gap, and the message.
fn find_gap(times_s: &[f64], is_local: bool) -> Option<(usize, String)> {
    let mut intervals_s = (1..).zip(times_s.array_windows().map(|[earlier, later]| later - earlier));
    let median_s = compute_median_interval(times_s);
    let tolerance_s = quorumloop_controller::math::min(median_s, DAYLIGHT_SAVING_S) / 2.0;
    intervals_s.find_map(|(index, interval_s)| {
        let is_clock_change = is_local && (interval_s - median_s - DAYLIGHT_SAVING_S).abs() < tolerance_s;
        let is_gap = is_clock_change || interval_s > GAP_INTERVAL_COUNT_MAX * median_s;
        is_gap.then(|| {
            let cause = if is_clock_change { ", as at the start of daylight saving time" } else { "" };
            let [interval_s, median_s] = [interval_s, median_s].map(|time_s| time_s as f32);
            let advice = format!("{EVEN_SPACING_ADVICE}, or else gaps = \"invalid\" or \"interpolate\"");
            (index, format!("the interval is {interval_s} s instead of {median_s} s{cause}; {advice}"))
        })
    })
}
