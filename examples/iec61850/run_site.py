"""Runs a whole site across network namespaces, fails its bridges and nodes, and counts the misses at the equipment.

Each node is killed while station bridge 0 is down, and stopped with SIGTERM while bridge 1 is. The replicas come first,
because a liar and a restarting replica together would be two faults. Then replica3 lies, while the device nodes restart
and are flooded. It exits with 1 above 1 miss per million or 2 in a row, if a decoder rejects a frame, and if a node
takes over 5 s to name a failed bridge. It explains the first misses from the nodes' recordings.
"""

import argparse
import itertools
import json
import os
import re
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from namespaces import (
    DEVICE_NAMES,
    EXAMPLE_DIRECTORY,
    REPLICA_NAMES,
    SWITCH,
    TARGET_DIRECTORY,
    Site,
    open_site,
)

LIAR = "replica3"
POWER_KW = 500
# Beside the liar, each period needs all other replicas, and a host stalls two cores at once too often.
WORKER_COUNTS = dict.fromkeys(REPLICA_NAMES, 3) | dict.fromkeys(DEVICE_NAMES, 2)
# For the equipment, the capture, the nodes' other threads and this script.
SPARE_CORE_COUNT = 4
MISSES_PER_MILLION_MAX, RUN_LENGTH_MAX = 1, 2
# A restarted sensor node has all readings after the equipment's next retransmission.
SENSOR_START_TIME_S = 2
FLOOD_TIME_S = 10
ALARM_DELAY_MAX_S = 5
# One failure and repair of a bridge takes less than this.
BRIDGE_CYCLE_TIME_S = 12
# The runs of misses that are explained, and the periods before each whose events are listed.
EXPLAINED_MISS_COUNT, EXPLAINED_PERIOD_COUNT = 3, 2


def assign_cores(site: Site) -> None:
    """Gives each worker a core, and keeps all other threads off those. With too few cores, the workers sleep."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < sum(WORKER_COUNTS.values()) + SPARE_CORE_COUNT:
        print(f"With only {len(cores)} cores the workers sleep, which costs deadlines at 2 ms.")
        for name in site.node_names:
            site.add_node_setting(name, 'polling = "sleep"')
        return
    for name, worker_count in WORKER_COUNTS.items():
        site.add_node_setting(name, f'cores = {[cores.pop() for _ in range(worker_count)]}\npolling = "busy"')
    # Every later process inherits it, and only the workers leave it.
    os.sched_setaffinity(0, cores)


def restart_node(site: Site, name: str, signal_number: signal.Signals, is_liar: bool = False) -> None:
    site.print_event(f"{signal_number.name} {name}{', which then lies' if is_liar else ''}")
    site.stop_program(name, signal_number)
    time.sleep(0.5)
    if is_liar:
        site.start_program(name, name, site.program.parent / "examples/lying_replica", site.path, name)
    else:
        site.start_node(name)
    site.wait_for_node(name, is_liar)
    time.sleep(SENSOR_START_TIME_S if name.startswith("sensor") else 1)


@contextmanager
def fail_bridge(site: Site, network: int, alarm_delays_s: list[float]) -> Iterator[None]:
    """Appends the time until all nodes have named the bridge's network to `alarm_delays_s`."""
    site.print_event(f"bridge {network} fails")
    failed_at = time.monotonic()
    site.set_bridge_state(network, is_up=False)
    site.wait_for_network_alarms(network)
    alarm_delays_s.append(time.monotonic() - failed_at)
    yield
    site.print_event(f"bridge {network} returns")
    site.set_bridge_state(network, is_up=True)
    site.wait_for_network_alarms(None)


def restart_nodes(site: Site, signal_numbers: list[signal.Signals]) -> list[float]:
    """One bridge is down during the restarts with each signal. Returns the delays of the alarms."""
    alarm_delays_s = list[float]()
    for names in [REPLICA_NAMES, DEVICE_NAMES]:
        for network, signal_number in enumerate(signal_numbers):
            with fail_bridge(site, network, alarm_delays_s):
                for name in names:
                    restart_node(site, name, signal_number)
        if names == REPLICA_NAMES:
            restart_node(site, LIAR, signal.SIGTERM, is_liar=True)
    return alarm_delays_s


def check_decoders(site: Site, capture: Path) -> bool:
    """Returns whether tshark and libiec61850 decode every frame."""
    fields = ["-T", "fields", "-e", "goose.gocbRef", "-e", "_ws.malformed", "-e", "_ws.expert.message"]
    rows = re.findall(r"(?m)^(.*)\t(.*)\t(.*)$", site.run_program(SWITCH, "tshark", "-r", capture, *fields))
    malformed_count = sum(not control_block or any(findings) for control_block, *findings in rows)
    decoded_count = 0
    for control_block in {row[0] for row in rows}:
        text = site.run_program(SWITCH, sys.executable, EXAMPLE_DIRECTORY / "decode_capture.py", capture, control_block)
        decoded_count += len(re.findall(r"(?m)^error=0 test=False lifetime_ms=\d+ \{([^,]+,){17}0{13}\}$", text))
    print(f"Frames: {len(rows)}. Malformed for tshark: {malformed_count}. Decoded by libiec61850: {decoded_count}.")
    return malformed_count == 0 and decoded_count == len(rows) > 0


def read_cpu_times() -> tuple[int, int]:
    """Returns the time that a hypervisor has taken from all cores, and their total time."""
    times = [int(text) for text in Path("/proc/stat").read_text().split()[1:9]]
    return times[7], sum(times)


def explain_misses(site: Site, counts: Any, period_us: int) -> None:
    """Prints the event before each of the first runs of misses, and the nodes' actions and stalls at its start."""
    for time_s, run_length in counts["first_runs"][:EXPLAINED_MISS_COUNT]:
        period = counts["first_period"] + round(time_s * 1e6 / period_us)
        missed_at = period * period_us / 1e6
        event_at, event = max((event for event in site.events if event[0] <= missed_at), default=site.events[0])
        print(f"\nMissed periods: {run_length}, from {time_s:.3f} s, {missed_at - event_at:.3f} s after: {event}")
        options = ["--loop=0", f"--period={period}"]
        text = site.run_command("replay", site.directory, *options, expected_status=None).partition("\nslot ")[0]
        for line in text.splitlines():
            if not (match := re.match(r" *-(\d+) ", line)) or int(match[1]) < EXPLAINED_PERIOD_COUNT * period_us:
                print(line)


def run_site(site: Site, period_us: int, duration_s: float) -> bool:
    site.create_configuration(f"--period-us={period_us}")
    site.record_continuously()
    assign_cores(site)
    site.start_equipment()
    site.start_at_power(POWER_KW)
    capture, first_line = site.start_capture(), len(site.read_log("equipment"))
    first_cpu_times = read_cpu_times()
    alarm_delays_s = restart_nodes(site, [signal.SIGKILL, signal.SIGTERM])
    site.print_event("flood")
    site.start_flood()
    time.sleep(FLOOD_TIME_S)
    site.stop_program("flood")
    print("The flood's last second:", *site.read_log("flood").splitlines()[-1:])
    ends_at, networks = site.capture_started_at + duration_s, itertools.cycle(range(2))
    while time.monotonic() < ends_at - BRIDGE_CYCLE_TIME_S:
        with fail_bridge(site, next(networks), alarm_delays_s):
            pass
    time.sleep(max(0, ends_at - time.monotonic()))
    site.stop_program("capture")
    stolen_time, total_time = (last - first for first, last in zip(first_cpu_times, read_cpu_times(), strict=True))
    powers_kw = [int(text) for text in re.findall(r"(?m)^(-?\d+) kW", site.read_log("equipment")[first_line:])]
    for name in [*site.processes]:
        site.stop_program(name)
    print(site.read_log("capture").splitlines()[-1])
    are_decoded = check_decoders(site, capture)
    options = ["--capture", str(capture), "--json"]
    result = json.loads(site.run_command("check-iec61850", "actuator0", *options, expected_status=None))
    report, counts = "\n".join(result["notes"]), result["deadlines"]["site0/0"]
    explain_misses(site, counts, period_us)
    print(report[report.index("  Periods:") :])
    print(f"A hypervisor took {stolen_time / total_time:.2%} of the cores' time.")
    print(f"The inverter's power, twice a second: {min(powers_kw[1:])} to {max(powers_kw[1:])} kW")
    print(f"Bridge failures: {len(alarm_delays_s)}. All nodes named each within {max(alarm_delays_s):.1f} s.")
    misses_per_million, run_length = 1e6 * counts["miss_count"] / counts["period_count"], counts["longest_run"]
    print(f"{misses_per_million:.1f} misses per million, and at most {run_length} in a row")
    is_on_target = misses_per_million <= MISSES_PER_MILLION_MAX and run_length <= RUN_LENGTH_MAX
    is_on_target &= max(alarm_delays_s) <= ALARM_DELAY_MAX_S
    return is_on_target and are_decoded and counts["conflict_count"] == 0 and "cannot show" not in report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=TARGET_DIRECTORY / "release/quorumloop")
    parser.add_argument("--period-us", type=int, default=2000)
    parser.add_argument("--duration-s", type=float, default=0, help="bridges keep failing; 2000 gives 10^6 periods")
    parser.add_argument("--output-directory", type=Path, help="keeps the configuration, the logs and the capture")
    arguments = parser.parse_args()
    for path in [arguments.program, arguments.program.parent / "examples/lying_replica"]:
        if not path.exists():
            parser.error(f"{path} is missing: cargo build --release --bin quorumloop --example lying_replica")
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (arguments.output_directory or Path(temporary_directory)).resolve()
        with open_site(directory, arguments.program.resolve()) as site:
            sys.exit(not run_site(site, arguments.period_us, arguments.duration_s))


if __name__ == "__main__":
    main()
