"""Trigger: 2 loops with a step of 55 ms and an inconsistent source, on 3 workers and without a faulty replica (--control: execution = "sequential").
Expected: no missed deadline, because a step may take the period minus 8 delay bounds (76 ms) and discarded candidates have no effect."""

import sys

from harness import format_fault, run_scenario

SCENARIO = f"""duration_ms = 4000
loop_count = 2
shard_count = 1
shard_size = 64
period_us = 100000
delay_bound_us = 3000
worker_count = 3
polling = "sleep"
execution = "{"sequential" if "--control" in sys.argv else "eager"}"
"""
report = run_scenario(
    SCENARIO + format_fault("link", delay_us=1000) + format_fault("divergent_sensor", at_ms=1000), dict(STEP_US=55000)
)
sys.exit(1 if report["missed_count"] >= 5 else 0)
