"""Edits of the record of a run with changes. Each breaks some rules, whatever the timing of the run was."""

import json
import struct
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from calls import read_calls
from record import Event, Record


class Falsification(NamedTuple):
    # It edits the events of a record, and can replace other files in the directory.
    edit_record: Callable[[Record, Path], None]
    rules: list[str]


def edit_reports(record: Record, _: Path) -> None:
    """These edits are independent, so one check covers them all."""
    applications = record.select_events("apply")
    next(event for event in applications if event["status"] == 0)["stored_generations"]["actuator0_0"] = 0
    next(event for event in applications if event["status"] == 0)["started_at"] = record.end
    [event for event in applications if event["has_edited_file"]][-1]["status"] = 2
    record.select_events("removed_node")[0].update(status=None, node="sensor9_0")
    record.select_events("status")[0]["status"] = -11
    record.select_events("backup")[0]["states"]["1"][0] = 0
    record.events = [it for it in record.events if it["kind"] != "start" or it["node"] != "sensor0_0"]
    first_audit, last_audit = (event["output"] for event in record.select_events("audit"))
    first_audit["entries"] = []
    for entry in last_audit["entries"]:
        entry["only_reporter"] = None
    for row in record.select_events("telemetry")[-1]["output"]:
        row["values"]["setpoint.chain"] = 0.5


def edit_changes(record: Record, _: Path) -> None:
    for change in record.select_events("change"):
        shift = (record.end - record.origin) + 300 * record.period_ns
        change["begin"], change["time"] = change["begin"] - shift, change["time"] - shift
    record.select_events("revocation")[0].update(time=record.origin, key="operator")


def edit_restore(record: Record, _: Path) -> None:
    record.restores[0]["begin"] = record.origin


def edit_returning_loops(record: Record, _: Path) -> None:
    for change in record.select_events("change"):
        change["returning"] = change["added"]


def edit_requests(record: Record, _: Path) -> None:
    """It also adds a schedule to loops that have none, and that are often without a command."""
    requests = record.select_events("request")
    for event in requests:
        event["rows"] = [(time_s + 1, tag) for time_s, tag in event.get("rows", [])]
        if "sequence" in event:
            event.update(sequence=1, status=-9, timeout_s=0)
    period = min(call.period for _, call in read_calls(record, "actuator") if call.kind == "A")
    loops = list(range(4, 11))
    output = {"loops": [{"loop": loop, "outcome": "in_effect", "period": period} for loop in loops]}
    request: Event = {"kind": "request", "loops": loops, "key": "", "disks": {}, "status": 0, "output": output}
    request |= {"started_at": record.origin, "time": record.origin, "rows": [(0, 1 << 20)]}
    record.events += [request | {"action": "set-time"}, request | {"action": "load"}]


def edit_calls(record: Record, directory: Path) -> None:
    """Changes the readings of the receipts, the misses of removed loops to applications, and one call's loop."""
    files: dict[str, bytearray] = {}
    for name, call in read_calls(record, ""):
        kind = "A" if call.kind == "M" and call.loop in record.removals else call.kind
        values = struct.pack("<2f", 1, 1) if kind == "R" else call.values
        loop = 0 if name == "actuator1_0" and name not in files else call.loop
        header = struct.pack("<cBHIqq", kind.encode(), len(values) // 4, loop, call.process_id, call.time, call.period)
        files.setdefault(name, bytearray()).extend(header + values)
    for name, data in files.items():
        (directory / f"{name}.calls").unlink()
        (directory / f"{name}.calls").write_bytes(data)


def edit_liar(record: Record, _: Path) -> None:
    record.phases[-1]["faults"] = []


FALSIFICATIONS = {
    "reports": Falsification(
        edit_reports,
        [
            *(
                "confirmed generation is not stored",
                "refused apply has changed the file",
                "removed node has not stopped",
            ),
            *("client crashed or hung", "backup lacks a confirmed command", "node has restarted by itself"),
            *(
                "command missing from the audit log",
                "audit entry without a request",
                "telemetry differs from the outputs",
            ),
        ],
    ),
    "changes": Falsification(
        edit_changes, ["added loop starts too late", "removed loop gets setpoints", "revoked key takes effect"]
    ),
    "restore": Falsification(edit_restore, ["not in force in the reported period"]),
    "returning_loops": Falsification(edit_returning_loops, ["not in force in the reported period"]),
    "requests": Falsification(
        edit_requests, ["row outside its time", "row not in force", "outdated sequence accepted"]
    ),
    "calls": Falsification(
        edit_calls,
        [
            "receipt for a reading that no step got",
            "removed loop gets no safe setpoints",
            "call for a loop of another site",
        ],
    ),
    "liar": Falsification(edit_liar, ["outputs differ"]),
}


def write_falsified_record(directory: Path, name: str) -> Path:
    """Returns a new directory beside `directory`, with links to the files that the falsification `name` leaves."""
    record, copy = Record(directory, ""), directory.with_name(name)
    copy.mkdir()
    for path in directory.iterdir():
        (copy / path.name).symlink_to(path)
    FALSIFICATIONS[name].edit_record(record, copy)
    (copy / "events.jsonl").unlink()
    (copy / "events.jsonl").write_text("".join(f"{json.dumps(event)}\n" for event in record.events))
    return copy
