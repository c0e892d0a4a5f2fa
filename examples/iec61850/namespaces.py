"""A site whose nodes and equipment each have a network namespace, on two station bridges and a process bridge."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

EXAMPLE_DIRECTORY = Path(__file__).resolve().parent
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", EXAMPLE_DIRECTORY.parents[1] / "target")).resolve()
REPLICA_NAMES = [f"replica{number}" for number in range(4)]
DEVICE_NAMES = ["sensor0", "sensor1", "actuator0", "actuator1"]
# It has all bridges, and the operator's commands run there.
SWITCH, EQUIPMENT = "switch", "equipment"
STATION_INTERFACES, PROCESS_INTERFACE = ["station0", "station1"], "process0"
NETWORK_ALARM = "one of two networks has failed"
TIMEOUT_S = 60

Arguments = str | Path


def wait_until(is_met: Callable[[], object], describe_state: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not is_met():
        if time.monotonic() > deadline:
            raise TimeoutError(describe_state())
        time.sleep(0.1)


def get_address(name: str, network: int = 0) -> str:
    return f"10.61.{network}.{1 + [*REPLICA_NAMES, *DEVICE_NAMES, SWITCH, EQUIPMENT].index(name)}"


def format_addresses(name: str) -> str:
    return "/".join(get_address(name, network) for network in range(len(STATION_INTERFACES)))


def get_port(host: str, interface: str) -> str:
    return f"{interface[0]}{interface[-1]}-{host}"


class Site:
    """The namespaces have no names, so they end with this process, and so does every process in them."""

    def __init__(self, directory: Path, program: Path) -> None:
        self.directory, self.program = directory, program
        self.path = directory / "quorumloop.toml"
        self.holders, self.processes = dict[str, subprocess.Popen[str]](), dict[str, subprocess.Popen[str]]()
        self.environment = {**os.environ, "QUORUMLOOP_CONFIG": str(self.path)}
        # Each with its time of day.
        self.events = list[tuple[float, str]]()

    def get_prefix(self, host: str) -> list[Arguments]:
        return ["nsenter", f"--net=/proc/{self.holders[host].pid}/ns/net", "setpriv", "--pdeathsig=KILL"]

    def run_program(self, host: str, *command: Arguments, expected_status: int | None = 0) -> str:
        result = subprocess.run(
            [*self.get_prefix(host), *command], env=self.environment, capture_output=True, text=True, timeout=600
        )
        if expected_status not in [None, result.returncode]:
            raise RuntimeError(f"{command} has exited with {result.returncode}:\n{result.stdout}{result.stderr}")
        return result.stdout + result.stderr

    def run_command(self, *arguments: Arguments, host: str = SWITCH, expected_status: int | None = 0) -> str:
        return self.run_program(host, self.program, *arguments, expected_status=expected_status)

    def start_program(self, name: str, host: str, *command: Arguments) -> None:
        """Its output is appended to `NAME.log`."""
        with (self.directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [*self.get_prefix(host), *command],
                env=self.environment,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                text=True,
            )

    def stop_program(self, name: str, signal_number: int = signal.SIGTERM) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.communicate(timeout=TIMEOUT_S)

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def connect_host(self, host: str, interface: str) -> None:
        """The other end of the link is a port of the bridge with the interface's name."""
        port, pid = get_port(host, interface), str(self.holders[host].pid)
        self.run_program(SWITCH, "ip", "link", "add", port, "type", "veth", "peer", interface, "netns", pid)
        self.run_program(SWITCH, "ip", "link", "set", port, "master", interface, "up")
        self.run_program(host, "ip", "link", "set", interface, "up")

    def create_network(self) -> None:
        for host in [SWITCH, EQUIPMENT, *REPLICA_NAMES, *DEVICE_NAMES]:
            command = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"]
            holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            self.holders[host] = holder
            if not (holder.stdout and holder.stdout.readline()):
                raise RuntimeError("cannot create a network namespace: run as root, with iproute2 installed")
            if host == SWITCH:
                for bridge in [*STATION_INTERFACES, PROCESS_INTERFACE]:
                    self.run_program(host, "ip", "link", "add", bridge, "up", "type", "bridge")
            if host in [EQUIPMENT, *DEVICE_NAMES]:
                self.connect_host(host, PROCESS_INTERFACE)
            for network, interface in enumerate(STATION_INTERFACES):
                if host != SWITCH:
                    self.connect_host(host, interface)
                self.run_program(host, "ip", "address", "add", f"{get_address(host, network)}/24", "dev", interface)

    def set_bridge_state(self, network: int, is_up: bool) -> None:
        """Bridge 0 fails by forwarding nothing, and bridge 1 by taking the carrier from each node."""
        bridge = STATION_INTERFACES[network]
        for interface in [bridge] if network == 0 else [get_port(name, bridge) for name in self.node_names]:
            self.run_program(SWITCH, "ip", "link", "set", interface, "up" if is_up else "down")

    def wait_for_network_alarms(self, failed_network: int | None) -> None:
        """Waits until each node has the alarm for `failed_network`, or until none has one."""

        def has_expected_alarm(node: Any) -> bool:
            alarms = [warning for warning in node["warnings"] if NETWORK_ALARM in warning]
            if failed_network is None:
                return node["state"] != "unreachable" and not alarms
            return any(f"network {failed_network} " in alarm for alarm in alarms)

        wait_until(lambda: all(map(has_expected_alarm, self.fetch_status()["nodes"])), self.describe_state)

    def create_configuration(self, *options: str, has_pairs: bool = True) -> None:
        pairs = [DEVICE_NAMES[:2], DEVICE_NAMES[2:]]
        devices = ",".join("+".join(map(format_addresses, names[: 1 + has_pairs])) for names in pairs)
        hosts = ["--replicas", ",".join(map(format_addresses, REPLICA_NAMES)), "--site", devices]
        self.run_command("init", self.directory, "--iec61850", PROCESS_INTERFACE, *hosts, *options)
        self.node_names = re.findall(r'(?m)^name = "((?:replica|sensor|actuator)\d)"$', self.path.read_text())

    def replace_text(self, original: str, replacement: str) -> None:
        if original not in self.path.read_text():
            raise ValueError(f"the configuration lacks {original!r}")
        self.path.write_text(self.path.read_text().replace(original, replacement))

    def add_node_setting(self, name: str, line: str) -> None:
        self.replace_text(f'name = "{name}"\n', f'name = "{name}"\n{line}\n')

    def record_continuously(self) -> None:
        self.path.write_text(self.path.read_text() + "\n[flight_recorder]\ncontinuous = true\n")

    def start_node(self, name: str) -> None:
        self.start_program(name, name, self.program, name[:-1], name)

    def start_equipment(self) -> None:
        script = EXAMPLE_DIRECTORY / "equipment.py"
        self.start_program(EQUIPMENT, EQUIPMENT, sys.executable, script, PROCESS_INTERFACE)

    def set_condition(self, name: str, value: float) -> None:
        print(f"{name}={value}", file=self.processes[EQUIPMENT].stdin, flush=True)

    def start_capture(self) -> Path:
        """Captures the actuator nodes' frames at the equipment, with the kernel's timestamps."""
        path = self.directory / "equipment.pcap"
        (self.directory / "capture.log").unlink(missing_ok=True)
        options = ["-q", "-P", "-B", "64", "-i", PROCESS_INTERFACE, "-f", "inbound and ether[0:4] = 0x010ccd01"]
        self.start_program("capture", EQUIPMENT, "dumpcap", *options, "-w", path)
        wait_until(lambda: "File:" in self.read_log("capture"), lambda: self.read_log("capture"))
        self.capture_started_at = time.monotonic()
        return path

    def print_event(self, text: str) -> None:
        self.events.append((time.time(), text))
        print(f"{time.monotonic() - self.capture_started_at:.1f} s: {text}", flush=True)

    def start_flood(self) -> None:
        """Floods the link of each device node."""
        ports = [get_port(name, PROCESS_INTERFACE) for name in DEVICE_NAMES]
        self.start_program("flood", SWITCH, sys.executable, EXAMPLE_DIRECTORY / "flood.py", *ports)

    def fetch_status(self) -> Any:
        return json.loads(self.run_command("status", "--json", expected_status=None))

    def wait_for_node(self, name: str, is_liar: bool = False) -> None:
        def is_ready() -> bool:
            states = {node["name"]: node["state"] for node in self.fetch_status()["nodes"]}
            return states[name] in (["disagreeing"] if is_liar else ["running", "voting"])

        wait_until(is_ready, lambda: self.read_log(name)[-2000:])

    def read_output(self) -> tuple[int, ...]:
        """Returns the inverter's latest power in kW, its reactive power in kvar, and its mode."""
        lines = re.findall(r"(?m)^(-?\d+) kW, (-?\d+) kvar, mode (\d)$", self.read_log(EQUIPMENT))
        return tuple(map(int, lines[-1])) if lines else (0, 0, 0)

    def describe_state(self) -> str:
        output = self.read_log(EQUIPMENT)[-500:] if EQUIPMENT in self.processes else ""
        return output + self.run_command("status", expected_status=None)

    def wait_for_power(self, power_kw: float, reactive_power_kvar: float = 0) -> None:
        def is_reached() -> bool:
            actual_kw, actual_kvar, _ = self.read_output()
            return max(abs(actual_kw - power_kw), abs(actual_kvar - reactive_power_kvar)) <= 12

        wait_until(is_reached, self.describe_state)

    def start_at_power(self, power_kw: float, reactive_power_kvar: float = 0) -> None:
        """The equipment must run."""
        for name in self.node_names:
            self.start_node(name)
        for name in self.node_names:
            self.wait_for_node(name)
        values = [f"active_power_kw={power_kw}", f"reactive_power_kvar={reactive_power_kvar}", "mode=1"]
        self.run_command("dispatch", "--all", *values)
        self.wait_for_power(power_kw, reactive_power_kvar)


@contextmanager
def open_site(directory: Path, program: Path) -> Iterator[Site]:
    site = Site(directory, program)
    try:
        site.create_network()
        yield site
    finally:
        for process in [*site.processes.values(), *site.holders.values()]:
            process.kill()
            process.communicate()
