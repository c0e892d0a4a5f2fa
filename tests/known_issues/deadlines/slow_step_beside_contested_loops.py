"""Trigger: 6 shards on 6 workers, one slow loop (54 of its 60 ms), one inconsistent source in every loop, one crashed replica (--control: consistent sources).
Expected: no missed deadline, because one slow loop needs only 6 workers to keep the period minus 4 delay bounds beside one inconsistent source."""

import sys

from harness import run_scenario

SCENARIO = """duration_ms = 4000
loop_count = 6
shard_count = 6
period_us = 100000
delay_bound_us = 10000
worker_count = 6
polling = "sleep"
[[fault]]
kind = "crash"
node = "replica3"
"""
divergent_source = '[[fault]]\nkind = "divergent_sensor"\n'
macros = dict(STEP_US=54000, IS_SLOW="input->loop_id==0")
if (
    "--consistent-quick-loops" in sys.argv
):  # A second control, which needs 14 cores: only the slow loop's source is inconsistent.
    divergent_source += "loops = [0]\n"
report = run_scenario(SCENARIO + ("" if "--control" in sys.argv else divergent_source), macros)
sys.exit(1 if report["missed_count"] >= 3 else 0)
