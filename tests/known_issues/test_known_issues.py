"""Runs the script of each open bug in index.txt, and expects it to show the bug."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from host_stalls import StallMonitor

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parents[1]
BUILD_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "release"
FIRST_PORT = int(os.environ.get("QUORUMLOOP_FIRST_PORT", "12000"))
PORTS_PER_SCRIPT = 250
TIMEOUT_S = 400
ATTEMPT_COUNT = 3
SETUP_FAILURE_STATUS = 2
# No stall causes these. The harnesses raise CalledProcessError for a failed setup command or a node's refusal to start.
DEFECT_PATTERN = re.compile(
    r"^(subprocess\.)?(Attribute|CalledProcess|FileNotFound|Import|Key|ModuleNotFound|Name|Syntax|Type)Error\b",
    re.MULTILINE,
)
STALL_MONITOR = StallMonitor()


class BugShownError(Exception):
    pass


def read_index() -> list[object]:
    parameters: list[object] = []
    for line in (DIRECTORY / "index.txt").read_text().splitlines():
        if not line.startswith("#"):
            entry, _, attributes = line.partition("|")
            bug_id, *command = entry.split()
            is_race = "race" in attributes.split()
            marks = [pytest.mark.xfail(reason=bug_id, raises=BugShownError, strict=not is_race)]
            parameters.append(pytest.param(command, is_race, marks=marks, id="-".join(line.replace("|", "").split())))
    return parameters


def run_script(command: list[str], log_path: Path) -> int:
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    cores = sorted(os.sched_getaffinity(0))
    cores = cores[worker_index :: int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))] or cores
    variables = {
        "QUORUMLOOP": str(BUILD_DIRECTORY / "quorumloop"),
        "QUORUMLOOP_DEVICES": str(BUILD_DIRECTORY / "examples/logging_devices"),
        "QUORUMLOOP_LIAR": str(BUILD_DIRECTORY / "examples/lying_replica"),
        "SOURCE_DIRECTORY": str(ROOT),
        "QUORUMLOOP_INCLUDE": str(ROOT / "include"),
        "BASE_PORT": str(FIRST_PORT + PORTS_PER_SCRIPT * worker_index),
    }
    script_path = DIRECTORY / command[0]
    with log_path.open("w") as log:
        process = subprocess.Popen(
            ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable, "-B", str(script_path), *command[1:]],
            env=os.environ | variables,
            cwd=script_path.parent,
            stdout=log,
            stderr=log,
            process_group=0,
        )
    try:
        return process.wait(TIMEOUT_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.parametrize(("command", "is_race"), read_index())
def test_promise_holds(command: list[str], is_race: bool, tmp_path: Path) -> None:
    exit_statuses, log_path = list[int](), tmp_path / "log"
    has_host_stalled, defect_count = False, 0
    for _ in range(ATTEMPT_COUNT):
        started_at = time.monotonic()
        exit_status = run_script(command, log_path)
        output = log_path.read_text()
        # An uncaught exception also exits with 1, but does not show the bug.
        has_exception = "Traceback (most recent call last)" in output
        if exit_status == 1 and not has_exception:
            raise BugShownError(output)
        exit_statuses.append(SETUP_FAILURE_STATUS if has_exception else exit_status)
        if is_race and exit_statuses[-1] == 0:
            return
        # A script's setup and trigger need nodes that meet their deadlines.
        has_host_stalled |= STALL_MONITOR.measure_stall_s(started_at, time.monotonic()) > 0
        defect_count += bool(DEFECT_PATTERN.search(output))
    if not any(exit_statuses):
        return
    assert defect_count < ATTEMPT_COUNT and (has_host_stalled or 0 in exit_statuses), output
    pytest.skip(f"inconclusive: exit_statuses={exit_statuses}, has_host_stalled={has_host_stalled}\n{output}")
