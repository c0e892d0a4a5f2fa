"""Checks every signed or applied output of probe.c against the frames and its hash chain, and finds the rollbacks."""

import struct
from typing import NamedTuple

from calls import SAFE_BYTES
from datagrams import Traffic
from record import Record

LOOP, PERIOD, PREVIOUS_CHAIN, GAP, ELAPSED, A, _, B, _, MEDIAN, _, FEEDBACK, _, TAG, FLAGS, CHAIN = range(16)
# The largest integer in a setpoint, and so the gap of a step from the initial state.
VALUE_MAX = 0xFFFFFF
AGE_UNKNOWN = 65535
# The tags of a step without a command, and of the trip setpoints.
NO_COMMAND, TRIPPED = -1, -7


class Program(NamedTuple):
    """The version of probe.c, and its parameter."""

    version: int
    label: int


class Output(NamedTuple):
    period: int
    epoch: int
    time: int
    values: list[float]

    def get_tag(self) -> int:
        return int(self.values[TAG])

    def is_state_lost(self) -> bool:
        return bool(self.values[FLAGS] % 2)

    def get_program(self) -> Program:
        return Program(version=int(self.values[FLAGS]) // 2 % 2 + 1, label=int(self.values[FLAGS]) // 4)


def list_outputs(outputs: dict[tuple[int, int, int], tuple[bytes, int]], loop_count: int) -> list[list[Output]]:
    """Returns each loop's outputs, in the order of their periods."""
    result: list[list[Output]] = [[] for _ in range(loop_count)]
    for (loop, epoch, period), (setpoints, time_ns) in outputs.items():
        result[loop].append(Output(period, epoch, time_ns, list(struct.unpack("<16f", setpoints))))
    return [sorted(loop_outputs) for loop_outputs in result]


def check_steps(record: Record, traffic: Traffic, loop: int, outputs: list[Output]) -> None:
    """The trip setpoints hide a step, so its successor is compared with no parent."""
    by_period: dict[int, Output] = {}
    newest = None
    epoch_times = {output.epoch: output.time for output in reversed(outputs)}
    trip_periods = {output.period for output in outputs if output.get_tag() == TRIPPED}
    # A tripped loop skips its controller in the first 32 periods of an epoch. Two more cover the epoch's start.
    skipped_periods = [
        output.period for output in outputs if output.get_tag() == TRIPPED and output.period <= output.epoch + 34
    ]
    for output in (output for output in outputs if struct.pack("<16f", *output.values) != SAFE_BYTES):
        (period, epoch, time_ns, values), chain = output, 0
        text = f"loop {loop} period {period}"
        for value in values[:CHAIN]:
            chain = (chain * 1000003 + int(value)) & VALUE_MAX
        if (values[LOOP], values[PERIOD], values[CHAIN]) != (loop, period & VALUE_MAX, chain):
            record.report("wrong setpoint", time_ns, text)
        parent_period = period - int(values[GAP])
        if newest and record.should_mutate("rollback", time_ns):
            parent_period = newest.period - 5
        parent = by_period.get(parent_period)
        if values[GAP] <= 0 or period in by_period:
            record.report("period executed twice", time_ns, text)
        if parent and (parent.values[CHAIN] != values[PREVIOUS_CHAIN] or record.should_mutate("chain", time_ns)):
            # A new epoch can carry another value for the last slot.
            record.report("state chain broken", time_ns, text, is_violation=parent.epoch == epoch)
            parent = None
        if not output.is_state_lost() and values[ELAPSED] != values[GAP]:
            record.report("wrong elapsed_periods", time_ns, text)
        # A step that a trip has skipped also takes readings.
        is_after_skip = output.is_state_lost() or (parent and not trip_periods.isdisjoint(range(parent_period, period)))
        check_readings(record, traffic, loop, output, None if is_after_skip else parent)
        if newest and parent_period < newest.period:
            if newest.epoch == epoch:
                record.report("rollback within an epoch", time_ns, text)
            # The controller's state does not show the steps that a trip has skipped.
            kept_period = max([parent_period, *(other for other in skipped_periods if other < epoch)])
            first_output = output._replace(time=epoch_times[epoch])
            check_rollback(record, loop, first_output, kept_period, newest.period - parent_period)
        if newest and newest.epoch != epoch:
            record.counts["new epochs of loops"] += 1
            if parent and not output.is_state_lost() and parent.epoch != epoch:
                record.report("new epoch without is_state_lost", time_ns, text)
        by_period[period] = newest = output


def check_readings(record: Record, traffic: Traffic, loop: int, output: Output, parent: Output | None) -> None:
    period, _, time_ns, values = output
    frames = [traffic.frames.get((loop, period, source), b"\xff" * 8) for source in range(3)]
    readings = [struct.unpack("<2f", frame) for frame in frames]
    for source, index in enumerate((A, B, FEEDBACK, MEDIAN)):
        (value, age), text = values[index : index + 2], f"loop {loop} period {period} channel {index}"
        if age == AGE_UNKNOWN:
            continue
        if age:
            record.counts["stale readings"] += 1
            is_valid = index != MEDIAN and readings[source][0] == readings[source][0]
            if is_valid and is_undisturbed(record, loop, output):
                record.report("timely frame not used", time_ns, text)
            if parent and (value, age) != (parent.values[index], parent.values[index + 1] + values[GAP]):
                record.report("wrong held reading or age", time_ns, text)
        elif index == MEDIAN:
            medians = [(first + second) / 2 for _, first in readings for _, second in readings]
            if value not in medians:
                record.report("wrong median", time_ns, text)
        elif value != readings[source][0] or record.should_mutate("reading", time_ns):
            record.report("reading not from the sensor", time_ns, text)


def is_undisturbed(record: Record, loop: int, output: Output) -> bool:
    """Returns True within the fault limit, without a delay and without a fault of the loop's sensor nodes."""
    phase, prefix = record.find_phase(output.time), f"sensor{record.loop_sites[loop]}_"
    has_sensor_fault = any(name.startswith(prefix) for name, _ in phase["faults"])
    return phase["is_within_limit"] and not has_sensor_fault and not record.has_other_delay(output.period, phase)


def check_rollback(record: Record, loop: int, output: Output, parent_period: int, period_count: int) -> None:
    time_ns, phase, configuration = output.time, record.find_phase(output.time), record.configuration
    record.counts["rollbacks"] += 1
    faults, text = phase["faults"], f"loop {loop} lost {period_count} periods"
    stops, starts = (
        [event for event in record.select_events(kind) if phase["begin"] <= event["time"] <= time_ns]
        for kind in ("stop", "start")
    )
    restarted = {event["node"] for event in stops if event["node"].startswith("replica")}
    restarted |= {name for name, kind in faults if kind.startswith("step_") or kind == "memory"}
    if any(["variant", variant] in faults for variant in ("all", "with_devices", "orderly")):
        starts = [
            event
            for event in starts
            if event["time"] <= time_ns - 40 * record.period_ns and [event["node"], "corrupt"] not in faults
        ]
        record.counts["rollbacks compared with the disks"] += 1
        if parent_period < max((event["disk_periods"].get(str(loop), 0) for event in starts), default=0):
            record.report("rollback below a saved checkpoint", time_ns, text)
    interval_ms = configuration.get("checkpoint_interval_ms", 2500 + 600 * len(record.loops))
    if output.values[GAP] == VALUE_MAX:
        record.report("return to the initial state", time_ns, text)
    elif "step_timeout_us" in configuration:
        # Timeouts restart loops without an event in the record.
        pass
    elif len(restarted) <= 1:
        is_early_vote = configuration.get("early_votes") and period_count <= 1 and restarted
        record.report("rollback with at most one restart", time_ns, text, is_violation=not is_early_vote)
    elif len(restarted) == 2 and all(kind in ("intact", "empty", "old", "corrupt", "term") for _, kind in faults):
        record.report("rollback with two restarts", time_ns, text)
    elif ["variant", "orderly"] in faults and period_count > 20:
        record.report("rollback after SIGTERM", time_ns, text)
    elif period_count > record.count_periods(interval_ms) + 40:
        record.report("rollback beyond the checkpoint interval", time_ns, text)
