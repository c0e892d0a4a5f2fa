"""Checks what `set`, `deploy` and `rollback` were told against the version and the parameter that the outputs show."""

from commands import NEVER_IN_FORCE, Operation
from outputs import TRIPPED, Output, Program
from record import Record

SWITCHES = ("set", "deploy", "rollback")
ACTIONS = (*SWITCHES, "backup", "restore")

# A loop's program, and the one to which a rollback returns.
History = tuple[Program, Program | None]


def apply_switch(history: History, operation: Operation) -> History:
    (current, previous), event = history, operation.event
    if event["action"] == "rollback":
        return (previous, current) if previous else history
    program = Program(event.get("version", current.version), event["label"])
    return history if program == current else (program, current)


def check_programs(record: Record, loop: int, operations: list[Operation], outputs: list[Output]) -> None:
    """One client makes all switches, so `operations` are in the order of their effects."""
    switches = [
        operation
        for operation in operations
        if operation.event["action"] in ACTIONS and operation.outcome not in NEVER_IN_FORCE
    ]
    switches.sort(key=lambda operation: operation.event["started_at"])
    histories: set[History] = {(Program(1, 0), None)}
    saved_histories = histories
    for output in (output for output in outputs if output.get_tag() != TRIPPED):
        while switches and (switches[0].effect or switches[0].first_period) <= output.period:
            switch = switches.pop(0)
            if switch.event["action"] == "backup":
                saved_histories = histories
                continue
            if switch.event["action"] == "restore":
                histories = saved_histories
                continue
            switched = {apply_switch(history, switch) for history in histories}
            histories = switched if switch.effect else histories | switched
        expected, program = {current for current, _ in histories}, output.get_program()
        # An earlier attempt can have taken effect in steps that were lost.
        is_lost = any(later.epoch > output.epoch for later in outputs[-1:])
        if (
            switches
            and switches[0].event["action"] in SWITCHES
            and switches[0].first_period <= output.period
            and is_lost
        ):
            expected |= {apply_switch(history, switches[0])[0] for history in histories}
        if program.label and record.should_mutate("program", output.time):
            program = program._replace(label=program.label + 1000)
        record.counts["outputs of a switched program"] += program != Program(1, 0)
        if program not in expected:
            record.report(
                "wrong program", output.time, f"loop {loop} period {output.period} {program}, expected {expected}"
            )
            return
