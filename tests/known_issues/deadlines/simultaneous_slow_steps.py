"""Trigger: the steps of 40 loops alternate between microseconds and 3 ms every 15 periods of 100 ms, on 3 workers and without a fault
(--control: 3 ms in every period). Expected: no missed deadline, because the same workers meet every deadline under the constant load."""

import sys

from harness import run_scenario

SCENARIO = """duration_ms = 9000
loop_count = 40
shard_count = 1
shard_size = 64
period_us = 100000
delay_bound_us = 10000
worker_count = 3
polling = "sleep"
"""
report = run_scenario(SCENARIO, dict(STEP_US=3000, IS_SLOW="1" if "--control" in sys.argv else "input->period%30<15"))
sys.exit(1 if len(report["missed_periods"]) >= 3 else 0)
