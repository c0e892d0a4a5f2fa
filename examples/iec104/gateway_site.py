"""Runs a simulated site and its gateway, as docs/iec104.md does. Build the nodes first: cargo build"""

import csv
import json
import os
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
QUORUMLOOP = Path(os.environ.get("CARGO_TARGET_DIR", ROOT_DIRECTORY / "target")).resolve() / "debug/quorumloop"
# A loopback address of its own keeps the ports free of other tests. A client's source address is 127.0.0.1.
HOST = "127.{}.{}.{}".format(*(os.getpid() | 128 << 16).to_bytes(3, "big"))
MAIN_PORT, BACKUP_PORT, VIEWER_PORT = 24040, 24041, 24042
NODE_NAMES = ["replica0", "replica1", "replica2", "replica3", "sensor0", "actuator0"]
COMMAND_DURATION_S = 9
TIMEOUT_S = 60


def wait_until(is_met: Callable[[], object], describe_state: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not is_met():
        assert time.monotonic() < deadline, describe_state()
        time.sleep(0.05)


def format_control_centre(name: str, port: int, may_command: bool) -> str:
    return (
        f'\n[[control_centre]]\nname = "{name}"\nlisten = ["{HOST}:{port}"]\naddresses = ["127.0.0.1"]\n'
        f"may_command = {json.dumps(may_command)}\n"
    )


class Site:
    def __init__(self, directory: Path, loop_count: int = 2) -> None:
        self.directory, self.processes = directory, dict[str, subprocess.Popen[bytes]]()
        self.path = directory / "quorumloop.toml"
        self.environment = {**os.environ, "QUORUMLOOP_CONFIG": str(self.path)}
        hosts = ["--replicas", ",".join([HOST] * 4), "--site", f"{HOST},{HOST}"]
        self.run_command("init", "--period-us=40000", f"--loop-count={loop_count}", *hosts)
        self.path.write_text(re.sub(r"(?m)^(address = .*)$", r'\1\npolling = "sleep"', self.path.read_text()))
        self.run_command("key", "add", "iec104", "--actions=dispatch,trip")
        settings = self.run_command("iec104", "--example").replace("127.0.0.1:2404", f"{HOST}:{MAIN_PORT}")
        settings = settings.replace("command_duration_s = 60", f"command_duration_s = {COMMAND_DURATION_S}")
        settings += format_control_centre("backup", BACKUP_PORT, True)
        settings += format_control_centre("viewer", VIEWER_PORT, False)
        (directory / "iec104.toml").write_text(settings)
        self.points = list(csv.DictReader(self.run_command("iec104", "--point-list").splitlines()))

    def run_command(self, *arguments: str, expected_status: int | None = 0) -> str:
        command: list[str | Path] = [QUORUMLOOP, *arguments]
        result = subprocess.run(
            command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=2 * TIMEOUT_S
        )
        assert expected_status in [None, result.returncode], result
        return result.stderr if expected_status == 2 else result.stdout

    def start_node(self, name: str) -> None:
        self.processes[name] = subprocess.Popen([QUORUMLOOP, name[:-1], name], env=self.environment)

    def start_gateway(self) -> None:
        key_file = self.directory / "keys/iec104.key"
        self.processes["iec104"] = subprocess.Popen(
            [QUORUMLOOP, "iec104", "--key-file", key_file], env=self.environment
        )

    def start_processes(self) -> None:
        for name in NODE_NAMES:
            self.start_node(name)
        self.start_gateway()

    def stop_processes(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
            self.processes.pop(name).wait()

    def fetch_status(self) -> Any:
        return json.loads(self.run_command("status", "--json", expected_status=None))

    def fetch_command(self, loop_id: int) -> Any:
        (group,) = (group for group in self.fetch_status()["commands"] if loop_id in group["loops"])
        return group

    def fetch_values(self, loop_id: int) -> list[float] | None:
        """Returns the active power, the reactive power and the mode of the command in force."""
        values = self.fetch_command(loop_id).get("values")
        return values and [value for _, value in values]

    def wait_for_values(self, loop_id: int, expected: list[float] | None) -> None:
        wait_until(lambda: self.fetch_values(loop_id) == expected, self.fetch_status)

    def wait_for_nodes(self) -> None:
        def is_ready() -> bool:
            status = self.fetch_status()
            are_running = all(node["state"] in ["running", "voting"] for node in status["nodes"])
            return are_running and all(entry["values"] for entry in status["loops"])

        wait_until(is_ready, self.fetch_status)
