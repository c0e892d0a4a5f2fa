"""Checks the calls of the sensor and actuator devices against the captured frames and votes."""

import bisect
import itertools
import struct
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from datagrams import Traffic
from record import NEVER, Record
from workstation import find_site

# The safe values of probe.c, which are also its trip setpoints.
SAFE_BYTES = struct.pack("<16f", -7, *[0] * 12, -7, 0, -7)


class Call(NamedTuple):
    # S for a reading, R for a receipt, A for an application, M for a miss, and B for a call that then blocks.
    kind: str
    time: int
    process_id: int
    loop: int
    period: int
    values: bytes


def read_calls(record: Record, prefix: str) -> Iterator[tuple[str, Call]]:
    for path in sorted(record.directory.glob(f"{prefix}*.calls")):
        name, data, offset = path.stem, path.read_bytes(), 0
        while offset + 24 <= len(data):
            kind, value_count, loop, process_id, time_ns, period = struct.unpack_from("<cBHIqq", data, offset)
            offset += 24 + 4 * value_count
            yield name, Call(kind.decode(), time_ns, process_id, loop, period, data[offset - 4 * value_count : offset])


def check_sensor_calls(record: Record, traffic: Traffic) -> None:
    readings = defaultdict(list)
    for name, call in read_calls(record, "sensor"):
        if call.kind == "S":
            record.counts["sensor calls"] += 1
            readings[name, call.loop, call.period].append(call.values)
    for (loop, period, source), frames in traffic.frames.items():
        time_ns = period * record.period_ns - record.wall_offset_ns
        # A removed loop has no device. The first value of the last source is feedback.
        for name, frame in frames.items() if record.is_running(loop, NEVER, time_ns + record.period_ns) else []:
            if not any(
                frame[4:] == values[8:] and (source == 2 or frame[:4] == values[4 * source :][:4])
                for values in readings[name, loop, period]
            ):
                record.report("frame not from the device", time_ns, f"loop {loop} period {period} source {source}")


class Actuations:
    def __init__(self, record: Record, traffic: Traffic) -> None:
        self.record, self.traffic = record, traffic
        # By actuator node and loop.
        self.calls: defaultdict[tuple[str, int], list[Call]] = defaultdict(list)
        # By loop, epoch and period: the applied setpoints and their time.
        self.applied_outputs: dict[tuple[int, int, int], tuple[bytes, int]] = {}
        self.interruptions: defaultdict[str, list[list[int]]] = defaultdict(list)
        for event in record.select_events("pause", "resume", "thread_stall"):
            if event["kind"] == "resume":
                self.interruptions[event["node"]][-1][1] = event["time"]
            else:
                end = event["time"] + int(event.get("duration_s", 1e6) * 1e9) + 2_000_000
                self.interruptions[event["node"]].append([event["time"], end])
        for event, name in itertools.product(record.select_events("restart"), record.names):
            self.interruptions[name].append([event["begin"], event["time"] + 10**9])
        for name, call in read_calls(record, "actuator"):
            if call.kind == "B":
                self.note_blocked_call(name, call)
                continue
            self.calls[name, call.loop].extend(
                self.mutate_call(call) if call.kind == "A" and record.mutation else [call]
            )
        if record.mutation == "omitted_call":
            self.omit_call()

    def note_blocked_call(self, name: str, call: Call) -> None:
        """It stops only its own loop."""
        record, end = self.record, call.time + call.period + self.record.period_ns
        record.counts["blocked device calls"] += 1
        self.interruptions[name].append([call.time, end])
        record.blocked_periods[call.loop].update(range(record.get_period(call.time), record.get_period(end) + 1))

    def list_equipment_calls(self) -> defaultdict[int, list[Call]]:
        """Returns each loop's calls by time. Of two actuator nodes, one's application cancels the other's miss."""
        calls: defaultdict[int, list[Call]] = defaultdict(list)
        for (name, loop), own_calls in self.calls.items():
            partner_calls = self.calls.get((name[:-1] + "10"[int(name[-1])], loop), [])
            applied_periods = {call.period for call in partner_calls if call.kind == "A"}
            calls[loop] += [call for call in own_calls if call.kind == "A" or call.period not in applied_periods]
            calls[loop].sort(key=lambda call: call.time)
        return calls

    def omit_call(self) -> None:
        """Omits an application between two others. Beside a miss, the record would still be correct."""
        for calls in self.calls.values():
            for index in range(1, len(calls) - 1):
                is_applying = all(
                    call.kind == "A" and call.process_id == calls[index].process_id
                    for call in calls[index - 1 : index + 2]
                )
                if is_applying and self.record.should_mutate("omitted_call", calls[index].time):
                    del calls[index]
                    return

    def mutate_call(self, call: Call) -> list[Call]:
        mutation = self.record.mutation
        mutants: dict[str, list[Call]] = {
            "applied_value": [call._replace(values=call.values[:20] + struct.pack("<f", 3) + call.values[24:])],
            "repeat": [call, call],
            "late": [call._replace(time=call.time + self.record.period_ns)],
            "unsafe_hold": [call._replace(kind="M", values=bytes(64))],
        }
        return mutants[mutation] if mutation in mutants and self.record.should_mutate(mutation, call.time) else [call]

    def was_interrupted(self, name: str, begin: int, end: int) -> bool:
        """Returns True if the actuator node `name` was paused between the two times, or the host has stalled."""
        stall_min_ns = min(end - begin, self.record.period_ns) / 3
        if any(first < end and last > begin for first, last in self.interruptions[name]):
            return True
        record = self.record
        bounds = [bisect.bisect(record.stalls, (time_ns,)) for time_ns in (begin - record.stall_max_ns, end)]
        return any(last > begin and last - first > stall_min_ns for first, last in record.stalls[slice(*bounds)])

    def check_calls(self) -> None:
        record = self.record
        for (name, loop), calls in self.calls.items():
            last_period = 0
            if find_site(name) != record.loop_sites[loop]:
                record.report("call for a loop of another site", calls[0].time, f"{name} loop {loop}")
            for previous, call in zip([None, *calls], calls, strict=False):
                text = f"loop {loop} period {call.period}"
                if previous and previous.process_id == call.process_id:
                    if call.time - previous.time > 2.3 * record.period_ns and not self.was_interrupted(
                        name, previous.time, call.time
                    ):
                        record.report("no call for over 2 periods", call.time, text)
                    if call.kind == previous.kind == "A" and call.period > previous.period + 1:
                        record.report("miss not signalled", call.time, text)
                record.counts["misses" if call.kind == "M" else "applications"] += 1
                if call.kind == "M":
                    if call.values != SAFE_BYTES:
                        record.report("held value is not safe", call.time, text)
                    continue
                if call.period <= last_period:
                    record.report("applied period does not increase", call.time, text)
                last_period = call.period
                self.check_application(name, call, text)
            for first, last in zip(calls[::20], calls[20::20], strict=False):
                if first.process_id == last.process_id and last.time - first.time < 16 * record.period_ns:
                    record.report("over one call per period", first.time, f"loop {loop}")

    def check_application(self, name: str, call: Call, text: str) -> None:
        record = self.record
        lateness_ns = call.time + record.wall_offset_ns - (call.period + 1) * record.period_ns
        if lateness_ns > 0:
            # The promise ends at the node's last reading of the clock.
            is_excused = lateness_ns < 200_000 or self.was_interrupted(name, call.time - lateness_ns, call.time)
            record.report("applied late", call.time, f"{text} by {lateness_ns // 1000} us", is_violation=not is_excused)
        if lateness_ns < -record.period_ns - record.delay_bound_ns:
            record.report("applied before its period", call.time, text)
        votes = [
            vote
            for vote in self.traffic.votes[call.loop, call.period]
            if vote.setpoints == call.values and vote.delivery_time <= call.time
        ]
        for vote in votes:
            voters = {other.replica for other in votes if other.epoch == vote.epoch and other.slot in (b"", vote.slot)}
            if len(voters) >= (3 if vote.slot else 2):
                key = (call.loop, vote.epoch, call.period)
                if self.traffic.signed_outputs.get(key, (call.values,))[0] != call.values:
                    record.report("applied value differs from the decided one", call.time, text)
                self.applied_outputs[key] = (call.values, call.time)
                return
        if call.time < record.end:
            record.report("applied without a quorum", call.time, text)

    def check_orderly_stops(self) -> None:
        record = self.record
        for stop in record.select_events("stop"):
            if stop["signal"] != 15 or not stop["node"].startswith("actuator"):
                continue
            exits = (event["time"] for event in record.select_events("stopped") if event["node"] == stop["node"])
            exit_time = next(time_ns for time_ns in exits if time_ns > stop["time"])
            for (_, loop), calls in self.calls.items():
                calls = calls if record.is_running(loop, NEVER, exit_time) else []
                last = next((call for call in reversed(calls) if call.process_id == stop["pid"]), None)
                record.counts["orderly stops of loops"] += bool(last)
                if last and (last.kind != "M" or last.time < stop["time"] or exit_time - last.time < 250 * 10**6):
                    record.report("no safe setpoints for 250 ms after SIGTERM", stop["time"], f"loop {loop}")
