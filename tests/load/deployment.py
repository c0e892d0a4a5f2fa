"""Starts one deployment on loopback behind the proxies, and logs each fault. It signals only its own processes."""

import contextlib
import ctypes
import json
import mmap
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Self

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parents[1]
BUILD_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "debug"
BINARY = os.environ.get("QUORUMLOOP", str(BUILD_DIRECTORY / "quorumloop"))
DEVICE_BINARY = os.environ.get("QUORUMLOOP_DEVICES", str(BUILD_DIRECTORY / "examples/logging_devices"))

# The control block of proxy.c.
LINKS_SIZE, LOOP_COUNT_MAX = 32 * 32 * 16, 1024
# The control block of host_faults.c, which starts with the offset of the wall clock.
HOST_FAULTS_SIZE = 64
CALL_RECORD = struct.Struct("<cBHIqq16f")
# probe.c has it in each state.
MARKER = struct.pack("<Q", 0x7C3A91E5D24B68F0)
# The command part of a state of probe.c starts with 8 receipts, the first version and the period of the last change.
COMMAND_HEADER, COMMAND_PART_SIZE, BINDING_SIZE = struct.Struct("<16qQq"), 176 + 6 * 53 + 40, 8
PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH, WAIT_ALL = 0x4206, 0x4207, 17, 0x40000000

Disk = dict[Path, bytes]


class Site(NamedTuple):
    loop_count: int
    sensor_count: int
    shard_size: int = 64


@dataclass(frozen=True)
class Layout:
    sites: Sequence[Site]
    replica_count: int = 4
    period_us: int = 40000
    sites_per_shard: int = 1
    # Lines for the configuration's root table, and for each node's.
    settings: str = ""
    node_settings: str = 'polling = "sleep"'
    probe_flags: Sequence[str] = ()


class SavedState(NamedTuple):
    period: int
    # The effect periods in the receipts.
    effect_periods: list[int]
    change_period: int


def compile_c(source: str | Path, output: Path, *flags: str) -> None:
    subprocess.run(
        ["cc", "-O2", "-ffp-contract=off", f"-I{ROOT}/include", DIRECTORY / source, "-o", output, *flags], check=True
    )


def parse_checkpoints(data: bytes) -> dict[int, SavedState]:
    position, states = 32 + struct.unpack_from("<I", data, 28)[0], {}
    while position < len(data) - 8:
        loop, size = struct.unpack_from("<IH", data, position)
        certificate, position = data[position + 6 : position + 6 + size], position + 6 + size
        *receipts, _, change_period = COMMAND_HEADER.unpack_from(certificate, -BINDING_SIZE - COMMAND_PART_SIZE)
        states[loop] = SavedState(struct.unpack_from("<Q", certificate, 21)[0], receipts[1::2], change_period)
    return states


def read_optional_text(path: Path) -> str:
    try:
        return path.read_text()
    except OSError:
        return ""


def send_signals(process_ids: Iterable[int], number: int) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, number)


class Deployment:
    """`directory` must not exist. The nodes use 8 ports each, from `first_port` on.

    With `has_own_clocks`, a preloaded library gives each node a wall clock that no time service has synchronized.
    """

    def __init__(self, directory: Path, first_port: int, layout: Layout, has_own_clocks: bool) -> None:
        self.directory, self.period_ns, self.lock = directory.resolve(), layout.period_us * 1000, threading.Lock()
        self.directory.mkdir(parents=True)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.paused_children: dict[str, list[int]] = {}
        self.marker_addresses: dict[int, list[int]] = {}
        self.replicas = [f"replica{index}" for index in range(layout.replica_count)]
        self.site_sensors = [
            [f"sensor{index}_{number}" for number in range(site.sensor_count)]
            for index, site in enumerate(layout.sites)
        ]
        self.actuators = [f"actuator{index}" for index in range(len(layout.sites))]
        self.devices = [
            name
            for sensors, actuator in zip(self.site_sensors, self.actuators, strict=True)
            for name in [*sensors, actuator]
        ]
        self.names = self.replicas + self.devices
        self.ports = {name: first_port + 8 * index for index, name in enumerate(self.names)}
        self.loop_sites = [index for index, site in enumerate(layout.sites) for _ in range(site.loop_count)]
        self.configuration_path, self.delay_bound_us = self.directory / "quorumloop.toml", layout.period_us // 9
        self.write_configurations(layout)
        compile_c("probe.c", self.directory / "libprobe.so", "-shared", "-fPIC", *layout.probe_flags)
        compile_c("probe.c", self.directory / "libprobe2.so", "-shared", "-fPIC", "-DVERSION=2", *layout.probe_flags)
        compile_c("proxy.c", self.directory / "proxy", "-pthread")
        self.has_own_clocks = has_own_clocks
        if has_own_clocks:
            compile_c(
                ROOT / "tests/data/host_faults.c", self.directory / "libhost_faults.so", "-shared", "-fPIC", "-ldl"
            )
            for name in self.names:
                (self.directory / f"{name}.faults").write_bytes(bytes(HOST_FAULTS_SIZE))
        control_path = self.directory / "control"
        control_path.write_bytes(bytes(LINKS_SIZE + 8 * 8 * LOOP_COUNT_MAX))
        with open(control_path, "r+b") as file:
            self.control = mmap.mmap(file.fileno(), 0)
        wall_offset_ns = time.time_ns() - time.monotonic_ns()
        self.log_event(
            "setup",
            names=self.names,
            period_ns=self.period_ns,
            wall_offset_ns=wall_offset_ns,
            loop_sites=self.loop_sites,
        )
        arguments = [str(len(self.names)), str(first_port), str(control_path)]
        outputs = [str(self.directory / name) for name in ("capture", "stalls")]
        monitor_interval_us = str(max(3000, self.delay_bound_us // 2))
        self.processes["proxy"] = subprocess.Popen(
            [self.directory / "proxy", *arguments, *outputs, monitor_interval_us]
        )
        self.processes["tcp_proxy"] = subprocess.Popen([sys.executable, DIRECTORY / "tcp_proxy.py", *arguments])
        time.sleep(0.5)

    def write_configurations(self, layout: Layout) -> None:
        """Takes the keys from `init`, which creates them as replicas' keys. Each node's file has its peers' proxies."""
        addresses = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())
        subprocess.run(
            [BINARY, "init", self.directory, "--replicas", addresses, "--loop-count", "64"],
            check=True,
            capture_output=True,
        )
        initial_text = self.configuration_path.read_text()
        keys = dict(zip(self.names, re.findall(r"(?m)^public_key = (.*)", initial_text), strict=False))
        for index, name in enumerate(self.names):
            (self.directory / f"keys/replica{index}.key").rename(self.directory / f"keys/{name}.key")

        def format_node(header: str, name: str) -> str:
            table = f'\n{header}\nname = "{name}"\naddress = "127.0.0.1:{self.ports[name]}"\n'
            return f"{table}public_key = {keys[name]}\n{layout.node_settings}\n"

        text = "\n".join(re.findall(r"(?m)^(?:cluster_id|operator_public_key) = .*", initial_text))
        text += f'\ncontroller = "probe"\ncontroller_library = "libprobe.so"\nperiod_us = {layout.period_us}\n'
        text += f"delay_bound_us = {self.delay_bound_us}\nsites_per_shard = {layout.sites_per_shard}\n"
        text += f"recording_budget_mib = 8\n{layout.settings}\n"
        text += "".join(format_node("[[replica]]", name) for name in self.replicas)
        for index, site in enumerate(layout.sites):
            loops = json.dumps([f"loop{loop}" for loop, owner in enumerate(self.loop_sites) if owner == index])
            text += (
                f'\n[[site]]\nname = "site{index}"\nloops = {loops}\nshard_size = {site.shard_size}\nshard_count = 1\n'
            )
            for number, name in enumerate(self.site_sensors[index]):
                sources = json.dumps(list("abc"[number :: site.sensor_count]))
                text += format_node("[[site.sensor]]", name) + f"sources = {sources}\n"
            text += format_node("[site.actuator]", self.actuators[index])
        self.configuration_path.write_text(text)
        for source, name in enumerate(self.names):
            own_text = text
            for destination, (peer, port) in enumerate(self.ports.items()):
                if peer != name:
                    own_text = own_text.replace(f'"127.0.0.1:{port}"', f'"127.21.{source}.{destination + 1}:{port}"')
            (self.directory / f"{name}.toml").write_text(own_text)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.log_event("end")
        self.stop_nodes(self.names, is_logged=False)
        self.stop_nodes(["proxy", "tcp_proxy"], signal.SIGTERM, is_logged=False)

    def log_event(self, kind: str, **fields: Any) -> None:
        with self.lock, open(self.directory / "events.jsonl", "a") as file:
            print(json.dumps({"kind": kind, "time": time.monotonic_ns(), **fields}), file=file)

    def start_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            assert name not in self.processes, name
            disk_periods = {loop: state.period for loop, state in self.read_checkpoints(name).items()}
            arguments = [name.rstrip("0123456789_"), name, "--config", str(self.directory / f"{name}.toml")]
            environment = {**os.environ, "DEVICE_LOG": str(self.directory / f"{name}.calls")}
            if self.has_own_clocks:
                environment["LD_PRELOAD"] = str(self.directory / "libhost_faults.so")
                environment["HOST_FAULTS"] = str(self.directory / f"{name}.faults")
                environment["HOST_BOOT_ID"] = "/proc/sys/kernel/random/boot_id"
            binary, started_at = BINARY if name in self.replicas else DEVICE_BINARY, time.monotonic_ns()
            with open(self.directory / f"{name}.log", "ab") as log:
                self.processes[name] = subprocess.Popen([binary, *arguments], stdout=log, stderr=log, env=environment)
            self.log_event("start", node=name, time=started_at, disk_periods=disk_periods)

    def stop_nodes(self, names: Iterable[str], number: int = signal.SIGKILL, is_logged: bool = True) -> None:
        processes = {name: self.processes.pop(name) for name in names if name in self.processes}
        for name, process in processes.items():
            if process.poll() is not None:
                self.log_event("unexpected_exit", node=name, status=process.returncode)
            if is_logged:
                self.log_event("stop", node=name, signal=number, pid=process.pid)
            process.send_signal(number)
        for name, process in processes.items():
            try:
                process.wait(6)
            except subprocess.TimeoutExpired:
                self.log_event("stop_timeout", node=name)
                process.kill()
                process.wait()
            if is_logged:
                self.log_event("stopped", node=name, status=process.returncode, signal=number)

    def pause_node(self, name: str, includes_children: bool = False) -> None:
        """With `includes_children`, the node's step processes stop too, as when its host is suspended."""
        self.log_event("pause", node=name)
        self.paused_children[name] = self.list_step_processes(name) if includes_children else []
        send_signals([self.processes[name].pid, *self.paused_children[name]], signal.SIGSTOP)

    def resume_node(self, name: str) -> None:
        send_signals([self.processes[name].pid, *self.paused_children.pop(name)], signal.SIGCONT)
        self.log_event("resume", node=name)

    def set_clock_offset(self, name: str, offset_ns: int) -> None:
        self.log_event("clock", node=name, offset_ns=offset_ns)
        with open(self.directory / f"{name}.faults", "r+b") as file, mmap.mmap(file.fileno(), 0) as faults:
            struct.pack_into("<q", faults, 0, offset_ns)

    def list_worker_threads(self, name: str) -> list[int]:
        tasks = Path(f"/proc/{self.processes[name].pid}/task").iterdir()
        return [int(task.name) for task in tasks if "worker" in read_optional_text(task / "comm")]

    def stall_thread(self, name: str, thread_id: int, duration_s: float) -> None:
        """Stops one thread of the node `name`, as a preemption would."""
        libc = ctypes.CDLL(None, use_errno=True)
        if libc.ptrace(PTRACE_SEIZE, thread_id, None, None) != 0:
            raise OSError(ctypes.get_errno(), f"PTRACE_SEIZE failed for thread_id={thread_id}")
        self.log_event("thread_stall", node=name, duration_s=duration_s)
        libc.ptrace(PTRACE_INTERRUPT, thread_id, None, None)
        libc.waitpid(thread_id, None, WAIT_ALL)
        time.sleep(duration_s)
        libc.ptrace(PTRACE_DETACH, thread_id, None, None)

    def list_step_processes(self, name: str) -> list[int]:
        """Returns the descendants of the node `name` that execute steps."""
        process_ids = [self.processes[name].pid]
        for process_id in process_ids:
            for path in Path(f"/proc/{process_id}/task").glob("*/children"):
                process_ids.extend(map(int, read_optional_text(path).split()))
        return [
            other for other in process_ids if read_optional_text(Path(f"/proc/{other}/comm")).strip() == "step-process"
        ]

    def corrupt_states(self, name: str, fraction: float, generator: random.Random) -> None:
        """Changes the marker in `fraction` of the copies of the probe's state in the memory of the node `name`."""
        process_id = self.processes[name].pid
        with open(f"/proc/{process_id}/mem", "r+b", buffering=0) as memory:
            if process_id not in self.marker_addresses:
                pattern = r"(?m)^(\w+)-(\w+) rw-p \S+ \S+ 0 .*\n(?:.*\n)*?Rss: +(\d+)"
                addresses = self.marker_addresses[process_id] = []
                for first, last, resident_kib in re.findall(pattern, Path(f"/proc/{process_id}/smaps").read_text()):
                    start, size = int(first, 16), min(int(last, 16) - int(first, 16), 48 << 20)
                    data = os.pread(memory.fileno(), size, start) if int(resident_kib) > 64 else b""
                    addresses.extend(start + match.start() for match in re.finditer(re.escape(MARKER), data))
            self.log_event("corruption", node=name, fraction=fraction)
            for address in self.marker_addresses[process_id]:
                if generator.random() < fraction and os.pread(memory.fileno(), 8, address) == MARKER:
                    os.pwrite(memory.fileno(), b"\1", address)

    def impair_links(self, name: str, others: Sequence[str] = (), direction: str = "both", **settings: int) -> None:
        """Without `settings`, restores the links. `direction` is "both", "outbound" or "inbound"."""
        values = [settings.get(key, 0) for key in ("loss_permille", "delay_us", "jitter_us", "duplicate_delay_us")]
        for other in others or [other for other in self.names if other != name]:
            own_index, other_index = self.names.index(name), self.names.index(other)
            if direction != "inbound":
                struct.pack_into("<4i", self.control, 16 * (32 * own_index + other_index), *values)
            if direction != "outbound":
                struct.pack_into("<4i", self.control, 16 * (32 * other_index + own_index), *values)
        self.log_event("links", node=name, others=others, direction=direction, settings=settings)

    def restore_links(self) -> None:
        self.control[:LINKS_SIZE] = bytes(LINKS_SIZE)
        self.log_event("links_restored")

    def copy_disk(self, name: str) -> Disk:
        paths = [self.directory / "data" / name / file_name for file_name in ("checkpoints", "periods")]
        return {path: path.read_bytes() for path in paths if path.exists()}

    def change_disk(self, name: str, condition: str, old_disk: Disk) -> None:
        if condition in ("empty", "old", "corrupt"):
            self.log_event("disk", node=name, condition=condition)
        if condition == "empty":
            shutil.rmtree(self.directory / "data" / name, ignore_errors=True)
        elif condition == "old":
            for path, contents in old_disk.items():
                path.parent.mkdir(exist_ok=True)
                path.write_bytes(contents)
        elif condition == "corrupt":
            for path, contents in self.copy_disk(name).items():
                start, size = len(contents) // 3, len(contents) // 2
                path.write_bytes(contents[:start] + os.urandom(size) + contents[start + size :])

    def read_checkpoints(self, name: str) -> dict[int, SavedState]:
        try:
            return parse_checkpoints((self.directory / "data" / name / "checkpoints").read_bytes())
        except (OSError, struct.error):
            return {}

    def run_client(self, *arguments: object, unreachable: Sequence[str] = ()) -> dict[str, Any]:
        """Runs a command with `--json`. Nothing listens at the addresses that it has for the `unreachable` replicas."""
        path, text = self.directory / f"operator-{threading.get_ident()}.toml", self.configuration_path.read_text()
        for name in unreachable:
            text = text.replace(f'"127.0.0.1:{self.ports[name]}"', f'"127.22.0.1:{self.ports[name]}"')
        path.write_text(text)
        started_at = time.monotonic_ns()
        command = [BINARY, *map(str, arguments), "--json", "--config", str(path)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=180)
        output = json.loads(result.stdout or "null")
        return {"started_at": started_at, "status": result.returncode, "output": output, "stderr": result.stderr}

    def record_status(self) -> dict[str, Any]:
        result = self.run_client("status")
        self.log_event("status", **result)
        return result

    def wait_until_voting(self, timeout_s: float, since: int = 0, voter_count: int = 4) -> bool:
        """Returns True once `voter_count` replicas have sent a vote for every loop after the monotonic time `since`."""
        since, deadline = since or time.monotonic_ns(), time.monotonic() + timeout_s
        row = struct.Struct(f"<{len(self.loop_sites)}q")
        while time.monotonic() < deadline:
            times = [
                row.unpack_from(self.control, LINKS_SIZE + 8 * LOOP_COUNT_MAX * index)
                for index in range(len(self.replicas))
            ]
            if all(
                sum(vote_time > since for vote_time in column) >= voter_count for column in zip(*times, strict=True)
            ):
                return True
            time.sleep(self.period_ns / 2e9)
        return False

    def has_applied(self, name: str, since: int) -> bool:
        """Returns True if the newest call of the actuator node `name` has applied setpoints after the time `since`."""
        with contextlib.suppress(OSError), open(self.directory / f"{name}.calls", "rb") as file:
            file.seek(-CALL_RECORD.size, os.SEEK_END)
            kind, _, _, _, time_ns, *_ = CALL_RECORD.unpack(file.read(CALL_RECORD.size))
            return bool(kind == b"A" and time_ns >= since)
        return False

    def wait_until_applied(self, timeout_s: float) -> bool:
        """Returns True once every actuator node has applied setpoints after this call."""
        since, deadline, names = time.monotonic_ns(), time.monotonic() + timeout_s, self.actuators
        while names and time.monotonic() < deadline:
            time.sleep(self.period_ns / 2e9)
            names = [name for name in names if not self.has_applied(name, since)]
        return not names
