"""Checks every signed or applied output of probe.c against the frames and its hash chain, and finds the rollbacks."""

import bisect
import struct
from typing import NamedTuple

from calls import SAFE_BYTES, read_calls
from datagrams import Traffic
from record import Event, Record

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
        # A step that has failed, or that a trip has skipped, also takes readings.
        is_after_skip = output.is_state_lost() or (parent and not trip_periods.isdisjoint(range(parent_period, period)))
        is_after_skip = is_after_skip or (record.has_failed_steps and values[GAP] > 1)
        check_readings(record, traffic, loop, output, None if is_after_skip else parent)
        restores = [
            event
            for event in record.restores
            if newest
            and newest.time < event["time"] < time_ns + 10**9
            and epoch > record.get_period(event["begin"]) > newest.epoch
        ]
        if restores:
            check_restored_state(record, loop, output, restores[-1], trip_periods)
        elif newest and parent_period < newest.period:
            if newest.epoch == epoch:
                record.report("rollback within an epoch", time_ns, text)
            # The controller's state does not show the steps that a trip has skipped.
            kept_period = max([parent_period, *(other for other in skipped_periods if other < epoch)])
            # Nor does it show the failed ones.
            while record.has_failed_steps and kept_period < newest.period and kept_period + 1 not in by_period:
                kept_period += 1
            first_output = output._replace(time=epoch_times[epoch])
            check_rollback(record, loop, first_output, kept_period, newest.period - parent_period)
        if newest and newest.epoch != epoch:
            record.counts["new epochs of loops"] += 1
            if parent and not output.is_state_lost() and parent.epoch != epoch:
                record.report("new epoch without is_state_lost", time_ns, text)
        by_period[period] = newest = output


def check_readings(record: Record, traffic: Traffic, loop: int, output: Output, parent: Output | None) -> None:
    period, _, time_ns, values = output
    # By source, and then by the sensor node.
    readings = [
        {name: struct.unpack("<2f", frame) for name, frame in traffic.frames.get((loop, period, source), {}).items()}
        for source in range(3)
    ]
    for source, index in enumerate((A, B, FEEDBACK, MEDIAN)):
        (value, age), text = values[index : index + 2], f"loop {loop} period {period} channel {index}"
        if age == AGE_UNKNOWN:
            continue
        if age:
            record.counts["stale readings"] += 1
            is_valid = index != MEDIAN and all(first == first for first, _ in readings[source].values())
            if is_valid and is_undisturbed(record, loop, output, set(readings[source])):
                record.report("timely frame not used", time_ns, text)
            if parent and (value, age) != (parent.values[index], parent.values[index + 1] + values[GAP]):
                record.report("wrong held reading or age", time_ns, text)
        elif index == MEDIAN:
            candidates = [second for frames in readings for _, second in frames.values()]
            if all(value != (first + second) / 2 for first in candidates for second in candidates):
                record.report("wrong median", time_ns, text)
        elif all(value != first for first, _ in readings[source].values()) or record.should_mutate("reading", time_ns):
            record.report("reading not from the sensor", time_ns, text)


def is_undisturbed(record: Record, loop: int, output: Output, sender_names: set[str]) -> bool:
    """Returns True within the fault limit and without a delay, if a sender of the frame has no fault."""
    phase = record.find_phase(output.time)
    has_correct_sender = bool(sender_names - {name for name, _ in phase["faults"]})
    is_within_limit = phase["is_within_limit"] and record.is_running(loop, phase["begin"], output.time)
    return is_within_limit and has_correct_sender and not record.has_other_delay(output.period, phase)


def check_receipts(record: Record, outputs: list[list[Output]]) -> None:
    """A receipt proves that the step of its period has got those readings, at least in an epoch that was then lost."""
    for name, call in read_calls(record, "sensor"):
        if call.kind != "R":
            continue
        index = bisect.bisect(outputs[call.loop], (call.period,))
        pair, readings = outputs[call.loop][max(0, index - 1) : index + 1], struct.unpack("<2f", call.values)
        if len(pair) < 2 or pair[0].epoch != pair[1].epoch or pair[1].get_tag() == TRIPPED:
            continue
        record.counts["receipts compared"] += 1
        (period, _, _, values), text = pair[1], f"{name} loop {call.loop} period {call.period}"
        if period == call.period:
            is_consumed = all(
                list(values[channel : channel + 2]) == [reading, 0]
                for reading, channel in zip(readings, (A, B), strict=True)
                if reading >= 0
            )
        else:
            is_consumed = period - values[GAP] >= call.period
        if not is_consumed:
            record.report("receipt for a reading that no step got", call.time, text)


def check_restored_state(record: Record, loop: int, output: Output, restore: Event, trip_periods: set[int]) -> None:
    """`output` is the first that shows a step since `restore`. Trips hide the steps before it."""
    backup = next(event for event in reversed(record.select_events("backup")) if event["time"] < restore["time"])
    parent_period, saved_period = output.period - int(output.values[GAP]), backup["states"][str(loop)][0]
    if parent_period < record.get_period(restore["begin"]):
        record.counts["restored states compared with the backup"] += 1
        if parent_period > saved_period or (parent_period < saved_period and saved_period not in trip_periods):
            text = f"loop {loop} continues from period {parent_period}, expected {saved_period}"
            record.report("restored state is not the backup's", output.time, text)


def check_rollback(record: Record, loop: int, output: Output, parent_period: int, period_count: int) -> None:
    time_ns, phase, configuration = output.time, record.find_phase(output.time), record.configuration
    record.counts["rollbacks"] += 1
    faults, text = phase["faults"], f"loop {loop} lost {period_count} periods"
    stops, starts = (
        [event for event in record.select_events(kind) if phase["begin"] <= event["time"] <= time_ns]
        for kind in ("stop", "start")
    )
    restarted = {event["node"] for event in stops if event["node"].startswith("replica")}
    restarted |= {name for name, kind in faults if kind.startswith("step_") or kind in ("memory", "restart")}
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
