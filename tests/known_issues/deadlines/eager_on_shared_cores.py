"""Trigger: eager execution of a step of 4 ms at a period of 10 ms, beside a source that loses 30% of its frames, while the 12 workers of
the replicas share 3 cores (--control: execution = "sequential"). Expected: at most 5% of the deadlines are missed, as with sequential execution."""

import os
import sys

from harness import format_fault, run_scenario

SCENARIO = f"""duration_ms = 3000
loop_count = 1
period_us = 10000
delay_bound_us = 500
worker_count = 3
polling = "sleep"
execution = "{"sequential" if "--control" in sys.argv else "eager"}"
"""
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
report = run_scenario(SCENARIO + format_fault("link", from_=["sensors"], loss=0.3), {"STEP_US": 4000})
sys.exit(1 if report["missed_count"] > report["loop_period_count"] // 20 else 0)
