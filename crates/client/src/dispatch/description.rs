//! Says what a command asks for, and what a key needs to ask it.

use crate::times::{TimeZone, format_time};
use quorumloop_configuration::operators::Permission;
use quorumloop_controller::commands::{Action, Command, SequenceRule, Target};
use quorumloop_controller::{Program, ValueNames};
use quorumloop_engine::Cluster;
use quorumloop_wire::Period;

/// Returns `None` for the kinds that only replicas create. The artifact of a switch says what that needs, and keeping the
/// program needs the permission for any switch.
pub(super) fn list_permissions(command: &Command) -> Option<Vec<Permission>> {
    Some(match command.action {
        Action::Set(_) if command.is_immediate_trip() => vec![Permission::Trip],
        Action::Set(_) if command.list_targets().any(|target| target.is_latching) => {
            vec![Permission::Dispatch, Permission::Trip]
        }
        Action::Set(_) | Action::CancelPending => vec![Permission::Dispatch],
        Action::Trip => vec![Permission::Trip],
        Action::Reset => vec![Permission::Reset],
        Action::SetTime(_) => vec![Permission::SetTime],
        Action::LoadSchedule { .. } | Action::ClearSchedule => vec![Permission::Schedule],
        Action::Switch(_)
        | Action::KeepProgram
        | Action::Revoke(_)
        | Action::TimeOffer(_)
        | Action::ScheduleRows(_) => return None,
    })
}

pub(super) fn get_start_period(command: &Command) -> Period {
    let delay_period_count = if let Action::Set(setting) = &command.action { setting.delay_period_count } else { 0 };
    command.periods.start().saturating_add_unsigned(delay_period_count)
}

pub(crate) fn format_values(program: &Program, names: &ValueNames, Target { values, .. }: &Target) -> String {
    let fields = program.get_description().command_fields.iter().map(|field| &field.name);
    let format_value = |(name, &value): (&String, _)| format!("{name}={}", names.format_value(name, value));
    Vec::from_iter(fields.zip(values).map(format_value)).join(" ")
}

/// Returns the text for the audit log. It depends only on the command and the controller, so all replicas have the same.
pub(crate) fn describe_action(cluster: &Cluster, command: &Command) -> String {
    let setting = match &command.action {
        Action::Set(setting) => setting,
        &Action::SetTime(utc) => return format!("set-time {}", format_time(utc - utc % 1_000_000, &TimeZone::UTC)),
        action => return action.to_string(),
    };
    let count_seconds = |period_count: u64| period_count as f64 * cluster.settings.timing.period_ns as f64 / 1e9;
    let names = cluster.program.get_value_names();
    let delay = Some(setting.delay_period_count).filter(|&count| count != 0);
    let parts = [
        Some(format!("dispatch {}", format_values(&cluster.program, names, &setting.target))),
        delay.map(|count| format!("in {} s", count_seconds(count))),
        setting.duration_period_count.map(|count| format!("for {} s", count_seconds(count))),
        setting.fallback.as_ref().map(|target| format!("then {}", format_values(&cluster.program, names, target))),
        matches!(setting.sequence_rule, SequenceRule::Increase | SequenceRule::Restart)
            .then(|| format!("sequence {}", setting.sequence)),
        setting.cancels_pending.then(|| "cancel-pending".into()),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(", ")
}

/// Returns the text for a replica's log, which has only numbers.
pub(super) fn describe_command(program: &Program, command: &Command) -> String {
    let (start_period, names) = (get_start_period(command), &ValueNames::default());
    let setting = match &command.action {
        Action::Set(setting) => setting,
        action => return format!("{action}, from period {start_period}"),
    };
    let expiry = setting.duration_period_count.map(|period_count| {
        let successor =
            setting.fallback.as_ref().map_or("the previous command".into(), |it| format_values(program, names, it));
        format!(" until {}, then {successor}", start_period.saturating_add_unsigned(period_count))
    });
    let (values, sequence) = (format_values(program, names, &setting.target), setting.sequence);
    format!("{values}, sequence {sequence}, from period {start_period}{}", expiry.unwrap_or_default())
}
