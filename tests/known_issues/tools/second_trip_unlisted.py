"""Trigger: site1 trips 4 s after site0. Expected: `check` names both trips. With --control only site1 trips."""

from harness import *


def detect_bug() -> bool:
    with Deployment(site_count=2) as deployment:
        deployment.start_all_nodes()
        deployment.wait_until_healthy()
        for loop in ["site1/0"] if IS_CONTROL else ["site0/0", "site1/0"]:
            deployment.dispatch_power(loop, 0, mode=3)
            time.sleep(4)
        return "(site1/0) tripped" not in deployment.read_recordings("check")


run_case(detect_bug)
