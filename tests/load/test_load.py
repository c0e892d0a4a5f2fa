"""A short run must keep the safety rules, and the checker must notice each falsification of its record."""

import os
import platform
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from pathlib import Path

import pytest

from check import check_run

# These depend on the host's speed, which a test on real processes does not assert.
TIMING_RULES = {"miss within the fault limit", "timely frame not used", "rejoin too long", "no call for over 2 periods"}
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


def run_load(directory: Path, *arguments: str) -> Path:
    first_port = os.environ.get("QUORUMLOOP_FIRST_PORT", "18000")
    command = [sys.executable, str(Path(__file__).with_name("load.py")), str(directory), "--first-port", first_port]
    subprocess.run([*command, "--duration-s", "30", *arguments], check=True, timeout=300)
    return directory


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


def check_falsified_run(directory: Path, mutation: str) -> tuple[set[str], str]:
    """Returns the reported rules, and `mutation` if it was never applied."""
    record = check_run(directory, mutation)
    # A stall of the host at that moment excuses a late application, which is then a note.
    return set(record.violations | record.notes), record.mutation


@pytest.fixture(scope="module")
def falsified_runs(run_directory: Path) -> Iterator[dict[str, Future[tuple[set[str], str]]]]:
    """Each check takes seconds, so they run side by side, once no deployment runs any more."""
    with ProcessPoolExecutor(min(8, len(os.sched_getaffinity(0)))) as executor:
        yield {name: executor.submit(check_falsified_run, run_directory, name) for name in EXPECTED_RULES}


@pytest.mark.parametrize("mutation", EXPECTED_RULES)
def test_a_falsified_record_is_reported(falsified_runs: dict[str, Future[tuple[set[str], str]]], mutation: str) -> None:
    rules, unapplied_mutation = falsified_runs[mutation].result()
    assert EXPECTED_RULES[mutation] in rules
    assert unapplied_mutation == ""
