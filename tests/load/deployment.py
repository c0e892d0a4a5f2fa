"""Starts one deployment on loopback behind the proxies, and logs each fault. It signals only its own processes."""

import contextlib
import ctypes
import dataclasses
import itertools
import json
import mmap
import os
import random
import re
import resource
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple, Self

from workstation import ConfigurationFile, Layout, Site, list_site_nodes

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parents[1]
BUILD_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "debug"
BINARY = os.environ.get("QUORUMLOOP", str(BUILD_DIRECTORY / "quorumloop"))
DEVICE_BINARY = os.environ.get("QUORUMLOOP_DEVICES", str(BUILD_DIRECTORY / "examples/logging_devices"))
LIAR_BINARY = os.environ.get("QUORUMLOOP_LIAR", str(BUILD_DIRECTORY / "examples/lying_replica"))

# The control block of proxy.c.
HOST_COUNT_MAX, LINKS_SIZE, LOOP_COUNT_MAX = 32, 2 * 32 * 32 * 16, 1024
# The control block of host_faults.c: the offset of the wall clock, and its error, which is 0 if it is not synchronized.
HOST_FAULTS = struct.Struct("<q48xq")
CALL_RECORD = struct.Struct("<cBHIqq16f")
# probe.c has it in each state.
MARKER = struct.pack("<Q", 0x7C3A91E5D24B68F0)
# The command part of a state of probe.c starts with 8 receipts, the first version and the period of the last change.
COMMAND_HEADER, COMMAND_PART_SIZE, BINDING_SIZE = struct.Struct("<16qQq"), 176 + 6 * 53 + 40, 8
# With this flag, the receipts are 8 ids and then 8 effects of 6 bytes.
FLAGS_OFFSET, HAS_REQUEST_ORDER = 159, 16
PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH, WAIT_ALL = 0x4206, 0x4207, 17, 0x40000000

DISK_PATTERNS = ["saved_generation", "checkpoints", "periods", "applied.toml", "joining/*", "artifacts/*", "audit/*"]

Disk = dict[Path, bytes]


class SavedState(NamedTuple):
    period: int
    # The effect periods in the receipts.
    effect_periods: list[int]
    change_period: int


def compile_c(source: str | Path, output: Path, *flags: str) -> None:
    subprocess.run(
        ["cc", "-O2", "-ffp-contract=off", f"-I{ROOT}/include", DIRECTORY / source, "-o", output, *flags], check=True
    )


def parse_certificate(certificate: bytes) -> SavedState:
    commands = certificate[-BINDING_SIZE - COMMAND_PART_SIZE :]
    *receipts, _, change_period = COMMAND_HEADER.unpack_from(commands)
    effects = receipts[1::2]
    if commands[FLAGS_OFFSET] & HAS_REQUEST_ORDER:
        effects = [int.from_bytes(commands[start : start + 6], "little", signed=True) for start in range(64, 112, 6)]
    # The high 16 bits are a tag of a trip.
    return SavedState(struct.unpack_from("<Q", certificate, 21)[0], effects, change_period % (1 << 48))


def parse_checkpoints(data: bytes) -> dict[int, SavedState]:
    position, states = 32 + struct.unpack_from("<I", data, 28)[0], {}
    while position < len(data) - 8:
        loop, size = struct.unpack_from("<IH", data, position)
        states[loop], position = parse_certificate(data[position + 6 : position + 6 + size]), position + 6 + size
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

    With `has_own_clocks`, a preloaded library gives each node a wall clock of its own.
    `apply` can add up to `spare_host_count` nodes.
    """

    def __init__(
        self, directory: Path, first_port: int, layout: Layout, has_own_clocks: bool, spare_host_count: int
    ) -> None:
        self.directory, self.period_ns, self.lock = directory.resolve(), layout.period_us * 1000, threading.Lock()
        self.directory.mkdir(parents=True)
        self.layout, self.has_own_clocks = layout, has_own_clocks
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.paused_children: dict[str, list[int]] = {}
        self.marker_addresses: dict[int, list[int]] = {}
        # These keep the removed nodes and loops, because no host and no loop id is used twice.
        self.hosts: dict[str, int] = {}
        self.loop_sites: list[int] = []
        # These have what the deployment runs. Other threads read them, so a change replaces the object.
        self.replicas: list[str] = []
        self.sites: dict[int, Site] = {}
        self.loop_names: dict[int, str] = {}
        for library, source in (("libprobe.so", "probe.c"), ("libhosts.so", "hosts.c")):
            compile_c(source, self.directory / library, "-shared", "-fPIC", *layout.probe_flags, "-ldl")
        compile_c("probe.c", self.directory / "libprobe2.so", "-shared", "-fPIC", "-DVERSION=2", *layout.probe_flags)
        compile_c("proxy.c", self.directory / "proxy", "-pthread")
        compile_c(ROOT / "tests/data/host_faults.c", self.directory / "libhost_faults.so", "-shared", "-fPIC", "-ldl")
        self.file = ConfigurationFile(self.directory / "quorumloop.toml", layout, first_port)
        self.create_configuration()
        self.host_count = min(HOST_COUNT_MAX, len(self.hosts) + spare_host_count)
        wall_offset_ns = time.time_ns() - time.monotonic_ns()
        self.log_event(
            "setup",
            layout=dataclasses.asdict(layout),
            period_ns=self.period_ns,
            wall_offset_ns=wall_offset_ns,
            text=self.file.path.read_text(),
        )
        self.start_proxies(first_port)

    def create_configuration(self) -> None:
        subprocess.run([BINARY, "init", self.directory], check=True, capture_output=True)
        for path in self.directory.glob("keys/*[0-9].key"):
            path.unlink()
        self.file.write_root_table()
        self.replicas = [self.add_replica() for _ in range(self.layout.replica_count)]
        for site in self.layout.sites:
            index, loop_names = self.add_site(site)
            self.sites[index] = site
            self.loop_names |= loop_names
        self.install_file([*self.names, "operator"])

    def start_proxies(self, first_port: int) -> None:
        control_path = self.directory / "control"
        control_path.write_bytes(bytes(LINKS_SIZE + 8 * HOST_COUNT_MAX * LOOP_COUNT_MAX))
        with open(control_path, "r+b") as file:
            self.control = mmap.mmap(file.fileno(), 0)
        # The UDP proxy has 8 sockets per link.
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], 20000),) * 2)
        arguments = [str(self.host_count), str(first_port), str(control_path), str(self.layout.network_count)]
        outputs = [str(self.directory / name) for name in ("capture", "stalls")]
        monitor_interval_us = str(max(3000, self.layout.period_us // 18))
        commands = {
            "proxy": [str(self.directory / "proxy"), *arguments, *outputs, monitor_interval_us],
            "tcp_proxy": [sys.executable, str(DIRECTORY / "tcp_proxy.py"), *arguments],
        }
        for name, command in commands.items():
            process = self.processes[name] = subprocess.Popen(command, stdout=subprocess.PIPE)
            assert process.stdout and process.stdout.readline(), f"{name} has not started"

    @property
    def devices(self) -> list[str]:
        return [name for item in self.sites.items() for names in list_site_nodes(*item) for name in names]

    @property
    def names(self) -> list[str]:
        return self.replicas + self.devices

    def create_node(self, name: str) -> tuple[int, str]:
        """Returns its host and its public key."""
        host, public_key = (
            len(self.hosts),
            self.run_client("create-key", name, file="quorumloop")["output"]["public_key"],
        )
        self.hosts[name] = host
        (self.directory / f"{name}.faults").write_bytes(HOST_FAULTS.pack(0, self.layout.has_synchronized_clocks))
        self.log_event("node", name=name, public_key=public_key)
        return host, public_key

    def create_loops(self, site: int, count: int) -> dict[int, str]:
        """Returns a name for each of the next `count` ids."""
        loops = range(len(self.loop_sites), len(self.loop_sites) + count)
        self.loop_sites += [site] * count
        self.log_event("loops", sites=[site] * count)
        return {loop: f"loop{loop}" for loop in loops}

    def add_replica(self) -> str:
        """Edits only the workstation's file, like `add_site`."""
        name = f"replica{len(self.hosts)}"
        self.file.append_tables(self.file.format_node("replica", name, *self.create_node(name)))
        return name

    def add_site(self, site: Site) -> tuple[int, dict[int, str]]:
        """Returns its index and the names of its loops."""
        index = max(self.loop_sites, default=-1) + 1
        nodes = {name: self.create_node(name) for names in list_site_nodes(index, site) for name in names}
        loop_names = self.create_loops(index, site.loop_count)
        self.file.append_tables(self.file.format_site(index, site, list(loop_names.values()), nodes))
        return index, loop_names

    def install_file(self, names: Iterable[str]) -> None:
        """Copies the workstation's file to the hosts of `names`. The clients read that of "operator"."""
        for name in names:
            shutil.copyfile(self.file.path, self.directory / "copy.toml")
            (self.directory / "copy.toml").replace(self.directory / f"{name}.toml")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.log_event("end")
        self.stop_nodes(self.hosts, is_logged=False)
        self.stop_nodes(["proxy", "tcp_proxy"], signal.SIGTERM, is_logged=False)

    def log_event(self, kind: str, **fields: Any) -> None:
        with self.lock, open(self.directory / "events.jsonl", "a") as file:
            print(json.dumps({"kind": kind, "time": time.monotonic_ns(), **fields}), file=file)

    def start_nodes(self, names: Iterable[str], lies: Sequence[str] = ()) -> None:
        """`lies` are kinds of a scenario's faults."""
        for name in names:
            assert name not in self.processes, name
            disk_periods = {loop: state.period for loop, state in self.read_checkpoints(name).items()}
            path, kind = str(self.directory / f"{name}.toml"), name.rstrip("0123456789_")
            command = [BINARY if kind == "replica" else DEVICE_BINARY, kind, name, "--config", path]
            environment = {**os.environ, "DEVICE_LOG": str(self.directory / f"{name}.calls")}
            environment["LD_PRELOAD"] = f"{self.directory}/libhosts.so:{self.directory}/libhost_faults.so"
            environment |= {"LOAD_HOST": str(self.hosts[name]), "HOST_FAULTS": str(self.directory / f"{name}.faults")}
            environment["DEVICE_STALL_MAX_NS"] = str(12 * self.period_ns)
            if self.has_own_clocks:
                environment["HOST_BOOT_ID"] = "/proc/sys/kernel/random/boot_id"
            command, started_at = [LIAR_BINARY, path, name, *lies] if lies else command, time.monotonic_ns()
            with open(self.directory / f"{name}.log", "ab") as log:
                self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
            self.log_event("start", node=name, time=started_at, disk_periods=disk_periods, lies=lies)

    def wait_for_exits(self, names: Iterable[str]) -> None:
        """For the nodes that `apply` has removed. The logged status is `None` if one is still running after 30 s."""
        for name, process in [(name, self.processes.pop(name)) for name in names if name in self.processes]:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(30)
            self.log_event("removed_node", node=name, status=process.returncode)
            process.kill()
            process.wait()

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
            # Only a clock that is right may claim to be.
            struct.pack_into("<q", faults, HOST_FAULTS.size - 8, 0)
            time.sleep(self.period_ns / 1e9 * self.layout.has_synchronized_clocks)
            struct.pack_into("<q", faults, 0, offset_ns)
            struct.pack_into("<q", faults, HOST_FAULTS.size - 8, self.layout.has_synchronized_clocks and not offset_ns)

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
                    # The node can unmap a region meanwhile.
                    with contextlib.suppress(OSError):
                        data = os.pread(memory.fileno(), size, start) if int(resident_kib) > 64 else b""
                        addresses.extend(start + match.start() for match in re.finditer(re.escape(MARKER), data))
            self.log_event("corruption", node=name, fraction=fraction)
            for address in self.marker_addresses[process_id]:
                with contextlib.suppress(OSError):
                    if generator.random() < fraction and os.pread(memory.fileno(), 8, address) == MARKER:
                        os.pwrite(memory.fileno(), b"\1", address)

    def impair_links(
        self,
        name: str,
        others: Sequence[str] = (),
        direction: str = "both",
        networks: Sequence[int] = (0, 1),
        **settings: int,
    ) -> None:
        """Without `settings`, restores the links. `direction` is "both", "outbound" or "inbound"."""
        values = [settings.get(key, 0) for key in ("loss_permille", "delay_us", "jitter_us", "duplicate_delay_us")]
        own_host = self.hosts[name]
        for other_host in [self.hosts[other] for other in others] or range(self.host_count):
            links = [32 * own_host + other_host] * (direction != "inbound")
            links += [32 * other_host + own_host] * (direction != "outbound")
            for network, link in itertools.product(networks, links):
                struct.pack_into("<4i", self.control, 16 * (32 * 32 * network + link), *values)
        self.log_event("links", node=name, others=others, direction=direction, networks=networks, settings=settings)

    def restore_links(self) -> None:
        self.control[:LINKS_SIZE] = bytes(LINKS_SIZE)
        self.log_event("links_restored")

    def copy_disk(self, name: str) -> Disk:
        """Leaves out the recordings and the history. It reads `saved_generation` first, as the oldest."""
        disk, directory = {}, self.directory / "data" / name
        for path in [path for pattern in DISK_PATTERNS for path in directory.glob(pattern)]:
            with contextlib.suppress(FileNotFoundError):
                disk[path] = path.read_bytes()
        return disk

    def change_disk(self, name: str, condition: str, old_disk: Disk) -> None:
        if condition in ("empty", "old", "corrupt"):
            self.log_event("disk", node=name, condition=condition)
        if condition == "empty":
            shutil.rmtree(self.directory / "data" / name, ignore_errors=True)
        elif condition == "old":
            for path in self.copy_disk(name):
                path.unlink()
            for path, contents in old_disk.items():
                path.parent.mkdir(exist_ok=True, parents=True)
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

    def run_client(
        self, *arguments: object, unreachable: Sequence[str] = (), file: str = "operator", timeout_s: float = 180
    ) -> dict[str, Any]:
        """Runs a command with `--json`, and kills it after `timeout_s`. It cannot reach the `unreachable` nodes."""
        environment = {**os.environ, "LD_PRELOAD": str(self.directory / "libhosts.so")}
        environment["LOAD_UNREACHABLE"] = str(sum(1 << self.hosts[name] for name in unreachable))
        command = [BINARY, *map(str, arguments), "--json", "--config", str(self.directory / f"{file}.toml")]
        started_at = time.monotonic_ns()
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=environment)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.communicate(timeout=timeout_s)
        process.kill()
        stdout, stderr = process.communicate()
        # Only `telemetry` prints several lines.
        lines = [] if process.returncode < 0 else list(map(json.loads, stdout.splitlines()))
        output = lines if arguments[0] == "telemetry" else next(iter(lines), None)
        result = {"started_at": started_at, "status": process.returncode, "output": output, "stderr": stderr}
        return result | {"timeout_s": timeout_s}

    def repeat_client(self, *arguments: object) -> dict[str, Any]:
        """Runs a command that only reads, until it succeeds and every node has answered, or for 60 s."""
        deadline = time.monotonic() + 60
        while True:
            result = self.run_client(*arguments)
            has_errors = isinstance(result["output"], dict) and result["output"].get("errors")
            if (result["status"] == 0 and not has_errors) or time.monotonic() > deadline:
                return result

    def wait_for_start(self, name: str, log_size: int) -> None:
        """Returns once the node has logged a start after the first `log_size` bytes, or has exited."""
        while self.processes[name].poll() is None:
            if b" is running at " in (self.directory / f"{name}.log").read_bytes()[log_size:]:
                return
            time.sleep(0.05)

    def record_status(self) -> dict[str, Any]:
        result = self.run_client("status")
        self.log_event("status", **result)
        return result

    def record_logs(self) -> None:
        for command in (["audit"], ["telemetry", "--last", "1h", "--channels", "setpoint.period,setpoint.chain"]):
            self.log_event(command[0], loop_names=self.loop_names, **self.repeat_client(*command))

    def forge_audit_log(self, name: str, generator: random.Random) -> None:
        """Omits, alters and invents records in the files from which the running replica `name` answers."""
        self.log_event("forgery", node=name)
        for path in (self.directory / "data" / name).glob("audit/*.jsonl"):
            records = [json.loads(line) for line in re.findall(r"(?m)^\{.*\}$", path.read_text(errors="replace"))]
            forgeries = [{}, {"key": "forged"}, {"action": "forged"}, {"period": 1}, {"id": 1, "action": "forged"}]
            lines = [json.dumps(it | generator.choice(forgeries)) for it in records if generator.random() < 0.8]
            path.write_text("".join(f"{line}\n" for line in lines))

    def wait_until_voting(self, timeout_s: float, since: int = 0, voter_count: int = 4) -> bool:
        """Returns True once `voter_count` replicas have sent a vote for every loop after the monotonic time `since`."""
        since, deadline = since or time.monotonic_ns(), time.monotonic() + timeout_s
        row = struct.Struct(f"<{len(self.loop_sites)}q")
        while time.monotonic() < deadline:
            times = [
                row.unpack_from(self.control, LINKS_SIZE + 8 * LOOP_COUNT_MAX * self.hosts[name])
                for name in self.replicas
            ]
            if all(sum(own_times[loop] > since for own_times in times) >= voter_count for loop in self.loop_names):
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
        since, deadline, names = time.monotonic_ns(), time.monotonic() + timeout_s, self.devices
        names = [name for name in names if name.startswith("actuator")]
        while names and time.monotonic() < deadline:
            time.sleep(self.period_ns / 2e9)
            names = [name for name in names if not self.has_applied(name, since)]
        return not names
