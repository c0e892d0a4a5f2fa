"""Trigger: a step that takes 54 of its 60 ms in every fifth period, one inconsistent source, one crashed replica, 6 workers (--control: a consistent source).
Expected: no missed deadline, because with one inconsistent source and enough workers a step may take the period minus 4 delay bounds."""

import sys

from harness import run_scenario

SCENARIO = """duration_ms = 4000
loop_count = 1
period_us = 100000
delay_bound_us = 10000
worker_count = 6
polling = "sleep"
[[fault]]
kind = "crash"
node = "replica3"
"""
DIVERGENT_SOURCE = '[[fault]]\nkind = "divergent_sensor"\n'
macros = dict(STEP_US=54000, IS_SLOW="input->period%5==0")
if "--always-slow" in sys.argv:  # A second control, which needs 14 cores: the step is slow in every period.
    del macros["IS_SLOW"]
report = run_scenario(SCENARIO + ("" if "--control" in sys.argv else DIVERGENT_SOURCE), macros)
sys.exit(1 if report["missed_count"] >= 3 else 0)
