"""Trigger: with inconsistent sources, replica3 equivocates with 1,024 variants in loops 0 to 31, and replica0 equivocates in loops 32 to 63
(--control: 3 variants). Expected by the brief: no missed deadline, because each loop has one faulty replica. docs/promises.md excludes this case."""

import sys

from harness import format_fault, run_scenario

SCENARIO = """duration_ms = 5000
loop_count = 64
shard_count = 1
shard_size = 64
period_us = 10000
delay_bound_us = 1000
worker_count = 1
polling = "sleep"
"""
faults = [
    format_fault("divergent_sensor"),
    format_fault(
        "equivocate", node="replica3", loops=list(range(32)), variant_count=3 if "--control" in sys.argv else 1024
    ),
    format_fault("equivocate", node="replica0", loops=list(range(32, 64)), withholds_commits=True),
]
report = run_scenario(SCENARIO + "".join(faults))
sys.exit(1 if report["missed_count"] > report["loop_period_count"] // 20 else 0)
