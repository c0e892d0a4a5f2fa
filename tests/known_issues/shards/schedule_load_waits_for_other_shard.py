"""`schedule load --all` holds back a healthy site for 10 s because of another site's replica, so the first rows are lost.

site0 runs on replica0 to replica3, and site1 on replica4 to replica7. replica7 is down. The rows start in 3 s, and are 2 s apart.
With --control, the command addresses only site0.
"""

import argparse
import time

from harness import Deployment, run_test


def run_scenario(arguments: argparse.Namespace) -> tuple[bool, str]:
    with Deployment(replica_count=8, site_count=2) as deployment:
        deployment.start_all_nodes()
        deployment.stop_nodes(["replica7"])
        start_s, expected = time.time() + 3, [1, 2, 3]
        path = deployment.write_schedule((start_s + 2 * index, value, 0) for index, value in enumerate(expected))
        deployment.run_successful_client(
            "schedule", "load", path, *(["--site", "site0"] if arguments.control else ["--all"])
        )
        time.sleep(max(0, start_s + 4 - time.time()) + 1)
        values = deployment.list_active_values(0)[1:]
    return values != expected, f"expected the rows {expected} on site0, which has no fault; got {values}"


run_test(run_scenario, __doc__)
