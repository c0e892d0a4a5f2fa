//! Turns what a loop's state reports into alarms: the controller's conditions, an unknown time and a clamped command.

use quorumloop_alarm::{AlarmKind, Alarms};
use quorumloop_controller::Condition;
use quorumloop_engine::Node;
use quorumloop_wire::LoopId;
use std::collections::BTreeMap;

/// Returns a warning about the first value of the loop's command in force that a step clamps to the range of its field.
fn find_clamp_condition(node: &Node, loop_id: LoopId) -> Option<Condition> {
    let snapshot = node.command_mailbox.read_status(loop_id)?.certified;
    let commands = snapshot.decode_commands()?;
    let values = commands.find_values_in_force(snapshot.time.get_interval())?;
    let program = node.cluster.program.find_program(loop_id, commands.program.hash)?;
    let mut fields = program.get_command_fields(loop_id).iter().zip(values);
    let (field, _) = fields.find(|(field, value)| !field.range.contains(value))?;
    let (minimum, maximum) = (field.range.start(), field.range.end());
    let cause = format!("its {} is outside the present range of {minimum} to {maximum}", field.name);
    Some(Condition { name: "command clamped".into(), cause, is_critical: false, state_offset: 0, value: 0 })
}

const TIME_UNKNOWN_CAUSE: &str = "the controller gets no command, because it has a timed one or a schedule and no 2 replicas \
    have synchronized clocks that agree with the loop's stored time. Repair their time service, or run `quorumloop set-time` on \
    a host whose clock is right";

/// Returns the conditions that hold on each loop, as its own controller names them. The alarms and the metrics both have these.
pub fn list_loop_conditions(node: &Node) -> BTreeMap<LoopId, Vec<Condition>> {
    let list_conditions = |(loop_id, mask)| {
        let mut conditions = Vec::new();
        if mask != 0 {
            conditions.extend(node.find_loop_program(loop_id)?.get_conditions().list_conditions(mask).cloned());
        }
        conditions.extend(find_clamp_condition(node, loop_id));
        (!conditions.is_empty()).then_some((loop_id, conditions))
    };
    node.command_mailbox.read_condition_masks().filter_map(list_conditions).collect()
}

/// Returns `alarms` with the conditions in the recent certified states of each loop of which `node` is a replica.
pub fn add_condition_alarms(node: &Node, mut alarms: Alarms) -> Alarms {
    for (loop_id, conditions) in list_loop_conditions(node) {
        for (kind, is_critical) in [(AlarmKind::ControllerFault, true), (AlarmKind::ControllerWarning, false)] {
            let selected = conditions.iter().filter(|condition| condition.is_critical == is_critical);
            let texts = Vec::from_iter(selected.map(ToString::to_string));
            alarms.set_loop_alarm(kind, loop_id, (!texts.is_empty()).then(|| texts.join("; ")));
        }
    }
    for loop_id in node.command_mailbox.list_loops_without_time() {
        alarms.set_loop_alarm(AlarmKind::TimeUnknown, loop_id, Some(TIME_UNKNOWN_CAUSE.into()));
    }
    alarms
}
