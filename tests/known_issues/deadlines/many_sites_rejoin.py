"""Trigger: a replica restarts on its intact disk in a deployment of 200 sites with 1 inverter loop each, at the default period of 2 ms
(--control: 1 site with 200 loops). Expected: it votes within 50 periods of its process's creation.
Only the four replicas run. A UDP socket at the address of the first site's actuator node timestamps the replica's first vote."""

import contextlib
import os
import re
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import BASE_PORT, BINARY

PERIOD_US, RESTART_COUNT = int(os.environ.get("PERIOD_US", "2000")), 20
# replica1 gets OWN_CORE_COUNT cores of its own, and the workers and polling that are the defaults on such a host.
CORES = sorted(os.sched_getaffinity(0))
OWN_CORE_COUNT = int(os.environ.get("OWN_CORE_COUNT", "4"))
assert len(CORES) >= OWN_CORE_COUNT + 6, f"core_count={len(CORES)}, expected at least {OWN_CORE_COUNT + 6}"
SITE_COUNT = 1 if "--control" in sys.argv else 200
WORKER_COUNT = min(OWN_CORE_COUNT - 2, 4 if SITE_COUNT == 1 else 8)
SO_TIMESTAMPNS, OUTPUTS_KIND = 35, 4
LOG_LINE_COUNT = 15
REPLICA_PORTS, SENSOR_PORT, ACTUATOR_PORT = (
    [BASE_PORT + 20 * index for index in range(4)],
    BASE_PORT + 80,
    BASE_PORT + 90,
)
directory, processes = Path(tempfile.mkdtemp()), {}
configuration_path = directory / "quorumloop.toml"


def start_replica(index):
    cores = CORES[:OWN_CORE_COUNT] if index == 1 else CORES[OWN_CORE_COUNT:]
    with open(directory / f"replica{index}.log", "wb") as log:
        processes[index] = subprocess.Popen(
            [BINARY, "replica", f"replica{index}", "--config", configuration_path],
            stdout=log,
            stderr=log,
            preexec_fn=lambda: os.sched_setaffinity(0, cores),
        )


def describe_replica(index: int, vote_count: int) -> str:
    log_lines = (directory / f"replica{index}.log").read_text().splitlines()[-LOG_LINE_COUNT:]
    return "\n".join([f"replica{index}: exit_status={processes[index].poll()}, vote_count={vote_count}", *log_lines])


def wait_for_vote(index, earliest_time, timeout_s=20):
    """Returns the kernel's reception time of the first vote of replica `index` after earliest_time."""
    vote_counts = dict.fromkeys(REPLICA_PORTS, 0)
    while time.time() < earliest_time + timeout_s:
        with contextlib.suppress(TimeoutError):
            datagram, ancillary_data, _, (_, port) = actuator_socket.recvmsg(2048, 64)
            seconds, nanoseconds = struct.unpack("qq", ancillary_data[0][2])
            if datagram[1] == OUTPUTS_KIND and seconds + nanoseconds / 1e9 > earliest_time:
                vote_counts[port] += 1
                if port == REPLICA_PORTS[index]:
                    return seconds + nanoseconds / 1e9
    descriptions = map(describe_replica, range(4), vote_counts.values())
    raise TimeoutError("\n".join([f"replica{index} sent no vote within timeout_s={timeout_s}", *descriptions]))


try:
    site_options = [
        f"--site=127.0.1.{site + 1}:{SENSOR_PORT},127.0.1.{site + 1}:{ACTUATOR_PORT}" for site in range(SITE_COUNT)
    ]
    subprocess.run(
        [
            BINARY,
            "init",
            directory,
            "--replicas",
            ",".join(f"127.0.0.1:{port}" for port in REPLICA_PORTS),
            *site_options,
            "--loop-count",
            str(200 // SITE_COUNT),
            "--period-us",
            str(PERIOD_US),
        ],
        check=True,
        capture_output=True,
    )
    text = re.sub(r'(name = "replica[023]")', r'\1\nworker_count = 2\npolling = "busy"', configuration_path.read_text())
    configuration_path.write_text(
        text.replace('name = "replica1"', f'name = "replica1"\nworker_count = {WORKER_COUNT}\npolling = "busy"')
    )
    actuator_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    actuator_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    actuator_socket.settimeout(1)
    actuator_socket.bind(("127.0.1.1", ACTUATOR_PORT))
    for index in range(4):
        start_replica(index)
    wait_for_vote(1, time.time() + 2)
    rejoin_periods, wait_times_ms = [], []
    for _ in range(RESTART_COUNT):
        processes[1].kill()
        processes[1].wait()
        wait_for_vote(0, time.time() + 0.2)
        started_at = time.time()
        start_replica(1)
        rejoin_periods.append(round((wait_for_vote(1, started_at) - started_at) * 1e6 / PERIOD_US))
        wait_times_ms.append(int(Path(f"/proc/{processes[1].pid}/schedstat").read_text().split()[1]) // 1_000_000)
        wait_for_vote(1, time.time() + 1)
finally:
    for process in processes.values():
        process.kill()
        process.wait()
    shutil.rmtree(directory, ignore_errors=True)
print(
    f"site_count={SITE_COUNT}, periods until the first vote: {rejoin_periods} (limit 50); longest run queue wait of the main thread: {max(wait_times_ms)} ms"
)
sys.exit(1 if sum(periods > 50 for periods in rejoin_periods) >= 2 else 0)
