"""Trigger: the thread worker0 of an actuator node with 3 workers is stopped for 3 s while it sleeps, holding no lock.
Expected (C19): the other two workers take its shard over, and the node keeps applying setpoints."""

import argparse
import sys
import time
from pathlib import Path

from harness import ACTUATOR, Deployment, resume_thread, stop_thread

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true", help="stop no thread")
parser.add_argument("--node", default=ACTUATOR)
parser.add_argument("--polling", default="sleep")
parser.add_argument("--period-us", type=int, default=10_000)
parser.add_argument("--thread", default="worker0")
arguments = parser.parse_args()
STALL_DURATION_S = 3

node_settings = {arguments.node: {"worker_count": 3, "polling": f'"{arguments.polling}"'}}
with Deployment(
    period_us=arguments.period_us, controller_source=None, has_proxy=False, node_settings=node_settings
) as deployment:
    deployment.start_all_nodes()
    print("before the stall (applied, missed):", deployment.count_deadlines(2))
    thread_id = deployment.find_thread(arguments.node, arguments.thread)
    # At 60% of a period the votes have been applied, and the worker waits for the next tick.
    deployment.sleep_until(deployment.get_period() + 2, 0.6)
    if not arguments.control:
        stop_thread(thread_id)
        print(
            "system call of the stopped thread:",
            Path(f"/proc/{thread_id}/syscall").read_text().split()[0],
            "(271 is ppoll)",
        )
    applied_count, missed_count = deployment.count_deadlines(STALL_DURATION_S)
    print("during the stall (applied, missed):", (applied_count, missed_count))
    if not arguments.control:
        resume_thread(thread_id)
    time.sleep(0.2)
    print("after the stall (applied, missed):", deployment.count_deadlines(1))
sys.exit(1 if missed_count > applied_count // 4 else 0)
