"""Checks that each step gets the row of its time, of the schedule that the clients have loaded."""

import bisect
from typing import NamedTuple

from commands import NEVER_IN_FORCE, Operation
from generations import find_revocation_period
from outputs import NO_COMMAND, TRIPPED, Output
from record import NEVER, Record

# Between a loop's time and the clock of the host.
TOLERANCE_NS = 100_000_000
# A loop that has been stalled for longer than its stored rows last needs some steps to get the next.
RESUMPTION_STEP_COUNT = 8


class Schedule(NamedTuple):
    key: str
    # In nanoseconds since 1970.
    times: tuple[int, ...]
    tags: tuple[int, ...]


# In the order of their loads. Each continues until the first row of a later one.
State = tuple[Schedule, ...]


class Transition(NamedTuple):
    """It cannot have happened before `first_period`, and has happened from `certain_period` on."""

    first_period: int
    certain_period: int
    action: str
    # For a revocation, only the key counts.
    schedule: Schedule


def find_tag(state: State, time_ns: int) -> int:
    schedule = next((schedule for schedule in reversed(state) if schedule.times[0] <= time_ns), None)
    return schedule.tags[bisect.bisect(schedule.times, time_ns) - 1] if schedule else NO_COMMAND


def remove_replaced(state: State, time_ns: int) -> State:
    return state[max((index for index, it in enumerate(state) if it.times[0] <= time_ns), default=0) :]


def apply_transition(state: State, transition: Transition) -> State:
    if transition.action == "load":
        return (*(other for other in state if other.times[0] < transition.schedule.times[0]), transition.schedule)
    return tuple(it for it in state if transition.action == "revocation" and it.key != transition.schedule.key)


def list_transitions(record: Record, operations: list[Operation], outputs: list[Output]) -> list[Transition]:
    transitions = []
    for operation in operations:
        event = operation.event
        if event["action"] in ("load", "clear", "restore") and operation.outcome not in NEVER_IN_FORCE:
            times, tags = (
                tuple(row[0] * 10**9 for row in event.get("rows", [])),
                tuple(row[1] for row in event.get("rows", [])),
            )
            schedule = Schedule(event.get("key", ""), times, tags)
            transitions.append(Transition(operation.first_period, operation.effect or NEVER, event["action"], schedule))
    for event in record.select_events("revocation"):
        periods = record.get_period(event["begin"]), find_revocation_period(record, event, outputs)
        transitions.append(Transition(*periods, "revocation", Schedule(event["key"], (), ())))
    return sorted(transitions)


def check_schedules(record: Record, loop: int, operations: list[Operation], outputs: list[Output]) -> None:
    """One client makes all requests for a loop with schedules."""
    if all(operation.event["action"] != "load" for operation in operations):
        return
    remaining = list_transitions(record, operations, outputs)
    # The transitions that may or may not have happened, and each possible state with those that it still lacks.
    states: set[tuple[State, frozenset[Transition]]] = {((), frozenset())}
    time_settings = [it.effect for it in operations if it.effect and it.event["action"] == "set-time"]
    has_time, step_count, reported_tags = False, 0, set()
    for previous, output in zip([None, *outputs], outputs, strict=False):
        time_ns, tag = output.period * record.period_ns, output.get_tag()
        while remaining and remaining[0].first_period <= output.period:
            transition = remaining.pop(0)
            states = {(state, lacking | {transition}) for state, lacking in states}
        states = advance_states(states, output.period, time_ns)
        is_new_epoch = not previous or previous.epoch != output.epoch
        step_count = 0 if is_new_epoch or (previous and output.period - previous.period > 4) else step_count + 1
        has_time = (has_time and not is_new_epoch) or any(output.epoch < it < output.period for it in time_settings)
        has_time |= record.has_offered_time(output.epoch, output.period)
        times = (time_ns - TOLERANCE_NS, time_ns + TOLERANCE_NS)
        matching = {it for it in states if any(find_tag(it[0], other) == tag for other in times)}
        if matching and tag > 0:
            record.counts["steps with a schedule's row"] += 1
            # Only a loop that knows its time gets a row that has an end.
            has_time |= all(tag != schedule.tags[-1] for state, _ in states for schedule in state)
        is_excused = tag == TRIPPED or (tag == NO_COMMAND and (not has_time or step_count < RESUMPTION_STEP_COUNT))
        if not matching and not is_excused and tag not in reported_tags:
            reported_tags.add(tag)
            expected = {find_tag(state, time_ns) for state, _ in states}
            rule = "row not in force" if tag == NO_COMMAND else "row outside its time"
            record.report(rule, output.time, f"loop {loop} period {output.period} tag {tag}, expected {expected}")


def advance_states(
    states: set[tuple[State, frozenset[Transition]]], period: int, time_ns: int
) -> set[tuple[State, frozenset[Transition]]]:
    """Returns the states that are possible in `period`. A transition rules out the requests before it."""
    result, unvisited = set(), list(states)
    while unvisited:
        state, lacking = item = unvisited.pop()
        if item not in result:
            result.add(item)
            for transition in lacking:
                later = frozenset(
                    it for it in lacking if it > transition or (it.action == "revocation" and it != transition)
                )
                if all(it.certain_period == NEVER for it in lacking - later - {transition}):
                    for other in (time_ns - TOLERANCE_NS, time_ns + TOLERANCE_NS):
                        unvisited.append((apply_transition(remove_replaced(state, other), transition), later))
    return {
        (remove_replaced(state, time_ns - TOLERANCE_NS), lacking)
        for state, lacking in result
        if all(it.certain_period > period for it in lacking)
    }
