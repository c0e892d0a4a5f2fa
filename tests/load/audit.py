"""Checks the exports of `audit` and `telemetry` against the requests and the outputs."""

import re
import signal
from collections import defaultdict
from datetime import datetime

from commands import NEVER_IN_FORCE, Operation
from outputs import CHAIN, PERIOD, TRIPPED, VALUE_MAX, Output
from record import NEVER, Event, Record

# The start of an entry's action. Those of the switches depend on what the loop has had before.
ACTION_TEXTS = {"cancel": "cancel-pending", "load": "schedule load", "clear": "schedule clear"}
SWITCH_TEXTS = ("set ", "deploy ", "rollback", "roll back", "switch ")
UNRECORDED_TEXT = "unrecorded command"


def is_entry_of(entry: Event, request: Event) -> bool:
    if request["action"] in ("set", "deploy", "rollback"):
        return bool(entry["key"] == request["key"] and entry["action"].startswith(SWITCH_TEXTS))
    text = (
        f"dispatch tag={request['tag']} "
        if "tag" in request
        else ACTION_TEXTS.get(request["action"], request["action"])
    )
    return bool(entry["key"] == request["key"] and entry["action"].startswith(text))


def is_repeated_switch(operation: Operation, operations: list[Operation]) -> bool:
    """Each `set` and `deploy` has a new label, so only the repetition of a killed one can find its program in force."""
    event = operation.event
    earlier = (it for it in operations if it.event["time"] <= event["started_at"] and it.outcome not in NEVER_IN_FORCE)
    return "label" in event and any(it.event.get("label") == event["label"] for it in earlier)


def check_audit_log(record: Record, operations: defaultdict[int, list[Operation]]) -> None:
    for event in record.select_events("audit"):
        if event["status"] != 0:
            record.report("audit has failed", event["time"], event["stderr"][:200], is_violation=False)
            continue
        entries = defaultdict(list)
        for entry in event["output"]["entries"]:
            for loop in entry["loops"]:
                entries[loop].append(entry)
        for loop, loop_entries in entries.items():
            check_entries(record, event, [it for it in loop_entries if not it["only_reporter"]], operations[loop])
        # Only 2 replicas need to have had a command. If one loses its disk, no other copies the entry from the second.
        last_loss = max(
            (
                it["time"]
                for it in record.select_events("disk")
                if it["time"] < event["time"] and "replica" in it["node"]
            ),
            default=0,
        )
        for loop in record.loops:
            for operation in (it for it in operations[loop] if it.effect and it.event["time"] < event["started_at"]):
                own_entries = [it for it in entries[loop] if is_entry_of(it, operation.event)]
                record.counts["commands compared with the audit log"] += 1
                if not own_entries:
                    is_lost = operation.event["started_at"] < last_loss
                    text = f"loop {loop} {operation.event['action']} in period {operation.effect}"
                    record.report("command missing from the audit log", operation.event["time"], text, not is_lost)


def can_lose_records(record: Record, begin: int, end: int) -> bool:
    """An entry needs 2 replicas that have lost its record: with their disks, or by a crash beyond the fault limit."""
    kills = [it for it in record.select_events("stop") if it["signal"] == signal.SIGKILL]
    faults = [it for it in kills if not record.find_phase(it["time"])["is_within_limit"]] + record.select_events("disk")
    return len({it["node"] for it in faults if begin < it["time"] < end and it["node"].startswith("replica")}) >= 2


def is_receipt_of(entry: Event, operation: Operation) -> bool:
    """`entry` is an unrecorded command. It has a key and an action only if the loop's state shows them."""
    _, _, action = entry["action"].partition(": ")
    if action and not is_entry_of({"key": operation.event["key"], "action": action}, operation.event):
        return False
    if entry["result"] == "in_effect" and entry["period"] > operation.last_period:
        return False
    return entry["key"] in ("(unknown)", operation.event["key"])


def list_requests(record: Record, event: Event, entry: Event, operations: list[Operation]) -> list[Operation]:
    """Returns those of `operations` from which `entry`, of the audit `event`, can be."""
    if entry["action"].startswith(UNRECORDED_TEXT):
        requests = [it for it in operations if is_receipt_of(entry, it)]
        requests = [it for it in requests if can_lose_records(record, it.event["started_at"], event["time"])]
    elif entry["action"] == "keep the program":
        requests = [it for it in operations if entry["key"] == it.event["key"] and is_repeated_switch(it, operations)]
    else:
        requests = [it for it in operations if is_entry_of(entry, it.event)]
    if entry["result"] != "in_effect":
        return requests
    # Steps that were then lost can have had a command that the client reports as cancelled.
    return [it for it in requests if it.outcome not in NEVER_IN_FORCE[:2] and it.first_period - 50 <= entry["period"]]


def check_entries(record: Record, event: Event, entries: list[Event], operations: list[Operation]) -> None:
    """`entries` are those of one loop that are not marked as unverified."""
    effects = [it for it in entries if it["result"] == "in_effect"]

    def has_recorded_effect(operation: Operation) -> bool:
        return any(it["period"] == operation.effect and is_entry_of(it, operation.event) for it in effects)

    unassigned = list(operations)
    # An entry with an action has the fewest candidates. Each takes the request that ends first.
    for entry in sorted(entries, key=lambda it: (": " not in it["action"], it.get("period", NEVER))):
        if entry["action"].startswith(UNRECORDED_TEXT):
            requests = [it for it in list_requests(record, event, entry, unassigned) if not has_recorded_effect(it)]
            assigned = min(requests, key=lambda it: it.last_period, default=None)
            unassigned = [it for it in unassigned if it is not assigned]
        else:
            requests = list_requests(record, event, entry, operations)
        if not requests:
            text = re.sub(r"'names': \[.*?\], ", "", str(entry))
            record.report("audit entry without a request", event["time"], text[:300])


def check_telemetry(record: Record, outputs: list[list[Output]]) -> None:
    """Each row has the setpoints `period` and `chain`."""
    chains = defaultdict(set)
    for loop in record.loops:
        for output in outputs[loop]:
            chains[loop, int(output.values[PERIOD])].add(output.values[CHAIN])
    for event in record.select_events("telemetry"):
        loops = {name: int(loop) for loop, name in event["loop_names"].items()}
        for row in event["output"]:
            loop = loops[row["loop"].split("/")[1]]
            period, chain = row["values"]["setpoint.period"], row["values"]["setpoint.chain"]
            if chain in (None, TRIPPED) or (loop, period) not in chains:
                continue
            record.counts["telemetry rows compared"] += 1
            row_period = int(datetime.fromisoformat(row["time"]).timestamp() * 1e9) // record.period_ns
            distance = min((row_period - int(period)) & VALUE_MAX, (int(period) - row_period) & VALUE_MAX)
            if chain not in chains[loop, period] or distance > record.count_periods(1000):
                record.report("telemetry differs from the outputs", event["time"], str(row))
