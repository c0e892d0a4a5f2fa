"""Checks what the clients were told against the commands that each loop's outputs show in force."""

import bisect
from collections import defaultdict
from dataclasses import dataclass

from outputs import GAP, NO_COMMAND, TRIPPED, Output
from record import NEVER, Event, Record

NEVER_IN_FORCE = ("refused", "unreachable", "cancelled")
# For how long a signed command and a signed trip are valid, and the least periods of that.
VALIDITIES = {False: (2000, 32), True: (10000, 512)}
# By how much `set-time` can move a loop's time after a new epoch.
TIME_TOLERANCE_MS = 1000


@dataclass
class Operation:
    """One request for one loop."""

    event: Event
    outcome: str
    # If it is confirmed, the period of its effect.
    effect: int | None
    # It cannot take effect before or after these periods. A pending command has no last one.
    first_period: int
    last_period: int
    duration: int

    def is_action(self, action: str) -> bool:
        return bool(self.event["action"] == action) and self.outcome not in NEVER_IN_FORCE

    def is_trip(self) -> bool:
        return (
            self.is_action("trip")
            or self.is_action("restore")
            or (self.is_action("dispatch") and self.event["is_latching"])
        )

    def is_timed(self) -> bool:
        is_delayed = self.event.get("delay_ms", 0) > 250 or "activation_period" in self.event
        return (
            self.event["action"] == "dispatch"
            and self.outcome not in ("refused", "unreachable")
            and (is_delayed or self.duration < NEVER)
        )

    def may_outlast(self, other: "Operation") -> bool:
        """A client waits for the start of its command, unless it is killed."""
        is_pending = self.outcome == "killed" and self.first_period > other.last_period
        return is_pending or bool(self.event["time"] >= other.event["started_at"])

    def may_take_effect(self, after: int, until: int) -> bool:
        return self.first_period <= until and self.last_period > after


def create_operation(record: Record, event: Event, result: Event) -> Operation:
    outcome, effect = result["outcome"], result["period"] if result["outcome"] == "in_effect" else None
    if effect and event["action"] == "dispatch" and not event["is_latching"]:
        outcome, effect = ("refused", None) if record.should_mutate("refusal", event["time"]) else (outcome, effect)
        effect = effect and effect - record.should_mutate("effect_period", event["time"])
    # A switch that changes nothing sends no command, and reports the period of an earlier one.
    if effect and "label" in event and effect < record.get_period(event["started_at"]):
        effect = record.get_period(event["time"])
    is_delayed = event.get("delay_ms", 0) > 250 or "activation_period" in event
    start_period = record.get_period(event["started_at"]) + record.count_periods(event.get("delay_ms", 0))
    validity_ms, period_count = VALIDITIES[event["action"] == "trip" or event.get("is_latching", False)]
    last_period = record.get_period(event["time"]) + max(record.count_periods(validity_ms + 250), period_count + 4)
    duration = record.count_periods(event["duration_ms"]) if "duration_ms" in event else NEVER
    first_period = event.get("activation_period", start_period)
    return Operation(event, outcome, effect, first_period, effect or (NEVER if is_delayed else last_period), duration)


def read_operations(record: Record) -> defaultdict[int, list[Operation]]:
    """Returns each loop's operations, and checks the exit statuses, the sequence numbers and the disks."""
    operations: defaultdict[int, list[Operation]] = defaultdict(list)
    last_sequence, last_sequence_time, revocations = 0, 0, record.select_events("revocation")
    for event in record.select_events("request"):
        results = (event["output"] or {}).get("loops", [])
        is_confirmed = all(result["outcome"] == "in_effect" for result in results)
        has_removed_loop = not all(record.is_running(loop, NEVER, event["time"]) for loop in event["loops"])
        has_revoked_key = any(it["key"] == event["key"] and it["begin"] < event["time"] for it in revocations)
        if event["status"] < 0 or (event["status"] == 2 and (has_removed_loop or has_revoked_key)):
            outcome = "killed" if event["status"] < 0 else "refused"
            results = [{"loop": loop, "outcome": outcome} for loop in event["loops"]]
        elif [result["loop"] for result in results] != event["loops"] or event["status"] != (not is_confirmed):
            record.report("wrong exit status", event["time"], str(event)[:400])
        for result in results:
            operation = create_operation(record, event, result)
            operations[result["loop"]].append(operation)
            record.counts[f"{event['action']} {operation.outcome}"] += 1
            if operation.effect and "sequence" in event:
                # A restore returns to the backup's number.
                last_sequence *= not record.has_restore(last_sequence_time, event["time"])
                if event["sequence"] <= last_sequence or record.should_mutate("sequence", event["time"]):
                    record.report("outdated sequence accepted", event["time"], f"sequence {event['sequence']}")
                last_sequence, last_sequence_time = event["sequence"], event["started_at"]
            # The disks are read once the client has ended, and a removal or a restore replaces their states.
            is_kept = not has_removed_loop and not record.has_restore(event["started_at"], event["time"])
            if operation.effect and is_kept and str(result["loop"]) in event["disks"]:
                check_disks(record, event, result["loop"], result["period"])
    return operations


def check_disks(record: Record, event: Event, loop: int, effect: int) -> None:
    """A state that lacks the receipt must have 8 later ones."""
    disks = [] if record.should_mutate("disk", event["time"]) else event["disks"][str(loop)]
    saved_count = sum(effect in effects or (all(effects) and period >= effect) for period, effects, _ in disks)
    losses = record.select_events("disk")
    lost_count = len({loss["node"] for loss in losses if event["started_at"] - 10**8 < loss["time"] < event["time"]})
    record.counts["confirmations compared with the disks"] += 1
    if saved_count + lost_count < 3:
        record.report("confirmed on fewer than 3 disks", event["time"], f"loop {loop} period {effect} {disks}")


class LoopCommands:
    """`outputs` are in the order of their periods."""

    def __init__(self, record: Record, loop: int, operations: list[Operation], outputs: list[Output]) -> None:
        self.record, self.loop, self.operations, self.outputs = record, loop, operations, outputs
        self.commands = {operation.event["tag"]: operation for operation in operations if "tag" in operation.event}
        self.confirmed = sorted(
            (operation for operation in operations if operation.effect), key=lambda operation: operation.last_period
        )
        self.periods = [output.period for output in outputs]
        self.tolerance = record.count_periods(TIME_TOLERANCE_MS)

    def find_command(self, tag: int) -> Operation | None:
        return self.commands.get(tag - (tag % 2 == 0))

    def shows_trip(self, tag: int) -> bool:
        command = self.find_command(tag)
        return tag == TRIPPED or bool(command and command.event["is_latching"])

    def is_same_epoch(self, period: int, output: Output) -> bool:
        return self.outputs[max(0, bisect.bisect(self.periods, period) - 1)].epoch == output.epoch

    def is_lost(self, output: Output) -> bool:
        """Returns True if a later epoch starts from a state before `output`."""
        later = next(
            (other for other in self.outputs if other.epoch > output.epoch and other.get_tag() != TRIPPED), None
        )
        return later is not None and later.period - later.values[GAP] < output.period

    def check_outputs(self) -> None:
        record, reported, previous = self.record, set(), None
        # The newest confirmed command with values, trip, and `set-time`.
        newest: dict[str, Operation] = {}
        remaining = self.confirmed[::-1]
        for output in self.outputs:
            tag, rules = output.get_tag(), []
            while remaining and remaining[-1].last_period <= output.period:
                operation = remaining.pop()
                newest["trip" if operation.is_trip() else operation.event["action"]] = operation
                if operation.effect == output.period and not self.shows_effect(operation, tag):
                    rules.append("not in force in the reported period")
            tag = self.mutate_tag(tag, output, newest)
            rules.append(self.check_trip(tag, output, previous, newest.get("trip")))
            if not self.shows_trip(tag):
                rules.append(self.check_newest_command(tag, output, newest))
            if tag not in (NO_COMMAND, TRIPPED):
                rules.append(self.check_sequence(tag, output, previous))
                rules.append(self.check_command(tag, output))
            for rule in rules:
                if rule and (rule, tag) not in reported:
                    reported.add((rule, tag))
                    record.report(rule, output.time, f"loop {self.loop} period {output.period} tag {tag}")
            previous = output

    def mutate_tag(self, tag: int, output: Output, newest: dict[str, Operation]) -> int:
        record, command = self.record, newest.get("dispatch")
        if command and tag == command.event["tag"] and command.effect == output.period - 1:
            if command.duration == NEVER and record.should_mutate("lost_command", output.time):
                return NO_COMMAND
            expired = [
                other
                for other, old in self.commands.items()
                if old.last_period + old.duration + self.tolerance < output.period
            ]
            if expired and record.should_mutate("expiry", output.time):
                return int(expired[0])
        trip = newest.get("trip")
        return (
            NO_COMMAND
            if trip and trip.effect == output.period - 1 and record.should_mutate("ended_trip", output.time)
            else tag
        )

    def shows_effect(self, operation: Operation, tag: int) -> bool:
        if operation.is_trip():
            return tag in (TRIPPED, operation.event.get("tag"))
        if operation.is_action("reset"):
            return not self.shows_trip(tag)
        return not operation.is_action("dispatch") or bool(tag == operation.event["tag"])

    def may_have_effect(self, action: str, after: int, output: Output) -> bool:
        """Returns True if such a request can have taken effect after the period `after`, in the history of `output`."""

        def is_possible(other: Operation) -> bool:
            # An earlier attempt can have taken effect in steps that were lost.
            if other.effect and (other.effect <= output.period or self.is_same_epoch(other.effect, output)):
                return after < other.effect <= output.period
            return other.may_take_effect(after, output.period)

        return any(
            is_possible(other)
            for other in self.operations
            if (other.is_trip() if action == "trip" else other.is_action(action))
        )

    def check_trip(self, tag: int, output: Output, previous: Output | None, trip: Operation | None) -> str:
        was_tripped = previous is not None and self.shows_trip(previous.get_tag())
        if self.shows_trip(tag):
            after = previous.period if previous and previous.epoch == output.epoch else 0
            return "" if was_tripped or self.may_have_effect("trip", after, output) else "trip without a request"
        if (
            previous
            and was_tripped
            and previous.epoch == output.epoch
            and not self.may_have_effect("reset", previous.period, output)
        ):
            return "trip ended without a reset"
        is_new = (
            previous is None
            or was_tripped
            or previous.epoch != output.epoch
            or (trip is not None and trip.last_period >= previous.period)
        )
        if trip and is_new and not self.may_have_effect("reset", trip.last_period, output):
            return "trip ended without a reset"
        command = self.find_command(tag)
        return "command from before a trip" if trip and command and command.last_period < trip.last_period else ""

    def check_sequence(self, tag: int, output: Output, previous: Output | None) -> str:
        """Also finds a killed client's command that takes effect beside its repetition."""
        command, former = self.find_command(tag), self.find_command(previous.get_tag()) if previous else None
        if not (previous and command and former and command is not former and "sequence" in command.event):
            return ""
        is_outdated = previous.epoch == output.epoch and command.event["sequence"] <= former.event["sequence"]
        return "outdated sequence accepted" if is_outdated else ""

    def check_command(self, tag: int, output: Output) -> str:
        command = self.find_command(tag)
        if not command or (tag % 2 == 0 and not command.event["has_fallback"]):
            return "command of another loop in force"
        if command.outcome in NEVER_IN_FORCE or (command.outcome == "expired" and tag % 2):
            # These two outcomes describe the steps that the loop has kept.
            is_lost = command.outcome in ("cancelled", "expired") and self.is_lost(output)
            return "" if is_lost else "refused command in force"
        tolerance = (
            0 if self.is_same_epoch(self.record.get_period(command.event["started_at"]), output) else self.tolerance
        )
        if output.period < command.first_period - tolerance + (command.duration if tag % 2 == 0 else 0):
            return "command or fallback in force too early"
        # An earlier attempt can have been in force in steps that were lost.
        if command.effect and output.period < command.effect and self.is_same_epoch(command.effect, output):
            return "command in force before the reported period"
        return (
            "expired command in force"
            if tag % 2 and output.period >= command.last_period + command.duration + tolerance
            else ""
        )

    def check_newest_command(self, tag: int, output: Output, newest: dict[str, Operation]) -> str:
        """The newest confirmed command gives way only to a later one, its expiry, a trip or an unknown time."""
        expected, command = newest.get("dispatch"), self.find_command(tag)
        if not expected or command is expected or (command and command.last_period > expected.last_period):
            return ""
        is_same_epoch = self.is_same_epoch(expected.last_period, output)
        expiry = expected.first_period + expected.duration - (0 if is_same_epoch else self.tolerance)
        if output.period >= expiry and not expected.event["has_fallback"]:
            return ""
        if not command:
            time_setting = newest.get("set-time")
            has_time = is_same_epoch or (time_setting and self.is_same_epoch(time_setting.last_period, output))
            has_time = has_time or self.record.has_offered_time(output.epoch, output.period)
            has_timed_command = any(other.is_timed() and other.may_outlast(expected) for other in self.operations)
            if (has_timed_command and not has_time) or self.may_have_effect("trip", expected.last_period, output):
                return ""
        return "confirmed command not in force"

    def check_status(self, event: Event, group: Event) -> None:
        """`status` shows a certified state, which is up to 20 periods old."""
        record = self.record
        first_period, last_period = record.get_period(event["started_at"]) - 20, record.get_period(event["time"]) + 1
        outputs = self.outputs[
            bisect.bisect_left(self.periods, first_period) : bisect.bisect(self.periods, last_period)
        ]
        tag = (
            int(group["values"][0][1])
            if group["state"] == "in_force"
            else TRIPPED
            if group["is_tripped"]
            else NO_COMMAND
        )
        if len(outputs) > last_period - first_period:
            tags = {output.get_tag() for output in outputs}
            record.counts["status entries compared"] += 1
            is_shown = tag in tags or (group["is_tripped"] and TRIPPED in tags)
            if (
                not is_shown
                or group["is_tripped"] != self.shows_trip(tag)
                or record.should_mutate("status", event["time"])
            ):
                record.report(
                    "status differs from the outputs", event["time"], f"loop {self.loop} tag {tag}, expected {tags}"
                )
        trips = [other.last_period for other in self.confirmed if other.is_trip() and other.last_period > last_period]
        for entry in group["pending"] if trips and group["is_saved"] else []:
            command = self.find_command(int(entry["values"][0][1]))
            record.counts["pending commands compared with trips"] += 1
            if command and command.effect and command.effect > trips[0]:
                record.report(
                    "pending command outlasts a trip", event["time"], f"loop {self.loop} tag {command.event['tag']}"
                )


def check_commands(record: Record, operations: defaultdict[int, list[Operation]], outputs: list[list[Output]]) -> None:
    """Leaves out the loops that have schedules."""
    loops = {
        loop: LoopCommands(record, loop, operations[loop], outputs[loop])
        for loop in record.loops
        if all(operation.event["action"] != "load" for operation in operations[loop])
    }
    for loop_commands in loops.values():
        loop_commands.check_outputs()
    for event in record.select_events("status"):
        if not event["output"]:
            record.report("status without output", event["time"], event["stderr"][:200])
            continue
        for group in event["output"]["commands"]:
            for loop in loops.keys() & group["loops"] if group["state"] != "unknown" else []:
                loops[loop].check_status(event, group)
