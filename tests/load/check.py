"""Checks one run of load.py against the promises, without code of the product. It exits with 1 after a violation."""

import argparse
import json
import sys
from pathlib import Path

from audit import check_audit_log, check_telemetry
from calls import Actuations, check_sensor_calls
from commands import check_commands, read_operations
from datagrams import Traffic
from generations import check_changes, check_revocations, insert_implied_operations
from outputs import check_receipts, check_steps, list_outputs
from phases import check_phases, check_processes
from programs import check_programs
from record import Record
from schedules import check_schedules

# These depend on the host's speed, which a test on real processes does not assert.
TIMING_RULES = {
    "miss within the fault limit",
    "timely frame not used",
    "rejoin too long",
    "no call for over 2 periods",
    "row not in force",
    "added loop starts too late",
}


def check_run(directory: Path, mutation: str = "") -> Record:
    record = Record(directory, mutation)
    traffic = Traffic(record)
    traffic.read_capture()
    check_sensor_calls(record, traffic)
    actuations = Actuations(record, traffic)
    actuations.check_calls()
    actuations.check_orderly_stops()
    outputs = list_outputs(traffic.signed_outputs | actuations.applied_outputs, len(record.loops))
    for loop in record.loops:
        check_steps(record, traffic, loop, outputs[loop])
    check_receipts(record, outputs)
    check_telemetry(record, outputs)
    operations = read_operations(record)
    check_audit_log(record, operations)
    insert_implied_operations(record, operations, outputs)
    check_commands(record, operations, outputs)
    for loop in record.loops:
        check_programs(record, loop, operations[loop], outputs[loop])
        check_schedules(record, loop, operations[loop], outputs[loop])
        check_revocations(record, loop, operations[loop], outputs[loop])
    calls = actuations.list_equipment_calls()
    check_changes(record, calls, operations)
    check_processes(record)
    check_phases(record, traffic, calls, outputs)
    record.counts["periods"] = (record.end - record.origin) // record.period_ns
    record.counts["periods with a host stall"] = len(record.stalled_periods)
    return record


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--example-count", type=int, default=4, help="findings to print per rule")
    options = parser.parse_args()
    record = check_run(options.directory)
    print(json.dumps(dict(sorted(record.counts.items()))))
    for label, findings in (("VIOLATION", record.violations), ("NOTE", record.notes)):
        for rule, texts in findings.items():
            print(f"{label} {rule}: {len(texts)}", *texts[: options.example_count], sep="\n    ")
    return int(bool(record.violations))


if __name__ == "__main__":
    sys.exit(main())
