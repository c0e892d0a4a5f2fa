//! The table from which an engineer configures a control centre.

use crate::settings::{Settings, Signal, SignalKind};
use anyhow::Result;
use quorumloop_controller::Program;

const HEADER: [&str; 8] = ["common_address", "address", "direction", "types", "loop", "name", "unit", "description"];

fn list_value_names(program: &Program, name: &str) -> String {
    let names = program.get_value_names().list_names(name.trim_start_matches("command."));
    names.map(|entry| format!("; {} is {}", entry.value, entry.name)).collect()
}

/// Returns the direction, the types, the unit and the description.
fn describe_signal(settings: &Settings, program: &Program, Signal { name, kind, .. }: &Signal) -> [String; 4] {
    let value_names = list_value_names(program, name);
    let select_types = |tagged, both| if settings.has_interrogation_time_tags { tagged } else { both };
    let (direction, types, unit, description) = match *kind {
        SignalKind::Setpoint => {
            let description = format!("Setpoint, by default {}{value_names}", settings.default_values[name]);
            ("control", "C_SE_NC_1 (50), C_SE_TC_1 (63)", "", description)
        }
        SignalKind::Trip => {
            ("control", "C_SC_NA_1 (45), C_SC_TA_1 (58)", "", "ON trips the loop; OFF is refused".into())
        }
        SignalKind::Measurement { deadband } => {
            let mut columns = program.list_columns().into_iter().map(|column| program.describe_column(column));
            let unit = columns.find(|column| column.0 == *name).map_or("", |column| column.1);
            (
                "monitor",
                select_types("M_ME_TF_1 (36)", "M_ME_TF_1 (36), M_ME_NC_1 (13)"),
                unit,
                format!("Deadband {deadband}{value_names}"),
            )
        }
        SignalKind::Alarm(alarm) => (
            "monitor",
            select_types("M_SP_TB_1 (30)", "M_SP_TB_1 (30), M_SP_NA_1 (1)"),
            "",
            format!("ON: {}", alarm.get_meaning()),
        ),
    };
    [direction.into(), types.into(), unit.into(), description]
}

/// Keeps a spreadsheet from reading a name as a formula.
fn escape_cell(text: &str) -> String {
    if text.len() > 1 && text.starts_with(['=', '+', '-', '@']) { format!("'{text}") } else { text.into() }
}

/// Returns CSV with a row for each point, in the order of the addresses.
pub fn format_point_list(settings: &Settings, program: &Program) -> Result<String> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(HEADER)?;
    for (address, &point_index) in &settings.point_indexes {
        let (signal, loop_name) =
            (settings.get_signal(point_index), &settings.loops[settings.get_loop_index(point_index)].name);
        let [direction, types, unit, description] = &describe_signal(settings, program, signal);
        let (common_address, address) = (&settings.common_address.to_string(), &address.to_string());
        let cells = [common_address, address, direction, types, loop_name, &signal.name, unit, description];
        writer.write_record(cells.map(|cell| escape_cell(cell)))?;
    }
    Ok(String::from_utf8(writer.into_inner()?)?)
}
