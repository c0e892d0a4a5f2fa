"""Trigger: one replica pauses for 150 periods, with 64 loops of 16 kB state, on 100 Mbit/s links that carry the loops without a miss.
Expected: it catches up without delaying its peers, so no deadline is missed (B9, B4)."""

import argparse
import re
import signal
import subprocess
import sys
import tempfile
import time

from namespaces import *

enter_private_namespaces()
parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true", help="leave the links without a rate limit")
parser.add_argument("--loop-count", type=int, default=64)
parser.add_argument("--period-us", type=int, default=20000)
parser.add_argument("--rate-mbit", type=int, default=100)
parser.add_argument("--switch-queue-kb", type=int, default=2000)
parser.add_argument("--inverter", action="store_true", help="use the built-in controller")
parser.add_argument("--fair-queueing", action="store_true", help="give each destination its own queue on the hosts")
parser.add_argument("--observed-periods", type=int, default=1000)
options = parser.parse_args()
build_directory = tempfile.TemporaryDirectory()
library, source_directory = f"{build_directory.name}/liblarge.so", Path(__file__).resolve().parent
subprocess.run(
    [
        "cc",
        "-O2",
        "-ffp-contract=off",
        "-shared",
        "-fPIC",
        f"-I{source_directory}",
        source_directory / "large_state.c",
        "-o",
        library,
    ],
    check=True,
)


def select_controller(text):
    return (
        text
        if options.inverter
        else re.sub(r"(?m)^controller = .*", f'controller = "large"\ncontroller_library = "{library}"', text)
    )


def limit_links(site):
    rate = f"{options.rate_mbit}mbit"
    for name in site.names:
        run_shell(f"tc qdisc add dev {name} root tbf rate {rate} burst 16kb limit {options.switch_queue_kb}kb")
        # 1,500 kB is the default txqueuelen of 1,000 frames.
        commands = [f"tc qdisc add dev eth0 root tbf rate {rate} burst 16kb limit 1500kb"]
        if options.fair_queueing:
            commands = [
                f"tc qdisc add dev eth0 root handle 1: tbf rate {rate} burst 16kb limit 1500kb",
                "tc qdisc add dev eth0 parent 1: handle 2: htb default 99",
                "tc class add dev eth0 parent 2: classid 2:99 htb rate 100gbit quantum 1514",
            ]
            for index, peer in enumerate(site.names, 10):
                commands += [
                    f"tc class add dev eth0 parent 2: classid 2:{index} htb rate 100gbit burst 10mb cburst 10mb quantum 1514",
                    f"tc filter add dev eth0 parent 2: protocol ip prio 1 u32 match ip dst {site.ipv4[peer]} flowid 2:{index}",
                ]
        site.run_on_host(name, ";".join(commands))


def count_sent_megabytes():
    return json.loads(run_shell("ip -j -s link show replica0"))[0]["stats64"]["rx"]["bytes"] / 1e6


with Deployment(
    loop_count=options.loop_count, period_us=options.period_us, edit_configuration=select_controller
) as site:
    if not IS_CONTROL:
        limit_links(site)
    site.start_all_nodes()
    time.sleep(2)
    first_megabytes = count_sent_megabytes()
    print(
        "before the pause: applied, missed =",
        site.measure_counts(5),
        f"in 5 s; replica0 sends {(count_sent_megabytes() - first_megabytes) * 8 / 5:.1f} Mbit/s",
    )
    site.processes["replica2"].send_signal(signal.SIGSTOP)
    print("during the pause: applied, missed =", site.measure_counts(150 * site.period_s))
    first_megabytes = count_sent_megabytes()
    site.processes["replica2"].send_signal(signal.SIGCONT)
    missed_counts, absent_counts = [], []
    for _ in range(options.observed_periods // 50):
        missed_counts.append(site.measure_counts(50 * site.period_s)[1] / options.loop_count)
        absent_counts.append(
            int(
                sum(
                    value
                    for key, value in site.read_metrics("actuator0").items()
                    if "replica_absent_loops" in key and "replica2" in key
                )
            )
        )
    print("after the pause: missed periods per loop in each 50 periods =", [round(count, 1) for count in missed_counts])
    print("loops without a vote of replica2, after each 50 periods =", absent_counts)
    print(
        f"replica0 sent {count_sent_megabytes() - first_megabytes:.1f} MB after the pause; one copy of 16 kB per loop is {options.loop_count * 0.016:.1f} MB"
    )
    sys.exit(1 if max(missed_counts) >= 40 else 0)
