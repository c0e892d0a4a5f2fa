"""Trigger: one of the 3 workers of replica0 is stopped for 8 periods at a random time of its visit, beside a crashed replica and a source
that does not reach replica2 (--control: a consistent source). With --actuator, the worker is the actuator node's and there is no other fault
(--control: it is stopped while it is idle). Expected: at most one missed period per stall, because three workers cover stalls."""

import ctypes
import os
import random
import re
import sys
import time
from pathlib import Path

from harness import BASE_PORT, NODE_NAMES, REPLICAS, Deployment

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL_THREADS = 17, 0x4206, 0x4207, 0x40000000
PERIOD_US, LOOP_COUNT, STALL_PERIODS, STALL_COUNT = 20000, 64, 8, 140
IS_CONTROL, IS_ACTUATOR = "--control" in sys.argv, "--actuator" in sys.argv
NODE_NAME = "actuator0" if IS_ACTUATOR else "replica0"
LIBC = ctypes.CDLL(None, use_errno=True)


def call_ptrace(request, thread_id):
    if LIBC.ptrace(request, thread_id, None, None) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace failed: request={request}, thread_id={thread_id}")


def wait_for_phase(phase_us):
    target_ns = ((time.time_ns() // 1000 // PERIOD_US + 2) * PERIOD_US + phase_us) * 1000
    time.sleep((target_ns - time.time_ns()) / 1e9 - 0.002)
    while time.time_ns() < target_ns:
        pass


with Deployment(PERIOD_US, LOOP_COUNT, worker_count=3) as deployment:
    # With polling = "sleep", a stall without the lock also costs deadlines, which is a different bug.
    text = re.sub(
        rf'(?s)(name = "{NODE_NAME}".*?polling = )"sleep"',
        r'\1"yield"',
        deployment.configuration_path.read_text(),
        count=1,
    )
    deployment.configuration_path.write_text(text)
    deployment.start_cluster()
    if not IS_ACTUATOR:
        if not IS_CONTROL:  # The sensor node sends the frames for replica2 to an unused port.
            sensor_configuration_path = deployment.directory / "sensor.toml"
            sensor_configuration_path.write_text(
                text.replace(f':{deployment.ports["replica2"]}"', f':{BASE_PORT + 100}"')
            )
            deployment.kill_node("sensor0")
            deployment.start_node("sensor0", sensor_configuration_path)
        deployment.kill_node("replica3")
    initial_count = deployment.read_metric("actuator0", "missed_periods_total")
    time.sleep(100 * deployment.period_s)
    previous_count = deployment.read_metric("actuator0", "missed_periods_total")
    print(f"missed periods in 100 periods without a stall: {(previous_count - initial_count) / LOOP_COUNT:.0f}")
    tasks = Path(f"/proc/{deployment.processes[NODE_NAME].pid}/task").iterdir()
    thread_id = next(int(task.name) for task in tasks if (task / "comm").read_text() == "worker0\n")
    missed_periods = []
    for _ in range(STALL_COUNT):
        # The visits take place in the first millisecond after the tick.
        wait_for_phase(PERIOD_US * 6 // 10 if IS_ACTUATOR and IS_CONTROL else random.randrange(100, 900))
        call_ptrace(PTRACE_SEIZE, thread_id)
        call_ptrace(PTRACE_INTERRUPT, thread_id)
        os.waitpid(thread_id, WAIT_ALL_THREADS)
        time.sleep(STALL_PERIODS * deployment.period_s)
        call_ptrace(PTRACE_DETACH, thread_id)
        time.sleep(20 * deployment.period_s)  # A detached standby may be attached again after 16 periods.
        missed_count = deployment.read_metric("actuator0", "missed_periods_total")
        missed_periods.append(round((missed_count - previous_count) / LOOP_COUNT))
        previous_count = missed_count
outage_count = sum(count >= STALL_PERIODS - 2 for count in missed_periods)
print(
    f"node={NODE_NAME}, outage_count={outage_count} of {STALL_COUNT} stalls (expected 0), missed periods of each stall with a miss: {[count for count in missed_periods if count]}"
)
sys.exit(1 if outage_count >= 2 else 0)
