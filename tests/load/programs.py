"""Checks what `set`, `deploy` and `rollback` were told against the version and the parameter that the outputs show."""

from commands import NEVER_IN_FORCE, Operation
from outputs import TRIPPED, Output, Program
from record import Record

# A loop's program, and the one to which a rollback returns.
History = tuple[Program, Program | None]


def apply_switch(history: History, operation: Operation) -> History:
    (current, previous), event = history, operation.event
    if event["action"] == "rollback":
        return (previous, current) if previous else history
    return Program(event.get("version", current.version), event["label"]), current


def check_programs(record: Record, loop: int, operations: list[Operation], outputs: list[Output]) -> None:
    """One client makes all switches, so `operations` are in the order of their effects."""
    switches = [
        operation
        for operation in operations
        if operation.event["action"] in ("set", "deploy", "rollback") and operation.outcome not in NEVER_IN_FORCE
    ]
    histories: set[History] = {(Program(1, 0), None)}
    for output in (output for output in outputs if output.get_tag() != TRIPPED):
        while switches and (switches[0].effect or switches[0].first_period) <= output.period:
            switch = switches.pop(0)
            switched = {apply_switch(history, switch) for history in histories}
            histories = switched if switch.effect else histories | switched
        expected, program = {current for current, _ in histories}, output.get_program()
        # An earlier attempt can have taken effect in steps that were lost.
        is_lost = any(later.epoch > output.epoch for later in outputs[-1:])
        if switches and switches[0].first_period <= output.period and is_lost:
            expected |= {apply_switch(history, switches[0])[0] for history in histories}
        if program.label and record.should_mutate("program", output.time):
            program = program._replace(label=program.label + 1000)
        record.counts["outputs of a switched program"] += program != Program(1, 0)
        if program not in expected:
            record.report(
                "wrong program", output.time, f"loop {loop} period {output.period} {program}, expected {expected}"
            )
            return
