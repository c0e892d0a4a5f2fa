"""Measures when a core of the host runs no thread, as while a hypervisor has descheduled it.

The measurement is independent of the nodes, so a node that blocks itself causes no host stall. It runs in a child
process, because the tests' threads would delay it through the interpreter lock.
"""

import contextlib
import json
import os
import subprocess
import sys
import threading
import time

SLEEP_DURATION_S, STALL_DURATION_MIN_S = 0.01, 0.015
# Above the nodes' priority. Without the privilege for it, a wait for a busy core also counts as a stall.
MONITOR_PRIORITY = 98


class StallMonitor:
    """The child process exits with its parent."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.process = subprocess.Popen(
            [sys.executable, __file__], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def measure_stall_s(self, start_time: float, end_time: float) -> float:
        """Returns for how long at least one core stalled between two values of `time.monotonic`."""
        assert self.process.stdin and self.process.stdout
        with self.lock:
            print(json.dumps([start_time, end_time]), file=self.process.stdin, flush=True)
            return float(self.process.stdout.readline())


def serve_requests() -> None:
    stalls, wake_times = list[tuple[float, float]](), dict.fromkeys(os.sched_getaffinity(0), time.monotonic())

    def monitor_core(core: int) -> None:
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(MONITOR_PRIORITY))
        os.sched_setaffinity(0, [core])
        while True:
            time.sleep(SLEEP_DURATION_S)
            due_time, now = wake_times[core] + SLEEP_DURATION_S, time.monotonic()
            if now - due_time > STALL_DURATION_MIN_S:
                stalls.append((due_time, now))
            wake_times[core] = now

    for core in wake_times:
        threading.Thread(target=monitor_core, args=[core], daemon=True).start()
    for line in sys.stdin:
        start_time, end_time = json.loads(line)
        # A stall is recorded only when it ends.
        while min(wake_times.values()) < end_time:
            time.sleep(SLEEP_DURATION_S)
        stall_s = 0.0
        for stall_start, stall_end in sorted(stalls):
            stall_s += max(0, min(stall_end, end_time) - max(stall_start, start_time))
            start_time = max(start_time, stall_end)
        print(stall_s, flush=True)


if __name__ == "__main__":
    serve_requests()
