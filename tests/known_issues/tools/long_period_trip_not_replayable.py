"""Trigger: period_us = 100000, and a trip about 40 s after the start of the loop. Expected: `replay` re-executes steps of the incident.
With --control the trip comes after 20 s."""

from harness import *


def detect_bug() -> bool:
    with Deployment(period_us=100000) as deployment:
        deployment.start_all_nodes()
        assert deployment.wait_until_controlled(30)
        time.sleep(20 if IS_CONTROL else 40)
        deployment.dispatch_power("site0/0", 0, mode=3)
        time.sleep(4)
        output = deployment.read_recordings("replay", "--loop", 0)
        assert "(site0/0) tripped" in output
        return ": 0 steps reproduced" in output


run_case(detect_bug)
