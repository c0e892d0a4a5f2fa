"""A short run must keep the safety rules, and the checker must notice each falsification of its record."""

import os
import platform
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import pytest

from audit import check_entries
from check import TIMING_RULES, check_run
from commands import Operation
from falsifications import FALSIFICATIONS, write_falsified_record
from outputs import GAP, Output, check_restored_state
from record import NEVER, Event, Record

EXPECTED_RULES = {
    "second_frame": "two frames for one period",
    "signature": "invalid signature",
    "vote": "outputs differ",
    "checkpoint": "checkpoints differ",
    "fence": "vote in a fenced slot",
    "equivocation": "equivocation",
    "applied_value": "applied without a quorum",
    "repeat": "applied period does not increase",
    "late": "applied late",
    "unsafe_hold": "held value is not safe",
    "omitted_call": "miss not signalled",
    "reading": "reading not from the sensor",
    "chain": "state chain broken",
    "rollback": "rollback within an epoch",
    "refusal": "refused command in force",
    "effect_period": "not in force in the reported period",
    "sequence": "outdated sequence accepted",
    "disk": "confirmed on fewer than 3 disks",
    "lost_command": "confirmed command not in force",
    "expiry": "expired command in force",
    "ended_trip": "trip ended without a reset",
    "status": "status differs from the outputs",
    "program": "wrong program",
    "miss": "miss within the fault limit",
    "recovery": "recovery over 250 periods",
    "rejoin": "rejoin too long",
}
CHANGE_ARGUMENTS = (
    "--layout pairs --switches --schedules --kill-probability 0.05 --synchronized-clocks --spare-host-count 3 --phases "
    "loops:remove loops:return members:lost sites:add keys:running restore:lost "
    "sites:remove network device liar:false_output"
)


def run_load(directory: Path, *arguments: str, port_offset: int = 0) -> Path:
    first_port = str(int(os.environ.get("QUORUMLOOP_FIRST_PORT", "18000")) + port_offset)
    command = [sys.executable, str(Path(__file__).with_name("load.py")), str(directory), "--first-port", first_port]
    subprocess.run([*command, "--duration-s", "30", *arguments], check=True, timeout=600)
    return directory


@pytest.fixture(scope="module", autouse=True)
def changed_run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Future[Path]]:
    """It takes as long as the other runs together, and mostly waits, so it runs beside them."""
    with ThreadPoolExecutor(1) as executor:
        yield executor.submit(
            run_load, tmp_path_factory.mktemp("changes") / "run", *CHANGE_ARGUMENTS.split(), port_offset=256
        )


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return run_load(tmp_path_factory.mktemp("load") / "run", "--modes", "single", "--switches")


def test_single_faults_break_no_safety_rule(run_directory: Path) -> None:
    record = check_run(run_directory)
    assert set(record.violations) <= TIMING_RULES, dict(record.violations)
    assert record.counts["dispatch in_effect"] >= 30
    assert record.counts["set in_effect"] + record.counts["deploy in_effect"] >= 5


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the library that shifts a clock has x86-64 code")
def test_clock_steps_break_no_safety_rule(tmp_path: Path) -> None:
    record = check_run(run_load(tmp_path / "run", "--modes", "clock", "--duration-s", "10"))
    assert set(record.violations) <= TIMING_RULES, dict(record.violations)
    assert record.counts["dispatch in_effect"] >= 5 and record.counts["phases clock"] > 0


def test_power_losses_break_no_safety_rule(tmp_path: Path) -> None:
    record = check_run(run_load(tmp_path / "run", "--modes", "power"))
    assert set(record.violations) <= TIMING_RULES, dict(record.violations)
    assert record.counts["dispatch in_effect"] >= 5 and record.counts["new epochs of loops"] > 0


def test_changes_break_no_safety_rule(changed_run: Future[Path]) -> None:
    record = check_run(changed_run.result())
    # A restore starts all nodes at once, for which a loaded host needs longer. The run ends if they do not recover.
    assert all("'restart'" in text for text in record.violations.pop("recovery over 250 periods", []))
    assert set(record.violations) <= TIMING_RULES, dict(record.violations)
    assert record.counts["phases liar"] == 1 and record.counts["longest recovery in periods"] < NEVER
    for name in ("trips by a change", "trips by a restore", "requests of revoked keys", "steps with a schedule's row"):
        assert record.counts[name] > 0, name
    assert record.counts["removed nodes"] == 2 and record.counts["dispatch in_effect"] >= 30


def test_a_state_from_after_the_backup_is_reported(changed_run: Future[Path]) -> None:
    """A run shows the restored state only if the reset comes within 32 periods, so this test makes up the output."""
    record = Record(changed_run.result(), "")
    [backup], [restore] = record.select_events("backup"), record.restores
    period = record.get_period(restore["time"]) + 100
    for offset, expected_count in ((0, 0), (1, 1), (-1, 2)):
        values = [float(period - backup["states"]["0"][0] - offset) * (index == GAP) for index in range(16)]
        check_restored_state(record, 0, Output(period, period, restore["time"], values), restore, set())
        assert len(record.violations["restored state is not the backup's"]) == expected_count


def test_only_a_repeated_switch_may_keep_the_program(changed_run: Future[Path]) -> None:
    def create_switch(label: int, started_at: int, key: str = "operator") -> Operation:
        event = {"action": "set", "key": key, "label": label, "started_at": started_at, "time": started_at + 1}
        return Operation(event, "unconfirmed", None, started_at, NEVER, NEVER)

    record, first = Record(changed_run.result(), ""), create_switch(1, 0)
    entry = {"action": "keep the program", "key": "operator", "result": "in_effect", "period": 100}
    cases = [(create_switch(1, 10), 0), (create_switch(2, 10), 1), (create_switch(1, 10, "other"), 2)]
    for second, expected_count in [*cases, (create_switch(1, 200), 3)]:
        check_entries(record, {"time": record.origin}, [entry], [first, second])
        assert len(record.violations["audit entry without a request"]) == expected_count


def test_an_unrecorded_command_needs_a_request_of_its_own_and_two_lost_records(changed_run: Future[Path]) -> None:
    record = Record(changed_run.result(), "")
    trip = Operation({"action": "trip", "key": "operator", "started_at": 10}, "in_effect", 100, 90, 100, NEVER)
    entry = {"action": "unrecorded command", "key": "(unknown)", "result": "in_effect", "period": 100}
    kills = [{"kind": "stop", "node": f"replica{index}", "signal": 9, "time": 20} for index in range(2)]

    def count_violations(entries: list[Event], faults: list[Event], is_within_limit: bool = False) -> int:
        record.phases = [{"begin": 0, "time": 30, "faults": [], "is_within_limit": is_within_limit}]
        record.events, record.phase_begins = faults, [0]
        check_entries(record, {"time": 40}, entries, [trip])
        return len(record.violations.pop("audit entry without a request", []))

    assert count_violations([entry], kills) == 0
    assert count_violations([entry], [kill | {"kind": "disk"} for kill in kills], is_within_limit=True) == 0
    assert count_violations([entry], kills, is_within_limit=True) == 1
    for faults in ([], kills[:1], [it | {"signal": 15} for it in kills], [it | {"time": 5} for it in kills]):
        assert count_violations([entry], faults) == 1, faults
    for second_entry in (entry, entry | {"action": "trip", "key": "operator"}):
        assert count_violations([entry, second_entry], kills) == 1, second_entry
    for edit in ({"period": 101}, {"key": "other"}, {"action": "unrecorded command: dispatch tag=1 latch=0"}):
        assert count_violations([entry | edit], kills) == 1, edit


def check_falsified_run(directory: Path, mutation: str) -> tuple[set[str], str]:
    """Returns the reported rules, and `mutation` if it was never applied."""
    record = check_run(directory, mutation)
    # A stall of the host at that moment excuses a late application, which is then a note.
    return set(record.violations | record.notes), record.mutation


@pytest.fixture(scope="module")
def falsified_runs(run_directory: Path, changed_run: Future[Path]) -> Iterator[dict[str, Future[tuple[set[str], str]]]]:
    """Each check takes seconds, so they run side by side, once no deployment runs any more."""
    directories = {rule: write_falsified_record(changed_run.result(), rule) for rule in FALSIFICATIONS}
    with ProcessPoolExecutor(min(8, len(os.sched_getaffinity(0)))) as executor:
        futures = {name: executor.submit(check_falsified_run, run_directory, name) for name in EXPECTED_RULES}
        yield futures | {rule: executor.submit(check_falsified_run, path, "") for rule, path in directories.items()}


@pytest.mark.parametrize("mutation", EXPECTED_RULES)
def test_a_falsified_record_is_reported(falsified_runs: dict[str, Future[tuple[set[str], str]]], mutation: str) -> None:
    rules, unapplied_mutation = falsified_runs[mutation].result()
    assert EXPECTED_RULES[mutation] in rules
    assert unapplied_mutation == ""


@pytest.mark.parametrize("name", FALSIFICATIONS)
def test_an_edited_record_of_changes_is_reported(
    falsified_runs: dict[str, Future[tuple[set[str], str]]], name: str
) -> None:
    assert set(FALSIFICATIONS[name].rules) <= falsified_runs[name].result()[0]
