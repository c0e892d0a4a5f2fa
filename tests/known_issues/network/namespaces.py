"""Runs one deployment with each node in its own network namespace, joined by a bridge and a private DNS server.
The calling script is re-executed in new network and mount namespaces, so no interface or file of the host changes."""

import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

BINARY = os.environ.get("QUORUMLOOP", "quorumloop")
BASE_PORT = int(os.environ.get("BASE_PORT", "22000"))
IS_CONTROL = "--control" in sys.argv
REPLICAS = [f"replica{index}" for index in range(4)]
GATEWAY_IPV4, GATEWAY_IPV6 = "10.77.0.254", "fd77::fe"


def enter_private_namespaces():
    """Re-executes the script under `unshare`, unless that has already happened."""
    if os.environ.get("IN_PRIVATE_NAMESPACES") != "1":
        user_options = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
        arguments = [
            "unshare",
            *user_options,
            "--net",
            "--mount",
            "--propagation",
            "private",
            sys.executable,
            "-u",
            *sys.argv,
        ]
        os.execvpe("unshare", arguments, {**os.environ, "IN_PRIVATE_NAMESPACES": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def wait_until(predicate, timeout_s, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval_s)
    return False


class DnsServer:
    """Answers A and AAAA queries from `records`. `select_fault(name, query_type)` may return "drop" or "servfail"."""

    def __init__(self):
        self.records, self.delay_s, self.select_fault = {}, 0, lambda name, query_type: None
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((GATEWAY_IPV4, 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self):
        while True:
            query, client = self.socket.recvfrom(512)
            offset, labels = 12, []
            while query[offset]:
                labels.append(query[offset + 1 : offset + 1 + query[offset]].decode())
                offset += 1 + query[offset]
            name, query_type = (
                ".".join(labels),
                {1: "A", 28: "AAAA"}.get(struct.unpack_from("!H", query, offset + 1)[0]),
            )
            fault = self.select_fault(name, query_type)
            if fault == "drop":
                continue
            family, type_code = (socket.AF_INET6, 28) if query_type == "AAAA" else (socket.AF_INET, 1)
            addresses = (
                [] if fault else [ip for ip in self.records.get(name, []) if (":" in ip) == (query_type == "AAAA")]
            )
            response_code = 2 if fault else 0 if name in self.records else 3
            response = (
                query[:2] + struct.pack("!5H", 0x8580 | response_code, 1, len(addresses), 0, 0) + query[12 : offset + 5]
            )
            for packed in (socket.inet_pton(family, ip) for ip in addresses):
                response += struct.pack("!HHHIH", 0xC00C, type_code, 1, 5, len(packed)) + packed
            if self.delay_s:
                threading.Timer(self.delay_s, self.socket.sendto, (response, client)).start()
            else:
                self.socket.sendto(response, client)


class Deployment:
    def __init__(
        self,
        loop_count=1,
        site_count=1,
        period_us=20000,
        address_kind="ipv4",
        is_dual_stack=False,
        replica_count=4,
        edit_configuration=lambda text: text,
        worker_count=1,
        device_binary=BINARY,
    ):
        """`address_kind` is "ipv4", "ipv6" or "name", and selects how the configuration names each host."""
        assert os.environ.get("IN_PRIVATE_NAMESPACES") == "1", "call enter_private_namespaces first"
        self.directory = Path(tempfile.mkdtemp(prefix="quorumloop-"))
        self.replicas = [f"replica{index}" for index in range(replica_count)]
        self.devices = [f"{kind}{site}" for site in range(site_count) for kind in ("sensor", "actuator")]
        self.names, self.period_s, self.device_binary = self.replicas + self.devices, period_us / 1e6, device_binary
        self.holders, self.processes, self.ipv4, self.ipv6, self.address_kind = {}, {}, {}, {}, address_kind
        self.has_ipv6 = is_dual_stack or address_kind == "ipv6"
        for name, text in (("hosts", "127.0.0.1 localhost\n"), ("resolv.conf", f"nameserver {GATEWAY_IPV4}\n")):
            (self.directory / name).write_text(text)
            run_shell(f"mount --bind {self.directory / name} /etc/{name}")
        run_shell(
            f"ip link set lo up; ip link add name br0 address 02:00:00:00:00:fe type bridge; ip addr add {GATEWAY_IPV4}/24 dev br0;"
            f"ip addr add {GATEWAY_IPV6}/64 dev br0 nodad; ip link set br0 up"
        )
        self.dns = DnsServer()
        for index, name in enumerate(self.names):
            self.create_host(name, 10 + index)
        hosts = {
            "ipv4": self.ipv4,
            "ipv6": {name: f"[{ip}]" for name, ip in self.ipv6.items()},
            "name": {name: f"{name}.test" for name in self.names},
        }[address_kind]
        addresses = [f"{hosts[name]}:{BASE_PORT}" for name in self.names]
        sites = [
            word
            for site in range(site_count)
            for word in ("--site", ",".join(addresses[replica_count + 2 * site :][:2]))
        ]
        subprocess.run(
            [
                BINARY,
                "init",
                self.directory / "site",
                "--replicas",
                ",".join(addresses[:replica_count]),
                *sites,
                "--loop-count",
                str(loop_count),
                "--period-us",
                str(period_us),
                "--delay-bound-us",
                str(period_us // 10),
            ],
            check=True,
            capture_output=True,
        )
        self.config = self.directory / "site" / "quorumloop.toml"
        text = re.sub(
            r"(?m)^(public_key = .*)", rf'\1\npolling = "sleep"\nworker_count = {worker_count}', self.config.read_text()
        )
        self.config.write_text(
            edit_configuration(re.sub(r"(?m)^recording_budget_mib = .*", "recording_budget_mib = 16", text))
        )

    def create_host(self, name, host_number):
        holder = self.holders[name] = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
        wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, 0.005)
        self.ipv4[name], self.ipv6[name] = f"10.77.0.{host_number}", f"fd77::{host_number:x}"
        run_shell(
            f"ip link add name {name} type veth peer name eth0 netns {holder.pid}; ip link set {name} master br0 up"
        )
        self.run_on_host(name, f"ip link set lo up; ip addr add {self.ipv4[name]}/24 dev eth0; ip link set eth0 up")
        if self.has_ipv6:
            self.run_on_host(name, f"ip addr add {self.ipv6[name]}/64 dev eth0 nodad")
        self.dns.records[f"{name}.test"] = [self.ipv4[name]] + [self.ipv6[name]] * self.has_ipv6

    def get_host_prefix(self, name):
        return ["nsenter", "--target", str(self.holders[name].pid), "--net"]

    def run_on_host(self, name, command):
        return subprocess.run(
            [*self.get_host_prefix(name), "sh", "-ec", command], check=True, capture_output=True, text=True
        ).stdout

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in [*self.processes.values(), *self.holders.values()]:
            process.kill()
            process.wait()
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)

    def start_nodes(self, names, prefix=(), output=None, environment=None):
        for name in names:
            binary = BINARY if name in self.replicas else self.device_binary
            with open(self.directory / f"{name}.log", "ab") as log:
                self.processes[name] = subprocess.Popen(
                    [
                        *self.get_host_prefix(name),
                        *prefix,
                        binary,
                        name.rstrip("0123456789"),
                        name,
                        "--config",
                        self.config,
                    ],
                    stdout=output or log,
                    stderr=output or log,
                    env={**os.environ, **(environment or {})},
                )

    def stop_nodes(self, names, signal_number=signal.SIGTERM):
        """Returns the exit status of each node, or None for one that did not exit within 8 s."""
        processes, statuses = [self.processes.pop(name) for name in names], []
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            try:
                statuses.append(process.wait(8))
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
                statuses.append(None)
        return statuses

    def run_command(self, *arguments, host=None):
        prefix = self.get_host_prefix(host) if host else []
        return subprocess.run(
            [*prefix, BINARY, *map(str, arguments), "--config", self.config],
            capture_output=True,
            text=True,
            timeout=120,
        )

    def read_metrics(self, name):
        host = f"[{self.ipv6[name]}]" if self.address_kind == "ipv6" else self.ipv4[name]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(f"http://{host}:{BASE_PORT + 1}/metrics", timeout=3).read().decode()
        return {
            key: float(value) for key, value in (line.rsplit(" ", 1) for line in text.splitlines() if line[0] != "#")
        }

    def read_counts(self, name="actuator0"):
        """Returns the actuator node's applied and missed loop periods."""
        metrics = self.read_metrics(name)
        return [
            int(sum(value for key, value in metrics.items() if key.startswith(f"quorumloop_{kind}_periods_total")))
            for kind in ("applied", "missed")
        ]

    def measure_counts(self, duration_s, name="actuator0"):
        first_counts = self.read_counts(name)
        time.sleep(duration_s)
        return [last - first for first, last in zip(first_counts, self.read_counts(name))]

    def start_all_nodes(self):
        self.start_nodes(self.devices + self.replicas)
        result = self.run_command("status", "--wait-s", 40)
        if result.returncode != 0:
            print(f"setup failed: status exited with {result.returncode}\n{result.stdout}{result.stderr}")
            sys.exit(2)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()
