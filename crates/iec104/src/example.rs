//! Writes a gateway's file with the loops and signals of a configuration.

use crate::alarms::Alarm;
use crate::settings::DEFAULT_COMMAND_DURATION_S;
use quorumloop_configuration::Configuration;
use quorumloop_controller::{Column, Indicator, Program};

fn quote_text(text: &str) -> String {
    toml::Value::from(text).to_string()
}

/// The controller's indicators or else all its channels, and then the command in force.
fn list_measurements(program: &Program) -> Vec<Column> {
    let indicators = program.get_indicators().iter().filter_map(|indicator| match *indicator {
        Indicator::Column { channel_index }
        | Indicator::AdditiveColumn { channel_index }
        | Indicator::FastChannel { channel_index } => Some(Column::Channel(channel_index)),
        _ => None,
    });
    let indicators = Vec::from_iter(indicators);
    let is_listed = |column: &Column| match column {
        Column::Channel(_) => indicators.is_empty() || indicators.contains(column),
        _ => matches!(column, Column::Command(_)),
    };
    program.list_columns().into_iter().filter(is_listed).collect()
}

/// It accepts only connections from its own host.
pub fn format_example(configuration: &Configuration) -> String {
    let program = &configuration.cluster.program;
    let setpoints = program.get_description().command_fields.iter().map(|field| {
        let default = 0f32.clamp(*field.range.start(), *field.range.end());
        let name = program.get_value_names().find_name(&field.name, default);
        (field.name.clone(), format!(", default = {}", name.map_or(format!("{default:?}"), quote_text)))
    });
    let measurements = list_measurements(program).into_iter().map(|column| program.describe_column(column).0);
    let tables: [(&str, Vec<(String, String)>); _] = [
        ("# A default applies while no command is in force.\n[setpoints]", setpoints.collect()),
        ("[commands]", vec![("trip".into(), String::new())]),
        ("[measurements]", measurements.map(|name| (name, ", deadband = 0.0".into())).collect()),
        ("[alarms]", Alarm::list_alarms().map(|alarm| (alarm.get_name().into(), String::new())).collect()),
    ];
    let (mut signals, mut offset) = (String::new(), 0usize);
    for (heading, entries) in tables {
        signals += &format!("\n{heading}\n");
        offset = offset.next_multiple_of(10);
        for (name, remainder) in entries {
            offset += 1;
            signals += &format!("{} = {{ offset = {offset}{remainder} }}\n", quote_text(&name));
        }
    }
    let format_loop = |(index, loop_id)| {
        let name = quote_text(&configuration.get_loop_name(loop_id).to_string());
        format!("{name} = {}\n", (index + 1) * (offset + 1).next_multiple_of(100))
    };
    let loops = String::from_iter(configuration.get_loops().enumerate().map(format_loop));
    format!(
        r#"common_address = 1
# A setpoint expires at most this long after its control centre's connection has ended.
command_duration_s = {DEFAULT_COMMAND_DURATION_S}
time_zone = "UTC"
interrogation_time_tags = true

[[control_centre]]
name = "main"
listen = ["127.0.0.1:2404"]
# The control centre's hosts. No other may connect.
addresses = ["127.0.0.1"]
may_command = true

# A point's address is its loop's number here plus its offset.
[loops]
{loops}{signals}"#
    )
}
