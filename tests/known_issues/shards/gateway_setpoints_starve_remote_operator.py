"""While a control centre sends a setpoint every 500 ms, an operator behind a slow link cannot dispatch at all.

The operator's link has a round trip of 300 ms, so each request takes 600 ms with its TCP handshake.
With --control, the control centre sends a setpoint every 4 s.
"""

import argparse
import itertools
import time
from collections.abc import Callable

from control_centre import Connection
from harness import Deployment, require_condition, run_test

ROUND_TRIP_S = 0.3


def delay_request(_: bytes, forward_request: Callable[[], bytes]) -> bytes:
    time.sleep(1.5 * ROUND_TRIP_S)
    response = forward_request()
    time.sleep(0.5 * ROUND_TRIP_S)
    return response


def run_scenario(arguments: argparse.Namespace) -> tuple[bool, str]:
    with Deployment() as deployment:
        address = deployment.configure_gateway()["site0/0", "active"]
        deployment.start_all_nodes()
        deployment.start_gateway()
        targets = map(deployment.get_address, deployment.replicas)
        path = deployment.write_client_file(
            "workstation.toml", {it: deployment.start_proxy(it, delay_request) for it in targets}
        )
        connection, interval_s = Connection(), 4 if arguments.control else 0.5
        client = deployment.start_client("dispatch", "active=0", "reactive=0", "--all", path=path)
        for index in itertools.takewhile(lambda _: client.thread.is_alive(), itertools.count(1)):
            require_condition(time.time() < client.started_at + 120, "dispatch has not ended after 120 s")
            connection.send_setpoint(address, 800 + index)
            time.sleep(max(0, client.started_at + index * interval_s - time.time()))
        require_condition(client.status != 2, client.describe_result())
    return client.status != 0, f"expected in_effect; {client.describe_result()}"


run_test(run_scenario, __doc__)
