"""Runs the nodes and the equipment's event loop for the tests. Build the nodes first: cargo build"""

import asyncio
import json
import os
import re
import subprocess
import threading
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from host_stalls import StallMonitor

EXAMPLE_DIRECTORY = Path(__file__).resolve().parent
ROOT_DIRECTORY = EXAMPLE_DIRECTORY.parents[1]
QUORUMLOOP = Path(os.environ.get("CARGO_TARGET_DIR", ROOT_DIRECTORY / "target")).resolve() / "debug/quorumloop"
# A loopback address of its own keeps the default ports free of other tests.
HOST = "127.{}.{}.{}".format(*(os.getpid() | 64 << 16).to_bytes(3, "big"))
FIRST_PORT = 5020
NODE_NAMES = ["replica0", "replica1", "replica2", "replica3", "sensor0", "actuator0"]
TIMEOUT_S = 60

STALL_MONITOR = StallMonitor()
EVENT_LOOP = asyncio.new_event_loop()
threading.Thread(target=EVENT_LOOP.run_forever, daemon=True).start()


def run_coroutine(coroutine: Coroutine[Any, Any, Any]) -> Any:
    return asyncio.run_coroutine_threadsafe(coroutine, EVENT_LOOP).result(TIMEOUT_S)


def call_between_requests(function: Callable[..., Any], *arguments: Any) -> Any:
    async def call_function() -> Any:
        return function(*arguments)

    return run_coroutine(call_function())


def wait_until(is_met: Callable[[], object], describe_state: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not is_met():
        assert time.monotonic() < deadline, describe_state()
        time.sleep(0.05)


class Deployment:
    """Follows docs/sunspec.md."""

    def __init__(
        self,
        directory: Path,
        period_ms: int,
        loop_count: int,
        settings: str = "",
        controller: str = "inverter",
        has_parameters: bool = True,
    ) -> None:
        self.directory, self.processes = directory, dict[str, subprocess.Popen[bytes]]()
        self.path = directory / "quorumloop.toml"
        # The monotonic time at which the last `status` started, and its result.
        self.status_lock, self.last_status = threading.Lock(), (0.0, None)
        self.environment = {**os.environ, "QUORUMLOOP_CONFIG": str(self.path)}
        hosts = ["--replicas", ",".join([HOST] * 4), "--site", f"{HOST},{HOST}"]
        ages = [f"--parameter=reading_age_max_ms={max(100, 2 * period_ms)}"] if has_parameters else []
        self.run_command(
            "init",
            *ages,
            f"--period-us={period_ms}000",
            f"--loop-count={loop_count}",
            f"--controller={controller}",
            *hosts,
        )
        addresses = json.dumps([f"{HOST}:{FIRST_PORT + index}" for index in range(loop_count)])
        mapping = (EXAMPLE_DIRECTORY / "inverter.toml").read_text()
        text = self.path.read_text() + mapping.replace('["127.0.0.1:5020"]', f"{addresses}\n{settings}")
        self.path.write_text(re.sub(r"(?m)^(address = .*)$", r'\1\npolling = "sleep"', text))

    def replace_text(self, original: str, replacement: str) -> None:
        assert original in self.path.read_text()
        self.path.write_text(self.path.read_text().replace(original, replacement))

    def run_command(self, *arguments: str, expected_status: int | None = 0, answer: str = "") -> str:
        command: list[str | Path] = [QUORUMLOOP, *arguments]
        result = subprocess.run(
            command,
            cwd=self.directory,
            env=self.environment,
            input=answer,
            capture_output=True,
            text=True,
            timeout=2 * TIMEOUT_S,
        )
        assert expected_status in [None, result.returncode], result
        return result.stdout + result.stderr

    def commission_equipment(self, *arguments: str, expected_status: int = 0) -> str:
        return self.run_command("check-sunspec", "--commission", "--yes", *arguments, expected_status=expected_status)

    def start_node(self, name: str) -> None:
        self.processes[name] = subprocess.Popen([QUORUMLOOP, name[:-1], name], env=self.environment)

    @contextmanager
    def run_nodes(self) -> Iterator[None]:
        if not (self.directory / "equipment.toml").exists():
            self.commission_equipment()
        try:
            for name in NODE_NAMES:
                self.start_node(name)
            self.run_command("arm", "--all", f"--wait-s={TIMEOUT_S}")
            self.wait_for_health()
            yield
        finally:
            for process in self.processes.values():
                process.kill()
                process.wait()

    def wait_for_health(self) -> None:
        """Unlike `status --wait-s`, this accepts recurring misses, which a stalling host causes."""

        def is_healthy() -> bool:
            status = self.fetch_status()
            are_ready = all(node["state"] in ["running", "voting"] and not node["warnings"] for node in status["nodes"])
            (site,) = status["sites"]
            return are_ready and site["controlled_loop_count"] == site["loop_count"] and not site["alarms"]

        wait_until(is_healthy, self.fetch_status)

    def fetch_status(self) -> Any:
        """Concurrent cases share each result that was requested after their call, instead of one process each."""
        called_at = time.monotonic()
        with self.status_lock:
            if self.last_status[0] < called_at:
                started_at = time.monotonic()
                self.last_status = started_at, json.loads(self.run_command("status", "--json", expected_status=None))
            return self.last_status[1]

    def list_alarms(self, loop_id: int) -> list[str]:
        alarms = self.fetch_status()["sites"][0]["alarms"]
        return [f"{alarm['name']}: {alarm['cause']}" for alarm in alarms if loop_id in alarm["loops"]]

    def wait_for_alarm(self, loop_id: int, pattern: str) -> None:
        wait_until(lambda: re.search(pattern, "\n".join(self.list_alarms(loop_id))), lambda: self.list_alarms(loop_id))
