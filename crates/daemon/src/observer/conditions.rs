//! Turns what a loop's state reports into alarms: the controller's conditions, an unknown time and a clamped command.

use quorumloop_alarm::{AlarmKind, Alarms};
use quorumloop_controller::Condition;
use quorumloop_engine::Node;
use quorumloop_wire::LoopId;
use std::collections::BTreeMap;

/// Describes the first value of the loop's command in force that a step clamps to the range of its field.
fn describe_clamped_command(node: &Node, loop_id: LoopId) -> Option<String> {
    let snapshot = node.command_mailbox.read_status(loop_id)?.certified;
    let commands = snapshot.decode_commands()?;
    let values = commands.find_values_in_force(snapshot.time.get_interval())?;
    let program = node.cluster.program.find_program(loop_id, commands.program.hash)?;
    let mut fields = program.get_command_fields(loop_id).iter().zip(values);
    let (field, _) = fields.find(|(field, value)| !field.range.contains(value))?;
    let (minimum, maximum) = (field.range.start(), field.range.end());
    Some(format!("command clamped: its {} is outside the present range of {minimum} to {maximum}", field.name))
}

const TIME_UNKNOWN_CAUSE: &str = "the controller gets no command, because it has a timed one or a schedule and no 2 replicas \
    have synchronized clocks that agree with the loop's stored time. Repair their time service, or run `quorumloop set-time` on \
    a host whose clock is right";

/// Returns the conditions that hold on each loop, as its own controller names them.
pub fn list_loop_conditions(node: &Node) -> BTreeMap<LoopId, Vec<Condition>> {
    let list_conditions = |(loop_id, mask)| {
        Some((loop_id, node.find_loop_program(loop_id)?.get_conditions().list_conditions(mask).cloned().collect()))
    };
    node.command_mailbox.read_condition_masks().filter(|&(_, mask)| mask != 0).filter_map(list_conditions).collect()
}

/// Returns `alarms` with the conditions in the recent certified states of each loop of which `node` is a replica.
pub fn add_condition_alarms(node: &Node, mut alarms: Alarms) -> Alarms {
    for (loop_id, mask) in node.command_mailbox.read_condition_masks() {
        let clamp = describe_clamped_command(node, loop_id);
        if mask == 0 && clamp.is_none() {
            continue;
        }
        let Some(program) = node.find_loop_program(loop_id) else { continue };
        for (kind, is_critical) in [(AlarmKind::ControllerFault, true), (AlarmKind::ControllerWarning, false)] {
            let conditions = program.get_conditions().list_conditions(mask);
            let texts = conditions.filter(|condition| condition.is_critical == is_critical).map(ToString::to_string);
            let texts = Vec::from_iter(texts.chain(clamp.clone().filter(|_| !is_critical)));
            alarms.set_loop_alarm(kind, loop_id, (!texts.is_empty()).then(|| texts.join("; ")));
        }
    }
    for loop_id in node.command_mailbox.list_loops_without_time() {
        alarms.set_loop_alarm(AlarmKind::TimeUnknown, loop_id, Some(TIME_UNKNOWN_CAUSE.into()));
    }
    alarms
}
