//! Turns what a loop's state reports into alarms: the controller's conditions, and an unknown time.

use quorumloop_alarm::{AlarmKind, Alarms};
use quorumloop_engine::Node;

const TIME_UNKNOWN_CAUSE: &str = "the controller gets no command, because one has a start or an expiry and no 2 replicas \
    have synchronized clocks. Repair their time service, or run `quorumloop set-time` on a host whose clock is right";

/// Returns `alarms` with the conditions in the recent certified states of each loop of which `node` is a replica.
pub fn add_condition_alarms(node: &Node, mut alarms: Alarms) -> Alarms {
    for (loop_id, mask) in node.command_mailbox.read_condition_masks().filter(|&(_, mask)| mask != 0) {
        for (kind, is_critical) in [(AlarmKind::ControllerFault, true), (AlarmKind::ControllerWarning, false)] {
            let conditions = node.cluster.program.get_conditions().list_conditions(mask);
            let texts: Vec<_> =
                conditions.filter(|condition| condition.is_critical == is_critical).map(ToString::to_string).collect();
            alarms.set_loop_alarm(kind, loop_id, (!texts.is_empty()).then(|| texts.join("; ")));
        }
    }
    for loop_id in node.command_mailbox.list_loops_without_time() {
        alarms.set_loop_alarm(AlarmKind::TimeUnknown, loop_id, Some(TIME_UNKNOWN_CAUSE.into()));
    }
    alarms
}
