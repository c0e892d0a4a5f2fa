"""Checks what `apply`, `backup` and `restore` have reported against the nodes, the loops and the commands."""

from collections import defaultdict

from calls import Call
from commands import Operation
from outputs import Output
from record import NEVER, Event, Record

# The steps in which 2 replicas can offer the removal of a revoked key's commands, and the loop decides it.
REVOCATION_STEP_COUNT = 20


def insert_implied_operations(
    record: Record, operations: defaultdict[int, list[Operation]], outputs: list[list[Output]]
) -> None:
    """A restored loop, and one that returns after its removal, must be tripped from its first step."""
    for event in record.select_events("backup"):
        period = record.get_period(event["time"])
        for loop in map(int, event["states"]):
            operations[loop].append(Operation(event | {"action": "backup"}, "saved", None, period, period, NEVER))
    for event in record.select_events("restore", "change"):
        action, loops = ("restore", event["loops"]) if event["kind"] == "restore" else ("trip", event["returning"])
        first_period, request = (
            record.get_period(event["begin"]),
            event | {"action": action, "started_at": event["begin"]},
        )
        for loop in loops:
            # An epoch has the number of the period in which it starts.
            effect = next((output.period for output in outputs[loop] if output.epoch >= first_period), None)
            if effect:
                operations[loop].append(Operation(request, "in_effect", effect, first_period, effect, NEVER))
                record.counts[f"trips by a {event['kind']}"] += 1


def check_applications(record: Record) -> None:
    disk_losses = record.select_events("disk")
    for event in record.select_events("apply"):
        status = "killed" if event["status"] < 0 else f"with status {event['status']}"
        record.counts[f"{event['arguments'][0]} {status}"] += 1
        if event["status"] == 2 and event["has_edited_file"]:
            record.report("refused apply has changed the file", event["time"], event["stderr"][:200])
        excused_names = {loss["node"] for loss in disk_losses if event["started_at"] < loss["time"] < event["time"]}
        # `apply` needs no answer from a replica without a shard, which only a deployment with over 4 can have.
        replicas = {name for name in event["stored_generations"] if name.startswith("replica")}
        excused_names |= replicas & {
            name for name, _ in record.find_phase(event["time"])["faults"] if len(replicas) > 4
        }
        excused_names |= {it["node"] for it in record.select_events("leaving") if it["time"] < event["time"]}
        is_confirmed = event["status"] == 0 and event["arguments"][0] == "apply"
        for name, generation in event["stored_generations"].items() if is_confirmed else []:
            if generation != event["generation"] and name not in excused_names:
                text = f"{name} has generation {generation}, expected {event['generation']}"
                record.report("confirmed generation is not stored", event["time"], text)


def check_nodes(record: Record) -> None:
    for event in record.select_events("removed_node"):
        record.counts["removed nodes"] += 1
        # A second fault can keep the order from it, and so can a timeout, which `apply` reports.
        fault_count = sum(name == event["node"] for name, _ in record.find_phase(event["time"])["faults"])
        has_timeout = any(f"{event['node']} does not run" in str(it["output"]) for it in record.select_events("apply"))
        if event["status"] != 0 and fault_count < 2 and not has_timeout:
            record.report("removed node has not stopped", event["time"], str(event))
    for path in record.directory.glob("*.log"):
        limit = sum(event.get("node", path.stem) == path.stem for event in record.select_events("start", "restart"))
        count = path.read_text(errors="replace").count(" is running at ")
        if count > limit:
            record.report("node has restarted by itself", record.end, f"{path.stem}: {count} starts, expected {limit}")


def check_loops(record: Record, calls: dict[int, list[Call]]) -> None:
    for loop, change in record.additions.items():
        record.counts["added loops"] += 1
        since = max(change["time"], record.find_phase(change["time"]).get("repaired_at", 0))
        first_time = next((call.time for call in calls[loop] if call.kind == "A"), NEVER)
        if first_time - since > 250 * record.period_ns:
            record.report("added loop starts too late", change["time"], f"loop {loop}")
    for loop, change in record.removals.items():
        record.counts["removed loops"] += 1
        applications = [call for call in calls[loop] if call.kind == "A" and call.time > change["time"]]
        if applications:
            record.report("removed loop gets setpoints", change["time"], f"loop {loop}")
        # A killed actuator node makes no last call.
        is_killed = any(name.startswith("actuator") for name, _ in record.find_phase(change["time"])["faults"])
        if calls[loop][-1].kind != "M" and not is_killed:
            record.report("removed loop gets no safe setpoints", change["time"], f"loop {loop}")


def check_backups(record: Record, operations: defaultdict[int, list[Operation]]) -> None:
    for event in record.select_events("backup"):
        record.counts["backups"] += 1
        for loop in (loop for loop in record.loops if record.is_running(loop, event["time"], event["time"])):
            saved_period = event["states"].get(str(loop), [-1])[0]
            effects = [it.effect for it in operations[loop] if it.effect and it.event["time"] < event["started_at"]]
            if saved_period < max(effects, default=1):
                record.report("backup lacks a confirmed command", event["time"], f"loop {loop} period {saved_period}")


def check_changes(record: Record, calls: dict[int, list[Call]], operations: defaultdict[int, list[Operation]]) -> None:
    check_applications(record)
    check_nodes(record)
    check_loops(record, calls)
    check_backups(record, operations)


def find_revocation_period(record: Record, revocation: Event, outputs: list[Output]) -> int:
    """Returns the period from which the loop of `outputs` has nothing pending of the revoked key, and no schedule."""
    periods = [output.period for output in outputs if output.period > record.get_period(revocation["time"])]
    return periods[REVOCATION_STEP_COUNT] if len(periods) > REVOCATION_STEP_COUNT else NEVER


def check_revocations(record: Record, loop: int, operations: list[Operation], outputs: list[Output]) -> None:
    for revocation in record.select_events("revocation"):
        period, tags = find_revocation_period(record, revocation, outputs), {output.get_tag() for output in outputs}
        period = record.get_period(revocation["outage_time"]) if "outage_time" in revocation else period
        for operation in (it for it in operations if it.event.get("key") == revocation["key"]):
            is_pending = operation.first_period > period and not operation.is_trip()
            if operation.event["started_at"] > revocation["time"] or is_pending:
                record.counts["requests of revoked keys"] += 1
                if operation.effect or operation.event.get("tag") in tags:
                    text = f"loop {loop} {operation.event['action']} {operation.event.get('tag')}"
                    record.report("revoked key takes effect", operation.event["time"], text)
